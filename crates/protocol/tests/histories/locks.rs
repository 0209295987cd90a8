//! A snapshot's lock outlasts a manager that has forgotten it.

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::config::Timeline;
use twinsite_protocol::types::snapshot::{Locks, Scope, Shards, SnapshotOrder};
use twinsite_protocol::types::time::WallTime;
use twinsite_protocol::types::version::Version;

use crate::cluster::{A, B, Cluster};

fn with_snapshot() -> (Cluster, SnapshotOrder) {
    let (mut cluster, order) = (Cluster::in_sync(), SnapshotOrder(1));
    for node in [A, B] {
        cluster.tell(node, NodeInput::InForce(Version::NEWEST));
    }
    cluster.change_layout(|layout| layout.snapshots.take = Some(order));
    cluster.run_for(1000);
    (cluster, order)
}

fn set_clocks(cluster: &mut Cluster, time: u64) {
    [A, B].into_iter().for_each(|node| cluster.tell(node, NodeInput::WallTime(WallTime(time))));
}

#[test]
fn no_order_erases_what_is_locked_before_its_date() {
    let (mut cluster, order) = with_snapshot();
    cluster.change_layout(|layout| {
        (layout.snapshots.take, layout.snapshots.locks) = (None, [(order, WallTime(20))].into());
    });
    cluster.run_for(1000);
    set_clocks(&mut cluster, 19);
    let (group, volume) = cluster.status(A).map(|it| (it.group, it.volumes[0].0)).unwrap();
    let kept = |it: &Cluster| it.status(B).map(|it| (it.volumes.len(), it.snapshots.len()));
    cluster.change_layout(|layout| {
        (layout.volumes, layout.deleted_volumes) = (Vec::new(), vec![volume]);
        layout.snapshots.deleted = vec![order];
    });
    cluster.tell(B, NodeInput::DeleteGroup(group, vec![volume]));
    cluster.run_for(1000);
    assert_eq!(kept(&cluster), Some((1, 1)));
    assert_eq!(cluster.status(B).unwrap().lock_of_volume(volume), Some(WallTime(20)));

    set_clocks(&mut cluster, 20);
    cluster.run_until("the space is freed", |it| kept(it) == Some((0, 0)));
}

#[test]
fn a_snapshot_is_deleted_only_by_a_layout_that_knows_its_lock() {
    let (mut cluster, order) = with_snapshot();
    set_clocks(&mut cluster, 20);
    let lock = |until| Locks::from([(order, WallTime(until))]);
    let mut kept_after = |locks, deleted: &[SnapshotOrder]| {
        cluster.change_layout(|layout| {
            let orders = &mut layout.snapshots;
            (orders.take, orders.locks, orders.deleted) = (None, locks, deleted.to_vec());
        });
        cluster.run_for(1000);
        let status = cluster.status(B).unwrap();
        (status.snapshots.len(), status.locks)
    };
    assert_eq!(kept_after(lock(20), &[]), (1, lock(20)));
    assert_eq!(kept_after(Locks::new(), &[order]), (1, lock(20)));
    assert_eq!(kept_after(lock(10), &[order]), (1, lock(20)));
    assert_eq!(kept_after(lock(20), &[order]), (0, Locks::new()));
}

#[test]
fn a_snapshot_is_taken_only_in_its_timeline_and_names_its_shards() {
    let (mut cluster, _) = with_snapshot();
    let status = cluster.status(A).unwrap();
    let (ours, shards) =
        (status.config.unwrap().id.timeline, Shards::from_slice(&[status.placement.shard]));
    let mut named_after = |order, timeline| {
        cluster.change_layout(|layout| {
            layout.snapshots.take = Some(order);
            layout.snapshots.scope = Some(Box::new(Scope { shards: shards.clone(), timeline }));
        });
        cluster.run_for(1000);
        let status = cluster.status(B).unwrap();
        (status.snapshots.len(), status.contents.shards)
    };
    assert_eq!(named_after(SnapshotOrder(2), Timeline { promotions: 1, ..ours }), (1, vec![]));
    assert_eq!(named_after(SnapshotOrder(3), ours), (2, vec![(SnapshotOrder(3), shards.clone())]));
}
