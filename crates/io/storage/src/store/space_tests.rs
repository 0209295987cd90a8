//! What the store takes of a disk for itself, and whether it gives back what it has freed.

use bytes::Bytes;
use twinsite_protocol::types::extent::{BLOCK, Content, Piece, SECTOR};
use twinsite_protocol::types::ids::{NodeId, VolumeId};
use twinsite_protocol::types::store::Change;

use super::tests::{GROUP, image, save};
use crate::disk::{Disk, FileId, FileKind, SimDisk};
use crate::{Checkpoint, Geometry, Recovered, Shape, recover};

/// A volume of [`BLOCKS`] is a large store in it, whose entries wait for their pages.
const GEOMETRY: Geometry = Geometry {
    store: Shape { leaf_entries: 32, zone_blocks: 2048, ..Geometry::PRODUCTION.store },
    journal_bytes: 1 << 20,
    ..Geometry::PRODUCTION
};
const BLOCKS: u64 = 16384;

fn data(block: u64) -> Piece {
    Piece { offset: block * BLOCK, content: Content::Data(Bytes::from_static(&[1; 4096])) }
}

fn zeros(offset: u64) -> Piece {
    Piece { offset, content: Content::Zero(BLOCK) }
}

fn write(node: &mut Recovered, volume: u64, pieces: impl Iterator<Item = Piece>) {
    pieces
        .for_each(|it| node.store.apply(Change::Write { volume: image(volume), piece: it.into() }));
}

fn start(disk: &mut SimDisk) -> Recovered {
    let seed = disk.operations();
    recover(disk, GEOMETRY, NodeId(0), seed).unwrap()
}

fn filled(disk: &mut SimDisk) -> Recovered {
    let mut node = start(disk);
    write(&mut node, 0, (0..BLOCKS).map(data));
    assert_eq!(settle(&mut node, disk), BLOCKS);
    node
}

/// Saves a checkpoint, and punches only the holes that it owes, as a busy node may.
fn save_in_haste(node: &mut Recovered, disk: &mut SimDisk) {
    let Recovered { journal, store, durable_state, last, .. } = node;
    let mut checkpoint = Checkpoint::begin(journal, store, *last, durable_state.encode());
    checkpoint.save(disk).unwrap();
    checkpoint.finish(journal, store, disk).unwrap();
    while store.owes_holes() {
        store.take_hole().unwrap().punch(disk).unwrap();
    }
}

/// Does all the work that the store has, and returns how many blocks its data files then take.
fn settle(node: &mut Recovered, disk: &mut SimDisk) -> u64 {
    save(node, disk);
    while node.store.has_cleanup_work() {
        save(node, disk);
    }
    disk.bytes_used(FileKind::Data) / BLOCK
}

#[test]
fn a_deleted_snapshot_is_being_freed_until_all_its_blocks_are_back_even_across_restarts() {
    for restarts in [false, true] {
        let disk = &mut SimDisk::new();
        let mut node = filled(disk);
        node.store.apply(Change::Pin { volume: image(0), snapshot: VolumeId(1) });
        write(&mut node, 0, (0..BLOCKS).step_by(16).map(data));
        assert_eq!(settle(&mut node, disk), BLOCKS + BLOCKS / 16);
        node.store.apply(Change::Unpin { snapshot: image(1) });
        save(&mut node, disk);
        while node.store.usage().is_freeing() {
            if restarts {
                node = start(disk);
            }
            save(&mut node, disk);
        }
        assert_eq!(disk.bytes_used(FileKind::Data), BLOCKS * BLOCK);
    }
}

