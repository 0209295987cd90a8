//! Doing and undoing faults.

use anyhow::Result;

use super::Stage;
use crate::history::{Outage, Site, Time};

/// Names are those of processes or of sites.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Fault<'a> {
    Cut(&'a str, &'a str),
    /// Drops what the first sends to the second.
    OneWayCut(&'a str, &'a str),
    Kill(&'a str),
    PowerLoss(&'a str),
    Pause(&'a str),
    /// A node, and `hang`, `full` or `fail-sync`.
    Disk(&'a str, &'a str),
}

/// A fault takes effect at some instant between these two.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Moment {
    pub(crate) before: Time,
    pub(crate) after: Time,
}

impl Fault<'_> {
    /// The site whose gateway this fault stops, if any.
    fn silences(self) -> Option<Site> {
        let (Fault::Kill(name) | Fault::PowerLoss(name) | Fault::Pause(name)) = self else {
            return None;
        };
        Site::BOTH
            .into_iter()
            .find(|site| name == site.name() || name == format!("{site}-gateway-0"))
    }
}

impl Stage {
    pub(crate) fn inject(&self, fault: Fault) -> Result<Moment> {
        if let Some(site) = fault.silences() {
            let during = self.now()..Time::MAX;
            self.recorder.history().outages.push(Outage { site, during });
        }
        match fault {
            Fault::Cut(x, y) => self.control("cut", &[x, y]),
            Fault::OneWayCut(x, y) => self.control("cut", &[x, y, "--one-way"]),
            Fault::Kill(name) => self.control("kill", &[name]),
            Fault::PowerLoss(name) => self.control("power-loss", &[name]),
            Fault::Pause(name) => self.control("pause", &[name]),
            Fault::Disk(name, kind) => self.control("disk-fault", &[name, kind]),
        }
    }

    pub(crate) fn undo(&self, fault: Fault) -> Result<Moment> {
        let moment = match fault {
            Fault::Cut(x, y) | Fault::OneWayCut(x, y) => self.control("heal", &[x, y]),
            Fault::Kill(name) | Fault::PowerLoss(name) => self.control("start", &[name]),
            Fault::Pause(name) => self.control("resume", &[name]),
            Fault::Disk(name, _) => self.control("disk-fault", &[name, "none"]),
        }?;
        if let Some(site) = fault.silences() {
            self.recorder.move_gateways(self.lab.gateways()?);
            for outage in self.recorder.history().outages.iter_mut().filter(|o| o.site == site) {
                outage.during.end = outage.during.end.min(moment.after);
            }
        }
        Ok(moment)
    }

    pub(crate) fn wipe(&self, name: &str) -> Result<Moment> {
        self.control("wipe", &[name])
    }

    fn control(&self, verb: &str, args: &[&str]) -> Result<Moment> {
        let before = self.now();
        self.note(&format!("lab {verb} {}", args.join(" ")));
        self.lab.control(verb, args)?;
        Ok(Moment { before, after: self.now() })
    }
}
