//! Group commit: one batch is written to the disk while the next accumulates.

use std::io;
use std::task::{Context, Poll, ready};

use tokio::sync::mpsc;
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::witness::SaveId;

use super::group_records::Batch;

pub(super) struct Saver<D> {
    /// The next batch. A group's newer record replaces its older one, so a slow disk cannot make
    /// this grow without bound.
    gathering: Batch<D>,
    last_queued: SaveId,
    /// The id of the last save in the batch that is being written.
    saving: Option<SaveId>,
    batches: mpsc::Sender<Batch<D>>,
    outcomes: mpsc::Receiver<Result<(), redb::Error>>,
}

impl<D: Send + 'static> Saver<D> {
    /// Starts the thread that calls `save`.
    pub(super) fn start(
        mut save: impl FnMut(Batch<D>) -> Result<(), redb::Error> + Send + 'static,
    ) -> io::Result<Saver<D>> {
        let (batches, mut to_save) = mpsc::channel(1);
        let (saved, outcomes) = mpsc::channel(1);
        std::thread::Builder::new().name("group-records".into()).spawn(move || {
            while let Some(batch) = to_save.blocking_recv() {
                let _ = saved.blocking_send(save(batch));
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

    pub(super) fn queue(&mut self, id: SaveId, group: GroupId, group_record: Option<D>) {
        self.gathering.insert(group, group_record);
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

    #[tokio::test]
    async fn saves_gather_behind_a_busy_disk_and_are_reported_only_when_durable() {
        let (disk, written) = std::sync::mpsc::sync_channel(0);
        let mut saver = Saver::start(move |batch| {
            disk.send(batch).map_err(|_| io::Error::other("the disk is gone").into())
        })
        .unwrap();
        for (id, group) in [(1, 7), (2, 8), (3, 8)] {
            saver.queue(SaveId(id), GroupId(group), Some(id));
            saver.commit();
        }
        assert!(poll_fn(|cx| Poll::Ready(saver.poll_saved(cx))).await.is_pending());
        assert_eq!(written.recv().unwrap(), [(GroupId(7), Some(1))].into());
        assert_eq!(poll_fn(|cx| saver.poll_saved(cx)).await.unwrap(), SaveId(1));
        saver.commit();
        assert_eq!(written.recv().unwrap(), [(GroupId(8), Some(3))].into());
        assert_eq!(poll_fn(|cx| saver.poll_saved(cx)).await.unwrap(), SaveId(3));

        drop(written);
        saver.queue(SaveId(4), GroupId(7), None);
        saver.commit();
        assert!(poll_fn(|cx| saver.poll_saved(cx)).await.is_err());
    }
}
