//! One host's connection, from the end of its handshake until it has gone.

use std::time::Duration;

use super::Need;
use super::backlog::{Backlog, Work};
use super::calls::{Call, Question};
use super::checks::Checks;
use super::grantee::{Grantee, Seat};
use super::presence::Service;
use super::registered::HostPath;
use super::repeats::{PathId, Replies, path_of};
use super::shared::{Link, Shared};
use super::stamps::Stamps;
use crate::gateway::Tag;
use crate::gateway::admission::Permit;
use crate::gateway::interface::{Accepted, CheckId, Demand, HostEffect, HostRequest};
use crate::gateway::router::{Command, Cover, RouterInput};
use crate::mutants::{self, Mutant};
use crate::types::fence::{
    Applicant, Authority, BacklogStep, FenceChange, Fenced, FencingToken, Grant, GrantId, Reach,
    SeatId,
};
use crate::types::outcome::{Failure, Outcome};
use crate::types::position::Index;
use crate::types::time::Instant;

/// A first write that takes longer to get its date may have waited for another connection's queue.
const PROMPT_DATE: Duration = Duration::from_millis(300);

/// How far an announced request has got.
enum Stage {
    /// It waits for a token, a record of the first use, a seat or a stamp.
    Preparing,
    Queued,
    /// A write's stamp has become old in the queue. Renewing it saves sending data in vain.
    Renewing(Permit),
    Admitted(Permit),
}

/// The request that has been announced, and not yet sent.
struct Next {
    demand: Demand,
    stage: Stage,
    /// Why it will fail. It is admitted all the same, because its payload must be read.
    failure: Option<Failure>,
    /// Whether a probe has just succeeded. The write then goes on, even if there is a newer stamp.
    was_probed: bool,
}

impl Next {
    fn is_being_prepared(&self) -> bool {
        matches!(self.stage, Stage::Preparing | Stage::Renewing(_))
    }
}

pub(super) struct Connection {
    pub(super) link: Link,
    /// The claimed grant that its host has shown.
    pub(super) shown: Option<Grant>,
    pub(super) barred: Option<Failure>,
    /// Whether the shard has given it a token, or why it never will.
    standing: Result<bool, Failure>,
    /// Whether it has left its path ahead of a stop.
    pub(super) has_left: bool,
    /// It has the token, although a connection that has a seat needs no stamp.
    stamps: Stamps,
    /// An anonymous connection has none.
    grantee: Option<Grantee>,
    /// Only a registered host's connection has it.
    pub(super) host: Option<Box<HostPath>>,
    /// The writes that the log has refused for lack of a seat.
    unseated: Vec<Tag>,
    next: Option<Next>,
    /// The admitted requests whose payloads the driver has asked for. Their permits bound their number. Each has the
    /// token of that moment, and how many of a registered host's writes had been answered.
    fetching: Vec<(Tag, Next, (FencingToken, u64))>,
    /// When the request that was announced last had arrived, and when one was last admitted.
    last_arrived: Instant,
    last_admitted: Instant,
    /// When the log last took one of its writes.
    last_landed: Instant,
    has_written: bool,
    /// How many of its requests the router has, and how many of those are writes.
    requests: usize,
    writes: usize,
    /// Its path, once it has asked for a place in that one's window.
    window: Option<PathId>,
    pub(super) replies: Replies,
    checks: Checks,
    backlog: Backlog,
    service: Service,
}

impl Connection {
    /// It sends no request until it is [bound](Connection::bind).
    pub(super) fn new(shared: &mut Shared, link: Link, shown: Option<Grant>) -> Connection {
        Connection {
            link,
            shown,
            barred: None,
            standing: Ok(false),
            has_left: false,
            stamps: Stamps::new(shared, FencingToken::default()),
            grantee: None,
            host: None,
            unseated: Vec::new(),
            next: None,
            fetching: Vec::new(),
            last_arrived: Instant::default(),
            last_admitted: Instant::default(),
            last_landed: Instant::default(),
            has_written: false,
            requests: 0,
            writes: 0,
            window: None,
            replies: Replies::default(),
            checks: Checks::default(),
            backlog: Backlog::default(),
            service: Service::default(),
        }
    }

