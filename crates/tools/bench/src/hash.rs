//! Small, fixed hash functions, for values that must be the same in every process.

/// The finaliser of SplitMix64.
pub(crate) const fn mix(word: u64) -> u64 {
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

pub(crate) fn hash<const N: usize>(words: [u64; N]) -> u64 {
    words.into_iter().fold(0, |state: u64, word| mix(state.wrapping_add(INCREMENT) ^ word))
}

/// The step of SplitMix64's counter.
pub(crate) const INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;
