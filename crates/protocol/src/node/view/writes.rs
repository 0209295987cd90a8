//! A write's way from its admission to its index: up the tree to the sequencer, and past the questions
//! that its [order](super::order) calls for.
//!
//! A question goes back along the write's path, and its answer comes up again.

use std::sync::Arc;

use super::order::{Arrival, Entered, Mark, PATIENCE, Questions, has_expired};
use super::service::Admitted;
use super::{OpenView, OutOfStep};
use crate::log::{Entry, Place, Write};
use crate::node::shared::{Cx, Sender};
use crate::types::ids::{GatewayId, NodeId, Peer};
use crate::types::position::Index;
use crate::util::prefetch::rewind;
use crate::wire::message::{
    Concern, Forward, GroupMessage, Question, Refusal, Reply, Serial, Ticket, ViewMessage,
};

/// Who waits for the index of an entry.
pub(super) enum Author {
    Gateway(Admitted),
    /// With the serial that this member has given it.
    Member(NodeId, Serial),
}

impl OpenView {
    /// Takes an entry that has been admitted here, or has been forwarded to the sequencer.
    pub(super) fn take(&mut self, cx: &mut Cx, author: Author, entry: Entry, arrival: Arrival) {
        let end = cx.durable.log.end().index;
        match entry {
            Entry::Write(write) if !self.order.lets_pass(cx.now, end, &write, arrival.mark) => {
                self.hold(cx, author, Arc::unwrap_or_clone(write), arrival)
            }
            entry => self.pass_on(cx, author, entry, arrival, end),
        }
    }

    #[inline(never)]
    fn hold(&mut self, cx: &mut Cx, author: Author, write: Write, arrival: Arrival) {
        let (end, way_back) = (cx.durable.log.end().index, author.way_back());
        let detour = match way_back {
            WayBack::Gateway(_) => None,
            WayBack::Member(node, _) => cx.shared.connections.round_trip(Peer::Node(node)),
        };
        let Questions { ticket, own, covers } =
            self.order.hold(cx.now, end, author, write, arrival, detour.unwrap_or_default());
        for cover in covers {
            self.ask_gateway(cx, cover, Concern::Cover(ticket));
        }
        if own && !self.ask(cx, way_back, ticket, Concern::Own(ticket)) {
            self.order.hear_own(ticket, |_| true, false);
        }
        cx.wake_at(cx.now + PATIENCE);
    }

    /// Numbers, forwards or refuses the writes that need wait no longer.
    #[inline(never)]
    pub(super) fn release_writes(&mut self, cx: &mut Cx) {
        let mut position = 0;
        while !self.is_held()
            && let Some((mut it, verdict)) = self.order.release(cx.now, &mut position)
        {
            if let Author::Gateway(admitted) = &mut it.author {
                admitted.at = cx.now;
            }
            let entry = Entry::Write(it.write.into());
            match verdict {
                Ok(()) => self.pass_on(cx, it.author, entry, it.arrival, it.admitted_after),
                Err(refusal) => self.refuse(cx, it.author, refusal),
            }
        }
        if self.order.waiting() > 0 {
            cx.wake_at(cx.now + PATIENCE);
        }
    }

    /// Numbers an entry, or sends it towards the sequencer with this `mark` and keeps its payload.
    fn pass_on(
        &mut self,
        cx: &mut Cx,
        author: Author,
        entry: Entry,
        arrival: Arrival,
        mark: Index,
    ) {
        if self.sequencer == cx.shared.id {
            // The log of a promoted replica may lack fences that were already in effect.
            self.follow_layout(cx);
            return self.append_for(cx, author, entry, arrival.entered);
        }
        if matches!(author, Author::Gateway(_)) {
            self.await_others(cx);
        }
        self.last_serial.0 = self.last_serial.0.wrapping_add(1);
        let clock = cx.shared.connections.peer_clock(Peer::Node(self.upstream));
        let forward = Forward {
            serial: self.last_serial,
            entry: entry.clone(),
            expires: clock + arrival.expires.since(cx.now),
            mark,
            entered_at: match arrival.entered {
                Entered::Here(_) => cx.shared.id,
                Entered::At(node) => node,
            },
            setbacks: arrival.setbacks,
        };
        self.send(cx, self.upstream, ViewMessage::Forward(forward));
        self.forwarded.push_back((self.last_serial, author, entry));
    }

    fn append_for(&mut self, cx: &mut Cx, author: Author, entry: Entry, entered: Entered) {
        match author {
            Author::Gateway(admitted) => {
                let index = self.append_from(cx, entry, entered, None);
                self.service.await_commit(cx.now, index, admitted);
            }
            Author::Member(node, serial) => {
                self.append_from(cx, entry, entered, Some((node, serial)));
            }
        }
    }

    fn refuse(&mut self, cx: &mut Cx, author: Author, refusal: Refusal) {
        match (author, refusal) {
            (Author::Gateway(it), Refusal::Expired) => self.service.reject(cx, it, Reply::Retry),
            (Author::Gateway(it), Refusal::Overtaken) => {
                self.service.reject(cx, it, Reply::Overtaken)
            }
            (Author::Member(node, serial), _) => {
                self.send(cx, node, ViewMessage::Refused(serial, refusal))
            }
        }
    }

