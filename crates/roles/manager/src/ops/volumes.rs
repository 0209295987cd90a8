//! Creates and grows volumes. Each returns once hosts can see the change.

use twinsite_api::admin::{CreateVolume, VolumeView};
use twinsite_api::{Name, words};
use twinsite_protocol::types::ids::{GroupId, VolumeId};
use twinsite_protocol::types::layout::VolumeSpec;
use twinsite_protocol::types::version::Version;

use super::{await_service, growth, inspect, reason, record};
use crate::catalog::{Draft, Group, Volume};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::attachments::Inheritance;
use crate::rules::placement::shape::{VolumeTotals, next_shard};
use crate::rules::{names, restores, revisions};
use crate::state::{REPORT_TTL, State};

pub(crate) async fn create(manager: Manager, request: CreateVolume) -> Result<VolumeView, Error> {
    if is_unrecorded_draft(&manager.state(), &request) {
        return record_draft(manager, request).await;
    }
    let CreateVolume { name, group, size_bytes, access, draft } = request;
    let (volume, owner) = (name.clone(), group.clone());
    let plan = move |state: &State| {
        check_new(state, &volume, size_bytes)?;
        names::require_unused(state, [&volume].into_iter())?;
        let mut group = revisions::next(state, state.wanted.founded_group(&owner)?)?;
        let id = group.id;
        let added = group.add_volume(volume.clone(), next_shard(&group), size_bytes);
        if draft && state.versions.in_force.get() >= Version::FACTS {
            added.draft = Some(Draft { promotions: state.promotions(id) });
        }
        added.set_access(access, state.promotions(id));
        Inheritance::of(state).pass_to(id, added);
        Ok(group)
    };
    check_new(&manager.state(), &name, size_bytes)?;
    await_unused(&manager, &name, &group, None).await?;
    let _fast_reports = manager.request_fast_reports();
    growth::add_shards_for(&manager, vec![(group, VolumeTotals::default().with(size_bytes))])
        .await?;
    change(
        &manager,
        &name,
        plan,
        format!("volume {name} created with {}", words::size(size_bytes)),
    )
    .await?;
    inspect::volume(&manager.state(), &name)
}

/// Whether a copy or a restore asks for the volume that it has begun, which the catalog has as any other.
fn is_unrecorded_draft(state: &State, request: &CreateVolume) -> bool {
    request.draft
        && state.versions.in_force.get() >= Version::FACTS
        && state.wanted.volume(&request.name).is_ok_and(|(group, it)| {
            (&group.name, it.spec.size) == (&request.group, request.size_bytes)
                && it.draft.is_none()
                && it.may_be_unrecorded_draft()
        })
}

async fn record_draft(manager: Manager, request: CreateVolume) -> Result<VolumeView, Error> {
    let name = request.name.clone();
    let plan = move |state: &State| {
        let CreateVolume { name, group, access, .. } = &request;
        let promotions = state.promotions(state.wanted.volume(name)?.0.id);
        revise(state, name, |volume, _| {
            if !is_unrecorded_draft(state, &request) {
                return Err(Error::VolumeExists { volume: name.clone(), group: group.clone() });
            }
            volume.draft = Some(Draft { promotions });
            volume.set_access(*access, promotions);
            Ok(())
        })
    };
    change(&manager, &name, plan, format!("volume {name} is being filled again")).await?;
    inspect::volume(&manager.state(), &name)
}

pub(crate) async fn grow(manager: Manager, name: Name, size: u64) -> Result<VolumeView, Error> {
    let planned = name.clone();
    let plan = move |state: &State| {
        check_size(&planned, size)?;
        let (group, volume) = state.wanted.volume(&planned)?;
        restores::require_not_given_up(state, group, volume)?;
        revise(state, &planned, |volume, _| {
            if volume.is_being_deleted() {
                return Err(Error::BeingDeleted(planned.clone()));
            }
            if size < volume.spec.size {
                return Err(Error::Shrink { volume: planned.clone(), size: volume.spec.size });
            }
            volume.spec.size = size;
            Ok(())
        })
    };
    change(&manager, &name, plan, format!("volume {name} grown to {}", words::size(size))).await?;
    inspect::volume(&manager.state(), &name)
}

/// Fails unless the name turns out to be free for a volume of `group`.
pub(super) async fn await_unused(
    manager: &Manager,
    name: &Name,
    group: &Name,
    renamed: Option<VolumeId>,
) -> Result<(), Error> {
    await_directories(manager).await;
    let is_unused = names::require_free_for(&manager.state(), renamed, [name].into_iter());
    if matches!(is_unused, Err(Error::NamesUnheard(_))) {
        // If the volume's own group is down, that says more.
        await_service(manager, group).await?;
    }
    is_unused
}

