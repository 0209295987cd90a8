//! How much of the machine is at work, whoever's work that is.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

const SAMPLE_PAUSE: Duration = Duration::from_millis(20);

/// The time over which samples are averaged.
const MEMORY: Duration = Duration::from_millis(200);

pub(super) struct Machine {
    /// If it cannot be read, the machine counts as idle.
    loadavg: Option<File>,
    cores: f64,
    sampled: Instant,
    busy: f64,
}

impl Machine {
    #[allow(unsafe_code)]
    pub(super) fn new() -> Machine {
        // SAFETY: it has no precondition. The file counts the threads of all cores, and not only of ours.
        let cores = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }.max(1) as f64;
        let loadavg = File::open("/proc/loadavg").ok();
        Machine { loadavg, cores, sampled: Instant::now(), busy: 0.0 }
    }

    /// The threads that have lately been ready to run, for each core.
    pub(super) fn busy(&mut self, now: Instant) -> f64 {
        let pause = now.saturating_duration_since(self.sampled);
        if pause >= SAMPLE_PAUSE {
            let ready = self.loadavg.as_ref().and_then(ready_threads).unwrap_or(0.0);
            self.busy += (ready / self.cores - self.busy) * pause.div_duration_f64(MEMORY).min(1.0);
            self.sampled = now;
        }
        self.busy
    }
}

/// The file's fourth field is like `3/812`.
fn ready_threads(loadavg: &File) -> Option<f64> {
    let mut text = [0; 64];
    let len = loadavg.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..len]).ok()?.split([' ', '/']).nth(3)?.parse().ok()
}
