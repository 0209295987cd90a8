//! The gateway, which decides everything between a host's bytes and the nodes.
//!
//! - `interface` is what its driver says about hosts, whatever protocol they speak.
//! - `hosts` knows who each host is, and whether its requests may still be sent.
//! - `admission` says when there is room for a request.
//! - `router` sends it to a replica, and again if that fails.
//! - `haste` has both favour the backlogs that are running out of time.
//! - `lanes` divides the shards among the gateways of one process.

mod admission;
mod haste;
mod hosts;
mod interface;
mod lanes;
mod router;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::admission::Admission;
use self::hosts::{Hosts, Need};
pub use self::interface::{
    Accepted, CheckId, ConnectionId, Demand, FormerPaths, Handshake, HostEffect, HostEvent,
    HostRequest, Identity, Proof, UNREAD_PRESUMED, Voucher,
};
pub use self::lanes::{Commons, Owners};
pub use self::router::{
    Acknowledged, Command, Cover, Cuts, PointChanges, Router, RouterInput, RouterOutput,
};
use crate::machine::Rejection;
use crate::types::ids::{GatewayId, GroupId, NodeId, Peer, ShardIndex, Site, VolumeId, newtype};
use crate::types::layout::Placement;
use crate::types::limit::VolumeLimits;
use crate::types::scope::Pass;
use crate::types::stages::WriteTimes;
use crate::types::store::ImageId;
use crate::types::time::Instant;
use crate::types::version::Version;
use crate::util::rng::Rng;
use crate::{Effect, Event, Machine};

newtype! {
    /// The driver's id for a request. It is unique among the requests that are not yet answered.
    /// Consecutive tags are the cheapest.
    Tag(u64)
}

impl From<Tag> for u64 {
    fn from(Tag(number): Tag) -> u64 {
        number
    }
}

/// Where a volume lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeAddress {
    pub group: GroupId,
    pub shard: ShardIndex,
    pub volume: VolumeId,
}

impl VolumeAddress {
    pub fn image(self) -> ImageId {
        ImageId { group: self.group, volume: self.volume }
    }
}

/// What the gateway's earlier runs have had its driver save.
#[derive(Clone, Debug, Default)]
pub struct Saved {
    /// A group's copies are told these as soon as the driver has given its placements.
    pub points: Acknowledged,
    pub cuts: Cuts,
}

impl Saved {
    /// Carries out a [`GatewayOutput::SavePoints`].
    pub fn change_points(&mut self, changes: PointChanges) {
        for (shard, point) in changes {
            match point {
                Some(point) => self.points.insert(shard, point),
                None => self.points.remove(&shard),
            };
        }
    }
}

/// What the driver tells the gateway.
#[derive(Debug)]
pub enum GatewayInput {
    Host(ConnectionId, HostEvent),
    /// A registered host has left these paths in good order, and has had the answers that they count.
    Parted(VolumeAddress, FormerPaths),
    /// See [`RouterInput::Placements`].
    Placements(GroupId, Vec<Placement>),
    /// See [`RouterInput::Passes`].
    Passes(Vec<(GroupId, Pass)>),
    /// All the volumes that have a limit, or whose group has. Every lane is told. It replaces the previous list.
    Limits(Vec<(VolumeAddress, VolumeLimits)>),
    /// The bytes a second that each volume may be written, so that resync gets its share of the link. Every lane
    /// is told. It lapses unless it is repeated.
    LimitWrites(std::num::NonZeroU64),
    /// See [`RouterInput::KeepConnected`].
    KeepConnected(BTreeSet<NodeId>),
    /// See [`RouterInput::Removed`].
    Removed(BTreeSet<NodeId>),
    /// The driver has carried out the oldest unanswered [`GatewayOutput::SavePoints`], or waits no longer for its disk.
    PointsSaved,
    /// Begin no further request. The process ends once it [has no writes](Gateway::has_writes_under_way).
    Stop,
}

/// What the gateway tells the driver.
#[derive(Debug)]
pub enum GatewayOutput {
    Host(ConnectionId, HostEffect),
    /// See [`RouterOutput::Timed`].
    Timed(Box<WriteTimes>),
    /// Save these in place of the last. Nothing waits for that.
    SaveCuts(Cuts),
    /// Save these changes. Writes wait for [`GatewayInput::PointsSaved`], so that must come well within
    /// a lease, whatever the disk does.
    SavePoints(PointChanges),
}

