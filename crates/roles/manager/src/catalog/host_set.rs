//! The catalog's record of a set of hosts.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use twinsite_api::Name;
use twinsite_protocol::types::ids::GroupId;

/// It lets nobody in by itself. Commands copy its hosts to the volumes, whose attachments are all
/// that gateways and logs know. So an old record of it cannot undo a detachment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct HostSet {
    pub name: Name,
    pub hosts: BTreeSet<Name>,
    /// Whether it covers a group that is not among the `exceptions`.
    pub covers_by_default: bool,
    pub exceptions: BTreeSet<GroupId>,
    /// Those of its hosts that were once detached from all its volumes, and have not been added since.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub shut_out: BTreeSet<Name>,
}

/// Those that are shut out are not stored among the hosts, since 0.4.0 would let them in.
impl Serialize for HostSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = HostSet { hosts: self.admitted().cloned().collect(), ..self.clone() };
        HostSet::serialize(&stored, serializer)
    }
}

impl<'de> Deserialize<'de> for HostSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<HostSet, D::Error> {
        let stored = HostSet::deserialize(deserializer)?;
        Ok(HostSet { hosts: &stored.hosts | &stored.shut_out, ..stored })
    }
}

impl HostSet {
    pub(crate) fn new(name: Name) -> HostSet {
        HostSet {
            name,
            hosts: BTreeSet::new(),
            covers_by_default: false,
            exceptions: BTreeSet::new(),
            shut_out: BTreeSet::new(),
        }
    }

    /// The hosts to which it passes volumes.
    pub(crate) fn admitted(&self) -> impl Iterator<Item = &Name> {
        self.hosts.difference(&self.shut_out)
    }

    pub(crate) fn covers(&self, group: GroupId) -> bool {
        self.covers_by_default != self.exceptions.contains(&group)
    }

    /// `None` stands for every group, now and later.
    pub(crate) fn set_cover(&mut self, groups: Option<&BTreeSet<GroupId>>, covers: bool) {
        match groups {
            None => (self.covers_by_default, self.exceptions) = (covers, BTreeSet::new()),
            Some(groups) if covers == self.covers_by_default => {
                self.exceptions.retain(|group| !groups.contains(group));
            }
            Some(groups) => self.exceptions.extend(groups),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_stays_out_although_an_older_manager_drops_the_list_of_those_that_are() {
        let [name, kept, out] = ["set", "kept", "out"].map(|it| it.parse::<Name>().unwrap());
        let (hosts, shut_out) = ([kept.clone(), out.clone()].into(), [out].into());
        let set = HostSet { hosts, shut_out, ..HostSet::new(name) };
        let mut stored = serde_json::to_value(&set).unwrap();
        assert_eq!(serde_json::from_value::<HostSet>(stored.clone()).unwrap(), set);
        stored.as_object_mut().unwrap().remove("shut_out").unwrap();
        let rewritten: HostSet = serde_json::from_value(stored).unwrap();
        assert_eq!(Vec::from_iter(rewritten.admitted()), [&kept]);
    }
}
