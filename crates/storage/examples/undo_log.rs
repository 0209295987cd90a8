//! Two ways for a joiner to keep its old image during a resync, on the real store and real files.
//!
//!     cargo run --release -p twinsite-storage --example undo_log -- DIR staging|undo PERCENT keep|lose
//!
//! **Staging** puts the new blocks beside the image. The **undo log** saves the old blocks, syncs
//! them, and overwrites the image. With `lose` the survivor is lost at the last moment, and the old
//! image has to come back. The journal's work is the same for both, and is left out.

use std::error::Error;
use std::fs::File;
use std::path::Path;
use std::time::Instant;

use bytes::Bytes;
use rustix::fs::Advice;
use twinsite_protocol::extent::{BLOCK, Content, Extent, Piece};
use twinsite_protocol::ids::{GroupId, NodeId, VolumeId};
use twinsite_protocol::store::{Answer, Change, Query};
use twinsite_storage::{Checkpoint, Disk, FileDisk, FileId, Geometry, Recovered, recover};

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

const BLOCKS: u64 = (2 << 30) / BLOCK;
const GROUP: GroupId = GroupId(1);
const VOLUME: VolumeId = VolumeId(1);
const OLD: u8 = 1;
const NEW: u8 = 2;

/// The blocks that share a sync of the undo log: 4 MiB, which is generous to it.
const BATCH: usize = 1024;

/// Written directly and synchronously, as the journal is. Nothing else uses it here.
const UNDO_LOG: FileId = FileId::Spill;

fn main() -> Outcome {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [parent, method, percent, ending] = &args[..] else {
        return Err("usage: undo_log DIR staging|undo PERCENT keep|lose".into());
    };
    let (staging, keep, percent) = (method == "staging", ending == "keep", percent.parse()?);
    let dirty: Vec<u64> = (0..BLOCKS).filter(|block| is_dirty(*block, percent)).collect();
    let dir = tempfile::tempdir_in(parent)?;
    let mut joiner = Joiner::with_old_image(dir.path())?;
    println!("{method}, {percent}% dirty, {} MiB:", (dirty.len() as u64 * BLOCK) >> 20);

    let mut undo = UndoLog::default();
    joiner.measure("until protected", |joiner| {
        dirty.chunks(BATCH).try_for_each(|blocks| {
            let pieces = blocks.iter().map(|block| filled(*block..block + 1, NEW)).collect();
            match staging {
                true => joiner.apply(Change::Stage { group: GROUP, volume: VOLUME, pieces }),
                false => undo.overwrite(joiner, pieces),
            }
        })
    })?;
    joiner.measure(if keep { "afterwards" } else { "to go back" }, |joiner| {
        match (staging, keep) {
            (true, true) => joiner.admit_and_tidy(),
            (true, false) => joiner.apply(Change::DiscardStaged { group: GROUP }),
            (false, true) => Ok(joiner.disk.remove(UNDO_LOG)?),
            (false, false) => undo.roll_back(joiner),
        }
    })?;
    joiner.check(|block| if keep && is_dirty(block, percent) { NEW } else { OLD })
}

#[derive(Default)]
struct UndoLog {
    /// Where each batch starts, and its length.
    batches: Vec<(u64, usize)>,
    end: u64,
}

impl UndoLog {
    fn overwrite(&mut self, joiner: &mut Joiner, pieces: Vec<Piece>) -> Outcome {
        let old = joiner.read(pieces.iter().map(Piece::extent).collect())?;
        let mut batch = postcard::to_stdvec(&old)?;
        batch.resize(batch.len().next_multiple_of(BLOCK as usize), 0);
        joiner.disk.write_at(UNDO_LOG, self.end, &batch)?;
        joiner.disk.sync(UNDO_LOG)?;
        self.batches.push((self.end, batch.len()));
        self.end += batch.len() as u64;
        joiner.write(pieces)
    }

    fn roll_back(&self, joiner: &mut Joiner) -> Outcome {
        for &(start, len) in self.batches.iter().rev() {
            let mut batch = vec![0; len];
            joiner.disk.read_at(UNDO_LOG, start, &mut batch)?;
            joiner.write(postcard::from_bytes(&batch)?)?;
        }
        Ok(())
    }
}

struct Joiner<'a> {
    dir: &'a Path,
    disk: FileDisk,
    state: Recovered,
}

