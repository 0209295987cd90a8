//! Takes, lists and deletes snapshots, and has them give way when a node runs out of space.

use std::collections::BTreeMap;
use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::{EventKind, SnapshotView};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::snapshot::{SNAPSHOTS_MAX, SnapshotOrder};
use twinsite_protocol::types::version::Version;

use super::volumes::await_gateways;
use super::{await_service, reason, record};
use crate::catalog::{Edit, Group, Phase, Snapshot};
use crate::clock;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::{revisions, snapshots, unlisted};
use crate::state::State;

/// Once one shard has taken a snapshot, the others have this long to report it. One whose hold has run
/// out never will, so the snapshot is then ordered anew.
const STRAGGLERS: Duration = Duration::from_secs(2);

/// The pause after a snapshot has given way, in which the nodes begin to free its space and say so.
const GIVING_WAY_PAUSE: Duration = Duration::from_secs(10);
const SPACE_PERIOD: Duration = Duration::from_secs(1);

pub(crate) fn list(state: &State, group: Option<&Name>) -> Result<Vec<SnapshotView>, Error> {
    let groups = match group {
        Some(name) => vec![state.wanted.group(name)?],
        None => state.wanted.groups().filter(|group| !group.snapshots.is_empty()).collect(),
    };
    Ok(groups.into_iter().flat_map(|group| snapshots::views(state, group)).collect())
}

pub(crate) async fn create(
    manager: Manager,
    group: Name,
    name: Name,
) -> Result<SnapshotView, Error> {
    manager.state().versions.require(Version::SNAPSHOTS, "snapshots")?;
    check_new(manager.state().wanted.founded_group(&group)?, &name)?;
    let _fast_reports = manager.request_fast_reports();
    await_service(&manager, &group).await?;
    let deadline = manager.now() + manager.command_timeout();
    let left = || deadline.saturating_sub(manager.now());
    loop {
        let has_turn = |state: &State| {
            state.wanted.find(&group).and_then(Group::ordered_snapshot).is_none().then_some(())
        };
        manager.wait_until(left(), has_turn).await;
        let (of, planned) = (group.clone(), name.clone());
        match manager.edit(move |state| order(state, &of, planned)).await {
            Ok((id, order)) if settle(&manager, id, order, left()).await? => break,
            Ok(_) if left().is_zero() => {
                return Err(Error::SnapshotNotTaken { reason: reason(&manager, &group), group });
            }
            Err(Error::SnapshotUnderWay { .. } | Error::RollbackUnderWay(_))
                if !left().is_zero() => {}
            Err(error) => return Err(error),
            Ok(_) => {}
        }
    }
    record(&manager, Some(&group), format!("snapshot {name} taken"));
    await_gateways(&manager).await;
    let view = list(&manager.state(), Some(&group))?.into_iter().find(|it| it.name == name);
    view.ok_or(Error::NoSuchSnapshot { group, snapshot: name })
}

pub(super) fn check_new(group: &Group, name: &Name) -> Result<(), Error> {
    if group.kept_snapshots().any(|snapshot| snapshot.name == *name) {
        Err(Error::SnapshotExists { group: group.name.clone(), snapshot: name.clone() })
    } else if group.volumes.iter().all(|volume| volume.is_being_deleted()) {
        Err(Error::NothingToSnapshot(group.name.clone()))
    } else if group.kept_snapshots().count() >= SNAPSHOTS_MAX {
        Err(Error::TooManySnapshots(group.name.clone()))
    } else {
        Ok(())
    }
}

type Planned<T> = Result<(Vec<Edit>, T), Error>;

fn order(state: &State, group: &Name, name: Name) -> Planned<(GroupId, SnapshotOrder)> {
    let group = with_order(state, group, name)?;
    let ordered = (group.id, group.ordered_snapshot().expect("it has just been ordered").order);
    Ok((vec![group.into()], ordered))
}

