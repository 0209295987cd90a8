//! The far end of a direction: packets are written to their sinks on time, unless a cut holds them.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::net::{Shutdown, TcpStream};
use std::ops::ControlFlow;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;

use super::alarm::{Alarm, EarlyRiser};
use super::packet::{Payload, Spares};
use super::{Flow, Post, Shared, intake};
use crate::gate::Gate;

/// Delivery begins this early, which is about what the relay's extra hop through the kernel takes.
const HEAD_START: Duration = Duration::from_micros(25);

const PAYLOADS_PER_WRITE: usize = 256;

pub(super) enum Order {
    Carry(Token, Flow),
    ReviewGates,
    Stop,
}

pub(super) struct Outlet {
    /// Among those of its direction.
    number: usize,
    poll: Poll,
    alarm: EarlyRiser,
    shared: Arc<Shared>,
    sinks: FxHashMap<Token, Sink>,
    /// Flows that may have something to deliver.
    stirred: Vec<Token>,
}

impl Outlet {
    pub(super) fn new(number: usize, poll: Poll, shared: Arc<Shared>) -> io::Result<Outlet> {
        let alarm = EarlyRiser::new(Alarm::new(poll.registry())?);
        Ok(Outlet { number, poll, alarm, shared, sinks: FxHashMap::default(), stirred: Vec::new() })
    }

    pub(super) fn run(mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(1024);
        loop {
            let next_delivery = self.post().in_flight.peek(|packet| packet.arrival - HEAD_START);
            self.alarm.sleep(&mut self.poll, &mut events, next_delivery)?;
            self.stirred.extend(events.iter().map(|event| event.token()));
            if self.obey()?.is_break() {
                return Ok(());
            }
            self.sort_arrivals();
            self.deliver()?;
        }
    }

    fn post(&self) -> &Post {
        &self.shared.outlets[self.number]
    }

    fn obey(&mut self) -> io::Result<ControlFlow<()>> {
        while let Some(order) = self.post().orders.take() {
            match order {
                Order::Carry(token, Flow { source, sink, gate }) => {
                    let fd = &mut SourceFd(&sink.as_raw_fd());
                    self.poll.registry().register(fd, token, Interest::WRITABLE)?;
                    let intake = self.shared.open_flow(token);
                    self.sinks.insert(token, Sink::new(sink, gate, intake));
                    self.shared.intakes[intake].post(intake::Order::Add(token, source));
                }
                Order::ReviewGates => self.stirred.extend(self.sinks.keys()),
                Order::Stop => return Ok(ControlFlow::Break(())),
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn sort_arrivals(&mut self) {
        let by = Instant::now() + HEAD_START;
        while let Some(packet) = self.post().in_flight.take_if(|packet| packet.arrival <= by) {
            if let Some(sink) = self.sinks.get_mut(&packet.flow) {
                sink.end_arrived |= packet.payload.is_none();
                sink.arrived.extend(packet.payload);
                self.stirred.push(packet.flow);
            }
        }
    }

    fn deliver(&mut self) -> io::Result<()> {
        for token in self.stirred.drain(..) {
            let Some(sink) = self.sinks.get_mut(&token) else { continue };
            let state = sink.deliver(&self.shared);
            if std::mem::replace(&mut sink.state, state) == state {
                continue;
            }
            self.shared.intakes[sink.intake].post(match state {
                State::Clear => intake::Order::Release(token),
                State::Held => intake::Order::Hold(token),
                State::Over => {
                    self.poll.registry().deregister(&mut SourceFd(&sink.socket.as_raw_fd()))?;
                    self.sinks.remove(&token);
                    self.shared.open_flows.fetch_sub(1, Ordering::Relaxed);
                    intake::Order::Remove(token)
                }
            });
        }
        Ok(())
    }
}

struct Sink {
    socket: TcpStream,
    gate: Gate,
    /// The number of the one that reads the flow.
    intake: usize,
    /// Off the wire and not yet written. Holding the flow bounds it to about what the wire holds.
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
    fn new(socket: TcpStream, gate: Gate, intake: usize) -> Sink {
        Sink {
            socket,
            gate,
            intake,
            arrived: VecDeque::new(),
            end_arrived: false,
            state: State::Clear,
        }
    }

    fn deliver(&mut self, shared: &Shared) -> State {
        if !self.gate.is_open() {
            return State::Held;
        }
        while !self.arrived.is_empty() {
            match self.write(&shared.spares) {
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

    fn write(&mut self, spares: &Spares) -> io::Result<usize> {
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
            spares.recycle(payload);
        }
        Ok(written)
    }
}
