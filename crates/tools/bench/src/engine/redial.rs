//! Opens lost connections again, on threads of its own, so that the load on the others goes on.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use socket2::Socket;

use super::{QUEUE_TIME_MAX, handshake};
use crate::target::Volume;

const RETRY: Duration = Duration::from_millis(10);

struct Call {
    key: u32,
    address: String,
    volume: Volume,
    lost_at: Instant,
}

/// The number of connections bounds its channels.
pub(super) struct Redialler {
    calls: Sender<Call>,
    outcomes: Receiver<(u32, anyhow::Result<Socket>)>,
    open_calls: usize,
}

impl Redialler {
    pub(super) fn start(threads: usize) -> Redialler {
        let ((calls, to_make), (report, outcomes)) = (channel::<Call>(), channel());
        let to_make = Arc::new(Mutex::new(to_make));
        for _ in 0..threads {
            let (to_make, report) = (to_make.clone(), report.clone());
            let next = move || to_make.lock().expect("no holder of the lock panics").recv().ok();
            std::thread::spawn(move || {
                std::iter::from_fn(next).try_for_each(|it| report.send((it.key, it.make())).ok())
            });
        }
        Redialler { calls, outcomes, open_calls: 0 }
    }

    pub(super) fn call(&mut self, key: u32, address: String, volume: Volume) {
        let call = Call { key, address, volume, lost_at: Instant::now() };
        self.calls.send(call).expect("the threads outlive their channel");
        self.open_calls += 1;
    }

    pub(super) fn is_busy(&self) -> bool {
        self.open_calls > 0
    }

    pub(super) fn next_outcome(&mut self) -> Option<(u32, anyhow::Result<Socket>)> {
        self.outcomes.try_recv().ok().inspect(|_| self.open_calls -= 1)
    }
}

impl Call {
    fn make(&self) -> anyhow::Result<Socket> {
        loop {
            match handshake::open(&self.address, &self.volume) {
                Err(_) if self.lost_at.elapsed() < QUEUE_TIME_MAX => std::thread::sleep(RETRY),
                outcome => return outcome,
            }
        }
    }
}
