//! A gateway that cannot reach the manager still looks for a shard where it used to be.

use twinsite_protocol::types::ids::Site;

use crate::cluster::{A, B, Cluster, SPARE_A, SPARE_B};

#[test]
fn a_node_that_now_has_another_shard_gets_no_requests_for_its_former_one() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    cluster.place(&[SPARE_A, B], &[A]);
    cluster.await_members(&[SPARE_A, B]);
    cluster.place(&[SPARE_A, B], &[]);
    cluster.run_until("the old copy is dropped", |it| it.status(A).is_none());
    cluster.add_shard(&[A, SPARE_B]);
    cluster.await_members(&[A, B, SPARE_A, SPARE_B]);
    cluster.run_for(100);
    cluster.write(Site::A, 0..8, 2);
}
