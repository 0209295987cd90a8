//! The thread that owns the [`DivergedStore`]. Jobs that arrive during one save are batched into
//! the next.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use tokio::sync::watch;
use twinsite_api::sync::{DivergedSetId, DivergedStatus};
use twinsite_cipher::MasterKeys;
use twinsite_protocol::node::{Diverged, GiveUpId};
use twinsite_protocol::types::extent::Piece;
use twinsite_protocol::types::ids::{GroupId, GroupKey};

use super::store::DivergedStore;

const RETRY: Duration = Duration::from_millis(250);

/// Second copies are kept only while so many times their size is free, so they never fill a disk.
const ROOM_PER_COPY_BYTE: u64 = 4;

pub(super) enum Job {
    Save(GiveUpId, Diverged),
    /// Does nothing unless this is the revision of what the group has now.
    Discard(GroupId, u64),
    /// Nor does this.
    NoteExported(GroupId, u64),
    /// Also drops the group's saves that are waiting.
    DeleteGroup(GroupId),
    /// The function is called once nothing needs an earlier key.
    Reseal(MasterKeys, Box<dyn FnOnce() + Send>),
}

/// The groups of which something could not be saved, with their keys and the reason.
type Troubles = BTreeMap<GroupId, (GroupKey, io::Error)>;

pub(super) struct Saver {
    pub store: DivergedStore,
    pub jobs: Receiver<Job>,
    pub status: watch::Sender<Vec<DivergedStatus>>,
    pub check_room_for: Box<dyn Fn(u64) -> io::Result<()>>,
    pub saved: Box<dyn Fn(GiveUpId)>,
}

impl Saver {
    /// Runs jobs until the channel closes. A save is acknowledged only once it is durable, so while
    /// the disk fails, resync waits and the old data stays in place. Discards still run meanwhile,
    /// because they may free the space that is needed. So do the saves of other groups.
    pub(super) fn run(mut self) {
        let (mut unsaved, mut troubles) = (Vec::new(), Troubles::new());
        self.publish(&troubles);
        loop {
            let is_idle = unsaved.is_empty() && self.store.copy_bytes() == 0;
            let wait = if is_idle { Duration::MAX } else { RETRY };
            let first = match self.jobs.recv_timeout(wait) {
                Err(RecvTimeoutError::Disconnected) => return,
                first => first.ok(),
            };
            self.limit_copies();
            if first.is_none() && unsaved.is_empty() {
                continue;
            }
            for job in Vec::from_iter(first.into_iter().chain(self.jobs.try_iter())) {
                match job {
                    Job::Save(id, diverged) => unsaved.push((id, diverged)),
                    Job::Discard(group, revision) if self.is_listed(group, revision) => {
                        self.discard(group, &troubles);
                    }
                    Job::Discard(group, _) => {
                        tracing::warn!(%group, "ignored a discard of an earlier list of extents");
                    }
                    Job::NoteExported(group, revision) => {
                        if self.is_listed(group, revision)
                            && let Err(error) = self.store.note_exported(group)
                        {
                            tracing::error!(%group, %error, "cannot mark diverged extents as exported");
                        }
                    }
                    Job::Reseal(masters, then) => match self.store.reseal(masters) {
                        Ok(()) => then(),
                        Err(error) => {
                            tracing::error!(%error, "cannot give diverged extents the new master key");
                        }
                    },
                    Job::DeleteGroup(group) => {
                        let dropped = unsaved.extract_if(.., |(_, it)| it.group == group);
                        dropped.for_each(|(id, _)| (self.saved)(id));
                        self.discard(group, &troubles);
                    }
                }
            }
            let was_failing = !troubles.is_empty();
            troubles = self.save(&unsaved);
            // Publish before acknowledging, so that a group is never shown as in sync with only
            // part of its diverged data listed.
            self.publish(&troubles);
            let saved = unsaved.extract_if(.., |(_, it)| !troubles.contains_key(&it.group));
            saved.for_each(|(id, _)| (self.saved)(id));
            if let Some((_, error)) = troubles.values().next().filter(|_| !was_failing) {
                tracing::warn!(%error, "cannot save diverged extents; resync waits");
            }
        }
    }

    fn limit_copies(&mut self) {
        let is_full = |error: io::Error| error.kind() == io::ErrorKind::StorageFull;
        while let bytes @ 1.. = self.store.copy_bytes()
            && (self.check_room_for)(bytes * ROOM_PER_COPY_BYTE).is_err_and(is_full)
            && self.store.drop_largest_copy().is_ok()
        {
            tracing::warn!(
                "the disk is short of room, so some diverged extents are now kept only once"
            );
        }
    }

