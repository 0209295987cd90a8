//! Adds a point to a backup, or goes on with the one that was interrupted.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use serde::Serialize;
use twinsite_api::Name;
use twinsite_api::admin::{Client, CreateSnapshot, SnapshotState, SnapshotView, VolumeView};
use twinsite_api::words::NOT_IN_SNAPSHOT;
use twinsite_extents::{create_private_folder, sync_folder};
use twinsite_nbd_client::{Export, Gateway};

use super::copier::{Copier, Unread};
use super::encryption::{self, Cipher};
use super::folder::{Folder, Image, Point, image_name, verify_data};
use super::qcow2::{Extent, Writer};
use super::{damage, locks};

/// A crash costs at most about this much copying.
const SAVE_BYTES: u64 = 64 << 20;
/// QEMU joins the `../POINT/` of each image of a chain into one path, of at most 4,096 bytes.
const CHAIN_MAX: usize = 400;

#[derive(Serialize)]
pub(super) struct Updated {
    pub point: usize,
    pub created: String,
    pub resumed: bool,
    pub read_bytes: u64,
    /// The volumes of which the point has all the data, and not only the changes.
    pub copied_whole: Vec<Name>,
}

pub(super) fn run(
    client: &Client,
    gateway: &Gateway,
    path: &Path,
    group: Name,
    encryption: &encryption::Choice,
    bar: ProgressBar,
) -> Result<Updated> {
    let (snapshots, volumes) = (client.snapshots(Some(&group))?, served_volumes(client, &group)?);
    gateway.reach()?;
    let source = client.group(&group)?;
    let (mut folder, _lock) = locks::to_change(path, &group)?;
    let key = encryption.apply(&mut folder, &source)?;
    let can_go_on = |point: &Point| {
        snapshots.iter().any(|it| it.name == point.snapshot && it.state == SnapshotState::Ready)
            && volumes.iter().filter(|it| point.has(it)).count() == point.volumes.len()
            && point.volumes.values().any(|image| image.extent.end > 0)
            && !point.volumes.iter().any(|(name, image)| {
                !image.is_finished && is_newer(gateway, &export(&snapshots, name, &point.snapshot))
            })
    };
    let resumed = folder.unfinished.as_ref().is_some_and(can_go_on);
    if resumed {
        drop_unsound(&mut folder)?;
    } else {
        begin(client, gateway, &mut folder, &volumes)?;
    }
    let point = folder.unfinished.clone().expect("it has been begun");
    let snapshots = client.snapshots(Some(&group))?;
    bar.set_length(point.volumes.values().map(|image| image.extent.size_bytes).sum());
    let mut read_bytes = 0;
    for (volume, image) in &point.volumes {
        let end = bar.position() + image.extent.size_bytes;
        if !image.is_finished {
            bar.set_message(format!("Copying {volume}"));
            let copied = copy(
                client,
                (gateway, &snapshots),
                &mut folder,
                &point,
                volume,
                key.encryptor(volume),
                &bar,
            );
            let unread = copied.as_ref().err().and_then(|error| error.downcast_ref::<Unread>());
            if unread.is_some_and(|it| {
                is_lost_in(gateway, volume, &export(&snapshots, volume, &point.snapshot), it)
            }) {
                folder.obsolete.extend(folder.unfinished.take().map(|it| it.snapshot));
                folder.save()?;
                bail!(
                    "the snapshot has lost a block of volume {volume} (run this again for a new one)"
                );
            }
            read_bytes += copied.with_context(|| {
                format!("cannot copy volume {volume} (run this again to go on)")
            })?;
        }
        bar.set_position(end);
    }
    let point = folder.unfinished.take().expect("it is still there");
    let copied_whole =
        point.volumes.iter().filter(|it| !it.1.is_increment).map(|it| it.0.clone()).collect();
    let updated = Updated {
        point: point.number,
        created: point.created.clone(),
        resumed,
        read_bytes,
        copied_whole,
    };
    folder.obsolete.extend(folder.points.last().map(|it| it.snapshot.clone()));
    folder.points.push(point.clone());
    if let Some(volume) = point.volumes.keys().find(|volume| !folder.is_sound(volume)) {
        bail!("a file of volume {volume} is missing or damaged (run this again to copy it anew)");
    }
    folder.save()?;
    folder.obsolete = delete_obsolete(client, &folder)
        .context("the point is complete, but the last one's snapshot is left")?;
    folder.save().map(|()| updated)
}

