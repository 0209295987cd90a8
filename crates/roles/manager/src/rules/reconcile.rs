//! Derives the catalog edits that follow from the reports.
//!
//! Commands only record what is wanted. Every later step, such as marking a group as founded or a
//! volume as committed, is taken here. So it is taken even if the command timed out or the manager
//! restarted meanwhile.

use super::{fences, relocation, revisions, volumes};
use crate::catalog::{Edit, Group, Key, Record};
use crate::state::State;

pub(crate) fn edits(state: &State) -> Vec<Edit> {
    let groups = state.wanted.groups().filter_map(|group| advance(state, group)).map(Edit::from);
    let abandoned = state.wanted.abandoned().filter_map(|group| clean_up_abandoned(state, group));
    groups
        .chain(abandoned)
        .chain(removals(state))
        .chain(last_known_states(state))
        .chain(state.history.edits())
        .collect()
}

/// Returns the group's next record, if the reports call for one.
fn advance(state: &State, group: &Group) -> Option<Group> {
    if !group.founded {
        let configured = state.reports.copies(group).filter(|copy| copy.status.config.is_some());
        let is_founded = configured.count() == group.placements.len();
        return is_founded.then(|| Group { founded: true, ..revisions::raised(group) });
    }
    if let Some(refreshed) = revisions::refreshed(state, group) {
        return Some(confirm_volumes(state, &refreshed).unwrap_or(refreshed));
    }
    let followed = state.config(group.id).and_then(|config| relocation::follow(group, config));
    (followed.filter(|_| revisions::is_current(state, group)))
        .or_else(|| confirm_volumes(state, group))
        .or_else(|| fences::follow(state, group))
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

/// Saves the node removals and re-additions that a witness knows of and the catalog has lost.
fn removals(state: &State) -> impl Iterator<Item = Edit> {
    state.removals.iter().filter_map(|(id, removal)| {
        let node = state.fleet.get(id).filter(|node| node.removal() < Some(removal))?;
        Some(Edit::Put(Record::Node(node.clone().with_removal(removal))))
    })
}

fn last_known_states(state: &State) -> impl Iterator<Item = Edit> {
    let (current, saved) = (&state.last_known_states, &state.saved_last_known_states);
    let changed =
        current.iter().filter(|(group, last_known)| saved.get(*group) != Some(last_known));
    let gone = saved.keys().filter(|group| state.wanted.get(**group).is_none());
    changed
        .map(|(group, last_known)| Edit::Put(Record::LastKnown(*group, last_known.clone())))
        .chain(gone.map(|group| Edit::Remove(Key::LastKnown(*group))))
}
