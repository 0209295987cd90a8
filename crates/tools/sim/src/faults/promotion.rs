//! The operator's order to promote, as the manager takes it round the witnesses.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use twinsite_protocol::types::ids::{GroupId, Peer, Site, WitnessId};
use twinsite_protocol::witness::{Promotion, PromotionRefused, WitnessInput};

use crate::evidence::Evidence;
use crate::trace::trace;
use crate::world::{Input, World};

/// The latest for each group.
#[derive(Default)]
pub(crate) struct Promotions(BTreeMap<GroupId, Round>);

struct Round {
    promotion: Promotion,
    /// The witnesses not yet tried, the best placed last.
    witnesses: Vec<WitnessId>,
    offered_older: bool,
}

impl Promotions {
    pub(super) fn order(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        group: GroupId,
        site: Site,
    ) {
        let known = evidence.membership(group).newest().id.timeline;
        let layout = evidence.layout(group);
        let is_empty = |shard| layout.volumes.iter().all(|volume| volume.shard != shard);
        let emptied = layout
            .placements
            .iter()
            .filter(|placement| is_empty(placement.shard))
            .map(|placement| placement.node);
        let promotion = Promotion { site, known, accept_older: false, emptied: emptied.collect() };
        self.begin(world, evidence, group, promotion);
    }

    fn begin(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        group: GroupId,
        promotion: Promotion,
    ) {
        let standing = |id| {
            let verdict = evidence.verdict(group, id)?;
            Some((verdict.config.id, verdict.waiting_for.is_empty(), verdict.heard.len()))
        };
        let awake = world.topology.witnesses().filter(|id| world.is_awake(Peer::Witness(*id)));
        let mut witnesses: Vec<_> = awake.collect();
        witnesses.sort_by_key(|id| (standing(*id), Reverse(*id)));
        let mut round = Round { promotion, witnesses, offered_older: false };
        round.ask_next(world, group);
        self.0.insert(group, round);
    }

    /// If no witness has better than an older image, the operator either takes it or waits.
    pub(crate) fn on_refusal(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        group: GroupId,
        refusal: &PromotionRefused,
    ) {
        let Some(round) = self.0.get_mut(&group) else { return };
        match refusal {
            PromotionRefused::NoImage | PromotionRefused::ShardsWithoutImage(_) => {}
            PromotionRefused::OlderImages(_) => round.offered_older = true,
            PromotionRefused::UnknownGroup | PromotionRefused::CurrentCopyReachable(_) => return,
        }
        let nothing_to_wait_for = evidence.harmed.iter().any(|(_, harmed)| *harmed == group);
        if !round.ask_next(world, group)
            && round.offered_older
            && (nothing_to_wait_for || world.rng.chance(0.5))
        {
            // A witness may have an earlier promotion active that it has yet to save and announce.
            let group_records =
                world.topology.witnesses().filter_map(|id| world.latest_group_record(id, group));
            let announced = evidence.membership(group).newest().id.timeline;
            let timeline = group_records
                .map(|group_record| group_record.active_config().id.timeline)
                .fold(announced, Ord::max);
            evidence.older_accepted.insert((group, timeline));
            let promotion = Promotion { accept_older: true, ..round.promotion.clone() };
            self.begin(world, evidence, group, promotion);
        }
    }
}

impl Round {
    /// Says whether there was a witness left to ask.
    fn ask_next(&mut self, world: &mut World, group: GroupId) -> bool {
        let Some(witness) = self.witnesses.pop() else { return false };
        trace!(world, "manager", "{:?} of {group:?} by {witness:?}", self.promotion);
        let order = WitnessInput::Promote(group, self.promotion.clone());
        world.tell(Peer::Witness(witness), Input::Witness(order));
        true
    }
}
