//! A copy that is replaced takes no last readable sector with it.

use twinsite_protocol::gateway::Command;
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::Extent;
use twinsite_protocol::types::ids::{NodeId, Site};

use crate::cluster::{A, B, Cluster, SPARE_A, SPARE_B, THIRD_A};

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
    replace_b(&mut cluster);
    assert_eq!(cluster.diverged(B), Vec::from_iter((8..16).map(|sector| (sector, Some(1)))));
}

/// Node b has been replaced while it was away. Then both members lost sectors, which neither has read.
fn replaced_before_unread_rot() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..16_384, 1);
    cluster.run_for(100);
    cluster.stop(B);
    cluster.place(&[A, SPARE_B], &[]);
    cluster.await_whole(&[A, SPARE_B]);
    for node in [A, SPARE_B] {
        cluster.rot(node, 0..8);
        cluster.rot(node, 16_376..16_384);
    }
    cluster.query_time = std::time::Duration::from_millis(200);
    cluster.restart(B);
    cluster
}

fn expect_unread_rot_saved(mut cluster: Cluster) {
    cluster.run_until("the copy is dropped", |it| it.status(B).is_none());
    let saved = (0..8).chain(16_376..16_384).map(|sector| (sector, Some(1)));
    assert_eq!(cluster.diverged(B), Vec::from_iter(saved));
    cluster.run_for(2000);
    assert!(cluster.query_backlog(A).is_zero(), "the scrub is still at full speed");
}

#[test]
fn a_replaced_copy_is_asked_for_rot_that_no_member_had_read() {
    expect_unread_rot_saved(replaced_before_unread_rot());
}

#[test]
fn no_restart_cuts_short_the_search_for_that_rot() {
    for node in [A, B, SPARE_B] {
        let mut cluster = replaced_before_unread_rot();
        cluster.run_until("the first block is found", |it| it.status(A).unwrap().lost_blocks == 1);
        cluster.restart(node);
        expect_unread_rot_saved(cluster);
    }
}

#[test]
#[should_panic(expected = "the block is not served")]
fn known_issue_a_block_that_only_a_replaced_copy_has_is_saved_and_not_served() {
    let mut cluster = rotten_survivor();
    replace_b(&mut cluster);
    let read = cluster.request(Site::A, Command::Read(Extent::of_blocks(1..2), <_>::default()));
    cluster.run_until("the read is answered", |it| it.outcome(read).is_some());
    assert_eq!(cluster.outcome(read), Some(true), "the block is not served");
}

#[test]
fn a_block_that_only_a_replaced_copy_had_can_be_written_back() {
    let mut cluster = rotten_survivor();
    replace_b(&mut cluster);
    write_the_second_block_back(&mut cluster, [A, SPARE_B]);
}

#[test]
fn a_block_that_a_comparison_has_replaced_with_a_lost_one_can_be_written_back() {
    let mut cluster = away_with_one_stale_block();
    cluster.rot(A, 8..16);
    begin_anew(&mut cluster);
    cluster.await_whole(&[A, B]);
    write_the_second_block_back(&mut cluster, [A, B]);
}

/// Both `members` have lost it, and node b has saved it.
fn write_the_second_block_back(cluster: &mut Cluster, members: [NodeId; 2]) {
    assert!(members.iter().all(|it| !cluster.holds(*it, 8..16, 1)));
    assert!((8..16).all(|sector| cluster.diverged(B).contains(&(sector, Some(1)))));
    crate::write_back::write_back(cluster, members, 8..16, 1);
    assert!(members.iter().all(|it| cluster.holds(*it, 8..16, 1)));
}

#[test]
fn a_copy_that_has_been_dropped_is_not_offered_for_a_promotion() {
    let mut cluster = Cluster::in_sync();
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.place(&[A, SPARE_B], &[]);
    cluster.await_members(&[A, SPARE_B]);
    cluster.restart(B);
    cluster.place(&[A, SPARE_B], &[]);
    cluster.run_until("the copy is dropped", |it| it.status(B).is_none());
    cluster.stop(A);
    cluster.stop(SPARE_B);
    cluster.run_for(5000);
    assert!(!cluster.offers_image_on(B));
}

