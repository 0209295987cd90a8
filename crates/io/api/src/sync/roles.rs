//! The sync client of each role: node, gateway and witness.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::sync::{Arc, Mutex, MutexGuard};

use twinsite_protocol::types::ids::{GatewayId, GroupId, Lane, NodeId, WitnessId};
use twinsite_protocol::types::status::{Arbitration, GroupStatus, ReplicaStatus};
use twinsite_protocol::types::traffic::TrafficSample;
use twinsite_protocol::witness::PromotionRefused;

use super::Contact;
use super::exchange::{self, Role, SyncThread};
use super::introduction::Introducer;
use super::tracker::{Tracker, Update};
use super::wire::{
    self, GatewayOrder, GatewayReport, GatewayStatus, LaneReport, NodeOrder, NodeReport, Notice,
    WitnessOrder, WitnessReport,
};
use super::{Changed, CopyUsage, Directory, DiskUse, DivergedStatus, OrderId};

/// The most notices that a witness queues while the manager is unreachable. It is enough for a few
/// stampedes.
const NOTICES_MAX: usize = 65_536;

/// Everything that a node reports to the manager.
#[derive(Clone, Debug)]
pub struct NodeStatus {
    /// Every lane that the node runs, in order. Their number never falls while the process lives.
    pub lanes: Vec<LaneStatus>,
    pub disk: Option<DiskUse>,
}

/// What one of a node's lanes holds.
#[derive(Clone, Debug)]
pub struct LaneStatus {
    pub copies: Update<ReplicaStatus>,
    pub diverged: Vec<DivergedStatus>,
    pub traffic: TrafficSample,
    /// `None` if it has not been measured since the previous status.
    pub usage: Option<Vec<CopyUsage>>,
}

/// Starts a node's sync thread.
///
/// `status` must inspect the node when it is called and never return an earlier snapshot, because
/// `wait in-sync` relies on a report's age. Returning `None` skips the report. `apply_orders` gets
/// each order once, and again after the node or the manager restarts. It must not drop any.
/// A copy keeps its lane when it moves, so an order may be for a lane that the node has yet to start.
pub fn node(
    manager: &Contact,
    id: NodeId,
    status: impl FnMut() -> Option<NodeStatus> + Send + 'static,
    apply_orders: impl FnMut(Lane, Vec<NodeOrder>) + Send + 'static,
) -> SyncThread {
    let role =
        Node { status: Box::new(status), apply_orders: Box::new(apply_orders), lanes: Vec::new() };
    exchange::spawn(manager, id, role)
}

/// Keeps a gateway's directory current, starting from the one that it had on disk.
///
/// `publish` gets the whole directory after each change. Once it returns, the operator is told that
/// the change is done, so hosts must see it by then. `status` is as for a [`node`].
pub fn gateway(
    manager: &Contact,
    id: GatewayId,
    directory: Directory,
    introducer: Introducer,
    publish: impl FnMut(&Directory, Changed) + Send + 'static,
    limit_writes: impl FnMut([Option<NonZeroU64>; 2]) + Send + 'static,
    status: impl FnMut() -> Option<GatewayStatus> + Send + 'static,
) -> SyncThread {
    let (publish, limit_writes, status) =
        (Box::new(publish), Box::new(limit_writes), Box::new(status));
    exchange::spawn(manager, id, Gateway { directory, introducer, publish, limit_writes, status })
}

/// Starts a witness's sync thread. The callbacks are as for a [`node`].
pub fn witness(
    manager: &Contact,
    id: WitnessId,
    status: impl FnMut() -> Option<Update<GroupStatus>> + Send + 'static,
    apply_orders: impl FnMut(Vec<WitnessOrder>) + Send + 'static,
) -> WitnessSync {
    let outbox = Arc::new(Outbox::default());
    let role = Witness {
        status: Box::new(status),
        apply_orders: Box::new(apply_orders),
        tracker: Tracker::new(|status: &GroupStatus| status.group),
        outbox: outbox.clone(),
        sent_up_to: 0,
    };
    WitnessSync { outbox, _thread: exchange::spawn(manager, id, role) }
}

/// Queues a witness's notices for the manager. Its methods never wait for the network.
#[must_use = "the witness stops talking to the manager when this is dropped"]
#[derive(Debug)]
pub struct WitnessSync {
    outbox: Arc<Outbox>,
    _thread: SyncThread,
}

impl WitnessSync {
    pub fn arbitration(&self, arbitration: Arbitration) {
        self.outbox.push(Notice::Arbitration(arbitration));
    }

    pub fn promotion(&self, group: GroupId, order: OrderId, result: Result<(), PromotionRefused>) {
        self.outbox.push(Notice::Promotion(group, order, result));
    }
}

#[derive(Debug, Default)]
struct Outbox(Mutex<Notices>);

#[derive(Debug, Default)]
struct Notices {
    last: u64,
    queue: VecDeque<(u64, Notice)>,
}

impl Outbox {
    fn lock(&self) -> MutexGuard<'_, Notices> {
        self.0.lock().expect("nothing panics while it holds the outbox")
    }

    fn push(&self, notice: Notice) {
        let notices = &mut *self.lock();
        if notices.queue.len() == NOTICES_MAX {
            notices.queue.pop_front();
        }
        notices.last += 1;
        notices.queue.push_back((notices.last, notice));
    }
}

