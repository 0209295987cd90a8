//! Runs one scenario in a lab of its own, and reports the result.

use std::path::PathBuf;
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

use anyhow::Result;

use super::Scenario;
use crate::check::{TARGET_STALL, Verdict, check};
use crate::harness::Harness;

/// How long the load runs before the first fault, so that there are writes that could be lost.
const WARM_UP: Duration = Duration::from_secs(1);

pub struct Options {
    /// The `twinsite` binary under audit.
    pub binary: PathBuf,
    pub seed: u64,
    /// Whether a stall beyond the 2 s target fails the scenario. That is fair only on a machine
    /// with cores to spare.
    pub strict_timing: bool,
}

pub struct Report {
    pub scenario: &'static str,
    pub verdict: Verdict,
    /// The failures that the recorded history does not show: a wait that timed out, or a command
    /// that failed.
    pub errors: Vec<String>,
    /// Each fault and each other step of the scenario, with its time.
    pub fault_log: Vec<String>,
    /// Where a failed run's lab, logs and history are kept.
    pub evidence: Option<PathBuf>,
    pub took: Duration,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.errors.is_empty() && self.verdict.violations.is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let word = if self.passed() { "pass" } else { "FAIL" };
        write!(f, "{word} {} in {:.0?}: {}", self.scenario, self.took, self.verdict)?;
        self.errors.iter().try_for_each(|error| write!(f, "\n  {error}"))?;
        if !self.passed() || f.alternate() {
            self.fault_log.iter().try_for_each(|line| write!(f, "\n  {line}"))?;
        }
        self.evidence.iter().try_for_each(|folder| write!(f, "\n  kept: {}", folder.display()))
    }
}

impl Scenario {
    /// Runs the scenario. It first waits if the machine is already running as many labs as its
    /// cores allow.
    pub fn run(&self, options: &Options) -> Result<Report> {
        let _turn = CpuShare::take(self.heavy);
        let began = Instant::now();
        let folder = tempfile::Builder::new().prefix(&format!("audit-{}-", self.name)).tempdir()?;
        let (played, (history, fault_log)) =
            match Harness::start(&options.binary, folder.path(), &self.plan, options.seed) {
                Ok(mut harness) => (self.play(&mut harness), harness.finish()),
                Err(error) => (Err(error), Default::default()),
            };
        let verdict = check(&history);
        let mut errors = Vec::from_iter(played.err().map(|error| format!("{error:#}")));
        if options.strict_timing && self.timed && verdict.longest_stall > TARGET_STALL {
            errors.push(format!("the stall missed its target of {TARGET_STALL:?}"));
        }
        let (scenario, took) = (self.name, began.elapsed());
        let mut report = Report { scenario, verdict, errors, fault_log, evidence: None, took };
        if !report.passed() {
            history.save(&folder.path().join("history.json"))?;
            fs::write(
                folder.path().join("report.txt"),
                format!("seed {}\n{report}\n", options.seed),
            )?;
            report.evidence = Some(folder.keep());
        }
        Ok(report)
    }

    fn play(&self, harness: &mut Harness) -> Result<()> {
        harness.start_load();
        harness.converges()?;
        harness.hold(WARM_UP);
        (self.script)(harness)?;
        if self.destroys_data { Ok(()) } else { harness.compare_copies() }
    }
}

/// A permit to run one lab, or to have the whole machine.
struct CpuShare(usize);

static LABS_RUNNING: Mutex<usize> = Mutex::new(0);
static LAB_FINISHED: Condvar = Condvar::new();

impl CpuShare {
    fn take(whole_machine: bool) -> CpuShare {
        const CORES_PER_LAB: usize = 4;
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let room = (cores / CORES_PER_LAB).max(1);
        let share = if whole_machine { room } else { 1 };
        let running = LABS_RUNNING.lock().expect("never held across a panic");
        let mut running = (LAB_FINISHED.wait_while(running, |running| *running + share > room))
            .expect("never held across a panic");
        *running += share;
        CpuShare(share)
    }
}

impl Drop for CpuShare {
    fn drop(&mut self) {
        *LABS_RUNNING.lock().expect("never held across a panic") -= self.0;
        LAB_FINISHED.notify_all();
    }
}
