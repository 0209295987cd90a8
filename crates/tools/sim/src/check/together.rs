//! A disk's lanes leave, return and are trusted together.

use std::time::Duration;

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};
use twinsite_protocol::types::time::LEASE;

use super::{Verdict, require};
use crate::agenda::{Time, ms};
use crate::evidence::Evidence;
use crate::world::World;

/// The longest that a sound network holds a message up.
const REPORT_DELAY: Duration = ms(200);

/// Only a promotion may part the lanes of a disk, unless one of them has lost writes or was moved alone.
pub(crate) fn on_succession(
    evidence: &Evidence,
    group: GroupId,
    new: &Config,
    now: Time,
) -> Verdict {
    let (scenario, old) = (&evidence.scenario, evidence.membership(group).newest());
    if new.id.timeline != old.id.timeline || (scenario.moves && scenario.lone_lanes.is_some()) {
        return Ok(());
    }
    // The witness has proposed before it could hear that the omission had ended.
    let proposed = evidence.configs_proposed.get(&(group, new.id));
    let was_unheard = |ended: &Time| {
        now < *ended + LEASE && proposed.is_some_and(|at| *at < *ended + REPORT_DELAY)
    };
    for member in &new.members {
        let lanes = || scenario.topology.lanes_of(member.node);
        let shard = |lane| evidence.placement(group, lane).shard;
        let is_parted = |config: &Config| {
            let held = || lanes().filter(|it| config.has(*it)).map(shard);
            held().count() > 0 && !lanes().all(|lane| held().any(|it| it == shard(lane)))
        };
        let is_behind = |lane| {
            evidence.harmed.contains(&(lane, group))
                || evidence.omitted.contains_key(&(lane, group))
                || evidence.omitted_until.get(&(lane, group)).is_some_and(was_unheard)
        };
        require!(
            !is_parted(new) || is_parted(old) || lanes().any(is_behind),
            "P4 a disk's lanes were parted",
            "{group:?} {:?} after {:?}",
            new.members,
            old.members
        );
    }
    Ok(())
}

/// A disk that alone has a group serves none of it while one of its lanes lacks an acknowledged write.
pub(crate) fn on_copy(world: &mut World, evidence: &Evidence, copy: &ReplicaStatus) -> Verdict {
    let (group, node) = (copy.group, copy.placement.node);
    let config = evidence.membership(group).newest();
    let members = || config.members.iter().map(|it| it.node);
    let is_alone =
        copy.config.as_ref() == Some(config) && members().all(|it| it.shares_disk_with(node));
    if copy.state != ReplicaState::Serving || !is_alone {
        return Ok(());
    }
    let mut is_short = |lane: NodeId| {
        evidence.harmed.contains(&(lane, group))
            && evidence.image(world, group, lane).gap(&evidence.history, world.now).is_some()
    };
    for member in &config.members {
        require!(
            !config.members_of(member.shard).all(|it| is_short(it.node)),
            "P9 a lane serves beside one that has lost writes",
            "{group:?} {:?} beside {member:?}",
            copy.placement
        );
    }
    Ok(())
}
