//! Measures the node's free disk space, and derives how much resync may stage and whether hosts may
//! write.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::Thread;
use std::time::{Duration, Instant};

use twinsite_api::sync::DiskUse;
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::Lane;
use twinsite_settings::{DiskFaults, FaultFile, LANES_MAX, NodeSettings};
use twinsite_storage::{Store, lane_folder};

use super::disk_probe::DiskProbe;

/// The free space is measured this often, and also whenever a lane has written one part in
/// `JOURNAL_PARTS` of the node's journal.
/// What is written between two measurements comes out of the reserve.
const PERIOD: Duration = Duration::from_millis(100);
const JOURNAL_PARTS: u64 = 32;

/// The period of a node that writes nothing, and has room.
const IDLE_PERIOD: Duration = Duration::from_secs(1);

/// With so many bytes free, that is also the period of a node that writes. Nothing takes as much in that time.
const AMPLE: u64 = 16 << 30;

/// Staging leaves one part in this many of the file system to the groups that are in service.
const IN_SERVICE_PARTS: u64 = 50;

/// The bytes that must stay free even for writes from the other site. Deleting a volume or
/// restarting needs a checkpoint, which must first write everything in the journal, two copies of
/// its index pages, and a new copy of the store's map.
fn reserve(capacity: u64, journal: u64) -> u64 {
    (3 * journal + capacity / 1000).min(capacity / 4)
}

/// The bytes that must stay free for writes from this site's hosts. This exceeds [`reserve`] by up
/// to the journal's size, so that replicas which fill together refuse new writes before either is
/// full and has to leave its groups.
fn reserve_for_own_hosts(capacity: u64, journal: u64) -> u64 {
    reserve(capacity, journal) + journal.min(capacity / 8)
}

/// The thread that measures the free space.
pub(super) struct SpaceWatcher {
    thread: Thread,
    limit: u64,
    join: mpsc::Sender<Listener>,
    space: Space,
}

impl SpaceWatcher {
    pub(super) fn space(&self) -> Space {
        self.space.clone()
    }

    /// `tell_store` tells the lane's store its share of the node's free space beyond the reserves.
    pub(super) fn add_lane(
        &self,
        report: impl Fn(NodeInput) + Send + 'static,
        tell_store: impl Fn(u64) + Send + 'static,
    ) -> SpaceUse {
        let listener = Listener::new(report, tell_store);
        self.join.send(listener).expect("the thread never ends");
        self.thread.unpark();
        SpaceUse {
            watcher: self.thread.clone(),
            bytes: 0,
            limit: self.limit,
            has_written: false,
            faults: self.space.faults.clone(),
            last_faults: DiskFaults::default(),
        }
    }
}

/// How a lane tells the thread that measures the free space what it takes.
pub(super) struct SpaceUse {
    watcher: Thread,
    bytes: u64,
    limit: u64,
    has_written: bool,
    faults: FaultFile<DiskFaults>,
    last_faults: DiskFaults,
}

impl SpaceUse {
    /// Ends the node's idleness if the lane has written since the last tick, or a test has changed the faults.
    pub(super) fn tick(&mut self) {
        self.has_written = self.has_written && !twinsite_busy_poll::note_work();
        if std::mem::replace(&mut self.last_faults, self.faults.get()) != self.last_faults {
            self.watcher.unpark();
        }
    }

    /// Wakes the thread when much has been written.
    pub(super) fn add(&mut self, bytes: u64) {
        self.has_written = true;
        self.bytes += bytes;
        if self.bytes >= self.limit {
            self.bytes = 0;
            self.watcher.unpark();
        }
    }
}

/// Measures the file system that holds the node's folder. Clones share the last measurement.
#[derive(Clone)]
pub(super) struct Space {
    dir: PathBuf,
    journal_bytes: u64,
    faults: FaultFile<DiskFaults>,
    /// With the time at which that measurement began.
    last_seen: Arc<Mutex<Option<(Instant, DiskUse)>>>,
    probe: DiskProbe,
    file_system: Option<u64>,
}

