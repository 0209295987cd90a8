//! Paths and disks that are up but do too little, at particular moments.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use twinsite_protocol::gateway::Command;
use twinsite_protocol::types::extent::{Content, Extent, Piece};
use twinsite_protocol::types::ids::{GatewayId, NodeId, Peer, Site};
use twinsite_protocol::types::scrub::Completeness;

use crate::cluster::{A, B, Cluster, SPARE_A, SPARE_B, THIRD_A, WITNESS};

const BLOCK: Range<u64> = 0..8;
const GATEWAYS: [Peer; 2] = [Peer::Gateway(GatewayId(0)), Peer::Gateway(GatewayId(1))];

/// Writes a block at `site` in each step of so many seconds, whether or not the last was answered.
fn keep_writing(cluster: &mut Cluster, site: Site, seconds: u64) {
    let end = cluster.now + Duration::from_secs(seconds);
    while cluster.now < end {
        cluster.submit(site, BLOCK, 1);
        cluster.step();
    }
}

fn is_served(cluster: &mut Cluster, site: Site) -> bool {
    let tag = cluster.submit(site, BLOCK, 2);
    cluster.run_until("the write is answered", |it| it.outcome(tag).is_some());
    cluster.outcome(tag) == Some(true)
}

#[test]
fn a_member_whose_status_waits_behind_its_data_is_not_removed() {
    let (mut cluster, all) = (Cluster::in_sync(), [A, B, SPARE_A, SPARE_B]);
    cluster.place(&all, &[]);
    cluster.await_members(&all);
    cluster.run_for(1000);
    cluster.slow_down(&[A, SPARE_A].map(Peer::Node), &[B, SPARE_B].map(Peer::Node));
    cluster.stop(SPARE_B);
    for write in 0..4000 {
        if write < 1000 {
            cluster.submit(Site::A, write * 2..write * 2 + 2, 1);
        }
        if write > 700 {
            cluster.step();
        }
        let config = cluster.witness_config().unwrap();
        assert!([A, B, SPARE_A].into_iter().all(|node| config.has(node)), "{config:?}");
    }
    assert_eq!(cluster.serving_members(), Some([A, B, SPARE_A].into()));
}

#[test]
fn a_copy_with_a_slow_disk_never_calls_its_exit_clean() {
    let mut cluster = Cluster::in_sync();
    cluster.set_sync_time(A, 1000);
    keep_writing(&mut cluster, Site::B, 10);
    assert_eq!(cluster.serving_members(), Some([B].into()));
    assert!(!cluster.has_claimed_clean_exit);
}

#[test]
fn the_only_copy_with_room_does_not_leave_for_being_slow() {
    use twinsite_protocol::node::NodeInput::NearlyFull;

    let mut cluster = Cluster::in_sync();
    cluster.tell(B, NearlyFull(true));
    cluster.set_sync_time(A, 1000);
    keep_writing(&mut cluster, Site::A, 10);
    assert_eq!(cluster.serving_members(), Some([A, B].into()));
    cluster.tell(B, NearlyFull(false));
    keep_writing(&mut cluster, Site::A, 10);
    assert_eq!(cluster.serving_members(), Some([B].into()));
}

#[test]
fn the_only_whole_copy_does_not_leave_for_being_slow() {
    let (mut cluster, data) = (Cluster::in_sync(), 8..65_536);
    cluster.write(Site::A, data.clone(), 1);
    cluster.run_for(100);
    cluster.query_time = Duration::from_millis(100);
    cluster.restart_without_data(A);
    cluster.await_members(&[A, B]);
    cluster.set_sync_time(B, 1000);
    keep_writing(&mut cluster, Site::A, 10);
    assert_eq!(cluster.serving_members(), Some([A, B].into()));
    assert_ne!(cluster.completeness(A), Some(Completeness::Whole));

    cluster.query_time = Duration::ZERO;
    for _ in 0..120 {
        if cluster.serving_members() != Some([A].into()) {
            keep_writing(&mut cluster, Site::A, 1);
        }
    }
    assert_eq!(cluster.serving_members(), Some([A].into()));
    assert!(cluster.holds(A, data, 1));
}