    pub(super) fn bind(&mut self, shared: &Shared, stamps: Stamps, grantee: Option<Grantee>) {
        (self.standing, self.stamps, self.grantee) = (Ok(true), stamps, grantee);
        self.service = Service::new(shared, self.link);
    }

    /// Has it wait for another token. Returns who it was, and whether the log may have made a note of its path.
    pub(super) fn unbind(&mut self, shared: &mut Shared) -> (Applicant, bool) {
        self.standing = Ok(false);
        self.stamps = Stamps::new(shared, FencingToken::default());
        self.grantee.take().expect("only a process has a record").into_parts()
    }

    pub(super) fn has_other_grant_than(&self, grant: Grant) -> bool {
        self.grantee.as_ref().is_some_and(|it| it.is_dating_another_than(grant))
    }

    /// What answers a roll call for `grant`, if this connection has that.
    pub(super) fn presence(&self, shared: &Shared, grant: GrantId) -> Option<(Link, FenceChange)> {
        let token = self.stamps.token();
        let is_its = (token.era, token.authority.since()) == (grant.era, grant.number);
        let guest = self.grantee.as_ref().filter(|_| is_its)?.profile().guest;
        Some((self.link, FenceChange::Present { token, guest, reach: self.reach(shared) }))
    }

    fn reach(&self, shared: &Shared) -> Reach {
        let reach = self.service.reach(shared, self.link, self.token().path());
        Reach { site: self.host.as_ref().map_or(reach.site, |it| it.attached.site), ..reach }
    }

    /// A host may leave a path idle for months, and then need it to outlast the loss of its own site. One that is
    /// writing is left alone, since a write that lands ends the lapse.
    pub(super) fn report_lapse(&mut self, shared: &mut Shared) {
        let Some(host) = &self.host else { return };
        if host.is_outdated(shared.in_force) || self.reach(shared).served_since.is_none() {
            shared.may_have_lapsed_paths = true;
            shared.effects.extend((self.writes == 0).then_some((self.link.id, HostEffect::Lapsed)));
        }
    }

    /// Whether it has a grant, and is neither a registered host's nor known only to read.
    pub(super) fn may_be_a_member(&self) -> bool {
        self.host.is_none() && self.grantee.as_ref().is_some_and(|it| !it.profile().is_reader)
    }

    pub(super) fn is_host_path(&self, GrantId { era, number }: GrantId) -> bool {
        self.host.is_some() && (self.token().era, self.token().path()) == (era, number)
    }

    pub(super) fn begin_roll_call(&mut self, now: Instant, shared: &mut Shared) {
        self.host.iter_mut().for_each(|it| it.begin_roll_call(now, shared, self.link));
    }

    pub(super) fn inquire(&mut self, now: Instant, shared: &mut Shared, since: Index) {
        let own = (self.link, self.token());
        self.host.iter_mut().for_each(|it| it.inquire(now, shared, own, since));
    }

    pub(super) fn end_write(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        tag: Tag,
        failure: Option<Failure>,
    ) {
        if let Some(host) = &mut self.host {
            host.end_write(now, shared, (self.link, self.stamps.token()), (tag, failure));
        }
    }

    /// Learns what it can from the failure of a registered host's request.
    pub(super) fn note_failure(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        tag: Tag,
        failure: Failure,
    ) {
        let (Some(host), Some(grantee)) = (&mut self.host, &mut self.grantee) else { return };
        match failure {
            Failure::Late(at) => host.hear(at),
            Failure::Fenced(Fenced::Reserved) => host.note_conflict(now, tag),
            Failure::NotSeated => grantee.revise(Seat::Unasked),
            Failure::OldStamp(stamp) => {
                grantee.revise(Seat::Shared);
                *shared.newest_stamp(self.link) = stamp;
            }
            _ => {}
        }
    }

    /// Fails all its requests from now on.
    pub(super) fn refuse(&mut self, failure: Failure) {
        self.standing = Err(failure);
        self.fail_next(failure);
    }

