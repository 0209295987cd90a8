//! `twinsite node`: runs the [`Node`] state machine on a network and a storage [`Engine`].
//!
//! A write takes these steps:
//!
//! 1. One of the [`Driver`]'s threads passes a message from a gateway or another node to the state
//!    machine.
//! 2. The state machine outputs a journal record. `NodeEnvironment` hands each turn's records to
//!    the engine before the turn's messages are sent, so the disk write overlaps replication.
//! 3. The engine's journal thread makes the records durable, and submits [`NodeInput::Synced`].
//! 4. The state machine outputs a [`StoreOp`] that applies the write to the store in memory. That
//!    happens in a [`Stage`], outside the state machine's lock.
//!
//! The state machine decides when a write is committed and may be acknowledged.

mod diverged;
mod shutdown;
mod space;
mod traffic;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use anyhow::Context as _;
use tokio::sync::mpsc;
use twinsite_api::sync::{self, Contact, NodeOrder, NodeStatus, SyncThread, Update};
use twinsite_identity::{Credential, Role};
use twinsite_net::{Compression, Driver, Environment, Network, Options, Revocations, clock};
use twinsite_protocol::node::{Node, NodeInput, NodeOptions, NodeOutput, Record};
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::{Lsn, NodeId, Peer};
use twinsite_protocol::types::status::{Changes, ReplicaStatus};
use twinsite_protocol::types::store::StoreOp;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::types::traffic::TrafficSample;
use twinsite_protocol::wire::message::Message;
use twinsite_settings::NodeSettings;
use twinsite_stage::Stage;
use twinsite_storage::{DiskError, Engine, EngineOptions, Usage};

use self::diverged::DivergedHandle;
use self::shutdown::{Shutdown, shutdown};
use self::space::{Space, WriteCounter};
use crate::mailbox::{Mailbox, MailboxSender, mailbox};
use crate::monitor::Monitor;
use crate::{Args, process, removals};

/// What the engine delivers.
type Completion = Result<NodeInput, DiskError>;

/// The node's driver, once it has started. The engine's threads start before it.
type DriverCell = Arc<OnceLock<Arc<Driver<Node, NodeEnvironment>>>>;

/// What the state machine contributes to a report to the manager.
type Report = (Changes<ReplicaStatus>, TrafficSample);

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
    let driver_cell = DriverCell::default();
    let (deliver, disk_events) = route_completions(driver_cell.clone());
    let options = engine_options(&settings);
    let recover = move || Engine::open(options, deliver);
    let (engine, durable_state, last) = tokio::task::spawn_blocking(recover).await??;
    // The engine is never dropped, because that would wait for its threads, which a failing disk may
    // block for ever.
    let (engine, monitor) = (&*Box::leak(Box::new(engine)), monitor?);
    let (address, metrics_cell) = (settings.manager.clone(), monitor.metrics_cell());
    let (removals, revocations) = removals::load(&settings.dir);
    let manager = Contact { address, credential: credential.clone(), metrics_cell, removals };

    let (sender, mailbox) = mailbox();
    let (for_space, for_saves) = (sender.clone(), sender.clone());
    let space = Space::new(&settings);
    let written = space.clone().watch(move |input| for_space.order(input))?;
    let diverged_data = DivergedHandle::start(&settings, &manager, move |id| {
        for_saves.order(NodeInput::DivergedSaved(id))
    })?;

    let address_book = process::address_book(file, |now| (compression(&now), addresses(&now)));
    let network =
        start_network(&settings, credential, revocations).await?.with_address_book(address_book);
    tracing::info!(last_record = last.0, "the node is up");
    let usage = engine.usage_reader();
    let _manager =
        follow_manager(&manager, settings.id, sender, diverged_data.clone(), space, usage);
    let node = Node::new(node_options(&settings), durable_state, last, clock::now());
    let environment = NodeEnvironment {
        dir: settings.dir.clone(),
        engine,
        records: Vec::new(),
        ops: Vec::new(),
        store: start_store_stage(engine, driver_cell.clone())?,
        monitor,
        written,
        disk_events,
        diverged_data,
        mailbox,
        shutdown,
    };
    let driver = Driver::new(node, network, environment)?;
    driver_cell.get_or_init(|| driver).clone().run(process::busy_poll(settings.poll)).await
}

/// Returns the engine's callback, and the receiver of the rare events that the control thread handles.
fn route_completions(
    driver: DriverCell,
) -> (impl Fn(Completion), mpsc::UnboundedReceiver<Completion>) {
    // The channel is unbounded because the engine must not block. It carries only changes of state.
    let (sender, disk_events) = mpsc::unbounded_channel();
    let deliver = move |completion| match completion {
        // Until it has started the node asks for nothing, and knows that its records are durable.
        Ok(input @ (NodeInput::Synced(_) | NodeInput::Answer(..))) => {
            driver.get().inspect(|driver| driver.submit(vec![input]));
        }
        event => drop(sender.send(event)),
    };
    (deliver, disk_events)
}

/// The journal bounds this stage's jobs, because its space is freed only by a checkpoint that has
/// passed through here.
fn start_store_stage(engine: &'static Engine, driver: DriverCell) -> io::Result<Stage<StoreOp>> {
    Stage::start("store", move |ops| {
        let answers = engine.perform(ops.drain(..));
        if !answers.is_empty() {
            driver.wait().submit(answers);
        }
    })
}

