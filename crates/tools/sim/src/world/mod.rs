//! The deployment: the real machines, on a simulated network, disks and clocks.
//!
//! The world judges nothing and plans nothing. It runs, takes orders, and posts [`Notice`]s.

mod cabinet;
mod clock;
mod drive;
mod engine;
mod gateway;
mod journal_watch;
mod network;
mod process;
mod program;
mod salvage;
mod server;
mod turns;
mod upgrade;
mod wire;
mod witness;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinsite_protocol::gateway::{ConnectionId, HostEffect, Saved};
use twinsite_protocol::node::Diverged;
use twinsite_protocol::types::config::{Config, Seal, TailLimit};
use twinsite_protocol::types::extent::Piece;
use twinsite_protocol::types::ids::{GatewayId, GroupId, Lsn, NodeId, Peer, Site, WitnessId};
use twinsite_protocol::types::snapshot::SnapshotMark;
use twinsite_protocol::types::status::{Arbitration, GroupStatus, ReplicaStatus};
use twinsite_protocol::types::store::ImageId;
use twinsite_protocol::types::time::WallTime;
use twinsite_protocol::wire::message::Channel;
use twinsite_protocol::witness::PromotionRefused;
use twinsite_protocol::witness::WitnessLanes;

pub(crate) use self::cabinet::GroupRecords;
pub(crate) use self::drive::FileDamage;
pub(crate) use self::journal_watch::JournalWatch;
pub(crate) use self::network::{Obstacle, Route};
pub(crate) use self::process::Death;
pub(crate) use self::program::Input;
pub(crate) use self::salvage::Salvage;
pub(crate) use self::wire::Medium;
use crate::agenda::{Agenda, Time, ms, us};
use crate::coverage::{Coverage, Mark};
use crate::rng::Rng;
use crate::topology::{ByNode, Topology};
use crate::trace::Trace;

pub(crate) struct World {
    pub(crate) now: Time,
    pub(crate) rng: Rng,
    pub(crate) topology: Topology,
    pub(crate) notices: VecDeque<Notice>,
    pub(crate) coverage: Coverage,
    pub(crate) trace: Trace,
    pub(crate) trace_heartbeats: bool,
    pub(crate) witnesses_await_recall: bool,
    pub(crate) witness_lanes: WitnessLanes,
    pub(crate) records_at_siblings: bool,
    pub(crate) has_local_reads: bool,
    /// Whether that is the gateways' setting, and not the groups'.
    pub(crate) gateways_read_locally: bool,
    pub(crate) has_limits: bool,
    pub(crate) starves_until: Time,
    /// Only a calm world has them.
    pub(crate) turns: Option<turns::Turns>,
    /// What the witnesses' wall clocks showed when the run began, had they always been as now.
    pub(crate) wall_origin: WallTime,
    agenda: Agenda<Happening>,
    network: network::Network,
    upgrade: Option<upgrade::Upgrade>,
    processes: Vec<process::Process>,
    disk_health: Vec<DiskHealth>,
    drives: ByNode<drive::Drive>,
    /// The seed that the lanes of each running node share.
    node_seeds: BTreeMap<NodeId, u64>,
    has_harmed_a_disk: bool,
    /// All that a member has sent to a copy, or a witness has saved.
    tail_limits: Vec<(GroupId, TailLimit)>,
    cabinets: Vec<cabinet::Cabinet>,
    gateway_folders: BTreeMap<GatewayId, Saved>,
    gateway_runs: BTreeMap<GatewayId, gateway::Run>,
}

