//! The blocks of a damaged index page are freed, and no others.

use std::ops::Range;

use twinsite_protocol::types::extent::{BLOCK, Extent};
use twinsite_storage::{Disk, FileId, FileKind, Geometry, ReadDisk, Shape};

use crate::model::{BLOCK_SECTORS, Op, Sector, read, sectors_of};
use crate::rig::Rig;

/// The index is in one file.
const GEOMETRY: Geometry = Geometry {
    journal_bytes: 1 << 20,
    store: Shape { segments_per_file: 1000, ..Geometry::TINY.store },
    ..Geometry::TINY
};
const ZONE: u64 = GEOMETRY.store.zone_blocks;
const ZONES: u64 = 12;
const FIRST: Range<u64> = 0..ZONE;
const LAST: Range<u64> = (ZONES - 1) * ZONE..ZONES * ZONE;

fn write(blocks: Range<u64>, value: Sector) -> Op {
    let sectors = blocks.start * BLOCK_SECTORS..blocks.end * BLOCK_SECTORS;
    Op::Write { volume: 0, sectors, value }
}

fn has_lost(rig: &mut Rig, blocks: Range<u64>) -> bool {
    let pieces = read(&rig.store, &mut rig.disk, 0, &[Extent::of_blocks(blocks)], u64::MAX);
    sectors_of(&pieces).iter().any(|(_, sector)| *sector == Sector::Lost)
}

fn flip(rig: &mut Rig, offset: u64) {
    let mut byte = [0];
    rig.disk.read_at(FileId::Index(0), offset, &mut byte).unwrap();
    rig.disk.write_at(FileId::Index(0), offset, &[!byte[0]]).unwrap();
}

/// Damages a page of the zone, and returns the offset at which a flip would undo that.
fn damage(rig: &mut Rig, zone: Range<u64>) -> u64 {
    let len = rig.disk.size(FileId::Index(0)).unwrap().unwrap();
    for offset in (0..len).step_by(BLOCK as usize) {
        flip(rig, offset);
        if has_lost(rig, zone.clone()) {
            return offset;
        }
        flip(rig, offset);
    }
    panic!("the zone has no page");
}

/// A store that has just freed a damaged page of its first zone, which is now empty.
fn with_leak() -> Rig {
    let mut rig = Rig::new(GEOMETRY);
    rig.run([write(0..LAST.end, Sector::Data(1))]);
    rig.tidy_up();
    damage(&mut rig, FIRST);
    rig.run([write(FIRST, Sector::Zero)]);
    rig.run((1..ZONES - 1).map(|zone| write(zone * ZONE..zone * ZONE + 1, Sector::Data(2))));
    rig.checkpoint();
    rig
}

/// Deleting the volume also returns the space of blocks that were only rewritten.
fn check_nothing_is_lost_or_leaked(mut rig: Rig) {
    rig.tidy_up();
    assert!(!has_lost(&mut rig, 0..LAST.end));
    rig.run([Op::Drop { volume: 0 }]);
    rig.tidy_up();
    assert_eq!(rig.disk.bytes_used(FileKind::Data), 0);
}

#[test]
fn the_search_spares_the_blocks_of_buffered_entries_and_survives_a_restart() {
    for checkpoints in 0..24 {
        let mut rig = with_leak();
        assert!(rig.store.has_buffered_entries());
        (0..checkpoints).for_each(|_| rig.checkpoint());
        check_nothing_is_lost_or_leaked(Rig::recover(&mut rig.disk, GEOMETRY).unwrap());
    }
}

#[test]
fn a_page_may_be_damaged_and_freed_at_any_stage_of_the_search() {
    for checkpoints in 0..24 {
        let mut rig = with_leak();
        (0..checkpoints).for_each(|_| rig.checkpoint());
        damage(&mut rig, LAST);
        rig.run([write(LAST, Sector::Zero)]);
        check_nothing_is_lost_or_leaked(rig);
    }
}

#[test]
fn a_page_that_is_unreadable_only_during_the_search_keeps_its_blocks() {
    let mut rig = with_leak();
    let offset = damage(&mut rig, LAST);
    rig.tidy_up();
    flip(&mut rig, offset);
    assert!(!has_lost(&mut rig, 0..LAST.end));
}
