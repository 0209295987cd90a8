//! One association with a host: its properties, its features, and the commands of its admin queue.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::events::{Events, Notice};
use super::requests::Requests;
use super::wire::{Reply, Wire};
use super::{Connect, LAST_NAMESPACE, NAMESPACES_MAX, QUEUE_SIZE_MAX, QueueId, View};
use crate::Status;
use crate::command::{Command, admin, fabrics, feature, identify, property};

/// 1.4, the first with ANA.
pub(super) const VERSION: u32 = 0x0001_0400;

/// Queues are contiguous, a change of state takes under 7.5 s, and there is the NVM command set.
const CAPABILITIES: u64 = (QUEUE_SIZE_MAX as u64 - 1) | 1 << 16 | 15 << 24 | 1 << 37;

/// A controller lives so much longer than its host has asked for, since a keep-alive takes time to come.
pub(super) const KEEP_ALIVE_SLACK: Duration = Duration::from_secs(1);
const KEEP_ALIVE_MAX: Duration = Duration::from_secs(600);

/// A discovery controller that gets no keep-alives ends after so long without a command.
const DISCOVERY_IDLE_MAX: Duration = Duration::from_secs(120);

/// How many ids the log of changed namespaces holds.
pub(super) const CHANGES_MAX: usize = 1024;

pub(super) struct Controller {
    pub(super) id: u16,
    pub(super) connect: Connect,
    pub(super) admin_queue: QueueId,
    pub(super) is_proven: bool,
    /// It gets no second one. A host that has lost its I/O queue sends its writes again, and the driver
    /// tells those from the old ones by their controller.
    pub(super) has_had_io_queue: bool,
    pub(super) view: Arc<View>,
    /// How many views it has had.
    pub(super) generation: u64,
    /// Once it has more than `CHANGES_MAX`, it takes no more.
    pub(super) changed_namespaces: BTreeSet<u32>,
    pub(super) events: Events,
    configuration: u32,
    last_heard: Duration,
    pub(super) pulses: u64,
}

fn check_view(view: &View) {
    let (first, last) = (view.namespaces.first_key_value(), view.namespaces.last_key_value());
    let is_valid = |(id, _): (&u32, _)| (1..=LAST_NAMESPACE).contains(id);
    assert!(first.into_iter().chain(last).all(is_valid), "a namespace has an invalid id");
    assert!(view.namespaces.len() <= NAMESPACES_MAX, "a view has too many namespaces");
}

/// If it is zero, only the driver's socket shows that the host has died.
pub(super) fn check_keep_alive(time: Duration) -> Result<(), Status> {
    (time <= KEEP_ALIVE_MAX).then_some(()).ok_or(Status::INVALID_KEEP_ALIVE)
}

impl Controller {
    pub(super) fn new(
        now: Duration,
        (id, admin_queue): (u16, QueueId),
        connect: Connect,
        view: Arc<View>,
    ) -> Controller {
        check_view(&view);
        Controller {
            id,
            connect,
            admin_queue,
            is_proven: false,
            has_had_io_queue: false,
            view,
            generation: 1,
            changed_namespaces: BTreeSet::new(),
            events: Events::default(),
            configuration: 0,
            last_heard: now,
            pulses: 0,
        }
    }

    pub(super) fn is_discovery(&self) -> bool {
        self.connect.subsystem.is_discovery()
    }

    pub(super) fn is_ready(&self) -> bool {
        self.configuration & (property::ENABLE | property::SHUT_DOWN) == property::ENABLE
    }

    pub(super) fn is_shut_down(&self) -> bool {
        self.configuration & property::SHUT_DOWN != 0
    }

    pub(super) fn has_expired(&self, now: Duration) -> bool {
        let time = Some(self.connect.keep_alive).filter(|it| !it.is_zero());
        let time = time.or(self.is_discovery().then_some(DISCOVERY_IDLE_MAX));
        time.is_some_and(|time| now >= self.last_heard + time + KEEP_ALIVE_SLACK)
    }

    pub(super) fn set_view(&mut self, view: Arc<View>, wire: &mut Wire) {
        check_view(&view);
        let (old, new) = (std::mem::replace(&mut self.view, view.clone()), view);
        self.generation += u64::from(old != new);
        for id in old.namespaces.keys().chain(new.namespaces.keys()) {
            if old.namespaces.get(id) != new.namespaces.get(id) {
                self.note_change(*id);
            }
        }
        if old.access != new.access {
            self.events.raise(Notice::ACCESS);
        }
        if old.portals != new.portals {
            self.events.raise(Notice::PORTALS);
        }
        self.report_events(wire);
    }

    pub(super) fn note_change(&mut self, namespace: u32) {
        self.events.raise(Notice::NAMESPACES);
        if self.changed_namespaces.len() <= CHANGES_MAX {
            self.changed_namespaces.insert(namespace);
        }
    }

    /// The events that it can report.
    pub(super) fn notices(&self) -> u32 {
        match self.is_discovery() {
            true => Notice::PORTALS.bit,
            false => Notice::NAMESPACES.bit | Notice::ACCESS.bit,
        }
    }

    pub(super) fn report_events(&mut self, wire: &mut Wire) {
        while let Some((command, result)) = self.events.next() {
            wire.reply_to(command, Ok(Reply::of(result)));
        }
    }

