//! Changes labels. Only the catalog has them, so they can be changed while their group is unavailable.

use twinsite_api::Name;
use twinsite_api::admin::{GroupView, LABELS_MAX, Labels, SetLabels, VolumeView};
use twinsite_protocol::types::version::Version;

use super::inspect;
use crate::error::Error;
use crate::manager::Manager;
use crate::state::State;

pub(crate) async fn of_group(
    manager: Manager,
    name: Name,
    request: SetLabels,
) -> Result<GroupView, Error> {
    let planned = name.clone();
    let plan = move |state: &State| {
        let mut group = state.wanted.founded_group(&planned)?.clone();
        change(state, &mut group.labels, request)?;
        Ok((vec![group.into()], ()))
    };
    manager.edit(plan).await?;
    inspect::group(&manager.state(), &name)
}

pub(crate) async fn of_volume(
    manager: Manager,
    name: Name,
    request: SetLabels,
) -> Result<VolumeView, Error> {
    let planned = name.clone();
    let plan = move |state: &State| {
        let mut group = state.wanted.volume(&planned)?.0.clone();
        let volume = group.volumes.iter_mut().find(|it| it.name == planned);
        change(state, &mut volume.expect("it was found by this name").labels, request)?;
        Ok((vec![group.into()], ()))
    };
    manager.edit(plan).await?;
    inspect::volume(&manager.state(), &name)
}

fn change(state: &State, labels: &mut Labels, request: SetLabels) -> Result<(), Error> {
    state.versions.require(Version::TAGGED, "a label")?;
    for (key, value) in request.labels {
        match value {
            Some(value) => labels.insert(key, value),
            None => labels.remove(&key),
        };
    }
    (labels.len() <= LABELS_MAX).then_some(()).ok_or(Error::TooManyLabels)
}
