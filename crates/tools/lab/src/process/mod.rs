//! Identifies and signals processes that are not children of this one.

pub(crate) mod catalog;
mod proxy;
pub(crate) mod reaper;

use std::fs;

use anyhow::Context;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

/// One run of one of the lab's processes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub(crate) process: Process,
    pub(crate) reaper: Process,
}

/// A process, identified by its pid and its start time, so that a reused pid is not mistaken for
/// it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Process {
    pid: u32,
    start_time: StartTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StartTime {
    /// The start of the id that the kernel draws at each boot.
    boot: u32,
    tick: u64,
}

impl Process {
    pub(crate) fn identify(pid: u32) -> anyhow::Result<Process> {
        let stat =
            Stat::read(pid).with_context(|| format!("cannot find process {pid} in /proc"))?;
        Ok(Process { pid, start_time: stat.start_time })
    }

    pub(crate) fn pid(&self) -> u32 {
        self.pid
    }

    /// Whether the process is running. A zombie counts while it has other threads, since it holds
    /// its files and ports until they have gone.
    pub(crate) fn is_alive(&self) -> bool {
        self.stat().is_some_and(|stat| !matches!(stat.state, 'Z' | 'X') || stat.threads > 1)
    }

    /// Killed or exiting, but not yet gone.
    pub(crate) fn is_dying(&self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap_or_default();
        let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
        let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
        let killed = pending.is_some_and(|mask| mask >> (Signal::KILL.as_raw() - 1) & 1 == 1);
        self.is_alive() && (killed || self.stat().is_some_and(|stat| stat.exiting))
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.stat().is_some_and(|stat| matches!(stat.state, 'T' | 't'))
    }

    /// Does nothing if the process is gone.
    pub(crate) fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        let Some(pid) = self.stat().and_then(|_| Pid::from_raw(self.pid as i32)) else {
            return Ok(());
        };
        match kill_process(pid, signal) {
            Err(Errno::SRCH) => Ok(()),
            outcome => outcome.with_context(|| format!("cannot signal process {}", self.pid)),
        }
    }

    fn stat(&self) -> Option<Stat> {
        Stat::read(self.pid).filter(|stat| stat.start_time == self.start_time)
    }
}

/// Among the kernel's flags for a task.
const PF_EXITING: u32 = 4;

struct Stat {
    state: char,
    threads: u32,
    exiting: bool,
    start_time: StartTime,
}

impl Stat {
    fn read(pid: u32) -> Option<Stat> {
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // The name, in brackets, may hold anything. The state after it is field 3 in proc(5).
        let fields: Vec<&str> = text.rsplit_once(')')?.1.split_whitespace().collect();
        let field = |number: usize| fields.get(number - 3);
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let boot = boot_id.get(..8).and_then(|hex| u32::from_str_radix(hex, 16).ok()).unwrap_or(0);
        let start_time = StartTime { boot, tick: field(22)?.parse().ok()? };
        let (state, threads) = (field(3)?.chars().next()?, field(20)?.parse().ok()?);
        let exiting = field(9)?.parse::<u32>().ok()? & PF_EXITING != 0;
        Some(Stat { state, threads, exiting, start_time })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn neither_a_zombie_nor_a_namesake_is_alive() {
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let process = Process::identify(child.id()).unwrap();
        let namesake =
            Process { start_time: StartTime { tick: 0, ..process.start_time }, ..process };
        namesake.signal(Signal::KILL).unwrap();
        assert!(process.is_alive() && !namesake.is_alive());
        process.signal(Signal::TERM).unwrap();
        assert!(crate::wait::until(Duration::from_secs(60), || !process.is_alive()));
        let status = std::os::unix::process::ExitStatusExt::signal(&child.wait().unwrap());
        assert_eq!(status, Some(Signal::TERM.as_raw()));
    }
}
