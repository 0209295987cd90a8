//! Creates many volumes, and the groups that they lack, in a few durable steps.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use twinsite_api::Name;
use twinsite_api::admin::{Import, ImportRow, Imported};
use twinsite_protocol::types::ids::GroupId;

use super::group_creation::{self, NewGroup};
use super::{await_service, growth, record, volumes};
use crate::catalog::{Edit, Group};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::attachments::Inheritance;
use crate::rules::placement::shape::{VolumeTotals, next_shard};
use crate::rules::{names, revisions};
use crate::state::State;

pub(crate) async fn import(manager: Manager, request: Import) -> Result<Imported, Error> {
    let rows: Arc<[ImportRow]> = request.rows.into();
    volumes::await_directories(&manager).await;
    let ImportGroups { missing, existing } = validate_rows(&manager.state(), &rows)?;
    let _fast_reports = manager.request_fast_reports();
    for (group, _) in &existing {
        await_service(&manager, group).await?;
    }
    growth::add_shards_for(&manager, existing).await?;
    let founded = group_creation::create_groups(&manager, missing, request.options).await?;
    let imported = Imported { groups: founded.len(), volumes: rows.len() };

    let planned = rows.clone();
    let groups = match manager.edit(move |state| plan(state, &planned)).await {
        Ok(groups) => groups,
        Err(error) => {
            group_creation::undo(&manager, founded).await?;
            return Err(error);
        }
    };
    let Imported { groups: new, volumes } = imported;
    record(&manager, None, format!("imported {volumes} volume(s), creating {new} group(s)"));
    let names: HashSet<_> = rows.iter().map(|row| &row.volume).collect();
    volumes::await_commit(&manager, &groups, |name| names.contains(name)).await?;
    Ok(imported)
}

/// The groups that the rows of an import name, each with the totals of its new volumes.
struct ImportGroups {
    missing: Vec<NewGroup>,
    existing: Vec<(Name, VolumeTotals)>,
}

fn validate_rows(state: &State, rows: &[ImportRow]) -> Result<ImportGroups, Error> {
    names::require_unused(state, rows.iter().map(|row| &row.volume))?;
    let mut groups = BTreeMap::new();
    let mut listed = HashSet::new();
    for row in rows {
        volumes::check_new(state, &row.volume, row.size_bytes)?;
        if !listed.insert(&row.volume) {
            return Err(Error::RepeatedRow(row.volume.clone()));
        }
        let existing = state.wanted.find(&row.group);
        let group = groups.entry(&row.group).or_insert_with(|| NewGroup {
            name: row.group.clone(),
            prefer: existing.map_or(row.prefer_site, Group::preference),
            totals: VolumeTotals::default(),
        });
        if group.prefer != row.prefer_site
            && existing.is_none_or(|it| row.prefer_site != it.prefer.into())
        {
            return Err(Error::MixedPreference {
                group: row.group.clone(),
                row: row.prefer_site,
                prefer: group.prefer,
            });
        }
        group.totals = group.totals.with(row.size_bytes);
    }
    let (missing, existing): (Vec<_>, Vec<_>) =
        groups.into_values().partition(|group| state.wanted.find(&group.name).is_none());
    Ok(ImportGroups {
        missing,
        existing: existing.into_iter().map(|it| (it.name, it.totals)).collect(),
    })
}

fn plan(state: &State, rows: &[ImportRow]) -> Result<(Vec<Edit>, Vec<GroupId>), Error> {
    names::require_unused(state, rows.iter().map(|row| &row.volume))?;
    let mut groups: HashMap<GroupId, Group> = HashMap::new();
    let inheritance = Inheritance::of(state);
    for row in rows {
        // Another command may have taken the name while the groups were being created.
        volumes::check_new(state, &row.volume, row.size_bytes)?;
        let group = state.wanted.founded_group(&row.group)?;
        let revised = match groups.entry(group.id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(revisions::next(state, group)?),
        };
        let added = revised.add_volume(row.volume.clone(), next_shard(revised), row.size_bytes);
        added.set_access(row.access, state.promotions(group.id));
        inheritance.pass_to(group.id, added);
    }
    Ok(groups.into_iter().map(|(id, group)| (Edit::from(group), id)).unzip())
}
