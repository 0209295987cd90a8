//! The near end of a direction: senders take turns at the queue, one packet each.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::ops::ControlFlow;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;

use super::alarm::Alarm;
use super::packet::Packet;
use super::{Shared, stamp};

/// How long reading may go on without a look for new senders and orders.
const READING_SPELL: Duration = Duration::from_micros(50);

pub(super) enum Order {
    Add(Token, TcpStream),
    /// The flow's bytes are piling up at the outlet. It is not read until it is released.
    Hold(Token),
    Release(Token),
    Remove(Token),
    Stop,
}

pub(super) struct Intake {
    /// Among those of its direction.
    number: usize,
    poll: Poll,
    alarm: Alarm,
    shared: Arc<Shared>,
    sources: FxHashMap<Token, Source>,
    line: VecDeque<Token>,
    scratch: Box<[u8]>,
}

impl Intake {
    pub(super) fn new(number: usize, poll: Poll, shared: Arc<Shared>) -> io::Result<Intake> {
        let (alarm, scratch) = (Alarm::new(poll.registry())?, shared.spares.take());
        let (sources, line) = Default::default();
        Ok(Intake { number, poll, alarm, shared, sources, line, scratch })
    }

    pub(super) fn run(mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(1024);
        loop {
            let now = Instant::now();
            let next_turn =
                self.line.front().map(|_| self.shared.wire().full_until(now).unwrap_or(now));
            self.alarm.sleep(&mut self.poll, &mut events, next_turn)?;
            for event in &events {
                self.update(event.token(), |source| source.notice_input(event.is_read_closed()));
            }
            if self.obey()?.is_break() {
                return Ok(());
            }
            self.admit();
        }
    }

    fn obey(&mut self) -> io::Result<ControlFlow<()>> {
        while let Some(order) = self.shared.intakes[self.number].take() {
            match order {
                Order::Add(token, socket) => {
                    let fd = &mut SourceFd(&socket.as_raw_fd());
                    self.poll.registry().register(fd, token, Interest::READABLE)?;
                    self.sources.insert(token, Source::new(socket));
                }
                Order::Hold(token) => self.update(token, |source| source.free_since = None),
                Order::Release(token) => {
                    self.update(token, |source| source.free_since = Some(Instant::now()));
                }
                Order::Remove(token) => {
                    let source = self.sources.remove(&token).expect("a flow ends once");
                    self.poll.registry().deregister(&mut SourceFd(&source.socket.as_raw_fd()))?;
                }
                Order::Stop => return Ok(ControlFlow::Break(())),
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Changes a source, and puts it in line if it then has something to send.
    fn update(&mut self, token: Token, change: impl FnOnce(&mut Source)) {
        let Some(source) = self.sources.get_mut(&token) else { return };
        change(source);
        if source.wants_to_send() && !source.in_line {
            source.in_line = true;
            self.line.push_back(token);
        }
    }

    fn admit(&mut self) {
        let start = Instant::now();
        while start.elapsed() < READING_SPELL
            && self.shared.wire().full_until(Instant::now()).is_none()
        {
            let Some(token) = self.line.pop_front() else { return };
            self.give_turn(token);
            self.update(token, |source| source.in_line = false);
        }
    }

    fn give_turn(&mut self, flow: Token) {
        let source = self.sources.get_mut(&flow).filter(|source| source.wants_to_send());
        if let Some((count, age)) = source.and_then(|source| source.read(&mut self.scratch)) {
            let now = Instant::now();
            let payload = (count > 0).then(|| self.shared.spares.pack(&mut self.scratch, count));
            // The lock keeps each outlet's packets in the order of their arrival.
            let mut wire = self.shared.wire();
            let arrival = wire.send(count, now, age);
            self.shared.outlet_of(flow).in_flight.post(Packet { flow, arrival, payload });
        }
    }
}

struct Source {
    socket: TcpStream,
    input: Input,
    /// None while held. Nothing counts as sent before this, however long it has lain in the socket.
    free_since: Option<Instant>,
    in_line: bool,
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
        Source { socket, input: Input::Empty, free_since: Some(Instant::now()), in_line: false }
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
        match stamp::receive(&self.socket, scratch) {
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
