//! The catalog's groups, indexed by id, by name and by the names of their volumes.

use std::collections::{BTreeMap, HashMap};

use twinsite_api::Name;
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::util::tables::Map;

use crate::catalog::{Group, Volume};
use crate::error::Error;

#[derive(Default)]
pub(crate) struct Wanted {
    groups: Map<GroupId, Group>,
    group_names: BTreeMap<Name, GroupId>,
    volume_names: HashMap<Name, GroupId>,
    /// Groups whose creation an earlier leader did not finish. They are not indexed by name, and no
    /// layout is sent for them, because the catalog may be stale and the creation may have finished
    /// after all.
    abandoned: HashMap<GroupId, Group>,
}

impl Wanted {
    /// The groups, in order of name.
    pub(crate) fn groups(&self) -> impl ExactSizeIterator<Item = &Group> {
        self.group_names.values().map(|id| &self.groups[id])
    }

    pub(crate) fn abandoned(&self) -> impl Iterator<Item = &Group> {
        self.abandoned.values()
    }

    pub(crate) fn is_abandoned(&self, id: GroupId) -> bool {
        self.abandoned.contains_key(&id)
    }

    pub(crate) fn get(&self, id: GroupId) -> Option<&Group> {
        self.groups.get(&id)
    }

    pub(crate) fn find(&self, name: &Name) -> Option<&Group> {
        self.group_names.get(name).map(|id| &self.groups[id])
    }

    pub(crate) fn group(&self, name: &Name) -> Result<&Group, Error> {
        self.find(name).ok_or_else(|| Error::NoSuchGroup(name.clone()))
    }

    pub(crate) fn one_or_all(&self, name: Option<&Name>) -> Result<Vec<&Group>, Error> {
        name.map_or_else(|| Ok(self.groups().collect()), |name| Ok(vec![self.group(name)?]))
    }

    pub(crate) fn founded_group(&self, name: &Name) -> Result<&Group, Error> {
        let group = self.group(name)?;
        if group.founded { Ok(group) } else { Err(Error::StillBeingCreated(name.clone())) }
    }

    pub(crate) fn volume(&self, name: &Name) -> Result<(&Group, &Volume), Error> {
        let id = self.volume_names.get(name).ok_or_else(|| Error::NoSuchVolume(name.clone()))?;
        let group = &self.groups[id];
        let volume = group.volumes.iter().find(|volume| volume.name == *name);
        match volume.expect("the index follows the groups") {
            Volume { deleted: Some(_), .. } => Err(Error::VolumeDeleted(name.clone())),
            volume => Ok((group, volume)),
        }
    }

    pub(super) fn put(&mut self, group: Group) {
        self.abandoned.remove(&group.id);
        self.forget_names(group.id);
        self.group_names.insert(group.name.clone(), group.id);
        self.volume_names
            .extend(group.volumes.iter().map(|volume| (volume.name.clone(), group.id)));
        self.groups.insert(group.id, group);
    }

    pub(super) fn abandon(&mut self, group: Group) {
        self.abandoned.insert(group.id, group);
    }

    pub(super) fn remove(&mut self, id: GroupId) {
        self.abandoned.remove(&id);
        self.forget_names(id);
        self.groups.swap_remove(&id);
    }

    fn forget_names(&mut self, id: GroupId) {
        let Some(group) = self.groups.get(&id) else { return };
        self.group_names.remove(&group.name);
        for volume in &group.volumes {
            self.volume_names.remove(&volume.name);
        }
    }
}
