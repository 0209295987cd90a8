//! Reads the files that otherwise only a start would read: the checkpoint, its chain and its parts.
//!
//! Each has two copies, and on a node that runs for months both could rot unseen. Memory has all that they
//! hold, so the next checkpoints replace a bad one without reading the other.

use std::sync::Arc;

use crate::chain::{Chain, ChainPosition};
use crate::checkpoint;
use crate::disk::{Disk, DiskError, FileId};
use crate::parts::FiledParts;
use crate::store::Store;

/// A lap over those files, which is made a step at a time between checkpoints.
#[derive(Default)]
pub struct FileScrub(Next);

#[derive(Clone, Copy, Default)]
enum Next {
    #[default]
    Checkpoint,
    Chain(ChainPosition),
    /// The first part at or after this offset.
    Part(u64),
    Nothing,
}

/// What the store knows of the files. A step marks what must be written anew.
pub struct SavedFiles {
    chain: Option<Chain>,
    parts: Arc<FiledParts>,
    is_damaged: bool,
}

impl SavedFiles {
    pub fn of(store: &Store) -> SavedFiles {
        SavedFiles { chain: store.chain, parts: store.filed_parts.clone(), is_damaged: false }
    }

    /// Each file with the least length that it must have, unless the chain is being mended.
    pub(crate) fn lengths(&self) -> Option<Vec<(FileId, u64)>> {
        let copies = [0, 1].map(|copy| (FileId::Checkpoint(copy), 1));
        let maps = self.chain.iter().flat_map(Chain::lengths);
        let all = copies.into_iter().chain(maps).chain(self.parts.lengths());
        self.chain.is_none_or(|chain| !chain.is_damaged()).then(|| all.collect())
    }

    /// Gives the store the work of mending them, if there is any. No checkpoint may have been saved since
    /// [`of`](SavedFiles::of).
    pub fn report_to(self, store: &mut Store) -> bool {
        if self.is_damaged {
            (store.chain, store.filed_parts) = (self.chain, self.parts);
            store.has_damaged_file = true;
        }
        self.is_damaged
    }
}

impl FileScrub {
    pub fn is_over(&self) -> bool {
        matches!(self.0, Next::Nothing)
    }

    /// Reads the checkpoint, or about `bytes` of each copy of the other files.
    pub fn step(
        &mut self,
        disk: &mut impl Disk,
        files: &mut SavedFiles,
        bytes: u64,
    ) -> Result<(), DiskError> {
        self.0 = match (self.0, &mut files.chain) {
            (Next::Checkpoint, _) => {
                files.is_damaged |= !checkpoint::has_two_copies(disk)?;
                Next::Chain(ChainPosition::default())
            }
            (Next::Chain(from), Some(chain)) if !chain.is_damaged() => {
                let next = chain.scrub(disk, from, bytes)?;
                files.is_damaged |= chain.is_damaged();
                next.map_or(Next::Part(0), Next::Chain)
            }
            (Next::Chain(_), _) => Next::Part(0),
            (Next::Part(from), _) => {
                let (bad, next) = files.parts.scrub(disk, from, bytes)?;
                if !bad.is_empty() {
                    (files.parts, files.is_damaged) = (Arc::new(files.parts.without(&bad)), true);
                }
                next.map_or(Next::Nothing, Next::Part)
            }
            (Next::Nothing, _) => Next::Nothing,
        };
        Ok(())
    }
}
