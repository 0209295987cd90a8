//! Two registered hosts, one at each site, that write a shared volume by several paths, as round-robin does.
//!
//! A host gives a path up without a word, and sends what that had under way again by another. What it had sent
//! before still arrives, perhaps much later. It reconnects by itself, whatever it has been told.

use std::collections::BTreeMap;

use twinsite_protocol::gateway::{ConnectionId, Identity, Tag};
use twinsite_protocol::mutants::{self, Mutant};
use twinsite_protocol::types::extent::{Extent, SECTOR};
use twinsite_protocol::types::fence::{Attachment, AttachmentEpoch, HostAttachment, Machine};
use twinsite_protocol::types::ids::{GatewayId, Peer, Site, VolumeId};
use twinsite_protocol::types::outcome::{Failure, Outcome};
use twinsite_protocol::types::position::Index;

use super::clients::draw_hot_extent;
use super::registrants::Registrants;
use super::{Clients, sockets};
use crate::agenda::{Agenda, NEVER, Time, ms, us};
use crate::check::{Verdict, require};
use crate::coverage::Mark;
use crate::evidence::{Evidence, Verb};
use crate::scenario::Scenario;
use crate::trace::trace;
use crate::world::{Input, World};

const VOLUME: VolumeId = VolumeId(0);
const PATHS_MAX: usize = 3;
const WRITES_MAX: usize = 12;

/// More in a row than the other hosts' writes and new paths can explain.
const BOUNCES_MAX: u32 = 30;

#[derive(Default)]
pub(crate) struct Initiators {
    agenda: Agenda<Task>,
    hosts: [Host; 2],
    /// Those that have not been answered, by the tags of their last attempts.
    writes: BTreeMap<Tag, Write>,
    /// The attempts whose payloads have yet to be asked for, the oldest first.
    unasked: Vec<(ConnectionId, Tag)>,
    registrants: Registrants,
}

#[derive(Default)]
struct Host {
    /// With the time at which it was made.
    attachment: Option<(HostAttachment, Time)>,
    /// All that have been opened under it.
    paths: Vec<ConnectionId>,
    is_fenced: bool,
}

#[derive(Clone)]
struct Write {
    host: usize,
    extent: Extent,
    /// Its attempts on paths that have been given up.
    left: Vec<Tag>,
    bounces: u32,
}

enum Task {
    Act,
    Begin(usize),
    Payload(ConnectionId, Tag),
    GiveUp(ConnectionId),
    /// The path's keep-alive runs out.
    Expire(ConnectionId),
}

impl Initiators {
    pub(crate) fn new(scenario: &Scenario) -> Initiators {
        let mut initiators = Initiators::default();
        if scenario.registered_hosts {
            initiators.agenda.add(ms(1500), Task::Act);
        }
        initiators
    }

    pub(crate) fn next_at(&self) -> Time {
        self.agenda.next_at()
    }

    pub(crate) fn step(&mut self, world: &mut World, evidence: &mut Evidence) {
        match self.agenda.pop().expect("a task is due") {
            Task::Act if world.now < evidence.scenario.storm.end => {
                self.agenda.add(world.now + world.rng.spread(ms(2)..=ms(400)), Task::Act);
                if evidence.history.live_volumes().any(|it| it.address.volume == VOLUME) {
                    self.act(world, evidence);
                }
            }
            Task::Act => {}
            Task::Begin(host) if self.writes.len() < WRITES_MAX => {
                let extent = match world.rng.chance(0.7) {
                    true => draw_hot_extent(&mut world.rng),
                    false => Extent { offset: world.rng.within(0..=15) * SECTOR, len: SECTOR },
                };
                self.send(world, evidence, Write { host, extent, left: Vec::new(), bounces: 0 });
            }
            Task::Begin(_) => {}
            Task::Payload(id, tag) => {
                let gateway = Peer::Gateway(evidence.connections.guest(id).gateway);
                world.tell(gateway, Input::Payload(id, tag));
            }
            Task::GiveUp(id) => self.give_up(world, evidence, id),
            Task::Expire(id) => {
                let ended = std::mem::replace(&mut evidence.connections.get_mut(id).ended, NEVER);
                sockets::close(world, evidence, id);
                evidence.connections.get_mut(id).ended = ended;
            }
        }
    }

