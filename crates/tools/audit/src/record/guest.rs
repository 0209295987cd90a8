//! A virtual machine's client of one volume, which goes on writing after it has been fenced.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{Client, Recorder, Request, Route, eventually};
use crate::history::{GuestId, Site, Time, VolumeId};

/// So few that all guests keep writing and reading the same ones.
const SECTORS: u64 = 256;
const QUEUE_DEPTH: usize = 8;
const THINK_TIME: Duration = Duration::from_millis(10);
const BACK_OFF: Duration = Duration::from_millis(100);

/// It connects again by itself when its connection breaks, as QEMU can.
/// Dropping it stops the guest, once its last requests are answered.
pub struct Guest {
    pub id: GuestId,
    recorder: Arc<Recorder>,
    pub site: Site,
    /// How often its gateway has answered a whole queue of requests, or refused its handshake.
    attempts: Arc<AtomicU64>,
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Guest {
    pub fn start(
        recorder: &Arc<Recorder>,
        id: GuestId,
        (site, volume): (Site, VolumeId),
        route: Route,
        seed: u64,
    ) -> Guest {
        let stop = Arc::<AtomicBool>::default();
        let attempts = Arc::<AtomicU64>::default();
        let (shared, stopped, count) = (recorder.clone(), stop.clone(), attempts.clone());
        let thread = thread::spawn(move || {
            let mut rng = StdRng::seed_from_u64(seed ^ id.0 as u64);
            let mut client = Client::new(&shared, site, volume).of_guest(id, route);
            while !stopped.load(Ordering::Relaxed) {
                let is_refused =
                    client.connect().is_err_and(|it| it.kind() == ErrorKind::PermissionDenied);
                let requests = (0..QUEUE_DEPTH).map(|_| any_request(&mut rng)).collect();
                let succeeded = client.is_connected() && client.ask_at_once(requests);
                count.fetch_add((is_refused || client.is_connected()).into(), Ordering::Relaxed);
                thread::sleep(if succeeded { THINK_TIME } else { BACK_OFF });
            }
        });
        Guest { id, recorder: recorder.clone(), site, attempts, stop, thread: Some(thread) }
    }

    /// Waits until a write issued after this call has been acknowledged, and returns when it was.
    pub fn await_write(&self) -> Result<Time> {
        let (since, recorded) = (self.recorder.now(), self.recorder.history().ops.len());
        eventually("a write to be acknowledged", || {
            let history = self.recorder.history();
            let mut ours = history.ops[recorded..].iter().filter(|op| op.guest == Some(self.id));
            let found = ours.find(|op| op.start > since && op.is_acknowledged_write());
            found.map(|op| op.end).with_context(|| format!("{:?} has had none", self.id))
        })
    }

    /// Waits until its gateway has answered an attempt that began after this call.
    pub fn await_attempt(&self) -> Result<()> {
        let before = self.attempts.load(Ordering::Relaxed);
        eventually("a guest to be answered", || {
            ensure!(
                self.attempts.load(Ordering::Relaxed) > before + 1,
                "{:?} has not been",
                self.id
            );
            Ok(())
        })
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        if let Some(thread) = self.thread.take() {
            thread.join().expect("a guest panicked, so the record is incomplete");
        }
    }
}

fn any_request(rng: &mut StdRng) -> (Request, Range<u64>) {
    let request = match rng.random_range(0..10) {
        0 => Request::Zero,
        1 => Request::Trim,
        2..6 => Request::Write,
        // A long read is likely to see a late write before another replaces it.
        _ => return (Request::Read, 0..SECTORS),
    };
    let length = rng.random_range(1..=8);
    let start = rng.random_range(0..=SECTORS - length);
    (request, start..start + length)
}
