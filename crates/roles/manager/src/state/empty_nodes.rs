//! Notices a node that has come back without its copies.
//!
//! That is how a disk is replaced, so the node is filled again. But a disk that has failed to mount
//! looks the same, and only the operator can tell.

use std::collections::BTreeMap;

use twinsite_api::admin::EventKind;
use twinsite_api::sync::DiskUse;
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::status::ReplicaState;

use super::State;
use crate::catalog::Group;
use crate::rules::warnings;

/// What is still worth saying of a node whose present run began empty.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EmptyStart {
    /// Some of its copies have yet to be filled.
    Filling,
    /// Its file system is less than half as large as before, as a bare mount point's is likely to be.
    OnSmallerDisk,
}

impl State {
    /// Judges the first report of a node's run. `before` is its disk as an earlier run reported it.
    ///
    /// An empty node has its orders before it reports, so its copies may have learnt their
    /// configurations already. It then shows only by the volumes that the earlier run had.
    pub(super) fn judge_start(&mut self, node: NodeId, before: Option<DiskUse>, had_volumes: bool) {
        let mut copies = self.reports.nodes[&node].groups.values();
        let had_copy_of = |group: &Group| {
            let known = self.last_known_states.get(&group.id).filter(|_| group.founded);
            let mut placed =
                group.placements.iter().map(|it| it.node).filter(|it| it.disk() == node);
            known.is_some_and(|known| {
                let was_removed =
                    |lane| known.config.removed_replicas.iter().any(|it| it.node == lane);
                placed.any(|lane| {
                    (known.config.has(lane) || was_removed(lane))
                        && self
                            .reports
                            .copy_at(lane, group.id)
                            .is_none_or(|it| it.status.config.is_none())
                })
            })
        };
        let is_empty = copies.all(|it| it.volumes.is_empty())
            && (had_volumes || self.wanted.groups().any(had_copy_of));
        let has_shrunk = before
            .zip(self.reports.disk(node))
            .is_some_and(|(before, now)| now.capacity_bytes < before.capacity_bytes / 2);
        let start = if has_shrunk { EmptyStart::OnSmallerDisk } else { EmptyStart::Filling };
        self.reports.nodes[&node].empty_start = is_empty.then_some(start);
        if is_empty {
            let message = warnings::came_back_empty(&self.fleet.name(node), has_shrunk);
            self.record_as(EventKind::Warning, None, message);
        }
    }

    /// Ends the warning about a node that is filling, once all its copies have been admitted.
    pub(super) fn follow_filling(&mut self, node: NodeId) {
        let cache = &mut self.reports.nodes[&node];
        cache.empty_start.take_if(|it| {
            *it == EmptyStart::Filling
                && !cache.groups.is_empty()
                && cache.groups.values().all(|copy| copy.state != ReplicaState::Out)
        });
    }

    pub(crate) fn warnings_of_empty_nodes(&self, group: &Group) -> Vec<String> {
        let start_of = |node: NodeId| Some((node, self.reports.nodes.get(&node)?.empty_start?));
        let nodes =
            BTreeMap::from_iter(group.placements.iter().filter_map(|it| start_of(it.node.disk())));
        let describe = |(node, start)| {
            warnings::came_back_empty(&self.fleet.name(node), start == EmptyStart::OnSmallerDisk)
        };
        nodes.into_iter().map(describe).collect()
    }
}
