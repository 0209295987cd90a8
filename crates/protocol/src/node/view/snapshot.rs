//! Taking a snapshot at one instant in all of a group's shards, which have no common order.
//!
//! The sequencer of the first shard leads. Once the others have said that they are ready, it **holds**
//! them and itself: a sequencer that is held numbers no write. When all have said so, each logs the
//! snapshot and goes on. Writes wait for one round trip between the sequencers, and for no disk.
//!
//! Every write that a snapshot lacks was numbered after all the holds had begun. So one that was issued
//! after its acknowledgement is numbered after its own shard's hold, and the snapshot lacks it too.
//!
//! A hold ends by itself, or with the view. That shard then never logs this try's mark, and the manager
//! counts a snapshot only if all have. The manager takes no other part.

use std::time::Duration;

use super::{OpenView, rollback};
use crate::log::Entry;
use crate::mutants::{self, Mutant};
use crate::node::shared::Cx;
use crate::types::ids::{NodeId, Peer};
use crate::types::snapshot::{SnapshotId, SnapshotMark, SnapshotOrder};
use crate::types::time::{Instant, TICK};
use crate::types::version::Version;
use crate::wire::message::{Forward, GroupMessage, SnapshotMessage};

/// A hold lasts at most this long and two round trips, and then until the next tick.
const HOLD: Duration = Duration::from_millis(20);
const HOLD_MAX: Duration = Duration::from_millis(250);

/// The pause after a hold that has run out, and the longest before a shard is asked again.
const PAUSE: Duration = Duration::from_millis(500);

/// A sequencer's part in the snapshot that the layout orders.
#[derive(Default)]
pub(super) struct Taking {
    hold: Option<Hold>,
    lead: Option<Lead>,
    not_before: Instant,
    /// What other members have forwarded during a hold or a [pause](super::pause).
    deferred: Vec<(NodeId, Forward)>,
}

struct Hold {
    mark: SnapshotMark,
    until: Instant,
}

/// One try, at the sequencer that leads it.
struct Lead {
    mark: SnapshotMark,
    others: Vec<NodeId>,
    /// The answer that it waits for, and from whom.
    expected: SnapshotMessage,
    awaited: Vec<NodeId>,
    began: Instant,
}

pub(super) fn send(cx: &mut Cx, to: &[NodeId], mark: SnapshotMark, message: SnapshotMessage) {
    for node in to {
        cx.send(*node, GroupMessage::Snapshot(cx.durable.timeline, mark, message));
    }
}

/// The other sequencers of the shards that take part, if this node is the first and all have one.
fn followers(cx: &Cx) -> Option<Vec<NodeId>> {
    let orders = &cx.durable.layout.snapshots;
    let shards = match (orders.wanted_rollback(), &orders.scope) {
        (Some(rollback), _) => rollback.shards.clone(),
        (None, Some(scope)) => scope.shards.iter().copied().collect(),
        (None, None) => cx.durable.layout.volumes.iter().map(|volume| volume.shard).collect(),
    };
    let mut sequencers = shards.into_iter().map(|shard| cx.membership()?.sequencer(shard));
    (sequencers.next()?? == cx.shared.id).then(|| sequencers.collect())?
}

impl OpenView {
    /// Whether no write may be numbered now.
    pub(super) fn is_held(&self) -> bool {
        self.has_hold() || self.pauses.hold_writes()
    }

    pub(super) fn has_hold(&self) -> bool {
        self.taking.as_ref().is_some_and(|it| it.hold.is_some())
            && !mutants::active(Mutant::TakeWithoutHold)
    }

    /// Keeps a forwarded entry until the hold has ended. Returns how many there are.
    pub(super) fn defer(&mut self, from: NodeId, forward: Forward) -> usize {
        let deferred = &mut self.taking().deferred;
        deferred.push((from, forward));
        deferred.len()
    }

    fn taking(&mut self) -> &mut Taking {
        self.taking.get_or_insert_default()
    }

    /// The layout's volumes must be in the log first.
    fn may_take(&self, cx: &Cx, order: SnapshotOrder) -> bool {
        let (log, scope) = (&cx.durable.log, &cx.durable.layout.snapshots.scope);
        self.sequencer == cx.shared.id
            && self.established
            && self.follows_layout
            && cx.durable.layout.snapshots.take == Some(order)
            && !log.has_snapshot(order)
            && log.has_place_for_snapshot()
            && scope.as_ref().is_none_or(|it| it.timeline == cx.durable.timeline)
            && !log.is_rolling_back()
            && cx
                .durable
                .layout
                .snapshots
                .wanted_rollback()
                .is_none_or(|it| it.admits(self.date()) && rollback::may_prepare(cx, it))
    }

