//! The order in which a node runs its resyncs, and the limits that they share.
//!
//! Three limits apply. The operator's rate cap is a token bucket. A window bounds the bytes that
//! have been read and not yet staged, and so adapts to the disks. The throttle of each [`Path`]
//! adapts to the link.
//!
//! Each lane of a node has a queue of its own, but they share the disk and the link. So they tell each
//! other their [`ResyncBid`]s, and none reads for a group while another has a better one waiting.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::path::Path;
use super::probe_rtt::ProbeRtt;
use super::quiesce_limiter::QuiesceLimiter;
use crate::connections::Connections;
use crate::types::ids::{GroupId, NodeId, Peer};
use crate::types::layout::ResyncLimit;
use crate::types::time::Instant;
use crate::window::Window;

/// The depth of the rate cap's token bucket, as time at the capped rate.
const CAP_BURST: Duration = Duration::from_millis(50);

/// If the rate cap has delayed nothing for this long, it is not what limits the resyncs.
const SLACK_AFTER: Duration = Duration::from_secs(1);

/// After a pause the lanes only bid for this long, since they hear of its end one after another.
const BIDDING: Duration = Duration::from_millis(200);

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

/// The first resync that waits for its turn in a lane. The lowest bid is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ResyncBid {
    rank: (Reverse<i32>, u64),
    group: GroupId,
}

impl ResyncBid {
    fn beats(self, rank: Rank, group: GroupId) -> bool {
        matches!(rank, Rank::Live(priority, share, _) if self.rank < (priority, share))
            && self.group != group
    }
}

/// The queue and the limits of all the resyncs for which a node is the source.
pub(in crate::node) struct Scheduler {
    pub(super) limit: ResyncLimit,
    /// The bytes in the rate cap's token bucket, and when it was last refilled.
    tokens: (i64, Instant),
    last_held_by_cap: Option<Instant>,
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
    has_other_lanes: bool,
    /// The best bid of the node's other lanes.
    rival: Option<ResyncBid>,
    bidding_until: Instant,
}

impl Scheduler {
    pub(in crate::node) fn new(now: Instant, limit: ResyncLimit) -> Scheduler {
        Scheduler {
            limit,
            tokens: (0, now),
            last_held_by_cap: None,
            last_mirrored_write: None,
            live_bytes: 0,
            probe_rtt: ProbeRtt::default(),
            window: Window::new(512 << 10..=16 << 20, Duration::from_millis(25)),
            quiesce_limiter: QuiesceLimiter::default(),
            queue: BTreeSet::new(),
            ranks: BTreeMap::new(),
            paths: BTreeMap::new(),
            has_other_lanes: false,
            rival: None,
            bidding_until: now,
        }
    }

    pub(in crate::node) fn set_limit(&mut self, now: Instant, limit: ResyncLimit) {
        if self.has_other_lanes && self.limit.paused && !limit.paused {
            self.bidding_until = now + BIDDING;
        }
        self.limit = limit;
    }

    pub(in crate::node) fn bid(&self) -> Option<ResyncBid> {
        self.queue.iter().find_map(|&(rank, group)| match rank {
            Rank::Frozen => None,
            Rank::Live(priority, share, _) => Some(ResyncBid { rank: (priority, share), group }),
        })
    }

    pub(in crate::node) fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.window.in_flight() == 0 && self.quiesce_limiter.is_idle()
    }

    pub(in crate::node) fn set_rival(&mut self, rival: Option<ResyncBid>) {
        (self.has_other_lanes, self.rival) = (true, rival);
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
        self.may_read(now, rank, group).then(|| {
            self.queue.pop_first();
            self.ranks.remove(&group);
            group
        })
    }

    /// Whether the window, the rate cap and the other lanes allow another read. A frozen shard heeds
    /// only the window, and may use the window's reserve.
    pub(super) fn may_read(&mut self, now: Instant, rank: Rank, group: GroupId) -> bool {
        let (allowed, as_of) = &mut self.tokens;
        *allowed = self.limit.bytes_per_second.map_or(i64::MAX / 2, |rate| {
            let bytes_in = |span: Duration| (rate as f64 * span.as_secs_f64()).ceil() as i64;
            allowed.saturating_add(bytes_in(now.since(*as_of))).min(bytes_in(CAP_BURST))
        });
        *as_of = now;
        if *allowed <= 0 {
            self.last_held_by_cap = Some(now);
        }
        let frozen = rank == Rank::Frozen;
        let yields = now < self.bidding_until || self.rival.is_some_and(|it| it.beats(rank, group));
        self.window.has_room_for(frozen) && (*allowed > 0 && !yields || frozen)
    }

    pub(super) fn is_held_by_cap(&self, now: Instant) -> bool {
        self.last_held_by_cap.is_some_and(|at| now.since(at) < SLACK_AFTER)
    }

    /// Counts bytes against the cap, or gives them back if negative.
    pub(super) fn charge(&mut self, bytes: i64) {
        self.tokens.0 = self.tokens.0.saturating_sub(bytes);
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
            path.throttle.probe_rtt = self.probe_rtt;
            path.throttle.no_foreground = !(path.crosses_link && foreground_active);
            path.send(now, Peer::Node(*joiner), connections);
        }
    }
}