#[test]
#[should_panic(expected = "the only whole copy has left")]
fn known_issue_a_slow_disk_takes_the_only_whole_copy_of_another_shard_with_it() {
    let mut cluster = Cluster::in_sync();
    cluster.add_shard(&[SPARE_A, SPARE_B]);
    cluster.await_members(&[A, B, SPARE_A, SPARE_B]);
    cluster.create_volume_in_second_shard();
    // The refill cannot end before this.
    cluster.delay_queries(SPARE_B, 60_000);
    cluster.restart_without_data(SPARE_A);
    cluster.await_members(&[A, B, SPARE_A, SPARE_B]);
    cluster.run_for(1000);
    assert_eq!(cluster.completeness(SPARE_A), Some(Completeness::Unscrubbed));
    assert_eq!(cluster.completeness(SPARE_B), Some(Completeness::Whole));
    cluster.set_sync_time(B, 1000);
    keep_writing(&mut cluster, Site::A, 10);
    assert!(cluster.witness_config().unwrap().has(SPARE_B), "the only whole copy has left");
}

#[test]
fn the_last_member_stays_however_slow_it_is() {
    let mut cluster = Cluster::in_sync();
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.set_sync_time(A, 1000);
    keep_writing(&mut cluster, Site::A, 10);
    assert_eq!(cluster.serving_members(), Some([A].into()));
    cluster.restart(B);
    cluster.run_until("b is a member", |it| it.serving_members().is_some_and(|it| it.contains(&B)));
}

#[test]
fn a_gateway_keeps_away_from_a_node_to_which_its_path_drops_large_packets() {
    let mut cluster = Cluster::in_sync();
    cluster.drop_large_messages(A, GATEWAYS[0]);
    let (end, mut stalls) = (cluster.now + Duration::from_secs(60), 0);
    while cluster.now < end {
        let sent = cluster.now;
        cluster.write(Site::A, BLOCK, 1);
        stalls += u32::from(cluster.now.since(sent) > Duration::from_secs(1));
    }
    assert!(stalls <= 7, "{stalls} stalls in a minute");
}

/// Writes at both sites for ten seconds, and demands that `winner` then serve alone, and go on so.
#[track_caller]
fn demand_winner(cluster: &mut Cluster, winner: NodeId, site: Site) {
    for second in 0..40 {
        for site in Site::BOTH {
            cluster.submit(site, BLOCK, 1);
        }
        let tag = cluster.submit(site, BLOCK, 2);
        cluster.run_for(1000);
        if second >= 9 {
            assert_eq!(cluster.serving_members(), Some([winner].into()), "after {second} s");
            assert_eq!(cluster.outcome(tag), Some(true), "after {second} s");
        }
    }
}

#[test]
fn a_preferred_node_that_drops_all_large_packets_does_not_win() {
    let paths = [Peer::Node(B), GATEWAYS[0], GATEWAYS[1], WITNESS];
    // The witness's path may have smaller packets than the others.
    for paths in [&paths[..], &paths[..3]] {
        for (inwards, outwards) in [(true, true), (true, false), (false, true)] {
            let mut cluster = Cluster::in_sync();
            Site::BOTH.into_iter().for_each(|site| cluster.write(site, BLOCK, 1));
            for other in paths {
                if inwards {
                    cluster.drop_large_messages_one_way(*other, Peer::Node(A));
                }
                if outwards {
                    cluster.drop_large_messages_one_way(Peer::Node(A), *other);
                }
            }
            demand_winner(&mut cluster, B, Site::B);
            assert!(is_served(&mut cluster, Site::A));
        }
    }
}

#[test]
fn a_preferred_node_loses_if_only_the_other_sites_hosts_meet_its_fault() {
    let mut cluster = Cluster::in_sync();
    for other in [Peer::Node(B), GATEWAYS[0], GATEWAYS[1], WITNESS] {
        cluster.drop_large_messages(A, other);
    }
    keep_writing(&mut cluster, Site::B, 10);
    assert_eq!(cluster.serving_members(), Some([B].into()));
    assert!(Site::BOTH.into_iter().all(|site| is_served(&mut cluster, site)));
}

#[test]
fn the_preferred_site_wins_if_only_the_link_drops_large_packets() {
    let mut cluster = Cluster::in_sync();
    Site::BOTH.into_iter().for_each(|site| cluster.write(site, BLOCK, 1));
    for (node, other) in [(A, Peer::Node(B)), (A, GATEWAYS[1]), (B, GATEWAYS[0])] {
        cluster.drop_large_messages(node, other);
    }
    demand_winner(&mut cluster, A, Site::A);
}

