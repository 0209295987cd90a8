//! The near end of a lane. It reads from the senders in turn, one packet each, into the wire's
//! queue.

use std::collections::{HashMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::ops::ControlFlow;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use super::packet::Packet;
use super::timer::Timer;
use super::wire::Wire;
use super::{Shared, timestamp};

/// The longest time spent reading before the thread checks for new senders and commands.
const READ_SLICE: Duration = Duration::from_micros(50);

pub(super) enum Command {
    Add(Token, TcpStream),
    /// The flow's bytes are piling up at the egress. It is not read until it is released.
    Hold(Token),
    Release(Token),
    Remove(Token),
    Stop,
}

pub(super) struct Ingress {
    poll: Poll,
    timer: Timer,
    wire: Wire,
    shared: Arc<Shared>,
    sources: HashMap<Token, Source>,
    ready_queue: VecDeque<Token>,
    scratch: Box<[u8]>,
}

impl Ingress {
    pub(super) fn new(poll: Poll, wire: Wire, shared: Arc<Shared>) -> io::Result<Ingress> {
        let (timer, scratch) = (Timer::new(poll.registry())?, shared.pool.take());
        let (sources, ready_queue) = Default::default();
        Ok(Ingress { poll, timer, wire, shared, sources, ready_queue, scratch })
    }

    pub(super) fn run(mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(1024);
        loop {
            let now = Instant::now();
            let next_turn =
                self.ready_queue.front().map(|_| self.wire.full_until(now).unwrap_or(now));
            self.timer.sleep(&mut self.poll, &mut events, next_turn)?;
            for event in &events {
                self.update(event.token(), |source| source.notice_input(event.is_read_closed()));
            }
            if self.handle_commands()?.is_break() {
                return Ok(());
            }
            self.admit();
        }
    }

    fn handle_commands(&mut self) -> io::Result<ControlFlow<()>> {
        while let Some(command) = self.shared.ingress.take() {
            match command {
                Command::Add(token, socket) => {
                    let fd = &mut SourceFd(&socket.as_raw_fd());
                    self.poll.registry().register(fd, token, Interest::READABLE)?;
                    self.sources.insert(token, Source::new(socket));
                }
                Command::Hold(token) => self.update(token, |source| source.free_since = None),
                Command::Release(token) => {
                    self.update(token, |source| source.free_since = Some(Instant::now()));
                }
                Command::Remove(token) => {
                    let source = self.sources.remove(&token).expect("a flow ends once");
                    self.poll.registry().deregister(&mut SourceFd(&source.socket.as_raw_fd()))?;
                }
                Command::Stop => return Ok(ControlFlow::Break(())),
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Changes a source, and queues it for reading if it then has something to send.
    fn update(&mut self, token: Token, change: impl FnOnce(&mut Source)) {
        let Some(source) = self.sources.get_mut(&token) else { return };
        change(source);
        if source.wants_to_send() && !source.is_queued {
            source.is_queued = true;
            self.ready_queue.push_back(token);
        }
    }

    fn admit(&mut self) {
        let start = Instant::now();
        while start.elapsed() < READ_SLICE && self.wire.full_until(Instant::now()).is_none() {
            let Some(token) = self.ready_queue.pop_front() else { return };
            self.give_turn(token);
            self.update(token, |source| source.is_queued = false);
        }
    }

    fn give_turn(&mut self, flow: Token) {
        let source = self.sources.get_mut(&flow).filter(|source| source.wants_to_send());
        if let Some((count, age)) = source.and_then(|source| source.read(&mut self.scratch)) {
            let arrival = self.wire.send(count, Instant::now(), age);
            let payload = (count > 0).then(|| self.shared.pool.pack(&mut self.scratch, count));
            self.shared.egress_of(flow).in_flight.post(Packet { flow, arrival, payload });
        }
    }
}

struct Source {
    socket: TcpStream,
    input: Input,
    /// When the flow was added or last released, or `None` while it is held. No bytes count as sent
    /// before this time, however long they have been in the socket.
    free_since: Option<Instant>,
    is_queued: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Input {
    Empty,
    Readable,
    /// Readable, and the end follows with no further notice.
    Closing,
    Ended,
}

impl Source {
    fn new(socket: TcpStream) -> Source {
        Source { socket, input: Input::Empty, free_since: Some(Instant::now()), is_queued: false }
    }

    fn wants_to_send(&self) -> bool {
        matches!(self.input, Input::Readable | Input::Closing) && self.free_since.is_some()
    }

    fn notice_input(&mut self, closing: bool) {
        if matches!(self.input, Input::Empty | Input::Readable) {
            self.input = if closing { Input::Closing } else { Input::Readable };
        }
    }

    /// Returns the number of bytes, which is 0 at the end, and how long ago they were sent.
    fn read(&mut self, scratch: &mut [u8]) -> Option<(usize, Duration)> {
        match timestamp::receive(&self.socket, scratch) {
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
                Some((count, self.free_since.map_or(age, |since| age.min(since.elapsed()))))
            }
        }
    }
}
