//! The named workloads, which imitate the traffic of a large site.
//!
//! `layout` names the groups and volumes, `plan` gives every connection its rates, and `arrivals`
//! turns those into requests. A plan depends only on the arguments, so that several load machines
//! can each run a part of it.

mod arrivals;
mod layout;
mod plan;

use std::time::Duration;

use clap::ValueEnum;
use rand::Rng;
use serde::{Deserialize, Serialize};

pub(crate) use self::layout::{Layout, VOLUME_BYTES};
pub(crate) use self::plan::{Plan, Step};
use crate::load::BLOCK;

/// The number of volumes at scale 1.
pub(crate) const FULL_SCALE_VOLUMES: f64 = 12_000.0;

const KIB: u32 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Profile {
    /// 400,000 writes a second of 4 KiB, and a quarter as many reads.
    Peak,
    /// 150,000 log records and pages a second, with checkpoints, and two reads for each write.
    Database,
    /// 80,000 writes a second of 4 KiB to 1 MiB, with a backup and bulk loads.
    Mixed,
    /// 250,000 writes a second, all from site a, and most of them scattered.
    Survivor,
}

/// Request sizes in bytes, each with its weight.
type Sizes = &'static [(u32, u32)];

/// The numbers that describe a profile's traffic.
#[derive(Clone)]
struct Parameters {
    reads_per_write: f64,
    /// The share of a site's writes that its busiest 1% of groups make.
    busiest_share: f64,
    /// The share of a group's writes that go to its journals.
    journal_share: f64,
    /// The probability that a journal write starts in the last block of the one before it.
    journal_rewrites: f64,
    /// The smallest size comes first, and divides the others.
    journal_sizes: Sizes,
    /// The smallest size comes first, and requests are aligned to it.
    data_sizes: Sizes,
    /// The share of data writes whose address is uniform. The rest follow Zipf's law.
    scattered: f64,
    burst: Burst,
    /// Whether bulk loads and a backup run as well.
    bulk: bool,
    /// The generator's work for each write, with its reads and bursts, in requests of 4 KiB.
    generator_cost: f64,
}

/// A data volume's rate of writes is `factor` times as high for a part of every period.
#[derive(Clone, Copy)]
struct Burst {
    period: Duration,
    length: Duration,
    factor: f64,
    /// Whether the volumes of a group have their bursts at the same time.
    whole_group: bool,
}

const PAGE_FLUSH: Burst = Burst {
    period: Duration::from_millis(500),
    length: Duration::from_millis(20),
    factor: 4.0,
    whole_group: false,
};

const CHECKPOINT: Burst = Burst {
    period: Duration::from_secs(10),
    length: Duration::from_secs(1),
    factor: 3.0,
    whole_group: true,
};

const LOG_RECORDS: Sizes =
    &[(512, 40), (KIB, 20), (2 * KIB, 15), (4 * KIB, 16), (16 * KIB, 8), (64 * KIB, 1)];

const GUEST_WRITES: Sizes = &[
    (4 * KIB, 640),
    (8 * KIB, 120),
    (16 * KIB, 100),
    (32 * KIB, 60),
    (64 * KIB, 50),
    (128 * KIB, 18),
    (256 * KIB, 9),
    (1024 * KIB, 3),
];

impl Profile {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Profile::Peak => "peak",
            Profile::Database => "database",
            Profile::Mixed => "mixed",
            Profile::Survivor => "survivor",
        }
    }

    /// Writes a second at scale 1.
    pub(crate) fn full_scale_rate(self) -> f64 {
        match self {
            Profile::Peak => 400_000.0,
            Profile::Database => 150_000.0,
            Profile::Mixed => 80_000.0,
            Profile::Survivor => 250_000.0,
        }
    }

    /// The ratio by which the data can be compressed.
    pub(crate) fn compressible(self) -> f64 {
        if self == Profile::Database { 2.0 } else { 1.0 }
    }

    /// The sites whose hosts send requests.
    pub(crate) fn sites(self) -> &'static [&'static str] {
        if self == Profile::Survivor { &["a"] } else { &["a", "b"] }
    }

    fn parameters(self) -> Parameters {
        let peak = Parameters {
            reads_per_write: 0.25,
            busiest_share: 0.4,
            journal_share: 0.25,
            journal_rewrites: 0.5,
            journal_sizes: &[(BLOCK, 1)],
            data_sizes: &[(BLOCK, 1)],
            scattered: 0.1,
            burst: PAGE_FLUSH,
            bulk: false,
            generator_cost: 1.25,
        };
        match self {
            Profile::Peak => peak,
            Profile::Database => Parameters {
                reads_per_write: 2.0,
                journal_share: 0.4,
                journal_sizes: LOG_RECORDS,
                data_sizes: &[(8 * KIB, 2), (16 * KIB, 1)],
                burst: CHECKPOINT,
                generator_cost: 10.0,
                ..peak
            },
            Profile::Mixed => Parameters {
                reads_per_write: 0.5,
                data_sizes: GUEST_WRITES,
                bulk: true,
                generator_cost: 6.0,
                ..peak
            },
            Profile::Survivor => Parameters { scattered: 0.6, ..peak },
        }
    }
}

impl Parameters {
    /// Changes the details at random, so that nothing can be tuned to one exact shape.
    fn varied(mut self, rng: &mut impl Rng) -> Parameters {
        let mut factor = |spread: f64| rng.random_range(1.0 - spread..1.0 + spread);
        self.busiest_share *= factor(0.05);
        self.journal_share *= factor(0.15);
        self.journal_rewrites *= factor(0.3);
        self.scattered *= factor(0.2);
        self.burst.period = self.burst.period.mul_f64(factor(0.2));
        self.burst.length = self.burst.length.mul_f64(factor(0.2));
        self
    }
}

#[cfg(test)]
mod tests;
