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
