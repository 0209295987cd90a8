//! A resync never replaces the last readable copy of a sector with a lost one.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use twinsite_protocol::dirty::DirtyMap;
use twinsite_protocol::gateway::Command;
use twinsite_protocol::node::{GiveUpId, NodeInput};
use twinsite_protocol::types::extent::Extent;
use twinsite_protocol::types::ids::{Site, VolumeId};
use twinsite_protocol::types::scrub::{Completeness, LostSectors};

use crate::cluster::{A, B, Cluster, SPARE_A, SPARE_B, THIRD_A};

/// The sectors that are written while both sites are in sync.
const OLD: Range<u64> = 1 << 20..(1 << 20) + 64;

/// Site a has gone on alone since [`OLD`] was written.
fn split() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, OLD, 1);
    cluster.run_for(100);
    cluster.cut_link();
    cluster.await_members(&[A]);
    cluster.run_for(100);
    cluster
}

#[test]
fn an_interruption_after_a_lost_sector_costs_the_joiner_none_of_its_good_ones() {
    let mut cluster = split();
    cluster.write(Site::A, 0..16_384, 2);
    cluster.rot(A, 0..8);
    cluster.rot(A, OLD);
    cluster.heal_link();
    let copied = |it: &Cluster| it.status(A).unwrap().resyncs[0].copied_bytes;
    cluster.run_until("some chunks are staged", |it| copied(it) > 1 << 20);
    cluster.restart(A);
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(B, OLD, 1) && cluster.holds(B, 8..16_384, 2));
}

#[test]
fn a_write_to_part_of_a_rotten_block_leaves_the_joiner_the_rest() {
    let mut cluster = split();
    cluster.rot(A, OLD);
    cluster.write(Site::A, OLD.start + 2..OLD.start + 3, 2);
    cluster.heal_link();
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(B, OLD.start + 2..OLD.start + 3, 2));
    assert!(cluster.holds(B, OLD.start..OLD.start + 2, 1));
    assert!(cluster.holds(B, OLD.start + 3..OLD.end, 1));
}

/// During a split, hosts write one sector of each of 4,096 sound blocks, and then the first sector of
/// a block that has rotted at node a. Returns the rest of that block, once node b is back.
fn with_a_late_write_to_part_of_a_rotten_block() -> (Cluster, Range<u64>) {
    let mut cluster = split();
    cluster.rot(A, OLD.start..OLD.start + 8);
    let sectors = (0..4096).map(|block| 8 * block);
    let tags = Vec::from_iter(sectors.map(|at| cluster.submit(Site::A, at..at + 1, 2)));
    cluster.run_until("all are done", |it| tags.iter().all(|tag| it.outcome(*tag) == Some(true)));
    cluster.write(Site::A, OLD.start..OLD.start + 1, 2);
    cluster.heal_link();
    cluster.await_whole(&[A, B]);
    (cluster, OLD.start + 1..OLD.start + 8)
}

#[test]
fn many_writes_to_parts_of_blocks_leave_the_joiner_the_rest_of_a_rotten_one() {
    let (cluster, rest) = with_a_late_write_to_part_of_a_rotten_block();
    assert!(
        cluster.holds(B, rest.clone(), 1),
        "the resync has replaced current sectors with lost ones"
    );
    assert!(cluster.holds(A, rest, 1));
    assert_eq!((cluster.diverged(B), cluster.status(B).unwrap().lost_blocks), (Vec::new(), 0));
}

/// These trims are too short to be compacted. Each takes 4 KB of the map, which is therefore sent in
/// parts.
fn trim_much(cluster: &mut Cluster) {
    let trims =
        (3..1400).map(|number| cluster.submit(Site::A, number << 19..(number << 19) + 16_000, 0));
    let trims = Vec::from_iter(trims);
    cluster.run_until("the trims are done", |it| {
        trims.iter().all(|tag| it.outcome(*tag) == Some(true))
    });
}

