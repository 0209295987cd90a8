//! The commands that control which hosts may use a volume: attach, detach, set and release. Also
//! the one that retires a gateway.
//!
//! An attachment concerns only gateways, so it works even while the group is unavailable, if this
//! manager has ever heard it serve. The other commands
//! change the volume's fence policy, and return once its shard has committed the change.

use std::collections::{BTreeSet, HashSet};

use twinsite_api::Name;
use twinsite_api::admin::{Attach, ReleaseVolume, ResumeVolume, VolumeView};
use twinsite_api::words::some_of;
use twinsite_protocol::types::fence::Access;
use twinsite_protocol::types::fence::{GrantId, Release};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::version::Version;

use super::volumes::{await_commit, await_gateways, volumes_of};
use super::{await_service, inspect, reason, record};
use crate::catalog::{Group, Volume};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::health::GroupHealth;
use crate::rules::{attachments, fences, gateways, nvme};
use crate::state::{REPORT_TTL, State};

pub(crate) async fn attach(
    manager: Manager,
    name: Name,
    host: Name,
    Attach { unheard }: Attach,
) -> Result<VolumeView, Error> {
    let is_registered = nvme::host(&manager.state(), &host).is_some();
    let unheard = unheard || is_registered;
    if let Some(gateway) = gateways::misspelt_as(&manager.state(), &host).filter(|_| !unheard) {
        return Err(Error::MisspeltHost { host, gateway });
    }
    let event = format!("volume {name} attached to {host}");
    let attach = move |state: &State, volume: &mut Volume| {
        attachments::attach(state, state.wanted.volume(&volume.name)?.0, volume, &host);
        Ok(())
    };
    let _fast_reports = manager.request_fast_reports();
    if is_registered {
        await_report(&manager, &name).await;
    }
    let group = change(&manager, only(&name), attach, event).await?;
    await_attachments(&manager, &[group], |volume| *volume == name).await?;
    inspect::volume(&manager.state(), &name)
}

/// An admission lifts only the fences that the manager has heard of. A group that does not serve adds none.
async fn await_report(manager: &Manager, name: &Name) {
    let began = manager.now();
    let is_heard = |state: &State| {
        let Ok((group, volume)) = state.wanted.volume(name) else { return Some(()) };
        let is_down = state.now > began + REPORT_TTL && !GroupHealth::of(state, group).serves();
        (is_down || fences::is_reported_since(state, group, volume.spec.shard, began)).then_some(())
    };
    manager.wait_until(manager.command_timeout() / 2, is_heard).await;
}

/// Waits until the gateways know the attachments of the volumes that `is_ours` selects.
pub(super) async fn await_attachments(
    manager: &Manager,
    groups: &[GroupId],
    is_ours: impl Fn(&Name) -> bool,
) -> Result<(), Error> {
    let withheld = |state: &State| {
        let mut ours = volumes_of(state, groups).filter(|(_, volume)| is_ours(&volume.name));
        let (group, volume) =
            ours.find(|(group, volume)| !state.orders.is_listed(group.id, volume.spec.shard))?;
        Some(Error::AttachmentWithheld { group: group.name.clone(), volume: volume.name.clone() })
    };
    let are_listed = |state: &State| withheld(state).is_none().then_some(());
    manager.wait_until(manager.command_timeout() / 2, are_listed).await;
    let are_logged = |state: &State| {
        volumes_of(state, groups)
            .all(|(_, it)| !it.fence_pending || !is_ours(&it.name))
            .then_some(())
    };
    let error = withheld(&manager.state());
    manager.wait_until(REPORT_TTL, are_logged).await;
    await_gateways(manager).await;
    error.map_or(Ok(()), Err)
}

/// Detaches a host. The change is recorded even if the group is unavailable, since gateways can
/// still enforce it. Naming a host that is not attached is an error, so that a misspelt name does
/// not pass for a successful detachment.
pub(crate) async fn detach(manager: Manager, name: Name, host: Name) -> Result<VolumeView, Error> {
    let (detached, event) = (host.clone(), format!("volume {name} detached from {host}"));
    let detach = move |state: &State, volume: &mut Volume| {
        if !attachments::detach(state, &gateways::sites(state), volume, &detached) {
            return Err(Error::NotAttached { volume: volume.name.clone(), host: detached.clone() });
        }
        Ok(())
    };
    let committed = commit(&manager, only(&name), detach, event).await;
    committed.map_err(|error| error.of_detachment(host.to_string()))?;
    inspect::volume(&manager.state(), &name)
}

pub(crate) async fn set(manager: Manager, name: Name, access: Access) -> Result<VolumeView, Error> {
    set_all(&manager, only(&name), access).await?;
    inspect::volume(&manager.state(), &name)
}

/// Sets the access of some volumes of one group.
pub(super) async fn set_all(manager: &Manager, names: Names, access: Access) -> Result<(), Error> {
    let group = await_fences(manager, &names).await?;
    let set = move |state: &State, volume: &mut Volume| {
        volume.set_access(access, state.promotions(group));
        Ok(())
    };
    let noun = if names.len() == 1 { "volume" } else { "volumes" };
    let event =
        format!("{noun} {} set to {access} access", some_of(names.iter().map(Name::as_str)));
    commit(manager, names, set, event).await
}

