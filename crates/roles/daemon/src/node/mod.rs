//! `twinsite node`: runs several **lanes**, each a [`Node`] state machine with its own thread, network
//! and storage [`Engine`]. They share the certificate, the port, the free space and the calls to the
//! manager. They start and end together.
//!
//! A write takes these steps:
//!
//! 1. [`drive`] passes a message from a gateway or another node to the state machine.
//! 2. The state machine outputs a journal record. `NodeEnvironment` hands each turn's records to
//!    the engine before it sends the turn's messages, so the disk write overlaps replication.
//! 3. The engine's journal thread makes the records durable, and reports [`NodeInput::Synced`].
//! 4. The state machine outputs a [`StoreOp`] that applies the write to the store in memory. A
//!    later checkpoint writes it to the data files.
//!
//! The state machine decides when a write is committed and may be acknowledged.

mod disk_probe;
mod diverged;
mod lanes;
mod orders;
mod shutdown;
mod space;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::iter::zip;
use std::mem::ManuallyDrop;
use std::path::PathBuf;
use std::task::{Context, Poll};

use anyhow::Context as _;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use twinsite_api::sync::{Contact, Update};
use twinsite_busy_poll::BusyPoll;
use twinsite_identity::{Credential, Role};
use twinsite_net::{Compression, Environment, Network, Options, Port, Revocations, clock, drive};
use twinsite_protocol::node::{Node, NodeInput, NodeOptions, NodeOutput, Record};
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::{Lane, Lsn, Peer};
use twinsite_protocol::types::status::ReplicaStatus;
use twinsite_protocol::types::store::StoreOp;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::Message;
use twinsite_settings::NodeSettings;
use twinsite_storage::{DiskError, Engine};

use self::diverged::DivergedHandle;
use self::lanes::Storage;
use self::orders::{LaneHandle, follow_manager};
use self::shutdown::{Shutdown, shutdown};
use self::space::{Space, WriteCounter};
use crate::mailbox::{Mailbox, mailbox};
use crate::monitor::Monitor;
use crate::{Args, process, removals};

/// The most disk completions in one turn. A read result may hold a megabyte, and copying many of
/// them would delay heartbeats.
const COMPLETIONS_PER_TURN: usize = 64;

pub fn run(args: &Args) -> anyhow::Result<()> {
    let (handover, shutdown) = shutdown();
    let settings = twinsite_settings::load(&args.config)?;
    process::run_with_handover(serve(settings, args.config.clone(), shutdown), handover)
}

async fn serve(
    settings: NodeSettings,
    file: PathBuf,
    shutdown: Shutdown,
) -> anyhow::Result<Infallible> {
    let site = settings.site().expect("settings are checked as they are loaded");
    let credential = Credential::load_as(&settings.credential, Role::Node(site, settings.id))?;
    // The monitor starts first so that it answers during recovery. Its error is reported later,
    // because "the folder is in use" explains a second process better than "the port is in use".
    let monitor = Monitor::start(credential.identity().role(), &settings.nodes, settings.metrics);
    let (removals, revocations) = removals::load(&settings.dir, &credential)?;
    let for_recovery = settings.clone();
    let storages = tokio::task::spawn_blocking(move || lanes::recover(&for_recovery)).await??;
    let (count, monitor) = (storages.len() as u8, monitor?);
    let (address, metrics_cell) = (settings.manager.clone(), monitor.metrics_cell());
    let manager = Contact { address, credential: credential.clone(), metrics_cell, removals };

    let (senders, mailboxes): (Vec<_>, Vec<_>) = (0..count).map(|_| mailbox()).unzip();
    let (space, for_space) = (Space::new(&settings), senders.clone());
    let written = space.clone().watch(count, move |input| {
        for_space.iter().for_each(|lane| lane.order(input()));
    })?;
    let ports = open_ports(&settings, credential, revocations, count).await?;
    // One seed gives the lanes one incarnation, by which their peers know that they started together.
    let seed = rand::random();
    let (mut handles, mut failures) = (Vec::new(), JoinSet::new());
    let parts = zip(zip(storages, ports), zip(monitor.split(count), zip(senders, mailboxes)));
    for (lane, ((storage, port), (monitor, (sender, mailbox)))) in (0..count).map(Lane).zip(parts) {
        let Storage { engine, durable_state, last, completions } = storage;
        let for_saves = sender.clone();
        let diverged_data = DivergedHandle::start(&settings, lane, &manager, move |id| {
            for_saves.order(NodeInput::DivergedSaved(id))
        })?;
        handles.push(LaneHandle { sender, diverged_data: diverged_data.clone() });
        let environment = NodeEnvironment {
            engine: ManuallyDrop::new(engine),
            records: Vec::new(),
            ops: Vec::new(),
            monitor,
            synced: last,
            written: written.clone(),
            completions,
            diverged_data,
            mailbox,
            shutdown: shutdown.clone(),
            busy_poll: process::busy_poll(settings.poll),
        };
        let witnesses = settings.witnesses.iter().map(|witness| witness.id).collect();
        let options = NodeOptions { id: settings.id.with_lane(lane), witnesses, seed };
        let book = process::address_book(file.clone(), |now| (compression(&now), addresses(&now)));
        let failed = format!("the disk under {} has failed", settings.dir.display());
        failures.spawn_local(process::spawn_lane(lane, async move || {
            let node = Node::new(options, durable_state, last, clock::now());
            let network = Network::on(port).with_address_book(book);
            drive(node, network, environment).await.context(failed)
        })?);
    }
    drop(shutdown);
    tracing::info!(lanes = count, "the node is up");
    let _manager = follow_manager(&manager, settings.id, handles, space);
    Err(failures.join_next().await.expect("a node has a lane")?)
}

