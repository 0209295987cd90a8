//! Attaches volumes to hosts. It concerns only gateways, so it works while a group does not.

use std::collections::BTreeSet;

use twinsite_api::Name;
use twinsite_api::admin::VolumeView;

use super::volumes::await_gateways;
use super::{inspect, record};
use crate::error::Error;
use crate::manager::Manager;
use crate::state::State;

pub(crate) async fn attach(manager: Manager, name: Name, host: Name) -> Result<VolumeView, Error> {
    let event = format!("volume {name} attached to {host}");
    let add = move |hosts: &mut BTreeSet<Name>| {
        hosts.insert(host.clone());
        Ok(())
    };
    change(&manager, name, add, event).await
}

/// A host that is not attached is an error, or a misspelt name would leave the real one in.
pub(crate) async fn detach(manager: Manager, name: Name, host: Name) -> Result<VolumeView, Error> {
    let (volume, event) = (name.clone(), format!("volume {name} detached from {host}"));
    let remove = move |hosts: &mut BTreeSet<Name>| {
        let absent = || Error::NotAttached { volume: volume.clone(), host: host.clone() };
        hosts.remove(&host).then_some(()).ok_or_else(absent)
    };
    change(&manager, name, remove, event).await
}

async fn change(
    manager: &Manager,
    name: Name,
    change: impl Fn(&mut BTreeSet<Name>) -> Result<(), Error> + Send + 'static,
    event: String,
) -> Result<VolumeView, Error> {
    let edited = name.clone();
    let edit = move |state: &State| {
        let mut group = state.wanted.volume(&edited)?.0.clone();
        let volume = group.volumes.iter_mut().find(|volume| volume.name == edited);
        change(&mut volume.expect("it was found in this group").hosts)?;
        let owner = group.name.clone();
        Ok((vec![group.into()], owner))
    };
    let _hurry = manager.hurry();
    let group = manager.edit(edit).await?;
    record(manager, Some(&group), event);
    await_gateways(manager).await;
    inspect::volume(&manager.state(), &name)
}
