//! Reads the payload of an admitted write.
//!
//! If the client is slow, the write gives its admission up so that other connections can proceed, and
//! asks for it again once the payload is complete.

use std::io;
use std::task::Poll;
use std::time::Duration;

use tokio::time::Instant;

use super::connection::Connection;
use super::receiver::{Gate, Pending};
use super::sightings::RECENT;
use super::slow_buffer::Transfer;
use super::turn::Turn;
use crate::{Backend, ConnectionError, PAYLOAD_MAX};

/// A client is slow if a payload has not arrived after this long.
const PAYLOAD_TIME: Duration = Duration::from_secs(1);

/// It is also slow if fewer than this many bytes have arrived after a quarter of that time, so that
/// a line of slow clients delays the others less.
const PAYLOAD_START: usize = 32 << 10;

/// How long a hurried client has at first. It earns [`PAYLOAD_TIME`] for every [`PAYLOAD_MAX`] that it
/// sends, and may save up the second time. One stall can make every client seem slow, and if those that
/// keep up lost their admissions too, all their payloads would be read at once.
const HURRIED_TIME: Duration = Duration::from_millis(1);
const HURRIED_TIME_MAX: Duration = Duration::from_millis(30);

/// Time spent waiting for a client's payload beyond this does not count towards the request's deadline.
/// All other time does, however slowly a busy server has read.
const PAYLOAD_GRACE: Duration = Duration::from_millis(500);

/// A payload that was not all there when its write was admitted.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    began: Instant,
    /// Without reading ahead, only an admission shows a client's speed. A line of slow clients would
    /// add up, so after one of them the others keep theirs only while their payloads flow.
    is_hurried: bool,
    phase: Phase,
    /// How long the server has waited for the client, and since when it does so now.
    awaited: Duration,
    awaiting_since: Option<Instant>,
}

#[derive(Clone, Copy)]
enum Phase {
    Start {
        until: Instant,
    },
    Rest {
        until: Instant,
    },
    /// So many bytes have been `counted` towards its time.
    Hurried {
        until: Instant,
        counted: usize,
    },
    /// The network may have held up the payload's end, so the client is checked. The write keeps its
    /// admission meanwhile, so it cannot wait long.
    Sighting {
        until: Instant,
        since: Option<Instant>,
    },
    /// The admission has been given up. Each quarter of the payload counts as progress.
    Slow {
        transfer: Transfer,
        counted: usize,
    },
}

impl<V> Connection<V> {
    pub(super) fn way_to_payload(
        &mut self,
        turn: &mut Turn<'_>,
        pending: &mut Pending,
    ) -> io::Result<Gate> {
        let (len, held, began) = (pending.unread(), self.inbox.held(), turn.now);
        if held >= len && self.read_payload(turn, pending)? {
            return Ok(Gate::Open);
        }
        let is_hurried = self.inbox.read_ahead_ran_out() && self.outbox.share.was_held_up(began);
        // One that has been slow while its request waited is hurried too, or their times would add up.
        let free_for = self.inbox.read_ahead_for(began);
        let has_been_slow = free_for >= PAYLOAD_TIME && held < len
            || free_for >= PAYLOAD_TIME / 4 && held < len.min(PAYLOAD_START);
        let phase = match is_hurried || has_been_slow {
            true => Phase::Hurried { until: began + HURRIED_TIME, counted: 0 },
            false => Phase::Start { until: began + PAYLOAD_TIME / 4 },
        };
        let awaited = if has_been_slow { free_for } else { Duration::ZERO };
        Ok(Gate::Payload(Arrival { began, is_hurried, phase, awaited, awaiting_since: None }))
    }

    /// Reads the payload without an admission, for a check that must come before that.
    pub(super) fn way_to_slow_payload(
        &mut self,
        turn: &Turn<'_>,
        backend: &mut impl Backend<Volume = V>,
        pending: &mut Pending,
    ) -> Gate {
        let (began, awaited) = (turn.now, self.inbox.read_ahead_for(turn.now));
        let phase = self.make_way(turn, backend, pending, began);
        Gate::Payload(Arrival { began, is_hurried: false, phase, awaited, awaiting_since: None })
    }

