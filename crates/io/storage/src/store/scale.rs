//! What checkpoints cost a large store, whose root is made up. Only the map is read and written.
//!
//! `STORE_GB=8000 cargo test --release -p twinsite-storage --lib scale -- --nocapture`

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use twinsite_protocol::log::{Entry, Write};
use twinsite_protocol::node::{DurableState, Record, Step};
use twinsite_protocol::types::extent::{BLOCK, Content, Piece};
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, Incarnation, Lane, NodeId, ShardIndex, Site, VolumeId,
};
use twinsite_protocol::types::layout::{Layout, Placement, Resume, WhenStale};
use twinsite_protocol::types::position::{Fingerprint, Origin, RequestId};
use twinsite_protocol::types::scrub::DEFAULT_PERIOD;
use twinsite_protocol::types::store::{Change, ImageId};

use super::allocator::Allocator;
use super::bitmap::Bitmap;
use super::block_writer::BlockWriter;
use super::heap::HeapKind;
use super::layer::Layer;
use super::leaf::Leaf;
use super::mask::Mask;
use super::steps::Map;
use super::tests::{WithoutData, encoded};
use super::zone::Zone;
use super::{Root, SavedRoot, Space, Store};
use crate::chain::Chain;
use crate::disk::{Disk, FileDisk};
use crate::geometry::Geometry;
use crate::{Checkpoint, Recovered, checksum, lane_folder, recover};

/// Pages that are split as they fill are about two thirds full.
const ENTRIES: u64 = 170;
const VOLUME_LEAVES: u64 = (64 << 30) / BLOCK / ENTRIES;

/// Half a ring of random writes, each to a leaf of its own.
const WRITES: u64 = 60_000;

/// A pseudo-random number that depends only on `seed`.
fn mix(seed: u64) -> u64 {
    checksum::of_bytes(0, &seed.to_le_bytes())
}

fn leaf(number: u64) -> Leaf {
    let first = number % VOLUME_LEAVES * 256;
    let fields = (first, 255u32, ENTRIES as u16, true, number, mix(number).to_le_bytes());
    postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap()
}

/// Long rewriting has left an eighth of every segment free, and scattered.
fn scattered(blocks: u64) -> Vec<Mask> {
    let word = |seed: u64| mix(3 * seed) | mix(3 * seed + 1) | mix(3 * seed + 2);
    let mask = |segment: u64| Some([0, 1, 2, 3].map(|at| word(4 * segment + at))).into();
    (0..blocks / 224).map(mask).collect()
}

fn made_up(leaves: u64, group: GroupId) -> (Root, Space) {
    let shape = Geometry::PRODUCTION.store;
    let (mut root, _) = SavedRoot::empty(shape).open().unwrap();
    for (first, volume) in (0..leaves).step_by(VOLUME_LEAVES as usize).zip(0..) {
        let id = Arc::make_mut(&mut root.stacks)
            .begin_image(ImageId { group, volume: VolumeId(volume) });
        let leaves = Vec::from_iter((first..leaves.min(first + VOLUME_LEAVES)).map(leaf));
        let zone =
            |base: &[Leaf]| Zone { base: base.to_vec().into(), ..Zone::new(base[0].first()) };
        let zones = leaves.chunks(shape.zone_blocks as usize / 256).map(zone).collect();
        root.layers.insert(id, Arc::new(Layer { zones, ..Layer::default() }));
    }
    let allocator = |kind, used| Allocator::new(Bitmap { kind, shape, used });
    let data = allocator(HeapKind::Data, scattered(leaves * ENTRIES));
    let index = allocator(HeapKind::Index, vec![Mask::of(0..256); leaves.div_ceil(256) as usize]);
    (root, Space { data, index })
}

#[test]
fn a_checkpoint_writes_a_fraction_of_the_map_and_memory_stays_in_its_budget() {
    let gigabytes: u64 = std::env::var("STORE_GB").map_or(1000, |size| size.parse().unwrap());
    let leaves = gigabytes * 1_000_000_000 / BLOCK / ENTRIES;
    let dir = tempfile::tempdir().unwrap();
    let disk = &mut FileDisk::new(dir.path());
    let mut saved = None;
    let memory = allocation_counter::measure(|| saved = Some(write_to(disk, leaves)));
    let ((store, mut chain), peak) = (saved.unwrap(), memory.bytes_max >> 20);
    println!("{gigabytes} GB in {leaves} leaves: {peak} MiB at the peak");
    assert!(peak <= 100 * gigabytes / 1000 + 56);

    let began = Instant::now();
    let mut loaded = None;
    let memory = allocation_counter::measure(|| {
        loaded = chain.load(disk, &SavedRoot::without_map(&store.root)).ok();
    });
    let (root, space) = loaded.unwrap();
    assert!(memory.bytes_max >> 20 <= 150 * gigabytes / 1000 + 16, "{memory:?}");
    println!("the chain is loaded in {:.2?}", began.elapsed());
    let saved = Map { root: &store.root, space: store.space.as_ref().unwrap() };
    assert!(encoded(Map { root: &root, space: &space }) == encoded(saved));
}

