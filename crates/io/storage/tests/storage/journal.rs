//! The journal and the checkpoint, when the disk has been tampered with.

use proptest::collection::vec;
use proptest::prelude::*;
use twinsite_storage::{Disk, FileId, FileKind, Geometry, OpenError, ReadDisk, SimDisk};

use crate::model::{Model, Op, SECTORS, Sector};
use crate::rig::{GEOMETRY, Rig, rng};

/// Where the ring begins in its file, after the superblock.
const RING_START: u64 = 3 * 4096;

fn filler(byte: u8, len: usize) -> Op {
    Op::Filler(vec![byte; len])
}

/// Record `n` is in a batch of its own, in sector `2 * n`, and is followed by a seal.
fn five_batches() -> Rig {
    let mut rig = Rig::new(Geometry::TINY);
    (0..5).for_each(|byte| rig.run([filler(byte, 100)]));
    rig
}

fn overwrite(disk: &mut SimDisk, file: FileId, offset: u64, bytes: &[u8]) {
    disk.write_at(file, offset, bytes).unwrap();
    disk.sync(file).unwrap();
}

#[test]
fn a_lazy_record_waits_for_an_urgent_one() {
    let mut rig = Rig::new(Geometry::TINY);
    rig.append(filler(1, 10), true);
    assert!(!rig.journal.has_batch());
    rig.append(filler(2, 10), false);
    rig.write_batch().unwrap();
    assert_eq!(rig.durable, 2);
}

#[test]
fn a_batch_costs_one_synced_write_and_one_that_is_not_synced() {
    let mut rig = Rig::new(Geometry::TINY);
    (0..20).for_each(|byte| rig.append(filler(byte, 100), false));
    let before = rig.disk.operations();
    rig.write_batch().unwrap();
    assert_eq!((rig.durable, rig.disk.operations() - before), (20, 3));
}

#[test]
fn a_backlog_is_written_in_longer_batches() {
    let geometry = Geometry::TINY.with_journal_bytes(1 << 20);
    let mut rig = Rig::new(geometry);
    (0..16).for_each(|byte| rig.append(filler(byte, geometry.batch_bytes as usize / 4), false));
    for durable in [4, 16] {
        rig.write_batch().unwrap();
        assert_eq!(rig.durable, durable);
    }
    assert_eq!(Rig::recover(&mut rig.disk, geometry).unwrap().ops, rig.ops);
}

#[test]
fn so_is_whatever_has_waited_for_a_slow_sync() {
    let geometry = Geometry::TINY.with_journal_bytes(1 << 20);
    let mut rig = Rig::new(geometry);
    rig.journal.was_slow = true;
    (0..12).for_each(|byte| rig.append(filler(byte, geometry.batch_bytes as usize / 4), false));
    rig.write_batch().unwrap();
    assert_eq!(rig.durable, 12);
    assert_eq!(Rig::recover(&mut rig.disk, geometry).unwrap().ops, rig.ops);
}

#[test]
fn a_queue_far_longer_than_the_ring_does_not_deadlock() {
    let mut rig = Rig::new(GEOMETRY);
    rig.run((0..200).map(|byte| filler(byte, 100 * usize::from(byte))));
    rig.checkpoint();
    assert!(rig.disk.bytes_used(FileKind::Journal) <= RING_START + 2 * GEOMETRY.journal_bytes);
    assert_eq!(Rig::recover(&mut rig.disk, GEOMETRY).unwrap().ops, rig.ops);
}

#[test]
fn writes_to_part_of_a_block_fill_the_journal_by_their_work() {
    let mut rig = Rig::new(Geometry::TINY.with_journal_bytes(1 << 20));
    let write = |at: u64| Op::Write { volume: 0, sectors: at % 8..at % 8 + 1, value: Sector::Zero };
    for _ in 0..3 {
        // No checkpoint ends meanwhile, so this is the most that a restart could find.
        let first = rig.durable;
        for at in 0..1000 {
            rig.append(write(at), false);
            rig.write_batch().unwrap();
            rig.apply();
            if !rig.is_saving() {
                rig.advance_checkpoint().unwrap();
            }
        }
        assert!((32..=64).contains(&(rig.durable - first)), "{}", rig.durable - first);
        rig.settle().unwrap();
        rig.checkpoint();
    }
}

#[test]
fn the_ring_can_change_size_at_a_restart() {
    let mut rig = five_batches();
    for geometry in [GEOMETRY, Geometry::TINY.with_journal_bytes(1 << 20)] {
        let ops = rig.ops;
        rig = Rig::recover(&mut rig.disk, geometry).unwrap();
        assert_eq!(rig.ops, ops);
        rig.run([filler(9, 700)]);
    }
}

