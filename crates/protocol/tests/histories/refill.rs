//! A copy that lacks blocks says so, does not win against a whole one, and is refilled in the end.

use std::ops::Range;

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::scrub::{Completeness, LostSectors};
use twinsite_protocol::types::status::ResyncState;

use crate::cluster::{A, B, Cluster, SPARE_A, SPARE_B};

const DATA: Range<u64> = 0..16_384;

/// Node a has lost its data file, and has just become a member again.
fn refilling() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, DATA, 1);
    cluster.run_for(100);
    cluster.restart_without_data(A);
    cluster.await_members(&[A, B]);
    assert!(!cluster.holds(A, DATA, 1));
    cluster
}

#[test]
fn a_copy_is_not_whole_until_it_has_been_refilled() {
    let mut cluster = refilling();
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(A, DATA, 1));
}

#[test]
fn a_copy_that_lacks_blocks_loses_a_split_although_its_site_is_preferred() {
    let mut cluster = refilling();
    cluster.cut_link();
    cluster
        .run_until("one site has won", |it| it.serving_members().is_some_and(|it| it.len() == 1));
    assert_eq!(cluster.serving_members(), Some([B].into()));
    cluster.heal_link();
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(A, DATA, 1) && cluster.diverged(A).is_empty());
}

#[test]
fn a_refill_goes_on_when_the_whole_copy_returns_whatever_has_restarted() {
    let mut cluster = refilling();
    cluster.stop(B);
    cluster.await_whole(&[A]);
    assert!(cluster.status(A).unwrap().lost_blocks > 0);
    cluster.restart(A);
    cluster.await_members(&[A]);

    cluster.restart(B);
    cluster.await_members(&[A, B]);
    assert_eq!(cluster.completeness(A), Some(Completeness::Repairing));
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(A, DATA, 1));
    assert_eq!(cluster.status(A).unwrap().lost_blocks, 0);
}

#[test]
fn sectors_that_no_member_could_read_are_repaired_when_a_copy_that_has_them_returns() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..64, 1);
    cluster.run_for(100);
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.rot(A, 8..16);
    cluster.place(&[A, SPARE_A, B], &[]);
    cluster.await_whole(&[A, SPARE_A]);

    cluster.restart(B);
    cluster.await_whole(&[A, SPARE_A, B]);
    assert!([A, SPARE_A, B].iter().all(|node| cluster.holds(*node, 0..64, 1)));
}

#[test]
fn a_verification_ends_the_count_of_lost_blocks_that_were_too_many_to_list() {
    let (mut cluster, blocks) = (Cluster::in_sync(), 2 * (LostSectors::RUNS_MAX as u64 + 1));
    cluster.write(Site::A, 0..8 * blocks / 2, 1);
    cluster.write(Site::A, 8 * blocks / 2..8 * blocks, 1);
    cluster.run_for(100);
    for sector in (0..8 * blocks).step_by(16) {
        [A, B].into_iter().for_each(|node| cluster.rot(node, sector..sector + 8));
    }
    let lost = |it: &Cluster| [A, B].map(|node| it.status(node).unwrap().lost_blocks);
    let passes = |it: &Cluster| it.status(A).unwrap().scrub.unwrap().passes;
    let after = passes(&cluster) + 1;
    cluster.change_layout(|layout| layout.verify += 1);
    cluster.run_until("the pass has ended", |it| passes(it) == after);
    cluster.run_for(5000);
    assert_eq!((lost(&cluster), passes(&cluster)), ([LostSectors::RUNS_MAX as u64; 2], after));

    cluster.write(Site::A, 0..8 * blocks, 0);
    cluster.change_layout(|layout| layout.verify += 1);
    cluster.run_until("no block is counted as lost", |it| lost(it) == [0; 2]);
    cluster.await_whole(&[A, B]);
}

/// A rotten index page of a thin volume makes up to 1 GiB of holes count as lost.
#[test]
fn lost_sectors_need_no_room_at_a_joiner() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, DATA, 1);
    cluster.run_for(100);
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.rot(A, 8..DATA.end);
    cluster.tell(SPARE_B, NodeInput::FreeSpace(1 << 20));
    cluster.place(&[A, SPARE_B], &[]);
    cluster.run_until("some blocks are staged", |it| {
        it.status(A).unwrap().resyncs.iter().any(|resync| resync.copied_bytes > 0)
    });
    cluster.restart(A);
    cluster.await_members(&[A, SPARE_B]);
    assert!(cluster.holds(SPARE_B, 0..8, 1));
}

#[test]
fn a_comparison_finds_the_whole_need_of_a_joiner_that_has_no_room() {
    let mut cluster = Cluster::in_sync();
    (0..8).for_each(|part| cluster.write(Site::A, part * DATA.end..(part + 1) * DATA.end, 1));
    cluster.tell(SPARE_A, NodeInput::FreeSpace(1 << 20));
    cluster.place(&[SPARE_A, B], &[A]);
    let needed = |cluster: &Cluster| match cluster.status(A)?.resyncs.first()?.state {
        ResyncState::NoRoom { needed, .. } => Some(needed),
        _ => None,
    };
    cluster.run_until("the lack of room is reported", |it| needed(it).is_some());
    assert_eq!(needed(&cluster), Some(64 << 20));
}

#[test]
fn the_scrub_ends_the_report_of_a_lost_block_that_can_be_read_again() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..16, 1);
    cluster.run_for(100);
    [A, B].into_iter().for_each(|node| cluster.rot(node, 0..16));
    let lost_after_a_pass = |cluster: &mut Cluster| {
        cluster.change_layout(|layout| layout.verify += 1);
        cluster.run_for(2000);
        [A, B].map(|node| cluster.status(node).unwrap().lost_blocks)
    };
    assert_eq!(lost_after_a_pass(&mut cluster), [2, 2]);
    cluster.mend(A, 0..8, 1);
    assert_eq!(lost_after_a_pass(&mut cluster), [1, 1]);
}
