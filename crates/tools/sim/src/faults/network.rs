//! Faults of the network.

use twinsite_protocol::types::ids::{Peer, Site};

use super::{Blow, Nemesis, Step};
use crate::actors::sockets;
use crate::agenda::{Time, ms};
use crate::evidence::Evidence;
use crate::scenario::Fault;
use crate::topology::{Name, Topology};
use crate::trace::trace;
use crate::world::{Obstacle, Route, World};

impl Nemesis {
    pub(super) fn disturb_network(&mut self, world: &mut World, blow: Blow) {
        let (site, topology) = (Some(blow.site), world.topology);
        let link = between(topology, site, Some(blow.site.other()));
        let to_witness = between(topology, site, None);
        let (routes, obstacle) = match blow.fault {
            Fault::LinkCut => (both_ways(link), Obstacle::Cut),
            Fault::OneWayCut => (link, Obstacle::Cut),
            Fault::PairCut => (some_ways(self.pair(world, blow), world), Obstacle::Cut),
            Fault::Blip => {
                let from = Peer::Node(blow.node(world));
                let others =
                    topology.peers().filter(|to| to.process() != from.process() && is_node(*to));
                let route = world.rng.pick(others).map(|to| Route { from, to });
                let routes = route.map(|it| self.struck_routes(world, it));
                (some_ways(routes.unwrap_or_default(), world), Obstacle::Cut)
            }
            Fault::WitnessCut => (some_ways(to_witness, world), Obstacle::Cut),
            Fault::Isolation => (some_ways([link, to_witness].concat(), world), Obstacle::Cut),
            Fault::StuckDataChannel => {
                (some_ways(self.pair(world, blow), world), Obstacle::StuckDataChannel)
            }
            Fault::Lag => {
                let longest = if self.scenario.is_stormy() { ms(1000) } else { ms(100) };
                let lag = Obstacle::Lag(world.rng.spread(ms(10)..=longest));
                let choices = [link, to_witness, self.pair(world, blow)];
                (both_ways(world.rng.pick(choices).unwrap_or_default()), lag)
            }
            Fault::Flapping => {
                let routes = some_ways(link, world);
                return self.flap(world, &routes, blow.until);
            }
            Fault::Stragglers => return self.hold_up_writes(world, link, blow.site),
            Fault::Reset => {
                let routes = if world.rng.chance(0.7) { self.pair(world, blow) } else { link };
                return routes.into_iter().for_each(|route| world.reset(route));
            }
            other => unreachable!("{other:?} is not a fault of the network"),
        };
        obstruct(world, &routes, obstacle);
        self.agenda.add(blow.until, Step::Clear(routes, obstacle));
    }

    fn pair(&self, world: &mut World, blow: Blow) -> Vec<Route> {
        let from = blow.victim(world, |_| true);
        let others = world.topology.peers().filter(|to| *to == to.process());
        let partners = others.filter(|to| *to != from.process() && (is_node(from) || is_node(*to)));
        let route = world.rng.pick(partners).map(|to| Route { from, to });
        route.map(|it| self.struck_routes(world, it)).unwrap_or_default()
    }

    /// For longer than a write lives, but not so long that the connection is given up.
    fn hold_up_writes(&mut self, world: &mut World, mut routes: Vec<Route>, site: Site) {
        routes.retain(|route| is_node(route.from) && is_node(route.to));
        obstruct(world, &routes, Obstacle::StuckDataChannel);
        let [desertion, end] = [ms(100)..=ms(600), ms(1800)..=ms(2900)]
            .map(|span| self.within_storm(world.now + world.rng.within(span)));
        self.agenda.add(desertion, Step::Desert(site));
        self.agenda.add(end, Step::Clear(routes, Obstacle::StuckDataChannel));
    }

    fn flap(&mut self, world: &mut World, routes: &[Route], until: Time) {
        let mut cut = world.now;
        while cut < until {
            let heal = until.min(cut + world.rng.spread(ms(100)..=ms(1600)));
            self.agenda.add(cut, Step::Obstruct(routes.to_vec(), Obstacle::Cut));
            self.agenda.add(heal, Step::Clear(routes.to_vec(), Obstacle::Cut));
            cut = heal + world.rng.spread(ms(10)..=ms(800));
        }
    }
}

pub(super) fn obstruct(world: &mut World, routes: &[Route], obstacle: Obstacle) {
    trace!(world, "fault", "{obstacle:?} {}", describe(routes));
    routes.iter().for_each(|route| world.obstruct(*route, obstacle));
}

pub(super) fn clear(world: &mut World, routes: &[Route], obstacle: Obstacle) {
    trace!(world, "heal", "{obstacle:?} {}", describe(routes));
    routes.iter().for_each(|route| world.clear(*route, obstacle));
}

/// The gateways lose their connections as well, so they need not wait for answers.
pub(super) fn desert(world: &mut World, evidence: &mut Evidence, site: Site) {
    trace!(world, "fault", "the hosts at {site} give up");
    let open = evidence.history.open.iter().map(|tag| evidence.history.request(*tag));
    for id in Vec::from_iter(open.filter(|it| it.site() == site).map(|it| it.connection)) {
        sockets::close(world, evidence, id);
    }
    let routes = between(world.topology, Some(site), Some(site));
    routes.into_iter().filter(|route| !is_node(route.from)).for_each(|route| world.reset(route));
}

fn describe(routes: &[Route]) -> String {
    let name = |route: &Route| format!("{}>{}", Name(route.from), Name(route.to));
    routes.iter().map(name).collect::<Vec<_>>().join(" ")
}

/// Only nodes are talked to, so routes without one are left out.
pub(super) fn between(topology: Topology, from: Option<Site>, to: Option<Site>) -> Vec<Route> {
    let from_one = |from| topology.peers_at(to).map(move |to| Route { from, to });
    let is_used = |route: &Route| is_node(route.from) || is_node(route.to);
    topology.peers_at(from).flat_map(from_one).filter(is_used).collect()
}

fn is_node(peer: Peer) -> bool {
    matches!(peer, Peer::Node(_))
}

pub(super) fn both_ways(routes: Vec<Route>) -> Vec<Route> {
    routes.into_iter().flat_map(|route| [route, route.back()]).collect()
}

fn some_ways(routes: Vec<Route>, world: &mut World) -> Vec<Route> {
    match world.rng.within(0..=4) {
        0 => routes,
        1 => routes.into_iter().map(Route::back).collect(),
        _ => both_ways(routes),
    }
}
