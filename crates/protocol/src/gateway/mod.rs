//! The gateway, which takes a host's requests to a copy that can serve them.
//!
//! It hides failures by sending a request again, to whichever copy then says that it is open. The
//! log drops repeats. A write carries an expiry, and an error is given only once that has passed,
//! so a write that failed cannot land on top of a later one.
//!
//! A gateway that has been paused holds writes whose hosts may have given up long ago, and written
//! the same blocks through another. So while it is **waking** it sends no write, and its driver has
//! time to find out which hosts have left.

mod job;
mod shard;
mod shards;
#[cfg(test)]
mod tests;
mod timeout_scan;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::job::Jobs;
pub use self::shard::SEND_DEADLINE;
use self::shard::{Links, Shard, Turn, WindowWait};
use self::shards::Shards;
use self::timeout_scan::TimeoutScan;
use crate::connections::{Change, Connections, Heard};
use crate::types::class::Class;
use crate::types::extent::{Extent, Piece, Run};
use crate::types::fence::{Fenced, FencingToken, SessionChange, SessionNumber};
use crate::types::ids::{
    GatewayId, GroupId, Incarnation, NodeId, Peer, ShardIndex, Site, VolumeId, newtype,
};
use crate::types::layout::Placement;
use crate::types::time::{Instant, LEASE, REQUEST_LIFE, with_drift};
use crate::util::ready_queue::ReadyQueue;
use crate::util::rng::Rng;
use crate::wire::message::GroupMessage;
use crate::{Effect, Event, Machine};

/// Ample for reading what the kernel holds of a socket, behind which its close may be stuck.
const RESUME_DELAY: Duration = Duration::from_millis(250);

newtype! {
    /// The driver's name for a request, unique among those not yet answered.
    Tag(u64)
}

/// Where a volume lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeAddress {
    pub group: GroupId,
    pub shard: ShardIndex,
    pub volume: VolumeId,
}

/// A host's request, of any size. The gateway cuts it into parts.
#[derive(Clone, Debug)]
pub enum Command {
    Read(Extent),
    /// Data or zeros.
    Write(Piece, FencingToken),
    Map(Extent),
    /// Answered by [`Outcome::Written`], or by [`Failure::Fenced`] if it opens a session that may
    /// not write. The driver sends a volume's changes one at a time, to keep their order.
    Session(SessionNumber, SessionChange),
}

impl Command {
    fn is_logged(&self) -> bool {
        matches!(self, Command::Write(..) | Command::Session(..))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    /// Data and zeros that cover the extent, in order.
    Read(Vec<Piece>),
    /// The write is durable at every member.
    Written,
    /// Covers a prefix of the extent.
    Map(Vec<Run>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("no current copy serves this site")]
    Unavailable,
    #[error("the data failed its checksum and no other copy has it")]
    Lost,
    #[error("the volume has been deleted, or the request lies outside it")]
    OutOfRange,
    #[error("the node's disk is nearly full")]
    NoSpace,
    #[error(transparent)]
    Fenced(Fenced),
    #[error("the exclusive volume has too many connections")]
    TooManySessions,
}

#[derive(Debug)]
pub enum GatewayInput {
    /// Where a group's copies are, vacating ones included. It comes before the group's first
    /// request, and again whenever they change.
    Placements(GroupId, Vec<Placement>),
    /// Answered by one [`GatewayOutput::Done`] within 10 seconds, less the time that it has waited
    /// already. The driver bounds how many are outstanding.
    Request(Tag, VolumeAddress, Command, Duration),
    /// The host has gone, so the request is not sent again. It is still answered, once it can no
    /// longer land on top of a later write.
    Abandon(Tag),
}

#[derive(Debug)]
pub enum GatewayOutput {
    Done(Tag, Result<Outcome, Failure>),
}

type ShardId = (GroupId, ShardIndex);
type Sender = (ShardId, Class);

fn senders_of(id: ShardId, shard: &Shard) -> impl Iterator<Item = Sender> {
    shard.waiting_classes().map(move |class| (id, class))
}

fn placements_in(placements: &[Placement], shard: ShardIndex) -> Vec<Placement> {
    placements.iter().copied().filter(|placement| placement.shard == shard).collect()
}

pub struct Gateway {
    links: Links,
    last_event: Instant,
    resuming_until: Instant,
    jobs: Jobs,
    placements: BTreeMap<GroupId, Vec<Placement>>,
    shards: Shards,
    /// Those with requests outstanding, and those that may have something to send.
    busy: TimeoutScan<ShardId>,
    senders: ReadyQueue<Sender>,
    /// Those that are not looked at again until a window has room for them.
    blocked: BTreeMap<WindowWait, ReadyQueue<Sender>>,
}

impl Gateway {
    /// `seed` is fresh at every start. A gateway keeps nothing on disk, so it sends no write
    /// until those of its last run have expired.
    pub fn new(id: GatewayId, site: Site, seed: u64, now: Instant) -> Gateway {
        let links = Links {
            id,
            incarnation: Incarnation(Rng::new(seed).narrow()),
            site,
            writes_from: now + with_drift(REQUEST_LIFE),
            connections: Connections::new(now),
            windows: BTreeMap::new(),
        };
        Gateway {
            links,
            last_event: now,
            resuming_until: now,
            jobs: Jobs::default(),
            placements: BTreeMap::new(),
            shards: Shards::default(),
            busy: TimeoutScan::default(),
            senders: ReadyQueue::default(),
            blocked: BTreeMap::new(),
        }
    }

