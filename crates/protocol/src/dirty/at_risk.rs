//! The count of the writes that would be lost with the one site that holds them.
//!
//! A write that is numbered after the split counts when it is applied. A write from before the split
//! that had not committed here is **in doubt**: the other site may have it, and may even have
//! acknowledged it. If not, its gateway sends it again and this site acknowledges it alone, so it
//! counts when that repeat is applied.
//!
//! A rollback counts as one write in each shard that it changes. Only the store knows of how many bytes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::log::{Applied, Log, Write};
use crate::mutants::{self, Mutant};
use crate::types::ids::{GatewayId, Incarnation};
use crate::types::position::{Index, Origin, Position, RequestId, View};
use crate::types::status::Exposure;
use crate::types::validate::{COUNTER_MAX, Validate, Validity};

/// The writes that only this site is known to hold.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AtRisk {
    /// While the shard's members lie in one site: the last view in which they did not.
    after: Option<View>,
    /// There are no more of these than the log's tail had entries at the split.
    in_doubt: BTreeSet<(GatewayId, Incarnation, RequestId)>,
    counted: Exposure,
}

impl AtRisk {
    pub(crate) fn after(after: Option<View>) -> AtRisk {
        AtRisk { after, ..AtRisk::default() }
    }

    pub(crate) fn is_exposed(&self) -> bool {
        self.after.is_some()
    }

    pub(crate) fn note_applied(&mut self, applied: &Applied) {
        let Some(safe) = self.after else { return };
        let name = |Origin { gateway, incarnation, id, .. }| (gateway, incarnation, id);
        match applied {
            Applied::Write(view, write, _) if *view > safe => self.count(write),
            Applied::Write(_, write, _) if !mutants::active(Mutant::ForgetWritesInDoubt) => {
                self.in_doubt.insert(name(write.origin));
            }
            Applied::Repeat(view, write)
                if *view > safe && self.in_doubt.remove(&name(write.origin)) =>
            {
                self.count(write)
            }
            Applied::RolledBack(volumes) => self.counted.writes += u64::from(!volumes.is_empty()),
            _ => {}
        }
    }

    fn count(&mut self, write: &Write) {
        self.counted.writes += u64::from(write.first);
        // Trims can take the count to its limit, and a copy with an invalid count could seal no other.
        self.counted.bytes = COUNTER_MAX.min(self.counted.bytes + write.piece.extent().len);
    }

    /// A host's write is counted by its first part, which may have committed before the split. If
    /// only later parts are at risk, there is still one write to report.
    pub(crate) fn total(&self) -> Exposure {
        let Exposure { writes, bytes } = self.counted;
        Exposure { writes: writes.max(u64::from(bytes > 0)), bytes }
    }

    /// What the total will be once the tail of `log` has been applied up to `last`.
    pub(crate) fn with_tail_of(&self, log: &Log, last: Index) -> Exposure {
        Forecast::default().at(self, log, last)
    }
}

/// Counts ahead of the commit index. Only applying a write shows whether it is a repeat or is refused, so
/// this applies the entries to a copy of the log. It keeps that copy, and so applies each entry once.
///
/// It is good for one configuration, under which nothing but entries changes a member's count.
#[derive(Default)]
pub(crate) struct Forecast(Option<Box<(AtRisk, Log)>>);

impl Forecast {
    /// What the total of `present` will be once the tail of `log` has been applied up to `last`.
    pub(crate) fn at(&mut self, present: &AtRisk, log: &Log, last: Index) -> Exposure {
        let (committed, last) = (log.committed().index, last.min(log.end().index));
        if !present.is_exposed() || last <= committed {
            return present.total();
        }
        let leads_there = |it: Position| (committed..=last).contains(&it.index) && log.contains(it);
        self.0.take_if(|it| !leads_there(it.1.committed()));
        let (at_risk, copy) = &mut **self.0.get_or_insert_with(|| {
            let mut copy = log.clone();
            copy.truncate(committed);
            Box::new((present.clone(), copy))
        });
        debug_assert!(copy.committed().index > committed || at_risk.counted == present.counted);
        while copy.committed().index < last {
            if let Some(applied) = copy.apply_from(log) {
                at_risk.note_applied(&applied);
            }
        }
        at_risk.total()
    }
}

impl Validate for AtRisk {
    fn validate(&self) -> Validity {
        let AtRisk { after: _, in_doubt: _, counted } = self;
        counted.validate()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::extent::{Content, Piece};

    /// A host can trim 4 GiB with each request, however little the volume holds.
    #[test]
    fn no_number_of_trims_makes_the_count_invalid() {
        let (gateway, incarnation, id, low_water, fingerprint) = Default::default();
        let origin = Origin { gateway, incarnation, id, low_water, fingerprint };
        let (volume, token) = Default::default();
        let piece = Piece { offset: 0, content: Content::Zero(4 << 30) };
        let trim = Write { origin, volume, token, piece: piece.into(), first: true, place: None };
        let counted = Exposure { writes: (1 << 30) - 1, bytes: (1 << 62) - (4 << 30) };
        let mut at_risk = AtRisk { counted, ..AtRisk::after(Some(View::default())) };
        at_risk.count(&trim);
        assert_eq!(at_risk.validate(), Ok(()));
        assert!(at_risk.total().bytes >= counted.bytes);
    }
}
