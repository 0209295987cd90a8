use super::path_test::padding;
use super::*;
use crate::types::extent::{BLOCK, Content, Piece};
use crate::types::ids::{Incarnation, NodeId, VolumeId};
use crate::types::resync::{Attempt, ChunkId};
use crate::types::time::{LEASE, TICK};
use crate::wire::heartbeat::{Heartbeat, PathVerdict};
use crate::wire::message::{Channel, ResyncMessage};

fn heartbeat(now: Instant, sent: u64) -> Heartbeat {
    let (echo_held, barrier, check, check_echo) = Default::default();
    Heartbeat {
        plea: Duration::ZERO,
        follows_pause: false,
        clock: now,
        echo: Some(now),
        echo_held,
        sent,
        barrier,
        check,
        check_echo,
        verdict: PathVerdict::default(),
        wants_padding: false,
        received: 0,
        may_wait: false,
        waited_micros: 0,
    }
}

/// Each chunk takes more than 20 KB, so the path carries three times the least that it must.
#[test]
fn a_path_that_is_busy_with_lists_of_ranges_has_not_failed() {
    let trim = |n: u64| Piece { offset: (1 << 30) + 2 * n * BLOCK, content: Content::Zero(BLOCK) };
    let pieces = (0..3000).map(trim).collect();
    let chunk = ResyncMessage::Chunk {
        id: ChunkId(1),
        volume: VolumeId(0),
        pieces,
        sums: Vec::new(),
        needs: 0,
        unchanged: None,
    };
    let chunk = GroupMessage::Resync(Attempt(0), Box::new(chunk));

    let (peer, mut connections) = (Peer::Node(NodeId(1)), Connections::new(Instant(0)));
    connections.handle::<()>(Instant(0), Event::Connected(peer));
    for now in (1..400).map(|ticks| Instant(0) + TICK * ticks) {
        let heartbeat = heartbeat(now, 1000);
        for message in [Message::Heartbeat(heartbeat), Message::Group(GroupId(0), chunk.clone())] {
            connections.handle::<()>(now, Event::Message(peer, message));
        }
        connections.handle::<()>(now, Event::Tick);
        assert!(connections.is_up(peer) && !connections.verdict(peer).has_failed);
    }
}

#[test]
fn one_long_message_is_no_stall_while_its_bytes_keep_coming() {
    for (bytes_per_tick, is_sound) in [(20_000, true), (1000, false), (0, false)] {
        let (peer, mut connections) = (Peer::Node(NodeId(1)), Connections::new(Instant(0)));
        connections.handle::<()>(Instant(0), Event::Connected(peer));
        for ticks in 1..400 {
            let (now, bytes) = (Instant(0) + TICK * ticks, u64::from(ticks) * bytes_per_tick);
            let heartbeat = Event::Message(peer, Message::Heartbeat(heartbeat(now, 1)));
            for event in [heartbeat, Event::Receiving(peer, (1 << 16) + bytes), Event::Tick] {
                connections.handle::<()>(now, event);
            }
        }
        assert_eq!(connections.is_up(peer) && !connections.verdict(peer).has_failed, is_sound);
    }
}

/// How often an idle path is pinged in 2.5 s, while a message is held up on another, whose other lanes carry
/// so many bytes a second.
fn pings_beside_a_stall(other_lanes: u64) -> usize {
    let [stalled, idle] = [1, 2].map(|it| Peer::Node(NodeId(it)));
    let mut connections = Connections::new(Instant(0));
    for peer in [stalled, idle] {
        connections.handle::<()>(Instant(0), Event::Connected(peer));
        connections.note_incarnation(peer, Incarnation(1));
    }
    connections.handle::<()>(Instant(0), Event::Receiving(stalled, 1 << 17));
    for ticks in 1..100 {
        let now = Instant(0) + TICK * ticks;
        for (peer, sent) in [(stalled, 1), (idle, 0)] {
            let heartbeat = Message::Heartbeat(heartbeat(now, sent));
            connections.handle::<()>(now, Event::Message(peer, heartbeat));
        }
        connections.hear_other_lanes(3, |_| other_lanes / 40 * u64::from(ticks));
        connections.handle::<()>(now, Event::Tick);
    }
    let is_ping =
        |it: &&Outgoing| matches!(it, Outgoing::Send(to, Message::Ping(_)) if *to == idle);
    connections.outgoing.iter().filter(is_ping).count()
}

#[test]
fn a_stall_has_the_other_paths_tested_once_unless_its_link_keeps_the_minimum_rate() {
    assert_eq!([0, 260 << 10].map(pings_beside_a_stall), [1, 0]);
}

