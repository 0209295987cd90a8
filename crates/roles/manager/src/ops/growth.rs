//! Adds shards to groups that are about to outgrow the ones that they have.

use twinsite_api::Name;
use twinsite_api::admin::EventKind;
use twinsite_protocol::types::ids::{GroupId, ShardIndex};
use twinsite_protocol::types::layout::SHARDS_MAX;

use crate::catalog::{Edit, Group};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::health::GroupHealth;
use crate::rules::placement::shape::VolumeTotals;
use crate::rules::placement::{Placer, lanes};
use crate::rules::{relocation, revisions};
use crate::state::State;

/// Adds the shards that each group needs for the volumes in `more`. If the new shards do not become
/// active in time, this still succeeds, and the volumes go to the existing shards.
pub(super) async fn add_shards_for(
    manager: &Manager,
    more: Vec<(Name, VolumeTotals)>,
) -> Result<(), Error> {
    let grown = manager.edit(move |state| Ok(plan(state, &more))).await?;
    for (_, name, bundles) in &grown {
        let Some(bundles) = bundles else { continue };
        let message = format!("it has outgrown its shards, and is spread over {bundles}");
        manager.update(|state| state.record_as(EventKind::Placement, Some(name), message));
    }
    let in_service = |state: &State| {
        let mut groups = grown.iter().filter_map(|(id, ..)| state.wanted.get(*id));
        groups.all(|group| group.options.shards == group.shards_placed()).then_some(())
    };
    manager.wait_until(manager.command_timeout() / 2, in_service).await;
    Ok(())
}

/// A group that gets more shards, with its number of bundles if that has risen.
type Grown = (GroupId, Name, Option<u16>);

fn plan(state: &State, more: &[(Name, VolumeTotals)]) -> (Vec<Edit>, Vec<Grown>) {
    let mut placer = None;
    let grown = more.iter().filter_map(|(name, more)| {
        let old = state.wanted.founded_group(name).ok()?;
        let group = grow(state, old, *more, &mut placer)?;
        let bundles = Some(group.bundles().count()).filter(|it| *it > old.bundles().count());
        let summary = (group.id, name.clone(), bundles);
        Some((Edit::from(group), summary))
    });
    grown.unzip()
}

fn grow(
    state: &State,
    old: &Group,
    more: VolumeTotals,
    placer: &mut Option<Placer>,
) -> Option<Group> {
    // A shard can be added only while both sites are current.
    let is_mirrored = state.config(old.id).is_some_and(|config| config.exposed.is_empty());
    let health = GroupHealth::of(state, old);
    if !is_mirrored || !health.serves() {
        return None;
    }
    let mut group =
        revisions::next(state, old).ok().filter(|it| it.placements == old.placements)?;
    let (totals, copies) = (VolumeTotals::of(old).and(more), old.options.copies_per_site);
    let (had, wanted) = (old.bundles().count(), totals.bundles(copies, state.open_nodes(None)));
    let former = Vec::from_iter(state.reports.former(old));
    if wanted > had {
        let taken = Vec::from_iter(old.holders().map(|it| it.node).chain(former.iter().copied()));
        let shards = (old.shards_placed()..SHARDS_MAX).take((wanted - had).into()).map(ShardIndex);
        let placer = placer.get_or_insert_with(|| relocation::placer(state));
        group.placements.extend(placer.place(shards, copies, totals.weight_per(wanted), &taken));
    }
    // More lanes only make the group faster, so no command waits for them while anything is amiss.
    if health.is_fully_in_sync() && health.witness_decides() {
        lanes::spread(&mut group, totals.volumes, |node| state.reports.lanes(node), &former);
    }
    (group.placements != old.placements).then_some(group)
}
