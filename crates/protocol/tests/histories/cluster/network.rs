//! The connections, their faults, and what is on its way over them.

use std::collections::VecDeque;

use twinsite_protocol::types::ids::{GatewayId, NodeId, Peer, Site};
use twinsite_protocol::types::time::{Instant, TICK};
use twinsite_protocol::wire::message::Channel;
use twinsite_protocol::wire::message::{GroupMessage, Message, Opening};
use twinsite_protocol::{Effect, Event, Machine};

use super::{A, Cluster, Path, WITNESS, index, site_of};

impl Cluster {
    /// Parts the even nodes from the odd ones, as [`placement`] does, and each gateway with its site.
    pub(crate) fn cut_link(&mut self) {
        self.is_split = true;
    }

    /// Cuts the link so that both ends of each connection are told at once.
    pub(crate) fn reset_link(&mut self) {
        self.cut_link();
        for (from, to) in Vec::from_iter(self.in_flight.keys().copied()) {
            match (site_of(from), to) {
                (None, _) | (_, Peer::Witness(_)) => {}
                (site, _) if site == site_of(to) => {}
                (_, Peer::Node(id)) => self.hosts[index(Peer::Node(id))]
                    .node
                    .handle(self.now, Event::Disconnected(from)),
                (_, Peer::Gateway(id)) => {
                    self.gateways[id.0 as usize].handle(self.now, Event::Disconnected(from))
                }
            }
        }
    }

    pub(crate) fn heal_link(&mut self) {
        self.is_split = false;
    }

    /// Neither end is told. Each finds out when its heartbeats go unanswered.
    pub(crate) fn cut(&mut self, these: &[Peer], those: &[Peer]) {
        for path in paths(these, those) {
            self.cut.insert(path);
            self.in_flight.remove(&path);
        }
    }

    pub(crate) fn heal(&mut self, these: &[Peer], those: &[Peer]) {
        paths(these, those).for_each(|path| _ = self.cut.remove(&path));
    }

    pub(crate) fn hold_notes(&mut self, from: Peer, to: Peer) {
        self.held.insert((from, to));
    }

    pub(crate) fn release_notes(&mut self, from: Peer, to: Peer) {
        self.held.remove(&(from, to));
    }

    pub(crate) fn slow_down(&mut self, these: &[Peer], those: &[Peer]) {
        self.slow.extend(paths(these, those));
    }

    pub(crate) fn drop_large_messages(&mut self, node: NodeId, other: Peer) {
        self.narrow
            .extend([(Peer::Node(node), other), (other, Peer::Node(node))].map(|it| (it, false)));
    }

    pub(crate) fn drop_large_messages_one_way(&mut self, from: Peer, to: Peer) {
        self.narrow.insert((from, to), false);
    }

    /// Replaces the next answer that `recorder` gives to `node` with a refusal.
    pub(crate) fn forge_refusal(&mut self, recorder: Peer, node: Peer, rival: u64) {
        for _ in 0..4000 {
            self.step();
            for message in self.in_flight.get_mut(&(recorder, node)).into_iter().flatten() {
                if let Message::Group(_, GroupMessage::Watermark(answer)) = message {
                    return answer.rival = Some(rival);
                }
            }
        }
        panic!("the recorder has given no answer");
    }

    /// Whether the answer is on its way to `witness`.
    pub(crate) fn has_answered_a_poll(&self, node: Peer, witness: Peer) -> bool {
        self.in_flight.get(&(node, witness)).into_iter().flatten().any(|message| {
            matches!(message, Message::Group(_, GroupMessage::Report(_, report, _)) if report.answered.0 > 0)
        })
    }

    /// The openings of views that are on their way.
    pub(crate) fn openings(&self) -> Vec<&Opening> {
        let openings = self.in_flight.values().flatten().filter_map(|message| match message {
            Message::Group(_, GroupMessage::Open(opening)) => Some(&**opening),
            _ => None,
        });
        openings.collect()
    }

    pub(super) fn connect(&mut self) {
        let nodes = Vec::from_iter(self.running_nodes().into_iter().map(Peer::Node));
        let mut others = self.running_witnesses();
        others.extend((0..self.gateways.len() as u64).map(GatewayId).map(Peer::Gateway));
        for &node in &nodes {
            for &other in nodes.iter().chain(&others).filter(|other| **other != node) {
                let crosses = site_of(other).is_some_and(|site| Some(site) != site_of(node));
                let is_isolated =
                    self.isolated.is_some_and(|it| [node, other].contains(&Peer::Node(it)));
                for path in [(node, other), (other, node)] {
                    if (crosses && self.is_split) || is_isolated || self.cut.contains(&path) {
                        self.in_flight.remove(&path);
                    } else if !self.in_flight.contains_key(&path) {
                        self.narrow.entry(path).and_modify(|is_blocked| *is_blocked = false);
                        self.deliver(path, None);
                        self.in_flight.insert(path, VecDeque::new());
                    }
                }
            }
        }
    }