#[test]
fn paths_that_drop_large_packets_are_found_together() {
    let (mut cluster, nodes) = (Cluster::in_sync(), [0, 1, 2, 3].map(NodeId));
    cluster.place(&nodes, &[]);
    cluster.await_whole(&nodes);
    Site::BOTH.into_iter().for_each(|site| cluster.write(site, BLOCK, 1));
    let members = cluster.newest_config().members.clone();
    for near in members.iter().filter(|it| it.site == Site::A) {
        for far in members.iter().filter(|it| it.site == Site::B) {
            cluster.drop_large_messages(near.node, Peer::Node(far.node));
        }
        cluster.drop_large_messages(near.node, GATEWAYS[1]);
    }
    let tag = cluster.submit(Site::B, BLOCK, 2);
    cluster.run_for(100);
    cluster.abandon(Site::B, tag);
    cluster.run_until("a copy is removed", |it| it.newest_config().members.len() < 4);
    cluster.run_for(1000);
    let sent = cluster.now;
    cluster.write(Site::A, BLOCK, 3);
    assert!(cluster.now.since(sent) < Duration::from_secs(1), "a second stall");
}

#[test]
fn a_witness_that_drops_large_packets_still_arbitrates() {
    for link_is_cut in [true, false] {
        let mut cluster = Cluster::in_sync();
        [A, B].into_iter().for_each(|node| cluster.drop_large_messages(node, WITNESS));
        keep_writing(&mut cluster, Site::A, 5);
        assert_eq!(cluster.serving_members(), Some([A, B].into()));
        match link_is_cut {
            true => cluster.cut_link(),
            false => cluster.drop_large_messages(A, Peer::Node(B)),
        }
        demand_winner(&mut cluster, A, Site::A);
    }
}

#[test]
fn a_disk_just_above_the_limit_is_left_behind_in_ten_seconds() {
    for millis in [165, 175, 200, 250] {
        let mut cluster = Cluster::in_sync();
        cluster.set_sync_time(B, millis);
        for _ in 0..6 {
            keep_writing(&mut cluster, Site::A, 10);
            assert_eq!(cluster.serving_members(), Some([A].into()), "with syncs of {millis} ms");
        }
    }
}

#[test]
fn a_disk_that_is_late_only_on_average_is_left_behind_in_ten_seconds() {
    let mut cluster = Cluster::in_sync();
    for millis in [250, 250, 250, 250, 100].repeat(2) {
        cluster.set_sync_time(B, millis);
        keep_writing(&mut cluster, Site::A, 1);
    }
    assert!(cluster.serving_members() == Some([A].into()), "the slow copy is still a member");
}

#[test]
fn a_late_disk_that_carries_a_light_load_is_not_hurried_out() {
    let mut cluster = Cluster::in_sync();
    cluster.set_sync_time(B, 200);
    let writes = [(); 110].map(|()| {
        let tag = cluster.submit(Site::A, BLOCK, 1);
        cluster.run_for(100);
        assert_eq!(cluster.serving_members(), Some([A, B].into()));
        tag
    });
    cluster.run_for(1000);
    assert!(writes.iter().all(|tag| cluster.outcome(*tag) == Some(true)));
}

#[test]
fn a_disk_that_is_late_now_and_then_stays_under_any_load() {
    let mut cluster = Cluster::in_sync();
    for millis in [400, 20, 250, 100].repeat(15) {
        cluster.set_sync_time(B, millis);
        keep_writing(&mut cluster, Site::A, 1);
        assert_eq!(cluster.serving_members(), Some([A, B].into()));
    }
}

#[test]
fn of_two_disks_near_the_limit_neither_leaves() {
    for millis in [[165, 165], [200, 200], [140, 170], [200, 130]] {
        let mut cluster = Cluster::in_sync();
        cluster.set_sync_time(A, millis[0]);
        cluster.set_sync_time(B, millis[1]);
        for _ in 0..60 {
            keep_writing(&mut cluster, Site::A, 1);
            assert_eq!(cluster.serving_members(), Some([A, B].into()), "with {millis:?} ms");
        }
    }
}

/// Reads at site a ten times a second. Returns in how many of the seconds a read was late.
#[track_caller]
fn keep_reading(cluster: &mut Cluster, seconds: u64) -> usize {
    let mut reads = Vec::new();
    let late = (0..seconds).filter(|_| {
        for _ in 0..10 {
            reads.push(
                cluster.request(Site::A, Command::Read(Extent::of_blocks(0..1), <_>::default())),
            );
            cluster.run_for(100);
        }
        assert_eq!(cluster.serving_members(), Some([A, B].into()));
        reads.iter().any(|tag| cluster.outcome(*tag).is_none())
    });
    let late = late.count();
    cluster.run_for(10_000);
    assert!(reads.iter().all(|tag| cluster.outcome(*tag) == Some(true)), "a read has failed");
    late
}

