//! Notices when the machine itself stalls, which is a fault that no test has staged.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// Half of a lease. A longer stall can cost a process its lease, or a disk its good standing.
const STALL: Duration = Duration::from_millis(400);
const PERIOD: Duration = Duration::from_millis(50);

pub(crate) struct Stalls(Arc<Mutex<Probe>>);

struct Probe {
    began: Instant,
    last_stall_ended: Option<Instant>,
}

impl Stalls {
    /// Sleeps and syncs the file in turn, and times both.
    pub(crate) fn watch(file: &Path) -> Stalls {
        let file = File::create(file).unwrap();
        let probe = Arc::new(Mutex::new(Probe { began: Instant::now(), last_stall_ended: None }));
        let shared = Arc::downgrade(&probe);
        std::thread::spawn(move || {
            while let Some(probe) = shared.upgrade() {
                std::thread::sleep(PERIOD);
                file.write_all_at(&[1], 0).and_then(|()| file.sync_data()).unwrap();
                let (mut probe, now) = (probe.lock().unwrap(), Instant::now());
                if now - std::mem::replace(&mut probe.began, now) > PERIOD + STALL {
                    probe.last_stall_ended = Some(now);
                }
            }
        });
        Stalls(probe)
    }

    pub(crate) fn any_since(&self, moment: Instant) -> bool {
        let probe = self.0.lock().unwrap();
        probe.last_stall_ended > Some(moment) || probe.began.elapsed() > PERIOD + STALL
    }
}
