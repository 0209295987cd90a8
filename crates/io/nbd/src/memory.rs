//! Thin volumes in memory, for tests of this server and of its clients.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;

use crate::rig::{Backend, Reply};
use crate::{Answer, BLOCK_MIN, Caller, Chunk, Command, Export, Refusal, RequestInfo, Run};

const SECTOR: u64 = BLOCK_MIN as u64;

/// A backend that keeps its volumes in memory. Clones share the volumes, so several servers can
/// serve the same data.
#[derive(Clone, Default)]
pub struct Memory {
    exports: BTreeMap<String, Export<Volume>>,
}

impl Memory {
    pub fn with_volume(mut self, name: &str, size: u64) -> Memory {
        self.exports.insert(name.to_owned(), Export::new(size, Volume::default()));
        self
    }
}

impl Backend for Memory {
    type Volume = Volume;
    type Permit = ();

    fn list(&self, _: Option<&str>) -> Vec<String> {
        self.exports.keys().cloned().collect()
    }

    async fn find(&self, name: &str, _: Caller<'_>) -> Result<Export<Volume>, Refusal> {
        self.exports.get(name).cloned().ok_or(Refusal::Unknown)
    }

    async fn permit(&self, _: &Volume, _: RequestInfo) {}

    fn submit(&self, volume: &Volume, command: Command, reply: Reply, (): ()) {
        reply.send(Ok(volume.apply(command)));
    }
}

/// The contents of one volume of a [`Memory`] backend.
#[derive(Clone, Default)]
pub struct Volume {
    sectors: Arc<Mutex<Sectors>>,
}

/// The sectors that have been written, by byte offset.
type Sectors = BTreeMap<u64, Bytes>;

impl Volume {
    pub fn apply(&self, command: Command) -> Answer {
        let mut sectors = self.sectors.lock().expect("no holder of the lock panics");
        match command {
            Command::Read { offset, len } => Answer::Read(read(&sectors, offset, len)),
            Command::Write { offset, data } => {
                let pieces = data.chunks(SECTOR as usize).map(Bytes::copy_from_slice);
                sectors.extend((offset..).step_by(SECTOR as usize).zip(pieces));
                Answer::Written
            }
            Command::Zero { offset, len } => {
                let held: Vec<u64> = sectors.range(offset..offset + len).map(|e| *e.0).collect();
                held.iter().for_each(|at| drop(sectors.remove(at)));
                Answer::Written
            }
            Command::Flush => Answer::Written,
            Command::Map { offset, len } => {
                let run =
                    |c: &Chunk| Run { len: c.len(), hole: matches!(c, Chunk::Zero(_)), written: 0 };
                Answer::Map(read(&sectors, offset, len).iter().map(run).collect())
            }
        }
    }
}

fn read(sectors: &Sectors, offset: u64, len: u64) -> Vec<Chunk> {
    let mut chunks = Vec::new();
    let mut next = offset;
    for (&at, data) in sectors.range(offset..offset + len) {
        chunks.extend((at > next).then(|| Chunk::Zero(at - next)));
        chunks.push(Chunk::Data(data.clone()));
        next = at + SECTOR;
    }
    chunks.extend((offset + len > next).then(|| Chunk::Zero(offset + len - next)));
    chunks
}
