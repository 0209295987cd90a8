//! Times a small durable write, and a read of it, every second, for `status` and `doctor`. The journal says nothing of
//! an idle disk, and slow disks leave their groups only if others are quick.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::fs::Advice;
use twinsite_protocol::types::time::DISK_TIMEOUT;
use twinsite_settings::DiskFaults;

const PERIOD: Duration = Duration::from_secs(1);
/// A takeover needs about ten syncs in a row, so with slower ones it could not end in ten seconds.
const SLOW: Duration = Duration::from_millis(500);
/// The disk is slow once this many probes in a row have been slow or have failed.
const SLOW_PROBES: usize = 3;
/// It is also slow if so many have taken [`SLOW`] on average.
const TAKEOVER_PROBES: usize = 10;
/// No probe counts as longer than this, so that a single hang is not taken for a slow disk.
const COUNTED_MAX: Duration = Duration::from_millis(2500);

/// Clones share the results.
#[derive(Clone, Default)]
pub(super) struct DiskProbe(Arc<Mutex<Results>>);

#[derive(Default)]
struct Results {
    under_way_since: Option<Instant>,
    /// How long the latest probes took, the newest first.
    latest: [Duration; TAKEOVER_PROBES],
}

impl DiskProbe {
    /// Starts the thread that probes the disk under `dir`. Its file has no name, so it is no part of
    /// the node's folder.
    pub(super) fn start(
        &self,
        dir: &Path,
        faults: impl Fn() -> DiskFaults + Send + 'static,
    ) -> io::Result<()> {
        let file = match tempfile::tempfile_in(dir) {
            Ok(file) => file,
            Err(error) => {
                tracing::warn!(%error, "the disk cannot be probed while it is idle");
                return Ok(());
            }
        };
        let probe = self.clone();
        let repeat = move || {
            loop {
                let took = probe.time(|| write(&file, &faults)).and_then(|took| {
                    probe.time(|| read(&file)).map(|read_took| took.max(read_took))
                });
                if !probe.note(took.as_ref().map_or(SLOW, |took| *took)) || took.is_err() {
                    std::thread::sleep(PERIOD);
                }
            }
        };
        std::thread::Builder::new().name("disk-probe".into()).spawn(repeat).map(drop)
    }

    /// This never waits for the disk.
    pub(super) fn is_slow(&self) -> bool {
        let results = self.results();
        results.latest[..SLOW_PROBES].iter().all(|took| *took >= SLOW)
            || results.latest.iter().sum::<Duration>() >= SLOW * TAKEOVER_PROBES as u32
            || results.under_way_since.is_some_and(|since| since.elapsed() > DISK_TIMEOUT)
    }

    fn time(&self, operation: impl FnOnce() -> io::Result<()>) -> io::Result<Duration> {
        let began = Instant::now();
        self.results().under_way_since = Some(began);
        operation().map(|()| began.elapsed())
    }

    /// Ends a probe. Returns whether one of the latest was slow, so that the next is due at once.
    fn note(&self, took: Duration) -> bool {
        let mut results = self.results();
        results.under_way_since = None;
        results.latest.rotate_right(1);
        results.latest[0] = took.min(COUNTED_MAX);
        results.latest.iter().any(|took| *took >= SLOW)
    }

    fn results(&self) -> MutexGuard<'_, Results> {
        self.0.lock().expect("nothing panics while it is held")
    }
}

fn write(file: &File, faults: impl Fn() -> DiskFaults) -> io::Result<()> {
    while faults().hang {
        std::thread::sleep(Duration::from_millis(50));
    }
    match faults() {
        DiskFaults { full: true, .. } => Err(rustix::io::Errno::NOSPC.into()),
        DiskFaults { fail_sync: true, .. } => Err(rustix::io::Errno::IO.into()),
        _ => file.write_all_at(&[0; 4096], 0).and_then(|()| file.sync_data()),
    }
}

/// Reads from the disk what has been written, and not from the cache.
fn read(file: &File) -> io::Result<()> {
    rustix::fs::fadvise(file, 0, None, Advice::DontNeed).ok();
    file.read_exact_at(&mut [0; 4096], 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_is_quick_and_slow_by_turns_is_reported_if_a_takeover_would_be_late() {
        let probe = DiskProbe::default();
        let is_slow_after = |millis: [u64; 2]| {
            (0..10).for_each(|turn| _ = probe.note(Duration::from_millis(millis[turn % 2])));
            probe.is_slow()
        };
        let cases = [[1, 1200], [1, 700], [600, 600], [1, 1]];
        assert_eq!(cases.map(is_slow_after), [true, false, true, false]);
    }
}
