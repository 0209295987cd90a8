//! A copy whose image is newer than the one that was promoted, and that is replaced while it is away.

use twinsite_protocol::types::ids::{GroupId, Site};
use twinsite_protocol::witness::{Promotion, WitnessInput};

use crate::cluster::{A, B, Cluster, SPARE_A, SPARE_B, THIRD_A};

fn promote_the_spare(cluster: &mut Cluster) {
    cluster.restart(SPARE_B);
    cluster.run_for(3000);
    let (known, emptied) = Default::default();
    let promotion = Promotion { site: Site::B, known, accept_older: true, emptied, preview: None };
    cluster.tell_witness(WitnessInput::Promote(GroupId(0), promotion));
    cluster.await_members(&[SPARE_B]);
}

/// Leaves [`B`] stopped, with the only copy of a write that a promotion has given up.
fn write_and_pass_over_b(cluster: &mut Cluster) {
    cluster.write(Site::A, 0..8, 1);
    cluster.run_for(2000);
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.stop(A);
    promote_the_spare(cluster);
}

fn pass_over_b() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.place(&[A, B, SPARE_B], &[]);
    cluster.await_members(&[A, B, SPARE_B]);
    cluster.stop(SPARE_B);
    cluster.await_members(&[A, B]);
    write_and_pass_over_b(&mut cluster);
    cluster
}

fn pass_over_and_replace_b() -> Cluster {
    let mut cluster = pass_over_b();

    // The change of the preferred site takes B out of the configuration's absent copies.
    cluster.prefer(Site::B);
    cluster.place(&[SPARE_A, SPARE_B], &[A, B]);
    cluster.await_members(&[SPARE_A, SPARE_B]);
    cluster
}

fn has_saved_the_write(cluster: &Cluster) -> bool {
    (0..8).all(|sector| cluster.diverged(B).contains(&(sector, Some(1))))
}

#[test]
fn it_saves_its_writes_before_it_is_dropped() {
    let mut cluster = pass_over_and_replace_b();
    cluster.place(&[SPARE_A, SPARE_B], &[]);
    cluster.restart(B);
    cluster.run_until("b is dropped", |it| it.status(B).is_none());
    assert!(has_saved_the_write(&cluster));
}

#[test]
fn it_saves_its_writes_before_it_is_resynced() {
    let mut cluster = pass_over_and_replace_b();
    cluster.place(&[SPARE_A, B, SPARE_B], &[]);
    cluster.restart(B);
    cluster.await_members(&[SPARE_A, B, SPARE_B]);
    assert!(has_saved_the_write(&cluster));
}

/// Nothing shows that the promoted disk has gone back, so B is left out without being passed over.
#[test]
fn a_member_that_a_promotion_left_out_saves_its_writes_before_it_is_dropped() {
    let mut cluster = Cluster::in_sync();
    let before = cluster.journal_len(A);
    cluster.write(Site::A, 0..8, 1);
    [A, B].into_iter().for_each(|node| cluster.stop(node));
    Site::BOTH.into_iter().for_each(|site| cluster.restart_gateway_on_an_empty_folder(site));
    cluster.restart_witness_on_an_empty_disk();
    cluster.roll_back(A, before);
    cluster.restart(A);
    cluster.run_for(3000);
    cluster.promote(Site::A);
    cluster.await_members(&[A]);
    cluster.place(&[A, SPARE_B], &[B]);
    cluster.await_members(&[A, SPARE_B]);
    assert!(!cluster.holds(A, 0..8, 1));

    cluster.place(&[A, SPARE_B], &[]);
    cluster.restart(B);
    cluster.run_until("b is dropped", |it| it.status(B).is_none());
    assert!(has_saved_the_write(&cluster));
}

/// The witness knows only a lower bound on B's log, and the promoted image reaches that bound.
#[test]
fn a_copy_whose_log_is_longer_than_the_witness_knew_saves_its_writes() {
    let mut cluster = Cluster::in_sync();
    cluster.place(&[A, B, SPARE_B], &[]);
    cluster.await_members(&[A, B, SPARE_B]);
    cluster.run_for(2000);
    let before = [B, SPARE_B].map(|node| cluster.journal_len(node));
    let write = cluster.submit(Site::A, 0..8, 1);
    cluster.run_until("b logs the write", |it| it.journal_len(B) > before[0]);
    cluster.stop(B);
    cluster.await_members(&[A, SPARE_B]);
    cluster.run_until("the write succeeds", |it| it.outcome(write) == Some(true));
    cluster.stop(SPARE_B);
    cluster.await_members(&[A]);
    cluster.stop(A);
    cluster.roll_back(SPARE_B, before[1]);
    promote_the_spare(&mut cluster);
    assert!(!cluster.holds(SPARE_B, 0..8, 1));

    cluster.restart(B);
    cluster.await_members(&[B, SPARE_B]);
    assert!(has_saved_the_write(&cluster));
}

