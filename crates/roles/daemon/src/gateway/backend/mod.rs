//! Connects the NBD server to the [`Gateway`] state machine, and decides nothing itself.
//!
//! [`NbdBackend`] is both the server's [`Exports`] and the state machine's [`Environment`]. As the
//! first, it answers handshakes. As the second, it polls the connections and carries out each
//! [`HostEffect`]. Both run on one thread, so there are no locks.

mod handle;
mod handshake;
mod listings;
mod machine;
mod requests;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::task::Context;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::spawn_local;
use tokio::time::sleep;
use twinsite_busy_poll::BusyPoll;
use twinsite_nbd::{Budgets, Caller, Client, Export, Exports, Refusal};
use twinsite_net::{Environment, Network, clock};
use twinsite_protocol::gateway::{
    Cuts, Gateway, GatewayInput, GatewayOutput, HostEffect, HostEvent, PointChanges,
};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::Message;

use self::handle::{Connection, Connections, ExportHandle};
use self::listings::KnownPlacements;
use self::machine::SharedMachine;
use self::requests::Hosts;
use super::directory::Volumes;
use super::listen::ExportAcl;
use super::points::PointsFile;
use super::records::Records;
use crate::monitor::Monitor;

/// Busy polling stops at this many running requests, because queueing then dominates their latency.
const BUSY_POLL_DEPTH_MAX: usize = 256;

/// How often a gateway that is stopping looks whether its writes have been answered.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// How long it then leaves its hosts to take the replies. A host that finds its connection closed
/// may throw away those that it has not read.
const STOP_DELAY: Duration = Duration::from_millis(100);

/// How long it at last waits for the logs to hear which hosts have taken them.
const STOP_CALLS_WAIT: Duration = Duration::from_secs(1);

/// The state that the NBD connections and the gateway's event loop share.
pub(super) struct NbdBackend {
    machine: Rc<SharedMachine>,
    volumes: Volumes,
    acl: ExportAcl,
    /// It is set if the gateway listens on a Unix socket.
    records: OnceCell<Rc<Records>>,
    connections: Connections,
    /// The placements that the state machine has been given. They cover only groups that hosts have
    /// used.
    placements: RefCell<HashMap<GroupId, KnownPlacements>>,
    /// The groups that an earlier run has written to. They are followed whether or not hosts use
    /// them, and the cached directory may lack them.
    inherited_groups: RefCell<HashSet<GroupId>>,
    hosts: RefCell<Hosts>,
    /// The last id of a connection or tag of a request.
    last_number: Cell<u64>,
    monitor: RefCell<Monitor>,
    busy_poll: RefCell<BusyPoll>,
    cuts: watch::Sender<Cuts>,
    /// The last changes that the state machine has asked to have saved. It asks for one save at a time.
    point_changes: watch::Sender<PointChanges>,
}

impl NbdBackend {
    pub(super) fn new(
        gateway: Gateway,
        cuts: watch::Sender<Cuts>,
        volumes: Volumes,
        acl: ExportAcl,
        monitor: Monitor,
        busy_poll: BusyPoll,
        budgets: Budgets,
    ) -> NbdBackend {
        NbdBackend {
            machine: Rc::new(SharedMachine::new(gateway)),
            volumes,
            acl,
            records: OnceCell::new(),
            connections: Connections::default(),
            placements: RefCell::default(),
            inherited_groups: RefCell::default(),
            hosts: Hosts::new(budgets).into(),
            last_number: Cell::new(0),
            monitor: monitor.into(),
            busy_poll: busy_poll.into(),
            cuts,
            point_changes: watch::Sender::default(),
        }
    }

    pub(super) fn machine(&self) -> &SharedMachine {
        &self.machine
    }

    fn new_number(&self) -> u64 {
        self.last_number.update(|last| last + 1);
        self.last_number.get()
    }

