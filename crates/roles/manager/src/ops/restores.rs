//! Rolls groups back to snapshots, and clones volumes from them.

use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::{CloneVolume, RollBack, RolledBack, SnapshotState, VolumeView};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::extent::SECTOR;
use twinsite_protocol::types::fence::Access;
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::restores::Made;
use twinsite_protocol::types::snapshot::{RollbackOrder, SnapshotMark, SnapshotOrder};

use super::snapshots::{add_order, check_new, find};
use super::{await_service, dates, inspect, reason, record, volumes};
use crate::catalog::{Group, Origin, Phase, Rollback, Snapshot, Volume};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::attachments::Inheritance;
use crate::rules::places::Taker;
use crate::rules::{names, restores, revisions, snapshots};
use crate::state::State;

/// How long the shards have to say what became of a rollback that has been withdrawn.
const VERDICT_TIME: Duration = Duration::from_secs(2);

/// A snapshot that every shard has.
fn ready<'a>(
    state: &State,
    group: &'a Group,
    name: &Name,
) -> Result<(&'a Snapshot, SnapshotMark), Error> {
    let mut all = group.kept_snapshots().zip(snapshots::views(state, group));
    let (group, snapshot) = (group.name.clone(), name.clone());
    match all.find(|(it, _)| it.name == *name).map(|(it, view)| (it, it.mark(), view.state)) {
        None => Err(Error::NoSuchSnapshot { group, snapshot }),
        Some((_, None, _)) => Err(Error::SnapshotUnderWay { group, snapshot }),
        Some((.., SnapshotState::GivenUp)) => Err(Error::SnapshotGivenUp { group, snapshot }),
        Some((it, Some(mark), _)) => Ok((it, mark)),
    }
}

/// The first half of a rollback, for a caller that sends the second with these dates.
pub(crate) async fn date(
    manager: Manager,
    group: Name,
    request: RollBack,
) -> Result<RollBack, Error> {
    check(&manager.state(), &group, &request)?;
    let _fast_reports = manager.request_fast_reports();
    manager.wait_until(manager.command_timeout() / 2, |state| has_turn(state, &group)).await;
    Ok(RollBack { date: dates::take(&manager, &group).await?, ..request })
}

fn has_turn(state: &State, group: &Name) -> Option<()> {
    state.wanted.find(group).and_then(Group::ordered_snapshot).is_none().then_some(())
}

/// A request without a date is dated once, as it arrives. A second date might be later than its caller.
pub(crate) async fn roll_back(
    manager: Manager,
    group: Name,
    mut request: RollBack,
) -> Result<RolledBack, Error> {
    let _fast_reports = manager.request_fast_reports();
    if request.date.is_none() {
        request = date(manager.clone(), group.clone(), request).await?;
    }
    check(&manager.state(), &group, &request)?;
    await_service(&manager, &group).await?;
    let has_turn = |state: &State| has_turn(state, &group);
    let deadline = manager.now() + manager.command_timeout() / 2;
    let (id, keeps, outcome) = loop {
        manager.wait_until(deadline.saturating_sub(manager.now()), has_turn).await;
        let (of, request) = (group.clone(), request.clone());
        let command = manager.command().map(|it| it.id.name());
        let plan = move |state: &State| {
            let (group, outcome) = order(state, &of, &request, command)?;
            let keeps = group.ordered_snapshot().expect("it has just been ordered").order;
            let id = group.id;
            Ok((vec![group.into()], (id, keeps, outcome)))
        };
        match manager.edit(plan).await {
            // A schedule has taken the turn first.
            Err(Error::SnapshotUnderWay { .. }) if manager.now() < deadline => {}
            ordered => break ordered?,
        }
    };
    let RolledBack { snapshot, kept_as, .. } = &outcome;
    record(&manager, Some(&group), format!("rollback to snapshot {snapshot} ordered"));
    let is_too_late = |state: &State| {
        let rollback = state.wanted.get(id).and_then(Group::rollback_under_way);
        rollback
            .is_some_and(|it| it.order.keeps == keeps && dates::have_passed(state, id, &it.order))
    };
    let has_ended =
        |it: &State| (is_done(it, id, keeps).is_some() || is_too_late(it)).then_some(());
    let in_time = manager.wait_until(manager.command_timeout(), has_ended).await.is_some();
    let mut verdict = is_done(&manager.state(), id, keeps);
    let is_too_late = in_time && verdict.is_none();
    if verdict.is_none() && withdraw(&manager, id, keeps).await.is_ok() {
        let time = if is_too_late { manager.command_timeout() } else { VERDICT_TIME };
        verdict = manager.wait_until(time, |it| is_done(it, id, keeps)).await;
    }
    let reason = reason(&manager, &group);
    match verdict {
        None => return Err(Error::RollbackUndecided { group, kept_as: outcome.kept_as, reason }),
        Some(false) if is_too_late => return Err(Error::WrittenSince(group)),
        Some(false) => return Err(Error::NotRolledBack { group, reason }),
        Some(true) => {}
    }
    let event =
        format!("rolled back to snapshot {snapshot}; snapshot {kept_as} has what was replaced");
    record(&manager, Some(&group), event);
    super::recovery::await_end_of_hold(&manager, id).await;
    volumes::await_gateways(&manager).await;
    Ok(outcome)
}