#[test]
fn a_disk_that_is_slow_only_to_read_fails_no_read_and_stays_a_member() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, BLOCK, 1);
    cluster.delay_queries(A, 1000);
    let late = keep_reading(&mut cluster, 600);
    assert!(late <= 30, "reads were late in {late} seconds of ten minutes");

    // The copy is used again once its disk is quick.
    cluster.delay_queries(A, 0);
    cluster.delay_queries(B, 1000);
    (0..40).for_each(|_| cluster.run_for(10_000));
    assert_eq!(keep_reading(&mut cluster, 10), 0);
}

#[test]
fn a_copy_that_is_slow_to_read_serves_if_it_is_the_last() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, BLOCK, 1);
    cluster.delay_queries(A, 1000);
    keep_reading(&mut cluster, 5);
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.delay_queries(A, 0);
    cluster.run_for(20_000);
    let read = cluster.request(Site::A, Command::Read(Extent::of_blocks(0..1), <_>::default()));
    cluster.run_until("the read has succeeded", |it| it.outcome(read) == Some(true));
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "the group is still down")]
fn a_witness_that_proposes_without_testing_its_disk_is_caught() {
    twinsite_protocol::mutants::plant(Some(twinsite_protocol::mutants::Mutant::ProposeUnprobed));
    a_witness_whose_disk_hangs_just_before_a_blip_does_not_stop_the_group();
}

#[test]
fn a_witness_whose_disk_hangs_just_before_a_blip_does_not_stop_the_group() {
    let mut cluster = Cluster::in_sync();
    cluster.hang_disk(WITNESS);
    cluster.cut_link();
    cluster.run_for(3000);
    cluster.heal_link();
    cluster.run_for(20_000);
    assert!(is_served(&mut cluster, Site::A), "the group is still down");
}

/// The gateway gives each write up after ten seconds, which makes room in its window for the next.
#[test]
fn a_survivor_that_cannot_commit_lets_go_of_the_writes_that_it_never_admitted() {
    let mut cluster = Cluster::in_sync();
    cluster.cut_link();
    cluster.await_members(&[A]);
    cluster.hang_disk(WITNESS);
    let buffers = [(); 30].map(|()| {
        let data = Bytes::from(vec![1; 1 << 20]);
        let piece = Piece { offset: 0, content: Content::Data(data.clone()) };
        let tag = cluster.request(Site::A, Command::Write(piece, <_>::default()));
        cluster.run_until("the write has failed", |it| it.outcome(tag) == Some(false));
        data
    });
    // Six fill the shard's window, and the last few have only just failed.
    let held = buffers.iter().filter(|data| !data.is_unique()).count();
    assert!(held <= 10, "the node holds {held} writes");
}

/// Each disk needs six seconds for its own site's reads, and could not add the other's in time. From
/// the second round on, the first is held out from the start.
#[test]
fn two_slow_disks_fail_no_read_that_each_could_have_served() {
    for gap in (0..=6000).step_by(250) {
        let mut cluster = Cluster::in_sync();
        Site::BOTH.into_iter().for_each(|site| cluster.write(site, BLOCK, 1));
        [A, B].into_iter().for_each(|node| cluster.delay_queries(node, 200));
        let mut reads = Vec::new();
        for round in 0..6 {
            for (site, wait) in [(Site::A, gap), (Site::B, 10_000)] {
                let read = || Command::Read(Extent::of_blocks(0..1), <_>::default());
                reads.extend((0..30).map(|_| cluster.request(site, read())));
                cluster.run_for(wait);
            }
            let failed = reads.iter().filter(|tag| cluster.outcome(**tag) != Some(true)).count();
            assert_eq!(failed, 0, "in round {round}, with {gap} ms between the sites");
        }
    }
}

/// Each site keeps `depth` reads waiting at a disk that answers five a second.
fn keep_queues_full(depth: usize) {
    for gap in (0..=6000).step_by(500).map(Duration::from_millis) {
        let mut cluster = Cluster::in_sync();
        Site::BOTH.into_iter().for_each(|site| cluster.write(site, BLOCK, 1));
        [A, B].into_iter().for_each(|node| cluster.delay_queries(node, 200));
        let (began, mut queues) = (cluster.now, [Vec::new(), Vec::new()]);
        while cluster.now.since(began) < Duration::from_secs(60) {
            let sites = 1 + usize::from(cluster.now.since(began) >= gap);
            for (site, queue) in Site::BOTH.into_iter().zip(&mut queues).take(sites) {
                let has_failed = queue.iter().any(|tag| cluster.outcome(*tag) == Some(false));
                assert!(!has_failed, "a read has failed, with {gap:?} between the sites");
                queue.retain(|tag| cluster.outcome(*tag).is_none());
                let read = || Command::Read(Extent::of_blocks(0..1), <_>::default());
                queue.resize_with(depth, || cluster.request(site, read()));
            }
            cluster.step();
        }
    }
}

