//! How each copy of a group is doing, and whom it waits for.

use twinsite_api::admin::{Condition, CopyView, Scrub, ScrubProgress};
use twinsite_protocol::ids::{NodeId, ShardIndex};
use twinsite_protocol::layout::Seat;
use twinsite_protocol::status::{CopyState, Wait};

use super::Evidence;

impl Evidence<'_> {
    pub(super) fn copy_view(&self, seat: Seat) -> CopyView {
        let copy = self.copy(seat.node);
        CopyView {
            node: self.fleet.name(seat.node),
            site: seat.site,
            shard: seat.shard.0,
            in_sync: self.is_in_sync(seat),
            condition: self.condition(seat),
            heard_by_witness: self.is_heard_by_witness(seat.node),
            leaving: !self.group.wants(seat.node),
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
        let members = || self.copies.iter().filter(|copy| self.is_member(copy.seat.node));
        let of_shard =
            |shard| members().filter(|it| it.seat.shard == shard).find_map(|it| it.scrub);
        let shards = || self.group.shards().map(|shard| of_shard(shard).unwrap_or_default());
        ScrubProgress {
            period_seconds: self.group.scrub_period().as_secs(),
            scrubbed_bytes: shards().fold(0, |sum, shard| shard.scrubbed_bytes.saturating_add(sum)),
            lag_seconds: shards().map(|shard| shard.lag_seconds).max().unwrap_or(0),
            passes: shards().map(|shard| shard.passes).min().unwrap_or(0),
        }
    }

    fn is_heard_by_witness(&self, node: NodeId) -> bool {
        self.group_record.is_some_and(|group_record| group_record.heard.contains(&node))
    }

    fn condition(&self, seat: Seat) -> Condition {
        let Some(copy) = self.copy(seat.node) else { return Condition::Silent };
        let is_member = self.is_member(seat.node);
        match copy.state {
            _ if self.is_in_sync(seat) => Condition::Serving,
            CopyState::Waiting(Wait::Disk) => Condition::Stalled,
            _ if self.progress_of(seat.node).is_some() => Condition::CatchingUp,
            CopyState::Waiting(Wait::Promotion) if is_member => Condition::OldDisk,
            CopyState::Waiting(_) if is_member => Condition::Waiting,
            _ if self.may_have_begun_to_catch_up(seat.node) => Condition::CutOff,
            _ => Condition::Behind,
        }
    }

    pub(super) fn complaint(&self, seat: Seat) -> String {
        let node = seat.node;
        match (self.condition(seat), self.copy(node).map(|copy| &copy.state)) {
            (Condition::Serving, _) => "serves",
            (Condition::Silent, _) if self.is_heard_by_witness(node) => {
                "is not reporting, though the witness hears it"
            }
            (Condition::Silent, _) => "is not reporting",
            (Condition::Stalled, _) => "waits for its disk",
            (Condition::OldDisk, _) => "may lack writes, and waits for `group promote`",
            (Condition::CatchingUp, _) => self.progress_of(node).unwrap_or("is catching up"),
            (Condition::CutOff, _) => "is behind, and cut off from the current copy",
            (Condition::Behind, _) => "is not current",
            (Condition::Waiting, Some(CopyState::Waiting(Wait::Members(members)))) => {
                let names: Vec<_> = members.iter().map(|node| self.fleet.name(*node)).collect();
                return format!("waits for {}", names.join(" and "));
            }
            (Condition::Waiting, Some(CopyState::Waiting(Wait::OtherSite))) => {
                "waits for the other site, which has the shards that its own has lost"
            }
            (Condition::Waiting, _) => "waits for the witness",
        }
        .to_owned()
    }

    pub(super) fn waiting_for(&self) -> Vec<String> {
        let members = self.group.holders().filter(|seat| self.is_member(seat.node));
        let mut names: Vec<_> = members.flat_map(|seat| self.awaited_by(*seat)).collect();
        names.sort();
        names.dedup();
        names
    }

    fn awaited_by(&self, Seat { node: member, shard, .. }: Seat) -> Vec<String> {
        let names = |nodes: &[NodeId]| nodes.iter().map(|node| self.fleet.name(*node)).collect();
        match self.copy(member).map(|copy| &copy.state) {
            Some(CopyState::Serving) => Vec::new(),
            None | Some(CopyState::Waiting(Wait::Disk)) => names(&[member]),
            Some(CopyState::Waiting(Wait::Members(members))) => names(members),
            Some(CopyState::Waiting(Wait::OtherSite)) => vec!["link".to_owned()],
            Some(CopyState::Waiting(Wait::Witness)) => match self.group_record {
                Some(group_record) if !group_record.waiting_for.is_empty() => {
                    names(&group_record.waiting_for)
                }
                _ => vec!["witness".to_owned()],
            },
            Some(CopyState::Out) if self.another_member_may_be_current(shard) => Vec::new(),
            Some(CopyState::Out | CopyState::Waiting(Wait::Promotion)) => {
                vec!["operator".to_owned()]
            }
        }
    }

    fn another_member_may_be_current(&self, shard: ShardIndex) -> bool {
        let holders = self.group.holders().filter(|seat| seat.shard == shard);
        let mut members = holders.filter(|seat| self.is_member(seat.node));
        members.any(|seat| self.copy(seat.node).is_none_or(|copy| copy.state != CopyState::Out))
    }
}
