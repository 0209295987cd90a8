//! The `start`, `kill`, `pause` and `resume` commands.

use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rustix::process::Signal;

use crate::args::Target;
use crate::folder::Folder;
use crate::lab::Lab;
use crate::plan::{Member, Role, names};
use crate::process::{Process, Run, catalog, reaper};
use crate::wait;

/// How long `start` watches for an early failure of a process that is not listening yet.
const LISTEN_TIMEOUT: Duration = Duration::from_secs(5);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// A signal takes effect only once a disk operation in progress has ended.
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) fn start(target: &Target) -> anyhow::Result<()> {
    let mut lab = Lab::open(&target.at.dir)?;
    let was_down = lab.state.session.is_none();
    if was_down {
        lab.plan().select(&target.name)?;
        lab.begin_session()?;
    }
    let plan = lab.plan();
    let mut members = plan.select(&target.name)?;
    // Without the link, processes that are started one by one after a `down` could never meet.
    members.extend(was_down.then(|| plan.link()));
    let launch = Launch::begin(&mut lab, &members)?;
    drop(lab);
    if launch.started.is_empty() {
        println!("{} is running already.", target.name);
    }
    wait::until(LISTEN_TIMEOUT, || !launch.not_listening().is_ok_and(|silent| !silent.is_empty()));
    launch.require_alive()
}

pub(super) fn kill(target: &Target) -> anyhow::Result<()> {
    let lab = Lab::open(&target.at.dir)?;
    let plan = lab.plan();
    stop(lab, &plan.select(&target.name)?, StopMode::Abrupt)
}

pub(super) fn pause(target: &Target) -> anyhow::Result<()> {
    let (_lab, processes) = signal_running(target, Signal::STOP)?;
    let still = |process: &Process| process.is_paused() || !process.is_alive();
    let paused = wait::until(SIGNAL_TIMEOUT, || processes.iter().all(still));
    ensure!(paused, "{} did not pause", target.name);
    Ok(())
}

pub(super) fn resume(target: &Target) -> anyhow::Result<()> {
    signal_running(target, Signal::CONT).map(drop)
}

fn signal_running(target: &Target, signal: Signal) -> anyhow::Result<(Lab, Vec<Process>)> {
    let lab = Lab::open(&target.at.dir)?;
    let plan = lab.plan();
    let members = plan.select(&target.name)?;
    let processes: Vec<_> = members.iter().filter_map(|member| lab.process(member)).collect();
    ensure!(!processes.is_empty(), "{} is not running; `lab start` starts it", target.name);
    processes.iter().try_for_each(|process| process.signal(signal))?;
    Ok((lab, processes))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StopMode {
    Gentle,
    Abrupt,
}

/// Returns when the processes and their reapers are gone, so that nothing writes to the folder.
pub(super) fn stop(mut lab: Lab, members: &[&Member], mode: StopMode) -> anyhow::Result<()> {
    let runs = end(&mut lab, members, mode)?;
    // Each reaper needs the lock once more. One that is slow to get it does no harm.
    drop(lab);
    wait::until(SHUTDOWN_TIMEOUT, || runs.iter().all(|run| !run.reaper.is_alive()));
    Ok(())
}

/// Stops processes. It signals all of them before it waits for any, so that a site fails at one
/// moment.
pub(super) fn end(lab: &mut Lab, members: &[&Member], mode: StopMode) -> anyhow::Result<Vec<Run>> {
    let runs = members.iter().filter_map(|member| lab.state.runs.get(&member.name));
    let runs: Vec<Run> = runs.copied().collect();
    let signal_all = |signal| runs.iter().try_for_each(|run| run.process.signal(signal));
    let all_gone = || runs.iter().all(|run| !run.process.is_alive());
    if mode == StopMode::Gentle {
        signal_all(Signal::TERM)?;
        signal_all(Signal::CONT)?;
        wait::until(SHUTDOWN_TIMEOUT, all_gone);
    }
    signal_all(Signal::KILL)?;
    let gone = wait::until(SIGNAL_TIMEOUT, all_gone);
    lab.save()?;
    let survivors = members.iter().copied().filter(|member| lab.process(member).is_some());
    ensure!(gone, "{} did not die; the kernel may be stuck on a disk", names(survivors));
    Ok(runs)
}

/// Processes that have just been started.
pub(super) struct Launch {
    folder: Folder,
    started: Vec<(Member, Process)>,
}

impl Launch {
    /// Starts those of `members` that are not running.
    pub(super) fn begin(lab: &mut Lab, members: &[&Member]) -> anyhow::Result<Launch> {
        if members.iter().any(|member| member.role == Role::Catalog) {
            catalog::require_installed()?;
        }
        let mut started = Vec::new();
        for &member in members {
            if lab.process(member).is_none() {
                let run = reaper::spawn(&lab.folder, member);
                let run = run.with_context(|| format!("cannot start {}", member.name))?;
                lab.state.runs.insert(member.name.clone(), run);
                lab.save().or_else(|error| run.process.signal(Signal::KILL).and(Err(error)))?;
                started.push((member.clone(), run.process));
            }
        }
        Ok(Launch { folder: lab.folder.clone(), started })
    }

    /// Returns the processes that do not accept connections yet. Fails if one has died.
    pub(super) fn not_listening(&self) -> anyhow::Result<Vec<&Member>> {
        self.require_alive()?;
        let answers = |member: &Member| {
            TcpStream::connect_timeout(&member.address, Duration::from_millis(100)).is_ok()
        };
        Ok(self
            .started
            .iter()
            .map(|(member, _)| member)
            .filter(|member| !answers(member))
            .collect())
    }

    fn require_alive(&self) -> anyhow::Result<()> {
        let Some((member, _)) = self.started.iter().find(|(_, process)| !process.is_alive()) else {
            return Ok(());
        };
        let path = self.folder.log(member);
        let log = String::from_utf8_lossy(&std::fs::read(&path).unwrap_or_default()).into_owned();
        let mut this_run = log.lines().rev().take_while(|line| !line.contains(reaper::STARTING));
        let reason = this_run.find_map(|line| line.strip_prefix("twinsite: "));
        bail!(
            "{} stopped: {} (see {})",
            member.name,
            reason.unwrap_or("it gave no reason"),
            path.display()
        )
    }
}
