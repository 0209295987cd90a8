//! Brings back into the catalog what the nodes hold and no backup lists.
//!
//! The nodes supply the groups and volumes, and the gateways the volumes' names and attachments.
//! The records then enter the catalog as restored ones do, so they order nothing until the nodes
//! have confirmed them.

use std::collections::{BTreeSet, HashMap, HashSet};

use twinsite_api::Name;
use twinsite_api::admin::{Adopt, Restored};
use twinsite_protocol::types::ids::{GroupId, ShardIndex, VolumeId};

use super::{backup, record};
use crate::catalog::{Disregard, Edit, Group, Record, Volume};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::{names, unlisted};
use crate::state::{REPORT_TTL, Recollections, State};

pub(crate) async fn adopt(manager: Manager, options: Adopt) -> Result<Restored, Error> {
    let _fast_reports = manager.request_fast_reports();
    ask_gateways(&manager).await;
    // The operator may have vouched just now.
    manager.wait_until(REPORT_TTL, |state| require_vouched_survivors(state).ok()).await;
    let (adopted, groups) = manager
        .edit(move |state| require_vouched_survivors(state).map(|()| plan(state, options)))
        .await?;
    manager.update(|state| groups.into_iter().for_each(|id| state.restore_last_known(id, None)));
    let Restored { groups, volumes, .. } = adopted;
    record(&manager, None, format!("adopted {groups} group(s) and {volumes} volume(s)"));
    if options.ignore_contested {
        let count = manager.edit(|state| Ok(disregard_invented_groups(state))).await?;
        if count > 0 {
            record(
                &manager,
                None,
                format!("ignored {count} group(s) that only a witness knows of"),
            );
        }
    }
    if options.give_up_names {
        let count = manager.edit(|state| Ok(give_up_names(state))).await?;
        record(&manager, None, format!("gave up the former names of {count} volume(s)"));
    }
    backup::await_confirmation(&manager).await;
    match unlisted::require_none(&manager.state()) {
        Err(Error::UnlistedVolumes(group)) => Err(Error::NotAdopted { groups, volumes, group }),
        _ => Ok(adopted),
    }
}

/// The catalog vouches for every group that it lists, although an adoption tells it only what the nodes say.
/// A group of both sites then still needs both, but a lone survivor would serve on its own word.
fn require_vouched_survivors(state: &State) -> Result<(), Error> {
    let waits = |group: &Group| {
        let status = state.reports.witness_in_charge(group.id, state.now).and_then(|it| it.1);
        status.is_some_and(|it| it.is_unsure && it.config.sole_site().is_some())
    };
    let waiting = unlisted::groups(state).into_iter().map(|it| it.group).find(waits);
    waiting.map_or(Ok(()), |group| Err(Error::UnvouchedSurvivor(group.name)))
}

fn disregard_invented_groups(state: &State) -> (Vec<Edit>, usize) {
    let groups = names::known_only_to_witnesses(state);
    let disregard = |id: &GroupId| Edit::Put(Record::Disregarded(*id, Disregard::Invented));
    (groups.iter().map(disregard).collect(), groups.len())
}

/// Names are not part of the layout, so this needs no new revision.
fn give_up_names(state: &State) -> (Vec<Edit>, usize) {
    let nameless: HashSet<_> = names::nameless(state).iter().map(|it| it.spec.id).collect();
    let edit = |old: &Group| {
        let mut group = old.clone();
        for volume in &mut group.volumes {
            volume.name_is_given_up |= nameless.contains(&volume.spec.id);
        }
        (group != *old).then(|| group.into())
    };
    (state.wanted.groups().filter_map(edit).collect(), nameless.len())
}

/// Asks every gateway in reach for its directory.
async fn ask_gateways(manager: &Manager) {
    manager.update(|state| state.directories.ask_again());
    let all_answered = |state: &State| {
        let mut gateways = state.reports.gateways(state.now);
        // A manager that has just started does not know every gateway yet.
        let knows_all = state.now >= REPORT_TTL * 2;
        (knows_all && gateways.all(|(id, _)| state.directories.has_answered(id))).then_some(())
    };
    manager.wait_until(REPORT_TTL * 2 + manager.command_timeout() / 2, all_answered).await;
}

