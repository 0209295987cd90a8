//! How many hops a read takes. Each takes one step of the cluster.

use std::time::Duration;

use twinsite_protocol::gateway::Command;
use twinsite_protocol::types::extent::Extent;
use twinsite_protocol::types::ids::{Peer, Site, VolumeId};
use twinsite_protocol::types::layout::Reads;
use twinsite_protocol::types::position::RequestId;
use twinsite_protocol::types::time::TICK;
use twinsite_protocol::wire::message::{GroupMessage, Reply, Request};

use crate::cluster::{A, B, Cluster, WITNESS};

/// Issues a read in each of `reads` steps, and returns the most steps that one takes.
fn most_steps(reads: usize, query_time: Duration) -> usize {
    let mut cluster = Cluster::in_sync();
    cluster.query_time = query_time;
    cluster.write(Site::A, 0..8, 1);
    cluster.run_for(1000);
    let mut all = Vec::new();
    for step in 0..reads + 20 {
        if step < reads {
            let read = Command::Read(Extent::of_blocks(0..1), <_>::default());
            all.push((cluster.request(Site::A, read), 0));
        }
        all.iter_mut().filter(|it| cluster.outcome(it.0).is_none()).for_each(|it| it.1 += 1);
        cluster.step();
    }
    assert!(all.iter().all(|(tag, _)| cluster.outcome(*tag) == Some(true)));
    all.into_iter().map(|(_, steps)| steps).max().unwrap()
}

#[test]
fn a_read_does_not_wait_for_the_lease_check_of_an_earlier_one() {
    assert_eq!(most_steps(40, Duration::ZERO), most_steps(1, Duration::ZERO));
}

#[test]
fn the_store_is_read_during_the_lease_check() {
    // The request, the check, its echo and the reply.
    assert_eq!([Duration::ZERO, TICK / 5 * 2].map(|it| most_steps(1, it)), [5; 2]);
}

#[test]
fn neither_data_nor_an_error_is_given_without_the_check() {
    for (blocks, is_rotten) in [(0..1, false), (0..1, true), (1 << 30..(1 << 30) + 1, false)] {
        let mut cluster = Cluster::in_sync();
        cluster.write(Site::A, 0..8, 1);
        cluster.run_for(1000);
        if is_rotten {
            [A, B].into_iter().for_each(|node| cluster.rot(node, 0..8));
        }
        cluster.cut_link();
        let tag =
            cluster.request(Site::A, Command::Read(Extent::of_blocks(blocks), <_>::default()));
        cluster.run_for(500);
        assert_eq!(cluster.outcome(tag), None);
    }
}

/// Site a reads locally, and its first read has made its node begin dated checks.
fn with_local_reads() -> Cluster {
    let mut cluster = Cluster::in_sync();
    cluster.read_locally(Site::A);
    cluster.write(Site::A, 0..8, 1);
    let tag = cluster.request(Site::A, Command::Read(Extent::of_blocks(0..1), <_>::default()));
    cluster.await_answer(tag).unwrap();
    cluster.run_for(500);
    cluster
}

#[test]
fn a_local_read_needs_no_peer_until_the_leases_run_out() {
    for (cut_for, is_answered) in [(0, true), (900, false)] {
        let mut cluster = with_local_reads();
        cluster.cut(&[Peer::Node(A)], &[Peer::Node(B), WITNESS]);
        cluster.run_for(cut_for);
        let tag = cluster.request(Site::A, Command::Read(Extent::of_blocks(0..1), <_>::default()));
        cluster.run_for(50);
        assert_eq!(cluster.outcome(tag) == Some(true), is_answered);
    }
}

#[test]
fn a_groups_reads_need_a_peer_unless_its_latest_setting_is_local() {
    use Reads::{Checked, Local};
    for settings in [&[Checked][..], &[Local], &[Local, Checked], &[Local, Checked, Local]] {
        let mut cluster = Cluster::in_sync();
        let read = || Command::Read(Extent::of_blocks(0..1), <_>::default());
        for reads in settings {
            cluster.set_reads(*reads);
            let tag = cluster.request(Site::A, read());
            cluster.await_answer(tag).unwrap();
            cluster.run_for(500);
        }
        cluster.cut(&[Peer::Node(A)], &[Peer::Node(B), WITNESS]);
        let tag = cluster.request(Site::A, read());
        cluster.run_for(50);
        assert_eq!(cluster.outcome(tag), (settings.last() == Some(&Local)).then_some(true));
    }
}

/// [`A`] is removed while its clock stands still, and the block is rewritten. Only if the gateway's
/// clock has stood still too does the read get the old data, which is what the setting gives up.
#[test]
fn a_local_read_is_stale_only_if_both_clocks_have_stood_still() {
    for have_both_stopped in [false, true] {
        let mut cluster = with_local_reads();
        let clock = cluster.now;
        cluster.stop(A);
        cluster.await_members(&[B]);
        cluster.write(Site::B, 0..8, 2);
        let sent = if have_both_stopped { clock } else { cluster.now };
        let read = Request::LocalRead(VolumeId(1), Extent::of_blocks(0..1), <_>::default(), sent);
        let replies = cluster.replies_at(clock, GroupMessage::Request(RequestId(99), read));
        assert_eq!(replies.iter().any(|it| matches!(it, Reply::Done(_))), have_both_stopped);
    }
}

#[test]
fn a_process_that_a_clone_has_just_replaced_answers_no_local_read() {
    expect_no_stale_read(with_local_reads(), Site::B, |_| {});
}

#[test]
fn nor_does_it_if_its_peer_restarts_and_forgets_the_lease() {
    expect_no_stale_read(with_local_reads(), Site::B, |cluster| cluster.restart(B));
}

#[test]
fn nor_does_a_lone_survivor() {
    let mut cluster = with_local_reads();
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.write(Site::A, 0..8, 1);
    expect_no_stale_read(cluster, Site::A, |_| {});
}

fn expect_no_stale_read(mut cluster: Cluster, writer: Site, meanwhile: fn(&mut Cluster)) {
    let replaced = cluster.replace_by_clone(Peer::Node(A));
    meanwhile(&mut cluster);
    cluster.write(writer, 0..8, 2);
    cluster.wake(Peer::Node(A), replaced);
    let now = cluster.now;
    let read = Request::LocalRead(VolumeId(1), Extent::of_blocks(0..1), <_>::default(), now);
    let replies = cluster.replies_at(now, GroupMessage::Request(RequestId(99), read));
    let is_answered = replies.iter().any(|it| matches!(it, Reply::Done(_)));
    assert!(!is_answered, "the replaced process has answered");
}
