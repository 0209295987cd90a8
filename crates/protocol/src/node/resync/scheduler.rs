//! The order in which a node runs its resyncs, and the limits that they share.
//!
//! Three limits apply. The operator's rate cap is a token bucket. A window bounds the bytes that
//! have been read and not yet staged, and so adapts to the disks. The throttle of each [`Path`]
//! adapts to the link.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::path::Path;
use super::quiesce_limiter::QuiesceLimiter;
use crate::connections::Connections;
use crate::flow::ProbeRtt;
use crate::flow::tuning::{FROZEN_BYTES_MAX, RESYNC_WINDOW};
use crate::flow::{TokenBucket, Window};
use crate::types::ids::{GroupId, NodeId, Peer};
use crate::types::layout::ResyncLimit;
use crate::types::time::Instant;

/// The depth of the rate cap's token bucket, as time at the capped rate.
const CAP_BURST: Duration = Duration::from_millis(50);

/// If the rate cap has delayed nothing for this long, it is not what limits the resyncs.
const SLACK_AFTER: Duration = Duration::from_secs(1);

/// How long foreground traffic counts as active after the last mirrored write.
const FOREGROUND_HOLD: Duration = Duration::from_secs(5);

/// A resync's position in the queue. The lowest rank runs first, until it is done or outranked, so
/// that groups regain their redundancy one after another instead of all at the end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// The shard is frozen, so hosts are waiting.
    Frozen,
    /// Ordered by the operator's priority, and then by the bytes left to copy per million bytes of
    /// volume: first for the whole group, then for this joiner.
    Live(Reverse<i32>, u64, u64),
}

/// The queue and the limits of all the resyncs for which a node is the source.
pub(in crate::node) struct Scheduler {
    pub(super) limit: ResyncLimit,
    cap: TokenBucket,
    last_held_by_cap: Option<Instant>,
    last_mirrored_write: Option<Instant>,
    /// The bytes of hosts' writes sent over the link since the throttles were last told.
    live_bytes: u64,
    pub(in crate::node) probe_rtt: ProbeRtt,
    /// Limits the bytes that have been read and not yet staged.
    pub(super) window: Window,
    pub(in crate::node) quiesce_limiter: QuiesceLimiter,
    queue: BTreeSet<(Rank, GroupId)>,
    ranks: BTreeMap<GroupId, Rank>,
    paths: BTreeMap<NodeId, Path>,
}

impl Scheduler {
    pub(in crate::node) fn new(limit: ResyncLimit) -> Scheduler {
        Scheduler {
            limit,
            cap: TokenBucket::default(),
            last_held_by_cap: None,
            last_mirrored_write: None,
            live_bytes: 0,
            probe_rtt: ProbeRtt::default(),
            window: Window::new(&RESYNC_WINDOW),
            quiesce_limiter: QuiesceLimiter::default(),
            queue: BTreeSet::new(),
            ranks: BTreeMap::new(),
            paths: BTreeMap::new(),
        }
    }

    pub(in crate::node) fn set_limit(&mut self, limit: ResyncLimit) {
        self.limit = limit;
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

    /// Whether the window and the rate cap allow another read. Hosts wait for a frozen shard, so
    /// it has a fixed limit instead.
    pub(super) fn may_read(&mut self, now: Instant, rank: Rank) -> bool {
        let is_capped = !self.cap.refill(now, self.limit.bytes_per_second, CAP_BURST).is_zero();
        if is_capped {
            self.last_held_by_cap = Some(now);
        }
        match rank {
            Rank::Frozen => self.window.in_flight() < FROZEN_BYTES_MAX,
            Rank::Live(..) if is_capped => false,
            Rank::Live(..) => {
                self.window.has_room(0) || self.window.in_flight() < self.window_floor()
            }
        }
    }

    /// On a busy node every answer is late, so the window shrinks as it would for a slow disk. It must
    /// still feed a path within the site at that path's floor, with as much again being read or staged.
    fn window_floor(&self) -> u64 {
        let active = self.paths.values().filter(|path| path.throttle.awaits_receipts());
        active.map(|path| 2 * path.throttle.in_site_floor()).max().unwrap_or(0)
    }

    pub(super) fn is_held_by_cap(&self, now: Instant) -> bool {
        self.last_held_by_cap.is_some_and(|at| now.since(at) < SLACK_AFTER)
    }

    /// Counts bytes against the cap, or gives them back if negative.
    pub(super) fn charge(&mut self, bytes: i64) {
        self.cap.take(bytes);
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
            path.throttle.probe_rtt = self.probe_rtt;
            path.throttle.in_site = !path.crosses_link;
            path.throttle.no_foreground = !(path.crosses_link && foreground_active);
            path.send(now, Peer::Node(*joiner), connections);
        }
    }
}
