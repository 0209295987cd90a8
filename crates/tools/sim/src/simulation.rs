//! The main loop of one seed. It runs the fault window, waits for the system to converge, and then
//! probes, verifies and compares every replica.

use std::time::Duration;

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::extent::{Extent, SECTOR};
use twinsite_protocol::types::fence::FencingToken;
use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, WitnessId};
use twinsite_protocol::types::status::{GroupStatus, ReplicaStatus};
use twinsite_protocol::witness::PromotionRefused;

use crate::actors::{Clients, Hosts, Manager};
use crate::check::{Verdict, Violation, p2_exposure, p6_short_stall, p9_recovery, require};
use crate::checker::Checker;
use crate::coverage::{self, Mark};
use crate::event_queue::{Time, ms};
use crate::evidence::{Evidence, Verb};
use crate::faults::Nemesis;
use crate::rng::Rng;
use crate::scenario::Family;
use crate::topology::Name;
use crate::trace::{Trace, trace};
use crate::world::{Observation, World};

/// The time after the fault window within which the system must converge. That may take a promotion
/// and a resync.
const CONVERGENCE_TIME: Duration = ms(30_000);

/// How long the system must stay converged, since the effects of the last faults may arrive late.
const SETTLING_TIME: Duration = ms(2000);

/// How often the conditions that a run waits for are looked at.
const POLL_INTERVAL: Duration = ms(200);

/// The number of events at which a run counts as a livelock. A healthy run takes a small fraction
/// of this.
const EVENTS_MAX: u64 = 3_000_000;

pub(crate) struct Simulation {
    pub(crate) world: World,
    pub(crate) events: u64,
    evidence: Evidence,
    checker: Checker,
    clients: Clients,
    hosts: Hosts,
    manager: Manager,
    nemesis: Nemesis,
}

impl Simulation {
    pub(crate) fn new(seed: u64, family: Family, trace: Trace) -> Simulation {
        let mut rng = Rng::new(seed);
        let scenario = family.draw(&mut rng);
        let mut world =
            World::new(scenario.topology, scenario.medium, scenario.times_bulk(), rng, trace);
        trace!(world, "seed", "{seed} {scenario:?}");
        Simulation {
            checker: Checker::default(),
            clients: Clients::new(scenario.fault_window.end + ms(1000), scenario.load),
            hosts: Hosts::new(&scenario),
            manager: Manager::new(&scenario),
            nemesis: Nemesis::new(&mut world, &scenario),
            evidence: Evidence::new(scenario),
            events: 0,
            world,
        }
    }

    pub(crate) fn run(&mut self) -> Verdict {
        self.world.topology.peers().for_each(|peer| self.world.start(peer));
        self.run_until(self.evidence.scenario.fault_window.end)?;
        trace!(self.world, "phase", "the faults have ended");
        self.converge()?;
        trace!(self.world, "phase", "converged");
        p9_recovery::after_convergence(&mut self.world, &self.evidence)?;
        Hosts::probe(&mut self.world, &mut self.evidence);
        self.probe(Verb::Write)?;
        self.verify()?;
        // Reads and the scrub have already repaired most of the rot, so new rot is injected to give
        // the verification some work.
        if self.nemesis.decay_once_more(&mut self.world, &mut self.evidence) {
            self.verify()?;
        }
        self.probe(Verb::Read)?;
        for group in self.evidence.groups() {
            p9_recovery::at_end(&mut self.world, &self.evidence, group)?;
        }
        p9_recovery::after_deletions(&mut self.world, &self.evidence)?;
        p6_short_stall::at_end(&self.evidence)?;
        self.lose_data_file()
    }

