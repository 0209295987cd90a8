//! Appends saves to a ring, which is folded into the table meanwhile.
//!
//! All lanes share one, and the saves that arrive during an append are joined into the next. A lane offers
//! the append to its own thread as an [errand](twinsite_busy_poll::errands), or else wakes the ring's thread.
//!
//! A ring has every change since it was made. So one that fails, is late or is full is given up, and the
//! saves wait for the table until there is a new one.

use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tokio::sync::{oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use twinsite_busy_poll::errands::{self, Errand, UsualWait};
use twinsite_protocol::gateway::PointChanges;

use super::device::Device;
use super::ring::{self, Cursor};
use super::{Changes, PointsFile, lock, publish};

const FOLD_PERIOD: Duration = Duration::from_secs(1);

/// The time between the loss of a ring and the next attempt to make one.
pub(super) const RENEWAL_PAUSE: Duration = Duration::from_secs(30);

/// An errand on a quick disk also appends what other lanes have saved meanwhile, up to so many times.
const APPENDS_IN_ERRAND: usize = 3;

pub(in crate::gateway) struct Appender {
    /// Nobody holds it while waiting for a disk.
    state: Mutex<State>,
    wake_thread: Condvar,
    usual_wait: UsualWait,
    /// One of the lanes holds it, and keeps the ring.
    keeper: tokio::sync::Mutex<()>,
}

/// What a save waits for.
#[derive(Clone)]
pub(super) enum Step {
    Nothing,
    /// The number of its append, and how many are durable. That closes if the ring is given up.
    Append(u64, watch::Receiver<u64>),
    Table(u64),
}

struct State {
    table: PointsFile,
    /// The changes that the table has yet to be given, and its save of those before them.
    unfolded: Changes,
    last_fold: u64,
    ring: Option<Ring>,
    /// Whether a save has ended, and the last that waited for the table was durable.
    is_disk_well: bool,
}

struct Ring {
    device: Arc<InUse>,
    cursor: Cursor,
    /// The table's save that covers the other half.
    other_half: u64,
    /// The changes for the next append. The saves under way bound them.
    waiting: PointChanges,
    /// An append has it until it ends.
    record: Option<ring::Bytes>,
    /// How many appends have begun, and how many are durable.
    begun: u64,
    durable: watch::Sender<u64>,
}

/// A ring's device. No other ring is made until the last append to it has ended, and has dropped this.
struct InUse {
    device: Arc<dyn Device>,
    _until_dropped: oneshot::Sender<()>,
}

impl Ring {
    fn can_append(&self) -> bool {
        !self.waiting.is_empty() && self.record.is_some()
    }
}

impl Appender {
    pub(in crate::gateway) fn new(table: PointsFile) -> Arc<Appender> {
        let (unfolded, last_fold, ring, is_disk_well, wake_thread, usual_wait, keeper) =
            Default::default();
        let state = State { table, unfolded, last_fold, ring, is_disk_well }.into();
        Arc::new(Appender { state, wake_thread, usual_wait, keeper })
    }

    pub(super) fn table(&self) -> PointsFile {
        lock(&self.state).table.clone()
    }

    /// Leaves changes for the next [`Appender::fold`]. There must be no ring.
    pub(super) fn note(&self, changes: &PointChanges) {
        lock(&self.state).unfolded.extend(changes.iter().copied());
    }

    /// Also returns whether the caller's thread has accepted the append as an errand.
    pub(super) fn begin_save(self: &Arc<Self>, changes: &PointChanges) -> (Step, bool) {
        let mut state = lock(&self.state);
        state.unfolded.extend(changes.iter().copied());
        let Some(ring) = &mut state.ring else { return (Step::Table(state.fold()), false) };
        if changes.is_empty() {
            return (Step::Nothing, false);
        }
        let is_first = ring.waiting.is_empty();
        ring.waiting.extend(changes);
        let step = Step::Append(ring.begun + 1, ring.durable.subscribe());
        drop(state);
        let is_errand = errands::offer(self, self.usual_wait.get());
        if is_first && !is_errand {
            self.wake_thread.notify_one();
        }
        (step, is_errand)
    }

    /// Returns the table's save that covers every change so far.
    pub(super) fn fold(&self) -> u64 {
        lock(&self.state).fold()
    }

    /// Likewise.
    pub(super) fn give_up_ring(&self) -> u64 {
        lock(&self.state).give_up_ring()
    }

    pub(super) fn set_disk_well(&self, is_well: bool) {
        lock(&self.state).is_disk_well = is_well;
    }

    /// Keeps a ring from the first save on, and folds it. `create` may wait for the disk.
    pub(in crate::gateway) async fn keep_ring(
        self: &Arc<Self>,
        create: impl Fn() -> io::Result<Box<dyn Device>> + Clone + Send + 'static,
    ) {
        let (_keeper, mut has_failed) = (self.keeper.lock().await, false);
        loop {
            while !lock(&self.state).is_disk_well {
                sleep(FOLD_PERIOD / 10).await;
            }
            match spawn_blocking(create.clone()).await.expect("a panic ends the process") {
                Ok(device) => self.use_ring(device.into()).await,
                Err(error) if !std::mem::replace(&mut has_failed, true) => warn(&error),
                Err(_) => {}
            }
            sleep(RENEWAL_PAUSE).await;
        }
    }

    async fn use_ring(self: &Arc<Self>, device: Arc<dyn Device>) {
        let (_until_dropped, dropped) = oneshot::channel();
        let in_use = Arc::new(InUse { device: device.clone(), _until_dropped });
        let (cursor, record) = (Cursor::new(device.sector()), Some(ring::Bytes::new(0)));
        let (other_half, waiting, begun, durable) = Default::default();
        let ring =
            Ring { device: in_use.clone(), cursor, other_half, waiting, record, begun, durable };
        lock(&self.state).ring = Some(ring);
        self.start_thread(in_use);
        while lock(&self.state).ring.is_some() {
            self.fold();
            sleep(FOLD_PERIOD).await;
        }
        self.wake_thread.notify_one();
        let _ = dropped.await;
        self.table().synced.until_done(self.fold()).await;
        spawn_blocking(move || device.delete()).await.expect("a panic ends the process");
    }

    /// The thread runs until the ring is given up.
    fn start_thread(self: &Arc<Self>, in_use: Arc<InUse>) {
        let this = self.clone();
        let run = move || {
            twinsite_busy_poll::wake_promptly();
            let is_idle = |it: &mut State| it.ring.as_ref().is_some_and(|it| !it.can_append());
            while let Ok(state) = this.wake_thread.wait_while(lock(&this.state), is_idle)
                && state.ring.is_some()
            {
                this.append(state);
            }
            drop(in_use);
        };
        if let Err(error) = std::thread::Builder::new().name("points-append".into()).spawn(run) {
            warn(&error);
            self.give_up_ring();
        }
    }

    /// Appends the changes that wait, unless another thread is appending. Returns whether more have come.
    fn append(&self, mut state: MutexGuard<'_, State>) -> bool {
        let Some(ring) = state.ring.as_mut().filter(|it| it.can_append()) else { return false };
        let (in_use, mut record) = (ring.device.clone(), ring.record.take().expect("it is there"));
        let offset = state.encode_waiting(&mut record);
        drop(state);
        let began = Instant::now();
        let appended =
            offset.and_then(|at| in_use.device.append(at, &record).inspect_err(warn).ok());
        self.usual_wait.note(began.elapsed(), record.len());
        let mut state = lock(&self.state);
        let Some(ring) = appended.and(state.ring.as_mut()) else {
            state.give_up_ring();
            return false;
        };
        ring.record = Some(record);
        let (number, durable, has_more) = (ring.begun, ring.durable.clone(), ring.can_append());
        drop(state);
        // Waking the lanes takes too long to do under the lock.
        publish(&durable, number);
        has_more
    }
}

impl Errand for Appender {
    fn run(&self) {
        let most = if self.usual_wait.is_quick() { APPENDS_IN_ERRAND } else { 1 };
        if (0..most).all(|_| self.append(lock(&self.state))) {
            self.wake_thread.notify_one();
        }
    }
}

fn warn(error: &io::Error) {
    tracing::warn!(%error, "cannot append to a ring, so this gateway saves its points more slowly");
}

impl State {
    /// Makes the ring's next record and returns its offset, unless there is no room.
    fn encode_waiting(&mut self, record: &mut ring::Bytes) -> Option<u64> {
        let mut encode = |ring: &mut Ring| ring.cursor.encode(&ring.waiting, record);
        let offset = encode(self.ring.as_mut()?).or_else(|| encode(self.turn()?))?;
        let ring = self.ring.as_mut()?;
        ring.waiting.clear();
        ring.begun += 1;
        Some(offset)
    }

    fn turn(&mut self) -> Option<&mut Ring> {
        let (this_half, synced) = (self.fold(), self.table.synced.done());
        let ring = self.ring.as_mut().filter(|it| it.other_half <= synced)?;
        ring.other_half = this_half;
        ring.cursor.turn();
        Some(ring)
    }

    fn fold(&mut self) -> u64 {
        if !self.unfolded.is_empty() {
            self.last_fold = self.table.begin_save(self.unfolded.drain(..).collect());
        }
        self.last_fold
    }

    fn give_up_ring(&mut self) -> u64 {
        self.ring = None;
        self.fold()
    }
}
