//! What a registered host's path has beside its token: the marks for its writes (`log/fence/marks.rs`), and
//! what the log must know of their answers.
//!
//! Its host sends a write again if it is told to. So only on a shared volume does the gateway ask whether it still waits.

use std::time::Duration;

use super::aborts::Doubts;
use super::calls::{Call, Question};
use super::musters;
use super::repeats::Answers;
use super::shared::{Link, Shared};
use crate::gateway::Tag;
use crate::gateway::interface::{CheckId, Demand, FormerPaths, HostEffect, HostRequest, Proof};
use crate::gateway::router::Command;
use crate::mutants::{self, Mutant};
use crate::types::fence::{
    AnswersStep, Authority, FenceChange, FencingToken, HostAttachment, MusterAnswer,
};
use crate::types::outcome::{Failure, Outcome};
use crate::types::position::Index;
use crate::types::time::Instant;
use crate::types::validate::{PART_MAX, SPAN_MAX};
use crate::types::version::Version;

/// A write that has been held up is sent at once if its host has used the path within this time.
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// A host sends keep-alives twice in its time. With a longer one, a write that waited for the next would time out.
const KEEP_ALIVE_MAX: Duration = Duration::from_secs(10);

/// While the log asks about a path, it is told so often that the path is open.
const WORD_PERIOD: Duration = Duration::from_millis(250);

/// For how many paths of one socket the gateway answers.
const PATHS_MAX: usize = 8;

/// With a longer time, its keep-alives may miss the usual muster.
const PROMPT_KEEP_ALIVE_MAX: Duration = Duration::from_secs(2);

pub(super) struct HostPath {
    pub(super) attached: HostAttachment,
    pub(super) host_id: [u8; 16],
    /// Whether it was opened under version 20, so that the log has not heard which machine it is from.
    pub(super) is_nameless: bool,
    /// Whether a keep-alive comes soon enough for a write to wait for it.
    pub(super) answers_checks: bool,
    /// The newest committed index that an answer on this path has named. So it is of the path's own era.
    heard: Index,
    /// Whether the next write must first ask for a newer one, and whether that is being done.
    is_stale: bool,
    is_asking: bool,
    doubts: Doubts,
    pub(super) last_used: Instant,
    /// The check that is to answer a roll call.
    roll_call: Option<CheckId>,
    /// The check that is to answer a muster, with the entry of that.
    muster: Option<(CheckId, Index)>,
    is_slow: bool,
    answers: Answers,
    pub(super) former: FormerPaths,
    /// The check that is to answer an inquiry, with the entry of that.
    inquiry: Option<(CheckId, Index)>,
    /// When the log is next told that the path is open, if it asks. That is never if the host sends no keep-alives.
    next_word: Option<Instant>,
}

/// Nothing waits for the log's answer, since each of these steps is taken again if it is still needed.
fn tell(shared: &mut Shared, (link, token): (Link, FencingToken), step: AnswersStep) {
    let change = FenceChange::Answers { token, step };
    shared.call(Call::default(), link.address, change.into(), Duration::ZERO);
}

impl HostPath {
    pub(super) fn new(
        attached: HostAttachment,
        host_id: [u8; 16],
        keep_alive: Duration,
        opened: Index,
    ) -> HostPath {
        let (is_stale, is_asking, last_used, roll_call, answers, inquiry) = Default::default();
        HostPath {
            attached,
            host_id,
            is_nameless: false,
            answers_checks: !keep_alive.is_zero() && keep_alive <= KEEP_ALIVE_MAX,
            heard: opened,
            is_stale,
            is_asking,
            doubts: Doubts::default(),
            last_used,
            roll_call,
            muster: None,
            is_slow: keep_alive.is_zero() || keep_alive > PROMPT_KEEP_ALIVE_MAX,
            answers,
            former: FormerPaths::default(),
            inquiry,
            next_word: (!keep_alive.is_zero()).then(Instant::default),
        }
    }

    /// Until a new path has named its machine, the log would take any other for the host.
    pub(super) fn is_outdated(&self, in_force: Version) -> bool {
        self.is_nameless && in_force >= Version::FACTS
    }

    pub(super) fn hear(&mut self, committed: Index) {
        self.heard = self.heard.max(committed);
    }

