//! P7: a site that reaches neither its peer nor the witness refuses writes.
//!
//! No lease excuses one, since every write has to reach a process outside the site before it commits.
//! Only the setting `record_at_sibling` gives that up, for the length of a lease.

use twinsite_protocol::types::ids::{Peer, Site};
use twinsite_protocol::types::time::{LEASE, with_drift};

use super::{Verdict, require};
use crate::agenda::Time;
use crate::evidence::Request;
use crate::topology::site_of;
use crate::world::{Route, World};

/// Since when each site has been mute, and since when deaf. A site that is each in turn can still
/// pass messages along, so the two are timed apart.
#[derive(Default)]
pub(crate) struct Isolation([[Option<Time>; 2]; 2]);

impl Isolation {
    /// To be called after every change to the network, and every start or stop.
    pub(crate) fn survey(&mut self, world: &World) {
        for site in Site::BOTH {
            let to_the_living = || ways_out(world, site).filter(|route| world.is_up(route.to));
            let mute = to_the_living().all(|route| world.is_cut(route));
            let deaf = to_the_living().all(|route| world.is_cut(route.back()));
            for (since, alone) in self.0[site.index()].iter_mut().zip([mute, deaf]) {
                *since = alone.then(|| since.unwrap_or(world.now));
            }
        }
    }

    pub(crate) fn on_acknowledgement(&self, world: &World, write: &Request) -> Verdict {
        let [mute, deaf] = self.0[write.site().index()];
        // A cut that heals delivers what it held, even from a sender that has died meanwhile. The
        // site has then heard the outside up to the moment when that was sent.
        let heard = |route: Route| world.last_delivered(route.back());
        let deaf =
            deaf.map(|since| ways_out(world, write.site()).map(heard).fold(since, Time::max));
        let since = mute.into_iter().chain(deaf).min();
        let grace = if world.records_at_siblings { with_drift(LEASE) } else { Time::ZERO };
        require!(
            since.is_none_or(|since| write.issued < since + grace),
            "P7 an isolated site took a write",
            "{write}, alone since {since:.6?}"
        );
        Ok(())
    }
}

/// The routes from a site to the nodes and witnesses elsewhere.
fn ways_out(world: &World, site: Site) -> impl Iterator<Item = Route> {
    let topology = world.topology;
    let others = topology.peers().filter(move |to| site_of(*to) != Some(site));
    let routes_to = move |to| topology.peers_at(Some(site)).map(move |from| Route { from, to });
    others.flat_map(routes_to).filter(|route| {
        matches!((route.from, route.to), (_, Peer::Node(_)) | (Peer::Node(_), Peer::Witness(_)))
    })
}
