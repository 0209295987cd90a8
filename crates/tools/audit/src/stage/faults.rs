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
    /// A process is told to stop.
    Stop(&'a str),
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

impl<'a> Fault<'a> {
    /// The process or site that it strikes, unless it is a cut.
    pub(crate) fn victim(self) -> Option<&'a str> {
        match self {
            Fault::Cut(..) | Fault::OneWayCut(..) => None,
            Fault::Kill(name) | Fault::Stop(name) | Fault::PowerLoss(name) => Some(name),
            Fault::Pause(name) | Fault::Disk(name, _) => Some(name),
        }
    }

    /// The site in which this fault stops a gateway, if any.
    fn silenced_site(self) -> Option<Site> {
        let (Fault::Kill(name) | Fault::Stop(name) | Fault::PowerLoss(name) | Fault::Pause(name)) =
            self
        else {
            return None;
        };
        Site::BOTH
            .into_iter()
            .find(|site| name == site.name() || name.starts_with(&format!("{site}-gateway-")))
    }
}

impl Stage {
    pub(crate) fn inject(&self, fault: Fault) -> Result<Moment> {
        self.faults.set(self.faults.get() + 1);
        let from_now = self.now()..Time::MAX;
        self.recorder.history().faults.push(from_now);
        let outage = |site| Outage { site, during: self.now()..Time::MAX };
        self.recorder.history().outages.extend(fault.silenced_site().map(outage));
        match fault {
            Fault::Cut(x, y) => self.control("cut", &[x, y]),
            Fault::OneWayCut(x, y) => self.control("cut", &[x, y, "--one-way"]),
            Fault::Kill(name) => self.control("kill", &[name]),
            Fault::Stop(name) => self.act(&format!("stop {name}"), || self.lab.stop(name)),
            Fault::PowerLoss(name) => self.control("power-loss", &[name]),
            Fault::Pause(name) => self.control("pause", &[name]),
            Fault::Disk(name, kind) => self.control("disk-fault", &[name, kind]),
        }
    }

    pub(crate) fn undo(&self, fault: Fault) -> Result<Moment> {
        let moment = match fault {
            Fault::Cut(x, y) | Fault::OneWayCut(x, y) => self.control("heal", &[x, y]),
            Fault::Kill(name) | Fault::Stop(name) | Fault::PowerLoss(name) => {
                self.control("start", &[name])
            }
            Fault::Pause(name) => self.control("resume", &[name]),
            Fault::Disk(name, _) => self.control("disk-fault", &[name, "none"]),
        }?;
        // It matters only when some fault was in force, so any of them may be the one that ends.
        if let Some(it) = self.recorder.history().faults.iter_mut().find(|it| it.end == Time::MAX) {
            it.end = moment.after;
        }
        if let Some(site) = fault.silenced_site() {
            self.recorder.move_gateways(self.lab.gateways()?);
            self.recorder.move_portals(self.lab.portals()?);
            end(&mut self.recorder.history().outages, site, moment.after);
        }
        Ok(moment)
    }

    /// How many have been injected.
    pub(crate) fn faults(&self) -> usize {
        self.faults.get()
    }

    pub(crate) fn wipe(&self, name: &str) -> Result<Moment> {
        self.control("wipe", &[name])
    }

    fn control(&self, verb: &str, args: &[&str]) -> Result<Moment> {
        let what = format!("lab {verb} {}", args.join(" "));
        self.act(&what, || self.lab.control(verb, args).map(drop))
    }

    fn act(&self, what: &str, act: impl FnOnce() -> Result<()>) -> Result<Moment> {
        let before = self.now();
        self.note(what);
        act()?;
        Ok(Moment { before, after: self.now() })
    }
}

fn end(outages: &mut [Outage], site: Site, at: Time) {
    for outage in outages.iter_mut().filter(|outage| outage.site == site) {
        outage.during.end = outage.during.end.min(at);
    }
}
