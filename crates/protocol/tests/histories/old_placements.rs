//! A gateway that cannot reach the manager still looks for a shard where it used to be.

use twinsite_protocol::gateway::RouterInput;
use twinsite_protocol::types::ids::Site;

use crate::cluster::{A, B, Cluster, SPARE_A, SPARE_B, placement};
use crate::common::layout;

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

/// See `journal/bugs/new-request-to-the-wrong-shard.md`.
#[test]
#[should_panic(expected = "the write has failed")]
fn known_issue_a_gateway_without_the_manager_loses_a_shard_whose_copies_have_all_moved() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    for (wanted, old) in [([SPARE_A, B], A), ([SPARE_A, SPARE_B], B)] {
        cluster.place(&wanted, &[old]);
        cluster.await_members(&wanted);
        cluster.place(&wanted, &[]);
        cluster.run_until("the old copy is dropped", |it| it.status(old).is_none());
    }
    let placements = [A, B].map(placement).into();
    cluster.tell_gateway(Site::A, RouterInput::Placements(layout().group, placements));
    let tag = cluster.submit(Site::A, 0..8, 2);
    cluster.run_until("the write is answered", |it| it.outcome(tag).is_some());
    assert!(cluster.outcome(tag) == Some(true), "the write has failed");
}
