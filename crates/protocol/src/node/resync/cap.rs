//! The operator's cap on the rate of resyncs, as a token bucket.
//!
//! The manager gives each lane a part of the node's share. The lanes pool those: each fills its bucket
//! at the rate of the whole node, and takes from it what any of them has sent.

use std::time::Duration;

use super::scheduler::Standing;
use crate::types::time::{Instant, TICK};

/// The depth of the bucket, as time at the capped rate. Its last tick is only for reads that go first.
const BURST: Duration = Duration::from_millis(75);

/// If the cap has delayed nothing for this long, it is not what limits the resyncs.
const SLACK_AFTER: Duration = Duration::from_secs(1);

/// The witness gives the next turn about a second before a group ends, and this leaves room for its error.
const LAST_STRETCH: Duration = Duration::from_secs(2);

/// For this long a lane leaves the cap to another that has waited for it in a last stretch. It spans the
/// time between two pieces of news from that lane.
const GIVE_WAY_FOR: Duration = Duration::from_millis(100);

/// What one lane, or several together, put into the pool and take from it.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::node) struct CapUse {
    /// In bytes a second.
    rate: Option<u64>,
    /// All that has been sent, as seconds at the node's rate of the time. So what was sent under a
    /// high cap is no long debt under a low one.
    spent: f64,
    /// How often the cap has held back a group in its last stretch.
    waits: u64,
}

pub(super) struct Cap {
    own: CapUse,
    others: CapUse,
    /// The bytes in the bucket, and when it was last filled.
    tokens: (i64, Instant),
    last_held: Option<Instant>,
    gives_way_until: Instant,
}

impl Cap {
    pub(super) fn new(now: Instant, rate: Option<u64>) -> Cap {
        let (own, others) = (CapUse { rate, ..CapUse::default() }, CapUse::default());
        Cap { own, others, tokens: (0, now), last_held: None, gives_way_until: now }
    }

    pub(super) fn set_own_rate(&mut self, rate: Option<u64>) {
        self.own.rate = rate;
    }

    pub(super) fn own_use(&self) -> CapUse {
        self.own
    }

    /// The rate at which the bucket fills, in bytes a second.
    pub(super) fn rate(&self) -> Option<u64> {
        Some(self.own.rate?.saturating_add(self.others.rate.unwrap_or(0)).max(1))
    }

    pub(super) fn hear_other_lanes(&mut self, now: Instant, lanes: impl Iterator<Item = CapUse>) {
        let others = lanes.fold(CapUse::default(), |sum, lane| CapUse {
            rate: sum.rate.into_iter().chain(lane.rate).reduce(u64::saturating_add),
            spent: sum.spent + lane.spent,
            waits: sum.waits + lane.waits,
        });
        if others.waits > self.others.waits {
            self.gives_way_until = now + GIVE_WAY_FOR;
        }
        let spent = others.spent - std::mem::replace(&mut self.others, others).spent;
        self.fill(now, spent);
    }

    /// Adds the time that has passed, less the seconds that other lanes have `spent` in it.
    fn fill(&mut self, now: Instant, spent: f64) {
        let (tokens, as_of) = self.tokens;
        let tokens = self.rate().map_or(i64::MAX / 2, |rate| {
            let bytes_in = |seconds: f64| (rate as f64 * seconds).ceil() as i64;
            let added = bytes_in(now.since(as_of).as_secs_f64() - spent);
            tokens.saturating_add(added).min(bytes_in(BURST.as_secs_f64()))
        });
        self.tokens = (tokens, now);
    }

    /// A group that is ending is allowed a tick sooner, and one in its last stretch goes before other
    /// lanes' groups. The lane whose tick comes first could otherwise take all that comes in.
    pub(super) fn allows_a_read(&mut self, now: Instant, standing: Standing) -> bool {
        self.fill(now, 0.0);
        let rate = self.rate().filter(|_| standing != Standing::Ending).unwrap_or(0);
        let is_near_its_end = standing <= Standing::LastStretch;
        let is_allowed = self.tokens.0 > (rate as f64 * TICK.as_secs_f64()) as i64
            && (is_near_its_end || now >= self.gives_way_until);
        if !is_allowed {
            self.last_held = Some(now);
            self.own.waits += u64::from(is_near_its_end);
        }
        is_allowed
    }

    /// Whether there is a cap, and under it the next group may begin beside one that has so much left.
    pub(super) fn is_last_stretch(&self, bytes: u64) -> bool {
        self.rate().is_some_and(|rate| bytes <= rate.saturating_mul(LAST_STRETCH.as_secs()))
    }

    pub(super) fn is_reached(&self, now: Instant) -> bool {
        self.last_held.is_some_and(|at| now.since(at) < SLACK_AFTER)
    }

    /// Counts bytes against the cap, or gives them back if negative.
    pub(super) fn charge(&mut self, bytes: i64) {
        self.tokens.0 = self.tokens.0.saturating_sub(bytes);
        self.own.spent += self.rate().map_or(0.0, |rate| bytes as f64 / rate as f64);
    }
}
