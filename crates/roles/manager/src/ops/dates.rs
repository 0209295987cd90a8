//! Pauses a group's writes for a moment, and learns where its logs end. A rollback that names those dates
//! undoes no later write, however late it is carried out.

use std::time::Duration;

use twinsite_api::Name;
use twinsite_protocol::types::ids::{GroupId, ShardIndex};
use twinsite_protocol::types::snapshot::{LogDate, PauseId, RollbackOrder};
use twinsite_protocol::types::status::ReplicaStatus;
use twinsite_protocol::types::version::Version;

use super::{await_service, reason};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::revisions;
use crate::state::State;

/// It is longer than a pause, so that hosts can write between two.
const REPORT_TIME: Duration = Duration::from_secs(3);
const PAUSES_MAX: usize = 3;

/// Returns the name of the dates. There are none until version 20 is in force.
pub(super) async fn take(manager: &Manager, name: &Name) -> Result<Option<Name>, Error> {
    if manager.state().versions.in_force.get() < Version::TAGGED {
        return Ok(None);
    }
    for _ in 0..PAUSES_MAX {
        await_service(manager, name).await?;
        manager.command().map_or(Ok(()), |it| it.check(manager.now()))?;
        let (of, pause) = (name.clone(), PauseId(rand::random()));
        let plan = move |state: &State| {
            let mut group = revisions::next(state, state.wanted.founded_group(&of)?)?;
            group.pause = Some(pause);
            let (id, shards) = (group.id, Vec::from_iter(group.shards()));
            Ok((vec![group.into()], (id, shards)))
        };
        // A pause changes nothing, so the command has not begun by it.
        let (id, shards) = manager.acting_for(None).edit(plan).await?;
        let all = |state: &State| {
            let date =
                |shard: &_| sequencer(state, id, *shard)?.date.filter(|it| it.pause == pause);
            shards.iter().map(date).collect()
        };
        if let Some(dates) = manager.wait_until(REPORT_TIME, all).await {
            manager.state().dates.insert(id, dates);
            return Ok(Some(name_of(pause)));
        }
    }
    Err(Error::NotRolledBack { group: name.clone(), reason: reason(manager, name) })
}

/// Only a group's latest dates are kept.
pub(super) fn find(state: &State, group: GroupId, name: &Name) -> Option<Vec<LogDate>> {
    state.dates.get(&group).filter(|all| all.iter().any(|it| name_of(it.pause) == *name)).cloned()
}

/// Whether some shard is known to be past its date, without having begun the rollback.
pub(super) fn have_passed(state: &State, group: GroupId, order: &RollbackOrder) -> bool {
    order.shards.iter().filter_map(|shard| sequencer(state, group, *shard)).any(|copy| {
        !order.admits(copy.date)
            && !copy.is_rolling_back
            && copy.snapshots.iter().all(|mark| mark.order != order.keeps)
    })
}

fn sequencer(state: &State, group: GroupId, shard: ShardIndex) -> Option<&ReplicaStatus> {
    Some(state.reports.copy_at(state.config(group)?.sequencer(shard)?, group)?.status)
}

fn name_of(PauseId(id): PauseId) -> Name {
    format!("{id:016x}").parse().expect("the name is valid")
}