/// With four entries to a page, it has as many pages and zones as a volume with 10 GiB of data in 67.
#[test]
fn a_volume_with_a_few_dense_zones_among_sparse_ones_is_counted_exactly() {
    let store = Shape { leaf_entries: 4, zone_blocks: 4096, ..GEOMETRY.store };
    let disk = &mut SimDisk::new();
    let mut node = recover(disk, Geometry { store, ..GEOMETRY }, NodeId(0), 1).unwrap();
    let dense =
        || (1..67).filter(|zone| zone % 5 != 0).take(10).flat_map(|it| it << 12..(it + 1) << 12);
    write(&mut node, 0, (0..67).map(|zone| data(zone << 12)));
    write(&mut node, 0, dense().map(data));
    let stored = settle(&mut node, disk);
    assert_eq!((stored, node.store.usage().bytes(image(0)) / BLOCK), (41_017, 41_017));

    node.store.apply(Change::Pin { volume: image(0), snapshot: VolumeId(1) });
    write(&mut node, 0, dense().take(4096).map(data));
    write(&mut node, 0, (70..140).map(|zone| data(zone << 12)));
    settle(&mut node, disk);
    let held = Vec::from_iter(node.store.usage().snapshots().map(|it| it.2 / BLOCK));
    assert_eq!(held, [4096]);
}

#[test]
fn a_store_that_stages_on_a_tight_disk_gives_back_the_blocks_that_were_staged_again() {
    let disk = &mut SimDisk::new();
    let mut node = start(disk);
    let mut stage = |node: &mut Recovered, step| {
        let pieces = (0..BLOCKS).step_by(step).map(data).collect();
        node.store.apply(Change::Stage { volume: image(0), pieces });
        settle(node, disk)
    };
    assert_eq!(stage(&mut node, 1), BLOCKS);
    assert!(stage(&mut node, 16) > BLOCKS);
    node.store.set_free_space(BLOCK);
    assert_eq!(settle(&mut node, disk), BLOCKS);
}

#[test]
fn a_restart_goes_on_giving_back_trimmed_space() {
    let disk = &mut SimDisk::new();
    let mut node = filled(disk);
    write(&mut node, 0, (0..BLOCKS).step_by(2).map(|block| zeros(block * BLOCK)));
    save_in_haste(&mut node, disk);
    disk.power_loss(|_| 0);
    assert_eq!(settle(&mut start(disk), disk), BLOCKS / 2);
}

#[test]
fn a_map_has_a_layers_trims_only_once_however_many_zones_it_has() {
    const TRIMS: u64 = 600_000;
    for is_staged in [false, true] {
        let disk = &mut SimDisk::new();
        let mut node = start(disk);
        node.store.apply(Change::Pin { volume: image(0), snapshot: VolumeId(1) });
        let trims = (0..TRIMS).map(|at| zeros((at << 20) + BLOCK));
        let pieces = trims.chain((0..200).map(|zone| data(zone * GEOMETRY.store.zone_blocks)));
        match is_staged {
            true => node.store.apply(Change::Stage { volume: image(0), pieces: pieces.collect() }),
            false => write(&mut node, 0, pieces),
        }
        disk.set_capacity(TRIMS * 60);
        save(&mut node, disk);
        node.store.apply(Change::AdmitStaged { group: GROUP });
        for _ in 0..5 {
            write(&mut node, 0, [data(0)].into_iter());
            save(&mut node, disk);
        }
        let root = start(disk).store.root;
        let runs: usize = root.layers.values().map(|it| it.marks.zeros.run_count()).sum();
        assert_eq!(runs as u64, TRIMS);
    }
}

#[test]
fn unaligned_trims_stay_within_the_reserve_of_a_short_disk() {
    let disk = &mut SimDisk::new();
    let mut node = filled(disk);
    disk.set_capacity(disk.bytes_taken() + 3 * GEOMETRY.journal_bytes);
    node.store.set_short(true);
    for first in (0..512).step_by(4) {
        let blocks = (first..BLOCKS).step_by(512);
        write(&mut node, 0, blocks.map(|block| zeros(block * BLOCK + 7 * SECTOR)));
        save_in_haste(&mut node, disk);
    }
    assert_eq!(settle(&mut node, disk), BLOCKS);
}

#[test]
fn a_start_on_a_full_disk_frees_the_blocks_that_have_been_replaced() {
    let disk = &mut SimDisk::new();
    let mut node = filled(disk);
    write(&mut node, 0, (0..BLOCKS).step_by(16).map(data));
    save(&mut node, disk);
    let end = disk.size(FileId::Data(0)).unwrap().unwrap();
    disk.write_at(FileId::Data(0), end, &vec![1; 1 << 20]).unwrap();
    disk.set_capacity(disk.bytes_taken());
    assert!(!start(disk).damaged);
    assert!(disk.room().unwrap() > 2 * GEOMETRY.journal_bytes);
    assert_eq!(settle(&mut start(disk), disk), BLOCKS);
}

