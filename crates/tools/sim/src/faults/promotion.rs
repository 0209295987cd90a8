//! The operator's order to promote, as the manager takes it round the witnesses.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use twinsite_protocol::types::ids::{GroupId, Peer, Site, WitnessId};
use twinsite_protocol::types::status::{GroupStatus, PromotedImage};
use twinsite_protocol::types::version::Version;
use twinsite_protocol::witness::{Preview, Promotion, PromotionRefused, WitnessInput};

use crate::evidence::Evidence;
use crate::trace::trace;
use crate::world::{Input, World};

#[derive(Default)]
pub(crate) struct Promotions {
    /// The latest for each group.
    rounds: BTreeMap<GroupId, Round>,
    /// The last images that each site was offered, and those before them.
    offers: BTreeMap<(GroupId, Site), [Vec<PromotedImage>; 2]>,
}

struct Round {
    promotion: Promotion,
    /// The witnesses not yet tried, the best placed last.
    witnesses: Vec<WitnessId>,
    offered_older: bool,
    /// What an operator who took too long has seen. It is ordered first.
    outdated: Option<Vec<PromotedImage>>,
    /// The witness that has that order, and gets another if it refuses.
    has_outdated: Option<WitnessId>,
}

impl Promotions {
    pub(crate) fn on_status(&mut self, status: &GroupStatus) {
        for (site, images) in Site::BOTH.into_iter().zip(&status.promoted_images) {
            let [last, before] = self.offers.entry((status.group, site)).or_default();
            if !images.is_empty() && images != last {
                *before = std::mem::replace(last, images.clone());
            }
        }
    }

    pub(super) fn order(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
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
        let promotion = Promotion {
            site,
            known,
            accept_older: false,
            emptied: emptied.collect(),
            preview: None,
        };
        self.begin(world, evidence, group, promotion);
    }

    fn begin(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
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
        let outdated = self.offers.get(&(group, promotion.site)).map(|[_, before]| before.clone());
        let mut round =
            Round { promotion, witnesses, offered_older: false, outdated, has_outdated: None };
        round.ask_next(world, evidence, group);
        self.rounds.insert(group, round);
    }

    /// If no witness has better than an older image, the operator either takes it or waits.
    pub(crate) fn on_refusal(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        group: GroupId,
        refusal: &PromotionRefused,
    ) {
        let Some(round) = self.rounds.get_mut(&group) else { return };
        let outdated = round.has_outdated.take();
        match refusal {
            PromotionRefused::OtherImages => round.witnesses.extend(outdated),
            PromotionRefused::NoImage | PromotionRefused::ShardsWithoutImage(_) => {}
            PromotionRefused::OlderImages(_) => round.offered_older = true,
            PromotionRefused::UnknownGroup | PromotionRefused::CurrentCopyReachable(_) => return,
        }
        let nothing_to_wait_for = evidence.harmed.iter().any(|(_, harmed)| *harmed == group);
        if !round.ask_next(world, evidence, group)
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
    fn ask_next(&mut self, world: &mut World, evidence: &mut Evidence, group: GroupId) -> bool {
        let Some(witness) = self.witnesses.pop() else { return false };
        if world.in_force() >= Version::TAGGED {
            let Promotion { site, accept_older, .. } = self.promotion;
            self.has_outdated = self.outdated.is_some().then_some(witness);
            let offered =
                || Some(evidence.verdict(group, witness)?.promoted_images[site.index()].clone());
            let images = self.outdated.take().or_else(offered).unwrap_or_default();
            let is_joined =
                images.windows(2).any(|it| it[0].placement.shard != it[1].placement.shard);
            let holds_hosts = accept_older && is_joined && evidence.scenario.is_stormy();
            self.promotion.preview = Some(Preview { images, holds_hosts });
        }
        evidence.promotions_ordered.push((group, self.promotion.clone()));
        trace!(world, "manager", "{:?} of {group:?} by {witness:?}", self.promotion);
        let order = WitnessInput::Promote(group, self.promotion.clone());
        world.tell(Peer::Witness(witness), Input::Witness(order));
        true
    }
}
