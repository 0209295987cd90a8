//! Times a small durable write every second, for `status` and `doctor`. The journal says nothing of
//! an idle disk, and slow disks leave their groups only if others are quick.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags};
use twinsite_protocol::types::time::DISK_TIMEOUT;
use twinsite_settings::DiskFaults;

const PERIOD: Duration = Duration::from_secs(1);
/// A takeover needs about ten syncs in a row, so with slower ones it could not end in ten seconds.
const SLOW: Duration = Duration::from_millis(500);
/// The disk is slow once this many probes in a row have been slow or have failed.
const SLOW_PROBES: u32 = 3;

/// Clones share the results.
#[derive(Clone, Default)]
pub(super) struct DiskProbe(Arc<Mutex<Results>>);

#[derive(Default)]
struct Results {
    under_way_since: Option<Instant>,
    slow_in_a_row: u32,
}

impl DiskProbe {
    /// Starts the thread that probes the disk under `dir`. Its file has no name, so it is no part of
    /// the node's folder.
    pub(super) fn start(
        &self,
        dir: &Path,
        faults: impl Fn() -> DiskFaults + Send + 'static,
    ) -> io::Result<()> {
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        let file = match rustix::fs::open(dir, flags, Mode::RUSR | Mode::WUSR) {
            Ok(file) => File::from(file),
            Err(error) => {
                tracing::warn!(%error, "the disk cannot be probed while it is idle");
                return Ok(());
            }
        };
        let probe = self.clone();
        let repeat = move || {
            loop {
                if probe.time(|| write(&file, &faults)) {
                    std::thread::sleep(PERIOD);
                }
            }
        };
        std::thread::Builder::new().name("disk-probe".into()).spawn(repeat).map(drop)
    }

    /// This never waits for the disk.
    pub(super) fn is_slow(&self) -> bool {
        let results = self.results();
        results.slow_in_a_row >= SLOW_PROBES
            || results.under_way_since.is_some_and(|since| since.elapsed() > DISK_TIMEOUT)
    }

    /// Returns whether the operation ended quickly.
    fn time(&self, operation: impl FnOnce() -> io::Result<()>) -> bool {
        let began = Instant::now();
        self.results().under_way_since = Some(began);
        let (has_failed, is_quick) = (operation().is_err(), began.elapsed() < SLOW);
        let mut results = self.results();
        let count =
            if has_failed || !is_quick { results.slow_in_a_row.saturating_add(1) } else { 0 };
        *results = Results { under_way_since: None, slow_in_a_row: count };
        is_quick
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