/// Hosts write at random while the other site is away, while the survivor is moved and afterwards.
/// The source then loses everything. The joiner must keep what was not written, and no more.
#[test]
fn a_joiner_keeps_exactly_the_sectors_that_no_host_has_written() {
    for seed in 0..8 {
        let (mut cluster, rng) = (Cluster::in_sync(), &mut SmallRng::seed_from_u64(seed));
        let mut is_written = [false; 2048];
        cluster.write(Site::A, 0..2048, 1);
        cluster.run_for(100);
        cluster.cut_link();
        cluster.await_members(&[A]);
        let mut write = |cluster: &mut Cluster| {
            let start = rng.random_range(0..2000);
            let longest = [1, 4, 20][rng.random_range(0..3)];
            let sectors = start..start + rng.random_range(1..=longest);
            is_written[sectors.start as usize..sectors.end as usize].fill(true);
            cluster.write(Site::A, sectors, [0, 2][rng.random_range(0..2)]);
        };
        (0..100).for_each(|_| write(&mut cluster));
        let source = if seed % 4 == 0 { A } else { SPARE_A };
        if seed % 2 == 1 {
            trim_much(&mut cluster);
        }
        cluster.place(&[source, B], if source == A { &[] } else { &[A] });
        while cluster.serving_members() != Some([source].into()) {
            write(&mut cluster);
        }
        (0..50).for_each(|_| write(&mut cluster));
        cluster.run_for(100);
        cluster.restart(source);
        cluster.await_members(&[source]);
        (0..2048).step_by(8).for_each(|first| cluster.rot_block(source, first));
        cluster.heal_link();
        cluster.await_whole(&[source, B]);
        for (sector, is_written) in (0..).zip(is_written) {
            assert_eq!(cluster.holds(B, sector..sector + 1, 1), !is_written, "{seed} {sector}");
        }
    }
}

#[test]
fn a_sector_that_was_written_and_then_lost_is_kept_as_diverged_data_and_not_served() {
    let mut cluster = split();
    let block = OLD.start..OLD.start + 8;
    cluster.write(Site::A, block.clone(), 2);
    cluster.rot(A, block.clone());
    cluster.write(Site::A, block.start..block.start + 1, 3);
    cluster.heal_link();
    cluster.await_whole(&[A, B]);
    let lost = block.start + 1..block.end;
    assert!(lost.clone().all(|sector| !cluster.holds(B, sector..sector + 1, 1)));
    assert_eq!(cluster.diverged(B), Vec::from_iter(lost.map(|sector| (sector, Some(1)))));
    assert_eq!(cluster.status(B).unwrap().lost_blocks, 1);
}

/// The driver acknowledges the later saves of other groups while those of one group fail.
#[test]
fn the_acknowledgement_of_a_later_save_does_not_let_diverged_data_be_overwritten() {
    let mut cluster = split();
    cluster.write(Site::A, OLD, 2);
    cluster.stop(A);
    cluster.run_for(5000);
    cluster.promote(Site::B);
    cluster.await_members(&[B]);
    cluster.held_saves = Some(Vec::new());
    cluster.heal_link();
    cluster.restart(A);
    cluster.run_until("a save is asked for", |it| it.held_saves.iter().flatten().count() > 0);
    let save = cluster.held_saves.take().unwrap()[0];
    cluster.tell(A, NodeInput::DivergedSaved(GiveUpId(save.0 + 1)));
    cluster.run_for(5000);
    assert!(cluster.holds(A, OLD, 2), "the diverged data has been overwritten");

    cluster.tell(A, NodeInput::DivergedSaved(save));
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(A, OLD, 1));
}

