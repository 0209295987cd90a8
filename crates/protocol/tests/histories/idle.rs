//! When a node may go without ticks.

use twinsite_protocol::types::ids::Site;

use crate::cluster::{A, Cluster};

/// Runs for 100 ms, and counts the steps after which [`A`] rests.
fn steps_at_rest(cluster: &mut Cluster) -> usize {
    let rests = |_: &u32| {
        cluster.step();
        cluster.rests(A)
    };
    (0..20).filter(rests).count()
}

#[test]
fn a_node_rests_only_while_it_has_little_work_and_its_disk_owes_it_nothing() {
    let mut cluster = Cluster::in_sync();
    cluster.run_for(5000);
    assert_eq!(steps_at_rest(&mut cluster), 20);
    cluster.write(Site::B, 0..8, 1);
    assert_eq!(steps_at_rest(&mut cluster), 20);
    (0..200).for_each(|sector| _ = cluster.submit(Site::A, sector..sector + 1, 1));
    cluster.run_for(50);
    assert_eq!(steps_at_rest(&mut cluster), 0);

    cluster.set_sync_time(A, 600);
    cluster.submit(Site::B, 0..8, 2);
    cluster.run_for(400);
    assert_eq!(steps_at_rest(&mut cluster), 0);
    cluster.set_sync_time(A, 0);
    cluster.run_for(10_000);
    assert_eq!(steps_at_rest(&mut cluster), 20);
}
