//! The cases, and which target each one shows.
//!
//! 1. Only what changed is copied, even if the survivor crashed meanwhile: `copy`.
//! 2. Resync fills an idle link (`copy`), and takes only what live writes leave (`share`).
//! 3. It ends, however fast the resyncing groups are written to: `busy` and `outrun`.
//! 4. An interruption repeats little: `interrupt`.

mod busy;
mod copy;
mod interrupt;
mod share;

use anyhow::bail;

use self::interrupt::Fault;
use super::finding::Finding;
use super::scenario::Scenario;

const UNIFORM: f64 = 0.0;
const SKEWED: f64 = 0.9;

pub(super) struct Case {
    pub(super) name: &'static str,
    /// The Zipf exponent of the choice of volume, and of block.
    pub(super) skew: f64,
    pub(super) kind: Kind,
}

/// `live` is the share of the link that the live writes need.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Copy,
    CopyAfterCrash,
    Share { live: f64 },
    Busy { live: f64, backlog: f64 },
    Interrupt(Fault),
}

const fn case(name: &'static str, skew: f64, kind: Kind) -> Case {
    Case { name, skew, kind }
}

const CASES: &[Case] = &[
    case("copy-uniform", UNIFORM, Kind::Copy),
    case("copy-skewed", SKEWED, Kind::Copy),
    case("copy-crash", SKEWED, Kind::CopyAfterCrash),
    case("share-25-uniform", UNIFORM, Kind::Share { live: 0.25 }),
    case("share-50-uniform", UNIFORM, Kind::Share { live: 0.50 }),
    case("share-50-skewed", SKEWED, Kind::Share { live: 0.50 }),
    case("share-82-uniform", UNIFORM, Kind::Share { live: 0.82 }),
    case("share-82-skewed", SKEWED, Kind::Share { live: 0.82 }),
    case("busy-50-uniform", UNIFORM, Kind::Busy { live: 0.50, backlog: 0.3 }),
    case("busy-50-skewed", SKEWED, Kind::Busy { live: 0.50, backlog: 0.3 }),
    case("busy-82-uniform", UNIFORM, Kind::Busy { live: 0.82, backlog: 0.3 }),
    case("busy-82-skewed", SKEWED, Kind::Busy { live: 0.82, backlog: 0.3 }),
    case("outrun", UNIFORM, Kind::Busy { live: 1.25, backlog: 0.1 }),
    case("interrupt-survivor", UNIFORM, Kind::Interrupt(Fault::Kill("a"))),
    case("interrupt-joiner", UNIFORM, Kind::Interrupt(Fault::Kill("b"))),
    case("interrupt-link", UNIFORM, Kind::Interrupt(Fault::Cut)),
];

/// If no prefix is given, every case is selected.
pub(super) fn select(prefixes: &[String]) -> anyhow::Result<Vec<&'static Case>> {
    let known = |prefix: &String| CASES.iter().any(|case| case.name.starts_with(prefix));
    if let Some(unknown) = prefixes.iter().find(|prefix| !known(prefix)) {
        let names: Vec<_> = CASES.iter().map(|case| case.name).collect();
        bail!("no case starts with {unknown}; there are {}", names.join(", "));
    }
    let asked = |case: &Case| prefixes.iter().any(|prefix| case.name.starts_with(prefix));
    Ok(CASES.iter().filter(|case| prefixes.is_empty() || asked(case)).collect())
}

impl Kind {
    pub(super) fn run(self, scenario: &Scenario) -> anyhow::Result<Vec<Finding>> {
        match self {
            Kind::Copy => copy::plain(scenario),
            Kind::CopyAfterCrash => copy::after_crash(scenario),
            Kind::Share { live } => share::run(scenario, live),
            Kind::Busy { live, backlog } => busy::run(scenario, live, backlog),
            Kind::Interrupt(fault) => interrupt::run(scenario, fault),
        }
    }
}

fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}
