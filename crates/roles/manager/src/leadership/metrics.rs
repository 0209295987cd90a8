//! The metrics and health check of a manager process, whether or not it is the leader.

use twinsite_api::LeaderState;
use twinsite_api::admin::CatalogState;
use twinsite_metrics::{Health, MetricsSource, Page};

use super::Leadership;
use crate::state::REPORT_TTL;

impl MetricsSource for Leadership {
    fn health(&self) -> Health {
        if self.has_catalog() {
            Health::Ready
        } else {
            Health::Unready("the catalog is out of reach")
        }
    }

    fn describe(&self, page: &mut Page) {
        let leader_state = self.leader_state();
        page.gauge("manager_active", "Whether this is the manager that the others report to.")
            .set(&[], leader_state.is_active().into());
        page.gauge("catalog_up", "Whether this manager is in touch with the catalog.")
            .set(&[], self.has_catalog().into());
        // A new leader has no reports yet, and a replaced one no longer gets any. Either would
        // export every group as unavailable, so both export nothing about groups.
        let Some(leader) = self.leader().filter(|it| it.manager.now() >= REPORT_TTL) else {
            return;
        };
        let capture = leader.captures.capture();
        if leader_state.is_active() || capture.status.roles.nodes.iter().any(|node| node.reachable)
        {
            capture.describe(page);
        }
    }
}

impl Leadership {
    fn has_catalog(&self) -> bool {
        matches!(self.leader_state(), LeaderState::Active { .. } | LeaderState::Standby)
            && self.leader().is_none_or(|it| it.manager.state().catalog() == CatalogState::Up)
    }
}
