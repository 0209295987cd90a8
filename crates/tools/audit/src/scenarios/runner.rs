//! Plays one scenario in a lab of its own, and reports.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fmt, fs};

use anyhow::Result;

use super::Scenario;
use crate::check::{TARGET_STALL, Verdict, check};
use crate::cores::{Cores, PER_LAB};
use crate::stage::Stage;

/// Load before the first fault, so that there is something to lose.
const WARM_UP: Duration = Duration::from_secs(1);

pub struct Options {
    /// The `twinsite` binary under audit.
    pub binary: PathBuf,
    pub seed: u64,
    /// Also fail on missing the 2 s target, which is fair only on a machine with cores to spare.
    pub strict_timing: bool,
}

pub struct Report {
    pub scenario: &'static str,
    pub verdict: Verdict,
    /// What went wrong outside the record: something owed never happened, or a command failed.
    pub complaints: Vec<String>,
    /// What was done, and when.
    pub diary: Vec<String>,
    /// Where a failed run's lab, logs and history are kept.
    pub evidence: Option<PathBuf>,
    pub took: Duration,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.complaints.is_empty() && self.verdict.violations.is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let word = if self.passed() { "pass" } else { "FAIL" };
        write!(f, "{word} {} in {:.0?}: {}", self.scenario, self.took, self.verdict)?;
        self.complaints.iter().try_for_each(|complaint| write!(f, "\n  {complaint}"))?;
        if !self.passed() || f.alternate() {
            self.diary.iter().try_for_each(|line| write!(f, "\n  {line}"))?;
        }
        self.evidence.iter().try_for_each(|folder| write!(f, "\n  kept: {}", folder.display()))
    }
}

impl Scenario {
    /// Waits its turn if the machine is already running as many labs as it can bear.
    pub fn run(&self, options: &Options) -> Result<Report> {
        let _cores = Cores::take(self.cores(options))?;
        let began = Instant::now();
        let folder = tempfile::Builder::new().prefix(&format!("audit-{}-", self.name)).tempdir()?;
        let (played, (history, diary)) =
            match Stage::set(&options.binary, folder.path(), &self.plan, options.seed) {
                Ok(mut stage) => (self.play(&mut stage), stage.strike()),
                Err(error) => (Err(error), Default::default()),
            };
        let verdict = check(&history);
        let mut complaints = Vec::from_iter(played.err().map(|error| format!("{error:#}")));
        if options.strict_timing && self.timed && verdict.longest_stall > TARGET_STALL {
            complaints.push(format!("the stall missed its target of {TARGET_STALL:?}"));
        }
        let (scenario, took) = (self.name, began.elapsed());
        let mut report = Report { scenario, verdict, complaints, diary, evidence: None, took };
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

    fn cores(&self, options: &Options) -> usize {
        match (self.heavy, options.strict_timing) {
            (false, false) => PER_LAB,
            (false, true) => 2 * PER_LAB,
            (true, false) => 4 * PER_LAB,
            (true, true) => usize::MAX,
        }
    }

    fn play(&self, stage: &mut Stage) -> Result<()> {
        stage.start_load();
        stage.converges()?;
        stage.hold(WARM_UP);
        (self.script)(stage)?;
        if self.ruinous { Ok(()) } else { stage.compare_copies() }
    }
}
