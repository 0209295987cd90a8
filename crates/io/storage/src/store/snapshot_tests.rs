//! Snapshots, against a model that copies whole images.

use std::collections::BTreeMap;

use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece, Run};
use twinsite_protocol::types::ids::{NodeId, VolumeId};
use twinsite_protocol::types::snapshot::Bitmaps;
use twinsite_protocol::types::store::{Answer, Change, Query};

use super::tests::{GROUP, image, random, save};
use crate::disk::SimDisk;
use crate::{Checkpoint, Geometry, Recovered, Shape, Store, recover};

const HALF: u64 = BLOCK / 2;
const HALVES: u64 = 200;
const WHOLE: Extent = Extent { offset: 0, len: HALVES * HALF };

/// The byte that fills each half block which was written between one snapshot and the next.
type Writes = BTreeMap<u64, u8>;

/// The snapshots, the oldest first, and then the volume, whose id is zero.
type Chain = Vec<(u64, Writes)>;

struct Model {
    images: Chain,
    staged: Chain,
    last: u64,
}

fn blank() -> Chain {
    vec![(0, Writes::new())]
}

fn piece(first: u64, halves: u64, byte: u8) -> Piece {
    let content = match byte {
        0 => Content::Zero(halves * HALF),
        _ => Content::Data(vec![byte; (halves * HALF) as usize].into()),
    };
    Piece { offset: first * HALF, content }
}

/// The byte that fills each half block of an image.
fn contents(ask: &mut impl FnMut(Query) -> Answer, id: u64) -> Vec<u8> {
    let read = ask(Query::Read { volume: image(id), extents: vec![WHOLE], budget: u64::MAX });
    let Answer::Read(pieces) = read else { panic!("{read:?}") };
    let halves = pieces.iter().flat_map(|piece| match &piece.content {
        Content::Data(data) => data.iter().step_by(HALF as usize).copied().collect(),
        Content::Zero(len) => vec![0; (len / HALF) as usize],
        Content::Lost(_) => panic!("{piece:?}"),
    });
    halves.collect()
}

impl Expected for Model {
    fn change_at_random(&mut self, random: &mut impl FnMut(u64) -> u64) -> Change {
        let (volume, stages) = (image(0), random(4) == 0);
        let chain = if stages { &mut self.staged } else { &mut self.images };
        let (top, any) = (chain.len() - 1, random(chain.len() as u64) as usize);
        match random(100) {
            0..10 => {
                self.last += 1;
                chain[top].0 = self.last;
                chain.extend(blank());
                let snapshot = VolumeId(self.last);
                match stages {
                    true => Change::PinStaged { volume, snapshot },
                    false => Change::Pin { volume, snapshot },
                }
            }
            10..23 if any < top => {
                let (id, mut writes) = chain.remove(any);
                writes.append(&mut chain[any].1);
                chain[any].1 = writes;
                match stages {
                    true => Change::UnpinStaged { volume, snapshot: VolumeId(id) },
                    false => Change::Unpin { snapshot: image(id) },
                }
            }
            23 => {
                let mut staged = std::mem::replace(&mut self.staged, blank());
                let (_, mut writes) = self.images.pop().unwrap();
                writes.append(&mut staged[0].1);
                staged[0].1 = writes;
                self.images.extend(staged);
                Change::AdmitStaged { group: GROUP }
            }
            24 if stages => {
                self.staged = blank();
                Change::SetStagedAside { group: GROUP }
            }
            _ => {
                let unit = if stages || random(4) > 0 { 2 } else { 1 };
                let (first, byte) = (random(HALVES / unit) * unit, random(256).saturating_sub(60));
                let halves = (HALVES - first).min(unit * (1 + random(6)));
                let (id, writes) = &mut chain[if stages { any } else { top }];
                writes.extend((first..first + halves).map(|half| (half, byte as u8)));
                let piece = piece(first, halves, byte as u8);
                match (stages, VolumeId(*id)) {
                    (false, _) => Change::Write { volume, piece: piece.into() },
                    (true, VolumeId(0)) => Change::Stage { volume, pieces: vec![piece] },
                    (true, snapshot) => {
                        Change::StageSnapshot { volume, snapshot, pieces: vec![piece] }
                    }
                }
            }
        }
    }