/// Ends the grants that hold the volume, or one seat, now. The order names them, so it harms no
/// later guest, however late it is committed.
pub(crate) async fn release(
    manager: Manager,
    name: Name,
    ReleaseVolume { seat }: ReleaseVolume,
) -> Result<VolumeView, Error> {
    await_fences(&manager, &only(&name)).await?;
    let event = match &seat {
        Some(seat) => format!("seat {seat} of volume {name} released"),
        None => format!("volume {name} released"),
    };
    let release = move |state: &State, volume: &mut Volume| {
        // This release replaces the last, which the log may not have yet.
        let grants = grants_in(state, volume, seat.as_ref(), &volume.fence.release.grants)?;
        volume.fence.has_detached_host &= seat.is_some();
        volume.fence.add_release(grants);
        volume.fence_pending = true;
        Ok(())
    };
    commit(&manager, only(&name), release, event).await?;
    inspect::volume(&manager.state(), &name)
}

/// Lets the members of a shared volume, or that of one seat, write again after a split that they have lost.
pub(crate) async fn resume(
    manager: Manager,
    name: Name,
    ResumeVolume { seat }: ResumeVolume,
) -> Result<VolumeView, Error> {
    manager.state().versions.require(Version::TAGGED, "`volume resume`")?;
    await_fences(&manager, &only(&name)).await?;
    let event = match &seat {
        Some(seat) => format!("seat {seat} of volume {name} resumed"),
        None => format!("all seats of volume {name} resumed"),
    };
    let resume = move |state: &State, volume: &mut Volume| {
        let grants = grants_in(state, volume, seat.as_ref(), &[])?;
        let serial = volume.fence.resumed.serial.saturating_add(1);
        (volume.fence.resumed, volume.fence_pending) = (Release { serial, grants }, true);
        if seat.is_none() && state.versions.require(Version::FACTS, "`volume resume`").is_ok() {
            volume.fence.resumed_all = serial;
        }
        Ok(())
    };
    commit(&manager, only(&name), resume, event).await?;
    inspect::volume(&manager.state(), &name)
}

/// Those in one seat or else in all, and those of `also` that still have any seat.
fn grants_in(
    state: &State,
    volume: &Volume,
    seat: Option<&String>,
    also: &[GrantId],
) -> Result<Vec<GrantId>, Error> {
    let statuses = fences::statuses(state, state.wanted.volume(&volume.name)?.0);
    let seats = statuses.get(&volume.spec.id).map_or(&[][..], |it| &it.seats);
    if let Some(seat) = seat.filter(|_| seats.iter().all(|it| it.name.as_ref() != seat)) {
        return Err(Error::NoSuchSeat { volume: volume.name.clone(), seat: seat.clone() });
    }
    let mut grants = Vec::new();
    for held in seats {
        let tenants = held.holder.iter().chain(&held.heir).map(|tenant| tenant.grant);
        let is_meant = seat.is_none() || held.name.as_ref() == seat;
        grants.extend(tenants.filter(|grant| is_meant || also.contains(grant)));
    }
    Ok(grants)
}

/// Some volumes of one group, and at least one.
pub(super) type Names = BTreeSet<Name>;

fn only(name: &Name) -> Names {
    Names::from([name.clone()])
}

fn group_of<'a>(state: &'a State, names: &Names) -> Result<&'a Group, Error> {
    Ok(state.wanted.volume(names.first().expect("there is at least one"))?.0)
}

/// Waits for the volumes' shards to report what their logs say now, and returns their group.
async fn await_fences(manager: &Manager, names: &Names) -> Result<GroupId, Error> {
    let (_fast_reports, began) = (manager.request_fast_reports(), manager.now());
    let group = group_of(&manager.state(), names)?.name.clone();
    await_service(manager, &group).await?;
    let reported = |state: &State| {
        let group = group_of(state, names).ok()?;
        let volumes = group.volumes.iter().filter(|volume| names.contains(&volume.name));
        let mut shards =
            HashSet::<_>::from_iter(volumes.map(|volume| volume.spec.shard)).into_iter();
        shards.all(|it| fences::is_reported_since(state, group, it, began)).then_some(group.id)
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
    names: Names,
    edit: impl Fn(&State, &mut Volume) -> Result<(), Error> + Send + 'static,
    event: String,
) -> Result<(), Error> {
    let _fast_reports = manager.request_fast_reports();
    let group = change(manager, names.clone(), edit, event).await?;
    await_commit(manager, &[group], |volume| names.contains(volume)).await
}

async fn change(
    manager: &Manager,
    names: Names,
    edit: impl Fn(&State, &mut Volume) -> Result<(), Error> + Send + 'static,
    event: String,
) -> Result<GroupId, Error> {
    let plan = move |state: &State| {
        let group = fences::edited(state, group_of(state, &names)?, |volumes| {
            let mut missing = names.clone();
            for volume in volumes.iter_mut().filter(|volume| names.contains(&volume.name)) {
                missing.remove(&volume.name);
                edit(state, volume)?;
            }
            missing.pop_first().map_or(Ok(()), |name| Err(Error::NoSuchVolume(name)))
        })?;
        let edited = (group.id, group.name.clone());
        Ok((gateways::edit(state).into_iter().chain([group.into()]).collect(), edited))
    };
    let (id, name) = manager.edit(plan).await?;
    record(manager, Some(&name), event);
    Ok(id)
}
