//! Machines whose clocks do not count a pause. See `journal/bugs/L13-paused-machine-reads-stale.md`.

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::log::Write;
use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::ids::{GatewayId, GroupId, Incarnation, Site, VolumeId};
use twinsite_protocol::types::position::{Origin, RequestId};
use twinsite_protocol::types::time::{Instant, REQUEST_LIFE};
use twinsite_protocol::wire::message::{GroupMessage, Request};
use twinsite_protocol::witness::{Promotion, WitnessInput};

use crate::cluster::{A, B, Cluster, WITNESS};

/// Site a's gateway fails a write that it has just sent, and the block is rewritten before that arrives.
fn deliver_a_failed_write_late(mut cluster: Cluster) {
    let held_up = cluster.pause_until_gateway_gives_up();
    cluster.run_for(200);
    cluster.write(Site::B, 0..8, 3);
    cluster.deliver_from_gateway(held_up);
    cluster.run_for(500);
    let has_the_later = |node| cluster.holds(node, 0..8, 3);
    assert!(has_the_later(A) && has_the_later(B), "the write that failed has landed last");
}

#[test]
fn a_write_that_has_failed_does_not_land_at_a_node_whose_clock_stood_still() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..8, 1);
    cluster.submit(Site::A, 0..8, 2);
    cluster.step();
    deliver_a_failed_write_late(cluster);
}

/// Every `period` steps, has each of `sites` write the first block, and one of its own. Returns the steps
/// of each site's slowest write of the first block, and then of its own.
fn rewrite(cluster: &mut Cluster, sites: &[Site], period: usize) -> [[usize; 2]; 2] {
    let (mut open, mut slowest) = (Vec::new(), [[0; 2]; 2]);
    for step in 0..200 {
        for site in sites.iter().filter(|_| step < 100 && step % period == 0) {
            let own = 8 + 8 * site.index() as u64;
            for (kind, sectors) in [0..8, own..own + 8].into_iter().enumerate() {
                open.push((step, kind, site.index(), cluster.submit(*site, sectors, 9)));
            }
        }
        cluster.step();
        open.retain(|&(since, kind, site, tag)| {
            slowest[kind][site] = slowest[kind][site].max(step + 1 - since);
            cluster.outcome(tag) != Some(true)
        });
    }
    assert!(open.is_empty());
    slowest
}

fn steps_until_answered(cluster: &mut Cluster, tag: Tag) -> usize {
    let is_answered = |_: &usize| {
        cluster.outcome(tag).is_some() || {
            cluster.step();
            false
        }
    };
    (0..1000).find(is_answered).expect("it is answered")
}

fn steps_of_a_lone_write(cluster: &mut Cluster) -> usize {
    cluster.run_for(200);
    let tag = cluster.submit(Site::B, 0..8, 1);
    steps_until_answered(cluster, tag)
}

/// Returns the steps of a lone write, and what [`rewrite`] returns.
fn time_rewrites(sites: &[Site], period: usize, link_steps: usize) -> (usize, [[usize; 2]; 2]) {
    let mut cluster = Cluster::in_sync();
    cluster.link_steps = link_steps;
    Site::BOTH.into_iter().for_each(|site| cluster.write(site, 0..8, 1));
    let alone = steps_of_a_lone_write(&mut cluster);
    cluster.run_for(200);
    let slowest = rewrite(&mut cluster, sites, period);
    assert_eq!(steps_of_a_lone_write(&mut cluster), alone);
    (alone, slowest)
}

#[test]
fn a_block_that_one_site_keeps_rewriting_takes_no_longer_than_any_other() {
    for site in Site::BOTH {
        let (alone, slowest) = time_rewrites(&[site], 1, 0);
        assert_eq!(slowest.map(|it| it[site.index()]), [alone; 2]);
    }
}

/// A question to a gateway takes two steps. The far site's write waits for two, one after the other.
#[test]
fn a_block_that_both_sites_keep_rewriting_crosses_the_link_no_more_often_than_any_other() {
    for (period, link_steps) in (1..=8).flat_map(|period| [0, 3, 6].map(|it| (period, it))) {
        let (alone, [[near, far], others]) = time_rewrites(&Site::BOTH, period, link_steps);
        assert!(near <= alone + 2 && far <= alone + 4, "{near} and {far}, for {alone}");
        assert_eq!(others, [alone; 2]);
    }
}

