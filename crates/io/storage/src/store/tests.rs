//! The tiers of the index: what they cost, and what they do when their pages cannot be read.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece};
use twinsite_protocol::types::ids::{GroupId, NodeId, VolumeId};
use twinsite_protocol::types::store::{Answer, Asker, Change, ImageId, Query};

use super::steps::Map;
use super::{SavedRoot, Sweep};
use crate::disk::{Disk, DiskError, FileId, FileKind, ReadDisk, SimDisk};
use crate::{Checkpoint, Geometry, Recovered, Shape, checksum, recover};

pub(super) const GROUP: GroupId = GroupId(0);

pub(super) fn image(volume: u64) -> ImageId {
    ImageId { group: GROUP, volume: VolumeId(volume) }
}

pub(super) fn random(mut seed: u64) -> impl FnMut(u64) -> u64 {
    seed <<= 32;
    move |bound| {
        seed += 1;
        checksum::of_bytes(0, &seed.to_le_bytes()) % bound
    }
}

/// A disk that drops the data blocks, so that a large store fits in it.
#[derive(Default)]
pub(super) struct WithoutData(SimDisk);

impl ReadDisk for WithoutData {
    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        self.0.read_at(file, offset, buffer)
    }

    fn pause(&mut self, _: Duration) {}
}

impl Disk for WithoutData {
    fn write_at(&mut self, file: FileId, offset: u64, data: &[u8]) -> Result<(), DiskError> {
        if file.kind() == FileKind::Data { Ok(()) } else { self.0.write_at(file, offset, data) }
    }

    fn punch(&mut self, file: FileId, offset: u64, len: u64) -> Result<(), DiskError> {
        self.0.punch(file, offset, len)
    }

    fn reserve(&mut self, file: FileId, len: u64) -> Result<(), DiskError> {
        self.0.reserve(file, len)
    }

    fn shorten(&mut self, file: FileId, len: u64) -> Result<(), DiskError> {
        self.0.shorten(file, len)
    }

    fn sync(&mut self, file: FileId) -> Result<(), DiskError> {
        self.0.sync(file)
    }

    fn size(&mut self, file: FileId) -> Result<Option<u64>, DiskError> {
        self.0.size(file)
    }

    fn rename(&mut self, from: FileId, to: FileId) -> Result<(), DiskError> {
        self.0.rename(from, to)
    }

    fn remove(&mut self, file: FileId) -> Result<(), DiskError> {
        self.0.remove(file)
    }

    fn sync_folder(&mut self) -> Result<(), DiskError> {
        self.0.sync_folder()
    }

    fn any_name(&mut self) -> Result<Option<String>, DiskError> {
        self.0.any_name()
    }
}

/// The whole of a map.
pub(super) fn encoded(map: Map) -> Vec<u8> {
    let mut steps = Vec::new();
    assert!(map.sweep(Sweep::default(), &mut steps, usize::MAX).is_none());
    steps
}

pub(super) fn save(node: &mut Recovered, disk: &mut impl Disk) {
    let Recovered { journal, store, durable_state, last, .. } = node;
    let mut checkpoint = Checkpoint::begin(journal, store, *last, durable_state.encode());
    checkpoint.save(disk).unwrap();
    checkpoint.finish(journal, store, disk).unwrap();
    while let Some(hole) = store.take_hole() {
        hole.punch(disk).unwrap();
    }
}

/// Writes at random to `volumes` of `zones` each, which are thin or `full`, with a ring that
/// leaves room for `buffered_max` entries. Returns the bytes that each write costs besides its block:
/// on average, and in the worst checkpoint.
fn overhead(volumes: u64, zones: u64, full: bool, buffered_max: usize, rounds: u64) -> (u64, u64) {
    const WRITES: u64 = 2048;
    let (disk, mut random) = (&mut WithoutData::default(), random(0));
    let shape = Geometry::PRODUCTION.store;
    let geometry = Geometry::PRODUCTION.with_journal_bytes(buffered_max as u64 * 128);
    assert_eq!(geometry.buffered_entries(), buffered_max);
    let mut node = recover(disk, geometry, NodeId(0), 0).unwrap();
    let (data, blocks) = (Bytes::from(vec![1; 256 * BLOCK as usize]), zones * shape.zone_blocks);
    let write = |node: &mut Recovered, volume, block, len: u64| {
        let content = Content::Data(data.slice(..(len * BLOCK) as usize));
        let piece = Piece { offset: block * BLOCK, content }.into();
        node.store.apply(Change::Write { volume: image(volume), piece });
    };
    for volume in (0..volumes).filter(|_| full) {
        (0..blocks).step_by(256).for_each(|block| write(&mut node, volume, block, 256));
        save(&mut node, disk);
    }
    let costs = Vec::from_iter((0..rounds).map(|_| {
        let before = disk.0.bytes_written();
        (0..WRITES).for_each(|_| write(&mut node, random(volumes), random(blocks), 1));
        save(&mut node, disk);
        let buffered: usize = node.store.root.zones().map(|zone| zone.buffer.len()).sum();
        assert!(buffered <= buffered_max + WRITES as usize);
        (disk.0.bytes_written() - before) / WRITES
    }));
    let found = (costs.iter().sum::<u64>() / rounds, costs.into_iter().max().unwrap());
    println!("bytes a write, on average and at worst: {found:?}");
    found
}

