//! A lab with recording clients at both sites: the vocabulary that scenarios are written in.
//!
//! A scenario injects a fault, waits for what should follow, and then states what was owed in the
//! meantime. Whether it was delivered is for the checks to say, afterwards, from the record.

pub(crate) mod disks;
mod faults;
mod lab;
mod plan;
mod promotion;
mod pulse;
mod sampler;

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};

pub(crate) use self::faults::{Fault, Moment};
pub(crate) use self::lab::{GroupStatus, Lab, Process, status_from};
pub(crate) use self::plan::{CROWD_SECTORS, Plan};
use self::pulse::Pulse;
pub(crate) use self::sampler::Sampler;
use crate::history::{Duty, GroupId, History, Rule, Site, State, Time};
use crate::record::{Load, Pattern, Recorder, eventually};

/// Faults last at least this long, so that every lease runs out and every timer fires.
pub(crate) const PAST_ANY_LEASE: Duration = Duration::from_secs(3);

/// Long enough that `status`, which may be five seconds old, must count what is at risk.
pub(crate) const PAST_REPORTING_LAG: Duration = Duration::from_secs(6);

/// A survivor may finish the lease it already holds, which is about a second long.
pub(crate) const LAST_LEASE: Duration = Duration::from_secs(2);

/// Where a group is expected to take writes.
#[derive(Clone, Copy, Debug)]
pub(crate) enum At {
    Only(Site),
    PreferredSite,
    EitherSite,
    BothSites,
}

pub(crate) struct Stage {
    // Fields drop in this order: the clients stop before the lab does.
    load: Option<Load>,
    _sampler: Sampler,
    pulse: Pulse,
    pub(crate) lab: Arc<Lab>,
    pub(crate) recorder: Arc<Recorder>,
    /// The groups under load.
    pub(crate) groups: Vec<GroupId>,
    pub(crate) seed: u64,
    patterns: &'static [Pattern],
    preferred: Vec<Site>,
    faults: Cell<usize>,
    diary: RefCell<Vec<String>>,
}

impl Stage {
    pub(crate) fn set(binary: &Path, folder: &Path, plan: &Plan, seed: u64) -> Result<Stage> {
        let mut options = [&["--journal-size", plan.journal_size], plan.lab_options].concat();
        if plan.is_over_nvme {
            options.extend(["--gateways-per-site", "2"]);
        }
        let lab = Arc::new(Lab::up(binary, &folder.join("lab"), &options)?);
        let (history, preferred) = plan.create(&lab, folder)?;
        let fabric = plan.is_over_nvme.then(|| plan.register_hosts(&lab, &history)).transpose()?;
        let recorder = Arc::new(Recorder::new(history, lab.gateways()?));
        fabric.into_iter().for_each(|fabric| recorder.use_fabric(fabric));
        let sampled = lab.clone();
        Ok(Stage {
            load: None,
            _sampler: Sampler::start(move || sampled.status(), recorder.clone()),
            pulse: Pulse::start(folder, recorder.clone())?,
            lab,
            recorder,
            groups: (0..plan.groups.len()).map(GroupId).collect(),
            seed,
            patterns: plan.patterns,
            preferred,
            faults: Cell::default(),
            diary: RefCell::default(),
        })
    }

    /// Stops everything. Returns the record, and a diary of what was done when.
    pub(crate) fn strike(self) -> (History, Vec<String>) {
        let Stage { load, _sampler, pulse, lab, recorder, diary, .. } = self;
        drop((load, _sampler, lab));
        let diary = [diary.into_inner(), pulse.findings()].concat();
        let history = std::mem::take(&mut *recorder.history());
        (history, diary)
    }

    /// Hands over the record and the diary so far, and goes on from the images just taken.
    pub(crate) fn turn_page(&self) -> (History, Vec<String>) {
        let mut history = self.recorder.history();
        let sequel = history.sequel();
        let diary = [self.diary.take(), self.pulse.findings()].concat();
        (std::mem::replace(&mut history, sequel), diary)
    }

    pub(crate) fn now(&self) -> Time {
        self.recorder.now()
    }

    /// The wall clock is there only to match the diary with the lab's logs.
    pub(crate) fn note(&self, text: &str) {
        let wall_clock = humantime::format_rfc3339_millis(SystemTime::now());
        self.diary
            .borrow_mut()
            .push(format!("{:8.3}s {wall_clock} {text}", self.now().as_secs_f64()));
    }

    pub(crate) fn preferred(&self, group: GroupId) -> Site {
        self.preferred[group.0]
    }

