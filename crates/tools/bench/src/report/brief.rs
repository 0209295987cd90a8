//! The report in one line, or in a few for a profile's only rate.

use std::collections::BTreeMap;

use super::cpu::Cpu;
use super::stages::WriteStages;
use super::{Report, Row, lateness_us, ms};
use crate::measurement::Shape;

/// How many of the busiest threads the longer summary names.
const THREADS_NAMED: usize = 6;

impl Report {
    /// Each class is given as "carried/s p50/p99/p99.9 [the floor's latencies]", in milliseconds.
    /// In a sweep, a profile has only the figures of all writes together.
    pub(crate) fn brief(&self, in_sweep: bool) -> String {
        let mut rows = self.measured_rows().iter().map(|row| self.row_summary(row));
        match self.load.shape {
            Shape::Profile { .. } if !in_sweep => {
                let lines = [self.load.to_string()].into_iter().chain(rows);
                let lines = lines.chain(self.writes_by_group.iter().map(ToString::to_string));
                let lines = lines.chain(self.write_stages.iter().map(WriteStages::brief));
                lines.chain(self.notes()).chain(self.cpu_summary()).collect::<Vec<_>>().join("\n")
            }
            // The first row is that of all writes.
            Shape::Profile { .. } => {
                let parts: Vec<_> = rows.next().into_iter().chain(self.notes()).collect();
                parts.join("; ")
            }
            Shape::Custom { .. } => rows.chain(self.notes()).collect::<Vec<_>>().join("; "),
        }
    }

    pub(super) fn measured_rows(&self) -> &[Row] {
        if self.totals.mirror.is_empty() { &self.totals.floor } else { &self.totals.mirror }
    }

    fn row_summary(&self, row: &Row) -> String {
        let Row { class, per_second, offered_per_second, .. } = row;
        let mut text =
            format!("{class} {per_second:.0}/s of {offered_per_second:.0} {}", latencies(row));
        let floor = self.totals.floor.iter().find(|floor| floor.class == *class);
        let ratio = self.totals.ratios.iter().find(|ratio| ratio.class == *class);
        if let Some((floor, ratio)) = floor.zip(ratio) {
            let ratios = format!("{:.2}/{:.2}/{:.2}", ratio.p50, ratio.p99, ratio.p999);
            text += &format!(" [{}] = {ratios}x", latencies(floor));
        }
        text
    }

    fn notes(&self) -> impl Iterator<Item = String> {
        let rows = || self.by_site.mirror.iter().chain(&self.by_site.floor);
        let counts = [
            (rows().map(|row| row.errors).sum(), "errors"),
            (rows().map(|row| row.unsent).sum(), "unsent"),
            (self.verification.as_ref().map_or(0, |it| it.wrong), "WRONG"),
            (self.missing_parts.len() as u64, "parts MISSING"),
        ];
        let counts = counts.into_iter().filter(|(count, _)| *count > 0);
        let [_, late] = lateness_us(self.measured_rows());
        let late = self.load.rate.map(|_| format!("generator late p99 {}", ms(late)));
        (self.cost.iter().map(ToString::to_string).chain(late))
            .chain(counts.map(|(count, what)| format!("{count} {what}")))
    }

    fn cpu_summary(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (phase, cpu) in [("floor", &self.floor_cpu), ("mirror", &self.mirror_cpu)] {
            lines.extend(cpu.iter().map(|cpu| format!("{phase} cores: {}", cores_by_role(cpu))));
        }
        let cpu = self.mirror_cpu.as_ref().or(self.floor_cpu.as_ref());
        lines.extend(cpu.map(|cpu| format!("busiest threads: {}", busiest_threads(cpu))));
        lines
    }
}

fn latencies(row: &Row) -> String {
    row.latency_us.map_or("-".to_owned(), |it| [it.p50, it.p99, it.p999].map(ms).join("/"))
}

/// Gives each role's cores, with those of its busiest thread in brackets.
fn cores_by_role(cpu: &Cpu) -> String {
    let mut roles = BTreeMap::<&str, (f64, f64)>::new();
    for process in &cpu.processes {
        let (cores, busiest) = roles.entry(&process.role).or_default();
        *cores += process.cores;
        *busiest = process.threads.iter().map(|thread| thread.cores).fold(*busiest, f64::max);
    }
    let busy = roles.iter().filter(|(_, (cores, _))| *cores >= 0.05);
    let roles = busy.map(|(role, (cores, busiest))| format!("{role} {cores:.1} ({busiest:.2}), "));
    let Cpu { machine_cores, stolen_cores, .. } = cpu;
    format!("{}machine {machine_cores:.1}, stolen {stolen_cores:.1}", roles.collect::<String>())
}

fn busiest_threads(cpu: &Cpu) -> String {
    let mut threads = Vec::new();
    for process in &cpu.processes {
        threads.extend(process.threads.iter().map(|thread| (&process.name, thread)));
    }
    threads.sort_by(|(_, a), (_, b)| b.cores.total_cmp(&a.cores));
    let named = threads.iter().take(THREADS_NAMED);
    let named = named.map(|(process, it)| format!("{process}/{} {:.2}", it.name, it.cores));
    named.collect::<Vec<_>>().join(", ")
}
