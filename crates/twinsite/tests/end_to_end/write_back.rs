//! Sectors that rot has cost a survivor are saved by the other site, and can be written back.

use serde_json::json;

use crate::harness::{CRAWL, Expect, Host, KIB, Lab, MIB, SITES, Way, copied, eventually, noise};
use crate::last_copies::spoil_at_site_a;

const BLOCK: u64 = 4 * KIB;
const WRITE_BACK: &str = "group diverged g --write-back";

/// Writes the first sector of `old`, has that block rot at site a, and writes the sector again. Returns
/// what the block should hold.
fn lose_seven_sectors(lab: &Lab, volume: &str, old: &[u8]) -> Vec<u8> {
    let sector = lab.fill("a", volume, 0, 512);
    spoil_at_site_a(lab, &[&sector, &old[512..]].concat());
    // Until the checkpoint has ended, the node has the block in memory too.
    let mut host = lab.connect("a", volume);
    eventually("the block is lost", || host.read(0, BLOCK).is_err());
    [&lab.fill("a", volume, 0, 512), &old[512..]].concat()
}

/// A guest holds the volume throughout, and writes one of the lost sectors after the preview.
fn expect_written_back(lab: &Lab, volume: &str, mut block: Vec<u8>) {
    lab.wait_in_sync();
    eventually("all has been saved", || lab.report("group diverged g")["complete"] == true);
    let mut guest = Host::start(lab, Way::Process, "a", volume).connect();
    guest.write(BLOCK, &block).unwrap();
    let preview = lab.report(&format!("{WRITE_BACK} --dry-run"));
    assert_eq!(preview["volumes"][0]["extents"], json!([[512, BLOCK - 512]]), "{preview}");
    assert!(guest.read(512, BLOCK - 512).is_err());

    let mut terminal = lab.at_terminal(WRITE_BACK);
    terminal.expect("Type g to go on");
    block[1024..1536].copy_from_slice(&noise(1, 512));
    guest.write(1024, &block[1024..1536]).unwrap();
    terminal.type_in("g\n");
    terminal.expect("can be read again");
    assert!(terminal.succeeded());

    guest.write(BLOCK, &block).expect("the guest is not fenced");
    assert!(lab.admin(WRITE_BACK).succeeds().contains("Nothing to write back"));
    // No read has repaired site b.
    lab.control("kill a-node-0").succeeds();
    SITES.into_iter().for_each(|site| lab.expect_contents(site, volume, &block));
}

#[test]
fn sectors_that_a_rollback_during_a_resync_has_cost_are_written_back() {
    let lab = Lab::up("--lanes 1");
    lab.add_volume("v", "g", "a", "32MiB");
    lab.admin("snapshot create s --group g").succeeds();
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    let old = lab.fill("a", "w", 0, BLOCK);
    lab.split(&[("g", "a")]);
    lab.admin(CRAWL).succeeds();
    lab.fill("a", "v", 0, 32 * MIB);
    lab.control("heal").succeeds();
    lab.wait_for_resync("g", |resync| copied(resync) > 0);
    lab.admin("resync pause").succeeds();
    let block = lose_seven_sectors(&lab, "w", &old);
    for step in ["group rollback g --to s", "resync cap none", "resync resume"] {
        lab.admin(step).succeeds();
    }
    expect_written_back(&lab, "w", block);
}

#[test]
fn a_write_that_was_in_flight_at_a_split_and_has_rotted_is_written_back() {
    let lab = Lab::with_volume("1MiB");
    let (mut host, old) = (lab.connect("a", "v"), noise(2, BLOCK));
    host.write(0, &noise(3, BLOCK)).unwrap();
    lab.admin("wait witness").succeeds();
    // Site b logs the write, and site a does not hear that it has.
    lab.control("cut b a --one-way").succeeds();
    host.write(0, &old).unwrap();
    lab.control("cut a b").succeeds();
    lab.wait_alone_at("g", "a");
    let block = lose_seven_sectors(&lab, "v", &old);
    lab.control("heal").succeeds();
    expect_written_back(&lab, "v", block);
}
