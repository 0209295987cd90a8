//! A testbed's volumes, the writes that site a makes to them, and the check that ends each case.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use rustc_hash::FxHashSet;

use super::ResyncArgs;
use super::testbed::Testbed;
use crate::check::Checker;
use crate::engine::{self, Context, Length, Tally};
use crate::load::{self, BLOCK, Job, Op, Pace};
use crate::rig::{Volume, Volumes};

/// The long cut makes 2.7 billion writes to 195 billion blocks.
const BLOCKS_PER_WRITE: u64 = 72;

const STALE_GROUPS_PER_PAIR: u32 = 2;
const BYSTANDER_BLOCKS: u64 = 16 << 10;
const BACKLOG_DEPTH: usize = 128;

/// What a mirrored write of one block takes on the link, as measured.
const WRITE_ON_LINK: f64 = 4150.0;

const POLL: Duration = Duration::from_millis(100);

pub(super) struct Scene<'a> {
    pub(super) args: &'a ResyncArgs,
    pub(super) testbed: Testbed,
    /// The volumes that site b falls behind on.
    pub(super) stale: Cast,
    /// The volumes that are created after the cut, and so are mirrored throughout.
    pub(super) bystanders: Cast,
    volumes: Volumes,
    checker: Checker,
    skew: f64,
    seed: AtomicU64,
    stop: &'a AtomicBool,
}

/// Volumes of one size, each in a group of the same name.
pub(super) struct Cast {
    volumes: Vec<u32>,
    blocks: u64,
}

/// Writes to the stale volumes, drawn in advance so that their distinct blocks are known.
pub(super) struct Backlog {
    pub(super) ops: Vec<Op>,
    pub(super) distinct_bytes: u64,
}

