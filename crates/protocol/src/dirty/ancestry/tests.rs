//! Compares the record with a model that knows every sector of every image after every entry.

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::dirty::DirtyLogStep;
use crate::dirty::dirty_log::DirtyLog;
use crate::log::{Entry, Tail};
use crate::types::extent::{BLOCK, Content, Piece, SECTOR};
use crate::types::resync::StagingId;
use crate::types::snapshot::{SnapshotId, SnapshotMark, SnapshotOrder};
use crate::types::version::Version;

const SECTORS: u64 = 32;
const ALL: Extent = Extent { offset: 0, len: SECTORS * SECTOR };

/// Each sector has the index of the entry that wrote or created it.
type Images = BTreeMap<VolumeId, [u64; SECTORS as usize]>;

struct Survivor {
    log: Log,
    dirty_log: Option<DirtyLog>,
    /// After each entry.
    history: BTreeMap<Index, Images>,
    images: Images,
}

impl Survivor {
    fn new(version: Version) -> Survivor {
        let (log, history, images) = Default::default();
        let mut new = Survivor { log, dirty_log: None, history, images };
        new.commit(Entry::Version(version), None);
        [1, 2].into_iter().for_each(|it| {
            new.commit(Entry::Resize { volume: VolumeId(it), size: ALL.len }, None);
        });
        new
    }

    /// `instead` takes the place of what the entry does.
    fn commit(&mut self, entry: Entry, instead: Option<Applied>) {
        self.log.append(entry);
        let applied = instead.or(self.log.apply_next());
        let (index, images) = (self.log.committed().index, &mut self.images);
        match &applied {
            Some(Applied::Grown(volume, piece)) => {
                let (first, end) = (piece.offset / SECTOR, piece.extent().end() / SECTOR);
                images.get_mut(volume).unwrap()[first as usize..end as usize].fill(index.0);
            }
            Some(Applied::Created(volume)) => _ = images.insert(*volume, [index.0; _]),
            Some(Applied::Cloned(volume, image)) => _ = images.insert(*volume, images[image]),
            Some(Applied::RolledBack(all)) => _ = images.insert(all[0].0, images[&all[0].1]),
            Some(Applied::Moved(moves)) => {
                let taken = moves.iter().filter(|it| it.from == it.volume);
                taken.for_each(|it| _ = images.insert(it.to, images[&it.volume]));
            }
            _ => {}
        }
        images.retain(|image, _| self.log.has_image(*image));
        self.history.insert(index, images.clone());
        if let Some((dirty_log, applied)) = self.dirty_log.as_mut().zip(applied) {
            dirty_log.note_applied(&applied, &self.log);
        }
    }

    fn do_anything(&mut self, rng: &mut SmallRng) {
        let number = self.log.end().index.next().0;
        let mark = SnapshotMark { order: SnapshotOrder(number), id: SnapshotId(number << 16) };
        let volume = *self.log.volumes().keys().choose(rng).unwrap();
        let image = self.log.snapshots().images_of(volume).choose(rng);
        let (nothing, new) = (Entry::Resize { volume, size: ALL.len }, VolumeId(100 + number));
        match (rng.random_range(0..24), image) {
            (0 | 1, _) => self.commit(Entry::Snapshot(mark), None),
            (2, Some(image)) => {
                let order = self.log.snapshots().find(image).unwrap().0.order;
                self.commit(Entry::DeleteSnapshot(order), None);
            }
            (3, Some(it)) => self.commit(nothing, Some(Applied::RolledBack(vec![(volume, it)]))),
            (4, Some(origin)) => {
                self.commit(Entry::Clone { volume: new, origin, size: ALL.len }, None)
            }
            (5, _) if self.log.volumes().len() > 2 => self.commit(Entry::Delete { volume }, None),
            (6, _) => self.commit(Entry::Resize { volume: new, size: ALL.len }, None),
            _ => {
                let (offset, len) = match rng.random_bool(0.2) {
                    true => (rng.random_range(0..4) * BLOCK, BLOCK),
                    false => {
                        (rng.random_range(0..SECTORS) * SECTOR, SECTOR << rng.random_range(0..5))
                    }
                };
                let piece = Piece { offset, content: Content::Zero(len.min(ALL.len - offset)) };
                self.commit(nothing, Some(Applied::Grown(volume, piece.into())));
            }
        }
    }
}

