//! What a run sends its requests to: the gateways and the floor of each site, and the volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{bail, ensure};

use crate::args::{BenchArgs, Endpoint, LoadArgs};
use crate::hosts::Hosts;
use crate::lab::{Floors, Lab, TemporaryVolumes};
use crate::load::{BLOCK, Job, Requests};
use crate::profile::Plan;

/// The number of volumes that a custom load has by default.
const CUSTOM_VOLUMES: u32 = 16;

pub(crate) struct Target {
    /// Either of these may be empty, and is then not measured.
    pub(crate) mirror: Vec<Site>,
    pub(crate) floor: Vec<Site>,
    pub(crate) volumes: Volumes,
    /// This is present if the run has a profile.
    pub(crate) plan: Option<Arc<Plan>>,
    pub(crate) lab: Option<Lab>,
    /// This is present if the mirror is measured over NVMe/TCP. It is dropped before the volumes.
    pub(crate) hosts: Option<Hosts>,
    /// This is present if a custom load's volumes were created for this run.
    temporary: Option<TemporaryVolumes>,
    _floors: Option<Floors>,
}

pub(crate) struct Site {
    pub(crate) name: String,
    pub(crate) addresses: Vec<String>,
}

pub(crate) struct Volumes {
    pub(crate) all: Vec<Volume>,
    /// The shared journal is the last of `all`.
    pub(crate) journal: Option<u32>,
}

#[derive(Clone)]
pub(crate) struct Volume {
    pub(crate) name: String,
    /// How many bytes, from its start, the run may touch.
    pub(crate) used: u64,
    /// The offset and length of every request are multiples of this many bytes.
    pub(crate) cell: u32,
}

impl Target {
    pub(crate) fn assemble(
        args: &BenchArgs,
        lab: Option<&Path>,
        stop: &AtomicBool,
    ) -> anyhow::Result<Target> {
        let mut lab = lab.map(|dir| Lab::read(dir, &args.lab.binary()?)).transpose()?;
        ensure!(lab.is_some() || !args.profile.cut, "--cut needs --lab");
        ensure!(lab.is_some() || !args.lab.nvme, "--nvme needs --lab");
        let mirror = match &lab {
            Some(lab) if args.target.nbd.is_empty() && !args.lab.floor_only => {
                sites(&lab.gateways(args.lab.tcp))
            }
            _ => sites(&args.target.nbd),
        };
        let (floors, floor) = match &mut lab {
            Some(lab) if args.target.floor.is_empty() && !args.lab.no_floor => {
                let (floors, endpoints) = lab.start_floors()?;
                (Some(floors), sites(&endpoints))
            }
            _ => (None, sites(&args.target.floor)),
        };
        check_sites(&mirror, &floor)?;
        let hosts_for = |volumes: &Volumes| {
            lab.as_ref()
                .filter(|_| args.lab.nvme)
                .map(|lab| Hosts::register(lab, volumes))
                .transpose()
        };

        if let Some(layout) = args.layout.layout() {
            for Site { name, .. } in mirror.iter().chain(&floor) {
                ensure!(name == "a" || name == "b", "a profile's sites are a and b, not {name}");
            }
            if let Some(lab) = lab.as_ref().filter(|_| !mirror.is_empty()) {
                lab.import(&layout, args.lab.copies_per_site)?;
            }
            let (volumes, profile) = (layout.volumes(), &args.profile);
            let plan = Some(Plan::new(&layout, args.run.seed, profile.heat_period, profile.part));
            return Ok(Target {
                hosts: hosts_for(&volumes)?,
                mirror,
                floor,
                volumes,
                plan,
                lab,
                temporary: None,
                _floors: floors,
            });
        }
        let prefix = format!("bench-{:06x}", rand::random::<u32>() >> 8);
        let (volumes, temporary) = match &lab {
            _ if !args.target.volume.is_empty() => (Volumes::given(args)?, None),
            _ if mirror.is_empty() => (Volumes::numbered(&prefix, args), None),
            Some(lab) => {
                let volumes = Volumes::numbered(&prefix, args);
                let temporary = lab.create_temporary(&prefix, &volumes, &args.lab, stop)?;
                (volumes, Some(temporary))
            }
            None => bail!("--nbd needs --volume, to name the volumes that may be overwritten"),
        };
        let hosts = hosts_for(&volumes)?;
        Ok(Target { mirror, floor, volumes, plan: None, lab, hosts, temporary, _floors: floors })
    }