    fn check(&self, store: &Store, disk: &mut SimDisk) {
        let mut ask = |query| store.read(query).answer(disk).unwrap();
        let (mut expected, mut older) = (vec![0; HALVES as usize], None);
        for (id, writes) in &self.images {
            writes.iter().for_each(|(half, byte)| expected[*half as usize] = *byte);
            let volume = image(*id);
            assert_eq!(contents(&mut ask, *id), expected);

            let Some(since) = older.replace(VolumeId(*id)) else { continue };
            let mut blocks = Vec::from_iter(writes.keys().map(|half| half / 2));
            blocks.dedup();
            let extent = Extent { offset: HALF, len: WHOLE.len - HALF };
            let bitmaps = Bitmaps { since: vec![since; 2], has_all_holes: id % 2 == 0 };
            let Answer::Map(runs) = ask(Query::Written { volume, extent, bitmaps }) else {
                panic!("no map")
            };
            let halves = runs.iter().flat_map(|run| vec![run; (run.len / HALF) as usize]);
            assert_eq!(halves.clone().count() as u64, HALVES - 1);
            for (half, run) in (1..).zip(halves) {
                assert_eq!(run.written, if blocks.contains(&(half / 2)) { 0b11 } else { 0 });
                assert!(!run.hole || expected[half as usize] == 0);
            }
            let digests = [
                Query::Digest { volume, from: 0, limit: 1000 },
                Query::DigestWritten { volume, since, from: 0, limit: 1000 },
            ];
            let [Answer::Digest(mut all), Answer::Digest(some)] = digests.map(&mut ask) else {
                panic!("no digests")
            };
            all.blocks.retain(|(block, _)| blocks.contains(block));
            assert_eq!(some, all);
        }
    }
}

fn used_blocks(node: &mut Recovered, disk: &mut SimDisk) -> usize {
    save(node, disk);
    while node.store.has_cleanup_work() {
        save(node, disk);
    }
    node.store.space.as_ref().unwrap().data.bitmap().addresses().count()
}

#[test]
fn snapshots_keep_their_contents_through_folds_admissions_and_restarts() {
    let store = Shape { zone_blocks: 16, fold_entries: 4, ..Geometry::TINY.store };
    let geometry = Geometry { store, ..Geometry::TINY };
    for seed in 0..20 {
        let (disk, random) = (&mut SimDisk::new(), &mut random(seed));
        let mut node = recover(disk, geometry, NodeId(0), 0).unwrap();
        let mut model = Model { images: blank(), staged: blank(), last: 0 };
        churn(&mut model, 15, &mut node, disk, geometry, random);
        for (id, _) in &model.images {
            node.store.apply(Change::Unpin { snapshot: image(*id) });
        }
        node.store.apply(Change::DropVolume { volume: image(0) });
        assert_eq!(used_blocks(&mut node, disk), 0, "seed {seed}");
    }
}

#[test]
fn a_snapshot_takes_space_only_for_what_has_been_replaced_since() {
    let (disk, volume) = (&mut SimDisk::new(), image(0));
    let geometry = Geometry::PRODUCTION.with_journal_bytes(1 << 20);
    let mut node = recover(disk, geometry, NodeId(0), 0).unwrap();
    let write = |blocks: u64| Change::Write { volume, piece: piece(0, 2 * blocks, 1).into() };
    let pin = |id| Change::Pin { volume, snapshot: VolumeId(id) };
    let unpin = |id| Change::Unpin { snapshot: image(id) };
    for (change, used) in [
        (write(50), 50),
        (pin(1), 50),
        (write(20), 70),
        (pin(2), 70),
        (write(5), 75),
        (unpin(2), 70),
        (unpin(1), 50),
        (pin(3), 50),
        (write(20), 70),
        (pin(4), 70),
        (Change::Restore { volume, snapshot: VolumeId(3) }, 70),
        (write(5), 75),
        (Change::Restore { volume: image(9), snapshot: VolumeId(4) }, 75),
        (unpin(3), 70),
        (unpin(4), 70),
        (Change::DropVolume { volume }, 50),
        (Change::DropVolume { volume: image(9) }, 0),
    ] {
        node.store.apply(change);
        assert_eq!(used_blocks(&mut node, disk), used);
    }
}

#[test]
fn a_scrub_of_a_volume_that_was_rolled_back_leaves_no_block_to_a_snapshot_that_may_go() {
    let (disk, volume) = (&mut SimDisk::new(), image(0));
    let mut node = recover(disk, Geometry::TINY, NodeId(0), 0).unwrap();
    for id in [1, 2] {
        node.store.apply(Change::Write { volume, piece: piece(0, 2, id).into() });
        node.store.apply(Change::Pin { volume, snapshot: VolumeId(id.into()) });
        save(&mut node, disk);
    }
    node.store.apply(Change::Restore { volume, snapshot: VolumeId(1) });
    disk.flip(crate::FileId::Data(0), 0, 0);
    let step = Query::DigestWritten { volume, since: VolumeId(2), from: 0, limit: 9 };
    let found = node.store.read(step).answer(disk).unwrap();
    assert!(matches!(found, Answer::Digest(it) if it.blocks == [(0, None)]));
}

/// Each image's volume and contents. Ids ascend with time.
#[derive(Default)]
struct Forest {
    images: BTreeMap<u64, (u64, Vec<u8>)>,
    last: u64,
    is_short: bool,
}

impl Expected for Forest {
    fn is_short(&self) -> bool {
        self.is_short
    }

