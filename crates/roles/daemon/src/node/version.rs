//! Tells a lane which version is in force, and keeps the folder's mark ahead of its journal.
//!
//! A node that does not hear the manager still gets entries of a new version from the other members.
//! An older build must refuse its folder before it could meet those.

use twinsite_formats::InForce;
use twinsite_protocol::node::{NodeInput, Record};
use twinsite_protocol::types::version::Version;

pub(super) struct LaneVersion {
    in_force: InForce,
    told: Version,
    /// What the records so far need, or the folder's mark if that is later.
    needed: Version,
}

impl LaneVersion {
    pub(super) fn new(in_force: InForce) -> LaneVersion {
        LaneVersion { in_force, told: Version::FIRST, needed: Version::FIRST }
    }

    /// Puts a new version before the `inputs`, since the manager's orders among them may rely on it.
    pub(super) fn poll(&mut self, inputs: &mut Vec<NodeInput>) {
        // In a new deployment a log must not mark the folder before the manager has chosen a version.
        let version = self.in_force.known().unwrap_or_default();
        if std::mem::replace(&mut self.told, version) < version {
            inputs.insert(0, NodeInput::InForce(version));
        }
        self.needed = self.needed.max(self.marked());
    }

    /// It looks at records only during an upgrade.
    pub(super) fn note(&mut self, record: &Record) {
        if self.needed < Version::NEWEST {
            let version = Version::needed_by(record);
            if version > self.needed && version >= Version::OLDEST {
                self.needed = version;
                self.in_force.learn(version);
            }
        }
    }

    /// Whether the records that have been noted must wait.
    pub(super) fn awaits_mark(&self) -> bool {
        self.marked() < self.needed
    }

    fn marked(&self) -> Version {
        self.in_force.marked().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::log::Entry;
    use twinsite_protocol::node::Step;
    use twinsite_protocol::types::ids::GroupId;

    use super::*;

    #[test]
    fn a_record_of_a_new_version_waits_until_the_folder_is_marked() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path().join("node");
        let mut lane = LaneVersion::new(InForce::read(&folder).unwrap());
        lane.note(&Record::Flush);
        assert!(!lane.awaits_mark());
        lane.note(&Record::Step(GroupId(1), Step::Append(Entry::Version(Version::NEWEST))));
        assert!(lane.awaits_mark());
        std::fs::create_dir(&folder).unwrap();
        while lane.awaits_mark() {
            std::thread::yield_now();
        }
        assert_eq!(InForce::read(&folder).unwrap().get(), Version::NEWEST);
    }
}
