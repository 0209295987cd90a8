//! `twinsite bench resync`: the long cut, scaled down, and judged against the targets for resync.
//!
//! Each of the `cases` gets a `testbed` of its own, in which several pairs of nodes share one slow
//! link. A `scenario` writes to it and verifies it, and a `monitor` follows the resync from outside.

mod args;
mod cases;
mod finding;
mod monitor;
mod scenario;
mod testbed;

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::ensure;

pub(crate) use self::args::ResyncArgs;
use self::cases::Case;
use self::finding::{Finding, Summary};
use self::scenario::Scenario;

/// A missed target is reported. Only wrong data, or a case that cannot finish, is an error.
pub(crate) fn run(args: &ResyncArgs, stop: &AtomicBool) -> anyhow::Result<()> {
    let cases = cases::select(&args.cases)?;
    let mut summary = Summary::new(args);
    for round in 0..args.rounds.get() {
        for case in &cases {
            eprintln!("{}", case.name);
            let outcome = run_case(case, args, args.seed.wrapping_add(round), stop);
            ensure!(!stop.load(Ordering::Relaxed), "interrupted");
            summary.add(case.name, outcome);
        }
    }
    print!("{summary}");
    summary.verdict()
}

fn run_case(
    case: &Case,
    args: &ResyncArgs,
    seed: u64,
    stop: &AtomicBool,
) -> anyhow::Result<Vec<Finding>> {
    let scenario = Scenario::start(args, case.skew, seed, stop)?;
    let findings = case.kind.run(&scenario)?;
    scenario.verify()?;
    Ok(findings)
}