    /// Any command counts as a keep-alive.
    pub(super) fn execute(
        &mut self,
        now: Duration,
        command: &Command,
        requests: &mut Requests,
        wire: &mut Wire,
    ) {
        self.last_heard = now;
        let reply = match (command.fabrics_kind(), command.opcode) {
            (Some(fabrics::GET_PROPERTY), _) => self.get_property(command),
            (Some(fabrics::SET_PROPERTY), _) => self.set_property(command),
            (Some(_), _) => Err(Status::INVALID_FIELD),
            _ if !self.is_ready() => Err(Status::OUT_OF_SEQUENCE),
            _ if command.is_fused() => Err(Status::INVALID_FIELD),
            (_, admin::KEEP_ALIVE) => {
                self.pulses += u64::from(wire.link.unsent() == 0);
                Ok(Reply::default())
            }
            (_, admin::IDENTIFY)
                if command.word(10) as u8 == identify::NAMESPACE
                    && requests.await_size(command, &self.view) =>
            {
                return;
            }
            (_, admin::IDENTIFY) => self.identify(command),
            (_, admin::GET_LOG) => self.get_log(command),
            (_, admin::GET_FEATURE) => self.get_feature(command),
            (_, admin::SET_FEATURE) => self.set_feature(command),
            (_, admin::ABORT) => Ok(self.abort(command, wire)),
            (_, admin::AWAIT_EVENT) => match self.events.request(command.id.get()) {
                Ok(()) => return self.report_events(wire),
                Err(status) => Err(status),
            },
            _ => Err(Status::INVALID_OPCODE),
        };
        wire.reply(command, reply);
        self.report_events(wire);
    }

    fn get_property(&self, command: &Command) -> Result<Reply, Status> {
        let is = |bits, then| if self.configuration & bits != 0 { then } else { 0 };
        let is_long = command.word(10) & 7 == 1;
        Ok(match (command.word(11), is_long) {
            (property::CAPABILITIES, true) => Reply::of(CAPABILITIES),
            (property::VERSION, false) => Reply::of(VERSION),
            (property::CONFIGURATION, false) => Reply::of(self.configuration),
            (property::STATUS, false) => Reply::of(
                is(property::ENABLE, property::READY)
                    | is(property::SHUT_DOWN, property::HAS_SHUT_DOWN),
            ),
            _ => return Err(Status::INVALID_FIELD),
        })
    }

    fn set_property(&mut self, command: &Command) -> Result<Reply, Status> {
        /// The command set, the page size and the arbitration, of which there is only the default.
        const CHOICES: u32 = 0x3ff0;
        let configuration = command.word(12);
        if command.word(11) != property::CONFIGURATION || configuration & CHOICES != 0 {
            return Err(Status::INVALID_FIELD);
        }
        if self.configuration & !configuration & property::ENABLE != 0 {
            self.events = Events::default();
        }
        self.configuration = configuration;
        Ok(Reply::default())
    }

    fn get_feature(&self, command: &Command) -> Result<Reply, Status> {
        Ok(match (command.word(10) as u8, self.is_discovery()) {
            (feature::EVENTS, _) => Reply::of(self.events.enabled),
            (feature::KEEP_ALIVE, _) => Reply::of(self.connect.keep_alive.as_millis() as u64),
            // The numbers of queues count from zero.
            (feature::WRITE_CACHE | feature::QUEUES, false) => Reply::default(),
            (feature::RESERVATION_PERSISTENCE, false) => Reply::of(true),
            (feature::HOST_ID, false) if command.word(11) & 1 == 1 => {
                Reply::with(&self.connect.host_id, command.expect_transfer(16)?)
            }
            _ => return Err(Status::INVALID_FIELD),
        })
    }

    fn set_feature(&mut self, command: &Command) -> Result<Reply, Status> {
        const SAVE: u32 = 1 << 31;
        let value = command.word(11);
        match (command.word(10) as u8, self.is_discovery()) {
            _ if command.word(10) & SAVE != 0 => return Err(Status::FEATURE_NOT_SAVEABLE),
            (feature::EVENTS, _) => self.events.enabled = value & self.notices(),
            (feature::KEEP_ALIVE, _) => {
                let time = Duration::from_millis(value.into());
                check_keep_alive(time)?;
                self.connect.keep_alive = time;
            }
            (feature::QUEUES, false) if self.has_had_io_queue => {
                return Err(Status::OUT_OF_SEQUENCE);
            }
            // It gets one, however many it asks for.
            (feature::QUEUES, false) => {}
            (feature::WRITE_CACHE | feature::HOST_ID | feature::RESERVATION_PERSISTENCE, false) => {
                return Err(Status::FEATURE_NOT_CHANGEABLE);
            }
            _ => return Err(Status::INVALID_FIELD),
        }
        Ok(Reply::default())
    }

    /// Only a request for an event can be aborted. An I/O command may take effect once the driver has it.
    fn abort(&mut self, command: &Command, wire: &mut Wire) -> Reply {
        let (queue, victim) = (command.word(10) as u16, (command.word(10) >> 16) as u16);
        let is_aborted = queue == 0 && self.events.cancel(victim);
        if is_aborted {
            wire.reply_to(victim, Err(Status::ABORTED));
        }
        Reply::of(!is_aborted)
    }
}
