//! Reads that fail although nothing on the disk is damaged.

use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use twinsite_protocol::types::extent::{Content, Extent, Piece};
use twinsite_protocol::types::store::{Answer, Asker, Change, LostSum, Query, block_sum};
use twinsite_storage::{
    Disk, DiskError, FileId, FileKind, Geometry, OpenError, ReadFault, Shape, SimDisk,
};

use crate::model::{Model, Op, SECTORS, Sector, VOLUMES, any_op, image_id, read};
use crate::rig::{Rig, all_copies, rng};

const GEOMETRY: Geometry = Geometry { journal_bytes: 1 << 20, ..Geometry::TINY };

/// Faults that the retries outlast.
const SHORT: [ReadFault; 4] = [
    ReadFault::Sector { times: 1 },
    ReadFault::Sector { times: 2 },
    ReadFault::Sector { times: 9 },
    ReadFault::Outage(Duration::from_secs(3)),
];
const LONG_OUTAGE: ReadFault = ReadFault::Outage(Duration::MAX);

fn write(sectors: std::ops::Range<u64>, byte: u8) -> Op {
    Op::Write { volume: 0, sectors, value: Sector::Data(byte) }
}

/// Its map is in a chain, and its next checkpoint reads index pages and data blocks.
fn with_unsaved_writes() -> Rig {
    let mut rig = Rig::new(GEOMETRY);
    rig.run([0, 1].map(|volume| Op::Write { volume, sectors: 0..SECTORS, value: Sector::Data(1) }));
    rig.checkpoint();
    rig.run([write(8..16, 2)]);
    rig.run([write(41..42, 3)]);
    rig
}

fn assert_recovers_all(disk: &mut SimDisk, ops: &[Op]) {
    let mut rig = Rig::recover(disk, GEOMETRY).unwrap();
    assert_eq!(rig.ops, ops);
    assert_eq!(rig.image(), Model::of(ops).image);
}

/// Runs `trial` with each number of reads before the fault, until it says that the fault never came.
fn at_every_read(mut trial: impl FnMut(u64) -> bool) {
    assert!((0..).take_while(|reads| trial(*reads)).count() > 1);
}

#[test]
fn a_checkpoint_loses_nothing_to_a_read_that_fails_in_passing() {
    for fault in SHORT {
        at_every_read(|reads| {
            let mut rig = with_unsaved_writes();
            rig.disk.fail_reads_after(reads, fault);
            rig.checkpoint();
            let struck = rig.disk.end_read_fault();
            assert_eq!(rig.image(), Model::of(&rig.ops).image, "{fault:?} after {reads} reads");
            struck
        });
    }
}

#[test]
fn a_query_is_answered_despite_a_read_that_fails_in_passing() {
    let mut rig = with_unsaved_writes();
    for fault in SHORT {
        at_every_read(|reads| {
            rig.disk.fail_reads_after(reads, fault);
            assert_eq!(rig.image(), Model::of(&rig.ops).image, "{fault:?} after {reads} reads");
            rig.disk.end_read_fault()
        });
    }
}

#[test]
fn a_checkpoint_fails_and_gives_nothing_up_if_every_read_goes_on_failing() {
    at_every_read(|reads| {
        let mut rig = with_unsaved_writes();
        rig.disk.fail_reads_after(reads, LONG_OUTAGE);
        rig.journal.want_checkpoint();
        let failed = matches!(rig.settle(), Err(DiskError::Failed { .. }));
        assert_eq!(failed, rig.disk.end_read_fault());
        assert_recovers_all(&mut rig.disk, &rig.ops);
        failed
    });
}

#[test]
fn recovery_loses_nothing_to_failed_reads() {
    let rig = with_unsaved_writes();
    for fault in SHORT.into_iter().chain([LONG_OUTAGE]) {
        at_every_read(|reads| {
            let mut disk = rig.disk.clone();
            disk.fail_reads_after(reads, fault);
            let outcome = Rig::recover(&mut disk, GEOMETRY).map(drop);
            let struck = disk.end_read_fault();
            match struck && fault == LONG_OUTAGE {
                true => assert!(matches!(outcome, Err(OpenError::Disk(_))), "{outcome:?}"),
                false => outcome.unwrap(),
            }
            assert_recovers_all(&mut disk, &rig.ops);
            struck
        });
    }
}

