//! Nothing gives way unless that makes room which is lacking.
//!
//! b-node-0 has a disk of 256 MiB, of which about 90 are free for data.

use super::{await_housekeeping, column};
use crate::harness::nbd::TRIM;
use crate::harness::{Expect, KIB, Lab, MIB, eventually, noise};

fn small_lab() -> Lab {
    let lab = Lab::with_volume("1GiB");
    lab.add_volume("w", "h", "b", "1GiB");
    await_housekeeping(&lab);
    lab.control("disk-fault b-node-0 small").succeeds();
    eventually("the disk is small", || free_bytes(&lab) < 256 * MIB);
    lab
}

fn free_bytes(lab: &Lab) -> u64 {
    lab.report("capacity")["sites"][1]["free_bytes"].as_u64().unwrap()
}

/// Once so much data has been counted there, another file takes the free space, but not the hosts' 2%.
fn use_up_space(lab: &Lab, data_bytes: u64) {
    eventually("the data has been counted", || {
        lab.report("capacity")["sites"][1]["used_bytes"].as_u64() >= Some(data_bytes)
    });
    let path = lab.lanes("b-node-0")[0].join("other");
    std::fs::write(path, noise(0, free_bytes(lab) + 2 * MIB)).unwrap();
}

fn snapshots(lab: &Lab, group: &str) -> Vec<String> {
    column(lab, &format!("snapshot list --group {group}"), "name")
}

/// Takes a snapshot that alone has so much.
fn keep(lab: &Lab, volume: &str, group: &str, bytes: u64) {
    let mut host = lab.connect("a", volume);
    host.write(0, &noise(1, bytes)).unwrap();
    lab.admin(&format!("snapshot create s --group {group}")).succeeds();
    host.write(0, &noise(2, bytes)).unwrap();
}

#[test]
fn snapshots_whose_blocks_a_locked_one_has_too_do_not_give_way() {
    let lab = small_lab();
    lab.fill("a", "v", 0, 16 * MIB);
    lab.admin("snapshot create locked --group g --lock-until 1d").succeeds();
    lab.admin("snapshot create later --group g").succeeds();
    lab.fill("a", "v", 0, 16 * MIB);
    keep(&lab, "w", "h", 8 * MIB);
    use_up_space(&lab, 48 * MIB);
    eventually("the other group's has given way", || snapshots(&lab, "h").is_empty());
    assert_eq!(snapshots(&lab, "g"), ["locked", "later"]);
}

#[test]
fn snapshots_whose_holes_have_been_written_do_not_give_way() {
    let lab = small_lab();
    let mut host = lab.connect("a", "v");
    // Each round writes between the blocks of the earlier ones. Only the index tells that from overwrites.
    for round in 0..5 {
        for at in (0..24).map(|it| (5 * it + round) * 256 * KIB) {
            host.write(at, &noise(at, 256 * KIB)).unwrap();
        }
        lab.admin(&format!("snapshot create s{round} --group g")).succeeds();
    }
    keep(&lab, "w", "h", 4 * MIB);
    use_up_space(&lab, 38 * MIB);
    eventually("the other group's has given way", || snapshots(&lab, "h").is_empty());
    assert_eq!(snapshots(&lab, "g").len(), 5);
}

#[test]
fn a_group_that_cannot_carry_out_a_deletion_does_not_give_way() {
    let lab = small_lab();
    keep(&lab, "v", "g", 16 * MIB);
    keep(&lab, "w", "h", 8 * MIB);
    for process in lab.manifest()["processes"].as_array().unwrap() {
        if let Some(manager) = process["name"].as_str().filter(|it| it.contains("manager")) {
            lab.control(&format!("cut a-node-0 {manager}")).succeeds();
        }
    }
    eventually("it is unheard", || lab.report("capacity")["nodes"][0]["reporting"] == false);
    use_up_space(&lab, 48 * MIB);
    eventually("the other group's has given way", || snapshots(&lab, "h").is_empty());
    assert_eq!(snapshots(&lab, "g"), ["s"]);
}

#[test]
fn beside_a_copy_that_may_be_staging_snapshots_give_way_only_once_writes_are_refused() {
    let lab = small_lab();
    keep(&lab, "w", "h", 8 * MIB);
    lab.split(&[("g", "a"), ("h", "b")]);
    use_up_space(&lab, 16 * MIB);
    eventually("nothing is free", || free_bytes(&lab) == 0);
    await_housekeeping(&lab);
    assert_eq!(snapshots(&lab, "h"), ["s"]);
    std::fs::write(lab.lanes("b-node-0")[0].join("more"), noise(0, 6 * MIB)).unwrap();
    eventually("it has given way", || snapshots(&lab, "h").is_empty());
}

#[test]
fn a_trim_during_a_cut_purges_no_deleted_volume() {
    let lab = small_lab();
    lab.fill("a", "v", 0, 56 * MIB);
    let data = lab.fill("a", "w", 0, MIB);
    eventually("the data is stored", || lab.stored_bytes("b-node-0") >= 57 * MIB);
    lab.admin("volume delete w --force").succeeds();
    lab.split(&[("g", "a"), ("h", "b")]);
    let mut host = lab.connect("a", "v");
    (8..16).for_each(|at| host.call(TRIM, at * 32 * MIB, 32 * MIB, &[]).unwrap());
    await_housekeeping(&lab);
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    lab.admin("volume undelete w").succeeds();
    lab.expect_contents("b", "w", &data);
}

#[test]
fn no_more_deleted_volumes_are_purged_than_make_enough_room() {
    let lab = small_lab();
    // Of two groups, one could be unheard for a moment, and the other's volume would rightly go first.
    lab.admin("volume create later --group g --size 1GiB").succeeds();
    for volume in ["v", "later"] {
        lab.fill("a", volume, 0, 24 * MIB);
        lab.admin(&format!("volume delete {volume} --force")).succeeds();
    }
    use_up_space(&lab, 48 * MIB);
    eventually("one has been purged", || lab.stored_bytes("b-node-0") < 30 * MIB);
    await_housekeeping(&lab);
    assert_eq!(column(&lab, "volume list --deleted", "name"), ["later"]);
}
