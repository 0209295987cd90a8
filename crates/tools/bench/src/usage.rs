//! What a phase costs: the CPU time of each process and thread, memory, and bytes on the link.

use std::collections::BTreeMap;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::lab::Lab;

/// The roles under which the benchmark's own processes appear.
pub(crate) const GENERATOR: &str = "generator";
pub(crate) const FLOOR: &str = "floor";

/// What was used in the measured time. The CPU times are in seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) seconds: f64,
    pub(crate) processes: BTreeMap<String, ProcessUsage>,
    pub(crate) link_bytes: Option<u64>,
    /// The CPU time that the whole machine spent working, and that its hypervisor withheld.
    pub(crate) machine_busy: f64,
    pub(crate) machine_stolen: f64,
    /// Whether a process of the lab ended, so that its CPU time is missing.
    pub(crate) incomplete: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ProcessUsage {
    pub(crate) role: String,
    pub(crate) cpu: f64,
    /// The name and CPU time of each thread, by its id.
    pub(crate) threads: BTreeMap<u32, (String, f64)>,
    pub(crate) memory_max_bytes: u64,
}

/// The counters at one moment.
pub(crate) struct Reading {
    time: Instant,
    totals: Usage,
}

impl Reading {
    /// `own_name` is the name that this process is given.
    pub(crate) fn take(lab: Option<&Lab>, own_name: &str) -> Reading {
        let (time, mut totals) = (Instant::now(), Usage::default());
        if let Some(own) = ProcessUsage::read(std::process::id(), GENERATOR) {
            totals.processes.insert(own_name.to_owned(), own);
        }
        for process in lab.iter().flat_map(|lab| &lab.processes) {
            if let Some(usage) = process.pid.and_then(|pid| ProcessUsage::read(pid, &process.role))
            {
                totals.processes.insert(process.name.clone(), usage);
            } else {
                totals.incomplete |= process.pid.is_some();
            }
        }
        (totals.machine_busy, totals.machine_stolen) = machine_cpu().unwrap_or_default();
        totals.link_bytes = lab.and_then(|lab| lab.link_bytes().ok());
        Reading { time, totals }
    }

    pub(crate) fn since(self, before: &Reading) -> Usage {
        let (mut usage, earlier) = (self.totals, &before.totals);
        usage.seconds = (self.time - before.time).as_secs_f64();
        for (name, process) in &mut usage.processes {
            let Some(earlier) = earlier.processes.get(name) else { continue };
            process.cpu -= earlier.cpu;
            for (id, (_, cpu)) in &mut process.threads {
                *cpu -= earlier.threads.get(id).map_or(0.0, |(_, cpu)| *cpu);
            }
        }
        let link = usage.link_bytes.zip(earlier.link_bytes);
        usage.link_bytes = link.and_then(|(after, before)| after.checked_sub(before));
        usage.machine_busy -= earlier.machine_busy;
        usage.machine_stolen -= earlier.machine_stolen;
        usage
    }
}

impl Usage {
    /// Adds the usage of a later round.
    pub(crate) fn add_round(&mut self, other: Usage) {
        let seconds = self.seconds + other.seconds;
        self.add_machine(other);
        self.seconds = seconds;
    }

    /// Adds the usage of another load machine in the same time.
    pub(crate) fn add_machine(&mut self, other: Usage) {
        self.seconds = self.seconds.max(other.seconds);
        for (name, other) in other.processes {
            let process = self.processes.entry(name).or_default();
            process.role = other.role;
            process.cpu += other.cpu;
            process.memory_max_bytes = process.memory_max_bytes.max(other.memory_max_bytes);
            for (id, (name, cpu)) in other.threads {
                // Each round starts new generator threads, under the same names.
                let restarted = process.threads.iter().find(|(_, thread)| {
                    process.role == GENERATOR && name.starts_with("load-") && thread.0 == name
                });
                let id = restarted.map_or(id, |(id, _)| *id);
                process.threads.entry(id).or_insert((name, 0.0)).1 += cpu;
            }
        }
        self.link_bytes = other.link_bytes.map(|bytes| bytes + self.link_bytes.unwrap_or(0));
        self.machine_busy += other.machine_busy;
        self.machine_stolen += other.machine_stolen;
        self.incomplete |= other.incomplete;
    }
}

impl ProcessUsage {
    fn read(pid: u32, role: &str) -> Option<ProcessUsage> {
        let (_, cpu) = name_and_cpu(&format!("/proc/{pid}/stat"))?;
        let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).ok()?;
        let ids = tasks.filter_map(|task| task.ok()?.file_name().to_str()?.parse().ok());
        let thread = |id: u32| Some((id, name_and_cpu(&format!("/proc/{pid}/task/{id}/stat"))?));
        let (threads, memory_max_bytes) = (ids.filter_map(thread).collect(), peak_memory(pid)?);
        Some(ProcessUsage { role: role.to_owned(), cpu, threads, memory_max_bytes })
    }
}

fn name_and_cpu(stat_file: &str) -> Option<(String, f64)> {
    let stat = std::fs::read_to_string(stat_file).ok()?;
    // User and system time are the 12th and 13th fields after the name, which may hold spaces.
    let (name, rest) = stat.split_once('(')?.1.rsplit_once(')')?;
    let ticks = rest.split_whitespace().skip(11).take(2).map(|field| field.parse::<u64>().ok());
    Some((name.to_owned(), seconds(ticks.sum::<Option<_>>()?)))
}

/// Returns the busy time and the stolen time of all cores.
fn machine_cpu() -> Option<(f64, f64)> {
    let stat = std::fs::read_to_string("/proc/stat").ok()?;
    let fields = stat.lines().next()?.split_whitespace().skip(1);
    let ticks: Vec<u64> = fields.map_while(|field| field.parse().ok()).collect();
    let &[user, nice, system, _idle, _iowait, irq, softirq, steal] = ticks.first_chunk()?;
    Some((seconds(user + nice + system + irq + softirq), seconds(steal)))
}

fn seconds(ticks: u64) -> f64 {
    ticks as f64 / rustix::param::clock_ticks_per_second() as f64
}

fn peak_memory(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
