//! The gateway, which sends each request of a host to a replica that can serve it.
//!
//! The gateway hides failures by sending a request again, to whichever replica then reports an open
//! route. The log drops duplicates, so a resent write is applied once. Every write carries an
//! expiry time, after which no sequencer accepts it. The gateway reports an error only after that
//! time, so a write that failed cannot be ordered after a later one.
//!
//! Requests wait their turn in the `lane`s of their shard. See [`crate::flow`] for the whole path.
//!
//! A gateway whose process was paused may hold writes of hosts that gave up long ago and have since
//! written the same blocks through another gateway. So it sends no write for a short time after it
//! resumes, in which its driver finds out which hosts have disconnected. The same holds while a thread
//! that watches hosts' connections is stalled, although the rest of the process runs.

mod job;
mod lane;
mod limits;
mod shard;
mod shards;
#[cfg(test)]
mod tests;
mod timeout_scan;
mod write_barriers;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::job::Jobs;
use self::lane::Waiting;
use self::limits::Limits;
use self::shard::{Context, Shard};
use self::shards::Shards;
use self::timeout_scan::TimeoutScan;
use crate::connections::{Change, Connections, Heard};
use crate::flow::IoLimit;
use crate::types::extent::{Extent, Piece};
use crate::types::fence::{FencingToken, SessionChange, SessionNumber};
use crate::types::ids::{
    GatewayId, GroupId, Incarnation, NodeId, Peer, ShardIndex, Site, VolumeId, newtype,
};
use crate::types::layout::Placement;
pub use crate::types::outcome::{Failure, Outcome};
use crate::types::stages::WriteTimes;
use crate::types::time::{Instant, LEASE, REQUEST_LIFE, with_drift};
use crate::util::ready_queue::ReadyQueue;
use crate::util::rng::Rng;
use crate::wire::message::GroupMessage;
use crate::{Effect, Event, Machine};

/// How long writes are held after a pause. It is long enough for the driver to read what the kernel
/// has buffered for each socket, and so to see a close that is queued behind that data.
const RESUME_DELAY: Duration = Duration::from_millis(250);

newtype! {
    /// The driver's id for a request. It is unique among the requests that are not yet answered.
    Tag(u64)
}

/// Where a volume lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeAddress {
    pub group: GroupId,
    pub shard: ShardIndex,
    pub volume: VolumeId,
}

/// A host's request, of any size. The gateway splits it into parts.
#[derive(Clone, Debug)]
pub enum Command {
    Read(Extent),
    /// Writes data or zeros.
    Write(Piece, FencingToken),
    /// Asks which ranges of the extent hold data.
    Map(Extent),
    /// Opens, registers or closes a host's session on a volume. The answer is [`Outcome::Written`],
    /// or [`Failure::Fenced`] if the command opens a session that may not write. The driver sends a
    /// volume's session changes one at a time, to keep their order.
    Session(SessionNumber, SessionChange),
}

impl Command {
    fn is_logged(&self) -> bool {
        matches!(self, Command::Write(..) | Command::Session(..))
    }

    /// The bytes of data that the command reads or writes.
    fn payload(&self) -> u64 {
        match self {
            Command::Read(extent) => extent.len,
            Command::Write(piece, _) => piece.payload(),
            Command::Map(_) | Command::Session(..) => 0,
        }
    }
}

/// What an operator's limit applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LimitScope {
    Volume(VolumeId),
    Group(GroupId),
}

