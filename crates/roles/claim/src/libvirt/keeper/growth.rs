//! Tells a running guest that a volume has grown.
//!
//! NBD gives a size only in its handshake, and QEMU fails the requests of a disk without `<reconnect>` while it
//! connects anew. So the guest stands still for that moment, and the requests that make QEMU connect are ours.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use twinsite_api::{KeeperCall, Verdict};

use super::Ward;
use super::virsh::{State, Virsh};
use crate::libvirt::notes::Note;

/// What QEMU says while it has the old size.
const OLD_CONNECTION: &str = "Cannot grow NBD nodes";

/// How long QEMU has to connect anew, and how long a guest is then left alone if it has not.
const RECONNECTION_WAIT: Duration = Duration::from_secs(2);
const AFTER_A_FAILURE: Duration = Duration::from_secs(300);

impl Ward {
    pub(super) fn grow(
        &mut self,
        guest: &Virsh,
        sizes: &BTreeMap<String, u64>,
    ) -> anyhow::Result<()> {
        if self.sizes == *sizes || Instant::now() < self.grows_from {
            return Ok(());
        }
        if guest.state()? != State::ShutOff {
            let domain = guest.domain()?;
            for disk in domain.disks_at(&self.args.gateway) {
                let export = disk.export.to_string();
                if let (Some(target), Some(node)) = (&disk.target, &disk.raw_node)
                    && let Some(&size) = sizes.get(&export)
                    && guest.capacity(target)? < size
                {
                    self.grow_disk(guest, export, (target, node), size)
                        .with_context(|| format!("cannot grow its disk {target}"))?;
                    tracing::info!("disk {target} of guest {} now has {size} bytes", self.name);
                }
            }
        }
        self.sizes.clone_from(sizes);
        Ok(())
    }

    fn grow_disk(
        &mut self,
        guest: &Virsh,
        export: String,
        (target, node): (&str, &str),
        size: u64,
    ) -> anyhow::Result<()> {
        let verdict: Verdict = self.args.ask(&KeeperCall::Serve(vec![export.clone()]))?;
        ensure!(verdict.is_none(), "its volume does not serve");
        // libvirt refuses it for other reasons during a migration or a block job, which a pause would disturb.
        let resize = || match guest.run("blockresize", &[target, &format!("{size}B")]) {
            Err(error) if error.to_string().contains(OLD_CONNECTION) => Ok(false),
            resized => resized.map(|_| true),
        };
        if resize()? {
            return Ok(());
        }
        let disconnect = KeeperCall::Disconnect { guest: self.name_at_gateway(), export };
        let read = format!("qemu-io {node} \"read -q 0 512\"");
        let reconnect = || {
            self.args.ask::<()>(&disconnect)?;
            let began = Instant::now();
            loop {
                guest.run("qemu-monitor-command", &["--hmp", &read])?;
                if resize()? {
                    return Ok(());
                }
                ensure!(began.elapsed() < RECONNECTION_WAIT, "QEMU has not connected anew");
                sleep(Duration::from_millis(10));
            }
        };
        if guest.state()? == State::Running {
            Note::Suspended.set(&self.name).context("cannot note that it is suspended")?;
            guest.run("suspend", &[])?;
        }
        let grown = reconnect();
        if grown.is_err() {
            self.grows_from = Instant::now() + AFTER_A_FAILURE;
        }
        self.undo_suspension(guest).and(grown)
    }

    /// It also makes up for a keeper that has been killed.
    pub(super) fn undo_suspension(&self, guest: &Virsh) -> anyhow::Result<()> {
        if Note::Suspended.is_set(&self.name) {
            if guest.state()? == State::Suspended {
                guest.run("resume", &[])?;
            }
            Note::Suspended.clear(&self.name);
        }
        Ok(())
    }
}
