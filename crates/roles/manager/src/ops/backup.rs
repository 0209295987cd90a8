//! Copies the catalog out, and brings back what it has lost.
//!
//! A restore only adds. It leaves alone whatever the catalog has or knows to have been deleted, so
//! backups can be restored in any order. It brings back names, and orders no change: placements, sizes
//! and settings are taken from the nodes, as [`crate::rules::revisions`] explains.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use twinsite_api::Name;
use twinsite_api::admin::{Duty, Restored, ResyncControl};
use twinsite_protocol::types::fence::FencePolicy;
use twinsite_protocol::types::ids::{GroupId, ShardIndex};

use super::record;
use super::resync::CAP_MIN;
use crate::catalog::{Edit, Group, Memory, Node, Record, Volume};
use crate::error::Error;
use crate::manager::Manager;
use crate::state::{SILENCE, State};

const FORMAT: u32 = 2;

#[derive(Serialize, Deserialize)]
pub(crate) struct Backup {
    twinsite_catalog_format: u32,
    records: Vec<Record>,
}

/// Without the events, which describe the past and not what is wanted.
pub(crate) async fn back_up(manager: Manager) -> Result<Backup, Error> {
    let mut records = manager.records().await?;
    records.retain(|record| !matches!(record, Record::Event(..)));
    Ok(Backup { twinsite_catalog_format: FORMAT, records })
}

pub(crate) async fn restore(manager: Manager, file: Vec<u8>) -> Result<Restored, Error> {
    let records = parse(&file)?;
    check(&records).map_err(refusal)?;
    let _hurry = manager.hurry();
    let present = manager.records().await?.iter().map(|it| it.key().to_string()).collect();
    let (restored, memories) = manager.edit(move |state| plan(state, records, &present)).await?;
    manager.update(|state| memories.into_iter().for_each(|(id, memory)| state.recall(id, memory)));
    let Restored { groups, volumes } = restored;
    record(&manager, None, format!("restored {groups} group(s) and {volumes} volume(s)"));

    // Those of a group that does not serve stay unconfirmed, and do not hold up the reply for long.
    let all_confirmed = |state: &State| {
        let is_confirmed =
            |it: &Group| !it.is_restored() && it.volumes.iter().all(|it| !it.unconfirmed);
        state.wanted.groups().all(is_confirmed).then_some(())
    };
    manager.until(SILENCE, all_confirmed).await;
    let version = manager.state().orders.directory_version();
    manager
        .until(SILENCE, |state| state.reports.gateways_have(version, state.now).then_some(()))
        .await;
    Ok(restored)
}

fn parse(file: &[u8]) -> Result<Vec<Record>, Error> {
    let backup: Backup = serde_json::from_slice(file)
        .map_err(|error| refusal(format!("that is not a whole backup of a catalog ({error})")))?;
    match backup.twinsite_catalog_format {
        FORMAT => Ok(backup.records),
        other => Err(refusal(format!("the backup has format {other}, and only {FORMAT} is known"))),
    }
}

/// Applies the checks that the commands which wrote the records would have applied.
fn check(records: &[Record]) -> Result<(), String> {
    let (mut keys, mut group_names) = (HashSet::new(), HashSet::new());
    let (mut volume_names, mut volume_ids) = (HashSet::new(), HashSet::new());
    for record in records {
        if !keys.insert(record.key().to_string()) {
            return Err(format!("it has the record {} twice", record.key()));
        }
        match record {
            Record::Group(group) => {
                group.check().map_err(|why| format!("group {} is invalid: {why}", group.name))?;
                if group.founded && !group_names.insert(&group.name) {
                    return Err(format!("it has two groups called {}", group.name));
                }
                for volume @ Volume { name, spec, .. } in &group.volumes {
                    if !fence_counters(volume).all(can_rise) {
                        return Err(format!("the fences of volume {name} are out of range"));
                    }
                    if !volume_names.insert(name) || !volume_ids.insert(spec.id) {
                        return Err(format!("it has volume {name} in two groups"));
                    }
                }
            }
            Record::Memory(group, Memory { config, .. }) => {
                if config.members.is_empty() || config.placements().any(|it| it.shard.0 == u16::MAX)
                {
                    return Err(format!("the members of group {:016x} are invalid", group.0));
                }
            }
            Record::ResyncControl(ResyncControl {
                cap_bytes_per_second: Some(..CAP_MIN), ..
            }) => {
                return Err("its cap on resync is too low".to_owned());
            }
            Record::Node(node) if !can_rise(node.removal_revision) => {
                return Err(format!("the removal of node {} is out of range", node.name));
            }
            Record::Node(node) => drop(node.name.parse::<Name>().map_err(|why| why.to_string())?),
            Record::ResyncControl(_) | Record::Tombstone(_) | Record::Event(..) => {}
        }
    }
    Ok(())
}

