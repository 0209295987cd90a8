//! Compresses the bodies of frames for as long as that pays.
//!
//! A compressed body is the plain body's length, as a little-endian `u32`, and one LZ4 block.

use lz4_flex::block::{compress_into, decompress_into, get_maximum_output_size};

use super::FrameError;
use super::cpu_budget::within_cpu_budget;

/// The body lengths, in bytes, that are compressed. Shorter bodies hold no block data and are
/// sensitive to latency. Longer ones are rare, and would delay heartbeats at both ends.
const PLAIN_LENS: std::ops::RangeInclusive<usize> = 512..=1 << 20;

/// Compression is worthwhile if it saves at least one byte in this many.
const BREAK_EVEN: usize = 8;

/// While compression is not worthwhile, one byte in this many is still tried, to detect a change.
const SAMPLING: usize = 64;

/// The most bytes that are tried after the data has become incompressible.
const CREDIT_MAX: isize = 4 << 20;

/// Decides which frames of a stream to compress.
///
/// It keeps a credit of bytes that it may try. Each attempt reduces the credit, and each saving
/// increases it. The decision therefore follows the stream's average, and a few incompressible
/// frames do not change it.
#[derive(Default)]
pub(super) struct Compressor {
    credit: isize,
    scratch: Vec<u8>,
}

impl Compressor {
    /// Returns nothing if `plain` is better sent as it is.
    pub(super) fn compress(&mut self, plain: &[u8]) -> Option<&[u8]> {
        if self.is_due(plain.len()) { within_cpu_budget(|| self.try_on(plain))? } else { None }
    }

    fn is_due(&mut self, len: usize) -> bool {
        if self.credit < 0 {
            self.credit += (len / SAMPLING) as isize;
            return false;
        }
        PLAIN_LENS.contains(&len)
    }

    fn try_on(&mut self, plain: &[u8]) -> Option<&[u8]> {
        let room = room(&mut self.scratch, size_of::<u32>() + get_maximum_output_size(plain.len()));
        let (prefix, block) = room.split_first_chunk_mut().expect("there is room for the length");
        *prefix = (plain.len() as u32).to_le_bytes();
        let len = prefix.len() + compress_into(plain, block).expect("there is room for any block");

        let worth = plain.len().saturating_sub(len) * BREAK_EVEN;
        self.credit = CREDIT_MAX.min(self.credit + worth as isize - plain.len() as isize);
        // The cost of compressing is already paid, so half the saving justifies the cost of
        // decompressing.
        (worth >= plain.len() / 2).then_some(&room[..len])
    }
}

pub(super) fn decompress<'a>(
    body: &[u8],
    scratch: &'a mut Vec<u8>,
) -> Result<&'a [u8], FrameError> {
    let (prefix, block) = body.split_first_chunk().ok_or(FrameError::Compression)?;
    let len = u32::from_le_bytes(*prefix) as usize;
    if len > *PLAIN_LENS.end() {
        return Err(FrameError::TooLong(len));
    }
    let plain = room(scratch, len);
    match decompress_into(block, plain) {
        Ok(filled) if filled == len => Ok(plain),
        _ => Err(FrameError::Compression),
    }
}

/// Returns `len` bytes of `scratch`, which never shrinks, so that it is not zeroed again for every
/// frame.
fn room(scratch: &mut Vec<u8>, len: usize) -> &mut [u8] {
    scratch.resize(scratch.len().max(len), 0);
    &mut scratch[..len]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A block whose first `noisy` bytes are random.
    fn block(noisy: usize) -> [u8; 4096] {
        let mut block = [0; 4096];
        rand::fill(&mut block[..noisy]);
        block
    }

    /// How many of 6,400 blocks are tried, and how many are compressed.
    fn tally(compressor: &mut Compressor, blocks: &[[u8; 4096]]) -> (usize, usize) {
        blocks.iter().cycle().take(6400).fold((0, 0), |(tried, compressed), block| {
            let due = compressor.is_due(block.len());
            let shrunk = due && compressor.try_on(block).is_some();
            (tried + usize::from(due), compressed + usize::from(shrunk))
        })
    }

    #[test]
    fn compression_stops_and_resumes_as_the_data_changes() {
        let (noise, confirmed) = (block(4096), block(2048));
        let mut compressor = Compressor::default();
        assert_eq!(tally(&mut compressor, &[noise]), (99, 0));
        assert!(tally(&mut compressor, &[confirmed]).1 >= 6400 - SAMPLING);
        assert_eq!(tally(&mut compressor, &[noise, confirmed]), (6400, 3200));
        assert!(tally(&mut compressor, &[noise]).0 < 1024 + 100);
    }
}
