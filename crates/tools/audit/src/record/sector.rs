//! The contents of the audit's sectors. Each identifies its write and its address, so that any
//! corruption or misplacement is detected.

use crate::history::{Value, VolumeId, WriteId};

/// The size of a sector in bytes.
pub const SECTOR: usize = 512;

/// A sector's address, unique across runs too.
#[derive(Clone, Copy)]
pub(super) struct SectorAddress {
    pub(super) run: u64,
    pub(super) volume: VolumeId,
    pub(super) sector: u64,
    pub(super) compressible: bool,
}

const HEADER: usize = 24;

impl SectorAddress {
    /// How every sector written here begins.
    pub(super) fn header(self) -> [u8; HEADER] {
        let words = [self.run, self.volume.0 as u64, self.sector].map(u64::to_le_bytes);
        words.as_flattened().try_into().expect("three words")
    }

    /// The header, the write's id, then filler that follows from both.
    pub(super) fn encode(self, WriteId(id): WriteId) -> [u8; SECTOR] {
        let mut bytes = [0; SECTOR];
        bytes[..HEADER].copy_from_slice(&self.header());
        bytes[HEADER..HEADER + 8].copy_from_slice(&id.to_le_bytes());
        let mut state = scramble(scramble(self.run ^ id) ^ self.sector);
        for word in bytes[HEADER + 8..].chunks_exact_mut(8) {
            if !self.compressible {
                state = scramble(state);
            }
            word.copy_from_slice(&state.to_le_bytes());
        }
        bytes
    }

    pub(super) fn decode(self, bytes: &[u8]) -> Value {
        let id = WriteId(u64::from_le_bytes(bytes[HEADER..HEADER + 8].try_into().expect("a word")));
        if bytes == [0; SECTOR] {
            Value::Zeros
        } else if bytes == self.encode(id) {
            Value::Data(id)
        } else {
            Value::Garbage
        }
    }
}

fn scramble(state: u64) -> u64 {
    let product = state.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ (product >> 29)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HERE: SectorAddress =
        SectorAddress { run: 7, volume: VolumeId(1), sector: 2, compressible: false };

    #[test]
    fn a_sector_names_its_write() {
        assert_eq!(HERE.decode(&HERE.encode(WriteId(9))), Value::Data(WriteId(9)));
        assert_eq!(HERE.decode(&[0; SECTOR]), Value::Zeros);
    }

    #[test]
    fn any_flipped_bit_is_garbage() {
        for bit in 0..SECTOR * 8 {
            let mut bytes = HERE.encode(WriteId(9));
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(HERE.decode(&bytes), Value::Garbage, "bit {bit}");
        }
    }

    #[test]
    fn a_misplaced_sector_is_garbage() {
        let volume = VolumeId(0);
        for there in [
            SectorAddress { run: 8, ..HERE },
            SectorAddress { volume, ..HERE },
            SectorAddress { sector: 3, ..HERE },
        ] {
            assert_eq!(HERE.decode(&there.encode(WriteId(9))), Value::Garbage);
        }
    }
}
