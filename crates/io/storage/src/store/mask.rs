//! A bitmap of the blocks of one segment.

use std::ops::{BitOr, BitXor, Range, Sub};

use serde::{Deserialize, Serialize};

const BITS: u64 = 256;

/// A set of block numbers below 256. A full one, the usual case, is encoded in one byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Option<[u64; 4]>", into = "Option<[u64; 4]>")]
pub(super) struct Mask([u64; 4]);

impl Mask {
    const FULL: Mask = Mask([u64::MAX; 4]);

    pub(super) fn of(blocks: Range<u64>) -> Mask {
        let below = |end: u64| {
            Mask(std::array::from_fn(|word| {
                let bits = end.saturating_sub(word as u64 * 64).min(64);
                u64::MAX.unbounded_shr(64 - bits as u32)
            }))
        };
        below(blocks.end) - below(blocks.start)
    }

    pub(super) fn single(block: u64) -> Mask {
        Mask(std::array::from_fn(|word| u64::from(word as u64 == block / 64) << (block % 64)))
    }

    pub(super) fn is_empty(self) -> bool {
        self == Mask::default()
    }

    pub(super) fn count(self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    /// The blocks that follow another of the set.
    pub(super) fn followers(self) -> Mask {
        let carry = |word: usize| word.checked_sub(1).map_or(0, |lower| self.0[lower] >> 63);
        Mask(std::array::from_fn(|word| self.0[word] & (self.0[word] << 1 | carry(word))))
    }

    /// The blocks that are next to another of the set.
    pub(super) fn without_singles(self) -> Mask {
        let Mask(followers) = self.followers();
        let carry = |word: usize| followers.get(word + 1).map_or(0, |higher| higher << 63);
        Mask(std::array::from_fn(|word| followers[word] | followers[word] >> 1 | carry(word)))
    }

    /// The runs of consecutive blocks, in order.
    pub(super) fn runs(mut self) -> impl Iterator<Item = Range<u64>> {
        std::iter::from_fn(move || {
            let start = self.first()?;
            let end = (Mask::of(start..BITS) - self).first().unwrap_or(BITS);
            self = self - Mask::of(start..end);
            Some(start..end)
        })
    }

    pub(super) fn first(self) -> Option<u64> {
        let word = self.0.iter().position(|word| *word != 0)?;
        Some(word as u64 * 64 + u64::from(self.0[word].trailing_zeros()))
    }
}

impl BitOr for Mask {
    type Output = Mask;

    fn bitor(self, other: Mask) -> Mask {
        Mask(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }
}

impl BitXor for Mask {
    type Output = Mask;

    fn bitxor(self, other: Mask) -> Mask {
        Mask(std::array::from_fn(|word| self.0[word] ^ other.0[word]))
    }
}

impl Sub for Mask {
    type Output = Mask;

    fn sub(self, other: Mask) -> Mask {
        Mask(std::array::from_fn(|word| self.0[word] & !other.0[word]))
    }
}

impl From<Option<[u64; 4]>> for Mask {
    fn from(words: Option<[u64; 4]>) -> Mask {
        words.map_or(Mask::FULL, Mask)
    }
}

impl From<Mask> for Option<[u64; 4]> {
    fn from(mask: Mask) -> Option<[u64; 4]> {
        (mask != Mask::FULL).then_some(mask.0)
    }
}
