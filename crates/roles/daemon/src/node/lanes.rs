//! Starts a node's lanes.

use std::mem::ManuallyDrop;
use std::path::PathBuf;
use std::sync::Arc;
use std::vec;

use anyhow::Context;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use twinsite_api::sync::Contact;
use twinsite_net::{Network, Port, Threads, clock, drive};
use twinsite_protocol::node::{Node, NodeInput, NodeOptions};
use twinsite_protocol::types::ids::Lane;
use twinsite_settings::{LANES_MAX, NodeSettings};

use super::assistant::{Assistant, Delegation};
use super::diverged::DivergedHandle;
use super::engines::{Engines, Storage};
use super::lane_news::{Board, Poster};
use super::orders::LaneHandle;
use super::shutdown::Handover;
use super::space::SpaceWatcher;
use super::usage::UsageMeter;
use super::version::LaneVersion;
use super::{NodeEnvironment, addresses, compression};
use crate::mailbox::mailbox;
use crate::monitor::Monitor;
use crate::process;

/// The running lanes, and all that they share.
pub(super) struct Lanes {
    pub settings: NodeSettings,
    pub settings_file: PathBuf,
    /// One seed gives the lanes one incarnation, by which peers know that they are of one run.
    pub seed: u64,
    pub engines: Engines,
    /// Those of the lanes that have not started.
    pub ports: vec::IntoIter<Port>,
    pub manager: Contact,
    /// It counts as changed, so that each lane begins with what it has.
    pub scopes: tokio::sync::watch::Receiver<twinsite_protocol::types::scope::Scopes>,
    pub monitor: Monitor,
    pub space: SpaceWatcher,
    pub handover: Handover,
    pub board: Arc<Board>,
    pub assistant: Option<Assistant>,
    pub threads: Threads,
    pub main_runtime: Handle,
    /// The first failure ends the process.
    pub fail: mpsc::Sender<anyhow::Error>,
    pub running: Vec<LaneHandle>,
}

impl Lanes {
    /// Starts the next lane.
    pub(super) fn start(&mut self, storage: Storage) -> anyhow::Result<()> {
        let (lane, settings) = (Lane(self.running.len() as u8), &self.settings);
        let Storage { engine, durable_state, last, completions } = storage;
        let (sender, mailbox) = mailbox();
        let (for_saves, for_space) = (sender.clone(), sender.clone());
        let diverged_data = DivergedHandle::start(
            settings,
            lane,
            &self.manager,
            self.engines.keys().masters(),
            move |id| for_saves.order(NodeInput::DivergedSaved(id)),
        )?;
        self.engines.keys().add_lane(&engine, diverged_data.clone());
        self.running.push(LaneHandle {
            sender,
            diverged_data: diverged_data.clone(),
            usage: UsageMeter::start(
                engine.usage_reader(),
                self.space.space(),
                self.manager.in_force.clone(),
            )?,
        });
        let tell_store = engine.free_space_setter();
        let environment = NodeEnvironment {
            store: Delegation::new(self.assistant.clone(), engine.performer()),
            engine: ManuallyDrop::new(engine),
            records: Vec::new(),
            ops: Vec::new(),
            monitor: self.monitor.for_lane(lane),
            synced: last,
            is_stalled: false,
            is_full: false,
            written: self.space.add_lane(move |input| for_space.order(input), tell_store),
            completions,
            diverged_data,
            mailbox,
            shutdown: self.handover.add_lane(),
            version: LaneVersion::new(self.manager.in_force.clone()),
            scopes: self.scopes.clone(),
            poster: Poster::new(self.board.clone(), lane),
        };
        let witnesses = settings.witnesses.iter().map(|witness| witness.id).collect();
        let options = NodeOptions { id: settings.id.with_lane(lane), witnesses, seed: self.seed };
        let records_at_siblings = settings.record_at_sibling.unwrap_or(false);
        let port = self.ports.next().expect("every possible lane has a port");
        let file = self.settings_file.clone();
        let book = crate::addresses::book(file, |now| (compression(&now), addresses(&now)));
        let failed = format!("the disk under {} has failed", settings.dir.display());
        let failure = process::spawn_lane(&self.threads, lane, async move || {
            let network = Network::on(port).with_address_book(book);
            let node = Node::new(options, durable_state, last, clock::now())
                .recording_at_siblings(records_at_siblings);
            drive(node, network, environment).await.context(failed)
        })?;
        let fail = self.fail.clone();
        self.main_runtime.spawn(async move { fail.try_send(failure.await) });
        Ok(())
    }

    /// A copy keeps its lane when it moves, so the manager may name one that this node lacks. That
    /// is then started, and this blocks meanwhile.
    pub(super) fn get_or_start(&mut self, Lane(wanted): Lane) -> Option<&LaneHandle> {
        if wanted >= LANES_MAX {
            tracing::error!(lane = wanted, "refused orders of the manager for an impossible lane");
            return None;
        }
        for lane in self.running.len() as u8..=wanted {
            tracing::info!(lane, "adding a lane, because the manager has orders for it");
            let storage = self.engines.add(&self.settings, Lane(lane));
            let started = storage.and_then(|storage| self.start(storage));
            started.map_err(|error| self.fail.try_send(error)).ok()?;
        }
        self.running.get(usize::from(wanted))
    }
}
