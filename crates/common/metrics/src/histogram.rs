//! A histogram of durations.

use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

/// The first bucket ends at 2 to this power of microseconds, and the last but one at about 17 s.
const FIRST_OCTAVE: u32 = 6;
const OCTAVES: usize = 18;
const BUCKETS: usize = 1 + 4 * OCTAVES + 1;

/// Counts durations in four buckets to each doubling.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// Up to the last bucket that has been used.
    #[serde(deserialize_with = "at_most_one_for_each_bucket")]
    counts: Vec<u64>,
    sum_micros: u64,
}

fn at_most_one_for_each_bucket<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u64>, D::Error> {
    let counts = Some(Vec::deserialize(from)?).filter(|counts| counts.len() <= BUCKETS);
    counts.ok_or_else(|| D::Error::custom("a histogram has too many buckets"))
}

impl Histogram {
    #[inline]
    pub fn record(&mut self, took: Duration) {
        let micros = took.as_micros() as u64;
        let bucket = bucket_of(micros);
        if bucket >= self.counts.len() {
            self.counts.resize(bucket + 1, 0);
        }
        self.counts[bucket] += 1;
        self.sum_micros = self.sum_micros.saturating_add(micros);
    }

    pub fn count(&self) -> u64 {
        self.counts().fold(0, u64::saturating_add)
    }

    /// The durations that have been recorded since `earlier` was copied from this histogram.
    pub fn since(&self, earlier: &Histogram) -> Histogram {
        self.combine(earlier, u64::saturating_sub)
    }

    pub fn plus(&self, other: &Histogram) -> Histogram {
        self.combine(other, u64::saturating_add)
    }

    /// Right to within a bucket, which is a quarter at worst. None if nothing has been recorded.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let mut rank = share * self.count() as f64;
        for (bucket, count) in self.counts().enumerate().filter(|(_, count)| *count > 0) {
            if rank <= count as f64 {
                let start = bucket.checked_sub(1).map_or(0, end_of);
                let into = (end_of(bucket) - start) as f64 * rank / count as f64;
                return Some(Duration::from_micros(start + into as u64));
            }
            rank -= count as f64;
        }
        None
    }

    pub(crate) fn sum(&self) -> Duration {
        Duration::from_micros(self.sum_micros)
    }

    /// Each bucket's end in seconds, and its count.
    pub(crate) fn buckets(&self) -> Vec<(f64, u64)> {
        let ends = (0..BUCKETS - 1).map(|bucket| end_of(bucket) as f64 / 1e6);
        ends.chain([f64::INFINITY]).zip(self.counts()).collect()
    }

    /// Each bucket's end in seconds, and its count. Pairs are joined, since each is a series.
    pub(crate) fn coarse_buckets(&self) -> Vec<(f64, u64)> {
        let counts = Vec::from_iter(self.counts());
        let seconds = |bucket| end_of(bucket) as f64 / 1e6;
        let pair =
            |bucket: usize| (seconds(bucket), counts[bucket - 1].saturating_add(counts[bucket]));
        let pairs = (2..BUCKETS).step_by(2).map(pair);
        let (first, last) = ((seconds(0), counts[0]), (f64::INFINITY, counts[BUCKETS - 1]));
        [first].into_iter().chain(pairs).chain([last]).collect()
    }

    /// One for each bucket, including those that have not been used.
    fn counts(&self) -> impl Iterator<Item = u64> {
        self.counts.iter().copied().chain(std::iter::repeat(0)).take(BUCKETS)
    }

    fn combine(&self, other: &Histogram, by: fn(u64, u64) -> u64) -> Histogram {
        let counts = self.counts().zip(other.counts()).map(|(ours, theirs)| by(ours, theirs));
        Histogram { counts: counts.collect(), sum_micros: by(self.sum_micros, other.sum_micros) }
    }
}

#[inline]
fn bucket_of(micros: u64) -> usize {
    if micros <= 1 << FIRST_OCTAVE {
        return 0;
    }
    // A bucket includes its end, as in Prometheus.
    let octave = (micros - 1).ilog2();
    let quarter = (micros - 1) >> (octave - 2) & 3;
    (1 + 4 * (octave - FIRST_OCTAVE) as usize + quarter as usize).min(BUCKETS - 1)
}

fn end_of(bucket: usize) -> u64 {
    (4 + bucket as u64 % 4) << (FIRST_OCTAVE - 2 + bucket as u32 / 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(micros: impl IntoIterator<Item = u64>) -> Histogram {
        let mut histogram = Histogram::default();
        micros.into_iter().for_each(|it| histogram.record(Duration::from_micros(it)));
        histogram
    }

    #[test]
    fn a_bucket_ends_where_the_next_begins() {
        for bucket in 0..BUCKETS - 1 {
            assert_eq!(bucket_of(end_of(bucket)), bucket);
            assert_eq!(bucket_of(end_of(bucket) + 1), bucket + 1);
        }
        assert_eq!((bucket_of(0), bucket_of(u64::MAX)), (0, BUCKETS - 1));
    }

    #[test]
    fn quantiles_are_of_what_came_since() {
        let earlier = of([9_000_000; 500]);
        let since = earlier.plus(&of(1..=4096)).since(&earlier);
        let micros = |share| since.quantile(share).unwrap().as_micros();
        assert_eq!((since.count(), micros(0.5), micros(0.99)), (4096, 2048, 4055));
        assert_eq!(earlier.since(&earlier).quantile(0.5), None);
    }

    #[test]
    fn joined_buckets_lose_nothing() {
        let buckets = of([0, 65, 96, 97, 60_000_000]).coarse_buckets();
        assert_eq!(buckets[..3], [(0.000_064, 1), (0.000_096, 2), (0.000_128, 1)]);
        assert_eq!(buckets.iter().map(|(_, count)| count).sum::<u64>(), 5);
    }
}
