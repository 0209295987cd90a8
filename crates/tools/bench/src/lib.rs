//! `twinsite bench`: a load generator that verifies every read, and the floor it compares with.
//!
//! `profile` and `load` decide what to send and when, `engine` sends it, and `check` verifies the
//! answers. `phases` puts a run together, and `report` presents its `measurement`. `resync`
//! measures long cuts with the same parts. The crate uses only NBD, the command line and the
//! metrics for Prometheus, and never the mirror's own protocol, so it can drive any build.

mod args;
mod check;
mod engine;
mod floor;
mod hash;
mod hosts;
mod lab;
mod load;
mod measurement;
mod phases;
mod profile;
mod report;
mod resync;
mod stages;
mod target;
mod usage;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::Context;
use signal_hook::consts::{SIGINT, SIGTERM};
use twinsite_busy_poll::BusyPoll;

pub use args::BenchArgs;
use args::{Command, MergeArgs, OutputArgs};
pub use floor::FloorServer;
pub use report::Report;

/// Runs the command. `lab` is the global `--lab`.
pub fn run(args: &BenchArgs, lab: Option<&Path>) -> anyhow::Result<()> {
    match &args.command {
        Some(Command::FloorServer(floor)) => floor::run(floor),
        Some(Command::FloorRelay(relay)) => floor::relay::run(relay),
        Some(Command::Resync(resync)) => resync::run(resync, &*catch_interrupts()?),
        Some(Command::Volumes(layout)) => {
            print!("{}", layout.layout().context("--profile is needed")?.csv(|_| false));
            Ok(())
        }
        Some(Command::Merge(MergeArgs { files, output })) => {
            let reports = merge(files)?;
            reports.iter().for_each(|report| print(report, output, reports.len() > 1));
            conclude(&reports, output)
        }
        None => {
            let is_sweep = args.rates().len() > 1;
            let print = |report: &Report| print(report, &args.output, is_sweep);
            conclude(&measure(args, lab, &*catch_interrupts()?, print)?, &args.output)
        }
    }
}

/// Makes one run, and returns a report for each rate. `on_report` sees each as soon as it is ready.
/// Setting `stop` ends the run early with an error, after cleaning up.
pub fn measure(
    args: &BenchArgs,
    lab: Option<&Path>,
    stop: &AtomicBool,
    on_report: impl Fn(&Report),
) -> anyhow::Result<Vec<Report>> {
    args.validate()?;
    // A path that cannot be written is noticed now, and not after minutes of load.
    args.save.iter().chain(&args.output.plot).try_for_each(|path| write(path, ""))?;
    let target = target::Target::assemble(args, lab, stop)?;
    let mut run = phases::Run::new(&target, args, stop);
    let (mut measurements, mut reports) = (Vec::new(), Vec::new());
    for rate in args.rates() {
        let measurement = run.measure(rate)?;
        let report = Report::new(&measurement);
        on_report(&report);
        reports.push(report);
        if let Some(path) = &args.save {
            measurements.push(measurement);
            write(path, &serde_json::to_string(&measurements)?)?;
        }
    }
    Ok(reports)
}

/// Returns a report for each rate, from the files that the parts of a run saved.
pub fn merge(files: &[PathBuf]) -> anyhow::Result<Vec<Report>> {
    Ok(measurement::merge_files(files)?.iter().map(Report::new).collect())
}

fn print(report: &Report, output: &OutputArgs, is_sweep: bool) {
    if output.json {
        println!("{}", serde_json::to_string(report).expect("a report has only text keys"));
    } else if output.brief {
        println!("{}", report.brief(is_sweep));
    } else {
        print!("{report}{}", if is_sweep { "\n" } else { "" });
    }
}

/// Draws the plot, and fails if a run was not correct.
fn conclude(reports: &[Report], output: &OutputArgs) -> anyhow::Result<()> {
    if let Some(path) = &output.plot {
        write(path, &report::plot::Plot(reports).to_string())?;
    }
    reports.iter().try_for_each(|report| report.verdict(output.allow_errors))
}

fn write(path: &Path, text: &str) -> anyhow::Result<()> {
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

/// The generator and the floor poll between steady requests on the machines on which the mirror does.
fn busy_poll() -> BusyPoll {
    BusyPoll::new(std::thread::available_parallelism().is_ok_and(|cores| cores.get() >= 8))
}

/// The first signal lets the run clean up before it ends. The second ends it at once.
fn catch_interrupts() -> std::io::Result<Arc<AtomicBool>> {
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, stop.clone())?;
        signal_hook::flag::register(signal, stop.clone())?;
    }
    Ok(stop)
}