    /// Whether it has just been paused. The driver should abandon all that departed hosts have left.
    pub fn is_resuming(&self, now: Instant) -> bool {
        self.was_paused(now) || now < self.resuming_until
    }

    fn was_paused(&self, now: Instant) -> bool {
        now.since(self.last_event) > LEASE
    }

    fn handle_change(&mut self, now: Instant, change: Change) {
        for (id, shard) in self.shards.all() {
            match change {
                Change::Up(Peer::Node(node)) => shard.watch(&mut self.links, node),
                Change::Down(Peer::Node(node)) => shard.lose(now, &mut self.links, node),
                Change::Up(_) | Change::Down(_) => return,
            }
            self.senders.extend(senders_of(id, shard));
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
        let Some((id, shard)) = shards.find(|(_, shard)| shard.has_copy_on(node)) else { return };
        match message {
            GroupMessage::Route(route) => shard.reroute(now, node, Some(route)),
            GroupMessage::Reply(request, reply) => {
                shard.handle_reply(now, &mut self.links, &mut self.jobs, node, request, reply);
            }
            _ => return,
        }
        self.senders.extend(senders_of(id, shard));
    }

    fn handle_input(&mut self, now: Instant, input: GatewayInput) {
        match input {
            GatewayInput::Placements(group, placements) => {
                for (id, shard) in self.shards.of(group) {
                    shard.set_placements(now, &mut self.links, placements_in(&placements, id.1));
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
                        &mut self.links,
                        placements_in(placements, address.shard),
                    );
                    shard
                });
                for part in self.jobs.start(tag, command) {
                    shard.enqueue(now.before(waited), address.volume, part);
                }
                self.busy.insert(id);
                self.senders.extend(senders_of(id, shard));
            }
            GatewayInput::Abandon(tag) => self.jobs.abandon(tag),
        }
    }

    fn handle_tick(&mut self, now: Instant) {
        self.busy.visit(|id| {
            let shard = self.shards.get_mut(id).expect("a busy shard is in use");
            shard.give_up_overdue(now, &mut self.links, &mut self.jobs);
            self.senders.extend(senders_of(id, shard));
            shard.is_busy()
        });
    }

    /// Shards take turns, so that a busy one cannot keep a node's window to itself.
    fn next_sender(&mut self) -> Option<Sender> {
        let mut relieved = self.blocked.iter_mut().filter(|(it, _)| it.is_over(&self.links));
        let Some((&wait, waiting)) = relieved.next() else { return self.senders.pop() };
        let id = waiting.pop();
        if waiting.is_empty() {
            self.blocked.remove(&wait);
        }
        id
    }
}

impl Machine for Gateway {
    type Input = GatewayInput;
    type Output = GatewayOutput;

    fn handle(&mut self, now: Instant, event: Event<GatewayInput>) {
        if self.was_paused(now) {
            self.resuming_until = now + RESUME_DELAY;
            self.links.writes_from = self.links.writes_from.max(self.resuming_until);
        }
        self.last_event = now;
        let heard = self.links.connections.handle(now, event);
        for change in self.links.connections.take_changes() {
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
        while let Some(sender @ (id, class)) = self.next_sender() {
            let shard = self.shards.get_mut(id).expect("a sender is in use");
            match shard.take_turn(now, class, &mut self.links, &mut self.jobs) {
                Turn::Done => {}
                Turn::More => self.senders.push(sender),
                Turn::NoRoom(wait) => self.blocked.entry(wait).or_default().push(sender),
            }
        }
        self.links.connections.flush(effects);
        effects.extend(self.jobs.take_answers().map(Effect::Local));
    }

    fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.links.connections.round_trip(peer)
    }
}
