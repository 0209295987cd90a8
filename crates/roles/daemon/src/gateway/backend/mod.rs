//! Connects one lane's hosts to its [`Gateway`] state machine, and decides nothing itself.
//!
//! [`Backend`] is the state machine's [`Environment`]: it polls each [`FrontEnd`] and carries out each
//! [`HostEffect`]. It knows none of the protocols that hosts speak. Only its lane uses it, so there
//! are no locks.

mod flow_control;
mod front_end;
mod handle;
mod inbox;
mod listings;
mod machine;
mod requests;
mod rounds;

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use twinsite_busy_poll::errands;
use twinsite_formats::InForce;
use twinsite_net::{Environment, Network, clock};
use twinsite_protocol::gateway::{
    Cuts, Gateway, GatewayInput, GatewayOutput, HostEffect, HostEvent,
};
use twinsite_protocol::types::ids::{GroupId, Lane};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::Message;

pub(super) use self::front_end::{Client, Fetch, FrontEnd, Intake, Notice};
use self::handle::{Connection, Connections};
pub(super) use self::handle::{Handle, Purpose, Target};
pub(super) use self::inbox::{Berth, Inbox, Orders};
use self::listings::KnownPlacements;
use self::machine::SharedMachine;
use self::requests::Hosts;
use super::directory::Volumes;
use super::latencies::Answers;
use super::listen::ExportAcl;
use super::points::{Appender, Ended, Saves, create_ring};
use crate::monitor::Monitor;

/// Busy polling stops at this many running requests, because queueing then dominates their latency.
const BUSY_POLL_DEPTH_MAX: usize = 256;

/// How often a gateway that is stopping looks whether its writes have been answered.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// How long it then leaves its hosts to take the replies, unless it sees that all have. A host that finds its connection closed
/// may throw away those that it has not read.
const STOP_DELAY: Duration = Duration::from_millis(100);

/// How long it at last waits for the logs to hear which hosts have taken them.
const STOP_CALLS_WAIT: Duration = Duration::from_secs(1);

/// For so long after a save that was not waited for, the disk is reported as stalled.
const DISK_SUSPECT_FOR: Duration = Duration::from_secs(60);

/// The state that the front ends and the lane's event loop share.
pub(super) struct Backend {
    machine: Rc<SharedMachine>,
    volumes: Volumes,
    /// It has seen the directory whose passes the state machine has.
    passes_from: RefCell<watch::Receiver<twinsite_api::sync::Directory>>,
    acl: ExportAcl,
    revoked: twinsite_identity::Revoked,
    in_force: InForce,
    connections: Connections,
    /// The placements that the state machine has been given. They cover only groups that hosts have
    /// used.
    placements: RefCell<HashMap<GroupId, KnownPlacements>>,
    /// The groups that an earlier run has written to. They are followed whether or not hosts use
    /// them, and the cached directory may lack them.
    inherited_groups: RefCell<HashSet<GroupId>>,
    hosts: RefCell<Hosts>,
    /// The last id of a connection or tag of a request. No two lanes have the same.
    last_number: Cell<u64>,
    monitor: RefCell<Monitor>,
    answers: Answers,
    lane: Lane,
    cuts: watch::Sender<Vec<Cuts>>,
    disk_suspect_until: Cell<Instant>,
}

/// What the process does for all its lanes.
#[derive(Clone)]
pub(super) struct Services {
    pub(super) volumes: Volumes,
    pub(super) acl: ExportAcl,
    pub(super) revoked: twinsite_identity::Revoked,
    pub(super) in_force: InForce,
    pub(super) points: Arc<Appender>,
    pub(super) saves_in_background: bool,
    /// Each lane's cuts.
    pub(super) cuts: watch::Sender<Vec<Cuts>>,
}

impl Backend {
    pub(super) fn new(
        lane: Lane,
        gateway: Gateway,
        Services { volumes, acl, revoked, in_force, points, saves_in_background, cuts }: Services,
        monitor: Monitor,
    ) -> Backend {
        let answers = volumes.latencies().add_lane();
        Backend {
            machine: Rc::new(SharedMachine::new(gateway, Saves::new(points, saves_in_background))),
            answers,
            passes_from: volumes.unseen().into(),
            volumes,
            acl,
            revoked,
            in_force,
            connections: Connections::default(),
            placements: RefCell::default(),
            inherited_groups: RefCell::default(),
            hosts: RefCell::default(),
            last_number: Cell::new(u64::from(lane.0) << 55),
            monitor: monitor.into(),
            lane,
            cuts,
            disk_suspect_until: Cell::default(),
        }
    }

    pub(super) fn machine(&self) -> &SharedMachine {
        &self.machine
    }

    fn new_number(&self) -> u64 {
        self.last_number.update(|last| last + 1);
        self.last_number.get()
    }

