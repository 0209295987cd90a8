//! What to send, where and when: the job of each thread.

mod sweep;
mod traffic;

use serde::Serialize;

pub(crate) use self::sweep::{fill, read_back, zero};
pub(crate) use self::traffic::{Mix, block_writes, traffic};
use crate::check::Place;

/// The unit of skew, and the size of a journal's requests.
pub(crate) const BLOCK: u32 = 4096;

/// Each class is judged on its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Class {
    Write,
    Read,
    JournalWrite,
    JournalRead,
    /// Only prepares a volume.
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
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Pace {
    /// Requests fall due at random, at this mean rate, whatever the replies do.
    Open { per_second: f64, burst: f64, seed: u64 },
    /// A request falls due whenever fewer than this are in flight.
    Closed { depth: usize },
}

/// The work of one thread.
pub(crate) struct Job {
    pub(crate) site: String,
    pub(crate) address: String,
    /// All that `ops` touch. Each gets a connection.
    pub(crate) volumes: Vec<u32>,
    pub(crate) ops: Box<dyn Iterator<Item = Op> + Send>,
    pub(crate) pace: Pace,
}
