//! A lab that cleans up after itself, and ways to drive it.

mod behind;
mod browser;
mod folders;
mod host;
mod lab;
mod load;
pub(crate) mod nbd;
mod shell;
mod stalls;
mod terminal;
pub(crate) mod web;

use std::time::{Duration, Instant};

pub(crate) use behind::{CRAWL, copied};
pub(crate) use browser::Browser;
pub(crate) use host::{Host, Way};
pub(crate) use lab::{Lab, SMALL_JOURNAL, TWINSITE};
pub(crate) use load::Load;
pub(crate) use shell::{Expect, command};
pub(crate) use stalls::Stalls;

pub(crate) const KIB: u64 = 1 << 10;
pub(crate) const MIB: u64 = 1 << 20;
pub(crate) const SITES: [&str; 2] = ["a", "b"];

/// Not a judgement of speed: it only turns a hang into a failure.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);

#[track_caller]
pub(crate) fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Bytes that look random, and differ for every seed.
pub(crate) fn noise(seed: u64, len: u64) -> Vec<u8> {
    use rand::{RngCore, SeedableRng};
    let mut bytes = vec![0; len as usize];
    rand::rngs::SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}
