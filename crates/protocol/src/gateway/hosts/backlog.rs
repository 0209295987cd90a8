//! Keeps a wait for admission from changing who wins a seat.
//!
//! The log judges a holder by the writes that reach it. A limit or a queue holds writes back, so a busy
//! holder could look idle, and a frozen one busy. So the holder's gateway reports a [`Backlog`] to the log.
//! A newcomer [waits](Wait) for that before its first use and before it takes the seat, and the
//! holder's gateway then lets it pass. The log thus sees what it would have seen with no limit.

use std::time::Duration;

use super::calls::{Call, Question};
use super::shared::{Link, Shared};
use crate::gateway::router::Command;
use crate::types::fence::{BacklogStep, ConnectionNonce, FenceChange, FencingToken, QUIET};
use crate::types::outcome::Failure;
use crate::types::time::Instant;
use crate::types::version::Version;

/// A request that has waited this long is reported, and again at this interval.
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
}

/// A newcomer waits for the requests that had arrived when this `began`. If none is a write, it also
/// waits for those that follow within [`QUIET`], up to the first write.
struct Hurry {
    began: Instant,
    /// When the last request or write ended, if there has been none since.
    idle_since: Option<Instant>,
    has_begun_a_write: bool,
    has_ended_a_write: bool,
}

/// What a connection has under way.
#[derive(Clone, Copy)]
pub(super) struct Work {
    /// Since when its announced request has waited.
    pub(super) next_since: Option<Instant>,
    /// Whether admission holds that request back, and a newcomer must know.
    pub(super) is_held_back: bool,
    pub(super) has_writes: bool,
}

fn step(token: FencingToken, step: BacklogStep) -> Command {
    FenceChange::Backlog { token, step }.into()
}

impl Backlog {
    /// Whether a newcomer waits for a request that has been here `since` that time.
    pub(super) fn hurries(&self, since: Instant) -> bool {
        self.hurry.as_ref().is_some_and(|it| {
            since <= it.began || !it.has_begun_a_write && since <= it.began + QUIET
        })
    }

    pub(super) fn note_write_done(&mut self) {
        self.hurry.iter_mut().for_each(|it| it.has_ended_a_write = true);
    }

    pub(super) fn take_answer(&mut self, now: Instant, failure: Option<Failure>) {
        (self.is_asking, self.next_report) = (false, now + REPORT_AFTER);
        match failure {
            Some(Failure::Held) => {
                self.hurry = Some(Hurry {
                    began: now,
                    idle_since: None,
                    has_begun_a_write: false,
                    has_ended_a_write: false,
                });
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
        Work { next_since, is_held_back, has_writes }: Work,
    ) {
        if self.is_asking || shared.in_force < Version::SAFEGUARDS {
            return;
        }
        let held_since = next_since.filter(|_| is_held_back && self.hurry.is_none());
        let due = match (&mut self.hurry, held_since) {
            (Some(hurry), _) => {
                let is_idle = !has_writes && next_since.is_none();
                hurry.idle_since = is_idle.then(|| hurry.idle_since.unwrap_or(now));
                // A host that has sent more is at work, and one write shows the log that.
                let is_at_work = next_since > Some(hurry.began);
                hurry.has_begun_a_write |= has_writes;
                let only_reads = !has_writes && next_since > Some(hurry.began + QUIET);
                let has_shown_it = is_at_work && hurry.has_ended_a_write || only_reads;
                has_shown_it.then_some(now).or(hurry.idle_since.map(|it| it + EMPTY_AFTER))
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
            self.clear(shared, link, token);
            (self.hurry, self.next_report) = (None, now + REPORT_AFTER);
        }
    }

    pub(super) fn clear(&mut self, shared: &mut Shared, link: Link, token: FencingToken) {
        if let Some(nonce) = self.reported.take() {
            let clear = step(token, BacklogStep::Clear(nonce));
            shared.call(Call::default(), link.address, clear, Duration::ZERO);
        }
    }
}

/// A newcomer's side: one wait for the backlogs of its seat.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Wait {
    began: Option<Instant>,
}

impl Wait {
    /// What to ask the shard, for as long as it answers `Held`. There is none before version 19.
    pub(super) fn question(
        &mut self,
        now: Instant,
        shared: &Shared,
        token: FencingToken,
    ) -> Option<Command> {
        let is_first = self.began.is_none();
        let next = match now.since(*self.began.get_or_insert(now)) < WAIT_MAX {
            true => BacklogStep::Await { is_first },
            false => BacklogStep::GiveUp,
        };
        (shared.in_force >= Version::SAFEGUARDS).then(|| step(token, next))
    }
}
