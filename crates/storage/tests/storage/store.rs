//! The store's answers, its checksums and its use of space.

use proptest::collection::vec;
use proptest::prelude::*;
use twinsite_protocol::extent::{BLOCK, Extent, Piece, Run, SECTOR, VOLUME_SIZE_MAX};
use twinsite_protocol::ids::VolumeId;
use twinsite_protocol::store::{Answer, Digests, Fingerprint, Query};
use twinsite_storage::{Disk, FileId, FileKind, Geometry};

use crate::model::*;
use crate::rig::{GEOMETRY, Rig, dice};

const LAST_SECTOR: u64 = VOLUME_SIZE_MAX / SECTOR - 1;

fn write(sectors: std::ops::Range<u64>, value: Sector) -> Op {
    Op::Write { volume: 0, sectors, value }
}

fn stage(sectors: std::ops::Range<u64>, value: Sector) -> Op {
    Op::Stage { volume: 0, cut: sectors.start, sectors, values: [value; 2] }
}

fn extent_of(sectors: &std::ops::Range<u64>) -> Extent {
    Extent { offset: sectors.start * SECTOR, len: (sectors.end - sectors.start) * SECTOR }
}

fn holes(rig: &mut Rig, extent: Extent) -> Vec<Run> {
    match rig.store.answer(&mut rig.disk, &Query::Map { volume: VolumeId(0), extent }).unwrap() {
        Answer::Map(runs) => runs,
        other => panic!("a map was answered with {other:?}"),
    }
}

fn digest(rig: &mut Rig, limit: u32) -> Vec<(u64, Option<Fingerprint>)> {
    let (mut all, mut from) = (Vec::new(), 0);
    while from != Digests::END {
        let query = Query::Digest { volume: VolumeId(0), from, limit };
        let Ok(Answer::Digest(digests)) = rig.store.answer(&mut rig.disk, &query) else { panic!() };
        assert!(digests.next > from && digests.blocks.len() <= limit.max(1) as usize);
        all.extend(digests.blocks);
        from = digests.next;
    }
    all
}

/// Volume 0 of the model after `ops`, and a store that has had them.
fn after(ops: Vec<Op>) -> (Vec<Sector>, Rig) {
    let image = Model::of(&ops).image;
    let mut rig = Rig::new(GEOMETRY);
    rig.run(ops);
    ((0..SECTORS).map(|at| image.get(&(0, at)).copied().unwrap_or(Sector::Zero)).collect(), rig)
}

fn tidy_up(rig: &mut Rig) {
    while !rig.store.is_tidy() {
        rig.tidy().unwrap();
    }
    rig.checkpoint();
}

#[test]
fn the_largest_volume_is_thin_and_zeroing_it_is_quick() {
    let mut rig = Rig::new(Geometry::PRODUCTION.with_journal_bytes(1 << 20));
    rig.run([write(0..1, Sector::Data(1)), write(LAST_SECTOR..LAST_SECTOR + 1, Sector::Data(2))]);
    assert_eq!(rig.disk.bytes_used(FileKind::Data), 2 * BLOCK);
    let whole = Extent { offset: 0, len: VOLUME_SIZE_MAX };
    let data = Run { len: BLOCK, hole: false };
    assert_eq!(
        holes(&mut rig, whole),
        [data, Run { len: whole.len - 2 * BLOCK, hole: true }, data]
    );

    rig.run([write(0..LAST_SECTOR - 7, Sector::Zero)]);
    assert_eq!(rig.disk.bytes_used(FileKind::Data), BLOCK);
    rig.run([stage(0..LAST_SECTOR + 1, Sector::Zero), Op::Admit { group: 0 }]);
    tidy_up(&mut rig);
    assert_eq!(holes(&mut rig, whole), [Run { len: whole.len, hole: true }]);
    assert_eq!(rig.disk.bytes_used(FileKind::Data) + rig.disk.bytes_used(FileKind::Checksums), 0);
}

#[test]
fn admission_touches_no_file_and_folding_gives_the_space_back() {
    let (_, mut rig) =
        after(vec![write(0..SECTORS, Sector::Data(1)), stage(8..88, Sector::Data(2))]);
    let before = rig.disk.operations();
    rig.store.apply(&mut rig.disk, &Op::Admit { group: 0 }.change().unwrap()).unwrap();
    assert_eq!(rig.disk.operations(), before);
    rig.run([Op::Admit { group: 0 }]);
    tidy_up(&mut rig);
    assert_eq!(rig.disk.bytes_used(FileKind::Data), SECTORS * SECTOR);
    assert_eq!(rig.image(), Model::of(&rig.ops).image);
}