    fn is_listed(&self, group: GroupId, revision: u64) -> bool {
        self.status.borrow().iter().any(|it| (it.group, it.revision) == (group, revision))
    }

    fn discard(&mut self, group: GroupId, troubles: &Troubles) {
        if let Err(error) = self.store.discard(group) {
            tracing::error!(%group, %error, "cannot discard diverged extents");
        }
        // What is saved next needs a new revision, even if it has the same sets and sizes.
        if self.status.borrow().iter().any(|it| it.group == group) {
            self.publish(troubles);
        }
    }

    fn save(&mut self, unsaved: &[(GiveUpId, Diverged)]) -> Troubles {
        let mut sets = BTreeMap::<DivergedSetId, (GroupKey, Vec<&Piece>)>::new();
        for (_, diverged) in unsaved {
            let Diverged { group, ref key, timeline, salvaged_at, volume, ref pieces } = *diverged;
            let set = DivergedSetId { group, timeline, salvaged_at, volume, part: 0 };
            sets.entry(set).or_insert((*key, Vec::new())).1.extend(pieces);
        }
        let failures = sets.into_iter().filter_map(|(set, (key, pieces))| {
            let room = (self.check_room_for)(pieces.iter().map(|piece| piece.payload()).sum());
            let error = room.and_then(|()| self.store.add(set, key, pieces)).err()?;
            Some((set.group, (key, error)))
        });
        failures.collect()
    }

    fn publish(&self, troubles: &Troubles) {
        let mut groups = BTreeMap::new();
        let blank = |group, key| DivergedStatus {
            group,
            key,
            sets: Vec::new(),
            revision: rand::random(),
            trouble: None,
        };
        for status in self.store.status() {
            let group = status.set.group;
            let Some(key) = self.store.key(group) else { continue };
            groups.entry(group).or_insert_with(|| blank(group, key)).sets.push(status);
        }
        for (group, (key, error)) in troubles {
            let status = groups.entry(*group).or_insert_with(|| blank(*group, *key));
            status.trouble = Some(error.to_string());
        }
        for old in self.status.borrow().iter() {
            if let Some(new) = groups.get_mut(&old.group).filter(|new| new.sets == old.sets) {
                new.revision = old.revision;
            }
        }
        self.status.send_replace(groups.into_values().collect());
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
    use std::sync::mpsc::{Sender, channel};
    use std::thread::JoinHandle;

    use twinsite_extents::{Place, SUMS_SUFFIX};
    use twinsite_protocol::types::config::{Term, Timeline};
    use twinsite_protocol::types::extent::Content;
    use twinsite_protocol::types::ids::VolumeId;
    use twinsite_protocol::types::position::Index;

    use super::super::store::place;
    use super::*;

    fn block(offset: u64) -> Diverged {
        let pieces = vec![Piece { offset, content: Content::Data(vec![7; 4096].into()) }];
        let timeline = Timeline {
            promotions: 12,
            term: Term { counter: 3, nonce: 0xfeed, ..Term::default() },
        };
        Diverged {
            group: GroupId(0xab),
            key: GroupKey([9; 16]),
            timeline,
            salvaged_at: None,
            volume: VolumeId(0xcd),
            pieces,
        }
    }

    #[test]
    fn the_same_block_of_two_images_is_kept_twice() {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().join("diverged");
        let Diverged { group, key, timeline, volume, pieces, .. } = block(0);
        let images = [None, Some(Index(7)), Some(Index(0x1f))];
        let sets = images.map(|salvaged_at| DivergedSetId {
            group,
            timeline,
            salvaged_at,
            volume,
            part: 0,
        });
        let mut store = DivergedStore::load(root.clone()).unwrap();
        sets.iter().for_each(|set| store.add(*set, key, &pieces).unwrap());
        let kept = Vec::from_iter(
            DivergedStore::load(root).unwrap().status().map(|it| (it.set, it.bytes)),
        );
        assert_eq!(kept, sets.map(|set| (set, 4096)));
    }

    /// Runs a saver until it has tried these, and returns the saves that it has acknowledged.
    fn save(store: DivergedStore, all: impl IntoIterator<Item = Diverged>) -> Vec<GiveUpId> {
        let ((send, jobs), (answer, answers)) = (channel(), channel());
        (1..).zip(all).for_each(|(id, it)| send.send(Job::Save(GiveUpId(id), it)).unwrap());
        drop(send);
        let status = watch::channel(Vec::new()).0;
        let saved = Box::new(move |id| answer.send(id).unwrap());
        Saver { store, jobs, status, check_room_for: Box::new(|_| Ok(())), saved }.run();
        answers.into_iter().collect()
    }

    #[test]
    fn a_group_that_cannot_save_holds_up_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let store = DivergedStore::load(folder.path().into()).unwrap();
        std::fs::write(folder.path().join(block(0).group.to_string()), "").unwrap();
        let other = Diverged { group: GroupId(0xac), ..block(0) };
        assert_eq!(save(store, [block(0), other]), [GiveUpId(2)]);
    }