    /// A newer connection has shown its grant. A write that lands from now on shuts that one out, so
    /// none is sent until this one's host has been seen to be still there.
    pub(super) fn raise_doubt(&mut self) {
        self.checks.raise_doubt();
    }

    /// What ends the handshake, or must precede that.
    pub(super) fn greet(&self, accepted: Accepted) -> HostEffect {
        let unrecorded = self.grantee.as_ref().and_then(Grantee::unrecorded_grant);
        unrecorded.map_or(HostEffect::Greet(Ok(accepted)), HostEffect::Record)
    }

    /// Returns its token, and whether the log may have made a note of its path.
    pub(super) fn close(mut self, now: Instant, shared: &mut Shared) -> (FencingToken, bool) {
        self.withdraw(now, shared);
        while let Some(&(tag, ..)) = self.fetching.first() {
            self.drop_fetch(now, shared, tag);
        }
        if let Some(path) = self.window {
            shared.windows.end(path, self.link.id, None);
        }
        self.backlog.end(shared, (self.link, self.stamps.token()), BacklogStep::Clear);
        if let Some(host) = self.host.take() {
            host.close(shared, (self.link, self.stamps.token()));
        }
        for tag in shared.running.orphan(&mut shared.admission, self.link.id) {
            shared.abandon(now, tag);
        }
        (self.stamps.token(), self.grantee.is_some_and(|it| it.is_noted))
    }

    /// The token of a path that has written to a shared volume, whose last writes the log keeps.
    pub(super) fn path_with_kept_writes(&self) -> Option<FencingToken> {
        let is_kept = |it: &&Grantee| it.seat == Seat::Shared && self.host.is_none();
        self.grantee.as_ref().filter(is_kept).map(|_| self.stamps.token())
    }

    pub(super) fn token(&self) -> FencingToken {
        self.stamps.token()
    }

    pub(super) fn path(&self) -> Option<PathId> {
        path_of(self.link.address.volume, self.token())
    }

    pub(super) fn has_written(&self) -> bool {
        self.has_written
    }

    /// The entry of its handshake, if its first write has been held up while the holder of its seat went on sending.
    pub(super) fn date_if_outrun_by(&self, now: Instant, rival: &Connection) -> Option<Index> {
        let Authority::Granted { seat, grant, path } = self.stamps.token().authority else {
            return None;
        };
        let is_rival = match rival.stamps.token().authority {
            Authority::Granted { seat: its, grant: other, .. } => its == seat && other != grant,
            _ => seat == SeatId::NONE,
        };
        let was_held_up = self.has_written && now.since(self.last_arrived) > PROMPT_DATE;
        let went_on = rival.last_landed.min(rival.last_arrived) > self.last_arrived;
        (was_held_up && is_rival && went_on).then_some(path)
    }

    pub(super) fn is_admitted(&self) -> bool {
        matches!(self.next, Some(Next { stage: Stage::Admitted(_), .. }))
    }

    /// Takes the shard's answer to what the gateway has asked for this connection.
    pub(super) fn take_answer(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        question: Question,
        answer: Result<Outcome, Failure>,
    ) {
        let link = self.link;
        let result = match (question, &mut self.grantee) {
            (Question::FirstUse, Some(it)) => it.take_date(now, shared, link, answer),
            (Question::Seat, Some(it)) => it.take_verdict(now, shared, link, answer),
            (Question::Stamp, _) => self.stamps.take_answer(now, shared, link, answer),
            (Question::Mark, _) => {
                let has_lapsed = self.reach(shared).served_since.is_none();
                let host = self.host.as_mut().expect("only a registered host has marks");
                host.take_answer(shared, (link, self.stamps.token()), answer, has_lapsed)
            }
            (Question::Backlog, _) => return self.backlog.take_answer(now, answer.err()),
            _ => unreachable!("the connection has not asked that"),
        };
        let Err(failure) = result else { return };
        match (question, failure, &mut self.grantee) {
            (Question::Stamp, Failure::NotSeated, Some(grantee)) => {
                grantee.revise(Seat::Unasked);
                return self.unseated.extend(self.stamps.take_refused());
            }
            (Question::Stamp, ..) => {
                self.stamps.take_refused().for_each(|it| shared.fail(it, failure))
            }
            (Question::Seat, ..) => self.unseated.drain(..).for_each(|it| shared.fail(it, failure)),
            _ => return self.fail_next(failure),
        }
        if self.next.as_ref().is_some_and(|it| it.demand.writes) {
            self.fail_next(failure);
        }
    }

