//! Adds up the space of sites, nodes and groups.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use twinsite_api::admin::{Capacity, GroupSpace, NodeSpace, SiteSpace, Space};
use twinsite_protocol::types::ids::{NodeId, Site};

use crate::catalog::{Group, Node};
use crate::state::State;

/// A node is filling once less than one in so many parts is free, of what it could hold or of its whole
/// file system.
const USABLE_PARTS: u64 = 5;
const DISK_PARTS: u64 = 10;
/// It caps the latter, since other files may fill most of a large file system that the node barely uses.
const DISK_MARGIN_MAX: u64 = 1 << 30;

/// Ten years.
const FORECAST_SECONDS_MAX: f64 = 3650.0 * 86_400.0;

pub(crate) fn of(state: &State) -> Capacity {
    let nodes = nodes(state);
    let sites = Site::BOTH.map(|site| {
        let there = nodes.iter().filter(|node| node.site == site).map(|node| node.space);
        let space = there.fold(Space::default(), Space::plus);
        SiteSpace { site, space, full_in_seconds: seconds_until_full(state, site, &space) }
    });
    let mut groups = Vec::from_iter(state.wanted.groups().map(|group| GroupSpace {
        name: group.name.clone(),
        volumes: group.live_volumes().count(),
        copies_per_site: group.options.copies_per_site,
        used_bytes: sum(group.shards().map(|shard| state.used_by_shard(group.id, shard))),
        provisioned_bytes: sum(group.live_volumes().map(|volume| volume.spec.size)),
        resync_bytes: sum(resync_needs(state, group).map(|(_, bytes)| bytes)),
    }));
    groups.sort_by_key(|group| Reverse(group.used_bytes));
    Capacity { sites: sites.into(), nodes, groups }
}

fn seconds_until_full(state: &State, site: Site, space: &Space) -> Option<u64> {
    let copies = state.wanted.groups().flat_map(|group| {
        let there = group.placements.iter().filter(move |it| it.site == site);
        there.map(|it| state.growth.trend(group.id, it.shard))
    });
    let seconds = space.free_bytes as f64 / Some(copies.sum::<f64>()).filter(|it| *it > 0.0)?;
    (seconds <= FORECAST_SECONDS_MAX).then_some(seconds as u64)
}

pub(crate) fn nodes(state: &State) -> Vec<NodeSpace> {
    let claims = claims(state);
    let with_snapshots = state.wanted.groups().filter(|group| !group.snapshots.is_empty());
    let keepers =
        HashSet::<_>::from_iter(with_snapshots.flat_map(Group::holders).map(|it| it.node.disk()));
    let view = |node: &Node| {
        let disk = state.reports.disk(node.id);
        let space = Space {
            capacity_bytes: disk.map_or(0, |disk| disk.capacity_bytes),
            free_bytes: disk.map_or(0, |disk| disk.free_bytes),
            ..claims.get(&node.id).copied().unwrap_or_default()
        };
        let reporting = state.reports.hears(node.id, state.now);
        let filling = reporting && disk.is_some() && is_filling(&space, keepers.contains(&node.id));
        NodeSpace { name: node.name.clone(), site: node.site, reporting, filling, space }
    };
    state.fleet.present().map(view).collect()
}

/// What the copies on each node use, have been promised, and need for their resyncs.
pub(super) fn claims(state: &State) -> HashMap<NodeId, Space> {
    let mut claims = HashMap::<_, Space>::new();
    let mut claim = |node: NodeId, more| {
        let space = claims.entry(node.disk()).or_default();
        *space = space.plus(more);
    };
    for group in state.wanted.groups() {
        for copy in group.holders() {
            let volumes = group.volumes.iter().filter(|it| it.spec.shard == copy.shard);
            let provisioned_bytes = sum(volumes.map(|volume| volume.spec.size));
            let used_bytes = state.usage.of_copy(copy.node, group.id);
            claim(copy.node, Space { provisioned_bytes, used_bytes, ..Space::default() });
        }
        for (node, resync_bytes) in resync_needs(state, group) {
            claim(node, Space { resync_bytes, ..Space::default() });
        }
    }
    claims
}

/// The room that each copy that is behind has yet to take. Holes, trims and blocks that replace staged ones
/// take none, so that is at most its source's data.
pub(super) fn resync_needs<'a>(
    state: &'a State,
    group: &'a Group,
) -> impl Iterator<Item = (NodeId, u64)> + 'a {
    let config = state.config(group.id);
    let is_member = move |node| config.is_some_and(|config| config.has(node));
    let copies = state.reports.copies(group).map(|copy| copy.status);
    copies.filter(move |source| is_member(source.placement.node)).flat_map(move |source| {
        let most = move || state.usage.of_copy(source.placement.node, group.id);
        (source.resyncs.iter())
            .filter(move |it| !is_member(it.joiner) && group.wants(it.joiner))
            .map(move |it| {
                let without_room = it.zero_bytes.saturating_add(it.rewritten_bytes);
                (it.joiner, it.remaining_bytes.saturating_sub(without_room).min(most()))
            })
    })
}

/// Beside a snapshot, even an overwrite takes new space.
fn is_filling(space: &Space, has_snapshots: bool) -> bool {
    let margin = (space.usable_bytes() / USABLE_PARTS)
        .max(DISK_MARGIN_MAX.min(space.capacity_bytes / DISK_PARTS));
    let may_grow_by =
        space.provisioned_bytes.saturating_sub(if has_snapshots { 0 } else { space.used_bytes });
    space.free_bytes < space.resync_bytes.max(margin.min(may_grow_by))
}

pub(super) fn sum(bytes: impl Iterator<Item = u64>) -> u64 {
    bytes.fold(0, u64::saturating_add)
}

#[test]
fn a_node_is_filling_only_if_something_could_take_what_is_left() {
    let space = |free_bytes, used_bytes, provisioned_bytes, resync_bytes| {
        let capacity_bytes = 1000;
        Space { capacity_bytes, free_bytes, used_bytes, provisioned_bytes, resync_bytes }
    };
    let check = |free, used, provisioned, resync| {
        is_filling(&space(free, used, provisioned, resync), false)
    };
    assert!(is_filling(&space(170, 730, 700, 0), true));
    let shared = Space { capacity_bytes: 252 << 30, ..space(10 << 30, 1 << 30, 1 << 50, 0) };
    assert!(!is_filling(&shared, false));
    assert!(!check(200, 700, 50_000, 0));
    assert!(check(170, 730, 50_000, 0));
    assert!(!check(170, 730, 900, 0), "the volumes are nearly all written");
    assert!(check(90, 10, 500, 0), "other files fill the disk");
    assert!(check(300, 600, 600, 400), "a cut has outgrown the room for its resync");
}
