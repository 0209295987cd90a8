//! What crosses the link is compressed when that pays.

use serde_json::Value;

use crate::harness::{Expect, Lab, MIB, noise};

const LEN: u64 = 8 * MIB;

/// Returns data in which half of each block is random, and the other half is one repeated byte.
fn compressible(seed: u64) -> Vec<u8> {
    noise(seed, LEN / 2).chunks(2048).flat_map(|half| [half, &[b'x'; 2048]].concat()).collect()
}

/// Runs `act`, and returns the bytes that crossed from site a to site b meanwhile, as a percentage
/// of `LEN`.
fn crossing(lab: &Lab, act: impl FnOnce()) -> u64 {
    let count = || {
        let stats: Value =
            serde_json::from_str(&lab.control("link-stats --json").succeeds()).unwrap();
        stats["a_to_b_bytes"].as_u64().unwrap()
    };
    let before = count();
    act();
    (count() - before) * 100 / LEN
}

#[test]
fn live_writes_forwarded_reads_and_resync_are_compressed() {
    let lab = Lab::with_volume("8MiB");
    let (mut at_a, mut at_b) = (lab.connect("a", "v"), lab.connect("b", "v"));
    let (live, missed) = (compressible(1), compressible(2));
    assert!(crossing(&lab, || at_a.write(0, &live).unwrap()) < 75);
    assert!(at_b.read(0, LEN).unwrap() == live);

    lab.control("kill b-node-0").succeeds();
    lab.wait_alone_at("g", "a");
    at_a.write(0, &missed).unwrap();
    assert!(crossing(&lab, || assert!(at_b.read(0, LEN).unwrap() == missed)) < 75);

    let resync = || {
        lab.control("start b-node-0").succeeds();
        lab.wait_in_sync();
    };
    assert!(crossing(&lab, resync) < 75);
    assert!(at_b.read(0, LEN).unwrap() == missed);
}

#[test]
fn it_can_be_turned_off() {
    let lab = Lab::up("--compress false");
    lab.add_volume("v", "g", "a", "8MiB");
    assert!(crossing(&lab, || lab.connect("a", "v").write(0, &compressible(1)).unwrap()) >= 100);
}
