//! Group commit: one batch is written to the disk while the next accumulates.

use std::collections::BTreeMap;
use std::io;
use std::task::{Context, Poll, ready};

use tokio::sync::mpsc;
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::witness::SaveId;

use super::store::Change;

type Batch<C> = BTreeMap<GroupId, Vec<C>>;

pub(super) struct Saver<C> {
    /// The next batch. A group's whole record replaces its earlier changes, so a slow disk cannot make
    /// this grow without bound.
    gathering: Batch<C>,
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
            while let Some(batch) = to_save.blocking_recv() {
                let of_group = |(group, all)| Vec::into_iter(all).map(move |it| (group, it));
                let _ = saved.blocking_send(save(batch.into_iter().flat_map(of_group).collect()));
            }
        })?;
        Ok(Saver {
            gathering: Batch::new(),
            last_queued: SaveId(0),
            saving: None,
            batches,
            outcomes,
        })
    }

    pub(super) fn queue(&mut self, id: SaveId, group: GroupId, change: C) {
        let changes = self.gathering.entry(group).or_default();
        if change.is_whole() {
            changes.clear();
        }
        changes.push(change);
        self.last_queued = id;
    }

    /// Starts writing the accumulated batch, unless another is being written.
    pub(super) fn commit(&mut self) {
        if self.saving.is_none() && !self.gathering.is_empty() {
            self.saving = Some(self.last_queued);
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
        assert_eq!(written.recv().unwrap(), [(GroupId(8), 3), (GroupId(8), 4)]);
        assert_eq!(poll_fn(|cx| saver.poll_saved(cx)).await.unwrap(), SaveId(4));

        drop(written);
        saver.queue(SaveId(5), GroupId(7), 5);
        saver.commit();
        assert!(poll_fn(|cx| saver.poll_saved(cx)).await.is_err());
    }
}
