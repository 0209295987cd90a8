//! `twinsite gateway`: serves volumes to hosts over NBD, and sends their requests to the nodes.
//!
//! A write takes these steps, all but one on the same thread:
//!
//! 1. The NBD server (`twinsite_nbd`) reads the header, and the `backend` module announces the write
//!    to the [`Gateway`] state machine.
//! 2. That admits it once its connection has a seat or a stamp, and there is room for it.
//! 3. The NBD server reads the payload, and the backend passes it on.
//! 4. [`drive`] runs the state machine, which sends the write to a node and waits for the result.
//! 5. Two other threads write and sync the `points` at which writes have committed.
//! 6. The backend answers the NBD request.
//!
//! The `directory` says which nodes hold each volume, `listen` which hosts may use it, and `records`
//! which grant each local process has.

mod backend;
mod cache;
mod directory;
mod listen;
mod points;
mod records;
mod saved;
mod saver;
mod translate;

use std::cell::OnceCell;
use std::convert::Infallible;
use std::path::PathBuf;
use std::rc::Rc;

use tokio::sync::watch;
use tokio::task::spawn_local;
use twinsite_api::sync::Contact;
use twinsite_identity::{Credential, Role};
use twinsite_nbd::Limits;
use twinsite_net::{Compression, Network, Options, clock, drive};
use twinsite_protocol::gateway::{Gateway, Saved};
use twinsite_settings::GatewaySettings;
use twinsite_storage::{Folder, Owner};

use self::backend::NbdBackend;
use self::directory::Volumes;
use self::listen::ExportAcl;
use self::points::PointsFile;
use self::records::Records;
use self::saver::Saver;
use crate::monitor::Monitor;
use crate::{Args, checksummed, format_12, process, removals};

pub fn run(args: &Args) -> anyhow::Result<()> {
    let backend = Rc::new(OnceCell::new());
    let role = serve(twinsite_settings::load(&args.config)?, args.config.clone(), backend.clone());
    process::run_with_handover(role, async {
        if let Some(backend) = backend.get() {
            backend.stop().await;
        }
    })
}

/// Puts the backend in `started` before it serves any host.
async fn serve(
    settings: GatewaySettings,
    file: PathBuf,
    started: Rc<OnceCell<Rc<NbdBackend>>>,
) -> anyhow::Result<Infallible> {
    let role = Role::Gateway(settings.site, settings.id);
    let credential = Credential::load_as(&settings.credential, role)?;
    let has_run_before = settings.dir.read_dir().is_ok_and(|mut files| files.next().is_some());
    let _folder = Folder::claim(&settings.dir, Owner::Gateway(settings.id))?;
    // Every file is read before any is written, in case one has an unknown format.
    let cuts = checksummed::load(&settings.dir.join(saved::CUTS), &format_12::CUTS)?;
    let (points_file, points) = PointsFile::open(&settings.dir)?;
    let (tls, acl) = (listen::tls(&settings, &credential), ExportAcl::new(&settings, &credential));
    let monitor = Monitor::start(role, &settings.nodes, settings.metrics)?;
    let (address, metrics_cell) = (settings.manager.clone(), monitor.metrics_cell());
    let saver = Saver::start("save-removals")?;
    let (removals, revocations) =
        removals::load_with(&settings.dir, &credential, move |save| saver.run(save))?;
    let manager = Contact { address, credential: credential.clone(), metrics_cell, removals };
    let (volumes, _manager) = Volumes::follow(&settings, &manager)?;
    let listener = listen::listen(&settings).await?;
    let records = settings
        .socket()
        .map(|socket| Records::open(socket, &settings.dir, has_run_before))
        .transpose()?;
    let revoked = revocations.subscribe();
    let network = Network::start(Options {
        credential,
        listener: None,
        addresses: process::node_addresses(&settings.nodes),
        compression: compression(&settings),
        cuts_file: settings.cuts_file,
        revocations,
    })?
    .with_address_book(process::address_book(file, |now| {
        (compression(&now), process::node_addresses(&now.nodes))
    }));
    tracing::info!(volumes = volumes.current().volumes.len(), "the gateway is up");

    let (saved, cuts) = (Saved { points: points.clone(), cuts }, watch::Sender::default());
    saved::keep(&settings.dir, saved::CUTS, cuts.subscribe());
    let gateway = Gateway::new(settings.id, settings.site, rand::random(), clock::now(), saved);
    let busy_poll = process::busy_poll(settings.poll);
    let budgets = Limits::default().into();
    let backend =
        Rc::new(NbdBackend::new(gateway, cuts, volumes, acl, monitor, busy_poll, budgets));
    started.get_or_init(|| backend.clone());
    backend.keep_points(points_file);
    backend.follow_groups_of(&points);
    if let Some(records) = records.map(Rc::new) {
        backend.keep_records(records.clone());
        spawn_local(records.keep_swept());
    }
    spawn_local(backend.clone().follow_directory());
    spawn_local(backend.clone().follow_removals(revoked));
    spawn_local(backend.clone().keep_connected(settings.site));
    spawn_local(twinsite_nbd::accept(listener, Some(tls), backend.clone(), Limits::default()));
    // systemd then starts the guests.
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot tell systemd that the gateway is up");
    }
    match drive(backend.machine(), network, &*backend).await? {}
}

fn compression(settings: &GatewaySettings) -> Compression {
    process::compression(settings.compress, settings.site, &settings.nodes)
}
