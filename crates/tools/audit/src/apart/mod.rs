//! Audits a deployment on separate machines, where somebody else stages the faults.
//!
//! All clients run here, so that the record has one clock. What each fault implied is added
//! afterwards from [`notes`], in wall-clock time.

pub mod notes;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;

use crate::history::{History, Outage, Site, Time};
use crate::record::{BUSY_SECTORS, Load, MIB, Pattern, Recorder, Request};
use crate::stage::{Sampler, status_from};

#[derive(Args)]
#[group(skip)]
pub struct Record {
    /// The NBD address of a gateway at site a.
    #[arg(long)]
    site_a: SocketAddr,
    /// The NBD address of a gateway at site b.
    #[arg(long)]
    site_b: SocketAddr,
    /// The volumes of one group. Repeat for more groups. --status needs their names.
    #[arg(long, value_name = "[NAME=]VOLUME,...", required_unless_present = "append")]
    group: Vec<String>,
    /// Go on with the history in --out, for instance after a promotion. Nothing is zeroed.
    #[arg(long, conflicts_with = "group")]
    append: bool,
    /// How long to run the load. With 0s there is none.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Also read, write and trim with no pause all over this many MiB of each volume.
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(2..=1024))]
    scatter: Option<u64>,
    /// Also run this many clients for each group at each site, which send 32 blocks at once with no pause.
    #[arg(long, value_name = "CLIENTS", default_value_t = 0)]
    deep: u8,
    /// The sites at which to read everything at the end, if any. They must be serving by then.
    #[arg(long, value_name = "SITE", num_args = 0..=2, default_values = ["a", "b"])]
    read_at: Vec<Site>,
    /// A shell command that prints `status --json`, to be run throughout.
    #[arg(long, value_name = "COMMAND")]
    status: Option<String>,
    /// Excuse late answers and broken connections, because gateways will be stopped too.
    #[arg(long)]
    gateways_may_stop: bool,
    /// Decides the clients' requests.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Where to save the history.
    #[arg(long, default_value = "history.json")]
    pub out: PathBuf,
}

impl Record {
    /// Saves the history whatever happens. The inner result is that of the final reads.
    pub fn run(&self) -> Result<Result<()>> {
        let recorder = Arc::new(Recorder::new(self.history()?, [self.site_a, self.site_b]));
        let groups = recorder.group_ids();
        let sampler = self.status.clone().map(|command| {
            let status = move || status_from(Command::new("sh").args(["-c", &command]));
            Sampler::start(status, recorder.clone())
        });
        if !self.append {
            for &id in groups.iter().flat_map(|&group| &recorder.group(group).volumes) {
                recorder.sweep(Site::A, id, Request::Zero, 0..recorder.volume(id).sectors)?;
            }
        }
        if !self.duration.is_zero() {
            let mut patterns = Pattern::ORDINARY.to_vec();
            patterns.extend(
                self.scatter.iter().flat_map(|_| [Pattern::Scatter, Pattern::Roam, Pattern::Burst]),
            );
            patterns.extend(std::iter::repeat_n(Pattern::Deep, self.deep.into()));
            let _load = Load::start(&recorder, &groups, &patterns, self.seed);
            thread::sleep(self.duration);
        }
        let images = recorder.take_images(&groups, &self.read_at);
        drop(sampler);
        recorder.history().save(&self.out)?;
        Ok(images)
    }

    fn history(&self) -> Result<History> {
        let mut history = if self.append { History::load(&self.out)? } else { History::default() };
        ensure!(!self.append || history.run.is_some(), "that history is too old to go on with");
        let sectors = self.scatter.map_or(BUSY_SECTORS, |mebibytes| mebibytes * MIB);
        for group in &self.group {
            let (name, volumes) = group.split_once('=').unwrap_or((group, group));
            history.add_group(name.into(), volumes.split(',').map(Into::into).collect(), sectors);
        }
        history.volumes.iter_mut().skip(1).step_by(2).for_each(|it| it.compressible = true);
        if self.gateways_may_stop {
            history
                .outages
                .extend(Site::BOTH.map(|site| Outage { site, during: Time::ZERO..Time::MAX }));
        }
        Ok(history)
    }
}