/// Other processes keep the highest value that they have seen of such a counter. One that could not
/// rise any more would make every later command that depends on it do nothing.
fn can_rise(counter: u64) -> bool {
    i64::try_from(counter).is_ok()
}

fn fence_counters(volume: &Volume) -> impl Iterator<Item = u64> {
    let FencePolicy { revoked, access, unfence_requests, takeover } = &volume.fence;
    let takeover = takeover.iter().flat_map(|it| [it.number, it.access.0, it.sessionless_floor.0]);
    let attachments = volume.hosts.values().map(|epoch| epoch.0);
    [revoked.bound().0, access.0, *unfence_requests].into_iter().chain(takeover).chain(attachments)
}

fn refusal(reason: String) -> Error {
    Error::Malformed(format!("nothing was restored: {reason}"))
}

type Recalled = HashMap<GroupId, Option<Memory>>;

fn plan(
    state: &State,
    records: Vec<Record>,
    present: &HashSet<String>,
) -> Result<(Vec<Edit>, (Restored, Recalled)), Error> {
    let (mut edits, mut restored) = (Vec::new(), Restored::default());
    let (mut recalled, mut memories) = (Recalled::new(), HashMap::new());
    for record in records {
        match record {
            Record::Group(saved) if !saved.founded || state.is_deleted(saved.id) => {}
            Record::Group(saved) => {
                let (current, saved) = (state.wanted.get(saved.id), saved.into_restored());
                let volumes = lost_volumes(state, &saved, current)?;
                restored.volumes += volumes.len();
                match current {
                    Some(_) if volumes.is_empty() => {}
                    // The layout leaves these volumes out for now, so it needs no new revision.
                    Some(current) => {
                        let volumes = [current.volumes.clone(), volumes].concat();
                        edits.push(Group { volumes, ..current.clone() }.into());
                    }
                    None if state.wanted.find(&saved.name).is_some() => {
                        return Err(Error::NameTaken { kind: "group", name: saved.name });
                    }
                    None => {
                        restored.groups += 1;
                        recalled.insert(saved.id, None);
                        edits.push(saved.into());
                    }
                }
            }
            Record::Memory(group, memory) => drop(memories.insert(group, memory)),
            Record::Event(..) => {}
            other if present.contains(&other.key().to_string()) => {}
            Record::Tombstone(tombstone) => {
                if state.reports.has_live_volume(tombstone.id, &tombstone.volume_ids()) {
                    let id = tombstone.id.0;
                    return Err(refusal(format!(
                        "it would delete group {id:016x}, which is in use"
                    )));
                }
                edits.push(tombstone.into());
            }
            // A pause may have been ended since, and would leave groups on one site.
            Record::ResyncControl(control) => {
                let control = ResyncControl { paused: false, ..control };
                edits.push(Edit::Put(Record::ResyncControl(control)));
            }
            Record::Node(saved) => edits.push(Edit::Put(Record::Node(node(state, saved)?))),
        }
    }
    recalled.iter_mut().for_each(|(group, memory)| *memory = memories.remove(group));
    Ok((edits, (restored, recalled)))
}

fn lost_volumes(
    state: &State,
    saved: &Group,
    current: Option<&Group>,
) -> Result<Vec<Volume>, Error> {
    let listed = current.iter().flat_map(|group| &group.volumes).map(|volume| volume.spec.id);
    let deleted = current.iter().flat_map(|group| &group.deleted_volumes).map(|(id, _)| *id);
    let known: HashSet<_> = listed.chain(deleted).collect();
    let last_shard = ShardIndex(current.unwrap_or(saved).options.shards - 1);
    let lost = saved.volumes.iter().filter(|volume| !known.contains(&volume.spec.id));
    lost.map(|volume| {
        if state.wanted.volume(&volume.name).is_ok() {
            return Err(Error::NameTaken { kind: "volume", name: volume.name.clone() });
        }
        // The catalog may not know of its shard yet. The copy that confirms it corrects this.
        let mut volume = volume.clone();
        volume.spec.shard = volume.spec.shard.min(last_shard);
        Ok(volume)
    })
    .collect()
}

/// A drain may have been undone since the backup, and a removed node may have been added again.
fn node(state: &State, saved: Node) -> Result<Node, Error> {
    let alike = state.fleet.nodes().iter().filter(|it| it.id == saved.id || it.name == saved.name);
    for Node { id, name, site, .. } in alike {
        if (*id, name, *site) != (saved.id, &saved.name, saved.site) {
            let (other, id) = (&saved.name, id.0);
            return Err(refusal(format!(
                "its node {other} conflicts with {name}, which is node {id} of site {site}"
            )));
        }
    }
    let stays_removed = saved.duty == Duty::Removed
        && !state.reports.is_a_member(saved.id)
        && !state.reports.knows_of_return(saved.id, saved.removal_revision);
    Ok(Node { duty: if stays_removed { Duty::Removed } else { Duty::InService }, ..saved })
}