#[test]
fn a_write_to_one_of_many_thin_volumes_costs_a_few_bytes_of_index() {
    let (mean, worst) = overhead(94, 67, false, 1 << 17, 200);
    assert!(mean < BLOCK / 8 && worst < BLOCK / 2);
}

/// A zone has as many buffered entries as in a lane of 2 to 4 TiB with the default ring.
#[test]
fn a_write_to_a_store_that_is_far_larger_than_its_buffers_costs_less_than_a_page() {
    let (mean, worst) = overhead(8, 1, true, 2048, 150);
    assert!(mean < BLOCK / 2 && worst < 2 * BLOCK);
}

#[test]
fn an_idle_store_gives_up_the_blocks_that_many_waiting_entries_hide() {
    let shape = Shape { leaf_entries: 64, zone_blocks: 1 << 13, ..Geometry::PRODUCTION.store };
    let (disk, geometry) = (
        &mut WithoutData::default(),
        Geometry { store: shape, ..Geometry::PRODUCTION.with_journal_bytes(32 << 20) },
    );
    let mut node = recover(disk, geometry, NodeId(0), 0).unwrap();
    let data = Bytes::from(vec![1; BLOCK as usize]);
    for step in [1, 3] {
        for block in (0..4 * shape.zone_blocks).step_by(step) {
            let piece = Piece { offset: block * BLOCK, content: Content::Data(data.clone()) };
            node.store.apply(Change::Write { volume: image(0), piece: piece.into() });
        }
        save(&mut node, disk);
    }
    let used = |node: &Recovered| {
        node.store.space.as_ref().unwrap().data.bitmap().addresses().count() as u64
    };
    assert!(used(&node) > 5 * shape.zone_blocks);
    while node.store.has_cleanup_work() {
        save(&mut node, disk);
    }
    assert_eq!(used(&node), 4 * shape.zone_blocks);
}

#[test]
fn folding_into_a_large_volume_and_dropping_it_write_little_of_the_map() {
    let shape =
        Shape { leaf_entries: 4, zone_blocks: 256, free_leaves: 64, ..Geometry::PRODUCTION.store };
    let geometry = Geometry { store: shape, ..Geometry::PRODUCTION.with_journal_bytes(1 << 20) };
    let disk = &mut WithoutData::default();
    let mut node = recover(disk, geometry, NodeId(0), 0).unwrap();
    let (volume, data) = (image(0), Bytes::from(vec![1; 256 * BLOCK as usize]));
    let piece = |zone: u64| Piece {
        offset: zone * data.len() as u64,
        content: Content::Data(data.clone()),
    };
    (0..200).for_each(|at| node.store.apply(Change::Write { volume, piece: piece(at).into() }));
    node.store.apply(Change::Stage { volume, pieces: vec![piece(7)] });
    save(&mut node, disk);
    let whole = node.store.chain.unwrap().len;
    for change in [Change::AdmitStaged { group: GROUP }, Change::DropVolume { volume }] {
        let before = node.store.chain.unwrap().len;
        node.store.apply(change);
        save(&mut node, disk);
        assert!(node.store.chain.unwrap().len - before < whole / 10);
        assert!(node.store.root.to_free.len() <= 128);
    }
    while node.store.has_cleanup_work() {
        save(&mut node, disk);
    }
    assert_eq!(disk.0.bytes_used(FileKind::Index), 0);
}

