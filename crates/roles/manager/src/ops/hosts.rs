//! The commands that control which hosts may use a volume: attach, detach, set and unfence.
//!
//! Attachments and limits concern only gateways, so they work even while the group is unavailable.
//! The other commands change the volume's fence policy, and return once its shard has committed it.

use twinsite_api::Name;
use twinsite_api::admin::{SetVolume, VolumeView};

use super::volumes::{await_commit, await_gateways};
use super::{await_service, inspect, record};
use crate::catalog::{Group, Volume};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::fences;
use crate::state::State;

pub(crate) async fn attach(manager: Manager, name: Name, host: Name) -> Result<VolumeView, Error> {
    let event = format!("volume {name} attached to {host}");
    let attach = move |volume: &mut Volume| {
        volume.attach(host);
        Ok(())
    };
    let _fast_reports = manager.request_fast_reports();
    change(&manager, &name, attach, event).await?;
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

pub(crate) async fn set(
    manager: Manager,
    name: Name,
    request: SetVolume,
) -> Result<VolumeView, Error> {
    let SetVolume { access, max_requests_per_second: requests, max_bytes_per_second: bytes } =
        request;
    if let Some(words) = limit_change(requests, bytes) {
        let set = move |volume: &mut Volume| {
            volume.limit.set(requests, bytes);
            Ok(())
        };
        let _fast_reports = manager.request_fast_reports();
        change(&manager, &name, set, format!("volume {name}: {words}")).await?;
        await_gateways(&manager).await;
    }
    let Some(access) = access else { return inspect::volume(&manager.state(), &name) };
    let group = manager.state().wanted.volume(&name)?.0.name.clone();
    await_service(&manager, &group).await?;
    let set = move |volume: &mut Volume| {
        volume.set_access(access);
        Ok(())
    };
    commit(&manager, &name, set, format!("volume {name} set to {access} access")).await
}

/// Describes a change of limits for the log of events, if there is one.
pub(super) fn limit_change(requests: Option<u64>, bytes: Option<u64>) -> Option<String> {
    let words = [(requests, "requests"), (bytes, "bytes")].map(|(rate, unit)| match rate? {
        0 => Some(format!("limit on {unit} removed")),
        rate => Some(format!("limit set to {rate} {unit} a second")),
    });
    words.into_iter().flatten().reduce(|first, second| format!("{first}, and {second}"))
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
        Ok((vec![group.clone().into()], group))
    };
    let group = manager.edit(plan).await?;
    record(manager, Some(&group.name), event);
    Ok(group)
}
