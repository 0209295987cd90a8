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
use crate::check::{Checker, Initial};
use crate::engine::{self, Context, Length, Stats};
use crate::load::{self, BLOCK, Job, Op, Requests};
use crate::target::{Volume, Volumes};

/// The long cut makes 2.7 billion writes to 195 billion blocks.
const BLOCKS_PER_WRITE: u64 = 72;

const STALE_GROUPS_PER_PAIR: u32 = 2;
const BYSTANDER_BLOCKS: u64 = 16 << 10;
const BACKLOG_DEPTH: usize = 128;

/// The bytes that a mirrored write of one block takes on the link, as measured.
const WRITE_ON_LINK: f64 = 4150.0;

const POLL: Duration = Duration::from_millis(100);

pub(super) struct Scenario<'a> {
    pub(super) args: &'a ResyncArgs,
    pub(super) testbed: Testbed,
    /// The volumes that site b falls behind on.
    pub(super) stale: VolumeSet,
    /// The volumes that are created after the cut, and so are mirrored throughout.
    pub(super) bystanders: VolumeSet,
    volumes: Volumes,
    checker: Checker,
    skew: f64,
    seed: AtomicU64,
    stop: &'a AtomicBool,
}

/// Groups with equally many volumes, all of one size.
pub(super) struct VolumeSet {
    groups: Vec<String>,
    volumes: Vec<u32>,
    blocks: u64,
}

/// Writes to the stale volumes, drawn in advance so that their distinct blocks are known.
pub(super) struct Backlog {
    pub(super) ops: Vec<Op>,
    pub(super) distinct_bytes: u64,
}

