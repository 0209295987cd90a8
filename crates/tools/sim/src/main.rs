//! The simulator's command line.

use std::io::Write;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use twinsite_protocol::mutants::Mutant;
use twinsite_sim::{Family, Lanes, Options};

/// Runs twinsite under seeded faults, and checks every promise.
///
/// Build it with `--profile sim`, which is optimised but keeps assertions and survives panics.
/// Set RUST_BACKTRACE=full to see where a panic came from.
#[derive(Parser)]
#[command(name = "twinsite-sim")]
struct Arguments {
    /// The first seed to run.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// Run this seed alone.
    #[arg(long, conflicts_with_all = ["from", "seeds"])]
    seed: Option<u64>,
    /// Print what happens. The second column is the topic: seed, phase, fault, heal, process, net,
    /// send, recv, record, store, disk, witness, config, status, manager, fence, request, answer or FAILED.
    #[arg(long, requires = "seed")]
    trace: bool,
    /// Trace heartbeats too.
    #[arg(long, requires = "trace")]
    heartbeats: bool,
    /// Print which states were reached, and how often.
    #[arg(long)]
    coverage: bool,
    /// Stop after this many failures.
    #[arg(long, default_value_t = u64::MAX, hide_default_value = true)]
    max_failures: u64,
    /// The default is one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Which kind of scenario to run.
    #[arg(long, value_enum, default_value_t)]
    scenario: Family,
    #[command(flatten)]
    lanes: Lanes,
    /// Run mixed versions, and finalise the upgrade during the storm.
    // It checks P12. It is off so that other campaigns can use the newest version from the start.
    // Turn it on after adding anything to a version. See `journal/rolling-upgrades.md`.
    #[arg(long)]
    upgrade: bool,
    /// Count the known issues of stopped clocks and aftershocks as failures.
    // This shows the failures that the checks excuse. There is no gain to measure. It is off
    // because they would hide new ones in a campaign, so turn it on to reproduce one or to test its
    // fix. See `journal/simulator-checks.md`.
    #[arg(long)]
    strict: bool,
    /// Give every node that setting. Two disks of a site that go back together may then lose writes.
    #[arg(long)]
    record_at_sibling: bool,
    /// Give every gateway or else every group local reads, and never stop a gateway's clock.
    // That setting says what it gains. It is off here because it is off there.
    #[arg(long)]
    local_reads: bool,
    /// Give every volume and group a limit that bursts of requests exceed.
    // It is off because a new volume has none. Turn it on after a change to admission. See
    // `journal/floods-and-limits.md`.
    #[arg(long)]
    limits: bool,
    /// Tell processes during a storm that they have waited long for a core, so that they are patient with peers.
    // It is off because patient processes split less often. Turn it on after a change to suspicion or
    // leases. See `journal/a-million-seeds.md`.
    #[arg(long)]
    starved: bool,
    /// Have the operator take and delete snapshots.
    // This adds P11 to any scenario. It is off so that groups without snapshots are simulated too.
    // Turn it on after a change to the store, resync or the scrub. See `journal/snapshots.md`.
    #[arg(long)]
    snapshots: bool,
    /// Have the operator also roll groups back to snapshots, and clone them.
    // It is off because a value that comes back weakens the checks of reads. Turn it on with
    // `--snapshots`, in a campaign of its own. See `journal/rollback-and-clones.md`.
    #[arg(long, requires = "snapshots")]
    restores: bool,
    /// Plant a deliberate bug, such as AckBeforeSync.
    #[arg(long, value_parser = parse_bug)]
    bug: Option<Mutant>,
}

fn parse_bug(name: &str) -> Result<Mutant, String> {
    if !cfg!(debug_assertions) {
        return Err("this build has no deliberate bugs; use --profile sim".into());
    }
    let bug = Mutant::ALL.iter().copied().find(|bug| format!("{bug:?}").eq_ignore_ascii_case(name));
    bug.ok_or_else(|| format!("the bugs are {:?}", Mutant::ALL))
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let Arguments {
        trace,
        heartbeats,
        scenario,
        lanes,
        upgrade,
        strict,
        record_at_sibling,
        local_reads,
        limits,
        starved,
        snapshots,
        restores,
        bug,
        ..
    } = arguments;
    let options = Options {
        trace,
        heartbeats,
        family: scenario,
        lanes,
        upgrade,
        strict,
        record_at_sibling,
        local_reads,
        limits,
        starved,
        snapshots,
        restores,
        bug,
    };
    let (text, passed) = match arguments.seed {
        Some(seed) if arguments.trace => {
            let run = twinsite_sim::run(seed, options);
            (run.trace, run.violation.is_none())
        }
        _ => sweep(&arguments, options),
    };
    // A reader such as `head` may go away early, which changes nothing about the result.
    let _ = std::io::stdout().write_all(text.as_bytes());
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn sweep(arguments: &Arguments, options: Options) -> (String, bool) {
    let (from, count) = arguments.seed.map_or((arguments.from, arguments.seeds), |seed| (seed, 1));
    let threads = arguments.threads.or(std::thread::available_parallelism().ok());
    let threads = threads.map_or(1, NonZeroUsize::get);
    let started = Instant::now();
    let seeds = from..from.saturating_add(count);
    let summary = twinsite_sim::sweep(seeds, options, threads, arguments.max_failures);
    let coverage = if arguments.coverage { summary.reach.to_string() } else { String::new() };
    let text =
        format!("{coverage}{summary}; took {:.1?} on {threads} threads\n", started.elapsed());
    (text, summary.failed() == 0)
}
