//! Copies the catalog out, and brings back what it has lost.
//!
//! A restore only adds. It leaves alone whatever the catalog has or knows to have been deleted, so
//! the wrong backup does no harm, and backups can be restored in any order.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use twinsite_api::admin::Restored;
use twinsite_identity::group_id_of;
use twinsite_protocol::ids::GroupId;

use super::record;
use crate::catalog::{Edit, Group, Memory, Record, Volume};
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
    let present = manager.records().await?.iter().map(|it| it.key().to_string()).collect();
    let (restored, memories) = manager.edit(move |state| plan(state, records, &present)).await?;
    manager.update(|state| memories.into_iter().for_each(|(id, memory)| state.recall(id, memory)));
    let Restored { groups, volumes } = restored;
    record(&manager, None, format!("restored {groups} group(s) and {volumes} volume(s)"));

    let version = manager.state().orders.directory_version();
    manager
        .until(SILENCE, |state| state.reports.gateways_have(version, state.now).then_some(()))
        .await;
    Ok(restored)
}

fn parse(file: &[u8]) -> Result<Vec<Record>, Error> {
    let bad = |reason| Error::Malformed(format!("nothing was restored: {reason}"));
    let backup: Backup = serde_json::from_slice(file)
        .map_err(|error| bad(format!("that is not a whole backup of a catalog ({error})")))?;
    match backup.twinsite_catalog_format {
        FORMAT => Ok(backup.records),
        other => Err(bad(format!("the backup has format {other}, and only {FORMAT} is known"))),
    }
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
            Record::Group(saved) if !saved.founded || state.orders.is_buried(saved.id) => {}
            // Its nodes would show this key to the witness, which would then drop their connections.
            Record::Group(saved) if group_id_of(saved.key) != saved.id => {
                let reason = format!("the key of group {} does not match its id", saved.name);
                return Err(Error::Malformed(format!("nothing was restored: {reason}")));
            }
            Record::Group(saved) => {
                let current = state.wanted.get(saved.id);
                let volumes = lost_volumes(state, &saved, current)?;
                restored.volumes += volumes.len();
                match current {
                    Some(_) if volumes.is_empty() => {}
                    Some(current) => {
                        let mut group = current.revised();
                        group.volumes.extend(volumes);
                        edits.push(group.into());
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
            other => edits.push(Edit::Put(other)),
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
    let lost = saved.volumes.iter().filter(|volume| !known.contains(&volume.spec.id));
    lost.map(|volume| match state.wanted.volume(&volume.name) {
        Ok(_) => Err(Error::NameTaken { kind: "volume", name: volume.name.clone() }),
        Err(_) => Ok(volume.clone()),
    })
    .collect()
}
