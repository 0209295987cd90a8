use super::*;
use crate::Event;
use crate::types::ids::{GatewayId, GroupId, NodeId};
use crate::types::time::TICK;
use crate::util::rng::Rng;
use crate::wire::message::GroupMessage;

const GATEWAY: Peer = Peer::Gateway(GatewayId(0));
const NODE: Peer = Peer::Node(NodeId::new(1, Lane(2)));
const SECOND: Duration = Duration::from_secs(1);

/// A gateway that has dialled a node. Whatever they send arrives at once, unless the path is cut.
struct Pair {
    gateway: Connections,
    node: Connections,
    now: Instant,
    is_cut: bool,
    messages: u32,
    /// It decides which of the two channels is read first.
    rng: Rng,
}

impl Pair {
    fn idle(in_force: Version) -> Pair {
        let now = Instant(1);
        let (mut gateway, mut node) = (Connections::new(now), Connections::new(now));
        node.set_version(in_force);
        gateway.dial_calmly(now, NODE);
        gateway.handle::<()>(now, Event::Connected(NODE));
        node.handle::<()>(now, Event::Connected(GATEWAY));
        let mut pair = Pair { gateway, node, now, is_cut: false, messages: 0, rng: Rng::new(1) };
        pair.run(2 * SECOND);
        pair
    }

    fn deliver(&mut self) {
        while !(self.gateway.outgoing.is_empty() && self.node.outgoing.is_empty()) {
            let mut all = [&mut self.gateway, &mut self.node].map(|it| it.outgoing.split_off(0));
            let first = [Channel::Heartbeat, Channel::Data][self.rng.next_u32() as usize % 2];
            for sent in &mut all {
                sent.sort_by_key(|it| matches!(it, Outgoing::Send(_, it) if it.channel() != first));
            }
            for sent in all.into_iter().flatten().filter(|_| !self.is_cut) {
                let Outgoing::Send(to, message) = sent else { continue };
                self.messages += 1;
                match to {
                    NODE => self.node.handle::<()>(self.now, Event::Message(GATEWAY, message)),
                    _ => self.gateway.handle::<()>(self.now, Event::Message(NODE, message)),
                };
            }
        }
    }

    /// Returns how many messages have crossed.
    fn run(&mut self, span: Duration) -> u32 {
        let end = self.now + span;
        self.messages = 0;
        while self.now < end {
            self.deliver();
            self.now = self.now + TICK;
            self.gateway.handle::<()>(self.now, Event::Tick);
            self.node.handle::<()>(self.now, Event::Tick);
        }
        self.deliver();
        self.messages
    }

    /// Runs until the gateway has last heard the node just now, and cuts the path.
    fn cut(&mut self) {
        while self.run(TICK) == 0 {}
        self.is_cut = true;
    }

    fn time_until(&mut self, holds: impl Fn(&Pair) -> bool) -> Duration {
        let began = self.now;
        while !holds(self) {
            assert!(self.now.since(began) < 60 * SECOND);
            self.run(TICK);
        }
        self.now.since(began)
    }
}

#[test]
fn an_idle_connection_is_only_tried_once_a_second_and_beats_on_at_version_19() {
    assert_eq!(Pair::idle(Version::TAGGED).run(10 * SECOND), 20);
    assert!(Pair::idle(Version::SAFEGUARDS).run(10 * SECOND) >= 200);
}

#[test]
fn either_end_has_a_lease_throughout_while_one_attends() {
    for is_node in [false, true] {
        let mut pair = Pair::idle(Version::TAGGED);
        let attend = |pair: &mut Pair, attends| match is_node {
            true => pair.node.attend(pair.now, GATEWAY, attends),
            false => pair.gateway.attend(pair.now, NODE, attends),
        };
        attend(&mut pair, true);
        pair.run(HEARTBEAT_PERIOD);
        for _ in 0..200 {
            pair.run(TICK);
            assert!(
                pair.gateway.holds_lease(pair.now, NODE)
                    && pair.node.holds_lease(pair.now, GATEWAY)
            );
        }
        attend(&mut pair, false);
        pair.run(SECOND);
        assert_eq!(pair.run(10 * SECOND), 20);
    }
}

#[test]
fn one_round_trip_makes_a_quiet_connection_current() {
    let mut pair = Pair::idle(Version::TAGGED);
    pair.time_until(|it| !it.gateway.holds_lease(it.now, NODE));
    assert!(!pair.gateway.rouse(pair.now, NODE));
    assert_eq!(pair.run(Duration::ZERO), 2);
    assert!(pair.gateway.take_new_answer() && pair.gateway.rouse(pair.now, NODE));
    assert_eq!(
        (pair.gateway.leased_until(NODE), pair.gateway.peer_clock(NODE)),
        (pair.now + LEASE, pair.now)
    );
}

#[test]
fn a_cut_is_noticed_a_lease_after_the_connection_is_next_needed() {
    type Need = fn(&mut Pair);
    let needs: [(Need, Duration); 5] = [
        (|it| _ = it.gateway.rouse(it.now, NODE), LEASE),
        (|it| it.gateway.attend(it.now, NODE, true), LEASE),
        (|it| it.gateway.send(NODE, GroupId(0), GroupMessage::Receipt), LEASE + HEARTBEAT_PERIOD),
        (|it| it.gateway.doubt(it.now, NODE.process(), FRESH), LEASE - FRESH),
        (|_| {}, TRIAL_PERIOD_MIN - BORROWED_SILENCE_MAX + LEASE),
    ];
    for (need, expected) in needs {
        let mut pair = Pair::idle(Version::TAGGED);
        pair.cut();
        pair.run(BORROWED_SILENCE_MAX);
        need(&mut pair);
        assert_eq!(pair.time_until(|it| !it.gateway.is_up(NODE)), expected + TICK);
        assert!(pair.gateway.went_silent(NODE));
        assert!(pair.time_until(|it| !it.node.is_up(GATEWAY)) <= ACCEPTORS_PERIOD);
    }
}

#[test]
fn no_order_of_attention_and_use_closes_a_sound_connection() {
    let (mut pair, mut attends) = (Pair::idle(Version::TAGGED), [false; 2]);
    for _ in 0..50_000 {
        let (choice, now) = (pair.rng.next_u32(), pair.now);
        let side = choice as usize % 2;
        let (end, peer) =
            if side == 0 { (&mut pair.gateway, NODE) } else { (&mut pair.node, GATEWAY) };
        match choice / 2 % 16 {
            0..=2 => {
                attends[side] ^= true;
                end.attend(now, peer, attends[side]);
            }
            3..=5 => _ = end.rouse(now, peer),
            6..=8 => end.date_next_message(now, peer),
            9 => _ = pair.run(SECOND),
            _ => _ = pair.run(TICK),
        }
        assert!(pair.gateway.is_up(NODE) && pair.node.is_up(GATEWAY));
    }
}
