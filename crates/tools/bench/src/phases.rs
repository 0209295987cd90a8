//! The phases of a run at each rate: the floor and the mirror in turn, and then the read-back.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::ensure;

use crate::args::BenchArgs;
use crate::check::{Checker, Initial};
use crate::engine::{self, Context, Length, StatsByClass};
use crate::load::{self, Job, Mix};
use crate::measurement::{Load, Measurement, Phase};
use crate::profile::Step;
use crate::stages::Stages;
use crate::target::{Site, Target};
use crate::usage::{GENERATOR, Reading};

pub(crate) struct Run<'a> {
    target: &'a Target,
    args: &'a BenchArgs,
    /// Knows everything that the run has written to the mirror, at all rates.
    checker: Checker,
    stop: &'a AtomicBool,
    is_prepared: bool,
    rounds_done: u64,
    timed_phases_done: u32,
}

impl<'a> Run<'a> {
    pub(crate) fn new(target: &'a Target, args: &'a BenchArgs, stop: &'a AtomicBool) -> Run<'a> {
        let checker = new_checker(target, args);
        Run {
            target,
            args,
            checker,
            stop,
            is_prepared: false,
            rounds_done: 0,
            timed_phases_done: 0,
        }
    }

    pub(crate) fn measure(&mut self, rate: u32) -> anyhow::Result<Measurement> {
        let (target, args) = (self.target, self.args);
        let load = Load::new(args, rate, target);
        let (mut floor, mut mirror) = (Phase::default(), Phase::default());
        if args.run.start_at.is_some() {
            self.prepare()?;
        }
        for round in 0..args.run.rounds.get() {
            let offset = u64::from(round) * load.round_seconds();
            if !target.floor.is_empty() {
                let jobs = self.jobs(rate, &target.floor, Mix::WritesOnly);
                let checker = new_checker(target, args);
                floor.add_round(self.timed("floor", jobs, self.context(&checker), &[])?, offset);
                self.timed_phases_done += 1;
            }
            if !target.mirror.is_empty() {
                // The floor goes first, because the work after a prefill would slow a shared disk.
                self.prepare()?;
                mirror.add_round(self.mirror(rate)?, offset);
                self.timed_phases_done += 1;
            }
            self.rounds_done += 1;
        }
        let (read_back, unreachable) = self.read_back()?;
        let parts =
            self.sites().iter().map(|site| (site.name.clone(), args.profile.part)).collect();
        Ok(Measurement { load, parts, floor, mirror, read_back, unreachable })
    }

    fn sites(&self) -> &[Site] {
        if self.target.mirror.is_empty() { &self.target.floor } else { &self.target.mirror }
    }

    fn jobs(&self, rate: u32, sites: &[Site], mix: Mix) -> Vec<Job> {
        let (args, index) = (self.args, self.rounds_done);
        let step = Step { index, rate: rate.into(), length: args.warm_up() + args.duration() };
        match &self.target.plan {
            Some(plan) if args.profile.one_in_flight => plan.one_in_flight(step, sites),
            Some(plan) => plan.jobs(step, sites, args.run.threads, mix),
            None => load::custom(args, rate, sites, &self.target.volumes, mix),
        }
    }

    /// Gives the volumes the contents that the load starts from, unless that has been done.
    fn prepare(&mut self) -> anyhow::Result<()> {
        let Target { mirror, volumes, plan, .. } = self.target;
        let Some(site) = mirror.first().filter(|_| !self.is_prepared) else { return Ok(()) };
        self.is_prepared = true;
        let (title, jobs) = match plan {
            Some(plan) => ("filling", plan.prefill(mirror)),
            None if self.args.load.prefill => ("filling", load::fill(site, volumes)),
            None if self.target.volumes_are_new() || self.args.load.keep_contents => return Ok(()),
            None => ("zeroing", load::zero(site, volumes)),
        };
        let stats = self.untimed(title, jobs)?;
        let errors: u64 = engine::each(&stats).map(|(_, stats)| stats.errors).sum();
        ensure!(errors == 0, "{errors} requests failed while {title}");
        Ok(())
    }

    fn mirror(&self, rate: u32) -> anyhow::Result<Phase> {
        // The passes before and after go by NBD in any case.
        let context = Context { hosts: self.target.hosts.as_ref(), ..self.context(&self.checker) };
        let jobs = self.jobs(
            rate,
            context.hosts.map_or(&self.target.mirror, |it| &it.sites),
            Mix::Everything,
        );
        let metrics = match &self.target.lab {
            Some(lab) if self.args.target.metrics.is_empty() => lab.gateway_metrics(),
            _ => self.args.target.metrics.clone(),
        };
        let Some(lab) = self.target.lab.as_ref().filter(|_| self.args.profile.cut) else {
            return self.timed("mirror", jobs, context, &metrics);
        };
        lab.cut()?;
        let phase = self.timed("mirror", jobs, context, &metrics);
        lab.heal().and(phase)
    }

    /// Reads at one site after the other, so that they must agree on the winner of every race. A
    /// site that cannot be reached does not cost the figures already measured: it is only listed.
    fn read_back(&self) -> anyhow::Result<(StatsByClass, Vec<String>)> {
        let Target { mirror, volumes, plan, .. } = self.target;
        let mut cells = self.checker.written(self.args.read_back());
        if let (Some(plan), [_]) = (plan, &mirror[..]) {
            // Another machine also writes to these, and this checker does not know of its writes.
            let shared = plan.shared_journals();
            cells.retain(|cell| !shared.contains(&cell.volume));
        }
        let (mut stats, mut unreachable) = (StatsByClass::new(), Vec::new());
        for site in mirror {
            match self.untimed("read-back", load::read_back(site, &cells, volumes)) {
                Ok(read) => stats.extend(read),
                Err(error) if self.stop.load(Ordering::Relaxed) => return Err(error),
                Err(error) => unreachable.push(format!("site {}: {error:#}", site.name)),
            }
        }
        Ok((stats, unreachable))
    }

    /// `metrics` has the addresses of the gateways whose times by stage are wanted.
    fn timed(
        &self,
        title: &str,
        jobs: Vec<Job>,
        context: Context<'_>,
        metrics: &[String],
    ) -> anyhow::Result<Phase> {
        let (warm_up, duration, run) = (self.args.warm_up(), self.args.duration(), &self.args.run);
        let since_first = (warm_up + duration + run.gap) * self.timed_phases_done;
        let start_at = run.start_at.map(|first| first + since_first);
        let length = Length::Timed { warm_up, duration, start_at };
        let (own_name, mut readings) = (self.generator_name(), Vec::new());
        let mut read = || {
            let usage = Reading::take(self.target.lab.as_ref(), &own_name);
            readings.push((usage, Stages::scrape(metrics)));
        };
        let stats = engine::run(title, jobs, length, context, &mut read)?;
        let (usage, stages) = readings.pop().expect("a timed phase has two edges");
        let (first_usage, first_stages) = &readings[0];
        let stages = stages.zip(first_stages.as_ref()).and_then(|(last, first)| last.since(first));
        Ok(Phase { stats, usage: usage.since(first_usage), stages: stages.unwrap_or_default() })
    }

    fn untimed(&self, title: &str, jobs: Vec<Job>) -> anyhow::Result<StatsByClass> {
        engine::run(title, jobs, Length::Exhaustive, self.context(&self.checker), &mut || ())
    }

    fn context<'b>(&'b self, checker: &'b Checker) -> Context<'b> {
        Context {
            volumes: &self.target.volumes,
            checker,
            stop: self.stop,
            reconnects: self.args.run.reconnect,
            hosts: None,
        }
    }

    /// A name that no other load machine of the run has.
    fn generator_name(&self) -> String {
        let part = self.args.profile.part;
        match self.sites() {
            [site] => format!("{GENERATOR}-{}-{}", site.name, part.index),
            _ if part.count > 1 => format!("{GENERATOR}-{}", part.index),
            _ => GENERATOR.to_owned(),
        }
    }
}

impl Phase {
    /// `offset` is the second of the timeline at which the round starts.
    fn add_round(&mut self, mut round: Phase, offset: u64) {
        let all = round.stats.values_mut().flat_map(|classes| classes.values_mut());
        all.for_each(|stats| stats.shift(offset));
        engine::merge(&mut self.stats, round.stats);
        self.usage.add_round(round.usage);
        self.stages.add(round.stages);
    }
}

fn new_checker(target: &Target, args: &BenchArgs) -> Checker {
    // A profile's volumes are far too large to be zeroed before each run.
    let is_kept = target.plan.is_some() || args.load.keep_contents;
    let initial = if is_kept { Initial::EarlierRuns } else { Initial::Zeros };
    Checker::new(&target.volumes, args.compressible(), initial)
}
