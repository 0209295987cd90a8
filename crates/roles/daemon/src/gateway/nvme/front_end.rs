//! The front end for NVMe/TCP, which moves bytes between one lane's sockets and its subsystems.

use std::collections::VecDeque;
use std::io;
use std::net::TcpStream;
use std::ops::Range;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use rustix::event::epoll::EventFlags;
use tokio::time::{Instant, Sleep, sleep, sleep_until};
use twinsite_handshakes::{Evicted, Slot};
use twinsite_nvme::auth::Secrets;
use twinsite_nvme::target::{
    Admission, Connect, Ending, Event, Greeting, OUTPUT_MAX, QueueId, Subsystem, TICK, Ticket,
};
use twinsite_protocol::gateway::{Accepted, ConnectionId, Proof};
use twinsite_protocol::types::outcome::{Failure, Outcome};
use twinsite_protocol::util::tables::UnorderedMap;

use super::attendant::Caller;
use super::controller::Controller;
use super::exposure::Entitlement;
use super::path::Waiting;
use super::sockets::{Poller, Socket, SocketId};
use super::{ShardId, translate};
use crate::gateway::backend::{FrontEnd, Handle, Intake, Notice};

/// The most sockets that one poll reads, and that one flush writes to.
const TURNS_MAX: usize = 32;
const WRITES_MAX: usize = 64;
const READ_MAX: usize = 128 << 10;

/// The most bytes that a lane keeps for hosts that do not read them. Beyond this the worst is closed.
const BACKLOG_MAX: usize = 96 << 20;

/// A socket on its way from the listener, with a Connect that has yet to be answered.
pub(super) struct Arrival {
    pub(super) stream: TcpStream,
    pub(super) greeting: Greeting,
    pub(super) connect: Connect,
    pub(super) secrets: Option<Secrets>,
    pub(super) slot: Arc<Slot>,
    pub(super) controller_ids: Range<u16>,
}

/// A command that the backend has.
pub(in crate::gateway) struct Running {
    pub(super) socket: SocketId,
    pub(super) ticket: Ticket,
    pub(super) path: u32,
    pub(super) connection: ConnectionId,
}

/// A subsystem exists while it has sockets.
struct Served {
    subsystem: Subsystem,
    sockets: UnorderedMap<QueueId, SocketId>,
    /// The admin queue of each controller.
    admins: UnorderedMap<u16, SocketId>,
}

#[derive(Default)]
pub(in crate::gateway) struct Nvme {
    shards: UnorderedMap<ShardId, Served>,
    sockets: UnorderedMap<SocketId, Socket>,
    /// By their admin queues.
    controllers: UnorderedMap<SocketId, Controller>,
    /// The controller and the namespace of each open path.
    paths: UnorderedMap<ConnectionId, (SocketId, u32)>,
    last_socket: u64,
    /// The sockets that are due a turn. None is there twice.
    due: VecDeque<SocketId>,
    /// Those that have got output outside their turns.
    answered: VecDeque<SocketId>,
    backlog: usize,
    /// How many times the gateway has asked whether a host is still there.
    check_round: u64,
    /// It counts only the ticks that have run, so a pause of the gateway is not held against a host.
    time: Duration,
    warned_at: Option<Duration>,
    timer: Option<Pin<Box<Sleep>>>,
    /// It is made for the first socket.
    poller: Option<Poller>,
    buffer: Vec<u8>,
    owner: Option<Waker>,
}

impl Nvme {
    /// Answers a Connect. An admin queue comes with its controller, and is returned if it has been accepted.
    pub(super) fn accept(
        &mut self,
        arrival: Arrival,
        caller: &Caller,
        controller: Option<Controller>,
    ) -> Option<SocketId> {
        let Arrival { stream, greeting, connect, secrets, slot, controller_ids } = arrival;
        self.last_socket += 1;
        let (id, shard) = (SocketId(self.last_socket), caller.shard);
        let warn = |error: &_| tracing::warn!(%error, "cannot take an NVMe connection");
        self.register(&stream, id).inspect_err(warn).ok()?;
        let Served { subsystem, sockets, admins } =
            self.shards.entry(shard).or_insert_with(|| Served {
                subsystem: Subsystem::new(connect.subsystem, controller_ids, rand::random()),
                sockets: UnorderedMap::default(),
                admins: UnorderedMap::default(),
            });
        let view = controller.as_ref().map(Controller::view).unwrap_or_default();
        let queue = subsystem.accept(self.time, greeting, Admission { secrets, view });
        sockets.insert(queue, id);
        let number = subsystem.controller_of(queue);
        if let Some((mut controller, number)) = controller.zip(number) {
            controller.queue = Some(queue);
            admins.insert(number, id);
            self.controllers.insert(id, controller);
        }
        let admin = number.map(|it| admins[&it]);
        let (host, peer, slot) = (caller.name.clone(), caller.peer, Some(slot));
        let (is_readable, is_writable, (has_hung_up, is_due, empty_in, backlog)) =
            (true, true, Default::default());
        let socket = Socket {
            stream,
            host,
            peer,
            shard,
            queue,
            admin,
            slot,
            is_readable,
            is_writable,
            has_hung_up,
            is_due,
            empty_in,
            backlog,
        };
        self.sockets.insert(id, socket);
        self.wake(id);
        self.note_stirred(shard);
        admin.filter(|it| *it == id)
    }

