//! How many groups copy at once in one direction of the link, or within one site.
//!
//! Groups that share the link all end late, so the fewer the better. But nobody knows how much the link
//! carries, or one group can fill. So a route begins with no limit, and then halves its **width** for as long as
//! the rate holds. If that falls, only a step with no limit shows whether the width or the load has done it.
//! A trial can cost some of the rate, so only a long resync under load or a cap has any.

use std::time::Duration;

use super::LEAD_MIN;
use super::meter::Meter;
use crate::types::time::Instant;

/// A width is kept for one step. Its first part does not count, because windows and shares of the cap adapt.
const STEP: Duration = Duration::from_secs(6);
const SETTLING: Duration = Duration::from_secs(2);

/// A width is too narrow if it carries less than this much of the rate with no limit. Under load, most of
/// that rate only makes up for new writes. Under a cap, it is worth more that one group ends at all.
const GOOD_ENOUGH: f64 = 0.95;
const GOOD_ENOUGH_CAPPED: f64 = 0.8;

/// A step ends at once if the rate falls to one part in this many. One throttle can be far too timid for a while.
const COLLAPSE_PARTS: u64 = 2;

/// Without a cap, a second group makes up for that, and for the gap between two turns.
const WIDTH_MIN: usize = 2;

/// For this long no verdict is tested again. That doubles with each width in a row that proves too narrow.
const MEMORY: Duration = Duration::from_secs(60);
const DOUBLINGS_MAX: u32 = 4;

/// A resync is long if it has this many seconds to go.
const LONG_SECONDS: u64 = 30;

/// Hosts' writes matter to the order once they are one part in this many of the rate.
const LOADED_PARTS: u64 = 8;

/// The sums over a route's groups.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    pub(super) groups: usize,
    /// Those that use their turns.
    pub(super) busy: usize,
    pub(super) is_capped: bool,
    /// Whether the link may be what holds them back.
    pub(super) is_full: bool,
    pub(super) left: u64,
    pub(super) write_rate: u64,
}

#[derive(Default)]
pub(super) struct Route {
    demand: Demand,
    meter: Meter,
    width: Option<usize>,
    step_began: Option<Instant>,
    /// The bytes that count for this step.
    copied: u64,
    /// The best rate in bytes a second since the width last held nothing back, and when that was.
    best: (u64, Instant),
    /// The width that this step is compared with, and its rate.
    on_trial: Option<(usize, u64)>,
    /// A width that has proved too narrow, and until when that counts.
    too_narrow: Option<(usize, Instant)>,
    failures: u32,
}

impl Route {
    pub(super) fn note_copied(&mut self, now: Instant, bytes: u64) {
        self.meter.add(now, bytes);
        if self.step_began.is_some_and(|began| now >= began + SETTLING) {
            self.copied = self.copied.saturating_add(bytes);
        }
    }

    pub(super) fn recent(&self, now: Instant) -> u64 {
        self.meter.recent(now)
    }

    /// The bytes of work that keep something busy which has copied so many in the last second.
    pub(super) fn lead(&self, recent: u64) -> u64 {
        recent.max(if self.demand.is_capped { 1 } else { LEAD_MIN })
    }

    /// Whether another group may copy beside so `many`.
    pub(super) fn admits(&self, many: f64) -> bool {
        self.width.is_none_or(|width| many < width as f64)
    }

    fn is_loaded(&self) -> bool {
        self.demand.write_rate > self.best.0 / LOADED_PARTS
    }

    /// What its groups' hosts write on average, if that matters.
    pub(super) fn mean_write_rate(&self) -> Option<f64> {
        self.is_loaded().then(|| self.demand.write_rate as f64 / self.demand.groups as f64)
    }

    /// Whether its groups have as much of it as they will get.
    pub(super) fn is_settled(&self, now: Instant) -> bool {
        self.demand.busy <= 1 || self.too_narrow.is_some_and(|(_, until)| now < until)
    }

    pub(super) fn tick(&mut self, now: Instant, demand: Demand) {
        self.demand = demand;
        let took = now.since(*self.step_began.get_or_insert(now));
        let has_collapsed = self.width.is_some_and(|width| demand.busy >= width)
            && !demand.is_capped
            && took > SETTLING + SETTLING / 4
            && self.recent(now) < self.best.0 / COLLAPSE_PARTS;
        if took < STEP && !has_collapsed {
            return;
        }
        let rate =
            (std::mem::take(&mut self.copied) as f64 / (took - SETTLING).as_secs_f64()) as u64;
        self.step_began = Some(now);
        self.too_narrow.take_if(|(_, until)| now >= *until);
        let enough = if demand.is_capped { GOOD_ENOUGH_CAPPED } else { GOOD_ENOUGH };
        let is_worse = |one: u64, other: u64| (one as f64) < other as f64 * enough;
        let next = match self.width.filter(|width| demand.busy >= *width) {
            Some(width) => {
                // Under a cap, more groups would get no more.
                let is_due = now >= self.best.1 + MEMORY && !demand.is_capped;
                self.on_trial = (is_due || has_collapsed || is_worse(rate, self.best.0))
                    .then_some((width, rate));
                self.best.0 = self.best.0.max(rate);
                let may_narrow = demand.is_full || demand.is_capped;
                self.on_trial.is_none().then_some(if may_narrow { width / 2 } else { width })
            }
            None => {
                self.best = (rate, now);
                let is_long = demand.left / LONG_SECONDS > rate.saturating_sub(demand.write_rate);
                match self.on_trial.take() {
                    Some((width, narrow)) if is_worse(narrow, rate) => {
                        self.too_narrow = Some((width, now + MEMORY * (1 << self.failures)));
                        self.failures = DOUBLINGS_MAX.min(self.failures + 1);
                        Some(width)
                    }
                    Some((width, _)) => {
                        self.failures = if self.too_narrow.is_some() { self.failures } else { 0 };
                        Some(width)
                    }
                    None => {
                        (is_long && demand.is_full || demand.is_capped).then_some(demand.busy / 2)
                    }
                }
            }
        };
        let least = if demand.is_capped { 1 } else { WIDTH_MIN };
        let least = self.too_narrow.map_or(least, |(width, _)| least.max(2 * width));
        self.width = next.filter(|_| demand.is_capped || self.is_loaded()).map(|it| it.max(least));
    }
}
