//! `twinsite node`: runs several **lanes**, each a [`Node`] state machine with its own network
//! and storage [`Engine`]. They share [`Threads`], the certificate, the port, the free space and the calls to the
//! manager. They start and end together.
//!
//! A write takes these steps:
//!
//! 1. [`twinsite_net::drive`] passes a message from a gateway or a node to the state machine.
//! 2. The state machine outputs a journal record. `NodeEnvironment` hands each turn's records to
//!    the engine before it sends the turn's messages, so the disk write overlaps replication.
//! 3. The engine makes the records durable, and reports [`NodeInput::Synced`].
//! 4. The state machine outputs a [`StoreOp`] that applies the write to the store in memory. A
//!    later checkpoint writes it to the data files.
//!
//! The state machine decides when a write is committed and may be acknowledged.

mod assistant;
mod disk_probe;
mod diverged;
mod engines;
mod keys;
mod lane_news;
mod lanes;
mod orders;
mod shutdown;
mod space;
mod usage;
mod version;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::mem::ManuallyDrop;
use std::path::PathBuf;
use std::task::{Context, Poll};

use tokio::sync::mpsc;
use twinsite_api::sync::Contact;
use twinsite_formats::InForce;
use twinsite_identity::{Credential, Role};
use twinsite_net::{Compression, Environment, Network, Options, Port, Revocations, Threads, clock};
use twinsite_protocol::node::{Node, NodeInput, NodeOutput, Record};
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::{Lsn, Peer};
use twinsite_protocol::types::scope::Scopes;
use twinsite_protocol::types::store::StoreOp;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::Message;
use twinsite_settings::{LANES_MAX, NodeSettings};
use twinsite_storage::{DiskError, Engine, OwnFolder};

use self::assistant::{Assistant, Delegation};
use self::diverged::DivergedHandle;
use self::engines::Engines;
use self::keys::Keys;
pub use self::keys::command::Command as KeyCommand;
use self::lanes::Lanes;
use self::orders::follow_manager;
use self::shutdown::{Handover, Shutdown};
use self::space::{Space, SpaceUse};
use crate::mailbox::Mailbox;
use crate::monitor::Monitor;
use crate::{Args, process, removals};

/// The most disk completions in one turn. A read result may hold a megabyte, and copying many of
/// them would delay heartbeats.
const COMPLETIONS_PER_TURN: usize = 64;

/// The most that a turn takes before it sends, which is enough to find its own journal write.
const EARLY_COMPLETIONS: usize = 4;

/// A node whose journal is no larger cannot be fast, and its huge pages would be mostly empty.
const SMALL_JOURNAL: u64 = 16 << 20;

