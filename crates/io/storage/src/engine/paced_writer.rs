//! Paces a checkpoint's writes, so that they add little latency to the journal.
//!
//! A journal write queues behind whatever the disk has been given already. The checkpoint therefore
//! gives the disk one short **burst** at a time, and spreads them over most of the time that the journal's
//! free space lasts. See `journal/steady-checkpoints.md`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use super::backpressure::CheckpointBackpressure;
use crate::disk::{Disk, DiskError, FileDisk, FileId, ReadDisk};

/// The least and the most bytes in a burst.
const BURST_MIN: f64 = (64 << 10) as f64;
const BURST_MAX: f64 = (4 << 20) as f64;

/// A pause costs as much CPU time as ten blocks do. So a burst for which the disk keeps nobody waiting this
/// long grows, up to this length.
const BRIEF: Duration = Duration::from_micros(250);
const BRIEF_BURST_MAX: f64 = (1 << 20) as f64;

/// Otherwise a burst is as short as keeps up. It differs from the last by at most this factor, so the
/// checkpoint does not catch up after a delay just when the journal does.
const CHANGE_MAX: f64 = 1.05;

/// The factor once the journal is about to wait.
const URGENT_GROWTH: f64 = 1.5;

/// The journal's speed is averaged over about this long.
const MEMORY: Duration = Duration::from_millis(100);

/// However slowly the journal fills, a checkpoint writes fast enough to end in this time, within these
/// bounds on its bytes a second.
const IDLE_LENGTH: Duration = Duration::from_secs(2);
const IDLE_SPEED_MIN: f64 = 20e6;
const IDLE_SPEED_MAX: f64 = 100e6;

/// Chooses the lengths of the bursts, and the pauses between them.
struct Pace<'a> {
    backpressure: &'a CheckpointBackpressure,
    /// When the last burst ended, and the journal's free space then.
    ended: Instant,
    room: u64,
    /// When the current burst was due to begin.
    began: Instant,
    /// The bytes that the journal has taken lately, and in how many seconds.
    recent: (f64, f64),
    burst: f64,
}

impl<'a> Pace<'a> {
    fn new(backpressure: &'a CheckpointBackpressure, now: Instant) -> Pace<'a> {
        let (room, recent) = (backpressure.room(), (0.0, MEMORY.as_secs_f64() / 8.0));
        Pace { backpressure, ended: now, room, began: now, recent, burst: BURST_MIN }
    }

    /// Ends a burst that has `waited` so long for the disk, and returns the pause before the next.
    fn end_burst(&mut self, now: Instant, waited: Duration) -> Duration {
        let (room, passed) = (self.backpressure.room(), (now - self.ended).as_secs_f64());
        let (taken, kept) =
            (self.room.saturating_sub(room), (-passed / MEMORY.as_secs_f64()).exp());
        self.recent = (kept * self.recent.0 + taken as f64, kept * self.recent.1 + passed);
        let took = now.saturating_duration_since(self.began);
        let (change, pause) = match self.backpressure.even_rate() {
            _ if self.backpressure.is_urgent() => (URGENT_GROWTH, Duration::ZERO),
            None => (1.0, Duration::ZERO),
            Some(rate) => {
                let in_time = self.backpressure.total() as f64 / IDLE_LENGTH.as_secs_f64();
                let speed = (rate * self.recent.0 / self.recent.1)
                    .max(in_time.clamp(IDLE_SPEED_MIN, IDLE_SPEED_MAX));
                let allowed = self.burst / speed;
                let while_brief = BRIEF.div_duration_f64(waited).min(BRIEF_BURST_MAX / self.burst);
                let change = (took.as_secs_f64() / allowed).max(while_brief);
                let change = change.clamp(1.0 / CHANGE_MAX, CHANGE_MAX);
                (change, Duration::from_secs_f64(allowed).saturating_sub(took))
            }
        };
        self.burst = (self.burst * change).clamp(BURST_MIN, BURST_MAX);
        (self.ended, self.room, self.began) = (now, room, now + pause);
        pause
    }
}

/// A [`Disk`] that sends its writes in bursts, and reports the checkpoint's progress.
pub(super) struct PacedWriter<'a> {
    disk: &'a mut FileDisk,
    pace: Pace<'a>,
    /// The bytes in the current burst, and the files that they go to.
    queued: u64,
    files: BTreeSet<FileId>,
}

