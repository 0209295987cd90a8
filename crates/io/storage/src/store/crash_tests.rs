//! Checkpoints that are cut short, in a store that has buffers, spills and a chain with a successor.

use std::collections::BTreeMap;

use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece};
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::store::{Answer, Asker, Change, KeptId, Query};

use super::PendingRead;
use super::tests::{GROUP, image, random, save};
use crate::disk::{Disk, DiskError, FileId, SimDisk};
use crate::{Checkpoint, Geometry, Recovered, Shape, recover};

const HALF: u64 = BLOCK / 2;
const HALVES: u64 = 400;
const VOLUMES: u64 = 2;

/// The byte that fills each half block.
type Halves = Vec<u8>;

#[derive(Clone)]
struct Model {
    images: [Halves; VOLUMES as usize],
    staged: BTreeMap<(u64, u64), u8>,
    kept: BTreeMap<u64, Halves>,
}

fn whole() -> Vec<Extent> {
    vec![Extent { offset: 0, len: HALVES * HALF }]
}

impl Model {
    fn change_at_random(&mut self, random: &mut impl FnMut(u64) -> u64, is_long: bool) -> Change {
        let (at, kind) = (random(VOLUMES), random(600));
        let (volume, id) = (image(at), KeptId(0));
        match kind {
            0 => {
                self.images[at as usize].fill(0);
                self.staged.retain(|key, _| key.0 != at);
                return Change::DropVolume { volume };
            }
            1..10 => {
                for ((at, half), byte) in std::mem::take(&mut self.staged) {
                    self.images[at as usize][half as usize] = byte;
                }
                return Change::AdmitStaged { group: GROUP };
            }
            10..14 => {
                self.staged.clear();
                return match kind {
                    10 => Change::DiscardStaged { group: GROUP },
                    _ => Change::SetStagedAside { group: GROUP },
                };
            }
            14..18 if self.kept.remove(&at).is_some() => return Change::Release { volume, id },
            14..18 => {
                self.kept.insert(at, self.images[at as usize].clone());
                return Change::Keep { volume, id, staged: false, extents: whole() };
            }
            _ => {}
        }
        let (stages, byte) = (kind < 120, random(256).saturating_sub(20) as u8);
        let unit = if stages || random(6) > 0 { 2 } else { 1 };
        let first = random(HALVES / unit) * unit;
        let len = if is_long || random(15) == 0 { 1 + random(30) } else { 1 };
        let halves = first..HALVES.min(first + len * unit);
        let len = (halves.end - first) * HALF;
        let content = match byte {
            0 => Content::Zero(len),
            _ => Content::Data(vec![byte; len as usize].into()),
        };
        let piece = Piece { offset: first * HALF, content };
        if stages {
            self.staged.extend(halves.map(|half| ((at, half), byte)));
            return Change::Stage { volume, pieces: vec![piece] };
        }
        halves.for_each(|half| self.images[at as usize][half as usize] = byte);
        Change::Write { volume, piece: piece.into() }
    }

    /// Queries for the images and the kept sectors, each with its right answer.
    fn reads(&self, node: &Recovered, asker: Asker) -> Vec<(PendingRead, Halves)> {
        let budget = u64::MAX;
        let images = (0..).zip(&self.images).map(|(at, halves)| {
            (Query::Read { volume: image(at), extents: whole(), budget }, halves)
        });
        let kept = self.kept.iter().map(|(at, halves)| {
            let (volume, id) = (image(*at), KeptId(0));
            (Query::ReadKept { volume, id, extents: whole(), budget }, halves)
        });
        let ask = |(query, halves): (_, &Halves)| {
            (node.store.read(query).asked_by(asker), halves.clone())
        };
        images.chain(kept).map(ask).collect()
    }
}

fn are_right(reads: Vec<(PendingRead, Halves)>, disk: &mut SimDisk) -> bool {
    let fetched = &mut PendingRead::read_ahead(reads.iter().map(|it| &it.0), disk, 8);
    reads.iter().all(|(read, expected)| {
        let Ok(Answer::Read(pieces)) = read.answer(fetched) else { panic!("a read failed") };
        let halves = |piece: &Piece| match &piece.content {
            Content::Data(data) => data.iter().step_by(HALF as usize).copied().map(Some).collect(),
            Content::Zero(len) => vec![Some(0); (len / HALF) as usize],
            Content::Lost(len) => vec![None; (len / HALF) as usize],
        };
        pieces.iter().flat_map(halves).eq(expected.iter().copied().map(Some))
    })
}

