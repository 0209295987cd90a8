//! Two members restart on disks that differ. Whether and how they go on depends on both.

use twinsite_protocol::log::Entry;
use twinsite_protocol::node::{Record, StagingStep, Step};
use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, VolumeId};
use twinsite_protocol::types::position::{Index, View};
use twinsite_protocol::types::resync::StagingId;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus, Wait};

use crate::cluster::{Cluster, Disk};
use crate::common::layout;

const GROUP: GroupId = GroupId(0);
const NODES: [NodeId; 2] = [NodeId(0), NodeId(1)];

fn disk(node: NodeId, entries: u64) -> Disk {
    let entry = |volume| Step::Append(Entry::Resize { volume: VolumeId(volume), size: 4096 });
    let view = Step::Enter(View { number: 1, ..View::default() }, Box::default());
    let steps = [view].into_iter().chain((0..entries).map(entry));
    let mut disk = vec![Record::Layout(node, Box::new(layout()))];
    disk.extend(steps.map(|step| Record::Step(GROUP, step)));
    disk
}

/// Starts the nodes on these disks, and returns how they stand five seconds later.
fn run(cluster: &mut Cluster, disks: [Disk; 2]) -> [ReplicaState; 2] {
    run_for_status(cluster, disks).map(|status| status.state)
}

fn run_for_status(cluster: &mut Cluster, disks: [Disk; 2]) -> [ReplicaStatus; 2] {
    for (node, disk) in NODES.into_iter().zip(disks) {
        cluster.restart_on(Peer::Node(node), disk);
    }
    cluster.run_for(5000);
    NODES.map(|node| cluster.status(node).unwrap())
}

/// The witness has been told of three entries, and the old disk has two.
fn beside_an_old_disk(other: Disk) -> [ReplicaState; 2] {
    let mut cluster = Cluster::new(&layout(), 1);
    let before = run(&mut cluster, NODES.map(|node| disk(node, 3)));
    assert_eq!(before, [ReplicaState::Serving, ReplicaState::Serving]);
    run(&mut cluster, [disk(NODES[0], 2), other])
}

#[test]
fn a_whole_log_brings_an_old_one_up_to_date() {
    assert_eq!(
        beside_an_old_disk(disk(NODES[1], 3)),
        [ReplicaState::Serving, ReplicaState::Serving]
    );
}

/// It may have lost entries that the witness had yet to be told of.
#[test]
fn a_damaged_log_is_not_vouched_for_by_one_that_was_levelled_from_it() {
    let mut damaged = disk(NODES[1], 3);
    damaged.push(Record::Damaged);
    assert_eq!(beside_an_old_disk(damaged), NODES.map(|_| ReplicaState::Waiting(Wait::Promotion)));
}

/// As after a promotion of two copies, with a catalog that has forgotten the deletion.
#[test]
fn a_volume_that_one_member_freed_while_it_was_out_is_deleted_at_all() {
    for freed_at in NODES {
        let mut disks = NODES.map(|node| disk(node, 2));
        let begin = StagingStep::Begin { id: StagingId(1), committed: Index(2) };
        for step in [begin, StagingStep::Delete(VolumeId(0))] {
            let record = Record::Step(GROUP, Step::Staging(step));
            disks[freed_at.0 as usize].push(record);
        }
        let mut cluster = Cluster::new(&layout(), 1);
        for status in run_for_status(&mut cluster, disks) {
            assert_eq!(status.volumes, [(VolumeId(1), 4096)], "freed at {freed_at:?}");
        }
    }
}
