//! Says which copies planned work may leave a group to.

use twinsite_api::sync::DiskUse;
use twinsite_protocol::types::ids::{NodeId, Peer};
use twinsite_protocol::types::layout::Placement;

use super::health::GroupHealth;
use crate::catalog::Group;
use crate::state::State;

/// The copies that are in sync, and could take the group's writes by themselves. How the others fare
/// makes no difference.
pub(crate) fn able_copies<'a>(
    state: &'a State,
    group: &'a Group,
    health: &'a GroupHealth,
) -> impl Iterator<Item = &'a Placement> {
    group.holders().filter(|it| health.is_in_sync(**it) && is_sound(state, group, it.node))
}

/// A copy on a full or failing disk stays in sync for as long as its group is idle. Until then, a disk
/// that hangs or fails shows only as slow. One with nothing free still takes writes, but only a last few.
fn is_sound(state: &State, group: &Group, lane: NodeId) -> bool {
    let lags = state.reports.copy_at(lane, group.id).is_some_and(|it| it.status.slowness.is_some());
    let metrics = state.metrics.of(Peer::Node(lane.disk()));
    let is_unfit = |it: DiskUse| it.is_slow || it.refuses_writes || it.free_bytes == 0;
    !lags
        && metrics.is_none_or(|it| !it.latest.disk_stalled)
        && !state.reports.disk(lane.disk()).is_some_and(is_unfit)
}
