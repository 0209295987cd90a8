//! Starts and stops a manager.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use axum::serve::ListenerExt;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use twinsite_settings::ManagerSettings;

use crate::catalog::Embedded;
use crate::manager::Manager;
use crate::ops::upkeep;

/// Long enough for a machine to reboot, after which it copies only what it missed.
const REPAIR_AFTER: Duration = Duration::from_secs(600);

/// A running manager. Dropping it stops it as abruptly as a crash would.
pub struct Server {
    runtime: Runtime,
    address: SocketAddr,
}

impl Server {
    /// `patience` is how long a command waits for work that makes no progress.
    pub fn start(settings: ManagerSettings, patience: Duration) -> anyhow::Result<Server> {
        let catalog = Embedded::open(&settings.dir)?;
        let manager = Manager::load(Box::new(catalog), settings.nodes, patience)?;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let listener = runtime
            .block_on(TcpListener::bind(&settings.listen))
            .with_context(|| format!("cannot listen on {}", settings.listen))?;
        let address = listener.local_addr()?;
        // Only a connection that has already failed refuses the option.
        let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
        runtime.spawn(manager.clone().keep_reconciling());
        let repair_after = settings.repair_after_seconds.map_or(REPAIR_AFTER, Duration::from_secs);
        runtime.spawn(upkeep::keep_up(manager.clone(), repair_after));
        runtime.spawn(axum::serve(listener, crate::http::router(manager)).into_future());
        Ok(Server { runtime, address })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub(crate) fn serve_until_signalled(self) -> anyhow::Result<()> {
        self.runtime.block_on(async {
            let mut terminate = signal(SignalKind::terminate())?;
            let mut interrupt = signal(SignalKind::interrupt())?;
            tokio::select! {
                _ = terminate.recv() => Ok(()),
                _ = interrupt.recv() => Ok(()),
            }
        })
    }
}
