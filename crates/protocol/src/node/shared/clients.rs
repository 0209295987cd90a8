//! The gateways that are connected, and the groups that they watch.

use std::collections::BTreeMap;

use crate::connections::Connections;
use crate::types::ids::{GatewayId, GroupId, Peer, Site};
use crate::types::position::RequestId;
use crate::types::stages::NodeTimes;
use crate::types::time::Instant;
use crate::util::tables::{Map, SmallVec};
use crate::wire::message::{Absence, Route};

/// The most groups that one gateway may watch at one node.
const WATCHED_MAX: usize = 1 << 18;

/// What a gateway is told of a copy.
pub(in crate::node) type Routing = (Route, Option<Absence>);

/// Identifies a gateway's request, so that a reply can be sent to it.
#[derive(Clone, Copy, Debug)]
pub(in crate::node) struct Caller {
    pub(super) gateway: GatewayId,
    /// The serial number of the gateway's connection. A gateway that restarts reuses request ids,
    /// so a reply is sent only on the connection that brought the request.
    connection: u64,
    pub(super) id: RequestId,
    pub(in crate::node) site: Site,
    pub(in crate::node) times: NodeTimes,
    stage_began: Instant,
}

/// The part of a [`Caller`] that names the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::node) struct Sender {
    pub(in crate::node) gateway: GatewayId,
    pub(in crate::node) connection: u64,
    pub(in crate::node) id: RequestId,
}

impl Caller {
    pub(in crate::node) fn sender(&self) -> Sender {
        Sender { gateway: self.gateway, connection: self.connection, id: self.id }
    }

    /// Begins the request's next stage, and returns the microseconds that the last one took.
    pub(in crate::node) fn next_stage(&mut self, now: Instant) -> u32 {
        let began = std::mem::replace(&mut self.stage_began, now);
        now.0.saturating_sub(began.0).try_into().unwrap_or(u32::MAX)
    }
}

/// The gateways that are connected to this node.
#[derive(Default)]
pub(in crate::node) struct Clients {
    connected: BTreeMap<GatewayId, (u64, Site)>,
    connections: u64,
    /// Whether a gateway of each site has connected in this run.
    has_met: [bool; 2],
    /// How many groups each gateway watches.
    watched: BTreeMap<GatewayId, usize>,
    watchers: Map<GroupId, SmallVec<Watcher>>,
}

/// A gateway that watches a group.
struct Watcher {
    gateway: GatewayId,
    told: Option<Routing>,
    /// Whether its connection is attended for this group's sake.
    is_attended: bool,
}

impl Clients {
    pub(in crate::node) fn watch(&mut self, group: GroupId, gateway: GatewayId, site: Site) {
        self.connections += 1;
        self.has_met[site.index()] = true;
        self.connected.entry(gateway).or_insert((self.connections, site));
        let watchers = self.watchers.entry(group).or_default();
        match watchers.iter_mut().find(|it| it.gateway == gateway) {
            Some(watcher) => watcher.told = None,
            None => {
                watchers.push(Watcher { gateway, told: None, is_attended: false });
                *self.watched.entry(gateway).or_default() += 1;
            }
        }
    }

    /// Whether a gateway watches more groups than a deployment has, so that it has made some up.
    pub(in crate::node) fn watches_too_many(&self, gateway: GatewayId) -> bool {
        self.watched.get(&gateway).is_some_and(|groups| *groups > WATCHED_MAX)
    }

    /// The connected gateways of `site`, unless none has ever connected.
    pub(super) fn at(&self, site: Site) -> Option<impl Iterator<Item = GatewayId>> {
        let there = self.connected.iter().filter(move |(_, (_, at))| *at == site);
        self.has_met[site.index()].then(|| there.map(|(gateway, _)| *gateway))
    }

    /// The groups that `gateway` watches, each with the gateway's site.
    pub(in crate::node) fn watched_by(&self, gateway: GatewayId) -> Vec<(GroupId, Site)> {
        let Some((_, site)) = self.connected.get(&gateway) else { return Vec::new() };
        let watched =
            self.watchers.iter().filter(|(_, all)| all.iter().any(|it| it.gateway == gateway));
        watched.map(|(group, _)| (*group, *site)).collect()
    }

    pub(in crate::node) fn watching(&self, group: GroupId) -> impl Iterator<Item = GatewayId> {
        self.watchers.get(&group).into_iter().flatten().map(|it| it.gateway)
    }

    /// Says whether the group's watchers must notice a cut even while they send nothing.
    pub(in crate::node) fn attend(
        &mut self,
        now: Instant,
        connections: &mut Connections,
        group: GroupId,
        attends: bool,
    ) {
        for it in self.watchers.get_mut(&group).into_iter().flatten() {
            if std::mem::replace(&mut it.is_attended, attends) != attends {
                connections.attend(now, Peer::Gateway(it.gateway), attends);
            }
        }
    }

    pub(in crate::node) fn forget(
        &mut self,
        now: Instant,
        connections: &mut Connections,
        gateway: GatewayId,
    ) {
        self.connected.remove(&gateway);
        self.watched.remove(&gateway);
        self.watchers.retain(|_, watchers| {
            if watchers.iter().any(|it| it.gateway == gateway && it.is_attended) {
                connections.attend(now, Peer::Gateway(gateway), false);
            }
            watchers.retain(|it| it.gateway != gateway);
            !watchers.is_empty()
        });
    }

    pub(in crate::node) fn caller(&self, gateway: GatewayId, id: RequestId) -> Option<Caller> {
        let (connection, site) = *self.connected.get(&gateway)?;
        Some(Caller {
            gateway,
            connection,
            id,
            site,
            times: NodeTimes::default(),
            stage_began: Instant(0),
        })
    }

    /// Names a request on the gateway's present connection.
    pub(in crate::node) fn sender(&self, gateway: GatewayId, id: RequestId) -> Option<Sender> {
        self.caller(gateway, id).map(|it| it.sender())
    }

    pub(super) fn is_current(&self, caller: Caller) -> bool {
        self.connected.get(&caller.gateway).is_some_and(|(now, _)| *now == caller.connection)
    }

    /// Returns the watchers of `group` whose route has changed, and records the new routes as told.
    pub(super) fn reroute(
        &mut self,
        group: GroupId,
        route: impl Fn(Site) -> Routing,
    ) -> impl Iterator<Item = (GatewayId, Routing)> {
        let watchers = self.watchers.get_mut(&group).into_iter().flatten();
        let connected = &self.connected;
        watchers.filter_map(move |Watcher { gateway, told, .. }| {
            let route = route(connected.get(gateway)?.1);
            (told.replace(route) != Some(route)).then_some((*gateway, route))
        })
    }
}
