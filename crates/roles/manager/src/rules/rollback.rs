//! Follows a rollback that is under way. The shards decide it, and [`snapshots::follow`] notes its success.

use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::restores::Made;
use twinsite_protocol::types::status::ReplicaState;

use super::{restores, revisions, snapshots};
use crate::catalog::{Group, Phase, Rollback};
use crate::state::State;

/// Returns the group's next record, if the reports call for one.
pub(super) fn follow(state: &State, group: &Group) -> Option<Group> {
    let (Rollback { order, withdrawn_in, is_awaited, .. }, kept) =
        (group.rollback_under_way()?, group.ordered_snapshot()?);
    let config = state.config(group.id).filter(|_| revisions::is_current(state, group))?;
    let mut next = revisions::raised(group);
    if let Some(withdrawn_in) = *withdrawn_in {
        let has_settled = |shard| {
            let copy = config.sequencer(shard).and_then(|it| state.reports.copy_at(it, group.id));
            copy.map(|copy| copy.status).is_some_and(|copy| {
                copy.state == ReplicaState::Serving
                    && copy.layout_revision >= withdrawn_in
                    && !copy.is_rolling_back
            })
        };
        order.shards.iter().copied().all(has_settled).then_some(())?;
        let at = next.snapshots.iter().position(|it| it.order == kept.order)?;
        match snapshots::first_mark(state, group, kept) {
            Some(mark) => next.snapshots[at].phase = Phase::Taken(mark.id),
            // It is not deleted, so that it is found if a promotion should finish the rollback after all.
            None => {
                next.snapshots.remove(at);
                next.last_rollback.as_mut()?.is_given_up = true;
                next.restores.forget(|it| it.made == Made::Rollback { keeps: kept.order });
            }
        }
    } else if !is_awaited
        || snapshots::is_overdue(kept)
        || config.id.timeline != order.config.timeline
    {
        next.withdraw_rollback();
    } else if config.id != order.config {
        next.last_rollback.as_mut()?.order.config = config.id;
    } else {
        return None;
    }
    Some(next)
}

/// Lets the hosts in that a promotion has held, once a rollback has brought its images to one moment.
/// Under `--resume manual` they are also held for their caches, which only the operator can vouch for.
pub(crate) fn end_hold(state: &State, group: &Group) -> Option<Group> {
    let (config, resume) = (state.config(group.id)?, group.resume());
    let is_held = !resume.is_manual() && Site::BOTH.into_iter().any(|it| config.holds(it, resume));
    let order = &group.last_rollback.as_ref().filter(|_| is_held)?.order;
    let snapshot = |wanted| group.snapshots.iter().find(|it| it.order == wanted);
    // A snapshot from after the promotion has the joined images.
    let restores_order = order.config.timeline == config.id.timeline
        && snapshot(order.keeps)?.mark().is_some()
        && !snapshot(order.to.order)?.is_unordered;
    (restores_order && revisions::is_current(state, group))
        .then(|| Group { acknowledged: config.losses, ..revisions::raised(group) })
}

pub(super) fn warnings(state: &State, group: &Group) -> impl Iterator<Item = String> {
    let mut copies = state.reports.copies(group).filter(|copy| copy.is_fresh(state.now));
    let is_closed =
        copies.any(|copy| copy.status.is_rolling_back && copy.status.state != ReplicaState::Out);
    let closed = is_closed.then(|| {
        "a rollback has begun, and the group's volumes refuse requests until all its shards serve and have ended it".into()
    });
    closed.into_iter().chain(restores::warnings(state, group))
}
