//! One seed, from the first start to the last check.

use std::collections::BTreeMap;
use std::time::Duration;

use twinsite_protocol::gateway::{ConnectionId, HostEffect};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::extent::{Extent, SECTOR};
use twinsite_protocol::types::fence::Fenced;
use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, WitnessId};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::status::{GroupStatus, ReplicaStatus};
use twinsite_protocol::witness::PromotionRefused;
use twinsite_protocol::witness::WitnessLanes;

use crate::actors::{Clients, Hosts, Initiators, Manager, snapshots, sockets};
use crate::agenda::{Time, ms};
use crate::campaign::Options;
use crate::check::p9_aftershocks::{self, Situation};
use crate::check::{
    Verdict, Violation, p2_exposure, p4_write_order, p6_short_stall, p9_last_copies, p9_recovery,
    p10_fences, p11_rollbacks, p11_snapshots, require,
};
use crate::coverage::{self, Mark};
use crate::evidence::{Evidence, Verb};
use crate::faults::Nemesis;
use crate::referee::Referee;
use crate::rng::Rng;
use crate::service::Service;
use crate::topology::Name;
use crate::trace::{Trace, trace};
use crate::world::{Notice, World};

/// How long after the storm everything must be well again. It may take a promotion and a resync.
const CONVERGENCE_TIME: Duration = ms(30_000);

/// How long after the storm a group that needs no operator must serve again: the promised ten seconds,
/// and the one in which the last processes start.
const RETURN_TIME: Duration = ms(11_000);

/// How long after each aftershock the groups are judged.
const AFTERSHOCK_TIME: Duration = ms(9800);

/// How long it must stay well, since trouble from before the calm may still be on its way.
const SETTLING_TIME: Duration = ms(2000);

/// How often the conditions that a run waits for are looked at.
const GLANCE: Duration = ms(200);

/// A healthy run takes a small fraction of this.
const EVENTS_MAX: u64 = 3_000_000;

pub(crate) struct Simulation {
    pub(crate) world: World,
    pub(crate) events: u64,
    evidence: Evidence,
    referee: Referee,
    clients: Clients,
    hosts: Hosts,
    initiators: Initiators,
    manager: Manager,
    nemesis: Nemesis,
}

impl Simulation {
    pub(crate) fn new(seed: u64, options: Options) -> Simulation {
        let mut rng = Rng::new(seed);
        let mut scenario = options.family.draw(&mut rng).widened(options.lanes, &mut rng);
        // The other seeds have the gateways' setting, which version 19 knows too.
        let is_groups_setting = options.local_reads && !options.upgrade && seed % 2 == 1;
        for layout in scenario.layouts.iter_mut().filter(|_| is_groups_setting) {
            layout.reads = twinsite_protocol::types::layout::Reads::Local;
        }
        let trace = Trace::new(options.trace);
        let mut world =
            World::new(scenario.topology, scenario.medium, scenario.times_bulk(), rng, trace);
        world.witnesses_await_recall = scenario.recalls;
        world.witness_lanes = options.lanes.of_witness.map_or(WitnessLanes::ONE, WitnessLanes);
        world.records_at_siblings = options.record_at_sibling;
        world.has_local_reads = options.local_reads;
        world.gateways_read_locally = options.local_reads && !is_groups_setting;
        world.has_limits = options.limits;
        if options.starved && scenario.is_stormy() {
            world.starves_until = scenario.storm.end;
        }
        if options.upgrade {
            world.begin_upgrade(scenario.storm.end);
        }
        trace!(world, "seed", "{seed} {scenario:?}");
        Simulation {
            referee: Referee::default(),
            clients: Clients::new(scenario.storm.end + ms(1000), scenario.load),
            hosts: Hosts::new(&scenario),
            initiators: Initiators::new(&scenario),
            manager: Manager::new(&scenario, options),
            nemesis: Nemesis::new(&mut world, &scenario),
            evidence: Evidence::new(scenario, options.strict),
            events: 0,
            world,
        }
    }

    pub(crate) fn service(&self) -> Service {
        Service::of(&self.evidence, self.world.now)
    }