#[test]
fn damage_is_recorded_exactly_once_wherever_recovery_crashes() {
    for batch in 0..5 {
        let mut rig = five_batches();
        overwrite(&mut rig.disk, FileId::Ring, RING_START + batch as u64 * 1024 + 80, b"rot");
        let expected = [&rig.ops[..batch], &[Op::Damaged]].concat();
        for operations in 0.. {
            let mut disk = rig.disk.clone();
            disk.fail_after(operations);
            let finished = Rig::recover(&mut disk, Geometry::TINY).is_ok();
            disk.power_loss(rng(operations));
            assert_eq!(Rig::recover(&mut disk, Geometry::TINY).unwrap().ops, expected);
            if finished {
                break;
            }
        }
    }
}

#[test]
fn a_missing_journal_is_damage() {
    let mut rig = five_batches();
    rig.disk.remove(FileId::Ring).unwrap();
    assert_eq!(Rig::recover(&mut rig.disk, Geometry::TINY).unwrap().ops, [Op::Damaged]);
}

#[test]
fn a_torn_batch_of_an_earlier_incarnation_never_comes_back() {
    let mut rig = Rig::new(Geometry::TINY);
    rig.run([filler(1, 100)]);
    let mut batch = [0; 512];
    rig.disk.read_at(FileId::Ring, RING_START, &mut batch).unwrap();
    // A batch that is torn was never noted as durable.
    overwrite(&mut rig.disk, FileId::Ring, RING_START, &[0; 1024]);
    rig.disk.remove(FileId::JournalEnd).unwrap();
    let mut rig = Rig::recover(&mut rig.disk, Geometry::TINY).unwrap();
    overwrite(&mut rig.disk, FileId::Ring, RING_START, &batch);
    assert_eq!(Rig::recover(&mut rig.disk, Geometry::TINY).unwrap().ops, []);
}

#[test]
fn two_bad_checkpoints_are_an_error() {
    let mut rig = five_batches();
    (0..2).for_each(|copy| overwrite(&mut rig.disk, FileId::Checkpoint(copy), 3, b"rot"));
    assert!(matches!(Rig::recover(&mut rig.disk, GEOMETRY), Err(OpenError::CorruptCheckpoints)));
}

/// The newer checkpoint frees a block that the older one needs, and recovery reuses free blocks.
#[test]
fn the_first_copy_may_rot_after_crashes_in_a_checkpoint_and_in_its_recovery() {
    // Each crash comes later than the last, until one comes after the end.
    for in_checkpoint in 0.. {
        let mut rig = Rig::new(Geometry::TINY);
        rig.run([Op::Write { volume: 0, sectors: 0..32, value: Sector::Data(1) }]);
        rig.checkpoint();
        rig.run([1, 9, 17, 25].map(|at| Op::Write {
            volume: 0,
            sectors: at..at + 1,
            value: Sector::Data(2),
        }));
        rig.journal.want_checkpoint();
        rig.advance_checkpoint().unwrap();
        rig.append(Op::Write { volume: 1, sectors: 0..32, value: Sector::Data(3) }, false);
        rig.write_batch().unwrap();
        rig.disk.fail_after(in_checkpoint);
        let saved = rig.settle().is_ok();
        for in_recovery in 0.. {
            let mut disk = rig.disk.clone();
            disk.fail_after(in_recovery);
            let recovered = Rig::recover(&mut disk, Geometry::TINY).is_ok();
            assert!(recovered || in_recovery < 200, "the recovery never ends");
            disk.revive();
            overwrite(&mut disk, FileId::Checkpoint(0), 3, b"rot");
            let found = Rig::recover(&mut disk, Geometry::TINY).unwrap().image();
            assert_eq!(found, Model::of(&rig.ops).image);
            if recovered {
                break;
            }
        }
        assert!(saved || in_checkpoint < 200, "the checkpoint never ends");
        if saved {
            break;
        }
    }
}

/// Its map is in a chain, which so many more checkpoints have added to or begun afresh.
fn large_store(checkpoints: u64) -> Rig {
    let mut rig = Rig::new(Geometry::TINY.with_journal_bytes(1 << 20));
    for at in 0..=checkpoints {
        let sectors = if at == 0 { 0..SECTORS * 2 } else { 8 * at..8 * at + 9 };
        rig.run([Op::Write { volume: 0, sectors, value: Sector::Data(1 + at as u8) }]);
        rig.checkpoint();
    }
    rig
}

