//! What the process tells Prometheus and health checks, whether or not it holds the office.

use twinsite_api::Standing;
use twinsite_metrics::{Health, MetricsSource, Page};

use super::Office;
use crate::state::SILENCE;

impl MetricsSource for Office {
    fn health(&self) -> Health {
        if has_catalog(self.standing()) {
            Health::Ready
        } else {
            Health::Unready("the catalog is out of reach")
        }
    }

    fn describe(&self, page: &mut Page) {
        let standing = self.standing();
        page.gauge("manager_active", "Whether this is the manager that the others report to.")
            .set(&[], standing.is_active().into());
        page.gauge("catalog_up", "Whether this manager is in touch with the catalog.")
            .set(&[], has_catalog(standing).into());
        // One that has just taken over, or that everybody has left, takes them all for dead.
        let Some(incumbent) = self.incumbent().filter(|it| it.manager.now() >= SILENCE) else {
            return;
        };
        let census = incumbent.watcher.census();
        if standing.is_active() || census.status.roles.nodes.iter().any(|node| node.reachable) {
            census.describe(page);
        }
    }
}

fn has_catalog(standing: Standing) -> bool {
    matches!(standing, Standing::Active { .. } | Standing::Standby)
}
