//! One NBD connection that never blocks, with any number of requests in flight.

use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use mio::net::TcpStream;
use rustc_hash::FxHashMap;
use twinsite_nbd::wire::{RequestHeader, command, magic};

use crate::check::{Checker, Fault, OpenRead, OpenWrite, Place};
use crate::load::{Class, Op};

const REPLY_HEADER: usize = 16;

/// A gateway answers within 10 seconds, so one that is silent for this long has failed.
const SILENCE_MAX: Duration = Duration::from_secs(15);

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
}

struct Pending {
    op: Op,
    due: Instant,
    check: Check,
}

enum Check {
    Write(OpenWrite),
    Read(OpenRead),
    Nothing,
}

pub(super) struct Connection {
    stream: TcpStream,
    outgoing: BytesMut,
    incoming: BytesMut,
    pending: FxHashMap<u64, Pending>,
    next_cookie: u64,
    silent_since: Instant,
}

impl Connection {
    pub(super) fn new(stream: TcpStream) -> Connection {
        Connection {
            stream,
            outgoing: BytesMut::new(),
            incoming: BytesMut::new(),
            pending: FxHashMap::default(),
            next_cookie: 0,
            silent_since: Instant::now(),
        }
    }

    /// Queues a request for the next [`Connection::flush`].
    pub(super) fn queue(&mut self, op: Op, due: Instant, checker: &Checker) {
        let command = match op.class {
            Class::Write | Class::JournalWrite => command::WRITE,
            Class::Read | Class::JournalRead => command::READ,
            Class::Zero => command::WRITE_ZEROES,
        };
        let cookie = self.queue_header(command, op.place.offset, op.len);
        let check = match command {
            command::WRITE => {
                let start = self.outgoing.len();
                self.outgoing.resize(start + op.len as usize, 0);
                Check::Write(checker.begin_write(op.place, &mut self.outgoing[start..]))
            }
            command::READ => Check::Read(checker.begin_read(op.place, op.len)),
            _ => Check::Nothing,
        };
        if self.pending.is_empty() {
            self.silent_since = Instant::now();
        }
        self.pending.insert(cookie, Pending { op, due, check });
    }

    fn queue_header(&mut self, command: u16, offset: u64, len: u32) -> u64 {
        self.next_cookie += 1;
        let header = RequestHeader { flags: 0, command, cookie: self.next_cookie, offset, len };
        header.encode(&mut self.outgoing);
        header.cookie
    }

    /// Sends as much as the socket takes.
    pub(super) fn flush(&mut self) -> io::Result<()> {
        while !self.outgoing.is_empty() {
            match self.stream.write(&self.outgoing) {
                Ok(written) => self.outgoing.advance(written),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Takes every reply that has arrived, and checks it.
    pub(super) fn receive(
        &mut self,
        scratch: &mut [u8],
        checker: &Checker,
        completions: &mut Vec<Completion>,
    ) -> io::Result<()> {
        loop {
            let read = match self.stream.read(scratch) {
                Ok(0) => return Err(io::Error::other("the server hung up")),
                Ok(read) => read,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            let now = Instant::now();
            self.silent_since = now;
            self.incoming.extend_from_slice(&scratch[..read]);
            while let Some(completion) = self.next_reply(now, checker)? {
                completions.push(completion);
            }
            if read < scratch.len() {
                return Ok(());
            }
        }
    }

    fn next_reply(&mut self, ended: Instant, checker: &Checker) -> io::Result<Option<Completion>> {
        let Some((mut header, rest)) = self.incoming.split_at_checked(REPLY_HEADER) else {
            return Ok(None);
        };
        let (start, succeeded) = (header.get_u32(), header.get_u32() == 0);
        let cookie = header.get_u64();
        let Some(pending) = self.pending.get(&cookie).filter(|_| start == magic::SIMPLE_REPLY)
        else {
            return Err(io::Error::other("the server sent a reply to no request"));
        };
        let has_data = succeeded && matches!(pending.check, Check::Read(_));
        let Some(data) = rest.get(..if has_data { pending.op.len as usize } else { 0 }) else {
            return Ok(None);
        };
        let outcome = pending.check.finish(succeeded, data, checker);
        let completion = Completion { op: pending.op, due: pending.due, ended, outcome };
        self.incoming.advance(REPLY_HEADER + data.len());
        self.pending.remove(&cookie);
        Ok(Some(completion))
    }

    pub(super) fn check_alive(&self) -> io::Result<()> {
        if !self.pending.is_empty() && self.silent_since.elapsed() > SILENCE_MAX {
            return Err(io::Error::other(format!("no reply came for {SILENCE_MAX:?}")));
        }
        Ok(())
    }

    /// Fails all that is in flight. The checker is not told: no error was received, so nothing
    /// says when those writes may land.
    pub(super) fn abandon(self, completions: &mut Vec<Completion>) {
        let ended = Instant::now();
        let fail = |Pending { op, due, .. }| Completion { op, due, ended, outcome: Outcome::Error };
        completions.extend(self.pending.into_values().map(fail));
    }

    pub(super) fn say_goodbye(mut self) {
        self.queue_header(command::DISCONNECT, 0, 0);
        // It is only a courtesy, so it may fail.
        let _ = self.flush();
    }
}

impl Check {
    fn finish(&self, succeeded: bool, data: &[u8], checker: &Checker) -> Outcome {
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