#[test]
fn a_start_removes_the_unfinished_map_or_journal_that_has_filled_the_disk() {
    let maps = [false, true].map(|slot| FileId::Map { slot, copy: 0 });
    for file in maps.into_iter().chain([FileId::Ring]) {
        let disk = &mut SimDisk::new();
        filled(disk);
        disk.reserve(file, 10 << 20).unwrap();
        disk.set_capacity(disk.bytes_taken());
        let mut node = start(disk);
        assert!(!node.damaged && settle(&mut node, disk) == BLOCKS);
    }
}

#[test]
fn what_a_rollback_or_two_clones_hide_of_a_deleted_snapshot_is_freed() {
    let (volume, good) = (image(0), VolumeId(1));
    for has_clones in [false, true] {
        let disk = &mut SimDisk::new();
        let mut node = filled(disk);
        node.store.apply(Change::Pin { volume, snapshot: good });
        let [first, second] = if has_clones { [7, 8] } else { [0, 0] };
        if has_clones {
            node.store.apply(Change::Restore { volume: image(first), snapshot: good });
        }
        write(&mut node, first, (0..BLOCKS).step_by(2).map(data));
        node.store.apply(Change::Pin { volume: image(first), snapshot: VolumeId(2) });
        node.store.apply(Change::Restore { volume: image(second), snapshot: good });
        write(&mut node, second, (0..BLOCKS).step_by(4).map(data));
        assert_eq!(settle(&mut node, disk), BLOCKS * 7 / 4);
        node.store.apply(Change::Unpin { snapshot: image(good.0) });
        if has_clones {
            node.store.apply(Change::DropVolume { volume });
        }
        assert_eq!(settle(&mut node, disk), BLOCKS * 6 / 4);
        write(&mut node, second, (2..BLOCKS).step_by(4).map(|block| zeros(block * BLOCK)));
        assert_eq!(settle(&mut node, disk), BLOCKS * 5 / 4);
    }
}

#[test]
fn a_short_disk_remembers_only_the_trims_that_hide_data() {
    let disk = &mut SimDisk::new();
    let mut node = filled(disk);
    node.store.apply(Change::Pin { volume: image(0), snapshot: VolumeId(1) });
    node.store.set_short(true);
    write(&mut node, 0, (0..10 * BLOCKS).step_by(2).map(|block| zeros(block * BLOCK)));
    save(&mut node, disk);
    let runs: usize = node.store.root.layers.values().map(|it| it.marks.zeros.run_count()).sum();
    assert_eq!(runs as u64, BLOCKS / 2);
}

#[test]
#[should_panic = "the checkpoint has repeated the trims"]
fn known_issue_a_checkpoint_of_one_write_saves_all_of_its_layers_trims_again() {
    let disk = &mut SimDisk::new();
    let mut node = filled(disk);
    node.store.apply(Change::Pin { volume: image(0), snapshot: VolumeId(1) });
    write(&mut node, 0, (0..200_000).map(|at| zeros(at << 20)));
    settle(&mut node, disk);
    let before = disk.bytes_written();
    write(&mut node, 0, [data(1)].into_iter());
    save(&mut node, disk);
    assert!(disk.bytes_written() - before < 1 << 20, "the checkpoint has repeated the trims");
}

#[test]
fn what_a_volume_replaces_of_its_rollbacks_snapshot_counts_unless_a_clone_has_it() {
    let (disk, volume, snapshot) = (&mut SimDisk::new(), image(0), VolumeId(1));
    let mut node = filled(disk);
    node.store.apply(Change::Pin { volume, snapshot });
    node.store.apply(Change::Pin { volume, snapshot: VolumeId(2) });
    node.store.apply(Change::Restore { volume, snapshot });
    write(&mut node, 0, (0..BLOCKS).map(data));
    settle(&mut node, disk);
    assert_eq!(node.store.usage().replaced_bytes(image(1), volume), BLOCKS * BLOCK);
    node.store.apply(Change::Restore { volume: image(9), snapshot });
    settle(&mut node, disk);
    assert_eq!(node.store.usage().replaced_bytes(image(1), volume), 0);
}
