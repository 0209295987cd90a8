//! Real nodes, witnesses and gateways over model stores, with control of each connection and disk.

mod gateways;
mod layouts;
mod network;
mod nodes;
mod sectors;
mod store;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use twinsite_protocol::gateway::{Acknowledged, Cuts, Router, Saved, Tag};
use twinsite_protocol::node::{DurableState, GiveUpId, Node, NodeInput, NodeOptions, Record};
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, Lsn, NodeId, Peer, ShardIndex, Site, VolumeId, WitnessId,
};
use twinsite_protocol::types::layout::{Layout, Placement, VolumeSpec};
use twinsite_protocol::types::outcome::{Failure, Outcome};
use twinsite_protocol::types::scrub::Completeness;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};
use twinsite_protocol::types::time::{Instant, TICK};
use twinsite_protocol::types::version::Version;
use twinsite_protocol::wire::message::{Message, Reply};
use twinsite_protocol::witness::{GroupRecord, SaveId, Witness};

pub(crate) use self::gateways::poll_and_save;
use self::store::{Sectors, Store};
use crate::common::layout;

/// These two have the first copies in [`Cluster::in_sync`], and site a is preferred.
pub(crate) const A: NodeId = NodeId(0);
pub(crate) const B: NodeId = NodeId(1);
pub(crate) const SPARE_A: NodeId = NodeId(2);
pub(crate) const SPARE_B: NodeId = NodeId(3);
pub(crate) const THIRD_A: NodeId = NodeId(4);
const WITH_SPARES: [NodeId; 5] = [A, B, SPARE_A, SPARE_B, THIRD_A];

/// The first shard of [`Cluster::serving`].
pub(crate) const A0: Peer = Peer::Node(NodeId(0));
pub(crate) const A1: Peer = Peer::Node(NodeId(1));
pub(crate) const B0: Peer = Peer::Node(NodeId(2));
pub(crate) const B1: Peer = Peer::Node(NodeId(3));
pub(crate) const NODES: [Peer; 4] = [A0, A1, B0, B1];
pub(crate) const WITNESS: Peer = Peer::Witness(WitnessId(0));
pub(crate) const STANDBY: Peer = Peer::Witness(WitnessId(1));

const VOLUME: VolumeSpec = VolumeSpec { id: VolumeId(1), shard: ShardIndex(0), size: 1 << 40 };

/// A node's disk is its whole journal.
pub(crate) type Disk = Vec<Record>;

pub(crate) type WitnessDisk = BTreeMap<GroupId, GroupRecord>;

/// A sender and a receiver.
type Path = (Peer, Peer);

/// A test may name a node by its id, or as a peer.
pub(crate) trait Process: Copy {
    fn peer(self) -> Peer;
}

impl Process for Peer {
    fn peer(self) -> Peer {
        self
    }
}

impl Process for NodeId {
    fn peer(self) -> Peer {
        Peer::Node(self)
    }
}

struct WitnessHost {
    witness: Witness,
    disk: WitnessDisk,
    /// Whether its saves never end.
    hangs: bool,
    /// When the present batch ends, with its last save.
    saving: Option<(Instant, SaveId)>,
    /// The last save of the next batch.
    unsaved: Option<SaveId>,
}

struct Host {
    id: NodeId,
    node: Node,
    journal: Disk,
    store: Store,
    /// Whether the store's lost sectors are reads that fail, and not wrong checksums.
    fails_reads: bool,
    diverged: Sectors,
    /// The offset at which the saved pieces end, including those of zeros.
    diverged_end: u64,
    /// The store's answers, each with the time at which it is ready.
    answers: VecDeque<(Instant, NodeInput)>,
    /// What each query takes beyond the cluster's time.
    query_delay: Duration,
    sync_time: Duration,
    /// When the present sync ends, and its last record.
    syncing: Option<(Instant, Lsn)>,
    /// The last record that waits for the next sync.
    unsynced: Option<Lsn>,
}

