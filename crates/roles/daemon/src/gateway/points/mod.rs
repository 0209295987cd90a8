//! Keeps on disk how far the gateway has had writes acknowledged, before it answers their hosts.
//!
//! A lane's `saves` give the points to an `appender`, which writes them to a `ring` on a `device`. They are
//! folded from there into the `table`, which a save waits for if there is no ring.
//!
//! One thread writes the table, after which its points outlive a crash of the process. Another syncs it,
//! after which they outlive a loss of power. A save waits for the append or the sync. If that is slow it waits
//! only for a write, of the table or of the `spare` that a third thread keeps elsewhere. If both are slow too
//! it waits for nothing: see [`Patience`]. The threads go on, and catch up when they can.

mod appender;
mod device;
mod patience;
mod ring;
mod saves;
mod spare;
mod table;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use twinsite_protocol::gateway::{Acknowledged, PointChanges};
use twinsite_protocol::types::config::LogPoint;
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::util::tables::Map;

pub(super) use self::appender::Appender;
pub(super) use self::device::create as create_ring;
use self::patience::Patience;
pub(super) use self::saves::{Ended, Saves};
use self::spare::Spare;
pub(super) use self::spare::own_spare;
use self::table::{ShardId, Table};
use crate::checksummed;

const FILE: &str = "acknowledged-1";

const RETRY_PAUSE: Duration = Duration::from_secs(1);

const UNSYNCED: &str = "this gateway's disk is slow or failing, so it has acknowledged writes \
                        that it would forget in a loss of power";
const UNWRITTEN: &str = "this gateway's disk is slow or failing, so it has acknowledged writes \
                         that it would forget in a crash";

