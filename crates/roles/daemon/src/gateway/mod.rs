//! `twinsite gateway`: serves volumes to hosts over NBD and NVMe/TCP, and sends their requests to the nodes.
//!
//! The main thread's `reception` answers a host's handshake, and gives its connection to the `lane` that
//! owns the volume's shard. A write then takes these steps, all in that lane:
//!
//! 1. The NBD server (`twinsite_nbd`) reads the header, and its front end, `nbd`, announces the write
//!    through the `backend` to the [`Gateway`] state machine.
//! 2. That admits it once its connection has a seat or a stamp, and there is room for it.
//! 3. The NBD server reads the payload, and the backend passes it on.
//! 4. [`drive`] runs the state machine, which sends the write to a node and waits for the result.
//! 5. The lane saves the `points` at which writes have committed.
//! 6. The backend answers the NBD request.
//!
//! The `directory` says which nodes hold each volume, `listen` which hosts may use it, and `records`
//! which grant each local process has.

mod backend;
mod cache;
pub mod caretaker;
mod directory;
mod lane;
mod latencies;
mod listen;
mod nbd;
mod nvme;
mod points;
mod readers;
mod reception;
mod records;
mod saved;
mod saver;
mod translate;

use std::cell::Cell;
use std::collections::HashMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet, spawn_blocking, spawn_local};
use twinsite_api::sync::{AnonymousWrites, Contact, Directory, Introducer};
use twinsite_formats::InForce;
use twinsite_identity::{Credential, Role};
use twinsite_nbd::Limits;
use twinsite_net::{Compression, Options, Port, Threads};
use twinsite_protocol::gateway::{Commons, Owners, Saved};
use twinsite_protocol::types::ids::Lane;
use twinsite_protocol::types::version::Version;
use twinsite_settings::GatewaySettings;
use twinsite_settings::NbdAddress;
use twinsite_storage::{Folder, OwnFolder, Owner};

use self::backend::{Inbox, Services};
use self::directory::Volumes;
use self::lane::{Own, Setup};
use self::listen::{ExportAcl, Sockets};
use self::points::{Appender, PointsFile};
use self::readers::Readers;
use self::reception::Reception;
use self::records::{FolderPast, Records};
use self::saver::Saver;
use crate::monitor::Monitor;
use crate::{Args, checksummed, format_12, process, removals};

pub fn run(args: &Args) -> anyhow::Result<()> {
    let running = Rc::new(Cell::new(None));
    let settings: GatewaySettings = twinsite_settings::load(&args.config)?;
    let in_force = InForce::read(&settings.dir)?;
    let role = serve(settings, args.config.clone(), in_force.clone(), running.clone());
    process::run_with_handover(&in_force, role, async {
        if let Some(running) = running.take() {
            running.stop().await;
        }
    })
}

/// What a stop needs of a gateway that serves hosts.
struct Running {
    reception: Rc<Reception>,
    accepting: AbortHandle,
    sockets: Sockets,
    caretaker: caretaker::Address,
}

impl Running {
    async fn stop(self) {
        // Until then the next run may be of a release that could not bind a socket which is held.
        if self.reception.in_force.get() < Version::TAGGED {
            self.reception.stop().await;
            return;
        }
        self.accepting.abort();
        let bequest = self.sockets.bequeath(self.reception.stop().await);
        if let Some(Err(error)) = bequest.map(|it| self.caretaker.leave(it)) {
            tracing::warn!(%error, "cannot keep the sockets open for the next start");
        }
    }
}