impl<'a> PacedWriter<'a> {
    pub(super) fn new(
        disk: &'a mut FileDisk,
        backpressure: &'a CheckpointBackpressure,
    ) -> PacedWriter<'a> {
        PacedWriter {
            disk,
            pace: Pace::new(backpressure, Instant::now()),
            queued: 0,
            files: BTreeSet::new(),
        }
    }

    fn end_burst(&mut self) -> Result<(), DiskError> {
        self.queued = 0;
        let (began, worked) = (Instant::now(), cpu_time());
        while let Some(file) = self.files.pop_first() {
            self.disk.write_behind(file)?;
        }
        let (now, worked) = (Instant::now(), cpu_time() - worked);
        std::thread::sleep(self.pace.end_burst(now, (now - began).saturating_sub(worked)));
        Ok(())
    }
}

/// That of this thread.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

impl ReadDisk for PacedWriter<'_> {
    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        self.disk.read_at(file, offset, buffer)
    }

    fn prefetch(&mut self, file: FileId, offset: u64) {
        self.disk.prefetch(file, offset);
    }

    fn pause(&mut self, length: Duration) {
        self.disk.pause(length);
    }
}

impl Disk for PacedWriter<'_> {
    /// A map or a checkpoint file comes in one piece, which may be as long as many bursts.
    fn write_at(&mut self, file: FileId, offset: u64, data: &[u8]) -> Result<(), DiskError> {
        let step = BURST_MIN as usize;
        for (part, offset) in data.chunks(step).zip((offset..).step_by(step)) {
            self.disk.write_at(file, offset, part)?;
            self.pace.backpressure.advance(part.len() as u64);
            self.queued += part.len() as u64;
            self.files.insert(file);
            if self.queued as f64 >= self.pace.burst {
                self.end_burst()?;
            }
        }
        Ok(())
    }

    fn punch(&mut self, file: FileId, offset: u64, len: u64) -> Result<(), DiskError> {
        self.disk.punch(file, offset, len)
    }

    fn reserve(&mut self, file: FileId, len: u64) -> Result<(), DiskError> {
        self.disk.reserve(file, len)
    }

    fn shorten(&mut self, file: FileId, len: u64) -> Result<(), DiskError> {
        self.disk.shorten(file, len)
    }

    fn sync(&mut self, file: FileId) -> Result<(), DiskError> {
        self.files.remove(&file);
        self.disk.sync(file)
    }

    fn size(&mut self, file: FileId) -> Result<Option<u64>, DiskError> {
        self.disk.size(file)
    }

    fn rename(&mut self, from: FileId, to: FileId) -> Result<(), DiskError> {
        self.disk.rename(from, to)
    }

    fn remove(&mut self, file: FileId) -> Result<(), DiskError> {
        self.disk.remove(file)
    }

    fn sync_folder(&mut self) -> Result<(), DiskError> {
        self.disk.sync_folder()
    }

    fn any_name(&mut self) -> Result<Option<String>, DiskError> {
        self.disk.any_name()
    }
}

#[cfg(test)]
mod tests {
    use super::super::backpressure::Pressure;
    use super::*;

    const ROOM: f64 = 128e6;

    /// Saves 100 MB beside a journal that takes 150 MB a second, on a disk where the burst with each
    /// number takes `latency`. Returns the share of the room that was used, and the longest burst.
    fn save(latency: impl Fn(u32) -> Duration) -> (f64, f64) {
        let (backpressure, start) = (CheckpointBackpressure::default(), Instant::now());
        backpressure.set_room(ROOM as u64);
        backpressure.start(100_000_000);
        let (mut pace, mut now, mut longest) = (Pace::new(&backpressure, start), start, 0f64);
        for number in (0..).take_while(|_| backpressure.written() < 100_000_000) {
            backpressure.advance(pace.burst as u64);
            longest = longest.max(pace.burst);
            now += latency(number);
            backpressure.set_room((ROOM - 150e6 * (now - start).as_secs_f64()) as u64);
            assert!(backpressure.pressure() < Pressure::FULL);
            now += pace.end_burst(now, latency(number));
        }
        (1.0 - backpressure.room() as f64 / ROOM, longest)
    }

    #[test]
    fn a_checkpoint_is_spread_evenly_and_a_delay_brings_no_long_burst() {
        for (micros, bound) in [(20, 1.1e6), (250, 300e3), (1000, 300e3)] {
            let latency =
                |number| Duration::from_micros(if number == 200 { 50_000 } else { micros });
            let (used, longest) = save(latency);
            assert!((0.6..0.75).contains(&used) && longest < bound, "{used}, {longest}");
        }
    }

    #[test]
    fn a_journal_that_must_wait_soon_gets_the_longest_bursts() {
        let (backpressure, now) = (CheckpointBackpressure::default(), Instant::now());
        backpressure.set_room(ROOM as u64);
        backpressure.start(100_000_000);
        let mut pace = Pace::new(&backpressure, now);
        backpressure.set_room(ROOM as u64 / 2);
        assert!((0..11).all(|_| pace.end_burst(now, Duration::ZERO).is_zero()));
        assert_eq!(pace.burst, BURST_MAX);
    }
}
