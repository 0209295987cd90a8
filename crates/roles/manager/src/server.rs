//! Starts and stops a manager.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::net::TcpListener;
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::JoinSet;
use twinsite_api::admin::CatalogState;
use twinsite_formats::InForce;
use twinsite_identity::{Credential, Role, secret};
use twinsite_settings::{LocalApi, ManagerSettings};
use twinsite_storage::{Folder, OwnFolder, Owner};

use crate::catalog::{Catalog, CatalogError, Embedded};
use crate::http::{self, Tokens};
use crate::leadership::election::{self, ElectionHandle};
use crate::leadership::{Leader, Leadership};
use crate::manager::Manager;
use crate::monitoring::CaptureCache;
use crate::ops::{mover, preference};

/// The default time for which a node may be silent before its copies are rebuilt elsewhere. It is
/// long enough for a reboot, after which the node copies only the writes that it missed.
const REPAIR_AFTER: Duration = Duration::from_secs(600);

/// The shortest token that is accepted, in characters. A random one of this length cannot be
/// guessed.
const TOKEN_LEN_MIN: usize = 24;

/// A running manager. Dropping it stops it as abruptly as a crash would.
pub struct Server {
    _election: Option<(ElectionHandle, Folder)>,
    runtime: Runtime,
    address: SocketAddr,
    in_force: InForce,
    leadership: Leadership,
}

impl Drop for Server {
    /// The runtime drops its tasks one by one. No commit may save that as the end of their commands.
    fn drop(&mut self) {
        if let Some(leader) = self.leadership.leader() {
            leader.manager.stop_committing();
        }
    }
}

impl Server {
    /// `command_timeout` is how long a command waits for work that makes no progress.
    pub fn start(settings: ManagerSettings, command_timeout: Duration) -> anyhow::Result<Server> {
        let credential = Credential::load_as(&settings.credential, Role::Manager)?;
        let in_force = InForce::read(&settings.dir)?;
        let own_folder = OwnFolder::check(&settings.dir, &credential.deployment())?;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let leadership = Leadership::without_leader();
        let (handle, own, held) = (runtime.handle().clone(), settings.clone(), credential.clone());
        let known = in_force.clone();
        let start_leader = move |catalog| {
            start_leader(&handle, catalog, &own, command_timeout, held.clone(), known.clone())
        };
        let election = match &settings.etcd {
            Some(etcd) => {
                let folder = Folder::claim(&settings.dir, Owner::Manager)?;
                Some((
                    election::start(
                        etcd,
                        folder.path(),
                        credential.clone(),
                        in_force.clone(),
                        leadership.clone(),
                        Box::new(start_leader),
                    )?,
                    folder,
                ))
            }
            None => {
                let leader = start_leader(Box::new(Embedded::open(&settings.dir)?))?;
                leadership.install(leader, 0, CatalogState::Up);
                None
            }
        };
        own_folder.mark();
        let listener = runtime.block_on(listen(&settings.listen))?;
        let address = listener.local_addr()?;
        if let Some(local) = &settings.local {
            runtime.block_on(serve_locally(local, leadership.clone()))?;
        }
        if let Some(address) = settings.metrics {
            twinsite_metrics::serve(address, "manager", leadership.clone())?;
        }
        runtime.spawn(http::serve_tls(listener, credential, http::tls_service(leadership.clone())));
        Ok(Server { _election: election, runtime, address, in_force, leadership })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub(crate) fn serve_until_signalled(self) -> anyhow::Result<()> {
        self.runtime.block_on(async {
            let mut terminate = signal(SignalKind::terminate())?;
            let mut interrupt = signal(SignalKind::interrupt())?;
            // systemd takes a death by SIGHUP for a clean stop, so the signal is ignored.
            let _hangup = signal(SignalKind::hangup())?;
            tokio::select! {
                _ = terminate.recv() => Ok(()),
                _ = interrupt.recv() => Ok(()),
                outdated = self.in_force.outdated() => Err(outdated.into()),
            }
        })
    }
}

/// Loads the state from `catalog`, and starts the leader's background tasks and routes.
fn start_leader(
    runtime: &Handle,
    catalog: Box<dyn Catalog>,
    settings: &ManagerSettings,
    command_timeout: Duration,
    credential: Credential,
    in_force: InForce,
) -> Result<Leader, CatalogError> {
    let (nodes, authority) =
        (settings.nodes.clone(), settings.joining.as_ref().map(|it| it.authority.clone()));
    let manager = Manager::load(catalog, nodes, command_timeout, credential, authority, in_force)?;
    let seconds = settings.joining.as_ref().and_then(|it| it.certificate_seconds);
    manager.state().certificate_lifetime = seconds.map(|it| Duration::from_secs(it.get().into()));
    manager.state().trusts_gateways = settings.trusts_gateways();
    let mut tasks = JoinSet::new();
    tasks.spawn_on(manager.clone().keep_reconciling(), runtime);
    tasks.spawn_on(manager.clone().keep_probing(), runtime);
    tasks.spawn_on(watch_own_certificate(manager.clone()), runtime);
    let repair_after = settings.repair_after_seconds.map_or(REPAIR_AFTER, Duration::from_secs);
    tasks.spawn_on(mover::run(manager.clone(), repair_after), runtime);
    tasks.spawn_on(preference::keep_following_writers(manager.clone()), runtime);
    tasks.spawn_on(crate::ops::housekeeping::run(manager.clone()), runtime);
    let captures = CaptureCache::new(manager.clone());
    tasks.spawn_on(captures.clone().keep_sampling(), runtime);
    let routes = http::router(manager.clone(), captures.clone())
        .merge(http::joining::routes(&manager, settings.joining.clone()));
    let local_routes = http::local_router(manager.clone(), captures.clone());
    let stepped_down = watch::Sender::new(());
    Ok(Leader { manager, captures, routes, local_routes, stepped_down, _tasks: tasks })
}

/// The credential is read again when its file changes.
async fn watch_own_certificate(manager: Manager) {
    loop {
        manager.state().own_certificate_ends = Some(manager.credential().expires());
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

async fn listen(address: &str) -> anyhow::Result<TcpListener> {
    twinsite_net::listen(address).await.with_context(|| format!("cannot listen on {address}"))
}

async fn serve_locally(local: &LocalApi, leadership: Leadership) -> anyhow::Result<()> {
    let tokens = Tokens {
        admin: read_token(&local.token_file)?,
        viewer: local.viewer_token_file.as_deref().map(read_token).transpose()?,
    };
    ensure!(
        tokens.viewer.as_ref() != Some(&tokens.admin),
        "the viewer's token is the same as the admin's; draw another"
    );
    let listener = listen(&local.listen.to_string()).await?;
    tokio::spawn(http::serve_plain(listener, http::local_service(leadership, tokens)));
    Ok(())
}

fn read_token(file: &Path) -> anyhow::Result<Arc<str>> {
    let token = secret::read(file)?;
    ensure!(
        token.trim().len() >= TOKEN_LEN_MIN,
        "the token in {} is too short: it takes {TOKEN_LEN_MIN} random characters",
        file.display()
    );
    Ok(token.trim().into())
}
