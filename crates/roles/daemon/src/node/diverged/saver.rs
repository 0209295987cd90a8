//! The thread that owns the [`DivergedStore`]. Jobs that arrive during one save are batched into
//! the next.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use tokio::sync::watch;
use twinsite_api::sync::{DivergedSetId, DivergedStatus};
use twinsite_protocol::node::{Diverged, GiveUpId};
use twinsite_protocol::types::extent::Piece;
use twinsite_protocol::types::ids::{GroupId, GroupKey};

use super::store::DivergedStore;

const RETRY: Duration = Duration::from_millis(250);

pub(super) enum Job {
    Save(GiveUpId, Diverged),
    Discard(GroupId),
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
        let (mut unsaved, mut was_failing) = (Vec::new(), false);
        self.publish(&Troubles::new());
        loop {
            let wait = if unsaved.is_empty() { Duration::MAX } else { RETRY };
            let first = match self.jobs.recv_timeout(wait) {
                Err(RecvTimeoutError::Disconnected) => return,
                first => first.ok(),
            };
            for job in first.into_iter().chain(self.jobs.try_iter()) {
                match job {
                    Job::Save(id, diverged) => unsaved.push((id, diverged)),
                    Job::Discard(group) => self.store.discard(group).unwrap_or_else(|error| {
                        tracing::error!(?group, %error, "cannot discard diverged extents");
                    }),
                }
            }
            let troubles = self.save(&unsaved);
            // Publish before acknowledging, so that a group is never shown as in sync with only
            // part of its diverged data listed.
            self.publish(&troubles);
            let saved = unsaved.extract_if(.., |(_, it)| !troubles.contains_key(&it.group));
            saved.for_each(|(id, _)| (self.saved)(id));
            if let Some((_, error)) = troubles.values().next().filter(|_| !was_failing) {
                tracing::warn!(%error, "cannot save diverged extents; resync waits");
            }
            was_failing = !troubles.is_empty();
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
        let blank = |group, key| DivergedStatus { group, key, sets: Vec::new(), trouble: None };
        for status in self.store.status() {
            let group = status.set.group;
            let Some(key) = self.store.key(group) else { continue };
            groups.entry(group).or_insert_with(|| blank(group, key)).sets.push(status);
        }
        for (group, (key, error)) in troubles {
            let status = groups.entry(*group).or_insert_with(|| blank(*group, *key));
            status.trouble = Some(error.to_string());
        }
        self.status.send_replace(groups.into_values().collect());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    use std::sync::mpsc::channel;

    use twinsite_extents::{Place, SUMS_SUFFIX};
    use twinsite_protocol::types::config::{Term, Timeline};
    use twinsite_protocol::types::extent::Content;
    use twinsite_protocol::types::ids::VolumeId;
    use twinsite_protocol::types::log::Index;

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

        send.send(Job::Discard(GroupId(0xab))).unwrap();
        shown.wait_for(Vec::is_empty).await.unwrap();
        assert_eq!(std::fs::read_dir(root).unwrap().count(), 0);
    }
}
