//! Deletes, undeletes, renames and purges volumes. Each returns once hosts can see the change.

use twinsite_api::Name;
use twinsite_api::admin::{DeleteVolume, DeletedVolume, Erase, UndeleteVolume, VolumeView};
use twinsite_protocol::types::ids::{GroupId, VolumeId};

use super::volumes::{await_commit, await_unused, change, check_new, require_free};
use super::{housekeeping, inspect, record};
use crate::catalog::{Group, Origin, Volume};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::attachments::Inheritance;
use crate::rules::{deleted, erasure, guests, names, restores, revisions, snapshots, unlisted};
use crate::state::{REPORT_TTL, State};

/// The latest deletion comes first.
pub(crate) fn list(state: &State, group: Option<&Name>) -> Result<Vec<DeletedVolume>, Error> {
    let groups = state.wanted.one_or_all(group)?;
    let mut all = Vec::from_iter(groups.into_iter().flat_map(|it| deleted::views(state, it)));
    all.sort_by(|one, other| other.deleted.cmp(&one.deleted));
    Ok(all)
}

/// A purge begins as a plain deletion, which keeps all that hosts write until the shard has committed it.
/// So one that is held up erases nothing that was written after its caller had given up.
pub(crate) async fn delete(
    manager: Manager,
    name: Name,
    DeleteVolume { force, purge }: DeleteVolume,
) -> Result<(), Error> {
    if !force {
        await_gateway_statuses(&manager, &name).await;
    }
    let (group, id) =
        manager.state().wanted.volume(&name).map(|(group, it)| (group.id, it.spec.id))?;
    let planned = name.clone();
    let plan = move |state: &State| {
        let next = revise(state, state.wanted.volume(&planned)?, |group, volume| {
            // One that was given up may have no log to keep it.
            let is_unserved =
                volume.committed.is_none() || restores::is_given_up(state, group, volume);
            if volume.is_being_deleted() || purge && is_unserved {
                return order_purge(state, group, volume);
            } else if purge {
                erasure::require_purgeable(state, group, volume)?;
            }
            volume.order_deletion();
            Ok(())
        });
        if !force && !matches!(next, Err(Error::SnapshotLocked { .. })) {
            guests::require_unused(state, &planned, purge)?;
            require_in_no_snapshot(state, &planned)?;
        }
        next
    };
    let _fast_reports = manager.request_fast_reports();
    change(&manager, &name, plan, format!("volume {name} deleted")).await?;
    confirm_if_awaited(&manager, group, id).await?;
    if purge {
        purge_if_awaited(&manager, group, id).await?;
    }
    // Whoever deletes a volume to make room has that room when the command returns.
    let purged = housekeeping::purge_now(&manager.acting_for(None), group, id).await?;
    await_commit(&manager, &[group], |volume| purged.contains(volume)).await
}

/// Records that the deletion has been committed while its caller was still waiting. Nodes need not know.
async fn confirm_if_awaited(manager: &Manager, group: GroupId, id: VolumeId) -> Result<(), Error> {
    if manager.command().is_some_and(|it| !it.is_awaited(manager.now())) {
        return Ok(());
    }
    let plan = move |state: &State| {
        let confirmed = state.wanted.get(group).cloned().and_then(|mut group| {
            let volume = group.volumes.iter_mut().find(|it| it.spec.id == id)?;
            volume.deleted.as_mut()?.is_unconfirmed = false;
            Some(group.into())
        });
        Ok((Vec::from_iter(confirmed), ()))
    };
    manager.acting_for(None).edit(plan).await
}

/// Purges a volume that this command has just deleted, unless the space that it took was needed first.
async fn purge_if_awaited(manager: &Manager, group: GroupId, id: VolumeId) -> Result<(), Error> {
    let kept = manager.state().wanted.get(group).and_then(|group| {
        let (volume, deleted) = group.kept_volumes().find(|it| it.0.spec.id == id)?;
        Some((deleted.former_name.clone(), volume.name.clone()))
    });
    let Some((volume, handle)) = kept else { return Ok(()) };
    if manager.command().is_some_and(|it| !it.is_awaited(manager.now())) {
        return Err(Error::DeletedLate { volume, handle });
    }
    match purge(manager.clone(), handle, Erase { accept_data_loss: false }).await {
        Err(Error::NoSuchDeletedVolume(_)) => Ok(()),
        outcome => outcome,
    }
}

