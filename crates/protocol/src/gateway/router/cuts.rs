//! The cuts that a gateway has yet to report, which its driver keeps on disk.
//!
//! A site that has no member is held when its hosts are cut off, if the group resumes only by hand, and
//! its shared volumes' writers are doubted. The members may have seen no cut, so the gateway must tell them even if it has restarted since.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::ShardId;
use super::shards::Shards;
use crate::types::ids::{GroupId, ShardIndex};
use crate::types::time::Instant;
use crate::wire::message::CutOffIn;

const SCAN_PERIOD: Duration = Duration::from_millis(100);

/// The shards that a gateway was cut off from, and that have opened no route to it since.
pub type Cuts = BTreeMap<(GroupId, ShardIndex), CutOffIn>;

#[derive(Default)]
pub(super) struct UnreportedCuts {
    pub(super) all: Cuts,
    /// The shards whose cut would be reported. It is empty while the site is in use as usual.
    watched: BTreeSet<ShardId>,
    has_changed: bool,
    next_scan: Instant,
}

impl UnreportedCuts {
    pub(super) fn inheriting(all: Cuts) -> UnreportedCuts {
        UnreportedCuts { all, ..UnreportedCuts::default() }
    }

    pub(super) fn watch(&mut self, id: ShardId) {
        self.watched.insert(id);
    }

    pub(super) fn note_open_route(&mut self, id: ShardId, is_site_absent: bool) {
        self.has_changed |= self.all.remove(&id).is_some();
        match is_site_absent {
            true => self.watched.insert(id),
            false => self.watched.remove(&id),
        };
    }

    /// Returns all the cuts, if they have changed.
    pub(super) fn scan(&mut self, now: Instant, shards: &mut Shards) -> Option<Cuts> {
        if now < self.next_scan {
            return None;
        }
        self.next_scan = now + SCAN_PERIOD;
        for id in &self.watched {
            if let Some(cut) = shards.get_mut(*id).and_then(|shard| shard.cut_off_in(now)) {
                self.has_changed |= self.all.insert(*id, cut) != Some(cut);
            }
        }
        std::mem::take(&mut self.has_changed).then(|| self.all.clone())
    }
}
