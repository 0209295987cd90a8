//! `twinsite node`: runs the [`Node`] state machine on a network and a storage [`Engine`].
//!
//! A write takes these steps:
//!
//! 1. [`drive`] passes a message from a gateway or another node to the state machine.
//! 2. The state machine outputs a journal record. `NodeEnvironment` hands each turn's records to
//!    the engine before it sends the turn's messages, so the disk write overlaps replication.
//! 3. The engine makes the records durable, and reports [`NodeInput::Synced`].
//! 4. The state machine outputs a [`StoreOp`] that applies the write to the store in memory. A
//!    later checkpoint writes it to the data files.
//!
//! The state machine decides when a write is committed and may be acknowledged.

mod disk_probe;
mod diverged;
mod shutdown;
mod space;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::mem::ManuallyDrop;
use std::path::PathBuf;
use std::task::{Context, Poll};

use anyhow::Context as _;
use tokio::sync::mpsc;
use twinsite_api::sync::{self, Contact, NodeOrder, NodeStatus, SyncThread, Update};
use twinsite_busy_poll::BusyPoll;
use twinsite_identity::{Credential, Role};
use twinsite_net::{Compression, Environment, Network, Options, Revocations, clock, drive};
use twinsite_protocol::node::{Node, NodeInput, NodeOptions, NodeOutput, Record};
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::{Lsn, NodeId, Peer};
use twinsite_protocol::types::status::ReplicaStatus;
use twinsite_protocol::types::store::StoreOp;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::Message;
use twinsite_settings::NodeSettings;
use twinsite_storage::{DiskError, Engine, EngineOptions};

use self::diverged::DivergedHandle;
use self::shutdown::{Shutdown, shutdown};
use self::space::{Space, WriteCounter};
use crate::mailbox::{Mailbox, MailboxSender, mailbox};
use crate::monitor::Monitor;
use crate::{Args, process, removals};

/// The most disk completions in one turn. A read result may hold a megabyte, and copying many of
/// them would delay heartbeats.
const COMPLETIONS_PER_TURN: usize = 64;

/// The most that a turn takes before it sends, which is enough to find its own journal write.
const EARLY_COMPLETIONS: usize = 4;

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
    // The channel is unbounded because the engine must not block. The node's outstanding requests
    // limit its length.
    let (removals, revocations) = removals::load(&settings.dir, &credential)?;
    let (deliver, completions) = mpsc::unbounded_channel();
    let options = engine_options(&settings);
    let recover = move || Engine::open(options, move |completion| drop(deliver.send(completion)));
    let (engine, durable_state, last) = tokio::task::spawn_blocking(recover).await??;
    let (engine, monitor) = (ManuallyDrop::new(engine), monitor?);
    let (address, metrics_cell) = (settings.manager.clone(), monitor.metrics_cell());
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
    let _manager = follow_manager(&manager, settings.id, sender, diverged_data.clone(), space);
    let node = Node::new(node_options(&settings), durable_state, last, clock::now());
    let (records, ops, synced) = (Vec::new(), Vec::new(), last);
    let busy_poll = process::busy_poll(settings.poll);
    let environment = NodeEnvironment {
        engine,
        records,
        ops,
        monitor,
        synced,
        written,
        completions,
        diverged_data,
        mailbox,
        shutdown,
        busy_poll,
    };
    let failed = drive(node, network, environment).await;
    failed.with_context(|| format!("the disk under {} has failed", settings.dir.display()))
}

fn engine_options(settings: &NodeSettings) -> EngineOptions {
    EngineOptions {
        dir: settings.dir.clone(),
        node: settings.id,
        journal_bytes: settings.journal_bytes,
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
    sender: MailboxSender<NodeInput, Update<ReplicaStatus>>,
    diverged_data: DivergedHandle,
    space: Space,
) -> SyncThread {
    let (asker, kept) = (sender.clone(), diverged_data.clone());
    let status = move || {
        Some(NodeStatus {
            copies: asker.status()?,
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
        NodeOrder::GiveUpUnsaved(group, below) => {
            sender.order(NodeInput::GiveUpUnsaved(group, below));
        }
        NodeOrder::ReadDiverged { order_id, set, from } => diverged_data.read(order_id, set, from),
        NodeOrder::DiscardDiverged(group, revision) => diverged_data.discard(group, revision),
        NodeOrder::NoteExported(group, revision) => diverged_data.note_exported(group, revision),
    };
    sync::node(manager, id, status, move |orders| orders.into_iter().for_each(&apply))
}

/// Connects the node's state machine to the storage engine, the manager and the metrics.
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

impl NodeEnvironment {
    fn complete(&mut self, input: NodeInput, inputs: &mut Vec<NodeInput>) {
        match input {
            NodeInput::Synced(lsn) => self.synced = lsn,
            NodeInput::DiskStalled(stalled) => self.monitor.vitals.disk_stalled = stalled,
            _ => {}
        }
        inputs.push(input);
    }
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
            self.complete(completion?, inputs);
        }
        self.shutdown.poll(node, inputs);
        self.mailbox.poll(cx, inputs, || node.take_changes(clock::now()).map(Update::Since));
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

    fn take_completions(&mut self, inputs: &mut Vec<NodeInput>) -> Result<(), DiskError> {
        while inputs.len() < EARLY_COMPLETIONS
            && let Ok(completion) = self.completions.try_recv()
        {
            self.complete(completion?, inputs);
        }
        Ok(())
    }

    fn end_turn(&mut self) {
        if !self.ops.is_empty() {
            self.engine.perform(self.ops.drain(..));
        }
    }

    fn should_busy_poll(&mut self) -> bool {
        self.busy_poll.should_poll()
    }
}
