//! Makes new volumes from a point of a backup.
//!
//! Each is a [`Draft`] until all are whole.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use serde::Serialize;
use twinsite_api::Name;
use twinsite_api::admin::Client;
use twinsite_nbd_client::{Export, Gateway};

use super::chain;
use super::drafts::Drafts;
use super::encryption::DataKey;
use super::folder::{self, Folder};
use super::qcow2::Extent;
use crate::draft::{Digest, Draft, Filler};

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
    key: DataKey,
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
        let chain = Chain { files: folder.chain(number, volume), volume, key };
        plan.push((name, drafts.name(point, volume)?, image, chain));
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
    let files = || plan.iter().flat_map(|(.., chain)| &chain.files);
    bar.set_length(2 * files().map(|(_, extent)| extent.file_bytes).sum::<u64>());
    for (path, extent) in files() {
        bar.set_message(format!("Verifying {}", path.display()));
        folder::verify_data(path, *extent).context("nothing has been restored")?;
        bar.inc(extent.file_bytes);
    }
    let mut filled = Vec::new();
    for (name, draft, image, chain) in &plan {
        bar.set_message(format!("Restoring {name}"));
        let is_resumed = existing.iter().any(|it| it.name == *draft);
        let size_bytes = image.extent.size_bytes;
        let feed = |filler: &mut Filler| {
            chain.read(|offset, data| {
                bar.inc(data.len() as u64);
                filler.add(offset, &data[..(size_bytes - offset).min(data.len() as u64) as usize])
            })
        };
        let draft_volume = Draft { name: draft, group, size_bytes, access: image.access };
        filled.push(draft_volume.fill(client, gateway, is_resumed, feed).with_context(|| {
            format!("volume {name} is incomplete, and is called {draft} (run this again to go on)")
        })?);
    }
    // A rollback or a promotion may have taken back what was written.
    for ((name, draft, ..), filled) in plan.iter().zip(&filled) {
        bar.set_message(format!("Reading {name} back"));
        let is_whole =
            gateway.open(draft.as_str()).and_then(Digest::of).map(|it| it == filled.digest);
        ensure!(
            is_whole
                .with_context(|| format!("cannot read {draft} back (run this again to go on)"))?,
            "volume {draft} has been changed meanwhile (run this again, and if that does not help, delete it first)"
        );
    }
    for (name, draft, image, _) in &plan {
        let (size_bytes, access) = (image.extent.size_bytes, image.access);
        Draft { name: draft, group, size_bytes, access }.publish(client, name)?;
    }
    let written_bytes = filled.iter().map(|it| it.written_bytes).sum();
    Ok(Restored { point: number, restored, written_bytes })
}

/// The images that make up one volume.
struct Chain<'a> {
    files: Vec<(PathBuf, Extent)>,
    volume: &'a Name,
    key: DataKey,
}

impl Chain<'_> {
    fn read(&self, mut take: impl FnMut(u64, &[u8]) -> Result<()>) -> Result<()> {
        let mut cipher = self.key.decryptor(self.volume);
        chain::read(&self.files, |offset, data| {
            cipher.apply(offset, data);
            take(offset, data)
        })
    }
}

/// Whether a volume holds just what the chain does.
fn holds(volume: Export, chain: &Chain) -> Result<bool> {
    let mut expected = Digest::default();
    chain.read(|offset, data| {
        expected.add(offset, data);
        Ok(())
    })?;
    Ok(Digest::of(volume)? == expected)
}
