//! Running one seed, or many over all cores.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, Once};
use std::time::Duration;

use twinsite_protocol::mutants::Mutant;

use crate::check::Violation;
use crate::coverage::{Coverage, Reach};
use crate::lanes::Lanes;
use crate::scenario::Family;
use crate::service::Service;
use crate::simulation::Simulation;
use crate::trace::trace;

/// How many failures of each kind a summary shows.
const EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    pub trace: bool,
    /// Whether a trace shows heartbeats too.
    pub heartbeats: bool,
    pub family: Family,
    pub lanes: Lanes,
    /// Whether the processes run mixed versions, until an upgrade is finalised during the storm.
    pub upgrade: bool,
    /// Whether the known issues of stopped clocks and of aftershocks count as failures.
    pub strict: bool,
    pub record_at_sibling: bool,
    /// The gateways' setting of that name. No gateway's clock then stands still.
    pub local_reads: bool,
    /// Whether every volume and group has a limit that bursts of requests exceed.
    pub limits: bool,
    /// Whether processes are told during a storm that they have waited long for a core.
    pub starved: bool,
    /// Whether the operator takes and deletes snapshots.
    pub snapshots: bool,
    /// Whether the operator also rolls groups back to those, and clones them.
    pub restores: bool,
    /// It has an effect only in a build with debug assertions.
    pub bug: Option<Mutant>,
}

/// What came of one seed.
pub struct Run {
    pub seed: u64,
    pub violation: Option<Violation>,
    /// Simulated time at the end, or at the violation.
    pub ended: Duration,
    pub events: u64,
    pub trace: String,
    pub coverage: Coverage,
    pub service: Service,
}

/// What came of many.
#[derive(Default)]
pub struct Summary {
    pub seeds: u64,
    pub simulated: Duration,
    pub events: u64,
    /// By kind, and then by seed: when and what.
    pub failures: BTreeMap<String, BTreeMap<u64, (Duration, String)>>,
    pub reach: Reach,
    pub service: Service,
}

thread_local! {
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
    static PANIC: RefCell<Option<Violation>> = const { RefCell::new(None) };
}

pub fn run(seed: u64, options: Options) -> Run {
    catch_panics();
    plant(options.bug);
    let mut simulation = Simulation::new(seed, options);
    simulation.world.trace_heartbeats = options.heartbeats;
    SEED.set(Some(seed));
    let verdict = panic::catch_unwind(AssertUnwindSafe(|| simulation.run()));
    SEED.set(None);
    plant(None);
    let violation = verdict.map_or_else(|_| PANIC.take(), Result::err);
    let service = simulation.service();
    let Simulation { mut world, events, .. } = simulation;
    if let Some(Violation { kind, detail }) = &violation {
        trace!(world, "FAILED", "{kind}: {detail}");
    }
    let trace = world.trace.take();
    Run { seed, violation, ended: world.now, events, trace, coverage: world.coverage, service }
}

/// Runs the seeds in order on `threads` threads, until they are done or `failures_max` have failed.
pub fn sweep(seeds: Range<u64>, options: Options, threads: usize, failures_max: u64) -> Summary {
    let next = AtomicU64::new(seeds.start);
    let summary = Mutex::new(Summary::default());
    let work = || {
        loop {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if !seeds.contains(&seed) {
                return;
            }
            let run = run(seed, options);
            let mut summary = summary.lock().expect("a panic in a run is caught");
            summary.add(run);
            if summary.failed() >= failures_max {
                return;
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    summary.into_inner().expect("a panic in a run is caught")
}

impl Summary {
    pub fn failed(&self) -> u64 {
        self.failures.values().map(|seeds| seeds.len() as u64).sum()
    }

    fn add(&mut self, run: Run) {
        self.seeds += 1;
        self.simulated += run.ended;
        self.events += run.events;
        self.reach.add(&run.coverage);
        self.service.add(run.service);
        if let Some(Violation { kind, detail }) = run.violation {
            self.failures.entry(kind).or_default().insert(run.seed, (run.ended, detail));
        }
    }
}

impl fmt::Display for Summary {
    /// The examples are those that failed soonest, as their traces are the shortest.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, seeds) in &self.failures {
            writeln!(f, "{} x {kind}", seeds.len())?;
            let mut seeds: Vec<_> = seeds.iter().collect();
            seeds.sort_by_key(|(_, (at, _))| *at);
            for (seed, (at, detail)) in seeds.into_iter().take(EXAMPLES) {
                let detail = crate::trace::shorten(detail).replace('\n', " ");
                writeln!(f, "    seed {seed} at {at:.3?}: {detail}")?;
            }
        }
        writeln!(f, "{}", self.service)?;
        let Summary { seeds, events, simulated, .. } = self;
        let (failed, hours) = (self.failed(), simulated.as_secs_f64() / 3600.0);
        write!(f, "{failed} of {seeds} seeds failed; {events} events in {hours:.1} simulated hours")
    }
}

/// Turns a panic inside a run into a violation. Where panics abort, it can only name the seed.
fn catch_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let Some(seed) = SEED.get() else { return usual(info) };
            if cfg!(panic = "abort")
                || std::env::var_os("RUST_BACKTRACE").is_some_and(|on| on == "full")
            {
                eprintln!("seed {seed} panicked");
                usual(info);
            }
            let place = info.location().map_or(String::new(), ToString::to_string);
            let message = info.to_string();
            let detail = message.split_once('\n').map_or("", |(_, detail)| detail).into();
            PANIC.set(Some(Violation { kind: format!("panic at {place}"), detail }));
        }));
    });
}

#[cfg(debug_assertions)]
use twinsite_protocol::mutants::plant;

#[cfg(not(debug_assertions))]
fn plant(_: Option<Mutant>) {}
