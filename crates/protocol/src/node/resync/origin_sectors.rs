//! Completing a chunk with the lost sectors that the source's own snapshot [still has](crate::dirty::restores).

use super::fill_lost;
use crate::types::extent::{Extent, Piece};

/// A chunk's read, which waits for a second one of the origin.
pub(super) struct Incomplete {
    pieces: Vec<Piece>,
    /// The lost sectors to read in the origin, in ascending order.
    pub(super) wanted: Vec<Extent>,
}

fn before_block(pieces: &[Piece], block: u64) -> Vec<Piece> {
    pieces.iter().map_while(|piece| piece.clip(Extent::of_blocks(0..block))).collect()
}

impl Incomplete {
    /// `unwritten` gives the parts of an extent that the origin has. The read is cut short where the chunk
    /// would get too much data.
    pub(super) fn of<I: Iterator<Item = Extent>>(
        pieces: &[Piece],
        unwritten: impl Fn(Extent) -> I,
    ) -> Option<Incomplete> {
        let wanted_of = |piece: &Piece| {
            piece.is_lost().then(|| unwritten(piece.extent())).into_iter().flatten()
        };
        let own = |piece: &Piece| Extent { offset: piece.offset, len: piece.payload() };
        let data = pieces.iter().flat_map(|piece| wanted_of(piece).chain([own(piece)]));
        let end = super::first_excess_block(data).unwrap_or(pieces.last()?.extent().blocks().end);
        let is_needed = pieces.iter().flat_map(wanted_of).next().is_some();
        let pieces = is_needed.then(|| before_block(pieces, end))?;
        Some(Incomplete { wanted: pieces.iter().flat_map(wanted_of).collect(), pieces })
    }

    /// The chunk's pieces, as far as the origin has been `read`.
    pub(super) fn complete(self, read: Vec<Piece>) -> Vec<Piece> {
        let pieces = match super::unread_extents(&self.wanted, &read).first() {
            Some(unread) => before_block(&self.pieces, unread.blocks().start),
            None => self.pieces,
        };
        fill_lost(pieces, read)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::extent::{BLOCK, Content, SECTOR};
    use crate::types::validate::PART_MAX;

    #[test]
    fn a_long_loss_is_completed_in_whole_blocks_that_fit_a_chunk() {
        let rest_of = |block| Extent { offset: block * BLOCK + SECTOR, len: BLOCK - SECTOR };
        let lost = [Piece { offset: 0, content: Content::Lost(1000 * BLOCK) }];
        for (answered, blocks) in [(usize::MAX, PART_MAX / (BLOCK - SECTOR)), (2, 2)] {
            let read = Incomplete::of(&lost, |it| it.blocks().map(rest_of)).unwrap();
            let data = |it: &Extent| Piece {
                offset: it.offset,
                content: Content::Data(vec![1; it.len as usize].into()),
            };
            let found = read.wanted.iter().take(answered).map(data).collect();
            let pieces = read.complete(found);
            assert_eq!(pieces.last().unwrap().extent().end(), blocks * BLOCK);
            let sound = pieces.iter().filter(|it| !it.is_lost()).map(Piece::extent);
            assert!(sound.eq((0..blocks).map(rest_of)));
        }
    }
}