fn engine_options(settings: &NodeSettings) -> EngineOptions {
    EngineOptions {
        dir: settings.dir.clone(),
        node: settings.id,
        journal_bytes: settings.journal_bytes,
        busy_poll: process::busy_poll(settings.poll),
        disk_faults_file: settings.disk_faults_file.clone(),
    }
}

fn node_options(settings: &NodeSettings) -> NodeOptions {
    NodeOptions {
        id: settings.id,
        witnesses: settings.witnesses.iter().map(|witness| witness.id).collect(),
        seed: rand::random(),
    }
}

async fn start_network(
    settings: &NodeSettings,
    credential: Credential,
    revocations: Revocations,
) -> anyhow::Result<Network<Message>> {
    Ok(Network::start(Options {
        credential,
        listener: Some(process::listen(&settings.listen).await?),
        addresses: addresses(settings),
        cuts_file: settings.cuts_file.clone(),
        compression: compression(settings),
        revocations,
        data_threads: process::threads(settings.threads).div_ceil(2),
    })?)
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

fn follow_manager(
    manager: &Contact,
    id: NodeId,
    sender: MailboxSender<NodeInput, Report>,
    diverged_data: DivergedHandle,
    space: Space,
    usage: impl Fn() -> Usage + Send + 'static,
) -> SyncThread {
    let (asker, kept) = (sender.clone(), diverged_data.clone());
    let status = move || {
        let (copies, sample) = asker.status()?;
        Some(NodeStatus {
            traffic: traffic::with_sizes(sample, &copies.changed, &usage()),
            copies: Update::Since(copies),
            diverged: kept.status(),
            disk: space.last_seen(),
        })
    };
    let apply = move |order| match order {
        NodeOrder::Layout(layout) => sender.order(NodeInput::Layout(layout)),
        NodeOrder::DeleteGroup(group, volumes) => {
            sender.order(NodeInput::DeleteGroup(group, volumes));
        }
        NodeOrder::ResyncLimit(limit) => sender.order(NodeInput::ResyncLimit(limit)),
        NodeOrder::ReadDiverged { order_id, set, from } => diverged_data.read(order_id, set, from),
        NodeOrder::DiscardDiverged(group) => diverged_data.discard(group),
    };
    sync::node(manager, id, status, move |orders| orders.into_iter().for_each(&apply))
}

/// Connects the node's state machine to the storage engine, the manager and the metrics.
struct NodeEnvironment {
    dir: PathBuf,
    engine: &'static Engine,
    /// The journal records of this turn. They are handed over together so that they share one sync.
    records: Vec<(Lsn, Record)>,
    ops: Vec<StoreOp>,
    store: Stage<StoreOp>,
    disk_events: mpsc::UnboundedReceiver<Completion>,
    monitor: Monitor,
    written: WriteCounter,
    diverged_data: DivergedHandle,
    shutdown: Shutdown,
    mailbox: Mailbox<NodeInput, Report>,
}

impl Environment<Node> for NodeEnvironment {
    type Error = anyhow::Error;

    fn poll_inputs(
        &mut self,
        node: &mut Node,
        cx: &mut Context<'_>,
        inputs: &mut Vec<NodeInput>,
    ) -> anyhow::Result<()> {
        if let Poll::Ready(Some(event)) = self.disk_events.poll_recv(cx) {
            let failed = || format!("the disk under {} has failed", self.dir.display());
            inputs.push(event.with_context(failed)?);
        }
        self.shutdown.poll(node, inputs);
        self.mailbox.poll(cx, inputs, || {
            (node.take_changes(clock::now()), node.take_traffic(clock::now()))
        });
        Ok(())
    }

    fn begin_turn(&mut self, now: Instant, node: &Node, network: &mut Network<Message>) {
        self.monitor.begin_turn(now, node, network);
    }

    fn observe(&mut self, input: &NodeInput) {
        match *input {
            NodeInput::Synced(lsn) => self.monitor.synced(lsn),
            NodeInput::DiskStalled(stalled) => self.monitor.metrics.disk_stalled = stalled,
            _ => {}
        }
    }

    fn output(&mut self, output: NodeOutput) {
        match output {
            NodeOutput::Journal(lsn, record) => {
                self.monitor.journaled(lsn);
                // Even the smallest write takes a whole block in the store.
                self.written.add(record.write().map_or(0, |write| write.payload().max(BLOCK)));
                self.records.push((lsn, record));
            }
            NodeOutput::SaveDiverged(id, diverged) => self.diverged_data.save(id, diverged),
            NodeOutput::GroupDeleted(group) => self.diverged_data.discard(group),
            NodeOutput::Refused(group, refusal) => {
                tracing::error!(group = group.0, "refused an order of the manager: {refusal}");
            }
            NodeOutput::Store(op) => self.ops.push(op),
        }
    }

    fn end_turn(&mut self) -> impl FnOnce() + use<> {
        self.engine.append(self.records.drain(..));
        let (store, count) = (self.store.clone(), self.ops.len());
        store.push(self.ops.drain(..), count);
        move || store.run()
    }
}