/// Returns the name for the snapshot that is to be kept.
fn check(state: &State, group: &Name, request: &RollBack) -> Result<Name, Error> {
    let group = state.wanted.founded_group(group)?;
    ready(state, group, &request.snapshot)?;
    if state.config(group.id).is_some_and(Config::holds_writes) {
        return Err(Error::RollbackWhileHeld(group.name.clone()));
    }
    let is_free = |name: &Name| group.kept_snapshots().all(|it| it.name != *name);
    let mut defaults = (1..).filter_map(|number| format!("before-rollback-{number}").parse().ok());
    let name =
        request.keep_as.clone().or_else(|| defaults.find(is_free)).expect("some name is free");
    check_new(group, &name).map(|()| name)
}

fn order(
    state: &State,
    name: &Name,
    request: &RollBack,
    command: Option<Name>,
) -> Result<(Group, RolledBack), Error> {
    let kept_as = check(state, name, request)?;
    let mut group = revisions::next(state, state.wanted.founded_group(name)?)?;
    let config = state.config(group.id).ok_or_else(|| Error::MembersUnheard(name.clone()))?;
    let kept = add_order(state, &mut group, kept_as.clone(), Taker::Rollback)?;
    kept.before_rollback_to = Some(request.snapshot.clone());
    let (keeps, shards) = (kept.order, kept.shards.clone());
    let (target, to) = ready(state, &group, &request.snapshot)?;
    let has = |it: &Volume| snapshots::has_volume(state, &group, target, it);
    let is_served =
        |it: &Volume| !it.is_being_deleted() && !restores::is_given_up(state, &group, it);
    let names = |are_in_it| {
        let volumes = group.live_volumes().filter(|it| is_served(it) && has(it) == are_in_it);
        volumes.map(|it| it.name.clone()).collect()
    };
    let (snapshot, volumes, unchanged) = (target.name.clone(), names(true), names(false));
    let dates = request.date.as_ref().map(|it| dates::find(state, group.id, it));
    let dates = dates.map(|it| it.ok_or_else(|| Error::WrittenSince(name.clone()))).transpose()?;
    let order = RollbackOrder {
        dates: dates.unwrap_or_default(),
        keeps,
        to,
        shards,
        holders: target.shards.clone(),
        spared: group
            .volumes
            .iter()
            .filter(|it| !target.finds_whole(it))
            .map(|it| it.spec.id)
            .collect(),
        revision: group.revision,
        config: config.id,
    };
    if dates::have_passed(state, group.id, &order) {
        return Err(Error::WrittenSince(name.clone()));
    }
    group.restores.add(to, Made::Rollback { keeps }, order.shards.clone(), config.era);
    let earlier = super::commands::verdicts_on_rollbacks(state, &group);
    group.last_rollback = Some(Box::new(Rollback {
        order,
        withdrawn_in: None,
        is_awaited: true,
        command,
        is_given_up: false,
        is_in_doubt: false,
        earlier,
    }));
    Ok((group, RolledBack { group: name.clone(), snapshot, kept_as, volumes, unchanged }))
}

