//! Keeps diverged data until the operator discards it.
//!
//! Diverged data consists of writes that only this node's site had when the other site was
//! promoted, and that resync is about to overwrite. One thread saves it, and another reads it for
//! export through the manager.

mod encryption;
mod saver;
mod store;

use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::{io, thread};

use tokio::sync::watch;
use twinsite_api::sync::{
    Contact, DivergedSetId, DivergedStatus, ExportChunk, OrderId, Upload, Uploader,
};
use twinsite_cipher::{KeyId, MasterKeys};
use twinsite_protocol::node::{Diverged, GiveUpId, WriteBackRefused};
use twinsite_protocol::types::extent::{Content, Extent, Piece};
use twinsite_protocol::types::ids::{GroupId, Lane};
use twinsite_settings::NodeSettings;
use twinsite_storage::lane_folder;

use self::saver::{Job, Saver};
use self::store::{DivergedStore, Excerpt};
use super::space::Space;

const FOLDER: &str = "diverged";
const EXCERPT_BYTES: u64 = 2 << 20;
/// The most queued reads. Each export has one read in progress.
const READS_MAX: usize = 64;

/// What the manager is to be sent.
enum Read {
    Saved(OrderId, DivergedSetId, u64),
    Ready(Upload),
}

/// A handle on the two threads. None of its methods block.
#[derive(Clone)]
pub(super) struct DivergedHandle {
    /// The queue is bounded by the resync window, which waits for the saves, and by the manager's
    /// orders.
    jobs: Sender<Job>,
    reads: SyncSender<Read>,
    status: watch::Receiver<Vec<DivergedStatus>>,
}

impl DivergedHandle {
    /// Starts a lane's threads. Its folder must have been claimed. `saved` is called for each
    /// save once it is durable, in order within each group.
    pub(super) fn start(
        settings: &NodeSettings,
        lane: Lane,
        manager: &Contact,
        masters: Option<MasterKeys>,
        saved: impl Fn(GiveUpId) + Send + 'static,
    ) -> io::Result<DivergedHandle> {
        let root = std::path::absolute(lane_folder(&settings.dir, lane).join(FOLDER))?;
        let ((jobs, to_do), (reads, to_read)) = (mpsc::channel(), mpsc::sync_channel(READS_MAX));
        let (publish, status) = watch::channel(Vec::new());
        let (store, space) = (DivergedStore::load_with(root, masters)?, Space::new(settings));
        let read = store.reader();
        thread::Builder::new().name("diverged".into()).spawn(move || {
            let saver = Saver {
                store,
                jobs: to_do,
                status: publish,
                check_room_for: Box::new(move |bytes| space.check_room_for(bytes)),
                saved: Box::new(saved),
            };
            saver.run();
        })?;
        let uploader = Uploader::new(manager);
        thread::Builder::new()
            .name("export".into())
            .spawn(move || export(read, to_read, &uploader))?;
        Ok(DivergedHandle { jobs, reads, status })
    }

    pub(super) fn save(&self, id: GiveUpId, diverged: Diverged) {
        self.send(Job::Save(id, diverged));
    }

    pub(super) fn discard(&self, group: GroupId, revision: u64) {
        self.send(Job::Discard(group, revision));
    }

    pub(super) fn note_exported(&self, group: GroupId, revision: u64) {
        self.send(Job::NoteExported(group, revision));
    }

    pub(super) fn delete_group(&self, group: GroupId) {
        self.send(Job::DeleteGroup(group));
    }

    /// Calls `then` on the saver's thread once all is under the current one of `masters`.
    pub(super) fn reseal(&self, masters: MasterKeys, then: impl FnOnce() + Send + 'static) {
        self.send(Job::Reseal(masters, Box::new(then)));
    }

    pub(super) fn read(&self, order_id: OrderId, set: DivergedSetId, from: u64) {
        self.upload(Read::Saved(order_id, set, from));
    }

    pub(super) fn answer_write_back(&self, id: u64, lost: Result<Vec<Extent>, WriteBackRefused>) {
        let piece = |it: Extent| Piece { offset: it.offset, content: Content::Lost(it.len) };
        let chunk = |lost: Vec<_>| ExportChunk {
            pieces: lost.into_iter().map(piece).collect(),
            next: None,
        };
        self.upload(Read::Ready((OrderId(id), lost.map(chunk).map_err(|it| it.to_string()))));
    }

    fn upload(&self, read: Read) {
        if self.reads.try_send(read).is_err() {
            tracing::warn!("too many exports at once; one of them will time out");
        }
    }

    pub(super) fn status(&self) -> Vec<DivergedStatus> {
        self.status.borrow().clone()
    }

    fn send(&self, job: Job) {
        self.jobs.send(job).expect("the saver outlives every handle");
    }
}

/// For each set in a lane's folder, the master key that each copy of its key needs. It changes nothing.
pub(super) fn master_keys_in(
    lane_folder: &Path,
) -> io::Result<Vec<[io::Result<Option<KeyId>>; 2]>> {
    store::master_keys_in(&lane_folder.join(FOLDER))
}

/// Serves export reads. It needs no coordination with the saver, because an extent list names only
/// data that has been written.
fn export(
    read: impl Fn(DivergedSetId, u64, u64) -> Excerpt,
    reads: Receiver<Read>,
    uploader: &Uploader,
) {
    let excerpt = |set, from| {
        read(set, from, EXCERPT_BYTES).map(|(pieces, next)| ExportChunk { pieces, next })
    };
    for read in reads {
        uploader.deliver(&match read {
            Read::Saved(order_id, set, from) => (order_id, excerpt(set, from)),
            Read::Ready(upload) => upload,
        });
    }
}
