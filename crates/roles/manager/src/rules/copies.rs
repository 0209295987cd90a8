//! Changes the number of copies that a group has in each site. Adding one is the first half of a move, and
//! dropping one is the second.

use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::layout::Placement;

use super::health::GroupHealth;
use super::{encryption, relocation};
use crate::catalog::Group;
use crate::error::Error;
use crate::state::State;

/// `group` is the record's next revision.
pub(crate) fn set(state: &State, group: &mut Group, count: u8) -> Result<(), Error> {
    if !(1..=2).contains(&count) {
        return Err(Error::BadShape);
    } else if count == group.options.copies_per_site {
        return Ok(());
    }
    let old = state.wanted.founded_group(&group.name)?;
    let health = GroupHealth::of(state, old);
    let unsettled = || Error::Unsettled { group: old.name.clone(), reason: health.reason() };
    let is_changing = group.placements != old.placements
        || old.is_moving()
        || old.shards_placed() != old.options.shards;
    if is_changing || !health.witness_is_ready() {
        return Err(unsettled());
    }
    group.options.copies_per_site = count;
    match count {
        1 => drop_copies(state, group, &health).ok_or_else(unsettled),
        _ if health.is_fully_in_sync() => add_copies(state, group),
        _ => Err(unsettled()),
    }
}

fn add_copies(state: &State, group: &mut Group) -> Result<(), Error> {
    let (mut placer, former) =
        (relocation::placer(state), Vec::from_iter(state.reports.former(group)));
    for first in Vec::from_iter(group.first_placements()) {
        let bytes = state.used_by_placements(group, first.node);
        let node = (placer.place_sibling(group, first, bytes, &former)).ok_or_else(|| {
            Error::NoNodeForCopy {
                group: group.name.clone(),
                site: first.site,
                kind: encryption::kind_needed(state, first.node),
            }
        })?;
        let beside = |it: Placement| Placement { node: node.with_lane(it.node.lane()), ..it };
        let new = Vec::from_iter(group.placements_on(first.node).map(beside));
        group.placements.extend(new);
    }
    group.placements.sort();
    Ok(())
}

/// `None` unless each site can keep a copy of every shard that is in sync, has lost nothing,
/// and is not about to be stopped.
fn drop_copies(state: &State, group: &mut Group, health: &GroupHealth) -> Option<()> {
    let (config, placer, before) =
        (state.config(group.id)?, relocation::placer(state), group.clone());
    let bundles = before.bundles();
    for (bundle, site) in (0..bundles.count()).flat_map(|it| Site::BOTH.map(|site| (it, site))) {
        let here =
            before.placements.iter().filter(|it| it.site == site && bundles.of(it.shard) == bundle);
        let beside =
            |first: Placement| here.clone().filter(move |it| it.node.shares_disk_with(first.node));
        let is_sound = |first: &&Placement| {
            !state.is_under_maintenance(first.node)
                && beside(**first)
                    .all(|it| health.is_in_sync(*it) && !health.has_lost_blocks(it.shard))
        };
        let kept = placer.least_burdened(here.clone().filter(is_sound))?;
        for placement in here.clone().filter(|it| !it.node.shares_disk_with(kept.node)) {
            relocation::vacate(group, config, *placement);
        }
    }
    Some(())
}
