//! Records what the world observes as evidence, and runs the checks of `check/` that each
//! observation calls for.

use std::collections::BTreeMap;

use twinsite_protocol::gateway::{Failure, Outcome, Tag};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, WitnessId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::status::{GroupStatus, ReplicaState, ReplicaStatus};

use crate::check::{
    Verdict, Violation, p1_durable, p2_exposure, p3_fresh_reads, p4_write_order, p5_one_winner,
    p6_short_stall, p7_isolation, p8_stale_never_serves, p9_recovery, p10_fences, require,
};
use crate::coverage::Mark;
use crate::event_queue::Time;
use crate::evidence::{ActiveConfig, Evidence, Image, PromotionCheck, Verb};
use crate::trace::trace;
use crate::world::World;

/// The share of acknowledgements at which every member's disk is recovered and read.
const DURABILITY_SAMPLE: f64 = 0.03;

#[derive(Default)]
pub(crate) struct Checker {
    promotion_checks: Vec<PromotionCheck>,
    pub(crate) admissions: p9_recovery::Admissions,
    reports: p2_exposure::Reports,
    resume_times: p6_short_stall::ResumeTimes,
    pub(crate) isolation: p7_isolation::Isolation,
    pub(crate) split: p5_one_winner::Split,
    pub(crate) crossings: p5_one_winner::Crossings,
}