/// The engine would move the files of a corrupt one aside, and start empty.
#[test]
fn an_unreadable_checkpoint_or_map_is_not_called_corrupt_and_is_left_as_it_is() {
    let rig = with_unsaved_writes();
    let checkpoints = [0, 1].map(FileId::Checkpoint);
    for files in [checkpoints, [0, 1].map(|copy| FileId::Map { slot: false, copy })] {
        let mut disk = rig.disk.clone();
        files.iter().for_each(|file| disk.set_unreadable(*file, 0, true));
        let outcome = Rig::recover(&mut disk, GEOMETRY).map(drop);
        assert!(matches!(outcome, Err(OpenError::UnreadableCheckpoint)), "{outcome:?}");
        disk.set_unreadable(files[1], 0, false);
        assert_recovers_all(&mut disk, &rig.ops);
    }
}

/// Every block of one kind of file has a bad sector. The volume's blocks were written one at a time
/// and backwards, so that no two can be read together.
fn with_many_bad_sectors(file: FileId) -> Rig {
    let store = Shape { segments_per_file: 1 << 10, ..GEOMETRY.store };
    let mut rig = Rig::new(Geometry { store, ..GEOMETRY });
    for block in (0..SECTORS / 8).rev() {
        rig.run([write(8 * block..8 * block + 8, 1)]);
        rig.checkpoint();
    }
    let len = rig.disk.size(file).unwrap().unwrap();
    for file in all_copies(file) {
        (0..len).step_by(4096).for_each(|offset| rig.disk.set_unreadable(file, offset, true));
    }
    rig
}

/// A query holds up the next checkpoint but one, and a checkpoint holds up the journal.
#[test]
fn the_bad_sectors_of_one_query_or_checkpoint_share_one_wait() {
    for file in [FileId::Data(0), FileId::Index(0)] {
        let mut rig = with_many_bad_sectors(file);
        assert!(rig.image().values().all(|sector| *sector == Sector::Lost));
        let for_the_query = rig.disk.paused();
        rig.run((0..SECTORS / 8).map(|block| write(8 * block + 3..8 * block + 4, 2)));
        rig.checkpoint();
        assert_eq!(rig.losses.len(), 1);
        for paused in [for_the_query, rig.disk.paused() - for_the_query] {
            assert_eq!(paused.as_secs(), 2, "{file}: {paused:?}");
        }
    }
}

const LARGE: Geometry = Geometry { journal_bytes: 64 << 20, ..Geometry::PRODUCTION };

/// Small pages, and a journal that takes a write to each of them.
const MANY_PAGES: Geometry = Geometry { store: Shape { leaf_entries: 2, ..LARGE.store }, ..LARGE };

fn filled(geometry: Geometry, blocks: u64) -> Rig {
    let mut rig = Rig::new(geometry);
    rig.run((0..blocks).map(|block| write(8 * block..8 * block + 8, 1)));
    rig.checkpoint();
    rig
}

fn write_first_sectors(rig: &mut Rig, blocks: std::ops::Range<u64>) {
    rig.run(blocks.map(|block| write(8 * block..8 * block + 1, 2)));
}

fn lost_pieces(rig: &mut Rig, blocks: u64) -> usize {
    let pieces = read(&rig.store, &mut rig.disk, 0, &[Extent::of_blocks(0..blocks)], u64::MAX);
    pieces.iter().filter(|piece| piece.is_lost()).count()
}

#[test]
fn a_checkpoint_fails_rather_than_give_up_more_unreadable_places_than_it_can_keep() {
    for (geometry, kind) in [(LARGE, FileKind::Data), (MANY_PAGES, FileKind::Index)] {
        let step = if kind == FileKind::Data { 1 } else { geometry.store.leaf_entries as u64 };
        let mut rig = filled(geometry, 2049 * step);
        let places = fail_blocks(&mut rig, |file| file.kind() == kind);
        rig.run((0..2049).map(|place| write(8 * place * step..8 * place * step + 1, 2)));
        rig.journal.want_checkpoint();
        assert!(matches!(rig.settle(), Err(DiskError::Failed { .. })), "{kind:?}");
        assert!(Rig::recover(&mut rig.disk, geometry).is_err(), "{kind:?}");
        mend(&mut rig, places);
        let mut recovered = Rig::recover(&mut rig.disk, geometry).unwrap();
        assert_eq!(recovered.ops, rig.ops);
        assert_eq!(lost_pieces(&mut recovered, 2049 * step), 0, "{kind:?}");
    }
}

