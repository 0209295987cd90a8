//! A survivor gives up nothing because its disk fails to read it for a time.

use std::fs;
use std::ops::Range;
use std::time::Duration;

use crate::harness::{Expect, KIB, Lab, MIB, eventually, noise};

/// The ring follows a superblock of 12 KiB.
const RING: Range<u64> = 12 * KIB..64 * MIB;

/// A lab in which a-node-0 has acknowledged the returned data alone, and has then been killed.
fn killed_survivor() -> (Lab, Vec<u8>) {
    let lab = Lab::with_volume("1GiB");
    lab.build_disk_faults("bad_sectors", include_str!("bad_sectors.c"));
    lab.wait_in_sync();
    lab.control("kill b-node-0").succeeds();
    lab.wait_alone_at("g", "a");
    let data = noise(1, MIB);
    write(&lab, 0, &data);
    // The commit of the last write is recorded lazily, so this one makes that of the data durable.
    write(&lab, 512 * MIB, &data[..4096]);
    lab.control("kill a-node-0").succeeds();
    (lab, data)
}

fn write(lab: &Lab, offset: u64, data: &[u8]) {
    let mut host = lab.await_connection("a", "v");
    eventually("site a takes a write", || host.write(offset, data).is_ok());
}

fn start_survivor(lab: &Lab) {
    lab.control("start a-node-0").env("LD_PRELOAD", lab.path("bad_sectors.so")).succeeds();
}

fn set_unreadable(lab: &Lab, file: &str, bytes: Range<u64>) {
    let list = format!("{} {}", bytes.start, bytes.end);
    for path in lab.files("a-node-0", file) {
        fs::write(path.with_file_name(format!("{file}.bad")), &list).unwrap();
    }
}

fn survivor_log(lab: &Lab) -> String {
    fs::read_to_string(lab.path("lab/logs/a-node-0.log")).unwrap()
}

/// The fault lasts for ten seconds after the checkpoint has reported it.
#[test]
fn an_index_page_that_a_checkpoint_could_not_read_is_served_and_copied_later() {
    let (lab, data) = killed_survivor();
    // Recovery ends with a checkpoint, after which the journal can restore nothing.
    start_survivor(&lab);
    eventually("site a serves", || {
        lab.try_connect("a", "v").and_then(|mut it| it.read(0, 4096)).is_ok()
    });
    set_unreadable(&lab, "index.0", 0..MIB);
    set_unreadable(&lab, "index-copy.0", 0..MIB);
    write(&lab, 0, &data[..4096]);
    // No host reads, so only a checkpoint can have found the blocks.
    eventually("blocks are reported as lost", || {
        lab.group("g")["warnings"].to_string().contains("with no good copy")
    });
    std::thread::sleep(Duration::from_secs(10));

    set_unreadable(&lab, "index.0", 0..0);
    set_unreadable(&lab, "index-copy.0", 0..0);
    write(&lab, 600 * MIB, &data[..4096]);
    lab.expect_contents("a", "v", &data);
    lab.control("start b-node-0").succeeds();
    lab.wait_in_sync();
    lab.control("kill a-node-0").succeeds();
    lab.wait_alone_at("g", "b");
    lab.expect_contents("b", "v", &data);
}

#[test]
fn a_survivor_that_cannot_read_its_journal_ends_and_has_lost_nothing_at_its_next_start() {
    let (lab, data) = killed_survivor();
    set_unreadable(&lab, "journal", RING);
    start_survivor(&lab);
    eventually("the node has ended", || survivor_log(&lab).contains("ended with exit status: 1"));
    assert!(survivor_log(&lab).contains("create the file give-up-journal"));

    set_unreadable(&lab, "journal", 0..0);
    start_survivor(&lab);
    lab.expect_contents("a", "v", &data);
}
