//! Adds a point to a backup, or goes on with the one that was interrupted.

use std::fs::{self, File, TryLockError};
use std::ops::Range;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use serde::Serialize;
use twinsite_api::Name;
use twinsite_api::admin::{Client, CreateSnapshot, SnapshotState, VolumeView};
use twinsite_api::words::NOT_IN_SNAPSHOT;
use twinsite_extents::{create_private_folder, sync_folder};
use twinsite_nbd_client::{Export, Gateway};

use super::folder::{Folder, Image, Point, image_name};
use super::qcow2::{Extent, Writer};
use super::{REQUEST_BYTES, REQUESTS};

/// A crash costs at most about this much copying.
const SAVE_BYTES: u64 = 64 << 20;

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
    bar: ProgressBar,
) -> Result<Updated> {
    let (snapshots, volumes) = (client.snapshots(Some(&group))?, client.volumes(Some(&group))?);
    gateway.reach()?;
    let (mut folder, _lock) = lock(path, &group)?;
    let can_go_on = |point: &Point| {
        snapshots.iter().any(|it| it.name == point.snapshot && it.state == SnapshotState::Ready)
            && volumes.iter().filter(|it| point.has(it)).count() == point.volumes.len()
            && point.volumes.values().any(|image| image.extent.end > 0)
            && !point
                .volumes
                .iter()
                .any(|(name, image)| !image.is_finished && is_newer(gateway, name, &point.snapshot))
    };
    let resumed = folder.unfinished.as_ref().is_some_and(can_go_on);
    if !resumed {
        begin(client, gateway, &mut folder, &volumes)?;
    }
    let point = folder.unfinished.clone().expect("it has been begun");
    bar.set_length(point.volumes.values().map(|image| image.extent.size_bytes).sum());
    let mut read_bytes = 0;
    for (volume, image) in &point.volumes {
        let end = bar.position() + image.extent.size_bytes;
        if !image.is_finished {
            bar.set_message(format!("Copying {volume}"));
            read_bytes +=
                copy(client, gateway, &mut folder, &point, volume, &bar).with_context(|| {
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
    folder.points.push(point);
    folder.save()?;
    delete_obsolete(client, &mut folder)
        .context("the point is complete, but the last one's snapshot is left")?;
    folder.save().map(|()| updated)
}

/// Whether the volume that has this name now was created after the snapshot.
fn is_newer(gateway: &Gateway, volume: &Name, snapshot: &Name) -> bool {
    let opened = gateway.open(&format!("{volume}@{snapshot}"));
    opened.is_err_and(|error| error.root_cause().to_string().contains(NOT_IN_SNAPSHOT))
}

pub(super) fn lock(path: &Path, group: &Name) -> Result<(Folder, File)> {
    let name = path.display();
    let lock = create_private_folder(path).and_then(|()| File::open(path));
    let lock = lock.with_context(|| format!("cannot use {name} as a folder"))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another command is updating {name}"),
        locked => locked.with_context(|| format!("cannot lock {name}"))?,
    }
    let found = Folder::find(path)?;
    ensure!(
        found.is_some() || !Folder::has_files(path)?,
        "{name} holds no backup, and is not empty"
    );
    let folder = found.unwrap_or_else(|| Folder::new(path, group.clone()));
    ensure!(folder.group == *group, "{name} is a backup of group {}", folder.group);
    Ok((folder, lock))
}

fn begin(
    client: &Client,
    gateway: &Gateway,
    folder: &mut Folder,
    volumes: &[VolumeView],
) -> Result<()> {
    let image = |volume: &VolumeView| {
        let (access, extent) = (volume.access, Extent::empty(volume.size_bytes));
        (
            volume.name.clone(),
            Image { access, is_increment: false, is_finished: false, is_merged: false, extent },
        )
    };
    let point = Point {
        number: folder.newest_number() + 1,
        created: humantime::format_rfc3339_millis(SystemTime::now()).to_string(),
        snapshot: format!("backup-{:016x}", rand::random::<u64>()).parse()?,
        volumes: volumes.iter().map(image).collect(),
        ids: volumes.iter().map(|it| (it.name.clone(), it.id.clone())).collect(),
    };
    let (images, snapshot) = (folder.path.join(point.number.to_string()), point.snapshot.clone());
    folder.obsolete.extend(folder.unfinished.replace(point).map(|it| it.snapshot));
    folder.save()?;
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
    // A volume may have been created since they were listed.
    for volume in client.volumes(Some(&folder.group))? {
        if !point.volumes.contains_key(&volume.name) && !is_newer(gateway, &volume.name, &snapshot)
        {
            point.volumes.extend([image(&volume)]);
            point.ids.insert(volume.name, volume.id);
        }
    }
    Ok(())
}

/// One that somebody has locked or cloned is left for a later run.
fn delete_obsolete(client: &Client, folder: &mut Folder) -> Result<()> {
    let mut held = Vec::new();
    for snapshot in client.snapshots(Some(&folder.group))? {
        if folder.obsolete.contains(&snapshot.name) {
            match snapshot.locked_until.is_some() || !snapshot.clones.is_empty() {
                true => held.push(snapshot.name),
                false => client.delete_snapshot(&folder.group, &snapshot.name)?,
            }
        }
    }
    folder.obsolete = held;
    Ok(())
}

/// Returns how many bytes it has read.
fn copy(
    client: &Client,
    gateway: &Gateway,
    folder: &mut Folder,
    point: &Point,
    volume: &Name,
    bar: &ProgressBar,
) -> Result<u64> {
    let export = format!("{volume}@{}", point.snapshot);
    let (source, mut changes) = (gateway.open(&export)?, changes(gateway, folder, point, volume));
    ensure!(point.has(&client.volume(volume)?), "another volume has taken its name");
    let (path, mut image) =
        (folder.path.join(image_name(point.number, volume)), point.volumes[volume]);
    if (image.is_increment, image.extent.size_bytes) != (changes.is_some(), source.size)
        || !is_there(&path, image.extent)
    {
        (image.is_increment, image.extent) = (changes.is_some(), Extent::empty(source.size));
    }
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
    let on_progress = |writer: &Writer| {
        bar.set_position(began + writer.extent.end);
        if writer.extent.file_bytes - saved >= SAVE_BYTES {
            saved = writer.extent.file_bytes;
            save(writer.sync()?, false)?;
        }
        Ok(())
    };
    let (writer, is_increment) = (Writer::open(&path, image.extent)?, image.is_increment);
    let mut copier = Copier {
        source,
        writer,
        is_increment,
        queue: Vec::new(),
        queued_to: at,
        read_bytes: 0,
        on_progress,
    };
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
    copier.flush()?;
    let Copier { writer, read_bytes, .. } = copier;
    let backing = is_increment.then(|| format!("../{}", image_name(point.number - 1, volume)));
    save(writer.finish(backing.as_deref())?, true).map(|()| read_bytes)
}

fn is_there(path: &Path, extent: Extent) -> bool {
    path.metadata().is_ok_and(|it| it.len() >= extent.file_bytes)
}

/// What has changed since the last point, if the folder and that point's snapshot both still have the
/// volume, and it had the same name then.
fn changes(gateway: &Gateway, folder: &Folder, point: &Point, volume: &Name) -> Option<Export> {
    let export = format!("{volume}@{}", point.snapshot);
    let Point { number, snapshot, ids, .. } = folder.points.last()?;
    let has_base = ids.get(volume) == point.ids.get(volume)
        && folder.chain(*number, volume).iter().all(|(path, extent)| is_there(path, *extent))
        && gateway.open(&format!("{volume}@{snapshot}")).is_ok();
    has_base.then(|| gateway.open_changes(&export, snapshot.as_str()).ok())?
}

struct Copier<F> {
    source: Export,
    writer: Writer,
    is_increment: bool,
    /// Reads that have not been sent. Each is of whole clusters, but for the volume's last.
    queue: Vec<Range<u64>>,
    queued_to: u64,
    read_bytes: u64,
    on_progress: F,
}

impl<F: FnMut(&Writer) -> Result<()>> Copier<F> {
    /// Only in a long run is it worth asking where the holes are.
    fn copy(&mut self, mut run: Range<u64>) -> Result<()> {
        let cluster = self.writer.extent.cluster();
        while run.end - run.start > REQUEST_BYTES {
            for (part, is_zeros) in self.source.map(run.clone())? {
                let zeros = part.start.next_multiple_of(cluster)..part.end / cluster * cluster;
                if is_zeros && !zeros.is_empty() {
                    self.read(part.start..zeros.start)?;
                    self.zero(zeros)?;
                }
                run.start = part.end;
                self.read(part)?;
            }
        }
        self.read(run)
    }

    fn zero(&mut self, bytes: Range<u64>) -> Result<()> {
        self.queued_to = bytes.end;
        if self.is_increment {
            self.flush()?;
            bytes
                .step_by(self.writer.extent.cluster() as usize)
                .try_for_each(|it| self.writer.add(it, None))?;
        }
        Ok(())
    }

    /// Leaves out the clusters that have been dealt with.
    fn read(&mut self, bytes: Range<u64>) -> Result<()> {
        let cluster = self.writer.extent.cluster();
        self.queued_to = self.queued_to.max(bytes.start / cluster * cluster);
        while self.queued_to < bytes.end {
            let start = self.queued_to;
            self.queued_to = bytes.end.min(start + REQUEST_BYTES).next_multiple_of(cluster);
            self.queue.push(start..self.queued_to.min(self.source.size));
            if self.queue.len() == REQUESTS {
                self.flush()?;
            }
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        let (queue, cluster) =
            (std::mem::take(&mut self.queue), self.writer.extent.cluster() as usize);
        for (mut data, bytes) in self.source.read(&queue)?.into_iter().zip(queue) {
            self.read_bytes += data.len() as u64;
            data.resize(data.len().next_multiple_of(cluster), 0);
            for (offset, data) in bytes.step_by(cluster).zip(data.chunks(cluster)) {
                let data = data.iter().any(|byte| *byte != 0).then_some(data);
                if data.is_some() || self.is_increment {
                    self.writer.add(offset, data)?;
                }
            }
        }
        (self.on_progress)(&self.writer)
    }
}
