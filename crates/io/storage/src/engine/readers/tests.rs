use bytes::Bytes;
use twinsite_protocol::types::extent::{Content, Extent, Piece};
use twinsite_protocol::types::ids::{GroupId, Lsn, NodeId, VolumeId};
use twinsite_protocol::types::store::{Change, ImageId, Query};

use super::*;
use crate::store::Store;
use crate::{Checkpoint, FileId, Geometry, Recovered, SimDisk, Wanted, recover};

const VOLUME: ImageId = ImageId { group: GroupId(0), volume: VolumeId(0) };

fn data(block: u64) -> Content {
    Content::Data(vec![(1 + block) as u8; BLOCK as usize].into())
}

fn piece(block: u64, content: Content) -> Piece {
    Piece { offset: block * BLOCK, content }
}

fn store_with(disk: &mut SimDisk, blocks: impl Iterator<Item = u64>) -> Store {
    let geometry = Geometry::PRODUCTION.with_journal_bytes(1 << 20);
    let Recovered { mut journal, mut store, .. } = recover(disk, geometry, NodeId(0), 0).unwrap();
    for at in blocks {
        store.apply(Change::Write { volume: VOLUME, piece: piece(at, data(at)).into() });
    }
    let mut checkpoint = Checkpoint::begin(&mut journal, &mut store, Lsn(0), Vec::new().into());
    checkpoint.save(disk).unwrap();
    checkpoint.finish(&mut journal, &mut store, disk).unwrap();
    store
}

fn read(blocks: impl IntoIterator<Item = u64>, budget: u64) -> Query {
    let extents = blocks.into_iter().map(|at| Extent::of_blocks(at..at + 1)).collect();
    Query::Read { volume: VOLUME, extents, budget }
}

/// Queues all the queries for one thread, and checks that it answers them in order.
fn answer_queued(
    disk: &mut impl ReadDisk,
    all: impl Iterator<Item = PendingRead>,
    habits: Habits,
) -> Vec<Answer> {
    let ((sender, jobs), mut answers) = (channel(), Vec::new());
    (0..).map(QueryId).zip(all).for_each(|job| sender.send(job).unwrap());
    drop(sender);
    let deliver = |id, answer, _| {
        assert_eq!(id, QueryId(answers.len() as u64));
        answers.push(answer);
    };
    run(disk, &Mutex::new(jobs), habits, || DEPTH, deliver).unwrap();
    answers
}

/// Queues a read of each of `blocks` blocks, of which the even ones are bad. Returns for how long
/// one thread waits in all.
fn wait_for_queued_reads(blocks: u64, asker: Asker, habits: Habits) -> Duration {
    let disk = &mut SimDisk::new();
    let store = store_with(disk, 0..blocks);
    (0..blocks).for_each(|at| disk.set_unreadable(FileId::Data(0), at * BLOCK, at % 2 == 0));
    let all = (0..blocks).map(|at| store.read(read([at], BLOCK)).asked_by(asker));
    let answers = answer_queued(disk, all, habits);
    assert_eq!(answers.len() as u64, blocks);
    for (at, answer) in (0..).zip(answers) {
        let content = if at % 2 == 0 { Content::Lost(BLOCK) } else { data(at) };
        assert!(matches!(answer, Answer::Read(read) if read == [piece(at, content)]));
    }
    disk.paused()
}

#[test]
fn queued_queries_that_meet_bad_sectors_share_their_waits() {
    assert_eq!(wait_for_queued_reads(200, Asker::Node, FOR_NODE).as_secs(), 2);
    assert_eq!(wait_for_queued_reads(200, Asker::Host, FOR_HOSTS).as_secs(), 1);
}

/// Counts how often its reader waits for the disk, and the bytes of data that it reads.
struct Counted<'a> {
    disk: &'a mut SimDisk,
    waits: usize,
    data_bytes: u64,
}

