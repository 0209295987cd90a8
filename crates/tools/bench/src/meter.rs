//! What the mirror costs a lab: its nodes' and gateways' CPU time and memory, and bytes on the link.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use serde::Deserialize;

pub(crate) struct Meter {
    pub(crate) pids: Vec<u32>,
    pub(crate) binary: PathBuf,
    pub(crate) lab: PathBuf,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub(crate) cpu: Duration,
    pub(crate) link_bytes: u64,
    /// The most that any one process has ever held.
    pub(crate) memory_max: u64,
}

#[derive(Deserialize)]
struct LinkStats {
    a_to_b_bytes: u64,
    b_to_a_bytes: u64,
}

impl Meter {
    /// Fails if a process has gone, since its share could not be counted.
    pub(crate) fn read(&self) -> anyhow::Result<Usage> {
        let mut command = Command::new(&self.binary);
        let output =
            command.args(["lab", "link-stats", "--json", "--dir"]).arg(&self.lab).output()?;
        let link: LinkStats = serde_json::from_slice(&output.stdout)?;
        let mut usage =
            Usage { link_bytes: link.a_to_b_bytes + link.b_to_a_bytes, ..Usage::default() };
        for pid in &self.pids {
            usage.cpu += cpu_time(*pid).context("cannot read a process's CPU time")?;
            usage.memory_max = usage.memory_max.max(peak_memory(*pid).unwrap_or(0));
        }
        Ok(usage)
    }
}

impl Usage {
    /// Adds what was used between two readings.
    pub(crate) fn plus(self, before: Usage, after: Usage) -> Usage {
        Usage {
            cpu: self.cpu + after.cpu.saturating_sub(before.cpu),
            link_bytes: self.link_bytes + after.link_bytes.saturating_sub(before.link_bytes),
            memory_max: self.memory_max.max(after.memory_max),
        }
    }
}

fn cpu_time(pid: u32) -> Option<Duration> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // User and system time are the 12th and 13th fields after the name, which may hold spaces.
    let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: u64 = fields.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second() as u32)
}

fn peak_memory(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
