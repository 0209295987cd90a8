//! What the dirty maps of a long cut cost a checkpoint.

use twinsite_protocol::node::{DurableState, Record, Step};
use twinsite_protocol::types::extent::{BLOCK, Content, Piece};
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, Incarnation, NodeId, ShardIndex, Site, VolumeId,
};
use twinsite_protocol::types::layout::{Layout, Placement, Resume, WhenStale};
use twinsite_protocol::types::log::{Entry, Fingerprint, Origin, RequestId, Write};
use twinsite_protocol::types::scrub::DEFAULT_PERIOD;
use twinsite_storage::{Checkpoint, Disk, FileId, FileKind, Geometry, Recovered, SimDisk, recover};

use crate::rig::rng;

const GROUP: GroupId = GroupId(0);
const VOLUME: VolumeId = VolumeId(0);
const VOLUME_BLOCKS: u64 = 1 << 26;

/// A member of a shard with two copies in each site, from which the other site's copies are absent.
/// Its writes change only its durable state, so that a checkpoint has nothing else to save.
struct Survivor {
    disk: SimDisk,
    node: Recovered,
    writes: u64,
}

fn open(disk: &mut SimDisk) -> Recovered {
    let seed = disk.operations();
    recover(disk, Geometry::PRODUCTION.with_journal_bytes(1 << 20), NodeId(0), seed).unwrap()
}

impl Survivor {
    fn new() -> Survivor {
        let placement = |(node, site)| Placement { shard: ShardIndex(0), site, node: NodeId(node) };
        let layout = Layout {
            group: GROUP,
            key: Default::default(),
            revision: 1,
            prefer: Site::A,
            when_stale: WhenStale::Forward,
            resume: Resume::Auto,
            placements: (0..).zip([Site::A, Site::A, Site::B, Site::B]).map(placement).collect(),
            vacating: Vec::new(),
            founded: false,
            volumes: Vec::new(),
            deleted_volumes: Vec::new(),
            given_up_volumes: Vec::new(),
            fences: Vec::new(),
            verify: 0,
            scrub_period: DEFAULT_PERIOD,
            resync: Default::default(),
        };
        let mut disk = SimDisk::new();
        let mut survivor = Survivor { node: open(&mut disk), disk, writes: 0 };
        survivor.apply(Record::Layout(NodeId(0), Box::new(layout)));
        survivor.commit(Entry::Resize { volume: VOLUME, size: VOLUME_BLOCKS * BLOCK });
        survivor.apply(Record::Step(GROUP, Step::Omit([2, 3].map(NodeId).into())));
        survivor
    }

    fn apply(&mut self, record: Record) {
        self.node.durable_state.apply(&record, &mut Vec::new());
    }

    fn commit(&mut self, entry: Entry) {
        self.apply(Record::Step(GROUP, Step::Append(entry)));
        let end = self.node.durable_state.log_end(GROUP).unwrap();
        self.apply(Record::Step(GROUP, Step::Commit(end)));
    }

    fn write_at_random(&mut self, count: u64) {
        let (mut random, content) = (rng(self.writes), Content::Data(vec![1; 4096].into()));
        for _ in 0..count {
            self.writes += 1;
            let origin = Origin {
                gateway: GatewayId(0),
                incarnation: Incarnation(1),
                id: RequestId(self.writes),
                low_water: RequestId(self.writes),
                fingerprint: Fingerprint(0),
            };
            let piece = Piece { offset: random(VOLUME_BLOCKS) * BLOCK, content: content.clone() };
            let token = Default::default();
            self.commit(Entry::Write(Write { origin, volume: VOLUME, token, piece, first: true }));
        }
    }

    /// Returns how many bytes it wrote.
    fn checkpoint(&mut self) -> u64 {
        let before = self.disk.bytes_written();
        let Recovered { durable_state, last, journal, store, .. } = &mut self.node;
        let mut checkpoint = Checkpoint::begin(journal, store, *last, durable_state.encode());
        checkpoint.save(&mut self.disk).unwrap();
        checkpoint.finish(journal, store, &mut self.disk).unwrap();
        self.disk.bytes_written() - before
    }

    fn restart(&mut self) {
        let whole = |state: &DurableState| postcard::to_stdvec(state).unwrap();
        let before = whole(&self.node.durable_state);
        self.disk.power_loss(rng(self.writes));
        self.node = open(&mut self.disk);
        assert!(whole(&self.node.durable_state) == before, "the state has changed");
    }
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
