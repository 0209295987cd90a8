//! A copy that is replaced takes no last readable sector with it.

use twinsite_protocol::types::ids::Site;

use crate::cluster::{A, B, Cluster, SPARE_B};

/// Node b is away, and a has lost sectors 8 to 16, which b has.
fn rotten_survivor() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..64, 1);
    cluster.run_for(100);
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.rot(A, 8..16);
    cluster
}

#[test]
fn a_replaced_copy_saves_what_the_members_have_lost_before_it_is_dropped() {
    let mut cluster = rotten_survivor();
    cluster.place(&[A, SPARE_B], &[B]);
    cluster.await_members(&[A, SPARE_B]);
    cluster.place(&[A, SPARE_B], &[]);
    cluster.restart(B);
    cluster.run_until("the copy is dropped", |it| it.status(B).is_none());
    assert_eq!(cluster.diverged(B), Vec::from_iter((8..16).map(|sector| (sector, Some(1)))));
}

#[test]
fn a_copy_that_gets_its_placement_back_repairs_what_the_members_have_lost() {
    let mut cluster = rotten_survivor();
    cluster.stop(SPARE_B);
    cluster.place(&[A, SPARE_B], &[B]);
    cluster.run_for(100);
    cluster.place(&[A, B], &[]);
    cluster.restart(B);
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(B, 0..64, 1));
}

#[test]
fn a_new_copy_is_not_missed_until_it_has_had_time_to_connect() {
    let mut cluster = Cluster::in_sync();
    cluster.stop(SPARE_B);
    cluster.place(&[A, B, SPARE_B], &[]);
    cluster.run_for(2000);
    assert_eq!(cluster.status(A).unwrap().within_reach, [SPARE_B]);
    cluster.run_for(2000);
    assert_eq!(cluster.status(A).unwrap().within_reach, []);
}
