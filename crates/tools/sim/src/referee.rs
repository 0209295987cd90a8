//! Takes what the world shows into the evidence, and calls on the checkers.

use std::collections::BTreeMap;

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, WitnessId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::outcome::{Failure, Outcome};
use twinsite_protocol::types::status::{GroupStatus, ReplicaState, ReplicaStatus};

use crate::agenda::Time;
use crate::check::{
    Verdict, Violation, p1_durable, p2_diverged, p2_exposure, p2_origins, p2_previews,
    p3_fresh_reads, p4_write_order, p5_one_winner, p6_short_stall, p7_isolation, p8_humble_resync,
    p9_recovery, p10_fences, p11_rollbacks, p11_snapshots, require, together,
};
use crate::coverage::Mark;
use crate::evidence::{Evidence, Image, Inquest, Reign, Verb};
use crate::trace::trace;
use crate::world::World;

/// The share of acknowledgements at which every member's disk is recovered and read.
const DURABILITY_SAMPLE: f64 = 0.03;

#[derive(Default)]
pub(crate) struct Referee {
    inquests: Vec<Inquest>,
    pub(crate) admissions: p9_recovery::Admissions,
    reports: p2_exposure::Reports,
    previews: p2_previews::Previews,
    pub(crate) diverged: p2_diverged::DivergedData,
    stopwatch: p6_short_stall::Stopwatch,
    pub(crate) isolation: p7_isolation::Isolation,
    pub(crate) split: p5_one_winner::Split,
}

impl Referee {
    pub(crate) fn on_answer(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        tag: Tag,
        result: &Result<Outcome, Failure>,
        server: Option<NodeId>,
    ) -> Verdict {
        require!(evidence.history.open.contains(&tag), "P9 an answer to no request", "{tag:?}");
        let (request, now) = (*evidence.history.request(tag), world.now);
        trace!(world, "answer", "{request} after {:.3?}: {}", now - request.issued, tell(result));
        // Only then may a write that a promotion gave up be acknowledged afterwards. It stands for an
        // answer in the host's own socket: see `journal/bugs/new-acknowledged-after-a-promotion.md`.
        let spans_promotion = evidence.spans_promotion(&request)
            && world.was_held_up_since(
                world.lane_with(request.gateway, request.connection),
                request.issued,
            );
        evidence.history.answer(
            tag,
            result.as_ref().map(drop).map_err(|failure| *failure),
            now,
            spans_promotion,
        );
        self.stopwatch.check(&request, now)?;
        let outcome = match result {
            Ok(outcome) => outcome,
            Err(failure) => {
                world.coverage.count(Mark::of("answer", failure));
                p6_short_stall::on_failure(evidence, &request, *failure)?;
                return p9_recovery::on_failure(evidence, &request, *failure);
            }
        };
        world.coverage.count(Mark::of("answer", outcome));
        // Its promotions are no longer followed, so there is nothing to judge an answer by.
        if evidence.is_deleted(request.address.group) {
            return Ok(());
        }
        p10_fences::on_success(world, evidence, &request, outcome)?;
        p11_rollbacks::on_success(evidence, &request)?;
        p3_fresh_reads::on_outcome(evidence, &request, outcome, now)?;
        p5_one_winner::on_success(evidence, &request)?;
        self.split.on_success(world, evidence, &request)?;
        if let Some(server) = server {
            p8_humble_resync::on_success(evidence, &request, server)?;
        }
        if request.verb == Verb::Write {
            p9_recovery::on_data_written(evidence, &request)?;
        }
        if request.is_write() {
            if self.split.spans(&request) {
                self.reports.writes_in_split.insert(tag);
            }
            self.split.on_acknowledgement(evidence, &request)?;
            p4_write_order::on_acknowledgement(evidence, &request)?;
            self.isolation.on_acknowledgement(world, &request)?;
            if world.rng.chance(DURABILITY_SAMPLE) {
                p1_durable::on_acknowledgement(world, evidence, &request)?;
            }
        }
        Ok(())
    }

