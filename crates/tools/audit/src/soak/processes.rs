//! The lab's processes, and the faults that may be injected into each.

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::harness::{Fault, Lab, Process};
use crate::history::Site;

pub(super) struct Processes {
    processes: Vec<Process>,
    spared: Vec<String>,
}

impl Processes {
    pub(super) fn of(lab: &Lab, spared: &[String]) -> Result<Processes> {
        let mut processes = lab.processes()?;
        processes.retain(|process| process.role != "link");
        for name in spared {
            ensure!(processes.iter().any(|it| it.name == *name), "the lab has no {name} to spare");
        }
        Ok(Processes { processes, spared: spared.to_vec() })
    }

    pub(super) fn all_present(&self, lab: &Lab) -> Result<()> {
        lab.processes()?.iter().try_for_each(|process| {
            ensure!(process.status("VmRSS").is_some(), "{} has exited by itself", process.name);
            Ok(())
        })
    }

    pub(super) fn any(&self, rng: &mut StdRng, roles: &[&str]) -> &Process {
        let found = self.processes.iter().filter(|process| roles.contains(&&*process.role));
        found.choose(rng).expect("a lab has every role")
    }

    pub(super) fn named(&self, name: &str) -> Option<&Process> {
        self.processes.iter().find(|process| process.name == name)
    }

    pub(super) fn nodes_of(&self, site: Site) -> impl Iterator<Item = &Process> {
        let here = move |process: &&Process| process.site.as_deref() == Some(site.name());
        self.processes.iter().filter(here).filter(|process| process.role == "node")
    }

    /// Whether a process, or every process of a site, may be stopped.
    pub(super) fn may_stop(&self, name: &str) -> bool {
        let mut spared = self.processes.iter().filter(|it| self.spared.contains(&it.name));
        !spared.any(|process| process.name == name || process.site.as_deref() == Some(name))
    }

    /// One of the ways to lose a whole site.
    pub(super) fn site_loss<'a>(&self, rng: &mut StdRng, site: &'a str) -> Fault<'a> {
        let lethal = self.may_stop(site) && rng.random_bool(0.7);
        if lethal { Fault::PowerLoss(site) } else { Fault::Pause(site) }
    }

    /// One of the ways to lose a process.
    pub(super) fn loss<'a>(&self, rng: &mut StdRng, process: &'a Process) -> Fault<'a> {
        let name = &*process.name;
        let mut faults = vec![Fault::Pause(name)];
        if self.may_stop(name) {
            faults.extend([Fault::Kill(name), Fault::PowerLoss(name), Fault::Stop(name)]);
        }
        if process.role == "node" {
            faults.push(Fault::Disk(name, "hang"));
        }
        *faults.choose(rng).expect("not empty")
    }
}

/// A cut in either direction, or in both.
pub(super) fn cut<'a>(rng: &mut StdRng, x: &'a str, y: &'a str) -> Fault<'a> {
    match rng.random_range(0..4) {
        0 => Fault::OneWayCut(x, y),
        1 => Fault::OneWayCut(y, x),
        _ => Fault::Cut(x, y),
    }
}
