//! What the dirty maps of a long cut cost a checkpoint, and that they come back from it unchanged.

use std::time::Duration;

use twinsite_protocol::log::{Entry, Tail, Write};
use twinsite_protocol::node::{DurableState, Record, Step};
use twinsite_protocol::types::extent::{BLOCK, Content, Piece};
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, Incarnation, Lsn, NodeId, ShardIndex, Site, VolumeId,
};
use twinsite_protocol::types::layout::{Layout, Placement, Resume, WhenStale};
use twinsite_protocol::types::position::{Fingerprint, Origin, Position, RequestId, View};
use twinsite_protocol::types::scrub::DEFAULT_PERIOD;
use twinsite_protocol::types::version::Version;
use twinsite_storage::{
    Checkpoint, Disk, DiskError, FileFault, FileId, FileKind, Geometry, ReadFault, Recovered,
    SimDisk, recover,
};

use crate::rig::rng;

const GROUP: GroupId = GroupId(0);
const VOLUME: VolumeId = VolumeId(0);
const VOLUME_BLOCKS: u64 = 1 << 26;

/// A member of a shard with two copies in each site, from which the other site's copies are absent.
/// Its writes change only its durable state, so that a checkpoint has nothing else to save.
struct Survivor {
    disk: SimDisk,
    node: Recovered,
    /// The group that its steps go to.
    group: GroupId,
    /// Whether its logs are at the newest version. If not, they keep no record of what the absent copies had.
    is_raised: bool,
    writes: u64,
    /// The last record that the journal has been given, if it is given them.
    journalled: Option<Lsn>,
}

fn geometry() -> Geometry {
    Geometry::PRODUCTION.with_journal_bytes(1 << 20)
}

fn open(disk: &mut SimDisk) -> Recovered {
    let seed = disk.operations();
    recover(disk, geometry(), NodeId(0), seed).unwrap()
}

fn whole(state: &DurableState) -> Vec<u8> {
    twinsite_protocol::util::codec::to_vec(state)
}

impl Survivor {
    fn new() -> Survivor {
        Survivor::with(true)
    }

    fn with(is_raised: bool) -> Survivor {
        let mut disk = SimDisk::new();
        let mut survivor = Survivor {
            node: open(&mut disk),
            disk,
            group: GROUP,
            is_raised,
            writes: 0,
            journalled: None,
        };
        survivor.join(GROUP);
        survivor
    }

    fn join(&mut self, group: GroupId) {
        let placement = |(node, site)| Placement { shard: ShardIndex(0), site, node: NodeId(node) };
        let layout = Layout {
            group,
            key: Default::default(),
            revision: 1,
            prefer: Site::A,
            when_stale: WhenStale::Forward,
            resume: Resume::Auto,
            placements: (0..).zip([Site::A, Site::A, Site::B, Site::B]).map(placement).collect(),
            vacating: Vec::new(),
            founded: false,
            birth: None,
            volumes: Vec::new(),
            deleted_volumes: Vec::new(),
            given_up_volumes: Vec::new(),
            snapshots: Default::default(),
            fences: Vec::new(),
            verify: 0,
            reads: Default::default(),
            scrub_period: DEFAULT_PERIOD,
            resync: Default::default(),
        };
        self.group = group;
        self.apply(Record::Layout(NodeId(0), Box::new(layout)));
        if self.is_raised {
            self.commit(Entry::Version(Version::NEWEST));
        }
        self.commit(Entry::Resize { volume: VOLUME, size: VOLUME_BLOCKS * BLOCK });
        self.apply(Record::Step(group, Step::Omit([2, 3].map(NodeId).into())));
        // The others have left, so the survivor writes in a new view.
        let index = self.node.durable_state.log_end(group).unwrap();
        let tail = Tail { base: Position { view: View::default(), index }, entries: [].into() };
        self.apply(Record::Step(
            group,
            Step::Enter(View { number: 1, ..View::default() }, tail.into()),
        ));
    }

    fn apply(&mut self, record: Record) {
        if let Some(last) = &mut self.journalled {
            last.0 += 1;
            self.node.journal.append(*last, &record);
        }
        self.node.durable_state.apply(&record, &mut Vec::new());
    }

    fn commit(&mut self, entry: Entry) {
        self.apply(Record::Step(self.group, Step::Append(entry)));
        let end = self.node.durable_state.log_end(self.group).unwrap();
        self.apply(Record::Step(self.group, Step::Commit(end)));
    }

    fn write(&mut self, volume: VolumeId, block: u64, content: Content) {
        self.write_at(volume, block * BLOCK, content);
    }

    fn write_at(&mut self, volume: VolumeId, offset: u64, content: Content) {
        self.writes += 1;
        let origin = Origin {
            gateway: GatewayId(0),
            incarnation: Incarnation(1),
            id: RequestId(self.writes),
            low_water: RequestId(self.writes),
            fingerprint: Fingerprint(0),
        };
        let (piece, token) = (Piece { offset, content }, Default::default());
        self.commit(Entry::Write(
            Write { origin, volume, token, piece: piece.into(), first: true, place: None }.into(),
        ));
    }

