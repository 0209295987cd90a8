//! What a start does while its volumes do not serve.
//!
//! libvirt answers hardly any call while a hook runs, and tries each start at boot only once. So such a start
//! does not wait, and is left to the keeper. Nobody watches it, so it also yields to the guest's former self.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use twinsite_api::{GuestTrouble, KeeperCall, Obstacle, Verdict};

use super::Guest;
use super::domain::Usage;
use super::gateways::ANSWER_WAIT;
use super::notes::{self, Note};

/// How long a start at boot holds up those that follow it.
const UNATTENDED_WAIT: Duration = Duration::from_secs(2);

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

impl Guest<'_> {
    pub(super) fn await_turn(&self) -> anyhow::Result<()> {
        let guest = &self.args.guest;
        if !notes::have_keeper() || Note::Tried.is_set(guest) || !notes::starts_at_boot(guest) {
            // The announcement that follows says what is wrong with a gateway.
            return self.await_service(false);
        }
        Note::Tried.set(guest).context("cannot note its start")?;
        for socket in self.sockets.values().filter(|it| self.domain.sources_at(it).next().is_some())
        {
            let call = self.domain.may_start_at(socket);
            if !matches!(self.args.dialler.ask(socket, &call, UNATTENDED_WAIT), Ok(Verdict::None)) {
                Note::Due.set(guest).context("cannot note that its start is due")?;
                bail!(
                    "its start has been put off; twinsite-libvirt.service makes it once its volumes \
                     serve, unless the guest runs elsewhere"
                );
            }
        }
        Ok(())
    }

    /// A keeper that was started after libvirt has no note of the start at boot. Without one there is no folder.
    pub(super) fn note_boot_is_over(&self) {
        if notes::has_autostart(&self.args.guest) {
            let _ = Note::Tried.set(&self.args.guest);
        }
    }

    pub(super) fn await_gateways(&self) -> anyhow::Result<()> {
        self.await_service(true)
    }

    fn await_service(&self, awaits_gateway: bool) -> anyhow::Result<()> {
        let began = Instant::now();
        for socket in self.sockets.values() {
            let exports = self.domain.exports_at(socket, &[Usage::Written, Usage::Shareable]);
            let call = (!exports.is_empty()).then_some(KeeperCall::Serve(exports));
            while let Some(call) = &call {
                let is_late = || began.elapsed() >= self.args.wait;
                match self.args.dialler.ask(socket, call, ANSWER_WAIT) {
                    Ok(Some(Obstacle { trouble: GuestTrouble::Paused, volume: Some(volume) })) => {
                        if is_late() {
                            bail!(
                                "volume {volume} takes no connection now: it has not served this site \
                                 for {}; see `twinsite status`, and try again",
                                humantime::format_duration(self.args.wait)
                            );
                        }
                    }
                    Err(error) if awaits_gateway && is_late() => return Err(error),
                    Err(_) if awaits_gateway => {}
                    _ => break,
                }
                std::thread::sleep(RETRY_INTERVAL);
            }
        }
        Ok(())
    }
}
