//! When a gateway [attends](crate::connections) its connections to a shard's replicas.
//!
//! The replicas watch one another, and tell the gateway when one of them fails. So while all is well, its own
//! connections may be quiet between requests. Those of a shard with a shared volume are attended by its replicas.

use super::{Context, Shard};
use crate::types::ids::Peer;
use crate::types::time::Instant;
use crate::wire::message::Route;

impl Shard {
    /// To be called when the routes have changed.
    pub(in crate::gateway::router) fn review_attention(
        &mut self,
        now: Instant,
        context: &mut Context,
    ) {
        let near = &self.routes[..self.local_replicas];
        let is_well = near.iter().any(|(_, route)| matches!(route, Some(Route::Open(_))))
            && self.routes.iter().all(|(_, route)| *route != Some(Route::Soon));
        // A cut that no request meets still counts against an absent site.
        let minds_cuts = self.absence.is_some();
        self.set_attention(now, context, !is_well || minds_cuts || context.reads_locally);
    }

    pub(super) fn set_attention(&mut self, now: Instant, context: &mut Context, attends: bool) {
        if std::mem::replace(&mut self.attends, attends) != attends {
            for (node, _) in &self.routes {
                context.connections.attend(now, Peer::Node(*node), attends);
            }
        }
    }
}

pub(super) fn reaches(route: Option<Route>) -> bool {
    matches!(route, Some(Route::Open(_) | Route::Soon))
}
