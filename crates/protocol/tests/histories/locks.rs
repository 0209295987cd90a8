//! A snapshot's lock outlasts a manager that has forgotten it.

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::snapshot::{Locks, SnapshotOrder};
use twinsite_protocol::types::time::WallTime;
use twinsite_protocol::types::version::Version;

use crate::cluster::{A, B, Cluster};

#[test]
fn a_snapshot_is_deleted_only_by_a_layout_that_knows_its_lock() {
    let (mut cluster, order) = (Cluster::in_sync(), SnapshotOrder(1));
    for node in [A, B] {
        cluster.tell(node, NodeInput::InForce(Version::NEWEST));
    }
    cluster.change_layout(|layout| layout.snapshots.take = Some(order));
    cluster.run_for(1000);
    let lock = |until| Locks::from([(order, WallTime(until))]);
    let mut kept_after = |locks, deleted: &[SnapshotOrder]| {
        cluster.change_layout(|layout| {
            let orders = &mut layout.snapshots;
            (orders.take, orders.locks, orders.deleted) = (None, locks, deleted.to_vec());
        });
        cluster.run_for(1000);
        cluster.status(B).map(|it| (it.snapshots.len(), it.locks)).unwrap()
    };
    assert_eq!(kept_after(lock(20), &[]), (1, lock(20)));
    assert_eq!(kept_after(Locks::new(), &[order]), (1, lock(20)));
    assert_eq!(kept_after(lock(10), &[order]), (1, lock(20)));
    assert_eq!(kept_after(lock(20), &[order]), (0, Locks::new()));
}
