//! Takes, lists, locks and deletes snapshots.

use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::{CreateSnapshot, SnapshotView};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::snapshot::SnapshotOrder;
use twinsite_protocol::types::time::WallTime;

use super::volumes::await_gateways;
use super::{await_service, reason, record};
use crate::catalog::{Edit, Group, LOCK_MAX, Phase, Snapshot};
use crate::clock;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::places::{Places, Taker};
use crate::rules::{erasure, revisions, snapshots, unlisted};
use crate::state::State;

/// Once one shard has taken a snapshot, the others have this long to report it. One whose hold has run
/// out never will, so the snapshot is then ordered anew.
const STRAGGLERS: Duration = Duration::from_secs(2);

pub(crate) fn list(state: &State, group: Option<&Name>) -> Result<Vec<SnapshotView>, Error> {
    let groups = state.wanted.one_or_all(group)?;
    Ok(groups.into_iter().flat_map(|group| snapshots::views(state, group)).collect())
}

pub(crate) async fn create(
    manager: Manager,
    group: Name,
    CreateSnapshot { name, locked_until }: CreateSnapshot,
) -> Result<SnapshotView, Error> {
    let lock = locked_until.as_deref().map(parse_lock).transpose()?;
    check_new(manager.state().wanted.founded_group(&group)?, &name)?;
    let _fast_reports = manager.request_fast_reports();
    await_service(&manager, &group).await?;
    let deadline = manager.now() + manager.command_timeout();
    let left = || deadline.saturating_sub(manager.now());
    let (id, order) = loop {
        let has_turn = |state: &State| {
            state.wanted.find(&group).and_then(Group::ordered_snapshot).is_none().then_some(())
        };
        manager.wait_until(left(), has_turn).await;
        let (of, planned, caller) = (group.clone(), name.clone(), manager.clone());
        let plan = move |state: &State| order(state, &of, planned, lock, caller.callers_date());
        match manager.edit(plan).await {
            Ok((id, order)) if settle(&manager, id, order, left()).await? => break (id, order),
            Ok(_) if left().is_zero() => {
                return Err(Error::SnapshotNotTaken { reason: reason(&manager, &group), group });
            }
            Err(Error::SnapshotUnderWay { .. } | Error::RollbackUnderWay(_))
                if !left().is_zero() => {}
            Err(error) => return Err(error),
            Ok(_) => {}
        }
    };
    let locked =
        lock.map_or(String::new(), |it| format!(", and locked until {}", clock::rfc3339(it)));
    record(&manager, Some(&group), format!("snapshot {name} taken{locked}"));
    if lock.is_some() {
        await_lock(&manager, &group, id, order).await?;
    }
    await_gateways(&manager).await;
    view(&manager.state(), group, name)
}

pub(super) fn check_new(group: &Group, name: &Name) -> Result<(), Error> {
    crate::rules::names::require_not_reserved(name, "found", 16)?;
    if group.kept_snapshots().any(|snapshot| snapshot.name == *name) {
        Err(Error::SnapshotExists { group: group.name.clone(), snapshot: name.clone() })
    } else if group.live_volumes().all(|volume| volume.is_being_deleted()) {
        Err(Error::NothingToSnapshot(group.name.clone()))
    } else {
        Ok(())
    }
}

type Planned<T> = Result<(Vec<Edit>, T), Error>;

fn order(
    state: &State,
    group: &Name,
    name: Name,
    lock: Option<WallTime>,
    callers_date: Option<WallTime>,
) -> Planned<(GroupId, SnapshotOrder)> {
    let mut group = revisions::next(state, state.wanted.founded_group(group)?)?;
    let id = group.id;
    let taker = if CreateSnapshot::is_of_backup(&name) { Taker::Backup } else { Taker::Operator };
    let snapshot = add_order(state, &mut group, name, taker)?;
    if let Some(until) = lock {
        snapshot.lock_until(until, state.start_of_lock(callers_date)?);
    }
    let order = snapshot.order;
    Ok((vec![group.into()], (id, order)))
}

/// The group's revision must have been raised.
pub(super) fn add_order<'a>(
    state: &State,
    group: &'a mut Group,
    name: Name,
    taker: Taker,
) -> Result<&'a mut Snapshot, Error> {
    check_new(group, &name)?;
    Places::of(state, group).require_one(taker, &group.name)?;
    if group.rollback_under_way().is_some() {
        return Err(Error::RollbackUnderWay(group.name.clone()));
    }
    if let Some(other) = group.ordered_snapshot() {
        return Err(Error::SnapshotUnderWay {
            snapshot: other.name.clone(),
            group: group.name.clone(),
        });
    }
    // The layout tells the shards which of them take part, and it leaves such volumes out.
    if group.volumes.iter().any(|volume| volume.unconfirmed) {
        return Err(Error::MembersUnheard(group.name.clone()));
    }
    if !unlisted::volumes(state, group).is_empty() {
        return Err(Error::UnlistedVolumes(group.name.clone()));
    }
    let shards = group.layout().volumes.iter().map(|volume| volume.shard).collect();
    let snapshot = Snapshot::new(name, SnapshotOrder(rand::random()), group.revision, shards);
    let is_unordered = crate::rules::health::GroupHealth::of(state, group).is_held_for_order();
    let timeline = state.config(group.id).map(|config| config.id.timeline);
    group.snapshots.push(Snapshot {
        ordered_at: clock::wall_time(),
        timeline,
        is_unordered,
        ..snapshot
    });
    Ok(group.snapshots.last_mut().expect("it has just been added"))
}

pub(super) fn find(
    state: &State,
    id: GroupId,
    order: SnapshotOrder,
) -> Option<(&Group, &Snapshot)> {
    let group = state.wanted.get(id)?;
    Some((group, group.snapshots.iter().find(|snapshot| snapshot.order == order)?))
}