    fn act(&mut self, world: &mut World, evidence: &mut Evidence) {
        let at = world.rng.within(0..=1);
        let host = &self.hosts[at];
        // Their gateways have died.
        let has_ended = |tag: &Tag| {
            evidence.connections.get(evidence.history.request(*tag).connection).ended < NEVER
        };
        if let Some(tag) = self.writes.keys().copied().find(has_ended) {
            return self.send_again(world, evidence, evidence.history.request(tag).connection);
        }
        if host.attachment.is_none() || host.is_fenced && world.rng.chance(0.15) {
            return self.attach(world, evidence, at);
        }
        let live = host.paths.iter().filter(|it| evidence.connections.get(**it).ended == NEVER);
        if live.count() < PATHS_MAX {
            self.connect(world, evidence, at);
        }
        for _ in 0..world.rng.within(1..=5) {
            self.agenda.add(world.now + world.rng.spread(us(10)..=ms(20)), Task::Begin(at));
        }
        if let Some(id) = world.rng.pick(self.open_paths(evidence, at)) {
            let extent = draw_hot_extent(&mut world.rng);
            Clients::issue(world, evidence, id, Verb::Read, extent);
            self.unasked.extend(self.registrants.ask(world, evidence, at, id).map(|it| (id, it)));
        }
    }

    /// The operator has restarted it.
    fn attach(&mut self, world: &mut World, evidence: &mut Evidence, at: usize) {
        let Host { attachment, paths, .. } = std::mem::take(&mut self.hosts[at]);
        paths.into_iter().for_each(|id| sockets::close(world, evidence, id));
        self.writes.retain(|_, it| it.host != at);
        let serial = AttachmentEpoch(attachment.map_or(0, |it| it.0.serial.0 + 1));
        let era = evidence.membership(evidence.history.volume(VOLUME).address.group).newest().era;
        // The operator has heard of every fence.
        let (lifts, machine) =
            (Some(Index(u64::MAX)), Some(Machine::new("", [at as u8; 16], [192, 0, 2, 1].into())));
        let attached =
            HostAttachment { lifts, machine, ..HostAttachment::new(Site::BOTH[at], serial, era) };
        self.hosts[at].attachment = Some((attached, world.now));
    }

    /// To the checks each path is a guest, which is as old as the attachment.
    fn connect(&mut self, world: &mut World, evidence: &mut Evidence, at: usize) {
        let gateway = GatewayId(world.rng.within(0..=world.topology.gateways - 1).into());
        let Host { attachment: Some((attached, since)), ref mut paths, .. } = self.hosts[at] else {
            return;
        };
        if !world.is_up(Peer::Gateway(gateway)) {
            return;
        }
        let identity = Identity::Host { attached, host_id: [at as u8; 16], keep_alive: ms(2000) };
        // No operator of the simulator revokes this.
        let attachment = Attachment::Host(AttachmentEpoch(u64::MAX), Default::default());
        let outdated = paths.iter().map(|it| evidence.connections.guest(*it).outdated).min();
        let guest = evidence.connections.add_guest((gateway, VOLUME), attachment, identity);
        evidence.connections.guests[guest].started = since;
        evidence.connections.guests[guest].outdated = outdated.unwrap_or(NEVER);
        paths.push(sockets::connect(world, evidence, guest));
    }

    fn open_paths(&self, evidence: &Evidence, at: usize) -> Vec<ConnectionId> {
        let all = self.hosts[at].paths.iter().map(|it| evidence.connections.get(*it));
        all.filter(|it| it.opened < NEVER && it.ended == NEVER).map(|it| it.id).collect()
    }

