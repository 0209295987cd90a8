//! The command line.

use std::num::NonZero;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use clap::{Args, Subcommand, ValueEnum, value_parser};
use humantime::parse_duration;
use twinsite_nbd::{BLOCK_MIN, PAYLOAD_MAX};

use crate::load::BLOCK;
use crate::resync::ResyncArgs;

#[derive(Args, Debug)]
pub struct BenchArgs {
    #[command(subcommand)]
    pub(crate) command: Option<Command>,
    /// Print the report as JSON.
    #[arg(long)]
    pub(crate) json: bool,
    /// Print the report as one line.
    #[arg(long, conflicts_with = "json")]
    pub(crate) brief: bool,
    /// Succeed even if requests fail, as they do during a split. Wrong data is always a failure.
    #[arg(long)]
    pub(crate) allow_errors: bool,
    #[command(flatten)]
    pub(crate) load: LoadArgs,
    #[command(flatten)]
    pub(crate) target: TargetArgs,
    #[command(flatten)]
    pub(crate) lab: LabArgs,
}

#[derive(Subcommand, Debug)]
pub(crate) enum Command {
    /// Serve the floor: a bare NBD server that makes each write durable, and replies.
    FloorServer(FloorArgs),
    /// Pass connections on to a floor server, as one more hop on the way.
    FloorRelay(RelayArgs),
    /// Measure resync after a long cut against its targets, on labs of its own.
    Resync(ResyncArgs),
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
    /// Each has its own file and its share of the connections.
    #[arg(long, value_name = "N")]
    pub(crate) threads: Option<NonZero<usize>>,
}

#[derive(Args, Debug)]
#[command(next_help_heading = "Load")]
pub(crate) struct LoadArgs {
    /// Requests a second from all sites together, sent on schedule whatever the replies do.
    #[arg(long, value_name = "N", default_value_t = 10_000, conflicts_with = "depth")]
    pub(crate) rate: u32,
    /// Keep this many requests in flight at each site, instead of keeping to a rate.
    #[arg(long, value_name = "N")]
    pub(crate) depth: Option<NonZero<usize>>,
    /// Requests fall due together in bursts of this many on average, at the same rate in all.
    #[arg(long, value_name = "N", default_value_t = 1.0, value_parser = within(1.0..=1000.0))]
    pub(crate) burst: f64,
    /// How long to measure the floor, and then the mirror.
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub(crate) duration: Duration,
    /// How many times to take them in turn. More and shorter rounds even out a noisy machine.
    #[arg(long, value_name = "N", default_value = "1")]
    pub(crate) rounds: NonZero<u32>,
    /// How long the load runs before it is measured.
    #[arg(long, default_value = "2s", value_parser = parse_duration)]
    pub(crate) warmup: Duration,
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
    /// Further requests a second, from all sites together, to the same few blocks.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub(crate) journal_rate: u32,
    /// How many 4 KiB blocks that shared journal has.
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u32).range(1..))]
    pub(crate) journal_blocks: u32,
    /// The share of the journal's requests that are reads.
    #[arg(long, value_name = "PERCENT", default_value = "10%", value_parser = share)]
    pub(crate) journal_reads: f64,
    /// Threads at each site. By default, as many as the load needs.
    #[arg(long, value_name = "N")]
    pub(crate) threads: Option<NonZero<usize>>,
    /// Decides the addresses and the times. The data is fresh in every run.
    #[arg(long, default_value_t = 1)]
    pub(crate) seed: u64,
}

#[derive(Args, Debug)]
#[command(next_help_heading = "A real deployment")]
pub(crate) struct TargetArgs {
    /// A gateway. Repeat it for each site, and for more gateways of one site.
    #[arg(long, value_name = "SITE=HOST:PORT", value_parser = endpoint)]
    pub(crate) nbd: Vec<Endpoint>,
    /// Volumes to use, which are dealt to the sites in turn. THEIR CONTENTS ARE DESTROYED.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub(crate) volume: Vec<String>,
    /// The volume for the shared journal. ITS CONTENTS ARE DESTROYED.
    #[arg(long, value_name = "NAME")]
    pub(crate) journal_volume: Option<String>,
    /// The floor server that this site's clients use, which runs at the other site.
    #[arg(long, value_name = "SITE=HOST:PORT", value_parser = endpoint)]
    pub(crate) floor: Vec<Endpoint>,
}

#[derive(Args, Debug)]
#[command(next_help_heading = "With --lab")]
pub(crate) struct LabArgs {
    /// How many volumes to create for the run.
    #[arg(long, value_name = "N", default_value = "16", conflicts_with = "volume")]
    pub(crate) volumes: NonZero<usize>,
    /// How many groups to put them in.
    #[arg(long, value_name = "N", default_value = "4", conflicts_with = "volume")]
    pub(crate) groups: NonZero<usize>,
    /// The groups' preferred site. With `a`, the figures of site b are those of the far site.
    #[arg(long, value_enum, default_value = "a", conflicts_with = "volume")]
    pub(crate) prefer: Prefer,
    /// The groups' copies at each site.
    #[arg(long, value_name = "N", default_value_t = 1, conflicts_with = "volume")]
    pub(crate) copies_per_site: u8,
    /// The twinsite binary that administers the lab, if the lab runs another build than this.
    #[arg(long, value_name = "FILE")]
    pub(crate) binary: Option<PathBuf>,
    /// Do not measure the floor.
    #[arg(long, conflicts_with = "floor")]
    pub(crate) no_floor: bool,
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

impl LoadArgs {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        ensure!(!self.duration.is_zero(), "--duration must be more than zero");
        let idle = self.depth.is_none() && self.rate == 0 && self.journal_rate == 0;
        ensure!(!idle, "there is nothing to send: --rate and --journal-rate are both zero");
        let fits = self.sizes.iter().all(|size| u64::from(size.bytes) <= self.volume_size);
        ensure!(fits, "--size is larger than --volume-size");
        Ok(())
    }

    /// How long each of the floor and the mirror is measured in all.
    pub(crate) fn measured(&self) -> Duration {
        self.duration * self.rounds.get()
    }

    /// The largest part of a block that no request divides.
    pub(crate) fn cell(&self) -> u32 {
        1 << self.sizes.iter().fold(BLOCK, |bits, size| bits | size.bytes).trailing_zeros()
    }
}

fn endpoint(text: &str) -> Result<Endpoint, &'static str> {
    let (site, address) = text.split_once('=').ok_or("expected SITE=HOST:PORT")?;
    Ok(Endpoint { site: site.to_owned(), address: address.to_owned() })
}

fn weighted_size(text: &str) -> Result<WeightedSize, String> {
    let (size, weight) = text.split_once(':').unwrap_or((text, "1"));
    let bytes = u32::try_from(size.parse::<ByteSize>()?.as_u64())
        .ok()
        .filter(|bytes| (1..=PAYLOAD_MAX).contains(bytes) && bytes.is_multiple_of(BLOCK_MIN))
        .ok_or("expected a multiple of 512 bytes up to 32MiB, such as 4KiB")?;
    Ok(WeightedSize { bytes, weight: weight.parse().or(Err("a weight is from 1 to 65535"))? })
}

fn whole_blocks(text: &str) -> Result<u64, String> {
    let bytes = text.parse::<ByteSize>()?.as_u64();
    let whole = bytes > 0 && bytes.is_multiple_of(BLOCK.into());
    whole.then_some(bytes).ok_or_else(|| "expected a multiple of 4KiB, such as 1GiB".to_owned())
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