/// The gateway's state machine.
pub struct Gateway {
    hosts: Hosts,
    router: Router,
    /// It is empty between polls, and is kept for its capacity.
    routed: Vec<Effect<RouterOutput>>,
}

impl Gateway {
    /// The lane that `id` names, with its [part](Owners::deal) of what is `saved`. The driver must pass a
    /// new `seed` at every start.
    pub fn new(
        id: GatewayId,
        site: Site,
        seed: u64,
        now: Instant,
        saved: Saved,
        Commons { pool, buckets, timelines }: Commons,
    ) -> Gateway {
        let mut rng = Rng::new(seed);
        Gateway {
            hosts: Hosts::new(rng.next_u64(), site, Admission::new(id.lane(), pool, buckets)),
            router: Router::new(id, site, rng.next_u64(), now, saved).sharing(timelines),
            routed: Vec::new(),
        }
    }

    /// See [`Router::set_local_reads`].
    pub fn set_local_reads(&mut self, is_on: bool) {
        self.router.set_local_reads(is_on);
    }

    /// See [`Router::seal`].
    pub fn seal(&mut self, now: Instant) -> Duration {
        self.router.seal(now)
    }

    /// See [`Router::succeed`].
    pub fn succeed(&mut self, now: Instant, live_for: Duration) {
        self.router.succeed(now, live_for);
    }

    /// Tells it the version that is in force. It sends nothing of a later one.
    pub fn set_version(&mut self, in_force: Version) {
        self.hosts.set_version(in_force);
        self.router.set_version(in_force);
    }

    /// Whether the connection's announced request may be sent.
    pub fn is_admitted(&self, connection: ConnectionId) -> bool {
        self.hosts.is_admitted(connection)
    }

    /// What a registered host's connection leaves to one that [follows](HostEvent::Follows) it.
    pub fn paths_of(&self, id: ConnectionId) -> FormerPaths {
        self.hosts.paths_of(id)
    }

    /// Whether a request that has not been sent should fail now, so that its host is answered in time.
    pub fn is_overdue(&self, now: Instant, connection: ConnectionId, demand: Demand) -> bool {
        self.hosts.is_overdue(now, connection, demand)
    }

    pub fn has_writes_under_way(&self) -> bool {
        self.hosts.has_writes_under_way()
    }

    /// Whether a shard has yet to answer a request of the gateway's own.
    pub fn has_calls_under_way(&self) -> bool {
        self.hosts.has_calls_under_way()
    }

    fn route(&mut self, now: Instant, event: Event<RouterInput>) {
        self.feed_router(now);
        self.router.handle(now, event);
    }

    /// Returns whether the hosts had anything for the router.
    fn feed_router(&mut self, now: Instant) -> bool {
        let inputs = self.hosts.take_router_inputs();
        let has_inputs = inputs.len() > 0;
        inputs.for_each(|input| self.router.handle(now, Event::Local(input)));
        has_inputs
    }