/// Whether the rollback has been carried out, once that is known.
pub(super) fn is_done(state: &State, id: GroupId, keeps: SnapshotOrder) -> Option<bool> {
    match find(state, id, keeps) {
        Some((_, Snapshot { phase: Phase::Ordered, .. })) => None,
        found => Some(found.is_some()),
    }
}

async fn withdraw(manager: &Manager, id: GroupId, keeps: SnapshotOrder) -> Result<(), Error> {
    let plan = move |state: &State| {
        let Some((group, Snapshot { phase: Phase::Ordered, .. })) = find(state, id, keeps) else {
            return Ok((Vec::new(), ()));
        };
        let mut group = revisions::next(state, group)?;
        group.withdraw_rollback();
        Ok((vec![group.into()], ()))
    };
    manager.edit(plan).await
}

/// Erases a snapshot whose deletion has been deferred. It never takes a listed one, which may have reused the name.
pub(crate) async fn erase_snapshot(manager: Manager, group: Name, name: Name) -> Result<(), Error> {
    let event = format!("snapshot {name} erased, although one site may lack what was made from it");
    let of = group.clone();
    let plan = move |state: &State| {
        let mut next = revisions::next_for_erasing(state, state.wanted.founded_group(&of)?)?;
        let deferred = next.deferred_snapshots().find(|it| it.name == name).map(|it| it.order);
        let order = deferred.ok_or_else(|| {
            Error::Malformed(format!(
                "nothing was changed: no deleted snapshot {name} of group {of} waits to be erased"
            ))
        })?;
        next.restores.forget(|it| it.from.order == order);
        Ok((vec![next.into()], ()))
    };
    manager.edit(plan).await?;
    record(&manager, Some(&group), event);
    Ok(())
}

pub(crate) async fn clone(
    manager: Manager,
    of: Name,
    request: CloneVolume,
) -> Result<VolumeView, Error> {
    let CloneVolume { snapshot, name, access } = request;
    let (event, planned) = (format!("volume {name} cloned from {of}@{snapshot}"), name.clone());
    let plan = move |state: &State| {
        // Only the shard knows the size that the volume had then, and reports it as a growth.
        volumes::check_new(state, &planned, SECTOR)?;
        let (group, volume) = state.wanted.volume(&of)?;
        let (taken, mark) = ready(state, group, &snapshot)?;
        restores::require_not_given_up(state, group, volume)?;
        if volume.is_being_deleted() {
            return Err(Error::BeingDeleted(of.clone()));
        } else if !snapshots::has_volume(state, group, taken, volume) {
            return Err(Error::NotInSnapshot { volume: of.clone(), snapshot: snapshot.clone() });
        } else if volume.unconfirmed {
            return Err(Error::MembersUnheard(group.name.clone()));
        }
        names::require_unused(state, [&planned].into_iter())?;
        let mut next = revisions::next(state, group)?;
        let config =
            state.config(group.id).ok_or_else(|| Error::MembersUnheard(group.name.clone()))?;
        let added = next.add_volume(planned.clone(), volume.spec.shard, SECTOR);
        added.origin = Some(Origin { volume: volume.spec.id, snapshot: mark });
        added.set_access(access.unwrap_or(Access::Auto), state.promotions(group.id));
        Inheritance::of(state).pass_to(group.id, added);
        let made = Made::Clone { volume: added.spec.id, of: volume.spec.id };
        next.restores.add(mark, made, [volume.spec.shard].into(), config.era);
        Ok(next)
    };
    volumes::await_directories(&manager).await;
    volumes::change(&manager, &name, plan, event).await?;
    inspect::volume(&manager.state(), &name)
}