/// Returns the group's next record, which orders a snapshot.
pub(super) fn with_order(state: &State, group: &Name, name: Name) -> Result<Group, Error> {
    let mut group = revisions::next(state, state.wanted.founded_group(group)?)?;
    check_new(&group, &name)?;
    if group.rollback_under_way().is_some() {
        return Err(Error::RollbackUnderWay(group.name));
    }
    if let Some(other) = group.ordered_snapshot() {
        return Err(Error::SnapshotUnderWay { snapshot: other.name.clone(), group: group.name });
    }
    // The layout tells the shards which of them take part, and it leaves such volumes out.
    if group.volumes.iter().any(|volume| volume.unconfirmed) {
        return Err(Error::MembersUnheard(group.name));
    }
    if !unlisted::volumes(state, &group).is_empty() {
        return Err(Error::UnlistedVolumes(group.name));
    }
    let shards = group.layout().volumes.iter().map(|volume| volume.shard).collect();
    let (ordered_at, ordered_in) = (clock::wall_time(), group.revision);
    group.snapshots.push(Snapshot {
        name,
        order: SnapshotOrder(rand::random()),
        before_rollback_to: None,
        is_given_up: false,
        ordered_at,
        ordered_in,
        shards,
        phase: Phase::Ordered,
    });
    Ok(group)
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
    let (of, planned) = (group.clone(), name.clone());
    let plan = move |state: &State| {
        let known = state.wanted.founded_group(&of)?;
        let snapshot = known.kept_snapshots().find(|it| it.name == planned);
        let snapshot = snapshot.ok_or_else(|| Error::NoSuchSnapshot {
            group: of.clone(),
            snapshot: planned.clone(),
        })?;
        snapshots::require_deletable(known, snapshot)?;
        let order = snapshot.order;
        let mut group = revisions::next(state, known)?;
        group.delete_snapshot(order);
        Ok((vec![group.into()], (known.id, order)))
    };
    match plan(&manager.state()) {
        Ok(_) | Err(Error::MembersUnheard(_)) => {}
        Err(error) => return Err(error),
    }
    let _fast_reports = manager.request_fast_reports();
    await_service(&manager, &group).await?;
    let (id, order) = manager.edit(plan).await?;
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

/// Refuses to delete a volume that snapshots have, since they would lose it.
pub(super) fn require_none_of(state: &State, name: &Name) -> Result<(), Error> {
    let (group, volume) = state.wanted.volume(name)?;
    match group.kept_snapshots().filter(|snapshot| snapshot.has(volume)).count() {
        0 => Ok(()),
        count => {
            let how =
                format!("{count} snapshot(s) of group {} have it, and would lose it", group.name);
            Err(Error::VolumeInUse { volume: name.clone(), how })
        }
    }
}

/// Runs for ever, and deletes a group's oldest snapshot whenever [`snapshots::giving_way`] names it.
pub(crate) async fn keep_making_room(manager: Manager) {
    super::inspect::await_first_reports(&manager).await;
    loop {
        tokio::time::sleep(SPACE_PERIOD).await;
        if snapshots::giving_way(&manager.state()).is_empty() {
            continue;
        }
        match manager.edit(|state| Ok(make_room(state))).await {
            Ok(events) => manager.update(|state| {
                for (group, message) in events {
                    state.record_as(EventKind::Warning, Some(&group), message);
                }
            }),
            Err(error) => tracing::warn!("no snapshot can give way: {error}"),
        }
        tokio::time::sleep(GIVING_WAY_PAUSE).await;
    }
}

fn make_room(state: &State) -> (Vec<Edit>, BTreeMap<Name, String>) {
    let (mut edits, mut events) = (Vec::new(), BTreeMap::new());
    for (node, known) in snapshots::giving_way(state) {
        let oldest =
            snapshots::oldest_deletable(known).filter(|_| !events.contains_key(&known.name));
        if let (Some(oldest), Ok(mut group)) = (oldest, revisions::next(state, known)) {
            let (name, node) = (&oldest.name, state.fleet.name(node));
            events.insert(
                known.name.clone(),
                format!("snapshot {name} deleted, because {node} had no space free"),
            );
            group.delete_snapshot(oldest.order);
            edits.push(group.into());
        }
    }
    (edits, events)
}