    pub(crate) fn run(&mut self) -> Verdict {
        self.world.topology.peers().for_each(|peer| self.world.start(peer));
        self.run_until(self.evidence.scenario.storm.end)?;
        trace!(self.world, "phase", "the storm is over");
        if self.evidence.scenario.aftershocks > 0 {
            self.run_aftershocks()?;
        }
        self.converge()?;
        trace!(self.world, "phase", "converged");
        let has_upgraded = self.world.has_upgraded()
            || self.wait_for(CONVERGENCE_TIME, |it| it.world.has_upgraded())?;
        require!(
            has_upgraded,
            "P12 a log never switched",
            "{}",
            p9_recovery::describe(&self.evidence)
        );
        self.hosts.probe(&mut self.world, &mut self.evidence);
        self.await_answers()?;
        sockets::close_outdated(&mut self.world, &mut self.evidence);
        self.probe(Verb::Write)?;
        self.verify()?;
        // Reads and the scrub have repaired most of the storm's rot, and left a comparison little to do.
        if self.nemesis.decay_once_more(&mut self.world, &mut self.evidence) {
            self.referee.after_fault(&mut self.world, &mut self.evidence);
            self.verify()?;
        }
        self.probe(Verb::Read)?;
        // The last deletion may have been ordered a moment ago. One that stays undone is reported below.
        if !p11_snapshots::has_deleted(&self.evidence) {
            self.wait_for(CONVERGENCE_TIME, |it| p11_snapshots::has_deleted(&it.evidence))?;
        }
        for group in self.evidence.groups() {
            p9_recovery::at_end(&mut self.world, &self.evidence, group)?;
            p11_snapshots::at_end(&mut self.world, &mut self.evidence, group)?;
            for node in self.world.topology.nodes() {
                p9_last_copies::on_copy(&mut self.world, &self.evidence, group, node)?;
            }
            p11_rollbacks::at_end(&self.evidence, group)?;
        }
        self.referee.diverged.at_end(&self.evidence)?;
        p9_recovery::after_deletions(&mut self.world, &self.evidence)?;
        p6_short_stall::at_end(&self.world, &self.evidence)?;
        self.lose_data_file()
    }

    /// Nothing reads the node's blocks or asks for a comparison, so it must have them repaired itself.
    fn lose_data_file(&mut self) -> Verdict {
        let Simulation { world, evidence, nemesis, .. } = self;
        if !world.topology.nodes().all(|node| p9_recovery::is_readable(world, evidence, node)) {
            return Ok(());
        }
        let Some(node) = nemesis.lose_data_file(world, evidence) else { return Ok(()) };
        self.take_notices()?;
        self.world.start(Peer::Node(node));
        let repaired = self
            .wait_for(CONVERGENCE_TIME, |Simulation { world, evidence, .. }| {
                p9_recovery::is_readable(world, evidence, node)
            })?;
        require!(repaired, "P9 a lost data file was not repaired", "{}", Name::from(node));
        Ok(())
    }

    /// The first may strike as soon as an operator would be told that all is well.
    fn run_aftershocks(&mut self) -> Verdict {
        if self.world.rng.chance(0.5) {
            self.converge()?;
        }
        let is_well = self.wait_for_convergence(|Simulation { evidence, nemesis, .. }| {
            nemesis.is_done()
                && p9_recovery::has_converged(evidence)
                && p9_recovery::has_ready_witnesses(evidence)
        })?;
        require!(is_well, "P9 no convergence", "{}", p9_recovery::describe(&self.evidence));
        trace!(self.world, "phase", "aftershocks");
        let count = self.evidence.scenario.aftershocks;
        self.clients.reopen(self.world.now, self.world.now + count * AFTERSHOCK_TIME);
        let mut before = Situation::of(&self.world, &self.evidence, None);
        for _ in 0..count {
            let Simulation { world, evidence, nemesis, referee, .. } = self;
            nemesis.aftershock(world, evidence);
            referee.after_fault(world, evidence);
            self.wait_for(AFTERSHOCK_TIME, |_| false)?;
            let now = Situation::of(&self.world, &self.evidence, Some(&before));
            p9_aftershocks::check(&self.evidence, &before, &now)?;
            before = now;
        }
        self.nemesis.end_aftershocks(&mut self.world, &mut self.evidence);
        self.referee.after_fault(&mut self.world, &mut self.evidence);
        Ok(())
    }