#[test]
fn two_slow_disks_fail_no_read_of_hosts_that_keep_their_queues_full() {
    keep_queues_full(32);
}

/// See `journal/bugs/new-slow-to-read.md`.
#[test]
#[should_panic(expected = "a read has failed")]
fn known_issue_a_slow_disk_gets_some_of_the_other_sites_reads_before_it_says_so() {
    keep_queues_full(43);
}

#[test]
fn reads_that_wait_at_a_slow_disk_are_moved_although_no_more_follow() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, BLOCK, 1);
    cluster.delay_queries(A, 20_000);
    let read = || Command::Read(Extent::of_blocks(0..1), <_>::default());
    let reads = Vec::from_iter((0..30).map(|_| cluster.request(Site::A, read())));
    cluster.run_for(4000);
    assert!(reads.iter().all(|tag| cluster.outcome(*tag) == Some(true)), "a read is late");
}

/// The gateway's window lets only a few of these writes through with each sync.
#[test]
fn a_late_disk_that_cannot_carry_large_writes_is_left_behind_before_they_fail() {
    for (millis, kib) in [(165, 256), (200, 256), (200, 128), (200, 64), (200, 16)] {
        let mut cluster = Cluster::in_sync();
        cluster.set_sync_time(B, millis);
        let mut writes = Vec::new();
        for _ in 0..100 {
            let piece = Piece { offset: 0, content: Content::Data(vec![1; kib << 10].into()) };
            let write = || Command::Write(piece.clone(), <_>::default());
            writes.extend((0..1024 / kib).map(|_| cluster.request(Site::A, write())));
            cluster.run_for(100);
        }
        assert_eq!(cluster.serving_members(), Some([A].into()), "{millis} ms and {kib} KiB");
        cluster.run_for(5000);
        assert!(writes.iter().all(|tag| cluster.outcome(*tag) == Some(true)));
    }
}

#[test]
fn reads_that_wait_at_a_slow_disk_are_moved_although_the_newest_were_abandoned() {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::A, BLOCK, 1);
    cluster.delay_queries(A, 1000);
    let read = || Command::Read(Extent::of_blocks(0..1), <_>::default());
    let reads = Vec::from_iter((0..30).map(|_| cluster.request(Site::A, read())));
    cluster.run_for(100);
    let (wanted, abandoned) = reads.split_at(20);
    abandoned.iter().for_each(|tag| cluster.abandon(Site::A, *tag));
    cluster.run_for(6000);
    assert!(wanted.iter().all(|tag| cluster.outcome(*tag) == Some(true)), "a read is late");
}

/// The disk turns slow at each step of the resync and the admission in turn.
#[test]
fn a_witness_whose_saves_take_seconds_still_announces_an_admission() {
    for (millis, steps) in
        [1500, 3000, 4500].into_iter().flat_map(|it| (0..25).map(move |n| (it, n)))
    {
        let mut cluster = Cluster::in_sync();
        cluster.stop(B);
        cluster.await_members(&[A]);
        cluster.write(Site::A, BLOCK, 1);
        cluster.restart(B);
        (0..steps).for_each(|_| cluster.step());
        cluster.witness_save_time = Duration::from_millis(millis);
        keep_writing(&mut cluster, Site::A, 1);
        cluster.run_for(20_000);
        for site in Site::BOTH {
            assert!(is_served(&mut cluster, site), "saves of {millis} ms from step {steps}");
        }
    }
}

/// Writes once a second while a copy is moved, and each of the witness's saves takes `millis`.
fn move_a_copy_beside_a_slow_witness(millis: u64) {
    for steps in (0..20).step_by(4) {
        let mut cluster = Cluster::in_sync();
        cluster.write(Site::A, BLOCK, 1);
        cluster.place(&[A, SPARE_B], &[B]);
        (0..steps).for_each(|_| cluster.step());
        cluster.witness_save_time = Duration::from_millis(millis);
        let writes = [(); 30].map(|()| {
            let tag = cluster.submit(Site::A, BLOCK, 2);
            cluster.run_for(1000);
            tag
        });
        cluster.run_for(10_000);
        assert!(writes.iter().all(|tag| cluster.outcome(*tag) == Some(true)), "a write has failed");
    }
}

