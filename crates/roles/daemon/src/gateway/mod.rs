//! `twinsite gateway`: serves volumes to hosts over NBD, and sends their requests to the nodes.
//!
//! A write takes these steps, on the one of the `threads` that serves its volume:
//!
//! 1. The NBD server (`twinsite_nbd`) reads the header and asks the `backend` module for a permit.
//! 2. The backend takes one of its group's `permits`, once the request fits in the byte budget.
//! 3. The NBD server reads the payload, and the backend queues the command for the [`Gateway`]
//!    state machine.
//! 4. The thread runs a turn of the state machine, which queues the write and sends it to a
//!    node when [flow control](twinsite_protocol::flow) allows.
//! 5. The thread that receives the result passes it back, through the `environment`. The backend
//!    answers the NBD request and drops the permit.
//!
//! The `directory` says which nodes hold each volume, and `listen` which hosts may use it.

mod backend;
mod cache;
mod directory;
mod environment;
mod listen;
mod permits;
mod placements;
mod threads;
mod translate;

use std::convert::Infallible;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_local;
use twinsite_api::sync::Contact;
use twinsite_identity::{Credential, Role};
use twinsite_nbd::{Limits, ServerPart};
use twinsite_net::{Compression, Driver, Network, Options, clock};
use twinsite_protocol::flow::tuning::START_DEADLINE;
use twinsite_protocol::gateway::Gateway;
use twinsite_settings::GatewaySettings;
use twinsite_storage::{Folder, Owner};

use self::backend::NbdBackend;
use self::directory::Volumes;
use self::environment::GatewayEnvironment;
use self::listen::ExportAcl;
use self::permits::Permits;
use self::placements::Placements;
use self::threads::{NbdThread, ThreadIndex};
use crate::monitor::{Monitor, RequestMetrics};
use crate::{Args, process, removals};

/// What all of a gateway's threads share, other than the state machine.
struct Shared {
    volumes: Volumes,
    acl: ExportAcl,
    placements: Placements,
    permits: Permits,
    requests: Mutex<RequestMetrics>,
    /// Whether the gateway is [resuming from a pause](Gateway::is_resuming).
    resuming: watch::Sender<bool>,
}

impl Shared {
    fn new(volumes: Volumes, acl: ExportAcl) -> Arc<Shared> {
        let (placements, permits, requests, resuming) = Default::default();
        Arc::new(Shared { volumes, acl, placements, permits, requests, resuming })
    }

    async fn follow_placements(self: Arc<Shared>) {
        let mut volumes = self.volumes.clone();
        self.placements.follow_limits(&volumes.current());
        while volumes.changed().await {
            self.placements.follow_limits(&volumes.current());
            self.placements.follow(&volumes.current());
        }
    }
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    process::run(serve(twinsite_settings::load(&args.config)?, args.config.clone()))
}

async fn serve(settings: GatewaySettings, file: PathBuf) -> anyhow::Result<Infallible> {
    let role = Role::Gateway(settings.site, settings.id);
    let credential = Credential::load_as(&settings.credential, role)?;
    let _folder = Folder::claim(&settings.dir, Owner::Gateway(settings.id))?;
    let listener = listen::listen(&settings).await?;
    let (tls, acl) = (listen::tls(&settings, &credential), ExportAcl::new(&settings, &credential));
    let monitor = Monitor::start(role, &settings.nodes, settings.metrics)?;
    let (address, metrics_cell) = (settings.manager.clone(), monitor.metrics_cell());
    let (removals, revocations) = removals::load(&settings.dir);
    let manager = Contact { address, credential: credential.clone(), metrics_cell, removals };
    let (volumes, _manager) = Volumes::follow(&settings, &manager);
    let threads = process::threads(settings.threads);
    let network = Network::start(Options {
        credential,
        listener: None,
        addresses: process::node_addresses(&settings.nodes),
        compression: compression(&settings),
        cuts_file: settings.cuts_file,
        revocations,
        data_threads: threads.div_ceil(2),
    })?
    .with_address_book(process::address_book(file, |now| {
        (compression(&now), process::node_addresses(&now.nodes))
    }));
    tracing::info!(volumes = volumes.current().volumes.len(), "the gateway is up");

    let (shared, busy_poll) = (Shared::new(volumes, acl), process::busy_poll(settings.poll));
    let (senders, receivers): (_, Vec<_>) = (0..threads).map(|_| mpsc::unbounded_channel()).unzip();
    let gateway = Gateway::new(settings.id, settings.site, rand::random(), clock::now());
    let environment = GatewayEnvironment::new(shared.clone(), monitor, senders);
    let driver = Driver::new(gateway, network, environment)?;

    let limits = Limits { wait_max: START_DEADLINE, ..Limits::default() };
    let (accepting, serving) = ServerPart::divide(listener, threads);
    for (index, (part, answers)) in serving.into_iter().zip(receivers).enumerate() {
        let (tls, shared, driver) = (tls.clone(), shared.clone(), driver.clone());
        let index = ThreadIndex(index);
        NbdThread { index, part, tls, limits, answers, shared, driver, busy_poll }.spawn()?;
    }
    // This thread's backend only answers questions in the handshake, and so submits nothing.
    let lookups = Rc::new(NbdBackend::new(shared.clone(), ThreadIndex(threads)));
    spawn_local(twinsite_nbd::serve(accepting, Some(tls), lookups, Limits::default()));
    spawn_local(shared.follow_placements());
    Ok(driver.run(busy_poll).await?)
}

fn compression(settings: &GatewaySettings) -> Compression {
    process::compression(settings.compress, settings.site, &settings.nodes)
}