/// Node a is away from a site that has a second copy, and only it can read sectors 8 to 16. No member has read them.
fn rotten_but_for_an_absent_sibling() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..64, 1);
    cluster.place(&[A, B, SPARE_A], &[]);
    cluster.await_whole(&[A, B, SPARE_A]);
    cluster.run_for(100);
    cluster.stop(A);
    cluster.await_members(&[B, SPARE_A]);
    cluster.run_for(5000);
    cluster.rot(B, 8..16);
    cluster.rot(SPARE_A, 8..16);
    cluster
}

/// Node a returns as a vacating copy, while its replacement is down.
fn vacating_while_its_replacement_is_down() -> Cluster {
    let mut cluster = rotten_but_for_an_absent_sibling();
    cluster.stop(THIRD_A);
    cluster.restart(A);
    cluster.place(&[B, SPARE_A, THIRD_A], &[A]);
    cluster.run_for(10_000);
    cluster
}

#[test]
fn a_vacating_copy_whose_sibling_is_a_member_saves_what_its_replacement_finds_lost() {
    let mut cluster = vacating_while_its_replacement_is_down();
    cluster.restart(THIRD_A);
    cluster.place(&[B, SPARE_A, THIRD_A], &[A]);
    cluster.await_members(&[B, SPARE_A, THIRD_A]);
    cluster.place(&[B, SPARE_A, THIRD_A], &[]);
    cluster.run_until("the copy is dropped", |it| it.status(A).is_none());
    assert_eq!(cluster.diverged(A), Vec::from_iter((8..16).map(|sector| (sector, Some(1)))));
}

#[test]
fn a_vacating_copy_whose_sibling_is_a_member_keeps_its_sectors_if_it_gets_its_placement_back() {
    let mut cluster = vacating_while_its_replacement_is_down();
    cluster.place(&[A, B, SPARE_A], &[]);
    cluster.await_whole(&[A, B, SPARE_A]);
    assert!(cluster.holds(A, 0..64, 1));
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

#[test]
fn a_new_copy_that_has_been_a_member_is_missed_at_once() {
    let mut cluster = Cluster::in_sync();
    cluster.place(&[A, SPARE_B], &[B]);
    cluster.await_members(&[A, SPARE_B]);
    cluster.place(&[A, SPARE_B], &[]);
    cluster.stop(B);
    cluster.stop(SPARE_B);
    cluster.await_members(&[A]);
    assert_eq!(cluster.status(A).unwrap().within_reach, []);
}

/// Builds a new copy at site b, and waits until node b has returned and dropped its own.
fn replace_b(cluster: &mut Cluster) {
    cluster.place(&[A, SPARE_B], &[B]);
    cluster.await_members(&[A, SPARE_B]);
    cluster.place(&[A, SPARE_B], &[]);
    cluster.restart(B);
    cluster.run_until("the copy is dropped", |it| it.status(B).is_none());
}

#[test]
fn a_replaced_copy_saves_an_acknowledged_write_that_it_has_only_in_its_log() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..64, 1);
    cluster.run_for(100);
    cluster.write(Site::A, 8..12, 2);
    cluster.stop(B);
    cluster.lose_lazy_records(B);
    cluster.await_members(&[A]);
    cluster.rot(A, 8..16);
    replace_b(&mut cluster);
    let value = |sector| Some(if sector < 12 { 2 } else { 1 });
    assert_eq!(cluster.diverged(B), Vec::from_iter((8..16).map(|sector| (sector, value(sector)))));
}

/// Node b has stopped in a resync, after it had staged the start of a write that a made alone.
fn staged_in_part() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.write(Site::A, 0..16_384, 2);
    cluster.restart(B);
    let copied = |it: &Cluster| it.status(A).unwrap().resyncs[0].copied_bytes;
    cluster.run_until("some chunks are staged", |it| copied(it) > 1 << 20);
    cluster.stop(B);
    cluster
}