    /// Deletes a node's data file, and checks that the node has it repaired although nothing reads
    /// those blocks or asks for a verification.
    fn lose_data_file(&mut self) -> Verdict {
        let Simulation { world, evidence, nemesis, .. } = self;
        if !world.topology.nodes().all(|node| p9_recovery::is_readable(world, evidence, node)) {
            return Ok(());
        }
        let Some(node) = nemesis.lose_data_file(world, evidence) else { return Ok(()) };
        self.take_observations()?;
        self.world.start(Peer::Node(node));
        let repaired = self
            .wait_for(CONVERGENCE_TIME, |Simulation { world, evidence, .. }| {
                p9_recovery::is_readable(world, evidence, node)
            })?;
        require!(repaired, "P9 a lost data file was not repaired", "{}", Name::from(node));
        Ok(())
    }

    fn converge(&mut self) -> Verdict {
        let mut unwell = self.world.now;
        let converged = self.wait_for(CONVERGENCE_TIME, |simulation| {
            let Simulation { world, evidence, nemesis, .. } = simulation;
            let faults_have_ended = nemesis.is_done() && !evidence.full.is_any_full();
            if !faults_have_ended || !p9_recovery::has_converged(evidence) {
                unwell = world.now;
            }
            world.now > unwell + SETTLING_TIME && evidence.history.open.is_empty()
        })?;
        require!(converged, "P9 no convergence", "{}", p9_recovery::describe(&self.evidence));
        Ok(())
    }

    /// Writes a sector of every volume, or reads all of it, through every gateway.
    fn probe(&mut self, verb: Verb) -> Verdict {
        let volumes = self.evidence.history.live_volumes();
        let volumes: Vec<_> = volumes.map(|volume| (volume.address.volume, volume.size)).collect();
        let mut probes = Vec::new();
        for gateway in self.world.topology.gateways() {
            for &(volume, size) in &volumes {
                let extent =
                    Extent { offset: 0, len: if verb == Verb::Read { size } else { SECTOR } };
                self.world.advance(self.world.now);
                let (world, evidence) = (&mut self.world, &mut self.evidence);
                let (through, verb) = (
                    (gateway, FencingToken::default()),
                    evidence.connections.permitted(volume, verb),
                );
                probes.push(Clients::issue(world, evidence, through, volume, verb, extent));
                self.take_observations()?;
            }
        }
        self.wait_for(CONVERGENCE_TIME, |simulation| simulation.evidence.history.open.is_empty())?;
        let history = &self.evidence.history;
        probes
            .iter()
            .try_for_each(|tag| p9_recovery::on_probe(&self.evidence, history.request(*tag)))
    }

    fn verify(&mut self) -> Verdict {
        for group in self.evidence.groups() {
            self.manager.verify(&mut self.world, &mut self.evidence, group);
        }
        let done =
            self.wait_for(CONVERGENCE_TIME, |this| p9_recovery::is_verified(&this.evidence))?;
        require!(done, "P9 verify never ended", "{}", p9_recovery::describe(&self.evidence));
        p9_recovery::after_verify(&self.evidence)
    }

