//! Derives the catalog edits that follow from the reports.
//!
//! Commands only record what is wanted. Every later step, such as marking a group as founded or a
//! volume as committed, is taken here. So it is taken even if the command timed out or the manager
//! restarted meanwhile.

use std::time::Duration;

use twinsite_protocol::types::ids::GroupId;

use super::{
    deleted, encryption, fences, gateways, nvme, relocation, restores, revisions, rollback,
    snapshots, versions, volumes,
};
use crate::catalog::{Edit, Group, Key, LastKnown, Record};
use crate::state::State;

pub(crate) fn edits(state: &State) -> Vec<Edit> {
    let groups = state.wanted.groups().filter_map(|group| advance(state, group)).map(Edit::from);
    let abandoned = state.wanted.abandoned().filter_map(|group| clean_up_abandoned(state, group));
    let mut edits = groups
        .chain(abandoned)
        .chain(turned_up(state))
        .chain(removals(state))
        .chain(versions::edits(state))
        .chain(gateways::edit(state))
        .chain(nvme::portals(state))
        .chain(super::admissions::recover_registrations(state))
        .chain(encryption::edit(state))
        .chain(last_known_states(state))
        .chain(state.history.edits())
        .collect();
    state.save_commands_with(&mut edits);
    edits
}

/// Returns the group's next record, if the reports call for one.
fn advance(state: &State, group: &Group) -> Option<Group> {
    if !group.founded {
        let configured = state.reports.copies(group).filter(|copy| copy.status.config.is_some());
        let configured = Vec::from_iter(configured.map(|copy| copy.status.placement));
        let is_founded = group.layout().founders().all(|it| configured.contains(&it));
        return is_founded.then(|| Group {
            founded: true,
            birth: None,
            ..revisions::raised(group)
        });
    }
    if let Some(refreshed) = revisions::refreshed(state, group) {
        return Some(confirm_volumes(state, &refreshed).unwrap_or(refreshed));
    }
    let followed = state.config(group.id).and_then(|config| relocation::follow(group, config));
    (followed.filter(|_| revisions::is_current(state, group)))
        .or_else(|| confirm_volumes(state, group))
        .or_else(|| fences::follow(state, group))
        .or_else(|| deleted::list_survivors(state, group))
        .or_else(|| deleted::list_locked(state, group))
        .or_else(|| snapshots::follow(state, group))
        .or_else(|| rollback::follow(state, group))
        .or_else(|| rollback::end_hold(state, group))
        .or_else(|| restores::follow(state, group))
        .or_else(|| encryption::follow(state, group))
        .or_else(|| relocation::forget_cancelled(state, group))
        .or_else(|| super::attachments::recover(state, group))
        .or_else(|| nvme::completed(state, group))
}

/// Gateways are told of a volume once it is confirmed. Its fences are taken from the reports in the
/// same step, so that no gateway is given a host that the nodes know to be detached.
fn confirm_volumes(state: &State, group: &Group) -> Option<Group> {
    let confirmed = volumes::confirm_pending(state, group)?;
    Some(fences::follow(state, &confirmed).unwrap_or(confirmed))
}

/// Cleans up a group whose creation an earlier leader left unfinished. The group is deleted only if
/// all its nodes are reporting and their newest layout is the catalog's. Otherwise the catalog may
/// be stale and the group may hold data, so its record is at most dropped, with no tombstone.
fn clean_up_abandoned(state: &State, group: &Group) -> Option<Edit> {
    let newest = state.reports.all_copies(group.id).map(|(_, copy)| copy.layout_revision).max();
    let all_heard =
        group.placements.iter().all(|placement| state.reports.hears(placement.node, state.now));
    if all_heard && newest == Some(group.revision) {
        return Some(group.tombstone().into());
    }
    (all_heard || newest > Some(group.revision)).then_some(Edit::Remove(Key::Group(group.id)))
}

