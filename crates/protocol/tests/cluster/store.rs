//! A store in memory, for one volume that is read and written in whole blocks.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece};
use twinsite_protocol::types::store::{Answer, Change, Digests, Query};

/// Pieces of one block each, by block number.
type Blocks = BTreeMap<u64, Piece>;

#[derive(Default)]
pub(crate) struct Store {
    pub(crate) image: Blocks,
    staged: Blocks,
}

impl Store {
    pub(super) fn apply(&mut self, change: &Change) {
        match change {
            Change::Write { piece, .. } => self.image.extend(blocks_of(piece)),
            Change::Stage { pieces, .. } => self.staged.extend(pieces.iter().flat_map(blocks_of)),
            Change::AdmitStaged { .. } => self.image.append(&mut self.staged),
            Change::DiscardStaged { .. } => self.staged.clear(),
            Change::DropVolume { .. } => *self = Store::default(),
        }
    }

    pub(super) fn answer(&self, query: &Query) -> Answer {
        match query {
            Query::Read { extents, .. } => {
                let blocks = extents.iter().flat_map(|extent| extent.blocks());
                Answer::Read(blocks.map(|block| self.read(block)).collect())
            }
            Query::Digest { from, .. } => {
                let blocks = self.image.range(from..).filter_map(|(block, piece)| {
                    let Content::Data(data) = &piece.content else { return None };
                    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(data);
                    Some((*block, Some(u128::from(hash).to_le_bytes())))
                });
                Answer::Digest(Digests { blocks: blocks.collect(), next: Digests::END })
            }
            Query::Map { .. } => unreachable!("no test asks for a map of holes"),
        }
    }

    fn read(&self, block: u64) -> Piece {
        let zeros = Piece { offset: block * BLOCK, content: Content::Zero(BLOCK) };
        self.image.get(&block).cloned().unwrap_or(zeros)
    }
}

/// Cuts a piece into its blocks.
pub(crate) fn blocks_of(piece: &Piece) -> impl Iterator<Item = (u64, Piece)> {
    let part = |block| Some((block, piece.clip(Extent::of_blocks(block..block + 1))?));
    piece.extent().blocks().filter_map(part)
}
