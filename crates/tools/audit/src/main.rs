//! The audit's command line.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Parser};
use twinsite_audit::check::check;
use twinsite_audit::history::{History, Outage, Site, Time};
use twinsite_audit::record::{BUSY_SECTORS, Load, MIB, Pattern, Recorder, Request};
use twinsite_audit::scenarios::{ALL, Options, Scenario};
use twinsite_audit::soak::Soak;

/// Checks twinsite against its promises, from the outside.
#[derive(Parser)]
enum Command {
    /// List the scenarios.
    List,
    /// Stage faults in labs on this machine, under load, and check what clients saw.
    Run(Run),
    /// Draw faults at random in one lab for a long time, and watch its processes for leaks.
    Soak(Soak),
    /// Load any deployment while you stage the faults, and check what clients saw.
    /// OVERWRITES the first 2 MiB of each volume, or as much as --scatter says.
    Record(Record),
    /// Check a saved history.
    Check { history: PathBuf },
}

#[derive(Args)]
struct Run {
    /// The twinsite binary to audit.
    binary: PathBuf,
    /// The scenarios to run; all, if none is named.
    scenarios: Vec<String>,
    /// Decides the clients' requests and the soak's faults.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Also fail if a cut or a lost site stalls a volume for more than 2 s.
    #[arg(long)]
    strict_timing: bool,
    /// Show what was done in scenarios that pass, too.
    #[arg(long)]
    verbose: bool,
}

#[derive(Args)]
struct Record {
    /// The NBD address of a gateway at site a.
    #[arg(long)]
    site_a: SocketAddr,
    /// The NBD address of a gateway at site b.
    #[arg(long)]
    site_b: SocketAddr,
    /// The volumes of one group, separated by commas. Repeat for more groups.
    #[arg(long, required = true)]
    group: Vec<String>,
    /// How long to run the load. Undo all faults by then.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Also read and write with no pause all over this many MiB of each volume.
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(2..=1024))]
    scatter: Option<u64>,
    /// Excuse late answers and broken connections, because gateways will be stopped too.
    #[arg(long)]
    gateways_may_stop: bool,
    /// Decides the clients' requests.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Where to save the history.
    #[arg(long, default_value = "history.json")]
    out: PathBuf,
}

fn main() -> Result<ExitCode> {
    let passed = match Command::parse() {
        Command::List => {
            ALL.iter().for_each(|scenario| println!("{}", scenario.name));
            true
        }
        Command::Run(run) => run.run()?,
        Command::Soak(soak) => soak.run()?,
        Command::Record(record) => record.run()?,
        Command::Check { history } => judge(&history)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Run {
    fn run(self) -> Result<bool> {
        let find = |name: &String| {
            Scenario::named(name)
                .with_context(|| format!("no scenario is called {name}; see `list`"))
        };
        let mut chosen = self.scenarios.iter().map(find).collect::<Result<Vec<_>>>()?;
        if chosen.is_empty() {
            chosen.extend(ALL);
        }
        let Run { binary, seed, strict_timing, verbose, .. } = self;
        let options = Options { binary, seed, strict_timing };
        let play = |scenario: &Scenario| -> Result<bool> {
            let report = scenario.run(&options)?;
            println!("{}", if verbose { format!("{report:#}") } else { report.to_string() });
            Ok(report.passed())
        };
        let results = thread::scope(|scope| {
            let runs: Vec<_> =
                chosen.iter().map(|scenario| scope.spawn(|| play(scenario))).collect();
            runs.into_iter()
                .map(|run| run.join().expect("a scenario panicked"))
                .collect::<Result<Vec<_>>>()
        })?;
        let passed = results.iter().filter(|&&passed| passed).count();
        println!("{passed} of {} scenarios passed", results.len());
        Ok(passed == results.len())
    }
}

impl Record {
    fn run(self) -> Result<bool> {
        let mut history = History::default();
        let sectors = self.scatter.map_or(BUSY_SECTORS, |mebibytes| mebibytes * MIB);
        for volumes in &self.group {
            history.add_group(
                volumes.clone(),
                volumes.split(',').map(Into::into).collect(),
                sectors,
            );
        }
        if self.gateways_may_stop {
            history.outages =
                Site::BOTH.map(|site| Outage { site, during: Time::ZERO..Time::MAX }).into();
        }
        let recorder = Arc::new(Recorder::new(history, [self.site_a, self.site_b]));
        let groups = recorder.group_ids();
        for &volume in groups.iter().flat_map(|&group| &recorder.group(group).volumes) {
            recorder.sweep(Site::A, volume, Request::Zero, 0..sectors)?;
        }
        let mut patterns = Pattern::ORDINARY.to_vec();
        patterns.extend(self.scatter.map(|_| Pattern::Scatter));
        let load = Load::start(&recorder, &groups, &patterns, self.seed);
        thread::sleep(self.duration);
        drop(load);
        let images = recorder.take_images(&groups, &Site::BOTH);
        recorder.history().save(&self.out)?;
        let passed = judge(&self.out)?;
        images.map(|()| passed)
    }
}

fn judge(history: &Path) -> Result<bool> {
    let verdict = check(&History::load(history)?);
    println!("{verdict}");
    Ok(verdict.violations.is_empty())
}