    fn converge(&mut self) -> Verdict {
        let (calm, has_siege) = (self.world.now, self.nemesis.has_siege());
        let (mut unwell, mut served) = (calm, BTreeMap::new());
        let converged = self.wait_for_convergence(|simulation| {
            let Simulation { world, evidence, nemesis, .. } = simulation;
            for group in evidence.groups().filter(|it| p9_recovery::is_served(evidence, *it)) {
                served.entry(group).or_insert(world.now);
            }
            if !nemesis.is_done() || !p9_recovery::has_converged(evidence) {
                unwell = world.now;
            }
            world.now > unwell + SETTLING_TIME && evidence.history.open.is_empty()
        })?;
        require!(converged, "P9 no convergence", "{}", p9_recovery::describe(&self.evidence));
        for (group, at) in served.into_iter().filter(|_| !has_siege) {
            let was_promoted = self.evidence.membership(group).timeline_began() > calm;
            require!(
                at <= calm + RETURN_TIME || was_promoted,
                "P6 no service 10 s after the last fault",
                "{group:?} first served at {at:.3?}"
            );
        }
        Ok(())
    }

    /// Writes a sector of every volume, or reads all of it, through every gateway.
    fn probe(&mut self, verb: Verb) -> Verdict {
        let volumes = self.evidence.history.live_volumes();
        let volumes: Vec<_> = volumes.map(|volume| (volume.address.volume, volume.size)).collect();
        let mut probes = Vec::new();
        if verb == Verb::Write {
            probes.extend(self.hosts.restart(&mut self.world, &mut self.evidence));
        }
        for gateway in self.world.topology.gateways() {
            for &(volume, size) in &volumes {
                let extent =
                    Extent { offset: 0, len: if verb == Verb::Read { size } else { SECTOR } };
                self.world.advance(self.world.now);
                let (world, evidence) = (&mut self.world, &mut self.evidence);
                let verb = evidence.connections.permitted(volume, verb);
                let connection = sockets::ordinary(world, evidence, (gateway, volume));
                probes.push(Clients::issue(world, evidence, connection, verb, extent));
                self.take_notices()?;
            }
        }
        self.await_answers()?;
        let history = &self.evidence.history;
        probes
            .iter()
            .try_for_each(|tag| p9_recovery::on_probe(&self.evidence, history.request(*tag)))
    }