/// Fills `started` before it serves any host.
async fn serve(
    settings: GatewaySettings,
    settings_file: PathBuf,
    in_force: InForce,
    started: Rc<Cell<Option<Running>>>,
) -> anyhow::Result<Infallible> {
    let role = Role::Gateway(settings.site, settings.id);
    let credential = Credential::load_as(&settings.credential, role)?;
    let folder_past = FolderPast::of(&settings.dir, &in_force);
    let own_folder = OwnFolder::check(&settings.dir, &credential.deployment())?;
    crate::one_stop::await_manager(&settings.manager, &credential, &in_force).await?;
    let _folder = Folder::claim(&settings.dir, Owner::Gateway(settings.id))?;
    own_folder.mark();
    let caretaker = caretaker::Address::of(&credential, settings.id)?;
    let (bequest, caretaker) = spawn_blocking(|| (caretaker.inherit(), caretaker)).await?;
    let bequest = bequest.unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot take over from the last run");
        None
    });
    // Every file is read before any is written, in case one has an unknown format.
    let cuts = checksummed::load(&settings.dir.join(saved::CUTS), &format_12::CUTS)?;
    let readers = Arc::new(Readers::load(&settings.dir, in_force.clone())?);
    settings.socket().map(|it| points::own_spare(it, settings.id)).transpose()?;
    let (points_file, points, old_rings) = PointsFile::open(&settings.dir, settings.socket())?;
    let (tls, acl) = (listen::tls(&settings, &credential), ExportAcl::new(&settings, &credential));
    let monitor = Monitor::start(role, &settings.nodes, settings.metrics)?;
    let (address, metrics_cell) = (settings.manager.clone(), monitor.metrics_cell());
    let saver = Saver::start("save-removals")?;
    let (removals, revocations) =
        removals::load_with(&settings.dir, &credential, move |save| saver.run(save))?;
    let manager =
        Contact { address, credential: credential.clone(), metrics_cell, removals, in_force };
    if let Some(file) = &settings.peers_file {
        crate::joined::keep_current(&manager, &settings.credential, Some(file), None)?;
    }
    let has_tcp = settings.nbd_addresses().iter().any(|it| matches!(it, NbdAddress::Tcp(_)));
    let allows_anonymous_writes = has_tcp && settings.allows_anonymous_writes();
    let anonymous_writes =
        if allows_anonymous_writes { AnonymousWrites::Allowed } else { AnonymousWrites::None };
    let introducer = Introducer { anonymous_writes, is_returning: Arc::default() };
    let (volumes, _manager) = Volumes::follow(&settings, &manager, introducer.clone())?;
    let (listener, sockets, old_writes_live_for) =
        Sockets::open(&settings.nbd_addresses(), bequest).await?;
    if old_writes_live_for.is_some() {
        tracing::info!("took over the sockets of the last run, which has stopped cleanly");
    }
    let nvme = match settings.nvme_address() {
        Some(address) => Some(process::listen(&address.to_string()).await?),
        None => None,
    };
    let records = settings
        .socket()
        .map(|socket| Records::open(socket, &settings.dir, folder_past, introducer.is_returning))
        .transpose()?;
    let (revoked, count) = (revocations.subscribe(), lane::count(&settings));
    let options = Options {
        credential,
        listener: None,
        addresses: process::node_addresses(&settings.nodes),
        compression: compression(&settings),
        cuts_file: settings.cuts_file.clone(),
        revocations,
        in_force: manager.in_force.clone(),
    };
    let ports = Port::open(options, count.get())?;
    tracing::info!(volumes = volumes.current().volumes.len(), lanes = count, "the gateway is up");

    let mut owners = Owners::new(settings.site, count);
    let parts = deal(&mut owners, Saved { points, cuts }, &volumes.current());
    let services = Services {
        revoked: manager.credential.revoked().clone(),
        volumes: volumes.clone(),
        acl: acl.clone(),
        in_force: manager.in_force.clone(),
        points: Appender::new(points_file.clone()),
        saves_in_background: settings.save_in_background == Some(true),
        cuts: watch::Sender::new(parts.iter().map(|it| it.cuts.clone()).collect()),
    };
    saved::keep(&settings.dir, services.cuts.subscribe());
    spawn_local(points_file.clone().absorb(old_rings));
    let (commons, budgets) = (Commons::default(), Limits::default().into());
    let threads = Threads::new(process::polls(settings.poll));
    let setup = Setup {
        settings,
        settings_file,
        commons,
        services,
        budgets,
        monitor,
        revoked,
        old_writes_live_for,
    };
    let (mut lanes, mut failures) = (Vec::new(), JoinSet::new());
    for (saved, port) in parts.into_iter().zip(ports) {
        let (lane, (inbox, orders)) = (Lane(lanes.len() as u8), Inbox::new());
        let (setup, own) = (setup.clone(), Own { lane, saved, port, orders });
        failures.spawn_local(process::spawn_lane(&threads, lane, || lane::run(setup, own))?);
        lanes.push(inbox);
    }

    let records = records.map(Rc::new).inspect(|it| drop(spawn_local(it.clone().keep_swept())));
    let (owners, in_force) = (owners.into(), manager.in_force.clone());
    let reception = Rc::new_cyclic(|this| Reception {
        this: this.clone(),
        volumes,
        acl,
        allows_anonymous_writes,
        records,
        readers,
        owners,
        lanes,
        in_force,
        site: setup.settings.site,
    });
    spawn_local(reception.clone().report_departures());
    if let Some(socket) = nvme {
        let (revoked, own) =
            (manager.credential.revoked().clone(), (setup.settings.id, setup.settings.site));
        nvme::Listener::start(socket, reception.clone(), revoked, own);
    }
    let accept = twinsite_nbd::accept(listener, Some(tls), reception.clone(), Limits::default());
    let accepting = spawn_local(accept).abort_handle();
    started.set(Some(Running { reception, accepting, sockets, caretaker }));
    // systemd then starts the guests.
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot tell systemd that the gateway is up");
    }
    Err(failures.join_next().await.expect("there is a lane")?)
}

fn deal(owners: &mut Owners, saved: Saved, directory: &Directory) -> Vec<Saved> {
    let listings = directory.volumes.values();
    let groups: HashMap<_, _> = listings.map(|it| (it.address.group, &it.placements[..])).collect();
    owners.deal(saved, |group| groups.get(&group).copied().unwrap_or_default())
}

fn compression(settings: &GatewaySettings) -> Compression {
    process::compression(settings.compress, settings.site, &settings.nodes)
}
