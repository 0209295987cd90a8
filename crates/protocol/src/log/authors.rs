//! Where each gateway's last entry lies in a log.
//!
//! The furthest write that a gateway has had acknowledged is one of its own entries, and the gateway names
//! it before it sends another. So a log whose last entry from that gateway lies earlier has lost the
//! write, however far the entries of others have taken it since.

use serde::{Deserialize, Serialize};

use super::{Entry, Log, LogVersion};
use crate::types::config::Timeline;
use crate::types::ids::GatewayId;
use crate::types::position::{Era, Index};
use crate::types::validate::{Validate, Validity, at_most};
use crate::util::tables::SmallMap;

/// How many gateways a log lists. Beyond that it drops the one that has been idle for longest.
const AUTHORS_MAX: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Authors {
    /// The last committed entry of each gateway, whichever of its lanes sent it.
    last: SmallMap<GatewayId, Index>,
    /// No other gateway has a committed entry after this one.
    unlisted: Index,
    /// No promotion since this timeline was meant to give up a write.
    continues: Option<Timeline>,
}

impl Authors {
    pub(super) fn after(unlisted: Index) -> Authors {
        Authors { last: SmallMap::default(), unlisted, continues: None }
    }

    fn note(&mut self, gateway: GatewayId, index: Index) {
        if let Some(last) = self.last.get_mut(gateway) {
            *last = index;
            return;
        }
        self.last.insert(gateway, index);
        if self.last.keys().nth(AUTHORS_MAX).is_some()
            && let Some((idle, &last)) = self.last.iter().min_by_key(|(_, last)| **last)
        {
            self.unlisted = last;
            self.last.remove(idle);
        }
    }

    fn last_of(&self, gateway: GatewayId) -> Index {
        self.last.get(gateway).copied().unwrap_or(self.unlisted)
    }
}

impl Validate for Authors {
    fn validate(&self) -> Validity {
        at_most(self.last.keys().count(), AUTHORS_MAX)
    }
}

fn author(entry: &Entry) -> Option<GatewayId> {
    match entry {
        Entry::Write(write) => Some(write.origin.gateway.process()),
        Entry::Change(update) => Some(update.origin.gateway.process()),
        _ => None,
    }
}

impl Log {
    /// Called with the entry that has just been committed.
    pub(super) fn note_author(&mut self, entry: &Entry) {
        if let LogVersion::WithAuthors(_, authors) = &mut self.version
            && let Some(gateway) = author(entry)
        {
            authors.note(gateway, self.tail.base.index);
        }
    }

    /// Called when a promotion into `era` has ended the log's timeline.
    pub(crate) fn note_promotion(&mut self, ended: Timeline, era: Era) {
        if let LogVersion::WithAuthors(_, authors) = &mut self.version {
            authors.continues = authors.continues.or(Some(ended)).filter(|_| era == self.view.era);
        }
    }

    /// Whether the log is believed to have every write of an `earlier` timeline.
    pub(crate) fn continues(&self, earlier: Timeline) -> bool {
        let LogVersion::WithAuthors(_, authors) = &self.version else { return false };
        authors.continues.is_some_and(|first| first <= earlier)
    }

    /// Whether the log has committed an entry at `index` that is known not to be from `gateway`.
    pub(crate) fn has_replaced(&self, gateway: GatewayId, index: Index) -> bool {
        let LogVersion::WithAuthors(_, authors) = &self.version else { return false };
        authors.last_of(gateway.process()) < index && index <= self.committed().index
    }

    /// Whether the log is known to have no entry from `gateway` at `index`, committed or not.
    pub(crate) fn lacks(&self, gateway: GatewayId, index: Index) -> bool {
        match index.0.checked_sub(self.committed().index.next().0) {
            None => self.has_replaced(gateway, index),
            Some(offset) => self.tail.entries.get(offset as usize).is_none_or(|(_, entry)| {
                author(entry) != Some(gateway.process()) && !matches!(entry, Entry::Format12(..))
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_that_is_not_listed_is_never_said_to_have_lost_an_entry_that_it_had() {
        let mut authors = Authors::after(Index(10));
        assert_eq!(authors.last_of(GatewayId(0)), Index(10));
        let all = 11..11 + 2 * AUTHORS_MAX as u64;
        all.clone().for_each(|n| authors.note(GatewayId(n), Index(n)));
        assert!(authors.validate().is_ok());
        for n in all {
            assert_eq!(authors.last_of(GatewayId(n)), Index(n.max(10 + AUTHORS_MAX as u64)));
        }
    }
}
