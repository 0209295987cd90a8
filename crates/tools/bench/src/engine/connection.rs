//! One NBD connection that never blocks, with any number of requests in flight.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use rustc_hash::FxHashMap;
use socket2::Socket;
use twinsite_nbd::wire::{RequestHeader, command, magic};

use super::QUEUE_TIME_MAX;
use super::poller::Poller;
use crate::check::{Checker, Fault, OpenRead, OpenWrite, Place};
use crate::load::{Class, Op};

const REPLY_HEADER: usize = 16;

/// A gateway answers within 10 seconds, so one that is silent for this long has failed.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(15);

/// The depth of a host's queue for one volume. Further requests wait, which counts as latency.
const IN_FLIGHT_MAX: usize = 1024;

/// A request that has been answered, or never will be.
pub(super) struct Completion {
    pub(super) op: Op,
    pub(super) due: Instant,
    pub(super) ended: Instant,
    pub(super) outcome: Outcome,
}

pub(super) enum Outcome {
    Success,
    Error,
    Wrong(Place, Fault),
    /// The request waited for so long that it was dropped instead of being sent.
    Unsent,
}

pub(super) struct Pending {
    pub(super) op: Op,
    pub(super) due: Instant,
    pub(super) check: Check,
}

pub(super) enum Check {
    Write(OpenWrite),
    Read(OpenRead),
    Nothing,
}

/// What the connections of one thread share. Thousands of buffers would not stay in the cache.
pub(super) struct Shared<'a> {
    pub(super) checker: &'a Checker,
    /// Holds one request while it is sent, or the bytes of one read from a socket.
    pub(super) buffer: Vec<u8>,
    pub(super) completions: Vec<Completion>,
}

pub(super) struct Connection {
    stream: Socket,
    /// Whether the socket has failed, and another is being opened.
    pub(super) is_away: bool,
    /// Requests that are due but not yet sent. [`QUEUE_TIME_MAX`] bounds this queue.
    waiting: VecDeque<(Op, Instant)>,
    /// The rest of a request of which the socket took only a part.
    outgoing: BytesMut,
    awaits_room: bool,
    /// The start of a reply that is not yet complete.
    incoming: Vec<u8>,
    pending: FxHashMap<u64, Pending>,
    next_cookie: u64,
    silent_since: Instant,
}

impl Connection {
    pub(super) fn new(stream: Socket) -> Connection {
        Connection {
            stream,
            is_away: false,
            waiting: VecDeque::new(),
            outgoing: BytesMut::new(),
            awaits_room: false,
            incoming: Vec::new(),
            pending: FxHashMap::default(),
            next_cookie: 0,
            silent_since: Instant::now(),
        }
    }

    pub(super) fn submit(&mut self, op: Op, due: Instant, shared: &mut Shared) -> io::Result<()> {
        self.waiting.push_back((op, due));
        self.send_waiting(shared)
    }

    /// Goes on with a new socket, and queues the requests in flight again, in their order.
    pub(super) fn resume(&mut self, stream: Socket, checker: &Checker) {
        (self.stream, self.is_away, self.awaits_room) = (stream, false, false);
        (self.outgoing, self.incoming) = Default::default();
        let mut pending = Vec::from_iter(&self.pending);
        pending.sort_unstable_by_key(|(cookie, _)| **cookie);
        for (&cookie, Pending { op, check, .. }) in pending {
            let ((command, payload), offset) = (command_and_payload(*op), op.place.offset);
            RequestHeader { flags: 0, command, cookie, offset, len: op.len }
                .encode(&mut self.outgoing);
            if let Check::Write(write) = check {
                let start = self.outgoing.len();
                self.outgoing.resize(start + payload, 0);
                checker.fill_again(write, &mut self.outgoing[start..]);
            }
        }
    }

    /// It must follow each attempt to send.
    pub(super) fn watch_room(&mut self, poller: &Poller, key: u32) -> io::Result<()> {
        if self.awaits_room == self.outgoing.is_empty() {
            self.awaits_room = !self.awaits_room;
            poller.watch_room(&self.stream, key, self.awaits_room)?;
        }
        Ok(())
    }

    /// Sends as much as the socket takes.
    pub(super) fn flush(&mut self, shared: &mut Shared) -> io::Result<()> {
        if !self.outgoing.is_empty() {
            let written = write_some(&mut self.stream, &self.outgoing)?;
            self.outgoing.advance(written);
            if self.outgoing.is_empty() {
                self.outgoing = BytesMut::new();
            }
        }
        self.send_waiting(shared)
    }

    /// Each request has a system call of its own, as it has on a real host.
    fn send_waiting(&mut self, shared: &mut Shared) -> io::Result<()> {
        while let Some(&(op, due)) = self.waiting.front() {
            let now = Instant::now();
            if now - due > QUEUE_TIME_MAX {
                self.waiting.pop_front();
                shared.completions.push(Completion {
                    op,
                    due,
                    ended: now,
                    outcome: Outcome::Unsent,
                });
                continue;
            }
            if self.is_away || !self.outgoing.is_empty() || self.pending.len() == IN_FLIGHT_MAX {
                break;
            }
            self.waiting.pop_front();
            if self.pending.is_empty() {
                self.silent_since = now;
            }
            let request = self.encode(op, due, shared);
            let written = write_some(&mut self.stream, request)?;
            self.outgoing.extend_from_slice(&request[written..]);
        }
        Ok(())
    }