#[test]
fn a_copy_that_was_passed_over_saves_its_writes_after_it_has_lost_and_regained_its_placement() {
    let mut cluster = pass_over_b();
    cluster.place(&[SPARE_A, SPARE_B], &[]);
    cluster.await_members(&[SPARE_A, SPARE_B]);
    cluster.place(&[SPARE_A, B, SPARE_B], &[]);
    cluster.run_for(3000);
    cluster.stop(SPARE_A);
    cluster.await_members(&[SPARE_B]);

    cluster.restart(B);
    cluster.await_members(&[B, SPARE_B]);
    assert!(has_saved_the_write(&cluster));
}

/// The promoted copy left first, with entries that the members went on without.
#[test]
fn a_copy_saves_its_writes_although_the_promoted_log_is_longer() {
    let mut cluster = Cluster::in_sync();
    cluster.place(&[A, B, SPARE_B], &[]);
    cluster.await_members(&[A, B, SPARE_B]);
    cluster.run_for(2000);
    let before = [A, B, SPARE_B].map(|node| cluster.journal_len(node));
    [A, B].into_iter().for_each(|node| cluster.set_sync_time(node, 1000));
    (1..20).for_each(|block| _ = cluster.submit(Site::A, 8 * block..8 * block + 8, 7));
    cluster.run_until("the writes are logged", |it| it.journal_len(SPARE_B) > before[2] + 15);
    [A, B, SPARE_B].into_iter().for_each(|node| cluster.stop(node));
    cluster.restart_gateway(Site::A);
    for (node, journal_len) in [A, B].into_iter().zip(before) {
        cluster.roll_back(node, journal_len);
        cluster.set_sync_time(node, 0);
        cluster.restart(node);
    }
    cluster.await_members(&[A, B]);
    write_and_pass_over_b(&mut cluster);
    assert!(!cluster.holds(SPARE_B, 0..8, 1));

    cluster.restart(B);
    cluster.await_members(&[B, SPARE_B]);
    assert!(has_saved_the_write(&cluster));
}

/// Leaves [`A`] stopped. It has a write that [`B`] lacks, and its sibling is the only member.
fn leave_only_the_sibling_of_a() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 64..72, 1);
    cluster.place(&[A, B, SPARE_A], &[]);
    cluster.await_members(&[A, B, SPARE_A]);
    cluster.stop(B);
    cluster.await_members(&[A, SPARE_A]);
    cluster.write(Site::A, 0..8, 1);
    cluster.stop(A);
    cluster.await_members(&[SPARE_A]);
    cluster
}

fn promote_b_without_the_siblings_of_a(cluster: &mut Cluster) {
    assert!(cluster.status(A).is_some());
    cluster.stop(SPARE_A);
    cluster.stop(THIRD_A);
    cluster.restart(B);
    cluster.run_for(3000);
    cluster.promote(Site::B);
    cluster.await_members(&[B]);
}

fn expect_a_to_save_its_write_and_go(mut cluster: Cluster) {
    cluster.run_until("the copy is dropped", |it| it.status(A).is_none());
    assert!(!cluster.holds(B, 0..8, 1));
    let whole_image = (0..8).chain(64..72).map(|sector| (sector, Some(1)));
    assert_eq!(cluster.diverged(A), Vec::from_iter(whole_image));
}

/// Its image was not unique when it began to wait for sectors that it cannot read.
#[test]
fn a_replaced_copy_saves_its_writes_after_a_promotion_that_comes_while_it_is_kept() {
    let mut cluster = leave_only_the_sibling_of_a();
    cluster.rot(SPARE_A, 64..72);
    cluster.fail_reads(A, 64..72);
    cluster.place(&[B, SPARE_A, THIRD_A], &[]);
    cluster.await_members(&[SPARE_A, THIRD_A]);
    cluster.restart(A);
    cluster.run_for(10_000);

    promote_b_without_the_siblings_of_a(&mut cluster);
    cluster.mend(A, 64..72, 1);
    expect_a_to_save_its_write_and_go(cluster);
}

#[test]
fn a_vacating_copy_saves_its_writes_after_a_promotion_that_comes_before_its_replacement_is_built() {
    let mut cluster = leave_only_the_sibling_of_a();
    cluster.delay_queries(THIRD_A, 20_000);
    cluster.place(&[B, SPARE_A, THIRD_A], &[A]);
    cluster.restart(A);
    cluster.run_for(3000);

    promote_b_without_the_siblings_of_a(&mut cluster);
    cluster.place(&[B, SPARE_A, THIRD_A], &[]);
    expect_a_to_save_its_write_and_go(cluster);
}
