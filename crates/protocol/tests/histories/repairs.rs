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
    cluster.request(Site::A, Command::Read(Extent::of_blocks(block..block + 1), <_>::default()))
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
    cluster.request(Site::B, Command::Read(Extent::of_blocks(0..1), <_>::default()));
    cluster.run_until("node a has been asked", |it| !it.query_backlog(A).is_zero());
    cluster.write(Site::A, FIRST, 2);
    cluster.run_until("node b has the write", |it| it.holds(B, FIRST, 2));
    cluster.rot(B, FIRST);
    assert_nothing_is_called_lost(&mut cluster);
}

/// A fetch takes at least two steps of 5 ms, so one at a time could not repair these in ten seconds.
#[test]
fn a_long_queue_of_reads_at_a_rotten_copy_gets_no_error() {
    const BLOCKS: u64 = 2048;
    let value = |block: u64| (block % 255) as u8 + 1;
    let sectors = |block: u64| block * 8..block * 8 + 8;
    let mut cluster = Cluster::in_sync();
    let writes = (0..BLOCKS).map(|block| cluster.submit(Site::A, sectors(block), value(block)));
    let writes = Vec::from_iter(writes);
    cluster
        .run_until("all are written", |it| writes.iter().all(|tag| it.outcome(*tag) == Some(true)));
    cluster.run_for(100);
    cluster.rot(A, 0..BLOCKS * 8);
    let reads = Vec::from_iter((0..BLOCKS).map(|block| read(&mut cluster, block)));
    cluster.run_until("all are answered", |it| reads.iter().all(|tag| it.outcome(*tag).is_some()));
    assert_eq!(reads.iter().filter(|tag| cluster.outcome(**tag) != Some(true)).count(), 0);
    assert!((0..BLOCKS).all(|block| cluster.holds(A, sectors(block), value(block))));
}

/// Has node a repair 24 reads of the largest size, of which node b takes `millis` for each. Returns how
/// many fetches waited at node b at most.
fn most_fetches_at_once(millis: u64) -> u64 {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..24 * 512, 1);
    cluster.run_for(100);
    cluster.rot(A, 0..24 * 512);
    cluster.delay_queries(B, millis);
    let part = |number: u64| {
        Command::Read(Extent::of_blocks(64 * number..64 * (number + 1)), <_>::default())
    };
    let reads = Vec::from_iter((0..24).map(|number| cluster.request(Site::A, part(number))));
    let mut most = 0;
    while reads.iter().any(|tag| cluster.outcome(*tag).is_none()) {
        cluster.step();
        most = most.max((cluster.query_backlog(B).as_millis() as u64).div_ceil(millis));
    }
    assert!(reads.iter().all(|tag| cluster.outcome(*tag) == Some(true)));
    most
}

#[test]
fn large_fetches_overlap_only_while_their_answers_are_quick() {
    assert!(most_fetches_at_once(10) > 4);
    assert_eq!(most_fetches_at_once(200), 1);
}