#[test]
fn the_connection_after_a_stall_is_tested_until_padding_has_arrived() {
    let (peer, mut connections) = (Peer::Node(NodeId(1)), Connections::new(Instant(0)));
    let mut now = Instant(0);
    // Whether the heartbeats of the next 200 ms ask for padding, once `sent` has been announced.
    let mut asks = |connections: &mut Connections, sent| {
        for _ in 0..8 {
            now = now + TICK;
            if connections.connection(peer).is_none() {
                connections.handle::<()>(now, Event::Connected(peer));
            }
            let heartbeat = Message::Heartbeat(heartbeat(now, sent));
            connections.handle::<()>(now, Event::Message(peer, heartbeat));
            connections.handle::<()>(now, Event::Tick);
            connections.connection(peer)?;
        }
        let wants = |it: &Outgoing| matches!(it, Outgoing::Send(_, Message::Heartbeat(it)) if it.wants_padding);
        Some(std::mem::take(&mut connections.outgoing).iter().any(wants))
    };
    assert_eq!(asks(&mut connections, 0), Some(false));
    connections.peers.get_mut(&peer).unwrap().pace.note_incarnation(Incarnation(1));
    assert!((0..20).any(|_| asks(&mut connections, 1).is_none()));
    assert_eq!(asks(&mut connections, 0), Some(true));
    assert!(!connections.verdict(peer).has_failed);
    let (now, padding) = (connections.last_tick, Message::Padding(padding(Instant(0))));
    connections.handle::<()>(now, Event::Message(peer, padding));
    assert_eq!(asks(&mut connections, 1), Some(false));
}

#[test]
fn unanswered_checks_are_bounded_and_an_echo_wakes_only_its_own_groups() {
    let (now, peer) = (Instant(0), Peer::Node(NodeId(1)));
    let connections = &mut Connections::new(now);
    let echo = |connections: &mut Connections, check| {
        let heartbeat = Heartbeat { check_echo: LeaseCheck(check), ..heartbeat(now, 0) };
        connections.handle::<()>(now, Event::Message(peer, Message::Heartbeat(heartbeat)));
    };
    let sent = |connections: &mut Connections| {
        Vec::from_iter(connections.outgoing.drain(..).filter_map(|it| match it {
            Outgoing::Send(_, Message::Heartbeat(heartbeat)) => Some(heartbeat.check.0),
            _ => None,
        }))
    };
    connections.handle::<()>(now, Event::Connected(peer));
    echo(connections, 0);
    sent(connections);

    for group in (1..=100).map(GroupId) {
        let check = connections.begin_check();
        connections.send_check(now, peer, check);
        connections.await_echo(check, group);
    }
    assert_eq!(sent(connections), Vec::from_iter(1..=peer::UNANSWERED_CHECKS_MAX as u64));
    echo(connections, 2);
    assert_eq!(sent(connections), [100]);
    assert_eq!(connections.woken, [GroupId(1), GroupId(2)]);
}

#[test]
fn a_busy_connection_sends_checks_with_its_data_and_each_round_repeats_them() {
    let (mut now, peer) = (Instant(0), Peer::Node(NodeId(1)));
    let connections = &mut Connections::new(now);
    let sent = |connections: &mut Connections| {
        Vec::from_iter(connections.outgoing.drain(..).filter_map(|it| match it {
            Outgoing::Send(_, Message::Heartbeat(it)) => Some((Channel::Heartbeat, it.check)),
            Outgoing::Send(_, Message::RedundantHeartbeat(it)) => Some((Channel::Data, it.check)),
            _ => None,
        }))
    };
    connections.handle::<()>(now, Event::Connected(peer));
    let mut check = LeaseCheck(0);
    let busy = (heartbeats::BUSY_MESSAGES, Channel::Data);
    for (messages, channel) in [(0, Channel::Heartbeat), busy, busy, (9, Channel::Heartbeat)] {
        sent(connections);
        (0..messages).for_each(|_| connections.send(peer, GroupId(0), GroupMessage::Probe));
        now = now + Duration::from_millis(100);
        connections.handle::<()>(now, Event::Message(peer, Message::Heartbeat(heartbeat(now, 0))));
        sent(connections);
        connections.handle::<()>(now, Event::Tick);
        assert_eq!(sent(connections), [(Channel::Heartbeat, check)]);
        check = connections.begin_check();
        connections.send_check(now, peer, check);
        assert_eq!(sent(connections), [(channel, check)]);
    }
}

#[test]
fn a_distant_peer_may_have_more_checks_unanswered() {
    let (now, peer) = (Instant(10_000), Peer::Node(NodeId(1)));
    let mut connections = Connections::new(Instant(0));
    connections.handle::<()>(Instant(0), Event::Connected(peer));
    connections
        .handle::<()>(now, Event::Message(peer, Message::Heartbeat(heartbeat(Instant(0), 0))));
    connections.outgoing.clear();
    for _ in 0..1000 {
        let check = connections.begin_check();
        connections.send_check(now, peer, check);
    }
    assert_eq!(connections.outgoing.len(), 6 * peer::UNANSWERED_CHECKS_MAX);
}