#[test]
fn a_replaced_copy_saves_what_it_has_only_in_its_staged_layer() {
    let mut cluster = staged_in_part();
    cluster.rot(A, 0..8);
    replace_b(&mut cluster);
    assert_eq!(cluster.diverged(B), Vec::from_iter((0..8).map(|sector| (sector, Some(2)))));
}

#[test]
fn a_staged_sector_is_saved_before_it_is_staged_again_as_lost() {
    let mut cluster = staged_in_part();
    cluster.write(Site::A, 0..8, 3);
    cluster.run_for(100);
    cluster.rot(A, 0..8);
    cluster.restart(B);
    cluster.await_whole(&[A, B]);
    assert_eq!(cluster.diverged(B), Vec::from_iter((0..8).map(|sector| (sector, Some(2)))));
}

#[test]
fn a_staged_sector_that_the_source_has_lost_is_saved_before_the_layer_is_begun_anew() {
    let mut cluster = staged_in_part();
    cluster.rot(A, 0..8);
    let read = cluster.request(Site::A, Command::Read(Extent::of_blocks(0..1), <_>::default()));
    cluster.run_until("the read has failed", |it| it.outcome(read).is_some());
    begin_anew(&mut cluster);
    cluster.await_whole(&[A, B]);
    assert_eq!(cluster.diverged(B), Vec::from_iter((0..8).map(|sector| (sector, Some(2)))));
}

/// Node b has been replaced, and cannot read the last four of the sectors that it should save.
fn kept_for_a_failed_read() -> Cluster {
    let mut cluster = rotten_survivor();
    cluster.fail_reads(B, 12..16);
    cluster.place(&[A, SPARE_B], &[B]);
    cluster.await_members(&[A, SPARE_B]);
    cluster.place(&[A, SPARE_B], &[]);
    cluster.restart(B);
    cluster.run_for(25_000);
    assert!(cluster.status(B).is_some(), "the copy was dropped");
    assert_eq!(cluster.diverged(B), Vec::from_iter((8..12).map(|sector| (sector, Some(1)))));
    cluster
}

#[test]
fn a_replaced_copy_is_kept_until_it_has_read_what_it_should_save() {
    let mut cluster = kept_for_a_failed_read();
    cluster.mend(B, 12..16, 1);
    cluster.run_until("the copy is dropped", |it| it.status(B).is_none());
    assert_eq!(cluster.diverged(B), Vec::from_iter((8..16).map(|sector| (sector, Some(1)))));
}

#[test]
fn a_replaced_copy_is_dropped_once_hosts_have_written_all_that_was_lost() {
    let mut cluster = kept_for_a_failed_read();
    cluster.write(Site::A, 8..16, 2);
    cluster.run_until("the copy is dropped", |it| it.status(B).is_none());
}

#[test]
fn a_replaced_copy_is_dropped_if_it_has_lost_the_same_sectors() {
    let mut cluster = rotten_survivor();
    cluster.rot(B, 8..16);
    replace_b(&mut cluster);
}

/// Node a has been replaced since a promotion, and cannot read the block that only it has.
fn replaced_survivor_with_a_failed_read() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.cut_link();
    cluster.await_members(&[A]);
    cluster.write(Site::A, 0..8, 2);
    cluster.run_for(100);
    cluster.stop(A);
    cluster.fail_reads(A, 0..8);
    cluster.run_for(3000);
    cluster.promote(Site::B);
    cluster.await_members(&[B]);
    cluster.heal_link();
    cluster.place(&[SPARE_A, B], &[]);
    cluster.await_members(&[SPARE_A, B]);
    cluster.restart(A);
    cluster.run_for(25_000);
    cluster
}

#[test]
fn a_replaced_survivor_is_kept_until_it_has_read_its_whole_image() {
    let mut cluster = replaced_survivor_with_a_failed_read();
    cluster.mend(A, 0..8, 2);
    cluster.run_until("the copy is dropped", |it| it.status(A).is_none());
    assert_eq!(cluster.diverged(A), Vec::from_iter((0..8).map(|sector| (sector, Some(2)))));
}

fn unsaved_bytes(cluster: &Cluster, node: NodeId) -> Option<u64> {
    cluster.status(node)?.unsaved.map(|it| it.bytes)
}