async fn open_ports(
    settings: &NodeSettings,
    credential: Credential,
    revocations: Revocations,
    lanes: u8,
) -> anyhow::Result<Vec<Port>> {
    let options = Options {
        credential,
        listener: Some(process::listen(&settings.listen).await?),
        addresses: addresses(settings),
        cuts_file: settings.cuts_file.clone(),
        compression: compression(settings),
        revocations,
    };
    Ok(Port::open(options, lanes)?)
}

fn addresses(settings: &NodeSettings) -> BTreeMap<Peer, String> {
    let mut addresses = process::node_addresses(&settings.nodes);
    for witness in &settings.witnesses {
        addresses.insert(Peer::Witness(witness.id), witness.address.clone());
    }
    addresses
}

fn compression(settings: &NodeSettings) -> Compression {
    let from = |site| process::compression(settings.compress, site, &settings.nodes);
    settings.site().map_or(Compression::Off, from)
}

/// Connects a lane's state machine to the storage engine, the manager and the metrics.
struct NodeEnvironment {
    /// Never dropped, because that would wait for its threads, which a failing disk may block for
    /// ever.
    engine: ManuallyDrop<Engine>,
    /// The journal records of this turn. They are handed over together so that they share one sync.
    records: Vec<(Lsn, Record)>,
    ops: Vec<StoreOp>,
    completions: mpsc::UnboundedReceiver<Result<NodeInput, DiskError>>,
    monitor: Monitor,
    synced: Lsn,
    written: WriteCounter,
    diverged_data: DivergedHandle,
    shutdown: Shutdown,
    busy_poll: BusyPoll,
    mailbox: Mailbox<NodeInput, Update<ReplicaStatus>>,
}

impl Environment<Node> for NodeEnvironment {
    type Error = DiskError;

    fn poll_inputs(
        &mut self,
        node: &mut Node,
        cx: &mut Context<'_>,
        inputs: &mut Vec<NodeInput>,
    ) -> Result<(), DiskError> {
        for _ in 0..COMPLETIONS_PER_TURN {
            let Poll::Ready(Some(completion)) = self.completions.poll_recv(cx) else { break };
            match completion {
                Ok(NodeInput::Synced(lsn)) => self.synced = lsn,
                Ok(NodeInput::DiskStalled(stalled)) => self.monitor.vitals.disk_stalled = stalled,
                _ => {}
            }
            inputs.push(completion?);
        }
        self.shutdown.poll(node, inputs);
        self.mailbox.poll(cx, inputs, || Update::Since(node.take_changes(clock::now())));
        Ok(())
    }

    fn begin_turn(&mut self, now: Instant, node: &Node, network: &mut Network<Message>) {
        self.monitor.begin_turn(now, node, network);
        self.monitor.synced(self.synced);
    }

    fn output(&mut self, output: NodeOutput) {
        match output {
            NodeOutput::Journal(lsn, record) => {
                self.monitor.journaled(lsn, &record);
                // Even the smallest write takes a whole block in the store.
                self.written.add(record.write().map_or(0, |write| write.payload().max(BLOCK)));
                self.records.push((lsn, record));
            }
            NodeOutput::GiveUp(id, diverged) => self.diverged_data.save(id, diverged),
            NodeOutput::GroupDeleted(group) => self.diverged_data.delete_group(group),
            NodeOutput::Refused(group, refusal) => {
                tracing::error!(%group, "refused an order of the manager: {refusal}");
            }
            NodeOutput::Store(op) => self.ops.push(op),
        }
    }

    fn before_sending(&mut self) {
        if !self.records.is_empty() {
            self.busy_poll.worked();
        }
        self.engine.append(self.records.drain(..));
    }

    fn end_turn(&mut self) {
        self.engine.perform(self.ops.drain(..));
    }

    fn should_busy_poll(&mut self) -> bool {
        self.busy_poll.should_poll()
    }
}
