//! A virtual machine's client of one volume, which goes on writing after it has been fenced.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{Client, Recorder, Request, eventually};
use crate::history::{GuestId, Op, Site, Time, VolumeId};

/// The number of sectors that guests use. It is small, so that all guests keep writing and reading
/// the same ones.
const SECTORS: u64 = 256;
const QUEUE_DEPTH: usize = 8;
const THINK_TIME: Duration = Duration::from_millis(10);
const BACK_OFF: Duration = Duration::from_millis(100);

/// Whether a guest connects again by itself when its connection breaks, as QEMU can.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reconnects {
    Yes,
    No,
}

/// Dropping it stops the guest, once its last requests are answered.
pub struct Guest {
    pub id: GuestId,
    recorder: Arc<Recorder>,
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Guest {
    pub fn start(
        recorder: &Arc<Recorder>,
        id: GuestId,
        (site, volume): (Site, VolumeId),
        reconnects: Reconnects,
        seed: u64,
    ) -> Guest {
        let stop = Arc::<AtomicBool>::default();
        let (shared, stopped) = (recorder.clone(), stop.clone());
        let thread = thread::spawn(move || {
            let mut rng = StdRng::seed_from_u64(seed ^ id.0 as u64);
            let mut client = Client::new(&shared, site, volume).of_guest(id);
            let mut has_connected = false;
            while !stopped.load(Ordering::Relaxed) {
                has_connected |= client.connect().is_ok();
                let requests = (0..QUEUE_DEPTH).map(|_| any_request(&mut rng)).collect();
                let succeeded = client.is_connected() && client.call_pipelined(requests);
                if has_connected && !client.is_connected() && reconnects == Reconnects::No {
                    return;
                }
                thread::sleep(if succeeded { THINK_TIME } else { BACK_OFF });
            }
        });
        Guest { id, recorder: recorder.clone(), stop, thread: Some(thread) }
    }

    /// Waits until a write issued after this call has been acknowledged, and returns when it was.
    pub fn await_write(&self) -> Result<Time> {
        self.await_op("a write to be acknowledged", Op::is_acknowledged_write)
    }

    /// Waits until a read issued after this call has succeeded. A guest that is fenced can read, so
    /// this shows that its writes reach a site that serves.
    pub fn await_read(&self) -> Result<Time> {
        self.await_op("a read to succeed", |op| op.succeeded() && op.written().is_none())
    }

    fn await_op(&self, what: &str, wanted: impl Fn(&Op) -> bool) -> Result<Time> {
        let (since, recorded) = (self.recorder.now(), self.recorder.history().ops.len());
        eventually(what, || {
            let history = self.recorder.history();
            let mut ours = history.ops[recorded..].iter().filter(|op| op.guest == Some(self.id));
            let found = ours.find(|op| op.start > since && wanted(op));
            found.map(|op| op.end).with_context(|| format!("{:?} has had none", self.id))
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
