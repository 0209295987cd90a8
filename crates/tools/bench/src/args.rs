//! The command line.

use std::num::NonZero;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::ensure;
use clap::{Args, Subcommand, ValueEnum, value_parser};
use humantime::parse_duration;
use serde::{Deserialize, Serialize};
use twinsite_nbd::{BLOCK_MIN, PAYLOAD_MAX};
use twinsite_settings::parse_size;

use crate::load::BLOCK;
use crate::profile::{FULL_SCALE_VOLUMES, Layout, Profile, VOLUME_BYTES};
use crate::resync::ResyncArgs;

#[derive(Args, Debug)]
pub struct BenchArgs {
    #[command(subcommand)]
    pub(crate) command: Option<Command>,
    #[command(flatten)]
    pub(crate) output: OutputArgs,
    /// Write the run's histograms to this JSON file, for `bench merge`.
    #[arg(long, value_name = "FILE")]
    pub(crate) save: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) run: RunArgs,
    #[command(flatten)]
    pub(crate) layout: LayoutArgs,
    #[command(flatten)]
    pub(crate) profile: ProfileArgs,
    #[command(flatten)]
    pub(crate) load: LoadArgs,
    #[command(flatten)]
    pub(crate) target: TargetArgs,
    #[command(flatten)]
    pub(crate) lab: LabArgs,
}

#[derive(Args, Debug)]
pub(crate) struct OutputArgs {
    /// Print the report as JSON, on one line for each rate.
    #[arg(long)]
    pub(crate) json: bool,
    /// Print only a short summary.
    #[arg(long, conflicts_with = "json")]
    pub(crate) brief: bool,
    /// Draw the latency over time in this SVG file.
    #[arg(long, value_name = "FILE")]
    pub(crate) plot: Option<PathBuf>,
    /// Succeed even if requests fail, as they do during a split. Wrong data is always a failure.
    #[arg(long)]
    pub(crate) allow_errors: bool,
}

#[derive(Subcommand, Debug)]
pub(crate) enum Command {
    /// Serve the floor: a bare NBD server that makes each write durable, and replies.
    FloorServer(FloorArgs),
    /// Pass connections on to a floor server, as one more hop on the way.
    FloorRelay(RelayArgs),
    /// Print a profile's volumes as a CSV file for `volume import`.
    Volumes(LayoutArgs),
    /// Make one report from the files that the parts of a run wrote with --save.
    Merge(MergeArgs),
    /// Measure resync after a long cut against its targets, on labs of its own.
    Resync(ResyncArgs),
}

#[derive(Args, Debug)]
pub(crate) struct MergeArgs {
    #[arg(value_name = "FILE", required = true)]
    pub(crate) files: Vec<PathBuf>,
    #[command(flatten)]
    pub(crate) output: OutputArgs,
}

#[derive(Args, Debug)]
pub(crate) struct RelayArgs {
    /// The address to listen on.
    #[arg(long, value_name = "HOST:PORT")]
    pub(crate) listen: String,
    /// The floor server.
    #[arg(long, value_name = "HOST:PORT")]
    pub(crate) to: String,
}

#[derive(Args, Debug)]
pub(crate) struct FloorArgs {
    /// The address to listen on.
    #[arg(long, value_name = "HOST:PORT")]
    pub(crate) listen: String,
    /// A folder on the same kind of disk as the nodes' journals.
    #[arg(long)]
    pub(crate) dir: PathBuf,
    /// The number of threads. Each has its own file and its share of the connections.
    #[arg(long, value_name = "N")]
    pub(crate) threads: Option<NonZero<usize>>,
    /// Stop when the standard input ends.
    #[arg(long, hide = true)]
    pub(crate) until_input_ends: bool,
}

