//! The traffic and latency of the volumes and groups that are in use.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinsite_api::Name;
use twinsite_api::sync::wire::{Quantiles, VolumeLatency};
use twinsite_protocol::types::ids::VolumeId;

use crate::state::{Moment, State};

/// A gateway's latencies are replaced every five seconds, so none escapes a look this often.
pub(super) const SAMPLE_PERIOD: Duration = Duration::from_secs(2);

/// A peak is kept for at least this long, so that a scrape once a minute sees it.
const PEAK_TIME: Duration = Duration::from_secs(60);

/// Of a volume, or of a group's volumes together. Arrays are of writes and then reads.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(super) struct Figures {
    pub requests_per_s: [f64; 2],
    pub bytes_per_s: [f64; 2],
    /// Over a recent five seconds, at the volume and the gateway where it was highest.
    pub p99_micros: [Option<u32>; 2],
    /// The highest of those in the last one to two minutes.
    pub peak_p99_micros: [Option<u32>; 2],
}

impl Figures {
    fn add(&mut self, other: &Figures) {
        for op in 0..2 {
            self.requests_per_s[op] += other.requests_per_s[op];
            self.bytes_per_s[op] += other.bytes_per_s[op];
        }
        raise(&mut self.p99_micros, other.p99_micros);
        raise(&mut self.peak_p99_micros, other.peak_p99_micros);
    }
}

/// The column by which a table of the console is sorted. The highest figure comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Order {
    #[default]
    Risk,
    Name,
    Used,
    Size,
    Writes,
    Reads,
    Bytes,
    WriteLatency,
    ReadLatency,
}

impl Order {
    /// The key of a row. It is the same for all rows in an order that goes by no figure.
    pub(super) fn key(self, figures: &Figures, used: Option<u64>, size: u64) -> Reverse<u64> {
        Reverse(match self {
            Order::Risk | Order::Name => 0,
            Order::Used => used.unwrap_or(0),
            Order::Size => size,
            Order::Writes => figures.requests_per_s[0].round() as u64,
            Order::Reads => figures.requests_per_s[1].round() as u64,
            Order::Bytes => figures.bytes_per_s.iter().sum::<f64>() as u64,
            Order::WriteLatency => figures.p99_micros[0].unwrap_or(0).into(),
            Order::ReadLatency => figures.p99_micros[1].unwrap_or(0).into(),
        })
    }
}

type Latencies = HashMap<VolumeId, [Option<u32>; 2]>;

fn raise(highest: &mut [Option<u32>; 2], other: [Option<u32>; 2]) {
    *highest = [highest[0].max(other[0]), highest[1].max(other[1])];
}

fn latencies(state: &State) -> Latencies {
    let mut highest = Latencies::new();
    for (_, gateway) in state.reports.gateway_statuses(state.now) {
        for (id, VolumeLatency { writes, reads }) in gateway.status.latencies.iter().flatten() {
            let p99 = [*writes, *reads].map(|it| it.map(|it: Quantiles| it.p99_micros));
            raise(highest.entry(*id).or_default(), p99);
        }
    }
    highest
}

/// Each volume's highest latencies in the present [`PEAK_TIME`], and in the one before.
#[derive(Default)]
pub(super) struct Peaks {
    periods: [Latencies; 2],
    began: Moment,
}

impl Peaks {
    pub(super) fn sample(&mut self, state: &State) {
        self.note(state.now, &latencies(state));
    }

    fn note(&mut self, now: Moment, latest: &Latencies) {
        if now - self.began >= PEAK_TIME {
            self.periods = [Latencies::new(), std::mem::take(&mut self.periods[0])];
            self.began = now;
        }
        latest.iter().for_each(|(id, it)| raise(self.periods[0].entry(*id).or_default(), *it));
    }

    fn of(&self, volume: VolumeId) -> [Option<u32>; 2] {
        let mut highest = [None; 2];
        self.periods.iter().flat_map(|it| it.get(&volume)).for_each(|it| raise(&mut highest, *it));
        highest
    }
}

/// An idle volume or group has no entry.
#[derive(Default)]
pub(super) struct Activity {
    pub volumes: HashMap<VolumeId, Figures>,
    pub groups: HashMap<Name, Figures>,
}

impl Activity {
    pub(super) fn of(state: &State, peaks: &mut Peaks) -> Activity {
        let (latest, mut activity) = (latencies(state), Activity::default());
        peaks.note(state.now, &latest);
        for group in state.wanted.groups() {
            for id in group.live_volumes().map(|it| it.spec.id) {
                let (rates, peak) = (state.traffic.of(state.now, group.id, id), peaks.of(id));
                if rates.is_none() && peak == [None; 2] {
                    continue;
                }
                let rates = rates.unwrap_or_default();
                let figures = Figures {
                    requests_per_s: [rates.writes, rates.reads],
                    bytes_per_s: [rates.written_bytes, rates.read_bytes],
                    p99_micros: latest.get(&id).copied().unwrap_or_default(),
                    peak_p99_micros: peak,
                };
                activity.groups.entry(group.name.clone()).or_default().add(&figures);
                activity.volumes.insert(id, figures);
            }
        }
        activity
    }
}

#[test]
fn a_peak_outlasts_a_minute_and_is_gone_after_two() {
    let (mut peaks, id) = (Peaks::default(), VolumeId(1));
    let mut peak_at = |second, p99| {
        peaks.note(Moment::from_secs(second), &[(id, [Some(p99), None])].into());
        peaks.of(id)[0].unwrap()
    };
    let seen = [(2, 5), (58, 900), (60, 7), (118, 6), (120, 5), (180, 4)];
    assert_eq!(seen.map(|(second, p99)| peak_at(second, p99)), [5, 900, 900, 900, 7, 5]);
}