/// Waits for an order to be carried out, or else withdraws it. Returns whether it has been.
async fn settle(
    manager: &Manager,
    id: GroupId,
    order: SnapshotOrder,
    patience: Duration,
) -> Result<bool, Error> {
    let mut first_seen = None;
    let has_ended = |state: &State| {
        let Some((group, snapshot)) = find(state, id, order) else { return Some(()) };
        if snapshots::first_mark(state, group, snapshot).is_some() {
            first_seen.get_or_insert(state.now);
        }
        let is_partial = first_seen.is_some_and(|at| state.now - at > STRAGGLERS);
        (snapshot.phase != Phase::Ordered || is_partial).then_some(())
    };
    manager.wait_until(patience, has_ended).await;
    let withdraw = move |state: &State| match find(state, id, order) {
        Some((group, Snapshot { phase: Phase::Ordered, .. })) => {
            let mut group = revisions::next(state, group)?;
            group.delete_snapshot(order);
            Ok((vec![group.into()], false))
        }
        found => Ok((Vec::new(), found.is_some_and(|(_, it)| it.mark().is_some()))),
    };
    manager.edit(withdraw).await
}

pub(crate) async fn delete(manager: Manager, group: Name, name: Name) -> Result<(), Error> {
    let delete = |state: &State, group: &mut Group, at: usize| {
        erasure::require_deletable(state, group, &group.snapshots[at])?;
        let order = group.snapshots[at].order;
        group.assume_restore(None, |it| it.order == order);
        group.delete_snapshot(order);
        Ok(())
    };
    let _fast_reports = manager.request_fast_reports();
    let (id, order) = change(&manager, &group, &name, delete).await?;
    record(&manager, Some(&group), format!("snapshot {name} deleted"));
    // A shard that is late deletes it when it next serves, and no gateway opens it meanwhile.
    let is_gone = |state: &State| {
        find(state, id, order)
            .is_none_or(|(group, it)| !snapshots::is_served(state, group, it))
            .then_some(())
    };
    manager.wait_until(manager.command_timeout(), is_gone).await;
    await_gateways(&manager).await;
    Ok(())
}

/// Locks a snapshot, or makes its lock last longer.
pub(crate) async fn lock(
    manager: Manager,
    group: Name,
    name: Name,
    until: String,
) -> Result<SnapshotView, Error> {
    let (until, caller) = (parse_lock(&until)?, manager.clone());
    let extend = move |state: &State, group: &mut Group, at: usize| {
        let lock = group.snapshots[at].lock_end(group);
        let snapshot = &mut group.snapshots[at];
        let (of, name) = (group.name.clone(), snapshot.name.clone());
        match lock.map(|end| end.wall) {
            _ if snapshot.mark().is_none() => {
                Err(Error::SnapshotUnderWay { group: of, snapshot: name })
            }
            Some(later) if later > until => Err(Error::SnapshotLocked {
                group: of,
                snapshot: name,
                until: clock::rfc3339(later),
            }),
            _ => {
                snapshot.lock_ends = lock.map(|end| end.counted);
                snapshot.lock_until(until, state.start_of_lock(caller.callers_date())?);
                Ok(())
            }
        }
    };
    let _fast_reports = manager.request_fast_reports();
    let (id, order) = change(&manager, &group, &name, extend).await?;
    record(
        &manager,
        Some(&group),
        format!("snapshot {name} locked until {}", clock::rfc3339(until)),
    );
    await_lock(&manager, &group, id, order).await?;
    view(&manager.state(), group, name)
}

fn parse_lock(until: &str) -> Result<WallTime, Error> {
    let time = humantime::parse_rfc3339_weak(until).map(clock::wall_time_of);
    let now = clock::wall_time();
    time.ok().filter(|it| (now..clock::after(now, LOCK_MAX)).contains(it)).ok_or_else(|| {
        Error::Malformed(format!(
            "a lock cannot end at {until:?}: give a time in the next ten years, as YYYY-MM-DDThh:mm:ssZ"
        ))
    })
}

async fn await_lock(
    manager: &Manager,
    group: &Name,
    id: GroupId,
    order: SnapshotOrder,
) -> Result<(), Error> {
    let is_logged = |state: &State| {
        let (group, snapshot) = find(state, id, order)?;
        snapshots::is_lock_logged(state, group, snapshot).then_some(())
    };
    let logged = manager.wait_until(manager.command_timeout(), is_logged).await;
    logged.ok_or_else(|| Error::LockUncommitted {
        reason: reason(manager, group),
        group: group.clone(),
    })
}

/// Calls `edit` with the group's next revision and the snapshot's place in it, and commits that.
async fn change(
    manager: &Manager,
    group: &Name,
    name: &Name,
    edit: impl Fn(&State, &mut Group, usize) -> Result<(), Error> + Send + 'static,
) -> Result<(GroupId, SnapshotOrder), Error> {
    await_service(manager, group).await?;
    let (group, snapshot) = (group.clone(), name.clone());
    let plan = move |state: &State| {
        let mut next = revisions::next_for_erasing(state, state.wanted.founded_group(&group)?)?;
        let at = next.snapshots.iter().position(|it| it.name == snapshot && !it.is_deleted());
        let at = at.ok_or(Error::NoSuchSnapshot { group, snapshot })?;
        edit(state, &mut next, at)?;
        let changed = (next.id, next.snapshots[at].order);
        Ok((vec![next.into()], changed))
    };
    manager.edit(plan).await
}

fn view(state: &State, group: Name, name: Name) -> Result<SnapshotView, Error> {
    let view = list(state, Some(&group))?.into_iter().find(|it| it.name == name);
    view.ok_or(Error::NoSuchSnapshot { group, snapshot: name })
}
