//! One lane's saves. Each is one append to the lane's ring, which is folded into the table meanwhile.
//!
//! A ring has every change since it was made. So one that fails, is late or is full is given up, and the
//! saves wait for the table until there is a new one.
//!
//! A lane that saves in the background has no ring. Each save ends at once, and the table catches up.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::task::{Poll, ready};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use twinsite_protocol::gateway::PointChanges;

use super::device::Device;
use super::ring::Cursor;
use super::{Changes, PointsFile};

const FOLD_PERIOD: Duration = Duration::from_secs(1);

/// The pause after each save in the background, which bounds the load on the disk.
pub(super) const BACKGROUND_PAUSE: Duration = Duration::from_millis(100);

/// The time between the loss of a ring and the next attempt to make one.
pub(super) const RENEWAL_PAUSE: Duration = Duration::from_secs(30);

pub(in crate::gateway) struct Saves {
    state: RefCell<State>,
    begun: Notify,
    pub(in crate::gateway) are_in_background: bool,
}

/// How a save has ended.
pub(in crate::gateway) struct Ended {
    pub(in crate::gateway) took: Duration,
    /// If not, the disk has taken too long.
    pub(in crate::gateway) is_durable: bool,
}

struct State {
    table: PointsFile,
    /// The changes that the table has yet to be given, and its save of those before them.
    unfolded: Changes,
    last_fold: u64,
    ring: Option<Ring>,
    /// The state machine bounds their number.
    under_way: VecDeque<(Instant, Step)>,
    /// Whether a save has ended, and the last was durable.
    is_disk_well: bool,
}

/// What a save waits for, after the earlier ones.
#[derive(Clone, Copy)]
enum Step {
    Nothing,
    Append,
    Table(u64),
}

struct Ring {
    device: Box<dyn Device>,
    cursor: Cursor,
    /// The table's save that covers the other half.
    other_half: u64,
    record: Vec<u8>,
    is_given_up: bool,
}

impl Saves {
    pub(in crate::gateway) fn new(table: PointsFile, are_in_background: bool) -> Saves {
        let (unfolded, last_fold, ring, under_way, is_disk_well) = Default::default();
        let state = State { table, unfolded, last_fold, ring, under_way, is_disk_well };
        Saves { state: state.into(), begun: Notify::new(), are_in_background }
    }

    /// Begins a save, and returns whether it has ended already. Otherwise [`Saves::follow`] reports it.
    pub(in crate::gateway) fn begin(&self, changes: &PointChanges) -> bool {
        let mut state = self.state.borrow_mut();
        state.unfolded.extend(changes.iter().copied());
        if self.are_in_background {
            self.begun.notify_one();
            return true;
        }
        let step = state.append(changes).unwrap_or_else(|| Step::Table(state.give_up_ring()));
        let has_ended = matches!(step, Step::Nothing) && state.under_way.is_empty();
        if !has_ended {
            state.under_way.push_back((Instant::now(), step));
            self.begun.notify_one();
        }
        has_ended
    }

    /// Reports the end of each save, in their order.
    pub(in crate::gateway) async fn follow(&self, mut report: impl FnMut(Ended)) {
        let mut table = self.state.borrow().table.clone();
        loop {
            let Some((began, step)) = self.state.borrow().under_way.front().copied() else {
                self.begun.notified().await;
                continue;
            };
            let is_durable = match step {
                Step::Nothing => true,
                Step::Append => self.wait_for_append(&mut table, began).await,
                Step::Table(save) => table.wait_for(save, began).await,
            };
            self.state.borrow_mut().under_way.pop_front();
            self.state.borrow_mut().is_disk_well = is_durable;
            report(Ended { took: began.elapsed(), is_durable });
        }
    }

    /// Stands in for [`Saves::follow`] and [`Saves::keep_ring`] if the saves are in the background.
    pub(in crate::gateway) async fn keep_up(&self, mut report: impl FnMut(Ended)) {
        let mut table = self.state.borrow().table.clone();
        loop {
            self.begun.notified().await;
            report(self.fold_and_wait(&mut table).await);
            sleep(BACKGROUND_PAUSE).await;
        }
    }

    /// Waits until the table has every save that has ended, unless the disk takes too long.
    pub(in crate::gateway) async fn catch_up(&self) {
        let mut table = self.state.borrow().table.clone();
        self.fold_and_wait(&mut table).await;
    }

