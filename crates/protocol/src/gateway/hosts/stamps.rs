//! Obtains the [`WriterStamp`] for the writes of a connection that has no seat.
//!
//! A connection may use a stamp once its client is known to have been there after the gateway heard
//! of that stamp. The handshake shows that for the stamp that it is told, since a client writes only
//! after the handshake. A stamp of the connection's own is as good as the one that it replaces. Any
//! other needs a probe of the client. Only a few probes are possible for each reply, so a connection
//! that needs one after another holds the stamp first, each time for longer. A large write that is
//! refused holds it at once, because each refusal wastes all of that write which is on its way.

use std::time::Duration;

use super::calls::{Call, Question};
use super::shared::{Link, Shared};
use crate::gateway::Tag;
use crate::gateway::interface::{CheckId, HostEffect, Proof};
use crate::types::fence::{ConnectionNonce, FenceChange, FencingToken, StampHold, WriterStamp};
use crate::types::outcome::{Failure, Outcome};
use crate::types::time::Instant;

/// The hold that precedes a probe, by the number of probes that have not led to a reply.
const HOLDS: [Option<StampHold>; 5] =
    [None, None, Some(StampHold::Short), Some(StampHold::Medium), Some(StampHold::Long)];

/// How many places further along [`HOLDS`] a refused write of so many bytes begins.
fn head_start(bytes: u64) -> usize {
    match bytes >> 20 {
        0..2 => 0,
        2..4 => 2,
        4..8 => 3,
        8.. => 4,
    }
}

const PAUSE_MIN: Duration = Duration::from_millis(1);

/// Another connection's hold on the stamp, and when this one first met a hold.
#[derive(Clone, Copy)]
struct Wait {
    stamp: WriterStamp,
    hold: StampHold,
    since: Instant,
    /// When the log is asked next. Most holds are released long before they end.
    ask_at: Instant,
}

impl Wait {
    /// Each pause is as long as the wait so far.
    fn new(now: Instant, stamp: WriterStamp, hold: StampHold, since: Instant) -> Wait {
        let ask_at = (now + now.since(since).max(PAUSE_MIN)).min(since + hold.duration());
        Wait { stamp, hold, since, ask_at }
    }

    /// The hold, if it will have been waited out by then.
    fn served(self) -> Option<StampHold> {
        (self.ask_at >= self.since + self.hold.duration()).then_some(self.hold)
    }
}

/// What a connection is doing to get a stamp.
#[derive(Clone, Copy)]
enum Step {
    Idle,
    /// It has asked to give the volume this stamp, perhaps after a wait.
    Starting(WriterStamp, Option<Wait>),
    Waiting(Wait),
    Holding,
    /// The check will make this stamp usable.
    Probing(CheckId, WriterStamp),
}

/// A connection's stamp, and its progress towards a newer one.
pub(super) struct Stamps {
    /// It has the stamp that the connection may use.
    token: FencingToken,
    /// What the log knows the connection's holds by.
    nonce: ConnectionNonce,
    step: Step,
    has_started: bool,
    /// Whether it has asked for a hold since it last released one.
    has_held: bool,
    /// How many probes have succeeded.
    probes: usize,
    /// When a probe last failed.
    absent_at: Option<Instant>,
    /// The writes that the log has refused for their stamp, each with its place in [`HOLDS`].
    refused: Vec<(Tag, usize)>,
}

impl Stamps {
    /// The `token` has the stamp that the shard has named during the handshake.
    pub(super) fn new(shared: &mut Shared, token: FencingToken) -> Stamps {
        Stamps {
            token,
            nonce: ConnectionNonce(shared.rng.next_u64()),
            step: Step::Idle,
            has_started: false,
            has_held: false,
            probes: 0,
            absent_at: None,
            refused: Vec::new(),
        }
    }

    /// Makes the next write wait for a probe.
    pub(super) fn forget(&mut self, shared: &mut Shared) {
        self.token.stamp = WriterStamp(shared.rng.next_u32());
    }

    /// For a host that is asked for each write's data only after this.
    pub(super) fn adopt_newest(&mut self, shared: &mut Shared, link: Link) {
        self.token.stamp = *shared.newest_stamp(link);
    }

    pub(super) fn token(&self) -> FencingToken {
        self.token
    }

    pub(super) fn probes(&self) -> usize {
        self.probes
    }

    pub(super) fn refused_writes(&self) -> usize {
        self.refused.len()
    }

    /// Whether a write that has waited `since` may be sent. If not, this sees to it that the volume
    /// gets a stamp of the connection's own, or that the newest becomes usable. It fails if the client
    /// has not answered a probe since then. The client has had `checks` since its last reply.
    pub(super) fn prepare_write(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        link: Link,
        (since, checks): (Instant, usize),
    ) -> Result<bool, Failure> {
        let newest = *shared.newest_stamp(link);
        match self.step {
            _ if self.has_started && self.token.stamp == newest => return Ok(true),
            Step::Idle if !self.has_started => self.start(shared, link, None),
            Step::Waiting(wait) if now >= wait.ask_at => self.start(shared, link, Some(wait)),
            Step::Idle if self.absent_at >= Some(since) => return Err(Failure::OldStamp(newest)),
            Step::Idle => self.renew(shared, link, checks),
            _ => {}
        }
        Ok(false)
    }

