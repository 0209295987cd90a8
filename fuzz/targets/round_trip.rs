use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_protocol::util::codec::{self, Codec};

/// What a few kilobytes may make a decoder allocate. Serde reserves up to 1 MiB for each level of
/// nested lists on the strength of a claimed length.
const MEMORY_MAX: u64 = 8 << 20;

/// Decoding costs little memory, and whatever it accepts can be written and read again unchanged.
pub fn check<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    let mut decoded = None;
    let memory = allocation_counter::measure(|| decoded = codec::take::<T>(bytes).ok().map(|it| it.0));
    assert!(memory.bytes_max <= MEMORY_MAX, "decoding took {} bytes", memory.bytes_max);
    let Some(value) = decoded else { return };
    for codec in [Codec::Compact, Codec::Tagged] {
        let encoded = codec.encode(&value);
        let again: T = codec::from_bytes(&encoded).unwrap();
        assert_eq!(codec.encode(&again), encoded);
    }
}
