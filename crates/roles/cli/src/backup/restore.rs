//! Makes new volumes from a point of a backup.
//!
//! Each is filled under a name that only this restore uses, and renamed once all are whole. So no guest
//! starts on half a disk, and a second run knows its own work.

use std::path::PathBuf;
use std::slice;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use serde::Serialize;
use twinsite_api::Name;
use twinsite_api::admin::{Client, CreateVolume, SetVolume};
use twinsite_nbd_client::{Export, Gateway};
use twinsite_protocol::types::fence::Access;
use twox_hash::XxHash3_64;

use super::drafts::Drafts;
use super::folder::{self, Folder};
use super::qcow2::Extent;
use super::{REQUEST_BYTES, REQUESTS, chain};

const SECTOR: usize = 512;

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
    pub volumes: Vec<Name>,
    /// Add this to each volume's name.
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    pub suffix: String,
}

impl Choice {
    fn has(&self, volume: &Name) -> bool {
        self.volumes.is_empty() || self.volumes.contains(volume)
    }

    fn name_of(&self, volume: &Name) -> Result<Name> {
        Ok(format!("{volume}{}", self.suffix).parse()?)
    }
}

#[derive(Serialize)]
pub(super) struct Restored {
    pub point: usize,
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
    let Choice { group, point: named, volumes: chosen, .. } = choice;
    let number = named.unwrap_or(folder.newest_number().max(1));
    let point = folder.points.iter().find(|it| it.number == number);
    let point = point
        .with_context(|| format!("the backup has no point {number}; see `twinsite backup list`"))?;
    for volume in chosen {
        ensure!(point.volumes.contains_key(volume), "point {number} has no volume {volume}");
    }
    client.group(group)?;
    let (existing, mut plan) = (client.volumes(None)?, Vec::new());
    let drafts = Drafts::new(folder, choice, &existing);
    for (volume, image) in point.volumes.iter().filter(|it| choice.has(it.0)) {
        let name = choice.name_of(volume)?;
        plan.push((name, drafts.name(point, volume)?, image, folder.chain(number, volume)));
    }
    gateway.reach()?;
    let restored = Vec::from_iter(plan.iter().map(|(name, ..)| name.clone()));
    let find = |name: &Name| existing.iter().find(|it| it.name == *name);
    let was_interrupted = plan.iter().any(|(_, draft, ..)| find(draft).is_some());
    if named.is_none() {
        drafts.require_all_of(point)?;
    }
    for (name, draft, image, chain) in &plan {
        match find(name) {
            Some(found) => ensure!(
                was_interrupted
                    && find(draft).is_none()
                    && (&found.group, found.size_bytes) == (group, image.extent.size_bytes)
                    && holds(gateway.open(name.as_str())?, chain)?,
                "volume {name} exists; delete it, give --suffix, or choose the others with --volume"
            ),
            None => ensure!(
                gateway.open(name.as_str()).is_err(),
                "the gateway at {} has a volume {name} that the manager lacks, so it is of another deployment",
                gateway.address
            ),
        }
    }
    plan.retain(|(name, ..)| find(name).is_none());
    let files = || plan.iter().flat_map(|(.., chain)| chain);
    bar.set_length(2 * files().map(|(_, extent)| extent.file_bytes).sum::<u64>());
    for (path, extent) in files() {
        bar.set_message(format!("Verifying {}", path.display()));
        folder::verify_data(path, *extent).context("nothing has been restored")?;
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
                export: gateway.open_shared(draft.as_str(), "restore")?,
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
    // A rollback or a promotion may have taken back what was written.
    for (name, draft, _, chain) in &plan {
        bar.set_message(format!("Reading {name} back"));
        let is_whole = gateway.open(draft.as_str()).and_then(|volume| holds(volume, chain));
        ensure!(
            is_whole
                .with_context(|| format!("cannot read {draft} back (run this again to go on)"))?,
            "volume {draft} has been changed meanwhile (run this again, and if that does not help, delete it first)"
        );
    }
    for (name, draft, image, _) in &plan {
        let renamed = client
            .rename_volume(draft, name.clone())
            .with_context(|| format!("cannot name volume {name} (run this again to go on)"))?;
        // A second run may have shared the draft again. It cannot reach the volume by its new name.
        if renamed.access != image.access {
            client.set_volume(name, &SetVolume { access: image.access }).with_context(|| {
                format!("volume {name} is still shared; see `twinsite volume set`")
            })?;
        }
    }
    Ok(Restored { point: number, restored, written_bytes })
}

/// Whether a volume holds just what the chain does.
fn holds(mut volume: Export, chain: &[(PathBuf, Extent)]) -> Result<bool> {
    let digest = |sum: &mut u64, offset: u64, data: &[u8]| {
        let sectors = (offset..).step_by(SECTOR).zip(data.chunks(SECTOR));
        for (at, sector) in sectors.filter(|(_, sector)| sector.iter().any(|byte| *byte != 0)) {
            *sum = sum.wrapping_add(XxHash3_64::oneshot_with_seed(at, sector));
        }
    };
    let (mut expected, mut found, mut at) = (0, 0, 0);
    chain::read(chain, |offset, data| {
        digest(&mut expected, offset, data);
        Ok(())
    })?;
    while at < volume.size {
        let (run, is_zeros) = volume.map(at..volume.size)?.swap_remove(0);
        at = run.end;
        if !is_zeros {
            at = volume.size.min(run.start + REQUESTS as u64 * REQUEST_BYTES);
            digest(&mut found, run.start, &volume.read(slice::from_ref(&(run.start..at)))?[0]);
        }
    }
    Ok(found == expected)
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