/// The name of a volume's export in one of the group's `snapshots`. Over TCP that needs the id.
fn export(snapshots: &[SnapshotView], volume: &Name, snapshot: &Name) -> String {
    match snapshots.iter().find(|it| it.name == *snapshot).and_then(|it| it.id.as_ref()) {
        Some(id) => format!("{volume}@{snapshot}~{id}"),
        None => format!("{volume}@{snapshot}"),
    }
}

/// Whether the snapshot fails again where the volume can be read. An outage would fail both.
fn is_lost_in(
    gateway: &Gateway,
    volume: &Name,
    in_snapshot: &str,
    Unread(ranges): &Unread,
) -> bool {
    let read = |export: &str| gateway.open(export).map(|mut it| it.read(ranges).is_ok()).ok();
    let has_volume = || read(volume.as_str()) == Some(true);
    has_volume() && read(in_snapshot) == Some(false) && has_volume()
}

/// Whether the volume that has this name now was created after the snapshot.
fn is_newer(gateway: &Gateway, in_snapshot: &str) -> bool {
    let opened = gateway.open(in_snapshot);
    opened.is_err_and(|error| error.root_cause().to_string().contains(NOT_IN_SNAPSHOT))
}

/// Forgets each image of the unfinished point that could not be restored, so that it is copied again.
fn drop_unsound(folder: &mut Folder) -> Result<()> {
    let mut point = folder.unfinished.clone().expect("it is being resumed");
    for (volume, image) in point.volumes.clone() {
        let path = folder.file(&point, &volume);
        let verify = || match image.is_finished {
            true => folder.verify(&point, &volume),
            false if image.extent.end == 0 => Ok(()),
            false => verify_data(&path, Writer::open(&path, image.extent)?.sync()?),
        };
        if image.is_increment && !folder.is_sound(&volume) || verify().is_err() {
            point.volumes.insert(volume, Image::empty(image.access, image.extent.size_bytes));
        }
    }
    create_private_folder(&folder.path.join(point.number.to_string()))?;
    folder.unfinished = Some(point);
    folder.save()
}

fn begin(
    client: &Client,
    gateway: &Gateway,
    folder: &mut Folder,
    volumes: &[VolumeView],
) -> Result<()> {
    let image = |it: &VolumeView| (it.name.clone(), Image::empty(it.access, it.size_bytes));
    let point = Point {
        number: folder.newest_number() + 1,
        created: humantime::format_rfc3339_millis(SystemTime::now()).to_string(),
        snapshot: CreateSnapshot::name_for_backup(rand::random()),
        volumes: volumes.iter().map(image).collect(),
        ids: volumes.iter().map(|it| (it.name.clone(), it.id.clone())).collect(),
    };
    let (images, snapshot) = (folder.path.join(point.number.to_string()), point.snapshot.clone());
    folder.obsolete.extend(folder.unfinished.replace(point).map(|it| it.snapshot));
    folder.save()?;
    // They stay listed until the point is complete, since a run that died may still be getting its own.
    delete_obsolete(client, folder)?;
    if images.exists() {
        fs::remove_dir_all(&images)?;
    }
    create_private_folder(&images).and_then(|()| sync_folder(&folder.path))?;
    client.create_snapshot(
        &folder.group,
        &CreateSnapshot { name: snapshot.clone(), locked_until: None },
    )?;
    let point = folder.unfinished.as_mut().expect("it has just been begun");
    let snapshots = client.snapshots(Some(&folder.group))?;
    // A volume may have been created since they were listed.
    for volume in served_volumes(client, &folder.group)? {
        if !point.volumes.contains_key(&volume.name)
            && !is_newer(gateway, &export(&snapshots, &volume.name, &snapshot))
        {
            point.volumes.extend([image(&volume)]);
            point.ids.insert(volume.name, volume.id);
        }
    }
    Ok(())
}

