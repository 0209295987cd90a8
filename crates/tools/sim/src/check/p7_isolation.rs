//! P7: a site that reaches neither its peer nor the witness refuses writes.

use std::time::Duration;

use twinsite_protocol::ids::{Peer, Site};

use super::{Verdict, require};
use crate::agenda::{Time, ms};
use crate::evidence::Request;
use crate::topology::site_of;
use crate::world::{Route, World};

/// No site can know at once that it is alone.
const GRACE: Duration = ms(1000);

/// Since when each site has been mute, and since when deaf. A site that is each in turn can still
/// pass messages along, so the two are timed apart.
#[derive(Default)]
pub(crate) struct Isolation([[Option<Time>; 2]; 2]);

impl Isolation {
    /// To be called after every change to the network, and every start or stop.
    pub(crate) fn survey(&mut self, world: &World) {
        for site in Site::BOTH {
            let mute = ways_out(world, site).all(|route| world.is_cut(route));
            let deaf = ways_out(world, site).all(|route| world.is_cut(route.back()));
            for (since, alone) in self.0[site.index()].iter_mut().zip([mute, deaf]) {
                *since = alone.then(|| since.unwrap_or(world.now));
            }
        }
    }

    pub(crate) fn on_acknowledgement(&self, write: &Request) -> Verdict {
        let since = self.0[write.site().index()].into_iter().flatten().min();
        require!(
            since.is_none_or(|since| write.issued < since + GRACE),
            "P7 an isolated site took a write",
            "{write}, alone since {since:.6?}"
        );
        Ok(())
    }
}

/// The routes from a site to the living nodes and witnesses elsewhere.
fn ways_out(world: &World, site: Site) -> impl Iterator<Item = Route> {
    let topology = world.topology;
    let others = topology.peers().filter(move |to| site_of(*to) != Some(site) && world.is_up(*to));
    let routes_to = move |to| topology.peers_at(Some(site)).map(move |from| Route { from, to });
    others.flat_map(routes_to).filter(|route| {
        matches!((route.from, route.to), (_, Peer::Node(_)) | (Peer::Node(_), Peer::Witness(_)))
    })
}
