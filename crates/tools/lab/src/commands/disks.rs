//! `wipe` and `disk-fault`.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, ensure};
use twinsite_settings::DiskFaults;

use crate::args::{DiskFault, Target};
use crate::folder::replace_json;
use crate::lab::Lab;
use crate::plan::{Role, names};

pub(super) fn wipe(target: &Target) -> anyhow::Result<()> {
    let mut lab = Lab::open(&target.at.dir)?;
    let plan = lab.plan();
    let members = plan.select(&target.name)?;
    let running = names(members.iter().copied().filter(|member| lab.process(member).is_some()));
    ensure!(running.is_empty(), "cannot wipe what is running: {running}; `lab kill` stops it");
    members.into_iter().try_for_each(|member| {
        let disk = lab.folder.disk(member);
        empty(&disk).with_context(|| format!("cannot empty {}", disk.display()))
    })?;
    if lab.state.encrypt { lab.write_configs() } else { Ok(()) }
}

/// Keeps the folder itself, which may be a mount point or a link to another disk.
fn empty(disk: &Path) -> io::Result<()> {
    fs::create_dir_all(disk)?;
    fs::read_dir(disk)?.try_for_each(|entry| {
        let entry = entry?;
        let remove = if entry.file_type()?.is_dir() { fs::remove_dir_all } else { fs::remove_file };
        remove(entry.path())
    })
}

pub(super) fn disk_fault(target: &Target, fault: DiskFault) -> anyhow::Result<()> {
    let lab = Lab::open(&target.at.dir)?;
    let plan = lab.plan();
    let mut nodes = plan.select(&target.name)?;
    nodes.retain(|member| member.role == Role::Node);
    ensure!(!nodes.is_empty(), "only nodes take disk faults, and {} is none", target.name);
    lab.require_up()?;
    let faults = DiskFaults {
        hang: matches!(fault, DiskFault::Hang),
        full: matches!(fault, DiskFault::Full),
        nearly_full: matches!(fault, DiskFault::NearlyFull),
        fail_sync: matches!(fault, DiskFault::FailSync),
        free_bytes: matches!(fault, DiskFault::LowSpace).then_some(1 << 20),
        capacity_bytes: matches!(fault, DiskFault::Small).then_some(256 << 20),
    };
    nodes.iter().try_for_each(|node| replace_json(&lab.folder.disk_faults(node), &faults))?;
    super::let_processes_notice();
    Ok(())
}
