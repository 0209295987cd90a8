//! When a gateway [attends](crate::connections) its connections to a shard's replicas.
//!
//! The replicas watch one another, and tell the gateway when one of them fails. So while all is well, its own
//! connections may be quiet between requests.

use super::{Context, Shard};
use crate::types::ids::{NodeId, Peer};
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
        // A cut that no request meets still counts against a shared volume's members, or an absent site.
        let minds_cuts = self.has_shared_volume || self.absence.is_some();
        self.set_attention(now, context, !is_well || minds_cuts || context.reads_locally);
    }

    pub(super) fn set_attention(&mut self, now: Instant, context: &mut Context, attends: bool) {
        if std::mem::replace(&mut self.attends, attends) != attends {
            for (node, _) in &self.routes {
                context.connections.attend(now, Peer::Node(*node), attends);
            }
        }
    }

    /// Whether a replica other than `node` is known to be within reach. The route that came over a quiet
    /// connection may be out of date.
    pub(super) fn is_surely_reached_beside(
        &self,
        now: Instant,
        context: &Context,
        node: NodeId,
    ) -> bool {
        let mut others =
            self.routes.iter().filter(|(other, route)| *other != node && reaches(*route));
        others.any(|(other, _)| context.connections.is_current(now, Peer::Node(*other)))
    }
}

pub(super) fn reaches(route: Option<Route>) -> bool {
    matches!(route, Some(Route::Open(_) | Route::Soon))
}
