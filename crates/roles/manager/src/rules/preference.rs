//! Moves the preference of `--prefer auto` groups to the site that writes them.

use twinsite_api::admin::GroupState;
use twinsite_protocol::types::ids::Peer;

use super::health::GroupHealth;
use super::{fences, revisions};
use crate::catalog::Group;
use crate::state::State;

/// Forgets who has written the groups that are not in sync. A write counts for the site of the node
/// that takes it, which is not its host's site while gateways forward. And a silent node may be taking
/// writes unseen.
pub(crate) fn review_writers(state: &mut State) {
    let is_in_sync = |group| GroupHealth::of(state, group).state() == GroupState::InSync;
    // Most groups are written where they should be, and are spared the question.
    let is_sure = |group| state.writers.are_at_home(group) || is_in_sync(group);
    let unsure = state.writers.groups().filter(|id| !state.wanted.get(*id).is_some_and(is_sure));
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
        .filter(|group| {
            group.prefer_auto && (state.writers.are_elsewhere(group) || has_migrated(state, group))
        })
        .filter(can_move)
        .map(|group| Group { prefer: group.prefer.other(), ..revisions::raised(group) })
        .collect()
}

/// Whether the writes have left the preferred site, and so have all those who hold a volume. Then no
/// guest is left there for a minute's wait to protect.
fn has_migrated(state: &State, group: &Group) -> bool {
    if !state.writers.have_moved_away(group) {
        return false;
    }
    let statuses = fences::statuses(state, group);
    let holders = statuses.values().flat_map(|it| &it.seats).filter_map(|it| it.holder.as_ref());
    let clients = holders.filter(|it| it.is_connected).filter_map(|it| it.client.as_ref());
    let mut sites = clients.map(|it| state.site_of(Peer::Gateway(it.gateway).process())).peekable();
    sites.peek().is_some() && sites.all(|site| site == Some(group.prefer.other()))
}
