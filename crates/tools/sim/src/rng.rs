//! The only source of chance.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::distr::uniform::SampleUniform;
use rand::rngs::SmallRng;
use rand::{Rng as _, SeedableRng};

#[derive(Clone)]
pub(crate) struct Rng(SmallRng);

impl Rng {
    pub(crate) fn new(seed: u64) -> Rng {
        Rng(SmallRng::seed_from_u64(seed))
    }

    pub(crate) fn seed(&mut self) -> u64 {
        self.0.random()
    }

    pub(crate) fn chance(&mut self, probability: f64) -> bool {
        self.0.random::<f64>() < probability
    }

    pub(crate) fn within<T: SampleUniform + PartialOrd>(&mut self, range: RangeInclusive<T>) -> T {
        self.0.random_range(range)
    }

    pub(crate) fn below(&mut self, bound: u64) -> u64 {
        self.0.random_range(0..bound)
    }

    /// A duration whose order of magnitude is uniform, so that short and long are both common.
    pub(crate) fn spread(&mut self, range: RangeInclusive<Duration>) -> Duration {
        let (low, high) = (*range.start(), *range.end());
        let doublings = (high.as_nanos() / low.as_nanos()).ilog2();
        let floor = low * (1 << self.within(0..=doublings));
        self.within(floor..=high.min(floor * 2))
    }

    pub(crate) fn pick<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let mut items: Vec<T> = items.into_iter().collect();
        let last = items.len().checked_sub(1)?;
        Some(items.swap_remove(self.within(0..=last)))
    }

    pub(crate) fn one_of<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.within(0..=items.len() - 1)]
    }
}