    /// Runs the simulation until `holds` is true or the timeout passes. Returns whether it became
    /// true.
    fn wait_for(
        &mut self,
        timeout: Duration,
        mut holds: impl FnMut(&mut Simulation) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.world.now + timeout;
        while self.world.now < deadline {
            self.run_until(self.world.now + POLL_INTERVAL)?;
            self.checker.check_unanswered(&self.world, &self.evidence)?;
            if holds(self) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn run_until(&mut self, end: Time) -> Verdict {
        loop {
            self.take_observations()?;
            let Simulation { world, evidence, clients, hosts, manager, nemesis, .. } = self;
            let next = world.next_at().min(clients.next_at()).min(manager.next_at());
            let next = next.min(hosts.next_at()).min(nemesis.next_at());
            world.advance(next.min(end));
            if next >= end {
                return Ok(());
            } else if next == world.next_at() {
                world.step();
            } else if next == clients.next_at() {
                clients.step(world, evidence);
            } else if next == hosts.next_at() {
                hosts.step(world, evidence, manager);
            } else if next == manager.next_at() {
                manager.step(world, evidence);
            } else {
                if nemesis.step(world, evidence) {
                    clients.burst(&mut world.rng, world.now);
                }
                self.checker.isolation.on_network_change(world);
                self.checker.split.on_network_change(world);
            }
            self.events += 1;
            require!(self.events < EVENTS_MAX, "P9 a livelock", "{EVENTS_MAX} events");
        }
    }

    fn take_observations(&mut self) -> Verdict {
        while let Some(observation) = self.world.observations.pop_front() {
            self.take(observation)?;
        }
        Ok(())
    }

    fn take(&mut self, observation: Observation) -> Verdict {
        let Simulation { world, evidence, checker, .. } = self;
        match observation {
            Observation::Started(peer) => {
                if let Peer::Node(node) = peer {
                    evidence.shutdowns.on_start(node);
                    evidence.full.end(node, world.now);
                }
                self.manager.on_start(world, evidence, peer);
            }
            Observation::Stopped(peer) => {
                if let Peer::Gateway(gateway) = peer {
                    self.hosts.on_stop(world, evidence, gateway);
                }
                checker.on_stop(world, evidence, peer)?;
            }
            Observation::Paused(peer) => checker.on_pause(peer),
            Observation::Resumed(peer) => checker.on_resume(world, peer),
            Observation::Aborted(node) => self.nemesis.on_abort(world, Peer::Node(node)),
            Observation::Recovered { node, before, last, damaged } => {
                p9_recovery::on_recovery(node, &before, last, damaged)?
            }
            Observation::Proposed(group, proposal) => {
                evidence.shutdowns.on_proposal(group, &proposal);
                evidence.full.on_proposal(group, &proposal, world.now)
            }
            Observation::ProposedCrossed(group, announcement) => {
                checker.crossings.on_proposal(evidence, group, &announcement)?
            }
            Observation::Reported(witness, group, report) => {
                checker.crossings.on_report(world, witness, group, *report)
            }
            Observation::Reconnected(witness, node) => checker.crossings.forget(witness, node),
            Observation::Acted(peer, mark) => self.mark(peer, mark),
            Observation::Replicas(node, replicas) => self.take_replicas(node, replicas)?,
            Observation::Admitted(node, group) => {
                checker.admissions.check(world, evidence, group, node)?
            }
            Observation::Groups(witness, groups) => self.take_groups(witness, groups)?,
            Observation::Arbitration(witness, arbitration) => {
                self.mark(Peer::Witness(witness), Mark::of("rule", &arbitration.rule));
                self.take_config(arbitration.group, &arbitration.config)?;
            }
            Observation::Promotion(witness, group, result) => {
                if let Some(refusal) = result.as_ref().err().filter(|_| !evidence.is_deleted(group))
                {
                    p2_exposure::on_refusal(world, evidence, witness, group, refusal)?;
                    if let PromotionRefused::ShardsWithoutImage(shards) = refusal {
                        self.manager.give_up_lost_shards(world, evidence, group, shards);
                    }
                    self.nemesis.promotions.on_refusal(world, evidence, witness, group, refusal);
                }
                self.mark(Peer::Witness(witness), Mark::of("promotion", &result));
            }
            Observation::Answer { tag, result, .. } if Hosts::owns(tag) => {
                self.hosts.on_answer(world, evidence, tag, result);
            }
            Observation::Answer { tag, result, from } => {
                checker.on_answer(world, evidence, tag, &result, from)?;
                self.clients.react(world, evidence.history.request(tag), result.is_ok());
            }
        }
        Ok(())
    }

    fn take_replicas(&mut self, node: NodeId, replicas: Vec<ReplicaStatus>) -> Verdict {
        if self.evidence.replicas[node.0 as usize] == replicas {
            return Ok(());
        }
        let before =
            std::mem::replace(&mut self.evidence.replicas[node.0 as usize], replicas.clone());
        for replica in replicas.iter().filter(|replica| !before.contains(replica)) {
            trace!(self.world, "status", "{} {}", Name::from(node), summary(replica));
            let old = before.iter().find(|old| old.group == replica.group);
            let is_new = |node: &&NodeId| old.is_some_and(|old| !old.omitted.contains(node));
            for omitted in replica.omitted.iter().filter(is_new) {
                self.evidence.omitted.entry((*omitted, replica.group)).or_insert(self.world.now);
            }
            for mark in coverage::status_changes(old, replica) {
                self.mark(Peer::Node(node), mark);
            }
            if self.evidence.is_deleted(replica.group) {
                continue;
            }
            if let Some(config) = &replica.config {
                self.take_config(replica.group, config)?;
            }
            self.checker.on_replica_status(&mut self.world, &mut self.evidence, replica)?;
            self.manager.on_replica_status(&mut self.world, &mut self.evidence, replica);
            Hosts::on_replica_status(
                &mut self.world,
                &mut self.evidence,
                &mut self.manager,
                replica,
            );
        }
        Ok(())
    }

    fn take_groups(&mut self, witness: WitnessId, groups: Vec<GroupStatus>) -> Verdict {
        for status in &groups {
            if self.evidence.witness_report(status.group, witness) != Some(status) {
                let GroupStatus { group, config, waiting_for, heard, at_risk, .. } = status;
                let what = (config.id, at_risk);
                trace!(
                    self.world,
                    "status",
                    "{witness:?} {group:?} {what:?} hears {heard:?} awaits {waiting_for:?}"
                );
            }
            if self.evidence.is_deleted(status.group) {
                self.manager.on_deleted_group_report(&mut self.world, witness, status.group);
                continue;
            }
            // A configuration that the witness has not saved yet may never be announced, so it does
            // not count.
            if self.world.has_saved_all(witness) {
                self.take_config(status.group, &status.config)?;
            }
            self.checker.on_group(&self.world, &self.evidence, witness, status)?;
        }
        self.evidence.witness_reports[usize::from(witness.0)] = groups;
        self.nemesis.watch(&self.world, &self.evidence);
        Ok(())
    }

    fn take_config(&mut self, group: GroupId, config: &Config) -> Verdict {
        let Simulation { world, evidence, .. } = self;
        if !evidence.is_deleted(group) && self.checker.on_config(world, evidence, group, config)? {
            self.manager.on_config(world, evidence, group);
            self.clients.burst(&mut world.rng, world.now);
        }
        Ok(())
    }

    /// Counts something that a process did, and gives the nemesis the chance to strike just then.
    fn mark(&mut self, peer: Peer, mark: Mark) {
        let world = &mut self.world;
        let rarity = 1.0 / world.coverage.count(mark) as f64;
        if self.nemesis.maybe_target(world, peer, mark, rarity) || world.rng.chance(rarity / 20.0) {
            self.clients.burst(&mut world.rng, world.now);
        }
    }
}

fn summary(replica: &ReplicaStatus) -> String {
    let ReplicaStatus { group, state, layout_revision, at_risk, resyncs, .. } = replica;
    let config = replica.config.as_ref().map(|config| config.id);
    let verify = replica.verify.filter(|verify| verify.done).map(|verify| verify.request);
    format!(
        "{group:?} {state:?} {config:?} r{layout_revision} {at_risk:?} verified {verify:?} {resyncs:?}"
    )
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::node::NodeInput;

    use super::*;

    /// While every member is full none of them leaves, so the group looks as if it had converged.
    #[test]
    fn convergence_waits_for_disks_that_stay_full_after_the_faults_end() {
        for seed in 0..20 {
            let mut simulation = Simulation::new(seed, Family::Blips, Trace::new(false));
            simulation.world.topology.peers().for_each(|peer| simulation.world.start(peer));
            simulation.run_until(simulation.evidence.scenario.fault_window.end).unwrap();
            let Simulation { world, evidence, manager, .. } = &mut simulation;
            for node in world.topology.nodes() {
                manager.obstruct(world, evidence, node, NodeInput::Full(true));
            }
            simulation.converge().unwrap();
            simulation.probe(Verb::Write).unwrap();
        }
    }
}