    fn start(&mut self, shared: &mut Shared, link: Link, wait: Option<Wait>) {
        let (token, stamp) = (self.token, WriterStamp(shared.rng.next_u32()));
        let (known, waited) = (Some(token.stamp), wait.map(|it| (it.stamp, it.served())));
        self.step = Step::Starting(stamp, wait);
        shared.ask(
            link,
            Question::Stamp,
            FenceChange::StartWriting { token, known, stamp, waited }.into(),
        );
    }

    /// Begins to make the newest stamp usable, after so many `probes` that have led to no reply.
    fn renew(&mut self, shared: &mut Shared, link: Link, probes: usize) {
        let Some(hold) = HOLDS[probes.min(HOLDS.len() - 1)] else {
            return self.probe(shared, link);
        };
        (self.step, self.has_held) = (Step::Holding, true);
        let change = FenceChange::HoldStamp { token: self.token, connection: self.nonce, hold };
        shared.ask(link, Question::Stamp, change.into());
    }

    fn probe(&mut self, shared: &mut Shared, link: Link) {
        let newest = *shared.newest_stamp(link);
        if self.token.stamp != newest {
            self.step = Step::Probing(shared.ask_for_check(link, Proof::Fresh), newest);
        }
    }

    /// Takes the log's answer to a change of the stamp or a hold. An error is that of the writes
    /// which wait.
    pub(super) fn take_answer(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        link: Link,
        answer: Result<Outcome, Failure>,
    ) -> Result<(), Failure> {
        match (std::mem::replace(&mut self.step, Step::Idle), answer) {
            (Step::Starting(own, _), Ok(_)) => {
                (self.has_started, self.token.stamp) = (true, own);
                *shared.newest_stamp(link) = own;
            }
            (Step::Starting(..), Err(Failure::OldStamp(current))) => {
                self.has_started = true;
                *shared.newest_stamp(link) = current;
            }
            (Step::Starting(_, waited), Err(Failure::StampHeld(stamp, hold)))
                if waited.and_then(Wait::served) < Some(hold) =>
            {
                let wait = Wait::new(now, stamp, hold, waited.map_or(now, |it| it.since));
                self.step = Step::Waiting(wait);
                shared.wake_at(wait.ask_at, link);
            }
            (Step::Holding, Err(Failure::OldStamp(held))) => {
                *shared.newest_stamp(link) = held;
                self.probe(shared, link);
            }
            (_, answer) => return Err(answer.err().unwrap_or(Failure::Unavailable)),
        }
        Ok(())
    }

    /// Returns whether the check was a probe that has succeeded.
    pub(super) fn see(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        check: CheckId,
        is_there: bool,
    ) -> bool {
        let stamp = match self.step {
            Step::Probing(probe, stamp) if probe == check => stamp,
            _ => return false,
        };
        self.step = Step::Idle;
        if is_there {
            (self.token.stamp, self.probes) = (stamp, self.probes + 1);
        } else {
            self.absent_at = Some(now);
            self.take_refused().for_each(|tag| shared.abandon(now, tag));
        }
        is_there
    }

    pub(super) fn take_refused(&mut self) -> impl Iterator<Item = Tag> {
        self.refused.drain(..).map(|(tag, _)| tag)
    }

    /// Has a write that the log has refused because of this `stamp` sent again, if its client still waits.
    pub(super) fn refuse(&mut self, shared: &mut Shared, link: Link, tag: Tag, stamp: WriterStamp) {
        let (bytes, probes_before) = shared.running.size_and_probes(tag);
        *shared.newest_stamp(link) = stamp;
        self.refused.push((tag, self.probes - probes_before + head_start(bytes)));
    }

    /// Takes the next step for the refused writes. A probe ends if it serves neither them nor a write
    /// that `is_being_prepared`, because it would use up a check of the next reply's.
    pub(super) fn advance(
        &mut self,
        shared: &mut Shared,
        link: Link,
        checks: usize,
        is_being_prepared: bool,
    ) {
        match (self.refused.iter().map(|(_, place)| *place).max(), self.step) {
            (Some(_), _) if self.token.stamp == *shared.newest_stamp(link) => {
                let stamp = Some(self.token.stamp);
                self.refused.drain(..).for_each(|(tag, _)| shared.resume(tag, stamp));
            }
            (Some(place), Step::Idle) => {
                // If the stamp changes during this probe, they need another.
                self.refused.iter_mut().for_each(|(_, place)| *place += 1);
                self.renew(shared, link, place.max(checks));
            }
            (None, Step::Probing(check, _)) if !is_being_prepared => {
                self.step = Step::Idle;
                shared.effects.push((link.id, HostEffect::DropCheck(check)));
            }
            _ => {}
        }
    }

    /// Forgets a write that is done. After the last, the connection's hold ends, which spares the next
    /// new writer its wait. Nothing else depends on that, so it is tried only once.
    pub(super) fn note_done(&mut self, shared: &mut Shared, link: Link, tag: Tag, is_last: bool) {
        self.refused.retain(|(it, _)| *it != tag);
        if is_last && std::mem::take(&mut self.has_held) {
            let release = FenceChange::ReleaseStamp { connection: self.nonce }.into();
            shared.call(Call::default(), link.address, release, Default::default());
        }
    }
}
