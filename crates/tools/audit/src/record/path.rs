//! A host's path through one gateway, and the thread that keeps it alive and restores it.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use super::nvme::{Answer, Controller, IoQueue, Status};
use super::{Recorder, lock};
use crate::history::{Site, VolumeId};

const LOOK_EVERY: Duration = Duration::from_millis(200);

/// Linux sends a keep-alive each second.
const LOOKS_PER_KEEP_ALIVE: u32 = 5;

pub(super) struct Path {
    pub(super) site: Site,
    io: Mutex<Option<IoQueue>>,
    serves: AtomicBool,
}

impl Path {
    /// Its thread ends once it has been dropped.
    pub(super) fn start(
        recorder: &Arc<Recorder>,
        portal: usize,
        host: &str,
        volume: VolumeId,
    ) -> Arc<Path> {
        let site = recorder.with_fabric(|it| it.portals[portal].0);
        let path = Arc::new(Path { site, io: Mutex::default(), serves: AtomicBool::default() });
        lock(&recorder.paths).push(Arc::downgrade(&path));
        let (kept, recorder, host) = (Arc::downgrade(&path), recorder.clone(), host.to_owned());
        thread::spawn(move || {
            while kept.strong_count() > 0 {
                let (address, namespace) = recorder
                    .with_fabric(|it| (it.portals[portal].1, it.namespaces[volume.0].clone()));
                // Whatever has ended the controller, the host only tries again.
                let _ = Controller::open(address, &host, &namespace).and_then(|it| keep(&kept, it));
                kept.upgrade().inspect(|it| it.serves.store(false, Ordering::Relaxed));
                thread::sleep(LOOK_EVERY);
            }
        });
        path
    }

    pub(super) fn serves(&self) -> bool {
        self.serves.load(Ordering::Relaxed)
    }

    /// Returns nothing if the path is lost.
    pub(super) fn ask(&self, sectors: &Range<u64>, payload: &[u8]) -> Option<Answer> {
        let mut io = lock(&self.io);
        let answer = io.as_mut().and_then(|it| it.ask(sectors, payload).ok());
        io.take_if(|_| answer.is_none());
        if answer.as_ref().is_none_or(|it| it.status == Status::PATH_INACCESSIBLE) {
            self.serves.store(false, Ordering::Relaxed);
        }
        answer
    }
}

/// Returns when either queue has failed, or the path has been dropped.
fn keep(path: &Weak<Path>, (mut controller, io): (Controller, IoQueue)) -> io::Result<()> {
    path.upgrade().inspect(|it| *lock(&it.io) = Some(io));
    for look in 0.. {
        let Some(path) = path.upgrade() else { break };
        if path.io.try_lock().is_ok_and(|io| io.is_none()) {
            break;
        }
        let is_due = look % LOOKS_PER_KEEP_ALIVE == 0;
        if is_due {
            controller.keep_alive()?;
        }
        if is_due || !path.serves() {
            path.serves.store(controller.is_accessible()?, Ordering::Relaxed);
        }
        thread::sleep(LOOK_EVERY);
    }
    Ok(())
}
