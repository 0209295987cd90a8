//! The harness that scenarios are written against: a lab, with recording clients at both sites.
//!
//! A scenario injects a fault, waits for what should follow, and then records what was expected in
//! the meantime. The checks decide afterwards, from the history, whether each expectation was met.

pub(crate) mod disks;
mod faults;
mod host_stall;
mod lab;
mod plan;
mod sampler;

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

pub(crate) use self::faults::{Fault, Moment};
use self::host_stall::HostStallDetector;
pub(crate) use self::lab::{GroupStatus, Lab, Process, status_from};
pub(crate) use self::plan::{IDLE_VOLUME_SECTORS, Plan};
pub(crate) use self::sampler::Sampler;
use crate::history::{AcceptedLoss, Expectation, GroupId, History, Rule, Site, State, Time};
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

pub(crate) struct Harness {
    // Fields drop in this order: the clients stop before the lab does.
    load: Option<Load>,
    _sampler: Sampler,
    host_stall: HostStallDetector,
    pub(crate) lab: Arc<Lab>,
    pub(crate) recorder: Arc<Recorder>,
    /// The groups under load.
    pub(crate) groups: Vec<GroupId>,
    pub(crate) seed: u64,
    patterns: &'static [Pattern],
    preferred: Vec<Site>,
    faults: Cell<usize>,
    fault_log: RefCell<Vec<String>>,
}

impl Harness {
    pub(crate) fn start(binary: &Path, folder: &Path, plan: &Plan, seed: u64) -> Result<Harness> {
        let options = [&["--journal-size", plan.journal_size], plan.lab_options].concat();
        let lab = Arc::new(Lab::up(binary, &folder.join("lab"), &options)?);
        let (history, preferred) = plan.create(&lab, folder)?;
        let recorder = Arc::new(Recorder::new(history, lab.gateways()?));
        let sampled = lab.clone();
        Ok(Harness {
            load: None,
            _sampler: Sampler::start(move || sampled.status(), recorder.clone()),
            host_stall: HostStallDetector::start(folder, recorder.clone())?,
            lab,
            recorder,
            groups: (0..plan.groups.len()).map(GroupId).collect(),
            seed,
            patterns: plan.patterns,
            preferred,
            faults: Cell::default(),
            fault_log: RefCell::default(),
        })
    }

    /// Stops the clients and the lab. Returns the history and the fault log.
    pub(crate) fn finish(self) -> (History, Vec<String>) {
        let Harness { load, _sampler, host_stall, lab, recorder, fault_log, .. } = self;
        drop((load, _sampler, lab));
        let fault_log = [fault_log.into_inner(), host_stall.findings()].concat();
        let history = std::mem::take(&mut *recorder.history());
        (history, fault_log)
    }

    /// Returns the history and the fault log so far, and starts a new history from the images just
    /// taken.
    pub(crate) fn next_round(&self) -> (History, Vec<String>) {
        let mut history = self.recorder.history();
        let carry_over = history.carry_over();
        let fault_log = [self.fault_log.take(), self.host_stall.findings()].concat();
        (std::mem::replace(&mut history, carry_over), fault_log)
    }

    pub(crate) fn now(&self) -> Time {
        self.recorder.now()
    }

    /// Adds a line to the fault log. The line has the wall time too, for comparison with the lab's
    /// logs.
    pub(crate) fn note(&self, text: &str) {
        let wall_clock = humantime::format_rfc3339_millis(SystemTime::now());
        self.fault_log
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

    /// Waits with the faults in force. Use this to set how long a fault lasts, and never to wait
    /// for the system to react.
    pub(crate) fn hold(&self, duration: Duration) {
        thread::sleep(duration);
    }

    /// Records the expectation that each group under load has obeyed `rule` from `since` until now.
    pub(crate) fn expect_since(&self, rule: Rule, since: Time) {
        self.groups.iter().for_each(|&group| self.expect_of_group(group, rule, since));
    }

    pub(crate) fn expect_of_group(&self, group: GroupId, rule: Rule, since: Time) {
        let during = since..self.now();
        self.recorder.history().expectations.push(Expectation { group, during, rule });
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

    /// Waits until the fault has outlasted every lease, and expects that writes continued at `at`
    /// with only a short stall.
    pub(crate) fn keeps_serving(&self, fault: Moment, at: At) -> Result<()> {
        self.hold((fault.after + PAST_ANY_LEASE).saturating_sub(self.now()));
        let resumed = self.await_writes(at);
        self.expect_service(at, fault.before);
        resumed
    }

    /// Waits for the copies to catch up by themselves, and expects that writes continued meanwhile.
    pub(crate) fn rejoins(&self, repair: Moment) -> Result<()> {
        let converged = self.converges();
        self.expect_service(At::EitherSite, repair.before);
        converged
    }

    /// Waits until both sites take writes and all groups are in sync.
    pub(crate) fn converges(&self) -> Result<()> {
        self.await_in_sync()?;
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

    /// Promotes `candidate` for each group that is unavailable. The history then excuses the loss of
    /// only those writes that were acknowledged after the `at_risk.since` of `status`, and of none if
    /// `status` shows no risk. No client may be writing.
    pub(crate) fn promote_what_is_unavailable(&self, candidate: Site) -> Result<()> {
        let status: Value = serde_json::from_str(&self.lab.admin(&["status", "--json"])?)?;
        let listed = status["groups"].as_array().context("status lists no groups")?;
        let began = self.recorder.history().run.expect("it is being recorded").began;
        for &group in &self.groups {
            let name = self.recorder.group(group).name.as_str();
            let status = listed.iter().find(|it| it["name"] == name).context("not listed")?;
            if status["state"] != "unavailable" {
                continue;
            }
            if let Some(since) = status["at_risk"]["since"].as_str() {
                let during = humantime::parse_rfc3339(since)?.duration_since(began)?..self.now();
                self.recorder.history().accepted_losses.push(AcceptedLoss { group, during });
            }
            self.note(&format!(
                "promoting {name} at {candidate}, with {} at risk",
                status["at_risk"]
            ));
            self.lab.admin(&[
                "group",
                "promote",
                name,
                "--site",
                candidate.name(),
                "--accept-data-loss",
            ])?;
        }
        Ok(())
    }

    fn expect_service(&self, at: At, since: Time) {
        for &group in &self.groups {
            for site in self.sites(group, at) {
                self.expect_of_group(group, Rule::Serves(site), since);
            }
        }
    }

    /// Returns the sites that must each serve. `None` stands for either site.
    fn sites(&self, group: GroupId, at: At) -> Vec<Option<Site>> {
        match at {
            At::Only(site) => vec![Some(site)],
            At::PreferredSite => vec![Some(self.preferred(group))],
            At::EitherSite => vec![None],
            At::BothSites => Site::BOTH.map(Some).into(),
        }
    }
}
