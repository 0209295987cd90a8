//! How many groups copy at once in one direction of the link, or within one site.
//!
//! Groups that share the link all end late, so the fewer the better. But nobody knows how much the link
//! carries, or one group can fill. So a route begins with no limit, and then halves its **width** for as long as
//! that costs little of the rate. A test can cost some, so only a long resync under load or a cap has any.

use std::time::Duration;

use super::LEAD_MIN;
use super::meter::Meter;
use crate::types::time::Instant;

/// A width is kept for one step. Its first part does not count, because windows and shares of the cap adapt.
const STEP: Duration = Duration::from_secs(5);
const SETTLING: Duration = Duration::from_secs(2);

/// A width is too narrow if it carries less than this much of the rate with no limit.
const GOOD_ENOUGH: f64 = 0.8;

/// For this long neither such a verdict nor that rate is tested again.
const MEMORY: Duration = Duration::from_secs(60);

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
    /// The rate in bytes a second when the width last held nothing back, and when that was.
    full: (u64, Instant),
    /// The width before that was measured again.
    last_width: Option<usize>,
    /// A width that has proved too narrow, and when it did.
    too_narrow: Option<(usize, Instant)>,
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
        self.demand.write_rate > self.full.0 / LOADED_PARTS
    }

    /// What its groups' hosts write on average, if that matters.
    pub(super) fn mean_write_rate(&self) -> Option<f64> {
        self.is_loaded().then(|| self.demand.write_rate as f64 / self.demand.groups as f64)
    }

    /// Whether its groups have as much of it as they will get.
    pub(super) fn is_settled(&self, now: Instant) -> bool {
        self.demand.busy <= 1 || self.too_narrow.is_some_and(|(_, at)| now < at + MEMORY)
    }

    pub(super) fn tick(&mut self, now: Instant, demand: Demand) {
        self.demand = demand;
        let took = now.since(*self.step_began.get_or_insert(now));
        if took < STEP {
            return;
        }
        let rate =
            (std::mem::take(&mut self.copied) as f64 / (took - SETTLING).as_secs_f64()) as u64;
        self.step_began = Some(now);
        self.too_narrow.take_if(|(_, at)| now >= *at + MEMORY);
        let binding = self.width.filter(|width| demand.busy >= *width);
        if binding.is_none() {
            self.full = (rate, now);
        }
        let is_long = demand.left / LONG_SECONDS > rate.saturating_sub(demand.write_rate);
        let least = self.too_narrow.map_or(1, |(width, _)| 2 * width);
        self.width = match binding {
            _ if !demand.is_capped && !self.is_loaded() => None,
            None if demand.is_capped || is_long => {
                Some(self.last_width.take().unwrap_or(demand.busy / 2).max(least))
            }
            None => None,
            Some(width) if (rate as f64) < self.full.0 as f64 * GOOD_ENOUGH => {
                self.too_narrow = Some((width, now));
                Some(2 * width)
            }
            // Under a cap, more groups would get no more.
            Some(width) if now >= self.full.1 + MEMORY && !demand.is_capped => {
                self.last_width = Some(width);
                None
            }
            Some(width) => Some((width / 2).max(least)),
        };
    }
}
