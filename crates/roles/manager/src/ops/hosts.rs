//! The commands that control which hosts may use a volume: attach, detach, set and release. Also
//! the one that retires a gateway.
//!
//! An attachment concerns only gateways, so it works even while the group is unavailable, if this
//! manager has ever heard it serve. The other commands
//! change the volume's fence policy, and return once its shard has committed the change.

use twinsite_api::Name;
use twinsite_api::admin::{ReleaseVolume, VolumeView};
use twinsite_protocol::types::fence::{Access, NameHash, Revocations};
use twinsite_protocol::types::ids::GroupId;

use super::volumes::{await_commit, await_gateways};
use super::{await_service, inspect, reason, record};
use crate::catalog::{Group, Volume};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::{fences, gateways};
use crate::state::{REPORT_TTL, State};

pub(crate) async fn attach(manager: Manager, name: Name, host: Name) -> Result<VolumeView, Error> {
    let event = format!("volume {name} attached to {host}");
    let attach = move |state: &State, volume: &mut Volume| {
        follow_gateways(state, volume, &host);
        volume.attach(host);
        Ok(())
    };
    let _fast_reports = manager.request_fast_reports();
    let group = change(&manager, &name, attach, event).await?;
    let is_listed = |state: &State| {
        let (group, volume) = state.wanted.volume(&name).ok()?;
        state.orders.is_listed(group.id, volume.spec.shard).then_some(())
    };
    if manager.wait_until(manager.command_timeout() / 2, is_listed).await.is_none() {
        return Err(Error::AttachmentWithheld { group: group.name, volume: name });
    }
    let is_logged =
        |state: &State| (!state.wanted.volume(&name).ok()?.1.fence_pending).then_some(());
    manager.wait_until(REPORT_TTL, is_logged).await;
    await_gateways(&manager).await;
    inspect::volume(&manager.state(), &name)
}

/// A gateway dates an attachment by the host's last detachment, and the log refuses a date that it
/// lacks. So a detachment that only a gateway remembers is sent to the log, and the next follows it.
fn follow_gateways(state: &State, volume: &mut Volume, host: &Name) {
    let name = NameHash::of(host.as_str());
    let heard = state.directories.last_detachment(volume.spec.id, name);
    if heard > volume.fence.revoked.last_detachment(name) {
        volume.fence.revoked.merge(&Revocations::of_detachment(name, heard));
        volume.fence_pending = true;
    }
}

/// Detaches a host. The change is recorded even if the group is unavailable, since gateways can
/// still enforce it. Naming a host that is not attached is an error, so that a misspelt name does
/// not pass for a successful detachment.
pub(crate) async fn detach(manager: Manager, name: Name, host: Name) -> Result<VolumeView, Error> {
    let (detached, event) = (host.clone(), format!("volume {name} detached from {host}"));
    let detach = move |state: &State, volume: &mut Volume| {
        follow_gateways(state, volume, &detached);
        if !volume.detach(&detached) {
            return Err(Error::NotAttached { volume: volume.name.clone(), host: detached });
        }
        volume.fence.has_detached_host |= !gateways::sites(state).contains_key(detached.as_str());
        Ok(())
    };
    commit(&manager, &name, detach, event).await.map_err(|error| match error {
        Error::Uncommitted { group, volume, reason } => {
            Error::DetachUncommitted { group, volume, host, reason }
        }
        other => other,
    })
}

pub(crate) async fn set(manager: Manager, name: Name, access: Access) -> Result<VolumeView, Error> {
    let group = await_fences(&manager, &name).await?;
    let set = move |state: &State, volume: &mut Volume| {
        volume.set_access(access, state.promotions(group));
        Ok(())
    };
    commit(&manager, &name, set, format!("volume {name} set to {access} access")).await
}