impl<'a> Scenario<'a> {
    pub(super) fn start(
        args: &'a ResyncArgs,
        skew: f64,
        seed: u64,
        stop: &'a AtomicBool,
    ) -> anyhow::Result<Scenario<'a>> {
        let mut volumes = Volumes { all: Vec::new(), journal: None };
        let groups = args.pairs * STALE_GROUPS_PER_PAIR;
        let blocks = (backlog_blocks(args) * BLOCKS_PER_WRITE).div_ceil(groups.into());
        let scenario = Scenario {
            args,
            testbed: Testbed::start(args)?,
            stale: VolumeSet::add_to(&mut volumes, args, "stale", groups, blocks),
            bystanders: VolumeSet::add_to(
                &mut volumes,
                args,
                "bystander",
                args.pairs,
                BYSTANDER_BLOCKS,
            ),
            checker: Checker::new(&volumes, 1.0, Initial::Zeros),
            volumes,
            skew,
            seed: AtomicU64::new(seed << 16),
            stop,
        };
        scenario.create(&scenario.stale)?;
        Ok(scenario)
    }

    pub(super) fn create(&self, set: &VolumeSet) -> anyhow::Result<()> {
        for (group, volumes) in
            set.groups.iter().zip(set.volumes.chunks(self.args.volumes as usize))
        {
            self.testbed.admin(&format!("group create {group} --prefer a"))?;
            for Volume { name, used, .. } in volumes.iter().map(|it| self.volumes.get(*it)) {
                self.testbed
                    .admin(&format!("volume create {name} --group {group} --size {used}"))?;
            }
        }
        self.await_state(set, "in-sync")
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
    ) -> anyhow::Result<Stats> {
        let requests = Requests::closed(BACKLOG_DEPTH, ops);
        let job = self.testbed.site("a")?.job(0, self.stale.volumes.clone(), requests);
        self.run("writing", vec![job], Length::Exhaustive)
    }

    /// While `observe` runs, writes at the rate that would take this share of the link if it were
    /// mirrored. What falls due during the warm-up is left out of the stats.
    pub(super) fn under_load<T>(
        &self,
        set: &VolumeSet,
        share: f64,
        warm_up: Duration,
        observe: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<(Stats, T)> {
        let over = Arc::new(AtomicBool::new(false));
        let ops = self.ops(set).take_while({
            let over = over.clone();
            move |_| !over.load(Relaxed)
        });
        let requests = Requests::poisson(self.write_rate(share), self.next_seed(), ops.fuse());
        let job = self.testbed.site("a")?.job(0, set.volumes.clone(), requests);
        let length = Length::Timed { warm_up, duration: self.timeout(), start_at: None };
        thread::scope(|scope| {
            let load = scope.spawn(|| self.run("live", vec![job], length));
            let observed = self.sleep(warm_up).and_then(|()| observe());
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
        let cells = self.checker.written(usize::MAX);
        for site in ["b", "a"] {
            let jobs = load::read_back(&self.testbed.site(site)?, &cells, &self.volumes);
            self.run("read-back", jobs, Length::Exhaustive)?.require_success()?;
        }
        let compare = |name| self.testbed.admin(&format!("group verify {name}")).map(drop);
        self.testbed.groups()?.into_iter().map(|group| group.name).try_for_each(compare)
    }

    /// Calls `done` a few times a second until it returns true.
    pub(super) fn poll(
        &self,
        awaited: &str,
        mut done: impl FnMut() -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        let (began, timeout) = (Instant::now(), self.timeout());
        while !done()? {
            ensure!(began.elapsed() < timeout, "waited {timeout:?} for {awaited}");
            self.sleep(POLL)?;
        }
        Ok(())
    }

    pub(super) fn sleep(&self, span: Duration) -> anyhow::Result<()> {
        thread::sleep(span);
        ensure!(!self.stop.load(Relaxed), "interrupted");
        Ok(())
    }

    fn timeout(&self) -> Duration {
        Duration::from_secs(60) + 10 * self.args.backlog
    }

    fn await_state(&self, set: &VolumeSet, state: &str) -> anyhow::Result<()> {
        self.poll(&format!("the groups to be {state}"), || {
            let groups = self.testbed.groups()?;
            Ok(groups.iter().all(|group| group.state == state || !set.groups.contains(&group.name)))
        })
    }

    fn ops(&self, set: &VolumeSet) -> impl Iterator<Item = Op> + use<> {
        load::block_writes(set.volumes.clone(), set.blocks, self.skew, self.next_seed())
    }

    fn next_seed(&self) -> u64 {
        self.seed.fetch_add(1, Relaxed)
    }

    fn run(&self, title: &str, jobs: Vec<Job>, length: Length) -> anyhow::Result<Stats> {
        let context = Context {
            volumes: &self.volumes,
            checker: &self.checker,
            stop: self.stop,
            reconnects: false,
            hosts: None,
        };
        let mut total = Stats::default();
        let all = engine::run(title, jobs, length, context, &mut || ())?;
        engine::each(&all).for_each(|(_, stats)| total.add(stats));
        ensure!(total.wrong == 0, "{} wrong reads: {}", total.wrong, total.examples.join("; "));
        Ok(total)
    }
}

impl VolumeSet {
    /// Adds `groups` groups of `blocks` blocks each.
    fn add_to(
        volumes: &mut Volumes,
        args: &ResyncArgs,
        prefix: &str,
        groups: u32,
        blocks: u64,
    ) -> VolumeSet {
        let (count, blocks) = (groups * args.volumes, blocks.div_ceil(args.volumes.into()));
        let groups = (0..groups).map(|it| format!("{prefix}-{it}")).collect();
        let (first, used) = (volumes.all.len() as u32, blocks * u64::from(BLOCK));
        volumes.all.extend((0..count).map(|it| Volume {
            name: format!("{prefix}-{it}"),
            used,
            cell: BLOCK,
        }));
        VolumeSet { groups, volumes: (first..first + count).collect(), blocks }
    }
}

impl Stats {
    pub(super) fn require_success(&self) -> anyhow::Result<()> {
        ensure!(self.errors == 0, "{} requests failed", self.errors);
        Ok(())
    }
}

fn backlog_blocks(args: &ResyncArgs) -> u64 {
    (args.bandwidth.bytes_in(args.backlog) as u64).div_ceil(BLOCK.into()).max(64)
}