pub(crate) struct Cluster {
    pub(crate) now: Instant,
    /// How long a store takes for each query.
    pub(crate) query_time: Duration,
    /// What each block that a query fingerprints adds to that.
    pub(crate) block_time: Duration,
    /// How long the witness's disk takes for each batch of saves.
    pub(crate) witness_save_time: Duration,
    /// The witness's messages arrive only once in so many steps.
    pub(crate) witness_period: u64,
    /// If this is set, the witness's messages to [`A`] wait here for one more step.
    pub(crate) late_from_witness: Option<VecDeque<Message>>,
    /// How many further steps a message takes between nodes of different sites.
    pub(crate) link_steps: usize,
    /// What was sent there in each of the last steps.
    on_link: BTreeMap<Path, VecDeque<VecDeque<Message>>>,
    /// Whether a copy has told the witness that its exit would be clean.
    pub(crate) has_claimed_clean_exit: bool,
    /// A node that runs, but reaches no other process.
    pub(crate) isolated: Option<NodeId>,
    /// A node that does not run, but keeps its connections.
    pub(crate) frozen: Option<NodeId>,
    /// Whether what enters or leaves site b waits, as TCP keeps it through a brief cut.
    pub(crate) is_site_b_cut_off: bool,
    /// How often each site's gateway has said that its path has lapsed.
    pub(crate) lapses: [usize; 2],
    pub(crate) gateway_disks: [Cuts; 2],
    saved_points: [Acknowledged; 2],
    /// If this is set, saves of diverged data are listed here and are not acknowledged.
    pub(crate) held_saves: Option<Vec<GiveUpId>>,
    /// Whether the operator ends every wait of a witness at once, so that no wait hides the failure of another rule.
    operator_vouches: bool,
    /// What the nodes have answered, in a cluster without gateways.
    pub(crate) replies: Vec<Reply>,
    /// The nodes' answers to orders to write back.
    pub(crate) written_back: Vec<
        Result<
            Vec<twinsite_protocol::types::extent::Extent>,
            twinsite_protocol::node::WriteBackRefused,
        >,
    >,
    /// How long [`Cluster::run_until`] waits.
    patience: Duration,
    /// Without stores, no query is answered.
    has_stores: bool,
    layout: Layout,
    hosts: Vec<Host>,
    witnesses: Vec<WitnessHost>,
    gateways: Vec<Router>,
    stopped: BTreeSet<Peer>,
    /// What is on its way over each open connection, by sender and receiver.
    in_flight: BTreeMap<Path, VecDeque<Message>>,
    is_split: bool,
    cut: BTreeSet<Path>,
    /// The paths on which only heartbeats arrive.
    held: BTreeSet<Path>,
    /// The paths that carry heartbeats, and one other message in each step.
    slow: BTreeSet<Path>,
    /// If this is set, the requests of site a's gateway to [`A`] wait here.
    stalled: Option<VecDeque<Message>>,
    /// The paths that drop large messages, each with whether one has blocked its data channel.
    narrow: BTreeMap<Path, bool>,
    answers: BTreeMap<Tag, Result<Outcome, Failure>>,
    requests: u64,
}

pub(crate) fn placement(node: NodeId) -> Placement {
    Placement { shard: ShardIndex(0), site: Site::BOTH[node.0 as usize % 2], node }
}

fn site_of(peer: Peer) -> Option<Site> {
    match peer {
        Peer::Node(node) => Some(placement(node).site),
        Peer::Gateway(gateway) => Some(Site::BOTH[gateway.0 as usize]),
        Peer::Witness(_) => None,
    }
}

fn start(id: NodeId, journal: &[Record], witnesses: usize, now: Instant) -> Node {
    let mut durable_state = DurableState::default();
    journal.iter().for_each(|record| durable_state.apply(record, &mut Vec::new()));
    let (witnesses, seed) = ((0..witnesses as u8).map(WitnessId).collect(), now.0 + id.disk().0);
    Node::new(NodeOptions { id, witnesses, seed }, durable_state, Lsn(0), now)
}

fn index(peer: Peer) -> usize {
    match peer {
        Peer::Node(node) => node.number() as usize + NODES.len() * usize::from(node.lane().0),
        Peer::Witness(witness) => witness.0.into(),
        Peer::Gateway(gateway) => gateway.0 as usize,
    }
}

impl Cluster {
    /// Founds a group with one volume on [`A`] and [`B`], and waits until it is in sync.
    pub(crate) fn in_sync() -> Cluster {
        let mut cluster = Cluster::without_volumes();
        cluster.create_volume();
        cluster
    }

    pub(crate) fn without_volumes() -> Cluster {
        let mut cluster = Cluster::without_a_group();
        cluster.place(&[A, B], &[]);
        cluster.await_members(&[A, B]);
        cluster
    }

    /// Five nodes with stores, one witness, and a gateway at each site.
    pub(crate) fn without_a_group() -> Cluster {
        let now = Instant(0);
        let gateway = |id: u32| {
            Router::new(
                GatewayId(id.into()),
                Site::BOTH[id as usize],
                id.into(),
                now,
                Saved::default(),
            )
        };
        Cluster {
            patience: Duration::from_secs(60),
            has_stores: true,
            gateways: [0, 1].map(gateway).into(),
            ..Cluster::on(layout(), WITH_SPARES.map(|id| (id, Disk::new())).into(), 1)
        }
    }

    /// Founds a group with two copies a site, and waits until it serves. [`NODES`] have the first shard.
    pub(crate) fn serving(shards: u64) -> Cluster {
        let placement = |node: u64| Placement {
            shard: ShardIndex(node as u16 / 4),
            site: if node % 4 < 2 { Site::A } else { Site::B },
            node: NodeId(node),
        };
        let placements = (0..4 * shards).map(placement).collect();
        let mut cluster = Cluster::new(&Layout { placements, ..layout() }, 2);
        cluster.run_until("the group serves", |it| it.serving_nodes() == NODES);
        cluster
    }