    pub(crate) fn start_load(&mut self) {
        self.load = Some(Load::start(&self.recorder, &self.groups, self.patterns, self.seed));
    }

    pub(crate) fn stop_load(&mut self) {
        self.load = None;
    }

    /// Leaves the faults in force. This is how long a fault lasts, never a guess at a reaction time.
    pub(crate) fn hold(&self, duration: Duration) {
        thread::sleep(duration);
    }

    /// Records that each group under load has been bound by `rule` from `since` until now.
    pub(crate) fn owed(&self, rule: Rule, since: Time) {
        self.groups.iter().for_each(|&group| self.owed_by(group, rule, since));
    }

    pub(crate) fn owed_by(&self, group: GroupId, rule: Rule, since: Time) {
        let during = since..self.now();
        self.recorder.history().duties.push(Duty { group, during, rule });
    }

    /// Waits until every volume under load has acknowledged a write issued after this call.
    pub(crate) fn await_writes(&self, at: At) -> Result<()> {
        let since = self.now();
        eventually(&format!("writes at {at:?} after {since:.3?}"), || {
            for &group in &self.groups {
                for site in self.sites(group, at) {
                    let sites = site.as_ref().map_or(&Site::BOTH[..], std::slice::from_ref);
                    for &volume in &self.recorder.group(group).volumes {
                        let wrote =
                            sites.iter().any(|&s| self.recorder.wrote_since(volume, s, since));
                        ensure!(
                            wrote,
                            "none on {} at {sites:?}",
                            self.recorder.volume(volume).name
                        );
                    }
                }
            }
            Ok(())
        })
    }

    /// Lets a fault bite, and demands that writes went on through it with only a short stall.
    pub(crate) fn rides_out(&self, fault: Moment, at: At) -> Result<()> {
        self.hold((fault.after + PAST_ANY_LEASE).saturating_sub(self.now()));
        let resumed = self.await_writes(at);
        self.owed_service(at, fault.before);
        resumed
    }

    /// Demands that the copies catch up by themselves, and that writes go on meanwhile.
    pub(crate) fn rejoins(&self, repair: Moment) -> Result<()> {
        let converged = self.converges();
        self.owed_service(At::EitherSite, repair.before);
        converged
    }

    /// Waits until both sites take writes, all groups are in sync, and hosts have all their paths.
    pub(crate) fn converges(&self) -> Result<()> {
        self.await_in_sync()?;
        eventually("every NVMe path to serve", || {
            let down = self.recorder.paths_down();
            ensure!(down == 0, "{down} do not");
            Ok(())
        })?;
        self.await_writes(At::BothSites)?;
        // The first answer may have dated from before the fault.
        self.await_in_sync()?;
        self.note("in sync");
        Ok(())
    }

    pub(crate) fn await_in_sync(&self) -> Result<()> {
        self.await_status("all groups to be in sync", |group| {
            group.state == State::InSync
                && group.at_risk.is_none()
                && group.resync.is_none()
                && group.copies.iter().all(|copy| copy.in_sync)
        })
    }

    /// Waits until `status` lists every group, and all satisfy `wanted`.
    pub(crate) fn await_status(
        &self,
        what: &str,
        wanted: impl Fn(&GroupStatus) -> bool,
    ) -> Result<()> {
        eventually(what, || {
            let groups = self.lab.status()?;
            ensure!(groups.len() == self.preferred.len(), "status lists {} groups", groups.len());
            let lagging: Vec<_> = groups.iter().filter(|group| !wanted(group)).collect();
            ensure!(lagging.is_empty(), "{} are not, such as {:?}", lagging.len(), lagging[0]);
            Ok(())
        })
    }

    /// With all faults undone: converges under load, then reads everything at both sites.
    pub(crate) fn compare_copies(&mut self) -> Result<()> {
        self.converges()?;
        self.stop_load();
        self.lab.admin(&["wait", "in-sync", "--timeout", "60s"])?;
        self.recorder
            .take_images(&self.recorder.group_ids(), &Site::BOTH)
            .context("comparing copies")
    }

    pub(crate) fn owed_service(&self, at: At, since: Time) {
        for &group in &self.groups {
            for site in self.sites(group, at) {
                self.owed_by(group, Rule::Serves(site), since);
            }
        }
    }

    /// Each entry must serve; `None` stands for either site.
    fn sites(&self, group: GroupId, at: At) -> Vec<Option<Site>> {
        match at {
            At::Only(site) => vec![Some(site)],
            At::PreferredSite => vec![Some(self.preferred(group))],
            At::EitherSite => vec![None],
            At::BothSites => Site::BOTH.map(Some).into(),
        }
    }
}
