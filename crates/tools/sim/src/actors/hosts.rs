//! Guests that take one volume from each other. They start twice, are replaced, migrate and reconnect,
//! and the operator detaches them.
//!
//! A guest that has been replaced keeps writing by its old connections. That stands for one that was
//! frozen, or whose writes were held up before they reached the gateway. The faults hold up the rest.

use std::collections::BTreeMap;

use twinsite_protocol::gateway::{ConnectionId, Identity, Tag, VolumeAddress};
use twinsite_protocol::types::extent::{Extent, SECTOR};
use twinsite_protocol::types::fence::{
    Access, Attachment, AttachmentEpoch, ClaimKind, ClaimTerms, FencePolicy, GuestId, Revocations,
};
use twinsite_protocol::types::ids::{GatewayId, Peer};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::{Clients, Manager, sockets};
use crate::agenda::{Agenda, NEVER, Time, ms};
use crate::coverage::Mark;
use crate::evidence::{Evidence, Verb};
use crate::scenario::Scenario;
use crate::world::World;

#[derive(Default)]
pub(crate) struct Hosts {
    agenda: Agenda<Task>,
    /// The oldest first.
    guests: Vec<usize>,
    attachments: BTreeMap<GatewayId, AttachmentEpoch>,
    next_epoch: AttachmentEpoch,
    /// The connections that have ended, and that their gateways still take for open.
    unnoticed: Vec<ConnectionId>,
}

enum Task {
    Act,
    /// The source of a migration ends.
    Quit(usize),
    /// Its destination runs, which may be a little earlier.
    Resume(usize),
}

impl Hosts {
    pub(crate) fn new(scenario: &Scenario) -> Hosts {
        let mut hosts = Hosts::default();
        if scenario.fenced_volume {
            hosts.agenda.add(ms(1000), Task::Act);
        }
        hosts
    }

    pub(crate) fn next_at(&self) -> Time {
        self.agenda.next_at()
    }

    pub(crate) fn step(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        manager: &mut Manager,
    ) {
        match self.agenda.pop().filter(|_| world.now < evidence.scenario.storm.end) {
            Some(Task::Act) => {
                self.agenda.add(world.now + world.rng.spread(ms(2)..=ms(1000)), Task::Act);
                if let Some(address) = address(evidence) {
                    self.act(world, evidence, manager, address);
                }
            }
            Some(Task::Quit(guest)) => {
                for id in connections_of(evidence, guest) {
                    sockets::close(world, evidence, id);
                }
            }
            Some(Task::Resume(guest)) => _ = request(world, evidence, guest, Verb::Write),
            None => {}
        }
    }

    fn act(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        manager: &mut Manager,
        address: VolumeAddress,
    ) {
        let among = world.rng.one_of(&[1, 2, 3, usize::MAX]);
        let guest = world.rng.pick(self.guests.iter().rev().take(among).copied());
        match (world.rng.within(0..=99), guest) {
            (0..8, _) => {
                let before = policy(evidence, address).clone();
                self.operate(world, evidence, address);
                if *policy(evidence, address) != before {
                    manager.publish(world, evidence, address.group);
                }
            }
            (8..18, _) | (_, None) => {
                let identity = match world.rng.within(0..=9) {
                    0 => Identity::Anonymous,
                    1..4 => claim(world, evidence, false),
                    _ => new_process(evidence),
                };
                let guest = self.start(world, evidence, address, identity);
                // Now and then its gateway has not heard of a detachment.
                if world.rng.chance(0.1) {
                    let epoch = AttachmentEpoch(world.rng.below(self.next_epoch.0));
                    evidence.connections.guests[guest].attachment = attachment(epoch);
                }
                connect(world, evidence, guest);
            }
            (18..22, Some(source)) => self.migrate(world, evidence, address, source),
            (22..26, Some(guest)) if evidence.connections.guests[guest].has_claimed() => {
                self.unnoticed.extend(reconnect_unnoticed(world, evidence, guest));
            }
            (22..29, Some(guest)) => _ = connect(world, evidence, guest),
            (29..35, Some(guest)) => {
                if let Some(id) = world.rng.pick(connections_of(evidence, guest)) {
                    sockets::close(world, evidence, id);
                }
            }
            (35..45, Some(guest)) => _ = request(world, evidence, guest, Verb::Read),
            (_, Some(guest)) => _ = request(world, evidence, guest, Verb::Write),
        }
    }