#[derive(Args, Debug)]
#[command(next_help_heading = "The run")]
pub(crate) struct RunArgs {
    /// Open a lost connection again and repeat its requests, for up to 10 s, as QEMU does.
    #[arg(long)]
    pub(crate) reconnect: bool,
    /// A profile's writes a second, or else requests a second, from all sites together. They are
    /// sent on schedule whatever the replies do. Several rates are measured one after another.
    /// [default: that of the profile at its scale, or else 10000]
    #[arg(long = "rate", value_name = "N", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["depth", "one_in_flight"])]
    rates: Vec<u32>,
    /// How long to measure the floor, and then the mirror. [default: 60s for a profile, or else 10s]
    #[arg(long, value_parser = positive_duration)]
    duration: Option<Duration>,
    /// How long the load runs before it is measured. [default: 10s for a profile, or else 2s]
    #[arg(long, alias = "warmup", value_name = "DURATION", value_parser = parse_duration)]
    warm_up: Option<Duration>,
    /// How many times to take the floor and the mirror in turn, at each rate.
    #[arg(long, value_name = "N", default_value = "1")]
    pub(crate) rounds: NonZero<u32>,
    /// How many of the blocks written are read at each site afterwards.
    /// [default: 100000 for a profile, or else all]
    #[arg(long, value_name = "N")]
    read_back: Option<usize>,
    /// Threads at each site. By default, as many as the load needs.
    #[arg(long, value_name = "N")]
    pub(crate) threads: Option<NonZero<usize>>,
    /// Decides the addresses, the times and a profile's details. The data is new in every run.
    #[arg(long, default_value_t = 1)]
    pub(crate) seed: u64,
    /// Start at this time, in seconds since 1970, so that several machines start together.
    #[arg(long, value_name = "SECONDS", value_parser = unix_time)]
    pub(crate) start_at: Option<SystemTime>,
    /// With --start-at, the time between two phases, for late replies and the read-back.
    #[arg(long, default_value = "30s", value_parser = parse_duration, requires = "start_at")]
    pub(crate) gap: Duration,
}

#[derive(Args, Debug)]
#[command(next_help_heading = "A profile")]
pub(crate) struct LayoutArgs {
    /// Imitate the traffic of a large site, on thousands of volumes of 67 GiB.
    #[arg(long, value_enum)]
    pub(crate) profile: Option<Profile>,
    /// Multiplies the profile's rate and its 12,000 volumes.
    #[arg(long, value_name = "X", default_value_t = 1.0, requires = "profile")]
    #[arg(value_parser = within(0.0001..=100.0))]
    pub(crate) scale: f64,
    /// How many volumes to use. [default: those of the profile at its scale, or else 16]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=10_000_000))]
    pub(crate) volumes: Option<u32>,
    /// What the names of the profile's groups and volumes start with. [default: its name]
    #[arg(long, value_name = "TEXT", requires = "profile")]
    prefix: Option<String>,
    /// Use only this much of each volume, so that a disk can hold all that the load overwrites.
    #[arg(long, value_name = "SIZE", requires = "profile", value_parser = span)]
    span: Option<u64>,
}

#[derive(Args, Debug)]
// Clap waives a requirement that conflicts with another flag given, so the conflicts are repeated.
#[group(requires = "profile", conflicts_with_all = ["LoadArgs", "volume", "groups", "prefer"])]
pub(crate) struct ProfileArgs {
    /// How often other groups become the busy ones.
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = positive_duration)]
    pub(crate) heat_period: Duration,
    /// Send only writes, from one site, each when the one before it has been answered.
    #[arg(long)]
    pub(crate) one_in_flight: bool,
    /// Use only the Ith of N shares of the volumes, at each site that --nbd or --floor names.
    #[arg(long, value_name = "I/N", default_value = "1/1", value_parser = part)]
    pub(crate) part: Part,
    /// With --lab, cut the link between the sites while the mirror is measured.
    #[arg(long)]
    pub(crate) cut: bool,
}

/// One load machine's share of the volumes. `index` counts from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) index: u32,
    pub(crate) count: u32,
}

#[derive(Args, Debug)]
#[command(next_help_heading = "A custom load, without --profile")]
#[group(conflicts_with = "profile")]
pub(crate) struct LoadArgs {
    /// Keep this many requests in flight at each site, instead of keeping to a rate.
    #[arg(long, value_name = "N")]
    pub(crate) depth: Option<NonZero<usize>>,
    /// Request sizes, each with an optional weight, as in 512:1,4KiB:8,256KiB:1.
    #[arg(long = "size", value_name = "SIZE[:WEIGHT]", default_value = "4KiB")]
    #[arg(value_delimiter = ',', value_parser = weighted_size)]
    pub(crate) sizes: Vec<WeightedSize>,
    /// The share of requests that are reads.
    #[arg(long, value_name = "PERCENT", default_value = "10%", value_parser = share)]
    pub(crate) reads: f64,
    /// The Zipf exponent of the choice of volume. 0 is uniform.
    #[arg(long, value_name = "S", default_value_t = 0.9, value_parser = within(0.0..=4.0))]
    pub(crate) volume_skew: f64,
    /// The Zipf exponent of the choice of block. 0 is uniform.
    #[arg(long, value_name = "S", default_value_t = 0.9, value_parser = within(0.0..=4.0))]
    pub(crate) block_skew: f64,
    /// How well the data compresses: 2 is to about half, and 1 is not at all.
    #[arg(long, value_name = "RATIO", default_value_t = 1.0, value_parser = within(1.0..=8.0))]
    pub(crate) compressible: f64,
    /// How much of each volume is used.
    #[arg(long, value_name = "SIZE", default_value = "128MiB", value_parser = whole_blocks)]
    pub(crate) volume_size: u64,
    /// Write all of it first, so that no request meets a hole.
    #[arg(long)]
    pub(crate) prefill: bool,
    /// Do not zero the volumes first. They may hold only zeros, and what earlier runs wrote.
    #[arg(long, requires = "volume")]
    pub(crate) keep_contents: bool,
    /// Further requests a second, from all sites together, to the same few blocks.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub(crate) journal_rate: u32,
    /// How many 4 KiB blocks that shared journal has.
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u32).range(1..))]
    pub(crate) journal_blocks: u32,
    /// The share of the journal's requests that are reads.
    #[arg(long, value_name = "PERCENT", default_value = "10%", value_parser = share)]
    pub(crate) journal_reads: f64,
}