#[test]
fn a_dropped_volume_is_being_freed_until_its_holes_are_punched() {
    let disk = &mut SimDisk::default();
    let mut node = recover(disk, Geometry::TINY, NodeId(0), 0).unwrap();
    let (volume, content) = (image(0), Content::Data(vec![1; 2 << 20].into()));
    node.store.apply(Change::Write { volume, piece: Piece { offset: 0, content }.into() });
    save(&mut node, disk);
    node.store.apply(Change::DropVolume { volume });
    let mut is_first = true;
    while is_first || node.store.has_cleanup_work() {
        let Recovered { journal, store, durable_state, last, .. } = &mut node;
        let mut checkpoint = Checkpoint::begin(journal, store, *last, durable_state.encode());
        checkpoint.save(disk).unwrap();
        checkpoint.finish(journal, store, disk).unwrap();
        assert!(store.usage().is_freeing());
        is_first = false;
    }
    let Recovered { journal, store, durable_state, last, .. } = &mut node;
    let mut checkpoint = Checkpoint::begin(journal, store, *last, durable_state.encode());
    assert!(store.usage().is_freeing(), "a checkpoint hides the holes");
    checkpoint.save(disk).unwrap();
    checkpoint.finish(journal, store, disk).unwrap();
    while store.take_hole().is_some() {}
    assert!(!store.usage().is_freeing());
}

#[test]
fn a_dropped_volume_is_reported_until_its_last_hole_is_punched() {
    let disk = &mut SimDisk::default();
    let mut node = recover(disk, Geometry::TINY, NodeId(0), 0).unwrap();
    let (volume, content) = (image(0), Content::Data(vec![1; 64 << 10].into()));
    node.store.apply(Change::Write { volume, piece: Piece { offset: 0, content }.into() });
    save(&mut node, disk);
    node.store.apply(Change::DropVolume { volume });
    let Recovered { journal, store, durable_state, last, .. } = &mut node;
    while store.unsaved() > 0 || store.has_cleanup_work() {
        let mut checkpoint = Checkpoint::begin(journal, store, *last, durable_state.encode());
        checkpoint.save(disk).unwrap();
        checkpoint.finish(journal, store, disk).unwrap();
    }
    assert!(store.usage().returning_bytes() >= 64 << 10);
    while store.take_hole().is_some() {
        assert!(store.usage().returning_bytes() > 0, "the hole has yet to be punched");
    }
    assert_eq!(store.usage().returning_bytes(), 0);
}

const BLOCKS: u64 = 160;

/// Reads a volume, with zeros as 0 and what is lost as `None`.
fn read(node: &Recovered, disk: &mut SimDisk, volume: u64, asker: Asker) -> Vec<Option<u8>> {
    let (volume, extents) = (image(volume), vec![Extent::of_blocks(0..BLOCKS)]);
    let query = node.store.read(Query::Read { volume, extents, budget: u64::MAX });
    let Ok(Answer::Read(pieces)) = query.asked_by(asker).answer(disk) else {
        panic!("a read failed")
    };
    let sectors = |piece: &Piece| match &piece.content {
        Content::Data(data) => data.iter().step_by(2048).map(|byte| Some(*byte)).collect(),
        Content::Zero(len) => vec![Some(0); *len as usize / 2048],
        Content::Lost(len) => vec![None; *len as usize / 2048],
    };
    pieces.iter().flat_map(sectors).collect()
}

#[test]
fn a_host_reads_a_page_only_once_and_the_node_always_reads_the_disk() {
    let (disk, geometry) = (&mut SimDisk::new(), Geometry::PRODUCTION.with_journal_bytes(1 << 20));
    let mut node = recover(disk, geometry, NodeId(0), 0).unwrap();
    let piece = Piece { offset: 0, content: Content::Data(vec![1; BLOCK as usize].into()) };
    node.store.apply(Change::Write { volume: image(0), piece: piece.into() });
    save(&mut node, disk);
    assert_eq!(read(&node, disk, 0, Asker::Host)[0], Some(1));
    [FileId::Index(0), FileId::IndexCopy(0)].into_iter().for_each(|it| disk.remove(it).unwrap());
    assert_eq!(read(&node, disk, 0, Asker::Host)[0], Some(1));
    assert_eq!(read(&node, disk, 0, Asker::Node)[0], None);
}

