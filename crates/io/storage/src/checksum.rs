//! The checksums of the disk format. All are XXH3, and the tests pin their values.
//!
//! A checksum must distinguish a block from the one that was at the same address before, and hosts
//! choose the contents of both. A CRC cannot do that: it is linear, so all blocks that end in their
//! own CRC have the same CRC.

use twinsite_protocol::mutants::{self, Mutant};
use twinsite_protocol::types::extent::BLOCK;
pub(crate) use twinsite_protocol::types::store::BLOCK_SUM_BITS;
use twinsite_protocol::types::store::block_sum;
use twox_hash::XxHash3_64;

/// The checksum of journal batches, the superblock and checkpoints. Each `seed` gives a different
/// function.
pub(crate) fn of_bytes(seed: u64, bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, bytes)
}

/// The checksum of a file of whole blocks, after `more` is appended to a part whose checksum is
/// `sum`. The result does not depend on how the file was divided into appends.
pub(crate) fn extended(sum: u64, more: &[u8]) -> u64 {
    more.chunks(BLOCK as usize).fold(sum, of_bytes)
}

/// The checksum of a data block or an index page.
pub(crate) fn of_block(block: &[u8; BLOCK as usize]) -> u64 {
    if mutants::active(Mutant::LinearChecksum) {
        return crc_fast::crc32_iscsi(block).into();
    }
    block_sum(block)
}

/// The same for a block that has come with its [`block_sum`].
pub(crate) fn carried(block: &[u8; BLOCK as usize], sum: u64) -> u64 {
    if mutants::active(Mutant::LinearChecksum) { of_block(block) } else { sum }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_never_change() {
        assert_eq!(of_bytes(0, b""), 0x2d06_8005_38d3_94c2);
        assert_eq!(of_bytes(7, b"123456789"), 0xd445_65a4_7e51_d7cd);
        assert_eq!(of_block(&[0; _]), 0x93_d76f_e148_c689);
    }
}