#[derive(Args, Debug)]
#[command(next_help_heading = "A real deployment")]
pub(crate) struct TargetArgs {
    /// A gateway's address, or the path of its Unix socket. Repeat it for each site, and for more
    /// gateways of one site.
    #[arg(long, value_name = "SITE=HOST:PORT|PATH", value_parser = endpoint)]
    pub(crate) nbd: Vec<Endpoint>,
    /// A gateway's address for metrics, to report the time of writes by stage. Repeat it for each
    /// gateway. With --lab, the default is all the lab's gateways.
    #[arg(long, value_name = "HOST:PORT")]
    pub(crate) metrics: Vec<String>,
    /// Volumes to use, which are given to the sites in turn. THEIR CONTENTS ARE DESTROYED.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["profile", "volumes", "groups", "prefer", "copies_per_site"])]
    pub(crate) volume: Vec<String>,
    /// The volume for the shared journal. ITS CONTENTS ARE DESTROYED.
    #[arg(long, value_name = "NAME", conflicts_with = "profile")]
    pub(crate) journal_volume: Option<String>,
    /// The floor server that this site's clients use, which runs at the other site.
    #[arg(long, value_name = "SITE=HOST:PORT", value_parser = endpoint)]
    pub(crate) floor: Vec<Endpoint>,
}

#[derive(Args, Debug)]
#[command(next_help_heading = "With --lab")]
pub(crate) struct LabArgs {
    /// How many groups to put a custom load's volumes in.
    #[arg(long, value_name = "N", default_value = "4", conflicts_with = "profile")]
    pub(crate) groups: NonZero<usize>,
    /// The groups' preferred site. With `a`, the figures of site b are those of the far site.
    #[arg(long, value_enum, default_value = "a", conflicts_with = "profile")]
    pub(crate) prefer: Prefer,
    /// The groups' copies at each site.
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub(crate) copies_per_site: u8,
    /// The twinsite binary that administers the lab, if the lab runs another build than this.
    #[arg(long, value_name = "FILE")]
    pub(crate) binary: Option<PathBuf>,
    /// Connect to the gateways by TCP, as anonymous hosts, and not by their Unix sockets.
    #[arg(long, conflicts_with = "nbd")]
    pub(crate) tcp: bool,
    /// Send the measured load by NVMe/TCP, as one registered host at each site.
    #[arg(long, conflicts_with_all = ["nbd", "tcp", "floor_only", "reconnect"])]
    pub(crate) nvme: bool,
    /// Do not measure the floor.
    #[arg(long, conflicts_with = "floor")]
    pub(crate) no_floor: bool,
    /// Measure only the floor, to see what the generator, the link and the machine can carry.
    #[arg(long, conflicts_with_all = ["no_floor", "nbd", "cut"])]
    pub(crate) floor_only: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub(crate) enum Prefer {
    A,
    B,
    /// The site that writes to the group, given an even number of groups.
    Home,
}

#[derive(Clone, Debug)]
pub(crate) struct Endpoint {
    pub(crate) site: String,
    pub(crate) address: String,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct WeightedSize {
    pub(crate) bytes: u32,
    pub(crate) weight: NonZero<u16>,
}

impl LabArgs {
    pub(crate) fn binary(&self) -> std::io::Result<PathBuf> {
        self.binary.clone().map_or_else(std::env::current_exe, Ok)
    }
}

impl BenchArgs {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            self.layout.profile.is_some() || self.layout.scale == 1.0,
            "--scale needs --profile"
        );
        let load = &self.load;
        let idle = load.depth.is_none() && load.journal_rate == 0 && self.rates().contains(&0);
        ensure!(!idle, "there is nothing to send: --rate and --journal-rate are both zero");
        let fits = load.sizes.iter().all(|size| u64::from(size.bytes) <= load.volume_size);
        ensure!(fits, "--size is larger than --volume-size");
        Ok(())
    }