    pub(super) fn note_recorded(&mut self, shared: &mut Shared, has_succeeded: bool) {
        let result = has_succeeded.then_some(()).ok_or(Failure::Unrecorded);
        self.grantee
            .as_mut()
            .expect("only a grant is recorded")
            .note_recorded(shared, self.link, result);
        if let Err(failure) = result {
            self.fail_next(failure);
        }
    }

    pub(super) fn fail_next(&mut self, failure: Failure) {
        if let Some(next) = self.next.as_mut().filter(|it| it.is_being_prepared()) {
            next.failure = Some(failure);
        }
    }

    pub(super) fn announce(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        mut demand: Demand,
        checks: usize,
    ) {
        let mut failure = self.barred.or(self.standing.err());
        // In a queue it could become overdue, and its host would then send it again as a new write.
        if self.host.as_mut().is_some_and(|it| it.announce(demand)) {
            (failure, demand.is_exempt) = (Some(Fenced::Reserved.into()), true);
        }
        let next = Next { demand, stage: Stage::Preparing, failure, was_probed: false };
        assert!(self.next.replace(next).is_none(), "two requests are announced at once");
        assert!(!(demand.writes && demand.is_glance), "a write is announced as a glance");
        self.has_written |= demand.writes;
        self.last_arrived = demand.since;
        if demand.is_unseen {
            self.stamps.forget(shared);
        }
        self.checks.note_used(now, checks);
        self.advance_next(now, shared);
        self.advance_backlog(now, shared);
    }

    pub(super) fn withdraw(&mut self, now: Instant, shared: &mut Shared) {
        let Some(next) = self.next.take() else { return };
        self.leave_window(shared, None);
        self.give_up(now, shared, next);
    }

    pub(super) fn fetch(&mut self, shared: &mut Shared, tag: Tag) {
        assert!(self.is_admitted(), "a payload is fetched without having been admitted");
        self.leave_window(shared, Some(tag));
        let (token, next) = (self.token(), self.next.take().expect("it has been admitted"));
        let marked = |it: &HostPath| (it.marked(token, next.demand.since), it.answered());
        let marked = self.host.as_deref().map_or((token, 0), marked);
        self.fetching.push((tag, next, marked));
    }

    fn take_fetch(&mut self, tag: Tag) -> Option<(Next, (FencingToken, u64))> {
        let place = self.fetching.iter().position(|it| it.0 == tag)?;
        let (_, next, token) = self.fetching.swap_remove(place);
        Some((next, token))
    }

    pub(super) fn drop_fetch(&mut self, now: Instant, shared: &mut Shared, tag: Tag) {
        let (next, _) = self.take_fetch(tag).expect("its payload has been asked for");
        self.end_in_window(shared, tag);
        self.give_up(now, shared, next);
    }

    fn give_up(&self, now: Instant, shared: &mut Shared, Next { demand, stage, .. }: Next) {
        match stage {
            Stage::Preparing => return,
            Stage::Queued => shared.admission.leave(self.link.id, self.link.address, demand),
            Stage::Renewing(permit) | Stage::Admitted(permit) => {
                shared.admission.release(now, permit, None);
            }
        }
        shared.admission.refund(self.link.id, self.link.address, demand);
    }

    pub(super) fn take_permit(&mut self, now: Instant, permit: Permit) {
        self.next.as_mut().expect("only an announced request waits").stage =
            Stage::Renewing(permit);
        self.last_admitted = now;
        self.backlog.loan.note_admission();
    }

