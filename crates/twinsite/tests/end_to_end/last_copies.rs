//! A resync keeps the last good copy of a block, whatever has become of the snapshots during the split.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use crate::harness::{CRAWL, Expect, KIB, Lab, MIB, SITES, copied, eventually, noise};
use crate::snapshots::{rewrite, take};

const BLOCK: u64 = 4 * KIB;

fn lab() -> (Lab, Vec<u8>) {
    let lab = Lab::with_volume("1MiB");
    let block = lab.fill("a", "v", 0, BLOCK);
    (lab, block)
}

fn await_stored(lab: &Lab, block: &[u8]) -> (PathBuf, u64) {
    let mut place = None;
    eventually("a checkpoint has stored the block", || {
        place = lab.find_block("a-node-0", block);
        place.is_some()
    });
    place.unwrap()
}

pub(crate) fn spoil_at_site_a(lab: &Lab, block: &[u8]) {
    let (path, offset) = await_stored(lab, block);
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&noise(9, BLOCK), offset).and_then(|()| file.sync_all()).unwrap();
}

fn expect_after_the_resync(lab: &Lab, block: &[u8]) {
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    SITES.into_iter().for_each(|site| lab.expect_contents(site, "v", block));
    lab.admin("group verify g").succeeds();
}

#[test]
fn a_block_that_a_rollback_brought_back_is_found_in_the_joiners_snapshot() {
    let (lab, block) = lab();
    take(&lab, "s");
    rewrite(&lab, &block, 1, 0, BLOCK);
    lab.split(&[("g", "a")]);
    lab.admin("group rollback g --to s").succeeds();
    lab.admin("snapshot delete s --group g").succeeds();
    spoil_at_site_a(&lab, &block);
    expect_after_the_resync(&lab, &block);
}

#[test]
fn sectors_that_nobody_wrote_before_or_after_a_snapshot_stay() {
    let (lab, block) = lab();
    lab.split(&[("g", "a")]);
    let block = rewrite(&lab, &block, 1, 0, 512);
    take(&lab, "s");
    let block = rewrite(&lab, &block, 2, 0, 512);
    spoil_at_site_a(&lab, &block);
    expect_after_the_resync(&lab, &rewrite(&lab, &block, 3, 0, 512));
}

#[test]
fn they_also_stay_if_the_snapshot_is_deleted_after_a_write_elsewhere() {
    let (lab, block) = lab();
    lab.split(&[("g", "a")]);
    let block = rewrite(&lab, &block, 1, 0, 512);
    take(&lab, "s");
    lab.fill("a", "v", 8 * BLOCK, BLOCK);
    lab.admin("snapshot delete s --group g").succeeds();
    spoil_at_site_a(&lab, &block);
    expect_after_the_resync(&lab, &rewrite(&lab, &block, 3, 0, 512));
}

/// Writes the first sector of a volume whose block is `old`, and has that block rot at site a.
fn write_a_sector_and_spoil_it(lab: &Lab, volume: &str, old: &[u8], seed: u64) {
    let sector = noise(seed, 512);
    let mut host = lab.await_connection("a", volume);
    eventually("the write is taken", || host.write(0, &sector).is_ok());
    let block = [&sector, &old[512..]].concat();
    // A node has a good copy in memory until its checkpoint ends, as it has once the next begins.
    let later = noise(!seed, BLOCK);
    await_stored(lab, &block);
    host.write(16 * BLOCK, &later).unwrap();
    await_stored(lab, &later);
    spoil_at_site_a(lab, &block);
}

fn expect_all_but_the_first_sector(lab: &Lab, images: &[(&str, &[u8])]) {
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    for (image, old) in images {
        for site in SITES {
            let mut host = lab.await_connection(site, image);
            eventually(&format!("the sectors of {image} can be read at site {site}"), || {
                let read = host.read(512, BLOCK - 512);
                read.inspect(|it| assert!(*it == old[512..], "{image} is wrong")).is_ok()
            });
            let is_old = host.read(0, 512).ok().map(|it| it == old[..512]);
            assert_eq!(is_old, None, "the spoilt sector of {image} is served at site {site}");
        }
    }
}

#[test]
fn a_clone_that_is_made_in_a_cut_keeps_the_unwritten_sectors_of_a_rotten_block() {
    let (lab, block) = lab();
    take(&lab, "s");
    lab.split(&[("g", "a")]);
    lab.admin("volume clone v@s c").succeeds();
    write_a_sector_and_spoil_it(&lab, "c", &block, 1);
    expect_all_but_the_first_sector(&lab, &[("c", &block)]);
}

