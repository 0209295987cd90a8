//! A run, from start to end: the floor and the mirror in turn, then a look at what the mirror holds.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::ensure;

use crate::args::LoadArgs;
use crate::check::Checker;
use crate::engine::{self, Context, Length, Tallies};
use crate::load::{self, Job, Mix};
use crate::meter::Usage;
use crate::report::{Findings, Report};
use crate::rig::Rig;

pub(crate) fn run(rig: &Rig, args: &LoadArgs, stop: &AtomicBool) -> anyhow::Result<Report> {
    let (floor_phases, phases) = (Phases::new(rig, args, stop), Phases::new(rig, args, stop));
    let (mut floor, mut mirror) = (Tallies::new(), Tallies::new());
    let mut usage = Some(Usage::default());
    let read_meter = || rig.meter.as_ref()?.read().ok();
    for round in 0..args.rounds.get() {
        engine::merge(&mut floor, floor_phases.floor()?);
        if round == 0 {
            // Not earlier: the mirror's work after a prefill would slow the floor on a shared disk.
            phases.prepare()?;
        }
        let before = read_meter();
        engine::merge(&mut mirror, phases.mirror()?);
        usage = usage
            .zip(before.zip(read_meter()))
            .map(|(sum, (before, after))| sum.plus(before, after));
    }
    let (read_back, unreachable) = phases.read_back()?;
    Ok(Report::new(args, rig, &Findings { floor, mirror, read_back, unreachable, usage }))
}

/// Phases that share one account of what has been written.
struct Phases<'a> {
    rig: &'a Rig,
    args: &'a LoadArgs,
    checker: Checker,
    stop: &'a AtomicBool,
}

impl<'a> Phases<'a> {
    fn new(rig: &'a Rig, args: &'a LoadArgs, stop: &'a AtomicBool) -> Self {
        Phases { rig, args, checker: Checker::new(args.cell(), args.compressible), stop }
    }

    fn floor(&self) -> anyhow::Result<Tallies> {
        let jobs = load::traffic(self.args, &self.rig.floor, &self.rig.volumes, Mix::WritesOnly);
        self.run("floor", jobs, self.timed())
    }

    fn prepare(&self) -> anyhow::Result<()> {
        let Some(site) = self.rig.mirror.first() else { return Ok(()) };
        let (title, jobs) = match (self.args.prefill, self.rig.volumes_are_new()) {
            (true, _) => ("filling", load::fill(site, &self.rig.volumes)),
            (false, false) => ("zeroing", load::zero(site, &self.rig.volumes)),
            (false, true) => return Ok(()),
        };
        let tallies = self.run(title, jobs, Length::Exhaustive)?;
        let errors: u64 = tallies.values().map(|tally| tally.errors).sum();
        ensure!(errors == 0, "{errors} requests failed at site {} while {title}", site.name);
        Ok(())
    }

    fn mirror(&self) -> anyhow::Result<Tallies> {
        let jobs = load::traffic(self.args, &self.rig.mirror, &self.rig.volumes, Mix::Everything);
        self.run("mirror", jobs, self.timed())
    }

    /// One site after the other, so that they must agree on the winner of every race. Also returns
    /// why any site could not be reached, which must not cost the figures already measured.
    fn read_back(&self) -> anyhow::Result<(Tallies, Vec<String>)> {
        let cells = self.checker.touched();
        let (mut tallies, mut unreachable) = (Tallies::new(), Vec::new());
        for site in &self.rig.mirror {
            let jobs = load::read_back(site, &cells, self.args.cell());
            match self.run("read-back", jobs, Length::Exhaustive) {
                Ok(read) => tallies.extend(read),
                Err(error) if self.stop.load(Ordering::Relaxed) => return Err(error),
                Err(error) => unreachable.push(format!("site {}: {error:#}", site.name)),
            }
        }
        Ok((tallies, unreachable))
    }

    fn timed(&self) -> Length {
        Length::Timed { warmup: self.args.warmup, duration: self.args.duration }
    }

    fn run(&self, title: &str, jobs: Vec<Job>, length: Length) -> anyhow::Result<Tallies> {
        let context =
            Context { volumes: &self.rig.volumes, checker: &self.checker, stop: self.stop };
        engine::run(title, jobs, length, context)
    }
}