    pub(crate) fn on_copy(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        copy: &ReplicaStatus,
    ) -> Verdict {
        let (node, group) = (copy.placement.node, copy.group);
        if let Some(config) = copy.config.as_ref().filter(|it| it.has(node)) {
            let entered = &mut evidence.memberships[group.0 as usize].entered;
            entered.entry((copy.placement.shard, config.id)).or_insert(world.now);
        }
        if copy.state == ReplicaState::Serving && evidence.omitted.contains_key(&(node, group)) {
            evidence.omitted_until.insert((node, group), world.now);
        }
        if copy.state == ReplicaState::Serving
            && (evidence.harmed.remove(&(node, group))
                | evidence.omitted.remove(&(node, group)).is_some())
        {
            p9_recovery::on_return(evidence, &evidence.image(world, group, node))?;
        }
        if copy.state == ReplicaState::Serving {
            evidence.departures.on_serving(node, group);
        }
        // A disk that was replaced after a promotion does not show what was promoted. So each image
        // is judged as it arrives, since the others may never do so.
        let is_sound = !evidence.harmed.contains(&(node, group));
        for inquest in &mut self.inquests {
            if is_sound && inquest.hear(world, copy) {
                world.coverage.count(Mark::new("promotion", "Examined"));
                p2_exposure::on_promotion(inquest)?;
                p4_write_order::on_promotion(inquest)?;
            }
        }
        evidence.snapshots.on_copy(copy, world.now);
        self.diverged.on_copy(world, copy);
        p2_origins::on_copy(world, evidence, copy)?;
        p10_fences::on_copy(world, evidence, copy);
        p5_one_winner::on_copy(world, evidence, copy)?;
        p5_one_winner::on_omissions(world, copy)?;
        together::on_copy(world, evidence, copy)?;
        p8_humble_resync::on_copy(evidence, copy)?;
        p9_recovery::on_copy(evidence, copy)
    }

    pub(crate) fn on_group(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        witness: WitnessId,
        status: &GroupStatus,
    ) -> Verdict {
        p2_exposure::on_preview(world, evidence, witness, status)?;
        self.previews.on_status(world, evidence, witness, status)?;
        self.reports.on_status(evidence, witness, status, world.now)
    }

    /// Somebody says that a configuration is active. Says whether it is the group's new one.
    pub(crate) fn on_config(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        group: GroupId,
        config: &Config,
    ) -> Result<bool, Violation> {
        let membership = evidence.membership(group);
        if membership.reigns.iter().rev().any(|reign| reign.config == *config) {
            return Ok(false);
        }
        p5_one_winner::on_config(evidence, group, config)?;
        p2_exposure::on_config(config)?;
        if config.id < membership.newest().id {
            return Ok(false);
        }
        trace!(world, "config", "{group:?} {config:?}");
        p5_one_winner::on_succession(evidence, group, config)?;
        together::on_succession(evidence, group, config, world.now)?;
        p8_humble_resync::on_succession(group, membership.newest(), config)?;
        if config.id.timeline != membership.newest().id.timeline {
            self.on_promotion(world, evidence, group, config.clone())?;
        }
        let members = evidence.membership(group).newest().members.clone();
        for placement in members.iter().filter(|placement| !config.has(placement.node)) {
            evidence.departures.on_removal(placement.node, group);
        }
        let reign = Reign { since: world.now, config: config.clone() };
        evidence.memberships[group.0 as usize].reigns.push(reign);
        evidence.note_void_admissions(group);
        evidence.note_unreadable(world);
        for placement in &config.absent {
            let copies = world.copies(placement.node);
            copies
                .iter()
                .filter(|copy| !evidence.is_deleted(copy.group))
                .try_for_each(|copy| p5_one_winner::on_copy(world, evidence, copy))?;
        }
        Ok(true)
    }

    pub(crate) fn on_stop(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        peer: Peer,
    ) -> Verdict {
        match peer {
            Peer::Node(node) => {
                evidence.copies[node].clear();
                // No other node may need a limit to keep the order of writes.
                let mut salvage = match evidence.history.has_stopped_clock(node) {
                    true => world.salvage_for_promotion(node),
                    false => world.salvage(node),
                };
                for group in evidence.groups() {
                    let placement = evidence.placement(group, node);
                    let image = Image::of(&mut salvage, group, placement, &evidence.history);
                    p1_durable::on_image(world, evidence, &image)?;
                    p4_write_order::on_image(evidence, &image)?;
                    p11_snapshots::on_disk(evidence, &mut salvage, group, node)?;
                }
            }
            Peer::Witness(witness) => {
                evidence.verdicts[usize::from(witness.0)].clear();
                self.reports.forget(witness);
            }
            Peer::Gateway(gateway) => {
                evidence.history.orphan(gateway, world.now);
                self.stopwatch.resume(gateway, world.now);
            }
        }
        Ok(())
    }

    pub(crate) fn on_pause(&mut self, peer: Peer) {
        match peer {
            Peer::Gateway(gateway) => self.stopwatch.pause(gateway),
            Peer::Witness(witness) => self.reports.forget(witness),
            Peer::Node(_) => {}
        }
    }