    pub(super) fn send(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        tag: Tag,
        request: HostRequest,
        waited: Duration,
    ) {
        let (fetched, token_of_fetch) = self.take_fetch(tag).unzip();
        let was_fetched = fetched.is_some();
        let Some(Next { demand, stage: Stage::Admitted(permit), failure, .. }) =
            fetched.or_else(|| self.next.take())
        else {
            panic!("a request is sent without having been admitted");
        };
        assert_eq!(demand.writes, request.demand(now).writes, "it was announced so");
        if shared.is_stopping {
            // Its permit is never released, which bounds the number of such requests.
            return;
        }
        let failure = self.barred.or(failure);
        if !was_fetched {
            self.leave_window(shared, failure.is_none().then_some(tag));
        } else if failure.is_some() {
            self.end_in_window(shared, tag);
        }
        let is_reader = || !self.has_written && self.grantee.iter().any(|it| it.may_only_read());
        if failure.is_some() || matches!(request, HostRequest::Flush) && is_reader() {
            shared.admission.release(now, permit, None);
            self.checks.note_reply(tag);
            if let Some(host) = self.host.as_mut().filter(|_| demand.writes) {
                host.end_write(now, shared, (self.link, self.stamps.token()), (tag, failure));
            }
            let result = failure.map_or(Ok(Outcome::Written), Err);
            let is_unserved = failure == Some(Failure::Unavailable);
            let done = HostEffect::Done { tag, result, is_unserved };
            return shared.effects.push((self.link.id, done));
        }
        let (mut token, probes) = (self.stamps.token(), self.stamps.probes());
        if let Some(host) = self.host.as_mut().filter(|_| demand.writes) {
            host.last_used = now;
            let (marked, read) =
                token_of_fetch.expect("a registered host is asked for each payload");
            let is_renewed = mutants::active(Mutant::MarkOnArrival);
            let marked = if is_renewed { host.marked(token, now) } else { marked };
            token =
                host.begin_write(shared.in_force, (tag, demand.since), &request, (marked, read));
        }
        let command = match request {
            HostRequest::Read(extent) => Command::Read(extent, token),
            HostRequest::Write(piece) => Command::Write(piece, token),
            HostRequest::Reserve(change) => {
                let host_id = self.host.as_ref().expect("only a registered host reserves").host_id;
                FenceChange::Reserve { token, host_id, change }.into()
            }
            HostRequest::Reservations => Command::Reservations(token),
            HostRequest::Flush => Command::Flush(token),
            HostRequest::Map(extent) => Command::Map(extent, token),
            HostRequest::MapWritten(extent, bitmaps) => Command::MapWritten(extent, token, bitmaps),
        };
        self.requests += 1;
        self.writes += usize::from(demand.writes);
        // The wait for an operator's limit does not count.
        let waited = waited.min(now.since(permit.since()));
        shared.running.start(tag, self.link.id, permit, probes, self.replies.date());
        if demand.writes {
            self.replies.note_write(demand.bytes);
        }
        shared.to_router.push(RouterInput::Request(tag, self.link.address, command, waited));
        if demand.writes && (self.checks.has_doubt() || shared.losses.has(self.path())) {
            shared.to_router.push(RouterInput::Doubt(tag));
        }
    }

    /// Whether the announced write has a place in its path's window, or needs none.
    fn enter_window(&mut self, shared: &mut Shared) -> bool {
        let authority = self
            .path_with_kept_writes()
            .filter(|_| !self.replies.has_date())
            .map(|it| it.authority);
        let Some(Authority::Granted { path, .. }) = authority else { return true };
        shared
            .windows
            .ask(*self.window.get_or_insert((self.link.address.volume, path)), self.link.id)
    }

    fn leave_window(&self, shared: &mut Shared, sent_as: Option<Tag>) {
        if let Some(path) = self.window {
            shared.windows.leave(path, self.link.id, sent_as);
        }
    }

    fn end_in_window(&self, shared: &mut Shared, write: Tag) {
        if let Some(path) = self.window {
            shared.windows.end(path, self.link.id, Some(write));
        }
    }