    /// Carries out the saves in that folder, and tells the state machine of each that ends after a wait.
    pub(super) async fn follow_saves(self: Rc<Self>, dir: PathBuf) {
        let record = |ended| self.note_save(ended);
        let saves = &self.machine.saves;
        if saves.are_in_background {
            return saves.keep_up(record).await;
        }
        let report = |ended| {
            record(ended);
            self.machine.tell(GatewayInput::PointsSaved);
        };
        tokio::join!(saves.follow(report), saves.appender.keep_ring(move || create_ring(&dir)));
    }

    fn note_save(&self, Ended { took, is_durable }: Ended) {
        self.monitor.borrow_mut().vitals.syncs.record(took);
        if !is_durable {
            self.disk_suspect_until.set(clock::now() + DISK_SUSPECT_FOR);
        }
    }

    fn collect_saves(&self, inputs: &mut Vec<GatewayInput>) {
        self.machine.saves.collect(|ended| {
            self.note_save(ended);
            inputs.push(GatewayInput::PointsSaved);
        });
    }

    /// Submits no more requests, and returns when the writes under way have been answered. A host
    /// would otherwise send them again after the restart, and they would take effect twice. The result is
    /// that of [`Gateway::seal`].
    async fn stop(&self) -> Duration {
        self.machine.tell(GatewayInput::Stop);
        while self.machine.get().has_writes_under_way() {
            sleep(STOP_POLL_INTERVAL).await;
        }
        let (mut unread, end) =
            (Vec::from_iter(self.connections.borrow().keys().copied()), clock::now() + STOP_DELAY);
        while !unread.is_empty() && clock::now() < end {
            sleep(STOP_POLL_INTERVAL).await;
            while unread.pop_if(|id| self.has_read_all_replies(*id)).is_some() {}
        }
        for id in self.connections.borrow().keys() {
            if self.has_read_all_replies(*id) {
                self.machine.tell(GatewayInput::Host(*id, HostEvent::Settled));
            }
        }
        let end = clock::now() + STOP_CALLS_WAIT;
        while self.machine.get().has_calls_under_way() && clock::now() < end {
            sleep(STOP_POLL_INTERVAL).await;
        }
        if self.machine.saves.are_in_background {
            self.machine.saves.catch_up().await;
        }
        self.machine.seal()
    }
}

impl<'a> Environment<&'a SharedMachine> for &Backend {
    type Error = Infallible;

    fn poll_inputs(
        &mut self,
        machine: &mut &'a SharedMachine,
        cx: &mut Context<'_>,
        inputs: &mut Vec<GatewayInput>,
    ) -> Result<(), Infallible> {
        self.collect_saves(inputs);
        machine.take_inputs(cx, |cx| self.poll_hosts(cx));
        Ok(())
    }

    fn begin_turn(
        &mut self,
        now: Instant,
        machine: &&'a SharedMachine,
        network: &mut Network<Message>,
    ) {
        let mut monitor = self.monitor.borrow_mut();
        monitor.vitals.disk_stalled = now < self.disk_suspect_until.get();
        monitor.begin_turn(now, machine, network);
    }

    fn output(&mut self, output: GatewayOutput) {
        let (id, effect) = match output {
            GatewayOutput::Host(id, effect) => (id, effect),
            GatewayOutput::Timed(times) => return self.monitor.borrow_mut().timed(&times),
            GatewayOutput::SaveCuts(cuts) => {
                return self.cuts.send_modify(|all| all[usize::from(self.lane.0)] = cuts);
            }
            GatewayOutput::SavePoints(_) => unreachable!("the save has begun already"),
        };
        let if_open =
            |act: &dyn Fn(&Rc<Connection>)| self.connections.borrow().get(&id).map_or((), act);
        match effect {
            HostEffect::Greet(greeting) => if_open(&|it| {
                let is_unserved = greeting == Err(Failure::Unavailable);
                self.monitor.borrow_mut().vitals.unserved += u64::from(is_unserved);
                it.greet(greeting);
            }),
            HostEffect::Record(record) => if_open(&|it| it.record(record)),
            HostEffect::AskManager => if_open(&|it| it.ask_manager(&self.volumes)),
            effect => self.affect_request(id, effect),
        }
    }

    fn take_completions(&mut self, inputs: &mut Vec<GatewayInput>) -> Result<(), Infallible> {
        // A slower errand is still to come.
        if !errands::is_pending() {
            self.collect_saves(inputs);
        }
        Ok(())
    }

    fn end_turn(&mut self) {
        self.hosts.borrow_mut().flush();
    }

    fn idle(&mut self) -> Option<Duration> {
        let hosts = &mut *self.hosts.borrow_mut();
        let next_round = hosts.rounds.due().map(|due| due.since(clock::now()));
        hosts.flush().then_some(Duration::ZERO).or(next_round)
    }

    fn gains_by_polling(&self) -> bool {
        self.hosts.borrow().running() < BUSY_POLL_DEPTH_MAX
    }

    fn moved(&mut self) {
        self.hosts.borrow_mut().moved();
    }
}

#[cfg(test)]
mod tests;
