//! What checkpoints cost a large store, whose root is made up. Only the map is read and written.
//!
//! `STORE_GB=8000 cargo test --release -p twinsite-storage --lib scale -- --nocapture`

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::{GroupId, VolumeId};
use twinsite_protocol::types::store::ImageId;

use super::Root;
use super::heap::{Address, BlockWriter, Cause, SegmentsToPunch};
use super::layer::Layer;
use super::leaf::Leaf;
use super::mask::Mask;
use crate::chain::Chain;
use crate::checksum;
use crate::disk::{FileDisk, SimDisk};
use crate::geometry::Geometry;

/// Pages that are split as they fill are about two thirds full.
const ENTRIES: u64 = 170;
const VOLUME_LEAVES: u64 = (64 << 30) / BLOCK / ENTRIES;

/// Half a ring of random writes, each to a leaf of its own.
const WRITES: u64 = 60_000;

/// A pseudo-random number that depends only on `seed`.
fn mix(seed: u64) -> u64 {
    checksum::of_bytes(0, &seed.to_le_bytes())
}

fn leaf(number: u64, salt: u64) -> Leaf {
    let noise = mix(number ^ salt << 32);
    let fields = (
        number % VOLUME_LEAVES * 256,
        255u32,
        ENTRIES as u16,
        false,
        noise >> 40,
        noise.to_le_bytes(),
    );
    postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap()
}

/// Long rewriting has left an eighth of every segment free, and scattered.
fn scattered(blocks: u64) -> Vec<Mask> {
    let word = |seed: u64| mix(3 * seed) | mix(3 * seed + 1) | mix(3 * seed + 2);
    let mask = |segment: u64| Some([0, 1, 2, 3].map(|at| word(4 * segment + at))).into();
    (0..blocks / 224).map(mask).collect()
}

fn made_up(leaves: u64) -> Root {
    let mut root = Root::empty(Geometry::PRODUCTION.store);
    for (first, volume) in (0..leaves).step_by(VOLUME_LEAVES as usize).zip(0..) {
        let id = Arc::make_mut(&mut root.stacks)
            .begin_image(ImageId { group: GroupId(0), volume: VolumeId(volume) });
        let leaves = (first..leaves.min(first + VOLUME_LEAVES)).map(|it| leaf(it, 0)).collect();
        root.layers.insert(id, Arc::new(Layer { leaves, ..Layer::default() }));
    }
    (root.data.used, root.index.used) = (scattered(leaves * ENTRIES), scattered(leaves));
    root
}

/// Changes the map as a generation does, and copies as much of it.
fn rewritten(old: &Root, leaves: u64, round: u64) -> Root {
    let picks = || (0..WRITES).map(|write| mix(round * WRITES + write));
    let mut new = Root { layers: old.layers.clone(), ..old.without_map() };
    let mut layers: Vec<_> = new.layers.values_mut().map(Arc::make_mut).collect();
    for number in picks().map(|pick| pick % leaves) {
        let layer = &mut layers[(number / VOLUME_LEAVES) as usize];
        layer.leaves[(number % VOLUME_LEAVES) as usize] = leaf(number, round);
    }
    for (heap, next) in [(&old.data, &mut new.data), (&old.index, &mut new.index)] {
        let (mut writer, blocks) = (BlockWriter::new(heap.clone()), heap.used.len() as u64 * 256);
        for pick in picks() {
            writer.allocate();
            writer.free(Address(pick % blocks), Cause::Rewritten);
        }
        *next = writer.finish(&mut SimDisk::new(), &mut SegmentsToPunch::new()).unwrap();
    }
    new
}

fn memory(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let size = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    size.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

fn encoded(root: &Root) -> Bytes {
    postcard::to_stdvec(root).unwrap().into()
}

#[test]
fn a_checkpoint_writes_a_fraction_of_the_map_and_memory_stays_in_its_budget() {
    let gigabytes: u64 = std::env::var("STORE_GB").map_or(1000, |size| size.parse().unwrap());
    let leaves = gigabytes * 1_000_000_000 / BLOCK / ENTRIES;
    let dir = tempfile::tempdir().unwrap();
    let disk = &mut FileDisk::new(dir.path());
    let mut root = made_up(leaves);
    println!("{gigabytes} GB in {leaves} leaves: {} MiB at rest", memory("VmRSS:"));

    let (new, began) = (rewritten(&root, leaves, 0), Instant::now());
    let mut chain = Chain::save(disk, None, &root, &new).unwrap();
    println!("the whole map: twice {} MB in {:.2?}", chain.len / 1_000_000, began.elapsed());
    root = new;
    for round in 1..=5 {
        let began = Instant::now();
        let new = rewritten(&root, leaves, round);
        let edited = began.elapsed();
        let next = Chain::save(disk, Some(chain), &root, &new).unwrap();
        let (added, saved) = (next.len - chain.len, began.elapsed() - edited);
        println!("a change: made in {edited:.2?}, twice {} kB in {saved:.2?}", added / 1000);
        assert!(added < 64 * WRITES);
        (root, chain) = (new, next);
    }
    let peak = memory("VmHWM:");
    println!("{peak} MiB at the peak");
    assert!(peak <= 200 * gigabytes / 1000 + 56);

    let began = Instant::now();
    let steps = chain.load(disk).unwrap();
    let loaded = root.without_map().with_map(&steps).unwrap();
    println!("the chain is loaded in {:.2?}", began.elapsed());
    assert!(encoded(&loaded) == encoded(&root));
}
