//! Limits the share of the thread that handshakes take.
//!
//! Anybody who can connect can start a handshake, and the lanes need the cores for the hosts' requests
//! and the gateway's heartbeats. So handshakes take their steps one at a time, in the order in
//! which they became ready, and rest in proportion to the time that the steps took.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use tokio::sync::{Mutex, Notify};

/// Handshakes rest once their steps have taken this long.
const BURST: Duration = Duration::from_micros(500);

/// They rest for this many times as long as they worked, so they get a quarter of the thread.
const REST_FACTOR: u32 = 3;

/// The longest rest. A step seems to take longer only if the process was stopped in it.
const REST_MAX: Duration = Duration::from_millis(20);

/// The queue in which all the handshakes of one listener wait for the thread.
#[derive(Default)]
pub(crate) struct Pace {
    /// The time that steps have taken since the last rest.
    worked: Mutex<Duration>,
}

#[derive(Default)]
struct Readiness(Notify);

impl Wake for Readiness {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Pace {
    /// Runs `work`, each poll of which is one step.
    pub(crate) async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let (mut work, readiness) = (pin!(work), Arc::new(Readiness::default()));
        let waker = Waker::from(readiness.clone());
        loop {
            let mut worked = self.worked.lock().await;
            if *worked >= BURST {
                tokio::time::sleep((*worked * REST_FACTOR).min(REST_MAX)).await;
                *worked = Duration::ZERO;
            }
            let began = Instant::now();
            let polled = work.as_mut().poll(&mut Context::from_waker(&waker));
            *worked += began.elapsed();
            drop(worked);
            match polled {
                Poll::Ready(outcome) => return outcome,
                Poll::Pending => readiness.0.notified().await,
            }
        }
    }
}
