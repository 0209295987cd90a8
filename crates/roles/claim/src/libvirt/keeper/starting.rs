//! Makes the starts that the hook has put off at boot.

use twinsite_api::{GuestTrouble, Obstacle, Verdict};

use super::Ward;
use super::virsh::{State, Virsh};
use crate::libvirt::notes::{self, Note};

/// How often a start may fail although the guest's volumes serve.
const FAILURES_MAX: u32 = 3;

impl Ward {
    pub(super) fn start(&mut self, guest: &Virsh) -> anyhow::Result<()> {
        if !notes::has_autostart(&self.name) {
            self.give_up("it is no longer marked for autostart");
            return Ok(());
        }
        // The hook ends the note of a guest that somebody else has started.
        if guest.state()? != State::ShutOff {
            return Ok(());
        }
        let domain = guest.domain()?;
        let unstarted = |volume| Some(Obstacle { trouble: GuestTrouble::Unstarted, volume });
        let first = domain.sources_at(&self.args.gateway).next();
        self.report(unstarted(first.map(|it| it.export.volume.clone())));
        match self.args.ask::<Verdict>(&domain.may_start_at(&self.args.gateway))? {
            Some(Obstacle { trouble: GuestTrouble::Fenced, .. }) => {
                self.give_up("it runs elsewhere, or another writer has one of its disks");
            }
            Some(_) => {}
            None if self.failed_starts == FAILURES_MAX => self.give_up("its starts keep failing"),
            None if Note::Due.is_set(&self.name) && notes::has_autostart(&self.name) => {
                guest.run("start", &[]).inspect_err(|_| self.failed_starts += 1)?;
                Note::Due.clear(&self.name);
                tracing::info!("started guest {}, whose volumes serve now", self.name);
            }
            None => {}
        }
        Ok(())
    }

    fn give_up(&self, reason: &str) {
        Note::Due.clear(&self.name);
        self.report(None);
        tracing::warn!("guest {} is not started, because {reason}", self.name);
    }
}
