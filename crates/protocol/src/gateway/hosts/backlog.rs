//! Keeps a wait for admission from changing who wins a seat.
//!
//! The log judges a holder by the writes that reach it. A limit or a queue holds writes back, so a busy
//! holder could look idle, and a frozen one busy. So the holder's gateway reports a [`Backlog`] to the log.
//! A newcomer [waits](Wait) for that before its first use and before it takes the seat. The holder's
//! gateway then answers what is queued, as a [`Loan`] from the limit. A frozen host falls silent. One that sends
//! more is at work, which counts as a write: a limit can put off its next write for any time.

use std::time::Duration;

use super::calls::{Call, Question};
use super::shared::{Link, Shared};
use crate::gateway::router::Command;
use crate::types::fence::{BacklogStep, ConnectionNonce, FenceChange, FencingToken, QUIET};
use crate::types::outcome::Failure;
use crate::types::time::Instant;

/// The interval between reports. Without a limit, a request must also have waited this long.
const REPORT_AFTER: Duration = Duration::from_millis(300);
const _: () = assert!(3 * REPORT_AFTER.as_millis() < QUIET.as_millis());

/// The interval for a writer that holds no seat. That changes only with the volume's access.
const UNSEATED_REPORT_AFTER: Duration = Duration::from_secs(10);

/// A connection has nothing left in its socket if it announces nothing for this long.
const EMPTY_AFTER: Duration = Duration::from_millis(100);

/// The longest that a newcomer waits. Two such waits and [`QUIET`] fit into a request's deadline.
pub(super) const WAIT_MAX: Duration = Duration::from_secs(3);

/// A writer's side.
#[derive(Default)]
pub(super) struct Backlog {
    /// It is set while the log may know of the backlog.
    reported: Option<ConnectionNonce>,
    is_asking: bool,
    next_report: Instant,
    alarm: Instant,
    hurry: Option<Hurry>,
    pub(super) loan: Loan,
}

/// A newcomer waits for the requests that had arrived when this `began`.
struct Hurry {
    began: Instant,
    /// When the last request ended, if there has been none since.
    idle_since: Option<Instant>,
}

/// The requests that have passed a limit. Each later request also pays for one of them, so that the
/// limit's other users never wait for the whole debt.
#[derive(Default)]
pub(super) struct Loan {
    requests: u64,
    bytes: u64,
    /// Whether the announced request waits for an instalment.
    is_paying: bool,
}

impl Loan {
    pub(super) fn add(&mut self, bytes: u64) {
        (self.requests, self.bytes) = (self.requests + 1, self.bytes + bytes);
    }

    /// The bytes of a request that is now to be charged.
    pub(super) fn take_instalment(&mut self) -> Option<u64> {
        let bytes = self.bytes.checked_div(self.requests).filter(|_| !self.is_paying)?;
        *self = Loan { requests: self.requests - 1, bytes: self.bytes - bytes, is_paying: true };
        Some(bytes)
    }

    pub(super) fn note_admission(&mut self) {
        self.is_paying = false;
    }
}

/// What a connection has under way.
#[derive(Clone, Copy)]
pub(super) struct Work {
    /// Since when its announced request has waited.
    pub(super) next_since: Option<Instant>,
    /// Whether admission holds that request back, and a newcomer must know.
    pub(super) is_held_back: bool,
    pub(super) is_running: bool,
}

fn step(token: FencingToken, step: BacklogStep) -> Command {
    FenceChange::Backlog { token, step }.into()
}

impl Backlog {
    /// Whether a newcomer waits for a request that has been here `since` that time.
    pub(super) fn hurries(&self, since: Instant) -> bool {
        self.hurry.as_ref().is_some_and(|it| since <= it.began)
    }

    pub(super) fn take_answer(&mut self, now: Instant, failure: Option<Failure>) {
        (self.is_asking, self.next_report) = (false, now + REPORT_AFTER);
        match failure {
            Some(Failure::Held) => {
                self.hurry = Some(Hurry { began: now, idle_since: None });
            }
            Some(Failure::Shared | Failure::Fenced(_)) => {
                (self.reported, self.next_report) = (None, now + UNSEATED_REPORT_AFTER);
            }
            _ => {}
        }
    }

    pub(super) fn advance(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        (link, token): (Link, FencingToken),
        Work { next_since, is_held_back, is_running }: Work,
    ) {
        if self.is_asking {
            return;
        }
        let held_since = next_since.filter(|_| is_held_back && self.hurry.is_none());
        let is_at_work = self.hurry.as_ref().is_some_and(|it| next_since > Some(it.began));
        let due = match (&mut self.hurry, held_since) {
            (Some(_), _) if is_at_work => Some(now),
            (Some(hurry), _) => {
                let is_idle = !is_running && next_since.is_none();
                hurry.idle_since = is_idle.then(|| hurry.idle_since.unwrap_or(now));
                hurry.idle_since.map(|it| it + EMPTY_AFTER)
            }
            // Many short waits put a write off as much as one long wait.
            (None, Some(_)) if shared.admission.is_limited(link.address.volume) => {
                Some(self.next_report)
            }
            (None, Some(since)) => Some(self.next_report.max(since + REPORT_AFTER)),
            // The next request of a backlog may just have yet to be announced.
            (None, None) => self.reported.map(|_| self.next_report + REPORT_AFTER),
        };
        let Some(due) = due else { return };
        if now < due {
            if self.alarm <= now || due < self.alarm {
                self.alarm = due;
                shared.wake_at(due, link);
            }
        } else if held_since.is_some() {
            let nonce = self.reported.get_or_insert_with(|| ConnectionNonce(shared.rng.next_u64()));
            shared.ask(link, Question::Backlog, step(token, BacklogStep::Report(*nonce)));
            self.is_asking = true;
        } else {
            let last = if is_at_work { BacklogStep::AtWork } else { BacklogStep::Clear };
            self.end(shared, (link, token), last);
            (self.hurry, self.next_report) = (None, now + REPORT_AFTER);
        }
    }

    pub(super) fn end(
        &mut self,
        shared: &mut Shared,
        (link, token): (Link, FencingToken),
        last: fn(ConnectionNonce) -> BacklogStep,
    ) {
        if let Some(nonce) = self.reported.take() {
            shared.call(Call::default(), link.address, step(token, last(nonce)), Duration::ZERO);
        }
    }
}

/// A newcomer's side: one wait for the backlogs of its seat.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Wait {
    began: Option<Instant>,
}

impl Wait {
    /// What to ask the shard, for as long as it answers `Held`.
    pub(super) fn question(&mut self, now: Instant, token: FencingToken) -> Command {
        let is_first = self.began.is_none();
        let next = match now.since(*self.began.get_or_insert(now)) < WAIT_MAX {
            true => BacklogStep::Await { is_first },
            false => BacklogStep::GiveUp,
        };
        step(token, next)
    }
}