/// The round of the last checkpoint, which one more volume records.
fn round_of(node: &Recovered, disk: &mut SimDisk) -> u8 {
    let query = Query::Read { volume: image(VOLUMES), extents: whole(), budget: u64::MAX };
    let Ok(Answer::Read(pieces)) = node.store.read(query).answer(disk) else { panic!("no answer") };
    if let Content::Data(data) = &pieces[0].content { data[0] } else { 0 }
}

#[test]
fn a_crash_or_a_full_disk_in_any_checkpoint_leaves_the_old_contents_or_the_new() {
    let store = Shape { zone_blocks: 64, fold_entries: 8, ..Geometry::TINY.store };
    let geometry = Geometry { store, ..Geometry::TINY };
    let (mut spills, mut sweeps, mut crashes) = (0, 0, [0, 0]);
    for seed in 0..20 {
        let (disk, random) = (&mut SimDisk::new(), &mut random(seed));
        let mut node = recover(disk, geometry, NodeId(0), 0).unwrap();
        let (staged, kept) = Default::default();
        let mut model = Model { images: [0, 1].map(|_| vec![0; HALVES as usize]), staged, kept };
        let mut operations = 1;
        for round in 1..100 {
            let (old, asker) = (model.clone(), [Asker::Host, Asker::Node][round as usize % 2]);
            let slow_reads = old.reads(&node, asker);
            for _ in 0..if round == 1 { 60 } else { random(20) } {
                node.store.apply(model.change_at_random(random, round == 1));
            }
            let piece = Piece { offset: 0, content: Content::Data(vec![round as u8; 512].into()) };
            node.store.apply(Change::Write { volume: image(VOLUMES), piece: piece.into() });
            let Recovered { journal, store, durable_state, last, .. } = &mut node;
            let mut checkpoint = Checkpoint::begin(journal, store, *last, durable_state.encode());
            if random(5) == 0 {
                disk.set_full(true);
                assert!(matches!(checkpoint.save(disk), Ok(()) | Err(DiskError::Full)));
                disk.set_full(false);
            }
            let before = disk.operations();
            if random(6) == 0 {
                // Half of the crashes come near the end, where the map and the copies are written.
                let back = if random(2) == 0 { random(30) } else { random(operations) };
                disk.fail_after(operations.saturating_sub(back));
            }
            let saved = checkpoint.save(disk);
            disk.revive();
            if saved.is_ok() {
                operations = disk.operations() - before;
                checkpoint.finish(journal, store, disk).unwrap();
                assert!(are_right(slow_reads, disk), "seed {seed}, round {round}");
                while let Some(hole) = node.store.take_hole() {
                    hole.punch(disk).unwrap();
                }
            } else {
                let has_slot = |slot| disk.size(FileId::Map { slot, copy: 0 }).unwrap().is_some();
                sweeps += usize::from([false, true].into_iter().all(has_slot));
                if random(3) > 0 {
                    disk.power_loss(&mut *random);
                }
                node = recover(disk, geometry, NodeId(0), round).unwrap();
                assert!(!node.damaged && node.losses.is_empty(), "seed {seed}, round {round}");
                let is_new = round_of(&node, disk) == round as u8;
                crashes[usize::from(is_new)] += 1;
                if !is_new {
                    model = old;
                }
            }
            assert!(are_right(model.reads(&node, asker), disk), "seed {seed}, round {round}");
            spills += node.store.root.zones().filter(|zone| !zone.spill.is_empty()).count();
        }
        for volume in (0..=VOLUMES).map(image) {
            node.store.apply(Change::Release { volume, id: KeptId(0) });
            node.store.apply(Change::DropVolume { volume });
        }
        save(&mut node, disk);
        while node.store.has_cleanup_work() {
            save(&mut node, disk);
        }
        let space = node.store.space.as_ref().unwrap();
        let used = [&space.data, &space.index].map(|heap| heap.bitmap().addresses().count());
        assert_eq!(used, [0, 0], "seed {seed}");
    }
    assert!(spills > 1000 && sweeps > 10 && crashes.iter().all(|count| *count > 10));
}