/// What the threads do to the file. A test puts a disk with faults in its place.
trait Disk: Send + Sync + 'static {
    /// Opens the file anew if it has been deleted or `is_in_doubt`, and returns whether it has done so.
    fn reopen(&self, is_in_doubt: bool) -> io::Result<bool>;
    fn write(&self, offset: u64, page: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

/// The last change of each shard.
type Changes = Map<ShardId, Option<(LogPoint, NodeId)>>;

/// No thread holds its lock while it uses the disk.
#[derive(Default)]
struct State {
    /// What the table has yet to be given. That takes longer than a lane may wait, so the writer does it.
    changes: Changes,
    /// The number of the last save, and of the last that has been written since any error.
    asked: u64,
    written: Option<u64>,
    errors: u64,
    /// What the spare has yet to be given.
    for_spare: Changes,
    /// The number of the last save that has been synced, and of the last for which that took too long.
    synced: u64,
    late: u64,
}

struct Shared<D> {
    disk: D,
    /// Only the writer uses it.
    table: Mutex<Table>,
    state: Arc<Mutex<State>>,
    /// Each wakes a thread, and holds one signal at most.
    wake_writer: SyncSender<()>,
    wake_syncer: SyncSender<()>,
    wake_spare: SyncSender<()>,
}

/// The rings that earlier runs have left.
pub(super) struct OldRings(Vec<PathBuf>);

/// A handle on the table. Each has its own patience.
#[derive(Clone)]
pub(super) struct PointsFile {
    state: Arc<Mutex<State>>,
    wake_writer: SyncSender<()>,
    wake_spare: SyncSender<()>,
    written: Patience,
    synced: Patience,
}

impl PointsFile {
    /// Returns what earlier runs have left too. A file that is missing or unreadable has no points.
    pub(super) fn open(
        dir: &Path,
        socket: Option<&Path>,
    ) -> io::Result<(PointsFile, Acknowledged, OldRings)> {
        let path = dir.join(FILE);
        let (mut table, mut points) = Table::decode(read(&path)).map_err(|it| it.at(&path))?;
        if table.damaged_slots > 0 {
            let slots = table.damaged_slots;
            tracing::warn!(slots, "ignored the damaged slots of {}", path.display());
        }
        let files = checksummed::with_retries(|| dir.read_dir()?.collect::<io::Result<Vec<_>>>())?;
        let rings =
            files.iter().filter(|it| it.file_name().to_string_lossy().starts_with(device::PREFIX));
        let rings = Vec::from_iter(rings.map(fs::DirEntry::path));
        let (spare, spared) = socket.map(Spare::open).transpose()?.unzip();
        let spared = spared.filter(|it| !it.is_empty());
        let needs_save = spared.is_some();
        let replays = rings.iter().map(|path| ring::replay(&read(path)).map_err(|it| it.at(path)));
        for changes in replays.chain(spared.map(Ok)) {
            let mut changes = changes?;
            // The table is the newer if the ring was given up, or if the disk had just caught up.
            changes.retain(|(id, point)| points.get(id) < point.as_ref());
            points.extend(changes.iter().filter_map(|&(id, point)| Some((id, point?))));
            table.apply(changes);
        }
        let disk = RealDisk { dir: dir.into(), file: Mutex::default() };
        let file = PointsFile::start(table, disk, spare)?;
        if needs_save {
            file.begin_save(Vec::new());
        }
        Ok((file, points, OldRings(rings)))
    }

    /// The threads run until the process ends.
    fn start(table: Table, disk: impl Disk, spare: Option<Spare>) -> io::Result<PointsFile> {
        let state = Arc::new(Mutex::new(State::default()));
        let ((wake_writer, to_write), (wake_syncer, to_sync)) = (sync_channel(1), sync_channel(1));
        let (written, synced) = (watch::Sender::new(0), watch::Sender::new(0));
        let (wake_spare, to_spare) = sync_channel(1);
        let file = PointsFile {
            state: state.clone(),
            wake_writer: wake_writer.clone(),
            wake_spare: wake_spare.clone(),
            written: Patience::new(written.subscribe(), UNWRITTEN),
            synced: Patience::new(synced.subscribe(), UNSYNCED),
        };
        let writer = Arc::new(Shared {
            disk,
            table: table.into(),
            state,
            wake_writer,
            wake_syncer,
            wake_spare,
        });
        let syncer = writer.clone();
        let named = |name: &str| thread::Builder::new().name(name.into());
        if let Some(spare) = spare {
            let (state, written) = (file.state.clone(), written.clone());
            named("points-spare").spawn(move || spare.run(&state, to_spare, written))?;
        }
        named("points-write").spawn(move || writer.repeat(to_write, written, Shared::write))?;
        named("points-sync").spawn(move || syncer.repeat(to_sync, synced, Shared::sync))?;
        Ok(file)
    }

    /// Waits until `save` and all earlier ones are durable, and returns whether the disk was in time.
    async fn wait_for(&mut self, save: u64, began: Instant) -> bool {
        let is_synced = self.synced.wait_for(save, began).await;
        if !is_synced {
            self.note_late(save);
            self.written.wait_for(save, Instant::now()).await;
        }
        is_synced
    }

    fn note_late(&self, save: u64) {
        let mut state = lock(&self.state);
        state.late = save.max(state.late);
        let _ = self.wake_spare.try_send(());
    }

    /// Deletes the rings once the table has their points.
    pub(super) async fn absorb(mut self, OldRings(paths): OldRings) {
        if !paths.is_empty() {
            self.synced.until_done(self.begin_save(Vec::new())).await;
            let _ = spawn_blocking(|| paths.into_iter().try_for_each(fs::remove_file)).await;
        }
    }

    fn begin_save(&self, changes: PointChanges) -> u64 {
        let mut state = lock(&self.state);
        state.for_spare.extend(changes.iter().copied());
        state.changes.extend(changes);
        state.asked += 1;
        let _ = self.wake_writer.try_send(());
        state.asked
    }
}

impl<D: Disk> Shared<D> {
    /// Takes a `step` whenever it is woken, and publishes the number of the last save that it covers.
    fn repeat(
        &self,
        woken: Receiver<()>,
        done: watch::Sender<u64>,
        step: fn(&Self) -> io::Result<Option<u64>>,
    ) {
        twinsite_busy_poll::wake_promptly();
        let mut is_failing = false;
        while woken.recv().is_ok() {
            match step(self) {
                Ok(None) => {}
                Ok(Some(save)) => {
                    is_failing = false;
                    publish(&done, save);
                }
                Err(error) => {
                    if !std::mem::replace(&mut is_failing, true) {
                        tracing::warn!(%error, "cannot save {FILE}");
                    }
                    // A sync that fails may drop any page, so all are written again before the next.
                    let mut state = lock(&self.state);
                    (state.written, state.errors) = (None, state.errors + 1);
                    drop(state);
                    thread::sleep(RETRY_PAUSE);
                    let _ = self.wake_writer.try_send(());
                }
            }
        }
    }

    fn write(&self) -> io::Result<Option<u64>> {
        let state = lock(&self.state);
        let (is_in_doubt, errors) = (state.written.is_none(), state.errors);
        drop(state);
        let is_reopened = self.disk.reopen(is_in_doubt)?;
        let (mut table, mut state) = (lock(&self.table), lock(&self.state));
        let (save, changes) = (state.asked, std::mem::take(&mut state.changes));
        drop(state);
        if is_reopened {
            table.mark_all_dirty();
        }
        table.apply(changes.into_iter().collect());
        table.take_dirty().iter().try_for_each(|(offset, page)| self.disk.write(*offset, page))?;
        let mut state = lock(&self.state);
        state.written = (state.errors == errors).then_some(save);
        drop(state);
        let _ = self.wake_syncer.try_send(());
        Ok(Some(save))
    }

    fn sync(&self) -> io::Result<Option<u64>> {
        let Some(save) = lock(&self.state).written else { return Ok(None) };
        self.disk.sync()?;
        lock(&self.state).synced = save;
        let _ = self.wake_spare.try_send(());
        Ok(Some(save))
    }
}

/// Several threads may share a number, which must not go back.
fn publish(done: &watch::Sender<u64>, save: u64) {
    done.send_modify(|done| *done = save.max(*done));
}

fn read(path: &Path) -> Vec<u8> {
    checksummed::with_retries(|| fs::read(path)).unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(%error, "ignored {}", path.display());
        }
        Vec::new()
    })
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

struct RealDisk {
    dir: PathBuf,
    file: Mutex<Option<Arc<OpenFile>>>,
}

struct OpenFile {
    file: File,
    /// Whether the folder has been synced since the file was opened, which may have created it.
    is_listed: AtomicBool,
}

impl RealDisk {
    fn current(&self) -> Arc<OpenFile> {
        lock(&self.file).clone().expect("the file has been opened")
    }
}

impl Disk for RealDisk {
    fn reopen(&self, is_in_doubt: bool) -> io::Result<bool> {
        if !is_in_doubt && self.current().file.metadata()?.nlink() > 0 {
            return Ok(false);
        }
        let mut options = File::options();
        let file = options.write(true).create(true).mode(0o600).open(self.dir.join(FILE))?;
        let old = lock(&self.file).replace(Arc::new(OpenFile { file, is_listed: false.into() }));
        drop(old);
        Ok(true)
    }

    fn write(&self, offset: u64, page: &[u8]) -> io::Result<()> {
        self.current().file.write_all_at(page, offset)
    }

    fn sync(&self) -> io::Result<()> {
        let open = self.current();
        open.file.sync_data()?;
        if !open.is_listed.swap(true, Ordering::Relaxed) {
            File::open(&self.dir)?.sync_all()?;
        }
        Ok(())
    }
}