    #[test]
    fn a_set_with_damaged_checksums_is_left_as_it_is_and_continued_in_another() {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().join("diverged");
        let load = || DivergedStore::load(root.clone()).unwrap();
        let sums = |set| {
            let Place { folder, name } = place(&root, set);
            folder.join(name + SUMS_SUFFIX)
        };
        save(load(), [block(0)]);
        let first = load().status().next().unwrap().set;
        std::fs::write(sums(first), "rot").unwrap();
        assert_eq!(save(load(), [block(8192)]), [GiveUpId(1)]);
        assert_eq!(save(load(), [block(16_384)]), [GiveUpId(1)]);
        let [second, third] = [1, 2].map(|part| DivergedSetId { part, ..first });
        let kept = Vec::from_iter(load().status().map(|it| (it.set, it.bytes)));
        assert_eq!(kept, [(second, 8192), (first, 512)]);
        assert_eq!(std::fs::read(sums(first)).unwrap(), b"rot");

        // The checksums go while the node runs. The saver tries again after an error.
        let mut store = load();
        std::fs::remove_file(sums(second)).unwrap();
        let Diverged { key, pieces, .. } = block(32_768);
        store.add(first, key, &pieces).unwrap_err();
        store.add(first, key, &pieces).unwrap();
        assert_eq!(Vec::from_iter(store.status().map(|it| it.set)), [third, first, second]);
        assert_eq!(place(&root, third).read(0, u64::MAX).unwrap().0, pieces);
    }

    /// A saver on its own thread, whose disk has room only while `room` is above zero.
    struct Running {
        jobs: Sender<Job>,
        answers: Receiver<GiveUpId>,
        shown: watch::Receiver<Vec<DivergedStatus>>,
        /// How many more saves the disk takes.
        room: Arc<AtomicU32>,
        thread: JoinHandle<()>,
    }

