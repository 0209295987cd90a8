//! One file of a folder is rolled back, lost or truncated, or a write to it is dropped or misplaced.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece};
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::store::Change;
use twinsite_storage::{
    Disk, FileFault, FileId, FileKind, Geometry, OpenError, ReadDisk, SimDisk, recover_as,
};

use crate::model::{Model, Op, Sector, any_op, image_id, read};
use crate::rig::{GEOMETRY, History, Rig, rng};

const CHECKPOINTS: [FileId; 2] = [FileId::Checkpoint(0), FileId::Checkpoint(1)];

fn filler(byte: u8) -> Op {
    Op::Filler(vec![byte; 100])
}

fn restart(mut rig: Rig) -> Rig {
    Rig::recover(&mut rig.disk, Geometry::TINY).unwrap()
}

fn roll_back(rig: &mut Rig, files: &[FileId], old: &SimDisk) {
    files.iter().for_each(|file| rig.disk.inject(*file, FileFault::RolledBack, old, rng(0)));
}

#[test]
fn an_old_copy_of_the_checkpoint_is_replaced_by_the_current_one() {
    for file in CHECKPOINTS {
        let mut rig = Rig::new(Geometry::TINY);
        let old = rig.disk.clone();
        rig = restart(rig);
        rig.run([filler(1)]);
        roll_back(&mut rig, &[file], &old);
        assert_eq!(restart(rig).ops, [filler(1)]);
    }
}

#[test]
fn a_copy_from_before_the_folder_was_formatted_loses_despite_its_higher_number() {
    let mut former = Rig::new(Geometry::TINY);
    (0..9).for_each(|_| former.checkpoint());
    for file in CHECKPOINTS {
        let mut rig = restart(Rig::new(Geometry::TINY));
        rig.run([filler(1)]);
        roll_back(&mut rig, &[file], &former.disk);
        assert_eq!(restart(rig).ops, [filler(1)]);
    }
}

#[test]
fn a_copy_from_before_the_folder_was_restored_loses_despite_its_higher_number() {
    for file in CHECKPOINTS {
        let mut former = Rig::new(Geometry::TINY);
        let mut backup = former.disk.clone();
        (0..9).for_each(|_| former.checkpoint());
        let mut rig = Rig::recover(&mut backup, Geometry::TINY).unwrap();
        rig.run([filler(1)]);
        roll_back(&mut rig, &[file], &former.disk);
        assert_eq!(restart(rig).ops, [filler(1)]);
    }
}

/// The forgotten run's second batch lies just where the new run's first one ends.
#[test]
fn two_old_checkpoints_are_damage_and_the_run_that_they_forget_is_never_replayed() {
    let mut rig = Rig::new(Geometry::TINY);
    let old = rig.disk.clone();
    rig = restart(rig);
    (1..6).for_each(|byte| rig.run([filler(byte)]));
    roll_back(&mut rig, &CHECKPOINTS, &old);
    rig = restart(rig);
    assert_eq!(rig.ops, [Op::Damaged]);
    rig.run([filler(9)]);
    assert_eq!(restart(rig).ops, [Op::Damaged, filler(9)]);
}

#[test]
fn a_journal_from_before_the_last_checkpoint_or_restart_is_damage() {
    for restarts in [false, true] {
        let mut rig = Rig::new(Geometry::TINY);
        rig.run([filler(1)]);
        let old = rig.disk.clone();
        match restarts {
            true => rig = restart(rig),
            false => rig.checkpoint(),
        }
        rig.run([filler(2)]);
        roll_back(&mut rig, &[FileId::Ring], &old);
        assert_eq!(restart(rig).ops, [filler(1), Op::Damaged]);
    }
}

/// The later copy is the only one whose blocks are still in the store, so it must not be replaced.
#[test]
fn an_old_journal_does_not_bring_back_the_old_copy_of_the_checkpoint_that_it_names() {
    let write = |byte| Op::Write { volume: 0, sectors: 0..64, value: Sector::Data(byte) };
    for (file, restarts) in CHECKPOINTS.into_iter().flat_map(|it| [0, 1, 8].map(|n| (it, n))) {
        let mut rig = Rig::new(Geometry::TINY);
        let mut disks = Vec::new();
        for byte in 1..=3 {
            rig = (0..restarts).fold(rig, |rig, _| restart(rig));
            rig.run([write(byte)]);
            rig.checkpoint();
            disks.push(rig.disk.clone());
        }
        roll_back(&mut rig, &[FileId::Ring, file], &disks[0]);
        let mut rig = restart(rig);
        assert_eq!(rig.ops, [write(1), write(2), write(3), Op::Damaged]);
        assert_eq!(rig.image(), Model::of(&rig.ops).image);
    }
}

#[test]
fn a_spill_file_that_has_lost_the_last_batch_is_damage() {
    for fault in FileFault::ALL {
        let mut rig = Rig::new(GEOMETRY);
        let old = rig.disk.clone();
        rig.append(Op::Filler(vec![1; 2 * GEOMETRY.journal_bytes as usize]), false);
        rig.write_batch().unwrap();
        rig.disk.inject(FileId::Spill, fault, &old, rng(1));
        assert_eq!(restart(rig).ops, [Op::Damaged], "{fault:?}");
    }
}