    pub(crate) fn volumes_are_new(&self) -> bool {
        self.temporary.is_some()
    }
}

pub(crate) fn sites(endpoints: &[Endpoint]) -> Vec<Site> {
    let mut sites = BTreeMap::<String, Vec<String>>::new();
    for Endpoint { site, address } in endpoints.iter().cloned() {
        sites.entry(site).or_default().push(address);
    }
    sites.into_iter().map(|(name, addresses)| Site { name, addresses }).collect()
}

fn check_sites(mirror: &[Site], floor: &[Site]) -> anyhow::Result<()> {
    match (mirror, floor) {
        ([], []) => bail!("there is nothing to measure: give --lab, or --nbd and --volume"),
        ([], _) | (_, []) => {}
        _ => ensure!(
            mirror.iter().map(|site| &site.name).eq(floor.iter().map(|site| &site.name)),
            "--floor must name the same sites as the gateways, or the rates would differ"
        ),
    }
    Ok(())
}

impl Site {
    /// The threads of a site take its addresses in turn.
    pub(crate) fn job(&self, thread: usize, volumes: Vec<u32>, requests: Requests) -> Job {
        let address = &self.addresses[thread % self.addresses.len()];
        let connections = volumes.into_iter().map(|volume| (volume, address.clone())).collect();
        Job { site: self.name.clone(), connections, requests }
    }
}

impl Volumes {
    pub(crate) fn new(names: Vec<String>, journal: Option<String>, load: &LoadArgs) -> Volumes {
        let cell = load.cell();
        let mut all: Vec<_> =
            names.into_iter().map(|name| Volume { name, used: load.volume_size, cell }).collect();
        let journal = journal.filter(|_| load.journal_rate > 0).map(|name| {
            all.push(Volume {
                name,
                used: u64::from(load.journal_blocks) * u64::from(BLOCK),
                cell,
            });
            all.len() as u32 - 1
        });
        Volumes { all, journal }
    }

    fn given(args: &BenchArgs) -> anyhow::Result<Volumes> {
        let (names, journal) = (args.target.volume.clone(), args.target.journal_volume.clone());
        ensure!(
            journal.is_some() || args.load.journal_rate == 0,
            "--journal-rate needs --journal-volume"
        );
        let mut seen = BTreeSet::new();
        if let Some(name) = names.iter().chain(&journal).find(|name| !seen.insert(*name)) {
            bail!("volume {name} is named twice");
        }
        Ok(Volumes::new(names, journal, &args.load))
    }

    fn numbered(prefix: &str, args: &BenchArgs) -> Volumes {
        let names = (0..args.layout.volumes.unwrap_or(CUSTOM_VOLUMES))
            .map(|index| format!("{prefix}-v{index}"))
            .collect();
        Volumes::new(names, Some(format!("{prefix}-journal")), &args.load)
    }

    pub(crate) fn get(&self, volume: u32) -> &Volume {
        &self.all[volume as usize]
    }

    /// The ordinary volumes of one site. The sites share them if there are fewer volumes than sites.
    pub(crate) fn home_of(&self, site: usize, sites: usize) -> Vec<u32> {
        let count = self.journal.unwrap_or(self.all.len() as u32);
        (0..count)
            .filter(|volume| (count as usize) < sites || *volume as usize % sites == site)
            .collect()
    }
}
