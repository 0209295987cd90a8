//! One thread's loop. In each **round** it asks the kernel once what is ready, and gives a turn to each
//! lane that has been woken.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::task::yield_now;
use twinsite_busy_poll::errands;

use super::balance::{Board, Meter, Verdict};
use super::here::{AWAITS_ERRAND, with_busy_poll};
use super::lane::Lane;
use super::post::run_errand;
use crate::alarm::Alarm;

/// A lane's turn begins at most this long after the kernel was asked, so that it does not take a peer for
/// silent whose heartbeat came while other lanes ran.
const NEWS_AGE_MAX: Duration = Duration::from_millis(1);

pub(super) struct Worker {
    number: usize,
    board: Arc<Mutex<Board<mpsc::UnboundedSender<Lane>>>>,
    arrivals: mpsc::UnboundedReceiver<Lane>,
    lanes: Vec<Lane>,
    meter: Meter,
    alarm: Alarm,
}

impl Worker {
    pub(super) fn new(
        number: usize,
        board: Arc<Mutex<Board<mpsc::UnboundedSender<Lane>>>>,
        arrivals: mpsc::UnboundedReceiver<Lane>,
        lane: Lane,
    ) -> Worker {
        let (meter, alarm) = (Meter::new(Instant::now()), Alarm::default());
        Worker { number, board, arrivals, lanes: vec![lane], meter, alarm }
    }

    pub(super) async fn run(mut self) -> Infallible {
        loop {
            while let Ok(lane) = self.arrivals.try_recv() {
                self.adopt(lane);
            }
            let now = self.run_round().await;
            let is_due = self.lanes.iter().any(|lane| lane.is_due(now));
            if is_due || with_busy_poll(|it| it.should_poll()) || self.nap() {
                // The runtime then asks the kernel, without waiting.
                yield_now().await;
            } else {
                self.sleep().await;
            }
        }
    }

    fn adopt(&mut self, lane: Lane) {
        lane.wake();
        self.lanes.push(lane);
        self.meter = Meter::new(Instant::now());
    }

    /// Returns when it ended.
    async fn run_round(&mut self) -> Instant {
        let began = Instant::now();
        let (mut now, mut asked, mut requests) = (began, began, 0);
        for lane in &mut self.lanes {
            if !lane.is_due(now) {
                continue;
            }
            if now - asked > NEWS_AGE_MAX {
                yield_now().await;
                asked = now;
            }
            requests += lane.run();
            if AWAITS_ERRAND.take() {
                run_errand().await;
                requests += lane.resume();
            }
            run_errand().await;
            let before = std::mem::replace(&mut now, Instant::now());
            lane.heat += now - before;
        }
        errands::end_round(began, now, requests > 0);
        if now > began
            && let Some(verdict) = self.meter.note_round(now, now - began, requests)
        {
            self.balance(verdict, now);
        }
        now
    }

    fn balance(&mut self, verdict: Verdict, now: Instant) {
        let (count, heats) = (self.lanes.len(), self.lanes.iter().map(|lane| lane.heat));
        // No thread waits for another. The next verdict comes soon.
        let takers = match (verdict, self.board.try_lock().as_deref_mut()) {
            (Verdict::Waiting(waiting), Ok(board)) if count > 1 => {
                board.split(now, self.number, &Vec::from_iter(heats), waiting)
            }
            (Verdict::Steady(load), Ok(board)) => board.merge(now, self.number, count, load),
            _ => Vec::new(),
        };
        self.lanes.iter_mut().for_each(|lane| lane.heat /= 2);
        if takers.is_empty() {
            return;
        }
        tracing::debug!(thread = self.number, count, ?verdict, "moving lanes");
        for (lane, taker) in std::mem::take(&mut self.lanes).into_iter().zip(takers) {
            match taker {
                Some(door) => assert!(door.send(lane).is_ok(), "no thread ends"),
                None => self.lanes.push(lane),
            }
        }
        self.meter = Meter::new(now);
    }

    /// Waits for the first work that has been put off, if there is any. The runtime has no timer this fine.
    fn nap(&self) -> bool {
        let until = self.lanes.iter().filter_map(|lane| lane.put_off_until).min();
        until.map(|it| std::thread::sleep(it.saturating_duration_since(Instant::now()))).is_some()
    }

    /// Ends at the first wake-up, whatever that is for. The runtime has asked the kernel by then.
    async fn sleep(&mut self) {
        let mut has_slept = false;
        let is_woken_already = poll_fn(|cx| {
            if std::mem::replace(&mut has_slept, true) {
                return Poll::Ready(false);
            }
            if let Poll::Ready(Some(lane)) = self.arrivals.poll_recv(cx) {
                self.adopt(lane);
            }
            if self.lanes.iter().any(|lane| lane.poll_woken(cx).is_ready()) {
                return Poll::Ready(true);
            }
            if let Some(delay) = with_busy_poll(|it| it.alarm()) {
                // Without it, the work itself wakes the thread.
                _ = self.alarm.set(cx, delay);
            }
            Poll::Pending
        });
        if is_woken_already.await {
            yield_now().await;
        }
    }
}
