//! What the catalog should record, given what has been reported.
//!
//! Commands only write down what is wanted. Everything that follows from a report happens here, so
//! it happens even if the command timed out or the manager restarted meanwhile.

use std::collections::HashMap;

use twinsite_protocol::ids::VolumeId;
use twinsite_protocol::status::{CopyState, CopyStatus};

use super::seating;
use crate::catalog::{Edit, Group, Key, Record, Volume};
use crate::state::State;

pub(crate) fn edits(state: &State) -> Vec<Edit> {
    let groups = state.wanted.groups().filter_map(|group| advance(state, group)).map(Edit::from);
    let abandoned = state.wanted.abandoned().filter_map(|group| clear_up(state, group));
    groups.chain(abandoned).chain(memories(state)).chain(state.history.edits()).collect()
}

fn advance(state: &State, group: &Group) -> Option<Group> {
    let copies: Vec<_> = state.reports.copies(group).map(|copy| copy.status).collect();
    if group.founded {
        // In one step, so that old seats are never given a new revision.
        let outranking = outrank(state, group);
        let follow = |config| seating::follow(outranking.as_ref().unwrap_or(group), config);
        (state.config(group.id).and_then(follow))
            .or(outranking)
            .or_else(|| settle_volumes(group, &copies))
    } else {
        let configured = copies.iter().filter(|copy| copy.config.is_some()).count();
        (configured == group.seats.len()).then(|| Group { founded: true, ..group.revised() })
    }
}

/// Nodes ignore layouts older than the one they have, as those of a restored catalog may be.
fn outrank(state: &State, group: &Group) -> Option<Group> {
    let reported =
        state.reports.all_copies(group.id).map(|(_, copy)| copy.layout_revision).max()?;
    (reported > group.revision).then(|| Group { revision: reported, ..group.clone() }.revised())
}

/// Notes the creations, growths and deletions that a serving copy shows to be committed.
fn settle_volumes(group: &Group, copies: &[&CopyStatus]) -> Option<Group> {
    if !group.volumes.iter().any(Volume::is_pending) {
        return None;
    }
    let mut settled = group.clone();
    for copy in copies.iter().filter(|copy| copy.state == CopyState::Serving) {
        let table: HashMap<VolumeId, u64> = copy.volumes.iter().copied().collect();
        let in_shard = |volume: &Volume| volume.spec.shard == copy.seat.shard;
        let deleted = settled.volumes.extract_if(.., |volume| {
            in_shard(volume)
                && volume.deleted_in.is_some_and(|revision| copy.layout_revision >= revision)
                && !table.contains_key(&volume.spec.id)
        });
        settled.deleted_volumes.extend(deleted.map(|volume| (volume.spec.id, volume.name)));
        for volume in settled.volumes.iter_mut().filter(|volume| in_shard(volume)) {
            let Some(&size) = table.get(&volume.spec.id) else { continue };
            volume.committed = volume.committed.max(Some(size));
            // The shard may have grown it under a catalog that has since been lost.
            volume.spec.size = volume.spec.size.max(size);
        }
    }
    (settled != *group).then_some(settled)
}

/// A group that the catalog shows as half founded is deleted only once all its nodes bear that
/// out. If any has a later layout then the catalog is old, and the group may hold data.
fn clear_up(state: &State, group: &Group) -> Option<Edit> {
    let mut copies = state.reports.copies(group);
    if copies.any(|copy| copy.status.layout_revision > group.revision) {
        return Some(Edit::Remove(Key::Group(group.id)));
    }
    let all_heard = group.seats.iter().all(|seat| state.reports.hears(seat.node, state.now));
    all_heard.then(|| group.tombstone().into())
}

fn memories(state: &State) -> impl Iterator<Item = Edit> {
    let (current, saved) = (&state.memories, &state.saved_memories);
    let changed = current.iter().filter(|(group, memory)| saved.get(*group) != Some(memory));
    let gone = saved.keys().filter(|group| state.wanted.get(**group).is_none());
    changed
        .map(|(group, memory)| Edit::Put(Record::Memory(*group, memory.clone())))
        .chain(gone.map(|group| Edit::Remove(Key::Memory(*group))))
}
