//! The command line.

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, value_parser};
use humantime::parse_duration;
use twinsite_link::Bandwidth;

#[derive(Args, Debug)]
pub(crate) struct ResyncArgs {
    /// Run only the cases whose names start with these: copy, share, busy, outrun, interrupt.
    #[arg(value_name = "CASE")]
    pub(super) cases: Vec<String>,
    /// Where to make the labs. It should be on a real disk, with 5 GB free.
    #[arg(long, default_value = ".")]
    pub(super) dir: PathBuf,
    /// The link's speed. One disk has to take three times as much in scattered writes.
    #[arg(long, value_name = "SPEED", default_value = "300Mbit")]
    pub(super) bandwidth: Bandwidth,
    /// The round trip between the sites.
    #[arg(long, value_name = "DURATION", default_value = "1.5ms", value_parser = parse_duration)]
    pub(super) rtt: Duration,
    /// The mean of the random delay that is added to the round trip.
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    pub(super) jitter: Duration,
    /// How many pairs of nodes share the link.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..=32))]
    pub(super) pairs: u32,
    /// How many volumes each group has. They are dealt to the lanes in turn.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..=64))]
    pub(super) volumes: u32,
    /// Evict the lab's files from the page cache before each heal.
    #[arg(long)]
    pub(super) cold: bool,
    /// How much is written during a cut, as the time that an idle link needs for it.
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = backlog)]
    pub(super) backlog: Duration,
    /// Cap resync at this rate, such as 100Mbit.
    #[arg(long, value_name = "SPEED")]
    pub(super) cap: Option<Bandwidth>,
    /// How many times to run each case.
    #[arg(long, value_name = "N", default_value = "1")]
    pub(super) rounds: NonZero<u64>,
    /// Decides the addresses and the times.
    #[arg(long, default_value_t = 1)]
    pub(super) seed: u64,
}

impl ResyncArgs {
    /// The link's speed in bytes a second.
    pub(super) fn link_speed(&self) -> f64 {
        self.bandwidth.bytes_in(Duration::from_secs(1)) as f64
    }
}

fn backlog(text: &str) -> anyhow::Result<Duration> {
    let span = parse_duration(text)?;
    anyhow::ensure!((1..=3600).contains(&span.as_secs()), "a backlog is from 1s to 1h");
    Ok(span)
}