    /// From now on, saves the points in `file` whenever the state machine asks, and answers it.
    pub(super) fn keep_points(&self, mut file: PointsFile) {
        let (mut asked, machine) = (self.point_changes.subscribe(), self.machine.clone());
        spawn_local(async move {
            while asked.changed().await.is_ok() {
                let changes = asked.borrow_and_update().clone();
                file.save(changes).await;
                machine.tell(GatewayInput::PointsSaved);
            }
        });
    }

    /// Submits no more requests, and returns when the writes under way have been answered. A host
    /// would otherwise send them again after the restart, and they would take effect twice.
    pub(super) async fn stop(&self) {
        self.machine.tell(GatewayInput::Stop);
        while self.machine.get().has_writes_under_way() {
            sleep(STOP_POLL_INTERVAL).await;
        }
        sleep(STOP_DELAY).await;
        for (id, connection) in self.connections.borrow().iter() {
            if self.has_read_all_replies(connection) {
                self.machine.tell(GatewayInput::Host(*id, HostEvent::Settled));
            }
        }
        let end = clock::now() + STOP_CALLS_WAIT;
        while self.machine.get().has_calls_under_way() && clock::now() < end {
            sleep(STOP_POLL_INTERVAL).await;
        }
    }
}

impl Exports for NbdBackend {
    type Volume = ExportHandle;

    fn list(&self, host: Option<&str>) -> Vec<String> {
        let directory = self.volumes.current();
        let allowed = directory.volumes.iter().filter(|(_, it)| self.acl.allows(it, host));
        allowed.map(|(name, _)| name.to_string()).collect()
    }

    async fn find(&self, name: &str, caller: Caller<'_>) -> Result<Export<ExportHandle>, Refusal> {
        self.describe_export(name, caller).await
    }

    async fn check_name(&self, name: &str, caller: Caller<'_>) -> Result<(), Refusal> {
        self.resolve(name, caller).await.map(drop)
    }

    async fn open(&self, name: &str, caller: Caller<'_>) -> Result<Export<ExportHandle>, Refusal> {
        self.open_export(name, caller).await
    }

    async fn claim(
        &self,
        name: &str,
        caller: Caller<'_>,
        is_handover: bool,
    ) -> Result<String, Refusal> {
        self.claim_export(name, caller, is_handover).await
    }

    fn hand_over(&self, handle: ExportHandle, client: Client) {
        self.serve(handle, client);
    }
}

impl<'a> Environment<&'a SharedMachine> for &NbdBackend {
    type Error = Infallible;

    fn poll_inputs(
        &mut self,
        machine: &mut &'a SharedMachine,
        cx: &mut Context<'_>,
        _: &mut Vec<GatewayInput>,
    ) -> Result<(), Infallible> {
        machine.take_inputs(cx, |cx| self.poll_hosts(cx));
        Ok(())
    }

    fn begin_turn(
        &mut self,
        now: Instant,
        machine: &&'a SharedMachine,
        network: &mut Network<Message>,
    ) {
        self.monitor.borrow_mut().begin_turn(now, machine, network);
    }

    fn output(&mut self, output: GatewayOutput) {
        let (id, effect) = match output {
            GatewayOutput::Host(id, effect) => (id, effect),
            GatewayOutput::Timed(times) => return self.monitor.borrow_mut().timed(&times),
            GatewayOutput::SaveCuts(cuts) => return drop(self.cuts.send_replace(cuts)),
            GatewayOutput::SavePoints(changes) => {
                return drop(self.point_changes.send_replace(changes));
            }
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
            effect => self.affect_request(id, effect),
        }
    }

    fn end_turn(&mut self) {
        self.flush_hosts();
    }

    fn should_busy_poll(&mut self) -> bool {
        self.hosts.borrow().running.len() < BUSY_POLL_DEPTH_MAX
            && self.busy_poll.borrow_mut().should_poll()
    }
}

#[cfg(test)]
mod tests;