    /// One of the operator's commands.
    fn operate(&mut self, world: &mut World, evidence: &mut Evidence, address: VolumeAddress) {
        let gateway = GatewayId(world.rng.within(0..=world.topology.gateways - 1).into());
        let may_roll_back = evidence.is_in_sync(address.group)
            && evidence.membership(address.group).timeline_began().is_zero();
        let has_seats = evidence.connections.seat.is_some();
        let policy = policy(evidence, address);
        match world.rng.within(0..=19) {
            0..9 => {
                self.attachments.remove(&gateway);
                let live = self.attachments.values().copied();
                policy.revoked.merge(&Revocations::below(self.next_epoch, live));
            }
            9..16 if has_seats || policy.access.access != Access::Shared => {}
            9..16 => {
                let access = world.rng.one_of(&[Access::Auto, Access::Exclusive]);
                policy.access = policy.access.changed_to(access);
            }
            // An old catalog, which knows of no detachment, makes one of its own.
            _ if may_roll_back => {
                self.next_epoch.0 += 1;
                let live = (0..self.next_epoch.0 - 1).map(AttachmentEpoch);
                policy.revoked = Revocations::below(self.next_epoch, live);
            }
            _ => {}
        }
        let policy = policy.clone();
        evidence.connections.revoked.merge(&policy.revoked);
    }

    /// Returns a guest that has yet to connect.
    fn start(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        address: VolumeAddress,
        identity: Identity,
    ) -> usize {
        let gateway = GatewayId(world.rng.within(0..=world.topology.gateways - 1).into());
        let epoch = *self.attachments.entry(gateway).or_insert_with(|| {
            self.next_epoch.0 += 1;
            AttachmentEpoch(self.next_epoch.0 - 1)
        });
        let place = (gateway, address.volume);
        let guest = evidence.connections.add_guest(place, attachment(epoch), identity);
        self.guests.push(guest);
        guest
    }

    fn migrate(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        address: VolumeAddress,
        source: usize,
    ) {
        world.coverage.count(Mark::new("host", "Migration"));
        let is_by_tcp = world.rng.chance(0.4);
        let identity = if is_by_tcp { claim(world, evidence, true) } else { new_process(evidence) };
        let destination = self.start(world, evidence, address, identity);
        if let Some(id) = connect(world, evidence, destination).filter(|_| !is_by_tcp) {
            Clients::issue(world, evidence, id, Verb::Read, Extent { offset: 0, len: SECTOR });
        }
        for task in [Task::Quit(source), Task::Resume(destination)] {
            self.agenda.add(world.now + world.rng.within(ms(20)..=ms(300)), task);
        }
    }

    /// As the manager does, merges what a member reports into the layout.
    pub(crate) fn on_copy(
        world: &mut World,
        evidence: &mut Evidence,
        manager: &mut Manager,
        copy: &ReplicaStatus,
    ) {
        let timeline = evidence.membership(copy.group).newest().id.timeline;
        let is_member = copy.state != ReplicaState::Out
            && copy.config.as_ref().is_some_and(|config| config.id.timeline == timeline);
        if let Some(address) = address(evidence).filter(|_| is_member)
            && let Some((_, status)) = copy.fences.iter().find(|it| it.0 == address.volume)
            && !policy(evidence, address).includes(&status.policy)
        {
            policy(evidence, address).merge(&status.policy);
            manager.publish(world, evidence, copy.group);
        }
    }

    /// After all the restarts, resyncs and promotions, each guest tries once more.
    pub(crate) fn probe(&self, world: &mut World, evidence: &mut Evidence) {
        for guest in &self.guests {
            world.advance(world.now);
            request(world, evidence, *guest, Verb::Write);
        }
    }