/// Recovery gives the file its full length again, which must not remove the evidence.
#[test]
fn a_truncated_journal_is_damage_wherever_recovery_crashes() {
    let mut rig = Rig::new(Geometry::TINY);
    rig.run([filler(1)]);
    rig.disk.inject(FileId::Ring, FileFault::Truncated, &SimDisk::new(), |_| 3 * 4096);
    for operations in 0.. {
        let mut disk = rig.disk.clone();
        disk.fail_after(operations);
        let finished = Rig::recover(&mut disk, Geometry::TINY).is_ok();
        disk.power_loss(rng(operations));
        assert_eq!(Rig::recover(&mut disk, Geometry::TINY).unwrap().ops, [Op::Damaged]);
        if finished {
            break;
        }
    }
}

#[test]
fn a_file_of_the_store_that_is_missing_or_too_short_is_reported_once() {
    let write = Op::Write { volume: 0, sectors: 0..64, value: Sector::Data(1) };
    for file in [FileId::Data(0), FileId::Index(0)] {
        for fault in [FileFault::Lost, FileFault::Truncated] {
            let mut rig = Rig::new(Geometry::TINY);
            rig.run([write.clone()]);
            rig.checkpoint();
            rig.disk.inject(file, fault, &SimDisk::new(), |len| len - 1);
            for operations in 0.. {
                // Recovery is killed and then repeated, and later the power fails.
                let mut disk = rig.disk.clone();
                disk.fail_after(operations);
                let finished = Rig::recover(&mut disk, Geometry::TINY).is_ok();
                disk.revive();
                let mut recovered = Rig::recover(&mut disk, Geometry::TINY).unwrap();
                recovered.disk.power_loss(|_| 0);
                assert_eq!(restart(recovered).ops, [write.clone(), Op::Damaged]);
                if finished {
                    break;
                }
            }
        }
    }
}

#[test]
fn a_lost_marker_is_restored_only_by_the_node_that_wrote_the_checkpoint() {
    let mut rig = Rig::new(Geometry::TINY);
    rig.run([filler(1)]);
    rig.disk.remove(FileId::Marker).unwrap();
    let other = recover_as::<History>(&mut rig.disk, Geometry::TINY, NodeId(2), 0);
    assert!(matches!(other, Err(OpenError::Foreign { .. })));
    assert_eq!(restart(rig).ops, [filler(1)]);
}

#[test]
fn a_marker_with_any_one_flipped_bit_or_a_bad_sector_is_restored() {
    let mut rig = Rig::new(Geometry::TINY);
    rig.run([filler(1)]);
    let mut marker = vec![0; rig.disk.size(FileId::Marker).unwrap().unwrap() as usize];
    rig.disk.read_at(FileId::Marker, 0, &mut marker).unwrap();
    for (at, bit) in (0..marker.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
        let mut disk = rig.disk.clone();
        disk.write_at(FileId::Marker, at as u64, &[marker[at] ^ 1 << bit]).unwrap();
        assert_eq!(Rig::recover(&mut disk, Geometry::TINY).unwrap().ops, [filler(1)]);
    }
    rig.disk.set_unreadable(FileId::Marker, 0, true);
    assert_eq!(restart(rig).ops, [filler(1)]);
}

#[test]
fn a_checkpoint_of_another_node_is_never_loaded() {
    let mut other = SimDisk::new();
    for seed in 0..3 {
        recover_as::<History>(&mut other, Geometry::TINY, NodeId(2), seed).unwrap();
    }
    let with_files_of_other = |files: &[FileId]| {
        let mut rig = Rig::new(Geometry::TINY);
        rig.run([filler(1)]);
        rig.checkpoint();
        roll_back(&mut rig, files, &other);
        Rig::recover(&mut rig.disk, Geometry::TINY).map(|rig| rig.ops)
    };
    let [first, second] = CHECKPOINTS;
    assert_eq!(with_files_of_other(&[first]).unwrap(), [filler(1)]);
    assert_eq!(with_files_of_other(&[first, FileId::Ring]).unwrap(), [filler(1), Op::Damaged]);
    for files in [&[first, second][..], &[first, second, FileId::Ring]] {
        assert!(matches!(with_files_of_other(files), Err(OpenError::CorruptCheckpoints)));
    }
}

#[test]
fn a_stale_block_is_lost_even_if_both_versions_end_in_their_own_crc() {
    let mut rig = Rig::new(Geometry::TINY);
    let mut write = |version: u8| {
        let mut block = vec![version; BLOCK as usize - 4];
        block.extend(crc_fast::crc32_iscsi(&block).to_le_bytes());
        let piece = Piece { offset: 0, content: Content::Data(block.into()) };
        rig.store.apply(Change::Write { volume: image_id(0), piece: piece.into() });
        rig.checkpoint();
        rig.disk.clone()
    };
    // By then each new version takes the place of an older one.
    let old = (1..9).map(&mut write).last().unwrap();
    write(9);
    roll_back(&mut rig, &[FileId::Data(0)], &old);
    let pieces = read(&rig.store, &mut rig.disk, 0, &[Extent::of_blocks(0..1)], u64::MAX);
    assert!(pieces.iter().all(Piece::is_lost));
}