fn map_files(disk: &mut SimDisk) -> Vec<FileId> {
    let all = [false, true].map(|slot| [0, 1].map(|copy| FileId::Map { slot, copy }));
    all.into_iter().flatten().filter(|file| disk.size(*file).unwrap().is_some()).collect()
}

fn rot_the_end(disk: &mut SimDisk, file: FileId) {
    let len = disk.size(file).unwrap().unwrap();
    overwrite(disk, file, len - 4096, b"rot");
}

#[test]
fn either_copy_of_the_map_may_rot_and_recovery_renews_it() {
    for checkpoints in 0..12 {
        let mut rig = large_store(checkpoints);
        let image = rig.image();
        for copy in [0, 1, 0] {
            let files = map_files(&mut rig.disk);
            assert_eq!(files.len(), 2);
            rot_the_end(&mut rig.disk, files[copy]);
            rig = Rig::recover(&mut rig.disk, Geometry::TINY).unwrap();
            assert_eq!(rig.image(), image);
        }
    }
}

/// It must not pass for an append that a crash cut short.
#[test]
fn rot_at_the_end_of_both_copies_of_the_map_is_an_error() {
    let mut disk = large_store(2).disk;
    map_files(&mut disk).into_iter().for_each(|file| rot_the_end(&mut disk, file));
    assert!(matches!(Rig::recover(&mut disk, GEOMETRY), Err(OpenError::CorruptCheckpoints)));
}

#[test]
fn a_large_store_survives_a_power_loss_at_every_operation_of_a_checkpoint() {
    for checkpoints in 0..12 {
        let mut finished = false;
        for operations in 0..60 {
            let mut rig = large_store(checkpoints);
            rig.run([Op::Write { volume: 0, sectors: 3..20, value: Sector::Data(99) }]);
            let image = rig.image();
            rig.journal.want_checkpoint();
            rig.disk.fail_after(operations);
            finished = rig.settle().is_ok();
            rig.disk.power_loss(rng(operations));
            rig.disk.rot(FileKind::Checkpoint, rng(operations + checkpoints));
            assert_eq!(Rig::recover(&mut rig.disk, GEOMETRY).unwrap().image(), image);
        }
        assert!(finished);
    }
}

proptest! {
    /// The last batch is a seal, so records can never go missing in silence.
    #[test]
    fn rot_in_the_journal_gives_everything_or_a_prefix_and_damage(
        lens in vec(0..3000usize, 1..30),
        unreadable: bool,
        seed: u64,
    ) {
        let mut rig = Rig::new(GEOMETRY);
        lens.iter().for_each(|len| rig.run([filler(1, *len)]));
        match unreadable {
            true => rig.disk.ruin(FileKind::Journal, rng(seed)),
            false => rig.disk.rot(FileKind::Journal, rng(seed)),
        };
        let found = match Rig::recover(&mut rig.disk, GEOMETRY) {
            Err(OpenError::UnreadableJournal { .. }) if unreadable => {
                rig.disk.write_at(FileId::GiveUpJournal, 0, b"\n").unwrap();
                Rig::recover(&mut rig.disk, GEOMETRY)
            }
            recovered => recovered,
        };
        let found = found.unwrap().ops;
        match found.strip_suffix(&[Op::Damaged]) {
            Some(prefix) => prop_assert!(rig.ops.starts_with(prefix)),
            None => prop_assert_eq!(found, rig.ops),
        }
    }

    #[test]
    fn garbage_in_any_file_is_never_taken_for_a_record(
        scribbles in vec((0..5usize, 0..6000u64, 0..200u64, vec(any::<u8>(), 1..700)), 1..4),
    ) {
        let mut rig = five_batches();
        for (file, anywhere, near_start, bytes) in scribbles {
            let (file, offset) = [
                (FileId::Ring, RING_START + anywhere),
                (FileId::Spill, near_start),
                (FileId::Checkpoint(0), near_start),
                (FileId::Checkpoint(1), near_start),
                (FileId::Marker, near_start),
            ][file];
            overwrite(&mut rig.disk, file, offset, &bytes);
        }
        match Rig::recover(&mut rig.disk, Geometry::TINY) {
            Ok(Rig { ops, .. }) => {
                prop_assert!(rig.ops.starts_with(ops.strip_suffix(&[Op::Damaged]).unwrap_or(&ops)));
            }
            Err(error) => prop_assert!(!matches!(error, OpenError::Undecodable { .. } | OpenError::SenselessJournal { .. }), "{error}"),
        }
    }
}