#[test]
fn a_witness_whose_saves_take_seconds_does_not_stop_a_group_whose_copy_is_moved() {
    [1500, 2500, 4500, 8000].into_iter().for_each(move_a_copy_beside_a_slow_witness);
}

#[test]
fn saves_of_just_under_four_seconds_do_not_stop_a_group_whose_copy_is_moved() {
    [2975, 3025, 3500, 3990].into_iter().for_each(move_a_copy_beside_a_slow_witness);
}

/// Writes once a second, and demands that no write fail.
#[track_caller]
fn demand_service(cluster: &mut Cluster, site: Site, seconds: u64) {
    let writes = Vec::from_iter((0..seconds).map(|_| {
        let tag = cluster.submit(site, BLOCK, 2);
        cluster.run_for(1000);
        tag
    }));
    cluster.run_until("all are answered", |it| writes.iter().all(|tag| it.outcome(*tag).is_some()));
    assert!(writes.iter().all(|tag| cluster.outcome(*tag) == Some(true)), "a write has failed");
}

/// The witness's saves take `millis` from the moment when it has proposed to admit a moved copy.
fn slow_down_at_admission(cluster: &mut Cluster, joiner: NodeId, millis: u64) {
    cluster.run_until("the copy has accepted its admission", |it| it.has_accepted(joiner));
    cluster.witness_save_time = Duration::from_millis(millis);
}

#[test]
fn a_move_that_was_set_aside_ends_once_the_witnesss_disk_is_quick() {
    for (before, old, new) in
        [(&[A, B][..], B, SPARE_B), (&[A, B, SPARE_A, SPARE_B], SPARE_A, THIRD_A)]
    {
        let mut cluster = Cluster::in_sync();
        cluster.place(before, &[]);
        cluster.await_whole(before);
        let after = Vec::from_iter(before.iter().map(|it| if *it == old { new } else { *it }));
        cluster.place(&after, &[old]);
        slow_down_at_admission(&mut cluster, new, 3500);
        for millis in [3500, 5000, 3500, 2000, 10] {
            cluster.witness_save_time = Duration::from_millis(millis);
            demand_service(&mut cluster, Site::A, 15);
        }
        cluster.await_whole(&after);
    }
}

#[test]
fn a_witness_that_stays_aside_for_a_move_still_arbitrates() {
    for restarts in [false, true] {
        let mut cluster = Cluster::in_sync();
        cluster.place(&[A, SPARE_B], &[B]);
        slow_down_at_admission(&mut cluster, SPARE_B, 3500);
        demand_service(&mut cluster, Site::A, 10);
        cluster.witness_save_time = Duration::from_millis(1200);
        demand_service(&mut cluster, Site::A, 10);
        assert!(cluster.has_accepted(SPARE_B));
        if restarts {
            cluster.restart(B)
        } else {
            cluster.cut_link()
        }
        cluster.run_for(30_000);
        assert!(is_served(&mut cluster, Site::A));
    }
}

fn demand_a_short_stall(cluster: &mut Cluster) {
    let write = cluster.submit(Site::A, BLOCK, 2);
    (0..6).for_each(|_| cluster.run_for(10_000));
    cluster.witness_save_time = Duration::ZERO;
    cluster.run_for(15_000);
    assert!(is_served(cluster, Site::A), "the group is still down");
    assert!(cluster.outcome(write) == Some(true), "a write has failed");
}

/// See `journal/bugs/new-slow-witness-during-a-change.md`.
#[test]
#[should_panic(expected = "a write has failed")]
fn known_issue_a_slow_witness_arbitrates_late_during_a_move() {
    let mut cluster = Cluster::in_sync();
    cluster.place(&[A, SPARE_B], &[B]);
    slow_down_at_admission(&mut cluster, SPARE_B, 3500);
    cluster.run_for(10_000);
    [B, SPARE_B].into_iter().for_each(|node| cluster.stop(node));
    demand_a_short_stall(&mut cluster);
}

/// See `journal/bugs/new-slow-witness-withholds-an-admission.md`.
#[test]
#[should_panic(expected = "a write has failed")]
fn known_issue_the_admission_of_a_site_waits_for_a_slow_witness() {
    let mut cluster = Cluster::in_sync();
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.write(Site::A, BLOCK, 1);
    cluster.restart(B);
    slow_down_at_admission(&mut cluster, B, 12_000);
    demand_a_short_stall(&mut cluster);
}