    fn await_answers(&mut self) -> Verdict {
        self.wait_for(CONVERGENCE_TIME, |it| it.evidence.history.open.is_empty()).map(drop)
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

    /// Waits for [`CONVERGENCE_TIME`], and for the pauses between the repeats of joiners' reads.
    fn wait_for_convergence(
        &mut self,
        mut holds: impl FnMut(&mut Simulation) -> bool,
    ) -> Result<bool, Violation> {
        let mut deadline = self.world.now + CONVERGENCE_TIME;
        let mut repeats = p9_recovery::Repeats::default();
        while self.world.now < deadline {
            if self.wait_for(GLANCE, &mut holds)? {
                return Ok(true);
            }
            if repeats.excuse(&self.world, &self.evidence, GLANCE) {
                deadline += GLANCE;
            }
        }
        Ok(false)
    }

    /// Says whether the condition came to hold in time.
    fn wait_for(
        &mut self,
        patience: Duration,
        mut holds: impl FnMut(&mut Simulation) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.world.now + patience;
        while self.world.now < deadline {
            self.run_until(self.world.now + GLANCE)?;
            self.referee.look_around(&self.world, &self.evidence)?;
            if holds(self) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn run_until(&mut self, end: Time) -> Verdict {
        loop {
            self.take_notices()?;
            let Simulation {
                world, evidence, clients, hosts, initiators, manager, nemesis, ..
            } = self;
            let next = world.next_at().min(clients.next_at()).min(manager.next_at());
            let next = next.min(hosts.next_at()).min(initiators.next_at()).min(nemesis.next_at());
            world.advance(next.min(end));
            if next >= end {
                return Ok(());
            } else if next == world.next_at() {
                world.step();
            } else if next == clients.next_at() {
                clients.step(world, evidence);
            } else if next == hosts.next_at() {
                hosts.step(world, evidence, manager);
            } else if next == initiators.next_at() {
                initiators.step(world, evidence);
            } else if next == manager.next_at() {
                manager.step(world, evidence);
            } else {
                if nemesis.step(world, evidence) {
                    clients.burst(&mut world.rng, world.now);
                }
                self.referee.after_fault(world, evidence);
            }
            self.events += 1;
            require!(self.events < EVENTS_MAX, "P9 a livelock", "{EVENTS_MAX} events");
        }
    }

    fn take_notices(&mut self) -> Verdict {
        while let Some(notice) = self.world.notices.pop_front() {
            self.take(notice)?;
        }
        Ok(())
    }

    fn take(&mut self, notice: Notice) -> Verdict {
        let Simulation { world, evidence, referee, .. } = self;
        match notice {
            Notice::Started(peer) => {
                if let Peer::Node(node) = peer {
                    evidence.departures.on_start(node);
                    evidence.full.end(node, world.now);
                }
                self.manager.on_start(world, evidence, peer);
            }
            Notice::Stopped(peer) => {
                if let Peer::Gateway(gateway) = peer {
                    sockets::on_stop(world, evidence, gateway);
                }
                evidence.cuts.on_halt(&evidence.memberships, world.topology, peer);
                referee.on_stop(world, evidence, peer)?;
            }
            Notice::Paused(peer) => {
                evidence.cuts.on_halt(&evidence.memberships, world.topology, peer);
                referee.on_pause(peer)
            }
            Notice::Resumed(peer) => {
                if let Peer::Node(node) = peer {
                    evidence.full.on_resume(node, world.now);
                }
                referee.on_resume(world, peer)
            }
            Notice::Aborted(node) => self.nemesis.on_abort(world, Peer::Node(node)),
            Notice::RottenCheckpoint => evidence.note_unreadable(world),
            Notice::Recovered { node, before, last, damaged } => {
                referee.diverged.on_recovery(world, evidence, node);
                p9_recovery::on_recovery(node, &before, last, damaged)?
            }
            Notice::Granted(group, grant) => {
                evidence.full.on_grant(group, &grant, world.now);
                evidence.departures.on_grant(group, &grant);
                evidence.configs_proposed.entry((group, grant.id)).or_insert(world.now);
                evidence.timelines_proposed.entry((group, grant.id.timeline)).or_insert(world.now);
            }
            Notice::Served(node, gateway, group) if !evidence.is_deleted(group) => {
                let newest = evidence.membership(group).newest();
                let config = evidence.copy(group, node).and_then(|copy| copy.config.as_ref());
                let is_current =
                    config.is_some_and(|it| it.has(node) && it.id.timeline == newest.id.timeline);
                evidence.replies.on_success(group, gateway, is_current, world.now);
            }
            Notice::Served(..) => {}
            Notice::Saved(node, diverged) => referee.diverged.on_saved(node, &diverged),
            Notice::Staged(node, volume, pieces) => {
                referee.diverged.on_staged(node, volume, &pieces)
            }
            Notice::Did(peer, mark) => self.mark(peer, mark),
            Notice::Held(route) if evidence.scenario.is_stormy() && world.rng.chance(0.2) => {
                self.manager.delay_snapshot(world, route.back());
                (0..5).for_each(|_| self.clients.burst(&mut world.rng, world.now));
            }
            Notice::Held(_) => {}
            Notice::LogsCut(group, site) => p10_fences::on_logged_cut(evidence, group, site)?,
            Notice::Struck(route) => {
                evidence.cuts.on_parting(&evidence.memberships, route.from, route.to)
            }
            Notice::TurnedAway(node, gateway, group) => {
                evidence.cuts.on_refusal(&evidence.memberships, node, gateway, group)
            }
            Notice::RollsBack(node, group, mark) => {
                p4_write_order::on_rollback(evidence, mark)?;
                p11_rollbacks::on_decision(evidence, node, group, mark)?
            }
            Notice::Copies(node, copies) => self.take_copies(node, copies)?,
            Notice::Sealed(node, group, seal) => _ = evidence.seals.insert((node, group, seal)),
            Notice::Unsealed(node, group) => {
                let given_up = evidence.seals.extract_if(.., |it| (it.0, it.1) == (node, group));
                evidence.given_up_seals.extend(given_up);
                evidence.note_void_admissions(group);
            }
            Notice::Admitted(node, group) => {
                referee.diverged.on_admitted(node, group);
                referee.diverged.forgive_inherited(world, evidence, node, group);
                p11_snapshots::on_copy(world, evidence, group, node)?;
                p9_last_copies::on_copy(world, evidence, group, node)?;
                referee.admissions.check(world, evidence, group, node)?
            }
            Notice::Discarded(..) => {}
            Notice::Groups(witness, groups) => self.take_groups(witness, groups)?,
            Notice::Arbitration(witness, arbitration) => {
                self.mark(Peer::Witness(witness), Mark::of("rule", &arbitration.rule));
                self.take_config(arbitration.group, &arbitration.config)?;
            }
            Notice::Promotion(witness, group, result) => {
                if let Some(refusal) = result.as_ref().err().filter(|_| !evidence.is_deleted(group))
                {
                    p2_exposure::on_refusal(world, evidence, group, refusal)?;
                    if let PromotionRefused::ShardsWithoutImage(shards) = refusal {
                        self.manager.give_up_lost_shards(world, evidence, group, shards);
                    }
                    self.nemesis.promotions.on_refusal(world, evidence, group, refusal);
                }
                self.mark(Peer::Witness(witness), Mark::of("promotion", &result));
            }
            Notice::Host { connection, effect, from } => {
                self.take_effect(connection, effect, from)?
            }
        }
        Ok(())
    }

    fn take_effect(
        &mut self,
        id: ConnectionId,
        effect: HostEffect,
        from: Option<NodeId>,
    ) -> Verdict {
        let Simulation { world, evidence, referee, clients, initiators, .. } = self;
        match effect {
            HostEffect::Greet(greeting) => {
                initiators.on_greeting(evidence, id, greeting.err())?;
                sockets::on_greeting(world, evidence, id, greeting)
            }
            HostEffect::Record(record) => sockets::record(world, evidence, id, record),
            HostEffect::AskManager => sockets::vouch(world, evidence, id),
            HostEffect::Check(check, _) => sockets::check(world, evidence, id, check),
            HostEffect::CountUnread { of } => sockets::count_unread(world, evidence, id, of),
            HostEffect::Admitted => initiators.on_admission(world, evidence, id),
            HostEffect::DropCheck(_) | HostEffect::Lapsed => {}
            HostEffect::Done { tag, result, .. } if initiators.has_asked(tag) => {
                initiators.on_answer(world, evidence, tag, &result)?
            }
            HostEffect::Done { tag, result, .. } => {
                referee.on_answer(world, evidence, tag, &result, from)?;
                clients.react(world, evidence.history.request(tag), result.is_ok());
                initiators.on_answer(world, evidence, tag, &result)?;
                match result {
                    Ok(_) => {
                        let left = clients.failovers.on_success(evidence, tag, world.now);
                        left.into_iter().for_each(|write| clients.rewrite(world.now, write));
                    }
                    Err(Failure::Fenced(Fenced::Promoted | Fenced::Ended)) => {
                        sockets::close(world, evidence, id)
                    }
                    Err(Failure::Fenced(Fenced::CutOff))
                        if evidence.connections.guest(id).is_ordinary_process() =>
                    {
                        sockets::close(world, evidence, id)
                    }
                    Err(_) => {}
                }
            }
        }
        Ok(())
    }

    fn take_copies(&mut self, node: NodeId, copies: Vec<ReplicaStatus>) -> Verdict {
        if self.evidence.copies[node] == copies {
            return Ok(());
        }
        let before = std::mem::replace(&mut self.evidence.copies[node], copies.clone());
        for copy in copies.iter().filter(|copy| !before.contains(copy)) {
            trace!(self.world, "status", "{} {}", Name::from(node), summary(copy));
            let old = before.iter().find(|old| old.group == copy.group);
            let is_news = |node: &&NodeId| old.is_some_and(|old| !old.omitted.contains(node));
            for omitted in copy.omitted.iter().filter(is_news) {
                self.evidence.omitted.entry((*omitted, copy.group)).or_insert(self.world.now);
                self.evidence.note_unreadable(&mut self.world);
            }
            for mark in coverage::news(old, copy) {
                self.mark(Peer::Node(node), mark);
            }
            if self.evidence.is_deleted(copy.group) {
                continue;
            }
            if let Some(config) = &copy.config {
                self.take_config(copy.group, config)?;
            }
            self.referee.on_copy(&mut self.world, &mut self.evidence, copy)?;
            self.manager.on_copy(&mut self.world, &mut self.evidence, copy);
            Hosts::on_copy(&mut self.world, &mut self.evidence, &mut self.manager, copy);
            p11_rollbacks::on_copy(&mut self.world, &mut self.evidence, copy);
            self.finish_snapshot(copy.group)?;
        }
        Ok(())
    }

    fn finish_snapshot(&mut self, group: GroupId) -> Verdict {
        let Simulation { world, evidence, manager, .. } = self;
        let Some((mark, copies)) = snapshots::completed(evidence, group) else { return Ok(()) };
        world.coverage.count(Mark::new("snapshot", "Taken"));
        evidence.layouts[group.0 as usize].snapshots.take = None;
        evidence
            .snapshots
            .ordered
            .entry(mark.order)
            .and_modify(|it| it.taken = Some((world.now, mark.id)));
        manager.publish(world, evidence, group);
        p11_snapshots::on_taken(world, evidence, mark, &copies)?;
        p11_rollbacks::on_completed(world, evidence, mark)
    }

    fn take_groups(&mut self, witness: WitnessId, groups: Vec<GroupStatus>) -> Verdict {
        for status in &groups {
            if self.evidence.verdict(status.group, witness) != Some(status) {
                let GroupStatus { group, config, waiting_for, heard, at_risk, .. } = status;
                let what = (config.id, at_risk);
                trace!(
                    self.world,
                    "status",
                    "{witness:?} {group:?} {what:?} hears {heard:?} awaits {waiting_for:?}"
                );
            }
            if self.evidence.is_deleted(status.group) {
                self.manager.on_ghost(&mut self.world, witness, status.group);
                continue;
            }
            self.nemesis.promotions.on_status(status);
            if status.is_unsure {
                // A standby gets no reports, and a founder that is alone needs its answer to become trusted.
                let is_newborn =
                    status.config.id == Default::default() && !status.config.exposed.is_empty();
                self.manager.on_unsure(self.world.now, witness, status.group, is_newborn);
            }
            // What it has not saved yet, it may never tell a node.
            if self.world.has_saved_all(witness) {
                self.take_config(status.group, &status.config)?;
            }
            self.referee.on_group(&mut self.world, &self.evidence, witness, status)?;
        }
        // A witness that has yet to be told a group's configuration has no status for it.
        if self.world.now > self.evidence.scenario.storm.end + SETTLING_TIME {
            for unsure in
                self.world.unsure_groups(witness).iter().filter(|it| it.members.is_empty())
            {
                self.manager.on_unsure(self.world.now, witness, unsure.group, false);
            }
        }
        self.evidence.verdicts[usize::from(witness.0)] = groups;
        self.evidence.watch(&self.world);
        Ok(())
    }

    fn take_config(&mut self, group: GroupId, config: &Config) -> Verdict {
        let Simulation { world, evidence, .. } = self;
        if !evidence.is_deleted(group) && self.referee.on_config(world, evidence, group, config)? {
            self.manager.on_config(world, evidence, group);
            self.clients.burst(&mut world.rng, world.now);
        }
        Ok(())
    }

    /// Counts something that a process did, and gives the nemesis the chance to strike just then.
    fn mark(&mut self, peer: Peer, mark: Mark) {
        let world = &mut self.world;
        let rarity = 1.0 / world.coverage.count(mark) as f64;
        if self.nemesis.ambush(world, peer, mark, rarity) || world.rng.chance(rarity / 20.0) {
            self.clients.burst(&mut world.rng, world.now);
        }
    }
}

fn summary(copy: &ReplicaStatus) -> String {
    let ReplicaStatus { group, state, layout_revision, at_risk, resyncs, .. } = copy;
    let config = copy.config.as_ref().map(|config| config.id);
    let verify = copy.verify.filter(|verify| verify.done).map(|verify| verify.request);
    format!(
        "{group:?} {state:?} {config:?} r{layout_revision} {at_risk:?} verified {verify:?} {resyncs:?}"
    )
}
