//! Detects leaks from each process's memory, descriptors and threads, which are measured at the end
//! of each round.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};

use crate::harness::Process;
use crate::history::Time;

/// How long a process must have run for its growth to count as a leak. A younger one may still be
/// filling its caches.
const LONG_LIFE: Duration = Duration::from_secs(20 * 60);

#[derive(Clone, Copy)]
struct Reading {
    at: Time,
    resident_mib: u64,
    peak_mib: u64,
    descriptors: u64,
    threads: u64,
}

pub(super) struct ResourceUsage {
    file: File,
    /// By the name of the process, and then by its id, which changes at each restart.
    lives: BTreeMap<String, BTreeMap<i32, Vec<Reading>>>,
}

impl ResourceUsage {
    pub(super) fn create(path: &Path) -> Result<ResourceUsage> {
        let mut file = File::create(path)?;
        writeln!(file, "seconds,name,pid,resident_mib,peak_mib,descriptors,threads")?;
        Ok(ResourceUsage { file, lives: BTreeMap::new() })
    }

    pub(super) fn take(&mut self, at: Time, processes: &[Process]) -> Result<()> {
        for process in processes {
            let (name, seconds) = (&process.name, at.as_secs());
            let (pid, reading) = read(process, at).with_context(|| format!("{name} has gone"))?;
            let Reading { resident_mib, peak_mib, descriptors, threads, .. } = reading;
            let figures = format!("{resident_mib},{peak_mib},{descriptors},{threads}");
            writeln!(self.file, "{seconds},{name},{pid},{figures}")?;
            self.lives.entry(name.clone()).or_default().entry(pid).or_default().push(reading);
        }
        Ok(())
    }

    pub(super) fn show_a_leak(&self) -> bool {
        self.lives.values().flat_map(BTreeMap::values).any(|life| leaks(life))
    }
}

fn read(process: &Process, at: Time) -> Option<(i32, Reading)> {
    let reading = Reading {
        at,
        resident_mib: process.status("VmRSS")? >> 10,
        peak_mib: process.status("VmHWM")? >> 10,
        descriptors: process.descriptors()?,
        threads: process.status("Threads")?,
    };
    Some((process.pid?, reading))
}

fn length(life: &[Reading]) -> Duration {
    life[life.len() - 1].at - life[0].at
}

/// The median of a figure in each third of a life.
fn thirds(life: &[Reading], figure: fn(&Reading) -> u64) -> [u64; 3] {
    [0, 1, 2].map(|third| {
        let part = &life[life.len() * third / 3..(life.len() * (third + 1)).div_ceil(3)];
        let mut figures: Vec<_> = part.iter().map(figure).collect();
        figures.sort_unstable();
        figures[figures.len() / 2]
    })
}

/// Whether something grew by a tenth, and by more than noise, from each third to the next.
fn leaks(life: &[Reading]) -> bool {
    let grows = |figure, noise: u64| {
        thirds(life, figure).windows(2).all(|pair| pair[1] > pair[0] + noise.max(pair[0] / 10))
    };
    length(life) >= LONG_LIFE
        && (grows(|it| it.resident_mib, 4)
            || grows(|it| it.descriptors, 3)
            || grows(|it| it.threads, 3))
}

impl fmt::Display for ResourceUsage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "The longest life of each process, with the median of each third of it:")?;
        for (name, lives) in &self.lives {
            let life = lives.values().max_by_key(|life| length(life)).expect("it has a reading");
            let peak = lives.values().flatten().map(|it| it.peak_mib).max().unwrap_or_default();
            write!(
                f,
                "\n{name:>14} {:>3} min: MiB {:?}, at most {peak}; descriptors {:?}; threads {:?}",
                length(life).as_secs() / 60,
                thirds(life, |it| it.resident_mib),
                thirds(life, |it| it.descriptors),
                thirds(life, |it| it.threads),
            )?;
            if lives.values().any(|life| leaks(life)) {
                write!(f, "  LEAK")?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn an_hour(figures: fn(u64) -> (u64, u64)) -> Vec<Reading> {
        let reading = |minute| {
            let (at, (resident_mib, descriptors)) = (Time::from_secs(60 * minute), figures(minute));
            Reading { at, resident_mib, peak_mib: resident_mib, descriptors, threads: 8 }
        };
        (0..60).map(reading).collect()
    }

    #[test]
    fn steady_growth_is_a_leak() {
        assert!(leaks(&an_hour(|minute| (50 + minute / 2, 30))));
        assert!(leaks(&an_hour(|minute| (50, 30 + minute / 4))));
    }

    #[test]
    fn a_cache_that_fills_is_not() {
        assert!(!leaks(&an_hour(|minute| (50 + 10 * minute.min(25), 30 + minute % 7))));
    }
}