/// Returns those that are left for later, because they are locked, cloned or still being taken.
fn delete_obsolete(client: &Client, folder: &Folder) -> Result<Vec<Name>> {
    let mut held = Vec::new();
    for snapshot in client.snapshots(Some(&folder.group))? {
        if folder.obsolete.contains(&snapshot.name) {
            let is_held = snapshot.locked_until.is_some() || !snapshot.clones.is_empty();
            match is_held || snapshot.state == SnapshotState::Creating {
                true => held.push(snapshot.name),
                false => client.delete_snapshot(&folder.group, &snapshot.name)?,
            }
        }
    }
    Ok(held)
}

/// Returns how many bytes it has read.
fn copy(
    client: &Client,
    (gateway, snapshots): (&Gateway, &[SnapshotView]),
    folder: &mut Folder,
    point: &Point,
    volume: &Name,
    cipher: Cipher,
    bar: &ProgressBar,
) -> Result<u64> {
    let source = gateway.open(&export(snapshots, volume, &point.snapshot))?;
    let (base, mut changes) = changes((gateway, snapshots), folder, point, volume).unzip();
    ensure!(point.has(&client.volume(volume)?), "another volume has taken its name");
    let (path, mut image) =
        (folder.path.join(image_name(point.number, volume)), point.volumes[volume]);
    if (image.is_increment, image.extent.size_bytes) != (changes.is_some(), source.size) {
        (image.is_increment, image.extent) = (changes.is_some(), Extent::empty(source.size));
    }
    let is_encrypted = folder.is_encrypted();
    let mut save = |extent, is_finished| {
        let point = folder.unfinished.as_mut().expect("it is being copied");
        point.volumes.insert(volume.clone(), Image { extent, is_finished, ..image });
        sync_folder(path.parent().expect("it is in its point's folder"))?;
        folder.save()
    };
    if image.extent.end < point.volumes[volume].extent.end {
        save(image.extent, false)?;
    }
    let (began, size, mut at) = (bar.position(), source.size, image.extent.end);
    let mut saved = image.extent.file_bytes;
    let on_progress = |writer: &mut Writer| {
        bar.set_position(began + writer.extent.end);
        if writer.extent.file_bytes - saved >= SAVE_BYTES {
            saved = writer.extent.file_bytes;
            save(writer.sync()?, false)?;
        }
        Ok(())
    };
    damage::forget(&path)?;
    let mut copier =
        Copier::new(source, base, Writer::open(&path, image.extent)?, cipher, on_progress);
    while at < size {
        for (run, has_changed) in
            changes.as_mut().map_or(Ok(vec![(at..size, true)]), |it| it.map(at..size))?
        {
            at = run.end;
            if has_changed {
                copier.copy(run)?;
            }
        }
    }
    let (writer, read_bytes) = copier.finish()?;
    save(writer.finish(image.backing(point.number, volume).as_deref(), is_encrypted)?, true)
        .map(|()| read_bytes)
}

/// The volume at the last point, and what has changed since. The folder and that point's snapshot must
/// both still have the volume, under the same name.
fn changes(
    (gateway, snapshots): (&Gateway, &[SnapshotView]),
    folder: &Folder,
    point: &Point,
    volume: &Name,
) -> Option<(Export, Export)> {
    let Point { number, snapshot, ids, .. } = folder.points.last()?;
    let has_base = ids.get(volume) == point.ids.get(volume)
        && folder.chain(*number, volume).len() < CHAIN_MAX
        && folder.is_sound(volume);
    let base = has_base.then(|| gateway.open(&export(snapshots, volume, snapshot)).ok())??;
    let changes =
        gateway.open_changes(&export(snapshots, volume, &point.snapshot), snapshot.as_str());
    Some((base, changes.ok()?))
}

/// A clone that a promotion has given up has no data to copy.
fn served_volumes(client: &Client, group: &Name) -> Result<Vec<VolumeView>> {
    Ok(client.volumes(Some(group))?.into_iter().filter(|it| !it.given_up && !it.draft).collect())
}
