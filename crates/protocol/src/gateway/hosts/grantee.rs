//! What a connection that has a grant does before its requests may be sent.
//!
//! A process's grant is recorded before its handshake ends, and the moment at which it first uses the
//! volume before that use. Before its first write, a connection asks for the grant's seat. The log
//! decides all the rest, so the gateway remembers no refusal.

use super::backlog::Wait;
use super::calls::Question;
use super::presence::{ASK_AGAIN_AFTER, Patience};
use super::shared::{Link, Shared};
use crate::gateway::interface::{Accepted, HostEffect};
use crate::gateway::router::Command;
use crate::types::fence::{
    Applicant, FenceChange, FencingToken, Grant, Newcomer, ProcessRecord, Profile, QUIET, Reach,
    Role, SeatRequest,
};
use crate::types::outcome::{Failure, Outcome};
use crate::types::position::Index;
use crate::types::time::Instant;

/// How far a connection has got with taking its grant's seat.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Seat {
    Unasked,
    Asking,
    /// A holder is connected, so the seat is asked for again at this time.
    Waiting(Instant),
    Taken,
    /// The volume is shared and the connection names no seat, so it needs stamps.
    Shared,
}

/// How far the driver's record is behind.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Recording {
    Done,
    /// It lacks the grant, and the handshake waits to end so.
    Grant(Accepted),
    /// The shard is being asked what time it is.
    Dating,
    /// It is asked again at this time, because the holder has a backlog.
    Delayed(Instant),
    FirstUse(Index),
}

pub(super) struct Grantee {
    applicant: Applicant,
    /// A host that shows its grant has none.
    record: Option<ProcessRecord>,
    recording: Recording,
    pub(super) seat: Seat,
    patience: Patience,
    /// When the seat was first answered `Held`.
    held_since: Option<Instant>,
    /// The wait for the holder's backlog, and whether one has ended since [`QUIET`] did.
    wait: Wait,
    has_waited: bool,
    /// Whether the log may have made a note of its path.
    pub(super) is_noted: bool,
}

impl Grantee {
    pub(super) fn issued(
        applicant: Applicant,
        record: Option<ProcessRecord>,
        accepted: Accepted,
    ) -> Grantee {
        let recording = Recording::Grant(accepted);
        Grantee {
            recording,
            ..Grantee::returned(
                applicant,
                record,
                record.is_some_and(|it| it.locking_guest().is_some()),
            )
        }
    }

    pub(super) fn returned(
        applicant: Applicant,
        record: Option<ProcessRecord>,
        is_noted: bool,
    ) -> Grantee {
        let (recording, seat) = (Recording::Done, Seat::Unasked);
        let (held_since, wait, has_waited, patience) = Default::default();
        Grantee {
            applicant,
            record,
            recording,
            seat,
            patience,
            held_since,
            wait,
            has_waited,
            is_noted,
        }
    }

    pub(super) fn into_parts(self) -> (Applicant, bool) {
        (self.applicant, self.is_noted)
    }

    pub(super) fn profile(&self) -> Profile {
        self.record.map(|it| it.profile).unwrap_or_default()
    }

    /// Whether it is a guest that has made no claim, and may have been given the disk only to read it.
    pub(super) fn may_only_read(&self) -> bool {
        self.record.is_some_and(|it| it.profile.is_reader || it.role == Role::Guest)
    }

    /// Whether the first use of a grant other than this one is being recorded.
    pub(super) fn is_dating_another_than(&self, grant: Grant) -> bool {
        matches!(self.recording, Recording::FirstUse(_))
            && self.record.is_some_and(|it| it.grant != grant)
    }

    /// The record that the end of the handshake waits for.
    pub(super) fn unrecorded_grant(&self) -> Option<ProcessRecord> {
        self.record.filter(|_| matches!(self.recording, Recording::Grant(_)))
    }

    /// Whatever replaces a host that has shown its grant ends its path or its grant. A process's
    /// connections share their path, but the kernel says at no cost whether one is still there.
    pub(super) fn needs_checks(&self) -> bool {
        self.record.is_some() || self.seat == Seat::Shared
    }

    /// Whether the volume may be used. If not, this sees to it that the first use is recorded.
    pub(super) fn prepare_use(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        link: Link,
        token: FencingToken,
    ) -> bool {
        let is_ready = self.record.is_none_or(|it| it.first_use.is_some());
        let is_due = self.recording == Recording::Done
            || matches!(self.recording, Recording::Delayed(at) if now >= at);
        if !is_ready && is_due {
            let question = match std::mem::replace(&mut self.recording, Recording::Dating) {
                Recording::Done => Command::Date,
                _ => self.wait.question(now, token),
            };
            shared.ask(link, Question::FirstUse, question);
        }
        is_ready
    }

