//! Whether this process is the one that manages, and the [`Manager`] that does so while it is.
//!
//! With the embedded catalog it always is. With etcd that is settled by [`election`].

pub(crate) mod election;
mod subject;

use std::sync::{Arc, Mutex, MutexGuard};

use axum::Router;
use tokio::sync::watch;
use tokio::task::JoinSet;
use twinsite_api::Standing;
use twinsite_api::admin::CatalogState;

use crate::manager::Manager;
use crate::watch::Watcher;

/// A manager at work. Dropping it ends its tasks, and the requests that it is serving.
pub(crate) struct Incumbent {
    pub manager: Manager,
    pub watcher: Arc<Watcher>,
    /// For callers with a certificate.
    pub routes: Router,
    /// For callers who have shown the token.
    pub local_routes: Router,
    /// Never sends. Requests watch for it to close.
    pub tenure: watch::Sender<()>,
    pub _tasks: JoinSet<()>,
}

#[derive(Clone)]
pub(crate) struct Office(Arc<Mutex<Inside>>);

struct Inside {
    incumbent: Option<Arc<Incumbent>>,
    catalog: CatalogState,
    term: u64,
}

impl Office {
    pub(crate) fn vacant() -> Office {
        let inside = Inside { incumbent: None, catalog: CatalogState::Down, term: 0 };
        Office(Arc::new(Mutex::new(inside)))
    }

    pub(crate) fn install(&self, incumbent: Incumbent, term: u64) {
        let incumbent = Some(Arc::new(incumbent));
        *self.inside() = Inside { incumbent, catalog: CatalogState::Up, term };
    }

    pub(crate) fn incumbent(&self) -> Option<Arc<Incumbent>> {
        self.inside().incumbent.clone()
    }

    pub(crate) fn standing(&self) -> Standing {
        let inside = self.inside();
        match (&inside.incumbent, inside.catalog) {
            (Some(_), CatalogState::Up) => Standing::Active { term: inside.term },
            (Some(_), CatalogState::Down) => Standing::Caretaker { term: inside.term },
            (None, CatalogState::Up) => Standing::Standby,
            (None, CatalogState::Down) => Standing::Stranded,
        }
    }

    fn renew(&self, term: u64) {
        self.inside().term = term;
    }

    fn vacate(&self) -> Option<Arc<Incumbent>> {
        let incumbent = self.inside().incumbent.take();
        incumbent.inspect(|_| tracing::warn!("this manager is no longer the active one"))
    }

    fn set_catalog(&self, catalog: CatalogState) {
        if let Some(incumbent) = self.incumbent() {
            incumbent.manager.state().catalog = catalog;
        }
        self.inside().catalog = catalog;
    }

    fn inside(&self) -> MutexGuard<'_, Inside> {
        self.0.lock().expect("nothing panics while it holds the office")
    }
}