    impl Running {
        fn start(root: &Path, room: u32) -> Running {
            let ((send, jobs), (answer, answers)) = (channel(), channel());
            let (status, shown) = watch::channel(Vec::new());
            let room = Arc::new(AtomicU32::new(room));
            let (store, left) = (DivergedStore::load(root.into()).unwrap(), room.clone());
            let thread = std::thread::spawn(move || {
                let check_room_for = Box::new(move |_| {
                    let taken = left.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1));
                    taken.map(drop).map_err(|_| io::ErrorKind::StorageFull.into())
                });
                let saved = Box::new(move |id| answer.send(id).unwrap());
                Saver { store, jobs, status, check_room_for, saved }.run();
            });
            Running { jobs: send, answers, shown, room, thread }
        }

        /// Saves a block, and returns the order that discards all that is listed then.
        fn save(&self, offset: u64) -> impl Fn() -> Job + use<> {
            self.jobs.send(Job::Save(GiveUpId(offset), block(offset))).unwrap();
            assert_eq!(self.answers.recv(), Ok(GiveUpId(offset)));
            let DivergedStatus { group, revision, .. } = self.shown.borrow()[0];
            move || Job::Discard(group, revision)
        }

        /// Runs a last job, and returns how many bytes are listed after it.
        fn end_with(self, job: Job) -> u64 {
            self.jobs.send(job).unwrap();
            drop(self.jobs);
            self.thread.join().unwrap();
            self.shown.borrow().iter().flat_map(|it| &it.sets).map(|it| it.bytes).sum()
        }
    }

    #[tokio::test]
    async fn a_discard_that_is_repeated_keeps_what_has_been_saved_since() {
        let folder = tempfile::tempdir().unwrap();
        let mut saver = Running::start(folder.path(), u32::MAX);
        let discard = saver.save(0);
        saver.jobs.send(discard()).unwrap();
        saver.shown.wait_for(Vec::is_empty).await.unwrap();
        let _ = saver.save(8192);
        assert_eq!(saver.end_with(discard()), 4096);
        assert_eq!(Running::start(folder.path(), 0).end_with(discard()), 4096);
    }

    #[test]
    fn a_discard_keeps_what_was_saved_while_it_was_on_its_way() {
        let folder = tempfile::tempdir().unwrap();
        let saver = Running::start(folder.path(), u32::MAX);
        let discard = saver.save(0);
        let _ = saver.save(8192);
        assert_eq!(saver.end_with(discard()), 8192);
    }

    #[tokio::test]
    async fn a_set_counts_as_exported_through_restarts_until_more_is_saved() {
        let folder = tempfile::tempdir().unwrap();
        let is_exported =
            || DivergedStore::load(folder.path().into()).unwrap().status().all(|it| it.exported);
        let note =
            |saver: &Running| Job::NoteExported(block(0).group, saver.shown.borrow()[0].revision);
        let mut saver = Running::start(folder.path(), u32::MAX);
        let _ = saver.save(0);
        let late = note(&saver);
        saver.jobs.send(note(&saver)).unwrap();
        saver.shown.wait_for(|all| all[0].sets[0].exported).await.unwrap();
        assert!(is_exported());
        let _ = saver.save(8192);
        assert!(!saver.shown.borrow()[0].sets[0].exported);
        saver.end_with(late);
        assert!(!is_exported());
    }

    #[test]
    fn the_second_copy_stays_only_while_there_is_room() {
        for (room, copy_bytes) in [(u32::MAX, 4096), (1, 0)] {
            let folder = tempfile::tempdir().unwrap();
            let saver = Running::start(folder.path(), room);
            let _ = saver.save(0);
            assert_eq!(saver.end_with(Job::DeleteGroup(GroupId(0xac))), 4096);
            assert_eq!(DivergedStore::load(folder.path().into()).unwrap().copy_bytes(), copy_bytes);
        }
    }

    #[tokio::test]
    async fn a_node_that_cannot_save_more_carries_out_a_discard() {
        let folder = tempfile::tempdir().unwrap();
        let mut saver = Running::start(folder.path(), 1);
        let discard = saver.save(0);
        saver.jobs.send(Job::Save(GiveUpId(1), block(8192))).unwrap();
        saver.shown.wait_for(|all| all[0].trouble.is_some()).await.unwrap();
        assert_eq!(saver.end_with(discard()), 0);
    }

    #[tokio::test]
    async fn a_save_that_waits_when_its_group_is_deleted_is_never_written() {
        let folder = tempfile::tempdir().unwrap();
        let mut saver = Running::start(folder.path(), 0);
        saver.jobs.send(Job::Save(GiveUpId(1), block(0))).unwrap();
        saver.shown.wait_for(|all| !all.is_empty()).await.unwrap();
        saver.jobs.send(Job::DeleteGroup(block(0).group)).unwrap();
        saver.room.store(u32::MAX, SeqCst);
        assert_eq!(saver.answers.recv(), Ok(GiveUpId(1)));
        assert_eq!(saver.end_with(Job::DeleteGroup(GroupId(0xac))), 0);
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    }

    #[tokio::test]
    async fn a_full_disk_delays_the_answers_and_loses_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().join("diverged");
        let ((send, jobs), (answer, answers)) = (channel(), channel());
        let (status, mut shown) = watch::channel(Vec::new());
        let full = Arc::new(AtomicBool::new(true));
        let (store, is_full) = (DivergedStore::load(root.clone()).unwrap(), full.clone());
        std::thread::spawn(move || {
            let check_room_for = Box::new(move |_| match is_full.load(SeqCst) {
                true => Err(io::ErrorKind::StorageFull.into()),
                false => Ok(()),
            });
            let saved = Box::new(move |id| answer.send(id).unwrap());
            Saver { store, jobs, status, check_room_for, saved }.run();
        });

        for (id, offset) in [(1, 0), (2, 8192), (3, 0)] {
            send.send(Job::Save(GiveUpId(id), block(offset))).unwrap();
        }
        shown.wait_for(|all| all.iter().any(|it| it.trouble.is_some())).await.unwrap();
        assert!(answers.try_recv().is_err());

        full.store(false, SeqCst);
        assert_eq!(Vec::from_iter(answers.iter().take(3)), [1, 2, 3].map(GiveUpId));
        let saved = shown.wait_for(|all| all[0].trouble.is_none()).await.unwrap()[0].clone();
        assert_eq!((saved.sets[0].bytes, saved.sets[0].extents), (8192, 2));
        let reloaded = DivergedStore::load(root.clone()).unwrap();
        assert_eq!(Vec::from_iter(reloaded.status()), saved.sets);
        assert_eq!([reloaded.key(saved.group), Some(saved.key)], [Some(block(0).key); 2]);

        send.send(Job::Discard(saved.group, saved.revision)).unwrap();
        shown.wait_for(Vec::is_empty).await.unwrap();
        assert_eq!(std::fs::read_dir(root).unwrap().count(), 0);
    }
}
