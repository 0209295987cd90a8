//! One NVMe/TCP controller that never blocks. It carries all of a thread's volumes in one subsystem.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::time::Instant;

use anyhow::Context;
use bytes::{Buf, Bytes};
use rustc_hash::FxHashMap;
use socket2::Socket;
use twinsite_nvme::command::{Command, io as opcode};
use twinsite_nvme::initiator::{Completed, Host, Queue, Session};
use twinsite_nvme::pdu::Outbox;
use twinsite_nvme::target::QUEUE_SIZE_MAX;
use twinsite_nvme::{Nqn, Status, TRANSFER_MAX};

use super::QUEUE_TIME_MAX;
use super::connection::{Check, Completion, Outcome, Pending, SILENCE_MAX, Shared};
use super::poller::Poller;
use crate::load::Op;

const IN_FLIGHT_MAX: usize = QUEUE_SIZE_MAX as usize - 1;

pub(super) struct Controller {
    /// The controller ends with it.
    _admin: TcpStream,
    stream: Socket,
    queue: Queue,
    awaits_room: bool,
    /// The id of each volume's namespace.
    namespaces: FxHashMap<u32, u32>,
    /// Requests that are due but not yet begun. [`QUEUE_TIME_MAX`] bounds this queue.
    waiting: VecDeque<(Op, Instant)>,
    requests: FxHashMap<u64, Request>,
    last_request: u64,
    /// The commands of those requests that have yet to be sent, or to be sent again.
    unsent: VecDeque<Part>,
    sent: FxHashMap<u16, Part>,
    silent_since: Instant,
}

struct Request {
    pending: Pending,
    parts_left: usize,
    has_failed: bool,
    /// What a read of several parts has got so far.
    data: Vec<u8>,
}

/// One command, which has the bytes of its request from `start` on.
struct Part {
    request: u64,
    start: usize,
    command: Command,
    data: Bytes,
}

impl Controller {
    pub(super) fn open(
        address: &str,
        (host, subsystem): (&Host, &Nqn),
        namespaces: FxHashMap<u32, u32>,
        watch: impl FnOnce(Socket) -> io::Result<Socket>,
    ) -> anyhow::Result<Controller> {
        let dial = || {
            let stream = TcpStream::connect(address)?;
            twinsite_nbd::send_promptly(&stream)?;
            stream.set_read_timeout(Some(SILENCE_MAX)).map(|()| stream)
        };
        let connect = || {
            let mut admin = Session::admin(dial()?, host, subsystem)?;
            let mut io = admin.io_queue(dial()?, QUEUE_SIZE_MAX)?;
            // The gateway opens its paths meanwhile, which should not count as latency.
            let flush = |id: &u32| io.ask(Command::new(opcode::FLUSH, *id, &[])).map(drop);
            namespaces.values().try_for_each(flush)?;
            anyhow::Ok((admin.into_parts().0, io.into_parts()))
        };
        let (_admin, (stream, queue)) =
            connect().with_context(|| format!("cannot open {subsystem} at {address}"))?;
        let (awaits_room, waiting, requests, last_request, unsent, sent) = Default::default();
        let (stream, silent_since) = (watch(stream.into())?, Instant::now());
        Ok(Controller {
            _admin,
            stream,
            queue,
            awaits_room,
            namespaces,
            waiting,
            requests,
            last_request,
            unsent,
            sent,
            silent_since,
        })
    }

    pub(super) fn submit(&mut self, op: Op, due: Instant, shared: &mut Shared) -> io::Result<()> {
        self.waiting.push_back((op, due));
        self.flush(shared)
    }

    /// It must follow each attempt to send.
    pub(super) fn watch_room(&mut self, poller: &Poller, key: u32) -> io::Result<()> {
        if self.awaits_room != (self.queue.link().unsent() > 0) {
            self.awaits_room = !self.awaits_room;
            poller.watch_room(&self.stream, key, self.awaits_room)?;
        }
        Ok(())
    }

    /// Sends as much as the queue and the socket take.
    pub(super) fn flush(&mut self, shared: &mut Shared) -> io::Result<()> {
        while self.sent.len() < IN_FLIGHT_MAX {
            if let Some(part) = self.unsent.pop_front() {
                self.sent.insert(self.queue.submit(part.command, part.data.clone()), part);
            } else if let Some((op, due)) = self.waiting.pop_front() {
                self.begin(op, due, shared);
            } else {
                break;
            }
        }
        let link = self.queue.link();
        while link.unsent() > 0 {
            let mut slices = [IoSlice::new(&[]); 64];
            let count = Outbox::chunks_vectored(link.output(), &mut slices);
            match self.stream.write_vectored(&slices[..count]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                written => link.output().advance(written?),
            }
        }
        Ok(())
    }

