//! Appends saves to a ring, which is folded into the table meanwhile.
//!
//! On a disk all lanes share one, and a thread joins the saves that arrive during an append into the
//! next. In memory an append cannot wait, so each lane has its own and appends by itself.
//!
//! A ring has every change since it was made. So one that fails, is late or is full is given up, and the
//! saves wait for the table until there is a new one.

use std::io;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use tokio::sync::{oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use twinsite_protocol::gateway::PointChanges;

use super::device::Device;
use super::ring::{self, Cursor};
use super::{Changes, PointsFile, lock};

const FOLD_PERIOD: Duration = Duration::from_secs(1);

/// The time between the loss of a ring and the next attempt to make one.
pub(super) const RENEWAL_PAUSE: Duration = Duration::from_secs(30);

pub(in crate::gateway) struct Appender {
    /// Nobody holds it while waiting for a disk.
    state: Mutex<State>,
    wake_thread: Condvar,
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
    device: Arc<dyn Device>,
    cursor: Cursor,
    /// The table's save that covers the other half.
    other_half: u64,
    /// The changes for the next append. The saves under way bound them.
    waiting: PointChanges,
    record: ring::Bytes,
    /// How many appends have begun, and how many are durable.
    begun: u64,
    durable: watch::Sender<u64>,
}

impl Appender {
    pub(in crate::gateway) fn new(table: PointsFile) -> Arc<Appender> {
        let (unfolded, last_fold, ring, is_disk_well, wake_thread, keeper) = Default::default();
        let state = State { table, unfolded, last_fold, ring, is_disk_well }.into();
        Arc::new(Appender { state, wake_thread, keeper })
    }

    pub(super) fn table(&self) -> PointsFile {
        lock(&self.state).table.clone()
    }

    /// Leaves changes for the next [`Appender::fold`]. There must be no ring.
    pub(super) fn note(&self, changes: &PointChanges) {
        lock(&self.state).unfolded.extend(changes.iter().copied());
    }

    pub(super) fn begin_save(&self, changes: &PointChanges) -> Step {
        let mut state = lock(&self.state);
        state.unfolded.extend(changes.iter().copied());
        let Some(ring) = &mut state.ring else { return Step::Table(state.fold()) };
        if changes.is_empty() {
            return Step::Nothing;
        }
        let is_first = ring.waiting.is_empty();
        ring.waiting.extend(changes);
        if !ring.device.may_block() {
            return state.append_at_once();
        }
        let step = Step::Append(ring.begun + 1, ring.durable.subscribe());
        drop(state);
        if is_first {
            self.wake_thread.notify_one();
        }
        step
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
        let (cursor, record) = (Cursor::new(device.sector()), ring::Bytes::new(0));
        let (other_half, waiting, begun, durable) = Default::default();
        lock(&self.state).ring = Some(Ring {
            device: device.clone(),
            cursor,
            other_half,
            waiting,
            record,
            begun,
            durable,
        });
        let thread = device.may_block().then(|| self.start_thread(device.clone()));
        while lock(&self.state).ring.is_some() {
            self.fold();
            sleep(FOLD_PERIOD).await;
        }
        if let Some(ended) = thread {
            self.wake_thread.notify_one();
            let _ = ended.await;
        }
        self.table().synced.until_done(self.fold()).await;
        spawn_blocking(move || device.delete()).await.expect("a panic ends the process");
    }

    /// The thread runs until the ring is given up, and then closes the channel.
    fn start_thread(self: &Arc<Self>, device: Arc<dyn Device>) -> oneshot::Receiver<()> {
        let (this, (running, ended)) = (self.clone(), oneshot::channel());
        let run = move || {
            twinsite_busy_poll::wake_promptly();
            this.append_all(&*device);
            this.give_up_ring();
            drop((device, running));
        };
        if let Err(error) = std::thread::Builder::new().name("points-append".into()).spawn(run) {
            warn(&error);
            self.give_up_ring();
        }
        ended
    }

    /// Returns once the ring can take no more.
    fn append_all(&self, device: &dyn Device) -> Option<()> {
        let mut record = ring::Bytes::new(0);
        let is_idle = |it: &mut State| it.ring.as_ref().is_some_and(|it| it.waiting.is_empty());
        loop {
            let mut state = self.wake_thread.wait_while(lock(&self.state), is_idle).ok()?;
            let (offset, ring) = state.encode_waiting()?;
            std::mem::swap(&mut record, &mut ring.record);
            drop(state);
            device.append(offset, &record).inspect_err(warn).ok()?;
            // Waking the lanes takes too long to do under the lock.
            let durable = lock(&self.state).ring.as_ref()?.durable.clone();
            durable.send_modify(|count| *count += 1);
        }
    }
}

fn warn(error: &io::Error) {
    tracing::warn!(%error, "cannot append to a ring, so this gateway saves its points more slowly");
}

impl State {
    fn append_at_once(&mut self) -> Step {
        let append = |(offset, ring): (u64, &mut Ring)| {
            ring.device.append(offset, &ring.record).inspect_err(warn).ok()
        };
        match self.encode_waiting().and_then(append) {
            Some(()) => Step::Nothing,
            None => Step::Table(self.give_up_ring()),
        }
    }

    /// Makes the ring's next record and returns its offset, unless there is no room.
    fn encode_waiting(&mut self) -> Option<(u64, &mut Ring)> {
        let encode = |ring: &mut Ring| ring.cursor.encode(&ring.waiting, &mut ring.record);
        let offset = encode(self.ring.as_mut()?).or_else(|| encode(self.turn()?))?;
        let ring = self.ring.as_mut()?;
        ring.waiting.clear();
        ring.begun += 1;
        Some((offset, ring))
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