#[test]
fn corrupt_blocks_stop_no_checkpoint_and_leave_room_for_1024_unreadable_ones() {
    let mut rig = filled(LARGE, 4096);
    rig.disk.write_at(FileId::Data(0), 0, &vec![9; 3072 * 4096]).unwrap();
    write_first_sectors(&mut rig, 0..3072);
    rig.checkpoint();
    let places = fail_blocks(&mut rig, |file| file.kind() == FileKind::Data);
    write_first_sectors(&mut rig, 3072..4096);
    rig.checkpoint();
    mend(&mut rig, places);
    assert_eq!(lost_pieces(&mut rig, 4096), 3072);
}

proptest! {
    #[test]
    fn no_passing_read_error_loses_a_block(
        rounds in vec((vec(any_op(), 0..8), 0..12u64, prop::sample::select(&SHORT[..]), any::<bool>()), 1..8),
    ) {
        let mut rig = Rig::new(GEOMETRY);
        let mut all = Vec::new();
        for (ops, reads, fault, restarts) in rounds {
            all.extend(ops.clone());
            rig.disk.fail_reads_after(reads, fault);
            rig.run(ops);
            match restarts {
                true => rig = Rig::recover(&mut rig.disk, GEOMETRY).unwrap(),
                false => rig.checkpoint(),
            }
            rig.disk.end_read_fault();
        }
        prop_assert_eq!(&rig.ops, &all);
        prop_assert_eq!(rig.image(), Model::of(&all).image);
    }
}

/// Makes the blocks of the store that `picks` chooses unreadable, and returns their places.
pub(crate) fn fail_blocks(
    rig: &mut Rig,
    mut picks: impl FnMut(FileId) -> bool,
) -> Vec<(FileId, u64)> {
    let kinds = [FileId::Data, FileId::Index, FileId::IndexCopy];
    let mut places = Vec::new();
    for file in (0..64).flat_map(|number| kinds.map(|kind| kind(number))) {
        let len = rig.disk.size(file).unwrap().unwrap_or(0);
        places.extend((0..len).step_by(4096).filter(|_| picks(file)).map(|offset| (file, offset)));
    }
    places.iter().for_each(|(file, offset)| rig.disk.set_unreadable(*file, *offset, true));
    places
}

pub(crate) fn mend(rig: &mut Rig, places: Vec<(FileId, u64)>) {
    places.into_iter().for_each(|(file, offset)| rig.disk.set_unreadable(file, offset, false));
}

#[test]
fn what_a_checkpoint_could_not_read_is_served_once_it_can_be_read_again() {
    for kind in [FileKind::Index, FileKind::Data] {
        let mut rig = with_unsaved_writes();
        let places = fail_blocks(&mut rig, |file| file.kind() == kind);
        rig.checkpoint();
        assert_eq!(rig.losses.len(), 1);
        rig = Rig::recover(&mut rig.disk, GEOMETRY).unwrap();
        let image = rig.image();
        assert_eq!([image[&(0, 40)], image[&(0, 41)]], [Sector::Lost, Sector::Data(3)]);
        mend(&mut rig, places);
        assert_eq!(rig.image(), Model::of(&rig.ops).image, "{kind:?}");
    }
}

#[test]
fn an_unreadable_block_of_zeros_reads_the_same_whatever_else_fails_in_passing() {
    at_every_read(|reads| {
        let (mut rig, extent) = (Rig::new(GEOMETRY), Extent::of_blocks(0..1));
        let piece = Piece { offset: 0, content: Content::Data(vec![0; 4096].into()) };
        rig.store.apply(Change::Write { volume: image_id(0), piece: piece.into() });
        rig.run([write(64..72, 1)]);
        rig.checkpoint();
        fail_blocks(&mut rig, |file| file.kind() == FileKind::Data);
        rig.disk.fail_reads_after(reads, ReadFault::Sector { times: 2 });
        let pieces = read(&rig.store, &mut rig.disk, 0, &[extent], u64::MAX);
        assert!(!pieces.iter().any(Piece::is_lost), "after {reads} reads");
        rig.disk.end_read_fault()
    });
}

