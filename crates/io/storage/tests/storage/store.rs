//! The store's answers, its checksums and its use of space.

use std::collections::BTreeSet;

use proptest::collection::vec;
use proptest::prelude::*;
use twinsite_protocol::types::extent::{BLOCK, Extent, Piece, Run, SECTOR, VOLUME_SIZE_MAX};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::store::{Answer, Digests, Fingerprint, Query};
use twinsite_storage::{Disk, FileId, FileKind, Geometry, ReadDisk, Shape};

use crate::model::*;
use crate::rig::{GEOMETRY, Rig, all_copies, rng};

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
    match rig.store.read(Query::Map { volume: image_id(0), extent }).answer(&mut rig.disk).unwrap()
    {
        Answer::Map(runs) => runs,
        other => panic!("a map was answered with {other:?}"),
    }
}

fn digest(rig: &mut Rig, limit: u32) -> Vec<(u64, Option<Fingerprint>)> {
    let (mut all, mut from) = (Vec::new(), 0);
    while from != Digests::END {
        let query = Query::Digest { volume: image_id(0), from, limit };
        let Ok(Answer::Digest(digests)) = rig.store.read(query).answer(&mut rig.disk) else {
            panic!()
        };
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

#[test]
fn the_largest_volume_is_thin_and_zeroing_it_is_quick() {
    let mut rig = Rig::new(Geometry::PRODUCTION.with_journal_bytes(1 << 20));
    rig.run([write(0..1, Sector::Data(1)), write(LAST_SECTOR..LAST_SECTOR + 1, Sector::Data(2))]);
    rig.tidy_up();
    assert_eq!(rig.disk.bytes_used(FileKind::Data), 2 * BLOCK);
    let whole = Extent { offset: 0, len: VOLUME_SIZE_MAX };
    let data = Run { len: BLOCK, hole: false, written: 0 };
    assert_eq!(
        holes(&mut rig, whole),
        [data, Run { len: whole.len - 2 * BLOCK, hole: true, written: 0 }, data]
    );

    rig.run([write(0..LAST_SECTOR - 7, Sector::Zero)]);
    rig.tidy_up();
    assert_eq!(rig.disk.bytes_used(FileKind::Data), BLOCK);
    rig.run([stage(0..LAST_SECTOR + 1, Sector::Zero), Op::Admit { group: 0 }]);
    rig.tidy_up();
    assert_eq!(holes(&mut rig, whole), [Run { len: whole.len, hole: true, written: 0 }]);
    assert_eq!(rig.disk.bytes_used(FileKind::Data) + rig.disk.bytes_used(FileKind::Index), 0);
}

#[test]
fn admission_touches_no_file_and_folding_gives_the_space_back() {
    let (_, mut rig) =
        after(vec![write(0..SECTORS, Sector::Data(1)), stage(8..88, Sector::Data(2))]);
    let before = rig.disk.operations();
    rig.store.apply(Op::Admit { group: 0 }.change().unwrap());
    assert_eq!(rig.disk.operations(), before);
    rig.run([Op::Admit { group: 0 }]);
    rig.tidy_up();
    assert_eq!(rig.disk.bytes_used(FileKind::Data), SECTORS * SECTOR);
    assert_eq!(rig.image(), Model::of(&rig.ops).image);
}

#[test]
fn wiped_files_read_as_lost_and_not_as_zeros() {
    let (data, index) = (FileId::Data(0), FileId::Index(0));
    for files in [&[data][..], &[index], &[data, index]] {
        let (_, mut rig) = after(vec![write(0..8, Sector::Data(1))]);
        rig.checkpoint();
        files.iter().copied().flat_map(all_copies).for_each(|file| rig.disk.remove(file).unwrap());
        assert_eq!(rig.image(), Model::of(&[write(0..8, Sector::Lost)]).image);
    }
}

#[test]
fn a_block_in_the_wrong_place_is_lost() {
    let (_, mut rig) = after(vec![write(0..8, Sector::Data(1)), write(8..16, Sector::Data(2))]);
    rig.checkpoint();
    let mut bytes = vec![0; BLOCK as usize];
    rig.disk.read_at(FileId::Data(0), 0, &mut bytes).unwrap();
    rig.disk.write_at(FileId::Data(0), BLOCK, &bytes).unwrap();
    assert_eq!(rig.image()[&(0, 8)], Sector::Lost);
}

/// Each page has three entries, so one stands in for another without being out of order.
#[test]
fn a_page_in_the_wrong_place_is_lost_even_with_its_blocks() {
    let (_, mut rig) = after(vec![write(0..24, Sector::Data(1)), write(24..48, Sector::Data(2))]);
    rig.tidy_up();
    let mut pages = vec![0; 16 * BLOCK as usize];
    rig.disk.read_at(FileId::Index(0), 0, &mut pages).unwrap();
    let pages = pages.chunks(BLOCK as usize).zip(0..);
    let pages: Vec<_> = pages.filter(|(page, _)| page.iter().any(|byte| *byte != 0)).collect();
    let [(one, _), (_, other)] = pages[..] else { panic!("{} pages", pages.len()) };
    for file in all_copies(FileId::Index(0)) {
        rig.disk.write_at(file, other * BLOCK, one).unwrap();
    }
    let (image, expected) = (rig.image(), Model::of(&rig.ops).image);
    let wrong = image.iter().filter(|(key, value)| expected[key] != **value);
    assert!(wrong.map(|(_, value)| *value).eq([Sector::Lost; 24]));
}

/// The image has one zone of data, and a page that is staged spans it with two entries.
fn with_a_staged_page() -> Rig {
    let mut rig = Rig::new(Geometry::TINY.with_journal_bytes(1 << 20));
    rig.run([write(0..64, Sector::Data(1))]);
    rig.checkpoint();
    rig.run([stage(0..8, Sector::Data(2)), stage(56..64, Sector::Data(2))]);
    rig.checkpoint();
    rig
}

/// The staged page is the last in the index.
fn ruin_the_staged_page(rig: &mut Rig, file: FileId) {
    let mut page = [0; BLOCK as usize];
    let offset = rig.disk.size(FileId::Index(0)).unwrap().unwrap() - BLOCK;
    rig.disk.read_at(file, offset, &mut page).unwrap();
    page[5] ^= 1;
    rig.disk.write_at(file, offset, &page).unwrap();
}

#[test]
fn rot_in_one_copy_of_a_staged_page_loses_nothing() {
    for file in [FileId::Index(0), FileId::IndexCopy(0)] {
        let mut rig = with_a_staged_page();
        ruin_the_staged_page(&mut rig, file);
        rig.run([Op::Admit { group: 0 }]);
        assert_eq!(rig.image(), Model::of(&rig.ops).image);
        rig.tidy_up();
        assert_eq!(rig.image(), Model::of(&rig.ops).image);
        assert_eq!(rig.losses, []);
    }
}

#[test]
fn the_scrub_mends_either_copy_of_the_index_from_the_other() {
    let (_, mut rig) = after(vec![write(0..SECTORS, Sector::Data(1))]);
    rig.tidy_up();
    let sound = digest(&mut rig, 3);
    assert!(!rig.store.has_cleanup_work());
    for file in all_copies(FileId::Index(0)).repeat(2) {
        for number in 0..64 {
            let is_copy = file == FileId::IndexCopy(0);
            let file = all_copies(FileId::Index(number))[usize::from(is_copy)];
            if let Some(len) = rig.disk.size(file).unwrap() {
                rig.disk.write_at(file, 0, &vec![9; len as usize]).unwrap();
            }
        }
        assert_eq!(digest(&mut rig, 3), sound, "{file}");
        assert!(rig.store.has_cleanup_work(), "{file}");
        rig.checkpoint();
    }
    assert_eq!(rig.image(), Model::of(&rig.ops).image);
    assert_eq!(rig.losses, []);
}

#[test]
fn the_loss_of_both_copies_of_a_staged_page_is_reported_when_it_is_folded() {
    let mut rig = with_a_staged_page();
    ruin_the_staged_page(&mut rig, FileId::Index(0));
    ruin_the_staged_page(&mut rig, FileId::IndexCopy(0));
    rig.run([Op::Admit { group: 0 }]);
    rig.tidy_up();
    assert_eq!(rig.losses, [GroupId(0)]);
}

#[test]
fn a_loss_is_reported_at_each_start_until_a_running_node_has_saved_another_checkpoint() {
    for file in [FileId::Index(0), FileId::Data(0)] {
        let (_, mut rig) = after(vec![write(0..24, Sector::Data(1))]);
        rig.checkpoint();
        let len = rig.disk.size(file).unwrap().unwrap();
        for file in all_copies(file) {
            rig.disk.write_at(file, 0, &vec![9; len as usize]).unwrap();
        }
        rig.run([write(1..2, Sector::Data(2))]);
        rig.checkpoint();
        for _ in 0..3 {
            assert_eq!(rig.losses, [GroupId(0)], "{file}");
            rig = Rig::recover(&mut rig.disk, GEOMETRY).unwrap();
        }
        // The sectors that this finds lost are known to be.
        rig.run([write(2..3, Sector::Data(2))]);
        rig.checkpoint();
        assert_eq!(Rig::recover(&mut rig.disk, GEOMETRY).unwrap().losses, [], "{file}");
    }
}

#[test]
fn the_blocks_of_damaged_pages_are_freed_even_if_the_search_is_interrupted() {
    for restarts in 0..3 {
        let other = Op::Write { volume: 1, sectors: 0..SECTORS, value: Sector::Data(2) };
        let (_, mut rig) = after(vec![write(0..SECTORS, Sector::Data(1))]);
        rig.tidy_up();
        let len = rig.disk.size(FileId::Index(0)).unwrap().unwrap();
        for file in all_copies(FileId::Index(0)) {
            rig.disk.write_at(file, 0, &vec![9; len as usize]).unwrap();
        }
        rig.run([other, Op::Drop { volume: 0 }]);
        for _ in 0..restarts {
            rig.checkpoint();
            rig = Rig::recover(&mut rig.disk, GEOMETRY).unwrap();
        }
        rig.tidy_up();
        assert_eq!(rig.image(), Model::of(&rig.ops).image);
        rig.run([Op::Drop { volume: 1 }]);
        rig.tidy_up();
        assert_eq!(rig.disk.bytes_used(FileKind::Data), 0);
    }
}

/// Half of the volume has been repaired, and the other half has yet to be.
#[test]
#[should_panic(expected = "the repair takes more space")]
fn known_issue_the_repair_of_a_lost_index_needs_room_for_a_second_copy() {
    let sectors = 4096 * BLOCK / SECTOR;
    let mut rig = Rig::new(Geometry::PRODUCTION.with_journal_bytes(1 << 20));
    rig.run([write(0..sectors, Sector::Data(1))]);
    rig.tidy_up();
    for file in all_copies(FileId::Index(0)) {
        rig.disk.remove(file).unwrap();
    }
    rig.run([write(0..sectors / 2, Sector::Data(1))]);
    rig.tidy_up();
    let used = rig.disk.bytes_used(FileKind::Data);
    assert!(used < sectors * SECTOR * 5 / 4, "the repair takes more space: {used} bytes");
}

/// A quarter of every segment stays, so none is ever empty enough to be used by choice.
#[test]
fn gaps_are_filled_before_the_heap_grows_far() {
    let store = Shape { segment_blocks: 16, ..GEOMETRY.store };
    let mut rig = Rig::new(Geometry { store, journal_bytes: 1 << 20, ..GEOMETRY });
    for kept in 0..64 {
        let blocks = [100 + 4 * kept..104 + 4 * kept, 0..12];
        rig.run(blocks.map(|it| write(it.start * 8..it.end * 8, Sector::Data(1))));
        rig.checkpoint();
    }
    assert!(rig.disk.bytes_used(FileKind::Data) <= 3 * (4 * 64 + 12) * BLOCK);
}

#[test]
fn folding_outruns_the_writes_to_the_layer_that_it_empties() {
    let mut rig = Rig::new(Geometry::TINY.with_journal_bytes(1 << 20));
    let (all, admit) = (0..SECTORS, Op::Admit { group: 0 });
    rig.run([write(all.clone(), Sector::Data(1))]);
    rig.checkpoint();
    rig.run([stage(all.clone(), Sector::Data(2)), admit]);
    for _ in 0..10 {
        rig.run([write(all.clone(), Sector::Data(3))]);
        rig.checkpoint();
    }
    assert!(!rig.store.has_cleanup_work());
}

/// One checkpoint that rewrote a page for each of those trims could outlast the journal's room.
#[test]
fn the_trims_that_a_resync_has_staged_are_folded_a_few_at_a_time() {
    const TRIMS: u64 = 1000;
    let shape = Shape { leaf_entries: 4, fold_entries: 50, ..Geometry::PRODUCTION.store };
    let mut rig =
        Rig::new(Geometry { store: shape, ..Geometry::PRODUCTION.with_journal_bytes(1 << 20) });
    rig.run([write(0..32 * TRIMS, Sector::Data(1))]);
    rig.run((0..TRIMS).map(|page| stage(32 * page + 8..32 * page + 16, Sector::Zero)));
    rig.tidy_up();
    rig.run([Op::Admit { group: 0 }]);
    loop {
        let before = rig.disk.bytes_written();
        rig.checkpoint();
        let blocks = (rig.disk.bytes_written() - before) / BLOCK;
        assert!(blocks < TRIMS / 4, "one checkpoint wrote {blocks} blocks");
        if !rig.store.has_cleanup_work() {
            break;
        }
    }
    rig.tidy_up();
    assert_eq!(rig.disk.bytes_used(FileKind::Data), 3 * TRIMS * BLOCK);
    let runs = holes(&mut rig, extent_of(&(0..32 * TRIMS)));
    assert_eq!(runs.iter().filter(|run| run.hole && run.len == BLOCK).count() as u64, TRIMS);
}

#[test]
fn folding_outruns_the_trims_of_the_layer_that_it_empties() {
    let mut rig = Rig::new(Geometry { journal_bytes: 1 << 20, ..GEOMETRY });
    let trims = |round: u64| (20 * round..20 * round + 20).map(|at| 16 * at..16 * at + 8);
    rig.run([write(0..8, Sector::Data(1))]);
    rig.run(trims(1).map(|sectors| stage(sectors, Sector::Zero)).chain([Op::Admit { group: 0 }]));
    for round in 2..12 {
        rig.run(trims(round).map(|sectors| write(sectors, Sector::Zero)));
        rig.checkpoint();
    }
    assert!(!rig.store.has_cleanup_work());
}

/// Each write is an entry to fold, and also splits a run of zeros in two.
#[test]
fn folding_outruns_the_writes_that_split_a_staged_trim() {
    let mut rig = Rig::new(Geometry { journal_bytes: 1 << 20, ..GEOMETRY });
    rig.run([write(0..8, Sector::Data(1)), stage(8..16_000, Sector::Zero)]);
    rig.checkpoint();
    rig.run([Op::Admit { group: 0 }]);
    for round in 1..12 {
        let blocks = (20 * round..20 * round + 20).map(|at| 16 * at..16 * at + 8);
        rig.run(blocks.map(|sectors| write(sectors, Sector::Data(2))));
        rig.checkpoint();
    }
    assert!(!rig.store.has_cleanup_work());
}

#[test]
fn space_that_a_crash_kept_from_being_given_back_is_given_back_after_it() {
    let (_, mut rig) = after(vec![write(0..24, Sector::Data(1))]);
    rig.checkpoint();
    rig.run([Op::Drop { volume: 0 }]);
    rig.checkpoint();
    assert!(!rig.store.has_cleanup_work() && rig.disk.bytes_used(FileKind::Data) > 0);
    let mut rig = Rig::recover(&mut rig.disk, GEOMETRY).unwrap();
    rig.tidy_up();
    assert_eq!(rig.disk.bytes_used(FileKind::Data), 0);
}

#[test]
fn rewriting_takes_bounded_space() {
    let (_, mut rig) = after(vec![write(0..SECTORS, Sector::Data(1))]);
    let mut random = rng(1);
    for _ in 0..500 {
        let start = random(SECTORS / BLOCK_SECTORS) * BLOCK_SECTORS;
        rig.run([write(start..start + BLOCK_SECTORS, Sector::Data(2))]);
        assert!(rig.disk.bytes_used(FileKind::Data) <= 3 * SECTORS * SECTOR);
        assert!(rig.disk.bytes_used(FileKind::Index) <= 3 * SECTORS * SECTOR);
    }
}

#[test]
fn a_query_about_very_many_patches_is_answered_in_parts() {
    let mut rig = Rig::new(Geometry::PRODUCTION.with_journal_bytes(160 << 20));
    rig.run((0..5000).map(|sector| write(sector..sector + 1, Sector::Data(1))));
    let whole = extent_of(&(0..5000));
    let found = sectors_of(&read(&rig.store, &mut rig.disk, 0, &[whole], u64::MAX));
    assert!((512..5000).contains(&found.len()) && found.len().is_multiple_of(8));
    assert!(found.iter().copied().eq((0..found.len() as u64).map(|at| (at, Sector::Data(1)))));
    let in_memory = digest(&mut rig, 256);
    rig.checkpoint();
    assert_eq!((in_memory.len(), &in_memory), (625, &digest(&mut rig, 256)));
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
        let pieces = read(&rig.store, &mut rig.disk, 0, &extents, budget);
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
    fn nothing_is_left_once_every_volume_has_gone(ops in vec(any_op(), 0..60)) {
        let (_, mut rig) = after(ops);
        rig.run((0..VOLUMES).map(|volume| Op::Drop { volume }));
        rig.tidy_up();
        prop_assert_eq!(rig.disk.bytes_used(FileKind::Data), 0);
        prop_assert_eq!(rig.disk.bytes_used(FileKind::Index), 0);
    }

    /// A block that was freed while in use would be punched or reused, and fail its checksum.
    #[test]
    fn the_search_for_leaks_frees_every_leaked_block_and_no_other(
        rounds in vec((vec(any_op(), 0..8), any::<bool>()), 1..10),
        seed: u64,
    ) {
        let (mut rig, mut random) = (Rig::new(GEOMETRY), rng(seed));
        for (ops, rots) in rounds {
            if rots {
                rig.disk.ruin(FileKind::Index, &mut random);
            }
            rig.run(ops);
            rig.checkpoint();
        }
        rig.run([Op::Admit { group: 0 }, Op::Admit { group: 1 }]);
        rig.run((0..VOLUMES).map(|volume| Op::Write { volume, sectors: 0..SECTORS, value: Sector::Data(7) }));
        rig.tidy_up();
        prop_assert_eq!(rig.image(), Model::of(&rig.ops).image);
        rig.run((0..VOLUMES).map(|volume| Op::Drop { volume }));
        rig.tidy_up();
        prop_assert_eq!(rig.disk.bytes_used(FileKind::Data), 0);
    }

    #[test]
    fn a_pending_read_sees_the_store_as_it_was(
        before in vec(any_op(), 0..30),
        later in vec(any_op(), 0..30),
    ) {
        let (model, mut rig) = after(before);
        let extents = vec![extent_of(&(0..SECTORS))];
        let pending = rig.store.read(Query::Read { volume: image_id(0), extents, budget: u64::MAX });
        later.iter().filter_map(Op::change).for_each(|change| rig.store.apply(change));
        rig.checkpoint();
        prop_assert!(rig.store.has_stale_reads() && rig.store.take_hole().is_none());
        let Ok(Answer::Read(pieces)) = pending.answer(&mut rig.disk) else { panic!() };
        prop_assert!(sectors_of(&pieces).into_iter().map(|(_, sector)| sector).eq(model));
    }

    #[test]
    fn rot_loses_one_block_or_leaf_and_never_gives_wrong_data(
        ops in vec(any_op(), 0..30),
        later in vec(any_op(), 0..4),
        kind in prop::sample::select(&[FileKind::Data, FileKind::Index][..]),
        unreadable: bool,
        seed: u64,
    ) {
        let (_, mut rig) = after(ops);
        rig.checkpoint();
        match unreadable {
            true => rig.disk.ruin(kind, rng(seed)),
            false => rig.disk.rot(kind, rng(seed)),
        };
        rig.run(later);
        rig.tidy_up();
        let (found, expected) = (rig.image(), Model::of(&rig.ops).image);
        let wrong: Vec<_> = found.iter().filter(|(key, value)| expected.get(key) != Some(value)).collect();
        prop_assert!(expected.keys().all(|key| found.contains_key(key)));
        prop_assert!(wrong.iter().all(|(_, value)| **value == Sector::Lost));
        // A page takes only its own blocks with it. Holes between them may be lost, but hold no data.
        let held = wrong.iter().filter(|(key, _)| expected.contains_key(key));
        let blocks: BTreeSet<_> = held.map(|((_, sector), _)| sector / BLOCK_SECTORS).collect();
        prop_assert!(blocks.len() <= GEOMETRY.store.leaf_entries);
        let unit = if kind == FileKind::Index { GEOMETRY.store.zone_blocks } else { 1 };
        let places = wrong.iter().map(|((volume, sector), _)| (*volume, sector / BLOCK_SECTORS / unit));
        prop_assert!(places.collect::<BTreeSet<_>>().len() <= 1);
    }
}

#[test]
fn a_block_that_is_staged_in_part_keeps_the_rest_of_the_image() {
    let ops = [write(0..8, Sector::Data(1)), stage(2..3, Sector::Data(2)), Op::Admit { group: 0 }];
    let mut rig = Rig::new(GEOMETRY);
    for op in ops {
        rig.run([op]);
        rig.checkpoint();
    }
    assert_eq!(rig.image(), Model::of(&rig.ops).image);
}

#[test]
fn the_staged_layer_can_be_read_alone() {
    let (_, mut rig) = after(vec![write(0..24, Sector::Data(1)), stage(8..16, Sector::Data(2))]);
    for _ in 0..2 {
        let extents = vec![Extent { offset: 0, len: VOLUME_SIZE_MAX }];
        let query = Query::ReadStaged { volume: image_id(0), extents, budget: u64::MAX };
        let Ok(Answer::Read(mut pieces)) = rig.store.read(query).answer(&mut rig.disk) else {
            panic!()
        };
        pieces.retain(|piece| piece.payload() > 0);
        assert_eq!(pieces, [piece(8..16, Sector::Data(2))]);
        rig.checkpoint();
    }
}

#[test]
fn layers_that_are_set_aside_can_be_read_until_an_admission_frees_them() {
    let staged = |rig: &mut Rig| {
        let extents = vec![Extent { offset: 0, len: VOLUME_SIZE_MAX }];
        let query = Query::ReadStaged { volume: image_id(0), extents, budget: u64::MAX };
        let Ok(Answer::Read(mut pieces)) = rig.store.read(query).answer(&mut rig.disk) else {
            panic!()
        };
        pieces.retain(|piece| piece.payload() > 0);
        pieces
    };
    let ends = [(Op::Admit { group: 0 }, 1), (Op::Discard { group: 0 }, 0)];
    for (end, blocks_left) in ends.into_iter().chain([(Op::Drop { volume: 0 }, 0)]) {
        let (_, mut rig) = after(vec![
            stage(0..8, Sector::Data(1)),
            stage(32..40, Sector::Data(1)),
            Op::SetAside { group: 0 },
            stage(16..24, Sector::Data(2)),
            Op::SetAside { group: 0 },
            stage(32..40, Sector::Data(3)),
        ]);
        let expected = [(0..8, 1), (16..24, 2), (32..40, 3)];
        let expected = expected.map(|(sectors, byte)| piece(sectors, Sector::Data(byte)));
        assert_eq!(staged(&mut rig), expected);
        rig.tidy_up();
        let mut rig = Rig::recover(&mut rig.disk, GEOMETRY).unwrap();
        assert_eq!(staged(&mut rig), expected);
        rig.run([end]);
        rig.tidy_up();
        assert_eq!(staged(&mut rig), []);
        assert_eq!(rig.image(), Model::of(&rig.ops).image);
        assert_eq!(rig.disk.bytes_used(FileKind::Data), blocks_left * BLOCK);
    }
}

#[test]
fn any_number_of_layers_are_set_aside_and_take_the_space_of_one() {
    let mut rig = Rig::new(GEOMETRY);
    rig.run([stage(0..8, Sector::Data(1))]);
    for round in 2..20 {
        rig.run([Op::SetAside { group: 0 }, stage(8..72, Sector::Data(round))]);
        if round % 3 == 0 {
            rig.checkpoint();
        }
    }
    rig.tidy_up();
    let mut rig = Rig::recover(&mut rig.disk, GEOMETRY).unwrap();
    assert_eq!(rig.disk.bytes_used(FileKind::Data), 9 * BLOCK);
    let staged = ever_staged(&mut rig);
    assert_eq!([staged[&(0, 0)], staged[&(0, 8)]], [1, 19].map(Sector::Data));
}

/// Every sector that is not zeros in the staged layers, on top of those that were set aside.
fn ever_staged(rig: &mut Rig) -> Sectors {
    let mut all = Sectors::new();
    for volume in 0..VOLUMES {
        let extents = vec![extent_of(&(0..SECTORS))];
        let query = Query::ReadStaged { volume: image_id(volume), extents, budget: u64::MAX };
        let Ok(Answer::Read(pieces)) = rig.store.read(query).answer(&mut rig.disk) else {
            panic!()
        };
        all.extend(sectors_of(&pieces).into_iter().map(|(at, value)| ((volume, at), value)));
    }
    all.retain(|_, value| *value != Sector::Zero);
    all
}

proptest! {
    /// Checkpoints fold the layers while more are staged and set aside, and restarts cut them short.
    #[test]
    fn what_was_set_aside_is_read_until_it_is_staged_again(
        steps in vec((prop_oneof![3 => any_op(), 1 => Just(Op::SetAside { group: 0 })], 0..8), 0..60),
    ) {
        let mut rig = Rig::new(GEOMETRY);
        for (op, then) in steps {
            rig.append(op, false);
            rig.write_batch().unwrap();
            rig.apply();
            match then {
                0 => rig = Rig::recover(&mut rig.disk, GEOMETRY).unwrap(),
                1 => rig.settle().unwrap(),
                _ => {
                    rig.journal.want_checkpoint();
                    rig.advance_checkpoint().unwrap();
                }
            }
        }
        rig.settle().unwrap();
        let mut ops = rig.ops.clone();
        ops.retain(|op| !matches!(op, Op::SetAside { .. }));
        let mut expected = Model::of(&ops).staged;
        expected.retain(|_, value| *value != Sector::Zero);
        prop_assert_eq!(&ever_staged(&mut rig), &expected);
        rig.tidy_up();
        prop_assert_eq!(&ever_staged(&mut rig), &expected);
        prop_assert_eq!(rig.image(), Model::of(&rig.ops).image);
        rig.run((0..VOLUMES).map(|volume| Op::Drop { volume }));
        rig.tidy_up();
        prop_assert_eq!(rig.disk.bytes_used(FileKind::Data), 0);
    }
}

#[test]
fn the_count_of_a_volumes_data_follows_writes_and_trims() {
    let mut rig = Rig::new(Geometry::PRODUCTION.with_journal_bytes(1 << 20));
    let (blocks, per_block) = (10_000, BLOCK / SECTOR);
    let mut count_after = |ops: Vec<Op>| {
        rig.run(ops);
        rig.tidy_up();
        assert_eq!(rig.store.usage().bytes(image_id(1)), 0);
        rig.store.usage().bytes(image_id(0)) / BLOCK
    };
    let run = |n: u64| write(n * 200 * per_block..(n * 200 + 100) * per_block, Sector::Data(1));
    let written = count_after((0..blocks / 100).map(run).collect());
    assert_eq!(written, blocks);
    let trimmed = count_after(vec![write(0..blocks * per_block, Sector::Zero)]);
    assert_eq!(trimmed, blocks / 2);
}
