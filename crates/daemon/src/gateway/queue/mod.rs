//! Every request from its arrival to its answer, and when each may enter the machine.
//!
//! A request waits for two reasons: the [`Budget`] has no room, or it is a write and its volume has
//! **orphans**. Those are writes still in the machine whose connection has dropped. The host will
//! reconnect and write those blocks again, and an orphan must not land on top of that.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use twinsite_nbd::ConnectionId;
use twinsite_protocol::extent::BLOCK;
use twinsite_protocol::gateway::{Command, GatewayInput, Tag, VolumeAddress};
use twinsite_protocol::ids::VolumeId;
use twinsite_protocol::time::Instant;

use super::budget::Budget;

/// The machine counts its 10 seconds from when it gets a request, but a host from when it sent it.
/// So one that had to wait is given up this long after it came, which leaves it time to expire.
const WAITER_PATIENCE: Duration = Duration::from_secs(7);

/// Each connection has a limit of its own, so it takes over a hundred full ones to reach this.
const WAITING_BYTES_MAX: u64 = 4 << 30;

/// Dropping an `R` fails its request.
pub(super) struct Queue<R> {
    last_tag: u64,
    running: HashMap<Tag, Running<R>>,
    budget: Budget,
    orphans: HashMap<VolumeId, usize>,
    /// One line for each volume that has requests waiting. They take turns.
    lines: VecDeque<VecDeque<Request<R>>>,
    waiting_bytes: u64,
    /// When to give up the running requests that had to wait.
    deadlines: HashMap<Tag, Instant>,
    /// For the machine.
    pub(super) inputs: Vec<GatewayInput>,
}

pub(super) struct Request<R> {
    pub(super) connection: ConnectionId,
    pub(super) address: VolumeAddress,
    pub(super) command: Command,
    pub(super) came: Instant,
    pub(super) reply: R,
}

struct Running<R> {
    connection: ConnectionId,
    address: VolumeAddress,
    weight: u64,
    writes: bool,
    /// None once the connection has dropped.
    reply: Option<R>,
}

impl<R> Request<R> {
    fn writes(&self) -> bool {
        matches!(self.command, Command::Write(_))
    }

    /// At least a block, so that a limit on bytes limits the number of requests too.
    fn weight(&self) -> u64 {
        BLOCK.max(match &self.command {
            Command::Read(extent) => extent.len,
            Command::Write(piece) => piece.payload(),
            Command::Map(_) => 0,
        })
    }

    fn deadline(&self) -> Instant {
        self.came + WAITER_PATIENCE
    }
}

impl<R> Queue<R> {
    pub(super) fn new() -> Queue<R> {
        Queue {
            last_tag: 0,
            running: HashMap::new(),
            budget: Budget::default(),
            orphans: HashMap::new(),
            lines: VecDeque::new(),
            waiting_bytes: 0,
            deadlines: HashMap::new(),
            inputs: Vec::new(),
        }
    }

    pub(super) fn submit(&mut self, request: Request<R>) {
        let line = self.lines.iter().position(|line| line[0].address == request.address);
        if line.is_none() && self.may_start(&request) {
            self.start(request);
        } else if self.waiting_bytes < WAITING_BYTES_MAX {
            self.waiting_bytes += request.weight();
            match line {
                Some(line) => self.lines[line].push_back(request),
                None => self.lines.push_back([request].into()),
            }
        }
    }

    /// The machine has answered. Returns where the answer goes, if anybody still wants it.
    pub(super) fn finish(&mut self, tag: Tag) -> Option<R> {
        let running = self.running.remove(&tag).expect("a request is answered once");
        self.budget.release(running.address.group, running.weight);
        self.deadlines.remove(&tag);
        if running.writes && running.reply.is_none() {
            let volume = running.address.volume;
            match self.orphans.remove(&volume).expect("every orphan is counted") {
                1 => {}
                count => drop(self.orphans.insert(volume, count - 1)),
            }
        }
        running.reply
    }

    /// Starts whatever waiting requests can start.
    pub(super) fn advance(&mut self) {
        let mut blocked = 0;
        while let Some(line) = self.lines.get(blocked) {
            if !self.may_start(&line[0]) {
                blocked += 1;
                continue;
            }
            let mut line = self.lines.remove(blocked).expect("it was just seen");
            let request = line.pop_front().expect("no line is empty");
            if !line.is_empty() {
                self.lines.push_back(line);
            }
            self.waiting_bytes -= request.weight();
            let deadline = request.deadline();
            let tag = self.start(request);
            self.deadlines.insert(tag, deadline);
        }
    }

    /// A connection has dropped.
    pub(super) fn abandon(&mut self, connection: ConnectionId) {
        self.drop_waiting(|request| request.connection == connection);
        for (&tag, running) in &mut self.running {
            if running.connection == connection && running.reply.take().is_some() {
                self.inputs.push(GatewayInput::Abandon(tag));
                if running.writes {
                    *self.orphans.entry(running.address.volume).or_default() += 1;
                }
            }
        }
    }

    /// Gives up the requests that waited and are running out of time.
    pub(super) fn expire(&mut self, now: Instant) {
        if self.lines.iter().any(|line| line[0].deadline() <= now) {
            self.drop_waiting(|request| request.deadline() <= now);
        }
        let late = self.deadlines.extract_if(|_, deadline| *deadline <= now);
        self.inputs.extend(late.map(|(tag, _)| GatewayInput::Abandon(tag)));
    }

    fn may_start(&self, request: &Request<R>) -> bool {
        !(request.writes() && self.orphans.contains_key(&request.address.volume))
            && self.budget.has_room(request.address.group, request.weight())
    }

    fn start(&mut self, request: Request<R>) -> Tag {
        self.last_tag += 1;
        let (tag, weight, writes) = (Tag(self.last_tag), request.weight(), request.writes());
        let Request { connection, address, command, reply, .. } = request;
        self.budget.take(address.group, weight);
        self.running
            .insert(tag, Running { connection, address, weight, writes, reply: Some(reply) });
        self.inputs.push(GatewayInput::Request(tag, address, command));
        tag
    }

    fn drop_waiting(&mut self, doomed: impl Fn(&Request<R>) -> bool) {
        self.lines.retain_mut(|line| {
            line.retain(|request| !doomed(request));
            !line.is_empty()
        });
        self.waiting_bytes = self.lines.iter().flatten().map(Request::weight).sum();
    }
}

#[cfg(test)]
mod tests;
