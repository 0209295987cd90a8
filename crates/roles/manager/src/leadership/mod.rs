//! Tracks whether this process is the leader, which is the one manager that the other processes
//! use.
//!
//! A manager with the embedded catalog is always the leader. Managers that share an etcd hold an
//! [`election`].

mod builds;
pub(crate) mod election;
mod members;
mod metrics;
mod succession;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::Router;
use tokio::sync::watch;
use tokio::task::JoinSet;
use twinsite_api::LeaderState;
use twinsite_api::admin::CatalogState;

use crate::manager::Manager;
use crate::monitoring::CaptureCache;

/// Everything that exists only while this process leads. Dropping it ends the background tasks and
/// the requests in progress.
pub(crate) struct Leader {
    pub manager: Manager,
    pub captures: Arc<CaptureCache>,
    /// The routes for callers that have a certificate.
    pub routes: Router,
    /// The routes for callers on loopback that have shown a token.
    pub local_routes: Router,
    /// Nothing is ever sent on this channel. Requests in progress are cancelled when it closes.
    pub stepped_down: watch::Sender<()>,
    pub _tasks: JoinSet<()>,
}

/// The shared cell that holds the [`Leader`] while this process is one. The election writes it, and
/// the listeners read it.
#[derive(Clone)]
pub(crate) struct Leadership(Arc<Mutex<Inner>>);

struct Inner {
    leader: Option<Arc<Leader>>,
    catalog: CatalogState,
    term: u64,
    /// When a node last called this process, whether or not it was the leader.
    called_at: Option<Instant>,
}

impl Leadership {
    pub(crate) fn without_leader() -> Leadership {
        let inner = Inner { leader: None, catalog: CatalogState::Down, term: 0, called_at: None };
        Leadership(Arc::new(Mutex::new(inner)))
    }

    pub(crate) fn install(&self, leader: Leader, term: u64, catalog: CatalogState) {
        let leader = Some(Arc::new(leader));
        let mut inner = self.inner();
        *inner = Inner { leader, catalog, term, called_at: inner.called_at };
    }

    pub(crate) fn note_call_from_node(&self) {
        self.inner().called_at = Some(Instant::now());
    }

    fn was_called_within(&self, span: Duration) -> bool {
        self.inner().called_at.is_some_and(|at| at.elapsed() < span)
    }

    pub(crate) fn leader(&self) -> Option<Arc<Leader>> {
        self.inner().leader.clone()
    }

    pub(crate) fn leader_state(&self) -> LeaderState {
        let inner = self.inner();
        match (&inner.leader, inner.catalog) {
            (Some(_), CatalogState::Up) => LeaderState::Active { term: inner.term },
            (Some(_), CatalogState::Down) => LeaderState::ReadOnlyLeader { term: inner.term },
            (None, CatalogState::Up) => LeaderState::Standby,
            (None, CatalogState::Down) => LeaderState::Isolated,
        }
    }

    fn renew(&self, term: u64) {
        self.inner().term = term;
    }

    fn remove_leader(&self) -> Option<Arc<Leader>> {
        let leader = self.inner().leader.take();
        leader.inspect(|_| tracing::warn!("this manager is no longer the active one"))
    }

    fn set_catalog(&self, catalog: CatalogState) {
        if let Some(leader) = self.leader() {
            leader.manager.state().catalog_health.is_leadership_unconfirmed =
                catalog == CatalogState::Down;
        }
        self.inner().catalog = catalog;
    }

    fn inner(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().expect("nothing panics while it holds the leadership state")
    }
}