    fn write_at_random(&mut self, count: u64) {
        let (mut random, content) = (rng(self.writes), one_block());
        (0..count).for_each(|_| self.write(VOLUME, random(VOLUME_BLOCKS), content.clone()));
    }

    /// The disk is full at the first attempt if `is_full`.
    fn try_checkpoint(&mut self, is_full: bool) -> Result<(), DiskError> {
        let Recovered { durable_state, last, journal, store, .. } = &mut self.node;
        let mut checkpoint = Checkpoint::begin(journal, store, *last, durable_state.encode());
        if is_full {
            self.disk.set_full(true);
            checkpoint.save(&mut self.disk).unwrap_err();
            self.disk.set_full(false);
        }
        checkpoint.save(&mut self.disk)?;
        checkpoint.finish(journal, store, &mut self.disk)
    }

    /// Returns how many bytes it wrote.
    fn checkpoint(&mut self) -> u64 {
        let before = self.disk.bytes_written();
        self.try_checkpoint(false).unwrap();
        self.disk.bytes_written() - before
    }

    fn restart(&mut self) {
        let before = whole(&self.node.durable_state);
        self.disk.power_loss(rng(self.writes));
        self.node = open(&mut self.disk);
        assert!(whole(&self.node.durable_state) == before, "the state has changed");
    }
}

fn one_block() -> Content {
    Content::Data(vec![1; BLOCK as usize].into())
}

#[test]
fn a_checkpoint_saves_little_of_large_dirty_maps_and_absent_copies_share_them() {
    const BLOCKS: u64 = 2_000_000;
    // One map takes 2 bytes for each block, and everything is saved twice.
    const ONE_MAP: u64 = 2 * 2 * BLOCKS;
    let mut survivor = Survivor::new();
    survivor.write_at_random(BLOCKS);
    survivor.checkpoint();
    for _ in 0..2 {
        let mut written = 0;
        // Each round has about eight writes for each span, as a checkpoint of the long cut has.
        for _ in 0..100 {
            survivor.write_at_random(256);
            written += survivor.checkpoint();
        }
        assert!(written / 100 < ONE_MAP / 20, "a checkpoint wrote {} bytes", written / 100);
        let used = survivor.disk.bytes_used(FileKind::Checkpoint);
        assert!(used < ONE_MAP * 7 / 4, "the checkpoint takes {used} bytes");
        survivor.restart();
    }

    survivor.apply(Record::Step(GROUP, Step::Omit(Default::default())));
    survivor.checkpoint();
    assert_eq!(survivor.disk.size(FileId::Parts(0)).unwrap(), None);
}

#[test]
fn each_written_sector_of_a_partly_written_block_takes_two_bytes_for_all_absent_copies() {
    expect_for_each_sector(false, 2.5);
}

/// A resync empties the dirty maps, and that record must outlast them. So it has maps of its own.
#[test]
fn with_the_record_of_what_absent_copies_had_such_a_sector_takes_the_documented_six_bytes() {
    expect_for_each_sector(true, 6.0);
}

/// A partly written block counts as one more sector.
fn expect_for_each_sector(is_raised: bool, bytes_max: f64) {
    const WRITES: u64 = 500_000;
    const BLOCKS: u64 = 1 << 23;
    // A write of 4 KiB that begins at a block's last sector has 8 sectors of 2 blocks.
    for (len, entries) in [(512, 1 + 1), (BLOCK, 8 + 2)] {
        let (mut survivor, mut random) = (Survivor::with(is_raised), rng(0));
        let content = one_block().slice(0..len);
        for _ in 0..WRITES {
            survivor.write_at(VOLUME, random(BLOCKS) * BLOCK + 7 * 512, content.clone());
        }
        // Everything is saved twice.
        let written = survivor.checkpoint() / 2;
        let each = written as f64 / (entries * WRITES) as f64;
        assert!(each < bytes_max, "{each} bytes for writes of {len}");
        survivor.restart();
    }
}

/// Sixteen volumes of 1 TiB get 100 million dirty blocks, and then 20 s of 14,000 writes a second.
/// The first save of the maps counts too. A checkpoint comes after each 128 MiB, which is more often
/// than a journal of 512 MiB needs.
#[test]
fn maps_of_100_million_blocks_take_little_memory_and_checkpoints_write_less_than_hosts() {
    const BLOCKS: u64 = (1 << 40) / BLOCK;
    const WRITES: u64 = 20 * 14_000;
    const ONE_MAP: u64 = 2 * 100_000_000;
    let (mut survivor, mut written) = (Survivor::new(), Vec::new());
    let memory = allocation_counter::measure(|| {
        for volume in (1..=16).map(VolumeId) {
            survivor.commit(Entry::Resize { volume, size: BLOCKS * BLOCK });
            for block in (0..BLOCKS).step_by(1 << 16) {
                survivor.write(volume, block, Content::Zero(1526 * BLOCK));
            }
        }
        let (mut random, content) = (rng(0), one_block());
        let spots = Vec::from_iter((0..2000).map(|_| random(BLOCKS)));
        for write in 1..=WRITES {
            let volume = VolumeId((1 + write / 28 % 16) as _);
            survivor.write(volume, spots[random(2000) as usize], content.clone());
            if write % ((128 << 20) / BLOCK) == 0 || write == WRITES {
                written.push(survivor.checkpoint());
            }
        }
    });
    assert!(written[0] > 2 * ONE_MAP, "the maps are too small: {written:?}");
    assert!(written.iter().sum::<u64>() < WRITES * BLOCK, "{written:?}");
    // The simulated disk is in memory too.
    let peak = memory.bytes_max - survivor.disk.bytes_used(FileKind::Checkpoint);
    assert!(peak < ONE_MAP * 3 / 2, "the node took {peak} bytes");
}

