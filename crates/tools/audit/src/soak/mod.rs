//! One lab, under load and random faults for as long as you like.
//!
//! An hour's record would not fit in memory, so the soak goes in rounds. Each ends with every group
//! read whole at both sites, and is judged then. The next begins from those images, so a write
//! stays owed for the whole run.

mod cast;
mod chores;
mod drills;
mod storm;
mod vitals;

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::cast::Cast;
use self::vitals::Vitals;
use crate::check::{Verdict, check};
use crate::history::{CARRIED_OVER, History};
use crate::record::{MIB, Pattern, eventually};
use crate::stage::{Plan, Stage};

const ROUND: Duration = Duration::from_secs(40);

type Episode = fn(&mut Stage, &Cast, &mut StdRng) -> Result<()>;

/// With their weights.
const EPISODES: [(Episode, u32); 6] = [
    (storm::forgetful_storm, 8),
    (drills::one_fault, 6),
    (chores::chores_in_a_storm, 4),
    (drills::amnesia, 2),
    (drills::promotion, 3),
    (drills::rot, 1),
];

#[derive(Args)]
pub struct Soak {
    /// The twinsite binary to audit.
    pub binary: PathBuf,
    /// A new folder for the lab, the diary, vitals.csv, and the record of each round that fails.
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
        let mut stage = Stage::set(&self.binary, &self.out, &self.layout.plan(), self.seed)?;
        let cast = Cast::of(&stage.lab, &self.spare)?;
        let mut vitals = Vitals::create(&self.out.join("vitals.csv"))?;
        let mut rng = StdRng::seed_from_u64(self.seed);
        let mut tally = Tally::default();
        let stuck = loop {
            let played = round(&mut stage, &cast, &mut rng, &mut vitals);
            if let Err(error) = played {
                println!("FAIL: {error:#}");
                println!("{:#?}", stage.lab.admin(&["status", "--json"]));
                tally.faults = stage.faults();
                self.judge(stage.strike(), &mut tally, true)?;
                break true;
            }
            self.judge(stage.turn_page(), &mut tally, false)?;
            if stage.now() >= self.duration {
                tally.faults = stage.faults();
                break false;
            }
        };
        let Tally { rounds, failed_rounds, faults, total } = tally;
        println!("{rounds} rounds ({failed_rounds} failed), {faults} faults, {total}\n{vitals}");
        Ok(!stuck && failed_rounds == 0 && !vitals.show_a_leak())
    }

    fn judge(&self, page: (History, Vec<String>), tally: &mut Tally, stuck: bool) -> Result<()> {
        let (history, diary) = page;
        let mut verdict = check(&history);
        // What was carried over from the last round has been counted.
        verdict.requests -= history.ops.iter().filter(|op| op.end == CARRIED_OVER).count();
        let passed = !stuck && verdict.violations.is_empty();
        tally.add(&verdict, passed);
        let word = if passed { "pass" } else { "FAIL" };
        let line = format!("{word} round {}: {verdict}", tally.rounds);
        println!("{line}");
        let mut file = File::options().create(true).append(true).open(self.out.join("diary"))?;
        writeln!(file, "{}\n{line}", diary.join("\n"))?;
        if !passed {
            history.save(&self.out.join(format!("round-{}.json", tally.rounds)))?;
        }
        Ok(())
    }
}

fn round(stage: &mut Stage, cast: &Cast, rng: &mut StdRng, vitals: &mut Vitals) -> Result<()> {
    let began = stage.now();
    stage.seed = rng.random();
    stage.start_load();
    stage.converges()?;
    while stage.now() < began + ROUND {
        let (episode, _) = EPISODES.choose_weighted(rng, |&(_, weight)| weight)?;
        episode(stage, cast, rng)?;
        // No fault is in force between episodes, so whoever is missing went by itself.
        cast.all_present(&stage.lab)?;
    }
    calm(stage)?;
    stage.compare_copies()?;
    vitals.take(stage.now(), &stage.lab.processes()?)
}

/// Waits until the deployment owes it to survive any one fault.
fn calm(stage: &Stage) -> Result<()> {
    stage.converges()?;
    // A manager with an old disk remembers drains that were called off.
    for node in stage.lab.named("node")? {
        eventually("a node to be undrained", || stage.lab.admin(&["node", "undrain", &node]))?;
    }
    for what in ["settled", "witness"] {
        stage.lab.admin(&["wait", what, "--timeout", "90s"])?;
    }
    stage.converges()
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
