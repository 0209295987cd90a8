//! Group commit: one batch is written to the disk while the next accumulates.

use std::collections::BTreeSet;
use std::io;
use std::task::{Context, Poll, ready};

use tokio::sync::mpsc;
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::witness::SaveId;

use super::store::Change;

type Batch<C> = Vec<(GroupId, C)>;

/// A shorter batch is not worth compacting.
const COMPACT_MIN: usize = 1 << 16;

pub(super) struct Saver<C> {
    /// The next batch. It is compacted whenever it has doubled, so a slow disk cannot make it grow
    /// without bound.
    gathering: Batch<C>,
    compact_at: usize,
    last_queued: SaveId,
    /// The id of the last save in the batch that is being written.
    saving: Option<SaveId>,
    batches: mpsc::Sender<Batch<C>>,
    outcomes: mpsc::Receiver<Result<(), redb::Error>>,
}

impl<C: Change> Saver<C> {
    /// Starts the thread that calls `save`.
    pub(super) fn start(
        mut save: impl FnMut(Vec<(GroupId, C)>) -> Result<(), redb::Error> + Send + 'static,
    ) -> io::Result<Saver<C>> {
        let (batches, mut to_save) = mpsc::channel::<Batch<C>>(1);
        let (saved, outcomes) = mpsc::channel(1);
        std::thread::Builder::new().name("group-records".into()).spawn(move || {
            twinsite_busy_poll::wake_promptly();
            while let Some(batch) = to_save.blocking_recv() {
                let _ = saved.blocking_send(save(batch));
            }
        })?;
        Ok(Saver {
            gathering: Batch::new(),
            compact_at: COMPACT_MIN,
            last_queued: SaveId(0),
            saving: None,
            batches,
            outcomes,
        })
    }

    pub(super) fn queue(&mut self, id: SaveId, group: GroupId, change: C) {
        self.gathering.push((group, change));
        self.last_queued = id;
        if self.gathering.len() >= self.compact_at {
            self.compact();
        }
    }

    /// Drops the changes that a later whole record replaces.
    fn compact(&mut self) {
        let mut replaced = BTreeSet::new();
        self.gathering.reverse();
        self.gathering.retain(|(group, change)| match change.is_whole() {
            true => replaced.insert(*group),
            false => !replaced.contains(group),
        });
        self.gathering.reverse();
        self.compact_at = COMPACT_MIN.max(2 * self.gathering.len());
    }

    /// Starts writing the accumulated batch, unless another is being written.
    pub(super) fn commit(&mut self) {
        if self.saving.is_none() && !self.gathering.is_empty() {
            (self.saving, self.compact_at) = (Some(self.last_queued), COMPACT_MIN);
            self.batches.try_send(std::mem::take(&mut self.gathering)).expect("the thread is idle");
        }
    }

    /// Polls for a finished batch. All saves up to the returned id are durable.
    pub(super) fn poll_saved(&mut self, cx: &mut Context<'_>) -> Poll<Result<SaveId, redb::Error>> {
        ready!(self.outcomes.poll_recv(cx)).expect("the thread outlives the saver")?;
        Poll::Ready(Ok(self.saving.take().expect("an outcome follows a batch")))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::future::poll_fn;

    use super::*;

    /// An odd number stands for a whole record.
    impl Change for u64 {
        type Record = ();

        fn apply(self, _: GroupId, _: &mut BTreeMap<GroupId, ()>) {}

        fn is_whole(&self) -> bool {
            self % 2 == 1
        }
    }

    #[test]
    fn a_hung_disk_costs_bounded_memory_and_no_change_that_counts() {
        let mut saver = Saver::start(|_| Ok(())).unwrap();
        saver.queue(SaveId(0), GroupId(7), 0);
        for id in 1..=1_000_000 {
            saver.queue(SaveId(id), GroupId(8), id);
            assert!(saver.gathering.len() < COMPACT_MIN);
        }
        saver.compact();
        let kept = [(7, 0), (8, 999_999), (8, 1_000_000)];
        assert_eq!(saver.gathering, kept.map(|(group, id)| (GroupId(group), id)));
    }

    #[tokio::test]
    async fn saves_gather_behind_a_busy_disk_and_are_reported_only_when_durable() {
        let (disk, written) = std::sync::mpsc::sync_channel(0);
        let mut saver = Saver::start(move |batch| {
            disk.send(batch).map_err(|_| io::Error::other("the disk is gone").into())
        })
        .unwrap();
        for (id, group) in [(1, 7), (2, 8), (3, 8), (4, 8)] {
            saver.queue(SaveId(id), GroupId(group), id);
            saver.commit();
        }
        assert!(poll_fn(|cx| Poll::Ready(saver.poll_saved(cx))).await.is_pending());
        assert_eq!(written.recv().unwrap(), [(GroupId(7), 1)]);
        assert_eq!(poll_fn(|cx| saver.poll_saved(cx)).await.unwrap(), SaveId(1));
        saver.commit();
        assert_eq!(written.recv().unwrap(), [2, 3, 4].map(|id| (GroupId(8), id)));
        assert_eq!(poll_fn(|cx| saver.poll_saved(cx)).await.unwrap(), SaveId(4));

        drop(written);
        saver.queue(SaveId(5), GroupId(7), 5);
        saver.commit();
        assert!(poll_fn(|cx| saver.poll_saved(cx)).await.is_err());
    }
}
