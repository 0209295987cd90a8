//! Times recovery from a full journal, with nothing in the page cache.
//!
//! `cargo run --release -p twinsite-storage --example restart -- NEW_FOLDER [WRITE_BYTES]`
//!
//! It is the worst case of a large store, in which every write has a page of the index to itself.
//! Putting each block in a zone of its own gets that from a small one.

use std::error::Error;
use std::fs::File;
use std::path::PathBuf;
use std::time::Instant;

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::{BLOCK, Content, Piece};
use twinsite_protocol::types::ids::{GroupId, Lsn, NodeId, VolumeId};
use twinsite_protocol::types::store::{Change, ImageId};
use twinsite_storage::{FileDisk, Fold, Geometry, Journal, Recovered, recover_as};

const GEOMETRY: Geometry = Geometry::PRODUCTION;

#[derive(Default, Serialize, Deserialize)]
struct Writes;

impl Fold for Writes {
    type Record = (u64, Bytes);

    fn damaged() -> (u64, Bytes) {
        panic!("the journal is damaged")
    }

    fn apply(&mut self, (zone, data): &(u64, Bytes), changes: &mut Vec<Change>) {
        changes.push(Change::Write {
            volume: ImageId { group: GroupId(0), volume: VolumeId(1) },
            piece: piece(*zone, data).into(),
        });
    }
}

fn piece(zone: u64, data: &Bytes) -> Piece {
    Piece {
        offset: zone * GEOMETRY.store.zone_blocks * BLOCK,
        content: Content::Data(data.clone()),
    }
}

/// Returns how many writes it took. The journal asks for a checkpoint when it is 40% full, and
/// may fill up while that is saved.
fn fill(journal: &mut Journal, last: Lsn, data: &Bytes) -> u64 {
    let (mut zone, mut due) = (0, None);
    while due.is_none_or(|due| 2 * zone < 5 * due) {
        journal.append_any(Lsn(last.0 + zone + 1), &(zone, data), Some(&piece(zone, data)), false);
        zone += 1;
        due = due.or(journal.take_checkpoint_due().then_some(zone));
    }
    zone
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    let dir = PathBuf::from(args.next().ok_or("name a new folder")?);
    let len: u64 = args.next().map_or(Ok(BLOCK), |len| len.parse())?;
    let (mut writes, data) = (0, Bytes::from(vec![1; len as usize]));
    std::fs::create_dir(&dir)?;
    for what in ["formatting", "new blocks", "rewritten blocks"] {
        for entry in std::fs::read_dir(&dir)? {
            fadvise(File::open(entry?.path())?, 0, None, Advice::DontNeed)?;
        }
        let (mut disk, began) = (FileDisk::new(&dir), Instant::now());
        let Recovered::<Writes> { mut journal, last, .. } =
            recover_as(&mut disk, GEOMETRY, NodeId(1), 7)?;
        println!("{what}: {:.2?} ({writes} writes of {len} bytes)", began.elapsed());
        if what != "rewritten blocks" {
            writes = fill(&mut journal, last, &data);
        }
        while let Some(batch) = journal.next_batch() {
            batch.write(&mut disk)?;
            journal.synced(batch);
        }
    }
    Ok(std::fs::remove_dir_all(dir)?)
}
