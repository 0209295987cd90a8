//! What a run is aimed at: the gateways and the floor of each site, and the volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::AtomicBool;

use anyhow::{bail, ensure};

use crate::args::{BenchArgs, Endpoint, LoadArgs};
use crate::lab::{Floors, Lab, Scratch};
use crate::load::{BLOCK, Job, Op, Pace};
use crate::meter::Meter;

pub(crate) struct Rig {
    /// Either may be empty, and is then not measured.
    pub(crate) mirror: Vec<Site>,
    pub(crate) floor: Vec<Site>,
    pub(crate) volumes: Volumes,
    pub(crate) meter: Option<Meter>,
    /// Present if the volumes were made for this run.
    scratch: Option<Scratch>,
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

pub(crate) struct Volume {
    pub(crate) name: String,
    /// How many bytes, from its start, the run may touch.
    pub(crate) used: u64,
}

impl Rig {
    pub(crate) fn assemble(
        args: &BenchArgs,
        lab: Option<&Path>,
        stop: &AtomicBool,
    ) -> anyhow::Result<Rig> {
        let lab = lab.map(Lab::read).transpose()?;
        let mirror = match &lab {
            Some(lab) if args.target.nbd.is_empty() => sites(&lab.gateways()),
            _ => sites(&args.target.nbd),
        };
        let (floors, floor) = match &lab {
            Some(lab) if args.target.floor.is_empty() && !args.lab.no_floor => {
                let (floors, endpoints) = lab.start_floors()?;
                (Some(floors), sites(&endpoints))
            }
            _ => (None, sites(&args.target.floor)),
        };
        check_sites(&mirror, &floor)?;

        let prefix = format!("bench-{:06x}", rand::random::<u32>() >> 8);
        let (volumes, scratch) = match &lab {
            _ if !args.target.volume.is_empty() => (Volumes::given(args)?, None),
            Some(lab) => {
                let volumes = Volumes::invented(&prefix, args);
                let scratch = lab.provision(&prefix, &volumes, &args.lab, stop)?;
                (volumes, Some(scratch))
            }
            None if mirror.is_empty() => (Volumes::invented(&prefix, args), None),
            None => bail!("--nbd needs --volume, to name the volumes that may be overwritten"),
        };
        let meter = lab.map(|lab| lab.meter(&args.lab)).transpose()?.flatten();
        Ok(Rig { mirror, floor, volumes, meter, scratch, _floors: floors })
    }

    pub(crate) fn volumes_are_new(&self) -> bool {
        self.scratch.is_some()
    }
}

fn sites(endpoints: &[Endpoint]) -> Vec<Site> {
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
    pub(crate) fn job(
        &self,
        thread: usize,
        volumes: Vec<u32>,
        ops: impl Iterator<Item = Op> + Send + 'static,
        pace: Pace,
    ) -> Job {
        let address = self.addresses[thread % self.addresses.len()].clone();
        Job { site: self.name.clone(), address, volumes, ops: Box::new(ops), pace }
    }
}

impl Volumes {
    pub(crate) fn new(names: Vec<String>, journal: Option<String>, load: &LoadArgs) -> Volumes {
        let mut all: Vec<_> =
            names.into_iter().map(|name| Volume { name, used: load.volume_size }).collect();
        let journal = journal.filter(|_| load.journal_rate > 0).map(|name| {
            all.push(Volume { name, used: u64::from(load.journal_blocks) * u64::from(BLOCK) });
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

    fn invented(prefix: &str, args: &BenchArgs) -> Volumes {
        let names = (0..args.lab.volumes.get()).map(|index| format!("{prefix}-v{index}")).collect();
        Volumes::new(names, Some(format!("{prefix}-journal")), &args.load)
    }

    pub(crate) fn get(&self, volume: u32) -> &Volume {
        &self.all[volume as usize]
    }

    /// The ordinary volumes of one site. If there are too few to go round, the sites share them.
    pub(crate) fn home_of(&self, site: usize, sites: usize) -> Vec<u32> {
        let count = self.journal.unwrap_or(self.all.len() as u32);
        (0..count)
            .filter(|volume| (count as usize) < sites || *volume as usize % sites == site)
            .collect()
    }
}
