//! Gives a message hostile values, and keeps it well formed.
//!
//! It edits the message's encoding, which is a series of variable-length integers, and keeps a
//! result that can be decoded. So it reaches every field, including those added after it was written.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_protocol::types::extent::{BLOCK, SECTOR, VOLUME_SIZE_MAX};
use twinsite_protocol::types::validate::PART_MAX;
use twinsite_protocol::util::codec;

use crate::cluster::{OTHER, VOLUME_SIZE};

/// The byte that fills the writes to the hostile process's group. Such data is not worth editing.
pub(crate) const FILLER: u8 = 0x55;

const LIMITS: [u64; 15] = [
    OTHER.volume.0,
    OTHER.volume.0,
    SECTOR,
    BLOCK,
    PART_MAX,
    VOLUME_SIZE,
    1 << 7,
    1 << 16,
    1 << 31,
    1 << 32,
    VOLUME_SIZE_MAX / BLOCK,
    VOLUME_SIZE_MAX,
    1 << 62,
    1 << 63,
    0,
];

pub(crate) fn mutate<M: Clone + Serialize + DeserializeOwned>(message: &M, rng: &mut StdRng) -> M {
    let genuine = codec::to_vec(message);
    for _ in 0..50 {
        let mut bytes = genuine.clone();
        for _ in 0..rng.random_range(1..=2) {
            edit(&mut bytes, rng);
        }
        if let Ok((mutated, _)) = codec::take(&bytes) {
            return mutated;
        }
    }
    message.clone()
}

fn edit(bytes: &mut Vec<u8>, rng: &mut StdRng) {
    let starts = (0..bytes.len()).filter(|at| *at == 0 || bytes[at - 1] < 0x80);
    let starts: Vec<_> = starts.filter(|at| bytes[*at] != FILLER).collect();
    let Some(&start) = starts.choose(rng) else { return };
    let Ok((old, rest)) = postcard::take_from_bytes::<u64>(&bytes[start..]) else { return };
    let end = bytes.len() - rest.len();
    let limit = *LIMITS.choose(rng).expect("there are limits");
    let new = match rng.random_range(0..8) {
        0 => rng.random_range(0..5),
        1 => old.wrapping_add(1),
        2 => old.wrapping_sub(1),
        3 => old.wrapping_add(limit),
        4 => limit.wrapping_sub(*[1, 2, SECTOR, BLOCK].choose(rng).expect("there are steps")),
        5 => limit.wrapping_sub(1),
        _ => limit,
    };
    let mut replacement = postcard::to_stdvec(&new).expect("a number can be encoded");
    // A longer list or another variant needs more fields after it, and a shorter one needs fewer.
    let span = rng.random_range(0..=(bytes.len() - end).min(8));
    let cut = match rng.random_range(0..8) {
        0 => span,
        1 => {
            replacement.extend(&bytes[end..end + span]);
            0
        }
        _ => 0,
    };
    bytes.splice(start..end + cut, replacement);
    bytes.extend([0; 8]);
}