    /// Returns whether it is whole.
    fn read_payload(&mut self, turn: &mut Turn<'_>, pending: &mut Pending) -> io::Result<bool> {
        let len = pending.request.context.header.payload();
        Ok(self.inbox.payload(turn, &mut self.stream, &mut pending.payload, len)?.is_ready())
    }

    pub(super) fn await_payload(
        &mut self,
        turn: &mut Turn<'_>,
        backend: &mut impl Backend<Volume = V>,
        pending: &mut Pending,
        Arrival { began, is_hurried, mut phase, awaited, awaiting_since }: Arrival,
    ) -> Poll<Result<Gate, ConnectionError>> {
        let awaited = awaited + awaiting_since.map_or(Duration::ZERO, |since| turn.now - since);
        let is_whole = self.read_payload(turn, pending)?;
        let (read, taken) = (pending.payload.len(), turn.now - began);
        let len = read + pending.unread();
        let go_on = |pending: &mut Pending, gate| {
            pending.request.context.since += awaited.saturating_sub(PAYLOAD_GRACE);
            Poll::Ready(Ok(gate))
        };
        loop {
            phase = match &mut phase {
                Phase::Start { .. } | Phase::Rest { .. } | Phase::Hurried { .. } if is_whole => {
                    if !self.checks_writers() || taken < RECENT {
                        return go_on(pending, Gate::Open);
                    }
                    Phase::Sighting { until: turn.now + RECENT, since: None }
                }
                Phase::Start { .. } if read >= PAYLOAD_START => {
                    Phase::Rest { until: turn.now + PAYLOAD_TIME * 3 / 4 }
                }
                // Earning forgives a delay, which may be the server's. A few bytes must not do that.
                Phase::Hurried { until, counted } if read >= *counted + PAYLOAD_START => {
                    let earned = PAYLOAD_TIME * (read - *counted) as u32 / PAYLOAD_MAX;
                    let left = (*until - turn.now + earned).min(HURRIED_TIME_MAX);
                    Phase::Hurried { until: turn.now + left, counted: read }
                }
                Phase::Start { until } | Phase::Rest { until } | Phase::Hurried { until, .. } => {
                    // While there is more to read, it is the server that is slow.
                    if turn.is_used_up() || !turn.has_reached(*until) {
                        break;
                    }
                    if !is_hurried {
                        self.outbox.share.note_hold_up(turn.now);
                    }
                    self.make_way(turn, backend, pending, began)
                }
                Phase::Sighting { until, since } => match self.see_writer(turn, since)? {
                    Poll::Ready(true) => return go_on(pending, Gate::Open),
                    Poll::Pending if !turn.has_reached(*until) => break,
                    _ => self.make_way(turn, backend, pending, began),
                },
                Phase::Slow { .. } if is_whole => {
                    return go_on(pending, self.way_to_admission(turn, true));
                }
                Phase::Slow { transfer, counted } => {
                    if read >= *counted + len.div_ceil(4) {
                        transfer.note_progress(turn.now);
                        *counted = read;
                    }
                    self.outbox.share.watch(turn, *transfer)?;
                    break;
                }
            };
        }
        let awaiting_since = (!turn.is_used_up()).then_some(turn.now);
        pending.gate = Gate::Payload(Arrival { began, is_hurried, phase, awaited, awaiting_since });
        Poll::Pending
    }

    fn make_way(
        &mut self,
        turn: &Turn<'_>,
        backend: &mut impl Backend<Volume = V>,
        pending: &mut Pending,
        began: Instant,
    ) -> Phase {
        self.withdraw(backend, pending);
        self.outbox.share.set_payload(pending.request.context.data_bytes);
        let mut transfer = Transfer::new(began);
        transfer.note_progress(turn.now);
        Phase::Slow { transfer, counted: pending.payload.len() }
    }
}
