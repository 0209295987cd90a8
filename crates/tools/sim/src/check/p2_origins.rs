//! P2: data from before the split, to which a rollback or a clone returned during it, outlives a promotion.
//!
//! The promoted copies must have the clone, or else the image that was restored. P11 checks its contents.

use std::collections::BTreeMap;

use twinsite_protocol::types::config::Timeline;
use twinsite_protocol::types::ids::{GroupId, ShardIndex};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::{Verdict, require};
use crate::agenda::Time;
use crate::coverage::Mark;
use crate::evidence::Evidence;
use crate::world::World;

/// `splits` says when each shard's promoted copies left, if their disks are sound.
pub(crate) fn on_promotion(
    evidence: &mut Evidence,
    (group, timeline): (GroupId, Timeline),
    splits: Option<&BTreeMap<ShardIndex, Time>>,
) {
    let Evidence { snapshots, history, .. } = evidence;
    snapshots.reliances.retain_mut(|it| {
        let address = history.volume(it.of).address;
        let taken = snapshots.ordered[&it.mark.order].taken;
        let is_owed =
            |(split, (taken, _)): (&Time, (Time, _))| taken < *split && *split <= it.since;
        address.group != group
            || it.owed_in.replace(timeline).is_none()
                && splits.and_then(|all| all.get(&address.shard)).zip(taken).is_some_and(is_owed)
    });
}

pub(crate) fn on_copy(world: &mut World, evidence: &Evidence, copy: &ReplicaStatus) -> Verdict {
    let Some(config) = copy.config.as_ref().filter(|_| copy.state == ReplicaState::Serving) else {
        return Ok(());
    };
    let has = |volume| copy.volumes.iter().any(|it| it.0 == volume);
    for it in
        evidence.snapshots.reliances.iter().filter(|it| it.owed_in == Some(config.id.timeline))
    {
        let address = evidence.history.volume(it.of).address;
        if (address.group, address.shard) == (copy.group, copy.placement.shard) {
            world.coverage.count(Mark::new("promotion", "OriginExamined"));
            require!(
                has(it.of) && copy.snapshots.contains(&it.mark)
                    || it.volume != it.of && has(it.volume)
                    || evidence.history.volume(it.volume).deleted,
                "P2 a promotion lost what had been restored",
                "{:?} {it:?}",
                copy.placement
            );
        }
    }
    Ok(())
}