    pub(super) fn take_date(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        link: Link,
        answer: Result<Outcome, Failure>,
    ) -> Result<(), Failure> {
        if let Err(Failure::Held) = answer {
            self.recording = Recording::Delayed(now + ASK_AGAIN_AFTER);
            shared.wake_at(now + ASK_AGAIN_AFTER, link);
            return Ok(());
        }
        (self.recording, self.wait) = (Recording::Done, Wait::default());
        let record = self.record.expect("only a process's first use counts");
        let first_use = shared.paths.first_use(record.grant, super::description(answer?).now);
        self.recording = Recording::FirstUse(first_use);
        let record = ProcessRecord { first_use: Some(first_use), ..record };
        shared.effects.push((link.id, HostEffect::Record(record)));
        Ok(())
    }

    pub(super) fn note_recorded(
        &mut self,
        shared: &mut Shared,
        link: Link,
        result: Result<(), Failure>,
    ) {
        match (std::mem::replace(&mut self.recording, Recording::Done), &mut self.record) {
            (Recording::Grant(accepted), _) => {
                shared.effects.push((link.id, HostEffect::Greet(result.map(|()| accepted))));
            }
            (Recording::FirstUse(at), Some(record)) => record.first_use = result.ok().map(|()| at),
            _ => panic!("the driver answers each request for a record once"),
        }
    }

    /// Asks for the seat, if that is due. The first use must have been recorded.
    pub(super) fn ask_for_seat(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        link: Link,
        token: FencingToken,
        reach: Reach,
    ) {
        if self.seat != Seat::Unasked && !matches!(self.seat, Seat::Waiting(at) if now >= at) {
            return;
        }
        let has_waited = self.held_since.is_some_and(|since| now.since(since) >= QUIET);
        if has_waited && !self.has_waited {
            self.seat = Seat::Asking;
            return shared.ask(link, Question::Seat, self.wait.question(now, token));
        }
        let request = SeatRequest {
            newcomer: self.newcomer(token),
            was_quiet: has_waited,
            waited_since: self.patience.spent_since(now),
            reach: Some(reach),
        };
        (self.seat, self.is_noted) = (Seat::Asking, true);
        shared.ask(link, Question::Seat, shared.command(FenceChange::Occupy { token, request }));
    }

    fn newcomer(&self, token: FencingToken) -> Option<Newcomer> {
        let Applicant { host, seat, .. } = self.applicant.clone();
        if token.is_of_host() {
            return Some(Newcomer { seat: host.clone(), host, locks: true, ..Newcomer::default() });
        }
        let record = self.record.filter(|it| it.role != Role::Claimed)?;
        Some(Newcomer {
            host,
            seat,
            guest: record.profile.guest,
            locks: record.role == Role::Guest,
            first_use: record.first_use.expect("a write is a use"),
            born: record.born.map(|it| it.number),
            is_inherited: record.is_inherited,
            run: record.profile.plug.run,
        })
    }

    /// Takes the log's verdict on the seat. An error is that of the writes which wait.
    pub(super) fn take_verdict(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        link: Link,
        answer: Result<Outcome, Failure>,
    ) -> Result<(), Failure> {
        let held_since = self.held_since.take();
        self.seat = Seat::Unasked;
        self.has_waited = matches!(answer, Ok(Outcome::Described(_)));
        if !matches!(answer, Err(Failure::Held)) {
            self.wait = Wait::default();
        }
        match answer {
            Ok(_) if self.has_waited => self.held_since = held_since,
            Ok(_) => self.seat = Seat::Taken,
            Err(Failure::Shared) => self.seat = Seat::Shared,
            Err(failure @ (Failure::Held | Failure::Occupied(_))) => {
                match failure {
                    Failure::Occupied(at) => self.patience.note_occupied(now, at),
                    _ => self.held_since = held_since.or(Some(now)),
                }
                self.seat = Seat::Waiting(now + ASK_AGAIN_AFTER);
                shared.wake_at(now + ASK_AGAIN_AFTER, link);
            }
            Err(failure) => return Err(failure),
        }
        Ok(())
    }

    /// A refusal has shown that the volume's access has changed. A verdict on its way still counts.
    pub(super) fn revise(&mut self, seat: Seat) {
        if matches!(self.seat, Seat::Taken | Seat::Shared) {
            self.seat = seat;
        }
    }
}