    /// Kills them all, and starts one more. Whatever has gone before, its write must succeed unless one had a lock.
    pub(crate) fn restart(&mut self, world: &mut World, evidence: &mut Evidence) -> Option<Tag> {
        for id in std::mem::take(&mut self.unnoticed) {
            // Its gateway sees the end only now.
            let ended = std::mem::replace(&mut evidence.connections.get_mut(id).ended, NEVER);
            sockets::close(world, evidence, id);
            evidence.connections.get_mut(id).ended = ended;
        }
        for id in Vec::from_iter(self.guests.iter().flat_map(|it| connections_of(evidence, *it))) {
            sockets::close(world, evidence, id);
        }
        let guest = self.start(world, evidence, address(evidence)?, new_process(evidence));
        let write = request(world, evidence, guest, Verb::Write);
        write.filter(|_| !evidence.connections.guests.iter().any(|it| it.locks))
    }
}

/// Of the volume, while hosts can use it.
fn address(evidence: &Evidence) -> Option<VolumeAddress> {
    let volume = evidence.history.volume(evidence.connections.volume?);
    (volume.size > 0 && !volume.deleted).then_some(volume.address)
}

fn policy(evidence: &mut Evidence, address: VolumeAddress) -> &mut FencePolicy {
    &mut evidence.layouts[address.group.0 as usize].fences[0].1
}

fn attachment(epoch: AttachmentEpoch) -> Attachment {
    Attachment::Gateway(epoch, Default::default(), Default::default())
}

fn new_process(evidence: &Evidence) -> Identity {
    Identity::NewProcess {
        seat: evidence.connections.seat.clone(),
        is_inherited: false,
        role: Default::default(),
        profile: Default::default(),
    }
}

fn claim(world: &mut World, evidence: &Evidence, is_handover: bool) -> Identity {
    let locks = evidence.scenario.locks && world.rng.chance(0.7);
    let kind = if is_handover { ClaimKind::Handover } else { ClaimKind::Seize };
    Identity::Claim {
        seat: evidence.connections.seat.clone(),
        terms: ClaimTerms { kind, guest: locks.then_some(GuestId(1)), locks, ..Default::default() },
        is_remote: false,
    }
}

fn connections_of(evidence: &Evidence, guest: usize) -> Vec<ConnectionId> {
    evidence.connections.in_use().filter(|it| it.guest == guest).map(|it| it.id).collect()
}

/// A guest that came back without a grant would be another guest.
fn connect(world: &mut World, evidence: &mut Evidence, guest: usize) -> Option<ConnectionId> {
    let it = &evidence.connections.guests[guest];
    let may_connect = match it.identity {
        Identity::Anonymous | Identity::NewProcess { .. } | Identity::Claim { .. } => {
            it.started == NEVER
        }
        Identity::Process { .. } | Identity::Token { .. } => true,
        Identity::Ended { .. } | Identity::Idle { .. } | Identity::Host { .. } => false,
    };
    (may_connect && world.is_up(Peer::Gateway(it.gateway)))
        .then(|| sockets::connect(world, evidence, guest))
}

/// The gateway never sees the old connection end, and gets a write by it after the new handshake has begun.
fn reconnect_unnoticed(
    world: &mut World,
    evidence: &mut Evidence,
    guest: usize,
) -> Vec<ConnectionId> {
    let (left, mut unnoticed) = (connections_of(evidence, guest), Vec::new());
    if connect(world, evidence, guest).is_some() {
        for id in left {
            if evidence.connections.get(id).opened == NEVER {
                sockets::close(world, evidence, id);
                continue;
            }
            Clients::issue(world, evidence, id, Verb::Write, Extent { offset: 0, len: SECTOR });
            evidence.connections.get_mut(id).ended = world.now;
            unnoticed.push(id);
        }
    }
    unnoticed
}

/// Uses any of the guest's connections, or else reconnects as QEMU does.
fn request(world: &mut World, evidence: &mut Evidence, guest: usize, verb: Verb) -> Option<Tag> {
    address(evidence)?;
    let open = world.rng.pick(connections_of(evidence, guest));
    let id = open.or_else(|| connect(world, evidence, guest))?;
    let is_claim = matches!(evidence.connections.guests[guest].identity, Identity::Claim { .. });
    let extent = Extent { offset: world.rng.within(0..=1) * SECTOR, len: SECTOR };
    (!is_claim).then(|| Clients::issue(world, evidence, id, verb, extent))
}