    fn begin(&mut self, op: Op, due: Instant, shared: &mut Shared) {
        let now = Instant::now();
        if now - due > QUEUE_TIME_MAX {
            return shared.completions.push(Completion {
                op,
                due,
                ended: now,
                outcome: Outcome::Unsent,
            });
        } else if self.requests.is_empty() {
            self.silent_since = now;
        }
        let (len, namespace) = (op.len as usize, self.namespaces[&op.place.volume]);
        let mut data = vec![0; if op.class.is_read() { 0 } else { len }];
        let (opcode, check) = match op.class.is_read() {
            true => (opcode::READ, Check::Read(shared.checker.begin_read(op.place, op.len))),
            false => (opcode::WRITE, Check::Write(shared.checker.begin_write(op.place, &mut data))),
        };
        self.last_request += 1;
        let (request, mut data) = (self.last_request, Bytes::from(data));
        for start in (0..len).step_by(TRANSFER_MAX) {
            let len = TRANSFER_MAX.min(len - start);
            let command = Command::blocks(opcode, namespace, op.place.offset + start as u64, len);
            self.unsent.push_back(Part {
                request,
                start,
                command,
                data: data.split_to(len.min(data.len())),
            });
        }
        let (pending, parts_left) = (Pending { op, due, check }, len.div_ceil(TRANSFER_MAX));
        self.requests
            .insert(request, Request { pending, parts_left, has_failed: false, data: Vec::new() });
    }

    /// Takes all that has arrived, and checks the replies. The data that is asked for goes with the next flush.
    pub(super) fn receive(&mut self, shared: &mut Shared) -> io::Result<()> {
        loop {
            let room = self.queue.link().room().min(shared.buffer.len());
            let read = match self.stream.read(&mut shared.buffer[..room]) {
                Ok(0) => return Err(io::Error::other("the server closed the connection")),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                read => read?,
            };
            self.silent_since = Instant::now();
            self.queue.link().receive(&shared.buffer[..read]);
            while let Some(completed) = self.queue.poll().map_err(io::Error::other)? {
                self.complete(completed, shared);
            }
            if read < room {
                return Ok(());
            }
        }
    }

    fn complete(&mut self, Completed { id, status, data, .. }: Completed, shared: &mut Shared) {
        let part = self.sent.remove(&id).expect("the queue has checked the id");
        let request = self.requests.get_mut(&part.request).expect("it has this part left");
        if status == Status::PATH_ERROR && request.pending.due.elapsed() < QUEUE_TIME_MAX {
            return self.unsent.push_front(part);
        }
        let len = request.pending.op.len as usize;
        request.has_failed |= status != Status::SUCCESS;
        request.parts_left -= 1;
        if len > TRANSFER_MAX && !data.is_empty() {
            request.data.resize(len, 0);
            request.data[part.start..][..data.len()].copy_from_slice(&data);
        }
        if request.parts_left == 0 {
            let Pending { op, due, check } = &request.pending;
            let whole = if len > TRANSFER_MAX { &request.data[..] } else { &data };
            let outcome = check.finish(!request.has_failed, whole, shared.checker);
            shared.completions.push(Completion {
                op: *op,
                due: *due,
                ended: self.silent_since,
                outcome,
            });
            self.requests.remove(&part.request);
        }
    }

    pub(super) fn check_alive(&self) -> io::Result<()> {
        if !self.requests.is_empty() && self.silent_since.elapsed() > SILENCE_MAX {
            return Err(io::Error::other(format!("no reply came for {SILENCE_MAX:?}")));
        }
        Ok(())
    }

    /// As [for NBD](super::connection::Connection::abandon).
    pub(super) fn abandon(self, completions: &mut Vec<Completion>) {
        let ended = Instant::now();
        let begun = self.requests.into_values().map(|it| (it.pending.op, it.pending.due));
        let fail = |(op, due)| Completion { op, due, ended, outcome: Outcome::Error };
        completions.extend(begun.chain(self.waiting).map(fail));
    }
}
