//! The operator's order to promote, which the manager offers to each witness in turn.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, Site, WitnessId};
use twinsite_protocol::types::status::ImageAge;
use twinsite_protocol::witness::{Promotion, PromotionRefused, WitnessInput};

use crate::evidence::Evidence;
use crate::trace::trace;
use crate::world::{Input, World};

/// The latest attempt to promote each group.
#[derive(Default)]
pub(crate) struct Promotions(BTreeMap<GroupId, Round>);

struct Round {
    promotion: Promotion,
    /// The witnesses that have not been asked yet, with the best informed last.
    witnesses: Vec<WitnessId>,
    /// The replicas that a refusal has named as older images.
    older: Vec<NodeId>,
    /// The replicas that a witness which refused would have taken without a warning.
    latest: Vec<NodeId>,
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
        let rank = |id| {
            let report = evidence.witness_report(group, id)?;
            Some((report.config.id, report.waiting_for.is_empty(), report.heard.len()))
        };
        let awake = world.topology.witnesses().filter(|id| world.is_awake(Peer::Witness(*id)));
        let mut witnesses: Vec<_> = awake.collect();
        witnesses.sort_by_key(|id| (rank(*id), Reverse(*id)));
        let mut round = Round { promotion, witnesses, older: Vec::new(), latest: Vec::new() };
        round.ask_next(world, group);
        self.0.insert(group, round);
    }

    /// Handles a witness's refusal by asking the next one. If every witness refuses and one has
    /// offered an older image, the operator either accepts that image or waits.
    pub(crate) fn on_refusal(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        witness: WitnessId,
        group: GroupId,
        refusal: &PromotionRefused,
    ) {
        let Some(round) = self.0.get_mut(&group) else { return };
        match refusal {
            PromotionRefused::NoImage | PromotionRefused::ShardsWithoutImage(_) => {}
            PromotionRefused::OlderImages(images) => {
                round.older.extend(images.iter().map(|image| image.placement.node));
                let status = evidence.witness_report(group, witness).into_iter();
                let plan = status.flat_map(|it| &it.promoted_images[round.promotion.site.index()]);
                let latest = plan
                    .filter(|it| matches!(it.age, ImageAge::Current | ImageAge::LeftWithSite(_)));
                round.latest.extend(latest.map(|image| image.placement.node));
            }
            PromotionRefused::UnknownGroup | PromotionRefused::CurrentCopyReachable(_) => return,
        }
        let nothing_to_wait_for = evidence.damaged.iter().any(|(_, damaged)| *damaged == group);
        if !round.ask_next(world, group)
            && !round.older.is_empty()
            && (nothing_to_wait_for || world.rng.chance(0.5))
        {
            // A witness may have an earlier promotion active that it has yet to save and announce.
            let group_records =
                world.topology.witnesses().filter_map(|id| world.latest_group_record(id, group));
            let announced = evidence.membership(group).newest().id.timeline;
            let timeline = group_records
                .map(|group_record| group_record.active_config().id.timeline)
                .fold(announced, Ord::max);
            let except = round.latest.iter().copied().filter(|node| !round.older.contains(node));
            evidence.older_accepted.push((group, timeline, except.collect()));
            let promotion = Promotion { accept_older: true, ..round.promotion.clone() };
            self.begin(world, evidence, group, promotion);
        }
    }
}

impl Round {
    /// Sends the order to the next witness. Returns false if none is left.
    fn ask_next(&mut self, world: &mut World, group: GroupId) -> bool {
        let Some(witness) = self.witnesses.pop() else { return false };
        trace!(world, "manager", "{:?} of {group:?} by {witness:?}", self.promotion);
        let order = WitnessInput::Promote(group, self.promotion.clone());
        world.send_input(Peer::Witness(witness), Input::Witness(order));
        true
    }
}
