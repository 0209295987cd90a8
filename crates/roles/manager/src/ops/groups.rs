//! Creates and deletes groups.

use twinsite_api::Name;
use twinsite_api::admin::{CreateGroup, GroupView};
use twinsite_protocol::types::ids::VolumeId;

use super::group_creation::{self, NewGroup};
use super::{await_service, deletion, inspect, record};
use crate::catalog::{Disregard, Edit, Group, Record};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::health::GroupHealth;
use crate::rules::placement::shape::VolumeTotals;
use crate::rules::{erasure, revisions, unlisted};
use crate::state::{REPORT_TTL, State};

pub(crate) async fn create(manager: Manager, request: CreateGroup) -> Result<GroupView, Error> {
    let CreateGroup { name, prefer, options } = request;
    group_creation::create_groups(
        &manager,
        vec![NewGroup { name: name.clone(), prefer, totals: VolumeTotals::default() }],
        options,
    )
    .await?;
    record(&manager, Some(&name), format!("created, preferring {prefer}"));

    // The group now exists. This wait only keeps a transient state out of the reply.
    let _fast_reports = manager.request_fast_reports();
    let serves = |state: &State| {
        let group = state.wanted.find(&name)?;
        GroupHealth::of(state, group).is_fully_in_sync().then_some(())
    };
    manager.wait_until(REPORT_TTL, serves).await;
    inspect::group(&manager.state(), &name)
}

/// Deletes an empty group, and purges its deleted volumes. The catalog may be stale, so serving copies must confirm that the group
/// has no volumes.
pub(crate) async fn delete(manager: Manager, name: Name) -> Result<(), Error> {
    if forget_if_held_nowhere(&manager, &name).await? {
        record(&manager, Some(&name), "taken out of the catalog, since no node held it".to_owned());
        return Ok(());
    }
    // A group that is known not to be empty is refused without waiting.
    {
        let state = manager.state();
        require_no_live_volume(&state, state.wanted.founded_group(&name)?)?;
    }
    let _fast_reports = manager.request_fast_reports();
    await_service(&manager, &name).await?;
    let has_only_deleted_volumes = |state: &State, group: &Group| {
        require_no_live_volume(state, group)?;
        match unlisted::volumes(state, group).is_empty() {
            true => Ok(()),
            false => Err(Error::UnlistedVolumes(group.name.clone())),
        }
    };
    deletion::purge_all(&manager, &name, has_only_deleted_volumes).await?;
    let planned = name.clone();
    let plan = move |state: &State| {
        let group = revisions::current(state, state.wanted.founded_group(&planned)?)?;
        require_no_live_volume(state, &group)?;
        let health = GroupHealth::of(state, &group);
        if !health.serves() {
            return Err(Error::Unavailable { group: planned, reason: health.reason() });
        }
        let mut tombstone = group.tombstone();
        let planted = group.ignored.iter().filter(|id| belongs_elsewhere(state, &group, **id));
        tombstone.deleted_volumes.extend(planted.map(|id| (*id, unlisted::volume_name(*id))));
        if state.reports.has_live_volume(group.id, &tombstone.volume_ids()) {
            return Err(Error::UnlistedVolumes(planned));
        }
        Ok((vec![tombstone.into()], ()))
    };
    manager.edit(plan).await?;
    record(&manager, Some(&name), "deleted".to_owned());
    Ok(())
}

/// Whether hosts know the volume as another group's, so that what `group` holds under its id was
/// planted. A false claim can be adopted, but it gets no name other than its id.
fn belongs_elsewhere(state: &State, group: &Group, id: VolumeId) -> bool {
    let has_named = |other: &Group| {
        let listed = other.volumes.iter().map(|volume| (volume.spec.id, &volume.name));
        let mut all = listed.chain(other.deleted_volumes.iter().map(|(id, name)| (*id, name)));
        all.any(|(other, name)| other == id && *name != unlisted::volume_name(id))
    };
    state.wanted.groups().any(|other| other.id != group.id && has_named(other))
        && state.directories.by_volume().groups(id).all(|owner| owner != group.id)
}

/// Drops the record of a group of which no node holds data, and returns whether it did. No
/// tombstone is written, so nothing is erased if a disk turns up later, and a backup can restore
/// the record.
async fn forget_if_held_nowhere(manager: &Manager, name: &Name) -> Result<bool, Error> {
    let name = name.clone();
    let plan = move |state: &State| {
        let group = state.wanted.founded_group(&name)?;
        let record = Record::Disregarded(group.id, Disregard::Deleted);
        let edit = state.is_held_nowhere(group).then_some(Edit::Put(record));
        let is_forgotten = edit.is_some();
        Ok((Vec::from_iter(edit), is_forgotten))
    };
    manager.edit(plan).await
}

fn require_no_live_volume(state: &State, group: &Group) -> Result<(), Error> {
    erasure::require_no_lock(state, group)?;
    match group.live_volumes().count() {
        0 => Ok(()),
        volumes => Err(Error::GroupNotEmpty { group: group.name.clone(), volumes }),
    }
}
