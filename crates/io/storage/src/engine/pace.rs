//! Chooses the lengths of a checkpoint's **bursts** of writes, and the pauses between them.
//!
//! A journal write queues behind whatever the disk has been given already. So the bursts are spread over
//! most of the time that the journal's free space lasts, and are as short as keeps up. A checkpoint that
//! is late first gives up its pauses. Its bursts grow only slowly, since it is late just when hosts keep
//! the disk busiest. See `journal/steady-checkpoints.md` and `journal/yielding-the-disk.md`.

use std::time::{Duration, Instant};

use super::backpressure::CheckpointBackpressure;

/// The least and the most bytes in a burst.
const BURST_MIN: f64 = (64 << 10) as f64;
const BURST_MAX: f64 = (4 << 20) as f64;

/// A checkpoint begins with the bursts that the last one ended with, up to this length.
const FIRST_BURST_MAX: f64 = (512 << 10) as f64;

/// A checkpoint that is this late writes off any further time that it loses. That is made up over the whole
/// rest of it.
const LATE_MAX: Duration = Duration::from_millis(20);

/// Bursts double with this much time that is written off, or that passes once the journal is about to
/// wait, and halve with this much of pauses.
const DOUBLING: Duration = Duration::from_millis(30);

/// A burst that takes longer has met a stall, which says nothing of its length.
const STALL: Duration = Duration::from_millis(10);

/// The journal's speed is averaged over about this long.
const MEMORY: Duration = Duration::from_millis(100);

/// However slowly the journal fills, a checkpoint writes fast enough to end in this time, within these
/// bounds on its bytes a second.
const IDLE_LENGTH: Duration = Duration::from_secs(2);
const IDLE_SPEED_MIN: f64 = 20e6;
const IDLE_SPEED_MAX: f64 = 100e6;

pub(super) struct Pace<'a> {
    pub(super) backpressure: &'a CheckpointBackpressure,
    /// The bytes for the next burst.
    pub(super) burst: f64,
    /// When the current burst began, and when it should have.
    began: Instant,
    due: Instant,
    /// When the last burst ended, and the journal's free space then.
    ended: Instant,
    room: u64,
    /// The bytes that the journal has taken lately, and in how many seconds.
    recent: (f64, f64),
}

impl<'a> Pace<'a> {
    pub(super) fn new(
        backpressure: &'a CheckpointBackpressure,
        now: Instant,
        last_burst: f64,
    ) -> Pace<'a> {
        let (room, recent) = (backpressure.room(), (0.0, MEMORY.as_secs_f64() / 8.0));
        let burst = last_burst.clamp(BURST_MIN, FIRST_BURST_MAX);
        Pace { backpressure, burst, began: now, due: now, ended: now, room, recent }
    }

    /// Ends a burst, and returns the pause before the next.
    pub(super) fn end_burst(&mut self, now: Instant) -> Duration {
        let is_urgent = self.backpressure.is_urgent();
        let speed = self.speed(now).filter(|_| !is_urgent);
        self.due = match speed {
            Some(speed) => self.due + Duration::from_secs_f64(self.burst / speed),
            None => self.due.min(now),
        };
        let (late, pause) = (now - self.due, self.due - now);
        let written_off = late.saturating_sub(LATE_MAX);
        self.due += written_off;
        let lost = if is_urgent { now - self.began } else { written_off }.min(STALL);
        let doublings = (lost.as_secs_f64() - pause.as_secs_f64()) / DOUBLING.as_secs_f64();
        self.burst = (self.burst * doublings.exp2()).clamp(BURST_MIN, BURST_MAX);
        self.began = now + pause;
        pause
    }

    /// The bytes a second that spread the rest of the checkpoint evenly, if it can still be.
    fn speed(&mut self, now: Instant) -> Option<f64> {
        let (room, passed) = (self.backpressure.room(), (now - self.ended).as_secs_f64());
        let (taken, kept) =
            (self.room.saturating_sub(room), (-passed / MEMORY.as_secs_f64()).exp());
        self.recent = (kept * self.recent.0 + taken as f64, kept * self.recent.1 + passed);
        (self.ended, self.room) = (now, room);
        let in_time = self.backpressure.total() as f64 / IDLE_LENGTH.as_secs_f64();
        let in_step = self.backpressure.even_rate()? * self.recent.0 / self.recent.1;
        Some(in_step.max(in_time.clamp(IDLE_SPEED_MIN, IDLE_SPEED_MAX)))
    }
}

#[cfg(test)]
mod tests {
    use super::super::backpressure::Pressure;
    use super::*;

    const ROOM: f64 = 128e6;

    /// Saves 100 MB beside a journal that takes 150 MB a second. `latency` gives a burst's seconds from
    /// its number, its start and its length. Returns the share of the room that was used, and the
    /// longest burst.
    fn save(last_burst: f64, latency: impl Fn(u32, Duration, f64) -> f64) -> (f64, f64) {
        let (backpressure, start) = (CheckpointBackpressure::default(), Instant::now());
        backpressure.set_room(ROOM as u64);
        backpressure.start(100_000_000);
        let (mut pace, mut now, mut longest) =
            (Pace::new(&backpressure, start, last_burst), start, 0f64);
        for number in (0..).take_while(|_| backpressure.written() < 100_000_000) {
            backpressure.advance(pace.burst as u64);
            longest = longest.max(pace.burst);
            now += Duration::from_secs_f64(latency(number, now - start, pace.burst));
            backpressure.set_room((ROOM - 150e6 * (now - start).as_secs_f64()) as u64);
            assert!(backpressure.pressure() < Pressure::FULL);
            now += pace.end_burst(now);
        }
        (1.0 - backpressure.room() as f64 / ROOM, longest)
    }

    #[test]
    fn a_checkpoint_is_spread_evenly_and_a_delay_brings_no_long_burst() {
        for usual in [20e-6, 1e-3] {
            let (used, longest) =
                save(0.0, |number, _, _| if number == 200 { 0.05 } else { usual });
            assert!((0.6..0.75).contains(&used) && longest < 300e3, "{used}, {longest}");
        }
    }

    #[test]
    fn bursts_stay_short_while_hosts_keep_the_disk_busy_for_a_moment() {
        let latency = |_, at: Duration, bytes: f64| {
            let behind_hosts = if at.as_millis() % 200 >= 180 { 1.5e-3 } else { 0.2e-3 };
            behind_hosts + bytes / 600e6
        };
        let (used, longest) = save(0.0, latency);
        assert!(used < 0.75 && longest < 100e3, "{used}, {longest}");
    }

    #[test]
    fn a_disk_that_is_slow_to_answer_keeps_its_long_bursts_from_the_last_checkpoint() {
        let (used, longest) = save(1e6, |_, _, _| 4e-3);
        assert!(used < 0.75 && longest < 1.2e6, "{used}, {longest}");
    }

    #[test]
    fn a_journal_that_must_wait_soon_gets_the_longest_bursts() {
        let (backpressure, now) = (CheckpointBackpressure::default(), Instant::now());
        backpressure.set_room(ROOM as u64);
        backpressure.start(100_000_000);
        let mut pace = Pace::new(&backpressure, now, 0.0);
        backpressure.set_room(ROOM as u64 / 2);
        assert!((1..190).all(|ms| pace.end_burst(now + Duration::from_millis(ms)).is_zero()));
        assert_eq!(pace.burst, BURST_MAX);
    }
}
