//! The console's map of the sites, their processes, and the network paths between them.

use serde::Serialize;
use twinsite_api::admin::{
    ConnectivityView, Liveness, MetricsView, NodeView, RoleKind, RoleView, Roles,
};
use twinsite_protocol::types::ids::Site;

#[derive(Debug, Serialize)]
pub(crate) struct Map {
    pub sites: [SiteMap; 2],
    pub link: Path,
    pub witnesses: Vec<Process>,
}

#[derive(Debug, Serialize)]
pub(crate) struct SiteMap {
    pub site: Site,
    pub nodes: Vec<Process>,
    pub gateways: Vec<Process>,
    pub to_witness: Path,
}

#[derive(Debug, Serialize)]
pub(crate) struct Process {
    pub name: String,
    pub condition: Condition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Condition {
    Up,
    /// The manager does not hear it.
    Silent,
    DiskStalled,
}

#[derive(Debug, Serialize)]
pub(crate) struct Path {
    pub state: PathState,
    pub round_trip_seconds: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum PathState {
    Up,
    /// Some heartbeats get through, and some do not.
    Partial,
    Down,
    /// No reporting node uses the path.
    Idle,
    /// No process reports from either end.
    Unknown,
}

impl Map {
    pub(super) fn draw(nodes: &[NodeView], roles: &Roles, metrics: &[MetricsView]) -> Map {
        let sites = Site::BOTH.map(|site| SiteMap {
            site,
            nodes: nodes.iter().filter(|it| it.site == site).map(|it| node(it, metrics)).collect(),
            gateways: roles
                .gateways
                .iter()
                .filter(|it| it.site == Some(site))
                .map(process)
                .collect(),
            to_witness: Path::of(heard(metrics, site).map(|it| it.to_witnesses)),
        });
        let witnesses = roles.witnesses.iter().map(process).collect();
        Map { link: link(&sites, metrics), sites, witnesses }
    }
}

fn link(sites: &[SiteMap; 2], metrics: &[MetricsView]) -> Path {
    // A connection that is down because its target has failed says nothing about the network.
    let failed = sites.each_ref().map(|site| {
        site.nodes.iter().filter(|node| node.condition != Condition::Up).count() as u32
    });
    let towards = |site: Site, connectivity: ConnectivityView| ConnectivityView {
        down: connectivity.down.saturating_sub(failed[site.index()]),
        ..connectivity
    };
    let from_a = heard(metrics, Site::A).map(|it| towards(Site::B, it.to_b));
    let from_b = heard(metrics, Site::B).map(|it| towards(Site::A, it.to_a));
    let mut link = Path::of(from_a.chain(from_b));
    match (link.state, sites.each_ref().map(SiteMap::is_silent)) {
        (_, [true, true]) => link.state = PathState::Unknown,
        (PathState::Idle, [true, _] | [_, true]) => link.state = PathState::Down,
        _ => {}
    }
    link
}

/// The metrics of the site's reporting nodes. A node whose disk has stalled is left out, because it
/// stops talking to its peers even if the network works.
fn heard(metrics: &[MetricsView], site: Site) -> impl Iterator<Item = &MetricsView> {
    let nodes = metrics.iter().filter(move |it| (it.role, it.site) == (RoleKind::Node, Some(site)));
    nodes.filter(|it| it.reachable && !it.disk_stalled)
}

fn node(node: &NodeView, metrics: &[MetricsView]) -> Process {
    let is_stalled = |it: &MetricsView| it.disk_stalled && it.name == node.name;
    let condition = match node.presence {
        Liveness::Away | Liveness::Lost => Condition::Silent,
        Liveness::Up if metrics.iter().any(is_stalled) => Condition::DiskStalled,
        Liveness::Up => Condition::Up,
    };
    Process { name: node.name.clone(), condition }
}

fn process(role: &RoleView) -> Process {
    let condition = if role.reachable { Condition::Up } else { Condition::Silent };
    Process { name: role.name.clone(), condition }
}

impl SiteMap {
    fn is_silent(&self) -> bool {
        self.nodes.iter().chain(&self.gateways).all(|it| it.condition == Condition::Silent)
    }
}

impl Path {
    fn of(connections: impl Iterator<Item = ConnectivityView>) -> Path {
        let connections = Vec::from_iter(connections);
        let mut round_trips =
            Vec::from_iter(connections.iter().flat_map(|it| it.round_trip_seconds));
        round_trips.sort_by(f64::total_cmp);
        let state = match (round_trips.is_empty(), connections.iter().any(|it| it.down > 0)) {
            (false, false) => PathState::Up,
            (false, true) => PathState::Partial,
            (true, true) => PathState::Down,
            (true, false) => PathState::Idle,
        };
        Path { state, round_trip_seconds: round_trips.get(round_trips.len() / 2).copied() }
    }
}
