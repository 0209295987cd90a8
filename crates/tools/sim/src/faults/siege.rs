//! The loss of a survivor, and the operator who gets out of it by promotion.

use std::time::Duration;

use twinsite_protocol::types::ids::{Peer, Site, WitnessId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::status::{ReplicaState, Wait};

use super::budget::{Harm, REPORTING_TIME, could_inform_standbys, may_destroy_site};
use super::harm::swap_disk;
use super::{Blow, Nemesis, Step};
use crate::agenda::{Time, ms};
use crate::coverage::Mark;
use crate::evidence::Evidence;
use crate::scenario::Fault;
use crate::topology::site_of;
use crate::world::{Death, World};

/// How long the operator leaves a group that had both sites to find its own way.
const PATIENCE: Duration = ms(4000);

#[derive(Clone, Copy)]
pub(super) struct Siege {
    site: Site,
    /// It is `None` while the site is let run on its ruined disks.
    off_since: Option<Time>,
}

impl Nemesis {
    /// Says whether there was a survivor, and the budget allowed it. If a `recent` capture is given,
    /// what the survivor has written since then is harmed.
    pub(super) fn lay_siege(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        blow: Blow,
        recent: Option<usize>,
    ) -> bool {
        let survivors =
            evidence.groups().filter_map(|group| evidence.membership(group).newest().sole_site());
        // Now and then a site is lost for good although it is no survivor.
        let any_site = world.rng.chance(0.15).then_some(blow.site);
        let Some(site) = world.rng.pick(survivors).or(any_site) else {
            if blow.aim.is_none() && world.topology.nodes > 2 && world.rng.chance(0.5) {
                // Let one copy leave before the rest of its site.
                let until = self.within_storm(world.now + ms(3000));
                let aim = world.rng.pick(likely_early_removed_replicas(evidence));
                self.disturb(world, Blow { fault: Fault::NodeKill, until, aim, ..blow });
                self.agenda.add(world.now + ms(1500), Step::Strike(blow.fault, None));
                return false;
            }
            // Make a survivor, and try again.
            self.disturb(world, Blow { fault: Fault::LinkCut, ..blow });
            if blow.aim.is_none() {
                let later = world.now + world.rng.within(ms(1500)..=ms(5000));
                let aim = Some(Peer::Witness(WitnessId(0)));
                self.agenda.add(self.within_storm(later), Step::Strike(blow.fault, aim));
            }
            return false;
        };
        // A group that was born there has nothing to promote yet.
        let has_had_all = |group| {
            evidence.membership(group).reigns.iter().any(|it| it.config.is_whole_at(site.other()))
        };
        if !evidence.groups().all(has_had_all)
            || self.siege.is_some()
            || !self.budget.spend(Harm::Promotion, world, evidence)
        {
            return false;
        }
        let capture = recent
            .or_else(|| world.rng.pick(0..self.captures.len()).filter(|_| world.rng.chance(0.8)));
        self.switch_off(world, site);
        let mut next = world.rng.spread(ms(50)..=ms(3000));
        if may_destroy_site(evidence) && (recent.is_some() || world.rng.chance(0.6)) {
            let ruin = match capture {
                _ if blow.fault == Fault::LastBatchRot => "SurvivorRotten",
                Some(_) => "SurvivorRolledBack",
                None => "SurvivorWiped",
            };
            world.coverage.count(Mark::new("fault", ruin));
            let disks = world.topology.nodes_at(site).filter(|it| *it == it.disk());
            for node in Vec::from_iter(disks.flat_map(|it| self.struck_lanes(world, it))) {
                match capture {
                    Some(capture) => self.undo_at(world, evidence, blow.fault, node, capture),
                    None => swap_disk(world, evidence, node, None),
                }
            }
            let forgets_split =
                recent.is_none() && capture.is_none_or(|it| self.captures[it].was_in_sync);
            if forgets_split && self.scenario.recalls && world.rng.chance(0.6) {
                world.coverage.count(Mark::new("fault", "SurvivorAndWitnessDisks"));
                self.fell(world, [Peer::Witness(WitnessId(0))], Death::PowerLoss, world.now);
                let old = world.rng.pick(0..self.captures.len()).filter(|_| world.rng.chance(0.7));
                self.swap_witness_disk(world, evidence, WitnessId(0), old);
            } else if capture.is_some() {
                self.jog_witness(world);
            }
            self.siege = Some(Siege { site, off_since: None });
            self.switch_on(world, site);
            self.hide_best_candidates(world, evidence, site.other());
            next += ms(2000);
        } else if world.rng.chance(0.4) {
            self.roll_candidates_back(world, evidence, site.other());
        } else {
            self.hide_best_candidates(world, evidence, site.other());
        }
        self.agenda.add(world.now + next, Step::Besiege);
        true
    }

    /// Switches off for a while the copies that left a site last, if it has one that left earlier.
    fn hide_best_candidates(&mut self, world: &mut World, evidence: &Evidence, site: Site) {
        for config in evidence.groups().map(|group| evidence.membership(group).newest()) {
            let absent = || config.absent.iter().filter(|placement| placement.site == site);
            let is_best = |placement: &&Placement| config.fallback.contains(&placement.node);
            let has_sibling =
                |best: &&Placement| absent().any(|it| it.shard == best.shard && !is_best(&it));
            let hidden = absent().filter(is_best).filter(has_sibling).map(|it| Peer::Node(it.node));
            self.fell(world, hidden, Death::PowerLoss, self.within_storm(world.now + ms(8000)));
        }
    }

    /// Gives a site that is out of every group old disks, as long as they have an image of each.
    fn roll_candidates_back(&mut self, world: &mut World, evidence: &mut Evidence, site: Site) {
        let splits = evidence.groups().map(|group| evidence.membership(group).out_since(site));
        let Some(splits) = splits.collect::<Option<Vec<_>>>() else { return };
        let Some(index) = world.rng.pick(0..self.captures.len()) else { return };
        for node in world.topology.nodes_at(site) {
            self.fell(world, [Peer::Node(node)], Death::PowerLoss, world.now);
            let capture = &self.captures[index];
            let held = world.groups_on(&capture.nodes[node], node);
            if !evidence.groups().all(|group| held.contains(&group)) || world.rng.chance(0.2) {
                continue;
            }
            swap_disk(world, evidence, node, Some(capture));
            world.coverage.count(Mark::new("fault", "CandidateRolledBack"));
            for (group, split) in evidence.groups().zip(&splits) {
                let shard = evidence.placement(group, node).shard;
                let shows = evidence.history.writes(group).any(|write| {
                    write.address.shard == shard
                        && write.issued > capture.taken
                        && write.acknowledged_before(*split)
                        && evidence.watermarks.is_owed_for(evidence, write)
                });
                evidence.old_candidates.extend(shows.then_some((node, group)));
            }
        }
    }

    /// The operator's round: keep the site off, and promote what it still holds.
    pub(super) fn besiege(&mut self, world: &mut World, evidence: &mut Evidence) {
        let Some(Siege { site, off_since }) = self.siege else { return };
        let is_stranded = |group: &_| evidence.membership(*group).newest().has_site(site);
        let stranded: Vec<_> = evidence.groups().filter(is_stranded).collect();
        let is_candidate = |node| site_of(Peer::Node(node)) != Some(site);
        let is_only_harm_at_other_site = !evidence.harmed.is_empty()
            && evidence.harmed.iter().all(|(node, _)| is_candidate(*node));
        match off_since {
            // An admission that was under way has let it recover, and the next harm has struck the
            // other site. Switching it off for good would now leave nothing to promote. A joiner that
            // gives up its seal counts as harmed too, but does not show that the site has recovered.
            None if is_only_harm_at_other_site => {
                self.siege = None;
                return;
            }
            None => {
                self.budget.renew_promotion();
                self.switch_off(world, site);
            }
            Some(since) if stranded.is_empty() && may_return(world, evidence, site, since) => {
                self.siege = None;
                return self.switch_on(world, site);
            }
            Some(since) => {
                for group in stranded {
                    let hopeless = evidence.membership(group).newest().sole_site().is_some()
                        || world.now > since + PATIENCE;
                    if hopeless {
                        self.promotions.order(world, evidence, group, site.other());
                    }
                }
            }
        }
        self.agenda.add(world.now + world.rng.within(ms(200)..=ms(1500)), Step::Besiege);
    }

    pub(super) fn holds_off(&self, peer: Peer) -> bool {
        self.siege
            .is_some_and(|siege| siege.off_since.is_some() && site_of(peer) == Some(siege.site))
    }

    /// Often restarts a witness that has had a good disk, so that only what it saved counts.
    fn jog_witness(&mut self, world: &mut World) {
        let (witness, since) = (WitnessId(0), world.now.saturating_sub(REPORTING_TIME));
        if world.has_saved_promptly(witness, since) && world.rng.chance(0.5) {
            self.fell(world, [Peer::Witness(witness)], Death::PowerLoss, world.now);
        }
    }

    fn switch_off(&mut self, world: &mut World, site: Site) {
        self.siege = Some(Siege { site, off_since: Some(world.now) });
        world.topology.peers_at(Some(site)).for_each(|peer| world.stop(peer, Death::PowerLoss));
    }

    fn switch_on(&mut self, world: &mut World, site: Site) {
        for peer in world.topology.peers_at(Some(site)) {
            self.agenda.add(world.now + world.rng.spread(ms(10)..=ms(1500)), Step::Start(peer));
        }
    }
}

/// Whether the operator may switch on a site that has been off since `since`. Every witness must
/// have had the chance to hear how each group stands. But a group that was not promoted may be unable
/// to serve until the site is back: if its survivor has accepted an admission, a new term needs the
/// joiner, and a survivor that has restarted needs its recorders. The operator sees whom the witness
/// and the members wait for, and does not wait for that group.
fn may_return(world: &World, evidence: &Evidence, site: Site, since: Time) -> bool {
    let needs_site = |group| {
        let statuses = world.topology.witnesses().filter_map(|id| evidence.verdict(group, id));
        let members = &evidence.membership(group).newest().members;
        let by_members =
            members.iter().filter_map(|it| match &evidence.copy(group, it.node)?.state {
                ReplicaState::Waiting(Wait::Members(nodes)) => Some(nodes),
                _ => None,
            });
        let mut awaited = statuses.map(|status| &status.waiting_for).chain(by_members).flatten();
        evidence.membership(group).timeline_began() < since
            && awaited.any(|node| site_of(Peer::Node(*node)) == Some(site))
    };
    evidence.groups().all(|it| could_inform_standbys(world, evidence, it) || needs_site(it))
}

/// The members that have a sibling, at the site that a cut would put out.
fn likely_early_removed_replicas(evidence: &Evidence) -> impl Iterator<Item = Peer> {
    evidence.groups().map(|group| evidence.membership(group).newest()).flat_map(|config| {
        let outsiders =
            || config.members.iter().filter(|placement| placement.site != config.prefer);
        let has_sibling = move |placement: &&Placement| {
            outsiders().any(|it| it.shard == placement.shard && it != *placement)
        };
        outsiders().filter(has_sibling).map(|placement| Peer::Node(placement.node))
    })
}
