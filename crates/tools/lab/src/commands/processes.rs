//! `start`, `kill`, `pause` and `resume`.

use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rustix::net::sockopt::socket_peercred;
use rustix::process::Signal;

use crate::args::{Start, Target};
use crate::folder::Folder;
use crate::lab::Lab;
use crate::plan::{Member, Role, names};
use crate::process::{Process, Run, catalog, keeper};
use crate::sockets::Sockets;
use crate::wait;

/// How long `start` watches for an early failure of a process that is not listening yet.
const LISTEN_PATIENCE: Duration = Duration::from_secs(5);
const SHUTDOWN_PATIENCE: Duration = Duration::from_secs(5);
/// A signal takes effect only once a disk operation in progress has ended.
const SIGNAL_PATIENCE: Duration = Duration::from_secs(120);

pub(super) fn start(Start { target, binary }: &Start) -> anyhow::Result<()> {
    let mut lab = Lab::open(&target.at.dir)?;
    let was_down = lab.state.session.is_none();
    if was_down {
        lab.plan().select(&target.name)?;
        lab.begin_session()?;
    }
    let plan = lab.plan();
    let mut members = plan.select(&target.name)?;
    // Without the link, processes that are started one by one after a `down` could never meet.
    members.extend(plan.links().iter().filter(|_| was_down));
    let mut launch = Launch::begin_from(&mut lab, &members, binary.as_deref())?;
    drop(lab);
    if launch.started.is_empty() {
        println!("{} is running already.", target.name);
    }
    wait::until(LISTEN_PATIENCE, || !launch.not_listening().is_ok_and(|silent| !silent.is_empty()));
    launch.require_alive()
}

pub(super) fn stop_target(target: &Target, manner: Manner) -> anyhow::Result<()> {
    let lab = Lab::open(&target.at.dir)?;
    let plan = lab.plan();
    stop(lab, &plan.select(&target.name)?, manner)
}

pub(super) fn pause(target: &Target) -> anyhow::Result<()> {
    let (_lab, processes) = signal_running(target, Signal::STOP)?;
    let still = |process: &Process| process.is_paused() || !process.is_alive();
    let paused = wait::until(SIGNAL_PATIENCE, || processes.iter().all(still));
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
pub(super) enum Manner {
    Gentle,
    Abrupt,
}

/// Returns when the processes and their keepers are gone, so that nothing writes to the folder.
pub(super) fn stop(mut lab: Lab, members: &[&Member], manner: Manner) -> anyhow::Result<()> {
    let runs = end(&mut lab, members, manner)?;
    // Each keeper needs the lock once more. One that is slow to get it does no harm.
    drop(lab);
    wait::until(SHUTDOWN_PATIENCE, || runs.iter().all(|run| !run.keeper.is_alive()));
    Ok(())
}

/// Signals all before it waits for any, so that a site falls as one.
pub(super) fn end(lab: &mut Lab, members: &[&Member], manner: Manner) -> anyhow::Result<Vec<Run>> {
    let runs = members.iter().filter_map(|member| lab.state.runs.get(&member.name));
    let runs: Vec<Run> = runs.copied().collect();
    let signal_all = |signal| runs.iter().try_for_each(|run| run.process.signal(signal));
    let all_gone = || runs.iter().all(|run| !run.process.is_alive());
    if manner == Manner::Gentle {
        signal_all(Signal::TERM)?;
        signal_all(Signal::CONT)?;
        wait::until(SHUTDOWN_PATIENCE, all_gone);
    }
    signal_all(Signal::KILL)?;
    let gone = wait::until(SIGNAL_PATIENCE, all_gone);
    lab.save()?;
    let survivors = members.iter().copied().filter(|member| lab.process(member).is_some());
    ensure!(gone, "{} did not die; the kernel may be stuck on a disk", names(survivors));
    Ok(runs)
}

/// A gateway's sockets stay open between two runs. A caller is told of the last process that listened.
fn is_of_an_earlier_run(socket: &Path) -> bool {
    let peer = UnixStream::connect(socket).ok().and_then(|it| socket_peercred(it).ok());
    let pid = peer.map(|it| it.pid.as_raw_nonzero().get() as u32);
    pid.is_some_and(|pid| !Process::identify(pid).is_ok_and(|it| it.is_alive()))
}

/// Processes that have just been started.
pub(super) struct Launch {
    folder: Folder,
    sockets: Sockets,
    started: Vec<(Member, Process)>,
    /// Those that have yet to be found listening.
    silent: Vec<Member>,
}

impl Launch {
    /// Starts those of `members` that are not running.
    pub(super) fn begin(lab: &mut Lab, members: &[&Member]) -> anyhow::Result<Launch> {
        Launch::begin_from(lab, members, None)
    }

    fn begin_from(
        lab: &mut Lab,
        members: &[&Member],
        binary: Option<&Path>,
    ) -> anyhow::Result<Launch> {
        if members.iter().any(|member| member.role == Role::Catalog) {
            catalog::require_installed()?;
        }
        if lab.plan().is_large() {
            // The processes inherit this. With huge pages even a keeper takes 9 MB.
            let _ = rustix::thread::disable_transparent_huge_pages(true);
        }
        lab.claim_nvme_ports()?;
        let mut started = Vec::new();
        let outcome = members.iter().try_for_each(|&member| {
            if lab.process(member).is_none() {
                let run = keeper::spawn(&lab.folder, member, binary);
                let run = run.with_context(|| format!("cannot start {}", member.name))?;
                lab.state.runs.insert(member.name.clone(), run);
                lab.save_state()
                    .or_else(|error| run.process.signal(Signal::KILL).and(Err(error)))?;
                started.push((member.clone(), run.process));
            }
            anyhow::Ok(())
        });
        outcome.and(lab.save())?;
        let silent = started.iter().map(|(member, _)| member.clone()).collect();
        Ok(Launch { folder: lab.folder.clone(), sockets: lab.sockets(), started, silent })
    }

    /// Fails if one has died.
    pub(super) fn not_listening(&mut self) -> anyhow::Result<&[Member]> {
        self.require_alive()?;
        self.silent.retain(|member| {
            TcpStream::connect_timeout(&member.address, Duration::from_millis(100)).is_err()
                || self.sockets.of(member).is_some_and(|socket| is_of_an_earlier_run(&socket))
        });
        Ok(&self.silent)
    }

    fn require_alive(&self) -> anyhow::Result<()> {
        let Some((member, _)) = self.started.iter().find(|(_, process)| !process.is_alive()) else {
            return Ok(());
        };
        let path = self.folder.log(member);
        let log = String::from_utf8_lossy(&std::fs::read(&path).unwrap_or_default()).into_owned();
        let mut this_run = log.lines().rev().take_while(|line| !line.contains(keeper::STARTING));
        let reason = this_run.find_map(|line| line.strip_prefix("twinsite: "));
        bail!(
            "{} stopped: {} (see {})",
            member.name,
            reason.unwrap_or("it gave no reason"),
            path.display()
        )
    }
}
