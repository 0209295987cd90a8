//! Data that has changed in memory is never served or stored as good.

use std::ops::Range;

use twinsite_protocol::types::extent::{Content, Piece, SECTOR};
use twinsite_protocol::types::store::Change;
use twinsite_protocol::types::summed::{Summed, Sums};
use twinsite_storage::Geometry;

use crate::model::{Op, Sector, image_id};
use crate::rig::Rig;

/// A store that has a write of sevens to `sectors`, of which `changed` has become nines.
fn spoilt(sectors: Range<u64>, changed: u64) -> Rig {
    let piece = |value| {
        let sector = |at| [if at == changed { value } else { 7 }; SECTOR as usize];
        let content = Content::Data(sectors.clone().flat_map(sector).collect());
        Piece { offset: sectors.start * SECTOR, content }
    };
    let (mut rig, piece) = (Rig::new(Geometry::TINY), Summed::new(piece(9), Sums::of(&piece(7))));
    rig.store.apply(Change::Write { volume: image_id(0), piece });
    rig
}

/// Exactly `lost` cannot be read, before a checkpoint and after it, and the checkpoint reports that.
#[track_caller]
fn check(mut rig: Rig, written: Range<u64>, lost: Range<u64>) {
    let value = |at| if lost.contains(&at) { Sector::Lost } else { Sector::Data(7) };
    let expected = written.map(|at| ((0, at), value(at))).collect();
    assert_eq!(rig.image(), expected);
    rig.checkpoint();
    assert_eq!(rig.losses, [image_id(0).group]);
    assert_eq!(Rig::recover(&mut rig.disk, Geometry::TINY).unwrap().image(), expected);
}

#[test]
fn a_whole_block_that_has_changed_is_lost() {
    check(spoilt(0..24, 9), 0..24, 8..16);
}

#[test]
fn so_is_a_part_of_a_block() {
    check(spoilt(5..19, 6), 5..19, 5..8);
    check(spoilt(5..19, 18), 5..19, 16..19);
}

#[test]
fn so_is_what_a_later_write_has_left_of_a_block() {
    let mut rig = spoilt(0..24, 9);
    rig.run([Op::Write { volume: 0, sectors: 12..20, value: Sector::Data(7) }]);
    check(rig, 0..24, 8..12);
}