    fn poll_router(&mut self, now: Instant, effects: &mut Vec<Effect<GatewayOutput>>) {
        self.router.poll(now, &mut self.routed);
        for effect in self.routed.drain(..) {
            match effect {
                Effect::Dial(peer) => effects.push(Effect::Dial(peer)),
                Effect::StopDialling(peer) => effects.push(Effect::StopDialling(peer)),
                Effect::Hurry(peer, hurries) => effects.push(Effect::Hurry(peer, hurries)),
                Effect::Close(peer) => effects.push(Effect::Close(peer)),
                Effect::Send(peer, message) => effects.push(Effect::Send(peer, message)),
                Effect::Local(RouterOutput::SaveCuts(cuts)) => {
                    effects.push(Effect::Local(GatewayOutput::SaveCuts(cuts)));
                }
                Effect::Local(RouterOutput::SavePoints(changes)) => {
                    effects.push(Effect::Local(GatewayOutput::SavePoints(changes)));
                }
                Effect::Local(RouterOutput::Timed(times)) => {
                    effects.push(Effect::Local(GatewayOutput::Timed(times)));
                }
                Effect::Local(RouterOutput::Done(tag, result, peer_wait)) => {
                    self.hosts.finish(now, tag, result, peer_wait);
                }
                Effect::Local(RouterOutput::Confirm(tag, stamp)) => {
                    self.hosts.hold(now, tag, Need::Stamp(stamp));
                }
                Effect::Local(RouterOutput::CheckHost(tag)) => {
                    self.hosts.hold(now, tag, Need::Check)
                }
                Effect::Local(RouterOutput::CheckCover(tag, cover)) => {
                    self.hosts.check_cover(tag, cover)
                }
                Effect::Local(RouterOutput::Committed(tag, at)) => self.hosts.note_commit(tag, at),
                Effect::Local(RouterOutput::RollCall(grant)) => {
                    self.hosts.answer_roll_call(now, grant)
                }
                Effect::Local(RouterOutput::Muster(address, loss, was_cut_off)) => {
                    self.hosts.answer_muster(now, address, loss, was_cut_off)
                }
                Effect::Local(RouterOutput::Inquiry(path, since)) => {
                    self.hosts.inquire(now, path, since)
                }
                Effect::Local(RouterOutput::Aborted(path, at)) => {
                    self.hosts.note_abort(now, path, at)
                }
                Effect::Local(RouterOutput::Lapse(group, shard)) => {
                    self.hosts.note_lapse(now, (group, shard))
                }
                Effect::Local(RouterOutput::TakeSeat(tag)) => self.hosts.hold(now, tag, Need::Seat),
            }
        }
    }
}

impl Machine for Gateway {
    type Input = GatewayInput;
    type Output = GatewayOutput;

    fn handle(&mut self, now: Instant, event: Event<GatewayInput>) {
        self.hosts.set_resuming(self.router.is_resuming(now));
        let input = match event {
            Event::Local(GatewayInput::Host(id, event)) => {
                return self.hosts.handle(now, id, event);
            }
            Event::Local(GatewayInput::Limits(it)) => {
                return self.hosts.admission().set_limits(now, it);
            }
            Event::Local(GatewayInput::LimitWrites(rate)) => {
                return self.hosts.admission().limit_writes(now, rate);
            }
            Event::Local(GatewayInput::Parted(address, it)) => return self.hosts.part(address, it),
            Event::Local(GatewayInput::Stop) => return self.hosts.stop(),
            Event::Local(GatewayInput::Placements(group, it)) => RouterInput::Placements(group, it),
            Event::Local(GatewayInput::Passes(all)) => RouterInput::Passes(all),
            Event::Local(GatewayInput::KeepConnected(nodes)) => RouterInput::KeepConnected(nodes),
            Event::Local(GatewayInput::Removed(nodes)) => RouterInput::Removed(nodes),
            Event::Local(GatewayInput::PointsSaved) => RouterInput::PointsSaved,
            Event::Connected(peer) => return self.route(now, Event::Connected(peer)),
            Event::Disconnected(peer) => return self.route(now, Event::Disconnected(peer)),
            Event::Receiving(peer, bytes) => return self.route(now, Event::Receiving(peer, bytes)),
            Event::Message(peer, message) => return self.route(now, Event::Message(peer, message)),
            Event::Starved(waited) => return self.route(now, Event::Starved(waited)),
            Event::Tick => {
                self.hosts.admission().set_common_time(now, self.router.common_time(now));
                self.hosts.tick(now);
                return self.route(now, Event::Tick);
            }
        };
        self.route(now, Event::Local(input));
    }

    fn poll(&mut self, now: Instant, effects: &mut Vec<Effect<GatewayOutput>>) {
        self.feed_router(now);
        loop {
            self.poll_router(now, effects);
            self.hosts.admit_waiting(now);
            if !self.feed_router(now) {
                break;
            }
        }
        let outputs = self.hosts.take_effects().map(|(id, it)| GatewayOutput::Host(id, it));
        effects.extend(outputs.map(Effect::Local));
    }

    fn due_heartbeats(&self, now: Instant, peers: &mut Vec<Peer>) {
        self.router.due_heartbeats(now, peers);
    }

    fn take_rejections(&mut self) -> BTreeMap<Peer, Rejection> {
        self.router.take_rejections()
    }

    fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.router.round_trip(peer)
    }
}
