//! The audit's command line.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fs, thread};

use anyhow::{Context, Result};
use clap::{Args, Parser};
use twinsite_audit::apart::{Record, notes};
use twinsite_audit::check::check;
use twinsite_audit::history::History;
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
    Record {
        #[command(flatten)]
        record: Record,
        /// Leave the checking for later, when there are notes.
        #[arg(long)]
        no_check: bool,
    },
    /// Check a saved history.
    Check {
        history: PathBuf,
        /// What the faults that you staged implied.
        #[arg(long, value_name = "FILE", long_help = notes::FORMAT)]
        notes: Option<PathBuf>,
    },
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
    // This catches a slower failover that still meets the promise of 10 s. There is no gain to
    // measure. It is off because a busy machine can miss 2 s with nothing wrong, so turn it on for
    // a release build on an idle one. See `journal/audit-checks-a-record.md`.
    #[arg(long)]
    strict_timing: bool,
    /// Load the volumes from hosts that share them over NVMe, with four paths each. That suits the
    /// scenarios whose faults lose no data, because a host waits where a client of NBD gets errors.
    #[arg(long, requires = "scenarios")]
    nvme: bool,
    /// Show what was done in scenarios that pass, too.
    #[arg(long)]
    verbose: bool,
}

fn main() -> Result<ExitCode> {
    let passed = match Command::parse() {
        Command::List => {
            ALL.iter().for_each(|scenario| println!("{}", scenario.name));
            true
        }
        Command::Run(run) => run.run()?,
        Command::Soak(soak) => soak.run()?,
        Command::Record { record, no_check } => {
            let final_reads = record.run()?;
            let passed = no_check || judge(&record.out, None)?;
            final_reads.map(|()| passed)?
        }
        Command::Check { history, notes } => judge(&history, notes.as_deref())?,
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
        let Run { binary, seed, strict_timing, nvme, verbose, .. } = self;
        let options = Options { binary, seed, strict_timing };
        let play = |scenario: &Scenario| -> Result<bool> {
            let report = if nvme { scenario.over_nvme() } else { *scenario }.run(&options)?;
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

fn judge(history: &Path, notes: Option<&Path>) -> Result<bool> {
    let mut history = History::load(history)?;
    if let Some(path) = notes {
        let text =
            fs::read_to_string(path).with_context(|| format!("reading {}", path.display()))?;
        notes::apply(&text, &mut history)?;
    }
    let verdict = check(&history);
    println!("{verdict}");
    Ok(verdict.violations.is_empty())
}

#[test]
fn the_command_line_is_consistent() {
    <Command as clap::CommandFactory>::command().debug_assert();
}