#[test]
fn a_copy_that_is_moved_during_a_split_inherits_a_large_dirty_map() {
    let mut cluster = split();
    // Each of these trims takes 8 KiB of the map, and the last write is in none of its parts.
    let trims =
        (3..700).map(|number| cluster.submit(Site::A, number << 19..(number << 19) + 40_960, 0));
    let trims = Vec::from_iter(trims);
    cluster.run_until("the trims are done", |it| {
        trims.iter().all(|tag| it.outcome(*tag) == Some(true))
    });
    cluster.write(Site::A, 0..8, 2);
    cluster.rot(A, OLD);
    cluster.place(&[SPARE_A, B], &[A]);
    let mut written = 8;
    while cluster.serving_members() != Some([SPARE_A].into()) {
        cluster.write(Site::A, written..written + 8, 2);
        written += 8;
    }
    cluster.heal_link();
    cluster.await_whole(&[SPARE_A, B]);
    assert!(
        [SPARE_A, B]
            .iter()
            .all(|it| cluster.holds(*it, OLD, 1) && cluster.holds(*it, 0..written, 2))
    );
}

#[test]
fn a_source_has_the_lost_sectors_repaired_that_it_left_out() {
    let mut cluster = split();
    cluster.rot(A, OLD);
    cluster.write(Site::A, OLD.start..OLD.start + 1, 2);
    cluster.heal_link();
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(A, OLD.start + 1..OLD.start + 8, 1));
}

#[test]
fn a_source_that_leaves_out_more_than_it_can_list_scrubs_although_the_resync_is_cut_short() {
    let (mut cluster, end) = (Cluster::in_sync(), 16 * (LostSectors::RUNS_MAX as u64 + 1));
    cluster.write(Site::A, 0..end / 2, 1);
    cluster.write(Site::A, end / 2..end, 1);
    cluster.run_for(100);
    cluster.cut_link();
    cluster.await_members(&[A]);
    // A host's read finds the first lost run, and the resync finds the others.
    (0..end).step_by(16).for_each(|at| cluster.rot(A, at..at + 8));
    let mut tags =
        vec![cluster.request(Site::A, Command::Read(Extent::of_blocks(0..1), <_>::default()))];
    tags.extend((16..end).step_by(16).map(|at| cluster.submit(Site::A, at..at + 1, 2)));
    cluster.run_until("all are answered", |it| tags.iter().all(|tag| it.outcome(*tag).is_some()));

    let is_unscrubbed = |it: &Cluster| it.completeness(A) == Some(Completeness::Unscrubbed);
    cluster.heal_link();
    cluster.run_until("the record has overflowed", is_unscrubbed);
    cluster.cut_link();
    cluster.run_until("the source has been scrubbed", |it| !is_unscrubbed(it));

    cluster.heal_link();
    cluster.await_whole(&[A, B]);
    let is_kept = |at| [A, B].iter().all(|node| cluster.holds(*node, at + 1..at + 16, 1));
    assert!((0..end).step_by(16).all(is_kept));
}

#[test]
fn long_trims_keep_a_dirty_map_small() {
    for blocks in [(1 << 20) - 1, 4096, 2100] {
        let mut map = DirtyMap::default();
        for start in (0..64).map(|trim| trim << 20) {
            map.insert(VolumeId(1), Extent::of_blocks(start..start + blocks));
        }
        assert!(map.encoded_len() < 64 << 10, "{blocks} blocks: {}", map.encoded_len());
    }
}

#[test]
fn a_joiner_fetches_a_block_that_its_source_can_read_again_after_it_was_sent_as_lost() {
    let mut cluster = split();
    cluster.write(Site::A, 0..16_384, 2);
    cluster.run_for(100);
    cluster.rot(A, 0..8);
    cluster.heal_link();
    let copied = |it: &Cluster| it.status(A).unwrap().resyncs[0].copied_bytes;
    cluster.run_until("some chunks are staged", |it| copied(it) > 1 << 20);
    cluster.mend(A, 0..8, 2);
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(B, 0..16_384, 2));
}

