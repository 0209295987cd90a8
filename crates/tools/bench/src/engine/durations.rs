//! A histogram of durations that can be saved and merged.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

const DAY_NANOS: u64 = 86_400_000_000_000;

/// Holds nanoseconds to this many significant figures.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Buckets", into = "Buckets")]
pub(crate) struct Durations<const FIGURES: u8 = 3>(Histogram<u64>);

/// Each bucket that is not empty, as a value in nanoseconds and a count.
type Buckets = Vec<(u64, u64)>;

impl<const FIGURES: u8> Durations<FIGURES> {
    pub(super) fn record(&mut self, duration: Duration) {
        self.0.saturating_record(duration.as_nanos() as u64);
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the bounds are the same");
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.len()
    }

    pub(crate) fn mean(&self) -> Duration {
        Duration::from_nanos(self.0.mean() as u64)
    }

    pub(crate) fn quantile(&self, quantile: f64) -> Duration {
        Duration::from_nanos(self.0.value_at_quantile(quantile))
    }
}

impl<const FIGURES: u8> Default for Durations<FIGURES> {
    fn default() -> Self {
        Durations(
            Histogram::new_with_bounds(256, DAY_NANOS, FIGURES).expect("the bounds are valid"),
        )
    }
}

impl<const FIGURES: u8> From<Buckets> for Durations<FIGURES> {
    fn from(buckets: Buckets) -> Self {
        let mut durations = Self::default();
        buckets
            .into_iter()
            .for_each(|(nanos, count)| durations.0.saturating_record_n(nanos, count));
        durations
    }
}

impl<const FIGURES: u8> From<Durations<FIGURES>> for Buckets {
    fn from(Durations(histogram): Durations<FIGURES>) -> Buckets {
        histogram.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value())).collect()
    }
}
