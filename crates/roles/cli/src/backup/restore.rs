//! Makes new volumes from a point of a backup.
//!
//! Each is filled under a name that only this restore uses, and renamed once all are whole. So no guest
//! starts on half a disk, and a second run knows its own work.

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use serde::Serialize;
use twinsite_api::Name;
use twinsite_api::admin::{Client, CreateVolume, SetVolume};
use twinsite_nbd_client::{Export, Gateway};
use twinsite_protocol::types::fence::Access;
use twox_hash::XxHash3_64;

use super::folder::{self, Folder};
use super::{REQUEST_BYTES, REQUESTS, chain};

#[derive(Debug, clap::Args)]
pub(super) struct Choice {
    /// The group that gets the volumes. It must exist.
    #[arg(long)]
    pub group: Name,
    /// One of those that `backup list` shows. The default is the newest.
    #[arg(long)]
    point: Option<usize>,
    /// Restore only this volume. It may be repeated.
    #[arg(long = "volume", value_name = "VOLUME")]
    volumes: Vec<Name>,
    /// Add this to each volume's name.
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    suffix: String,
}

#[derive(Serialize)]
pub(super) struct Restored {
    pub restored: Vec<Name>,
    written_bytes: u64,
}

pub(super) fn run(
    client: &Client,
    gateway: &Gateway,
    folder: &Folder,
    choice: &Choice,
    bar: ProgressBar,
) -> Result<Restored> {
    let Choice { group, point, volumes: chosen, suffix } = choice;
    let number = point.unwrap_or(folder.newest_number().max(1));
    let point = folder.points.iter().find(|it| it.number == number);
    let point = point
        .with_context(|| format!("the backup has no point {number}; see `twinsite backup list`"))?;
    for volume in chosen {
        ensure!(point.volumes.contains_key(volume), "point {number} has no volume {volume}");
    }
    client.group(group)?;
    let (existing, mut plan) = (client.volumes(None)?, Vec::new());
    for (volume, image) in
        point.volumes.iter().filter(|it| chosen.is_empty() || chosen.contains(it.0))
    {
        let name: Name = format!("{volume}{suffix}").parse()?;
        ensure!(
            existing.iter().all(|it| it.name != name),
            "volume {name} exists; delete it, or give --suffix"
        );
        ensure!(
            gateway.open(name.as_str()).is_err(),
            "the gateway at {} has a volume {name} that the manager lacks, so it is of another deployment",
            gateway.address
        );
        let task = format!("{} {volume} {group} {name}", point.snapshot);
        let draft: Name =
            format!("restoring-{:016x}", XxHash3_64::oneshot(task.as_bytes())).parse()?;
        plan.push((name, draft, image, folder.chain(number, volume)));
    }
    gateway.reach()?;
    let files = || plan.iter().flat_map(|(.., chain)| chain);
    bar.set_length(2 * files().map(|(_, extent)| extent.file_bytes).sum::<u64>());
    for (path, extent) in files() {
        bar.set_message(format!("Verifying {}", path.display()));
        folder::verify(path, *extent).context("nothing has been restored")?;
        bar.inc(extent.file_bytes);
    }
    let mut written_bytes = 0;
    for (name, draft, image, chain) in &plan {
        bar.set_message(format!("Restoring {name}"));
        let is_resumed = existing.iter().any(|it| it.name == *draft);
        let fill = || {
            // While it is shared, this process does not become its holder.
            let (size_bytes, access) = (image.extent.size_bytes, Access::Shared);
            match is_resumed {
                true => client.set_volume(draft, &SetVolume { access })?,
                false => client.create_volume(&CreateVolume {
                    name: draft.clone(),
                    group: group.clone(),
                    size_bytes,
                    access,
                })?,
            };
            let mut target = Target {
                export: gateway.open(draft.as_str())?,
                is_resumed,
                queue: Vec::new(),
                written_bytes: 0,
            };
            chain::read(chain, |offset, data| {
                bar.inc(data.len() as u64);
                target.add(offset, &data[..(size_bytes - offset).min(data.len() as u64) as usize])
            })?;
            target.flush()?;
            client.set_volume(draft, &SetVolume { access: image.access })?;
            anyhow::Ok(target.written_bytes)
        };
        written_bytes += fill().with_context(|| {
            format!("volume {name} is incomplete, and is called {draft} (run this again to go on)")
        })?;
    }
    for (name, draft, ..) in &plan {
        client.rename_volume(draft, name.clone()).with_context(|| {
            format!(
                "cannot name volume {name} (run this again, with --volume for each that is missing)"
            )
        })?;
    }
    Ok(Restored { restored: plan.into_iter().map(|(name, ..)| name).collect(), written_bytes })
}

/// The volume that is being filled.
struct Target {
    export: Export,
    /// If so, it may have some of the data already.
    is_resumed: bool,
    queue: Vec<(u64, Vec<u8>)>,
    written_bytes: u64,
}

impl Target {
    fn add(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        match self.queue.last_mut() {
            Some((at, earlier))
                if *at + earlier.len() as u64 == offset
                    && !offset.is_multiple_of(REQUEST_BYTES) =>
            {
                earlier.extend(data);
            }
            _ => {
                if self.queue.len() == REQUESTS {
                    self.flush()?;
                }
                self.queue.push((offset, data.into()));
            }
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        let mut queue = std::mem::take(&mut self.queue);
        if self.is_resumed {
            let ranges = Vec::from_iter(queue.iter().map(|(at, data)| *at..at + data.len() as u64));
            let mut found = self.export.read(&ranges)?.into_iter();
            queue.retain(|(_, data)| found.next().as_ref() != Some(data));
            // The earlier run wrote in the same order, so it got no further.
            self.is_resumed = queue.is_empty();
        }
        self.written_bytes += queue.iter().map(|(_, data)| data.len() as u64).sum::<u64>();
        self.export.write(&queue)
    }
}
