//! How long this thread has been ready to run, and has had no core. A pause adds nothing to that.

use std::fs::File;
use std::io::{Read, Seek};
use std::time::{Duration, Instant};

const SAMPLE_PAUSE: Duration = Duration::from_millis(75);

pub(crate) struct RunQueue {
    /// A kernel may have been built without it.
    schedstat: Option<File>,
    sampled: Instant,
    waited: Duration,
}

impl RunQueue {
    pub(crate) fn of_this_thread() -> RunQueue {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        let waited = schedstat.as_ref().and_then(total_wait).unwrap_or_default();
        RunQueue { schedstat, sampled: Instant::now(), waited }
    }

    /// The wait since the last sample, if it is time for one and the wait was most of that span.
    pub(crate) fn long_wait(&mut self) -> Option<Duration> {
        let span = Some(self.sampled.elapsed()).filter(|span| *span >= SAMPLE_PAUSE)?;
        let waited = total_wait(self.schedstat.as_ref()?)?.saturating_sub(self.waited);
        (self.sampled, self.waited) = (self.sampled + span, self.waited + waited);
        (waited > span / 2).then_some(waited)
    }
}

/// The file has the nanoseconds run, the nanoseconds waited, and the number of turns.
///
/// Whatever slows a process's disk for a test delays every `pread`, which must not hold up a thread's lanes.
fn total_wait(mut schedstat: &File) -> Option<Duration> {
    let mut text = [0; 64];
    let len = schedstat.rewind().and_then(|()| schedstat.read(&mut text)).ok()?;
    str::from_utf8(&text[..len]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[test]
fn only_a_wait_that_filled_most_of_the_time_is_told() {
    use std::os::unix::fs::FileExt;
    let (file, second) = (tempfile::tempfile().unwrap(), Duration::from_secs(1));
    let schedstat = file.try_clone().ok();
    let mut queue = RunQueue { schedstat, sampled: Instant::now(), waited: Duration::ZERO };
    let after_100_s = |total: u32| {
        file.write_all_at(format!("5 {total}000000000 7\n").as_bytes(), 0).unwrap();
        queue.sampled -= 100 * second;
        queue.long_wait()
    };
    assert_eq!([90, 100, 180].map(after_100_s), [Some(90 * second), None, Some(80 * second)]);
}
