//! How each process reaches another: directly, or through the link.

use std::net::SocketAddr;

use twinsite_link::{CALLERS_MAX, End, Route};
use twinsite_protocol::types::ids::Site;

use super::{Member, Plan, Role};
use crate::manifest::Floor;

impl Plan {
    /// Where `from` has to connect to reach `to`.
    pub(crate) fn address(&self, from: &Member, to: &Member) -> SocketAddr {
        if from.is_direct_to(to) {
            return to.address;
        }
        self.via_link(self.number(from), self.listener_number(from, to))
    }

    fn via_link(&self, from: u16, to: u16) -> SocketAddr {
        twinsite_link::address(self.link_port(usize::from(from + to) % self.links), from, to)
    }

    /// Where that process of the link answers its callers.
    pub(super) fn link_port(&self, link: usize) -> u16 {
        self.local_address(self.floor_slot + Site::BOTH.len() + link).port()
    }

    /// Where a gateway listens for NVMe/TCP.
    pub(crate) fn nvme_address(&self, member: &Member) -> Option<SocketAddr> {
        let mut gateways = self.members.iter().filter(|it| it.role == super::Role::Gateway);
        let place = gateways.position(|it| it == member)?;
        Some((std::net::Ipv4Addr::LOCALHOST, self.link_port(self.links + place)).into())
    }

    pub(super) fn number(&self, member: &Member) -> u16 {
        member.address.port() - self.first_port
    }

    /// A member of etcd has a second listener, for the other members.
    fn listener_number(&self, from: &Member, to: &Member) -> u16 {
        self.number(to) + if from.role == Role::Catalog { CALLERS_MAX } else { 0 }
    }

    /// Everybody whom the link may have to answer or to cut off.
    pub(super) fn ends(&self) -> Vec<End> {
        let members = self.members[self.links..].iter().map(|it| it.end(self.number(it)));
        members.chain(Site::BOTH.map(|site| self.floor_end(site))).collect()
    }

    pub(super) fn routes(&self) -> Vec<Route> {
        let mut routes = Vec::new();
        for to in &self.members {
            let mut reached = Vec::new();
            for from in self.members.iter().filter(|it| !it.is_direct_to(to) && it.dials(to)) {
                let from_place = from.place.expect("the link dials nobody for itself");
                let number = self.listener_number(from, to);
                if !reached.contains(&(from_place, number)) {
                    reached.push((from_place, number));
                    routes.push(Route {
                        target: to.listener_for(from),
                        from_place,
                        to: to.end(number),
                    });
                }
            }
        }
        routes.extend(Site::BOTH.map(|site| Route {
            target: self.floor(site).listen,
            from_place: site.into(),
            to: self.floor_end(site.other()),
        }));
        routes
    }

    /// From the benchmark in `site` to its bare server in the other.
    pub(crate) fn floor(&self, site: Site) -> Floor {
        let [from, to] = [site, site.other()].map(|site| self.floor_end(site).number);
        Floor { listen: self.local_address(from.into()), via_link: self.via_link(from, to) }
    }

    fn floor_end(&self, site: Site) -> End {
        let number = (self.floor_slot + site.index()) as u16;
        End { number, name: format!("{site}-floor"), place: site.into() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use super::*;
    use crate::plan::{ADDED_NODES_MAX, Catalog, NODES_PER_SITE_MAX, Topology};

    #[test]
    fn each_pair_of_the_largest_lab_has_its_own_address_and_the_links_share_them_evenly() {
        let topology = Topology {
            nodes_per_site: NODES_PER_SITE_MAX,
            gateways_per_site: 64,
            witnesses: 8,
            catalog: Catalog::Etcd,
            journal_bytes: None,
            added_nodes: [ADDED_NODES_MAX; 2],
        };
        let plan = Plan::new(topology, 20_000);
        let routes = plan.routes().into_iter();
        let targets: HashMap<_, _> =
            routes.map(|it| ((it.from_place, it.to.number), it.target)).collect();
        let (mut addresses, mut pairs_by_port) = (HashSet::new(), HashMap::<u16, usize>::new());
        for from in &plan.members {
            for to in plan.members.iter().filter(|to| from.dials(to) && !from.is_direct_to(to)) {
                let address = plan.address(from, to);
                assert!(addresses.insert(address.ip()), "{address}");
                *pairs_by_port.entry(address.port()).or_default() += 1;
                let route = (from.place.unwrap(), plan.listener_number(from, to));
                assert_eq!(targets[&route], to.listener_for(from));
            }
        }
        let even = addresses.len() / plan.links;
        assert!(pairs_by_port.values().all(|pairs| pairs.abs_diff(even) < even / 100));

        let floors = Site::BOTH.map(|site| plan.floor(site).listen.port());
        let own = plan.members.iter().map(|member| member.address.port());
        let own =
            own.chain(plan.members.iter().filter_map(|it| Some(plan.nvme_address(it)?.port())));
        let mut ports = Vec::from_iter(own.chain(floors).chain(pairs_by_port.into_keys()));
        ports.sort();
        assert_eq!(ports, Vec::from_iter(20_000..20_000 + topology.ports_needed()));
    }
}
