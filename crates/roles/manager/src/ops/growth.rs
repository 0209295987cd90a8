//! Adds shards to groups that are about to outgrow the ones that they have.

use twinsite_api::Name;
use twinsite_api::admin::EventKind;
use twinsite_protocol::types::ids::{GroupId, ShardIndex};

use crate::catalog::{Edit, Group};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::health::GroupHealth;
use crate::rules::placement::Placer;
use crate::rules::placement::load::Loads;
use crate::rules::placement::shape::{VolumeTotals, shards_needed};
use crate::rules::{relocation, revisions};
use crate::state::State;

/// Adds the shards that each group needs for the volumes in `more`. If the new shards do not become
/// active in time, this still succeeds, and the volumes go to the existing shards.
pub(super) async fn add_shards_for(
    manager: &Manager,
    more: Vec<(Name, VolumeTotals)>,
) -> Result<(), Error> {
    let grown = manager.edit(move |state| Ok(plan(state, &more))).await?;
    for (_, name, shards) in &grown {
        let message = format!("it has outgrown its shards, and is spread over {shards}");
        manager.update(|state| state.record_as(EventKind::Placement, Some(name), message));
    }
    let in_service = |state: &State| {
        let mut groups = grown.iter().filter_map(|(id, ..)| state.wanted.get(*id));
        groups.all(|group| group.options.shards == group.shards_placed()).then_some(())
    };
    manager.wait_until(manager.command_timeout() / 2, in_service).await;
    Ok(())
}

fn plan(state: &State, more: &[(Name, VolumeTotals)]) -> (Vec<Edit>, Vec<(GroupId, Name, u16)>) {
    let (mut placer, loads) = (None, state.loads());
    let grown = more.iter().filter_map(|(name, more)| {
        let group =
            grow(state, state.wanted.founded_group(name).ok()?, *more, &loads, &mut placer)?;
        let summary = (group.id, name.clone(), group.shards_placed());
        Some((Edit::from(group), summary))
    });
    grown.unzip()
}

fn grow(
    state: &State,
    group: &Group,
    more: VolumeTotals,
    loads: &Loads,
    placer: &mut Option<Placer>,
) -> Option<Group> {
    let (totals, copies) = (VolumeTotals::of(group).and(more), group.options.copies_per_site);
    let (had, wanted) =
        (group.shards_placed(), shards_needed(group, totals, loads, state.open_nodes()));
    // A shard can be added only while both sites are current.
    let is_mirrored = state.config(group.id).is_some_and(|config| config.exposed.is_empty());
    if wanted <= had || !is_mirrored || !GroupHealth::of(state, group).serves() {
        return None;
    }
    let group =
        revisions::next(state, group).ok().filter(|next| next.placements == group.placements)?;
    let holders = group.holders().map(|placement| placement.node);
    let taken: Vec<_> = holders.chain(state.reports.former(&group)).collect();
    let placer = placer.get_or_insert_with(|| relocation::placer(state));
    let new =
        placer.place((had..wanted).map(ShardIndex), copies, totals.weight_per(wanted), &taken);
    (!new.is_empty()).then(|| Group { placements: [&group.placements[..], &new].concat(), ..group })
}