/// Ends the grants that hold the volume, or one seat, now. The order names them, so it harms no
/// later guest, however late it is committed.
pub(crate) async fn release(
    manager: Manager,
    name: Name,
    ReleaseVolume { seat }: ReleaseVolume,
) -> Result<VolumeView, Error> {
    await_fences(&manager, &name).await?;
    let event = match &seat {
        Some(seat) => format!("seat {seat} of volume {name} released"),
        None => format!("volume {name} released"),
    };
    let release = move |state: &State, volume: &mut Volume| {
        let statuses = fences::statuses(state, state.wanted.volume(&volume.name)?.0);
        let seats = statuses.get(&volume.spec.id).map_or(&[][..], |it| &it.seats);
        if let Some(seat) = seat.as_ref().filter(|_| seats.iter().all(|it| it.name != seat)) {
            return Err(Error::NoSuchSeat { volume: volume.name.clone(), seat: seat.clone() });
        }
        volume.fence.has_detached_host &= seat.is_some();
        // This release replaces the last, which the log may not have yet.
        let (last, mut grants) = (&volume.fence.release, Vec::new());
        for held in seats {
            let tenants = held.holder.iter().chain(&held.heir).map(|tenant| tenant.grant);
            let is_meant = seat.is_none() || held.name == seat;
            grants.extend(tenants.filter(|grant| is_meant || last.grants.contains(grant)));
        }
        volume.fence.add_release(grants);
        volume.fence_pending = true;
        Ok(())
    };
    commit(&manager, &name, release, event).await
}

/// Waits for the volume's shard to report what its log says now, and returns its group.
async fn await_fences(manager: &Manager, name: &Name) -> Result<GroupId, Error> {
    let (_fast_reports, began) = (manager.request_fast_reports(), manager.now());
    let group = manager.state().wanted.volume(name)?.0.name.clone();
    await_service(manager, &group).await?;
    let reported = |state: &State| {
        let (group, volume) = state.wanted.volume(name).ok()?;
        fences::is_reported_since(state, group, volume.spec.shard, began).then_some(group.id)
    };
    let reported = manager.wait_until(manager.command_timeout() / 2, reported).await;
    reported.ok_or_else(|| Error::Unavailable { reason: reason(manager, &group), group })
}

/// Stops missing a gateway that has been retired.
pub(crate) async fn forget_gateway(manager: Manager, name: Name) -> Result<(), Error> {
    let event = format!("gateway {name} forgotten");
    manager.edit(move |state| Ok((vec![gateways::forget(state, &name)?], ()))).await?;
    record(&manager, None, event);
    Ok(())
}

async fn commit(
    manager: &Manager,
    name: &Name,
    edit: impl FnOnce(&State, &mut Volume) -> Result<(), Error> + Send + 'static,
    event: String,
) -> Result<VolumeView, Error> {
    let _fast_reports = manager.request_fast_reports();
    let group = change(manager, name, edit, event).await?;
    await_commit(manager, &[group.id], |volume| volume == name).await?;
    inspect::volume(&manager.state(), name)
}

/// Applies `edit` to the volume, after merging in the fence policy that its shard has committed,
/// which a stale catalog may lack.
async fn change(
    manager: &Manager,
    name: &Name,
    edit: impl FnOnce(&State, &mut Volume) -> Result<(), Error> + Send + 'static,
    event: String,
) -> Result<Group, Error> {
    let edited = name.clone();
    let plan = move |state: &State| {
        let before = state.wanted.volume(&edited)?.0;
        let mut group = fences::follow(state, before).unwrap_or_else(|| before.clone());
        let volume = group.volumes.iter_mut().find(|volume| volume.name == edited);
        edit(state, volume.expect("it was found in this group"))?;
        let group = fences::revised(state, before, group);
        let edits = gateways::edit(state).into_iter().chain([group.clone().into()]);
        Ok((edits.collect(), group))
    };
    let group = manager.edit(plan).await?;
    record(manager, Some(&group.name), event);
    Ok(group)
}