pub(crate) async fn undelete(
    manager: Manager,
    which: Name,
    UndeleteVolume { name }: UndeleteVolume,
) -> Result<VolumeView, Error> {
    let (group, handle, former_name) = names_of(&manager.state(), &which)?;
    let name = name.unwrap_or(former_name.clone());
    let planned = name.clone();
    let plan = move |state: &State| {
        revise(state, deleted::find(state, &handle)?, |group, volume| {
            restores::require_not_given_up(state, group, volume)?;
            let is_free = match planned == unlisted::volume_name(volume.spec.id) {
                true => require_free(state, &planned),
                false => check_new(state, &planned, volume.spec.size),
            };
            is_free.map_err(|error| match error {
                Error::VolumeExists { volume, .. } => Error::NameReused(volume),
                other => other,
            })?;
            names::require_unused(state, [&planned].into_iter())?;
            Inheritance::of(state).pass_to(group.id, volume);
            volume.make_whole_unless_resumable(group, &planned);
            volume.rename(planned.clone(), state.versions.in_force.get());
            Ok(())
        })
    };
    await_unused(&manager, &name, &group, None).await?;
    change(&manager, &name, plan, format!("volume {former_name} undeleted as {name}")).await?;
    inspect::volume(&manager.state(), &name)
}

/// To the log and the gateways, this is an undeletion that follows no deletion.
pub(crate) async fn rename(manager: Manager, old: Name, new: Name) -> Result<VolumeView, Error> {
    let (group, id) =
        manager.state().wanted.volume(&old).map(|(group, it)| (group.name.clone(), it.spec.id))?;
    await_gateway_statuses(&manager, &old).await;
    await_unused(&manager, &new, &group, Some(id)).await?;
    let (event, planned) = (format!("volume {old} renamed to {new}"), new.clone());
    let plan = move |state: &State| {
        revise(state, state.wanted.volume(&old)?, |group, volume| {
            if let Some(gateway) = guests::in_use_at(state, group, volume).pop() {
                return Err(Error::OpenAtRename { volume: old.clone(), gateway });
            } else if volume.is_being_deleted() || volume.ordered_deletion.is_some() {
                return Err(Error::BeingDeleted(old.clone()));
            } else if volume.draft.is_some_and(|it| it.promotions != state.promotions(group.id)) {
                return Err(Error::Malformed(format!(
                    "nothing was changed: group {} has been promoted since volume {old} was filled, \
                     so that may be incomplete; repeat its copy or restore",
                    group.name
                )));
            }
            volume.make_whole(group);
            check_new(state, &planned, volume.spec.size)?;
            names::require_free_for(state, Some(volume.spec.id), [&planned].into_iter())?;
            volume.rename(planned.clone(), state.versions.in_force.get());
            Ok(())
        })
    };
    change(&manager, &new, plan, event).await?;
    inspect::volume(&manager.state(), &new)
}

pub(crate) async fn purge(
    manager: Manager,
    which: Name,
    Erase { accept_data_loss }: Erase,
) -> Result<(), Error> {
    let (_, handle, former_name) = names_of(&manager.state(), &which)?;
    let planned = handle.clone();
    let plan = move |state: &State| {
        revise(state, deleted::find(state, &planned)?, |group, volume| {
            order_purge(state, group, volume)?;
            if accept_data_loss {
                purge_at_once(group, volume);
            }
            Ok(())
        })
    };
    let event = match deleted::find(&manager.state(), &handle) {
        Ok((group, it)) if !accept_data_loss && group.restores.defer_purge(it.spec.id) => {
            deferral(&former_name)
        }
        _ => format!("deleted volume {former_name} purged"),
    };
    change(&manager, &handle, plan, event).await
}

fn deferral(name: &Name) -> String {
    format!("volume {name} deleted, and to be purged once both sites have its clones")
}

/// Purges all that a group keeps, if `check` passes.
pub(super) async fn purge_all(
    manager: &Manager,
    name: &Name,
    check: fn(&State, &Group) -> Result<(), Error>,
) -> Result<(), Error> {
    let planned = name.clone();
    let plan = move |state: &State| {
        let mut group = revisions::next_for_erasing(state, state.wanted.founded_group(&planned)?)?;
        check(state, &group)?;
        let (id, count) = (group.id, group.volumes.len());
        for at in 0..count {
            edit_volume(&mut group, at, |group, volume| {
                order_purge(state, group, volume).map(|()| purge_at_once(group, volume))
            })?;
        }
        Ok((Vec::from_iter((count > 0).then(|| group.into())), (id, count)))
    };
    let (id, count) = manager.edit(plan).await?;
    if count > 0 {
        record(manager, Some(name), format!("{count} deleted volume(s) purged"));
    }
    await_commit(manager, &[id], |_| true).await
}

