//! Drops a backup's old points, by merging them into the oldest that stays.
//!
//! A merged image reads as the one that it replaces did, so every point is whole after each step.

use std::fs;
use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use twinsite_extents::sync_folder;

use super::folder::{Folder, Image, image_name, merged_name};
use super::qcow2::{Extent, Writer};
use super::{chain, damage, locks};

/// Returns the numbers of the points that it has dropped.
pub(super) fn run(path: &Path, keep: NonZeroUsize, bar: ProgressBar) -> Result<Vec<usize>> {
    let (Folder { group, .. }, _readers) = locks::to_prune(path)?;
    let (mut folder, _lock) = locks::to_change(path, &group)?;
    let surplus = folder.points.len().saturating_sub(keep.get());
    let Some(first) = folder.points.get(surplus).cloned() else { return Ok(Vec::new()) };
    let images = path.join(first.number.to_string());
    bar.set_length(first.volumes.values().map(|image| image.extent.size_bytes).sum());
    for (volume, image) in first.volumes {
        let (merged, began) = (path.join(merged_name(first.number, &volume)), bar.position());
        if image.is_increment {
            bar.set_message(format!("Merging {volume}"));
            let merge = || {
                let mut writer = Writer::open(&merged, Extent::empty(image.extent.size_bytes))?;
                chain::read(&folder.chain(first.number, &volume), |offset, data| {
                    bar.set_position(began + offset);
                    Ok(writer.add(offset, Some(data))?)
                })?;
                anyhow::Ok(writer.finish(None, folder.is_encrypted())?)
            };
            let extent = merge().inspect_err(|_| _ = fs::remove_file(&merged));
            let extent = extent
                .with_context(|| format!("no point was dropped: cannot merge volume {volume}"))?;
            sync_folder(&images)?;
            let whole = Image { is_increment: false, is_merged: true, extent, ..image };
            folder.points[surplus].volumes.insert(volume.clone(), whole);
            folder.save()?;
            damage::forget(&merged)?;
        }
        if (image.is_increment || image.is_merged) && merged.exists() {
            fs::rename(merged, path.join(image_name(first.number, &volume)))?;
        }
        bar.set_position(began + image.extent.size_bytes);
    }
    sync_folder(&images)?;
    // The points that go may be the only sound ones.
    let first = folder.points[surplus].clone();
    for volume in first.volumes.keys().filter(|_| surplus > 0) {
        bar.set_message(format!("Verifying {volume}"));
        folder.verify(&first, volume).context("no point was dropped")?;
    }
    let dropped = folder.points.drain(..surplus).map(|point| point.number).collect();
    folder.save()?;
    // An earlier run may have left some behind.
    for old in (1..first.number).map(|it| path.join(it.to_string())).filter(|it| it.exists()) {
        fs::remove_dir_all(&old).with_context(|| format!("cannot delete {}", old.display()))?;
    }
    Ok(dropped)
}
