//! Group commit: one batch is written to the disk while the next accumulates, from all the lanes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Instant;

use tokio::sync::mpsc;
use twinsite_protocol::types::ids::{GroupId, Lane};
use twinsite_protocol::types::time::TICK;
use twinsite_protocol::witness::{SaveId, WitnessInput, WitnessLanes};

use super::store::Change;

type Batch<C> = Vec<(GroupId, C)>;

/// A shorter batch is not worth compacting.
const COMPACT_MIN: usize = 1 << 16;

/// The next batch. It is compacted whenever it has doubled, so a slow disk cannot make it grow
/// without bound.
struct Gathering<C> {
    changes: Batch<C>,
    compact_at: usize,
    /// The last save of each lane that has any.
    last: BTreeMap<Lane, SaveId>,
}

impl<C: Change> Gathering<C> {
    fn new() -> Self {
        Gathering { changes: Vec::new(), compact_at: COMPACT_MIN, last: BTreeMap::new() }
    }

    /// Drops the changes that a later whole record replaces.
    fn compact(&mut self) {
        let mut replaced = BTreeSet::new();
        self.changes.reverse();
        self.changes.retain(|(group, change)| match change.is_whole() {
            true => replaced.insert(*group),
            false => !replaced.contains(group),
        });
        self.changes.reverse();
        self.compact_at = COMPACT_MIN.max(2 * self.changes.len());
    }
}

/// One lane's way to the disk.
pub(super) struct Saver<C> {
    lane: Lane,
    /// The changes of the present turn.
    queued: Batch<C>,
    last_queued: SaveId,
    gathering: Arc<Mutex<Gathering<C>>>,
    bell: mpsc::Sender<()>,
    /// It gets at most two for each commit, and is emptied between commits.
    news: mpsc::UnboundedReceiver<Result<WitnessInput, redb::Error>>,
}

impl<C: Change> Saver<C> {
    /// Starts the thread that calls `save`, and returns a saver for each lane.
    pub(super) fn start(
        lanes: WitnessLanes,
        mut save: impl FnMut(Batch<C>) -> Result<(), redb::Error> + Send + 'static,
    ) -> io::Result<Vec<Saver<C>>> {
        let gathering = Arc::new(Mutex::new(Gathering::new()));
        let (bell, mut rings) = mpsc::channel(1);
        let open = |lane| {
            let (tell, news) = mpsc::unbounded_channel();
            let (queued, gathering, bell) = (Vec::new(), gathering.clone(), bell.clone());
            (tell, Saver { lane, queued, last_queued: SaveId(0), gathering, bell, news })
        };
        let (senders, savers): (Vec<_>, _) = lanes.all().map(open).unzip();
        std::thread::Builder::new().name("group-records".into()).spawn(move || {
            twinsite_busy_poll::wake_promptly();
            let tell = |lane: Lane, news| _ = senders[usize::from(lane.0)].send(news);
            let (mut has_failed, mut was_slow) = (false, false);
            while rings.blocking_recv().is_some() {
                let mut next = gathering.lock().expect("a panic ends the process");
                let Gathering { changes, last, .. } =
                    std::mem::replace(&mut *next, Gathering::new());
                drop(next);
                if has_failed || last.is_empty() {
                    continue;
                }
                if was_slow {
                    last.keys().for_each(|lane| tell(*lane, Ok(WitnessInput::SaveBegun)));
                }
                let began = Instant::now();
                if let Err(error) = save(changes) {
                    has_failed = true;
                    tell(Lane(0), Err(error));
                    continue;
                }
                was_slow = began.elapsed() >= TICK;
                last.into_iter().for_each(|(lane, id)| tell(lane, Ok(WitnessInput::Saved(id))));
            }
        })?;
        Ok(savers)
    }

    pub(super) fn queue(&mut self, id: SaveId, group: GroupId, change: C) {
        self.queued.push((group, change));
        self.last_queued = id;
    }

    /// Adds what has been queued to the next batch, which begins at once unless another is being written.
    pub(super) fn commit(&mut self) {
        if self.queued.is_empty() {
            return;
        }
        let mut next = self.gathering.lock().expect("a panic ends the process");
        next.changes.append(&mut self.queued);
        next.last.insert(self.lane, self.last_queued);
        if next.changes.len() >= next.compact_at {
            next.compact();
        }
        drop(next);
        // If it is full, the thread will look anyway.
        let _ = self.bell.try_send(());
    }

    /// Polls for the beginning or the end of a batch with this lane's saves.
    pub(super) fn poll_news(
        &mut self,
        cx: &mut Context<'_>,
    ) -> Poll<Result<WitnessInput, redb::Error>> {
        self.news.poll_recv(cx).map(|news| news.expect("the thread outlives the savers"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An odd number stands for a whole record.
    impl Change for u64 {
        type Record = ();

        fn apply(self, _: GroupId, _: &mut BTreeMap<GroupId, ()>) {}

        fn is_whole(&self) -> bool {
            self % 2 == 1
        }
    }

    fn save(saver: &mut Saver<u64>, id: u64, group: u128) {
        saver.queue(SaveId(id), GroupId(group), id);
        saver.commit();
    }

    fn next_saved(saver: &mut Saver<u64>) -> Result<u64, redb::Error> {
        loop {
            if let WitnessInput::Saved(id) = saver.news.blocking_recv().unwrap()? {
                return Ok(id.0);
            }
        }
    }

    /// Each batch is shown as it begins, and ends when an empty one has been received too.
    fn on_a_gated_disk() -> (Vec<Saver<u64>>, std::sync::mpsc::Receiver<Batch<u64>>) {
        let (disk, written) = std::sync::mpsc::sync_channel(0);
        let save = move |batch| {
            let done = disk.send(batch).and_then(|()| disk.send(Vec::new()));
            done.map_err(|_| io::Error::other("the disk is gone").into())
        };
        (Saver::start(WitnessLanes(2.try_into().unwrap()), save).unwrap(), written)
    }

    #[test]
    fn a_hung_disk_costs_bounded_memory_and_no_change_that_counts() {
        let (mut savers, written) = on_a_gated_disk();
        save(&mut savers[1], 1, 9);
        written.recv().unwrap();
        save(&mut savers[0], 0, 7);
        for id in 1..=1_000_000 {
            save(&mut savers[0], id, 8);
            assert!(savers[0].gathering.lock().unwrap().changes.len() < COMPACT_MIN);
        }
        let mut next = savers[0].gathering.lock().unwrap();
        next.compact();
        let kept = [(7, 0), (8, 999_999), (8, 1_000_000)];
        assert_eq!(next.changes, kept.map(|(group, id)| (GroupId(group), id)));
    }

    #[test]
    fn saves_gather_behind_a_busy_disk_and_are_reported_only_when_durable() {
        let (mut savers, written) = on_a_gated_disk();
        save(&mut savers[0], 1, 7);
        assert_eq!(written.recv().unwrap(), [(GroupId(7), 1)]);
        for (lane, id) in [(0, 2), (1, 1), (0, 3)] {
            save(&mut savers[lane], id, 8);
        }
        assert!(savers.iter().all(|it| it.news.is_empty()));
        written.recv().unwrap();
        assert_eq!(next_saved(&mut savers[0]).unwrap(), 1);
        assert_eq!(written.recv().unwrap(), [2, 1, 3].map(|id| (GroupId(8), id)));
        written.recv().unwrap();
        assert_eq!([0, 1].map(|lane| next_saved(&mut savers[lane]).unwrap()), [3, 1]);

        drop(written);
        save(&mut savers[1], 2, 7);
        assert!(next_saved(&mut savers[0]).is_err());
    }
}
