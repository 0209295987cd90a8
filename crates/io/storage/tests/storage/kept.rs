//! Sectors that are kept for a later read, while their volume is resynced, written and dropped.

use std::ops::Range;

use proptest::collection::vec;
use proptest::prelude::*;
use twinsite_protocol::types::store::{Answer, KeptId, Query};
use twinsite_storage::{FileKind, Geometry};

use crate::model::{
    Model, Op, SECTORS, Sector, VOLUMES, any_op, any_sectors, image_id, piece, sectors_of,
};
use crate::read_faults::{fail_blocks, mend};
use crate::rig::{Rig, rng};

const GEOMETRY: Geometry = Geometry { journal_bytes: 1 << 20, ..Geometry::TINY };

fn read_kept(rig: &mut Rig, volume: u64, id: u64, sectors: Range<u64>) -> Vec<Sector> {
    let (volume, extents) = (image_id(volume), vec![piece(sectors, Sector::Zero).extent()]);
    let query = Query::ReadKept { volume, id: KeptId(id), extents, budget: u64::MAX };
    let Ok(Answer::Read(pieces)) = rig.store.read(query).answer(&mut rig.disk) else { panic!() };
    sectors_of(&pieces).into_iter().map(|(_, value)| value).collect()
}

fn write_all(byte: u8) -> Op {
    Op::Write { volume: 0, sectors: 0..SECTORS, value: Sector::Data(byte) }
}

fn stage_all(value: Sector) -> Op {
    Op::Stage { volume: 0, sectors: 0..SECTORS, cut: 0, values: [value; 2] }
}

#[test]
fn an_unreadable_block_outlasts_its_volume_and_holds_no_more_than_its_segment() {
    for (kind, staged) in
        [FileKind::Data, FileKind::Index].into_iter().flat_map(|kind| [(kind, false), (kind, true)])
    {
        let mut rig = Rig::new(GEOMETRY);
        rig.run([if staged { stage_all(Sector::Data(1)) } else { write_all(1) }]);
        rig.checkpoint();
        let places = fail_blocks(&mut rig, |file| file.kind() == kind);
        rig.run([Op::Keep { volume: 0, id: 0, staged, sectors: 8..16 }]);
        assert_eq!(read_kept(&mut rig, 0, 0, 8..16), [Sector::Lost; 8]);
        rig.run([stage_all(Sector::Lost), Op::Admit { group: 0 }]);
        for op in [write_all(2), write_all(3), Op::Drop { volume: 0 }] {
            rig.run([op]);
            rig.tidy_up();
        }
        mend(&mut rig, places);
        rig = Rig::recover(&mut rig.disk, GEOMETRY).unwrap();
        rig.tidy_up();
        assert_eq!(read_kept(&mut rig, 0, 0, 8..16), [Sector::Data(1); 8], "{kind:?}, {staged}");
        let (used, segment) = (rig.disk.bytes_used(FileKind::Data), GEOMETRY.store.segment_blocks);
        assert!(used <= segment * 4096, "{kind:?}, {staged}: {used}");

        rig.run([Op::Release { volume: 0, id: 0 }]);
        rig.tidy_up();
        assert_eq!([FileKind::Data, FileKind::Index].map(|it| rig.disk.bytes_used(it)), [0, 0]);
    }
}

fn any_op_or_keep() -> impl Strategy<Value = Op> {
    let keep = |(volume, id, sectors)| Op::Keep { volume, id, staged: false, sectors };
    prop_oneof![
        8 => any_op(),
        2 => (0..VOLUMES, 0..2u64, any_sectors()).prop_map(keep),
        1 => (0..VOLUMES, 0..2u64).prop_map(|(volume, id)| Op::Release { volume, id }),
    ]
}

/// Checks each set against the image as it was when the set was kept.
fn check_kept(rig: &mut Rig, may_fail: bool) {
    for key in (0..VOLUMES).flat_map(|volume| [(volume, 0), (volume, 1)]) {
        let names_it = |op: &Op| matches!(*op, Op::Keep { volume, id, .. } | Op::Release { volume, id } if (volume, id) == key);
        let Some(last) = rig.ops.iter().rposition(names_it) else { continue };
        let Op::Keep { sectors, .. } = rig.ops[last].clone() else { continue };
        let (image, found) =
            (Model::of(&rig.ops[..last]).image, read_kept(rig, key.0, key.1, sectors.clone()));
        assert_eq!(found.len() as u64, sectors.end - sectors.start);
        for (sector, found) in sectors.zip(found).filter(|it| !may_fail || it.1 != Sector::Lost) {
            assert_eq!(found, *image.get(&(key.0, sector)).unwrap_or(&Sector::Zero), "{key:?}");
        }
    }
}

proptest! {
    /// Some blocks fail in each round. Sets are kept and read at every stage of a checkpoint.
    #[test]
    fn kept_sectors_stay_as_they_were_until_they_are_released(
        rounds in vec(([(); 2].map(|()| vec(any_op_or_keep(), 0..6)), 0..4u64, 0..4, any::<bool>()), 1..12),
        seed: u64,
    ) {
        let (mut rig, mut random, mut failing) = (Rig::new(GEOMETRY), rng(seed), Vec::new());
        for ([before, during], share, ending, mends) in rounds {
            failing.extend(fail_blocks(&mut rig, |_| random(3) < share));
            rig.run(before);
            rig.journal.want_checkpoint();
            rig.advance_checkpoint().unwrap();
            during.into_iter().for_each(|op| rig.append(op, false));
            while rig.durable < rig.ops.len() {
                rig.write_batch().unwrap();
            }
            rig.apply();
            check_kept(&mut rig, !failing.is_empty());
            rig.advance_checkpoint().unwrap();
            match ending {
                0 => {
                    rig.disk.power_loss(&mut random);
                    rig = Rig::recover(&mut rig.disk, GEOMETRY).unwrap();
                }
                1 => rig.settle().unwrap(),
                _ => {
                    rig.settle().unwrap();
                    rig.checkpoint();
                }
            }
            rig.tidy().unwrap();
            if mends {
                mend(&mut rig, std::mem::take(&mut failing));
                prop_assert_eq!(rig.image(), Model::of(&rig.ops).image);
            }
            check_kept(&mut rig, !failing.is_empty());
        }
        rig.run((0..VOLUMES).map(|volume| Op::Drop { volume }));
        rig.tidy_up();
        mend(&mut rig, failing);
        rig = Rig::recover(&mut rig.disk, GEOMETRY).unwrap();
        rig.tidy_up();
        check_kept(&mut rig, false);
        rig.run((0..VOLUMES).flat_map(|volume| [0, 1].map(|id| Op::Release { volume, id })));
        rig.tidy_up();
        prop_assert_eq!(rig.disk.bytes_used(FileKind::Index), 0);
        prop_assert_eq!(rig.disk.bytes_used(FileKind::Data), 0);
    }
}