    pub(super) fn note_landed(&mut self, now: Instant, shared: &Shared) {
        self.last_landed = now;
        self.service.note_landed(shared, self.link);
    }

    pub(super) fn note_done(&mut self, shared: &mut Shared, tag: Tag, writes: bool) {
        self.checks.note_reply(tag);
        self.requests -= 1;
        self.writes -= usize::from(writes);
        if writes {
            self.end_in_window(shared, tag);
            self.unseated.retain(|it| *it != tag);
            self.stamps.note_done(shared, self.link, tag, self.writes == 0);
        }
    }

    /// The router holds a write until it has what it needs.
    pub(super) fn hold(&mut self, now: Instant, shared: &mut Shared, tag: Tag, need: Need) {
        if let (Need::Check, Some(host)) = (need, &self.host) {
            let has_rivals = self.grantee.as_ref().is_some_and(|it| it.seat == Seat::Shared);
            return match host.is_in_use(now) {
                true => shared.resume(tag, None),
                // A bounce is quicker than a keep-alive, but the write may have landed, and be overwritten.
                false if has_rivals && host.answers_checks => self.checks.add(tag),
                false => shared.fail(tag, Failure::Bounced),
            };
        }
        match (need, &mut self.grantee) {
            (Need::Stamp(stamp), grantee) => {
                grantee.iter_mut().for_each(|it| it.revise(Seat::Shared));
                self.stamps.refuse(shared, self.link, tag, stamp);
            }
            (Need::Seat, Some(grantee)) => {
                grantee.revise(Seat::Unasked);
                self.unseated.push(tag);
            }
            // No honest node asks an anonymous connection to take a seat.
            (Need::Seat, None) => shared.abandon(now, tag),
            (Need::Check, Some(grantee)) if !grantee.needs_checks() && !self.checks.has_doubt() => {
                shared.resume(tag, None)
            }
            (Need::Check, _) => self.checks.add(tag),
        }
    }

    pub(super) fn check_cover(&mut self, shared: &mut Shared, cover: Box<Cover>) {
        self.checks.check_cover(shared, self.link, cover);
    }

    pub(super) fn see(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        check: CheckId,
        is_there: bool,
        checks: usize,
    ) {
        let own = (self.link, self.token());
        self.host.iter_mut().for_each(|it| it.end_inquiry(shared, own, check, is_there));
        self.host.iter_mut().for_each(|it| it.end_muster(shared, own, check, is_there));
        if self.host.as_mut().is_some_and(|it| it.ends_roll_call(check)) && is_there {
            let (token, reach) = (self.token(), self.reach(shared));
            let answer = FenceChange::Present { token, guest: None, reach }.into();
            shared.call(Call::default(), self.link.address, answer, Duration::ZERO);
        }
        self.checks.note_used(now, checks);
        self.checks.see(now, shared, check, is_there);
        if self.stamps.see(now, shared, check, is_there)
            && let Some(next) = self.next.as_mut().filter(|it| it.is_being_prepared())
        {
            next.was_probed = true;
        }
    }

    /// Takes every step that has become possible.
    pub(super) fn advance(&mut self, now: Instant, shared: &mut Shared) {
        if self.advance_next(now, shared) {
            shared.effects.push((self.link.id, HostEffect::Admitted));
        }
        if !self.unseated.is_empty() && matches!(self.seat(now, shared), Seat::Taken | Seat::Shared)
        {
            for tag in std::mem::take(&mut self.unseated) {
                self.hold(now, shared, tag, Need::Check);
            }
        }
        let is_being_prepared = self.next.as_ref().is_some_and(Next::is_being_prepared);
        self.stamps.advance(shared, self.link, self.checks.used(), is_being_prepared);
        let writes = self.writes - self.stamps.refused_writes() - self.unseated.len();
        self.checks.advance(now, shared, self.link, writes);
        self.advance_backlog(now, shared);
    }