impl<'a> Joiner<'a> {
    fn with_old_image(dir: &'a Path) -> Outcome<Joiner<'a>> {
        let mut disk = FileDisk::new(dir);
        let state = recover(&mut disk, Geometry::PRODUCTION.with_journal_bytes(0), NodeId(0), 1)?;
        let mut joiner = Joiner { dir, disk, state };
        for first in (0..BLOCKS).step_by(BATCH) {
            joiner.write(vec![filled(first..first + BATCH as u64, OLD)])?;
        }
        joiner.checkpoint()?;
        Ok(joiner)
    }

    /// Starts with nothing cached, as 800 TB would, and ends once the work is durable.
    fn measure(&mut self, phase: &str, work: impl FnOnce(&mut Self) -> Outcome) -> Outcome {
        for entry in std::fs::read_dir(self.dir)? {
            rustix::fs::fadvise(File::open(entry?.path())?, 0, None, Advice::DontNeed)?;
        }
        let (began, read, written) =
            (Instant::now(), io_mib("read_bytes")?, io_mib("write_bytes")?);
        work(self)?;
        let checkpoint = self.save()?;
        let durable = began.elapsed();
        checkpoint.finish(&mut self.state.journal, &mut self.state.store, &mut self.disk)?;
        println!(
            "  {phase:<16}{durable:>9.2?}, and {:.2?} to free space; {} MiB read, {} MiB written",
            began.elapsed() - durable,
            io_mib("read_bytes")? - read,
            io_mib("write_bytes")? - written,
        );
        Ok(())
    }

    fn apply(&mut self, change: Change) -> Outcome {
        Ok(self.state.store.apply(&mut self.disk, &change)?)
    }

    fn write(&mut self, pieces: Vec<Piece>) -> Outcome {
        pieces.into_iter().try_for_each(|piece| self.apply(Change::Write { volume: VOLUME, piece }))
    }

    fn read(&mut self, extents: Vec<Extent>) -> Outcome<Vec<Piece>> {
        let query = Query::Read { volume: VOLUME, extents, budget: u64::MAX };
        match self.state.store.answer(&mut self.disk, &query)? {
            Answer::Read(pieces) => Ok(pieces),
            _ => unreachable!("the store answered another question"),
        }
    }

    fn admit_and_tidy(&mut self) -> Outcome {
        self.apply(Change::AdmitStaged { group: GROUP })?;
        while !self.state.store.is_tidy() {
            self.state.store.tidy(&mut self.disk)?;
        }
        Ok(())
    }

    fn save(&mut self) -> Outcome<Checkpoint> {
        let Recovered { journal, store, last, .. } = &mut self.state;
        let checkpoint = Checkpoint::begin(journal, store, *last, Bytes::new());
        checkpoint.save(&mut self.disk)?;
        Ok(checkpoint)
    }

    fn checkpoint(&mut self) -> Outcome {
        Ok(self.save()?.finish(&mut self.state.journal, &mut self.state.store, &mut self.disk)?)
    }

    fn check(&mut self, expected: impl Fn(u64) -> u8) -> Outcome {
        for first in (0..BLOCKS).step_by(BATCH) {
            for piece in self.read(vec![Extent::of_blocks(first..first + BATCH as u64)])? {
                let Content::Data(data) = &piece.content else { return Err("data is lost".into()) };
                let mut blocks = data.chunks(BLOCK as usize).zip(piece.extent().blocks());
                if !blocks.all(|(bytes, block)| bytes == [expected(block); BLOCK as usize]) {
                    return Err("the image is wrong".into());
                }
            }
        }
        Ok(())
    }
}

fn is_dirty(block: u64, percent: f64) -> bool {
    let hash = blake3::hash(&block.to_le_bytes());
    let draw = u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
    f64::from(draw) < f64::from(u32::MAX) * percent / 100.0
}

fn filled(blocks: std::ops::Range<u64>, byte: u8) -> Piece {
    let Extent { offset, len } = Extent::of_blocks(blocks);
    Piece { offset, content: Content::Data(vec![byte; len as usize].into()) }
}

/// What this process has made the block device do.
fn io_mib(counter: &str) -> Outcome<u64> {
    let text = std::fs::read_to_string("/proc/self/io")?;
    let value = text.lines().find_map(|line| line.strip_prefix(counter)?.strip_prefix(": "));
    Ok(value.ok_or("the kernel does not count I/O")?.parse::<u64>()? >> 20)
}