/// The checksums of the lost sectors that a resync's read of volume 0 gives, and where it ends.
fn lost_sums(rig: &mut Rig, budget: u64) -> (Vec<LostSum>, u64) {
    let (volume, extents) = (image_id(0), vec![Extent { offset: 0, len: SECTORS * 512 }]);
    let read = rig.store.read(Query::Read { volume, extents, budget }).asked_by(Asker::Source);
    let (pieces, sums) = match read.answer(&mut rig.disk).unwrap() {
        Answer::ReadWithSums(pieces, sums) => (pieces, sums),
        Answer::Read(pieces) => (pieces, Vec::new()),
        other => panic!("a read was answered with {other:?}"),
    };
    (sums, pieces.last().unwrap().extent().end())
}

/// Makes the first `blocks` of the first data file fail their checksums.
fn rot_data(rig: &mut Rig, blocks: u64) {
    (0..blocks)
        .for_each(|block| rig.disk.write_at(FileId::Data(0), block * 4096, &[9; 4096]).unwrap());
}

#[test]
fn a_source_is_told_the_checksums_of_rotten_blocks_for_the_sectors_that_are_as_they_were() {
    let mut rig = Rig::new(Geometry::PRODUCTION.with_journal_bytes(1 << 20));
    let lost = Op::Write { volume: 0, sectors: 16..17, value: Sector::Lost };
    rig.run([write(0..8, 1), write(8..32, 2), lost]);
    rig.checkpoint();
    assert_eq!(lost_sums(&mut rig, u64::MAX).0, []);
    rot_data(&mut rig, 4);
    rig.run([write(10..12, 3), write(24..32, 4)]);
    let sum = |first: u64, end: u64, byte| LostSum {
        extent: Extent { offset: first * 512, len: (end - first) * 512 },
        sum: block_sum(&[byte; 4096]),
        rotten: vec![9; 4096].into(),
    };
    // The third block was stored with a lost sector, and the fourth has been written since.
    for _ in 0..2 {
        assert_eq!(lost_sums(&mut rig, u64::MAX).0, [sum(0, 8, 1), sum(8, 10, 2), sum(12, 16, 2)]);
        assert_eq!(lost_sums(&mut rig, 4096), (vec![sum(0, 8, 1)], 4096));
        rig.checkpoint();
    }
}

proptest! {
    /// A block with the checksum is one that the volume has had at some time. Whichever it is, it must
    /// have the current contents of the sectors.
    #[test]
    fn a_checksum_never_names_a_block_with_stale_sectors(
        rounds in vec((vec(any_op(), 1..12), any::<u64>()), 1..6),
    ) {
        let mut rig = Rig::new(GEOMETRY);
        let mut blocks = std::collections::BTreeMap::new();
        for (ops, seed) in rounds {
            rig.run(ops);
            let model = Model::of(&rig.ops);
            let byte = |sector| match model.image.get(&(0, sector)) {
                Some(Sector::Data(byte)) => Some(*byte),
                Some(Sector::Lost) => None,
                _ => Some(0),
            };
            for LostSum { extent, sum, .. } in lost_sums(&mut rig, u64::MAX).0 {
                let Some(block): Option<&[u8; 4096]> = blocks.get(&sum) else { continue };
                for sector in extent.offset / 512..extent.end() / 512 {
                    prop_assert_eq!(Some(block[sector as usize % 8 * 512]), byte(sector));
                }
            }
            for first in (0..SECTORS).step_by(8) {
                let block = std::array::from_fn(|at| byte(first + at as u64 / 512).unwrap_or(0));
                blocks.insert(block_sum(&block), block);
            }
            rig.checkpoint();
            let mut random = rng(seed);
            (0..8).for_each(|_| _ = rig.disk.rot(FileKind::Data, &mut random));
        }
    }
}

#[test]
fn an_export_is_told_of_a_read_that_fails_and_not_of_a_wrong_checksum() {
    let is_in_part = |rig: &mut Rig, asker| {
        let (volume, extents) = (image_id(0), vec![Extent::of_blocks(0..1)]);
        let read = rig.store.read(Query::Read { volume, extents, budget: u64::MAX });
        matches!(read.asked_by(asker).answer(&mut rig.disk).unwrap(), Answer::ReadInPart(_))
    };
    for file in [FileId::Data(0), FileId::Index(0)] {
        let mut rig = filled(GEOMETRY, 1);
        all_copies(file).iter().for_each(|it| rig.disk.set_unreadable(*it, 0, true));
        assert!(is_in_part(&mut rig, Asker::Export) && !is_in_part(&mut rig, Asker::Node));
        all_copies(file).iter().for_each(|it| rig.disk.write_at(*it, 0, &[9; 4096]).unwrap());
        assert_eq!(lost_pieces(&mut rig, 1), 1);
        assert!(!is_in_part(&mut rig, Asker::Export));
    }
}