/// Nothing in the survivor's log says which of its last writes were acknowledged.
#[test]
fn diverged_data_is_the_survivors_image_with_its_write_in_doubt() {
    let mut cluster = split();
    cluster.write(Site::A, 0..8, 2);
    cluster.run_for(100);
    let before = cluster.journal_len(A);
    let in_doubt = cluster.submit(Site::A, 6..7, 3);
    cluster.run_until("the write is logged", |it| it.journal_len(A) > before);
    cluster.stop(A);
    cluster.run_for(12_000);
    assert_eq!(cluster.outcome(in_doubt), Some(false));
    cluster.promote(Site::B);
    cluster.await_members(&[B]);
    cluster.heal_link();
    cluster.restart(A);
    cluster.await_whole(&[A, B]);
    let value = |sector| Some(if sector == 6 { 3 } else { 2 });
    assert_eq!(cluster.diverged(A), Vec::from_iter((0..8).map(|sector| (sector, value(sector)))));
}

/// Returns how long each of a hundred writes took, in milliseconds, with 100 ms between them.
fn write_times(cluster: &mut Cluster) -> Vec<u64> {
    let time = |_| {
        cluster.run_for(100);
        let (tag, mut millis) = (cluster.submit(Site::A, 0..8, 3), 0);
        while cluster.outcome(tag).is_none() {
            cluster.run_for(100);
            millis += 100;
        }
        assert_eq!(cluster.outcome(tag), Some(true));
        millis
    };
    (0..100).map(time).collect()
}

/// Node a has lost the first block of [`OLD`] since it rewrote it, and node b is about to be told so.
fn with_a_block_to_save() -> (Cluster, Range<u64>) {
    let (mut cluster, block) = (split(), OLD.start..OLD.start + 8);
    cluster.write(Site::A, block.clone(), 2);
    cluster.run_for(100);
    cluster.rot(A, block.clone());
    cluster.heal_link();
    (cluster, block)
}

#[test]
fn a_joiner_that_cannot_save_stalls_the_writes_only_once() {
    let (mut cluster, _) = with_a_block_to_save();
    cluster.held_saves = Some(Vec::new());
    let stalls = Vec::from_iter(write_times(&mut cluster).into_iter().filter(|it| *it > 100));
    assert!(stalls.len() <= 1, "{stalls:?}");
    for save in cluster.held_saves.take().unwrap() {
        cluster.tell(B, NodeInput::DivergedSaved(save));
    }
    cluster.await_whole(&[A, B]);
}

/// Site b and one more copy at site a return to a group with two shards, and node b cannot read a block
/// that it should save. The shards' freezes will time out a step apart. In between, the witness proposes
/// to admit the copy at site a alone. That is too late, so it has to reissue the configuration.
fn with_freezes_that_time_out_in_turn() -> Cluster {
    let (mut cluster, block) = (Cluster::in_sync(), OLD.start..OLD.start + 8);
    cluster.place(&[A, B, THIRD_A], &[]);
    cluster.add_shard(&[SPARE_A, SPARE_B]);
    cluster.await_members(&[A, B, SPARE_A, SPARE_B, THIRD_A]);
    cluster.write(Site::A, OLD, 1);
    cluster.stop(THIRD_A);
    cluster.await_members(&[A, B, SPARE_A, SPARE_B]);
    cluster.cut_link();
    cluster.await_members(&[A, SPARE_A]);
    cluster.write(Site::A, block.clone(), 2);
    cluster.run_for(100);
    cluster.rot(A, block.clone());
    cluster.fail_reads(B, block);
    cluster.late_from_witness = Some(Default::default());
    cluster.heal_link();
    cluster.restart(THIRD_A);
    cluster
}

#[test]
fn freezes_that_each_end_in_a_new_configuration_fail_no_write() {
    // The real store tries a read that fails for two seconds.
    for query_delay in [0, 2000] {
        let mut cluster = with_freezes_that_time_out_in_turn();
        cluster.delay_queries(B, query_delay);
        let stalls = Vec::from_iter(write_times(&mut cluster).into_iter().filter(|it| *it > 100));
        assert!(stalls.len() <= 3, "{stalls:?}");
    }
}

