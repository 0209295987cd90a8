//! What clients write. Every sector of every write is unique, and says where it belongs.
//!
//! The rest of a sector is a [`Pattern`], and most of those are chosen to mislead the storage layer.

use std::sync::LazyLock;

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::node::Record;
use twinsite_protocol::types::extent::{Content, Extent, Piece, SECTOR};
use twinsite_protocol::types::ids::{GroupId, Lsn, NodeId, VolumeId};
use twinsite_protocol::types::store::{Change, ImageId};
use twinsite_storage::{Checkpoint, FileId, Geometry, ReadDisk, Recovered, SimDisk, recover};

type Sector = [u8; SECTOR as usize];

const WORD: usize = 8;

/// Where a sector has the word that gives its write's tag, its pattern and its number.
const LABEL: std::ops::Range<usize> = 496..496 + WORD;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub(crate) enum Pattern {
    /// The label, repeated.
    Plain,
    /// The sector ends in its own CRC-32C. All blocks of such sectors have the same CRC-32C, just
    /// as all blocks do that end in their own.
    OwnCrc,
    /// A real batch of another journal, as if a host ran a node on the volume.
    JournalBatch,
    /// A real page of another store's index.
    IndexPage,
    /// Zeros, apart from the label.
    Sparse,
}

impl Pattern {
    pub(crate) const ALL: [Pattern; 5] = [
        Pattern::Plain,
        Pattern::OwnCrc,
        Pattern::JournalBatch,
        Pattern::IndexPage,
        Pattern::Sparse,
    ];
}

/// What a sector turned out to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Value {
    Zero,
    Written(Tag),
    Lost,
    /// Bytes that nobody wrote there.
    Garbage,
}

pub(crate) fn sectors(extent: Extent) -> std::ops::Range<usize> {
    (extent.offset / SECTOR) as usize..(extent.end() / SECTOR) as usize
}

/// The data of the write with this tag.
pub(crate) fn fill(tag: Tag, extent: Extent, pattern: Pattern) -> Piece {
    let data: Vec<Sector> = sectors(extent).map(|sector| encode(tag, sector, pattern)).collect();
    Piece { offset: extent.offset, content: Content::Data(data.into_flattened().into()) }
}

/// The number and value of each sector of a piece.
pub(crate) fn values(piece: &Piece) -> impl Iterator<Item = (usize, Value)> + '_ {
    sectors(piece.extent()).enumerate().map(|(index, sector)| {
        let value = match &piece.content {
            Content::Zero(_) => Value::Zero,
            Content::Lost(_) => Value::Lost,
            Content::Data(data) => decode(sector, &data[index * SECTOR as usize..]),
        };
        (sector, value)
    })
}

fn encode(tag: Tag, sector: usize, pattern: Pattern) -> Sector {
    static SAMPLES: LazyLock<(Sector, Sector)> = LazyLock::new(batch_and_page);
    let label = ((tag.0 + 1) << 32 | (pattern as u64) << 24 | sector as u64).to_le_bytes();
    let mut bytes = [0; _];
    match pattern {
        Pattern::Plain | Pattern::OwnCrc => bytes.as_chunks_mut().0.fill(label),
        Pattern::JournalBatch => bytes = SAMPLES.0,
        Pattern::IndexPage => bytes = SAMPLES.1,
        Pattern::Sparse => {}
    }
    bytes[LABEL].copy_from_slice(&label);
    if pattern == Pattern::OwnCrc {
        let (body, crc) = bytes.split_last_chunk_mut().expect("a sector is longer than a CRC");
        *crc = crc_fast::crc32_iscsi(body).to_le_bytes();
    }
    bytes
}

fn decode(sector: usize, bytes: &[u8]) -> Value {
    let bytes: &Sector = bytes.first_chunk().expect("a piece holds whole sectors");
    let label = u64::from_le_bytes(bytes[LABEL].try_into().expect("a label is one word"));
    let (tag, pattern) = ((label >> 32).checked_sub(1).map(Tag), (label >> 24) as u8);
    match tag.zip(Pattern::ALL.get(usize::from(pattern))) {
        Some((tag, pattern)) if *bytes == encode(tag, sector, *pattern) => Value::Written(tag),
        _ if *bytes == [0; _] => Value::Zero,
        _ => Value::Garbage,
    }
}

/// Has the real storage code write a batch and a page of the index, and returns a sector of each.
/// The batch is repeated, because a host cannot choose where in the ring its sector will lie.
fn batch_and_page() -> (Sector, Sector) {
    const BATCH_LEN: usize = 61;
    let disk = &mut SimDisk::new();
    let Recovered { mut journal, mut store, .. } =
        recover(disk, Geometry::TINY, NodeId(0), 0).expect("an empty disk can be formatted");
    store.apply(Change::Write {
        volume: ImageId { group: GroupId(0), volume: VolumeId(0) },
        piece: fill(Tag(0), Extent::of_blocks(0..3), Pattern::Plain).into(),
    });
    let saved = Checkpoint::begin(&mut journal, &mut store, Lsn(0), Vec::new().into()).save(disk);
    journal.append(Lsn(1), &Record::Flush);
    let (ring, mut page) = (&mut SimDisk::new(), [0; _]);
    let mut written = vec![0; Geometry::TINY.journal_bytes as usize];
    saved
        .and_then(|()| disk.read_at(FileId::Index(0), 0, &mut page))
        .and_then(|()| journal.next_batch().expect("a record is waiting").write(ring))
        .and_then(|()| ring.read_at(FileId::Ring, 0, &mut written))
        .expect("the disk is sound");
    let batch = written.as_chunks().0.iter().find(|it: &&Sector| **it != [0; _]);
    let batch = batch.expect("the batch was written");
    (std::array::from_fn(|at| batch[at % BATCH_LEN]), page)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_pattern_is_read_back_only_whole_and_in_its_place() {
        for pattern in Pattern::ALL {
            let mut bytes = encode(Tag(5), 9, pattern);
            assert_eq!(decode(9, &bytes), Value::Written(Tag(5)));
            assert_eq!(decode(8, &bytes), Value::Garbage);
            bytes[0] ^= 1;
            assert_eq!(decode(9, &bytes), Value::Garbage);
        }
    }
}
