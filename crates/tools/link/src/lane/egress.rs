//! The far end of a lane. It writes each packet to its sink at its time of arrival, unless a cut
//! holds it.

use std::collections::{HashMap, VecDeque};
use std::io::{self, ErrorKind, IoSlice, Write};
use std::net::{Shutdown, TcpStream};
use std::ops::ControlFlow;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use super::packet::{BufferPool, Payload};
use super::timer::{PreciseTimer, Timer};
use super::{EgressQueue, Flow, Shared, ingress};
use crate::gate::Gate;

/// Delivery begins this early, which is about what the relay's extra hop through the kernel takes.
const HEAD_START: Duration = Duration::from_micros(25);

const PAYLOADS_PER_WRITE: usize = 256;

pub(super) enum Command {
    Carry(Token, Flow),
    ReviewGates,
    Stop,
}

pub(super) struct Egress {
    /// The index of this egress in its lane.
    number: usize,
    poll: Poll,
    timer: PreciseTimer,
    shared: Arc<Shared>,
    sinks: HashMap<Token, Sink>,
    /// Flows that may have something to deliver.
    ready: Vec<Token>,
}

impl Egress {
    pub(super) fn new(number: usize, poll: Poll, shared: Arc<Shared>) -> io::Result<Egress> {
        let timer = PreciseTimer::new(Timer::new(poll.registry())?);
        Ok(Egress { number, poll, timer, shared, sinks: HashMap::new(), ready: Vec::new() })
    }

    pub(super) fn run(mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(1024);
        loop {
            let next_delivery = self.queue().in_flight.peek(|packet| packet.arrival - HEAD_START);
            self.timer.sleep(&mut self.poll, &mut events, next_delivery)?;
            self.ready.extend(events.iter().map(|event| event.token()));
            if self.handle_commands()?.is_break() {
                return Ok(());
            }
            self.sort_arrivals();
            self.deliver()?;
        }
    }

    fn queue(&self) -> &EgressQueue {
        &self.shared.egresses[self.number]
    }

    fn handle_commands(&mut self) -> io::Result<ControlFlow<()>> {
        while let Some(command) = self.queue().commands.take() {
            match command {
                Command::Carry(token, Flow { source, sink, gate }) => {
                    let fd = &mut SourceFd(&sink.as_raw_fd());
                    self.poll.registry().register(fd, token, Interest::WRITABLE)?;
                    self.sinks.insert(token, Sink::new(sink, gate));
                    self.shared.ingress.post(ingress::Command::Add(token, source));
                }
                Command::ReviewGates => self.ready.extend(self.sinks.keys()),
                Command::Stop => return Ok(ControlFlow::Break(())),
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn sort_arrivals(&mut self) {
        let by = Instant::now() + HEAD_START;
        while let Some(packet) = self.queue().in_flight.take_if(|packet| packet.arrival <= by) {
            if let Some(sink) = self.sinks.get_mut(&packet.flow) {
                sink.end_arrived |= packet.payload.is_none();
                sink.arrived.extend(packet.payload);
                self.ready.push(packet.flow);
            }
        }
    }

    fn deliver(&mut self) -> io::Result<()> {
        for token in self.ready.drain(..) {
            let Some(sink) = self.sinks.get_mut(&token) else { continue };
            let state = sink.deliver(&self.shared);
            if std::mem::replace(&mut sink.state, state) == state {
                continue;
            }
            self.shared.ingress.post(match state {
                State::Clear => ingress::Command::Release(token),
                State::Held => ingress::Command::Hold(token),
                State::Over => {
                    self.poll.registry().deregister(&mut SourceFd(&sink.socket.as_raw_fd()))?;
                    self.sinks.remove(&token);
                    ingress::Command::Remove(token)
                }
            });
        }
        Ok(())
    }
}

struct Sink {
    socket: TcpStream,
    gate: Gate,
    /// The payloads that have arrived but are not written yet. A held flow is not read, so this is
    /// bounded by about what the wire holds.
    arrived: VecDeque<Payload>,
    end_arrived: bool,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Clear,
    /// The gate is closed or the receiver is not keeping up.
    Held,
    Over,
}

impl Sink {
    fn new(socket: TcpStream, gate: Gate) -> Sink {
        Sink { socket, gate, arrived: VecDeque::new(), end_arrived: false, state: State::Clear }
    }

    fn deliver(&mut self, shared: &Shared) -> State {
        if !self.gate.is_open() {
            return State::Held;
        }
        while !self.arrived.is_empty() {
            match self.write(&shared.pool) {
                Ok(count) => shared.delivered_bytes.fetch_add(count as u64, Ordering::Relaxed),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return State::Held,
                Err(_) => return State::Over,
            };
        }
        if self.end_arrived {
            // It fails only if the receiver is already gone.
            let _ = self.socket.shutdown(Shutdown::Write);
            return State::Over;
        }
        State::Clear
    }

    fn write(&mut self, pool: &BufferPool) -> io::Result<usize> {
        let payloads = self.arrived.iter().take(PAYLOADS_PER_WRITE);
        let slices: Vec<_> = payloads.map(|payload| IoSlice::new(payload.bytes())).collect();
        let written = (&self.socket).write_vectored(&slices)?;
        let mut left = written;
        while let Some(mut payload) = self.arrived.pop_front() {
            left -= payload.advance(left);
            if !payload.bytes().is_empty() {
                self.arrived.push_front(payload);
                break;
            }
            pool.recycle(payload);
        }
        Ok(written)
    }
}