    pub(crate) fn rates(&self) -> Vec<u32> {
        match self.layout.profile {
            _ if !self.run.rates.is_empty() => self.run.rates.clone(),
            Some(profile) => vec![(profile.full_scale_rate() * self.layout.scale).round() as u32],
            None => vec![10_000],
        }
    }

    pub(crate) fn duration(&self) -> Duration {
        self.run.duration.unwrap_or(Duration::from_secs(self.if_profile(60, 10)))
    }

    pub(crate) fn warm_up(&self) -> Duration {
        self.run.warm_up.unwrap_or(Duration::from_secs(self.if_profile(10, 2)))
    }

    pub(crate) fn read_back(&self) -> usize {
        self.run.read_back.unwrap_or(self.if_profile(100_000, usize::MAX))
    }

    pub(crate) fn compressible(&self) -> f64 {
        self.layout.profile.map_or(self.load.compressible, Profile::compressible)
    }

    fn if_profile<T>(&self, then: T, otherwise: T) -> T {
        if self.layout.profile.is_some() { then } else { otherwise }
    }
}

impl LayoutArgs {
    pub(crate) fn layout(&self) -> Option<Layout> {
        let volumes = self.volumes.unwrap_or((FULL_SCALE_VOLUMES * self.scale).round() as u32);
        let layout = Layout::new(self.profile?, volumes, self.prefix.as_deref());
        Some(layout.with_span(self.span.unwrap_or(VOLUME_BYTES)))
    }
}

impl Part {
    pub(crate) fn contains(self, volume: u32) -> bool {
        volume % self.count + 1 == self.index
    }
}

impl LoadArgs {
    /// The largest part of a block that no request divides.
    pub(crate) fn cell(&self) -> u32 {
        1 << self.sizes.iter().fold(BLOCK, |bits, size| bits | size.bytes).trailing_zeros()
    }
}

fn endpoint(text: &str) -> Result<Endpoint, &'static str> {
    let (site, address) = text.split_once('=').ok_or("expected SITE=HOST:PORT")?;
    Ok(Endpoint { site: site.to_owned(), address: address.to_owned() })
}

fn part(text: &str) -> Result<Part, &'static str> {
    let parse = |(index, count): (&str, &str)| {
        Some(Part { index: index.parse().ok()?, count: count.parse().ok()? })
    };
    let part = text.split_once('/').and_then(parse);
    part.filter(|part| (1..=part.count).contains(&part.index))
        .ok_or("expected I/N, with I from 1 to N")
}

fn unix_time(text: &str) -> Result<SystemTime, &'static str> {
    let seconds: u32 = text.parse().or(Err("expected seconds since 1970, as `date +%s` prints"))?;
    Ok(UNIX_EPOCH + Duration::from_secs(seconds.into()))
}

fn positive_duration(text: &str) -> Result<Duration, String> {
    let duration = parse_duration(text).map_err(|error| error.to_string())?;
    (!duration.is_zero()).then_some(duration).ok_or_else(|| "it must be more than zero".to_owned())
}

fn weighted_size(text: &str) -> Result<WeightedSize, String> {
    let (size, weight) = text.split_once(':').unwrap_or((text, "1"));
    let bytes = u32::try_from(parse_size(size)?)
        .ok()
        .filter(|bytes| (1..=PAYLOAD_MAX).contains(bytes) && bytes.is_multiple_of(BLOCK_MIN))
        .ok_or("expected a multiple of 512 bytes up to 32MiB, such as 4KiB")?;
    Ok(WeightedSize { bytes, weight: weight.parse().or(Err("a weight is from 1 to 65535"))? })
}

fn whole_blocks(text: &str) -> Result<u64, String> {
    let bytes = parse_size(text)?;
    let whole = bytes > 0 && bytes.is_multiple_of(BLOCK.into());
    whole.then_some(bytes).ok_or_else(|| "expected a multiple of 4KiB, such as 1GiB".to_owned())
}

fn span(text: &str) -> Result<u64, String> {
    let bytes = parse_size(text)?;
    let fits = (1..=VOLUME_BYTES).contains(&bytes) && bytes.is_multiple_of(1 << 20);
    fits.then_some(bytes).ok_or_else(|| "expected a multiple of 1MiB, up to 67GiB".to_owned())
}

fn share(text: &str) -> Result<f64, String> {
    Ok(within(0.0..=100.0)(text.trim_end_matches('%'))? / 100.0)
}

fn within(range: RangeInclusive<f64>) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| range.contains(number));
        number.ok_or_else(|| format!("expected a number from {} to {}", range.start(), range.end()))
    }
}
