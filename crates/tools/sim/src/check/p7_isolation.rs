//! P7: a site that reaches neither the other site nor the witness refuses writes.

use std::time::Duration;

use twinsite_protocol::types::ids::{Peer, Site};

use super::{Verdict, require};
use crate::event_queue::{Time, ms};
use crate::evidence::Request;
use crate::topology::site_of;
use crate::world::{Route, World};

/// The time that a site is given to notice that it is isolated.
const GRACE: Duration = ms(1000);

/// For each site, the time since when it has been unable to send, and the time since when it has
/// been unable to receive. A site that alternates between the two can still exchange messages, so
/// they are timed separately.
#[derive(Default)]
pub(crate) struct Isolation([[Option<Time>; 2]; 2]);

impl Isolation {
    /// Updates which sites are isolated. It must be called after every change to the network, and
    /// whenever a process starts or stops.
    pub(crate) fn on_network_change(&mut self, world: &World) {
        for site in Site::BOTH {
            let to_the_living =
                || outbound_routes(world, site).filter(|route| world.is_up(route.to));
            let mute = to_the_living().all(|route| world.is_cut(route));
            let deaf = to_the_living().all(|route| world.is_cut(route.back()));
            for (since, alone) in self.0[site.index()].iter_mut().zip([mute, deaf]) {
                *since = alone.then(|| since.unwrap_or(world.now));
            }
        }
    }

    pub(crate) fn on_acknowledgement(&self, world: &World, write: &Request) -> Verdict {
        let [mute, deaf] = self.0[write.site().index()];
        // When a cut heals it delivers the messages that it held, even if their sender has died
        // meanwhile. The site therefore counts as having heard from outside until the newest of
        // them was sent.
        let heard = |route: Route| world.last_delivered(route.back());
        let deaf = deaf
            .map(|since| outbound_routes(world, write.site()).map(heard).fold(since, Time::max));
        let since = mute.into_iter().chain(deaf).min();
        require!(
            since.is_none_or(|since| write.issued < since + GRACE),
            "P7 an isolated site took a write",
            "{write}, alone since {since:.6?}"
        );
        Ok(())
    }
}

/// The routes from a site to the nodes and witnesses elsewhere.
fn outbound_routes(world: &World, site: Site) -> impl Iterator<Item = Route> {
    let topology = world.topology;
    let others = topology.peers().filter(move |to| site_of(*to) != Some(site));
    let routes_to = move |to| topology.peers_at(Some(site)).map(move |from| Route { from, to });
    others.flat_map(routes_to).filter(|route| {
        matches!((route.from, route.to), (_, Peer::Node(_)) | (Peer::Node(_), Peer::Witness(_)))
    })
}