#[test]
fn freezes_that_each_end_in_a_new_configuration_do_not_keep_the_joiners_out() {
    for query_delay in [0, 2000] {
        let mut cluster = with_freezes_that_time_out_in_turn();
        cluster.delay_queries(B, query_delay);
        cluster.await_members(&[A, SPARE_A, THIRD_A]);
        cluster.run_for(10 * query_delay);
        cluster.await_whole(&[A, B, SPARE_A, SPARE_B, THIRD_A]);
    }
}

#[test]
fn a_joiner_saves_a_sector_that_it_can_read_again_after_fifteen_seconds() {
    let (mut cluster, block) = with_a_block_to_save();
    cluster.fail_reads(B, block.clone());
    cluster.run_for(15_000);
    assert_eq!(cluster.serving_members(), Some([A].into()));
    cluster.mend(B, block.clone(), 1);
    cluster.await_whole(&[A, B]);
    assert_eq!(cluster.diverged(B), Vec::from_iter(block.map(|sector| (sector, Some(1)))));
}

#[test]
fn a_sector_that_the_joiner_can_never_read_delays_its_admission_by_less_than_half_a_minute() {
    let (mut cluster, block) = with_a_block_to_save();
    cluster.fail_reads(B, block);
    cluster.run_for(30_000);
    assert_eq!(cluster.serving_members(), Some([A, B].into()));
}

#[test]
fn the_admission_of_another_copy_does_not_begin_that_delay_again() {
    let (mut cluster, block) = with_a_block_to_save();
    cluster.fail_reads(B, block);
    cluster.run_for(15_000);
    cluster.place(&[A, B, SPARE_A], &[]);
    cluster.await_members(&[A, SPARE_A]);
    cluster.run_for(15_000);
    assert_eq!(cluster.serving_members(), Some([A, B, SPARE_A].into()));
}

/// Node a has diverged, and cannot read every other one of its first `blocks`. It is about to return.
fn with_unreadable_diverged_blocks(blocks: u64) -> Cluster {
    let mut cluster = split();
    cluster.write(Site::A, 0..blocks * 8, 2);
    cluster.stop(A);
    cluster.run_for(5000);
    cluster.promote(Site::B);
    cluster.await_members(&[B]);
    (0..blocks).step_by(2).for_each(|block| cluster.fail_reads(A, block * 8..block * 8 + 8));
    // That is how long the store tries a read that fails.
    cluster.delay_queries(A, 2000);
    cluster.heal_link();
    cluster.restart(A);
    cluster
}

#[test]
fn a_thousand_unreadable_blocks_share_the_joiners_repeats() {
    let mut cluster = with_unreadable_diverged_blocks(2048);
    cluster.run_for(50_000);
    cluster.await_members(&[A, B]);
    let saved = |sector: u64| (sector, (sector / 8 % 2 == 1).then_some(2));
    assert_eq!(cluster.diverged(A), Vec::from_iter((0..2048 * 8).map(saved)));
}

#[test]
fn a_joiner_is_admitted_while_hosts_keep_writing_a_block_that_it_cannot_read_to_save_it() {
    let mut cluster = with_unreadable_diverged_blocks(2);
    cluster.witness_period = 20;
    for _ in 0..1800 {
        cluster.submit(Site::B, 0..16, 3);
        cluster.run_for(50);
    }
    assert_eq!(cluster.serving_members(), Some([A, B].into()));
    let saved = |sector| (sector, (sector >= 8).then_some(2));
    assert_eq!(cluster.diverged(A), Vec::from_iter((0..16).map(saved)));
}

/// Zeros are sent first, so the two blocks fall into different reads, which together outlast a freeze.
#[test]
fn a_joiner_is_admitted_while_hosts_keep_writing_several_blocks_that_it_keeps() {
    let mut cluster = with_unreadable_diverged_blocks(4);
    cluster.witness_period = 20;
    for _ in 0..2400 {
        cluster.submit(Site::B, 0..8, 3);
        cluster.submit(Site::B, 16..24, 0);
        cluster.run_for(50);
    }
    assert_eq!(cluster.serving_members(), Some([A, B].into()));
    assert_eq!(cluster.kept_sectors(A), 16);
}