#[test]
fn wiped_files_read_as_lost_and_not_as_zeros() {
    let (data, sums) = (FileId::Data(0), FileId::Sums(0));
    for files in [&[data][..], &[sums], &[data, sums]] {
        let (_, mut rig) = after(vec![write(0..8, Sector::Data(1))]);
        files.iter().for_each(|file| rig.disk.remove(*file).unwrap());
        assert_eq!(rig.image(), Model::of(&[write(0..8, Sector::Lost)]).image);
    }
}

#[test]
fn a_sector_in_the_wrong_place_is_lost_even_with_its_checksum() {
    let (_, mut rig) = after(vec![write(0..1, Sector::Data(1)), write(1..2, Sector::Data(2))]);
    for (file, len) in [(FileId::Data(0), 512), (FileId::Sums(0), 4)] {
        let mut bytes = vec![0; len];
        rig.disk.read_at(file, 0, &mut bytes).unwrap();
        rig.disk.write_at(file, len as u64, &bytes).unwrap();
    }
    assert_eq!(rig.image()[&(0, 1)], Sector::Lost);
}

proptest! {
    #[test]
    fn a_read_stops_at_the_first_block_boundary_past_its_budget(
        ops in vec(any_op(), 0..30),
        wanted in vec(any_sectors(), 1..4),
        budget in 0..40_000u64,
    ) {
        let (model, mut rig) = after(ops);
        let extents: Vec<Extent> = wanted.iter().map(extent_of).collect();
        let pieces = read(&mut rig.store, &mut rig.disk, 0, &extents, budget);
        let expected: Vec<_> = wanted.into_iter().flatten().map(|at| (at, model[at as usize])).collect();
        let found = sectors_of(&pieces);
        prop_assert!(!found.is_empty() && expected.starts_with(&found));
        let carried: u64 = pieces.iter().map(Piece::payload).sum();
        prop_assert!(carried <= budget + BLOCK * extents.len() as u64);
        if found.len() < expected.len() {
            let end = found[found.len() - 1].0 + 1;
            prop_assert!(carried >= budget && end.is_multiple_of(BLOCK_SECTORS));
        }
    }

    #[test]
    fn a_hole_is_always_zeros(ops in vec(any_op(), 0..30), wanted in any_sectors()) {
        let (model, mut rig) = after(ops);
        let mut at = wanted.start as usize;
        for run in holes(&mut rig, extent_of(&wanted)) {
            let sectors = &model[at..][..(run.len / SECTOR) as usize];
            prop_assert!(!run.hole || sectors.iter().all(|sector| *sector == Sector::Zero));
            at += sectors.len();
        }
        prop_assert_eq!(at as u64, wanted.end);
    }

    #[test]
    fn digests_depend_only_on_contents(ops in vec(any_op(), 0..30), limit in 0..6u32) {
        let (model, mut rig) = after(ops);
        let fingerprint = |block: &[Sector]| {
            let bytes = block.iter().map(|sector| match sector {
                Sector::Lost => None,
                Sector::Zero => Some([0; SECTOR as usize]),
                Sector::Data(byte) => Some([*byte; SECTOR as usize]),
            });
            let bytes = bytes.collect::<Option<Vec<_>>>()?;
            blake3::hash(bytes.as_flattened()).as_bytes().first_chunk().copied()
        };
        let expected: Vec<_> = (0..).zip(model.chunks(BLOCK_SECTORS as usize))
            .filter(|(_, block)| block.iter().any(|sector| *sector != Sector::Zero))
            .map(|(number, block)| (number, fingerprint(block)))
            .collect();
        prop_assert_eq!(digest(&mut rig, limit), expected);
    }

    #[test]
    fn rot_loses_one_sector_and_never_gives_wrong_data(
        ops in vec(any_op(), 0..30),
        kind in prop::sample::select(&[FileKind::Data, FileKind::Checksums][..]),
        unreadable: bool,
        seed: u64,
    ) {
        let (_, mut rig) = after(ops);
        match unreadable {
            true => rig.disk.ruin(kind, dice(seed)),
            false => rig.disk.rot(kind, dice(seed)),
        };
        tidy_up(&mut rig);
        let (found, expected) = (rig.image(), Model::of(&rig.ops).image);
        let wrong: Vec<_> = found.iter().filter(|(key, value)| expected.get(key) != Some(value)).collect();
        prop_assert!(expected.keys().all(|key| found.contains_key(key)));
        prop_assert!(wrong.iter().all(|(_, value)| **value == Sector::Lost));
        // An unreadable sector of checksums takes many with it.
        prop_assert!(wrong.len() <= 1 || (unreadable && kind == FileKind::Checksums));
    }
}