    /// A host that has no path drops the write, as if it had been restarted.
    fn send(&mut self, world: &mut World, evidence: &mut Evidence, write: Write) {
        let Some(id) = world.rng.pick(self.open_paths(evidence, write.host)) else { return };
        let tag = Clients::issue(world, evidence, id, Verb::Write, write.extent);
        write.left.iter().for_each(|it| evidence.history.follow(*it, tag));
        if world.now < evidence.scenario.storm.end && world.rng.chance(0.08) {
            self.agenda.add(world.now + world.rng.spread(us(10)..=ms(300)), Task::GiveUp(id));
        }
        self.writes.insert(tag, write);
        self.unasked.push((id, tag));
    }

    fn give_up(&mut self, world: &mut World, evidence: &mut Evidence, id: ConnectionId) {
        if evidence.connections.get(id).ended == NEVER {
            trace!(world, "fence", "{id:?} is given up");
            evidence.connections.get_mut(id).ended = world.now;
            self.agenda.add(world.now + world.rng.spread(ms(1)..=ms(4000)), Task::Expire(id));
            self.send_again(world, evidence, id);
        }
    }

    fn send_again(&mut self, world: &mut World, evidence: &mut Evidence, id: ConnectionId) {
        let is_its = |tag: &Tag, _: &mut Write| evidence.history.request(*tag).connection == id;
        for (tag, mut write) in Vec::from_iter(self.writes.extract_if(.., is_its)) {
            write.left.push(tag);
            self.send(world, evidence, write);
        }
    }

    /// The gateway asks for the oldest payload that it has not asked for on this path.
    pub(crate) fn on_admission(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        id: ConnectionId,
    ) {
        let Some((_, tag)) = self.unasked.extract_if(.., |it| it.0 == id).next() else { return };
        if evidence.connections.get(id).ended == NEVER || mutants::active(Mutant::SendUnasked) {
            let longest = world.rng.one_of(&[us(200), us(200), ms(5), ms(1500)]);
            self.agenda.add(world.now + world.rng.spread(us(10)..=longest), Task::Payload(id, tag));
        }
    }

    pub(crate) fn on_greeting(
        &mut self,
        evidence: &Evidence,
        id: ConnectionId,
        failure: Option<Failure>,
    ) -> Verdict {
        let Some(host) = self.hosts.iter_mut().find(|it| it.paths.contains(&id)) else {
            return Ok(());
        };
        host.is_fenced |= matches!(failure, Some(Failure::Fenced(_)));
        let (site, group) =
            (host.attachment.map(|it| it.0.site), evidence.history.volume(VOLUME).address.group);
        let (membership, resume) = (evidence.membership(group), evidence.layout(group).resume);
        let mut configs = membership.since(evidence.connections.get(id).requested);
        let is_held = membership.timeline_began().is_zero()
            && site.is_some_and(|site| configs.all(|it| it.holds(site, resume)));
        require!(failure.is_some() || !is_held, "P13 a held site's host got a new path", "{id:?}");
        Ok(())
    }

    /// Whether the request is about reservations, of which the history knows nothing.
    pub(crate) fn has_asked(&self, tag: Tag) -> bool {
        self.registrants.has(tag)
    }

    pub(crate) fn on_answer(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        tag: Tag,
        result: &Result<Outcome, Failure>,
    ) -> Verdict {
        self.unasked.retain(|it| it.1 != tag);
        if self.has_asked(tag) {
            return self.registrants.on_answer(world, evidence, tag, result);
        }
        let Some(mut write) = self.writes.remove(&tag) else { return Ok(()) };
        match result.as_ref().err() {
            None => {
                for left in write.left {
                    world.coverage.count(Mark::new("host", "Retried"));
                    evidence.history.revoke(left, world.now);
                }
                let delay = world.rng.spread(us(1)..=ms(2000));
                if world.now < evidence.scenario.storm.end && world.rng.chance(0.3) {
                    self.agenda.add(world.now + delay, Task::Begin(write.host));
                }
            }
            Some(Failure::Bounced) => {
                write.bounces += 1;
                require!(write.bounces < BOUNCES_MAX, "P13 a write keeps being bounced", "{tag:?}");
                self.send(world, evidence, write);
            }
            Some(Failure::Fenced(_)) => self.hosts[write.host].is_fenced = true,
            Some(_) => {}
        }
        Ok(())
    }
}