#[test]
fn a_node_that_keeps_pausing_stays_out_until_it_has_stopped() {
    let mut cluster = Cluster::in_sync();
    for pause in 1..=8 {
        cluster.stop(B);
        cluster.run_for(2000);
        cluster.resume(B);
        keep_writing(&mut cluster, Site::A, 1);
        cluster.run_for(3000);
        let members = if pause < 3 { [A, B].into() } else { [A].into() };
        assert_eq!(cluster.serving_members(), Some(members), "after pause {pause}");
    }
    cluster.run_for(8000);
    assert_eq!(cluster.serving_members(), Some([A, B].into()));
}

/// Its answers wait behind its other groups' reports, for longer than its head start.
#[test]
fn the_preferred_site_keeps_every_group_in_a_stampede() {
    let mut cluster = Cluster::in_sync();
    cluster.verify_other_groups(199);
    cluster.slow_down(&[Peer::Node(A)], &[WITNESS]);
    cluster.cut_link();
    cluster.run_until("every group is decided", |it| !it.winners().contains(&None));
    assert_eq!(cluster.winners(), [Some(Site::A); 200]);
}

/// The two take turns on one core, and the turns grow to over a second.
#[test]
fn starved_nodes_slow_down_and_do_not_split_but_still_outlive_each_other() {
    let mut cluster = Cluster::in_sync();
    let whole = cluster.newest_config();
    for turn in [200, 200, 200, 200, 200, 1200, 300, 300, 1200] {
        for node in [A, B] {
            cluster.frozen = Some(node);
            cluster.run_for(turn);
            cluster.frozen = None;
            cluster.run_for(50);
        }
    }
    assert!(is_served(&mut cluster, Site::A));
    assert_eq!(cluster.newest_config(), whole);
    cluster.stop(B);
    cluster.run_for(5000);
    assert_eq!(cluster.serving_members(), Some([A].into()));
}

#[test]
fn a_node_that_is_starved_suddenly_stays_a_member_until_it_dies() {
    let mut cluster = Cluster::in_sync();
    let whole = cluster.newest_config();
    for wait in [450, 1500, 2500, 2000] {
        cluster.starve(B, wait);
        cluster.run_for(150);
    }
    assert!(is_served(&mut cluster, Site::A));
    assert_eq!(cluster.newest_config(), whole);
    cluster.stop(B);
    cluster.run_for(5000);
    assert_eq!(cluster.serving_members(), Some([A].into()));
}

/// Its turns are too short to renew a lease, and too frequent for the patience that it asks for to run out.
#[test]
fn a_node_that_is_too_starved_to_serve_is_removed_before_a_write_fails() {
    for node in [A, B] {
        for (wait, turn) in [(790, 5), (900, 30), (1200, 5), (2000, 5), (3000, 30)] {
            let (mut cluster, mut writes) = (Cluster::in_sync(), Vec::new());
            cluster.starve(node, 500);
            cluster.run_for(150);
            for _ in 0..25_000 / wait {
                writes.push(cluster.submit(Site::A, BLOCK, 1));
                writes.push(cluster.submit(Site::B, 8..16, 1));
                cluster.starve(node, wait);
                cluster.run_for(turn);
            }
            let failed = writes.iter().filter(|it| cluster.outcome(**it) == Some(false)).count();
            assert_eq!(failed, 0, "{node:?} had {turn} ms in every {wait}");
            assert_eq!(cluster.outcome(writes[writes.len() / 2]), Some(true));
        }
    }
}

/// Has `node` run for one `turn` after each `wait`, for 20 s, while both sites write.
#[track_caller]
fn hardly_run(cluster: &mut Cluster, node: NodeId, (wait, turn): (u64, u64), is_starved: bool) {
    let mut writes = Vec::new();
    for _ in 0..20_000 / wait {
        writes.push(cluster.submit(Site::A, BLOCK, 1));
        writes.push(cluster.submit(Site::B, 8..16, 1));
        match is_starved {
            true => cluster.starve(node, wait),
            false => cluster.freeze(node, wait),
        }
        cluster.run_for(turn);
    }
    cluster.run_until("all are answered", |it| writes.iter().all(|tag| it.outcome(*tag).is_some()));
    let failed = writes.iter().filter(|it| cluster.outcome(**it) == Some(false)).count();
    assert_eq!(failed, 0, "writes have failed while {node:?} had {turn} ms in every {wait}");
}