/// Names the file system of `dir` among those of all machines, until this one restarts.
fn file_system_of(dir: &Path) -> io::Result<u64> {
    let boot = std::fs::read("/proc/sys/kernel/random/boot_id")?;
    Ok(BuildHasherDefault::<DefaultHasher>::new().hash_one((boot, dir.metadata()?.dev())))
}

impl Space {
    pub(super) fn new(settings: &NodeSettings) -> Space {
        Space {
            dir: settings.dir.clone(),
            journal_bytes: super::engines::journal_bytes(settings),
            faults: FaultFile::new(settings.disk_faults_file.clone()),
            last_seen: Arc::default(),
            probe: DiskProbe::default(),
            file_system: file_system_of(&settings.dir).ok(),
        }
    }

    /// Starts a thread that measures the free space periodically and reports changes to each lane.
    /// It needs a thread because `statvfs` may block on a hung disk.
    pub(super) fn watch(self) -> io::Result<SpaceWatcher> {
        let (space, for_probe) = (self.clone(), self.faults.clone());
        self.probe.start(&self.dir, move || for_probe.get())?;
        let (limit, (join, joined)) = (self.journal_bytes / JOURNAL_PARTS, mpsc::channel());
        let mut told = Told::default();
        let watch = move || {
            loop {
                joined.try_iter().for_each(|lane| told.add(lane));
                match self.refresh() {
                    Ok((disk, full)) => told.update(disk, full),
                    Err(error) => tracing::warn!(%error, "cannot tell how much space is free"),
                }
                let has_room = told.lanes.iter().all(|lane| lane.room > Some(0));
                let is_ample = told.lanes.iter().all(|lane| lane.room > Some(AMPLE));
                twinsite_busy_poll::await_chore(
                    if is_ample { IDLE_PERIOD } else { PERIOD },
                    if has_room { IDLE_PERIOD } else { PERIOD },
                );
            }
        };
        let watcher = std::thread::Builder::new().name("space".into()).spawn(watch)?;
        Ok(SpaceWatcher { thread: watcher.thread().clone(), limit, join, space })
    }

    /// Measures, after which [`last_seen`](Space::last_seen) is no older than this call.
    pub(super) fn refresh(&self) -> io::Result<(DiskUse, bool)> {
        let began = Instant::now();
        let (disk, full) = self.measure()?;
        let mut last_seen = self.last_seen.lock().expect("nothing panics while it is held");
        *last_seen = last_seen.filter(|(at, _)| *at > began).or(Some((began, disk)));
        Ok((disk, full))
    }

    /// The latest measurement. This never waits for the disk.
    pub(super) fn last_seen(&self) -> Option<DiskUse> {
        let disk = *self.last_seen.lock().expect("nothing panics while it is held");
        disk.map(|(_, disk)| DiskUse { is_slow: self.probe.is_slow(), ..disk })
    }

    /// Fails as a write would if `bytes` more would not leave the reserves free, or if a test has asked
    /// for a full disk. It measures afresh, so it may wait for the disk.
    pub(super) fn check_room_for(&self, bytes: u64) -> io::Result<()> {
        let full = self.faults.get().full || self.measure()?.0.free_bytes < bytes;
        if full { Err(rustix::io::Errno::NOSPC.into()) } else { Ok(()) }
    }

    /// Returns the disk's usage, and whether it is full, which means that less than the reserve is
    /// left.
    fn measure(&self) -> io::Result<(DiskUse, bool)> {
        let (stats, faults) = (rustix::fs::statvfs(&self.dir)?, self.faults.get());
        let (capacity_bytes, mut available) = match faults.capacity_bytes {
            Some(capacity) => (capacity, capacity.saturating_sub(self.used_bytes()?)),
            None => (stats.f_blocks * stats.f_frsize, stats.f_bavail * stats.f_frsize),
        };
        let reserve = reserve(capacity_bytes, self.journal_bytes);
        if faults.nearly_full {
            available = available.min(reserve);
        }
        let for_hosts =
            available.checked_sub(reserve_for_own_hosts(capacity_bytes, self.journal_bytes));
        let room = for_hosts.unwrap_or(0).saturating_sub(capacity_bytes / IN_SERVICE_PARTS);
        let free_bytes = room.min(faults.free_bytes.unwrap_or(u64::MAX));
        let disk = DiskUse {
            master_key: None,
            capacity_bytes,
            free_bytes,
            refuses_writes: for_hosts.is_none(),
            is_slow: false,
            file_system: self.file_system.filter(|_| faults.capacity_bytes.is_none()),
        };
        Ok((disk, available < reserve))
    }