/// Something that can be seen from outside a machine.
pub(crate) enum Notice {
    Started(Peer),
    Stopped(Peer),
    Paused(Peer),
    Resumed(Peer),
    /// A node stopped itself, or could not start, because of its disk.
    Aborted(NodeId),
    /// A checkpoint has ended, and what it wrote may have rotted before that. The memory and the journal
    /// hid such rot until now.
    RottenCheckpoint,
    /// A node's recovery ended at record `last`. `before` is what its journal should have held.
    Recovered {
        node: NodeId,
        before: JournalWatch,
        last: Lsn,
        damaged: bool,
    },
    /// A process sent a message or wrote a record.
    Did(Peer, Mark),
    /// A sequencer has said along this route that it is held for a snapshot.
    Held(Route),
    /// A witness or a member sent an announcement with this proposal in it.
    Granted(GroupId, Config),
    /// A node told a gateway that a request, or a part of one, has succeeded.
    Served(NodeId, GatewayId, GroupId),
    /// A node has made this diverged data durable.
    Saved(NodeId, Diverged),
    /// A joiner has added these pieces to its staged layer.
    Staged(NodeId, ImageId, Vec<Piece>),
    /// A node has logged that the rollback which keeps this snapshot takes place.
    RollsBack(NodeId, GroupId, SnapshotMark),
    /// A node has logged that a gateway of this site, which has no member, was cut off.
    LogsCut(GroupId, Site),
    /// This route has been obstructed, or its connection has ended.
    Struck(Route),
    /// A node has told a gateway that it does not serve the group.
    TurnedAway(NodeId, GatewayId, GroupId),
    Copies(NodeId, Vec<ReplicaStatus>),
    /// A node's store has made a staged layer part of its image.
    Admitted(NodeId, GroupId),
    /// Or it has freed one.
    #[cfg_attr(not(test), expect(dead_code, reason = "only the races count room"))]
    Discarded(NodeId, GroupId),
    Sealed(NodeId, GroupId, Seal),
    /// A copy that is out has given up its seal, if it had one.
    Unsealed(NodeId, GroupId),
    Groups(WitnessId, Vec<GroupStatus>),
    Arbitration(WitnessId, Arbitration),
    Promotion(WitnessId, GroupId, Result<(), PromotionRefused>),
    /// A gateway answers a host, or asks about one.
    Host {
        connection: ConnectionId,
        effect: HostEffect,
        /// The node whose message completed the request, where that can be told.
        from: Option<NodeId>,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum DiskHealth {
    #[default]
    Good,
    /// Each operation takes up to this long.
    Slow(Duration),
    Hung,
    Full,
}

impl DiskHealth {
    fn is_stuck(self) -> bool {
        matches!(self, DiskHealth::Hung | DiskHealth::Full)
    }
}

/// A number after a process is the run that the happening belongs to.
enum Happening {
    /// A further lane has recovered, in the run with this seed.
    Boot(NodeId, u64),
    Tick(Peer, u32),
    Poll(Peer, u32),
    TurnEnds(Peer),
    Disk(NodeId, u32, engine::Worker),
    Save(WitnessId, u32),
    SavePoints(GatewayId, u32),
    Handshake(Route),
    Upgrade(upgrade::UpgradeStep),
    Arrival(Route, Channel),
}

impl World {
    /// Only `roomy` journals can take a steady load of long writes.
    pub(crate) fn new(
        topology: Topology,
        medium: Medium,
        roomy: bool,
        mut rng: Rng,
        trace: Trace,
    ) -> World {
        World {
            now: Time::ZERO,
            topology,
            notices: VecDeque::new(),
            coverage: Coverage::default(),
            trace,
            trace_heartbeats: false,
            witnesses_await_recall: false,
            witness_lanes: WitnessLanes::ONE,
            records_at_siblings: false,
            has_local_reads: false,
            gateways_read_locally: false,
            has_limits: false,
            starves_until: Time::ZERO,
            turns: None,
            wall_origin: WallTime(1 << 40),
            agenda: Agenda::default(),
            network: network::Network::new(topology, medium),
            upgrade: None,
            processes: topology.peers().map(|_| Default::default()).collect(),
            disk_health: topology.peers().map(|_| DiskHealth::Good).collect(),
            drives: topology.for_each_node(|_| drive::Drive::new(&mut rng, roomy)),
            node_seeds: BTreeMap::new(),
            has_harmed_a_disk: false,
            tail_limits: Vec::new(),
            gateway_folders: BTreeMap::new(),
            gateway_runs: BTreeMap::new(),
            cabinets: topology.witnesses().map(|_| Default::default()).collect(),
            rng,
        }
    }

    pub(crate) fn next_at(&self) -> Time {
        self.agenda.next_at()
    }

    /// Moves to `at`, or to just after the last event if that is later.
    pub(crate) fn advance(&mut self, at: Time) {
        self.now = at.max(self.now + Duration::from_nanos(1));
    }

    pub(crate) fn step(&mut self) {
        match self.agenda.pop() {
            Some(Happening::Boot(lane, seed))
                if self.node_seeds.get(&lane.disk()) == Some(&seed) =>
            {
                self.boot(Peer::Node(lane), Some(seed));
            }
            Some(Happening::Tick(peer, run)) if self.process(peer).run == run => self.tick(peer),
            Some(Happening::Poll(peer, run)) if self.process(peer).run == run => self.poll(peer),
            Some(Happening::Disk(node, run, worker))
                if self.process(Peer::Node(node)).run == run =>
            {
                self.work(node, worker);
            }
            Some(Happening::Save(witness, run))
                if self.process(Peer::Witness(witness)).run == run =>
            {
                self.save(witness);
            }
            Some(Happening::SavePoints(id, run)) if self.process(Peer::Gateway(id)).run == run => {
                self.save_points(id);
            }
            Some(Happening::TurnEnds(peer)) => self.end_turn(peer),
            Some(Happening::Upgrade(step)) => self.step_upgrade(step),
            Some(Happening::Handshake(route)) => self.handshake(route),
            Some(Happening::Arrival(route, channel)) => self.arrive(route, channel),
            _ => {}
        }
    }

    pub(crate) fn disk_health(&self, peer: Peer) -> DiskHealth {
        self.disk_health[self.topology.index(peer)]
    }

    pub(crate) fn set_disk_health(&mut self, peer: Peer, health: DiskHealth) {
        self.disk_health[self.topology.index(peer)] = health;
    }

    /// How long the next disk operation takes, or how long until a stuck one is looked at again.
    fn disk_latency(&mut self, peer: Peer) -> Duration {
        match self.disk_health(peer) {
            DiskHealth::Good if self.turns.is_some() => turns::SYNC,
            DiskHealth::Good if self.rng.chance(0.03) => self.rng.spread(ms(1)..=ms(20)),
            DiskHealth::Good => self.rng.spread(us(50)..=ms(2)),
            DiskHealth::Slow(most) => self.rng.within(most / 4..=most),
            DiskHealth::Hung | DiskHealth::Full => ms(100),
        }
    }

    fn after(&mut self, delay: Duration, happening: Happening) {
        self.agenda.add(self.now + delay, happening);
    }
}