/// The second batch and its seal are written one sector before the ring. The batch's header lands
/// in the superblock, and the rest covers the first batch and its seal.
#[test]
fn a_write_that_lands_across_the_start_of_the_ring_is_damage() {
    let write = Op::Write { volume: 0, sectors: 0..1, value: Sector::Data(1) };
    let (mut rig, moments) = live(&vec![Step::Run(vec![write]); 2], GEOMETRY);
    let random = rng(8_514_109_769_253_491_558);
    rig.disk.inject(FileId::Ring, FileFault::MisplacedWrite, &moments[1], random);
    assert_eq!(restart(rig).ops, [Op::Damaged]);
}

#[test]
fn one_zeroed_range_over_the_end_of_a_sealed_journal_is_damage() {
    let geometry = Geometry::PRODUCTION.with_journal_bytes(8 << 20);
    let mut rig = Rig::new(geometry);
    (0..100).for_each(|byte| rig.run([filler(byte)]));
    rig.disk.power_loss(|_| 0);
    rig.disk.write_at(FileId::Ring, 3 * 4096, &vec![0; 1 << 20]).unwrap();
    assert_eq!(Rig::recover(&mut rig.disk, geometry).unwrap().ops, [Op::Damaged]);
}

#[test]
fn the_loss_of_the_last_batch_after_a_kill_is_damage_even_without_a_seal() {
    let mut rig = Rig::new(Geometry::TINY);
    rig.run([filler(1)]);
    let old = rig.disk.clone();
    rig.append(filler(2), false);
    rig.write_batch().unwrap();
    roll_back(&mut rig, &[FileId::Ring], &old);
    assert_eq!(restart(rig).ops, [filler(1), Op::Damaged]);
}

#[derive(Clone, Debug)]
enum Step {
    Run(Vec<Op>),
    Checkpoint,
    Restart,
}

fn any_history() -> impl Strategy<Value = Vec<Step>> {
    let run = vec(any_op(), 1..5).prop_map(Step::Run);
    vec(prop_oneof![4 => run, 1 => Just(Step::Checkpoint), 1 => Just(Step::Restart)], 1..14)
}

/// Returns the folder as it was before each step.
fn live(steps: &[Step], geometry: Geometry) -> (Rig, Vec<SimDisk>) {
    let (mut rig, mut moments) = (Rig::new(geometry), Vec::new());
    for step in steps {
        moments.push(rig.disk.clone());
        match step {
            Step::Run(ops) => rig.run(ops.clone()),
            Step::Checkpoint => rig.checkpoint(),
            Step::Restart => rig = Rig::recover(&mut rig.disk, geometry).unwrap(),
        }
    }
    (rig, moments)
}

proptest! {
    #[test]
    fn no_fault_in_one_file_gives_wrong_data_or_hides_a_loss(
        steps in any_history(),
        geometry in select(vec![GEOMETRY, Geometry::TINY.with_journal_bytes(1 << 20)]),
        when: Index,
        seed: u64,
    ) {
        let (rig, moments) = live(&steps, geometry);
        let old = when.get(&moments);
        let kinds = [
            FileKind::Marker, FileKind::Checkpoint, FileKind::Journal, FileKind::JournalEnd,
            FileKind::Data, FileKind::Index,
        ];
        for file in kinds.into_iter().flat_map(|kind| rig.disk.names_of(kind)) {
            for fault in FileFault::ALL {
                let mut disk = rig.disk.clone();
                disk.inject(file, fault, old, rng(seed));
                check(&rig.ops, Rig::recover(&mut disk, geometry).unwrap(), file, fault);
            }
        }
    }
}

fn check(ops: &[Op], mut found: Rig, file: FileId, fault: FileFault) {
    let kept = found.ops.strip_suffix(&[Op::Damaged]).unwrap_or(&found.ops);
    assert!(ops.starts_with(kept), "{file} {fault:?}: records that were never written");
    let complete = match file {
        FileId::Data(_) | FileId::Index(_) => kept == ops,
        _ if file.kind() != FileKind::Journal => found.ops == ops,
        _ if found.ops.last() == Some(&Op::Damaged) => true,
        _ => kept == ops,
    };
    assert!(complete, "{file} {fault:?}: {} of {} records", kept.len(), ops.len());

    let (image, model) = (found.image(), Model::of(&found.ops).image);
    let may_lose_blocks = matches!(file.kind(), FileKind::Data | FileKind::Index);
    for sector in image.keys().chain(model.keys()) {
        let excused = may_lose_blocks && image.get(sector) == Some(&Sector::Lost);
        assert!(excused || image.get(sector) == model.get(sector), "{file} {fault:?} {sector:?}");
    }
}
