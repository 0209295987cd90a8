//! The command line.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use clap::{Subcommand, value_parser};
use twinsite_link::Bandwidth;
use twinsite_protocol::types::ids::Site;
use twinsite_settings::{LANES_MAX, parse_size};

use crate::plan::{Catalog, NODES_PER_SITE_MAX};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    pub(crate) command: Command,
}

#[derive(Debug, Subcommand)]
pub(crate) enum Command {
    /// Start a new lab, or resume one that is down.
    Up(Up),
    /// Stop every process and keep the disks.
    Down(Dir),
    /// Silently drop the traffic between two processes or sites.
    Cut {
        #[command(flatten)]
        at: Dir,
        /// A process, or a site: a, b or witness.
        x: String,
        /// Another.
        y: String,
        /// Drop only what X sends to Y.
        #[arg(long)]
        one_way: bool,
    },
    /// Undo one cut, or all.
    Heal {
        #[command(flatten)]
        at: Dir,
        /// One side of the cut.
        #[arg(requires = "y")]
        x: Option<String>,
        /// The other side.
        y: Option<String>,
    },
    /// Start a stopped process again, on whatever its folder holds.
    Start(Start),
    /// Stop a process in good order, as a service manager would.
    Stop(Target),
    /// Kill a process at once, as in a crash.
    Kill(Target),
    /// Freeze a process.
    Pause(Target),
    /// Let a frozen process carry on.
    Resume(Target),
    /// Kill a process and drop what it had not synced to disk.
    PowerLoss(Target),
    /// Empty the folder of a stopped process.
    Wipe(Target),
    /// Start one more node, and add it to the running deployment.
    AddNode {
        #[command(flatten)]
        at: Dir,
        #[arg(long, value_name = "a|b")]
        site: Site,
    },
    /// Make a node's disk misbehave until further notice.
    DiskFault {
        #[command(flatten)]
        target: Target,
        fault: DiskFault,
    },
    /// Show the bytes carried between sites a and b since the link started.
    LinkStats {
        #[command(flatten)]
        at: Dir,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Run one process and note when it ends. The lab does this itself.
    #[command(hide = true)]
    Keep(Start),
    /// Be a member of etcd. The lab does this itself.
    #[command(hide = true)]
    Catalog(Target),
}

#[derive(Debug, clap::Args)]
pub(crate) struct Dir {
    /// The lab's folder.
    // It has the id of the global `--lab`, and so takes its place.
    #[arg(id = "lab", long = "dir", visible_alias = "lab", value_name = "D")]
    pub(crate) dir: PathBuf,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Target {
    #[command(flatten)]
    pub(crate) at: Dir,
    /// A process, or a site: a, b or witness.
    pub(crate) name: String,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Start {
    #[command(flatten)]
    pub(crate) target: Target,
    /// Start it from another build of twinsite, for this run only.
    #[arg(long, value_name = "FILE", value_parser = program)]
    pub(crate) binary: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum DiskFault {
    /// No operation completes.
    Hang,
    /// There is no space left.
    Full,
    /// Only the node's reserve is left, so it refuses writes.
    NearlyFull,
    /// A resync is told that there is only 1 MiB of room for staging.
    LowSpace,
    /// The node takes its folder for a disk of 256 MiB.
    Small,
    /// Every sync fails.
    FailSync,
    /// The disk works again.
    None,
}

/// A flag that is left out keeps its value from the lab's last run.
#[derive(Debug, clap::Args)]
pub(crate) struct Up {
    #[command(flatten)]
    pub(crate) at: Dir,
    /// Return once volumes can be created, instead of running until Ctrl-C.
    #[arg(long)]
    pub(crate) detach: bool,
    /// Storage nodes in each of the sites a and b [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=i64::from(NODES_PER_SITE_MAX)))]
    pub(crate) nodes_per_site: Option<u16>,
    /// NBD gateways in each of the sites a and b [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=64))]
    pub(crate) gateways_per_site: Option<u16>,
    /// Witnesses; all but the first are standbys [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..=8))]
    pub(crate) witnesses: Option<u8>,
    /// Where the catalog is kept [default: embedded]
    #[arg(long, value_name = "KIND", env = "TWINSITE_LAB_CATALOG")]
    pub(crate) catalog: Option<Catalog>,
    /// Have the nodes encrypt what they store; one that has data already does so once it is wiped
    #[arg(long, env = "TWINSITE_LAB_ENCRYPT", value_parser = clap::builder::FalseyValueParser::new())]
    pub(crate) encrypt: bool,
    /// The size of each node's journal, such as 64MiB
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| parse_size(text).map(ByteSize))]
    pub(crate) journal_size: Option<ByteSize>,
    /// Lanes in each node; it keeps those that it has [default: up to 4 in memory and 2 on a disk, as the cores allow]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..=i64::from(LANES_MAX)))]
    pub(crate) lanes: Option<u8>,
    /// How long a node may be away before it is rebuilt elsewhere [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub(crate) repair_after: Option<Duration>,
    /// The round trip between a and b [default: 1.5ms]
    #[arg(long, value_name = "DURATION", value_parser = round_trip)]
    pub(crate) rtt: Option<Duration>,
    /// The link's speed in each direction [default: 10Gbit]
    #[arg(long, value_name = "SPEED")]
    pub(crate) bandwidth: Option<Bandwidth>,
    /// Whether data is compressed on the link when that pays [default: true]
    #[arg(long, value_name = "BOOL")]
    pub(crate) compress: Option<bool>,
    /// Whether nodes and gateways poll between steady writes [default: true with 8 cores or more]
    #[arg(long, value_name = "BOOL")]
    pub(crate) poll: Option<bool>,
    /// Whether reads skip the round trip between the sites, so that a failover can make them stale if clocks stop [default: false]
    #[arg(long, value_name = "BOOL")]
    pub(crate) local_reads: Option<bool>,
    /// Whether writes skip the wait for their gateway's disk, so that a crash makes it forget the last of them [default: false]
    #[arg(long, value_name = "BOOL")]
    pub(crate) save_in_background: Option<bool>,
    /// What delays that wander add to the round trip between a and b, on average [default: 0s]
    #[arg(long, value_name = "DURATION", value_parser = round_trip)]
    pub(crate) jitter: Option<Duration>,
    /// The round trip between the witness's site and a or b [default: 10ms]
    #[arg(long, value_name = "DURATION", value_parser = round_trip)]
    pub(crate) witness_rtt: Option<Duration>,
}

fn round_trip(text: &str) -> anyhow::Result<Duration> {
    let span = humantime::parse_duration(text)?;
    anyhow::ensure!(span <= Duration::from_secs(10), "a round trip is at most 10s");
    Ok(span)
}

/// Returns an absolute path, since a lab's processes run in its folder.
fn program(text: &str) -> anyhow::Result<PathBuf> {
    let file =
        std::fs::metadata(text).ok().filter(|it| it.is_file()).context("there is no such file")?;
    anyhow::ensure!(file.permissions().mode() & 0o111 != 0, "it is not executable");
    Ok(std::path::absolute(text)?)
}