    pub(crate) fn on_resume(&mut self, world: &World, peer: Peer) {
        match peer {
            Peer::Gateway(gateway) => self.stopwatch.resume(gateway, world.now),
            Peer::Witness(witness) => self.reports.forget(witness),
            Peer::Node(_) => {}
        }
    }

    fn on_promotion(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        group: GroupId,
        config: Config,
    ) -> Verdict {
        let left_early = p2_exposure::on_candidates(evidence, group, &config)?;
        crate::check::p2_previews::on_promotion(evidence, group, &config)?;
        let accepted_older = evidence.accepted_older(group, config.id.timeline);
        evidence.older_accepted.retain(|(of, after)| *of != group || *after >= config.id.timeline);
        evidence.old_candidates.retain(|(_, of)| *of != group);
        let membership = evidence.membership(group);
        // What is left on a harmed disk, or from another timeline, is whatever it is. But it must stay that.
        let forked = left_early && !membership.timeline_began().is_zero();
        let is_unknown = |placement: &Placement| {
            evidence.harmed.contains(&(placement.node, group))
                || forked && !membership.newest().has(placement.node)
        };
        // Only with the operator's consent may a copy lack what was committed while it was omitted.
        let omitted = |placement: &Placement| {
            evidence.omitted.get(&(placement.node, group)).copied().filter(|_| accepted_older)
        };
        let left_early =
            left_early || config.members.iter().any(|placement| omitted(placement).is_some());
        let left = |placement: Placement| {
            let absent = membership.absent_since(placement.node);
            let left = absent.into_iter().chain(omitted(&placement)).fold(world.now, Ord::min);
            match (is_unknown(&placement), accepted_older) {
                (false, _) => left,
                // A disk may have gone back unnoticed, but only as far as the witness's watermark.
                (true, false) => {
                    evidence.watermarks.horizon(evidence, group, placement.shard, left)
                }
                (true, true) => Time::ZERO,
            }
        };
        let split = |shard| Some((shard, config.members_of(shard).map(left).min()?));
        let splits: BTreeMap<_, _> =
            config.members.iter().filter_map(|it| split(it.shard)).collect();
        if left_early {
            world.coverage.count(Mark::new("promotion", "LeftEarly"));
        }
        if config.is_crossed() {
            world.coverage.count(Mark::new("promotion", "Crossed"));
        }
        let has_unknown = config.members.iter().any(is_unknown);
        evidence
            .snapshots
            .uneven
            .extend((left_early || has_unknown && accepted_older).then_some(group));
        let sound_splits = (!has_unknown).then_some(&splits);
        p2_origins::on_promotion(evidence, (group, config.id.timeline), sound_splits);
        if !has_unknown {
            let (history, splits) = (evidence.history.clone(), splits.clone());
            let (config, images) = (config.clone(), Vec::new());
            self.inquests.push(Inquest { group, config, splits, left_early, history, images });
        }
        self.diverged.on_promotion(world, evidence, group, &config);
        evidence.replies.on_promotion(group);
        if config.era != evidence.membership(group).newest().era {
            p10_fences::on_new_era(world, evidence, group);
        }
        // A shard loses nothing for the sake of another shard's older image.
        for (shard, split) in splits {
            let candidates = config.members_of(shard).map(|placement| placement.node);
            p10_fences::on_promotion(world, evidence, group, shard, candidates, split);
            evidence.history.forfeit(group, shard, split, world.now);
            for ordered in evidence.snapshots.ordered.values_mut().filter(|it| it.group == group) {
                ordered.taken.take_if(|(at, _)| *at >= split);
            }
        }
        Ok(())
    }

    /// To be called after each step of the nemesis.
    pub(crate) fn after_fault(&mut self, world: &mut World, evidence: &mut Evidence) {
        self.isolation.survey(world);
        self.split.survey(world);
        self.diverged.after_fault(evidence);
        if world.take_disk_harm() {
            evidence.note_unreadable(world);
        }
    }

    /// Looks for requests that are never answered at all.
    pub(crate) fn look_around(&self, world: &World, evidence: &Evidence) -> Verdict {
        let history = &evidence.history;
        history
            .open
            .iter()
            .try_for_each(|tag| self.stopwatch.check(history.request(*tag), world.now))
    }
}

/// An answer in a few words. A read is told as the runs of values that it found.
fn tell(result: &Result<Outcome, Failure>) -> String {
    let Ok(Outcome::Read(pieces)) = result else { return format!("{result:?}") };
    let found = pieces.iter().flat_map(crate::evidence::sector::values);
    let mut values: Vec<_> = found.map(|(_, value)| value).collect();
    values.dedup();
    format!("{values:?}")
}
