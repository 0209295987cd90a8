//! Creates and deletes groups.

use std::collections::HashSet;

use twinsite_api::Name;
use twinsite_api::admin::{CreateGroup, GroupView};

use super::founding::{self, Newcomer};
use super::{inspect, record};
use crate::catalog::Group;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::health::Evidence;
use crate::rules::placement::shape::Bulk;
use crate::state::{SILENCE, State};

pub(crate) async fn create(manager: Manager, request: CreateGroup) -> Result<GroupView, Error> {
    let CreateGroup { name, prefer, options } = request;
    founding::found(
        &manager,
        vec![Newcomer { name: name.clone(), prefer, bulk: Bulk::default() }],
        options,
    )
    .await?;
    record(&manager, Some(&name), format!("created, preferring site {prefer}"));

    // The group exists whatever happens now. The wait only spares the reply a passing state.
    let _hurry = manager.hurry();
    let serves = |state: &State| {
        let group = state.wanted.find(&name)?;
        Evidence::of(state, group).is_whole().then_some(())
    };
    manager.until(SILENCE, serves).await;
    inspect::group(&manager.state(), &name)
}

pub(crate) async fn delete(manager: Manager, name: Name) -> Result<(), Error> {
    let planned = name.clone();
    manager
        .edit(move |state| {
            let group = state.wanted.founded_group(&planned)?;
            let volumes = group.volumes.len();
            if volumes > 0 {
                return Err(Error::GroupNotEmpty { group: planned, volumes });
            }
            if has_unlisted_volumes(state, group) {
                return Err(Error::UnlistedVolumes(planned));
            }
            Ok((vec![group.tombstone().into()], ()))
        })
        .await?;
    record(&manager, Some(&name), "deleted".to_owned());
    Ok(())
}

/// Whether the nodes of a group that the catalog shows as empty know better.
fn has_unlisted_volumes(state: &State, group: &Group) -> bool {
    let deleted: HashSet<_> = group.deleted_volumes.iter().map(|(id, _)| id).collect();
    let mut held = state.reports.copies(group).flat_map(|copy| &copy.status.volumes);
    held.any(|(id, _)| !deleted.contains(id))
}
