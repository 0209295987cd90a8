//! Keys, and what is derived from them.

use std::fmt;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, KeyType, Prk};
use ring::rand::{SecureRandom, SystemRandom};
use serde::{Deserialize, Serialize};

pub const TAG_LEN: usize = 16;

/// 256 secret bits. No cipher uses them directly: each use derives a key of its own.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Key(pub(crate) [u8; 32]);

/// Names a key, and reveals nothing of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyId(pub u64);

/// An endless supply of keys, from one random key that is never stored. No key that it has given can be
/// worked out from another, or from the state that it has afterwards.
pub struct Entropy(Key);

/// A key that seals one message, so that the nonce can be fixed.
pub struct OneTimeKey(LessSafeKey);

impl Key {
    pub fn random() -> Key {
        let mut bytes = [0; _];
        SystemRandom::new().fill(&mut bytes).expect("the system gives random numbers");
        Key(bytes)
    }

    /// For a simulation, whose keys need not be secret.
    pub fn from_seed(seed: u64) -> Key {
        Key([0; _]).derive("seed", &seed.to_le_bytes())
    }

    pub fn id(&self) -> KeyId {
        KeyId(u64::from_be_bytes(self.expand("id", &[])))
    }

    pub fn derive(&self, purpose: &str, context: &[u8]) -> Key {
        Key(self.expand(purpose, context))
    }

    /// Gives the key for one message, and becomes the next key of its chain. The earlier ones cannot be
    /// worked out from that.
    pub fn advance(&mut self) -> OneTimeKey {
        OneTimeKey::new(self.step("chain"))
    }

    fn step(&mut self, purpose: &str) -> Key {
        let [next, output] = self.pair(purpose, &[]);
        *self = next;
        output
    }

    pub(crate) fn pair(&self, purpose: &str, context: &[u8]) -> [Key; 2] {
        let both: [u8; 64] = self.expand(purpose, context);
        [0, 1].map(|half| Key(both.as_chunks().0[half]))
    }

    fn expand<const N: usize>(&self, purpose: &str, context: &[u8]) -> [u8; N] {
        expand(&self.0, &[b"twinsite ", purpose.as_bytes(), b"\0", context])
    }
}

fn expand<const N: usize>(key: &[u8], info: &[&[u8]]) -> [u8; N] {
    struct Len(usize);
    impl KeyType for Len {
        fn len(&self) -> usize {
            self.0
        }
    }
    let (key, mut output) = (Prk::new_less_safe(HKDF_SHA256, key), [0; N]);
    key.expand(info, Len(N)).and_then(|it| it.fill(&mut output)).expect("the output is short");
    output
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Key({})", self.id())
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl Entropy {
    pub fn new(seed: Key) -> Entropy {
        Entropy(seed)
    }

    pub fn draw(&mut self) -> Key {
        self.0.step("entropy")
    }
}

impl OneTimeKey {
    pub(crate) fn new(Key(bytes): Key) -> OneTimeKey {
        OneTimeKey(LessSafeKey::new(
            UnboundKey::new(&AES_256_GCM, &bytes).expect("it has 256 bits"),
        ))
    }

    /// Encrypts all of `message` but its first [`TAG_LEN`] bytes, and puts the tag there.
    pub fn seal(self, message: &mut [u8]) {
        let (room, text) = message.split_at_mut(TAG_LEN);
        let tag = self.0.seal_in_place_separate_tag(nonce(), Aad::empty(), text);
        room.copy_from_slice(tag.expect("no message has 64 GiB").as_ref());
    }

    /// Decrypts a message in place, and returns what follows its tag, unless it is not what was sealed.
    pub fn open(self, message: &mut [u8]) -> Option<&mut [u8]> {
        let (tag, text) = message.split_first_chunk_mut::<TAG_LEN>()?;
        self.0.open_in_place_separate_tag(nonce(), Aad::empty(), tag, text).ok()
    }
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Test case 14 of McGrew and Viega's specification of GCM.
    #[test]
    fn gcm_gives_the_published_vector_and_notices_every_flipped_bit() {
        let (key, mut message) = (|| OneTimeKey::new(Key([0; _])), [0; TAG_LEN + 16]);
        key().seal(&mut message);
        let (tag, text) = ("d0d1c8a799996bf0265b98b5d48ab919", "cea7403d4d606b6e074ec5d3baf39d18");
        assert_eq!(hex::encode(message), format!("{tag}{text}"));
        for bit in 0..8 * message.len() {
            let mut flipped = message;
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(key().open(&mut flipped).is_none());
        }
        assert_eq!(key().open(&mut message).unwrap(), [0; 16]);
    }

    /// Test case 1 of RFC 5869.
    #[test]
    fn hkdf_gives_the_published_vector() {
        let key = "077709362c2e32df0ddc3f0dc47bba6390b6c73bb50f9c3122ec844ad7c2b3e5";
        let output: [u8; 42] = expand(&hex::decode(key).unwrap(), &[&Vec::from_iter(0xf0..=0xf9)]);
        assert_eq!(
            hex::encode(output),
            "3cb25f25faacd57a90434f64d0362f2a2d2d0a90cf1a5a4c5db02d56ecc4c5bf34007208d5b887185865"
        );
    }

    #[test]
    fn no_key_of_a_chain_or_a_supply_comes_twice() {
        let (mut chain, mut entropy) = (Key::from_seed(1), Entropy::new(Key::from_seed(1)));
        let mut seen = std::collections::BTreeSet::new();
        for _ in 0..100 {
            let mut message = [0; 32];
            chain.advance().seal(&mut message);
            assert!([message, chain.0, entropy.draw().0].into_iter().all(|it| seen.insert(it)));
        }
    }
}
