//! The loss of the only site that has a group's current data. The operator recovers by promoting
//! the other site.

use std::time::Duration;

use twinsite_protocol::types::ids::{Peer, Site, WitnessId};
use twinsite_protocol::types::layout::Placement;

use super::budget::{
    DataLoss, REPORTING_TIME, could_inform_standbys, may_destroy_site, rollback_shows,
};
use super::data_loss::swap_disk;
use super::{Injection, Nemesis, Step};
use crate::coverage::Mark;
use crate::event_queue::{Time, ms};
use crate::evidence::Evidence;
use crate::scenario::Fault;
use crate::topology::site_of;
use crate::world::{Death, World};

/// How long the operator waits for a group that had both sites to recover without a promotion.
const OPERATOR_DELAY: Duration = ms(4000);

#[derive(Clone, Copy)]
pub(super) struct SurvivorLoss {
    site: Site,
    /// When the site was switched off, or `None` while it runs on its emptied or rolled-back disks.
    off_since: Option<Time>,
}

impl Nemesis {
    /// Begins the loss of a surviving site. Returns whether there was one and the budget allowed
    /// it.
    pub(super) fn begin_survivor_loss(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        injection: Injection,
    ) -> bool {
        let survivors =
            evidence.groups().filter_map(|group| evidence.membership(group).newest().sole_site());
        let Some(site) = world.rng.pick(survivors) else {
            if injection.aim.is_none() && world.topology.nodes > 2 && world.rng.chance(0.5) {
                // Let one replica leave before the rest of its site.
                let until = self.within_fault_window(world.now + ms(3000));
                let aim = world.rng.pick(likely_early_removed_replicas(evidence));
                self.inject_transient(
                    world,
                    Injection { fault: Fault::NodeKill, until, aim, ..injection },
                );
                self.queue.add(world.now + ms(1500), Step::Inject(injection.fault, None));
                return false;
            }
            // Make a survivor, and try again.
            self.inject_transient(world, Injection { fault: Fault::LinkCut, ..injection });
            if injection.aim.is_none() {
                let later = world.now + world.rng.within(ms(1500)..=ms(5000));
                let aim = Some(Peer::Witness(WitnessId(0)));
                self.queue.add(self.within_fault_window(later), Step::Inject(injection.fault, aim));
            }
            return false;
        };
        if self.survivor_loss.is_some() || !self.budget.spend(DataLoss::Promotion, world, evidence)
        {
            return false;
        }
        let shows = |index: &usize| {
            rollback_shows(world, evidence, &self.watermarks, site, &self.snapshots[*index])
        };
        let snapshot = (0..self.snapshots.len()).rfind(shows);
        self.switch_off(world, site);
        let mut next = world.rng.spread(ms(50)..=ms(3000));
        if may_destroy_site(evidence)
            && world.rng.chance(if snapshot.is_some() { 0.8 } else { 0.3 })
        {
            let damage = if snapshot.is_some() { "SurvivorRolledBack" } else { "SurvivorWiped" };
            world.coverage.count(Mark::new("fault", damage));
            for node in world.topology.nodes_at(site) {
                swap_disk(world, evidence, node, snapshot.map(|index| &self.snapshots[index]));
            }
            if snapshot.is_some() {
                self.maybe_restart_witness(world);
            }
            self.survivor_loss = Some(SurvivorLoss { site, off_since: None });
            self.switch_on(world, site);
            self.hide_best_candidates(world, evidence, site.other());
            next += ms(2000);
        } else if world.rng.chance(0.4) {
            self.roll_candidates_back(world, evidence, site.other());
        } else {
            self.hide_best_candidates(world, evidence, site.other());
        }
        self.queue.add(world.now + next, Step::SurvivorLoss);
        true
    }

    /// Switches off for a while the replicas that were the last of `site` to drop out, where
    /// another replica dropped out earlier. A promotion then finds only the older image.
    fn hide_best_candidates(&mut self, world: &mut World, evidence: &Evidence, site: Site) {
        for config in evidence.groups().map(|group| evidence.membership(group).newest()) {
            let absent = || config.absent.iter().filter(|placement| placement.site == site);
            let is_best = |placement: &&Placement| config.fallback.contains(&placement.node);
            let has_sibling =
                |best: &&Placement| absent().any(|it| it.shard == best.shard && !is_best(&it));
            let hidden = absent().filter(is_best).filter(has_sibling).map(|it| Peer::Node(it.node));
            self.stop_together(
                world,
                hidden,
                Death::PowerLoss,
                self.within_fault_window(world.now + ms(8000)),
            );
        }
    }

