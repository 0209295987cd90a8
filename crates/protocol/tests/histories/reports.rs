//! What a copy reports can be taken at its word.

use twinsite_protocol::types::snapshot::SnapshotOrder;
use twinsite_protocol::types::status::ReplicaState;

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