    /// The host may have been preempted with an abort, and an old mark would then cost it an error.
    pub(super) fn doubt_mark(&mut self, now: Instant) {
        // The commands that wait for a newer mark have arrived since the last doubt.
        if !self.is_asking {
            self.doubts.raise(now, self.heard);
        }
        self.is_stale = true;
    }

    /// The log says that the entry `at` has aborted the host's commands. Each copy says so, and only the first counts.
    pub(super) fn note_abort(&mut self, now: Instant, at: Index) {
        if self.heard < at {
            self.doubts.raise(now, self.heard);
            self.hear(at);
        }
    }

    /// The commands that have waited for this path to open have missed what has put the last one's mark in doubt since.
    pub(super) fn follow(&mut self, shared: &Shared, token: FencingToken, former: FormerPaths) {
        if let Some((_, mark)) = former.1.filter(|it| it.0 == token.era) {
            self.doubts.inherit(shared.last_doubt, mark);
        }
        self.former = former;
    }

    pub(super) fn note_conflict(&mut self, now: Instant, tag: Tag) {
        self.doubts.note_refused(tag);
        self.doubt_mark(now);
    }

    /// Returns whether it is a write that a reservation keeps out.
    pub(super) fn announce(&mut self, Demand { writes, is_exempt, since, .. }: Demand) -> bool {
        self.last_used = self.last_used.max(since);
        // A host does not repeat a change of reservations that is bounced.
        self.is_stale |= writes && is_exempt;
        self.doubts.announce(since) && writes && !is_exempt
    }

    /// Whether a write may be given its mark. If not, this sees to it that there is a newer one, and that
    /// the log hears which earlier writes this may repeat.
    pub(super) fn prepare_mark(&mut self, shared: &mut Shared, own: (Link, FencingToken)) -> bool {
        self.report_failures(shared, own);
        if !self.is_asking && std::mem::take(&mut self.is_stale) {
            self.is_asking = true;
            shared.ask(own.0, Question::Mark, Command::Describe);
        }
        !self.is_asking
    }

    fn report_failures(&mut self, shared: &mut Shared, (link, token): (Link, FencingToken)) {
        if !self.is_asking
            && let Some(step) = self.answers.begin_report()
        {
            self.is_asking = true;
            shared.ask(link, Question::Mark, FenceChange::Answers { token, step }.into());
        }
    }

    pub(super) fn take_answer(
        &mut self,
        shared: &mut Shared,
        (link, token): (Link, FencingToken),
        answer: Result<Outcome, Failure>,
        has_lapsed: bool,
    ) -> Result<(), Failure> {
        (self.is_asking, self.is_stale) = (false, self.is_stale || answer.is_err());
        self.answers.end_report(answer.is_ok());
        let description = super::description(answer?);
        self.report_failures(shared, (link, token));
        if has_lapsed {
            self.doubts.raise(shared.last_doubt, self.heard);
        }
        if description.era == token.era {
            self.hear(description.now);
        }
        Ok(())
    }

    pub(super) fn marked(&self, token: FencingToken, arrived: Instant) -> FencingToken {
        let heard = self.doubts.mark_of(arrived).unwrap_or(self.heard);
        let mark = Index(heard.0 + 8 * u64::from(mutants::active(Mutant::MarkUncommitted)));
        FencingToken { authority: Authority::Host { path: token.path(), mark }, ..token }
    }

    /// A payload that is asked for now shows that the host has read the answers to the writes below this serial.
    pub(super) fn answered(&self) -> u64 {
        self.answers.answered()
    }

    /// The token for a request that was `marked` when the host had `read` so many answers.
    pub(super) fn begin_write(
        &mut self,
        in_force: Version,
        (tag, arrived): (Tag, Instant),
        request: &HostRequest,
        (marked, read): (FencingToken, u64),
    ) -> FencingToken {
        let HostRequest::Write(piece) = request else { return marked };
        assert!(piece.payload() <= PART_MAX && piece.content.len() <= SPAN_MAX, "it would be cut");
        self.doubts.note_sent(arrived, tag);
        if in_force < Version::FACTS {
            return marked;
        }
        let (path, mark) = marked.authority.path_and_mark().expect("it has been marked");
        let serial = self.answers.begin(tag);
        let unread = u32::try_from(serial - read).unwrap_or(u32::MAX);
        let unread = if mutants::active(Mutant::ForgetUnread) { 0 } else { unread };
        FencingToken { authority: Authority::HostWrite { path, mark, serial, unread }, ..marked }
    }

