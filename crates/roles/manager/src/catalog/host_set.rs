//! The catalog's record of a set of hosts.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use twinsite_api::Name;
use twinsite_protocol::types::ids::GroupId;

/// It lets nobody in by itself. Commands copy its hosts to the volumes, whose attachments are all
/// that gateways and logs know. So an old record of it cannot undo a detachment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