#[test]
fn a_gateway_that_hangs_holds_up_the_writes_of_others_only_briefly() {
    for steps in 1..=3 {
        let mut cluster = Cluster::in_sync();
        let alone = steps_of_a_lone_write(&mut cluster);
        begin_a_contended_write(&mut cluster, steps).unwrap();
        cluster.stall_data_channel_of_gateway(true);
        let tag = cluster.submit(Site::B, 0..8, 3);
        assert!(steps_until_answered(&mut cluster, tag) < alone + 15);
    }
}

/// Site a's write fails while it crosses site b's, which was issued later.
#[test]
fn a_write_does_not_go_beneath_one_that_has_been_given_up() {
    let mut cluster = Cluster::in_sync();
    cluster.link_steps = 6;
    Site::BOTH.into_iter().for_each(|site| cluster.write(site, 0..8, 1));
    cluster.run_for(300);
    for (is_abandoned, last) in [(true, 3), (false, 2)] {
        let first = cluster.submit(Site::A, 0..8, 2);
        cluster.step();
        if is_abandoned {
            cluster.abandon(Site::A, first);
        }
        cluster.write(Site::B, 0..16, 3);
        cluster.run_for(300);
        assert!(
            [A, B].iter().all(|it| cluster.holds(*it, 0..8, last) && cluster.holds(*it, 8..16, 3))
        );
    }
}

/// Runs a write of site a for so many steps, in each of which site b rewrites its block. Returns it if
/// it is still unanswered, and whether its gateway has just said yes for it.
fn begin_a_contended_write(cluster: &mut Cluster, steps: usize) -> Option<(Tag, bool)> {
    let run = |cluster: &mut Cluster, steps| {
        for _ in 0..steps {
            cluster.submit(Site::B, 0..8, 9);
            cluster.step();
        }
    };
    rewrite(cluster, &Site::BOTH, 1);
    run(cluster, 10);
    let tag = cluster.submit(Site::A, 0..8, 2);
    run(cluster, 1);
    let id = cluster.last_request_sent().unwrap();
    run(cluster, steps - 1);
    cluster.outcome(tag).is_none().then(|| (tag, cluster.is_sending_a_yes_for(id)))
}

/// The gateway gives up at each stage of the write in turn.
#[test]
fn a_failed_write_to_a_contended_volume_does_not_land_at_a_node_whose_clock_stood_still() {
    let mut held_answers = 0;
    for steps in 1.. {
        let mut cluster = Cluster::in_sync();
        let Some((_, has_said_yes)) = begin_a_contended_write(&mut cluster, steps) else { break };
        held_answers += usize::from(has_said_yes);
        deliver_a_failed_write_late(cluster);
    }
    assert!(held_answers > 0);
}

/// See `journal/bugs/L7-closed-connection.md`. Here no clock stops. The write is held up at each of its
/// stages in turn, while its host closes and the block is rewritten.
#[test]
fn nor_does_the_write_of_a_closed_connection_that_was_on_its_way_to_the_log() {
    let mut held_answers = 0;
    for steps in 1.. {
        let mut cluster = Cluster::in_sync();
        let Some((tag, has_said_yes)) = begin_a_contended_write(&mut cluster, steps) else { break };
        held_answers += usize::from(has_said_yes);
        cluster.abandon(Site::A, tag);
        cluster.stall_data_channel_of_gateway(true);
        cluster.run_for(100);
        cluster.write(Site::B, 0..8, 3);
        cluster.stall_data_channel_of_gateway(false);
        cluster.run_for(2000);
        assert!(cluster.holds(A, 0..8, 3), "the abandoned write has landed last");
    }
    assert!(held_answers > 0);
}

/// [`A`] is removed while its clock stands still. [`B`] acknowledges a write, `A` logs a later one,
/// and both stop.
fn with_a_late_write() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..16, 1);
    let clock = cluster.now;
    cluster.stop(A);
    cluster.await_members(&[B]);
    cluster.write(Site::B, 0..8, 2);
    log_a_write_at(&mut cluster, clock);
    cluster
}