/// What the driver tells the gateway.
#[derive(Debug)]
pub enum GatewayInput {
    /// The nodes that hold a group's replicas, including replicas that are being moved away. The
    /// driver sends this before the group's first request, and again whenever it changes.
    Placements(GroupId, Vec<Placement>),
    /// A request, and how long it has already waited in the driver. One [`GatewayOutput::Done`]
    /// answers it within 10 seconds, including that wait. The driver bounds the outstanding
    /// requests with a [`Budget`](crate::flow::Budget).
    Request(Tag, VolumeAddress, Command, Duration),
    /// The host has disconnected, so the request is not sent again. It is still answered, once it
    /// can no longer be ordered after a later write. Until then no write to its volume starts.
    Abandon(Tag),
    /// The driver's thread with this number had passed on all that it knew of its hosts at this
    /// time. A thread that has said so must repeat it often, because the gateway counts as paused
    /// while any thread's latest time is more than a lease ago.
    Awake(usize, Instant),
    /// The request may have waited far longer than the driver said. It fails unless it has started.
    Shed(Tag),
    /// The volume's later writes must wait until all its earlier ones have been answered.
    Barrier(VolumeId),
    /// Sets or removes a limit, for the requests that arrive from now on.
    Limit(LimitScope, IoLimit),
}

/// What the gateway tells the driver.
#[derive(Debug)]
pub enum GatewayOutput {
    Done(Tag, Result<Outcome, Failure>),
    /// Where the time of a successful write went. Only a sample of the writes is reported.
    Timed(WriteTimes),
}

type ShardId = (GroupId, ShardIndex);

fn placements_in(placements: &[Placement], shard: ShardIndex) -> Vec<Placement> {
    placements.iter().copied().filter(|placement| placement.shard == shard).collect()
}

/// The gateway's state machine.
pub struct Gateway {
    context: Context,
    last_event: Instant,
    /// The latest [`GatewayInput::Awake`] of each of the driver's threads, and the earliest of these.
    threads_awake: BTreeMap<usize, Instant>,
    all_awake: Option<Instant>,
    resuming_until: Instant,
    jobs: Jobs,
    placements: BTreeMap<GroupId, Vec<Placement>>,
    shards: Shards,
    /// The shards that have requests outstanding.
    busy: TimeoutScan<ShardId>,
    /// The shards that may have something to send.
    ready: ReadyQueue<ShardId>,
    limits: Limits,
}

impl Gateway {
    /// The driver must pass a new `seed` at every start. A gateway keeps nothing on disk, so it
    /// sends no write until all the writes of its previous incarnation have expired.
    pub fn new(id: GatewayId, site: Site, seed: u64, now: Instant) -> Gateway {
        let context = Context {
            id,
            incarnation: Incarnation(Rng::new(seed).next_u32()),
            site,
            writes_from: now + with_drift(REQUEST_LIFE),
            connections: Connections::new(now),
        };
        Gateway {
            context,
            last_event: now,
            threads_awake: BTreeMap::new(),
            all_awake: None,
            resuming_until: now,
            jobs: Jobs::default(),
            placements: BTreeMap::new(),
            shards: Shards::default(),
            busy: TimeoutScan::default(),
            ready: ReadyQueue::default(),
            limits: Limits::default(),
        }
    }

    /// Whether the process has just resumed from a pause. While this holds, the driver should
    /// abandon the requests of hosts that have disconnected.
    pub fn is_resuming(&self, now: Instant) -> bool {
        self.was_paused(now) || now < self.resuming_until
    }

    fn was_paused(&self, now: Instant) -> bool {
        now.since(self.last_event) > LEASE || self.all_awake.is_some_and(|at| now.since(at) > LEASE)
    }

    fn resume(&mut self, now: Instant) {
        self.resuming_until = now + RESUME_DELAY;
        self.context.writes_from = self.context.writes_from.max(self.resuming_until);
    }

    fn handle_change(&mut self, now: Instant, change: Change) {
        for (id, shard) in self.shards.all() {
            match change {
                Change::Up(Peer::Node(node)) => shard.watch(&mut self.context, node),
                Change::Down(Peer::Node(node)) => shard.disconnect(now, node),
                Change::Up(_) | Change::Down(_) => return,
            }
            self.ready.extend(shard.has_unsent().then_some(id).into_iter());
        }
    }

