//! The raw results at one rate. `--save` writes them, and those of several machines can be merged.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::args::{BenchArgs, Part};
use crate::engine::{self, StatsByClass};
use crate::profile::Profile;
use crate::stages::Stages;
use crate::target::Target;
use crate::usage::Usage;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Measurement {
    pub(crate) load: Load,
    /// The parts of the load that were run, each with its site.
    pub(crate) parts: Vec<(String, Part)>,
    pub(crate) floor: Phase,
    pub(crate) mirror: Phase,
    pub(crate) read_back: StatsByClass,
    /// Why the read-back failed, for each site that could not be reached.
    pub(crate) unreachable: Vec<String>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Phase {
    pub(crate) stats: StatsByClass,
    pub(crate) usage: Usage,
    #[serde(default)]
    pub(crate) stages: Stages,
}

/// What was asked for. It is the same for all parts of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Load {
    /// Exactly one of `rate` and `depth` is present.
    pub(crate) rate: Option<u32>,
    pub(crate) depth: Option<usize>,
    /// The measured time of all rounds together.
    pub(crate) seconds: f64,
    pub(crate) warm_up_seconds: f64,
    pub(crate) rounds: u32,
    pub(crate) volumes: usize,
    pub(crate) volume_bytes: u64,
    pub(crate) compressible: f64,
    pub(crate) seed: u64,
    #[serde(flatten)]
    pub(crate) shape: Shape,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Shape {
    Profile {
        profile: Profile,
        heat_period_seconds: f64,
        cut: bool,
    },
    Custom {
        journal_rate: u32,
        sizes: Vec<u32>,
        reads: f64,
        volume_skew: f64,
        block_skew: f64,
        prefill: bool,
    },
}

impl Load {
    pub(crate) fn new(args: &BenchArgs, rate: u32, target: &Target) -> Load {
        let (load, rounds) = (&args.load, args.run.rounds.get());
        let depth = load.depth.map(NonZero::get).or(args.profile.one_in_flight.then_some(1));
        let shape = match args.layout.profile {
            Some(profile) => Shape::Profile {
                profile,
                heat_period_seconds: args.profile.heat_period.as_secs_f64(),
                cut: args.profile.cut,
            },
            None => Shape::Custom {
                journal_rate: load.journal_rate,
                sizes: load.sizes.iter().map(|size| size.bytes).collect(),
                reads: load.reads,
                volume_skew: load.volume_skew,
                block_skew: load.block_skew,
                prefill: load.prefill,
            },
        };
        Load {
            rate: depth.is_none().then_some(rate),
            depth,
            seconds: (args.duration() * rounds).as_secs_f64(),
            warm_up_seconds: args.warm_up().as_secs_f64(),
            rounds,
            volumes: target.volumes.all.len(),
            volume_bytes: target.volumes.get(0).used,
            compressible: args.compressible(),
            seed: args.run.seed,
            shape,
        }
    }

    /// How many seconds of the timeline one round takes, with its warm-up.
    pub(crate) fn round_seconds(&self) -> u64 {
        (self.warm_up_seconds + self.seconds / f64::from(self.rounds)).ceil() as u64
    }
}

/// Reads the files of a run's parts, and returns one measurement for each rate.
pub(crate) fn merge_files(files: &[PathBuf]) -> anyhow::Result<Vec<Measurement>> {
    let mut merged: Vec<Measurement> = Vec::new();
    for file in files {
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(file)?)?);
        let part: Vec<Measurement> =
            read().with_context(|| format!("cannot read {}", file.display()))?;
        if merged.is_empty() {
            merged = part;
            continue;
        }
        let same = part.iter().map(|it| &it.load).eq(merged.iter().map(|it| &it.load));
        ensure!(same, "{} and {} are not parts of one run", files[0].display(), file.display());
        for (total, part) in merged.iter_mut().zip(part) {
            total.add(part).with_context(|| format!("cannot merge {}", file.display()))?;
        }
    }
    Ok(merged)
}

impl Measurement {
    /// The parts that are needed for the whole load, and that this measurement lacks.
    pub(crate) fn missing_parts(&self) -> Vec<String> {
        let Shape::Profile { profile, .. } = self.load.shape else { return Vec::new() };
        let counts: BTreeMap<_, _> =
            self.parts.iter().map(|(site, part)| (site.as_str(), part.count)).collect();
        let mut missing = Vec::new();
        for &site in profile.sites() {
            let count = counts.get(site).copied().unwrap_or(1);
            for index in 1..=count {
                if !self.parts.contains(&(site.to_owned(), Part { index, count })) {
                    missing.push(format!("{index}/{count} of site {site}"));
                }
            }
        }
        missing
    }

    fn add(&mut self, other: Measurement) -> anyhow::Result<()> {
        for (site, Part { index, count }) in &other.parts {
            let overlaps = |(known_site, known): &(String, Part)| {
                known_site == site && (known.index == *index || known.count != *count)
            };
            ensure!(
                !self.parts.iter().any(overlaps),
                "its part {index}/{count} of site {site} overlaps that of another file"
            );
        }
        self.parts.extend(other.parts);
        for (total, part) in [(&mut self.floor, other.floor), (&mut self.mirror, other.mirror)] {
            engine::merge(&mut total.stats, part.stats);
            total.usage.add_machine(part.usage);
            total.stages.add(part.stages);
        }
        engine::merge(&mut self.read_back, other.read_back);
        self.unreachable.extend(other.unreachable);
        Ok(())
    }
}