fn give_up_unsaved(cluster: &mut Cluster, node: NodeId) {
    let status = cluster.status(node).unwrap();
    cluster.tell(node, NodeInput::GiveUpUnsaved(status.group, status.unsaved.unwrap().below));
}

#[test]
fn a_replaced_survivor_reports_what_it_cannot_read_until_the_operator_gives_that_up() {
    let mut cluster = replaced_survivor_with_a_failed_read();
    // An order from before that report does not cover it, and the repeats do not hide it.
    let group = cluster.status(A).unwrap().group;
    cluster.tell(A, NodeInput::GiveUpUnsaved(group, Default::default()));
    cluster.delay_queries(A, 500);
    for _ in 0..150 {
        cluster.run_for(200);
        assert_eq!(unsaved_bytes(&cluster, A), Some(4096));
    }
    cluster.mend(A, 0..3, 2);
    // The manager repeats its order, which must not begin the last try anew.
    for _ in 0..15 {
        if unsaved_bytes(&cluster, A).is_some() {
            give_up_unsaved(&mut cluster, A);
        }
        cluster.run_for(200);
    }
    assert_eq!(cluster.status(A), None);
    assert_eq!(cluster.diverged(A)[..3], [0, 1, 2].map(|sector| (sector, Some(2))));
}

#[test]
fn a_replaced_survivor_gives_up_no_more_than_it_has_reported() {
    let mut cluster = replaced_survivor_with_a_failed_read();
    cluster.rot_block(A, 8);
    give_up_unsaved(&mut cluster, A);
    cluster.run_for(25_000);
    assert_eq!(unsaved_bytes(&cluster, A), Some(8192));
    give_up_unsaved(&mut cluster, A);
    cluster.run_until("the copy is dropped", |it| it.status(A).is_none());
}

#[test]
fn a_replaced_copy_is_dropped_once_the_operator_gives_up_the_lost_sectors_that_it_cannot_read() {
    let mut cluster = kept_for_a_failed_read();
    assert_eq!(unsaved_bytes(&cluster, B), Some(2048));
    give_up_unsaved(&mut cluster, B);
    cluster.run_until("the copy is dropped", |it| it.status(B).is_none());
}

/// Restarts node b for a resync that cannot resume its layer. The members forget their resync of a
/// copy that loses its placement.
fn begin_anew(cluster: &mut Cluster) {
    cluster.stop(SPARE_B);
    cluster.place(&[A, SPARE_B], &[]);
    cluster.run_for(100);
    cluster.place(&[A, B], &[]);
    cluster.restart(B);
}

/// Node b is away, and hosts have written sectors 0 to 8 again since it left.
fn away_with_one_stale_block() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..64, 1);
    cluster.run_for(100);
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.write(Site::A, 0..8, 2);
    cluster.run_for(100);
    cluster
}

#[test]
fn a_comparison_keeps_the_joiners_blocks_that_have_the_checksums_of_rotten_ones_and_no_others() {
    let mut cluster = away_with_one_stale_block();
    cluster.rot_data(A, 0..8);
    cluster.write(Site::A, 10..11, 3);
    begin_anew(&mut cluster);
    cluster.await_whole(&[A, B]);
    for node in [A, B] {
        assert!(cluster.holds(node, 8..10, 1) && cluster.holds(node, 11..64, 1));
        assert!(cluster.holds(node, 10..11, 3));
        assert!((0..8).all(|sector| !cluster.holds(node, sector..sector + 1, 1)));
        assert_eq!(cluster.status(node).unwrap().lost_blocks, 1);
    }
    assert_eq!(cluster.diverged(B), Vec::from_iter((0..8).map(|sector| (sector, Some(1)))));
}

/// Node a has lost a block but not its checksum, and for 3 s node b has failed to read its own.
fn searching_a_failing_disk() -> Cluster {
    let mut cluster = away_with_one_stale_block();
    cluster.rot_data(A, 1..2);
    cluster.fail_reads(B, 8..16);
    begin_anew(&mut cluster);
    cluster.run_for(3000);
    cluster
}

