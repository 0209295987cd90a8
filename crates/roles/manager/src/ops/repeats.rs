//! Lets a creation be repeated. If its name is taken by just what it asks for, it succeeds once that is ready.

use twinsite_api::Name;
use twinsite_api::admin::{
    CloneVolume, CreateGroup, CreateSnapshot, CreateVolume, GroupOptions, GroupView, Repeat,
    SnapshotState, SnapshotView, VolumeView,
};
use twinsite_protocol::types::fence::Access;

use super::{await_service, groups, inspect, reason, restores, snapshots, volumes};
use crate::catalog::{Group, Volume};
use crate::error::Error;
use crate::manager::Manager;
use crate::state::State;

/// The shards are not compared, since a group gains more by itself.
pub(crate) async fn group(
    manager: Manager,
    request: CreateGroup,
    repeat: Repeat,
) -> Result<GroupView, Error> {
    let CreateGroup { name, prefer, options } = request.clone();
    let taken = match groups::create(manager.clone(), request).await {
        Err(taken @ Error::GroupExists(_)) if repeat.exist_ok => taken,
        outcome => return outcome,
    };
    let is_same = |it: &Group| {
        it.preference() == prefer
            && GroupOptions { shards: options.shards, ..it.options } == options
    };
    manager.state().wanted.group(&name).map(is_same)?.then_some(()).ok_or(taken)?;
    let has_ended =
        |state: &State| state.wanted.find(&name).is_none_or(|it| it.founded).then_some(());
    manager.wait_until(manager.command_timeout(), has_ended).await;
    await_service(&manager, &name).await?;
    inspect::group(&manager.state(), &name)
}

pub(crate) async fn volume(
    manager: Manager,
    request: CreateVolume,
    repeat: Repeat,
) -> Result<VolumeView, Error> {
    let CreateVolume { name, group, size_bytes, access } = request.clone();
    let is_same = |owner: &Group, it: &Volume| {
        owner.name == group
            && it.origin.is_none()
            && it.spec.size == size_bytes
            && it.fence.access.access == access
    };
    let outcome = volumes::create(manager.clone(), request).await;
    same_volume(&manager, &name, outcome, repeat, is_same).await
}

pub(crate) async fn clone(
    manager: Manager,
    of: Name,
    request: CloneVolume,
    repeat: Repeat,
) -> Result<VolumeView, Error> {
    let CloneVolume { snapshot, name, access } = request.clone();
    let is_same = |group: &Group, it: &Volume| {
        group.origin_of(it).is_some_and(|(volume, at)| volume.name == of && at.name == snapshot)
            && it.fence.access.access == access.unwrap_or(Access::Auto)
    };
    let outcome = restores::clone(manager.clone(), of.clone(), request).await;
    same_volume(&manager, &name, outcome, repeat, is_same).await
}

async fn same_volume(
    manager: &Manager,
    name: &Name,
    outcome: Result<VolumeView, Error>,
    repeat: Repeat,
    is_same: impl Fn(&Group, &Volume) -> bool,
) -> Result<VolumeView, Error> {
    let taken = match outcome {
        Err(taken @ Error::VolumeExists { .. }) if repeat.exist_ok => taken,
        outcome => return outcome,
    };
    let group = {
        let state = manager.state();
        let (group, volume) = state.wanted.volume(name)?;
        is_same(group, volume).then_some(()).ok_or(taken)?;
        crate::rules::restores::require_not_given_up(&state, group, volume)?;
        group.id
    };
    let _fast_reports = manager.request_fast_reports();
    volumes::await_commit(manager, &[group], |it| it == name).await?;
    inspect::volume(&manager.state(), name)
}

/// The snapshot that exists keeps its instant, and gets the lock that is asked for.
pub(crate) async fn snapshot(
    manager: Manager,
    group: Name,
    request: CreateSnapshot,
    repeat: Repeat,
) -> Result<SnapshotView, Error> {
    let CreateSnapshot { name, locked_until } = request.clone();
    match snapshots::create(manager.clone(), group.clone(), request).await {
        Err(Error::SnapshotExists { .. }) if repeat.exist_ok => {}
        outcome => return outcome,
    }
    let ended = |state: &State| {
        let found =
            snapshots::list(state, Some(&group)).ok()?.into_iter().find(|it| it.name == name);
        found.as_ref().is_none_or(|it| it.state != SnapshotState::Creating).then_some(found)
    };
    match (manager.wait_until(manager.command_timeout(), ended).await.flatten(), locked_until) {
        (None, _) => Err(Error::SnapshotNotTaken { reason: reason(&manager, &group), group }),
        (Some(it), _) if it.state == SnapshotState::GivenUp => {
            Err(Error::SnapshotGivenUp { group, snapshot: name })
        }
        (Some(_), Some(until)) => snapshots::lock(manager, group, name, until).await,
        (Some(it), None) => {
            volumes::await_gateways(&manager).await;
            Ok(it)
        }
    }
}
