//! Creates many volumes, and the groups that they lack, in a few durable steps.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use twinsite_api::Name;
use twinsite_api::admin::{Import, ImportRow, Imported};
use twinsite_protocol::ids::{GroupId, Site};

use super::{await_service, founding, record, volumes};
use crate::catalog::{Edit, Group};
use crate::error::Error;
use crate::manager::Manager;
use crate::state::State;

pub(crate) async fn import(manager: Manager, request: Import) -> Result<Imported, Error> {
    let rows: Arc<[ImportRow]> = request.rows.into();
    let Survey { missing, existing } = survey(&manager.state(), &rows)?;
    let _hurry = manager.hurry();
    for group in existing {
        await_service(&manager, group).await?;
    }
    let founded = founding::found(&manager, missing, request.options).await?;
    let imported = Imported { groups: founded.len(), volumes: rows.len() };

    let planned = rows.clone();
    let groups = match manager.edit(move |state| plan(state, &planned)).await {
        Ok(groups) => groups,
        Err(error) => {
            founding::undo(&manager, founded).await?;
            return Err(error);
        }
    };
    let Imported { groups: new, volumes } = imported;
    record(&manager, None, format!("imported {volumes} volume(s), creating {new} group(s)"));
    let names: HashSet<_> = rows.iter().map(|row| &row.volume).collect();
    volumes::await_commit(&manager, &groups, |name| names.contains(name)).await?;
    Ok(imported)
}

/// The groups that valid rows name.
struct Survey<'a> {
    missing: Vec<(Name, Site)>,
    existing: BTreeSet<&'a Name>,
}

fn survey<'a>(state: &State, rows: &'a [ImportRow]) -> Result<Survey<'a>, Error> {
    let mut survey = Survey { missing: Vec::new(), existing: BTreeSet::new() };
    let mut preferences = HashMap::new();
    let mut listed = HashSet::new();
    for row in rows {
        volumes::check_new(state, &row.volume, row.size_bytes)?;
        if !listed.insert(&row.volume) {
            return Err(Error::RepeatedRow(row.volume.clone()));
        }
        let prefer = *preferences.entry(&row.group).or_insert_with(|| {
            if let Some(group) = state.wanted.find(&row.group) {
                survey.existing.insert(&row.group);
                return group.prefer;
            }
            survey.missing.push((row.group.clone(), row.prefer_site));
            row.prefer_site
        });
        if prefer != row.prefer_site {
            return Err(Error::MixedPreference { group: row.group.clone(), prefer });
        }
    }
    Ok(survey)
}

fn plan(state: &State, rows: &[ImportRow]) -> Result<(Vec<Edit>, Vec<GroupId>), Error> {
    let mut groups: HashMap<GroupId, Group> = HashMap::new();
    for row in rows {
        // Another command may have taken the name while the groups were being founded.
        volumes::check_new(state, &row.volume, row.size_bytes)?;
        let group = state.wanted.founded_group(&row.group)?;
        let revised = groups.entry(group.id).or_insert_with(|| group.revised());
        revised.add_volume(row.volume.clone(), row.size_bytes);
    }
    Ok(groups.into_iter().map(|(id, group)| (Edit::from(group), id)).unzip())
}
