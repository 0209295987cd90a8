//! The commands that control which hosts may use a volume: attach, detach, set and unfence. Also
//! the one that retires a gateway.
//!
//! An attachment concerns only gateways, so it works even while the group is unavailable, if this
//! manager has ever heard it serve. The other commands
//! change the volume's fence policy, and return once its shard has committed the change.

use twinsite_api::Name;
use twinsite_api::admin::VolumeView;
use twinsite_protocol::types::fence::Access;

use super::volumes::{await_commit, await_gateways};
use super::{await_service, inspect, record};
use crate::catalog::{Group, Volume};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::{fences, gateways};
use crate::state::State;

pub(crate) async fn attach(manager: Manager, name: Name, host: Name) -> Result<VolumeView, Error> {
    let event = format!("volume {name} attached to {host}");
    let attach = move |volume: &mut Volume| {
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
    await_gateways(&manager).await;
    inspect::volume(&manager.state(), &name)
}

/// Detaches a host. The change is recorded even if the group is unavailable, since gateways can
/// still enforce it. Naming a host that is not attached is an error, so that a misspelt name does
/// not pass for a successful detachment.
pub(crate) async fn detach(manager: Manager, name: Name, host: Name) -> Result<VolumeView, Error> {
    let (detached, event) = (host.clone(), format!("volume {name} detached from {host}"));
    let detach = move |volume: &mut Volume| match volume.detach(&detached) {
        true => Ok(()),
        false => Err(Error::NotAttached { volume: volume.name.clone(), host: detached }),
    };
    commit(&manager, &name, detach, event).await.map_err(|error| match error {
        Error::Uncommitted { group, volume, reason } => {
            Error::DetachUncommitted { group, volume, host, reason }
        }
        other => other,
    })
}

pub(crate) async fn set(manager: Manager, name: Name, access: Access) -> Result<VolumeView, Error> {
    let group = manager.state().wanted.volume(&name)?.0.name.clone();
    await_service(&manager, &group).await?;
    let id = manager.state().wanted.founded_group(&group)?.id;
    let promotions = manager.state().config(id).map_or(0, |it| it.id.timeline.promotions);
    let set = move |volume: &mut Volume| {
        volume.set_access(access, promotions);
        Ok(())
    };
    commit(&manager, &name, set, format!("volume {name} set to {access} access")).await
}

pub(crate) async fn unfence(manager: Manager, name: Name) -> Result<VolumeView, Error> {
    let group = manager.state().wanted.volume(&name)?.0.name.clone();
    await_service(&manager, &group).await?;
    let unfence = |volume: &mut Volume| {
        volume.fence.unfence_requests = volume.fence.unfence_requests.saturating_add(1);
        volume.fence_pending = true;
        Ok(())
    };
    commit(&manager, &name, unfence, format!("volume {name} unfenced")).await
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
    edit: impl FnOnce(&mut Volume) -> Result<(), Error> + Send + 'static,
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
    edit: impl FnOnce(&mut Volume) -> Result<(), Error> + Send + 'static,
    event: String,
) -> Result<Group, Error> {
    let edited = name.clone();
    let plan = move |state: &State| {
        let before = state.wanted.volume(&edited)?.0;
        let mut group = fences::follow(state, before).unwrap_or_else(|| before.clone());
        let volume = group.volumes.iter_mut().find(|volume| volume.name == edited);
        edit(volume.expect("it was found in this group"))?;
        let group = fences::revised(state, before, group);
        let edits = gateways::edit(state).into_iter().chain([group.clone().into()]);
        Ok((edits.collect(), group))
    };
    let group = manager.edit(plan).await?;
    record(manager, Some(&group.name), event);
    Ok(group)
}
