//! A hello has one encoding, and anything else is refused.
#![no_main]

use twinsite_net::wire::Hello;

libfuzzer_sys::fuzz_target!(|bytes: [u8; Hello::LEN]| {
    let mut forged = bytes;
    forged[..8].copy_from_slice(b"twinsite");
    let (checked, checksum) = forged.split_last_chunk_mut().unwrap();
    *checksum = crc_fast::crc32_iscsi(checked).to_le_bytes();
    for bytes in [bytes, forged] {
        if let Ok(hello) = Hello::decode(&bytes) {
            assert_eq!(hello.encode(), bytes);
        }
    }
});
