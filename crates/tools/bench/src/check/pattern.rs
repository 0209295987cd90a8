//! Data that says where it belongs and which write it came from.
//!
//! A sector starts with its run, volume, offset and version, and the rest is noise that follows
//! from those. So no two sectors are alike, and any sector can be checked bit for bit.

use bytes::{Buf, BufMut};

use super::history::Version;
use super::{Fault, Initial, Place};
use crate::hash::{INCREMENT, mix};

const SECTOR: usize = twinsite_nbd::BLOCK_MIN as usize;
const STAMP: usize = 32;

/// A sector's noise is these words, each masked with the sector's seed. That is as fast as a copy,
/// and no word occurs in two sectors, so compression and deduplication find nothing to remove.
const NOISE: [u64; (SECTOR - STAMP) / 8] = {
    let (mut words, mut index) = ([0; _], 0);
    while index < words.len() {
        words[index] = mix(INCREMENT.wrapping_mul(index as u64 + 1));
        index += 1;
    }
    words
};

#[derive(Clone, Copy)]
pub(super) struct Pattern {
    /// A random number that tells this run's data from that of any other.
    run: u64,
    /// How many bytes of a sector are not zeros.
    noisy: usize,
    initial: Initial,
}

impl Pattern {
    pub(super) fn new(compressible: f64, initial: Initial) -> Pattern {
        let noisy = ((SECTOR as f64 / compressible) as usize).next_multiple_of(8);
        Pattern { run: rand::random(), noisy, initial }
    }

    pub(super) fn fill(&self, cell: &mut [u8], place: Place, version: Version) {
        for (index, sector) in cell.as_chunks_mut().0.iter_mut().enumerate() {
            self.fill_sector(sector, place.plus(index * SECTOR), version);
        }
    }

    /// Finds the one write that all of a cell came from.
    pub(super) fn identify(&self, cell: &[u8], place: Place) -> Result<Version, Fault> {
        let sectors = cell.as_chunks().0;
        let first = self.identify_sector(&sectors[0], place)?;
        for (index, sector) in sectors.iter().enumerate().skip(1) {
            let other = self.identify_sector(sector, place.plus(index * SECTOR))?;
            if other != first {
                return Err(Fault::Torn(first, other));
            }
        }
        Ok(first)
    }

    fn fill_sector(&self, sector: &mut [u8; SECTOR], place: Place, version: Version) {
        let (mut stamp, body) = sector.split_at_mut(STAMP);
        let (noise, zeros) = body.split_at_mut(self.noisy - STAMP);
        let identity = u64::from(place.volume) << 32 | u64::from(version.0);
        let seed = mix(mix(self.run ^ place.offset) ^ identity);
        // The seed masks the stamp, which would otherwise be the one part that compresses.
        stamp.put_u64_le(seed);
        stamp.put_u64_le(place.offset ^ mix(seed));
        stamp.put_u64_le(identity ^ mix(!seed));
        stamp.put_u64_le(self.run ^ mix(seed ^ INCREMENT));
        for (word, noise) in noise.as_chunks_mut().0.iter_mut().zip(&NOISE) {
            *word = (noise ^ seed).to_le_bytes();
        }
        zeros.fill(0);
    }

    fn identify_sector(&self, sector: &[u8; SECTOR], place: Place) -> Result<Version, Fault> {
        if *sector == [0; SECTOR] {
            return Ok(Version::INITIAL);
        }
        let mut stamp = &sector[..STAMP];
        let seed = stamp.get_u64_le();
        let offset = stamp.get_u64_le() ^ mix(seed);
        let identity = stamp.get_u64_le() ^ mix(!seed);
        let run = stamp.get_u64_le() ^ mix(seed ^ INCREMENT);
        let (home, version) =
            (Place { volume: (identity >> 32) as u32, offset }, Version(identity as u32));

        let mut expected = [0; SECTOR];
        Pattern { run, ..*self }.fill_sector(&mut expected, home, version);
        if *sector != expected || (run != self.run && self.initial == Initial::Zeros) {
            Err(Fault::Garbled)
        } else if home != place {
            Err(Fault::Foreign(home))
        } else if run != self.run {
            Ok(Version::INITIAL)
        } else {
            Ok(version)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HERE: Place = Place { volume: 3, offset: 8192 };

    fn cell(pattern: Pattern, version: u32) -> Vec<u8> {
        let mut cell = vec![0; 2 * SECTOR];
        pattern.fill(&mut cell, HERE, Version(version));
        cell
    }

    #[test]
    fn every_flipped_bit_is_noticed() {
        let pattern = Pattern::new(2.0, Initial::Zeros);
        let good = cell(pattern, 5);
        assert_eq!(pattern.identify(&good, HERE), Ok(Version(5)));
        for bit in 0..good.len() * 8 {
            let mut bad = good.clone();
            bad[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(pattern.identify(&bad, HERE), Err(Fault::Garbled));
        }
    }

    #[test]
    fn the_data_compresses_by_the_ratio_asked_for() {
        for ratio in [1.0, 2.0] {
            let mut data = vec![0; 1 << 20];
            Pattern::new(ratio, Initial::Zeros).fill(&mut data, HERE, Version(1));
            let compressed = lz4_flex::block::compress_into(&data, &mut vec![0; 2 << 20]).unwrap();
            let achieved = data.len() as f64 / compressed as f64;
            assert!((achieved / ratio - 1.0).abs() < 0.05, "{achieved}");
        }
    }

    #[test]
    fn data_from_another_place_run_or_write_is_named() {
        let pattern = Pattern::new(1.0, Initial::Zeros);
        let (old, new) = (cell(pattern, 1), cell(pattern, 2));
        assert_eq!(pattern.identify(&old, HERE.plus(4096)), Err(Fault::Foreign(HERE)));
        assert_eq!(pattern.identify(&old, Place { volume: 4, ..HERE }), Err(Fault::Foreign(HERE)));
        assert_eq!(Pattern::new(1.0, Initial::Zeros).identify(&old, HERE), Err(Fault::Garbled));
        let later_run = Pattern::new(1.0, Initial::EarlierRuns);
        assert_eq!(later_run.identify(&old, HERE), Ok(Version::INITIAL));
        assert_eq!(later_run.identify(&old, HERE.plus(4096)), Err(Fault::Foreign(HERE)));
        let torn = [&new[..SECTOR], &old[SECTOR..]].concat();
        assert_eq!(pattern.identify(&torn, HERE), Err(Fault::Torn(Version(2), Version(1))));
    }
}