    pub(super) fn disconnect(&mut self, process: Peer) {
        self.in_flight.retain(|(from, to), _| *from != process && *to != process);
    }

    pub(super) fn deliver_arrivals(&mut self) {
        let is_due = (self.now.0 / (Instant(0) + TICK / 5).0).is_multiple_of(self.witness_period);
        let due = self.in_flight.iter_mut().filter(|((from, _), _)| *from != WITNESS || is_due);
        let due = due.filter(|((_, to), _)| Some(*to) != self.frozen.map(Peer::Node));
        let is_at_b = |peer| site_of(peer) == Some(Site::B);
        let due =
            due.filter(|((from, to), _)| !self.is_site_b_cut_off || is_at_b(*from) == is_at_b(*to));
        let arrived = due.map(|(path, queue)| (*path, std::mem::take(queue)));
        for (path, mut queue) in arrived.collect::<Vec<_>>() {
            if let Some(late) = &mut self.late_from_witness
                && path == (WITNESS, Peer::Node(A))
            {
                std::mem::swap(late, &mut queue);
            }
            if let (Peer::Node(_), Peer::Node(_)) = path
                && site_of(path.0) != site_of(path.1)
            {
                let on_link = self.on_link.entry(path).or_default();
                on_link.push_back(queue);
                queue = on_link
                    .drain(..on_link.len().saturating_sub(self.link_steps))
                    .flatten()
                    .collect();
            }
            if self.held.contains(&path) {
                let held;
                // Heartbeats count these, so none may overtake another.
                (held, queue) = queue.into_iter().partition(|it| {
                    matches!(it, Message::Group(..) | Message::Ping(_) | Message::Padding(_))
                });
                self.in_flight.insert(path, held);
            }
            if self.slow.contains(&path) {
                let mut waiting: VecDeque<_>;
                (queue, waiting) =
                    queue.into_iter().partition(|it| it.channel() == Channel::Heartbeat);
                queue.extend(waiting.pop_front());
                self.in_flight.insert(path, waiting);
            }
            queue.into_iter().for_each(|message| self.deliver(path, Some(message)));
        }
    }

    /// Gives the receiver a message, or else the news of a connection.
    pub(super) fn deliver(&mut self, (from, to): (Peer, Peer), message: Option<Message>) {
        fn event<I>(from: Peer, message: Option<Message>) -> Event<I> {
            message.map_or(Event::Connected(from), |message| Event::Message(from, message))
        }
        if let Some(stalled) = &mut self.stalled
            && (from, to) == (Peer::Gateway(GatewayId(0)), Peer::Node(A))
            && matches!(message, Some(Message::Group(..)))
        {
            return stalled.extend(message);
        }
        if let Some(Message::Group(_, GroupMessage::Report(_, report, ..))) = &message {
            self.has_claimed_clean_exit |= report.clean_exit;
        }
        if let Some((is_blocked, message)) = self.narrow.get_mut(&(from, to)).zip(message.as_ref())
        {
            *is_blocked |= match message {
                Message::Group(_, message) => message.payload() > 1024,
                other => matches!(other, Message::Padding(_) | Message::Ping(_)),
            };
            if *is_blocked && message.channel() == Channel::Data {
                return;
            }
        }
        match to {
            Peer::Node(id) => {
                self.hosts[index(Peer::Node(id))].node.handle(self.now, event(from, message))
            }
            Peer::Gateway(id) => {
                self.gateways[id.0 as usize].handle(self.now, event(from, message))
            }
            Peer::Witness(_) => {
                self.witnesses[index(to)].witness.handle(self.now, event(from, message))
            }
        }
    }

    /// Returns the effect if it does not concern the network.
    pub(super) fn carry_out<O>(&mut self, from: Peer, effect: Effect<O>) -> Option<O> {
        match effect {
            Effect::Send(_, Message::Group(_, GroupMessage::Reply(_, reply, _)))
                if self.gateways.is_empty() =>
            {
                self.replies.push(reply)
            }
            Effect::Send(to, message) => self.in_flight.get_mut(&(from, to))?.push_back(message),
            Effect::Close(to) => {
                self.in_flight.retain(|path, _| *path != (from, to) && *path != (to, from))
            }
            Effect::Dial(_) | Effect::StopDialling(_) | Effect::Hurry(..) => {}
            Effect::Local(output) => return Some(output),
        }
        None
    }
}

/// Both directions between each of `these` and each of `those`.
fn paths(these: &[Peer], those: &[Peer]) -> impl Iterator<Item = Path> {
    let pairs = these.iter().flat_map(|one| those.iter().map(|other| (*one, *other)));
    pairs.filter(|(one, other)| one != other).flat_map(|(one, other)| [(one, other), (other, one)])
}
