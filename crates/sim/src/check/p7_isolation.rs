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

/// Since when each site has been alone.
#[derive(Default)]
pub(crate) struct Isolation([Option<Time>; 2]);

impl Isolation {
    /// To be called after every change to the network, and every start or stop.
    pub(crate) fn survey(&mut self, world: &World) {
        for site in Site::BOTH {
            let since = &mut self.0[site.index()];
            *since = is_alone(world, site).then(|| since.unwrap_or(world.now));
        }
    }

    pub(crate) fn on_acknowledgement(&self, write: &Request) -> Verdict {
        let since = self.0[write.site().index()];
        require!(
            since.is_none_or(|since| write.issued < since + GRACE),
            "P7 an isolated site took a write",
            "{write}, alone since {since:.6?}"
        );
        Ok(())
    }
}

/// Whether no round trip is possible between the site and any node or witness elsewhere.
fn is_alone(world: &World, site: Site) -> bool {
    let counts = |peer: &Peer| site_of(*peer) != Some(site) && !matches!(peer, Peer::Gateway(_));
    let mut others = world.topology.peers().filter(counts).filter(|peer| world.is_up(*peer));
    others.all(|to| {
        let mut locals = world.topology.peers_at(Some(site));
        locals.all(|from| {
            let route = Route { from, to };
            let unused = matches!((from, to), (Peer::Gateway(_), Peer::Witness(_)));
            unused || world.is_cut(route) || world.is_cut(route.back())
        })
    })
}