#[test]
fn a_rest_lasts_until_the_next_round_is_no_late_tick_and_is_refused_once_echoes_are_late() {
    let (peer, mut connections) = (Peer::Node(NodeId(1)), Connections::new(Instant(0)));
    let mut now = Instant(0);
    connections.handle::<()>(now, Event::Connected(peer));
    let mut gap_after = |is_heard: bool| {
        if is_heard {
            let heartbeat = Message::Heartbeat(heartbeat(now, 0));
            connections.handle::<()>(now, Event::Message(peer, heartbeat));
        }
        connections.handle::<()>(now, Event::Tick);
        assert!(connections.patience(peer).is_zero());
        connections.rest(Instant(u64::MAX));
        let next = connections.rests_until().max(now + TICK) + TICK / 5;
        next.since(std::mem::replace(&mut now, next)).as_millis()
    };
    assert_eq!([true; 20].map(&mut gap_after)[1..], [100; 19]);
    assert_eq!([false; 4].map(&mut gap_after), [100, 55, 30, 30]);
}

/// What two nodes find in 2 s, and in a cut after that, if their rounds lie `apart` and each heartbeat takes 1 ms:
/// how often heartbeats woke them, the last round trip, and how long the first takes to close and to suspect.
fn beat_until_cut(apart: u64, reads_lazily: bool) -> (usize, Option<Duration>, [Instant; 2]) {
    let peers = [1, 0].map(|it| Peer::Node(NodeId(it)));
    let mut ends = [0, apart].map(|phase| {
        let mut end = Connections::new(Instant(0));
        end.choose_phase(phase * 1000);
        end
    });
    let (mut sockets, mut wakes, mut round_trip) = ([Vec::new(), Vec::new()], 0, None);
    (0..2).for_each(|it| _ = ends[it].handle::<()>(Instant(0), Event::Connected(peers[it])));
    for (millis, side) in (1..).flat_map(|it| [(it, 0), (it, 1)]) {
        let (now, end, mut due) = (Instant(millis * 1000), &mut ends[side], Vec::new());
        let ticks = (millis + 100 - [0, apart][side]).is_multiple_of(25);
        end.due_heartbeats(now, &mut due);
        let wakes_now =
            |(at, it): &(Instant, Message)| *at <= now && !(reads_lazily && it.may_wait());
        let is_woken = sockets[side].iter().any(wakes_now);
        wakes += usize::from(is_woken && millis > 500);
        if is_woken || ticks && !due.is_empty() {
            for (at, mut message) in sockets[side].extract_if(.., |(at, _)| *at <= now) {
                message.note_wait(now.since(at));
                end.handle::<()>(now, Event::Message(peers[side], message));
            }
        }
        if ticks {
            end.handle::<()>(now, Event::Tick);
        }
        for sent in end.outgoing.drain(..).filter(|_| millis < 2000) {
            let Outgoing::Send(_, message) = sent else { panic!("a sound connection was closed") };
            sockets[1 - side].push((Instant(now.0 + 1000), message));
        }
        assert!(!(500..2000).contains(&millis) || end.holds_lease(now + LEASE / 2, peers[side]));
        round_trip = ends[0].round_trip(peers[0]).or(round_trip);
        if millis > 2000 && !ends[0].is_up(peers[0]) {
            return (wakes, round_trip, [now, ends[0].silent_since(peers[0])]);
        }
    }
    unreachable!("the time has no end")
}

#[test]
fn routine_heartbeats_wake_nobody_and_change_neither_a_round_trip_nor_the_end_of_a_silence() {
    for apart in 0..100 {
        let (eager, lazy) = (beat_until_cut(apart, false), beat_until_cut(apart, true));
        assert_eq!((eager.0 >= 29, lazy.0), (true, 0), "{apart} ms apart");
        assert_eq!((lazy.1, lazy.2), (Some(Duration::from_millis(2)), eager.2), "{apart} ms apart");
    }
}

#[test]
fn heartbeats_that_keep_arriving_do_not_speed_up_the_rounds() {
    let [noisy, other] = [1, 2].map(|it| Peer::Node(NodeId(it)));
    let mut connections = Connections::new(Instant(0));
    for peer in [noisy, other] {
        connections.handle::<()>(Instant(0), Event::Connected(peer));
    }
    for millis in 1..=10_000 {
        let now = Instant(millis * 1000);
        for peer in [noisy, other] {
            let heartbeat = Message::Heartbeat(heartbeat(now, 0));
            connections.handle::<()>(now, Event::Message(peer, heartbeat));
        }
        if millis.is_multiple_of(TICK.as_millis() as u64) {
            connections.handle::<()>(now, Event::Tick);
        }
    }
    let is_beat = |it: &&Outgoing| matches!(it, Outgoing::Send(to, _) if *to == other);
    assert!((100..=105).contains(&connections.outgoing.iter().filter(is_beat).count()));
}
