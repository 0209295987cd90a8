//! A journal that cannot be read, or that makes no sense, is not cut while it may hold the only copy of a write.

use twinsite_protocol::dirty::DirtyLogStep;
use twinsite_protocol::log::Tail;
use twinsite_protocol::membership::AcceptorStep;
use twinsite_protocol::node::{Record, StagingStep, Step};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::ids::{GroupId, Lsn, NodeId, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::layout::{Layout, Placement, Resume, WhenStale};
use twinsite_protocol::types::position::{Index, Position, View};
use twinsite_protocol::types::resync::{ChunkId, StagingId};
use twinsite_storage::{Disk, FileId, Geometry, OpenError, Recovered, SimDisk};

use crate::rig::rng;

const GEOMETRY: Geometry = Geometry { journal_bytes: 64 << 10, ..Geometry::TINY };
const GROUP: GroupId = GroupId(1);
const ME: Placement = Placement { shard: ShardIndex(0), site: Site::A, node: NodeId(1) };
const OTHER: Placement = Placement { site: Site::B, node: NodeId(2), ..ME };

fn layout() -> Layout {
    Layout {
        group: GROUP,
        key: Default::default(),
        revision: 1,
        prefer: Site::A,
        when_stale: WhenStale::Forward,
        resume: Resume::Auto,
        placements: vec![ME, OTHER],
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
        scrub_period: twinsite_protocol::types::scrub::DEFAULT_PERIOD,
        resync: Default::default(),
    }
}

fn going_on_alone() -> [Record; 2] {
    let mut alone = Config::first(&layout());
    alone.id.epoch += 1;
    alone.members.retain(|member| *member == ME);
    [AcceptorStep::Accept(alone.clone()), AcceptorStep::Active(alone)]
        .map(|step| Record::Step(GROUP, Step::Acceptor(Box::new(step))))
}

fn recover(disk: &mut SimDisk) -> Result<Recovered, OpenError> {
    let seed = disk.operations();
    twinsite_storage::recover(disk, GEOMETRY, ME.node, seed)
}

/// Runs a node that writes each record in a batch of its own, and then loses power.
fn run(disk: &mut SimDisk, records: impl IntoIterator<Item = Record>) -> Lsn {
    let last = write_batches(disk, records);
    disk.power_loss(rng(last.0));
    last
}

fn write_batches(disk: &mut SimDisk, records: impl IntoIterator<Item = Record>) -> Lsn {
    let Recovered { mut journal, mut last, .. } = recover(disk).unwrap();
    for record in records {
        last.0 += 1;
        journal.append(last, &record);
        journal.seal();
        let batch = journal.next_batch().unwrap();
        batch.write(disk).and_then(|()| batch.sync(disk)).unwrap();
        journal.synced(batch);
    }
    last
}

fn in_sync() -> SimDisk {
    let mut disk = SimDisk::new();
    run(&mut disk, [Record::Layout(ME.node, Box::new(layout()))]);
    disk
}

/// The ring follows a superblock of 12 KiB.
fn set_ring_unreadable(disk: &mut SimDisk, unreadable: bool) {
    let sectors = (12 << 10..24 << 10).step_by(512);
    sectors.for_each(|offset| disk.set_unreadable(FileId::Ring, offset, unreadable));
}

#[test]
fn a_lone_copy_keeps_a_journal_that_cannot_be_read() {
    for is_split_in_checkpoint in [true, false] {
        let (mut disk, mut records) = (in_sync(), going_on_alone().to_vec());
        if is_split_in_checkpoint {
            run(&mut disk, std::mem::take(&mut records));
        }
        let last = run(&mut disk, records.into_iter().chain([Record::Flush]));
        set_ring_unreadable(&mut disk, true);
        assert!(matches!(recover(&mut disk), Err(OpenError::UnreadableJournal { .. })));
        set_ring_unreadable(&mut disk, false);
        let recovered = recover(&mut disk).unwrap();
        assert_eq!((recovered.last, recovered.damaged), (last, false));
    }
}

#[test]
fn so_does_a_node_whose_shards_have_other_members() {
    let mut disk = in_sync();
    let last = run(&mut disk, [Record::Flush]);
    set_ring_unreadable(&mut disk, true);
    assert!(matches!(recover(&mut disk), Err(OpenError::UnreadableJournal { .. })));
    set_ring_unreadable(&mut disk, false);
    let recovered = recover(&mut disk).unwrap();
    assert_eq!((recovered.last, recovered.damaged), (last, false));
}

#[test]
fn a_power_loss_does_not_hide_that_the_records_after_a_senseless_one_left_a_copy_alone() {
    let mut disk = in_sync();
    write_batches(&mut disk, senseless_records().take(1).chain(going_on_alone()));
    // Everything that has not been synced is lost.
    disk.power_loss(|_| 0);
    assert!(matches!(recover(&mut disk), Err(OpenError::SenselessJournal { .. })));
}

/// Records that only faulty memory can have written.
fn senseless_records() -> impl Iterator<Item = Record> {
    let (id, volume, view) = (ChunkId(1), VolumeId(1), View::default());
    let tail = Tail { base: Position { view, index: Index(9) }, ..Tail::default() };
    let unaligned = Piece { offset: 1, content: Content::Zero(512) };
    let steps = [
        Step::Commit(Index(9)),
        Step::Enter(view, Box::new(tail)),
        Step::Acceptor(Box::new(AcceptorStep::Readmit)),
        Step::Readable(volume, vec![unaligned.extent()]),
        Step::Repair(volume, vec![unaligned]),
        Step::DirtyLog(OTHER.node, DirtyLogStep::Unsent { id, volume, extents: Vec::new() }),
        Step::Staging(StagingStep::Delete(volume)),
        Step::Staging(StagingStep::Begin { id: StagingId(1), committed: Index(9) }),
    ];
    let without_copies = Layout { placements: Vec::new(), ..layout() };
    let steps = steps.into_iter().map(|step| Record::Step(GROUP, step));
    steps.chain([Record::Layout(ME.node, Box::new(without_copies))])
}

#[test]
fn a_record_that_breaks_an_invariant_is_damage() {
    for record in senseless_records() {
        let mut disk = in_sync();
        let last = run(&mut disk, [Record::Flush, record.clone(), Record::Flush]);
        let Recovered { last: replaced, damaged, .. } = recover(&mut disk).unwrap();
        assert_eq!((replaced.0, damaged), (last.0 - 1, true), "{record:?}");
        assert!(!recover(&mut disk).unwrap().damaged, "{record:?}");
    }
}

#[test]
fn a_lone_copy_keeps_a_journal_with_such_a_record_until_the_operator_gives_it_up() {
    for (record, at) in senseless_records().flat_map(|it| [(it.clone(), 0), (it, 2)]) {
        let (mut disk, mut records) = (in_sync(), going_on_alone().to_vec());
        records.insert(at, record);
        run(&mut disk, records);
        for _ in 0..2 {
            assert!(matches!(recover(&mut disk), Err(OpenError::SenselessJournal { .. })));
        }
        disk.write_at(FileId::GiveUpJournal, 0, b"\n").unwrap();
        assert!(recover(&mut disk).unwrap().damaged);
    }
}

#[test]
fn the_operator_can_give_it_up_for_one_start() {
    let mut disk = in_sync();
    run(&mut disk, going_on_alone());
    set_ring_unreadable(&mut disk, true);
    disk.write_at(FileId::GiveUpJournal, 0, b"\n").unwrap();
    assert!(recover(&mut disk).unwrap().damaged);
    assert_eq!(disk.size(FileId::GiveUpJournal).unwrap(), None);
}
