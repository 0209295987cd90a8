//! What a copy reports can be taken at its word.

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::snapshot::SnapshotOrder;
use twinsite_protocol::types::status::ReplicaState;
use twinsite_protocol::types::version::Version;

use crate::cluster::{A, B, Cluster};

#[test]
fn a_survivor_that_says_it_serves_lists_the_snapshot_that_it_has_inherited() {
    let mut cluster = Cluster::in_sync();
    cluster.set_sync_time(A, 20);
    cluster.cut_link();
    cluster.change_layout(|it| it.snapshots.take = Some(SnapshotOrder(1)));
    cluster.run_for(100);
    cluster.change_layout(|it| it.snapshots.take = None);
    cluster.run_until("it serves alone", |it| {
        let status = it.status(A).unwrap();
        status.state == ReplicaState::Serving && !status.config.unwrap().has(B)
    });
    assert_eq!(cluster.status(A).unwrap().snapshots.len(), 1);
}

/// A promotion takes the other site's whole image only if it is within reach.
#[test]
fn a_survivor_on_a_disk_from_before_the_split_says_whether_it_reaches_the_other_site() {
    let mut cluster = Cluster::in_sync();
    let old = cluster.disk(Peer::Node(A));
    cluster.cut_link();
    cluster.await_members(&[A]);
    cluster.restart_on(Peer::Node(A), old);
    cluster.run_until("it is out", |it| it.status(A).unwrap().state == ReplicaState::Out);
    assert_eq!(cluster.status(A).unwrap().within_reach, []);
    cluster.heal_link();
    cluster.run_until("it reaches site b", |it| it.status(A).unwrap().within_reach == [B]);
    cluster.tell(A, NodeInput::InForce(Version::TAGGED));
    let status = cluster.status(A).unwrap();
    assert_eq!((status.within_reach, status.connected_peers), (vec![], vec![B]));
    cluster.cut_link();
    cluster.run_until("it misses site b", |it| it.status(A).unwrap().connected_peers.is_empty());
}
