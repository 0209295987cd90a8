//! The thread that saves checkpoints and, between them, returns free space to the file system, erases
//! purged data from the journal and scrubs their files.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use twinsite_protocol::types::store::Unencoded;

use super::ballast::Ballast;
use super::eraser::Eraser;
use super::journal_writer::JournalJob;
use super::lock;
use super::paced_writer::PacedWriter;
use super::threads::Context;
use crate::checkpoint::Checkpoint;
use crate::disk::DiskError;
use crate::file_scrub::{FileScrub, SavedFiles};
use crate::journal::ReplayPoint;
use crate::store::{FrozenStore, Store};

/// How often the thread checks whether a checkpoint or a hole punch is due.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The same once nothing has changed or been saved for [`IDLE_AFTER`].
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_AFTER: Duration = Duration::from_secs(5);

/// How often it looks whether the open files still have their names.
const GLANCE_INTERVAL: Duration = Duration::from_secs(2);

/// A checkpoint is requested once there has been no change for this long, or if there are changes
/// and the last checkpoint is [`UNSAVED_AGE_MAX`] old.
const QUIET: Duration = Duration::from_secs(2);
const UNSAVED_AGE_MAX: Duration = Duration::from_secs(60);

/// A checkpoint that is not needed for journal space waits this many times as long as the last one
/// took.
const REST_BETWEEN_SAVES: u32 = 4;

/// Punching a hole costs a discard for every extent in it. While writes are arriving, the thread
/// therefore pauses this many times as long as each punch took.
const REST_BESIDE_WRITES: u32 = 9;

/// A checkpoint with little data says little about the next. If that is expected to write too much,
/// the journal is held back for nothing.
const OVERHEAD_MAX: f64 = 0.5;

/// The scrub reads this much of each copy, at most once in [`POLL_INTERVAL`], and rests between its laps.
const SCRUB_BYTES: u64 = 128 << 10;
const REST_BETWEEN_LAPS: Duration = Duration::from_secs(60);

/// A lap that `group verify` waits for reads this much at a time, and does not rest.
const VERIFY_BYTES: u64 = 1 << 20;

pub(super) struct Checkpointer {
    pub(super) store: Arc<Mutex<Store>>,
    pub(super) frozen: Receiver<(FrozenStore, Unencoded)>,
    pub(super) points: Receiver<ReplayPoint>,
    pub(super) journal: Sender<JournalJob>,
    pub(super) ballast: Ballast,
    pub(super) eraser: Eraser,
}

impl Checkpointer {
    pub(super) fn run(mut self, mut context: Context) -> Result<(), DiskError> {
        let (mut saved_at, mut changed_at) = (Instant::now(), Instant::now());
        let (mut unsaved, mut rest, mut took) = (0, POLL_INTERVAL, Duration::ZERO);
        let (mut overhead, mut glanced_at) = (0.0, Instant::now());
        let (mut lap, mut scrub_at) = (FileScrub::default(), Instant::now() + REST_BETWEEN_LAPS);
        while !context.is_stopped() {
            match self.frozen.recv_timeout(rest) {
                Ok((frozen, state)) => {
                    let began = Instant::now();
                    self.save(&mut context, frozen, state, &mut overhead)?;
                    (saved_at, took) = (Instant::now(), began.elapsed());
                    self.ballast.restore();
                }
                Err(RecvTimeoutError::Disconnected) => break,
                Err(RecvTimeoutError::Timeout) => {}
            }
            if context.files.holds_any() {
                context.check_files()?;
            } else if glanced_at.elapsed() >= GLANCE_INTERVAL {
                context.glance_at_files();
                glanced_at = Instant::now();
            }
            if Instant::now() >= scrub_at || context.files.holds_any() || context.files.owes_lap() {
                let pause = self.scrub(&mut context, &mut lap)?;
                scrub_at = Instant::now() + pause;
            }
            let (now, mut store) = (Instant::now(), lock(&self.store));
            if std::mem::replace(&mut unsaved, store.unsaved()) != unsaved {
                // A longer rest must not delay the checkpoint.
                let was_idle = rest == IDLE_POLL_INTERVAL;
                changed_at = if was_idle { now - (rest - POLL_INTERVAL) } else { now };
            }
            let quiet = now - changed_at >= QUIET;
            let overdue = unsaved > 0 && (quiet || now - saved_at >= UNSAVED_AGE_MAX);
            let cleanup = (store.has_cleanup_work() || store.has_unsaved_drop())
                && (quiet || now - saved_at >= QUIET);
            let has_rested = now - saved_at >= took * REST_BETWEEN_SAVES;
            if (overdue || cleanup) && has_rested || store.is_freeing_urgently() {
                self.journal.send(JournalJob::WantCheckpoint).ok();
            }
            let hole = store.take_hole();
            let flushed = quiet.then(|| store.take_flushed());
            drop((store, flushed));
            let worked = match hole {
                Some(hole) => Some(hole.punch(&mut context.disk)?),
                None => self.eraser.step(&mut context.disk)?,
            };
            rest = match worked {
                None if now - changed_at.max(saved_at) >= IDLE_AFTER => {
                    IDLE_POLL_INTERVAL.min(scrub_at.saturating_duration_since(now))
                }
                None => POLL_INTERVAL,
                Some(()) if now - changed_at >= POLL_INTERVAL => Duration::ZERO,
                Some(()) => now.elapsed() * REST_BESIDE_WRITES,
            };
            if context.files.owes_lap() {
                rest = Duration::ZERO;
            }
        }
        Ok(())
    }