#[test]
fn a_search_for_a_checksum_is_repeated_if_its_read_fails() {
    let mut cluster = searching_a_failing_disk();
    cluster.mend(B, 8..16, 1);
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(A, 8..16, 1) && cluster.holds(B, 8..16, 1));
}

#[test]
fn a_search_that_goes_on_failing_ends_and_the_block_is_kept() {
    let mut cluster = searching_a_failing_disk();
    cluster.await_members(&[A, B]);
    assert_eq!(cluster.kept_sectors(B), 8);
}

/// Each block has other sectors written, and all the others rot. In the last, a written one rots too.
#[test]
fn a_comparison_mends_a_block_that_was_written_in_part_if_the_rot_has_spared_those_sectors() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..2048, 1);
    cluster.run_for(100);
    cluster.stop(B);
    cluster.await_members(&[A]);
    let is_written = |sector: &u64| ((sector / 8) >> (sector % 8)) & 1 == 1;
    (0..2048).filter(is_written).for_each(|it| cluster.write(Site::A, it..it + 1, 2));
    cluster.run_for(100);
    (0..255).for_each(|block| cluster.rot_sectors_of(A, block, !(block as u8)));
    cluster.rot_sectors_of(A, 255, 1);
    begin_anew(&mut cluster);
    cluster.await_whole(&[A, B]);
    for node in [A, B] {
        for sector in 0..2040 {
            assert!(cluster.holds(node, sector..sector + 1, 1 + u8::from(is_written(&sector))));
        }
        assert!((2040..2048).all(|sector| !cluster.holds(node, sector..sector + 1, 1)));
        assert_eq!(cluster.status(node).unwrap().lost_blocks, 1);
    }
}

#[test]
fn a_rotten_block_is_found_in_a_layer_that_was_set_aside() {
    let mut cluster = staged_in_part();
    cluster.rot_data(A, 0..100);
    begin_anew(&mut cluster);
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(A, 0..16_384, 2) && cluster.holds(B, 0..16_384, 2));
    assert_eq!(cluster.diverged(B), []);
}

#[test]
fn a_rotten_block_that_was_written_again_is_found_in_the_staged_layer_only_if_it_is_the_same() {
    let mut cluster = staged_in_part();
    cluster.write(Site::A, 0..8, 2);
    cluster.write(Site::A, 8..16, 3);
    cluster.run_for(100);
    cluster.rot_data(A, 0..2);
    cluster.restart(B);
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(B, 0..8, 2) && !cluster.holds(B, 8..9, 2));
    assert_eq!(cluster.diverged(B), Vec::from_iter((8..16).map(|sector| (sector, Some(2)))));
}

#[test]
fn a_rotten_block_is_found_although_part_of_it_is_only_in_the_joiners_log() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..64, 1);
    cluster.run_for(100);
    cluster.write(Site::A, 8..12, 2);
    cluster.stop(B);
    cluster.lose_lazy_records(B);
    cluster.await_members(&[A]);
    cluster.rot_data(A, 1..2);
    begin_anew(&mut cluster);
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(B, 8..12, 2) && cluster.holds(B, 12..16, 1));
}

#[test]
fn the_search_for_rotten_blocks_outlasts_restarts_and_concurrent_writes() {
    for delay in [1, 3, 10, 30, 100] {
        let mut cluster = Cluster::in_sync();
        cluster.write(Site::A, 0..2048, 1);
        cluster.run_for(100);
        cluster.stop(B);
        cluster.await_members(&[A]);
        cluster.rot_data(A, 0..256);
        cluster.delay_queries(B, 5);
        begin_anew(&mut cluster);
        cluster.run_until("a block is staged", |it| it.has_staged(B, 0..8, 1));
        for (sector, node) in [(3, B), (1000, A), (2047, B)] {
            cluster.write(Site::A, sector..sector + 1, 2);
            cluster.run_for(delay);
            cluster.restart(node);
        }
        cluster.await_whole(&[A, B]);
        for sector in 0..2048 {
            let value = if [3, 1000, 2047].contains(&sector) { 2 } else { 1 };
            assert!([A, B].iter().all(|it| cluster.holds(*it, sector..sector + 1, value)));
        }
    }
}

