//! AES-256-XTS, which encrypts a block where it lies. AWS-LC offers it only in C.

#![allow(unsafe_code)]

use std::ptr::{self, NonNull};

use aws_lc_sys::{
    CRYPTO_library_init, EVP_CIPHER_CTX, EVP_CIPHER_CTX_free, EVP_CIPHER_CTX_new,
    EVP_CipherInit_ex, EVP_CipherUpdate, EVP_aes_256_xts,
};
use serde::{Deserialize, Serialize};

use crate::Key;

/// The two keys of XTS.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BlockKey([Key; 2]);

/// A [`BlockKey`] that is ready either to encrypt or to decrypt.
pub struct Xts(NonNull<EVP_CIPHER_CTX>);

// SAFETY: The context is plain memory that only this value points to, and is tied to no thread.
unsafe impl Send for Xts {}

impl BlockKey {
    pub fn derive(from: &Key, context: &[u8]) -> BlockKey {
        BlockKey(from.pair("blocks", context))
    }

    pub fn encryptor(&self) -> Xts {
        Xts::new(self, true)
    }

    pub fn decryptor(&self) -> Xts {
        Xts::new(self, false)
    }
}

impl Xts {
    fn new(BlockKey(halves): &BlockKey, encrypts: bool) -> Xts {
        let key = halves.map(|half| half.0);
        // SAFETY: Neither call takes an argument, and the first may be repeated on any thread.
        let context = unsafe {
            CRYPTO_library_init();
            EVP_CIPHER_CTX_new()
        };
        let xts = Xts(NonNull::new(context).expect("there is memory for a cipher"));
        // SAFETY: The context is new, and the key has the 64 bytes that this cipher reads.
        let outcome = unsafe {
            let (cipher, key) = (EVP_aes_256_xts(), key.as_flattened().as_ptr());
            EVP_CipherInit_ex(context, cipher, ptr::null_mut(), key, ptr::null(), encrypts.into())
        };
        assert_eq!(outcome, 1, "the halves of a key differ");
        xts
    }

    /// Encrypts or decrypts adjacent units of `len` bytes, whose tweaks count up from `first`. What is
    /// left after the last whole unit stays as it is.
    pub fn apply(&mut self, first: u128, len: usize, units: &mut [u8]) {
        const SAME_DIRECTION: i32 = -1;
        assert!((16..=1 << 24).contains(&len), "XTS has no units of {len} bytes");
        for (unit, index) in units.chunks_exact_mut(len).zip(0..) {
            let (context, tweak) = (self.0.as_ptr(), first.wrapping_add(index).to_le_bytes());
            let (bytes, mut written) = (unit.as_mut_ptr(), 0);
            // SAFETY: The context has its cipher and key, and the tweak has the 16 bytes that are read.
            // XTS may work in place, and writes exactly the `len` bytes that the unit has.
            let is_done = unsafe {
                let (cipher, engine, key) = (ptr::null(), ptr::null_mut(), ptr::null());
                EVP_CipherInit_ex(context, cipher, engine, key, tweak.as_ptr(), SAME_DIRECTION) == 1
                    && EVP_CipherUpdate(context, bytes, &mut written, bytes, len as i32) == 1
            };
            assert!(is_done && written as usize == len, "the cipher refused a unit");
        }
    }
}

impl Drop for Xts {
    fn drop(&mut self) {
        // SAFETY: The context came from `EVP_CIPHER_CTX_new`, and is not used again.
        unsafe { EVP_CIPHER_CTX_free(self.0.as_ptr()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(halves: [&str; 2]) -> BlockKey {
        BlockKey(halves.map(|half| Key(hex::decode(half).unwrap().try_into().unwrap())))
    }

    /// The first vector of 256 bits in NIST's XTSGenAES256.
    #[test]
    fn it_gives_nists_vector() {
        let key = key([
            "1ea661c58d943a0e4801e42f4b0947149e7f9f8e3e68d0c7505210bd311a0e7c",
            "d6e13ffdf2418d8d1911c004cda58da3d619b7e2b9141e58318eea392cf41b08",
        ]);
        let tweak = 0xadf8d92627464ad2f0428e84a9f87564_u128.swap_bytes();
        let plain = "2eedea52cd8215e1acc647e810bbc3642e87287f8d2e57e36c0a24fbc12a202e";
        let encrypted = "cbaad0e2f6cea3f50b37f934d46a9b130b9d54f07e34f36af793e86f73c6d7db";
        let mut unit = hex::decode(plain).unwrap();
        key.encryptor().apply(tweak, 32, &mut unit);
        assert_eq!(hex::encode(&unit), encrypted);
        key.decryptor().apply(tweak, 32, &mut unit);
        assert_eq!(hex::encode(&unit), plain);
    }

    /// Vector 10 of IEEE 1619, as the last of several units. The first and last 32 bytes are compared.
    #[test]
    fn it_gives_the_ieees_vector_for_a_sector() {
        let key = key([
            "2718281828459045235360287471352662497757247093699959574966967627",
            "3141592653589793238462643383279502884197169399375105820974944592",
        ]);
        let plain = Vec::from_iter((0..3 * 512).map(|at| at as u8));
        let mut units = plain.clone();
        key.encryptor().apply(0xfd, 512, &mut units);
        assert_eq!(
            [&units[1024..1056], &units[1504..]].map(hex::encode),
            [
                "1c3b3a102f770386e4836c99e370cf9bea00803f5e482357a4ae12d414a3e63b",
                "773dad38014bd2092fa755c824bb5e54c4f36ffda9fcea70b9c6e693e148c151"
            ]
        );
        key.decryptor().apply(0xfd, 512, &mut units);
        assert_eq!(units, plain);
    }
}
