//! Asks libvirt, through `virsh`.

use std::collections::BTreeMap;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};

use crate::libvirt::domain::Domain;

fn run(arguments: &[&str]) -> anyhow::Result<String> {
    let mut virsh = Command::new("virsh");
    virsh.args(["--quiet", "--connect", "qemu:///system"]).args(arguments);
    let output =
        virsh.env("LC_ALL", "C").stdin(Stdio::null()).output().context("cannot run virsh")?;
    ensure!(
        output.status.success(),
        "virsh says: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into())
}

/// A guest, by its uuid. `virsh` would take some names for the numbers of others.
pub(super) struct Virsh(String);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum State {
    Running,
    PausedByError,
    Suspended,
    ShutOff,
    /// It is being migrated or saved, for example.
    Other,
}

impl Virsh {
    pub(super) fn paused() -> anyhow::Result<BTreeMap<String, Virsh>> {
        Virsh::list("--state-paused")
    }

    pub(super) fn find(name: &str) -> anyhow::Result<Option<Virsh>> {
        Ok(Virsh::list("--all")?.remove(name))
    }

    fn list(filter: &str) -> anyhow::Result<BTreeMap<String, Virsh>> {
        let lines = run(&["list", "--uuid", "--name", filter])?;
        let guests = lines.lines().filter_map(|it| it.split_once(' '));
        Ok(guests.map(|(uuid, name)| (name.trim_end().into(), Virsh(uuid.into()))).collect())
    }

    pub(super) fn run(&self, command: &str, more: &[&str]) -> anyhow::Result<String> {
        run(&[&[command, &self.0], more].concat())
    }

    pub(super) fn state(&self) -> anyhow::Result<State> {
        Ok(match self.run("domstate", &["--reason"])?.trim() {
            "paused (I/O error)" => State::PausedByError,
            "paused (user)" => State::Suspended,
            state if state.starts_with("running") => State::Running,
            state if state.starts_with("shut off") => State::ShutOff,
            _ => State::Other,
        })
    }

    pub(super) fn domain(&self) -> anyhow::Result<Domain> {
        Domain::parse(&self.run("dumpxml", &[])?).context("its XML is not valid")
    }

    /// What `domblkerror` says, as the targets of the disks.
    pub(super) fn failed_disks(&self) -> anyhow::Result<Vec<String>> {
        let lines = self.run("domblkerror", &[])?;
        Ok(lines.lines().filter_map(|it| Some(it.split_once(": ")?.0.into())).collect())
    }

    /// The size in bytes that the guest takes a disk to have.
    pub(super) fn capacity(&self, target: &str) -> anyhow::Result<u64> {
        let lines = self.run("domblkinfo", &["--device", target])?;
        let bytes = lines.lines().find_map(|it| it.strip_prefix("Capacity:")?.trim().parse().ok());
        bytes.context("virsh gives no capacity")
    }
}
