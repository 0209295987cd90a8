//! The catalog's groups, indexed by id, by name and by the names of their volumes.

use std::collections::{BTreeMap, HashMap, HashSet};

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
    /// Those of deleted volumes. An earlier release let a live volume take such a name.
    handles: HashSet<Name>,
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
        let id = self.volume_names.get(name).ok_or_else(|| match self.handles.contains(name) {
            true => Error::VolumeDeleted(name.clone()),
            false => Error::NoSuchVolume(name.clone()),
        })?;
        let group = &self.groups[id];
        let volume = group.live_volumes().find(|volume| volume.name == *name);
        Ok((group, volume.expect("the index follows the groups")))
    }

    pub(super) fn put(&mut self, group: Group) {
        self.abandoned.remove(&group.id);
        self.forget_names(group.id);
        self.group_names.insert(group.name.clone(), group.id);
        self.volume_names
            .extend(group.live_volumes().map(|volume| (volume.name.clone(), group.id)));
        let deleted = group.volumes.iter().filter(|volume| volume.deleted.is_some());
        self.handles.extend(deleted.map(|volume| volume.name.clone()));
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
            match volume.deleted {
                Some(_) => _ = self.handles.remove(&volume.name),
                None => _ = self.volume_names.remove(&volume.name),
            }
        }
    }
}

#[test]
fn a_live_volume_that_an_earlier_release_let_take_a_handle_stays_apart_from_the_deleted_one() {
    use twinsite_protocol::types::ids::{NodeId, ShardIndex, Site};
    use twinsite_protocol::types::layout::Placement;

    let (name, shard) = (|it: &str| it.parse::<Name>().unwrap(), ShardIndex(0));
    let place = |site: Site| Placement { shard, site, node: NodeId(site.index() as u64) };
    let mut group =
        Group::new(name("g"), Site::A, Default::default(), Site::BOTH.map(place).into());
    let old = group.add_volume(name("old"), shard, 512);
    old.note_deletion(1, Default::default());
    let (handle, old) = (old.name.clone(), old.spec.id);
    let live = group.add_volume(handle.clone(), shard, 512).spec.id;
    group.founded = true;
    group.check().unwrap();

    let mut state = super::State::new(Vec::new(), Vec::new());
    state.apply(group.clone().into());
    assert_eq!(state.wanted.volume(&handle).unwrap().1.spec.id, live);
    assert_eq!(crate::rules::deleted::find(&state, &handle).unwrap().1.spec.id, old);
    group.volumes.remove(0);
    state.apply(group.into());
    assert_eq!(state.wanted.volume(&handle).unwrap().1.spec.id, live);
}