fn write_to(disk: &mut FileDisk, leaves: u64) -> (Store, Chain) {
    let ((root, space), began) = (made_up(leaves, GroupId(0)), Instant::now());
    let mut chain = Chain::save(disk, None, &root, Map { root: &root, space: &space }).unwrap();
    println!("the whole map: twice {} MB in {:.2?}", chain.len / 1_000_000, began.elapsed());
    let mut store = Store::restore(root, space, None);
    let data = Bytes::from(vec![1; BLOCK as usize]);
    for round in 0..5 {
        for pick in (0..WRITES).map(|write| mix(round * WRITES + write)) {
            let (volume, leaf) = (pick % leaves / VOLUME_LEAVES, pick % leaves % VOLUME_LEAVES);
            let volume = ImageId { group: GroupId(0), volume: VolumeId(volume) };
            let piece = Piece { offset: leaf * 256 * BLOCK, content: Content::Data(data.clone()) };
            store.apply(Change::Write { volume, piece: piece.into() });
        }
        let (mut frozen, began) = (store.begin_checkpoint(), Instant::now());
        let new = frozen.save(&mut WithoutData::default(), usize::MAX).unwrap();
        let edited = began.elapsed();
        let next = Chain::save(disk, Some(chain), &frozen.root, frozen.map_of(&new.root)).unwrap();
        let (added, saved) = (next.len - chain.len, began.elapsed() - edited);
        println!("a change: made in {edited:.2?}, twice {} kB in {saved:.2?}", added / 1000);
        assert!(added < 32 * WRITES);
        store.finish_checkpoint(&mut frozen, &new, None);
        chain = next;
    }
    (store, chain)
}

/// Adds a survivor's copy, in which one block in 73 of 1 TiB volumes is dirty. That is 11 TB of 800.
fn add_dirty_map(state: &mut DurableState, node: NodeId, group: GroupId, volumes: u64) {
    const BLOCKS: u64 = (1 << 40) / BLOCK;
    let absent = NodeId(9999);
    let placement = |(node, site)| Placement { shard: ShardIndex(0), site, node };
    let layout = Layout {
        snapshots: Default::default(),
        group,
        key: Default::default(),
        revision: 1,
        prefer: Site::A,
        when_stale: WhenStale::Forward,
        resume: Resume::Auto,
        placements: [(node, Site::A), (absent, Site::B)].map(placement).into(),
        vacating: Vec::new(),
        founded: false,
        birth: None,
        volumes: Vec::new(),
        deleted_volumes: Vec::new(),
        given_up_volumes: Vec::new(),
        fences: Vec::new(),
        verify: 0,
        reads: Default::default(),
        scrub_period: DEFAULT_PERIOD,
        resync: Default::default(),
    };
    state.apply(&Record::Layout(node, Box::new(layout)), &mut Vec::new());
    state.apply(&Record::Step(group, Step::Omit(vec![absent].into())), &mut Vec::new());
    let mut commit = |entry| {
        state.apply(&Record::Step(group, Step::Append(entry)), &mut Vec::new());
        let end = state.log_end(group).unwrap();
        state.apply(&Record::Step(group, Step::Commit(end)), &mut Vec::new());
    };
    for volume in (0..volumes).map(VolumeId) {
        commit(Entry::Resize { volume, size: BLOCKS * BLOCK });
        for block in (0..BLOCKS).step_by(1 << 16) {
            let (gateway, incarnation, fingerprint) =
                (GatewayId(0), Incarnation(1), Fingerprint(0));
            let id = RequestId(1 + volume.0 * BLOCKS + block);
            let origin = Origin { gateway, incarnation, id, low_water: id, fingerprint };
            let piece = Piece { offset: block * BLOCK, content: Content::Zero(900 * BLOCK) }.into();
            let token = Default::default();
            commit(Entry::Write(
                Write { origin, volume, token, piece, first: true, place: None }.into(),
            ));
        }
    }
}

#[test]
#[ignore = "not a test: scripts/bench-large-store runs it on each lane of an empty node that is stopped"]
fn make_up_a_lane() {
    let setting = |name| std::env::var(name).unwrap();
    let [gigabytes, gaps, node, lane] = ["STORE_GB", "STORE_GAPS", "STORE_NODE", "STORE_LANE"]
        .map(|it| setting(it).parse::<u64>().unwrap());
    let (group, lane) = (GroupId((1 + (node << 8) + lane).into()), Lane(lane as u8));
    let node = NodeId(node).with_lane(lane);
    let disk = &mut FileDisk::new(&lane_folder(setting("STORE_DIR").as_ref(), lane));
    let geometry = Geometry::PRODUCTION.with_journal_bytes(1 << 20);
    let Recovered { mut durable_state, mut journal, last, .. } =
        recover(disk, geometry, node, 0).unwrap();
    let (root, mut space) = made_up(gigabytes * 1_000_000_000 / BLOCK / ENTRIES, group);
    // A real store's gaps have held data, so the file system need not allocate them when they are filled.
    space.begin();
    let mut writer = BlockWriter::new(&root.data, &mut space.data);
    (0..gaps).for_each(|_| _ = writer.put(disk, &[1; BLOCK as usize]).unwrap());
    writer.finish(disk).unwrap();
    space.begin();
    for (file, last_block) in space.short_files(&root, disk).unwrap() {
        disk.write_at(file, last_block, &[0; BLOCK as usize]).unwrap();
        disk.sync(file).unwrap();
    }
    if setting("STORE_DIRTY") == "yes" {
        add_dirty_map(&mut durable_state, node, group, gigabytes.div_ceil(1100));
    }
    let store = &mut Store::restore(root, space, None);
    Checkpoint::begin(&mut journal, store, last, durable_state.encode()).save(disk).unwrap();
}