pub fn run(args: &Args) -> anyhow::Result<()> {
    let handover = Handover::default();
    let settings: NodeSettings = twinsite_settings::load(&args.config)?;
    if engines::journal_bytes(&settings) <= SMALL_JOURNAL {
        _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    let in_force = InForce::read(&settings.dir)?;
    process::run_with_handover(
        &in_force,
        serve(settings, args.config.clone(), in_force.clone(), handover.clone()),
        handover.run(),
    )
}

async fn serve(
    settings: NodeSettings,
    settings_file: PathBuf,
    in_force: InForce,
    handover: Handover,
) -> anyhow::Result<Infallible> {
    let site = settings.site().expect("settings are checked as they are loaded");
    let credential = Credential::load_as(&settings.credential, Role::Node(site, settings.id))?;
    let own_folder = OwnFolder::check(&settings.dir, &credential.deployment())?;
    let (for_keys, file) = (settings.clone(), settings_file.clone());
    let keys = tokio::task::spawn_blocking(move || Keys::load(&for_keys, &file)).await??;
    crate::one_stop::await_manager(&settings.manager, &credential, &in_force).await?;
    // The monitor starts first so that it answers during recovery. Its error is reported later,
    // because "the folder is in use" explains a second process better than "the port is in use".
    let monitor = Monitor::start(credential.identity().role(), &settings.nodes, settings.metrics);
    let (removals, revocations, scopes) = removals::load_with_scopes(&settings.dir, &credential)?;
    let engines = Engines::new(keys);
    let (opener, for_recovery) = (engines.clone(), settings.clone());
    let storages = tokio::task::spawn_blocking(move || opener.recover(&for_recovery)).await??;
    own_folder.mark();
    let monitor = monitor?;
    let (address, metrics_cell) = (settings.manager.clone(), monitor.metrics_cell());
    let (space, (fail, mut failures)) = (Space::new(&settings), mpsc::channel(1));
    let mut lanes = Lanes {
        ports: open_ports(&settings, credential.clone(), revocations, in_force.clone())
            .await?
            .into_iter(),
        manager: Contact { address, credential, metrics_cell, removals, in_force },
        scopes,
        space: space.clone().watch()?,
        seed: rand::random(),
        main_runtime: tokio::runtime::Handle::current(),
        running: Vec::new(),
        board: Default::default(),
        assistant: process::polls(settings.poll).then(Assistant::start).transpose()?,
        threads: Threads::new(process::polls(settings.poll)),
        settings,
        settings_file,
        engines,
        monitor,
        handover,
        fail,
    };
    storages.into_iter().try_for_each(|storage| lanes.start(storage))?;
    tracing::info!(lanes = lanes.running.len(), "the node is up");
    if let NodeSettings { id, credential, peers_file: Some(file), nodes, .. } = &lanes.settings {
        let own = nodes.iter().find(|it| it.id == *id);
        crate::joined::keep_current(&lanes.manager, credential, Some(file), own)?;
    }
    let _manager = follow_manager(lanes, space);
    Err(failures.recv().await.expect("the lanes live as long as the exchange with the manager"))
}

async fn open_ports(
    settings: &NodeSettings,
    credential: Credential,
    revocations: Revocations,
    in_force: InForce,
) -> anyhow::Result<Vec<Port>> {
    let options = Options {
        credential,
        listener: Some(process::listen(&settings.listen).await?),
        addresses: addresses(settings),
        cuts_file: settings.cuts_file.clone(),
        compression: compression(settings),
        revocations,
        in_force,
    };
    Ok(Port::open(options, LANES_MAX)?)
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
    store: Delegation<StoreOp>,
    completions: mpsc::UnboundedReceiver<Result<NodeInput, DiskError>>,
    monitor: Monitor,
    synced: Lsn,
    is_stalled: bool,
    is_full: bool,
    written: SpaceUse,
    diverged_data: DivergedHandle,
    shutdown: Shutdown,
    version: version::LaneVersion,
    scopes: tokio::sync::watch::Receiver<Scopes>,
    poster: lane_news::Poster,
    mailbox: Mailbox<NodeInput, orders::News>,
}

impl NodeEnvironment {
    fn complete(&mut self, input: NodeInput, inputs: &mut Vec<NodeInput>) {
        match input {
            NodeInput::Synced(lsn) => self.synced = lsn,
            NodeInput::DiskStalled(stalled) => self.is_stalled = stalled,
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
        inputs.extend(self.poster.poll(node));
        let first_order = inputs.len();
        self.mailbox.poll(cx, inputs, || {
            Some((node.take_changes(clock::now())?, node.take_traffic(clock::now())))
        });
        for order in &inputs[first_order..] {
            if let NodeInput::Full(is) = order {
                self.is_full = *is;
            }
        }
        let wall_time = || clock::wall_time().max(twinsite_api::manager_time());
        let may_delete = |it: &_| matches!(it, NodeInput::Layout(_) | NodeInput::DeleteGroup(..));
        if inputs[first_order..].iter().any(may_delete)
            || node.awaited_date().is_some_and(|date| wall_time() >= date)
        {
            inputs.insert(first_order, NodeInput::WallTime(wall_time()));
        }
        self.monitor.vitals.disk_stalled = self.is_stalled || self.is_full;
        self.version.poll(inputs);
        if self.scopes.has_changed().unwrap_or(false) {
            inputs.push(NodeInput::Scopes(self.scopes.borrow_and_update().clone()));
        }
        Ok(())
    }

    fn tick(&mut self, _: &mut Vec<NodeInput>) {
        self.written.tick();
        self.poster.note_tick();
    }

    fn begin_turn(&mut self, now: Instant, node: &Node, network: &mut Network<Message>) {
        self.monitor.begin_turn(now, node, network);
        self.monitor.synced(self.synced);
    }

    fn output(&mut self, output: NodeOutput) {
        match output {
            NodeOutput::Journal(lsn, record) => {
                self.monitor.journaled(lsn, &record);
                self.version.note(&record);
                // Even the smallest write takes a whole block in the store.
                self.written.add(record.write().map_or(0, |write| write.payload().max(BLOCK)));
                self.records.push((lsn, record));
            }
            NodeOutput::GiveUp(id, diverged) => self.diverged_data.save(id, diverged),
            NodeOutput::WrittenBack(id, lost) => self.diverged_data.answer_write_back(id, lost),
            NodeOutput::GroupDeleted(group) => self.diverged_data.delete_group(group),
            NodeOutput::Refused(group, refusal) => {
                tracing::error!(%group, "refused an order of the manager: {refusal}");
            }
            NodeOutput::Store(op) => self.ops.push(op),
        }
    }

    fn before_sending(&mut self) {
        if self.version.awaits_mark() {
            return;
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
            self.store.perform(std::time::Instant::now(), &mut self.ops);
        }
    }
}
