//! Derives the condition of each copy of a group, and what it is waiting for.

use twinsite_api::admin::{Condition, CopyView, Scrub, ScrubProgress};
use twinsite_protocol::types::ids::{NodeId, ShardIndex};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::scrub::Completeness;
use twinsite_protocol::types::status::{ReplicaState, Slowness, VerifyStatus, Wait};
use twinsite_protocol::util::tables::Map;

use super::GroupHealth;
use crate::catalog::Bundles;

impl GroupHealth<'_> {
    /// One view for each node, of the copies on all its lanes.
    pub(super) fn copy_views(&self, bundles: &Bundles) -> Vec<CopyView> {
        let mut nodes = Map::<_, Vec<Placement>>::default();
        for placement in self.group.holders() {
            let lanes = nodes.entry(placement.node.disk()).or_default();
            match lanes.iter().position(|it| it.shard == placement.shard) {
                // While a shard changes its lane, the old one stands for it until the new one is in.
                Some(new) if self.is_in_service(lanes[new]) => {}
                Some(new) if self.is_member(placement.node) => lanes[new] = *placement,
                Some(_) => {}
                // A shard that is still being added has no data that the node could lack.
                None if !lanes.is_empty() && !self.is_active(placement.shard) => {}
                None => lanes.push(*placement),
            }
        }
        nodes.values().map(|lanes| self.copy_view(lanes, bundles)).collect()
    }

    fn copy_view(&self, lanes: &[Placement], bundles: &Bundles) -> CopyView {
        let worst = self.worst_of(lanes.iter().copied());
        let copies = Vec::from_iter(lanes.iter().filter_map(|it| self.copy(it.node)));
        let passes = Vec::from_iter(copies.iter().filter_map(|copy| copy.scrub?.last_pass));
        let sum = |of: fn(&VerifyStatus) -> u64| passes.iter().map(of).fold(0, u64::saturating_add);
        // A pass is complete once each lane that scrubs has made one.
        let scrubbing = copies.iter().filter(|copy| copy.scrub.is_some()).count();
        CopyView {
            node: self.fleet.name(worst.node),
            site: worst.site,
            shard: bundles.of(lanes[0].shard),
            in_sync: self.is_in_sync(worst),
            condition: self.condition(worst),
            heard_by_witness: lanes.iter().all(|it| self.is_heard_by_witness(it.node)),
            missing: self.missing.contains(&worst.node),
            too_slow: copies.iter().any(|copy| copy.slowness.is_some()),
            is_new: self.config().is_some_and(|config| {
                config.placements().all(|it| !it.node.shares_disk_with(worst.node))
            }),
            leaving: !self.group.is_placed_on(worst.node),
            repaired_bytes: copies.iter().fold(0, |sum, it| it.repaired_bytes.saturating_add(sum)),
            possible_loss: copies.iter().any(|copy| copy.unvouched),
            scrub: (scrubbing > 0 && passes.len() == scrubbing).then(|| Scrub {
                blocks_compared: sum(|it| it.blocks_compared),
                blocks_damaged: sum(|it| it.blocks_repaired.saturating_add(it.blocks_unrepaired)),
                blocks_unrepaired: sum(|it| it.blocks_unrepaired),
                blocks_lost: sum(|it| it.blocks_lost),
                blocks_different: sum(|it| it.blocks_different),
            }),
        }
    }

    /// Of one node's placements, the one whose condition best explains why the node is not in sync. A
    /// cause comes before the waiting that it causes on the other lanes.
    pub(super) fn worst_of(&self, lanes: impl Iterator<Item = Placement>) -> Placement {
        let gravity = |placement: &Placement| match self.condition(*placement) {
            Condition::Serving => 0,
            _ if !self.is_active(placement.shard) => 1,
            Condition::Refilling => 2,
            Condition::Waiting => 3,
            Condition::Behind => 4,
            Condition::CatchingUp if !self.has_no_room(placement.node) => 5,
            Condition::CatchingUp => 6,
            Condition::CutOff => 7,
            Condition::SlowPath | Condition::Pausing => 8,
            Condition::SlowDisk => 9,
            Condition::OldDisk => 10,
            Condition::Silent => 11,
            Condition::Stalled => 12,
        };
        lanes.max_by_key(gravity).expect("the node has a placement")
    }

    fn is_active(&self, shard: ShardIndex) -> bool {
        shard.0 < self.group.options.shards
    }

    pub(super) fn scrub_progress(&self) -> ScrubProgress {
        // A former sequencer that has not heard of its removal may still report.
        let members = || self.copies.iter().filter(|copy| self.is_member(copy.placement.node));
        let of_shard =
            |shard| members().filter(|it| it.placement.shard == shard).find_map(|it| it.scrub);
        let shards = || self.group.shards().map(|shard| of_shard(shard).unwrap_or_default());
        // A shard that has no volume yet has nothing to scrub.
        let is_empty =
            |shard| members().any(|it| it.placement.shard == shard && it.volumes.is_empty());
        let passes = |shard| (is_empty(shard), of_shard(shard).unwrap_or_default().passes);
        ScrubProgress {
            period_seconds: self.group.scrub_period().as_secs(),
            scrubbed_bytes: shards().fold(0, |sum, shard| shard.scrubbed_bytes.saturating_add(sum)),
            lag_seconds: shards().map(|shard| shard.lag_seconds).max().unwrap_or(0),
            passes: self.group.shards().map(passes).min().map_or(0, |(_, passes)| passes),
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
            _ if !is_member && copy.slowness == Some(Slowness::Pauses) => Condition::Pausing,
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
            (Condition::Refilling, _)
                if self.copy(node).is_some_and(|it| it.completeness == Completeness::Repairing) =>
            {
                "is fetching blocks, or has lost a file and needs a restart (see its log)"
            }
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
            (Condition::Pausing, _) => "is kept out, because it keeps standing still",
            (Condition::Behind, _) => "is not current",
            (Condition::Waiting, Some(ReplicaState::Waiting(Wait::Members(members)))) => {
                let names = self.fleet.names(members.iter().copied());
                return format!("waits for {}", names.join(" and "));
            }
            (Condition::Waiting, Some(ReplicaState::Waiting(Wait::OtherSite))) => {
                "waits for the other site, which has the shards that its own has lost"
            }
            (Condition::Waiting, _) => "waits for the witness",
        }
        .to_owned()
    }

    pub(crate) fn waiting_for(&self) -> Vec<String> {
        let members = self.group.holders().filter(|placement| self.is_member(placement.node));
        let mut names: Vec<_> = members.flat_map(|placement| self.awaited_by(*placement)).collect();
        // The members have lost their placements, so only a promotion of the other copies is left.
        if !self.group.holders().any(|it| self.is_member(it.node)) && !self.promotions().is_empty()
        {
            names.push("operator".to_owned());
        }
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