    fn advance_backlog(&mut self, now: Instant, shared: &mut Shared) {
        // An anonymous writer seldom meets a newcomer, and its reports would only add to an overload.
        let is_held_back = self.has_written
            && matches!(self.next, Some(Next { stage: Stage::Queued, .. }))
            && self.standing == Ok(true)
            && self.host.is_none()
            && (self.grantee.is_some() || shared.admission.is_limited(self.link.address.volume));
        let next_since = self.next.as_ref().map(|it| it.demand.since);
        let is_running = self.requests > 0 || !self.fetching.is_empty();
        let work = Work { next_since, is_held_back, is_running };
        self.backlog.advance(now, shared, (self.link, self.stamps.token()), work);
    }

    /// Asks for the seat, if that is due.
    fn seat(&mut self, now: Instant, shared: &mut Shared) -> Seat {
        match self.grantee.as_ref().map_or(Seat::Shared, |it| it.seat) {
            Seat::Unasked | Seat::Waiting(_) => {}
            seat => return seat,
        }
        let reach = self.reach(shared);
        let grantee =
            self.grantee.as_mut().expect("an anonymous connection has no seat to ask for");
        grantee.ask_for_seat(now, shared, self.link, self.stamps.token(), reach);
        grantee.seat
    }

    /// Returns whether this has admitted the announced request.
    fn advance_next(&mut self, now: Instant, shared: &mut Shared) -> bool {
        if let Some(next) = self.next.as_mut().filter(|it| !it.demand.is_exempt)
            && self.backlog.hurries(next.demand.since)
        {
            let is_paid = matches!(next.stage, Stage::Renewing(_) | Stage::Admitted(_));
            if !is_paid && shared.admission.is_limited(self.link.address.volume) {
                self.backlog.loan.add(next.demand.bytes);
            }
            if let Stage::Queued = next.stage {
                shared.admission.leave(self.link.id, self.link.address, next.demand);
                shared.admission.refund(self.link.id, self.link.address, next.demand);
                next.stage = Stage::Preparing;
            }
            next.demand.is_exempt = true;
        }
        while self.prepare_next(now, shared) {
            let next = self.next.as_mut().expect("it has been prepared");
            if let Stage::Renewing(permit) = std::mem::replace(&mut next.stage, Stage::Queued) {
                next.stage = Stage::Admitted(permit);
                return true;
            }
            let (Link { id, address, .. }, demand) = (self.link, next.demand);
            if !demand.is_exempt
                && let Some(bytes) = self.backlog.loan.take_instalment()
            {
                shared.admission.charge(now, id, address.volume, bytes);
            }
            if let Some(permit) = shared.admission.ask(now, id, address, demand, self.last_admitted)
            {
                self.take_permit(now, permit);
            }
        }
        false
    }

    /// Whether there is a request whose preparation is now complete. For most that takes nothing.
    fn prepare_next(&mut self, now: Instant, shared: &mut Shared) -> bool {
        let Some(next) = self.next.as_mut().filter(|it| it.is_being_prepared()) else {
            return false;
        };
        let Demand { writes, is_glance, since, .. } = next.demand;
        if self.standing == Ok(false) {
            return next.failure.is_some();
        }
        if is_glance || next.failure.is_some() {
            return true;
        }
        if std::mem::take(&mut next.was_probed) {
            return !writes || self.enter_window(shared);
        }
        if self
            .grantee
            .as_mut()
            .filter(|it| writes || !it.profile().rereads)
            .is_some_and(|it| !it.prepare_use(now, shared, self.link, self.stamps.token()))
        {
            return false;
        }
        if !writes {
            return true;
        }
        if let Some(host) = &mut self.host {
            if !host.prepare_mark(shared, (self.link, self.stamps.token())) {
                return false;
            }
            self.stamps.adopt_newest(shared, self.link);
        }
        let is_ready = match self.seat(now, shared) {
            Seat::Shared if !self.enter_window(shared) => Ok(false),
            Seat::Shared => {
                self.stamps.prepare_write(now, shared, self.link, (since, self.checks.used()))
            }
            seat => Ok(seat == Seat::Taken),
        };
        is_ready.inspect_err(|failure| self.fail_next(*failure)) != Ok(false)
    }
}
