//! Derives the condition of each copy of a group, and what it is waiting for.

use twinsite_api::admin::{Condition, CopyView, Scrub, ScrubProgress};
use twinsite_protocol::types::ids::{NodeId, ShardIndex};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::status::{ReplicaState, Slowness, Wait};

use super::GroupHealth;

impl GroupHealth<'_> {
    pub(super) fn copy_view(&self, placement: Placement) -> CopyView {
        let copy = self.copy(placement.node);
        CopyView {
            node: self.fleet.name(placement.node),
            site: placement.site,
            shard: placement.shard.0,
            in_sync: self.is_in_sync(placement),
            condition: self.condition(placement),
            heard_by_witness: self.is_heard_by_witness(placement.node),
            missing: self.missing.contains(&placement.node),
            too_slow: copy.is_some_and(|copy| copy.slowness.is_some()),
            leaving: !self.group.wants(placement.node),
            repaired_bytes: copy.map_or(0, |copy| copy.repaired_bytes),
            possible_loss: copy.is_some_and(|copy| copy.unvouched),
            scrub: copy.and_then(|copy| copy.scrub?.last_pass).map(|found| Scrub {
                blocks_compared: found.blocks_compared,
                blocks_damaged: found.blocks_repaired.saturating_add(found.blocks_unrepaired),
                blocks_unrepaired: found.blocks_unrepaired,
                blocks_lost: found.blocks_lost,
                blocks_different: found.blocks_different,
            }),
        }
    }

    pub(super) fn scrub_progress(&self) -> ScrubProgress {
        // A former sequencer that has not heard of its removal may still report.
        let members = || self.copies.iter().filter(|copy| self.is_member(copy.placement.node));
        let of_shard =
            |shard| members().filter(|it| it.placement.shard == shard).find_map(|it| it.scrub);
        let shards = || self.group.shards().map(|shard| of_shard(shard).unwrap_or_default());
        ScrubProgress {
            period_seconds: self.group.scrub_period().as_secs(),
            scrubbed_bytes: shards().fold(0, |sum, shard| shard.scrubbed_bytes.saturating_add(sum)),
            lag_seconds: shards().map(|shard| shard.lag_seconds).max().unwrap_or(0),
            passes: shards().map(|shard| shard.passes).min().unwrap_or(0),
        }
    }

    fn is_heard_by_witness(&self, node: NodeId) -> bool {
        self.witness_status.is_some_and(|witness_status| witness_status.heard.contains(&node))
    }

    fn condition(&self, placement: Placement) -> Condition {
        let Some(copy) = self.copy(placement.node) else { return Condition::Silent };
        let is_member = self.is_member(placement.node);
        match copy.state {
            _ if self.is_in_sync(placement) => Condition::Serving,
            _ if self.is_in_service(placement) => Condition::Refilling,
            ReplicaState::Waiting(Wait::Disk) => Condition::Stalled,
            _ if !is_member && copy.slowness == Some(Slowness::Disk) => Condition::SlowDisk,
            _ if !is_member && copy.slowness == Some(Slowness::Path) => Condition::SlowPath,
            _ if self.progress_of(placement.node).is_some() => Condition::CatchingUp,
            ReplicaState::Waiting(Wait::Promotion) if is_member => Condition::OldDisk,
            ReplicaState::Waiting(_) if is_member => Condition::Waiting,
            _ if self.is_cut_off(placement.node) => Condition::CutOff,
            _ => Condition::Behind,
        }
    }

    pub(super) fn describe_condition(&self, placement: Placement) -> String {
        let node = placement.node;
        match (self.condition(placement), self.copy(node).map(|copy| &copy.state)) {
            (Condition::Serving, _) => "serves",
            (Condition::Refilling, _) => "may lack blocks, and is being refilled",
            (Condition::Silent, _) if self.missing.contains(&node) => "runs, but has no copy",
            (Condition::Silent, _) if self.is_heard_by_witness(node) => {
                "is not reporting, though the witness hears it"
            }
            (Condition::Silent, _) => "is not reporting",
            (Condition::Stalled, _) => "waits for its disk",
            (Condition::OldDisk, _) => "may lack writes, and waits for `group promote`",
            (Condition::CatchingUp, _) => self.progress_of(node).unwrap_or("is catching up"),
            (Condition::CutOff, _) => "is behind, and cut off from the current copy",
            (Condition::SlowDisk, _) => "is kept out, because its disk is too slow",
            (Condition::SlowPath, _) => "is kept out, because too little data gets through to it",
            (Condition::Behind, _) => "is not current",
            (Condition::Waiting, Some(ReplicaState::Waiting(Wait::Members(members)))) => {
                let names: Vec<_> = members.iter().map(|node| self.fleet.name(*node)).collect();
                return format!("waits for {}", names.join(" and "));
            }
            (Condition::Waiting, Some(ReplicaState::Waiting(Wait::OtherSite))) => {
                "waits for the other site, which has the shards that its own has lost"
            }
            (Condition::Waiting, _) => "waits for the witness",
        }
        .to_owned()
    }

    pub(super) fn waiting_for(&self) -> Vec<String> {
        let members = self.group.holders().filter(|placement| self.is_member(placement.node));
        let mut names: Vec<_> = members.flat_map(|placement| self.awaited_by(*placement)).collect();
        names.sort();
        names.dedup();
        names
    }

    fn awaited_by(&self, Placement { node: member, shard, .. }: Placement) -> Vec<String> {
        let names = |nodes: &[NodeId]| nodes.iter().map(|node| self.fleet.name(*node)).collect();
        match self.copy(member).map(|copy| &copy.state) {
            Some(ReplicaState::Serving) => Vec::new(),
            None | Some(ReplicaState::Waiting(Wait::Disk)) => names(&[member]),
            Some(ReplicaState::Waiting(Wait::Members(members))) => names(members),
            Some(ReplicaState::Waiting(Wait::OtherSite)) => vec!["link".to_owned()],
            Some(ReplicaState::Waiting(Wait::Witness)) => match self.witness_status {
                Some(witness_status) if witness_status.is_unsure => vec!["catalog".to_owned()],
                Some(witness_status) if !witness_status.waiting_for.is_empty() => {
                    names(&witness_status.waiting_for)
                }
                _ => vec!["witness".to_owned()],
            },
            Some(ReplicaState::Out) if self.another_member_may_be_current(shard) => Vec::new(),
            Some(ReplicaState::Out | ReplicaState::Waiting(Wait::Promotion)) => {
                vec!["operator".to_owned()]
            }
        }
    }

    fn another_member_may_be_current(&self, shard: ShardIndex) -> bool {
        let holders = self.group.holders().filter(|placement| placement.shard == shard);
        let mut members = holders.filter(|placement| self.is_member(placement.node));
        members.any(|placement| {
            self.copy(placement.node).is_none_or(|copy| copy.state != ReplicaState::Out)
        })
    }
}
