//! One direction of one connection: its packets are read, timed and written, unless a cut holds them.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use twinsite_net::stamp;

use super::Direction;
use super::packet::{Buffers, Packet};
use crate::gate::Gate;

/// Delivery begins this early, which is about what the relay's extra hop through the kernel takes.
const HEAD_START: Duration = Duration::from_micros(25);

const PACKETS_PER_WRITE: usize = 32;

/// The two flows of a connection share its sockets, which close when both are over.
/// So an end learns of the other's death only through the flow towards it, subject to cuts.
pub(crate) struct Flow {
    source: Arc<TcpStream>,
    sink: Arc<TcpStream>,
    /// A duplicate of the sink, made when that is first full. A poller has one entry for each descriptor,
    /// and the other flow has the sink's.
    room: Option<TcpStream>,
    has_been_full: bool,
    gate: Gate,
    direction: Arc<Direction>,
    input: Input,
    /// None while the gate is closed or the receiver is not keeping up, and the source is then not read.
    /// Nothing counts as sent before this, however long it has lain in the socket.
    free_since: Option<Instant>,
    /// When the wire's queue takes the last packet. None is read until then, so senders take turns.
    queued_at: Instant,
    /// About as much as the wire holds.
    packets: VecDeque<Packet>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Input {
    Empty,
    Readable,
    /// Readable, and the end follows with no further notice.
    Closing,
    Ended,
}

/// The flow has ended.
pub(super) struct Over;

impl Flow {
    pub(crate) fn new(
        source: Arc<TcpStream>,
        sink: Arc<TcpStream>,
        gate: Gate,
        direction: Arc<Direction>,
    ) -> Flow {
        let (now, input, packets) = (Instant::now(), Input::Empty, VecDeque::new());
        Flow {
            source,
            sink,
            room: None,
            has_been_full: false,
            gate,
            direction,
            input,
            free_since: Some(now),
            queued_at: now,
            packets,
        }
    }

    pub(super) fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.source.as_raw_fd()), token, Interest::READABLE)?;
        let watch = |it: &TcpStream| {
            registry.register(&mut SourceFd(&it.as_raw_fd()), token, Interest::WRITABLE)
        };
        self.room.iter().try_for_each(watch)
    }

    pub(super) fn deregister(&self, registry: &Registry) -> io::Result<()> {
        let mut sockets = self.room.iter().chain([&*self.source]);
        sockets.try_for_each(|it| registry.deregister(&mut SourceFd(&it.as_raw_fd())))
    }

    /// Has the poller report room in the sink, if that has been found full. It must follow each step.
    pub(super) fn watch_room(&mut self, registry: &Registry, token: Token) -> Result<(), Over> {
        if self.has_been_full && self.room.is_none() {
            let room = self.sink.try_clone().map_err(|_| Over)?;
            let source = &mut SourceFd(&room.as_raw_fd());
            registry.register(source, token, Interest::WRITABLE).map_err(|_| Over)?;
            self.room = Some(room);
        }
        Ok(())
    }

    pub(super) fn notice_input(&mut self, is_closing: bool) {
        if matches!(self.input, Input::Empty | Input::Readable) {
            self.input = if is_closing { Input::Closing } else { Input::Readable };
        }
    }

    /// When it next has something to do, unless one of its sockets or its gate changes first.
    pub(super) fn next_step(&self, now: Instant) -> Option<Instant> {
        self.free_since?;
        let reading = self.has_input().then(|| self.queued_at.max(now));
        self.packets.front().map(|it| it.arrival - HEAD_START).into_iter().chain(reading).min()
    }

    /// Writes what has arrived, and reads one packet if it may.
    pub(super) fn step(&mut self, now: Instant, buffers: &mut Buffers) -> Result<(), Over> {
        if !(self.gate.is_open() && self.deliver(now + HEAD_START, buffers)?) {
            self.free_since = None;
            return Ok(());
        }
        let free_since = *self.free_since.get_or_insert(now);
        if self.has_input()
            && self.queued_at <= now
            && let Some((count, age)) = self.read(&mut buffers.scratch)
        {
            let now = Instant::now();
            let arrival;
            (self.queued_at, arrival) = self.direction.send(count, now, age.min(now - free_since));
            self.packets.push_back(buffers.pack(count, arrival));
        }
        Ok(())
    }

    fn has_input(&self) -> bool {
        matches!(self.input, Input::Readable | Input::Closing)
    }

    /// Returns the number of bytes, which is 0 at the end, and how long ago they were sent.
    fn read(&mut self, scratch: &mut [u8]) -> Option<(usize, Duration)> {
        match stamp::receive(&*self.source, scratch) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.input = Input::Empty;
                None
            }
            Ok((0, _)) | Err(_) => {
                self.input = Input::Ended;
                Some((0, Duration::ZERO))
            }
            Ok((count, age)) => {
                if count < scratch.len() && self.input == Input::Readable {
                    self.input = Input::Empty;
                }
                Some((count, age))
            }
        }
    }

    /// Returns whether the sink has taken all that arrives `by` then.
    fn deliver(&mut self, by: Instant, buffers: &mut Buffers) -> Result<bool, Over> {
        while let Some(first) = self.packets.front().filter(|it| it.arrival <= by) {
            if first.bytes().is_empty() {
                // It fails only if the receiver is already gone.
                let _ = self.sink.shutdown(Shutdown::Write);
                return Err(Over);
            }
            match self.write(by, buffers) {
                Ok(count) => self.direction.note_delivered(count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.has_been_full = true;
                    return Ok(false);
                }
                Err(_) => return Err(Over),
            };
        }
        Ok(true)
    }

    fn write(&mut self, by: Instant, buffers: &mut Buffers) -> io::Result<usize> {
        let mut slices = [IoSlice::new(&[]); PACKETS_PER_WRITE];
        let arrived = self.packets.iter().take_while(|it| it.arrival <= by);
        let count = slices.iter_mut().zip(arrived).map(|(to, it)| *to = IoSlice::new(it.bytes()));
        let count = count.count();
        let written = (&*self.sink).write_vectored(&slices[..count])?;
        let mut left = written;
        while left > 0 {
            left -= self.packets[0].advance(left);
            if let Some(packet) = self.packets.pop_front_if(|it| it.bytes().is_empty()) {
                buffers.recycle(packet);
            }
        }
        Ok(written)
    }
}
