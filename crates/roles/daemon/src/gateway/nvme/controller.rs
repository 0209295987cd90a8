//! One host's association with a shard: what it sees, and how its commands get to the backend.
//!
//! A command that changes anything is admitted first. The gateway then fixes its mark, and only after that
//! is the host asked for the data. The log's rule for late writes depends on that order.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use twinsite_api::sync::namespace_guid;
use twinsite_nvme::Status;
use twinsite_nvme::target::{Access, Namespace, Payload, QueueId, Subsystem, Ticket, View};
use twinsite_protocol::gateway::{Accepted, CheckId, ConnectionId};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::util::tables::{Map, Set, UnorderedMap};

use super::attendant::Caller;
use super::exposure::{Entitlement, Namespaces};
use super::front_end::{Nvme, Running};
use super::path::{Path, State, Waiting};
use super::sizes::SizeQuestions;
use super::sockets::SocketId;
use super::{ShardId, translate};
use crate::gateway::backend::{Fetch, Handle, Intake};

/// A payload that has not come in this time is bounced, since other hosts need its room.
const PAYLOAD_TIME: Duration = Duration::from_secs(2);

/// No write is announced while the host owes so many bytes. That bounds the room which it can hold.
const OWED_MAX: u64 = 2 << 20;

/// A command that comes so long after the shard has refused its host has the shard asked again.
const REFUSAL_TIME: Duration = Duration::from_secs(1);

pub(super) struct Controller {
    pub(super) shard: ShardId,
    /// Its admin queue, once that has been accepted.
    pub(super) queue: Option<QueueId>,
    /// Its I/O queue, once that has been proven.
    pub(super) io: Option<SocketId>,
    is_near: bool,
    stage: Stage,
    paths: Map<u32, Path>,
    /// The paths that have commands waiting.
    active: Set<u32>,
    fetching: UnorderedMap<Ticket, Fetching>,
    owed: u64,
    /// The commands that have failed with their paths, and have yet to be answered.
    failed: Vec<(Ticket, Status)>,
    /// The connections that have been closed, for the front end's index.
    pub(super) closed: Vec<ConnectionId>,
    is_view_old: bool,
    /// The questions whether the host is still there, each with its path and the number of its round.
    pub(super) checks: Vec<(CheckId, u32, u64)>,
    /// Those that need an echo, each with its path and the count of pulses that is one.
    pub(super) echoes: Vec<(CheckId, u32, u64)>,
    /// How many pulses had come when its I/O queue was last open, and when that last answered anything but a read.
    pulses: u64,
    pulses_at_answer: u64,
    pub(super) sizes: SizeQuestions,
    /// It tells the attendant of paths to open, and of sizes to ask for. Dropping it ends that.
    summons: watch::Sender<()>,
}

#[derive(PartialEq)]
enum Stage {
    /// It may change nothing in a log.
    Unproven,
    Proven,
    /// Its I/O queue has ended, and it gets no other.
    Spent,
}

struct Fetching {
    path: u32,
    fetch: Fetch,
    bytes: u64,
    arrived: Instant,
    /// By the front end's clock.
    asked: Duration,
}

impl Controller {
    pub(super) fn new(
        caller: &Caller,
        namespaces: &Namespaces,
        summons: watch::Sender<()>,
    ) -> Controller {
        let (queue, io, paths, active, fetching, owed, failed, closed, is_view_old, checks) =
            Default::default();
        let (shard, is_near, stage) = (caller.shard, caller.is_near, Stage::Unproven);
        let mut controller = Controller {
            shard,
            queue,
            io,
            is_near,
            stage,
            paths,
            active,
            fetching,
            owed,
            failed,
            closed,
            is_view_old,
            checks,
            echoes: Vec::new(),
            pulses: 0,
            pulses_at_answer: 0,
            sizes: SizeQuestions::default(),
            summons,
        };
        controller.expose(namespaces);
        controller
    }

    pub(super) fn view(&self) -> Arc<View> {
        let namespace = |(id, path): (&u32, &Path)| {
            let guid = namespace_guid(path.entitlement.address).to_be_bytes();
            (*id, Namespace { size: path.size, guid, is_read_only: false })
        };
        let access = match (self.is_unserved(), self.is_near) {
            (true, _) => Access::Inaccessible,
            (false, true) => Access::Optimized,
            (false, false) => Access::NonOptimized,
        };
        Arc::new(View {
            namespaces: self.paths.iter().map(namespace).collect(),
            access,
            sizes_may_lag: true,
            portals: Vec::new(),
        })
    }

    /// Tells the host what has changed. A path's new state goes first, since a failure makes the host read that.
    pub(super) fn settle(&mut self, subsystem: &mut Subsystem) {
        if std::mem::take(&mut self.is_view_old)
            && let Some(id) = self.queue.and_then(|it| subsystem.controller_of(it))
        {
            subsystem.set_view(id, self.view());
        }
        self.sizes.settle(subsystem, |it| it.controller_of(self.queue?));
        self.failed.drain(..).for_each(|(ticket, status)| subsystem.complete(ticket, Err(status)));
    }

