//! What a scenario wants set up before its faults begin.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::Result;

use super::Lab;
use crate::history::{History, Site};
use crate::record::{BUSY_SECTORS, Fabric, Pattern, SECTOR, host_names};

#[derive(Clone, Copy)]
pub(crate) struct Plan {
    pub(crate) lab_options: &'static [&'static str],
    /// Small, so that faults also land on checkpoints and on a journal that has wrapped.
    pub(crate) journal_size: &'static str,
    pub(crate) group_options: &'static [&'static str],
    /// The groups under load, by preferred site and `--when-stale`. Each has two volumes.
    pub(crate) groups: &'static [(Site, &'static str)],
    pub(crate) volume_sectors: u64,
    pub(crate) patterns: &'static [Pattern],
    /// Whether each group's second volume gets data that compresses.
    pub(crate) compressible: bool,
    /// How many idle groups to add, over which [`CROWD_VOLUMES`] are spread.
    pub(crate) crowd: usize,
    /// Whether the load comes from hosts that share the volumes over NVMe.
    pub(crate) is_over_nvme: bool,
}

const CROWD_VOLUMES: usize = 12_000;

/// Only the first block of an idle volume is audited.
pub(crate) const CROWD_SECTORS: u64 = 8;

impl Plan {
    /// The groups that refuse prove that each site's own copy is the one being read.
    pub(crate) const USUAL: Plan = Plan {
        lab_options: &[],
        journal_size: "64MiB",
        group_options: &[],
        groups: &[
            (Site::A, "refuse"),
            (Site::B, "refuse"),
            (Site::A, "forward"),
            (Site::B, "forward"),
        ],
        volume_sectors: 2 * BUSY_SECTORS,
        patterns: &Pattern::ORDINARY,
        compressible: false,
        crowd: 0,
        is_over_nvme: false,
    };

    pub(crate) const fn over_nvme(self) -> Plan {
        Plan { is_over_nvme: true, ..self }
    }

    /// Registers a host for each client of a group, and shares the volumes under load among them.
    /// The gateways' own clients stay, because the copies are compared over NBD.
    pub(super) fn register_hosts(&self, lab: &Lab, history: &History) -> Result<Fabric> {
        let mut hosts = lab.named("gateway")?;
        for site in Site::BOTH {
            for (name, nqn) in (0..self.patterns.len()).map(|index| host_names(site, index)) {
                let options = ["--nqn", &nqn, "--site", site.name(), "--from", "127.0.0.1"];
                lab.admin(&[&["hosts", "register", &name], &options[..]].concat())?;
                hosts.push(name);
            }
        }
        let mut namespaces = Vec::new();
        for volume in history.volumes.iter().filter(|it| it.group.0 < self.groups.len()) {
            lab.admin(&["volume", "set", &volume.name, "--access", "shared"])?;
            for host in &hosts {
                lab.admin(&["volume", "attach", &volume.name, "--host", host])?;
            }
            let shown = lab.admin(&["volume", "show", &volume.name, "--json"])?;
            let mut shown: serde_json::Value = serde_json::from_str(&shown)?;
            namespaces.push(serde_json::from_value(shown["nvme"].take())?);
        }
        Ok(Fabric { portals: lab.portals()?, namespaces })
    }

    /// Creates everything. Returns a history that lists it, and each group's preferred site.
    pub(super) fn create(&self, lab: &Lab, folder: &Path) -> Result<(History, Vec<Site>)> {
        // If another lab inherits a dead gateway's port, it must not know our volumes.
        let tag = format!("{:06x}", rand::random_range(0..1 << 24));
        let (mut history, mut preferred) = (History::default(), Vec::new());
        let size = format!("{}KiB", self.volume_sectors * SECTOR as u64 / 1024);
        for &(site, when_stale) in self.groups {
            let name = format!("{site}-{when_stale}");
            let create =
                ["group", "create", &name, "--prefer", site.name(), "--when-stale", when_stale];
            lab.admin(&[&create, self.group_options].concat())?;
            let volumes = ["log", "table"].map(|part| format!("{name}-{part}-{tag}"));
            for volume in &volumes {
                lab.admin(&["volume", "create", volume, "--group", &name, "--size", &size])?;
            }
            history.add_group(name, volumes.into(), self.volume_sectors);
            history.volumes.last_mut().expect("just added").compressible = self.compressible;
            preferred.push(site);
        }
        let mut rows = String::from("group,volume,size_bytes,prefer_site\n");
        for index in 0..self.crowd {
            let (name, site) = (format!("crowd-{index}"), Site::BOTH[index % 2]);
            let volumes: Vec<_> =
                (0..CROWD_VOLUMES / self.crowd).map(|n| format!("{name}-{n}-{tag}")).collect();
            for volume in &volumes {
                writeln!(rows, "{name},{volume},{},{site}", 1 << 30)?;
            }
            history.add_group(name, volumes, CROWD_SECTORS);
            preferred.push(site);
        }
        if self.crowd > 0 {
            let file = folder.join("crowd.csv");
            fs::write(&file, rows)?;
            lab.admin(&["volume", "import", &file.to_string_lossy()])?;
        }
        Ok((history, preferred))
    }
}
