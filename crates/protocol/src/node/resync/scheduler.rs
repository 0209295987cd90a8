//! Which of a node's resyncs goes next, and how much they may all take.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::path::Path;
use super::probe_rtt::ProbeRtt;
use crate::connections::Connections;
use crate::types::ids::{GroupId, NodeId, Peer};
use crate::types::layout::ResyncLimit;
use crate::types::time::Instant;
use crate::window::Window;

/// The most that a cap lets build up while nothing is copied.
const SAVINGS: Duration = Duration::from_millis(50);

/// A cap that has held nothing back for this long is not what limits the resync.
const SLACK_AFTER: Duration = Duration::from_secs(1);

/// How long resync goes on making way after the last mirrored write.
const COMPANY: Duration = Duration::from_secs(5);

/// The least goes first. A group keeps its turn until it is done or outranked, so groups regain
/// protection one after another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// Hosts are waiting.
    Frozen,
    /// By the operator's priority, and then by what is left to copy per million bytes protected:
    /// in the whole group, and then for this joiner.
    Live(Reverse<i32>, u64, u64),
}

pub(in crate::node) struct Scheduler {
    pub(super) limit: ResyncLimit,
    /// The bytes that the cap allows, as of when.
    allowance: (i64, Instant),
    last_held_by_cap: Option<Instant>,
    last_mirrored_write: Option<Instant>,
    /// What hosts' writes have sent over the link since the paths were last told.
    live_bytes: u64,
    probe_rtt: ProbeRtt,
    /// Bytes read and not yet staged. It follows the disks, as each throttle follows the link.
    pub(super) window: Window,
    queue: BTreeSet<(Rank, GroupId)>,
    ranks: BTreeMap<GroupId, Rank>,
    paths: BTreeMap<NodeId, Path>,
}

impl Scheduler {
    pub(in crate::node) fn new(now: Instant, limit: ResyncLimit) -> Scheduler {
        Scheduler {
            limit,
            allowance: (0, now),
            last_held_by_cap: None,
            last_mirrored_write: None,
            live_bytes: 0,
            probe_rtt: ProbeRtt::default(),
            window: Window::new(512 << 10..=16 << 20, Duration::from_millis(25)),
            queue: BTreeSet::new(),
            ranks: BTreeMap::new(),
            paths: BTreeMap::new(),
        }
    }

    pub(in crate::node) fn set_limit(&mut self, limit: ResyncLimit) {
        self.limit = limit;
    }

    pub(super) fn ask_turn(&mut self, group: GroupId, rank: Rank) {
        if let Some(old) = self.ranks.insert(group, rank) {
            self.queue.remove(&(old, group));
        }
        self.queue.insert((rank, group));
    }

    pub(in crate::node) fn next_turn(&mut self, now: Instant) -> Option<GroupId> {
        let (rank, group) = *self.queue.first()?;
        self.may_read(now, rank).then(|| {
            self.queue.pop_first();
            self.ranks.remove(&group);
            group
        })
    }

    pub(super) fn may_read(&mut self, now: Instant, rank: Rank) -> bool {
        let (allowed, as_of) = &mut self.allowance;
        *allowed = self.limit.bytes_per_second.map_or(i64::MAX / 2, |rate| {
            let worth = |span: Duration| (rate as f64 * span.as_secs_f64()).ceil() as i64;
            allowed.saturating_add(worth(now.since(*as_of))).min(worth(SAVINGS))
        });
        *as_of = now;
        if *allowed <= 0 {
            self.last_held_by_cap = Some(now);
        }
        let frozen = rank == Rank::Frozen;
        self.window.has_room_for(frozen) && (*allowed > 0 || frozen)
    }

    pub(super) fn is_held_by_cap(&self, now: Instant) -> bool {
        self.last_held_by_cap.is_some_and(|at| now.since(at) < SLACK_AFTER)
    }

    /// Counts bytes against the cap, or gives them back if negative.
    pub(super) fn charge(&mut self, bytes: i64) {
        self.allowance.0 = self.allowance.0.saturating_sub(bytes);
    }

    pub(super) fn path(&mut self, joiner: NodeId) -> &mut Path {
        self.paths.entry(joiner).or_default()
    }

    pub(super) fn recall(&mut self, joiner: NodeId, group: GroupId) {
        self.paths.entry(joiner).and_modify(|path| path.recall(group));
    }

    pub(in crate::node) fn handle_receipt(&mut self, now: Instant, from: NodeId) {
        self.paths.entry(from).and_modify(|path| path.throttle.handle_receipt(now));
    }

    pub(in crate::node) fn make_way(&mut self, now: Instant) {
        self.last_mirrored_write = Some(now);
    }

    /// A host's write is on its way over the link from this node.
    pub(in crate::node) fn note_live(&mut self, bytes: u64) {
        self.live_bytes += bytes;
    }

    pub(in crate::node) fn keep_time(&mut self, now: Instant, witness_time: Option<Instant>) {
        self.probe_rtt.follow(now, witness_time);
    }

    pub(in crate::node) fn lose(&mut self, node: NodeId) {
        self.paths.remove(&node);
    }

    pub(in crate::node) fn send(&mut self, now: Instant, connections: &mut Connections) {
        let in_company = self.last_mirrored_write.is_some_and(|at| now.since(at) < COMPANY);
        let on_link = self.paths.values().filter(|path| path.is_on_link()).count() as u64;
        let live_bytes = std::mem::take(&mut self.live_bytes);
        for (joiner, path) in &mut self.paths {
            if path.is_on_link() {
                path.throttle.note_live(now, live_bytes / on_link);
            }
            path.throttle.probe_rtt = self.probe_rtt;
            path.throttle.unopposed = !(path.crosses_link && in_company);
            path.send(now, Peer::Node(*joiner), connections);
        }
    }
}