    /// Rolls back the disks of a site that has no member in any group. A disk is rolled back only
    /// if it still has an image of every group afterwards.
    fn roll_candidates_back(&mut self, world: &mut World, evidence: &mut Evidence, site: Site) {
        let splits = evidence.groups().map(|group| evidence.membership(group).out_since(site));
        let Some(splits) = splits.collect::<Option<Vec<_>>>() else { return };
        let Some(index) = world.rng.pick(0..self.snapshots.len()) else { return };
        for node in world.topology.nodes_at(site) {
            self.stop_together(world, [Peer::Node(node)], Death::PowerLoss, world.now);
            let snapshot = &self.snapshots[index];
            let held = world.groups_on(&snapshot.nodes[node.0 as usize], node);
            if !evidence.groups().all(|group| held.contains(&group)) || world.rng.chance(0.2) {
                continue;
            }
            swap_disk(world, evidence, node, Some(snapshot));
            world.coverage.count(Mark::new("fault", "CandidateRolledBack"));
            for (group, split) in evidence.groups().zip(&splits) {
                let shard = evidence.placement(group, node).shard;
                let shows = evidence.history.writes(group).any(|write| {
                    write.address.shard == shard
                        && write.issued > snapshot.taken
                        && write.acknowledged_before(*split)
                        && self.watermarks.must_cover(evidence, write)
                });
                evidence.old_candidates.extend(shows.then_some((node, group)));
            }
        }
    }

    /// Takes the operator's next step: keep the lost site off, and promote the other site for each
    /// group that still has members there.
    pub(super) fn step_survivor_loss(&mut self, world: &mut World, evidence: &Evidence) {
        let Some(SurvivorLoss { site, off_since }) = self.survivor_loss else { return };
        let newest = |group| evidence.membership(group).newest();
        let affected: Vec<_> =
            evidence.groups().filter(|group| newest(*group).has_site(site)).collect();
        let is_candidate = |node| site_of(Peer::Node(node)) != Some(site);
        match off_since {
            // An admission that was under way has let the group recover, and the next fault has
            // damaged the other site. Switching this site off for good would now leave nothing to
            // promote.
            None if evidence.damaged.iter().any(|(node, _)| is_candidate(*node)) => {
                self.survivor_loss = None;
                return;
            }
            None => self.switch_off(world, site),
            Some(since) if affected.is_empty() && may_return(world, evidence, site, since) => {
                self.survivor_loss = None;
                return self.switch_on(world, site);
            }
            Some(since) => {
                for group in affected {
                    let hopeless =
                        newest(group).sole_site().is_some() || world.now > since + OPERATOR_DELAY;
                    if hopeless {
                        self.promotions.order(world, evidence, group, site.other());
                    }
                }
            }
        }
        self.queue.add(world.now + world.rng.within(ms(200)..=ms(1500)), Step::SurvivorLoss);
    }

    pub(super) fn keeps_off(&self, peer: Peer) -> bool {
        self.survivor_loss.is_some_and(|survivor_loss| {
            survivor_loss.off_since.is_some() && site_of(peer) == Some(survivor_loss.site)
        })
    }

    /// Restarts the witness half of the time if its disk has been healthy, so that it knows only
    /// what it saved.
    fn maybe_restart_witness(&mut self, world: &mut World) {
        let (witness, since) = (WitnessId(0), world.now.saturating_sub(REPORTING_TIME));
        if world.has_saved_promptly(witness, since) && world.rng.chance(0.5) {
            self.stop_together(world, [Peer::Witness(witness)], Death::PowerLoss, world.now);
        }
    }

    fn switch_off(&mut self, world: &mut World, site: Site) {
        self.survivor_loss = Some(SurvivorLoss { site, off_since: Some(world.now) });
        world.topology.peers_at(Some(site)).for_each(|peer| world.stop(peer, Death::PowerLoss));
    }

    fn switch_on(&mut self, world: &mut World, site: Site) {
        for peer in world.topology.peers_at(Some(site)) {
            self.queue.add(world.now + world.rng.spread(ms(10)..=ms(1500)), Step::Start(peer));
        }
    }
}

/// Whether the operator may switch on a site that has been off since `since`. Every witness must
/// have had the chance to hear how each group stands. But a group that was not promoted may be unable
/// to serve until the site is back: if its survivor has accepted an admission, a new term needs the
/// joiner. The operator sees whom the witness waits for, and does not wait for that group.
fn may_return(world: &World, evidence: &Evidence, site: Site, since: Time) -> bool {
    let needs_site = |group| {
        let statuses =
            world.topology.witnesses().filter_map(|id| evidence.witness_report(group, id));
        let mut awaited = statuses.flat_map(|status| &status.waiting_for);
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