/// Stops disregarding the groups of which a node has reported a volume.
fn turned_up(state: &State) -> impl Iterator<Item = Edit> {
    let is_held = |id: &&GroupId| state.reports.all_copies(**id).any(|it| !it.1.volumes.is_empty());
    state.disregarded.keys().filter(is_held).map(|id| Edit::Remove(Key::Group(*id)))
}

/// Saves the node removals and re-additions that other processes know of and the catalog has lost.
fn removals(state: &State) -> impl Iterator<Item = Edit> {
    state.removals.iter().filter_map(|(id, removal)| {
        let node = state.fleet.get(id).filter(|node| node.removal() < Some(removal))?;
        Some(Edit::Put(Record::Node(node.clone().with_removal(removal))))
    })
}

/// A cut changes the counts of every busy group several times a second, and etcd keeps each version
/// until it compacts. So a change to nothing but counts that are not zero is saved only once this
/// period has passed for each whole batch of groups that have changed.
const COUNTS_PERIOD: Duration = Duration::from_millis(200);
const COUNTS_BATCH: usize = 100;

/// The last known states that differ from the catalog's.
pub(crate) fn unsaved_last_known(state: &State) -> impl Iterator<Item = (&GroupId, &LastKnown)> {
    let saved = &state.saved_last_known_states;
    state.last_known_states.iter().filter(|(group, it)| saved.get(*group) != Some(it))
}

fn last_known_states(state: &State) -> impl Iterator<Item = Edit> {
    let (unsaved, saved) =
        (Vec::from_iter(unsaved_last_known(state)), &state.saved_last_known_states);
    let period = COUNTS_PERIOD.mul_f64((unsaved.len() / COUNTS_BATCH) as f64);
    let changed = unsaved.into_iter().filter(move |(group, last_known)| {
        let is_recent =
            state.last_known_saved_at.get(*group).is_some_and(|at| state.now < *at + period);
        !(is_recent
            && saved.get(*group).is_some_and(|saved| last_known.only_counts_more_than(saved)))
    });
    let gone = saved.keys().filter(|group| state.wanted.get(**group).is_none());
    changed
        .map(|(group, last_known)| Edit::Put(Record::LastKnown(*group, last_known.clone())))
        .chain(gone.map(|group| Edit::Remove(Key::LastKnown(*group))))
}

#[cfg(test)]
mod tests {
    use twinsite_api::admin::GroupOptions;
    use twinsite_protocol::types::config::Config;
    use twinsite_protocol::types::ids::{NodeId, ShardIndex, Site};
    use twinsite_protocol::types::layout::Placement;

    use super::*;

    #[test]
    fn the_counts_of_a_long_cut_are_saved_at_a_bounded_rate() {
        let (mut state, groups) = (State::new(Vec::new(), Vec::new()), 1000);
        let place = |site: Site| Placement {
            shard: ShardIndex(0),
            site,
            node: NodeId(site.index() as u64),
        };
        for number in 0..groups {
            let (name, placements) = (format!("g{number}"), Site::BOTH.map(place).to_vec());
            let group =
                Group::new(name.parse().unwrap(), Site::A, GroupOptions::default(), placements);
            state
                .last_known_states
                .insert(group.id, LastKnown::new(&Config::first(&group.layout())));
            state.apply(group.into());
        }
        let save = |state: &mut State| {
            state.now += Duration::from_millis(200);
            let edits = Vec::from_iter(last_known_states(state));
            edits.into_iter().map(|edit| state.apply(edit)).count()
        };
        let write_and_save = |state: &mut State| {
            state.last_known_states.values_mut().for_each(|it| it.at_risk.writes += 1);
            save(state)
        };
        assert_eq!(save(&mut state), groups);
        assert_eq!(write_and_save(&mut state), groups, "the first write at risk is saved at once");
        let in_ten_seconds: usize = (0..50).map(|_| write_and_save(&mut state)).sum();
        assert!(in_ten_seconds <= 5000, "{in_ten_seconds} records were saved");

        write_and_save(&mut state);
        (0..10).for_each(|_| _ = save(&mut state));
        assert_eq!(unsaved_last_known(&state).count(), 0);
    }
}