    /// Returns the bytes of the request, which counts as in flight from now on.
    fn encode<'a>(&mut self, op: Op, due: Instant, shared: &'a mut Shared) -> &'a [u8] {
        let (command, payload) = command_and_payload(op);
        let len = RequestHeader::SIZE + payload;
        shared.buffer.resize(len.max(shared.buffer.len()), 0);
        let (mut header, payload) = shared.buffer[..len].split_at_mut(RequestHeader::SIZE);
        self.next_cookie += 1;
        let (cookie, offset) = (self.next_cookie, op.place.offset);
        RequestHeader { flags: 0, command, cookie, offset, len: op.len }.encode(&mut header);
        let check = match command {
            command::WRITE => Check::Write(shared.checker.begin_write(op.place, payload)),
            command::READ => Check::Read(shared.checker.begin_read(op.place, op.len)),
            _ => Check::Nothing,
        };
        self.pending.insert(cookie, Pending { op, due, check });
        &shared.buffer[..len]
    }

    /// Takes every reply that has arrived, and checks it.
    pub(super) fn receive(&mut self, shared: &mut Shared) -> io::Result<()> {
        loop {
            let read = match self.stream.read(&mut shared.buffer) {
                Ok(0) => return Err(io::Error::other("the server closed the connection")),
                Ok(read) => read,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            let now = Instant::now();
            self.silent_since = now;
            let mut incoming = std::mem::take(&mut self.incoming);
            let mut unread = &shared.buffer[..read];
            if !incoming.is_empty() {
                incoming.extend_from_slice(unread);
                unread = &incoming;
            }
            while let Some(completion) = self.next_reply(&mut unread, now, shared.checker)? {
                shared.completions.push(completion);
            }
            // While a long reply arrives, its start is not copied again.
            self.incoming =
                if std::ptr::eq(unread, &incoming[..]) { incoming } else { unread.to_vec() };
            if read < shared.buffer.len() {
                return Ok(());
            }
        }
    }

    /// Takes one reply from the front of `unread`, if all of it is there.
    fn next_reply(
        &mut self,
        unread: &mut &[u8],
        ended: Instant,
        checker: &Checker,
    ) -> io::Result<Option<Completion>> {
        let Some((mut header, rest)) = unread.split_at_checked(REPLY_HEADER) else {
            return Ok(None);
        };
        let (start, succeeded) = (header.get_u32(), header.get_u32() == 0);
        let cookie = header.get_u64();
        let Some(pending) = self.pending.get(&cookie).filter(|_| start == magic::SIMPLE_REPLY)
        else {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                "the server sent a reply to no request",
            ));
        };
        let has_data = succeeded && matches!(pending.check, Check::Read(_));
        let len = if has_data { pending.op.len as usize } else { 0 };
        let Some((data, rest)) = rest.split_at_checked(len) else { return Ok(None) };
        let outcome = pending.check.finish(succeeded, data, checker);
        let completion = Completion { op: pending.op, due: pending.due, ended, outcome };
        *unread = rest;
        self.pending.remove(&cookie);
        Ok(Some(completion))
    }

    pub(super) fn check_alive(&self) -> io::Result<()> {
        if !self.pending.is_empty() && self.silent_since.elapsed() > SILENCE_MAX {
            return Err(io::Error::other(format!("no reply came for {SILENCE_MAX:?}")));
        }
        Ok(())
    }

    /// Fails every request. The checker is not told, because no error was received, and so nothing
    /// limits when the writes in flight may be applied.
    pub(super) fn abandon(self, completions: &mut Vec<Completion>) {
        let ended = Instant::now();
        let sent = self.pending.into_values().map(|pending| (pending.op, pending.due));
        let fail = |(op, due)| Completion { op, due, ended, outcome: Outcome::Error };
        completions.extend(sent.chain(self.waiting).map(fail));
    }

    pub(super) fn disconnect(mut self) {
        let command = command::DISCONNECT;
        RequestHeader { flags: 0, command, cookie: 0, offset: 0, len: 0 }
            .encode(&mut self.outgoing);
        // The socket is closed next in any case, so a failure here does not matter.
        let _ = write_some(&mut self.stream, &self.outgoing);
    }
}

fn command_and_payload(op: Op) -> (u16, usize) {
    match op.class {
        Class::Write | Class::JournalWrite => (command::WRITE, op.len as usize),
        Class::Read | Class::JournalRead => (command::READ, 0),
        Class::Zero => (command::WRITE_ZEROES, 0),
    }
}

/// Returns how many bytes the socket took. If that is not all, the poller reports when it has room.
fn write_some(stream: &mut Socket, bytes: &[u8]) -> io::Result<usize> {
    let mut written = 0;
    while written < bytes.len() {
        match stream.write(&bytes[written..]) {
            Ok(count) => written += count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            Err(error) => return Err(error),
        }
    }
    Ok(written)
}

impl Check {
    pub(super) fn finish(&self, succeeded: bool, data: &[u8], checker: &Checker) -> Outcome {
        match self {
            Check::Write(write) => checker.end_write(write, succeeded),
            Check::Read(read) if succeeded => {
                if let Err((place, fault)) = checker.end_read(read, data) {
                    return Outcome::Wrong(place, fault);
                }
            }
            Check::Read(_) | Check::Nothing => {}
        }
        if succeeded { Outcome::Success } else { Outcome::Error }
    }
}
