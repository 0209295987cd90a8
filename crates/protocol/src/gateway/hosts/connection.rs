//! One host's connection, from its handshake until it has gone.

use std::time::Duration;

use super::checks::Checks;
use super::grants::Path;
use super::shared::{Link, Shared};
use super::stamps::Stamps;
use crate::gateway::admission::Permit;
use crate::gateway::interface::{
    Accepted, CheckId, ConnectionId, Demand, Handshake, HostEffect, HostRequest, Identity,
};
use crate::gateway::router::{Command, RouterInput};
use crate::gateway::{Failure, Outcome, Tag};
use crate::types::fence::{PathId, WriterStamp};
use crate::types::time::Instant;

/// On what authority a connection uses its volume.
enum Standing {
    /// Its handshake waits for the shard, and will open this path, if any.
    Greeting(Option<Path>),
    /// It has been refused, or has only claimed a grant.
    Ended,
    Anonymous(Stamps),
    Granted(Path),
}

/// How far an announced request has got.
enum Stage {
    /// A write waits for a seat or a stamp.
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
    pub(super) barred: Option<Failure>,
    standing: Standing,
    next: Option<Next>,
    last_admitted: Instant,
    has_written: bool,
    /// How many of its writes the router has.
    writes: usize,
    checks: Checks,
}

impl Connection {
    pub(super) fn open(
        now: Instant,
        shared: &mut Shared,
        id: ConnectionId,
        Handshake { address, host, attachment, identity }: Handshake,
        open_path: Option<PathId>,
    ) -> Connection {
        let link = Link { id, address, attachment };
        let is_claim = matches!(identity, Identity::Claim { .. });
        let standing = if identity == Identity::Anonymous {
            shared.call(link, Command::Describe(attachment));
            Standing::Greeting(None)
        } else {
            match Path::open(now, shared, link, (host, identity), open_path) {
                Ok(path) => Standing::Greeting((!is_claim).then_some(path)),
                Err(failure) => {
                    shared.effects.push((id, HostEffect::Greet(Err(failure))));
                    Standing::Ended
                }
            }
        };
        Connection {
            link,
            barred: None,
            standing,
            next: None,
            last_admitted: Instant::default(),
            has_written: false,
            writes: 0,
            checks: Checks::default(),
        }
    }

    pub(super) fn close(&mut self, now: Instant, shared: &mut Shared) {
        self.withdraw(now, shared);
        shared.calls.cancel(&mut shared.to_router, self.link.id, self.link.address.volume);
        for tag in shared.running.orphan(&mut shared.admission, self.link.id) {
            shared.abandon(now, tag);
        }
    }

    pub(super) fn has_written(&self) -> bool {
        self.has_written
    }

    pub(super) fn is_admitted(&self) -> bool {
        matches!(self.next, Some(Next { stage: Stage::Admitted(_), .. }))
    }

    pub(super) fn path(&self) -> Option<&Path> {
        match &self.standing {
            Standing::Greeting(Some(path)) | Standing::Granted(path) => Some(path),
            _ => None,
        }
    }

    pub(super) fn path_mut(&mut self) -> Option<&mut Path> {
        match &mut self.standing {
            Standing::Greeting(Some(path)) | Standing::Granted(path) => Some(path),
            _ => None,
        }
    }

    /// Takes the shard's answer to what the gateway has asked for this connection.
    pub(super) fn take_answer(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        answer: Result<Outcome, Failure>,
    ) {
        let result = match &mut self.standing {
            Standing::Greeting(path) => {
                let path = path.take();
                return self.greet(shared, path, answer);
            }
            Standing::Ended => unreachable!("it has asked nothing more"),
            Standing::Anonymous(stamps) => stamps.take_answer(now, shared, self.link, answer),
            Standing::Granted(path) => path.take_answer(now, shared, self.link, answer),
        };
        if let Some(next) = self.next.as_mut().filter(|it| it.is_being_prepared()) {
            next.failure = result.err();
        }
    }

    fn greet(&mut self, shared: &mut Shared, path: Option<Path>, answer: Result<Outcome, Failure>) {
        self.standing = Standing::Ended;
        let greeting = answer.map(|outcome| match outcome {
            Outcome::Described(description) => {
                self.standing = Standing::Anonymous(Stamps::new(shared, self.link, &description));
                Accepted { size: description.size, grant: None }
            }
            Outcome::Opened { grant, size } => {
                if let Some(mut path) = path {
                    path.note_opened(grant);
                    self.standing = Standing::Granted(path);
                }
                Accepted { size, grant: Some(grant) }
            }
            other => unreachable!("the router has let {other:?} pass for the end of a handshake"),
        });
        shared.effects.push((self.link.id, HostEffect::Greet(greeting)));
    }

    pub(super) fn announce(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        demand: Demand,
        checks: usize,
    ) {
        let next = Next { demand, stage: Stage::Preparing, failure: self.barred, was_probed: false };
        assert!(self.next.replace(next).is_none(), "two requests are announced at once");
        self.has_written |= demand.writes;
        self.checks.note_used(now, checks);
        self.advance_next(now, shared);
    }