/// The group, the handle and the former name of a deleted volume.
fn names_of(state: &State, which: &Name) -> Result<(Name, Name, Name), Error> {
    let (group, volume) = deleted::find(state, which)?;
    let former_name = volume.deleted.as_ref().map_or(which, |it| &it.former_name);
    Ok((group.name.clone(), volume.name.clone(), former_name.clone()))
}

pub(super) fn order_purge(
    state: &State,
    group: &mut Group,
    volume: &mut Volume,
) -> Result<(), Error> {
    erasure::require_purgeable(state, group, volume)?;
    let id = volume.spec.id;
    let may_be_its_clone =
        |it: &Volume| it.spec.id != id && it.origin == Some(Origin::unknown(it.spec.id));
    if group.volumes.iter().any(may_be_its_clone) {
        group.assume_restore(Some(id), |it| it.is_newer_than(volume));
    }
    if group.restores.defer_purge(id) && !volume.is_being_deleted() {
        if volume.deleted.is_none() {
            volume.order_deletion();
        }
        volume.is_purge_deferred = true;
        group.restores.forget(|it| it.is_undone && it.origin_volume() == Some(id));
    } else {
        purge_at_once(group, volume);
    }
    Ok(())
}

/// The volume must have been found to be purgeable.
fn purge_at_once(group: &mut Group, volume: &mut Volume) {
    group.restores.forget(|it| it.involves(volume.spec.id));
    volume.order_purge(group.revision);
    // A volume that was given up stays if its copies return before the group is promoted.
    group.given_up.remove(&volume.spec.id);
}

/// Returns the group's next revision, after `change` has been called with the volume. The logs may have
/// deleted or undeleted that meanwhile, which gives it another name.
fn revise(
    state: &State,
    (group, known): (&Group, &Volume),
    change: impl FnOnce(&mut Group, &mut Volume) -> Result<(), Error>,
) -> Result<Group, Error> {
    let mut group = revisions::next_for_erasing(state, group)?;
    let is_meant = |it: &Volume| it.spec.id == known.spec.id && it.name == known.name;
    let at = group.volumes.iter().position(is_meant);
    edit_volume(&mut group, at.ok_or_else(|| Error::NoSuchVolume(known.name.clone()))?, change)?;
    Ok(group)
}

pub(super) fn edit_volume(
    group: &mut Group,
    at: usize,
    change: impl FnOnce(&mut Group, &mut Volume) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut volume = group.volumes[at].clone();
    if volume.unconfirmed {
        return Err(Error::MembersUnheard(group.name.clone()));
    }
    change(group, &mut volume)?;
    group.volumes[at] = volume;
    Ok(())
}

/// Refuses to delete a volume that snapshots have, since they lose it when it is purged.
fn require_in_no_snapshot(state: &State, name: &Name) -> Result<(), Error> {
    let (group, volume) = state.wanted.volume(name)?;
    match group
        .kept_snapshots()
        .filter(|it| snapshots::has_volume(state, group, it, volume))
        .count()
    {
        0 => Ok(()),
        count => {
            let how =
                format!("{count} snapshot(s) of group {} have it, and would lose it", group.name);
            Err(Error::VolumeInUse { volume: name.clone(), how })
        }
    }
}

/// Waits for the gateways to say what is open now, and gives a client that is leaving time to go.
async fn await_gateway_statuses(manager: &Manager, name: &Name) {
    let (_fast_reports, began) = (manager.request_fast_reports(), manager.now());
    let is_closed = |state: &State| {
        let Ok((_, volume)) = state.wanted.volume(name) else { return Some(()) };
        let mut statuses = state.reports.gateway_statuses(state.now);
        statuses
            .all(|(_, it)| it.gathered_after > began && !it.status.open.contains(&volume.spec.id))
            .then_some(())
    };
    manager.wait_until(REPORT_TTL, is_closed).await;
    // The log hears a little later than the gateway that a client has left.
    let log_agrees = |state: &State| {
        let Ok((group, volume)) = state.wanted.volume(name) else { return Some(()) };
        let is_open = !guests::open_at(state, volume).is_empty();
        (is_open || guests::in_use_at(state, group, volume).is_empty()).then_some(())
    };
    manager.wait_until(manager.command_timeout() / 2, log_agrees).await;
}
