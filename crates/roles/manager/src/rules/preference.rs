//! Moves the preference of `--prefer auto` groups to the site that writes them.

use twinsite_api::admin::GroupState;

use super::health::GroupHealth;
use super::revisions;
use crate::catalog::Group;
use crate::state::State;

/// Forgets who has written the groups that are not in sync. A write counts for the site of the node
/// that takes it, which is not its host's site while gateways forward. And a silent node may be taking
/// writes unseen.
pub(crate) fn review_writers(state: &mut State) {
    let is_in_sync = |group| GroupHealth::of(state, group).state() == GroupState::InSync;
    let unsure = state.writers.groups().filter(|id| !state.wanted.get(*id).is_some_and(is_in_sync));
    Vec::from_iter(unsure).into_iter().for_each(|id| state.writers.forget(id));
    state.writers.forget_silent(state.now);
}

/// The next revision of each group whose preference should move now.
pub(crate) fn follow_writers(state: &State) -> Vec<Group> {
    let can_move = |group: &&Group| {
        let health = GroupHealth::of(state, group);
        health.is_fully_in_sync()
            && health.witness_is_ready()
            && revisions::is_current(state, group)
    };
    let groups = state.writers.groups().filter_map(|id| state.wanted.get(id));
    groups
        .filter(|group| group.prefer_auto && state.writers.are_elsewhere(group))
        .filter(can_move)
        .map(|group| Group { prefer: group.prefer.other(), ..revisions::raised(group) })
        .collect()
}