#[test]
fn rotten_blocks_that_the_joiner_may_find_wait_for_room() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..16_384, 1);
    cluster.run_for(100);
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.rot_data(A, 0..2048);
    begin_anew(&mut cluster);
    cluster.tell(B, NodeInput::FreeSpace(4096));
    cluster.run_for(5000);
    assert!(!cluster.has_staged(B, 16_376..16_384, 1) && !cluster.holds(A, 0..8, 1));
    cluster.tell(B, NodeInput::FreeSpace(u64::MAX));
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(A, 0..16_384, 1));
}

#[test]
#[should_panic(expected = "the resync has replaced current sectors with lost ones")]
fn known_issue_a_comparison_costs_the_joiner_a_block_whose_checksum_the_source_has_lost() {
    let mut cluster = away_with_one_stale_block();
    cluster.rot(A, 8..16);
    begin_anew(&mut cluster);
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(B, 8..16, 1), "the resync has replaced current sectors with lost ones");
}

#[test]
fn a_layer_that_is_begun_anew_is_asked_for_rot_that_the_source_reads_later() {
    let mut cluster = staged_in_part();
    cluster.rot(A, 0..8);
    begin_anew(&mut cluster);
    cluster.await_whole(&[A, B]);
    assert_eq!(cluster.diverged(B), Vec::from_iter((0..8).map(|sector| (sector, Some(2)))));
    assert!(cluster.holds(B, 8..16_384, 2));
}

#[test]
fn a_layer_that_was_set_aside_is_kept_while_the_resync_lacks_room() {
    let mut cluster = staged_in_part();
    cluster.rot(A, 0..8);
    begin_anew(&mut cluster);
    cluster.tell(B, NodeInput::FreeSpace(0));
    cluster.run_for(5000);
    cluster.tell(B, NodeInput::FreeSpace(u64::MAX));
    cluster.await_whole(&[A, B]);
    assert!(cluster.diverged(B).contains(&(0, Some(2))), "the staged sectors were saved");
    assert!(cluster.holds(B, 8..16_384, 2));
}

/// The source has 8 MiB to send, of which the joiner has staged more than 1 MiB before.
#[test]
fn a_resync_that_begins_anew_needs_no_room_for_what_it_stages_again() {
    let mut cluster = staged_in_part();
    begin_anew(&mut cluster);
    cluster.tell(B, NodeInput::FreeSpace(7 << 20));
    cluster.await_whole(&[A, B]);
    assert!(cluster.holds(B, 0..16_384, 2));
}

#[test]
fn a_layer_that_was_set_aside_outlasts_restarts_and_is_never_served() {
    for delay in [0, 5, 20, 100] {
        let mut cluster = staged_in_part();
        cluster.rot(A, 0..8);
        cluster.write(Site::A, 8..64, 3);
        for _ in 0..2 {
            begin_anew(&mut cluster);
            cluster.run_until("the layer is set aside", |it| it.has_set_aside(B));
            cluster.run_for(delay);
            cluster.stop(B);
        }
        cluster.restart(B);
        cluster.await_whole(&[A, B]);
        assert!(cluster.diverged(B).contains(&(0, Some(2))));
        assert!(cluster.holds(B, 8..64, 3) && cluster.holds(B, 64..16_384, 2));
        assert!(!cluster.has_set_aside(B));
    }
}

/// The survivor is lost during a resync that compares the images, and so has sent node b sectors 0
/// to 8, which b cannot read. It has also sent more than 1 MiB of writes that b missed.
fn survivor_lost_after_staging_a_rotten_block() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    cluster.run_for(100);
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.write(Site::A, 8..16_384, 2);
    cluster.rot(B, 0..8);
    begin_anew(&mut cluster);
    let copied = |it: &Cluster| it.status(A).unwrap().resyncs[0].copied_bytes;
    cluster.run_until("some chunks are staged", |it| copied(it) > 1 << 20);
    assert!(cluster.has_staged(B, 0..8, 1));
    cluster.stop(A);
    cluster.run_for(3000);
    cluster
}

fn promote_b(cluster: &mut Cluster) {
    cluster.promote(Site::B);
    cluster.await_members(&[B]);
}

