//! Large writes that the journal places in the store's files.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece};
use twinsite_protocol::types::ids::{Lsn, NodeId};
use twinsite_protocol::types::store::{Answer, Change, Query};
use twinsite_storage::{
    Checkpoint, DiskError, FileFault, FileKind, Fold, Geometry, OpenError, Recovered, SimDisk, recover_as,
};

use crate::model::{Sector, image_id, sectors_of};
use crate::rig::rng;

const GEOMETRY: Geometry = Geometry { journal_bytes: 128 << 10, ..Geometry::TINY };
const BLOCKS: u64 = 40;

#[derive(Default, Serialize, Deserialize)]
struct Writes;

impl Fold for Writes {
    type Record = Option<Piece>;

    fn damaged() -> Option<Piece> {
        None
    }

    fn apply(&mut self, record: &Option<Piece>, changes: &mut Vec<Change>) {
        changes.extend(record.clone().map(change));
    }
}

fn change(piece: Piece) -> Change {
    Change::Write { volume: image_id(0), piece: piece.into() }
}

struct Node {
    disk: SimDisk,
    open: Recovered<Writes>,
    records: Vec<Option<Piece>>,
    durable: usize,
    unapplied: VecDeque<Piece>,
    checkpoint: Option<(Checkpoint, bool)>,
}

impl Node {
    /// `records` are those that had been appended.
    fn recover(disk: &mut SimDisk, geometry: Geometry, records: &[Option<Piece>]) -> Result<Node, OpenError> {
        let seed = disk.operations();
        let mut open = recover_as(disk, geometry, NodeId(1), seed)?;
        open.journal.place_large_writes();
        let durable = open.last.0 as usize;
        let mut records = records[..durable - usize::from(open.damaged)].to_vec();
        records.resize(durable, None);
        Ok(Node { disk: disk.clone(), open, records, durable, unapplied: VecDeque::new(), checkpoint: None })
    }

    fn append(&mut self, block: u64, content: Content) {
        let record = Some(Piece { offset: block * BLOCK, content });
        self.open.journal.append_any(Lsn(self.records.len() as u64 + 1), &record, record.as_ref(), false);
        self.unapplied.extend(record.clone());
        self.records.push(record);
    }

    fn applied(&self) -> usize {
        self.records.len() - self.unapplied.len()
    }

    fn apply(&mut self, most: usize) {
        let due = self.unapplied.drain(..most.min(self.durable - self.applied()));
        due.for_each(|piece| self.open.store.apply(change(piece)));
    }

    fn write_batch(&mut self) -> Result<(), DiskError> {
        let Some(batch) = self.open.journal.next_batch() else { return Ok(()) };
        batch.write(&mut self.disk).and_then(|()| batch.sync(&mut self.disk))?;
        self.durable = self.open.journal.synced(batch).0 as usize;
        Ok(())
    }

    fn advance_checkpoint(&mut self, is_full: bool) -> Result<(), DiskError> {
        let lsn = Lsn(self.applied() as u64);
        let Recovered { journal, store, .. } = &mut self.open;
        self.checkpoint = match self.checkpoint.take() {
            Some((mut checkpoint, false)) => {
                self.disk.set_full(is_full);
                let saved = checkpoint.save(&mut self.disk);
                self.disk.set_full(false);
                match saved {
                    Err(DiskError::Full) => checkpoint.save(&mut self.disk)?,
                    other => other?,
                }
                Some((checkpoint, true))
            }
            Some((saved, true)) => saved.finish(journal, store, &mut self.disk).map(|()| None)?,
            None => journal.take_checkpoint_due().then(|| (Checkpoint::begin(journal, store, lsn, Writes.encode()), false)),
        };
        Ok(())
    }

    fn punch(&mut self) -> Result<(), DiskError> {
        std::iter::from_fn(|| self.open.store.take_hole()).try_for_each(|it| it.punch(&mut self.disk))
    }

    fn step(&mut self, random: &mut impl FnMut(u64) -> u64) -> Result<(), DiskError> {
        let (block, len) = (random(BLOCKS - 6), (1 + random(6)) * BLOCK - 512 * (random(10) / 9));
        match random(16) {
            0 => self.append(block, Content::Zero(len)),
            1..5 => self.append(block, Content::Data(vec![1 + random(255) as u8; len as usize].into())),
            5..10 => self.write_batch()?,
            10..13 => self.apply(1 + random(4) as usize),
            13 => self.punch()?,
            _ => self.advance_checkpoint(random(4) == 0)?,
        }
        Ok(())
    }

