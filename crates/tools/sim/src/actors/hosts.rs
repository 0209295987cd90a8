//! Hosts that connect to one volume, move between gateways, and are detached by the operator.
//!
//! A host that has moved on keeps writing by its old connections. That stands for writes that were
//! held up before they reached the gateway, for any length of time. The faults hold up the rest.

use std::collections::BTreeMap;
use std::time::Duration;

use twinsite_protocol::gateway::{Command, GatewayInput, Tag, VolumeAddress};
use twinsite_protocol::log::fence::{Ending, SessionChange};
use twinsite_protocol::types::extent::{Extent, SECTOR};
use twinsite_protocol::types::fence::{
    self, Access, AttachmentEpoch, FencePolicy, FencingToken, Revocations, SessionNumber,
};
use twinsite_protocol::types::ids::{GatewayId, Peer};
use twinsite_protocol::types::outcome::{Failure, Outcome};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::{Clients, Manager};
use crate::agenda::{Agenda, NEVER, Time, ms};
use crate::check::p10_fences;
use crate::evidence::{Connection, Evidence, Verb};
use crate::scenario::Scenario;
use crate::trace::trace;
use crate::world::{Input, World};

/// Few enough that the log's table of sessions never fills.
const CONNECTIONS_MAX: usize = 40;

/// The tags of changes to sessions lie above those of reads and writes.
const FIRST_SESSION_TAG: u64 = 1 << 62;

#[derive(Default)]
pub(crate) struct Hosts {
    agenda: Agenda<Task>,
    /// The change that each gateway is sending. As in the daemon, it sends one at a time.
    changes: BTreeMap<GatewayId, Change>,
    changes_sent: u64,
    attachments: BTreeMap<GatewayId, AttachmentEpoch>,
    next_epoch: AttachmentEpoch,
}

enum Task {
    Act,
    /// Send again the change that had this tag.
    Resend(GatewayId, Tag),
}

struct Change {
    tag: Tag,
    connection: usize,
    change: SessionChange,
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

    pub(crate) fn owns(tag: Tag) -> bool {
        tag.0 >= FIRST_SESSION_TAG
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
            Some(Task::Resend(gateway, tag)) => {
                if self.changes.get(&gateway).is_some_and(|change| change.tag == tag)
                    && let Some(Change { connection, change, .. }) = self.changes.remove(&gateway)
                {
                    self.send(world, evidence, connection, change);
                }
            }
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
        let all = &evidence.connections.all;
        let open = Vec::from_iter((0..all.len()).filter(|index| all[*index].is_open()));
        let (any, newest) = (world.rng.pick(open.iter().copied()), open.last().copied());
        match (world.rng.within(0..=99), any.zip(newest)) {
            (0..8, _) => {
                let before = policy(evidence, address).clone();
                self.operate(world, evidence, address);
                if *policy(evidence, address) != before {
                    manager.publish(world, evidence, address.group);
                }
            }
            (8..24, _) | (_, None) => self.connect(world, evidence, address),
            (24..34, Some((any, _))) => self.disconnect(world, evidence, any),
            (34..60, Some((_, newest))) => write(world, evidence, newest),
            (_, Some((any, _))) => write(world, evidence, any),
        }
    }

    /// One of the operator's commands.
    fn operate(&mut self, world: &mut World, evidence: &mut Evidence, address: VolumeAddress) {
        let gateway = GatewayId(world.rng.within(0..=world.topology.gateways - 1));
        let may_roll_back = evidence.is_in_sync(address.group)
            && evidence.membership(address.group).timeline_began().is_zero();
        let policy = policy(evidence, address);
        match world.rng.within(0..=19) {
            0..9 => {
                self.attachments.remove(&gateway);
                let live = self.attachments.values().copied();
                policy.revoked.merge(&Revocations::below(self.next_epoch, live));
            }
            9..15 => policy.access = policy.access.with(Access::Exclusive),
            15 => policy.unfence_requests += 1,
            // An old catalog, which knows of no detachment, makes one of its own.
            _ if may_roll_back => {
                self.next_epoch.0 += 1;
                let live = (0..self.next_epoch.0 - 1).map(AttachmentEpoch);
                policy.revoked = Revocations::below(self.next_epoch, live);
            }
            _ => {}
        }
        let policy = policy.clone();
        evidence.connections.unfence_ordered = policy.unfence_requests > 0;
        evidence.connections.revoked.merge(&policy.revoked);
    }

