//! Turns any bytes into batches that pass their checksums.

use twinsite_protocol::types::ids::{Lsn, NodeId};
use twinsite_protocol::types::store::Change;
use twinsite_storage::{
    Disk, FileId, Fold, Geometry, OpenError, ReadDisk, Recovered, SimDisk, recover_as,
};
use twox_hash::XxHash3_64;

/// Where the ring begins in its file, after the superblock.
const RING_START: u64 = 3 * 4096;

const GEOMETRY: Geometry = Geometry { journal_bytes: 4096, ..Geometry::TINY };

/// Counts records, each of which is one number.
#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Count(u64);

impl Fold for Count {
    type Record = u16;

    fn damaged() -> u16 {
        0
    }

    fn apply(&mut self, _: &u16, _: &mut Vec<Change>) {
        self.0 += 1;
    }

    /// Recovery then says what is wrong with a batch, and does not end the journal there.
    fn has_lone_copy(&self) -> bool {
        true
    }
}

/// Recovery may refuse. If it does not, it has applied each record once, and will again.
pub(crate) fn recover_from(input: &[u8]) -> Result<(), OpenError> {
    let mut disk = SimDisk::new();
    let salt = begin_run(&mut disk);
    forge(&mut disk, salt, input);
    let first = recover(&mut disk)?;
    assert_eq!(first.durable_state.0, first.last.0);
    let second = recover(&mut disk).expect("it has recovered once");
    assert_eq!((second.durable_state.0, second.last), (first.durable_state.0, first.last));
    Ok(())
}

fn recover(disk: &mut SimDisk) -> Result<Recovered<Count>, OpenError> {
    recover_as(disk, GEOMETRY, NodeId(1), 7)
}

/// Formats the disk, and returns this run's salt, which its headers start with.
fn begin_run(disk: &mut SimDisk) -> u64 {
    let mut journal = recover(disk).unwrap().journal;
    journal.append_any(Lsn(1), &0u16, None, false);
    let (mut scratch, mut salt) = (disk.clone(), [0; 8]);
    journal.next_batch().unwrap().write(&mut scratch).unwrap();
    scratch.read_at(FileId::Ring, RING_START, &mut salt).unwrap();
    u64::from_le_bytes(salt)
}

/// A batch is flags, the record before it, a length and a body. The top flag spills it. Each of the
/// lowest five has one word of its header replaced with the next eight bytes.
fn forge(disk: &mut SimDisk, salt: u64, mut input: &[u8]) {
    let (mut ring, mut spill) = (0, 0);
    let checksum = |bytes: &[u8]| XxHash3_64::oneshot_with_seed(salt, bytes);
    while let [flags, after, len, rest @ ..] = input {
        let body;
        (body, input) = rest.split_at(rest.len().min(usize::from(*len)));
        let mut words = [salt, ring, spill, (*after).into(), body.len() as u64, checksum(body)];
        for (_, word) in (0..).zip(&mut words[1..]).filter(|(bit, _)| flags >> bit & 1 == 1) {
            if let Some((bytes, rest)) = input.split_first_chunk() {
                (*word, input) = (u64::from_le_bytes(*bytes), rest);
            }
        }
        let header = words.map(u64::to_le_bytes).concat();
        let batch = [&header[..], &checksum(&header).to_le_bytes(), body].concat();
        let (file, offset, cursor) = match flags >> 7 {
            0 => (FileId::Ring, RING_START + ring % GEOMETRY.journal_bytes, &mut ring),
            _ => (FileId::Spill, spill, &mut spill),
        };
        disk.write_at(file, offset, &batch).unwrap();
        *cursor += GEOMETRY.journal_align;
    }
}
