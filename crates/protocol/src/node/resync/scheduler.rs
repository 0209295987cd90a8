//! The order in which a lane reads for its resyncs, and the limits that they share.
//!
//! Three limits apply. The operator's [`Cap`] is a token bucket. A window bounds the bytes that
//! have been read and not yet staged, and so adapts to the disks. The throttle of each [`Path`]
//! adapts to the link.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::cap::{Cap, CapUse};
use super::path::Path;
use super::probe_rtt::ProbeRtt;
use super::quiesce_limiter::QuiesceLimiter;
use crate::connections::Connections;
use crate::node::durable_state::DurableReplica;
use crate::types::ids::{GroupId, NodeId, Peer, Site};
use crate::types::layout::ResyncLimit;
use crate::types::resync::Importance;
use crate::types::time::Instant;
use crate::window::Window;

/// How long foreground traffic counts as active after the last mirrored write.
const FOREGROUND_HOLD: Duration = Duration::from_secs(5);

/// A resync's position in the queue. The lowest rank runs first, until it is done or outranked, so
/// that groups regain their redundancy one after another instead of all at the end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// The shard is frozen, so hosts are waiting.
    Frozen,
    /// Ordered by the group's rank, and then by this joiner's bytes left per million bytes of volume.
    Live(GroupRank, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct GroupRank {
    pub(super) standing: Standing,
    pub(super) importance: Importance,
    /// The bytes left to copy per million bytes of volume.
    pub(super) share: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// The next group has been given its turn already, and must not keep this one from its last bytes.
    Ending,
    /// Nor must it take the cap from one that has its turn and only seconds to go.
    LastStretch,
    HasTurn,
    OnlyCompares,
}

impl Importance {
    pub(super) fn of(durable: &DurableReplica) -> Importance {
        let config = durable.acceptor.active_config.as_ref();
        let is_mirrored = config.is_some_and(|config| {
            let has_all = |site| config.is_covered_by(&config.members, |it| it.site == site);
            Site::BOTH.into_iter().all(has_all)
        });
        Importance { is_mirrored, priority: Reverse(durable.layout.resync.priority) }
    }
}

/// The queue and the limits of all the resyncs for which a node is the source.
pub(in crate::node) struct Scheduler {
    pub(super) limit: ResyncLimit,
    pub(super) cap: Cap,
    last_mirrored_write: Option<Instant>,
    /// The bytes of hosts' writes sent over the link since the throttles were last told.
    live_bytes: u64,
    probe_rtt: ProbeRtt,
    /// Limits the bytes that have been read and not yet staged.
    pub(super) window: Window,
    pub(in crate::node) quiesce_limiter: QuiesceLimiter,
    queue: BTreeSet<(Rank, GroupId)>,
    ranks: BTreeMap<GroupId, Rank>,
    paths: BTreeMap<NodeId, Path>,
}

impl Scheduler {
    pub(in crate::node) fn new(now: Instant, limit: ResyncLimit) -> Scheduler {
        Scheduler {
            limit,
            cap: Cap::new(now, limit.bytes_per_second),
            last_mirrored_write: None,
            live_bytes: 0,
            probe_rtt: ProbeRtt::default(),
            window: Window::new(512 << 10..=16 << 20, Duration::from_millis(25)),
            quiesce_limiter: QuiesceLimiter::default(),
            queue: BTreeSet::new(),
            ranks: BTreeMap::new(),
            paths: BTreeMap::new(),
        }
    }

    pub(in crate::node) fn set_limit(&mut self, limit: ResyncLimit) {
        self.limit = limit;
        self.cap.set_own_rate(limit.bytes_per_second);
    }

    pub(in crate::node) fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.window.in_flight() == 0 && self.quiesce_limiter.is_idle()
    }

    pub(in crate::node) fn cap_use(&self) -> CapUse {
        self.cap.own_use()
    }

    pub(in crate::node) fn hear_other_lanes(
        &mut self,
        now: Instant,
        lanes: impl Iterator<Item = CapUse>,
    ) {
        self.cap.hear_other_lanes(now, lanes);
    }

    pub(super) fn enqueue(&mut self, group: GroupId, rank: Rank) {
        if let Some(old) = self.ranks.insert(group, rank) {
            self.queue.remove(&(old, group));
        }
        self.queue.insert((rank, group));
    }

    /// Dequeues the group with the lowest rank, if the limits let it read now.
    pub(in crate::node) fn next_turn(&mut self, now: Instant) -> Option<GroupId> {
        let (rank, group) = *self.queue.first()?;
        self.may_read(now, rank).then(|| {
            self.queue.pop_first();
            self.ranks.remove(&group);
            group
        })
    }

    /// Whether the window and the rate cap allow another read. A frozen shard heeds
    /// only the window, and may use the window's reserve.
    pub(super) fn may_read(&mut self, now: Instant, rank: Rank) -> bool {
        let standing = match rank {
            Rank::Live(rank, _) => rank.standing,
            Rank::Frozen => Standing::HasTurn,
        };
        let is_allowed = self.cap.allows_a_read(now, standing);
        let frozen = rank == Rank::Frozen;
        self.window.has_room_for(frozen) && (is_allowed || frozen)
    }

    pub(super) fn path(&mut self, joiner: NodeId) -> &mut Path {
        self.paths.entry(joiner).or_default()
    }

    pub(super) fn cancel(&mut self, joiner: NodeId, group: GroupId) {
        self.paths.entry(joiner).and_modify(|path| path.cancel(group));
    }

    pub(in crate::node) fn handle_receipt(&mut self, now: Instant, from: NodeId) {
        self.paths.entry(from).and_modify(|path| path.throttle.handle_receipt(now));
    }

    pub(in crate::node) fn on_foreground_write(&mut self, now: Instant) {
        self.last_mirrored_write = Some(now);
    }

    /// Counts a host's write that this node is sending over the link.
    pub(in crate::node) fn note_live(&mut self, bytes: u64) {
        self.live_bytes += bytes;
    }

    pub(in crate::node) fn sync_clock(&mut self, now: Instant, witness_time: Option<Instant>) {
        self.probe_rtt.sync_clock(now, witness_time);
    }

    /// When all nodes' bulk windows next drain. It is between the pauses, which must see the usual bulk.
    pub(in crate::node) fn next_drain(&self, now: Instant) -> Option<Instant> {
        self.probe_rtt.next_midpoint(now)
    }

    pub(in crate::node) fn lose(&mut self, node: NodeId) {
        self.paths.remove(&node);
    }

    /// Sends the queued chunks that the throttles allow.
    pub(in crate::node) fn send(&mut self, now: Instant, connections: &mut Connections) {
        let foreground_active =
            self.last_mirrored_write.is_some_and(|at| now.since(at) < FOREGROUND_HOLD);
        let on_link = self.paths.values().filter(|path| path.is_on_link()).count() as u64;
        let live_bytes = std::mem::take(&mut self.live_bytes);
        for (joiner, path) in &mut self.paths {
            if path.is_on_link() {
                path.throttle.note_live(now, live_bytes / on_link);
            }
            path.throttle.has_share = self.limit.has_share && path.crosses_link;
            path.throttle.probe_rtt = self.probe_rtt;
            path.throttle.no_foreground = !(path.crosses_link && foreground_active);
            path.send(now, Peer::Node(*joiner), connections);
        }
    }
}
