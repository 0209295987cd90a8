//! The catalog: the manager's durable records, which are all loaded into memory at start.

mod bundles;
mod check;
mod deleted;
mod download;
mod draft;
mod embedded;
mod etcd;
mod group;
mod host_set;
mod last_known;
mod maintenance;
mod node;
mod patch;
mod records;
mod restores;
mod roster;
mod schedule;
mod snapshot;
#[cfg(test)]
mod tests;
pub(crate) mod upgrade;

use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) use bundles::Bundles;
pub(crate) use deleted::Deleted;
pub(crate) use download::Download;
pub(crate) use draft::Draft;
pub(crate) use embedded::Embedded;
pub(crate) use etcd::{Etcd, HeadTracker, LEADER_KEY};
pub(crate) use group::{Group, SCRUB_SECONDS, Tombstone, Volume};
pub(crate) use host_set::HostSet;
pub(crate) use last_known::{Finding, Fork, LastKnown};
pub(crate) use maintenance::{Maintenance, Window};
pub(crate) use node::Node;
pub(crate) use restores::{Origin, Rollback};
pub(crate) use roster::Roster;
pub(crate) use schedule::{Schedule, Turn, check_rule};
use serde::{Deserialize, Serialize};
pub(crate) use snapshot::{LOCK_MAX, Phase, Snapshot};
use twinsite_api::Name;
use twinsite_api::admin::{Event, LoadBalancing, ResyncControl};
use twinsite_api::sync::{Portals, Registration};
use twinsite_protocol::types::ids::{GroupId, NodeId, Site};
use twinsite_protocol::types::version::Version;

/// How long a command waits for one commit. The embedded catalog undoes a commit that took longer.
pub(crate) const COMMIT_TIMEOUT: Duration = Duration::from_secs(60);

/// A transactional store of [`Record`]s.
pub(crate) trait Catalog: Send {
    fn load(&mut self) -> Result<Vec<Record>, CatalogError>;

    /// Durably applies all the edits in order, or none of them. After an error the outcome may be
    /// unknown, and no later commit may then be based on a wrong guess about it. A commit of no edits
    /// still writes, and so shows whether the catalog can be written.
    fn commit(&mut self, edits: &[Edit]) -> Result<(), CatalogError>;
}

#[derive(Debug, thiserror::Error)]
#[error("the manager cannot use its catalog: {0}")]
pub(crate) struct CatalogError(pub Box<dyn std::error::Error + Send + Sync>);

/// One value in the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Record {
    Group(Group),
    Tombstone(Tombstone),
    /// A group that is not listed and that nothing waits for. Unlike a tombstone, it orders nothing.
    Disregarded(GroupId, Disregard),
    #[serde(rename = "memory")]
    LastKnown(GroupId, LastKnown),
    Event(u64, Event),
    ResyncControl(ResyncControl),
    Node(Node),
    /// The version that is in force.
    Version(Version),
    Roster(Roster),
    /// The site of each gateway that has been heard, and that some volume is attached to.
    Gateways(BTreeMap<Name, Site>),
    LoadBalancing(LoadBalancing),
    HostSet(HostSet),
    Maintenance(Maintenance),
    /// It stays once the host has been unregistered, so that no backup brings that back.
    Host(Name, Registration),
    Portals(Portals),
    /// Whether each node encrypts its folder, as it last said.
    Encrypts(BTreeMap<NodeId, bool>),
}

/// Why a group is disregarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Disregard {
    /// The operator deleted it while no node held any of its data.
    Deleted,
    /// Only witnesses know of it, and the operator has said that its unknown members do not exist.
    Invented,
}

/// The identity of a [`Record`]. Putting a record replaces the one with the same key.
#[derive(Clone, Debug)]
pub(crate) enum Key {
    /// The key of a group's record, and of whichever record replaces that once it is deleted.
    Group(GroupId),
    LastKnown(GroupId),
    Event(u64),
    ResyncControl,
    Node(NodeId),
    Version,
    Roster,
    Gateways,
    LoadBalancing,
    HostSet(Name),
    Maintenance,
    Host(Name),
    Portals,
    Encrypts,
}

/// One change to the catalog.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every edit is the large one")]
pub(crate) enum Edit {
    Put(Record),
    Remove(Key),
}

impl Record {
    pub(crate) fn key(&self) -> Key {
        match self {
            Record::Group(group) => Key::Group(group.id),
            Record::Tombstone(tombstone) => Key::Group(tombstone.id),
            Record::Disregarded(group, _) => Key::Group(*group),
            Record::LastKnown(group, _) => Key::LastKnown(*group),
            Record::Event(number, _) => Key::Event(*number),
            Record::ResyncControl(_) => Key::ResyncControl,
            Record::Node(node) => Key::Node(node.id),
            Record::Maintenance(_) => Key::Maintenance,
            Record::Version(_) => Key::Version,
            Record::Roster(_) => Key::Roster,
            Record::Gateways(_) => Key::Gateways,
            Record::LoadBalancing(_) => Key::LoadBalancing,
            Record::HostSet(set) => Key::HostSet(set.name.clone()),
            Record::Host(name, _) => Key::Host(name.clone()),
            Record::Portals(_) => Key::Portals,
            Record::Encrypts(_) => Key::Encrypts,
        }
    }
}

impl std::fmt::Display for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Key::Group(group) => write!(f, "group/{group}"),
            Key::LastKnown(group) => write!(f, "memory/{group}"),
            Key::Event(number) => write!(f, "event/{number:016x}"),
            Key::ResyncControl => f.write_str("resync"),
            Key::Node(node) => write!(f, "node/{:08x}", node.0),
            Key::Maintenance => f.write_str("maintenance"),
            Key::Version => f.write_str("version"),
            Key::Roster => f.write_str("roster"),
            Key::Gateways => f.write_str("gateways"),
            Key::LoadBalancing => f.write_str("load-balancing"),
            Key::HostSet(name) => write!(f, "hosts/{name}"),
            Key::Host(name) => write!(f, "host/{name}"),
            Key::Portals => f.write_str("portals"),
            Key::Encrypts => f.write_str("encrypts"),
        }
    }
}

impl From<Group> for Edit {
    fn from(group: Group) -> Edit {
        Edit::Put(Record::Group(group))
    }
}

impl From<Tombstone> for Edit {
    fn from(tombstone: Tombstone) -> Edit {
        Edit::Put(Record::Tombstone(tombstone))
    }
}