type CollectStatus<Status> = Box<dyn FnMut() -> Option<Status> + Send>;
type ApplyOrders<Order> = Box<dyn FnMut(Vec<Order>) + Send>;

struct Node {
    status: CollectStatus<NodeStatus>,
    apply_orders: Box<dyn FnMut(Lane, Vec<NodeOrder>) + Send>,
    lanes: Vec<LaneTracker>,
}

struct LaneTracker {
    copies: Tracker<ReplicaStatus>,
    diverged: Tracker<DivergedStatus>,
    usage: Tracker<CopyUsage>,
}

impl Role for Node {
    const PATH: &str = wire::NODE_PATH;
    type Id = NodeId;
    type Body = NodeReport;
    type Order = (Lane, NodeOrder);

    fn collect(&mut self, full: bool) -> Option<Self::Body> {
        let NodeStatus { lanes, disk } = (self.status)()?;
        assert!(lanes.len() >= self.lanes.len(), "a lane ends only with its process");
        self.lanes.resize_with(lanes.len(), || LaneTracker {
            copies: Tracker::new(|status: &ReplicaStatus| status.group),
            diverged: Tracker::new(|status: &DivergedStatus| status.group),
            usage: Tracker::new(|usage: &CopyUsage| usage.group),
        });
        let lanes = self.lanes.iter_mut().zip(lanes).map(|(tracker, status)| LaneReport {
            copies: tracker.copies.changes(status.copies, full),
            diverged: tracker.diverged.changes(status.diverged, full),
            traffic: status.traffic,
            usage: tracker
                .usage
                .changes(status.usage.map_or(Update::Since(Default::default()), Update::All), full),
        });
        Some(NodeReport { lanes: lanes.collect(), disk })
    }

    fn confirm(&mut self) {
        for lane in &mut self.lanes {
            lane.copies.confirm();
            lane.diverged.confirm();
        }
    }

    fn apply_orders(&mut self, orders: Vec<Self::Order>) {
        let mut by_lane = BTreeMap::<_, Vec<_>>::new();
        orders.into_iter().for_each(|(lane, order)| by_lane.entry(lane).or_default().push(order));
        by_lane.into_iter().for_each(|(lane, orders)| (self.apply_orders)(lane, orders));
    }
}

type Publish = Box<dyn FnMut(&Directory, Changed) + Send>;

struct Gateway {
    directory: Directory,
    introducer: Introducer,
    publish: Publish,
    limit_writes: Box<dyn FnMut([Option<NonZeroU64>; 2]) + Send>,
    status: CollectStatus<GatewayStatus>,
}

impl Role for Gateway {
    const PATH: &str = wire::GATEWAY_PATH;
    type Id = GatewayId;
    type Body = GatewayReport;
    type Order = GatewayOrder;

    fn collect(&mut self, full: bool) -> Option<GatewayReport> {
        let listings = self.directory.volumes.iter().take_while(|_| full);
        let directory = listings.map(|(name, listing)| (name.clone(), listing.clone())).collect();
        let namespaces = if full { self.directory.nvme.ids.clone() } else { Default::default() };
        // Only a manager of version 21 marks any so.
        let hosts = self.directory.nvme.hosts.iter().filter(|it| full && it.1.may_replace);
        let registrations = hosts.map(|(name, it)| (name.clone(), it.clone())).collect();
        Some(GatewayReport { directory, status: (self.status)()?, namespaces, registrations })
    }

    fn confirm(&mut self) {}

    fn introducer(&self) -> Option<&Introducer> {
        Some(&self.introducer)
    }

    fn apply_orders(&mut self, mut orders: Vec<GatewayOrder>) {
        if let Some(&GatewayOrder::LimitWrites(limits)) = orders.last() {
            (self.limit_writes)(limits);
            orders.pop();
        }
        if orders.is_empty() {
            return;
        }
        let changed = self.directory.apply_all(orders);
        if changed != Changed::default() {
            (self.publish)(&self.directory, changed);
        }
    }
}

struct Witness {
    status: CollectStatus<Update<GroupStatus>>,
    apply_orders: ApplyOrders<WitnessOrder>,
    tracker: Tracker<GroupStatus>,
    outbox: Arc<Outbox>,
    sent_up_to: u64,
}

impl Role for Witness {
    const PATH: &str = wire::WITNESS_PATH;
    type Id = WitnessId;
    type Body = WitnessReport;
    type Order = WitnessOrder;

    fn collect(&mut self, full: bool) -> Option<WitnessReport> {
        let groups = self.tracker.changes((self.status)()?, full);
        let notices = self.outbox.lock();
        self.sent_up_to = notices.last;
        Some(WitnessReport { groups, notices: notices.queue.iter().cloned().collect() })
    }

    fn confirm(&mut self) {
        self.tracker.confirm();
        self.outbox.lock().queue.retain(|(number, _)| *number > self.sent_up_to);
    }

    fn apply_orders(&mut self, orders: Vec<WitnessOrder>) {
        (self.apply_orders)(orders);
    }
}