impl ReadDisk for Counted<'_> {
    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        self.waits += 1;
        self.data_bytes += if file == FileId::Data(0) { buffer.len() as u64 } else { 0 };
        self.disk.read_at(file, offset, buffer)
    }

    fn read_all(&mut self, wanted: &[Wanted], depth: usize) -> Vec<Option<Bytes>> {
        self.waits += wanted.len().div_ceil(depth);
        let data = wanted.iter().filter(|it| it.file == FileId::Data(0));
        self.data_bytes += data.map(|it| it.len as u64).sum::<u64>();
        self.disk.read_all(wanted, depth)
    }

    fn pause(&mut self, _: Duration) {}
}

#[test]
fn scattered_blocks_are_read_many_at_a_time_and_only_as_far_as_the_budget() {
    let disk = &mut SimDisk::new();
    let store = store_with(disk, (0..8000).step_by(2));
    let scattered = || (0..8000).step_by(16);
    let cases = [
        (Vec::from_iter(scattered().map(|at| read([at], BLOCK))), 500),
        (vec![read(scattered(), 400 * BLOCK)], 400),
        (vec![Query::Digest { volume: VOLUME, from: 100, limit: 512 }], 512),
    ];
    for (queries, blocks) in cases {
        let all = || queries.iter().map(|query| store.read(query.clone()));
        let plain = Vec::from_iter(all().map(|it| it.answer(disk).unwrap()));
        let counted = &mut Counted { disk, waits: 0, data_bytes: 0 };
        let deep = answer_queued(counted, all(), FOR_NODE);
        assert!(format!("{deep:?}") == format!("{plain:?}"), "the answers differ");
        assert_eq!(counted.data_bytes, blocks * BLOCK);
        assert!(counted.waits <= 12, "{} waits for {blocks} blocks", counted.waits);
    }
}

#[test]
fn an_inventory_lists_what_a_digest_would_and_reads_little_data() {
    let disk = &mut SimDisk::new();
    let mut store = store_with(disk, (0..2000).filter(|at| at % 7 < 3));
    let sector = |offset, content| Piece { offset: offset * BLOCK + 512, content };
    for piece in [
        piece(8, Content::Zero(BLOCK)),
        piece(10, Content::Lost(2 * BLOCK)),
        sector(12, data(0).slice(0..512)),
        sector(14, Content::Lost(512)),
        sector(21, Content::Zero(512)),
    ] {
        store.apply(Change::Write { volume: VOLUME, piece: piece.into() });
    }
    let counted = &mut Counted { disk, waits: 0, data_bytes: 0 };
    let list = |disk: &mut Counted, query: &dyn Fn(u64) -> Query| {
        let (mut from, mut found) = (0, Vec::new());
        while from != u64::MAX {
            let answer = store.read(query(from)).answer(disk).unwrap();
            let Answer::Digest(digests) = answer else { panic!("{answer:?}") };
            found.extend(digests.blocks.iter().map(|(block, it)| (*block, it.is_some())));
            from = digests.next;
        }
        found
    };
    for limit in [1, 2, 5, 4096] {
        counted.data_bytes = 0;
        let listed = list(counted, &|from| Query::Inventory { volume: VOLUME, from, limit });
        // Four runs of three have a block of zeros, and two blocks are written in part.
        assert!(counted.data_bytes <= (4 * 3 + 4) * BLOCK, "{}", counted.data_bytes);
        assert_eq!(listed, list(counted, &|from| Query::Digest { volume: VOLUME, from, limit }));
    }
}

#[test]
fn the_nodes_own_queries_keep_a_short_queue_while_hosts_are_active() {
    let (mut deference, now) = (Deference::default(), Instant::now());
    assert_eq!(deference.depth(now), DEPTH);
    deference.hosts_seen.store(true, Relaxed);
    let depths = [0, 900, 1100].map(|after| deference.depth(now + Duration::from_millis(after)));
    assert_eq!(depths, [DEPTH_BESIDE_HOSTS, DEPTH_BESIDE_HOSTS, DEPTH]);
}