fn await_freed_layer(cluster: &mut Cluster) {
    cluster.run_until("the layer is freed", |it| !it.has_set_aside(B));
    assert!(!cluster.has_staged(B, 8..16, 2));
}

#[test]
fn a_promotion_saves_the_staged_sectors_that_the_promoted_image_has_lost() {
    let mut cluster = survivor_lost_after_staging_a_rotten_block();
    assert!(cluster.has_staged(B, 2048..2050, 2));
    cluster.mend(B, 2048..2050, 1);
    cluster.rot(B, 2048..2050);
    promote_b(&mut cluster);
    await_freed_layer(&mut cluster);
    let saved = (0..8).map(|it| (it, Some(1))).chain((2048..2050).map(|it| (it, Some(2))));
    assert_eq!(cluster.diverged(B), Vec::from_iter(saved));
    assert!(!cluster.holds(B, 8..9, 2) && !cluster.holds(B, 2048..2049, 2));
}

/// The same, but node b still has the checksums of that block and of the next, which it has staged
/// newer data for.
fn with_the_checksums_of_two_rotten_blocks() -> Cluster {
    let mut cluster = survivor_lost_after_staging_a_rotten_block();
    cluster.mend(B, 0..16, 1);
    cluster.rot_data(B, 0..2);
    cluster
}

#[test]
fn a_promotion_repairs_the_image_from_the_staged_blocks_that_have_its_checksums_and_no_others() {
    let mut cluster = with_the_checksums_of_two_rotten_blocks();
    promote_b(&mut cluster);
    await_freed_layer(&mut cluster);
    assert!(cluster.holds(B, 0..8, 1));
    assert!((8..16).all(|sector| !cluster.holds(B, sector..sector + 1, 2)));
}

#[test]
fn that_repair_spares_a_write_that_lands_while_the_image_is_read() {
    for delay in (0..1000).step_by(100) {
        let mut cluster = with_the_checksums_of_two_rotten_blocks();
        cluster.delay_queries(B, 400);
        promote_b(&mut cluster);
        cluster.run_for(delay);
        cluster.write(Site::B, 2..4, 3);
        await_freed_layer(&mut cluster);
        assert!(cluster.holds(B, 2..4, 3), "the write is undone after {delay} ms");
        assert!(cluster.holds(B, 0..2, 1) && cluster.holds(B, 4..8, 1));
    }
}

#[test]
fn a_promotion_keeps_those_staged_sectors_until_they_can_be_read() {
    let mut cluster = survivor_lost_after_staging_a_rotten_block();
    cluster.fail_staged_reads(B, 0..16);
    promote_b(&mut cluster);
    await_freed_layer(&mut cluster);
    assert_eq!(cluster.kept_sectors(B), 8);
    cluster.mend_kept(B, 0..8, 1);
    cluster.run_until("they are released", |it| it.kept_sectors(B) == 0);
    assert_eq!(cluster.diverged(B), Vec::from_iter((0..8).map(|sector| (sector, Some(1)))));
}

#[test]
fn a_promotion_of_a_sound_image_frees_the_staged_layer_and_saves_nothing() {
    let mut cluster = survivor_lost_after_staging_a_rotten_block();
    cluster.mend(B, 0..8, 1);
    promote_b(&mut cluster);
    await_freed_layer(&mut cluster);
    assert_eq!(cluster.diverged(B), []);
}

#[test]
fn a_promoted_copy_that_cannot_save_serves_and_keeps_the_layer_through_a_restart() {
    let mut cluster = survivor_lost_after_staging_a_rotten_block();
    cluster.held_saves = Some(Vec::new());
    promote_b(&mut cluster);
    cluster.write(Site::B, 8..16, 3);
    cluster.run_for(5000);
    assert!(cluster.has_set_aside(B));

    cluster.stop(B);
    cluster.restart(B);
    cluster.await_members(&[B]);
    cluster.run_for(5000);
    assert!(cluster.has_set_aside(B));
    let held = cluster.held_saves.take().unwrap();
    assert_eq!(held.len(), 2, "each run saves the sectors once");
    cluster.tell(B, NodeInput::DivergedSaved(held[1]));
    await_freed_layer(&mut cluster);
    assert!(cluster.holds(B, 8..16, 3));
}