impl<'a> Scene<'a> {
    pub(super) fn set(
        args: &'a ResyncArgs,
        skew: f64,
        seed: u64,
        stop: &'a AtomicBool,
    ) -> anyhow::Result<Scene<'a>> {
        let mut volumes = Volumes { all: Vec::new(), journal: None };
        let groups = args.pairs * STALE_GROUPS_PER_PAIR;
        let blocks = (backlog_blocks(args) * BLOCKS_PER_WRITE).div_ceil(groups.into());
        let scene = Scene {
            args,
            testbed: Testbed::start(args)?,
            stale: Cast::enrol(&mut volumes, "stale", groups, blocks),
            bystanders: Cast::enrol(&mut volumes, "bystander", args.pairs, BYSTANDER_BLOCKS),
            volumes,
            checker: Checker::new(BLOCK, 1.0),
            skew,
            seed: AtomicU64::new(seed << 16),
            stop,
        };
        scene.create(&scene.stale)?;
        Ok(scene)
    }

    pub(super) fn create(&self, cast: &Cast) -> anyhow::Result<()> {
        for Volume { name, used } in cast.volumes.iter().map(|volume| self.volumes.get(*volume)) {
            self.testbed.admin(&format!("group create {name} --prefer a"))?;
            self.testbed.admin(&format!("volume create {name} --group {name} --size {used}"))?;
        }
        self.await_state(cast, "in-sync")
    }

    /// Returns once site a carries on alone.
    pub(super) fn cut(&self) -> anyhow::Result<()> {
        self.testbed.lab("cut a b")?;
        self.await_state(&self.stale, "single-site")
    }

    /// Cuts the link and writes this share of the backlog. Returns the distinct bytes.
    pub(super) fn long_cut(&self, share: f64) -> anyhow::Result<u64> {
        let Backlog { ops, distinct_bytes } = self.backlog(share);
        self.cut()?;
        self.write(ops.into_iter())?.require_success()?;
        Ok(distinct_bytes)
    }

    pub(super) fn backlog(&self, share: f64) -> Backlog {
        let wanted = (backlog_blocks(self.args) as f64 * share) as usize;
        let mut distinct = FxHashSet::default();
        let ops = self.ops(&self.stale).take_while(|op| {
            let short = distinct.len() < wanted;
            distinct.insert(op.place);
            short
        });
        Backlog { ops: ops.collect(), distinct_bytes: wanted as u64 * u64::from(BLOCK) }
    }

    /// Writes to the stale volumes as fast as they allow.
    pub(super) fn write(
        &self,
        ops: impl Iterator<Item = Op> + Send + 'static,
    ) -> anyhow::Result<Tally> {
        let pace = Pace::Closed { depth: BACKLOG_DEPTH };
        let job = self.testbed.site("a")?.job(0, self.stale.volumes.clone(), ops, pace);
        self.run("writing", vec![job], Length::Exhaustive)
    }

    /// While `observe` runs, writes at the rate that would take this share of the link if it were
    /// mirrored. What falls due during the warm-up is left out of the tally.
    pub(super) fn under_load<T>(
        &self,
        cast: &Cast,
        share: f64,
        warmup: Duration,
        observe: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<(Tally, T)> {
        let over = Arc::new(AtomicBool::new(false));
        let ops = self.ops(cast).take_while({
            let over = over.clone();
            move |_| !over.load(Relaxed)
        });
        let pace =
            Pace::Open { per_second: self.write_rate(share), burst: 1.0, seed: self.next_seed() };
        let job = self.testbed.site("a")?.job(0, cast.volumes.clone(), ops.fuse(), pace);
        let length = Length::Timed { warmup, duration: self.patience() };
        thread::scope(|scope| {
            let load = scope.spawn(|| self.run("live", vec![job], length));
            let observed = self.sleep(warmup).and_then(|()| observe());
            over.store(true, Relaxed);
            Ok((engine::join(load)?, observed?))
        })
    }

    pub(super) fn write_rate(&self, share: f64) -> f64 {
        share * self.args.link_speed() / WRITE_ON_LINK
    }

    /// Reads every block that was written at each site, and has the nodes compare the rest.
    pub(super) fn verify(&self) -> anyhow::Result<()> {
        self.testbed.admin("wait in-sync --timeout 60s")?;
        let cells = self.checker.touched();
        for site in ["b", "a"] {
            let jobs = load::read_back(&self.testbed.site(site)?, &cells, BLOCK);
            self.run("read-back", jobs, Length::Exhaustive)?.require_success()?;
        }
        let compare = |name| self.testbed.admin(&format!("group verify {name}")).map(drop);
        self.testbed.groups()?.into_iter().map(|group| group.name).try_for_each(compare)
    }

    /// Calls `done` a few times a second until it says so.
    pub(super) fn poll(
        &self,
        awaited: &str,
        mut done: impl FnMut() -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        let (began, patience) = (Instant::now(), self.patience());
        while !done()? {
            ensure!(began.elapsed() < patience, "waited {patience:?} for {awaited}");
            self.sleep(POLL)?;
        }
        Ok(())
    }

    pub(super) fn sleep(&self, span: Duration) -> anyhow::Result<()> {
        thread::sleep(span);
        ensure!(!self.stop.load(Relaxed), "interrupted");
        Ok(())
    }

    fn patience(&self) -> Duration {
        Duration::from_secs(60) + 10 * self.args.backlog
    }

    fn await_state(&self, cast: &Cast, state: &str) -> anyhow::Result<()> {
        let in_cast = |name: &str| cast.volumes.iter().any(|it| self.volumes.get(*it).name == name);
        self.poll(&format!("the groups to be {state}"), || {
            let groups = self.testbed.groups()?;
            Ok(groups.iter().all(|group| group.state == state || !in_cast(&group.name)))
        })
    }

    fn ops(&self, cast: &Cast) -> impl Iterator<Item = Op> + use<> {
        load::block_writes(cast.volumes.clone(), cast.blocks, self.skew, self.next_seed())
    }

    fn next_seed(&self) -> u64 {
        self.seed.fetch_add(1, Relaxed)
    }

    fn run(&self, title: &str, jobs: Vec<Job>, length: Length) -> anyhow::Result<Tally> {
        let context = Context { volumes: &self.volumes, checker: &self.checker, stop: self.stop };
        let mut total = Tally::default();
        engine::run(title, jobs, length, context)?.into_values().for_each(|it| total.absorb(it));
        ensure!(total.wrong == 0, "{} wrong reads: {}", total.wrong, total.examples.join("; "));
        Ok(total)
    }
}

impl Cast {
    fn enrol(volumes: &mut Volumes, prefix: &str, count: u32, blocks: u64) -> Cast {
        let (first, used) = (volumes.all.len() as u32, blocks * u64::from(BLOCK));
        volumes.all.extend((0..count).map(|it| Volume { name: format!("{prefix}-{it}"), used }));
        Cast { volumes: (first..first + count).collect(), blocks }
    }
}

impl Tally {
    pub(super) fn require_success(&self) -> anyhow::Result<()> {
        ensure!(self.errors == 0, "{} requests failed", self.errors);
        Ok(())
    }
}

fn backlog_blocks(args: &ResyncArgs) -> u64 {
    (args.bandwidth.bytes_in(args.backlog) as u64).div_ceil(BLOCK.into()).max(64)
}
