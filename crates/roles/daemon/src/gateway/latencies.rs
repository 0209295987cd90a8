//! The latency of each volume, for the manager.
//!
//! A lane only appends each answer to a list. The thread that reports sorts them into histograms, so the
//! write path touches no memory that belongs to a volume.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use twinsite_api::sync::wire::{Quantiles, VolumeLatency};
use twinsite_metrics::Histogram;
use twinsite_protocol::types::ids::VolumeId;

const WINDOW: Duration = Duration::from_secs(5);

/// What a lane answers in about two seconds. Any more are left out, as while the manager is down.
const ANSWERS_MAX: usize = 1 << 18;

struct Answer {
    volume: VolumeId,
    micros: u32,
    is_write: bool,
}

/// One lane's answers since the last report.
#[derive(Clone, Default)]
pub(super) struct Answers(Arc<Mutex<Vec<Answer>>>);

impl Answers {
    pub(super) fn add(&self, volume: VolumeId, is_write: bool, took: Duration) {
        let mut answers = self.lock();
        if answers.len() < ANSWERS_MAX {
            answers.push(Answer {
                volume,
                micros: took.as_micros().try_into().unwrap_or(u32::MAX),
                is_write,
            });
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Answer>> {
        self.0.lock().expect("no thread panics with the lock")
    }
}

#[derive(Default)]
pub(super) struct Latencies {
    /// Each with an empty list to swap in, so that no lane has to grow a new one.
    lanes: Vec<(Answers, Vec<Answer>)>,
    /// Of reads, and of writes.
    window: HashMap<VolumeId, [Histogram; 2]>,
    began: Option<Instant>,
}

impl Latencies {
    pub(super) fn add_lane(&mut self) -> Answers {
        let answers = Answers::default();
        self.lanes.push((answers.clone(), Vec::new()));
        answers
    }

    /// Takes in the lanes' answers, and returns the figures of a window if one has ended.
    pub(super) fn collect(&mut self, now: Instant) -> Option<BTreeMap<VolumeId, VolumeLatency>> {
        for (lane, spare) in &mut self.lanes {
            std::mem::swap(&mut *lane.lock(), spare);
            for Answer { volume, micros, is_write } in spare.drain(..) {
                self.window.entry(volume).or_default()[usize::from(is_write)]
                    .record(Duration::from_micros(micros.into()));
            }
        }
        if now - *self.began.get_or_insert(now) < WINDOW {
            return None;
        }
        self.began = Some(now);
        let summary = |(volume, histograms): (VolumeId, [Histogram; 2])| {
            let [reads, writes] = histograms.map(|it| {
                let micros = |share| Some(it.quantile(share)?.as_micros() as u32);
                Some(Quantiles { p50_micros: micros(0.5)?, p99_micros: micros(0.99)? })
            });
            (volume, VolumeLatency { reads, writes })
        };
        Some(self.window.drain().map(summary).collect())
    }
}

#[test]
fn each_volume_has_its_own_figures_for_one_window() {
    let (mut latencies, began) = (Latencies::default(), Instant::now());
    let lane = latencies.add_lane();
    for (volume, millis, count) in [(1, 2, 98), (1, 60, 2), (2, 8, 1)] {
        (0..count).for_each(|_| lane.add(VolumeId(volume), true, Duration::from_millis(millis)));
    }
    assert_eq!(latencies.collect(began), None);
    let all = latencies.collect(began + WINDOW).unwrap();
    let [mixed, steady] = [1, 2].map(|volume| all[&VolumeId(volume)].writes.unwrap());
    assert!(mixed.p50_micros < 2500 && mixed.p99_micros > 45_000, "{mixed:?}");
    assert!((6000..10_000).contains(&steady.p99_micros) && all[&VolumeId(2)].reads.is_none());
    assert_eq!(latencies.collect(began + 2 * WINDOW), Some(BTreeMap::new()));
}
