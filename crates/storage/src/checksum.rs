//! The checksums of the disk format. The tests pin their values.

use crc_fast::{crc32_iscsi, crc64_nvme};
use twinsite_protocol::ids::VolumeId;

/// No sector has this checksum, so a wiped or missing checksum vouches for nothing.
pub(crate) const POISON: u32 = 0;

/// Guards journal batches and checkpoints.
pub(crate) fn of_bytes(bytes: &[u8]) -> u64 {
    crc64_nvme(bytes)
}

/// Guards one sector of a volume. The address is mixed in to catch data in the wrong place.
pub(crate) fn of_sector(volume: VolumeId, offset: u64, sector: &[u8]) -> u32 {
    let address = mix(mix(volume.0) ^ offset);
    (crc32_iscsi(sector) ^ address as u32).max(POISON + 1)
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
        assert_eq!(of_sector(VolumeId(0), 0, b"123456789"), 0xe306_9283);
        assert_eq!(of_sector(VolumeId(7), 512, b"123456789"), 0xb063_9a1d);
    }
}