    fn handle_message(
        &mut self,
        now: Instant,
        node: NodeId,
        group: GroupId,
        message: GroupMessage,
    ) {
        let mut shards = self.shards.of(group);
        let Some((id, shard)) = shards.find(|(_, shard)| shard.has_replica_on(node)) else {
            return;
        };
        match message {
            GroupMessage::Route(route) => shard.set_route(now, node, Some(route)),
            GroupMessage::Reply(request, reply) => {
                shard.handle_reply(now, &mut self.jobs, node, request, reply);
            }
            _ => return,
        }
        self.ready.extend(shard.has_unsent().then_some(id).into_iter());
    }

    fn handle_input(&mut self, now: Instant, input: GatewayInput) {
        match input {
            GatewayInput::Placements(group, placements) => {
                for (id, shard) in self.shards.of(group) {
                    shard.set_placements(now, &mut self.context, placements_in(&placements, id.1));
                }
                self.placements.insert(group, placements);
            }
            GatewayInput::Request(tag, address, command, waited) => {
                let id = (address.group, address.shard);
                let shard = self.shards.get_or_insert_with(id, || {
                    let placements =
                        self.placements.get(&address.group).map_or(&[][..], Vec::as_slice);
                    let mut shard = Shard::new(now, address.group);
                    shard.set_placements(
                        now,
                        &mut self.context,
                        placements_in(placements, address.shard),
                    );
                    shard
                });
                let (arrived, volume) = (now.before(waited), address.volume);
                let serial = self.jobs.open(tag, volume, &command);
                let due = match command {
                    Command::Session(..) => Ok(now),
                    _ => self.limits.reserve(now, arrived, address, command.payload()),
                };
                let request = Waiting { tag, serial, volume, command, arrived, due };
                shard.enqueue(now, &mut self.jobs, request);
                self.busy.insert(id);
                self.ready.push(id);
            }
            GatewayInput::Shed(tag) => self.jobs.shed(tag),
            GatewayInput::Barrier(volume) => self.jobs.add_barrier(volume),
            GatewayInput::Limit(scope, limit) => self.limits.set(scope, limit),
            GatewayInput::Abandon(tag) => self.jobs.abandon(tag),
            GatewayInput::Awake(thread, at) => {
                self.threads_awake.insert(thread, at);
                self.all_awake = self.threads_awake.values().min().copied();
            }
        }
    }

    fn handle_tick(&mut self, now: Instant) {
        self.busy.visit(|id| {
            let shard = self.shards.get_mut(id).expect("a busy shard is in use");
            shard.fail_overdue(now, &mut self.jobs);
            self.ready.extend(shard.has_unsent().then_some(id).into_iter());
            shard.is_busy()
        });
    }
}

impl Machine for Gateway {
    type Input = GatewayInput;
    type Output = GatewayOutput;

    fn handle(&mut self, now: Instant, event: Event<GatewayInput>) {
        if self.was_paused(now) {
            self.resume(now);
        }
        self.last_event = now;
        let heard = self.context.connections.handle(now, event);
        for change in self.context.connections.take_changes() {
            self.handle_change(now, change);
        }
        match heard {
            Some(Heard::Group(Peer::Node(node), group, message)) => {
                self.handle_message(now, node, group, message);
            }
            Some(Heard::Tick) => self.handle_tick(now),
            Some(Heard::Local(input)) => self.handle_input(now, input),
            Some(Heard::Group(..)) | None => {}
        }
    }

    fn poll(&mut self, now: Instant, effects: &mut Vec<Effect<GatewayOutput>>) {
        while let Some(id) = self.ready.pop() {
            let shard = self.shards.get_mut(id).expect("a ready shard is known");
            shard.send(now, &mut self.context, &mut self.jobs);
        }
        self.context.connections.flush(effects);
        effects.extend(self.jobs.take_answers().map(Effect::Local));
    }

    fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.context.connections.round_trip(peer)
    }
}