    pub(super) fn is_unserved(&self) -> bool {
        self.paths.values().any(|it| matches!(it.state, State::Unserved))
    }

    pub(super) fn handle(&self, path: u32) -> Option<&Handle> {
        self.paths.get(&path)?.handle()
    }

    pub(super) fn note_proven(&mut self) {
        self.stage = Stage::Proven;
        self.summons.send_replace(());
    }

    /// Its tickets mean nothing any more.
    pub(super) fn note_spent(&mut self) {
        (self.stage, self.io) = (Stage::Spent, None);
        for id in Vec::from_iter(self.paths.keys().copied()) {
            self.close(id, State::Closed, Status::PATH_ERROR);
        }
    }

    pub(super) fn expose(&mut self, namespaces: &Namespaces) {
        for id in
            Vec::from_iter(self.paths.keys().copied().filter(|it| !namespaces.contains_key(it)))
        {
            self.close(id, State::Closed, Status::INVALID_NAMESPACE);
            self.paths.swap_remove(&id);
        }
        for (&id, exposed) in namespaces {
            if self.paths.get(&id).is_none_or(|it| it.entitlement != exposed.entitlement) {
                let path = self
                    .paths
                    .entry(id)
                    .or_insert_with(|| Path::new(exposed.entitlement.clone(), 0));
                path.entitlement = exposed.entitlement.clone();
                self.close(id, State::Closed, Status::PATH_ERROR);
            }
            self.grow(id, exposed.size);
        }
    }

    pub(super) fn ask_size(&mut self, id: u32, ticket: Ticket) {
        self.sizes.add(id, ticket);
        self.summons.send_replace(());
    }

    pub(super) fn entitlement(&self, id: u32) -> Option<Entitlement> {
        Some(self.paths.get(&id)?.entitlement.clone())
    }

    pub(super) fn grow(&mut self, id: u32, size: u64) {
        if let Some(path) = self.paths.get_mut(&id).filter(|it| it.size < size) {
            (path.size, self.is_view_old) = (size, true);
        }
    }

    /// Ends a path's connection, and fails the commands that the backend does not have yet.
    fn close(&mut self, id: u32, next: State, status: Status) {
        let path = &mut self.paths[&id];
        if let State::Open(handle) = &path.state {
            self.closed.push(handle.id);
            path.former = handle.paths();
        }
        (path.state, path.is_announced, self.is_view_old) = (next, false, true);
        self.failed.extend(path.waiting.drain(..).map(|it| (it.ticket, status)));
        for (ticket, Fetching { bytes, .. }) in self.fetching.extract_if(|_, it| it.path == id) {
            self.owed -= bytes;
            self.failed.push((ticket, status));
        }
        self.checks.retain(|it| it.1 != id);
        self.echoes.retain(|it| it.1 != id);
        self.active.swap_remove(&id);
        self.summons.send_replace(());
    }

    /// Of those that were not served, one is enough to find out whether the shard is back.
    pub(super) fn paths_to_open(&mut self) -> Vec<(u32, Entitlement)> {
        let all = || self.paths.iter().filter(|_| self.stage == Stage::Proven);
        let probe = all().find(|(_, it)| matches!(it.state, State::Unserved));
        let closed = all().filter(|(_, it)| matches!(it.state, State::Closed));
        closed.chain(probe).map(|(id, it)| (*id, it.entitlement.clone())).collect()
    }

    pub(super) fn take_path(
        &mut self,
        now: Duration,
        (id, entitlement): (u32, &Entitlement),
        opened: Result<(Handle, Accepted), Failure>,
    ) {
        let path = self.paths.get(&id).filter(|it| it.entitlement == *entitlement);
        let Some(path) = path.filter(|_| self.stage == Stage::Proven) else { return };
        let was_probe = matches!(path.state, State::Unserved);
        match opened.map_err(translate::refusal) {
            Ok((handle, Accepted { size, .. })) => {
                handle.follow(std::mem::take(&mut self.paths[&id].former));
                self.paths[&id].state = State::Open(handle);
                self.grow(id, size);
            }
            Err(Some(status)) => self.close(id, State::Refused(status, now), status),
            Err(None) if was_probe => return,
            Err(None) => return self.note_unserved(id),
        }
        if was_probe {
            for path in self.paths.values_mut().filter(|it| matches!(it.state, State::Unserved)) {
                path.state = State::Closed;
            }
            self.is_view_old = true;
            self.summons.send_replace(());
        }
    }

    pub(super) fn reopen(&mut self, id: u32) {
        self.close(id, State::Closed, Status::PATH_ERROR);
    }

    pub(super) fn note_unserved(&mut self, id: u32) {
        self.close(id, State::Unserved, Status::PATH_INACCESSIBLE);
    }

