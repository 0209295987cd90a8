//! Says which copies planned work may leave a group to.

use twinsite_protocol::types::ids::{NodeId, Peer};
use twinsite_protocol::types::layout::Placement;

use super::health::GroupHealth;
use crate::catalog::Group;
use crate::state::State;

/// A copy on a full or failing disk stays in sync for as long as its group is idle.
#[derive(PartialEq, PartialOrd)]
enum Fitness {
    Stalled,
    Slow,
    Full,
    Sound,
}

/// The copies that are in sync, and as fit as any other of their shard.
pub(crate) fn able_copies<'a>(
    state: &'a State,
    group: &'a Group,
    health: &'a GroupHealth,
) -> impl Iterator<Item = &'a Placement> {
    let current = || group.holders().filter(|it| health.is_in_sync(**it));
    current().filter(move |copy| {
        let own = fitness(state, group, copy.node);
        current().all(|it| it.shard != copy.shard || fitness(state, group, it.node) <= own)
    })
}

fn fitness(state: &State, group: &Group, lane: NodeId) -> Fitness {
    let lags = state.reports.copy_at(lane, group.id).is_some_and(|it| it.status.slowness.is_some());
    let disk = state.reports.disk(lane.disk());
    if state.metrics.of(Peer::Node(lane.disk())).is_some_and(|it| it.latest.disk_stalled) {
        Fitness::Stalled
    } else if lags || disk.is_some_and(|it| it.is_slow) {
        Fitness::Slow
    } else if disk.is_some_and(|it| it.refuses_writes) {
        Fitness::Full
    } else {
        Fitness::Sound
    }
}