#[test]
fn a_promoted_copy_is_resynced_while_it_still_has_the_abandoned_layer() {
    let mut cluster = survivor_lost_after_staging_a_rotten_block();
    cluster.held_saves = Some(Vec::new());
    promote_b(&mut cluster);
    cluster.run_for(100);
    cluster.held_saves = None;
    cluster.place(&[SPARE_A, B], &[]);
    cluster.await_members(&[SPARE_A, B]);
    cluster.run_for(5000);
    cluster.stop(B);
    cluster.await_members(&[SPARE_A]);
    cluster.write(Site::A, 8..16, 3);
    assert!(cluster.has_set_aside(B));

    cluster.restart(B);
    cluster.await_members(&[SPARE_A, B]);
    await_freed_layer(&mut cluster);
    assert!(cluster.holds(B, 8..16, 3) && !cluster.holds(B, 16..17, 2));
    assert_eq!(cluster.diverged(B), Vec::from_iter((0..8).map(|sector| (sector, Some(1)))));
}

/// Node b was merely behind when another copy was promoted, and has a write in the tail of its log
/// that hosts have undone since. A move has stopped its resync by comparison.
fn compared_without_its_tail() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    cluster.place(&[A, B, SPARE_B], &[]);
    cluster.await_whole(&[A, B, SPARE_B]);
    cluster.run_for(1000);
    cluster.write(Site::A, 0..8, 2);
    cluster.stop(B);
    cluster.lose_lazy_records(B);
    assert!(cluster.holds(B, 0..8, 1));
    cluster.await_members(&[A, SPARE_B]);
    cluster.write(Site::A, 0..8, 1);
    cluster.write(Site::A, 8..16_384, 3);
    cluster.run_for(100);
    cluster.cut_link();
    cluster.await_members(&[A]);
    cluster.stop(A);
    cluster.run_for(5000);
    cluster.promote(Site::B);
    cluster.await_members(&[SPARE_B]);
    cluster.heal_link();
    cluster.restart(B);
    cluster.run_until("a chunk is staged", |it| it.has_staged(B, 8..16, 3));
    // The change of site has the configuration forget node b, whose image may then be unique.
    cluster.prefer(Site::B);
    cluster.place(&[SPARE_B, SPARE_A], &[B]);
    cluster.await_members(&[SPARE_B, SPARE_A]);
    cluster.run_for(5000);
    assert!(cluster.holds(B, 0..8, 1));
    cluster
}

#[test]
fn a_comparison_is_not_resumed_once_a_replaced_copy_has_applied_its_tail() {
    let mut cluster = compared_without_its_tail();
    cluster.held_saves = Some(Vec::new());
    cluster.place_at(&[B], &[SPARE_B, SPARE_A], &[]);
    cluster.run_until("the tail is applied", |it| it.holds(B, 0..8, 2));
    cluster.held_saves = None;
    cluster.place(&[SPARE_B, SPARE_A, B], &[]);
    cluster.restart(B);
    cluster.await_whole(&[SPARE_B, SPARE_A, B]);
    assert!(cluster.holds(B, 0..8, 1), "the copies differ");
}

#[test]
fn a_replaced_copy_does_not_apply_its_tail_under_a_running_comparison() {
    let mut cluster = compared_without_its_tail();
    cluster.write(Site::B, 8..16_384, 4);
    cluster.place(&[SPARE_B, SPARE_A, B], &[]);
    cluster.run_until("a chunk is staged", |it| it.has_staged(B, 8..16, 4));
    cluster.place_at(&[B], &[SPARE_B, SPARE_A], &[]);
    cluster.run_until("the tail is applied", |it| it.holds(B, 0..8, 2));
    cluster.step();
    cluster.place(&[SPARE_B, SPARE_A, B], &[]);
    cluster.await_whole(&[SPARE_B, SPARE_A, B]);
    assert!(cluster.holds(B, 0..8, 1) && cluster.holds(B, 8..16_384, 4), "the copies differ");
}