    fn change_at_random(&mut self, random: &mut impl FnMut(u64) -> u64) -> Change {
        self.last += 2;
        if self.images.is_empty() {
            self.images.insert(self.last - 1, (self.last - 1, vec![0; HALVES as usize]));
        }
        let any = self.images.iter().nth(random(self.images.len() as u64) as usize).unwrap();
        let (id, (of, mut bytes)) = (*any.0, any.1.clone());
        let (volume, snapshot) = (image(of), VolumeId(id));
        let has_snapshots = self.images.values().filter(|it| it.0 == of).count() > 1;
        let (changed, change) = match (id == of, random(10)) {
            (true, 0..3) => {
                ((self.last, of), Change::Pin { volume, snapshot: VolumeId(self.last) })
            }
            (true, 3..5) if !has_snapshots => {
                self.images.remove(&id);
                return Change::DropVolume { volume };
            }
            (true, _) => {
                let (first, byte) = (random(HALVES), random(256).saturating_sub(60) as u8);
                let halves = (HALVES - first).min(1 + random(60));
                bytes[first as usize..][..halves as usize].fill(byte);
                ((of, of), Change::Write { volume, piece: piece(first, halves, byte).into() })
            }
            (false, 0..3) => ((of, of), Change::Restore { volume, snapshot }),
            (false, 3..5) if self.images.len() < 10 => {
                ((self.last, self.last), Change::Restore { volume: image(self.last), snapshot })
            }
            (false, _) => {
                self.images.remove(&id);
                return Change::Unpin { snapshot: image(id) };
            }
        };
        self.images.insert(changed.0, (changed.1, bytes));
        change
    }

    fn check(&self, store: &Store, disk: &mut SimDisk) {
        let mut ask = |query| store.read(query).answer(disk).unwrap();
        for (id, (of, expected)) in &self.images {
            assert_eq!(contents(&mut ask, *id), *expected);
            let of_volume = self.images.range(of + 1..).filter(|(_, it)| it.0 == *of);
            for (older, (_, before)) in of_volume.take_while(|(older, _)| *older != id) {
                let (volume, bitmaps) = (image(*id), Bitmaps::since(VolumeId(*older)));
                let Answer::Map(runs) = ask(Query::Written { volume, extent: WHOLE, bitmaps })
                else {
                    panic!("no map")
                };
                let halves = runs.iter().flat_map(|run| vec![run; (run.len / HALF) as usize]);
                let updated = halves.zip(before).zip(expected).map(|((run, old), new)| match run {
                    Run { written: 0, .. } => *old,
                    Run { hole: true, .. } => 0,
                    _ => *new,
                });
                assert_eq!(Vec::from_iter(updated), *expected);
            }
        }
    }
}

#[test]
fn rollbacks_and_clones_keep_every_image_and_bitmap_right_and_leak_nothing() {
    let store = Shape { zone_blocks: 16, fold_entries: 4, ..Geometry::TINY.store };
    let geometry = Geometry { store, ..Geometry::TINY };
    for seed in 0..40 {
        let (disk, random) = (&mut SimDisk::new(), &mut random(seed));
        let mut node = recover(disk, geometry, NodeId(0), 0).unwrap();
        let mut model = Forest { is_short: seed >= 20, ..Forest::default() };
        churn(&mut model, 10, &mut node, disk, geometry, random);
        for id in model.images.keys() {
            node.store.apply(Change::Unpin { snapshot: image(*id) });
        }
        for (of, _) in model.images.values() {
            node.store.apply(Change::DropVolume { volume: image(*of) });
        }
        assert_eq!(used_blocks(&mut node, disk), 0, "seed {seed}");
    }
}

/// A plain model of what a store should hold.
trait Expected {
    fn change_at_random(&mut self, random: &mut impl FnMut(u64) -> u64) -> Change;
    fn check(&self, store: &Store, disk: &mut SimDisk);

    fn is_short(&self) -> bool {
        false
    }
}

/// Takes the store through checkpoints and losses of power, with fewer than `changes` before each.
fn churn(
    model: &mut impl Expected,
    changes: u64,
    node: &mut Recovered,
    disk: &mut SimDisk,
    geometry: Geometry,
    random: &mut impl FnMut(u64) -> u64,
) {
    for round in 1..80 {
        let Recovered { journal, store, durable_state, last, .. } = &mut *node;
        store.set_short(model.is_short());
        (0..random(changes)).for_each(|_| store.apply(model.change_at_random(random)));
        let mut checkpoint = Checkpoint::begin(journal, store, *last, durable_state.encode());
        let meanwhile = random(8).saturating_sub(2);
        (0..meanwhile).for_each(|_| store.apply(model.change_at_random(random)));
        checkpoint.save(disk).unwrap();
        model.check(store, disk);
        checkpoint.finish(journal, store, disk).unwrap();
        if meanwhile == 0 {
            disk.power_loss(&mut *random);
            *node = recover(disk, geometry, NodeId(0), round).unwrap();
        }
        model.check(&node.store, disk);
    }
}