    /// Begins a try if that is this member's task, or asks again those that have not been ready.
    pub(in crate::node) fn lead_snapshot(&mut self, cx: &mut Cx) {
        let Some(order) = cx.durable.layout.snapshots.take else { return };
        let taking = self.taking();
        if taking.hold.is_some() || !cx.has_passed(taking.not_before) || !self.may_take(cx, order) {
            return;
        }
        let taking = self.taking();
        let Some(others) = followers(cx) else {
            taking.not_before = cx.now + PAUSE;
            return;
        };
        taking.lead.take_if(|it| it.mark.order != order || it.others != others);
        let lead = taking.lead.get_or_insert_with(|| {
            let is_reused = mutants::active(Mutant::IdFromOrder);
            let id = SnapshotId(if is_reused { order.0 } else { cx.shared.rng.next_u64() });
            let (mark, awaited) = (SnapshotMark { order, id }, others.clone());
            Lead { mark, others, expected: SnapshotMessage::Ready, awaited, began: cx.now }
        });
        if !lead.awaited.is_empty() {
            send(cx, &lead.awaited, lead.mark, SnapshotMessage::Ask);
            taking.not_before = cx.now + (cx.now.since(lead.began) / 4).clamp(TICK, PAUSE);
            cx.wake_at(taking.not_before);
        }
        self.advance_lead(cx);
    }

    /// Takes the try's next step, once all have answered the last.
    fn advance_lead(&mut self, cx: &mut Cx) {
        let Some(lead) = self.taking().lead.take_if(|it| it.awaited.is_empty()) else { return };
        let Lead { mark, ref others, expected, .. } = lead;
        if expected == SnapshotMessage::Ready {
            let trips =
                others.iter().filter_map(|it| cx.shared.connections.round_trip(Peer::Node(*it)));
            let span = HOLD + 2 * trips.max().unwrap_or_default();
            if !self.begin_hold(cx, mark, span) {
                return;
            }
            send(cx, others, mark, SnapshotMessage::Hold(span));
            let awaited = others.clone();
            self.taking().lead = Some(Lead { expected: SnapshotMessage::Held, awaited, ..lead });
            self.advance_lead(cx);
        } else {
            send(cx, others, mark, SnapshotMessage::Take);
            self.take_snapshot(cx, mark);
        }
    }

    pub(in crate::node) fn handle_snapshot_message(
        &mut self,
        cx: &mut Cx,
        from: NodeId,
        mark: SnapshotMark,
        message: SnapshotMessage,
    ) {
        let answer = match message {
            SnapshotMessage::Ask => self.may_take(cx, mark.order).then_some(SnapshotMessage::Ready),
            SnapshotMessage::Hold(span) => {
                self.begin_hold(cx, mark, span).then_some(SnapshotMessage::Held)
            }
            SnapshotMessage::Take => return self.take_snapshot(cx, mark),
            SnapshotMessage::Poll => return self.handle_poll(cx, from, mark),
            SnapshotMessage::Vote(is_yes) => return self.handle_vote(cx, from, mark, is_yes),
            SnapshotMessage::Ready | SnapshotMessage::Held => {
                let lead = self.taking().lead.as_mut();
                if let Some(lead) = lead.filter(|it| (it.mark, it.expected) == (mark, message)) {
                    lead.awaited.retain(|node| *node != from);
                }
                return self.advance_lead(cx);
            }
        };
        answer.into_iter().for_each(|answer| send(cx, &[from], mark, answer));
    }

    /// Returns whether it has.
    fn begin_hold(&mut self, cx: &mut Cx, mark: SnapshotMark, span: Duration) -> bool {
        let begins = self.may_take(cx, mark.order) && self.taking().hold.is_none();
        if begins {
            let until = cx.now + span.min(HOLD_MAX);
            self.taking().hold = Some(Hold { mark, until });
            cx.wake_at(until);
        }
        begins
    }

    fn take_snapshot(&mut self, cx: &mut Cx, mark: SnapshotMark) {
        let is_held = self.taking().hold.as_ref().is_some_and(|hold| hold.mark == mark);
        if is_held || mutants::active(Mutant::TakeAfterHold) {
            // An order that has been withdrawn meanwhile would not be deleted again.
            if cx.durable.layout.snapshots.take == Some(mark.order) {
                let orders = &cx.durable.layout.snapshots;
                let scope =
                    orders.scope.as_ref().filter(|_| cx.durable.log.version() >= Version::TAGGED);
                let entry = match (orders.wanted_rollback(), scope) {
                    (Some(order), _) => rollback::preparation(cx, order, mark),
                    (None, Some(scope)) => Entry::GroupSnapshot(mark, scope.shards.clone()),
                    (None, None) => Entry::Snapshot(mark),
                };
                self.append(cx, entry);
            }
            self.end_hold(cx);
        }
    }

    pub(in crate::node) fn end_overdue_hold(&mut self, cx: &mut Cx) {
        let Some(taking) = &mut self.taking else { return };
        if taking.hold.take_if(|hold| cx.has_passed(hold.until)).is_some() {
            (taking.lead, taking.not_before) = (None, cx.now + PAUSE);
        }
        self.resume(cx);
        if cx.durable.layout.snapshots.take.is_none() {
            self.taking.take_if(|it| it.hold.is_none() && it.deferred.is_empty());
        }
    }

    fn end_hold(&mut self, cx: &mut Cx) {
        self.taking().hold = None;
        self.resume(cx);
    }

    /// Takes up what has been deferred, unless the shard is still held.
    pub(super) fn resume(&mut self, cx: &mut Cx) {
        let is_held = self.is_held();
        let Some(taking) = self.taking.as_mut().filter(|_| !is_held) else { return };
        for (from, forward) in std::mem::take(&mut taking.deferred) {
            self.handle_forward(cx, from, forward);
        }
    }
}
