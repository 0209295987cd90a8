//! How many groups copy at once in one direction of the link, or within one site.
//!
//! Groups that share a cap may all never end, so the fewer the better. But one may be unable to use all of it.
//! So a capped route halves its **width** for as long as the rate holds. If that falls, only a step with no limit
//! shows whether the width has done it. Without a cap there is no limit, because few throttles leave some of a
//! link unused: see `journal/one-turn-for-each-group.md`.

use std::time::Duration;

use super::LEAD_MIN;
use super::meter::Meter;
use crate::types::time::Instant;

/// A width is kept for one step. Its first part does not count, because windows and shares of the cap adapt.
const STEP: Duration = Duration::from_secs(6);
const SETTLING: Duration = Duration::from_secs(2);

/// A width is too narrow if it carries less than this much of the rate with no limit.
const GOOD_ENOUGH: f64 = 0.8;

/// For this long no verdict is tested again. That doubles with each width that proves too narrow.
const MEMORY: Duration = Duration::from_secs(60);
const DOUBLINGS_MAX: u32 = 4;

/// Hosts' writes matter to the order once they are one part in this many of the rate.
const LOADED_PARTS: u64 = 8;

/// The sums over a route's groups.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    pub(super) groups: usize,
    /// Those that use their turns.
    pub(super) busy: usize,
    pub(super) is_capped: bool,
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
    /// The rate in bytes a second when the width last held nothing back.
    full_rate: u64,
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
        self.demand.write_rate > self.full_rate / LOADED_PARTS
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
        if took < STEP {
            return;
        }
        let rate =
            (std::mem::take(&mut self.copied) as f64 / (took - SETTLING).as_secs_f64()) as u64;
        self.step_began = Some(now);
        self.too_narrow.take_if(|(_, until)| now >= *until);
        let is_worse = |one: u64, other: u64| (one as f64) < other as f64 * GOOD_ENOUGH;
        let next = match self.width.filter(|width| demand.busy >= *width) {
            Some(width) => {
                self.on_trial = is_worse(rate, self.full_rate).then_some((width, rate));
                self.on_trial.is_none().then_some(width / 2)
            }
            None => {
                self.full_rate = rate;
                let tried = self.on_trial.take();
                if let Some((width, _)) = tried.filter(|(_, narrow)| is_worse(*narrow, rate)) {
                    self.too_narrow = Some((width, now + MEMORY * (1 << self.failures)));
                    self.failures = DOUBLINGS_MAX.min(self.failures + 1);
                }
                Some(tried.map_or(demand.busy / 2, |(width, _)| width))
            }
        };
        let least = self.too_narrow.map_or(1, |(width, _)| 2 * width);
        self.width = next.filter(|_| demand.is_capped).map(|it| it.max(least));
    }
}