    fn connect(&mut self, world: &mut World, evidence: &mut Evidence, address: VolumeAddress) {
        let gateway = GatewayId(world.rng.within(0..=world.topology.gateways - 1));
        let index = evidence.connections.all.len();
        if index == CONNECTIONS_MAX
            || !world.is_up(Peer::Gateway(gateway))
            || self.changes.contains_key(&gateway)
        {
            return;
        }
        let epoch = *self.attachments.entry(gateway).or_insert_with(|| {
            self.next_epoch.0 += 1;
            AttachmentEpoch(self.next_epoch.0 - 1)
        });
        // Now and then the gateway has not heard that the volume is exclusive.
        let connection = match policy(evidence, address).access.access() {
            Access::Exclusive if world.rng.chance(0.95) => {
                fence::Connection::Session(SessionNumber(index as u64))
            }
            _ => fence::Connection::default(),
        };
        let attachment = fence::Attachment::Gateway(epoch, Default::default(), Default::default());
        let token = FencingToken { attachment, connection, ..FencingToken::default() };
        trace!(world, "fence", "connection {index} through {gateway:?} with {token:?}");
        let mut connection = Connection::new(gateway, token, world.now);
        let has_session = connection.has_session();
        if !has_session {
            connection.opened = world.now;
        }
        evidence.connections.all.push(connection);
        if has_session {
            self.send(world, evidence, index, SessionChange::Open { host: None, lost: Vec::new() });
        }
    }

    fn disconnect(&mut self, world: &mut World, evidence: &mut Evidence, index: usize) {
        let connection = &mut evidence.connections.all[index];
        if connection.has_session() && !self.changes.contains_key(&connection.gateway) {
            (connection.ended, connection.by_client) = (world.now, world.rng.chance(0.85));
            let ending = if connection.by_client { Ending::ByClient } else { Ending::Lost };
            self.send(world, evidence, index, SessionChange::Close(ending));
        }
    }

    fn send(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        index: usize,
        change: SessionChange,
    ) {
        let Some(address) = address(evidence) else { return };
        let (gateway, tag) =
            (evidence.connections.all[index].gateway, Tag(FIRST_SESSION_TAG + self.changes_sent));
        self.changes_sent += 1;
        trace!(world, "fence", "connection {index}: {change:?}");
        let command = Command::Session(SessionNumber(index as u64), change.clone());
        self.changes.insert(gateway, Change { tag, connection: index, change });
        let input = GatewayInput::Request(tag, address, command, Duration::ZERO);
        world.tell(Peer::Gateway(gateway), Input::Gateway(input));
    }

    pub(crate) fn on_answer(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        tag: Tag,
        result: Result<Outcome, Failure>,
    ) {
        let Some((&gateway, sent)) = self.changes.iter_mut().find(|(_, it)| it.tag == tag) else {
            return;
        };
        let index = sent.connection;
        trace!(world, "fence", "connection {index}: {:?} gave {result:?}", sent.change);
        let connection = &mut evidence.connections.all[index];
        match (&sent.change, result) {
            (SessionChange::Close(_), Ok(_)) => connection.end_logged = world.now,
            (_, Ok(_) | Err(Failure::Fenced(_))) => {
                connection.opened = world.now;
                p10_fences::on_open(world, evidence, index);
            }
            (change, Err(_)) => {
                if !matches!(change, SessionChange::Close(_)) {
                    (connection.ended, sent.change) =
                        (world.now, SessionChange::Close(Ending::Unused));
                }
                return self.agenda.add(world.now + ms(250), Task::Resend(gateway, tag));
            }
        }
        self.changes.remove(&gateway);
    }

    pub(crate) fn on_stop(&mut self, world: &World, evidence: &mut Evidence, gateway: GatewayId) {
        self.changes.remove(&gateway);
        let connections = evidence.connections.all.iter_mut();
        for lost in connections.filter(|it| it.gateway == gateway && it.ended == NEVER) {
            (lost.ended, lost.end_logged) = (world.now, world.now);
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
        if let Some((_, status)) = copy.fences.first().filter(|_| is_member)
            && let Some(address) = address(evidence)
            && !policy(evidence, address).includes(&status.policy)
        {
            policy(evidence, address).merge(&status.policy);
            manager.publish(world, evidence, copy.group);
        }
    }

    /// After all the restarts, resyncs and promotions, each fenced connection tries once more.
    pub(crate) fn probe(world: &mut World, evidence: &mut Evidence) {
        for index in 0..evidence.connections.all.len() {
            let connection = &evidence.connections.all[index];
            if connection.is_open() && connection.fence.is_some() {
                world.advance(world.now);
                write(world, evidence, index);
            }
        }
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

fn write(world: &mut World, evidence: &mut Evidence, index: usize) {
    let Some(address) = address(evidence) else { return };
    let Connection { gateway, token, .. } = evidence.connections.all[index];
    let extent = Extent { offset: world.rng.within(0..=1) * SECTOR, len: SECTOR };
    let tag =
        Clients::issue(world, evidence, (gateway, token), address.volume, Verb::Write, extent);
    evidence.connections.writes.insert(tag, index);
}
