//! The soak test, which runs one lab under load and random faults for any length of time.
//!
//! An hour's history would not fit in memory, so the test runs in rounds. Each round ends by
//! reading every group in full at both sites, and is then checked. The next round starts from those
//! images, so every write is checked until the end of the run.

mod admin_ops;
mod overlapping_faults;
mod processes;
mod resource_usage;
mod single_faults;

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::processes::Processes;
use self::resource_usage::ResourceUsage;
use crate::check::{Verdict, check};
use crate::harness::{Harness, Plan};
use crate::history::{CARRIED_OVER, History};
use crate::record::{MIB, Pattern, eventually};

const ROUND: Duration = Duration::from_secs(40);

type Episode = fn(&mut Harness, &Processes, &mut StdRng) -> Result<()>;

/// The kinds of episode, with their weights in the random choice.
const EPISODES: [(Episode, u32); 6] = [
    (overlapping_faults::overlapping_faults_with_disk_loss, 8),
    (single_faults::one_fault, 6),
    (admin_ops::admin_ops_under_faults, 4),
    (single_faults::amnesia, 2),
    (single_faults::promotion, 3),
    (single_faults::rot, 1),
];

#[derive(Args)]
pub struct Soak {
    /// The twinsite binary to audit.
    pub binary: PathBuf,
    /// A new folder for the lab, the fault log, resources.csv, and the record of each round that fails.
    #[arg(long)]
    pub out: PathBuf,
    /// No round begins after this long.
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    #[arg(long, value_enum, default_value = "one-copy")]
    pub layout: Layout,
    /// Processes that may be frozen or cut off but are never stopped, so that a leak would show.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub spare: Vec<String>,
    /// Decides the clients' requests and the faults, though not their timing.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Layout {
    /// One copy a site, on two nodes a site. A node that stays away is soon rebuilt elsewhere.
    OneCopy,
    /// Two copies a site, on three nodes a site, and rebuilt likewise.
    TwoCopies,
    /// Two copies a site and two shards to a group, on four nodes a site, with a standby witness.
    TwoShards,
    /// One copy a site, with the catalog in etcd and a manager in each site.
    Etcd,
}

impl Layout {
    fn plan(self) -> Plan {
        let (lab_options, group_options): (&[_], &[_]) = match self {
            Layout::OneCopy => (&["--nodes-per-site", "2", "--repair-after", "4s"], &[]),
            Layout::TwoCopies => {
                (&["--nodes-per-site", "3", "--repair-after", "4s"], &["--copies-per-site", "2"])
            }
            Layout::TwoShards => (
                &["--nodes-per-site", "4", "--witnesses", "2"],
                &["--copies-per-site", "2", "--shards", "2"],
            ),
            Layout::Etcd => (&["--nodes-per-site", "2", "--catalog", "etcd"], &[]),
        };
        Plan {
            lab_options,
            group_options,
            journal_size: "16MiB",
            volume_sectors: 16 * MIB,
            patterns: &[
                Pattern::Hot,
                Pattern::Mixed,
                Pattern::Chain,
                Pattern::Roam,
                Pattern::Burst,
            ],
            compressible: true,
            ..Plan::USUAL
        }
    }
}

impl Soak {
    /// Prints a line for each round, and then the totals. Returns whether all was well.
    pub fn run(&self) -> Result<bool> {
        fs::create_dir(&self.out).with_context(|| format!("creating {}", self.out.display()))?;
        let mut harness = Harness::start(&self.binary, &self.out, &self.layout.plan(), self.seed)?;
        let targets = Processes::of(&harness.lab, &self.spare)?;
        let mut resource_usage = ResourceUsage::create(&self.out.join("resources.csv"))?;
        let mut rng = StdRng::seed_from_u64(self.seed);
        let mut tally = Tally::default();
        let stuck = loop {
            let played = round(&mut harness, &targets, &mut rng, &mut resource_usage);
            if let Err(error) = played {
                println!("FAIL: {error:#}");
                println!("{:#?}", harness.lab.admin(&["status", "--json"]));
                tally.faults = harness.faults();
                self.judge(harness.finish(), &mut tally, true)?;
                break true;
            }
            self.judge(harness.next_round(), &mut tally, false)?;
            if harness.now() >= self.duration {
                tally.faults = harness.faults();
                break false;
            }
        };
        let Tally { rounds, failed_rounds, faults, total } = tally;
        println!(
            "{rounds} rounds ({failed_rounds} failed), {faults} faults, {total}\n{resource_usage}"
        );
        Ok(!stuck && failed_rounds == 0 && !resource_usage.show_a_leak())
    }

    fn judge(&self, round: (History, Vec<String>), tally: &mut Tally, stuck: bool) -> Result<()> {
        let (history, fault_log) = round;
        let mut verdict = check(&history);
        // What was carried over from the last round has been counted.
        verdict.requests -= history.ops.iter().filter(|op| op.end == CARRIED_OVER).count();
        let passed = !stuck && verdict.violations.is_empty();
        tally.add(&verdict, passed);
        let word = if passed { "pass" } else { "FAIL" };
        let line = format!("{word} round {}: {verdict}", tally.rounds);
        println!("{line}");
        let mut file =
            File::options().create(true).append(true).open(self.out.join("faults.log"))?;
        writeln!(file, "{}\n{line}", fault_log.join("\n"))?;
        if !passed {
            history.save(&self.out.join(format!("round-{}.json", tally.rounds)))?;
        }
        Ok(())
    }
}

fn round(
    harness: &mut Harness,
    targets: &Processes,
    rng: &mut StdRng,
    resource_usage: &mut ResourceUsage,
) -> Result<()> {
    let began = harness.now();
    harness.seed = rng.random();
    harness.start_load();
    harness.converges()?;
    while harness.now() < began + ROUND {
        let (episode, _) = EPISODES.choose_weighted(rng, |&(_, weight)| weight)?;
        episode(harness, targets, rng)?;
        // No fault is in force between episodes, so a missing process must have exited by itself.
        targets.all_present(&harness.lab)?;
    }
    await_healthy(harness)?;
    harness.compare_copies()?;
    resource_usage.take(harness.now(), &harness.lab.processes()?)
}

/// Waits until the deployment is healthy enough that it must survive any one fault.
fn await_healthy(harness: &Harness) -> Result<()> {
    harness.converges()?;
    // A manager with an old disk remembers drains that were called off.
    for node in harness.lab.named("node")? {
        eventually("a node to be undrained", || harness.lab.admin(&["node", "undrain", &node]))?;
    }
    for what in ["settled", "witness"] {
        harness.lab.admin(&["wait", what, "--timeout", "90s"])?;
    }
    harness.converges()
}

#[derive(Default)]
struct Tally {
    rounds: usize,
    failed_rounds: usize,
    faults: usize,
    total: Verdict,
}

impl Tally {
    fn add(&mut self, verdict: &Verdict, passed: bool) {
        self.rounds += 1;
        self.failed_rounds += usize::from(!passed);
        self.total.requests += verdict.requests;
        self.total.failed_requests += verdict.failed_requests;
        self.total.longest_stall = self.total.longest_stall.max(verdict.longest_stall);
    }
}
