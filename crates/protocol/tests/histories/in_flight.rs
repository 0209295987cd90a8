//! A write that was in flight as the sites parted, and that only the returning copy can still read.

use std::ops::Range;

use twinsite_protocol::node::{NodeInput, Record, StagingStep, Step};
use twinsite_protocol::types::ids::{Peer, Site};
use twinsite_protocol::types::version::Version;

use crate::cluster::{A, B, Cluster};

const IN_FLIGHT: Range<u64> = 0..2;
const LATER: Range<u64> = 1..3;

fn put_in_force(cluster: &mut Cluster, version: Version) {
    [A, B].into_iter().for_each(|node| cluster.tell(node, NodeInput::InForce(version)));
    cluster.run_for(1000);
}

fn pause_resync(cluster: &mut Cluster, is_paused: bool) {
    cluster.change_layout(|layout| layout.resync.paused = is_paused);
    cluster.run_for(100);
}

/// Both copies have the write in their logs, neither has applied it, and node a is about to go on alone.
fn part_with_a_write_in_flight(cluster: &mut Cluster) {
    put_in_force(cluster, Version::SAFEGUARDS);
    cluster.write(Site::A, 0..8, 1);
    pause_resync(cluster, true);
    cluster.set_sync_time(A, 100);
    cluster.submit(Site::A, IN_FLIGHT, 2);
    let has_it = |it: &Cluster| it.disk(Peer::Node(B)).iter().filter_map(Record::write).count() > 1;
    cluster.run_until("the write has crossed", has_it);
    cluster.cut_link();
    cluster.run_until("site a wins", |it| it.winners() == [Some(Site::A)]);
    assert!([A, B].iter().all(|node| cluster.holds(*node, 0..8, 1)));
}

fn has_begun(cluster: &Cluster) -> bool {
    let begins = |it: &_| matches!(it, Record::Step(_, Step::Staging(StagingStep::Begin { .. })));
    cluster.disk(Peer::Node(B)).iter().any(begins)
}

/// No mix of sectors has the block's checksum, since one that only node a had is among the spoilt.
fn overwrite_in_part_and_rot(cluster: &mut Cluster) {
    cluster.await_members(&[A]);
    cluster.write(Site::A, LATER, 3);
    cluster.run_for(300);
    cluster.rot_data(A, 0..1);
}

#[track_caller]
fn check_that_only_the_later_write_is_lost(cluster: &mut Cluster) {
    cluster.heal_link();
    pause_resync(cluster, false);
    cluster.await_whole(&[A, B]);
    for node in [A, B] {
        assert!(cluster.holds(node, 0..1, 2), "the write that was in flight is lost");
        assert!(cluster.holds(node, 3..8, 1));
        assert!(!cluster.holds(node, 1..2, 2) && !cluster.holds(node, 2..3, 1), "stale data");
    }
}

#[test]
fn it_is_kept_if_the_resync_begins_before_the_survivor_has_applied_it() {
    let mut cluster = Cluster::in_sync();
    put_in_force(&mut cluster, Version::TAGGED);
    part_with_a_write_in_flight(&mut cluster);
    cluster.heal_link();
    cluster.run_until("the resync begins", has_begun);
    assert!(cluster.holds(A, IN_FLIGHT, 1), "the survivor has applied it too soon for this test");
    overwrite_in_part_and_rot(&mut cluster);
    check_that_only_the_later_write_is_lost(&mut cluster);
}

#[test]
fn it_is_kept_if_the_copy_left_before_the_upgrade_was_finalised() {
    for begins_earlier in [false, true] {
        let mut cluster = Cluster::in_sync();
        part_with_a_write_in_flight(&mut cluster);
        overwrite_in_part_and_rot(&mut cluster);
        if begins_earlier {
            cluster.heal_link();
            cluster.run_until("the resync begins", has_begun);
        }
        put_in_force(&mut cluster, Version::TAGGED);
        check_that_only_the_later_write_is_lost(&mut cluster);
    }
}

/// Version 19 stores the same whether or not the later write has covered the first sector too.
#[test]
fn it_is_saved_and_not_served_where_version_19_has_not_stored_that_it_is_current() {
    let mut cluster = Cluster::in_sync();
    part_with_a_write_in_flight(&mut cluster);
    overwrite_in_part_and_rot(&mut cluster);
    cluster.heal_link();
    pause_resync(&mut cluster, false);
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(B, 3..8, 1) && !cluster.holds(B, 0..1, 1) && !cluster.holds(B, 1..2, 2));
    assert!(cluster.diverged(B).contains(&(0, Some(2))));
}