/// Node b has been admitted without a block that it could not read to save it.
fn with_a_kept_block() -> (Cluster, Range<u64>) {
    let (mut cluster, block) = with_a_block_to_save();
    cluster.fail_reads(B, block.clone());
    cluster.await_whole(&[A, B]);
    (cluster, block)
}

/// That is longer than the longest pause between two tries.
fn run_for_six_minutes(cluster: &mut Cluster) {
    (0..12).for_each(|_| cluster.run_for(30_000));
}

#[test]
fn a_sector_that_the_joiner_could_not_read_is_saved_once_it_can_be_read() {
    let (mut cluster, block) = with_a_kept_block();
    cluster.write(Site::A, block.clone(), 3);
    cluster.restart(B);
    run_for_six_minutes(&mut cluster);
    let saved = |end| Vec::from_iter((block.start..end).map(|sector| (sector, Some(1))));
    for (end, kept) in [(block.start + 3, 8), (block.end, 0)] {
        cluster.mend_kept(B, block.start..end, 1);
        run_for_six_minutes(&mut cluster);
        assert_eq!((cluster.diverged(B), cluster.kept_sectors(B)), (saved(end), kept));
    }
    assert!(cluster.holds(B, block, 3));
}

#[test]
fn a_kept_sector_is_released_only_once_its_save_is_durable() {
    let (mut cluster, block) = with_a_kept_block();
    cluster.held_saves = Some(Vec::new());
    cluster.mend_kept(B, block, 1);
    cluster.run_for(50_000);
    assert_eq!((cluster.held_saves.take().unwrap().len(), cluster.kept_sectors(B)), (1, 8));
    cluster.restart(B);
    cluster.run_until("the block is released", |it| it.kept_sectors(B) == 0);
}

#[test]
fn a_copy_is_not_dropped_while_it_keeps_a_sector() {
    let (mut cluster, block) = with_a_kept_block();
    cluster.write(Site::A, block.clone(), 3);
    cluster.place(&[A, SPARE_B], &[B]);
    cluster.await_whole(&[A, SPARE_B]);
    cluster.place(&[A, SPARE_B], &[]);
    cluster.run_for(5000);
    assert!(cluster.status(B).is_some());
    cluster.mend_kept(B, block.clone(), 1);
    cluster.run_until("the copy is dropped", |it| it.status(B).is_none());
    assert_eq!(cluster.diverged(B), Vec::from_iter(block.map(|sector| (sector, Some(1)))));
}

#[test]
fn a_copy_reports_what_it_keeps_until_that_has_been_saved() {
    let (mut cluster, block) = with_a_kept_block();
    let unsaved = |it: &Cluster| it.status(B).unwrap().unsaved.map(|it| it.bytes);
    assert_eq!(unsaved(&cluster), Some(4096));
    cluster.mend_kept(B, block.start..block.start + 2, 1);
    cluster.restart(B);
    cluster.run_until("two sectors are saved", |it| unsaved(it) == Some(3072));
    cluster.mend_kept(B, block, 1);
    cluster.run_until("all are saved", |it| unsaved(it).is_none());
    assert_eq!(cluster.diverged(B).len(), 8);
}

#[test]
fn a_former_copy_is_dropped_once_the_operator_gives_up_what_it_keeps() {
    let (mut cluster, block) = with_a_kept_block();
    cluster.write(Site::A, block, 3);
    cluster.place(&[A, SPARE_B], &[B]);
    cluster.await_whole(&[A, SPARE_B]);
    cluster.place(&[A, SPARE_B], &[]);
    run_for_six_minutes(&mut cluster);
    let status = cluster.status(B).unwrap();
    // An order from before the sectors were kept does not cover them.
    cluster.tell(B, NodeInput::GiveUpUnsaved(status.group, Default::default()));
    cluster.run_for(5000);
    assert_eq!(cluster.kept_sectors(B), 8);
    cluster.tell(B, NodeInput::GiveUpUnsaved(status.group, status.unsaved.unwrap().below));
    cluster.run_for(5000);
    assert_eq!((cluster.status(B), cluster.kept_sectors(B)), (None, 0));
}