#[test]
fn a_search_for_leaked_blocks_outlives_a_page_that_it_could_not_read_for_a_time() {
    let mut rig = Rig::new(GEOMETRY);
    rig.run([0, 1].map(|volume| Op::Write { volume, sectors: 0..8, value: Sector::Data(1) }));
    rig.checkpoint();
    let places = fail_blocks(&mut rig, |file| file.kind() == FileKind::Index);
    rig.run([Op::Drop { volume: 0 }]);
    rig.tidy_up();
    mend(&mut rig, places);
    let mut restarted = Rig::recover(&mut rig.disk.clone(), GEOMETRY).unwrap();
    restarted.tidy_up();
    assert_eq!(restarted.disk.bytes_used(FileKind::Data), 4096);
    assert_eq!(restarted.image(), Model::of(&rig.ops).image);
    rig.run([Op::Drop { volume: 1 }]);
    rig.tidy_up();
    assert_eq!(rig.disk.bytes_used(FileKind::Data), 0);
}

#[test]
fn a_postponed_search_for_leaked_blocks_goes_on_once_its_page_can_be_read() {
    for (while_unreadable, afterwards) in [(0, 1), (600, 256)] {
        let mut rig = Rig::new(GEOMETRY);
        rig.run([0, 1].map(|volume| Op::Write { volume, sectors: 0..8, value: Sector::Data(1) }));
        rig.checkpoint();
        let places = fail_blocks(&mut rig, |file| file.kind() == FileKind::Index);
        rig.run([Op::Drop { volume: 0 }]);
        rig.tidy_up();
        (0..while_unreadable).for_each(|_| rig.tidy_up());
        mend(&mut rig, places);
        (0..afterwards).for_each(|_| rig.checkpoint());
        rig.tidy_up();
        assert!(rig.disk.bytes_used(FileKind::Data) == 4096, "the leaked block is still there");
        assert_eq!(rig.image(), Model::of(&rig.ops).image);
    }
}

proptest! {
    /// Some blocks fail in each round, through writes, resyncs, checkpoints and restarts.
    #[test]
    fn no_read_error_loses_a_block_however_long_it_lasts(
        rounds in vec((vec(any_op(), 0..8), 0..4u64, 0..4, any::<bool>()), 1..12),
        seed: u64,
    ) {
        let (mut rig, mut random, mut failing) = (Rig::new(GEOMETRY), rng(seed), Vec::new());
        for (ops, share, ending, mends) in rounds {
            failing.extend(fail_blocks(&mut rig, |_| random(3) < share));
            rig.run(ops);
            match ending {
                0 => rig = Rig::recover(&mut rig.disk, GEOMETRY).unwrap(),
                1 => {
                    // Power is lost when a checkpoint has been saved and not yet finished.
                    rig.journal.want_checkpoint();
                    (0..2).for_each(|_| rig.advance_checkpoint().unwrap());
                    rig.disk.power_loss(&mut random);
                    rig = Rig::recover(&mut rig.disk, GEOMETRY).unwrap();
                }
                _ => rig.checkpoint(),
            }
            rig.tidy().unwrap();
            let (found, expected) = (rig.image(), Model::of(&rig.ops).image);
            prop_assert!(expected.keys().all(|key| found.contains_key(key)));
            prop_assert!(found.iter().all(|(key, it)| *it == Sector::Lost || expected.get(key) == Some(it)));
            if mends {
                mend(&mut rig, std::mem::take(&mut failing));
                prop_assert_eq!(rig.image(), expected);
            }
        }
        rig.tidy_up();
        mend(&mut rig, failing);
        prop_assert_eq!(rig.image(), Model::of(&rig.ops).image);
        rig.run((0..VOLUMES).map(|volume| Op::Drop { volume }));
        rig.tidy_up();
        prop_assert_eq!(rig.disk.bytes_used(FileKind::Index), 0);
        prop_assert_eq!(rig.disk.bytes_used(FileKind::Data), 0);
    }
}