    pub(super) fn handle_forward(&mut self, cx: &mut Cx, from: NodeId, forward: Forward) {
        let Forward { serial, entry, expires, mark, entered_at, setbacks } = forward;
        let (author, entered) = (Author::Member(from, serial), Entered::At(entered_at));
        let arrival = Arrival { entered, mark: Mark::Index(mark), expires, setbacks };
        if has_expired(cx.now, expires) {
            self.refuse(cx, author, Refusal::Expired);
        } else if self.sequencer == cx.shared.id {
            self.take(cx, author, entry, arrival);
        } else {
            self.pass_on(cx, author, entry, arrival, mark);
        }
    }

    /// Nearly every answer is for the oldest.
    fn position_of(&self, serial: Serial) -> Result<usize, OutOfStep> {
        let oldest = self.forwarded.front().ok_or(OutOfStep)?.0;
        let age = |it: Serial| it.0.wrapping_sub(oldest.0);
        match age(serial) {
            0 => Ok(0),
            key => self.forwarded.binary_search_by_key(&key, |it| age(it.0)).map_err(|_| OutOfStep),
        }
    }

    /// Takes the sequencer's verdict on an entry that this member has forwarded.
    pub(super) fn handle_verdict(
        &mut self,
        cx: &mut Cx,
        serial: Serial,
        verdict: Result<Option<Box<Place>>, Refusal>,
    ) -> Result<(), OutOfStep> {
        let forwarded = self.forwarded.remove(self.position_of(serial)?);
        rewind(&mut self.forwarded);
        let (_, author, mut entry) = forwarded.expect("it has been found");
        match verdict {
            Ok(place) => {
                if let (Entry::Write(write), Some(_)) = (&mut entry, &place) {
                    Arc::make_mut(write).place = place;
                }
                let entered = match author.way_back() {
                    WayBack::Gateway(sender) => Entered::Here(sender),
                    WayBack::Member(node, _) => Entered::At(node),
                };
                self.append_for(cx, author, entry, entered);
            }
            Err(refusal) => self.refuse(cx, author, refusal),
        }
        Ok(())
    }

    /// Passes on the sequencer's question about a write that this member has forwarded.
    pub(super) fn handle_ask(
        &mut self,
        cx: &mut Cx,
        serial: Serial,
        ticket: Ticket,
    ) -> Result<(), OutOfStep> {
        let way_back = self.forwarded[self.position_of(serial)?].1.way_back();
        if !self.ask(cx, way_back, ticket, Concern::Forwarded(serial, ticket)) {
            self.send(cx, self.upstream, ViewMessage::Answer(ticket, false));
        }
        Ok(())
    }

    /// Says whether the question could be sent.
    fn ask(&self, cx: &mut Cx, way_back: WayBack, ticket: Ticket, concern: Concern) -> bool {
        match way_back {
            WayBack::Gateway(sender) => return self.ask_gateway(cx, sender, concern),
            WayBack::Member(node, serial) => self.send(cx, node, ViewMessage::Ask(serial, ticket)),
        }
        true
    }

    /// A gateway that restarts uses its ids again, so only the connection that brought a write is asked.
    fn ask_gateway(&self, cx: &mut Cx, sender: Sender, concern: Concern) -> bool {
        let is_connected = cx.shared.clients.sender(sender.gateway, sender.id) == Some(sender);
        if is_connected {
            let question =
                GroupMessage::Ask(Question { view: self.id, write: sender.id, concern }, cx.now);
            cx.shared.connections.send(Peer::Gateway(sender.gateway), cx.group, question);
        }
        is_connected
    }

    pub(in crate::node) fn handle_gateways_answer(
        &mut self,
        cx: &mut Cx,
        from: GatewayId,
        Question { view, write, concern }: Question,
        is_yes: bool,
    ) {
        let Some(sender) = cx.shared.clients.sender(from, write).filter(|_| view == self.id) else {
            return;
        };
        let is_author = |it: &Author| it.way_back() == WayBack::Gateway(sender);
        match concern {
            Concern::Own(ticket) => self.order.hear_own(ticket, is_author, is_yes),
            Concern::Cover(ticket) if is_yes => self.order.confirm_cover(ticket, sender),
            Concern::Cover(_) => {}
            Concern::Forwarded(serial, ticket) => {
                if self.position_of(serial).is_ok_and(|at| is_author(&self.forwarded[at].1)) {
                    self.send(cx, self.upstream, ViewMessage::Answer(ticket, is_yes));
                }
            }
        }
    }

    pub(super) fn handle_members_answer(
        &mut self,
        cx: &mut Cx,
        from: NodeId,
        ticket: Ticket,
        is_yes: bool,
    ) {
        let is_author = |it: &Author| matches!(it, Author::Member(node, _) if *node == from);
        match self.sequencer == cx.shared.id {
            true => self.order.hear_own(ticket, is_author, is_yes),
            false => self.send(cx, self.upstream, ViewMessage::Answer(ticket, is_yes)),
        }
    }
}

/// The next hop towards a write's gateway.
#[derive(Clone, Copy, PartialEq, Eq)]
enum WayBack {
    Gateway(Sender),
    Member(NodeId, Serial),
}

impl Author {
    fn way_back(&self) -> WayBack {
        match self {
            Author::Gateway(admitted) => WayBack::Gateway(admitted.sender()),
            Author::Member(node, serial) => WayBack::Member(*node, *serial),
        }
    }
}
