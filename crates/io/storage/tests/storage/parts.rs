//! The files that hold the large parts of the durable state.

use twinsite_storage::{Disk, FileId, FileKind, Geometry, OpenError, SimDisk};

use crate::model::Op;
use crate::rig::{Rig, rng};

const FILES: [FileId; 2] = [FileId::Parts(0), FileId::Parts(1)];
const BLOCK: u64 = 4096;

/// Its state has a part for each bit that is set in `records`, and each takes one block.
fn with_records(records: u8) -> Rig {
    let mut rig = Rig::new(Geometry::TINY);
    rig.run((0..records).map(|byte| Op::Filler(vec![byte; 100])));
    rig.checkpoint();
    rig
}

fn recover(disk: &mut SimDisk) -> Result<Rig, OpenError> {
    Rig::recover(disk, Geometry::TINY)
}

fn spoil(disk: &mut SimDisk, file: FileId, block: u64, is_unreadable: bool) {
    match is_unreadable {
        true => disk.set_unreadable(file, block * BLOCK, true),
        false => disk.write_at(file, block * BLOCK + 20, b"rot").unwrap(),
    }
}

#[test]
fn each_part_needs_only_one_good_copy_and_recovery_gives_it_two_again() {
    for (is_unreadable, lost) in [false, true].into_iter().flat_map(|it| FILES.map(|f| (it, f))) {
        let Rig { mut disk, ops, .. } = with_records(15);
        (0..4).for_each(|block| spoil(&mut disk, FILES[block as usize % 2], block, is_unreadable));
        assert_eq!(recover(&mut disk).unwrap().ops, ops);
        assert!(disk.paused().is_zero(), "recovery waited for a copy that it did not need");
        disk.remove(lost).unwrap();
        assert_eq!(recover(&mut disk).unwrap().ops, ops);
    }
}

#[test]
fn a_part_that_is_bad_in_both_files_is_an_error() {
    for unreadable in [[false, false], [false, true], [true, false], [true, true]] {
        let mut disk = with_records(15).disk;
        FILES.into_iter().zip(unreadable).for_each(|(file, it)| spoil(&mut disk, file, 2, it));
        match recover(&mut disk).map(drop) {
            Err(OpenError::CorruptCheckpoints) => assert_eq!(unreadable, [false, false]),
            Err(OpenError::UnreadableCheckpoint) => assert_ne!(unreadable, [false, false]),
            other => panic!("{other:?}"),
        }
    }
}

/// The only good copy of a part must last until the checkpoint that replaces it is complete.
#[test]
fn recovery_may_crash_anywhere_while_it_replaces_a_lost_file() {
    for lost in FILES {
        let mut rig = with_records(15);
        rig.run([Op::Filler(vec![99; 100])]);
        rig.run([Op::Filler(vec![98; 100])]);
        rig.disk.remove(lost).unwrap();
        for operations in 0.. {
            let mut disk = rig.disk.clone();
            disk.fail_after(operations);
            let finished = recover(&mut disk).is_ok();
            disk.power_loss(rng(operations));
            assert_eq!(recover(&mut disk).unwrap().ops, rig.ops);
            if finished {
                break;
            }
        }
    }
}

#[test]
fn a_checkpoint_that_replaces_parts_may_crash_anywhere_and_any_copy_may_then_rot() {
    for records in 1..16 {
        for operations in 0.. {
            let mut rig = with_records(records);
            rig.run([Op::Filler(vec![98; 100])]);
            rig.checkpoint();
            rig.run([Op::Filler(vec![99; 100])]);
            rig.journal.want_checkpoint();
            rig.disk.fail_after(operations);
            let finished = rig.settle().is_ok();
            rig.disk.power_loss(rng(operations));
            for file in rig.disk.names_of(FileKind::Checkpoint) {
                let mut disk = rig.disk.clone();
                disk.remove(file).unwrap();
                assert_eq!(recover(&mut disk).unwrap().ops, rig.ops, "without {file}");
            }
            if finished {
                break;
            }
        }
    }
}

#[test]
fn the_space_of_parts_that_are_gone_is_used_again() {
    let mut rig = with_records(0);
    for byte in 0..32 {
        rig.run([Op::Filler(vec![byte; 100])]);
        rig.checkpoint();
    }
    // The last checkpoint replaced five parts with one.
    assert_eq!(rig.disk.size(FILES[0]).unwrap(), Some(6 * BLOCK));
}