#[test]
fn it_names_exactly_the_sectors_that_the_absent_copy_has_however_the_resync_has_fared() {
    let mut named = 0;
    for seed in 0..1000 {
        let (rng, mut survivor) =
            (&mut SmallRng::seed_from_u64(seed), Survivor::new(Version::TAGGED));
        (0..rng.random_range(0..20)).for_each(|_| survivor.do_anything(rng));
        let left = survivor.log.committed().index;
        survivor.dirty_log = Some(DirtyLog::since(Timeline::default(), &survivor.log));
        (0..rng.random_range(0..6)).for_each(|_| survivor.do_anything(rng));
        let theirs = Index(rng.random_range(left.0..=survivor.log.committed().index.0));
        let tail = Tail { base: survivor.log.committed(), ..Tail::default() };
        survivor.log.enter(View { number: 1, ..View::default() }, &tail);
        for _ in 0..rng.random_range(0..30) {
            survivor.do_anything(rng);
            if rng.random_bool(0.05) {
                let step = DirtyLogStep::Compare(StagingId(1));
                survivor.dirty_log.as_mut().unwrap().apply(&step, &survivor.log);
            }
        }
        let Survivor { log, dirty_log, history, images } = survivor;
        let mut dirty_log = dirty_log.unwrap();
        dirty_log.apply(&DirtyLogStep::Requeue, &log);
        dirty_log.validate().unwrap();
        let at = |index| LogPoint { timeline: Timeline::default(), index };
        for (image, sectors) in &images {
            assert_eq!(dirty_log.unchanged(*image, &[ALL], at(Index(left.0 - 1)), &log), None);
            let (origin, extents) = dirty_log
                .unchanged(*image, &[ALL], at(theirs), &log)
                .unwrap_or((*image, Vec::new()));
            for (sector, value) in sectors.iter().enumerate() {
                let extent = Extent { offset: sector as u64 * SECTOR, len: SECTOR };
                let is_named = extents.iter().any(|it| it.overlaps(extent));
                assert_eq!(is_named, *value <= theirs.0, "seed {seed}");
                assert!(!is_named || history[&theirs][&origin][sector] == *value, "seed {seed}");
                named += usize::from(is_named);
            }
        }
    }
    assert!(named > 10_000, "{named}");
}

#[test]
fn one_that_is_recalled_names_no_other_sectors_and_misses_only_those_of_restored_volumes() {
    let mut exact = 0;
    for seed in 0..1000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut survivor = Survivor::new(Version::SAFEGUARDS);
        (0..rng.random_range(0..20)).for_each(|_| survivor.do_anything(rng));
        let left = survivor.log.committed().index;
        survivor.dirty_log = Some(DirtyLog::since(Timeline::default(), &survivor.log));
        (0..rng.random_range(0..6)).for_each(|_| survivor.do_anything(rng));
        let theirs = Index(rng.random_range(left.0..=survivor.log.committed().index.0));
        let tail = Tail { base: survivor.log.committed(), ..Tail::default() };
        survivor.log.enter(View { number: 1, ..View::default() }, &tail);
        (0..rng.random_range(0..12)).for_each(|_| survivor.do_anything(rng));

        let mut stored = survivor.dirty_log.take().unwrap().in_format_of(&survivor.log);
        let is_exact = stored.uncompared.is_none();
        stored.recall_ancestry(&survivor.log);
        survivor.dirty_log = Some(stored);
        survivor.commit(Entry::Version(Version::TAGGED), None);
        (0..rng.random_range(0..12)).for_each(|_| survivor.do_anything(rng));
        let Survivor { log, dirty_log, history, images } = survivor;
        let mut dirty_log = dirty_log.unwrap();
        dirty_log.apply(&DirtyLogStep::Compare(StagingId(1)), &log);
        dirty_log.validate().unwrap();
        let at = LogPoint { timeline: Timeline::default(), index: theirs };
        for (image, sectors) in &images {
            let found = dirty_log.unchanged(*image, &[ALL], at, &log);
            let (origin, extents) = found.unwrap_or((*image, Vec::new()));
            for (sector, value) in sectors.iter().enumerate() {
                let extent = Extent { offset: sector as u64 * SECTOR, len: SECTOR };
                let is_named = extents.iter().any(|it| it.overlaps(extent));
                // A joiner supplies nothing of an image that it lacks.
                let supplied = history[&theirs].get(&origin).filter(|_| is_named);
                assert!(supplied.is_none_or(|it| it[sector] == *value), "seed {seed}");
                if is_exact && theirs == left && *value <= left.0 {
                    assert!(supplied.is_some(), "seed {seed}");
                    exact += 1;
                }
            }
        }
    }
    assert!(exact > 5000, "{exact}");
}
