//! Tells the witness what a replica's resyncs need, and keeps its answers.

use std::time::Duration;

use crate::node::shared::Cx;
use crate::types::ids::{NodeId, Peer, WitnessId};
use crate::types::resync::{Need, Turn};
use crate::types::time::Instant;
use crate::wire::message::GroupMessage;

/// The least time between two messages: if the plan may change, while it copies, while it waits, and with no news.
const GAP_URGENT: Duration = Duration::from_millis(10);
const GAP_GOING: Duration = Duration::from_millis(200);
const GAP_WAITING: Duration = Duration::from_secs(1);
const GAP_UNCHANGED: Duration = Duration::from_secs(5);

/// The rate of hosts' writes is taken over one to two of these.
const RATE_SPAN: Duration = Duration::from_secs(4);

/// Whom a source asks for its turn.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Giver {
    /// No witness decides. A turn stands, and others begin only with room to spare.
    #[default]
    Unheard,
    Witness(WitnessId),
    /// The joiner is readmitted without the witness, or that is of version 19.
    Nobody,
}

#[derive(Default)]
pub(super) struct TurnClient {
    giver: Giver,
    told: Vec<Need>,
    told_at: Instant,
    /// They outlast an attempt that is followed by another.
    turns: Vec<(NodeId, Turn)>,
}

impl TurnClient {
    pub(super) fn giver(&self) -> Giver {
        self.giver
    }

    pub(super) fn turn_to(&mut self, cx: &mut Cx, giver: Giver) {
        if giver != self.giver {
            self.send(cx, Vec::new());
            self.giver = giver;
        }
    }

    pub(super) fn turn_of(&self, joiner: NodeId) -> Option<Turn> {
        self.turns.iter().find(|(it, _)| *it == joiner).map(|(_, turn)| *turn)
    }

    pub(super) fn last_need(&self, joiner: NodeId) -> Option<Need> {
        self.told.iter().find(|it| it.joiner == joiner).copied()
    }

    pub(super) fn hear(&mut self, from: WitnessId, joiner: NodeId, turn: Turn) {
        if self.giver == Giver::Witness(from) && self.last_need(joiner).is_some() {
            self.turns.retain(|(it, _)| *it != joiner);
            self.turns.push((joiner, turn));
        }
    }

    /// Sends the needs, if that is due.
    pub(super) fn tell(&mut self, cx: &mut Cx, needs: &[Need]) {
        self.turns.retain(|(joiner, _)| needs.iter().any(|it| it.joiner == *joiner));
        let gist = |it: &Need| (it.joiner, it.turn, it.importance, it.is_idle, it.is_comparing);
        let gap = match needs.iter().any(|it| it.turn == Some(Turn::Go)) {
            _ if needs.is_empty() => return self.send(cx, Vec::new()),
            _ if !matches!(self.giver, Giver::Witness(_)) => return,
            _ if self.told.is_empty() => Duration::ZERO,
            _ if !needs.iter().map(gist).eq(self.told.iter().map(gist)) => GAP_URGENT,
            _ if needs == self.told => GAP_UNCHANGED,
            true => GAP_GOING,
            false => GAP_WAITING,
        };
        if cx.has_passed(self.told_at + gap) {
            self.send(cx, needs.to_vec());
            cx.wake_at(cx.now + GAP_UNCHANGED);
        }
    }

    pub(super) fn send(&mut self, cx: &mut Cx, needs: Vec<Need>) {
        if let Giver::Witness(witness) = self.giver
            && !(needs.is_empty() && self.told.is_empty())
        {
            (self.told, self.told_at) = (needs.clone(), cx.now);
            cx.shared.connections.send(
                Peer::Witness(witness),
                cx.group,
                GroupMessage::Needs(needs),
            );
        }
    }
}

/// How fast hosts write to a shard that is at one site.
#[derive(Default)]
pub(super) struct WriteRate(Option<[(Instant, u64); 2]>);

impl WriteRate {
    /// Takes the bytes written so far, and returns the recent bytes a second.
    pub(super) fn note(&mut self, now: Instant, written: u64) -> u64 {
        let [older, newer] = self.0.get_or_insert([(now, written); 2]);
        if now.since(newer.0) >= RATE_SPAN {
            *older = std::mem::replace(newer, (now, written));
        }
        let span = now.since(older.0).max(Duration::from_secs(1));
        (written.saturating_sub(older.1) as f64 / span.as_secs_f64()) as u64
    }
}
