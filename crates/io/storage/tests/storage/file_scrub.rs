//! A node that keeps running mends the files that only a start needs.

use twinsite_storage::{Disk, FileId, FileScrub, Geometry, SavedFiles};

use crate::model::{Op, Sector};
use crate::rig::Rig;

/// Returns whether it found damage.
fn lap(rig: &mut Rig) -> bool {
    let (mut lap, mut found) = (FileScrub::default(), false);
    while !lap.is_over() {
        let mut files = SavedFiles::of(&rig.store);
        lap.step(&mut rig.disk, &mut files, 4096).unwrap();
        found |= files.report_to(&mut rig.store);
    }
    found
}

/// Spoils every block of one copy of the checkpoint, the chain or the parts.
fn spoil(rig: &mut Rig, kind: usize, copy: u8, how: &str) {
    let maps = [false, true].map(|slot| FileId::Map { slot, copy });
    let files = [&[FileId::Checkpoint(copy)][..], &maps, &[FileId::Parts(copy)]];
    let sizes = files[kind].iter().filter_map(|it| Some((*it, rig.disk.size(*it).unwrap()?)));
    let sizes = Vec::from_iter(sizes);
    assert!(!sizes.is_empty());
    for (file, len) in sizes {
        for offset in (0..len).step_by(4096) {
            match how {
                "rot" => rig.disk.write_at(file, offset + 20, b"rot").unwrap(),
                "unreadable" => rig.disk.set_unreadable(file, offset, true),
                _ => rig.disk.remove(file).unwrap(),
            }
        }
    }
}

#[test]
fn both_copies_may_go_bad_if_a_lap_comes_between() {
    for (kind, first) in (0..3).flat_map(|kind| [(kind, 0), (kind, 1)]) {
        for how in ["rot", "unreadable", "missing"] {
            let mut rig = Rig::new(Geometry::TINY);
            let value = Sector::Data(1);
            rig.run((0..60).map(|at| Op::Write { volume: 0, sectors: at * 8..at * 8 + 8, value }));
            rig.tidy_up();
            let image = rig.image();
            assert!(!lap(&mut rig) && !rig.store.has_cleanup_work());

            spoil(&mut rig, kind, first, how);
            assert!(lap(&mut rig));
            while rig.store.has_cleanup_work() {
                rig.checkpoint();
            }
            assert!(!lap(&mut rig));

            spoil(&mut rig, kind, 1 - first, how);
            let mut recovered = Rig::recover(&mut rig.disk, Geometry::TINY).unwrap();
            assert_eq!((recovered.image(), recovered.ops), (image, rig.ops));
        }
    }
}

#[test]
fn a_lap_also_mends_a_successor_that_is_being_written() {
    let map = |slot, copy| FileId::Map { slot, copy };
    let change = |rig: &mut Rig, at: u64| {
        let (sectors, value) = (at % 60 * 8..at % 60 * 8 + 8, Sector::Data(2));
        rig.run([Op::Write { volume: 0, sectors, value }]);
        rig.checkpoint();
    };
    for slots in [&[false][..], &[true], &[false, true]] {
        let mut rig = Rig::new(Geometry::TINY);
        let value = Sector::Data(1);
        rig.run((0..900).map(|at| Op::Write { volume: 0, sectors: at * 8..at * 8 + 8, value }));
        rig.tidy_up();
        let has = |rig: &mut Rig, slot| rig.disk.size(map(slot, 0)).unwrap().is_some();
        let staged = (0..100).find(|at| {
            change(&mut rig, *at);
            has(&mut rig, false) && has(&mut rig, true)
        });
        assert!(staged.is_some() && !lap(&mut rig));

        for file in slots.iter().flat_map(|slot| [0, 1].map(|copy| map(*slot, copy))) {
            rig.disk.write_at(file, 20, b"rot").unwrap();
        }
        assert!(lap(&mut rig), "{slots:?}");
        while rig.store.has_cleanup_work() {
            rig.checkpoint();
        }
        assert!(!lap(&mut rig), "{slots:?}");
        let image = rig.image();
        let mut recovered = Rig::recover(&mut rig.disk, Geometry::TINY).unwrap();
        assert_eq!((recovered.image(), recovered.ops), (image, rig.ops));
    }
}
