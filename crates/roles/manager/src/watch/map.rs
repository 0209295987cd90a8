//! The sites, their processes, and the paths between them.

use serde::Serialize;
use twinsite_api::admin::{NodeView, Presence, ReachView, RoleKind, VitalsView};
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
    /// Nobody who is heard has a use for it.
    Idle,
    /// Nobody is heard at either end.
    Unknown,
}

impl Map {
    pub(super) fn draw(nodes: &[NodeView], vitals: &[VitalsView]) -> Map {
        let sites = Site::BOTH.map(|site| SiteMap {
            site,
            nodes: nodes.iter().filter(|it| it.site == site).map(|it| node(it, vitals)).collect(),
            gateways: of(vitals, RoleKind::Gateway, Some(site)).map(process).collect(),
            to_witness: Path::of(heard(vitals, site).map(|it| it.to_witnesses)),
        });
        let witnesses = of(vitals, RoleKind::Witness, None).map(process).collect();
        Map { link: link(&sites, vitals), sites, witnesses }
    }
}

fn link(sites: &[SiteMap; 2], vitals: &[VitalsView]) -> Path {
    // A node that is dialled in vain because it has failed says nothing of the network.
    let failed = sites.each_ref().map(|site| {
        site.nodes.iter().filter(|node| node.condition != Condition::Up).count() as u32
    });
    let towards = |site: Site, reach: ReachView| ReachView {
        down: reach.down.saturating_sub(failed[site.index()]),
        ..reach
    };
    let from_a = heard(vitals, Site::A).map(|it| towards(Site::B, it.to_b));
    let from_b = heard(vitals, Site::B).map(|it| towards(Site::A, it.to_a));
    let mut link = Path::of(from_a.chain(from_b));
    match (link.state, sites.each_ref().map(SiteMap::is_silent)) {
        (_, [true, true]) => link.state = PathState::Unknown,
        (PathState::Idle, [true, _] | [_, true]) => link.state = PathState::Down,
        _ => {}
    }
    link
}

fn of(
    vitals: &[VitalsView],
    role: RoleKind,
    site: Option<Site>,
) -> impl Iterator<Item = &VitalsView> {
    vitals.iter().filter(move |it| (it.role, it.site) == (role, site))
}

/// A node whose disk has stalled talks to nobody, which says nothing of the network.
fn heard(vitals: &[VitalsView], site: Site) -> impl Iterator<Item = &VitalsView> {
    of(vitals, RoleKind::Node, Some(site)).filter(|it| it.reachable && !it.disk_stalled)
}

fn node(node: &NodeView, vitals: &[VitalsView]) -> Process {
    let is_stalled = |it: &VitalsView| it.disk_stalled && it.name == node.name;
    let condition = match node.presence {
        Presence::Away | Presence::Lost => Condition::Silent,
        Presence::Up if vitals.iter().any(is_stalled) => Condition::DiskStalled,
        Presence::Up => Condition::Up,
    };
    Process { name: node.name.clone(), condition }
}

fn process(vitals: &VitalsView) -> Process {
    let condition = if vitals.reachable { Condition::Up } else { Condition::Silent };
    Process { name: vitals.name.clone(), condition }
}

impl SiteMap {
    fn is_silent(&self) -> bool {
        self.nodes.iter().chain(&self.gateways).all(|it| it.condition == Condition::Silent)
    }
}

impl Path {
    fn of(reaches: impl Iterator<Item = ReachView>) -> Path {
        let reaches = Vec::from_iter(reaches);
        let mut round_trips = Vec::from_iter(reaches.iter().flat_map(|it| it.round_trip_seconds));
        round_trips.sort_by(f64::total_cmp);
        let state = match (round_trips.is_empty(), reaches.iter().any(|it| it.down > 0)) {
            (false, false) => PathState::Up,
            (false, true) => PathState::Partial,
            (true, true) => PathState::Down,
            (true, false) => PathState::Idle,
        };
        Path { state, round_trip_seconds: round_trips.get(round_trips.len() / 2).copied() }
    }
}