    /// The space that the files directly in the lanes' folders take.
    fn used_bytes(&self) -> io::Result<u64> {
        let list = |lane| std::fs::read_dir(lane_folder(&self.dir, Lane(lane)));
        let entries = list(0)?.chain((1..LANES_MAX).map_while(|lane| list(lane).ok()).flatten());
        let files = entries.filter_map(|file| file.ok()?.metadata().ok());
        Ok(files.map(|file| file.blocks() * 512).sum())
    }
}

/// What the lanes were last told.
#[derive(Default)]
struct Told {
    lanes: Vec<Listener>,
    nearly_full: bool,
    full: bool,
}

struct Listener {
    report: Box<dyn Fn(NodeInput) + Send>,
    room: Option<u64>,
    tell_store: Box<dyn Fn(u64) + Send>,
    share: Option<u64>,
}

impl Listener {
    fn new(
        report: impl Fn(NodeInput) + Send + 'static,
        tell_store: impl Fn(u64) + Send + 'static,
    ) -> Listener {
        let (report, tell_store) = (Box::new(report), Box::new(tell_store));
        Listener { report, room: None, tell_store, share: None }
    }
}

impl Told {
    fn add(&mut self, lane: Listener) {
        (lane.report)(NodeInput::NearlyFull(self.nearly_full));
        (lane.report)(NodeInput::Full(self.full));
        self.lanes.push(lane);
    }

    fn update(&mut self, disk: DiskUse, full: bool) {
        let (free, nearly_full) = (disk.free_bytes, disk.refuses_writes);
        let share = free.div_ceil(self.lanes.len().max(1) as u64).min(Store::AMPLE_FREE_BYTES);
        for lane in &mut self.lanes {
            if lane.share.replace(share) != Some(share) {
                (lane.tell_store)(share);
            }
            if lane.room.replace(free) != Some(free) {
                (lane.report)(NodeInput::FreeSpace(free));
            }
        }
        if std::mem::replace(&mut self.nearly_full, nearly_full) != nearly_full {
            match nearly_full {
                true => tracing::warn!("the disk is nearly full: writes get ENOSPC"),
                false => tracing::info!("the disk has room for writes again"),
            }
            self.lanes.iter().for_each(|lane| (lane.report)(NodeInput::NearlyFull(nearly_full)));
        }
        if std::mem::replace(&mut self.full, full) != full {
            match full {
                true => tracing::warn!("the disk is full: the node leaves its groups"),
                false => tracing::info!("the disk is no longer full"),
            }
            self.lanes.iter().for_each(|lane| (lane.report)(NodeInput::Full(full)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_is_measured_when_it_is_asked_for() {
        let folder = tempfile::tempdir().unwrap();
        let faults_file = folder.path().join("faults.json");
        let faults = DiskFaults { capacity_bytes: Some(16 << 20), ..DiskFaults::default() };
        std::fs::write(&faults_file, serde_json::to_vec(&faults).unwrap()).unwrap();
        let (dir, faults) = (folder.path().to_owned(), FaultFile::new(Some(faults_file)));
        let space = Space {
            dir,
            journal_bytes: 1 << 20,
            faults,
            last_seen: Arc::default(),
            probe: DiskProbe::default(),
            file_system: None,
        };
        assert!(space.check_room_for(8 << 20).is_ok());
        assert!(space.check_room_for(14 << 20).is_err());
    }
}
