//! Decides whether the deployment can do without one node's disk.

use twinsite_api::Name;
use twinsite_protocol::types::ids::NodeId;

use super::health::GroupHealth;
use super::{diverged, unlisted};
use crate::catalog::Group;
use crate::error::Error;
use crate::state::{Moment, State};

/// Fails if the node may hold data that no other node does, by the reports that were gathered after
/// `moment`. A shard that does not serve elsewhere may need even an old copy, for a promotion.
pub(crate) fn require_spare(
    state: &State,
    id: NodeId,
    node: &Name,
    moment: Moment,
) -> Result<(), Error> {
    let check = |group: &Group, health: GroupHealth| {
        if state.reports.unsaved(group.id).any(|(at, _)| at.disk() == id) {
            let (node, group) = (node.to_string(), group.name.clone());
            return Err(Error::NodeKeepsUnsaved { node, group });
        }
        if state.reports.diverged(group).any(|(at, kept)| at.disk() == id && !kept.sets.is_empty())
            || diverged::unheard_keepers(state, group).any(|keeper| keeper.disk() == id)
        {
            return Err(Error::NodeKeepsDiverged { node: node.clone(), group: group.name.clone() });
        }
        // A replaced copy counts too, since only a member's report says that no block is lost.
        let mut own = state.reports.copies_on_disk(id, group.id);
        // An old record may not show an unreported copy, so that could be of any shard.
        let may_have_any = state.may_have_unreported_copy(id, group.id);
        if !health.does_without(id)
            || !own.all(|it| health.is_in_sync_without(&it.placement))
            || may_have_any && !health.has_every_shard_in_sync()
        {
            return Err(Error::NodeMayHaveOnlyCopy {
                node: node.clone(),
                group: group.name.clone(),
            });
        }
        // A copy that is absent or has been replaced may have the blocks that the members have lost.
        let reported = state.reports.all_copies(group.id).map(|(_, copy)| &copy.placement);
        let mut copies = group.holders().chain(reported).filter(|copy| copy.node.disk() == id);
        // Only the node itself reports a copy that has been replaced.
        let may_hold_any = may_have_any && {
            let latest = GroupHealth::of(state, group);
            group.shards().any(|shard| latest.has_lost_blocks(shard))
        };
        if copies.any(|copy| health.has_lost_blocks(copy.shard)) || may_hold_any {
            return Err(Error::NodeMayHaveLostBlocks {
                node: node.clone(),
                group: group.name.clone(),
            });
        }
        Ok(())
    };
    for group in state.wanted.groups().filter(|group| group.founded) {
        check(group, GroupHealth::gathered_after(state, group, moment))?;
    }
    unlisted::groups(state).iter().try_for_each(|it| check(&it.group, it.health(state, moment)))?;
    require_not_left_out(state, id, node)?;
    // Every other record may be old or lost, so only the node itself can say what its disk holds.
    match state.reports.has_heard(id) {
        true => Ok(()),
        false => Err(Error::HoldingsUnknown(node.clone())),
    }
}

/// Fails if the node may have diverged data that it has yet to save.
fn require_not_left_out(state: &State, id: NodeId, node: &Name) -> Result<(), Error> {
    let unlisted = unlisted::groups(state);
    let listed =
        state.wanted.groups().filter_map(|it| Some((it, state.last_known_states.get(&it.id)?)));
    let mut groups = listed.chain(unlisted.iter().map(|it| (&it.group, &it.last_known)));
    let found = groups.find(|(group, known)| diverged::is_left_out(state, group.id, known, id));
    match found.map(|(group, _)| group) {
        Some(group) => Err(Error::NodeWasLeftOut { node: node.clone(), group: group.name.clone() }),
        None => Ok(()),
    }
}
