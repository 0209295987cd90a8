//! Tracks whether changes can be saved in the catalog.

use std::time::Duration;

use twinsite_api::admin::{CatalogState, ProcessFault};

use super::{Moment, State};

/// The catalog counts as down while one commit has been under way for this long.
const STALL: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct CatalogHealth {
    /// Whether etcd has not confirmed that this manager leads, so that another may have replaced it.
    pub is_leadership_unconfirmed: bool,
    pub has_last_commit_failed: bool,
    /// When the commit that is under way began.
    pub commit_began: Option<Moment>,
    /// Why etcd or the managers might not outlive a site.
    pub faults: Vec<ProcessFault>,
}

impl State {
    pub(crate) fn catalog(&self) -> CatalogState {
        let health = &self.catalog_health;
        let is_down = health.is_leadership_unconfirmed
            || health.has_last_commit_failed
            || self.has_commit_taken(STALL);
        if is_down { CatalogState::Down } else { CatalogState::Up }
    }

    /// Whether a commit is under way, and has been for at least `time`.
    pub(crate) fn has_commit_taken(&self, time: Duration) -> bool {
        self.catalog_health.commit_began.is_some_and(|began| self.now.saturating_sub(began) >= time)
    }
}