    /// Takes one step of the scrub, and returns the time until the next.
    fn scrub(&self, context: &mut Context, lap: &mut FileScrub) -> Result<Duration, DiskError> {
        if context.check_files()? {
            lock(&self.store).has_damaged_file = true;
        }
        if context.files.begin_lap() {
            *lap = FileScrub::default();
        }
        let bytes = if context.files.owes_lap() { VERIFY_BYTES } else { SCRUB_BYTES };
        let mut files = SavedFiles::of(&lock(&self.store));
        lap.step(&mut context.disk, &mut files, bytes)?;
        if files.report_to(&mut lock(&self.store)) {
            context.files.set_saved(None);
            tracing::warn!(
                "a copy of the checkpoint or of its maps is damaged, and is written anew"
            );
        }
        if !lap.is_over() {
            return Ok(POLL_INTERVAL);
        }
        *lap = FileScrub::default();
        context.files.end_lap();
        if context.files.holds_any() {
            context.check_files()?;
        }
        Ok(REST_BETWEEN_LAPS)
    }

    /// `overhead` is what the last checkpoint wrote besides data, for each byte of data.
    fn save(
        &mut self,
        context: &mut Context,
        mut frozen: FrozenStore,
        state: Unencoded,
        overhead: &mut f64,
    ) -> Result<(), DiskError> {
        // Until the state is dropped, the node must copy each replica that it changes.
        let encoded = state.encode();
        drop(state);
        let Ok(point) = self.points.recv() else { return Ok(()) };
        let flushed = lock(&self.store).take_flushed();
        drop(flushed);
        frozen.learn_of_damage(&lock(&self.store));
        let has_dropped = self.eraser.before_checkpoint(frozen.drops);
        let data_bytes = frozen.data_bytes() as f64;
        context.backpressure.start((data_bytes * (1.0 + *overhead)) as u64);
        while lock(&self.store).has_stale_reads() {
            if context.is_stopped() {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        let (mut checkpoint, began) = (Checkpoint::new(point, frozen, encoded), Instant::now());
        checkpoint.save(&mut PacedWriter::new(&mut context.disk, &context.backpressure))?;
        let written = context.backpressure.written() as f64 / data_bytes.max(1.0);
        *overhead = (written - 1.0).clamp(0.0, OVERHEAD_MAX);
        context.backpressure.finish();
        context.report_losses(checkpoint.losses());
        // Update the store first, because the journal may request the next checkpoint at once.
        checkpoint.finish_store(&mut lock(&self.store));
        drop(checkpoint);
        let files = SavedFiles::of(&lock(&self.store));
        context.files.set_saved(files.lengths());
        self.punch_for(context, (began.elapsed() / REST_BESIDE_WRITES).min(POLL_INTERVAL))?;
        self.journal.send(JournalJob::FinishCheckpoint).ok();
        if has_dropped {
            self.eraser.after_checkpoint();
        }
        Ok(())
    }

    /// Holes are punched only between checkpoints, and under load the next would begin at once.
    fn punch_for(&self, context: &mut Context, time: Duration) -> Result<(), DiskError> {
        let end = Instant::now() + time;
        while lock(&self.store).will_have_holes() {
            let hole = lock(&self.store).take_hole();
            match hole {
                Some(hole) => hole.punch(&mut context.disk)?,
                None => std::thread::sleep(Duration::from_millis(1)),
            }
            if Instant::now() >= end && !lock(&self.store).owes_holes() {
                break;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use twinsite_protocol::types::extent::{Content, Extent, Piece};
    use twinsite_protocol::types::ids::{GroupId, NodeId, VolumeId};
    use twinsite_protocol::types::store::ImageId;
    use twinsite_protocol::types::store::{Answer, Change, Query};

    use super::super::threads::Threads;
    use super::*;
    use crate::{Folder, Geometry};

    #[test]
    fn space_is_given_back_although_checkpoints_follow_one_another_at_once() {
        let dir = tempfile::tempdir().unwrap();
        let threads = Threads::new(Folder::lock(dir.path()).unwrap(), None, Arc::new(drop));
        let store = Arc::new(Mutex::new(Store::empty(Geometry::TINY.store)));
        let ((to_points, points), ballast) = (channel(), Ballast::new(dir.path(), 0));
        let (frozen, journal, eraser) =
            (channel().1, channel().0, Eraser::new(dir.path(), channel().0, 0));
        let mut saver =
            Checkpointer { store: store.clone(), frozen, points, journal, ballast, eraser };
        let mut save = || {
            to_points.send(ReplayPoint::first(Geometry::TINY, NodeId(0), 0)).unwrap();
            let frozen = lock(&store).begin_checkpoint();
            let state = Unencoded::new(Default::default);
            saver.save(&mut threads.context(), frozen, state, &mut 0.0).unwrap();
        };
        let volume = ImageId { group: GroupId(0), volume: VolumeId(0) };
        let piece = Piece { offset: 0, content: Content::Data(vec![1; 8 << 10].into()) }.into();
        lock(&store).apply(Change::Write { volume, piece });
        save();
        lock(&store).apply(Change::DropVolume { volume });
        (0..10).for_each(|_| save());
        assert!(!lock(&store).will_have_holes());
    }

    #[test]
    fn a_slow_read_delays_the_checkpoint_that_would_reuse_its_blocks() {
        let dir = tempfile::tempdir().unwrap();
        let mut threads = Threads::new(Folder::lock(dir.path()).unwrap(), None, Arc::new(drop));
        let empty = Store::empty(Geometry::TINY.store);
        let store = Arc::new(Mutex::new(empty));
        let ((to_saver, frozen), (to_points, points)) = (channel(), channel());
        let (journal, jobs) = channel();
        let saver = Checkpointer {
            store: store.clone(),
            frozen,
            points,
            journal,
            ballast: Ballast::new(dir.path(), 0),
            eraser: Eraser::new(dir.path(), channel().0, 0),
        };
        threads.spawn("checkpoint", |context| saver.run(context)).unwrap();

        let (volume, extents) =
            (ImageId { group: GroupId(0), volume: VolumeId(0) }, vec![Extent::of_blocks(0..2)]);
        let piece = |byte| Piece { offset: 0, content: Content::Data(vec![byte; 8 << 10].into()) };
        let begin = |byte| {
            let mut store = lock(&store);
            store.apply(Change::Write { volume, piece: piece(byte).into() });
            to_points.send(ReplayPoint::first(Geometry::TINY, NodeId(0), 0)).unwrap();
            to_saver.send((store.begin_checkpoint(), Unencoded::new(Default::default))).unwrap();
        };
        let is_finish = |job| matches!(job, JournalJob::FinishCheckpoint);
        begin(1);
        assert!(jobs.iter().any(is_finish));
        let pending = lock(&store).read(Query::Read { volume, extents, budget: u64::MAX });
        begin(2);
        assert!(jobs.iter().any(is_finish));
        begin(3);
        assert!(!jobs.recv_timeout(2 * POLL_INTERVAL).is_ok_and(is_finish));
        let answer = pending.answer(&mut threads.context().disk).unwrap();
        assert!(matches!(answer, Answer::Read(pieces) if pieces == [piece(1)]));
        drop(pending);
        assert!(jobs.iter().any(is_finish));
    }
}
