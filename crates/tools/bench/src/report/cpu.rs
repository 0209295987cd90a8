//! The CPU time of a phase, for the mirror as a whole and for each process and thread.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use crate::engine;
use crate::measurement::{Load, Phase};
use crate::usage::ProcessUsage;

/// A thread that used less of a core than this is not listed.
const IDLE_CORES: f64 = 0.005;

/// What the nodes and gateways together used in the measured time.
#[derive(Debug, Serialize)]
pub(super) struct Cost {
    cores: f64,
    /// All of their CPU time, including that for reads, divided by the writes that were carried.
    cpu_us_per_write: Option<f64>,
    cpu_us_per_request: f64,
    /// The bytes on the link, in both directions, for each byte written.
    link_per_payload: Option<f64>,
    /// The most memory that any node or gateway has ever held.
    memory_max_bytes: u64,
}

#[derive(Debug, Serialize)]
pub(super) struct Cpu {
    /// The busiest process comes first.
    pub(super) processes: Vec<Process>,
    /// The busy cores of the machines that ran the benchmark, whatever they were busy with.
    pub(super) machine_cores: f64,
    /// The cores' worth of time that a hypervisor withheld from those machines.
    pub(super) stolen_cores: f64,
}

#[derive(Debug, Serialize)]
pub(super) struct Process {
    pub(super) name: String,
    pub(super) role: String,
    pub(super) cores: f64,
    pub(super) cpu_us_per_write: Option<f64>,
    /// The busiest thread comes first.
    pub(super) threads: Vec<Thread>,
}

#[derive(Debug, Serialize)]
pub(super) struct Thread {
    pub(super) name: String,
    pub(super) cores: f64,
}

/// What a phase carried in a second.
#[derive(Default)]
struct Carried {
    requests: f64,
    writes: f64,
    written_bytes: f64,
}

impl Carried {
    fn new(phase: &Phase, load: &Load) -> Carried {
        let mut carried = Carried::default();
        for (class, stats) in engine::each(&phase.stats) {
            carried.requests += stats.carried as f64 / load.seconds;
            if !class.is_read() {
                carried.writes += stats.carried as f64 / load.seconds;
                carried.written_bytes += stats.carried_bytes as f64 / load.seconds;
            }
        }
        carried
    }

    fn us_per_write(&self, cores: f64) -> Option<f64> {
        (self.writes > 0.0).then(|| cores * 1e6 / self.writes)
    }
}

impl Cost {
    pub(super) fn new(phase: &Phase, load: &Load) -> Option<Cost> {
        let (usage, carried) = (&phase.usage, Carried::new(phase, load));
        let servers = || usage.processes.values().filter(|it| is_server(&it.role));
        let memory_max_bytes = servers().map(|server| server.memory_max_bytes).max()?;
        let cores = servers().map(|server| server.cpu).sum::<f64>() / usage.seconds;
        let link = usage.link_bytes.filter(|_| carried.writes > 0.0);
        (carried.requests > 0.0 && !usage.incomplete).then(|| Cost {
            cores,
            cpu_us_per_write: carried.us_per_write(cores),
            cpu_us_per_request: cores * 1e6 / carried.requests,
            link_per_payload: link.map(|link| link as f64 / usage.seconds / carried.written_bytes),
            memory_max_bytes,
        })
    }
}

impl Display for Cost {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.cpu_us_per_write {
            Some(micros) => write!(f, "{micros:.1} us CPU a write, ")?,
            None => write!(f, "{:.1} us CPU a read, ", self.cpu_us_per_request)?,
        }
        write!(f, "{:.2} cores, ", self.cores)?;
        self.link_per_payload.iter().try_for_each(|ratio| write!(f, "link {ratio:.3}x, "))?;
        write!(f, "{} MiB", self.memory_max_bytes >> 20)
    }
}

impl Cpu {
    pub(super) fn new(phase: &Phase, load: &Load) -> Option<Cpu> {
        let (usage, carried) = (&phase.usage, Carried::new(phase, load));
        let process = |(name, process): (&String, &ProcessUsage)| {
            let thread = |(name, cpu): &(String, f64)| Thread {
                name: name.clone(),
                cores: cpu / usage.seconds,
            };
            let mut threads: Vec<_> = process.threads.values().map(thread).collect();
            threads.retain(|thread| thread.cores >= IDLE_CORES);
            threads.sort_by(|a, b| b.cores.total_cmp(&a.cores));
            let (name, role) = (name.clone(), process.role.clone());
            let cores = process.cpu.max(0.0) / usage.seconds;
            Process { name, role, cores, cpu_us_per_write: carried.us_per_write(cores), threads }
        };
        let mut processes: Vec<_> = usage.processes.iter().map(process).collect();
        processes.sort_by(|a, b| b.cores.total_cmp(&a.cores));
        (usage.seconds > 0.0).then(|| Cpu {
            processes,
            machine_cores: usage.machine_busy / usage.seconds,
            stolen_cores: usage.machine_stolen / usage.seconds,
        })
    }
}

fn is_server(role: &str) -> bool {
    matches!(role, "node" | "gateway")
}