/// Gives the gateways and nodes time to tell a manager that has just started what they have.
pub(super) async fn await_directories(manager: &Manager) {
    let knows_enough = |state: &State| {
        let has_names = !names::needs_a_gateway(state) && names::nameless(state).is_empty();
        (has_names && names::needed_node(state).is_none()).then_some(())
    };
    manager.wait_until(manager.command_timeout() / 2, knows_enough).await;
    let all_answered = |state: &State| {
        let mut in_reach = state.reports.gateways(state.now).filter(|(_, is_heard)| *is_heard);
        in_reach.all(|(gateway, _)| state.directories.has_answered(gateway)).then_some(())
    };
    manager.wait_until(REPORT_TTL, all_answered).await;
}

pub(super) fn check_new(state: &State, name: &Name, size: u64) -> Result<(), Error> {
    check_size(name, size)?;
    names::require_not_reserved(name, "deleted", 16)?;
    names::require_not_reserved(name, "volume", 16)?;
    require_free(state, name)
}

pub(super) fn require_free(state: &State, name: &Name) -> Result<(), Error> {
    match state.wanted.volume(name) {
        Ok((_, volume)) if volume.is_being_deleted() || volume.ordered_deletion.is_some() => {
            Err(Error::BeingDeleted(name.clone()))
        }
        Ok((group, _)) => {
            Err(Error::VolumeExists { volume: name.clone(), group: group.name.clone() })
        }
        Err(Error::NoSuchVolume(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Waits until the groups have committed the pending changes to the volumes that `is_ours` selects,
/// and the reachable gateways have the new directory.
pub(super) async fn await_commit(
    manager: &Manager,
    groups: &[GroupId],
    is_ours: impl Fn(&Name) -> bool,
) -> Result<(), Error> {
    let is_awaited = |volume: &&Volume| volume.is_pending() && is_ours(&volume.name);
    let count = |state: &State| volumes_of(state, groups).filter(|(_, it)| is_awaited(it)).count();
    if !manager.wait_until_zero(count).await {
        let stuck = volumes_of(&manager.state(), groups)
            .find(|(_, volume)| is_awaited(volume))
            .map(|(group, volume)| (group.name.clone(), volume.name.clone()));
        if let Some((group, volume)) = stuck {
            return Err(Error::Uncommitted { reason: reason(manager, &group), group, volume });
        }
    }
    await_gateways(manager).await;
    Ok(())
}

pub(super) async fn await_gateways(manager: &Manager) {
    // Each gateway either applies the directory or falls silent. A silent one gets it when it
    // returns.
    let version = manager.state().orders.directory_version();
    let told = |state: &State| state.reports.gateways_have(version, state.now).then_some(());
    manager.wait_until(manager.command_timeout(), told).await;
}

pub(super) fn volumes_of<'a>(
    state: &'a State,
    groups: &'a [GroupId],
) -> impl Iterator<Item = (&'a Group, &'a Volume)> {
    let groups = groups.iter().filter_map(|id| state.wanted.get(*id));
    groups.flat_map(|group| group.volumes.iter().map(move |volume| (group, volume)))
}

fn check_size(name: &Name, size: u64) -> Result<(), Error> {
    if !VolumeSpec::is_valid_size(size) {
        return Err(Error::BadSize { volume: name.clone(), size });
    }
    Ok(())
}

/// Returns the next revision of a volume's group, after `change` has been called with the volume
/// and that revision's number.
fn revise(
    state: &State,
    name: &Name,
    change: impl FnOnce(&mut Volume, u64) -> Result<(), Error>,
) -> Result<Group, Error> {
    let (group, known) = state.wanted.volume(name)?;
    let mut group = revisions::next(state, group)?;
    let volume = group.volumes.iter_mut().find(|volume| volume.spec.id == known.spec.id);
    let volume = volume.ok_or_else(|| Error::NoSuchVolume(name.clone()))?;
    if volume.unconfirmed {
        return Err(Error::MembersUnheard(group.name));
    }
    change(volume, group.revision)?;
    Ok(group)
}

/// Commits the group that `plan` returns, and waits for the volume's change to take effect. `plan`
/// is also called once before any waiting, so that a bad request is refused at once.
pub(super) async fn change(
    manager: &Manager,
    name: &Name,
    plan: impl Fn(&State) -> Result<Group, Error> + Send + 'static,
    event: String,
) -> Result<(), Error> {
    let group = match plan(&manager.state()) {
        // A manager that has just started will hear the members during the wait for service below.
        Ok(Group { name: group, .. })
        | Err(Error::MembersUnheard(group) | Error::Unavailable { group, .. }) => group,
        Err(error) => return Err(error),
    };
    let _fast_reports = manager.request_fast_reports();
    await_service(manager, &group).await?;
    let edit = move |state: &State| {
        let group = plan(state)?;
        let id = group.id;
        Ok((vec![group.into()], id))
    };
    let id = manager.edit(edit).await?;
    record(manager, Some(&group), event);
    await_commit(manager, &[id], |volume| volume == name).await
}
