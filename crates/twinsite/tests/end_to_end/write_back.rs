//! Sectors that rot has cost a survivor are saved by the other site, and can be written back.

use serde_json::json;

use crate::harness::{Expect, Host, KIB, Lab, SITES, Way, eventually, noise};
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

/// The survivor cannot know that the host has written the same bytes again.
#[test]
fn sectors_that_were_written_in_a_cut_and_have_rotted_are_written_back() {
    let lab = Lab::with_volume("1MiB");
    let old = lab.fill("a", "v", 0, BLOCK);
    lab.split(&[("g", "a")]);
    lab.connect("a", "v").write(0, &old).unwrap();
    let block = lose_seven_sectors(&lab, "v", &old);
    lab.control("heal").succeeds();
    expect_written_back(&lab, "v", block);
}