    fn register(&mut self, stream: &TcpStream, id: SocketId) -> io::Result<()> {
        self.buffer.resize(READ_MAX, 0);
        match &mut self.poller {
            Some(poller) => poller.add(stream, id),
            none => none.insert(Poller::new()?).add(stream, id),
        }
    }

    /// Changes a controller, unless it has ended, and tells its host.
    pub(super) fn with_controller<T>(
        &mut self,
        admin: SocketId,
        change: impl FnOnce(&mut Controller) -> T,
    ) -> Option<T> {
        let controller = self.controllers.get_mut(&admin)?;
        let (outcome, shard) = (change(controller), controller.shard);
        controller.closed.drain(..).for_each(|it| _ = self.paths.remove(&it));
        controller.settle(&mut self.shards.get_mut(&shard).expect("it has sockets").subsystem);
        if let Some(io) = controller.io {
            self.wake(io);
        }
        self.note_stirred(shard);
        Some(outcome)
    }

    pub(super) fn take_path(
        &mut self,
        admin: SocketId,
        (id, entitlement): (u32, &Entitlement),
        opened: Result<(Handle, Accepted), Failure>,
    ) {
        let (now, failure) = (self.time, opened.as_ref().err().copied());
        let connection = self.with_controller(admin, |it| {
            it.take_path(now, (id, entitlement), opened);
            it.handle(id).map(|it| it.id)
        });
        self.paths.extend(connection.flatten().map(|it| (it, (admin, id))));
        if let Some((Failure::Fenced(why), Socket { host, .. })) =
            failure.zip(self.sockets.get(&admin))
        {
            tracing::warn!(%host, "refused an NVMe host for volume {}: {why}", entitlement.volume);
        }
    }

    pub(super) fn end_controller(&mut self, admin: SocketId) {
        self.close(admin, &io::Error::other("its registration has changed"));
    }

    fn wake(&mut self, id: SocketId) {
        if self.sockets.get_mut(&id).is_some_and(|it| !std::mem::replace(&mut it.is_due, true)) {
            self.due.push_back(id);
        }
    }

    /// Wakes the sockets that the subsystem has given output, or has ended.
    fn note_stirred(&mut self, shard: ShardId) {
        while let Some(served) = self.shards.get_mut(&shard)
            && let Some(queue) = served.subsystem.next_stirred()
        {
            let id = served.sockets[&queue];
            self.wake(id);
        }
    }

    /// Reads once, and passes on what has come.
    fn take_turn(&mut self, id: SocketId, intake: &mut Intake<'_, Nvme>) -> io::Result<()> {
        let Some(socket) = self.sockets.get_mut(&id) else { return Ok(()) };
        let (now, shard, queue) = (self.time, socket.shard, socket.queue);
        let subsystem = &mut self.shards.get_mut(&shard).expect("it has sockets").subsystem;
        let mut controller = socket.admin.and_then(|it| self.controllers.get_mut(&it));
        socket.send(subsystem.link(queue))?;
        let has_spoken = socket.receive(subsystem.link(queue), &mut self.buffer)?;
        let mut ending = None;
        while ending.is_none() {
            let event = subsystem.poll(now, queue);
            if socket.slot.is_some() && subsystem.is_proven(queue) {
                socket.slot.take().inspect(|it| it.release());
                match controller.as_mut().expect("it ends with its queues") {
                    it if socket.admin == Some(id) => it.note_proven(),
                    it => it.io = Some(id),
                }
            }
            match (event, &mut controller) {
                (None, _) => break,
                (Some(Event::Ended(it)), _) => ending = Some(it),
                (Some(Event::Request { ticket, namespace, request, .. }), Some(it)) => {
                    let demand = translate::demand(request, intake.now);
                    it.enqueue(now, namespace, Waiting { ticket, request, demand });
                }
                (Some(Event::Payload(ticket, payload)), Some(it)) => {
                    it.take_payload((ticket, Some(payload)), subsystem, intake);
                }
                (Some(Event::Failed(ticket)), Some(it)) => {
                    it.take_payload((ticket, None), subsystem, intake)
                }
                (Some(Event::SizeNeeded { ticket, namespace }), Some(it)) => {
                    it.ask_size(namespace, ticket)
                }
                (Some(_), None) => unreachable!("a controller's queues end with it"),
            }
        }
        if let Some(controller) = controller.filter(|_| ending.is_none() && socket.slot.is_none()) {
            if has_spoken {
                controller.note_host_seen(socket.empty_in, subsystem.pulses(queue), intake);
            }
            if subsystem.is_shut_down(queue) {
                controller.part(intake);
            }
            controller.advance(now, subsystem, intake);
            controller.settle(subsystem);
        }
        if !socket.is_readable {
            socket.empty_in = self.check_round;
        }
        // A queue that has much to send leaves its input alone.
        let was_congested = subsystem.link(queue).unsent() > OUTPUT_MAX;
        let has_more = socket.is_readable && subsystem.link(queue).room() > 0;
        // This socket is still marked as due, so it is not woken for its own output.
        self.note_stirred(shard);
        let is_congested = self.send(id)? > OUTPUT_MAX;
        self.sockets.entry(id).and_modify(|it| it.is_due = false);
        if !is_congested && (was_congested || has_more) {
            self.wake(id);
        }
        ending.map_or(Ok(()), |it| Err(io::Error::other(it)))
    }