/// No host reads the clone before site b is lost, since a read would repair it.
#[test]
fn the_source_gets_back_the_sectors_that_it_has_sent_from_a_clones_snapshot() {
    let (lab, block) = lab();
    take(&lab, "s");
    lab.split(&[("g", "a")]);
    lab.admin("volume clone v@s c").succeeds();
    write_a_sector_and_spoil_it(&lab, "c", &block, 1);
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    eventually("the source has been repaired", || {
        let group = lab.group("g");
        let mut copies = group["copies"].as_array().unwrap().iter();
        copies.any(|it| it["site"] == "a" && it["repaired_bytes"].as_u64() >= Some(BLOCK - 512))
    });
    lab.admin("wait witness").succeeds();
    lab.control("kill b-node-0").succeeds();
    lab.wait_alone_at("g", "a");
    let mut host = lab.await_connection("a", "c");
    eventually("the source reads the sectors", || {
        host.read(512, BLOCK - 512).inspect(|it| assert!(*it == block[512..])).is_ok()
    });
}

#[test]
fn a_rollback_in_a_cut_costs_no_image_the_unwritten_sectors_of_a_rotten_block() {
    let (lab, first) = lab();
    take(&lab, "s");
    let second = rewrite(&lab, &first, 1, 0, BLOCK);
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    let other = lab.fill("a", "w", 0, BLOCK);
    lab.split(&[("g", "a")]);
    write_a_sector_and_spoil_it(&lab, "w", &other, 2);
    write_a_sector_and_spoil_it(&lab, "v", &second, 3);
    take(&lab, "t");
    lab.admin("group rollback g --to s").succeeds();
    write_a_sector_and_spoil_it(&lab, "v", &first, 4);
    expect_all_but_the_first_sector(&lab, &[("v", &first), ("v@t", &second), ("w", &other)]);
}

#[test]
fn a_rollback_during_a_resync_costs_no_volume_the_unwritten_sectors_of_a_rotten_block() {
    let lab = Lab::up("--lanes 1");
    lab.add_volume("v", "g", "a", "32MiB");
    take(&lab, "s");
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    let old = lab.fill("a", "w", 0, BLOCK);
    lab.split(&[("g", "a")]);
    lab.admin(CRAWL).succeeds();
    lab.fill("a", "v", 0, 32 * MIB);
    lab.control("heal").succeeds();
    lab.wait_for_resync("g", |resync| copied(resync) > 0);
    lab.admin("resync pause").succeeds();
    write_a_sector_and_spoil_it(&lab, "w", &old, 1);
    for step in ["group rollback g --to s", "resync cap none", "resync resume"] {
        lab.admin(step).succeeds();
    }
    expect_all_but_the_first_sector(&lab, &[("w", &old)]);
}

#[test]
fn a_clone_whose_snapshot_is_erased_in_the_cut_keeps_the_unwritten_sectors_of_a_rotten_block() {
    let (lab, block) = lab();
    take(&lab, "s");
    rewrite(&lab, &block, 2, 0, BLOCK);
    lab.split(&[("g", "a")]);
    lab.admin("volume clone v@s c").succeeds();
    write_a_sector_and_spoil_it(&lab, "c", &block, 1);
    lab.admin("volume delete v --force --purge").succeeds();
    lab.admin("volume purge v --accept-data-loss").succeeds();
    expect_all_but_the_first_sector(&lab, &[("c", &block)]);
}

#[test]
fn a_write_that_was_in_flight_at_a_split_outlasts_the_rot_of_its_block() {
    let (lab, _) = lab();
    let (mut host, old) = (lab.connect("a", "v"), noise(2, BLOCK));
    host.write(0, &noise(3, BLOCK)).unwrap();
    lab.admin("wait witness").succeeds();
    // Site b logs the write, and site a does not hear that it has.
    lab.control("cut b a --one-way").succeeds();
    host.write(0, &old).unwrap();
    lab.control("cut a b").succeeds();
    lab.wait_alone_at("g", "a");
    drop(host);
    write_a_sector_and_spoil_it(&lab, "v", &old, 1);
    expect_all_but_the_first_sector(&lab, &[("v", &old)]);
}

#[test]
fn a_replaced_copy_saves_a_lost_block_that_only_a_snapshot_has() {
    let lab = Lab::up("--lanes 1 --repair-after 2s");
    lab.add_volume("v", "g", "a", "1MiB");
    let block = lab.fill("a", "v", 0, BLOCK);
    take(&lab, "s");
    rewrite(&lab, &block, 1, 0, BLOCK);
    lab.control("add-node --site b").succeeds();
    lab.admin("resync pause").succeeds();
    lab.control("kill b-node-0").succeeds();
    spoil_at_site_a(&lab, &block);
    lab.admin("resync resume").succeeds();
    lab.wait_in_sync();
    lab.control("start b-node-0").succeeds();
    eventually("the snapshot's block is saved", || {
        lab.report("group diverged g").to_string().contains("-v-at-s")
    });
    let report = lab.report("group diverged g --export out");
    let mut paths =
        report["volumes"].as_array().unwrap().iter().map(|it| it["path"].as_str().unwrap());
    let path = std::path::Path::new(paths.find(|it| it.contains("-v-at-s")).unwrap());
    assert!(std::fs::read(path.with_extension("raw")).unwrap().starts_with(&block));
}
