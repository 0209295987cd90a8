//! `twinsite bench`: a load generator that verifies every read, and the floor it compares with.
//!
//! `load` says what to send and when, `engine` sends it, `check` judges what comes back, and
//! `phases` puts a run together. `resync` stages long cuts with the same parts. It speaks only NBD
//! and the command line, never the mirror's own protocol, so it can drive any build.

mod args;
mod check;
mod engine;
mod floor;
mod lab;
mod load;
mod meter;
mod phases;
mod report;
mod resync;
mod rig;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::consts::{SIGINT, SIGTERM};

pub use args::BenchArgs;
pub use floor::FloorServer;
pub use report::Report;

/// Runs the command. `lab` is the global `--lab`.
pub fn run(args: &BenchArgs, lab: Option<&Path>) -> anyhow::Result<()> {
    match &args.command {
        Some(args::Command::FloorServer(floor)) => return floor::run(floor),
        Some(args::Command::FloorRelay(relay)) => return floor::relay::run(relay),
        Some(args::Command::Resync(resync)) => return resync::run(resync, &*catch_interrupts()?),
        None => {}
    }
    let report = measure(args, lab, &*catch_interrupts()?)?;
    if args.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else if args.brief {
        println!("{}", report.brief());
    } else {
        print!("{report}");
    }
    report.verdict(args.allow_errors)
}

/// Makes one run. Setting `stop` ends it early with an error, after cleaning up.
pub fn measure(args: &BenchArgs, lab: Option<&Path>, stop: &AtomicBool) -> anyhow::Result<Report> {
    args.load.validate()?;
    let rig = rig::Rig::assemble(args, lab, stop)?;
    phases::run(&rig, &args.load, stop)
}

/// The first signal asks for a tidy end, and the second does not wait for it.
fn catch_interrupts() -> std::io::Result<Arc<AtomicBool>> {
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, stop.clone())?;
        signal_hook::flag::register(signal, stop.clone())?;
    }
    Ok(stop)
}