impl Checker {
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
        trace!(
            world,
            "answer",
            "{request} after {:.3?}: {}",
            now - request.issued,
            describe_answer(result)
        );
        let timeline = evidence.membership(request.address.group).timeline_began();
        evidence.history.answer(
            tag,
            result.as_ref().map(drop).map_err(|failure| *failure),
            now,
            timeline,
        );
        self.resume_times.check(&request, now)?;
        let outcome = match result {
            Ok(outcome) => outcome,
            Err(failure) => {
                world.coverage.count(Mark::of("answer", failure));
                p6_short_stall::on_failure(&request, *failure)?;
                return p9_recovery::on_failure(evidence, &request, *failure);
            }
        };
        world.coverage.count(Mark::of("answer", outcome));
        // Promotions of a deleted group are no longer tracked, so its answers cannot be checked.
        if evidence.is_deleted(request.address.group) {
            return Ok(());
        }
        p10_fences::on_success(world, evidence, &request, outcome)?;
        p3_fresh_reads::on_outcome(evidence, &request, outcome, now)?;
        p5_one_winner::on_success(evidence, &request)?;
        if let Some(server) = server {
            p8_stale_never_serves::on_success(evidence, &request, server)?;
        }
        if request.verb == Verb::Write {
            p9_recovery::on_data_written(evidence, &request)?;
        }
        if request.is_write() {
            self.split.on_acknowledgement(evidence, &request)?;
            if self.split.spans(&request) {
                self.reports.on_write_in_split(request.tag);
            }
            self.isolation.on_acknowledgement(world, &request)?;
            if world.rng.chance(DURABILITY_SAMPLE) {
                p1_durable::on_acknowledgement(world, evidence, &request)?;
            }
        }
        Ok(())
    }

    pub(crate) fn on_replica_status(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        replica: &ReplicaStatus,
    ) -> Verdict {
        let (node, group) = (replica.placement.node, replica.group);
        if replica.state == ReplicaState::Serving
            && (evidence.damaged.remove(&(node, group))
                | evidence.omitted.remove(&(node, group)).is_some())
        {
            p9_recovery::on_return(evidence, &evidence.image(world, group, node))?;
        }
        if replica.state == ReplicaState::Serving {
            evidence.shutdowns.on_serving(node, group);
        } else if replica.state == ReplicaState::Out {
            evidence.last_out.insert((node, group), world.now);
        }
        // A disk that was damaged after a promotion no longer shows what was promoted, so it is
        // skipped. The images are checked each time that one is added, since the rest may never
        // arrive.
        let is_sound = !evidence.damaged.contains(&(node, group));
        for promotion_check in &mut self.promotion_checks {
            if is_sound && promotion_check.take_image_if_promoted(world, replica) {
                world.coverage.count(Mark::new("promotion", "Examined"));
                p2_exposure::on_promotion(promotion_check)?;
                p4_write_order::on_promotion(promotion_check)?;
            }
        }
        self.admissions.on_replica_status(world, evidence, replica);
        p10_fences::on_replica_status(world, evidence, replica);
        p5_one_winner::on_replica_status(evidence, replica)?;
        p8_stale_never_serves::on_replica_status(evidence, replica)?;
        p9_recovery::on_replica_status(evidence, replica)
    }

    pub(crate) fn on_group(
        &mut self,
        world: &World,
        evidence: &Evidence,
        witness: WitnessId,
        status: &GroupStatus,
    ) -> Verdict {
        self.reports.on_status(evidence, witness, status, world.now)
    }

    /// Handles a report that a configuration is active. Returns whether it became the group's
    /// newest.
    pub(crate) fn on_config(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        group: GroupId,
        config: &Config,
    ) -> Result<bool, Violation> {
        let membership = evidence.membership(group);
        if membership.configs.iter().rev().any(|active| active.config == *config) {
            return Ok(false);
        }
        p5_one_winner::on_config(evidence, group, config)?;
        p2_exposure::on_config(config)?;
        if config.id < membership.newest().id {
            return Ok(false);
        }
        trace!(world, "config", "{group:?} {config:?}");
        p5_one_winner::on_config_change(evidence, group, config)?;
        p8_stale_never_serves::on_config_change(group, membership.newest(), config)?;
        if config.id.timeline != membership.newest().id.timeline {
            self.on_promotion(world, evidence, group, config.clone())?;
        }
        let members = evidence.membership(group).newest().members.clone();
        for placement in members.iter().filter(|placement| !config.has(placement.node)) {
            evidence.shutdowns.on_removal(placement.node, group);
        }
        let active = ActiveConfig { since: world.now, config: config.clone() };
        evidence.memberships[group.0 as usize].configs.push(active);
        for placement in &config.absent {
            let replicas = world.replicas(placement.node);
            replicas
                .iter()
                .filter(|replica| !evidence.is_deleted(replica.group))
                .try_for_each(|replica| p5_one_winner::on_replica_status(evidence, replica))?;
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
                evidence.replicas[node.0 as usize].clear();
                let mut offline_read = world.offline_read(node);
                for group in evidence.groups() {
                    let placement = evidence.placement(group, node);
                    let image = Image::of(&mut offline_read, group, placement, &evidence.history);
                    p1_durable::on_image(world, evidence, &image)?;
                    p4_write_order::on_image(evidence, &image)?;
                }
            }
            Peer::Witness(witness) => {
                evidence.witness_reports[usize::from(witness.0)].clear();
                self.reports.forget(witness);
            }
            Peer::Gateway(gateway) => {
                evidence.history.abandon(gateway, world.now);
                self.resume_times.resume(gateway, world.now);
            }
        }
        Ok(())
    }

    pub(crate) fn on_pause(&mut self, peer: Peer) {
        match peer {
            Peer::Gateway(gateway) => self.resume_times.pause(gateway),
            Peer::Witness(witness) => self.reports.forget(witness),
            Peer::Node(_) => {}
        }
    }

    pub(crate) fn on_resume(&mut self, world: &World, peer: Peer) {
        match peer {
            Peer::Gateway(gateway) => self.resume_times.resume(gateway, world.now),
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
        // The promotion may take harmed disks, and so excuse every loss. The sound ones must still have had
        // every write.
        for placement in &evidence.membership(group).newest().members {
            let image = evidence.image(world, group, placement.node);
            p1_durable::on_image(world, evidence, &image)?;
        }
        let nodes = config.members.iter().map(|placement| placement.node);
        let accepted_older: Vec<_> = nodes
            .filter(|node| evidence.accepted_older(group, config.id.timeline, *node))
            .collect();
        evidence
            .older_accepted
            .retain(|(of, after, _)| *of != group || *after >= config.id.timeline);
        evidence.old_candidates.retain(|(_, of)| *of != group);
        let membership = evidence.membership(group);
        // The contents of a damaged disk, or of a replica from another timeline, cannot be
        // predicted. Any earlier value is accepted from it, but later reads must be consistent with
        // what it returns.
        let forked = left_early && !membership.timeline_began().is_zero();
        let is_unknown = |placement: &Placement| {
            evidence.damaged.contains(&(placement.node, group))
                || forked && !membership.newest().has(placement.node)
        };
        // A replica may lack what was committed while it was omitted only if the operator has
        // consented.
        let omitted = |placement: &Placement| {
            evidence
                .omitted
                .get(&(placement.node, group))
                .copied()
                .filter(|_| accepted_older.contains(&placement.node))
        };
        let left_early =
            left_early || config.members.iter().any(|placement| omitted(placement).is_some());
        let left = |placement: Placement| match is_unknown(&placement) {
            true => Time::ZERO,
            false => membership
                .absent_since(placement.node)
                .into_iter()
                .chain(omitted(&placement))
                .fold(world.now, Ord::min),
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
        if !config.members.iter().any(is_unknown) {
            let (history, splits) = (evidence.history.clone(), splits.clone());
            let (config, images) = (config.clone(), Vec::new());
            self.promotion_checks.push(PromotionCheck {
                group,
                config,
                splits,
                left_early,
                history,
                images,
            });
        }
        // Each shard has its own split time, so one shard's older image excuses no loss in another
        // shard.
        for (shard, split) in splits {
            let candidates = config.members_of(shard).map(|placement| placement.node);
            p10_fences::on_promotion(world, evidence, group, shard, candidates, split);
            evidence.history.discard_since(group, shard, split, world.now);
        }
        Ok(())
    }

    /// Checks that no open request has passed its deadline, which catches those that are never
    /// answered.
    pub(crate) fn check_unanswered(&self, world: &World, evidence: &Evidence) -> Verdict {
        let history = &evidence.history;
        history
            .open
            .iter()
            .try_for_each(|tag| self.resume_times.check(history.request(*tag), world.now))
    }
}

/// Describes an answer briefly for the trace. A read is shown as the runs of values that it found.
fn describe_answer(result: &Result<Outcome, Failure>) -> String {
    let Ok(Outcome::Read(pieces)) = result else { return format!("{result:?}") };
    let found = pieces.iter().flat_map(crate::evidence::sector::values);
    let mut values: Vec<_> = found.map(|(_, value)| value).collect();
    values.dedup();
    format!("{values:?}")
}
