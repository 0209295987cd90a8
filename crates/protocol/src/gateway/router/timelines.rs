//! The newest timeline in which each group has had a write committed, through any lane of the gateway.
//!
//! A promotion gives up writes of the whole group. So once one lane has seen a commit from after it,
//! no lane acknowledges one from before.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::types::config::Timeline;
use crate::types::ids::{GroupId, NodeId};
use crate::util::tables::{Map, SmallMap};

/// Clones share what they learn.
#[derive(Clone, Default)]
pub(in crate::gateway) struct Timelines {
    shared: Arc<Shared>,
    /// The answers that have been given since that many `changes`.
    answers: Map<GroupId, Timeline>,
    changes: u64,
}

#[derive(Default)]
struct Shared {
    /// What each node has named is kept apart, because it may be forged.
    named: Mutex<Map<GroupId, SmallMap<NodeId, Timeline>>>,
    changes: AtomicU64,
}

impl Shared {
    fn named(&self) -> MutexGuard<'_, Map<GroupId, SmallMap<NodeId, Timeline>>> {
        self.named.lock().expect("a panic ends the process")
    }
}

impl Timelines {
    pub(super) fn note(&self, group: GroupId, node: NodeId, timeline: Timeline) {
        let mut named = self.shared.named();
        let known = named.entry(group).or_default().get_or_insert_with(node.disk(), || timeline);
        *known = timeline.max(*known);
        self.shared.changes.fetch_add(1, Ordering::SeqCst);
    }

    /// Called when the set of removed nodes has changed.
    pub(super) fn reconsider(&mut self) {
        self.answers.clear();
    }

    /// The newest that a node has named which has not been `removed`.
    pub(super) fn newest(&mut self, group: GroupId, removed: &BTreeSet<NodeId>) -> Timeline {
        let changes = self.shared.changes.load(Ordering::SeqCst);
        if changes == 0 {
            return Timeline::default();
        }
        if std::mem::replace(&mut self.changes, changes) != changes {
            self.reconsider();
        }
        *self.answers.entry(group).or_insert_with(|| {
            let named = self.shared.named();
            let all = named.get(&group).into_iter().flat_map(SmallMap::iter);
            let trusted = all.filter(|(node, _)| !removed.contains(node));
            trusted.map(|(_, timeline)| *timeline).max().unwrap_or_default()
        })
    }
}