/// Half blocks are written, trimmed and staged, while pages fail in both copies and the node restarts.
#[test]
fn no_tier_gives_stale_data_or_leaks_a_block_whichever_pages_fail() {
    let store = Shape {
        zone_blocks: 64,
        segments_per_file: 1 << 10,
        fold_entries: 8,
        ..Geometry::TINY.store
    };
    let geometry = Geometry { store, ..Geometry::TINY };
    let (mut spills, mut overlays, mut sweeps) = (0, 0, 0);
    for seed in 0..60 {
        let (disk, mut random) = (&mut SimDisk::new(), random(seed));
        let mut node = recover(disk, geometry, NodeId(0), 0).unwrap();
        let mut images = [[0; 2 * BLOCKS as usize]; 2];
        let (mut staged, mut failing) = (BTreeMap::new(), Vec::new());
        for round in 0..60 {
            for _ in 0..if round == 0 { 60 } else { random(16) } {
                let (volume, byte) = (random(2), random(200).saturating_sub(20) as u8);
                let (stages, unit) = (random(8) == 0, if random(8) == 0 { 1 } else { 2 });
                let unit = if stages { 2 } else { unit };
                let first = random(2 * BLOCKS / unit) * unit;
                let len = if round == 0 || random(12) == 0 { 1 + random(20) } else { 1 };
                let halves = first..(2 * BLOCKS).min(first + len * unit);
                let len = (halves.end - first) * 2048;
                let content = match byte {
                    0 => Content::Zero(len),
                    _ => Content::Data(vec![byte; len as usize].into()),
                };
                let (id, piece) = (image(volume), Piece { offset: first * 2048, content });
                if stages {
                    staged.extend(halves.map(|half| ((volume as usize, half as usize), byte)));
                    node.store.apply(Change::Stage { volume: id, pieces: vec![piece] });
                } else {
                    halves.for_each(|half| images[volume as usize][half as usize] = byte);
                    node.store.apply(Change::Write { volume: id, piece: piece.into() });
                }
            }
            if random(10) == 0 {
                node.store.apply(Change::AdmitStaged { group: GROUP });
                std::mem::take(&mut staged)
                    .into_iter()
                    .for_each(|((at, half), it)| images[at][half] = it);
            }
            let pages = node.store.root.zones().flat_map(|zone| zone.all_leaves());
            let places = Vec::from_iter(pages.map(|leaf| node.store.root.index.locate(leaf.page)));
            let fails = seed % 3 > 0 && random(4) == 0;
            for (file, offset) in places.into_iter().filter(|_| fails && random(6) == 0) {
                failing.extend([(file, offset), (file.copy().unwrap(), offset)]);
            }
            failing.iter().for_each(|(file, offset)| disk.set_unreadable(*file, *offset, true));
            save(&mut node, disk);
            if random(12) == 0 {
                disk.power_loss(&mut random);
                node = recover(disk, geometry, NodeId(0), round).unwrap();
            }
            if random(2) == 0 || round == 59 {
                failing
                    .drain(..)
                    .for_each(|(file, offset)| disk.set_unreadable(file, offset, false));
            }
            for (volume, expected) in (0..).zip(&images) {
                let found =
                    read(&node, disk, volume, [Asker::Host, Asker::Node][round as usize % 2]);
                let is_right = |(found, expected): (&Option<u8>, &u8)| {
                    found.map_or(!failing.is_empty(), |found| found == *expected)
                };
                assert_eq!(found.len(), expected.len());
                assert!(found.iter().zip(expected).all(is_right), "seed {seed}, round {round}");
            }
            let root = &node.store.root;
            if let Some(mut chain) = node.store.chain {
                let loaded = chain.load(disk, &SavedRoot::without_map(root));
                let (loaded, space) = loaded.unwrap();
                let saved = Map { root, space: node.store.space.as_ref().unwrap() };
                assert!(encoded(Map { root: &loaded, space: &space }) == encoded(saved), "{seed}");
            }
            let has_slot = |slot| disk.size(FileId::Map { slot, copy: 0 }).unwrap().is_some();
            sweeps += usize::from([false, true].into_iter().all(has_slot));
            spills += root.zones().filter(|zone| !zone.spill.is_empty()).count();
            overlays += root.layers.values().map(|it| it.marks.overlays.len()).sum::<usize>();
        }
        (0..2).for_each(|volume| node.store.apply(Change::DropVolume { volume: image(volume) }));
        save(&mut node, disk);
        while node.store.has_cleanup_work() {
            save(&mut node, disk);
        }
        assert_eq!([FileKind::Data, FileKind::Index].map(|kind| disk.bytes_used(kind)), [0, 0]);
    }
    assert!(spills > 1000 && overlays > 1000 && sweeps > 50, "{spills}, {overlays}, {sweeps}");
}