    /// Returns how much is left.
    fn send(&mut self, id: SocketId) -> io::Result<usize> {
        let Some(socket) = self.sockets.get_mut(&id) else { return Ok(0) };
        let link = self
            .shards
            .get_mut(&socket.shard)
            .expect("it has sockets")
            .subsystem
            .link(socket.queue);
        socket.send(link)?;
        self.backlog =
            self.backlog - std::mem::replace(&mut socket.backlog, link.unsent()) + link.unsent();
        Ok(link.unsent())
    }

    fn close(&mut self, id: SocketId, error: &io::Error) {
        let Some(Socket { host, peer, shard, queue, admin, backlog, slot, .. }) =
            self.sockets.remove(&id)
        else {
            return;
        };
        let ending = error.get_ref().and_then(|it| it.downcast_ref::<Ending>());
        let has_left =
            matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset);
        // Anybody can fail to prove a secret, so that is logged once in a tick at most.
        let is_news = match ending {
            Some(Ending::Unproven(_)) => self.warned_at.replace(self.time) != Some(self.time),
            _ => slot.is_none() && !has_left && ending != Some(&Ending::ControllerEnded),
        };
        if !is_news {
            tracing::debug!(%host, %peer, %error, "an NVMe connection has ended");
        } else {
            tracing::warn!(%host, %peer, %error, "closed an NVMe connection");
        }
        self.backlog -= backlog;
        let served = self.shards.get_mut(&shard).expect("it has sockets");
        served.subsystem.remove(queue);
        served.sockets.remove(&queue);
        served.admins.retain(|_, it| *it != id);
        if let Some(controller) = admin.and_then(|it| self.controllers.get_mut(&it))
            && (admin == Some(id) || controller.io == Some(id))
        {
            controller.note_spent();
            controller.closed.drain(..).for_each(|it| _ = self.paths.remove(&it));
        }
        self.controllers.remove(&id);
        if served.sockets.is_empty() {
            self.shards.remove(&shard);
        }
        self.note_stirred(shard);
    }

    fn tick(&mut self, intake: &mut Intake<'_, Nvme>) {
        self.time += TICK;
        let late = self
            .controllers
            .iter_mut()
            .filter_map(|(id, it)| it.tick(self.time, intake).then_some(*id));
        for admin in Vec::from_iter(late) {
            self.with_controller(admin, |_| {});
        }
        for shard in Vec::from_iter(self.shards.keys().copied()) {
            self.shards.entry(shard).and_modify(|it| it.subsystem.tick(self.time));
            self.note_stirred(shard);
        }
        let is_evicted = |slot: &Arc<Slot>| {
            pin!(slot.run(std::future::pending::<()>()))
                .poll(&mut Context::from_waker(Waker::noop()))
                .is_ready()
        };
        let evicted =
            self.sockets.iter().filter(|(_, it)| it.slot.as_ref().is_some_and(is_evicted));
        for id in Vec::from_iter(evicted.map(|it| *it.0)) {
            self.close(id, &io::Error::other(Evicted));
        }
    }

    fn shed_backlog(&mut self) {
        while self.backlog > BACKLOG_MAX
            && let Some((&worst, _)) = self.sockets.iter().max_by_key(|it| it.1.backlog)
        {
            self.close(
                worst,
                &io::Error::other("it does not read its replies, and the room is needed"),
            );
        }
    }
}

impl FrontEnd for Nvme {
    type Ticket = Running;

