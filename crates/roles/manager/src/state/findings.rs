//! Records each problem that a node reports in the event history, once.

use std::collections::BTreeSet;

use twinsite_api::admin::EventKind;
use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::types::status::ReplicaState;

use super::State;
use crate::catalog::{Finding, LastKnown};
use crate::rules::warnings;

impl State {
    /// Takes a backup's word that the node keeps diverged data of the group, unless the node has
    /// said itself that it has none.
    pub(crate) fn restore_keeper(&mut self, id: GroupId, node: NodeId) {
        let may_keep = !self.reports.has_heard(node) || self.reports.keeps_diverged(node, id);
        if let Some(last_known) = self.last_known_states.get_mut(&id).filter(|_| may_keep) {
            last_known.keep_diverged.insert(node);
        }
    }

    /// Takes a backup's word that a promotion left the node out, unless the node has nothing to save.
    pub(crate) fn restore_left_out(&mut self, id: GroupId, node: NodeId) {
        if let Some(last_known) = self.last_known_states.get_mut(&id) {
            last_known.left_out.insert(node);
        }
        self.release_left_out(id);
    }

    /// Stops counting as left out the nodes that are known to have no copy of the group, or to be
    /// members in its latest timeline. A copy saves its diverged data before it is dropped or admitted.
    pub(super) fn release_left_out(&mut self, id: GroupId) {
        let Some(LastKnown { left_out, config, .. }) = self.last_known_states.get(&id) else {
            return;
        };
        let may_have_to_save = |node: &NodeId| {
            self.may_have_unreported_copy(*node, id)
                || self.reports.copies_on_disk(*node, id).any(|copy| {
                    copy.state == ReplicaState::Out
                        || copy
                            .config
                            .as_ref()
                            .is_none_or(|it| it.id.timeline != config.id.timeline)
                })
        };
        let kept = left_out.iter().copied().filter(may_have_to_save).collect();
        self.last_known_states[&id].left_out = kept;
    }

    /// Stops counting the node as a keeper of the groups of which it reports no diverged data, and as
    /// left out of those of which it has nothing to save.
    pub(super) fn release_keeper(&mut self, node: NodeId) {
        let mut left_out_of = Vec::new();
        for (id, last_known) in &mut self.last_known_states {
            let keepers = &mut last_known.keep_diverged;
            keepers.retain(|it| it.disk() != node || self.reports.keeps_diverged(*it, *id));
            let is_left_out = last_known.left_out.iter().any(|it| it.disk() == node);
            left_out_of.extend(is_left_out.then_some(*id));
        }
        left_out_of.into_iter().for_each(|id| self.release_left_out(id));
    }

    pub(super) fn record_findings(&mut self, node: NodeId, id: GroupId) {
        let (Some(group), Some(last_known)) =
            (self.wanted.get(id), self.last_known_states.get_mut(&id))
        else {
            return;
        };
        let copy = self.reports.copies(group).find(|copy| copy.status.placement.node == node);
        let kept = self.reports.diverged(group).filter(|(holder, _)| *holder == node);
        let sets = kept.flat_map(|(_, status)| &status.sets);
        let found: BTreeSet<_> = (copy.iter().flat_map(|copy| Finding::of(copy.status)))
            .chain(sets.map(|status| match status.set.salvaged_at {
                Some(index) => Finding::Salvaged(status.set.timeline, index),
                None => Finding::Diverged(status.set.timeline),
            }))
            .collect();

        match self.reports.keeps_diverged(node, id) {
            true => last_known.keep_diverged.insert(node),
            false => last_known.keep_diverged.remove(&node),
        };

        // Other findings can clear and recur, but a timeline diverges only once, so that finding is
        // kept.
        last_known.findings.retain(|(at, finding)| {
            *at != node
                || matches!(finding, Finding::Diverged(_))
                || found.iter().any(|it| it.repeats(*finding))
        });
        let known = &mut last_known.findings;
        let new = found.into_iter().filter(|finding| {
            // Each lane counts blocks of its own, but what befalls the whole node is said once.
            let is_said = matches!(finding, Finding::Unvouched | Finding::Diverged(_))
                && known.iter().any(|(at, it)| at.shares_disk_with(node) && it == finding);
            !known.iter().any(|(at, it)| *at == node && it.repeats(*finding))
                && known.insert((node, *finding))
                && !is_said
        });
        let (name, node) = (group.name.clone(), self.fleet.name(node));
        for finding in new.collect::<Vec<_>>() {
            let message = warnings::describe(&name, &node, finding);
            self.record_as(EventKind::Warning, Some(&name), message);
        }
    }
}