    pub(super) fn end_write(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        own: (Link, FencingToken),
        (tag, failure): (Tag, Option<Failure>),
    ) {
        self.answers.end(tag, failure);
        let step = match failure {
            _ if shared.in_force < Version::FACTS => None,
            None => self.answers.note_landed(now, self.heard),
            Some(Failure::Unsettled(asked)) => {
                let is_over = shared.silences.note_bounce(now, (own.0.address.volume, asked));
                is_over.then_some(AnswersStep::GiveUp { asked })
            }
            Some(_) => None,
        };
        step.into_iter().for_each(|step| tell(shared, own, step));
        self.report_failures(shared, own);
    }

    /// Its writes that are still running are answered with failures, whether or not they land.
    pub(super) fn close(self, shared: &mut Shared, (link, token): (Link, FencingToken)) {
        let (running, reports) = self.answers.close();
        running.into_iter().for_each(|tag| shared.running.withhold_success(tag));
        for step in reports {
            shared.say_last_word(link.address, FenceChange::Answers { token, step });
        }
    }

    /// This path and those that it has followed, but for those that have written nothing.
    pub(super) fn paths(&self, token: FencingToken) -> FormerPaths {
        let own = self.answers.has_begun().then_some((token, self.answered()));
        let paths = own.into_iter().chain(self.former.0.iter().copied()).take(PATHS_MAX);
        FormerPaths(paths.collect(), Some((token.era, self.heard)))
    }

    /// A host sends no write again by another path while it still has this one, unless it has been told to.
    pub(super) fn inquire(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        own: (Link, FencingToken),
        since: Index,
    ) {
        if let Some(next) = self.next_word.as_mut().filter(|it| **it <= now) {
            *next = now + WORD_PERIOD;
            for (token, answered) in self.paths(own.1).0 {
                // A former path answers no further write.
                let below = if token.path() == own.1.path() { u64::MAX } else { answered };
                tell(shared, (own.0, token), AnswersStep::Open { below });
            }
        }
        if mutants::active(Mutant::AssumePathHeld) {
            tell(shared, own, AnswersStep::Held { since, answered: self.answered() });
        }
        self.inquiry.get_or_insert_with(|| (shared.ask_for_check(own.0, Proof::Echo), since));
    }

    pub(super) fn end_inquiry(
        &mut self,
        shared: &mut Shared,
        own: (Link, FencingToken),
        check: CheckId,
        is_there: bool,
    ) {
        if let Some((_, since)) = self.inquiry.take_if(|it| it.0 == check).filter(|_| is_there) {
            for (token, answered) in self.paths(own.1).0 {
                tell(shared, (own.0, token), AnswersStep::Held { since, answered });
            }
        }
    }

    pub(super) fn is_in_use(&self, now: Instant) -> bool {
        now.since(self.last_used) <= SILENCE_MAX
    }

    /// Only what the host sends from now on shows that it has kept this path.
    pub(super) fn begin_roll_call(&mut self, now: Instant, shared: &mut Shared, link: Link) {
        self.doubt_mark(now);
        let earlier = self.roll_call.take();
        shared.effects.extend(earlier.map(|it| (link.id, HostEffect::DropCheck(it))));
        self.roll_call = Some(shared.ask_for_check(link, Proof::Fresh));
    }

    /// Says that the path is open, and asks for the proof that its host still has it.
    pub(super) fn begin_muster(
        &mut self,
        shared: &mut Shared,
        (link, token): (Link, FencingToken),
        loss: Index,
    ) {
        let open = MusterAnswer::PathOpen { token, is_slow: self.is_slow };
        musters::answer(shared, link.address, loss, open);
        let earlier = self.muster.take();
        shared.effects.extend(earlier.map(|it| (link.id, HostEffect::DropCheck(it.0))));
        self.muster = Some((shared.ask_for_check(link, Proof::Fresh), loss));
    }

    pub(super) fn end_muster(
        &mut self,
        shared: &mut Shared,
        (link, token): (Link, FencingToken),
        check: CheckId,
        is_there: bool,
    ) {
        if let Some((_, loss)) = self.muster.take_if(|it| it.0 == check).filter(|_| is_there) {
            musters::answer(shared, link.address, loss, MusterAnswer::PathUsed { token });
        }
    }

    pub(super) fn ends_roll_call(&mut self, check: CheckId) -> bool {
        self.roll_call.take_if(|it| *it == check).is_some()
    }
}