    pub(super) fn withdraw(&mut self, now: Instant, shared: &mut Shared) {
        match self.next.take().map(|next| next.stage) {
            Some(Stage::Queued) => shared.admission.leave(self.link.id),
            Some(Stage::Renewing(permit) | Stage::Admitted(permit)) => {
                shared.admission.release(now, permit, Duration::ZERO);
            }
            Some(Stage::Preparing) | None => {}
        }
    }

    pub(super) fn take_permit(&mut self, now: Instant, permit: Permit) {
        self.next.as_mut().expect("only an announced request waits").stage = Stage::Renewing(permit);
        self.last_admitted = now;
    }

    pub(super) fn send(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        tag: Tag,
        request: HostRequest,
        waited: Duration,
    ) {
        let Some(Next { demand, stage: Stage::Admitted(permit), failure, .. }) = self.next.take()
        else {
            panic!("a request is sent without having been admitted");
        };
        assert_eq!(demand.writes, matches!(request, HostRequest::Write(_)), "it was announced so");
        if shared.is_stopping {
            // Its permit is never released, which bounds the number of such requests.
            return;
        }
        if let Some(failure) = self.barred.or(failure) {
            shared.admission.release(now, permit, Duration::ZERO);
            self.checks.note_reply(tag);
            let (result, is_unserved) = (Err(failure), failure == Failure::Unavailable);
            let done = HostEffect::Done { tag, result, is_unserved };
            return shared.effects.push((self.link.id, done));
        }
        let (token, probes) = match &self.standing {
            Standing::Anonymous(stamps) => (stamps.token(), stamps.probes()),
            Standing::Granted(path) => (path.token(), 0),
            Standing::Greeting(_) | Standing::Ended => panic!("a request precedes the handshake"),
        };
        let command = match request {
            HostRequest::Read(extent) => Command::Read(extent, token),
            HostRequest::Write(piece) => Command::Write(piece, token),
            HostRequest::Map(extent) => Command::Map(extent, token),
        };
        self.writes += usize::from(demand.writes);
        shared.running.start(tag, self.link.id, permit, probes);
        shared.to_router.push(RouterInput::Request(tag, self.link.address, command, waited));
    }

    pub(super) fn note_done(&mut self, shared: &mut Shared, tag: Tag, writes: bool) {
        self.checks.note_reply(tag);
        self.writes -= usize::from(writes);
        if writes && let Standing::Anonymous(stamps) = &mut self.standing {
            stamps.note_done(shared, self.link, tag, self.writes == 0);
        }
    }

    /// Has the host of a write checked, for a new `stamp` if one is given.
    pub(super) fn check(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        tag: Tag,
        stamp: Option<WriterStamp>,
    ) {
        match (&mut self.standing, stamp) {
            (Standing::Anonymous(stamps), Some(it)) => stamps.refuse(shared, self.link, tag, it),
            // No honest node refuses a grant's write for its stamp.
            (_, Some(_)) => shared.abandon(now, tag),
            // Whatever replaces this host ends its path or its grant. A process on a shared volume has
            // no such successor, but the kernel says at no cost whether it is still there.
            (Standing::Granted(path), None) if !path.is_of_process() => shared.resume(tag, None),
            (_, None) => self.checks.add(tag),
        }
    }

    pub(super) fn see(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        check: CheckId,
        is_there: bool,
        checks: usize,
    ) {
        self.checks.note_used(now, checks);
        self.checks.see(now, shared, check, is_there);
        if let Standing::Anonymous(stamps) = &mut self.standing
            && stamps.see(now, shared, check, is_there)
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
        let mut writes = self.writes;
        if let Standing::Anonymous(stamps) = &mut self.standing {
            let is_being_prepared = self.next.as_ref().is_some_and(Next::is_being_prepared);
            stamps.advance(shared, self.link, self.checks.used(), is_being_prepared);
            writes -= stamps.refused_writes();
        }
        self.checks.advance(now, shared, self.link, writes);
    }

    /// Returns whether this has admitted the announced request.
    fn advance_next(&mut self, now: Instant, shared: &mut Shared) -> bool {
        while self.prepare_next(now, shared) {
            let next = self.next.as_mut().expect("it has been prepared");
            if let Stage::Renewing(permit) = std::mem::replace(&mut next.stage, Stage::Queued) {
                next.stage = Stage::Admitted(permit);
                return true;
            }
            let (Link { id, address, .. }, demand) = (self.link, next.demand);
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
        if !next.demand.writes || next.failure.is_some() || std::mem::take(&mut next.was_probed) {
            return true;
        }
        let is_ready = match &mut self.standing {
            Standing::Anonymous(stamps) => {
                let wait = (next.demand.since, self.checks.used());
                stamps.prepare_write(now, shared, self.link, wait)
            }
            Standing::Granted(path) => Ok(path.prepare_write(now, shared, self.link)),
            Standing::Greeting(_) | Standing::Ended => panic!("a request precedes the handshake"),
        };
        next.failure = is_ready.err();
        is_ready != Ok(false)
    }
}