    /// Starts so many witnesses, and a node for each placement, numbered from 0. It has no gateways
    /// and no stores.
    pub(crate) fn new(layout: &Layout, witnesses: u8) -> Cluster {
        let disk = |id| (id, vec![Record::Layout(id, layout.clone().into())]);
        let mut disks = Vec::from_iter(layout.placements.iter().map(|it| disk(it.node)));
        disks.sort_by_key(|(id, _)| index(id.peer()));
        Cluster::on(layout.clone(), disks, witnesses)
    }

    fn on(layout: Layout, disks: Vec<(NodeId, Disk)>, witnesses: u8) -> Cluster {
        let now = Instant(0);
        let host = |(id, journal): (NodeId, Disk)| Host {
            id,
            node: start(id, &journal, witnesses.into(), now),
            journal,
            store: Store::default(),
            fails_reads: false,
            diverged: Sectors::new(),
            diverged_end: 0,
            answers: VecDeque::new(),
            query_delay: Duration::ZERO,
            sync_time: Duration::ZERO,
            syncing: None,
            unsynced: None,
        };
        let witness = |id| WitnessHost {
            witness: Witness::new(WitnessId(id), id.into(), Vec::new(), now)
                .with_version(Version::NEWEST),
            disk: WitnessDisk::new(),
            hangs: false,
            saving: None,
            unsaved: None,
        };
        Cluster {
            now,
            query_time: Duration::ZERO,
            block_time: Duration::ZERO,
            witness_save_time: Duration::ZERO,
            witness_period: 1,
            late_from_witness: None,
            link_steps: 0,
            on_link: BTreeMap::new(),
            has_claimed_clean_exit: false,
            isolated: None,
            frozen: None,
            is_site_b_cut_off: false,
            lapses: [0; 2],
            saved_points: Default::default(),
            gateway_disks: Default::default(),
            held_saves: None,
            operator_vouches: true,
            replies: Vec::new(),
            written_back: Vec::new(),
            patience: Duration::from_secs(20),
            has_stores: false,
            layout,
            hosts: disks.into_iter().map(host).collect(),
            witnesses: (0..witnesses).map(witness).collect(),
            gateways: Vec::new(),
            stopped: BTreeSet::new(),
            in_flight: BTreeMap::new(),
            is_split: false,
            cut: BTreeSet::new(),
            slow: BTreeSet::new(),
            held: BTreeSet::new(),
            stalled: None,
            narrow: BTreeMap::new(),
            answers: BTreeMap::new(),
            requests: 0,
        }
    }

    /// The process loses power, and its peers are not told.
    pub(crate) fn stop(&mut self, process: impl Process) {
        self.disconnect(process.peer());
        self.stopped.insert(process.peer());
    }

    pub(crate) fn run_for(&mut self, millis: u64) {
        let end = self.now + Duration::from_millis(millis);
        self.run_until("the time has passed", |it| it.now >= end);
    }

    #[track_caller]
    pub(crate) fn run_until(&mut self, goal: &str, is_reached: impl Fn(&Cluster) -> bool) {
        let deadline = self.now + self.patience;
        while !is_reached(self) {
            assert!(self.now < deadline, "it never came about that {goal}");
            self.step();
        }
    }

    /// Each message, sync and query takes one step.
    pub(crate) fn step(&mut self) {
        self.now = self.now + TICK / 5;
        self.connect();
        self.deliver_arrivals();
        self.running_nodes().into_iter().for_each(|node| self.poll_node(node));
        self.running_witnesses().into_iter().for_each(|witness| self.poll_witness(witness));
        self.poll_gateways();
    }

    #[track_caller]
    pub(crate) fn await_members(&mut self, nodes: &[NodeId]) {
        let wanted = Some(BTreeSet::from_iter(nodes.iter().copied()));
        self.run_until("these are the members", |it| it.serving_members() == wanted);
    }

    /// Waits until these are the members, and none knows of a block that it could fetch.
    #[track_caller]
    pub(crate) fn await_whole(&mut self, nodes: &[NodeId]) {
        self.await_members(nodes);
        self.run_until("the members are whole", |it| {
            nodes.iter().all(|node| it.completeness(*node) == Some(Completeness::Whole))
        });
    }

    /// The members of the newest configuration, once they all serve under it.
    pub(crate) fn serving_members(&self) -> Option<BTreeSet<NodeId>> {
        let config = self.witness_config()?;
        let members = BTreeSet::from_iter(config.members.iter().map(|it| it.node));
        let serves = |status: ReplicaStatus| {
            status.state == ReplicaState::Serving && status.config.as_ref() == Some(&config)
        };
        members.iter().all(|node| self.status(*node).is_some_and(serves)).then_some(members)
    }

    /// Those of the first shard.
    pub(crate) fn serving_nodes(&self) -> Vec<Peer> {
        let serves =
            |node| self.live_status(node).is_some_and(|it| it.state == ReplicaState::Serving);
        NODES.into_iter().filter(|node| serves(*node)).collect()
    }
}
