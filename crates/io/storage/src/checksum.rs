//! The checksums of the disk format. The tests pin their values.

use crc_fast::{CrcAlgorithm, checksum_combine, crc32_iscsi, crc64_nvme};

/// Guards journal batches and checkpoints.
pub(crate) fn of_bytes(bytes: &[u8]) -> u64 {
    crc64_nvme(bytes)
}

/// [`of_bytes`] for some bytes whose checksum is `sum`, followed by `more`.
pub(crate) fn extended(sum: u64, more: &[u8]) -> u64 {
    checksum_combine(CrcAlgorithm::Crc64Nvme, sum, of_bytes(more), more.len() as u64)
}

/// Guards a block of data, or a page of the index.
pub(crate) fn of_block(block: &[u8; 4096]) -> u32 {
    crc32_iscsi(block)
}

/// A bijection in which every bit of the input affects every bit of the output.
pub(crate) fn mix(mut word: u64) -> u64 {
    for _ in 0..2 {
        word = (word ^ (word >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }
    word ^ (word >> 32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_never_change() {
        assert_eq!(of_bytes(b"123456789"), 0xae8b_1486_0a79_9888);
        assert_eq!(of_block(&[0; _]), 0x98f9_4189);
    }
}