    /// Takes a new command.
    pub(super) fn enqueue(&mut self, now: Duration, id: u32, waiting: Waiting) {
        let path = &mut self.paths[&id];
        match path.state {
            State::Refused(status, at) if now < at + REFUSAL_TIME => {
                return self.failed.push((waiting.ticket, status));
            }
            State::Refused(..) => {
                path.state = State::Closed;
                self.summons.send_replace(());
            }
            State::Closed | State::Open(_) | State::Unserved => {}
        }
        path.waiting.push_back(waiting);
        self.active.insert(id);
    }

    /// Starts the commands that have been admitted, and announces the next of each path.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        subsystem: &mut Subsystem,
        intake: &mut Intake<'_, Nvme>,
    ) {
        let Controller { io: Some(socket), paths, active, fetching, owed, .. } = self else {
            return;
        };
        active.retain(|&id| {
            let Path { state, waiting, is_announced, .. } = &mut paths[&id];
            let State::Open(handle) = state else { return true };
            while let Some(&Waiting { ticket, request, demand }) = waiting.front() {
                if !*is_announced && demand.writes && *owed >= OWED_MAX {
                    return true;
                } else if !std::mem::replace(is_announced, true) {
                    intake.announce(handle, demand, 0);
                }
                if !intake.is_admitted(handle) {
                    return true;
                }
                (_, *is_announced) = (waiting.pop_front(), false);
                if let Some(request) = translate::without_payload(request) {
                    let running =
                        Running { socket: *socket, ticket, path: id, connection: handle.id };
                    intake.submit(handle, None, request, demand.since, running);
                } else {
                    let (fetch, bytes, arrived) =
                        (intake.fetch(handle), demand.bytes, demand.since);
                    fetching
                        .insert(ticket, Fetching { path: id, fetch, bytes, arrived, asked: now });
                    *owed += bytes;
                    subsystem.fetch(now, ticket);
                }
            }
            false
        });
    }

    /// Without a payload, the subsystem has answered the host already.
    pub(super) fn take_payload(
        &mut self,
        (ticket, payload): (Ticket, Option<Payload>),
        subsystem: &mut Subsystem,
        intake: &mut Intake<'_, Nvme>,
    ) {
        let Fetching { path, fetch, bytes, arrived, .. } =
            self.fetching.remove(&ticket).expect("a command that has failed gets no payload");
        self.owed -= bytes;
        let handle = self.paths[&path].handle().expect("a path's commands end with it");
        match payload.map(translate::with_payload) {
            Some(Ok(request)) => {
                let socket = self.io.expect("the payload has come by it");
                let running = Running { socket, ticket, path, connection: handle.id };
                return intake.submit(handle, Some(fetch), request, arrived, running);
            }
            Some(Err(result)) => subsystem.complete(ticket, result),
            None => {}
        }
        intake.drop_fetch(handle, fetch);
    }

    /// Something has come that the host has sent after this `round` of checks had begun, and it has sent so many `pulses`.
    pub(super) fn note_host_seen(&mut self, round: u64, pulses: u64, intake: &Intake<'_, Nvme>) {
        if self.stage != Stage::Spent {
            self.pulses = pulses;
        }
        let echoes = self.echoes.extract_if(.., |it| it.2 <= pulses);
        for (check, path, _) in self.checks.extract_if(.., |it| it.2 <= round).chain(echoes) {
            let handle = self.paths[&path].handle().expect("a path's checks end with it");
            intake.seen(handle, check, true, 0);
        }
    }

    pub(super) fn note_answer(&mut self) {
        self.pulses_at_answer = self.pulses;
    }

    /// The host has shut it down. One that had kept it for two keep-alives since its last answer has read that too.
    pub(super) fn part(&mut self, intake: &Intake<'_, Nvme>) {
        if self.pulses >= self.pulses_at_answer + 2 {
            self.note_answer();
            for path in self.paths.values() {
                let paths = path.handle().map_or_else(|| path.former.clone(), Handle::paths);
                intake.part(path.entitlement.address, paths);
            }
        }
    }

    /// Bounces the commands that have waited too long. Returns whether there were any.
    pub(super) fn tick(&mut self, now: Duration, intake: &mut Intake<'_, Nvme>) -> bool {
        for (ticket, it) in self.fetching.extract_if(|_, it| now > it.asked + PAYLOAD_TIME) {
            let handle = self.paths[&it.path].handle().expect("a path's commands end with it");
            intake.drop_fetch(handle, it.fetch);
            self.owed -= it.bytes;
            self.failed.push((ticket, Status::PATH_ERROR));
        }
        for id in &self.active {
            let Path { state: State::Open(handle), waiting, is_announced, .. } =
                &mut self.paths[id]
            else {
                continue;
            };
            while let Some(late) = waiting.pop_front_if(|it| intake.is_overdue(handle, it.demand)) {
                if std::mem::take(is_announced) {
                    intake.withdraw(handle);
                }
                intake.refused(late.demand);
                self.failed.push((late.ticket, Status::PATH_ERROR));
            }
        }
        !self.failed.is_empty()
    }
}