    async fn fold_and_wait(&self, table: &mut PointsFile) -> Ended {
        let (save, began) = (self.state.borrow_mut().fold(), Instant::now());
        let is_durable = table.wait_for(save, began).await;
        Ended { took: began.elapsed(), is_durable }
    }

    async fn wait_for_append(&self, table: &mut PointsFile, began: Instant) -> bool {
        let append = poll_fn(|cx| match self.state.borrow_mut().ring() {
            Some(ring) => {
                Poll::Ready(ready!(ring.device.poll_oldest(cx)).inspect_err(warn).is_ok())
            }
            None => Poll::Ready(false),
        });
        let has_succeeded = table.synced.spend_on(append, began).await;
        if has_succeeded == Some(true) {
            return true;
        }
        let save = self.state.borrow_mut().give_up_ring();
        if has_succeeded.is_none() {
            table.synced.give_up(save);
        }
        table.wait_for(save, began).await
    }

    /// Keeps the lane in a ring from its first save on, and folds that. `create` may wait for the disk.
    pub(in crate::gateway) async fn keep_ring(
        &self,
        create: impl Fn() -> io::Result<Box<dyn Device>> + Clone + Send + 'static,
    ) {
        let (mut table, mut has_failed) = (self.state.borrow().table.clone(), false);
        loop {
            while !self.state.borrow().is_disk_well {
                sleep(FOLD_PERIOD / 10).await;
            }
            match spawn_blocking(create.clone()).await.expect("a panic ends the process") {
                Ok(device) => self.use_ring(device, &mut table).await,
                Err(error) if !std::mem::replace(&mut has_failed, true) => warn(&error),
                Err(_) => {}
            }
            sleep(RENEWAL_PAUSE).await;
        }
    }

    async fn use_ring(&self, device: Box<dyn Device>, table: &mut PointsFile) {
        let (cursor, record) = (Cursor::new(device.sector()), Vec::new());
        self.state.borrow_mut().ring =
            Some(Ring { device, cursor, other_half: 0, record, is_given_up: false });
        while self.state.borrow_mut().ring().is_some() {
            self.state.borrow_mut().fold();
            sleep(FOLD_PERIOD).await;
        }
        let save = self.state.borrow_mut().fold();
        table.synced.until_done(save).await;
        let ring = self.state.borrow_mut().ring.take();
        spawn_blocking(|| drop(ring)).await.expect("a panic ends the process");
    }
}

fn warn(error: &io::Error) {
    tracing::warn!(%error, "cannot append to a ring, so this gateway saves its points more slowly");
}

impl State {
    fn ring(&mut self) -> Option<&mut Ring> {
        self.ring.as_mut().filter(|it| !it.is_given_up)
    }

    /// Returns none if the ring cannot take the changes.
    fn append(&mut self, changes: &PointChanges) -> Option<Step> {
        let ring = self.ring()?;
        if changes.is_empty() {
            return Some(Step::Nothing);
        }
        let offset = match ring.cursor.encode(changes, &mut ring.record) {
            Some(offset) => offset,
            None => self.turn().and_then(|ring| ring.cursor.encode(changes, &mut ring.record))?,
        };
        let ring = self.ring()?;
        let is_durable = ring.device.append(offset, &ring.record).inspect_err(warn).ok()?;
        Some(if is_durable { Step::Nothing } else { Step::Append })
    }

    fn turn(&mut self) -> Option<&mut Ring> {
        let (this_half, synced) = (self.fold(), self.table.synced.done());
        let ring = self.ring().filter(|it| it.other_half <= synced)?;
        ring.other_half = this_half;
        ring.cursor.turn();
        Some(ring)
    }

    /// Returns the table's save that covers every change so far.
    fn fold(&mut self) -> u64 {
        if !self.unfolded.is_empty() {
            self.last_fold = self.table.begin_save(self.unfolded.drain(..).collect());
        }
        self.last_fold
    }

    /// Likewise.
    fn give_up_ring(&mut self) -> u64 {
        self.ring.iter_mut().for_each(|ring| ring.is_given_up = true);
        self.fold()
    }
}

/// A ring that is in use must stay on the disk.
impl Drop for State {
    fn drop(&mut self) {
        std::mem::forget(self.ring.take());
    }
}
