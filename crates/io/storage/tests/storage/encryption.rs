//! Encrypted folders: what their files show, and which keys open them.

use twinsite_cipher::{Key, Locked, MasterKeys};
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::store::block_sum;
use twinsite_storage::{Disk, FileFault, FileId, FileKind, OpenError, ReadDisk, SimDisk};

use crate::model::{BLOCK_SECTORS, Model, Op, SECTORS, Sector};
use crate::rig::{GEOMETRY, Rig, rng};

const SECRET: u8 = 0xa7;

fn keys(seed: u64) -> MasterKeys {
    MasterKeys::new(Key::from_seed(seed))
}

fn open(disk: &SimDisk, masters: Option<&MasterKeys>) -> Result<Rig, OpenError> {
    Rig::recover_with(&mut disk.clone(), GEOMETRY, masters)
}

fn write(volume: u64, sectors: std::ops::Range<u64>) -> Op {
    Op::Write { volume, sectors, value: Sector::Data(SECRET) }
}

/// It has the secret in blocks, in kept sectors that the checkpoint holds, and in the journal.
fn filled(masters: Option<&MasterKeys>) -> Rig {
    let mut rig = open(&SimDisk::new(), masters).unwrap();
    rig.run([0, 1, 2].map(|volume| write(volume, 0..SECTORS)));
    rig.run([Op::Keep { volume: 0, id: 1, staged: false, sectors: 0..1 }]);
    rig.checkpoint();
    rig.run([write(1, BLOCK_SECTORS..BLOCK_SECTORS + 3)]);
    rig
}

fn files(disk: &SimDisk) -> Vec<(FileId, Vec<u8>)> {
    use FileKind::*;
    let kinds = [Marker, Journal, JournalEnd, Data, Index, Checkpoint, FreeingNote];
    let (names, disk) = (kinds.map(|kind| disk.names_of(kind)).concat(), &mut disk.clone());
    let read = |file| {
        let mut bytes = vec![0; disk.size(file).unwrap().unwrap() as usize];
        disk.read_at(file, 0, &mut bytes).unwrap();
        (file, bytes)
    };
    names.into_iter().map(read).collect()
}

#[test]
fn no_file_shows_data_or_its_checksum() {
    let sum = block_sum(&[SECRET; BLOCK as usize]).to_le_bytes();
    let showing = |masters: Option<&MasterKeys>| {
        let mut rig = filled(masters);
        rig.journal.append_any(rig.next_lsn(), &[SECRET; 32], None, false);
        rig.write_batch().unwrap();
        let has = |bytes: &[u8], part: &[u8]| bytes.windows(part.len()).any(|it| it == part);
        let all = files(&rig.disk).into_iter();
        let all = all.filter(|(_, bytes)| has(bytes, &[SECRET; 16]) || has(bytes, &sum[..7]));
        Vec::from_iter(all.map(|(file, _)| file))
    };
    let plain = showing(None);
    for file in [FileId::Ring, FileId::Data(0), FileId::Index(0), FileId::Checkpoint(0)] {
        assert!(plain.contains(&file), "the search does not reach {file}");
    }
    assert_eq!(showing(Some(&keys(1))), []);
}

#[test]
fn no_block_of_the_data_the_index_or_its_chain_is_stored_plain_or_repeats() {
    let mut rig = filled(Some(&keys(1)));
    rig.run((0..40).map(|volume| write(volume, 0..SECTORS)));
    rig.checkpoint();
    let is_encrypted = |(file, _): &(FileId, _)| {
        matches!(file, FileId::Data(_) | FileId::Index(_) | FileId::Map { copy: 0, .. })
    };
    let all = Vec::from_iter(files(&rig.disk).into_iter().filter(is_encrypted));
    assert!(all.iter().any(|(file, _)| matches!(file, FileId::Map { .. })));
    let blocks = all.iter().flat_map(|(_, bytes)| bytes.chunks(BLOCK as usize));
    let mut seen = std::collections::BTreeSet::new();
    for block in blocks.filter(|block| block.iter().any(|byte| *byte != 0)) {
        assert!(block.chunks(16).all(|part| seen.insert(part)));
    }
}

#[test]
fn a_missing_wrong_or_needless_key_is_refused_and_nothing_changes() {
    let (right, id) = (keys(1), Key::from_seed(1).id());
    let mut rotated = keys(1);
    rotated.begin_rotation(Key::from_seed(2));
    rotated.end_rotation();
    for (made_with, given, why) in [
        (Some(&right), None, Locked::NoKey(id)),
        (Some(&right), Some(&keys(2)), Locked::WrongKey(id)),
        (Some(&right), Some(&rotated), Locked::Retired(id)),
        (None, Some(&right), Locked::Plain),
    ] {
        for rotten in [None, Some(0), Some(1)] {
            let Rig { mut disk, ops, .. } = filled(made_with);
            rotten.into_iter().for_each(|copy| disk.flip(FileId::Checkpoint(copy), 3, 0));
            let before = files(&disk);
            let refusal = Rig::recover_with(&mut disk, GEOMETRY, given).err();
            assert!(matches!(refusal, Some(OpenError::Locked(it)) if it == why), "{refusal:?}");
            assert!(files(&disk) == before);
            assert_eq!(open(&disk, made_with).unwrap().image(), Model::of(&ops).image);
        }
    }
}

#[test]
fn damage_to_both_copies_of_the_checkpoint_is_not_taken_for_a_wrong_key() {
    let mut disk = filled(Some(&keys(1))).disk;
    [0, 1].into_iter().for_each(|copy| disk.flip(FileId::Checkpoint(copy), 3, 0));
    assert!(matches!(open(&disk, Some(&keys(1))), Err(OpenError::CorruptCheckpoints)));
}

#[test]
fn a_rotation_survives_a_loss_of_power_at_every_operation_and_then_needs_only_the_new_key() {
    let mut both = keys(1);
    both.begin_rotation(Key::from_seed(2));
    for operations in 0.. {
        let mut rig = filled(Some(&keys(1)));
        rig.store.set_master_key(both.current());
        assert!(rig.store.has_cleanup_work());
        rig.journal.want_checkpoint();
        rig.disk.fail_after(operations);
        let is_done = rig.settle().is_ok();
        let has_rotated = rig.store.master_key_id() == Some(both.current().id());
        for seed in 0..8 {
            let mut disk = rig.disk.clone();
            disk.revive();
            disk.power_loss(rng(seed));
            let given = if has_rotated { &keys(2) } else { &both };
            let mut after = open(&disk, Some(given)).unwrap();
            assert_eq!((after.image(), &after.ops), (Model::of(&rig.ops).image, &rig.ops));
            assert_eq!(open(&after.disk, Some(&keys(2))).unwrap().ops, rig.ops);
        }
        if is_done {
            assert!(has_rotated && operations > 10 && open(&rig.disk, Some(&keys(1))).is_err());
            return;
        }
    }
}

#[test]
fn one_copy_of_the_checkpoint_from_before_a_rotation_costs_nothing() {
    let mut rig = filled(Some(&keys(1)));
    let old = rig.disk.clone();
    rig.store.set_master_key(Key::from_seed(2));
    rig.checkpoint();
    for copy in [0, 1] {
        let mut disk = rig.disk.clone();
        disk.inject(FileId::Checkpoint(copy), FileFault::RolledBack, &old, rng(0));
        assert_eq!(open(&disk, Some(&keys(2))).unwrap().ops, rig.ops);
    }
}
