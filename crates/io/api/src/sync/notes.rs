//! What only the catalog knows of a group's snapshots, left with the group's nodes for a manager whose
//! catalog is old.
//!
//! A note follows each layout. The node's sync thread keeps the latest in memory, and hands all of
//! them to each new manager before it reports. No state machine sees one, and nothing is lost with it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use twinsite_identity::{Credential, Role};
use twinsite_protocol::types::ids::{GroupId, ShardIndex, VolumeId};
use twinsite_protocol::types::snapshot::{SNAPSHOTS_MAX, SnapshotOrder};
use twinsite_protocol::types::time::WallTime;
use twinsite_protocol::types::validate::{self, Validate, Validity, at_most};

use super::NodeOrder;
use crate::Name;

/// The most snapshots in a note. Those that are being deleted count too.
pub const NOTED_MAX: usize = 2 * SNAPSHOTS_MAX;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotNote {
    pub group: GroupId,
    /// That of the layout which it follows.
    pub revision: u64,
    pub schedules: Vec<NotedSchedule>,
    /// The oldest first.
    pub snapshots: Vec<NotedSnapshot>,
    /// Each volume that the first snapshots lack, with the number of those.
    pub newer_volumes: Vec<(VolumeId, u16)>,
    /// A manager's certificate and its signature, so that no node can make a note up.
    pub proof: (Vec<u8>, Vec<u8>),
}

impl SnapshotNote {
    pub fn sign(&mut self, signer: &Credential) {
        self.proof = signer.sign(&self.statement());
    }

    pub fn is_genuine(&self, reader: &Credential) -> bool {
        let signer = reader.signer_of(&self.statement(), &self.proof.0, &self.proof.1);
        signer.is_some_and(|it| it.role() == Role::Manager)
    }

    fn statement(&self) -> Vec<u8> {
        let SnapshotNote { group, revision, schedules, snapshots, newer_volumes, proof: _ } = self;
        let all = ("snapshot note", group, revision, schedules, snapshots, newer_volumes);
        postcard::to_stdvec(&all).expect("a note is plain data")
    }
}

/// What decides which snapshots a schedule deletes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotedSchedule {
    pub name: Name,
    pub every_seconds: u64,
    pub keep: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotedSnapshot {
    pub order: SnapshotOrder,
    pub ordered_at: WallTime,
    pub shards: BTreeSet<ShardIndex>,
    /// It is set only if a schedule is to delete the snapshot.
    pub expiry: Option<Expiry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// An index into [`SnapshotNote::schedules`].
    pub schedule: u16,
    /// How long before the group's latest turn the snapshot's own began.
    pub age_ms: u64,
}

impl Validate for SnapshotNote {
    fn validate(&self) -> Validity {
        let SnapshotNote { group: _, revision, schedules, snapshots, newer_volumes: _, proof: _ } =
            self;
        validate::counters([*revision])?;
        at_most(schedules.len(), SNAPSHOTS_MAX).and(at_most(snapshots.len(), NOTED_MAX))?;
        snapshots.iter().flat_map(|it| &it.shards).try_for_each(Validate::validate)
    }
}

/// The notes that one node keeps.
#[derive(Default)]
pub(super) struct Notes(BTreeMap<GroupId, SnapshotNote>);

impl Notes {
    pub(super) fn all(&self) -> Vec<&SnapshotNote> {
        self.0.values().collect()
    }

    /// Returns the order, unless it is a note. An old catalog's orders replace no newer note.
    pub(super) fn follow(&mut self, order: NodeOrder) -> Option<NodeOrder> {
        let (group, revision) = match &order {
            NodeOrder::Layout(layout) => (layout.group, layout.revision),
            NodeOrder::SnapshotNote(note) => (note.group, note.revision),
            NodeOrder::DeleteGroup(group, _) => (*group, u64::MAX),
            _ => return Some(order),
        };
        if self.0.get(&group).is_some_and(|it| it.revision <= revision) {
            self.0.remove(&group);
        }
        let NodeOrder::SnapshotNote(note) = order else { return Some(order) };
        self.0.entry(group).or_insert(note);
        None
    }
}

#[test]
fn only_a_managers_unchanged_note_is_genuine() {
    use twinsite_identity::{Authority, Identity, Terms};

    let authority = Authority::generate().unwrap();
    let [manager, other] = [Role::Manager, Role::Viewer].map(|role| {
        authority.issue(&Identity::new("it", role).unwrap(), &Terms::default()).unwrap()
    });
    let mut note = SnapshotNote {
        group: GroupId(1),
        revision: 1,
        schedules: Vec::new(),
        snapshots: Vec::new(),
        newer_volumes: Vec::new(),
        proof: Default::default(),
    };
    note.sign(&other);
    assert!(!note.is_genuine(&manager));
    note.sign(&manager);
    assert!(note.is_genuine(&manager));
    note.revision += 1;
    assert!(!note.is_genuine(&manager));
}