    /// Checks that no sector is wrong, and returns whether any is lost.
    fn has_lost_sectors(&mut self) -> bool {
        let mut expected = vec![Sector::Zero; 8 * BLOCKS as usize];
        let pieces = self.records.iter().flatten();
        for (sector, value) in pieces.flat_map(|it| sectors_of(std::slice::from_ref(it))) {
            expected[sector as usize] = value;
        }
        let extents = vec![Extent::of_blocks(0..BLOCKS)];
        let read = self.open.store.read(Query::Read { volume: image_id(0), extents, budget: u64::MAX });
        let Answer::Read(pieces) = read.answer(&mut self.disk).unwrap() else { panic!() };
        let found = sectors_of(&pieces);
        assert!(found.iter().all(|(at, it)| [Sector::Lost, expected[*at as usize]].contains(it)));
        found.iter().any(|(_, it)| *it == Sector::Lost)
    }
}

#[test]
fn a_stream_is_written_once_and_its_space_comes_back() {
    const WRITES: u64 = 4096;
    let geometry = Geometry::PRODUCTION.with_journal_bytes(8 << 20);
    let mut node = Node::recover(&mut SimDisk::new(), geometry, &[]).unwrap();
    for write in 1..=WRITES {
        node.append(8 * write, Content::Data(vec![1; 32 << 10].into()));
        if write % 16 == 0 {
            node.write_batch().unwrap();
            node.apply(usize::MAX);
            node.advance_checkpoint(false).unwrap();
        }
    }
    assert!(node.disk.bytes_written() < WRITES * (36 << 10), "{}", node.disk.bytes_written());

    node.append(0, Content::Zero(1 << 30));
    node.write_batch().unwrap();
    node.apply(1);
    while node.checkpoint.is_some() || node.open.store.has_cleanup_work() {
        node.open.journal.want_checkpoint();
        node.advance_checkpoint(false).and_then(|()| node.punch()).unwrap();
    }
    assert_eq!(node.disk.bytes_used(FileKind::Data), 0);
}

#[test]
fn crashes_lose_nothing() {
    for seed in 0..150 {
        let random = &mut rng(seed);
        let mut node = Node::recover(&mut SimDisk::new(), GEOMETRY, &[]).unwrap();
        for _ in 0..5 {
            node.disk.fail_after(random(3000));
            while node.step(random).is_ok() {}
            let Node { mut disk, records, durable, .. } = node;
            for last in [false, true] {
                disk.revive();
                if random(3) > 0 {
                    disk.power_loss(&mut *random);
                }
                if !last {
                    disk.fail_after(random(300));
                    _ = Node::recover(&mut disk, GEOMETRY, &records);
                }
            }
            node = Node::recover(&mut disk, GEOMETRY, &records).unwrap();
            assert!(node.durable >= durable && !node.open.damaged && !node.has_lost_sectors(), "{seed}");
        }
    }
}

#[test]
fn a_harmed_data_file_gives_no_wrong_data_and_takes_no_record_in_silence() {
    let (mut shortened, mut refused) = (0, 0);
    for seed in 0..600 {
        let random = &mut rng(seed);
        let mut node = Node::recover(&mut SimDisk::new(), GEOMETRY, &[]).unwrap();
        (0..300).try_for_each(|_| node.step(random)).unwrap();
        let old = node.disk.clone();
        (0..random(100)).try_for_each(|_| node.step(random)).unwrap();
        let Node { mut disk, records, durable, .. } = node;
        disk.power_loss(&mut *random);
        let files = disk.names_of(FileKind::Data);
        let file = files[random(files.len() as u64) as usize];
        match random(7) as usize {
            5 => _ = disk.rot(FileKind::Data, &mut *random),
            6 => _ = disk.ruin(FileKind::Data, &mut *random),
            fault => disk.inject(file, FileFault::ALL[fault], &old, &mut *random),
        }
        match Node::recover(&mut disk, GEOMETRY, &records) {
            Err(OpenError::UnreadableJournal { .. }) => refused += 1,
            other => {
                let mut node = other.unwrap();
                assert!(node.durable >= durable || node.open.damaged, "{seed}");
                shortened += u32::from(node.durable < durable);
                node.has_lost_sectors();
            }
        }
    }
    assert!(shortened > 0 && refused > 0, "no fault struck placed data");
}
