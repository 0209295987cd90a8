//! A read fails only for a sector that every member lacks at the same time.

use std::ops::Range;

use twinsite_protocol::gateway::{Command, Tag};
use twinsite_protocol::types::extent::Extent;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::scrub::Completeness;

use crate::cluster::{A, B, Cluster};

const FIRST: Range<u64> = 0..8;
const SECOND: Range<u64> = 8..16;

/// Node a has lost two blocks, and node b takes 100 ms for each fetch.
fn with_rot() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..16, 1);
    cluster.run_for(100);
    cluster.rot(A, 0..16);
    cluster.delay_queries(B, 100);
    cluster
}

fn read(cluster: &mut Cluster, block: u64) -> Tag {
    cluster.request(Site::A, Command::Read(Extent::of_blocks(block..block + 1)))
}

fn assert_served(cluster: &mut Cluster, reads: [Tag; 2]) {
    cluster.run_until("both are answered", |it| reads.iter().all(|tag| it.outcome(*tag).is_some()));
    assert_eq!(reads.map(|tag| cluster.outcome(tag)), [Some(true); 2]);
    assert_eq!(cluster.status(A).unwrap().lost_blocks, 0);
    assert_eq!(cluster.completeness(A), Some(Completeness::Whole));
}

/// Node b loses the first block while its answer to the first fetch is on its way.
fn rot_after_the_first_fetch(cluster: &mut Cluster) {
    cluster.run_until("node b has been asked", |it| !it.query_backlog(B).is_zero());
    cluster.rot(B, FIRST);
}

#[test]
fn a_read_that_waits_behind_the_repair_of_its_block_needs_no_other_member() {
    let mut cluster = with_rot();
    let reads = [read(&mut cluster, 0), read(&mut cluster, 0)];
    rot_after_the_first_fetch(&mut cluster);
    assert_served(&mut cluster, reads);
}

#[test]
fn a_read_that_is_at_the_store_during_the_repair_of_its_block_needs_no_other_member() {
    let mut cluster = with_rot();
    let first = read(&mut cluster, 0);
    rot_after_the_first_fetch(&mut cluster);
    cluster.delay_queries(A, 200);
    let second = read(&mut cluster, 0);
    assert_served(&mut cluster, [first, second]);
}

#[test]
fn a_read_whose_block_is_written_while_it_waits_for_a_repair_needs_no_other_member() {
    let mut cluster = with_rot();
    cluster.delay_queries(B, 200);
    let reads = [read(&mut cluster, 0), read(&mut cluster, 1)];
    cluster.run_until("node b has been asked", |it| !it.query_backlog(B).is_zero());
    cluster.write(Site::A, SECOND, 2);
    cluster.run_until("node b has the write", |it| it.holds(B, SECOND, 2));
    cluster.rot(B, SECOND);
    assert_served(&mut cluster, reads);
}

#[test]
fn a_read_that_is_at_the_store_while_its_block_is_written_needs_no_other_member() {
    let mut cluster = with_rot();
    cluster.delay_queries(A, 300);
    let read = read(&mut cluster, 0);
    cluster.run_until("node a has been asked", |it| !it.query_backlog(A).is_zero());
    cluster.write(Site::A, FIRST, 2);
    cluster.run_until("node b has the write", |it| it.holds(B, FIRST, 2));
    cluster.rot(B, FIRST);
    assert_served(&mut cluster, [read; 2]);
}

/// Runs for two seconds, in which node a must never say that it has lost a block.
fn assert_nothing_is_called_lost(cluster: &mut Cluster) {
    for _ in 0..400 {
        cluster.step();
        assert_eq!(cluster.status(A).unwrap().lost_blocks, 0);
    }
}

#[test]
fn a_step_of_the_scrub_that_is_at_the_store_during_a_repair_does_not_call_the_block_lost() {
    let mut cluster = with_rot();
    read(&mut cluster, 0);
    rot_after_the_first_fetch(&mut cluster);
    cluster.delay_queries(A, 300);
    cluster.change_layout(|layout| layout.verify += 1);
    cluster.run_until("node a has been asked", |it| !it.query_backlog(A).is_zero());
    assert!(!cluster.holds(A, FIRST, 1), "the repair came before the step");
    assert_nothing_is_called_lost(&mut cluster);
    assert!(cluster.holds(A, 0..16, 1));
}

#[test]
fn a_fetch_that_is_at_the_store_while_its_block_is_written_does_not_call_the_block_lost() {
    let mut cluster = with_rot();
    cluster.rot(B, FIRST);
    cluster.delay_queries(A, 300);
    cluster.request(Site::B, Command::Read(Extent::of_blocks(0..1)));
    cluster.run_until("node a has been asked", |it| !it.query_backlog(A).is_zero());
    cluster.write(Site::A, FIRST, 2);
    cluster.run_until("node b has the write", |it| it.holds(B, FIRST, 2));
    cluster.rot(B, FIRST);
    assert_nothing_is_called_lost(&mut cluster);
}