#[test]
fn sectors_that_have_become_readable_are_saved_although_the_operator_gives_them_up() {
    let (mut cluster, block) = with_a_kept_block();
    run_for_six_minutes(&mut cluster);
    let (status, mended) = (cluster.status(B).unwrap(), block.start..block.start + 3);
    cluster.mend_kept(B, mended.clone(), 1);
    cluster.tell(B, NodeInput::GiveUpUnsaved(status.group, status.unsaved.unwrap().below));
    cluster.run_for(1000);
    assert_eq!((cluster.status(B).unwrap().unsaved, cluster.kept_sectors(B)), (None, 0));
    assert_eq!(cluster.diverged(B), Vec::from_iter(mended.map(|sector| (sector, Some(1)))));
}

#[test]
fn a_read_that_began_before_the_order_is_not_the_last_try() {
    let (mut cluster, block) = with_a_kept_block();
    cluster.run_for(1000);
    cluster.delay_queries(B, 2000);
    cluster.run_until("a try has begun", |it| !it.query_backlog(B).is_zero());
    let status = cluster.status(B).unwrap();
    cluster.mend_kept(B, block, 1);
    cluster.tell(B, NodeInput::GiveUpUnsaved(status.group, status.unsaved.unwrap().below));
    cluster.run_until("the block is released", |it| it.kept_sectors(B) == 0);
    assert_eq!(cluster.diverged(B).len(), 8);
}

#[test]
fn diverged_blocks_that_could_not_be_read_are_kept_once_and_saved_later() {
    let mut cluster = with_unreadable_diverged_blocks(4);
    cluster.held_saves = Some(Vec::new());
    while cluster.kept_sectors(A) == 0 {
        cluster.run_until("a save is asked for", |it| it.held_saves != Some(Vec::new()));
        let held = cluster.held_saves.replace(Vec::new()).unwrap();
        cluster.run_for(100);
        if cluster.kept_sectors(A) == 0 {
            held.into_iter().for_each(|save| cluster.tell(A, NodeInput::DivergedSaved(save)));
        }
    }
    cluster.held_saves = None;
    cluster.restart(A);
    cluster.run_for(50_000);
    cluster.await_members(&[A, B]);
    assert_eq!(cluster.kept_sectors(A), 16);
    cluster.mend_kept(A, 0..32, 2);
    run_for_six_minutes(&mut cluster);
    assert_eq!(cluster.diverged(A), Vec::from_iter((0..32).map(|sector| (sector, Some(2)))));
}

#[test]
fn a_joiner_that_cannot_keep_all_its_unreadable_sectors_waits_until_it_can_read_them() {
    let (mut cluster, end) = (split(), 2 * ((1 << 14) + 1));
    cluster.write(Site::A, 0..end, 2);
    cluster.stop(A);
    cluster.run_for(5000);
    cluster.promote(Site::B);
    cluster.await_members(&[B]);
    (0..end).step_by(2).for_each(|sector| cluster.fail_reads(A, sector..sector + 1));
    cluster.heal_link();
    cluster.restart(A);
    (0..2).for_each(|_| cluster.run_for(50_000));
    assert_eq!(cluster.serving_members(), Some([B].into()));
    cluster.mend(A, 0..end, 2);
    cluster.mend_kept(A, 0..end, 2);
    cluster.await_members(&[A, B]);
    run_for_six_minutes(&mut cluster);
    assert!(cluster.diverged(A) == Vec::from_iter((0..end).map(|sector| (sector, Some(2)))));
}