    fn poll(&mut self, cx: &mut Context<'_>, intake: &mut Intake<'_, Nvme>) {
        let Some(poller) = self.poller.as_mut().filter(|_| !self.sockets.is_empty()) else {
            return self.due.clear();
        };
        self.owner.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
        poller.poll(cx, |id, flags| {
            let Some(socket) = self.sockets.get_mut(&id) else { return };
            socket.has_hung_up |=
                flags.intersects(EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR);
            socket.is_readable |= socket.has_hung_up || flags.contains(EventFlags::IN);
            socket.is_writable |= socket.has_hung_up || flags.contains(EventFlags::OUT);
            if !std::mem::replace(&mut socket.is_due, true) {
                self.due.push_back(id);
            }
        });
        for _ in 0..self.due.len().min(TURNS_MAX) {
            let id = self.due.pop_front().expect("they have been counted");
            if let Err(error) = self.take_turn(id, intake) {
                self.close(id, &error);
            }
        }
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(TICK)));
        let is_tick_due = timer.as_mut().poll(cx).is_ready();
        if is_tick_due {
            timer.as_mut().reset(Instant::now() + TICK);
            self.tick(intake);
        }
        self.shed_backlog();
        if is_tick_due || self.is_busy() {
            cx.waker().wake_by_ref();
        }
    }

    fn is_busy(&self) -> bool {
        !self.due.is_empty() || !self.answered.is_empty()
    }

    fn moved(&mut self) {
        self.poller.iter_mut().for_each(Poller::move_here);
        self.timer = self.timer.take().map(|it| Box::pin(sleep_until(it.deadline())));
    }

    fn notice(&mut self, connection: ConnectionId, notice: Notice) {
        let Some(&(admin, path)) = self.paths.get(&connection) else { return };
        let controller = self.controllers.get_mut(&admin).expect("its paths end with it");
        let io = controller.io;
        match notice {
            Notice::Admitted => {}
            Notice::Lapsed => _ = self.with_controller(admin, |it| it.reopen(path)),
            Notice::DropCheck(check) => return controller.checks.retain(|it| it.0 != check),
            // The first keep-alive may have been held up. A host sends the second once that has been answered.
            Notice::Check(check, Proof::Echo) => {
                let Socket { shard, queue, .. } = self.sockets[&admin];
                let pulses = self.shards[&shard].subsystem.pulses(queue);
                return controller.echoes.push((check, path, pulses + 2));
            }
            // Only what comes after a socket has been found empty shows that the host is there now.
            Notice::Check(check, _) => {
                self.check_round += 1;
                controller.checks.push((check, path, self.check_round));
                for id in io.into_iter().chain([admin]) {
                    self.sockets.entry(id).and_modify(|it| it.is_readable = true);
                }
                self.wake(admin);
            }
        }
        io.into_iter().for_each(|io| self.wake(io));
        self.owner.iter().for_each(Waker::wake_by_ref);
    }

    fn reply(
        &mut self,
        Running { socket: id, ticket, path, connection }: Running,
        result: Result<Outcome, Failure>,
    ) {
        let Some(&Socket { shard, admin, .. }) = self.sockets.get(&id) else { return };
        if matches!(result, Err(Failure::Unavailable | Failure::OutOfScope))
            && let Some(admin) = admin.filter(|_| self.paths.contains_key(&connection))
        {
            self.with_controller(admin, |it| it.note_unserved(path));
            self.owner.iter().for_each(Waker::wake_by_ref);
        }
        if !matches!(result, Ok(Outcome::Read(_)))
            && let Some(controller) = admin.and_then(|it| self.controllers.get_mut(&it))
        {
            controller.note_answer();
        }
        let served = self.shards.get_mut(&shard).expect("it has sockets");
        served.subsystem.complete(ticket, translate::answer(result));
        // No other queue is left stirred between two calls.
        served.subsystem.next_stirred();
        if self.answered.back() != Some(&id) {
            self.answered.push_back(id);
        }
    }

    fn flush(&mut self) -> bool {
        for _ in 0..self.answered.len().min(WRITES_MAX) {
            let id = self.answered.pop_front().expect("they have been counted");
            // Its turn finds the error again, or reads what a congestion has left alone.
            if self.sockets.get(&id).is_some_and(|it| it.backlog > 0) || self.send(id).is_err() {
                self.wake(id);
                self.owner.iter().for_each(Waker::wake_by_ref);
            }
        }
        !self.answered.is_empty()
    }

    /// A registered host shows that by its payloads.
    fn has_read_all_replies(&mut self, _: ConnectionId) -> bool {
        false
    }

    fn unread_replies(&mut self, _: ConnectionId) -> Option<u64> {
        None
    }
}
