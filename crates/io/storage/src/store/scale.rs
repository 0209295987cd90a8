//! What checkpoints cost a large store, whose map is made up. Only the map is read and written.
//!
//! `STORE_GB=8000 cargo test --release -p twinsite-storage --lib scale -- --nocapture`

use std::sync::Arc;
use std::time::Instant;

use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::VolumeId;

use super::allocator::{Allocator, Cause};
use super::edit::CheckpointContext;
use super::heap::Address;
use super::leaf::{Entry, Leaf};
use super::mask::Mask;
use super::pages::Pages;
use super::section::Section;
use super::{Bitmaps, Map, Snapshot, Space};
use crate::chain::Chain;
use crate::checksum;
use crate::disk::{Disk, FileDisk, FileId, SimDisk};
use crate::geometry::Geometry;

/// Pages that are split as they fill are about two thirds full.
const ENTRIES: u64 = 170;
const SECTION_LEAVES: u64 = 1024;
const VOLUME_SECTIONS: u64 = 96;

/// Half a ring of random writes.
const WRITES: u64 = 60_000;

/// A pseudo-random number that depends only on `seed`.
fn mix(seed: u64) -> u64 {
    checksum::of_bytes(0, &seed.to_le_bytes())
}

fn leaf(first: u64, noise: u64) -> Leaf {
    let fields = (first, 255u32, ENTRIES as u16, noise >> 40, noise.to_le_bytes());
    postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap()
}

/// Long rewriting has left an eighth of every segment free, and scattered.
fn scattered(blocks: u64) -> Vec<Mask> {
    let word = |seed: u64| mix(3 * seed) | mix(3 * seed + 1) | mix(3 * seed + 2);
    let mask = |segment: u64| Some([0, 1, 2, 3].map(|at| word(4 * segment + at))).into();
    (0..blocks / 224).map(mask).collect()
}

fn made_up(leaves: u64) -> (Snapshot, Space) {
    let (mut snapshot, mut layer) = (Snapshot::empty(Geometry::PRODUCTION.store), None);
    for section in 0..leaves / SECTION_LEAVES {
        let start = section % VOLUME_SECTIONS * snapshot.shape.zone_blocks;
        if start == 0 {
            layer = Some(Arc::make_mut(&mut snapshot.stacks).begin_image(VolumeId(section)));
        }
        let leaves = (0..SECTION_LEAVES).map(|at| leaf(start + at * 256, mix(section << 16 | at)));
        let pages = Pages { leaves: leaves.collect(), ..Pages::default() };
        snapshot.index.0.insert((layer.unwrap(), start), Arc::new(Section::new(pages, Vec::new())));
    }
    let bitmaps = Bitmaps { data: scattered(leaves * ENTRIES), index: scattered(leaves) };
    let space = Space::new(&snapshot, bitmaps);
    (snapshot, space)
}

/// Changes the map as a checkpoint does. Merging is imitated, because the pages do not exist.
fn rewritten(old: &Snapshot, space: &mut Space, round: u64) -> Snapshot {
    let mut new = Snapshot { index: old.index.clone(), ..old.without_map() };
    let (sections, blocks) = (new.index.0.len() as u64, space.data.used().len() as u64 * 256);
    let merge_every = Geometry::PRODUCTION.buffered_entries_max() / WRITES;
    space.both().for_each(|allocator| allocator.begin(0));
    for (at, ((_, start), section)) in (0..).zip(&mut new.index.0) {
        let (section, writes) = (Arc::make_mut(section), WRITES / sections);
        let entry = |write| {
            let noise = mix(round << 40 | at << 16 | write);
            let block = start + write * 256 + noise % 256;
            Entry { block, address: space.data.allocate(), sum: noise >> 8, lost: 0 }
        };
        let entries: Vec<Entry> = (0..writes).map(entry).collect();
        let disk = &mut SimDisk::new();
        section.add(&mut CheckpointContext::new(disk, space, old), &entries, Cause::Rewritten);
        if (at + round).is_multiple_of(merge_every) {
            for entry in std::mem::take(&mut section.buffer).iter() {
                let holder = (entry.block - start) / 256;
                Arc::make_mut(&mut section.pages).leaves[holder as usize] =
                    leaf(start + holder * 256, entry.sum);
                space.data.free(Address(entry.sum % blocks), Cause::Rewritten);
            }
        }
    }
    space.both().for_each(Allocator::commit);
    new
}

fn memory(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let size = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    size.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

fn checksum_of(snapshot: &Snapshot, bitmaps: &Bitmaps) -> u64 {
    checksum::of_bytes(0, &postcard::to_stdvec(&(snapshot, bitmaps)).unwrap())
}

fn log_lengths(disk: &mut FileDisk) -> [u64; 2] {
    [false, true].map(|slot| disk.size(FileId::Map { slot, copy: 0 }).unwrap().unwrap_or(0))
}

/// It runs until a sweep has replaced the first log.
#[test]
fn no_checkpoint_writes_the_whole_map_and_memory_stays_in_its_budget() {
    let gigabytes: u64 = std::env::var("STORE_GB").map_or(1000, |size| size.parse().unwrap());
    let leaves = gigabytes * 1_000_000_000 / BLOCK / ENTRIES;
    let dir = tempfile::tempdir().unwrap();
    let disk = &mut FileDisk::new(dir.path());
    let (mut snapshot, mut space) = made_up(leaves);
    println!("{gigabytes} GB in {leaves} leaves: {} MiB at rest", memory("VmRSS:"));
    let map = Map { snapshot: &snapshot, space: &space };
    let mut chain = Chain::save(disk, None, &snapshot, map).unwrap();
    println!("the whole map takes {} MB", log_lengths(disk)[0] / 1_000_000);

    for round in 1.. {
        let (before, began) = (log_lengths(disk), Instant::now());
        if before[0] == 0 {
            break;
        }
        let new = rewritten(&snapshot, &mut space, round);
        let (edited, map) = (began.elapsed(), Map { snapshot: &new, space: &space });
        chain = Chain::save(disk, Some(chain), &snapshot, map).unwrap();
        let added = log_lengths(disk).iter().sum::<u64>() - before.iter().sum::<u64>();
        let saved = began.elapsed() - edited;
        println!("a change: made in {edited:.2?}, twice {} kB in {saved:.2?}", added / 1000);
        assert!(added < if log_lengths(disk)[1] == 0 { 64 } else { 4 * 64 } * WRITES);
        Chain::remove_all_but(disk, Some(chain)).unwrap();
        snapshot = new;
    }
    println!("{} MiB at the peak", memory("VmHWM:"));
    assert!(memory("VmHWM:") <= 200 * gigabytes / 1000 + 56);

    let began = Instant::now();
    let steps = chain.load(disk).unwrap().unwrap();
    let (loaded, bitmaps) = snapshot.without_map().with_map(&steps).unwrap();
    println!("the chain is loaded in {:.2?}", began.elapsed());
    assert_eq!(checksum_of(&loaded, &bitmaps), checksum_of(&snapshot, &space.bitmaps()));
}