/// Each group that is unlisted or has unlisted volumes, without those volumes and beside them.
fn unlisted_records(state: &State) -> Vec<(Group, Vec<Volume>)> {
    let of_listed = state.wanted.groups().filter_map(|group| {
        let volumes = unlisted::volumes_even_if_ignored(state, group);
        (!volumes.is_empty()).then(|| (group.clone(), volumes))
    });
    let groups = unlisted::groups(state);
    let last_change = groups.iter().map(|it| it.group.revision).max().unwrap_or_default();
    let of_unlisted = groups.into_iter().map(|mut it| {
        let volumes = std::mem::take(&mut it.group.volumes);
        it.group.count_from(state.time_as_of(last_change), None);
        (it.group.into_restored(), volumes)
    });
    of_listed.chain(of_unlisted).collect()
}

fn plan(state: &State, options: Adopt) -> (Vec<Edit>, (Restored, Vec<GroupId>)) {
    let (records, directories) = (unlisted_records(state), state.directories.by_volume());
    let name_of = |volume: &Volume| directories.name(volume.spec.id, &volume.name);
    let mut claims = HashMap::<&Name, usize>::new();
    let contested = contested_volumes(state, &records, &directories);
    for (group, volumes) in &records {
        let uncontested = volumes.iter().filter(|it| !contested.contains(&(group.id, it.spec.id)));
        uncontested.filter_map(name_of).for_each(|name| *claims.entry(name).or_default() += 1);
    }
    let is_free = |name: &&Name| claims[name] == 1 && state.wanted.volume(name).is_err();

    let (mut edits, mut adopted, mut new_groups) = (Vec::new(), Restored::default(), Vec::new());
    for (mut group, mut volumes) in records {
        let disputed = volumes.extract_if(.., |it| contested.contains(&(group.id, it.spec.id)));
        let disputed = BTreeSet::from_iter(disputed.map(|volume| volume.spec.id));
        if !options.ignore_contested && !disputed.is_subset(&group.ignored) {
            continue;
        }
        group.ignored.extend(disputed);
        let count = volumes.len();
        for mut volume in volumes {
            volume.name = name_of(&volume).filter(is_free).cloned().unwrap_or(volume.name);
            volume.hosts = directories.hosts(state, group.key, volume.spec.id);
            volume.spec.shard = volume.spec.shard.min(ShardIndex(group.options.shards - 1));
            volume.mark_unconfirmed();
            merge_reported_fences(state, group.id, &mut volume);
            // A lock has outranked the group's tombstone.
            if state.orders.deleted_volumes(group.id).is_some_and(|it| it.contains(&volume.spec.id))
            {
                volume.delete_at_once(group.revision, state.time());
            }
            group.ignored.remove(&volume.spec.id);
            group.volumes.push(volume);
        }
        let is_new = state.wanted.get(group.id).is_none();
        let added = &group.volumes[group.volumes.len() - count..];
        let has_taken_name = is_new && state.wanted.find(&group.name).is_some()
            || added.iter().any(|volume| state.wanted.volume(&volume.name).is_ok());
        if group.check().is_ok() && !has_taken_name {
            new_groups.extend(is_new.then_some(group.id));
            adopted.groups += usize::from(is_new);
            adopted.volumes += count;
            edits.push(group.into());
        }
    }
    (edits, (adopted, new_groups))
}

/// The groups' claims to volumes which may be another group's. Gateways know a volume by its id, so
/// they would send its hosts to the group that was adopted.
fn contested_volumes(
    state: &State,
    records: &[(Group, Vec<Volume>)],
    directories: &Recollections,
) -> HashSet<(GroupId, VolumeId)> {
    let listed = state.wanted.groups().flat_map(|group| &group.volumes);
    let listed: HashSet<_> = listed.map(|volume| volume.spec.id).collect();
    let mut claims = HashMap::<VolumeId, usize>::new();
    for volume in records.iter().flat_map(|(_, volumes)| volumes) {
        *claims.entry(volume.spec.id).or_default() += 1;
    }
    let is_contested = |group: GroupId, volume: VolumeId| {
        let owners = Vec::from_iter(directories.groups(volume));
        listed.contains(&volume)
            || owners.iter().any(|owner| *owner != group)
            || owners.is_empty() && claims[&volume] > 1
    };
    let all =
        records.iter().flat_map(|(group, volumes)| volumes.iter().map(|it| (group.id, it.spec.id)));
    all.filter(|(group, volume)| is_contested(*group, *volume)).collect()
}

/// Drops the attachments that the nodes know to be revoked, which a gateway may have missed.
fn merge_reported_fences(state: &State, group: GroupId, volume: &mut Volume) {
    let fences = state.reports.all_copies(group).flat_map(|(_, copy)| &copy.fences);
    for (_, status) in fences.filter(|(id, _)| *id == volume.spec.id) {
        volume.fence.revoked.merge(&status.policy.revoked);
    }
    twinsite_api::sync::follow_revocations(&mut volume.hosts, &volume.fence.revoked);
}