#[test]
fn a_node_that_runs_just_often_enough_not_to_be_suspected_leaves_before_a_write_fails() {
    for (node, is_starved) in [(A, false), (A, true), (B, false), (B, true)] {
        for pattern in [(780, 30), (790, 15), (795, 30), (850, 30), (900, 15)] {
            let mut cluster = Cluster::in_sync();
            hardly_run(&mut cluster, node, pattern, is_starved);
            cluster.await_members(&[A, B]);
        }
    }
}

fn hardly_run_beside_a_peer_that_has_been_starved(pattern: (u64, u64)) {
    let mut cluster = Cluster::in_sync();
    for node in [B, A] {
        cluster.starve(node, 500);
        cluster.run_for(150);
    }
    hardly_run(&mut cluster, A, pattern, true);
}

#[test]
fn a_node_that_hardly_runs_leaves_although_its_peer_is_patient() {
    [(800, 5), (1200, 15), (1500, 30)]
        .into_iter()
        .for_each(hardly_run_beside_a_peer_that_has_been_starved);
}

#[test]
#[should_panic = "writes have failed"]
fn known_issue_a_patient_peer_waits_too_long_for_a_node_that_runs_every_few_seconds() {
    hardly_run_beside_a_peer_that_has_been_starved((3000, 15));
}

#[test]
fn of_two_nodes_that_hardly_run_neither_leaves() {
    let mut cluster = Cluster::in_sync();
    let whole = cluster.newest_config();
    for waits in [[450, 450], [700, 700], [700, 450]] {
        for (node, wait) in [A, B].into_iter().zip(waits).cycle().take(30) {
            cluster.starve(node, wait);
            cluster.run_for(30);
        }
    }
    assert!(is_served(&mut cluster, Site::A));
    assert_eq!(cluster.newest_config(), whole);
}

#[test]
fn a_failover_is_prompt_after_starvation_has_passed_and_beside_short_waits() {
    let mut cluster = Cluster::in_sync();
    cluster.starve(B, 450);
    for _ in 0..110 {
        cluster.run_for(50);
        cluster.starve(B, 50);
    }
    cluster.stop(B);
    cluster.run_for(2000);
    assert_eq!(cluster.serving_members(), Some([A].into()));
}

#[test]
fn a_founder_that_hears_of_its_placement_late_is_not_removed() {
    let (mut cluster, all) = (Cluster::without_a_group(), [A, B, SPARE_A, SPARE_B]);
    cluster.place_at(&all[..3], &all, &[]);
    cluster.run_for(2500);
    assert!(cluster.witness_config().is_none_or(|it| it.has(SPARE_B)));
    cluster.place(&all, &[]);
    cluster.await_members(&all);
}

/// A survivor that pauses fails its hosts' requests, which a second member spares them.
#[test]
fn a_pausing_node_is_not_kept_out_beside_a_survivor_that_pauses_too() {
    let mut cluster = Cluster::in_sync();
    for (pause, node) in [B, B, B, A, B, A, B, A, B, A].into_iter().enumerate() {
        cluster.stop(node);
        cluster.run_for(2000);
        cluster.resume(node);
        cluster.run_for(4000);
        let members = if pause == 2 { [A].into() } else { [A, B].into() };
        assert_eq!(cluster.serving_members(), Some(members), "after pause {pause}");
    }
}

/// An idle lane commits nothing by which its connection could prove itself, and a node's lanes return together.
#[test]
fn pauses_in_quick_turn_are_not_blamed_on_an_idle_path() {
    let mut cluster = Cluster::in_sync();
    for (pause, node) in [B, A, B, A].into_iter().enumerate() {
        cluster.stop(node);
        cluster.run_for(1200);
        cluster.resume(node);
        cluster.run_for(1000);
        assert_eq!(cluster.serving_members(), Some([A, B].into()), "after pause {pause}");
    }
}

#[test]
#[should_panic = "a write has failed"]
fn known_issue_the_first_pause_of_a_survivor_fails_writes_while_a_pausing_node_is_kept_out() {
    let mut cluster = Cluster::in_sync();
    for node in [B, B, B, A] {
        cluster.stop(node);
        let writes = [(); 30].map(|()| {
            cluster.run_for(100);
            cluster.submit(Site::B, BLOCK, 1)
        });
        cluster.resume(node);
        cluster.run_for(4000);
        let has_failed = writes.iter().any(|it| cluster.outcome(*it) == Some(false));
        assert!(node == B || !has_failed, "a write has failed");
    }
}