#[test]
fn long_trims_bring_a_checkpoint_before_it_would_have_to_save_the_whole_map() {
    let mut survivor = Survivor::new();
    survivor.write_at_random(300_000);
    survivor.checkpoint();
    survivor.journalled = Some(survivor.node.last);
    let mut spans = (0..VOLUME_BLOCKS).step_by(1 << 21);
    while !survivor.node.journal.take_checkpoint_due() {
        let span = spans.next().expect("every bitmap of the map has been replaced");
        survivor.write(VOLUME, span, Content::Zero(600 * BLOCK));
    }
    assert!(survivor.checkpoint() < geometry().journal_bytes / 4);
}

/// Makes a change of any kind that reaches the dirty maps of the survivor's group.
fn change_at_random(survivor: &mut Survivor, random: &mut impl FnMut(u64) -> u64) {
    let volume = VolumeId(random(3) as _);
    let (spans, start) = (1 + random(3), random(2) << 21);
    match random(20) {
        0 => {
            let absent = (1..4).map(NodeId).filter(|_| random(4) > 0).collect();
            survivor.apply(Record::Step(survivor.group, Step::Omit(absent)));
        }
        1 if volume != VOLUME => survivor.commit(Entry::Delete { volume }),
        1..5 => survivor.commit(Entry::Resize { volume, size: (1 + random(4)) << 33 }),
        5..9 => {
            let len = 1 + random(1 << 17);
            survivor.write(volume, start + random(1 << 21), Content::Zero(len * BLOCK));
        }
        _ => {
            let content = one_block();
            for _ in 0..random(2000) {
                survivor.write(volume, start + random(spans << 20), content.clone());
            }
        }
    }
}

/// Harms one of the files that hold the bitmaps, or fails some reads in passing.
fn harm(disk: &mut SimDisk, others: [&SimDisk; 2], random: &mut impl FnMut(u64) -> u64) {
    let file = FileId::Parts(random(2) as u8);
    let Some(len @ 1..) = disk.size(file).unwrap() else { return };
    let [earlier, foreign] = others;
    match random(6) {
        0 => disk.inject(file, FileFault::RolledBack, foreign, random),
        1 => (0..20).for_each(|_| disk.flip(file, random(len), 0)),
        2 => disk.fail_reads_after(random(20), ReadFault::Outage(Duration::from_secs(1))),
        3 => disk.fail_reads_after(random(20), ReadFault::Sector { times: 3 }),
        _ => disk.inject(file, FileFault::ALL[random(5) as usize], earlier, random),
    }
}

/// Nothing is journalled, so recovery must give the state of the last checkpoint, or that of the one
/// which the crash interrupted.
#[test]
fn the_maps_of_several_groups_survive_crashes_full_disks_and_harm_to_one_file() {
    let (mut foreign, mut with_files) = (SimDisk::new(), 0);
    for seed in 0..20 {
        let (mut survivor, random) = (Survivor::new(), &mut rng(seed));
        let groups = [7, 3, 0].map(GroupId);
        groups[..2].iter().for_each(|group| survivor.join(*group));
        survivor.checkpoint();
        let mut earlier = survivor.disk.clone();
        for _ in 0..40 {
            let saved = whole(&survivor.node.durable_state);
            for _ in 0..random(8) {
                survivor.group = groups[random(3) as usize];
                change_at_random(&mut survivor, random);
            }
            let current = whole(&survivor.node.durable_state);
            let crashes = random(2) == 0;
            if crashes {
                survivor.disk.fail_after(random(50));
            }
            let finished = survivor.try_checkpoint(random(4) == 0).is_ok();
            if !crashes {
                assert!(finished);
                continue;
            }
            let disk = &mut survivor.disk;
            disk.power_loss(&mut *random);
            with_files += u64::from(disk.size(FileId::Parts(0)).unwrap().is_some());
            harm(disk, [&earlier, &foreign], random);
            disk.fail_after(random(80));
            _ = recover(disk, geometry(), NodeId(0), random(1 << 30));
            disk.power_loss(&mut *random);
            survivor.node = open(disk);
            disk.end_read_fault();
            let found = whole(&survivor.node.durable_state);
            assert!(found == current || found == saved && !finished, "seed {seed}");
            if random(3) == 0 {
                earlier = disk.clone();
            }
        }
        foreign = survivor.disk;
    }
    assert!(with_files > 20, "only {with_files} recoveries had bitmaps in the files");
}
