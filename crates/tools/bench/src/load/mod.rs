//! What to send, where and when: the job of each thread.

mod custom;
mod sweep;

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

pub(crate) use self::custom::{block_writes, custom};
pub(crate) use self::sweep::{fill, read_back, spread, zero};
use crate::check::Place;

/// The unit in which addresses are chosen, in bytes.
pub(crate) const BLOCK: u32 = 4096;

/// The requests a second that one thread is given. The thread keeps this rate with time to spare,
/// so that its own queue adds little to the latencies.
pub(crate) const THREAD_RATE: f64 = 40_000.0;

/// The report has separate figures for each class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Class {
    JournalWrite,
    Write,
    JournalRead,
    Read,
    /// This class only prepares a volume, and is not measured.
    Zero,
}

impl Class {
    pub(crate) fn is_read(self) -> bool {
        matches!(self, Class::Read | Class::JournalRead)
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            Class::Write => "write",
            Class::Read => "read",
            Class::JournalWrite => "journal-write",
            Class::JournalRead => "journal-read",
            Class::Zero => "zero",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Op {
    pub(crate) class: Class,
    pub(crate) place: Place,
    pub(crate) len: u32,
    /// Whether its group is among the busiest 1% of a profile's groups when the request is due.
    pub(crate) in_busiest_group: bool,
}

impl Op {
    pub(crate) const fn new(class: Class, place: Place, len: u32) -> Op {
        Op { class, place, len, in_busiest_group: false }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Mix {
    Everything,
    /// The same writes at the same times, for the floor, which stores nothing that could be read.
    WritesOnly,
}

pub(crate) enum Requests {
    /// An open loop: each request is due at its time after the start, whatever the replies do.
    Open(Box<dyn Iterator<Item = (Duration, Op)> + Send>),
    /// A closed loop: a request is due whenever fewer than `depth` are in flight.
    Closed { depth: usize, ops: Box<dyn Iterator<Item = Op> + Send> },
}

/// The work of one thread.
pub(crate) struct Job {
    pub(crate) site: String,
    /// Every volume that the requests touch, with the address to connect to for it.
    pub(crate) connections: Vec<(u32, String)>,
    pub(crate) requests: Requests,
}

impl Requests {
    pub(crate) fn closed(depth: usize, ops: impl Iterator<Item = Op> + Send + 'static) -> Requests {
        Requests::Closed { depth, ops: Box::new(ops) }
    }

    /// A Poisson process, which is what many independent hosts make together.
    pub(crate) fn poisson(
        per_second: f64,
        seed: u64,
        ops: impl Iterator<Item = Op> + Send + 'static,
    ) -> Requests {
        let (mut rng, mut time) = (SmallRng::seed_from_u64(seed), Duration::ZERO);
        Requests::Open(Box::new(ops.map(move |op| {
            time += Duration::from_secs_f64(rng.sample::<f64, _>(Exp1) / per_second);
            (time, op)
        })))
    }
}

/// A permutation of `0..count` that puts neighbouring ranks far apart.
pub(crate) fn scatter(rank: u64, count: u64) -> u64 {
    /// A prime that is larger than any volume's count of blocks.
    const PRIME: u128 = 1_425_089_352_415_399_969;
    (u128::from(rank) * PRIME % u128::from(count)) as u64
}