fn log_a_write_at(cluster: &mut Cluster, clock: Instant) {
    let (id, fingerprint) = (RequestId(1), Default::default());
    let (gateway, incarnation) = (GatewayId(0), Incarnation(1));
    let origin = Origin { gateway, incarnation, id, low_water: id, fingerprint };
    let piece = Piece { offset: 4096, content: Content::Data(vec![3; 4096].into()) };
    let write = Write {
        origin,
        volume: VolumeId(1),
        token: <_>::default(),
        piece: piece.into(),
        first: true,
        place: None,
    };
    let (request, before) = (
        Request::Write {
            write: write.into(),
            expires: clock + REQUEST_LIFE,
            mark: Instant(u64::MAX),
            setbacks: Default::default(),
        },
        cluster.journal_len(A),
    );
    cluster.deliver_at(clock, GroupMessage::Request(id, request));
    assert!(cluster.journal_len(A) > before);
}

fn promote_a(cluster: &mut Cluster) {
    cluster.run_for(2000);
    let (known, emptied) = Default::default();
    let promotion = Promotion { site: Site::A, known, accept_older: false, emptied, preview: None };
    cluster.tell_witness(WitnessInput::Promote(GroupId(0), promotion));
    cluster.await_members(&[A]);
    cluster.write(Site::A, 16..24, 4);
    assert!(cluster.holds(A, 0..16, 1), "the image has a write without an earlier one");
}

#[test]
fn a_promotion_leaves_out_what_a_removed_node_has_logged_on_an_old_lease() {
    let mut cluster = with_a_late_write();
    cluster.stop(B);
    cluster.restart(A);
    promote_a(&mut cluster);
}

#[test]
fn a_removed_node_that_has_heard_the_survivor_needs_no_witness_to_leave_it_out() {
    let mut cluster = with_a_late_write();
    cluster.restart_witness_on_an_empty_disk();
    cluster.hang_disk(WITNESS);
    cluster.restart(A);
    cluster.run_for(1000);
    cluster.stop(B);
    cluster.restart_witness_on_an_empty_disk();
    cluster.mend_disk(WITNESS);
    promote_a(&mut cluster);
}

#[test]
fn a_witness_that_has_lost_its_disk_hears_the_limit_from_the_survivor() {
    let mut cluster = with_a_late_write();
    cluster.restart_witness_on_an_empty_disk();
    cluster.run_for(2000);
    cluster.stop(B);
    cluster.restart(A);
    promote_a(&mut cluster);
}

/// Another shard could have acknowledged writes meanwhile.
#[test]
fn a_witness_has_the_limit_although_the_survivor_has_opened_no_view() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, 0..16, 1);
    let clock = cluster.now;
    cluster.stop(A);
    cluster.run_until("it is removed", |it| it.witness_config().is_some_and(|it| !it.has(A)));
    cluster.stop(B);
    log_a_write_at(&mut cluster, clock);
    cluster.restart(A);
    promote_a(&mut cluster);
}

#[test]
fn the_manager_has_the_limit_if_the_survivor_and_the_witnesss_disk_are_both_lost() {
    let mut cluster = with_a_late_write();
    let recollection = cluster.recollection();
    cluster.stop(B);
    cluster.restart_witness_on_an_empty_disk();
    cluster.tell_witness(WitnessInput::Recall(vec![recollection]));
    cluster.restart(A);
    promote_a(&mut cluster);
}

/// The manager has not heard the limit either. Nothing that is left tells this write from one that was acknowledged just before the removal.
#[test]
#[should_panic(expected = "the image has a write without an earlier one")]
fn known_issue_a_late_write_is_promoted_if_the_survivor_and_the_witnesss_disk_are_both_lost() {
    let mut cluster = with_a_late_write();
    cluster.stop(B);
    cluster.restart_gateway_on_an_empty_folder(Site::B);
    cluster.restart_witness_on_an_empty_disk();
    cluster.restart(A);
    promote_a(&mut cluster);
}
