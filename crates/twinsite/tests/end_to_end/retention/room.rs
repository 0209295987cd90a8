//! Nothing gives way unless that makes room which is lacking, and no snapshot unless its schedule allows it.
//!
//! b-node-0 has a disk of 256 MiB, of which about 90 are free for data.

use super::{await_housekeeping, column, ready_in, take_expendable};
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

/// Takes snapshots that alone have so much, and may give way.
fn keep(lab: &Lab, volume: &str, group: &str, bytes: u64) {
    let mut host = lab.connect("a", volume);
    host.write(0, &noise(1, bytes)).unwrap();
    take_expendable(lab, "s", group);
    host.write(0, &noise(2, bytes)).unwrap();
}

#[test]
fn only_the_snapshots_of_a_schedule_that_allows_it_give_way_to_another_program() {
    let lab = small_lab();
    let data = lab.fill("a", "v", 0, 8 * MIB);
    lab.admin("snapshot create by-hand --group g").succeeds();
    lab.fill("a", "v", 0, 8 * MIB);
    for (schedule, change) in
        [("plain", "set plain --every 365d --keep 9"), ("gone", "remove gone")]
    {
        take_expendable(&lab, schedule, "g");
        lab.admin(&format!("snapshot schedule {change} --group g")).succeeds();
    }
    lab.admin("group rollback g --to by-hand").succeeds();
    let all = snapshots(&lab, "g");
    keep(&lab, "w", "h", MIB);
    use_up_space(&lab, 16 * MIB);
    eventually("the other group's have given way", || snapshots(&lab, "h").is_empty());
    await_housekeeping(&lab);
    assert_eq!((free_bytes(&lab), snapshots(&lab, "g")), (0, all));
    lab.expect_status_says(&["b-node-0 is short of space"]);
    lab.expect_contents("b", "v@by-hand", &data);
}

#[test]
fn planned_work_does_not_count_on_a_disk_that_another_program_has_filled() {
    let lab = small_lab();
    let stop = |node| lab.admin(&format!("maintenance begin {node} --dry-run"));
    eventually("it may stop", || stop("a-node-0").output().unwrap().status.success());
    use_up_space(&lab, 0);
    eventually("nothing is free", || free_bytes(&lab) == 0);
    eventually("the full one may stop", || stop("b-node-0").output().unwrap().status.success());
    stop("a-node-0").fails_saying("would be refused");
    lab.admin("group switchover g --site b").fails_saying("nothing was changed");
}

#[test]
fn the_oldest_snapshots_give_way_until_there_is_room() {
    let lab = small_lab();
    keep(&lab, "w", "h", 16 * MIB);
    keep(&lab, "v", "g", 20 * MIB);
    let newer = snapshots(&lab, "g");
    use_up_space(&lab, 72 * MIB);
    eventually("the older have given way", || snapshots(&lab, "h").is_empty());
    eventually("there is room", || free_bytes(&lab) > 0);
    await_housekeeping(&lab);
    assert_eq!(snapshots(&lab, "g"), newer);
    assert!(lab.admin("events").succeeds().contains("deleted, because b-node-0 had no space"));
    lab.expect_contents("b", &format!("v@{}", newer[0]), &noise(1, 20 * MIB));
}

#[test]
fn snapshots_whose_blocks_a_locked_one_has_too_do_not_give_way() {
    let lab = small_lab();
    lab.fill("a", "v", 0, 16 * MIB);
    take_expendable(&lab, "earlier", "g");
    lab.admin("snapshot create locked --group g --lock-until 1d").succeeds();
    take_expendable(&lab, "later", "g");
    lab.fill("a", "v", 0, 16 * MIB);
    let all = snapshots(&lab, "g");
    keep(&lab, "w", "h", 8 * MIB);
    use_up_space(&lab, 48 * MIB);
    eventually("the other group's has given way", || snapshots(&lab, "h").is_empty());
    await_housekeeping(&lab);
    assert_eq!(snapshots(&lab, "g"), all);
}

#[test]
fn snapshots_whose_holes_have_been_written_do_not_give_way() {
    let lab = small_lab();
    let mut host = lab.connect("a", "v");
    // Each round writes between the blocks of the earlier ones. Only the index tells that from overwrites.
    for round in 0..3 {
        for at in (0..40).map(|it| (3 * it + round) * 256 * KIB) {
            host.write(at, &noise(at, 256 * KIB)).unwrap();
        }
        take_expendable(&lab, &format!("s{round}"), "g");
    }
    let all = snapshots(&lab, "g");
    keep(&lab, "w", "h", 4 * MIB);
    use_up_space(&lab, 38 * MIB);
    eventually("the other group's has given way", || snapshots(&lab, "h").is_empty());
    await_housekeeping(&lab);
    assert_eq!(snapshots(&lab, "g"), all);
}

#[test]
fn the_snapshot_that_is_kept_for_an_absent_site_does_not_give_way() {
    let lab = small_lab();
    keep(&lab, "v", "g", 2 * MIB);
    lab.control("kill a-node-0").succeeds();
    lab.wait_alone_at("g", "b");
    let mirrored = snapshots(&lab, "g").split_off(snapshots(&lab, "g").len() - 1);
    let set = "snapshot schedule set s --group g --keep 60 --gives-way --every";
    lab.admin(&format!("{set} 1s")).succeeds();
    eventually("there is a later one", || snapshots(&lab, "g").last() != mirrored.last());
    lab.admin(&format!("{set} 365d")).succeeds();
    eventually("none is under way", || ready_in(&lab, "g") == snapshots(&lab, "g"));
    lab.fill("b", "v", 0, 2 * MIB);
    use_up_space(&lab, 6 * MIB);
    eventually("the later ones have given way", || snapshots(&lab, "g").last() <= mirrored.last());
    await_housekeeping(&lab);
    assert_eq!(snapshots(&lab, "g").last(), mirrored.last());
}

#[test]
fn a_group_that_cannot_carry_out_a_deletion_does_not_give_way() {
    let lab = small_lab();
    keep(&lab, "v", "g", 16 * MIB);
    keep(&lab, "w", "h", 8 * MIB);
    let all = snapshots(&lab, "g");
    for process in lab.manifest()["processes"].as_array().unwrap() {
        if let Some(manager) = process["name"].as_str().filter(|it| it.contains("manager")) {
            lab.control(&format!("cut a-node-0 {manager}")).succeeds();
        }
    }
    eventually("it is unheard", || lab.report("capacity")["nodes"][0]["reporting"] == false);
    use_up_space(&lab, 48 * MIB);
    eventually("the other group's has given way", || snapshots(&lab, "h").is_empty());
    assert_eq!(snapshots(&lab, "g"), all);
}

#[test]
fn beside_a_copy_that_may_be_staging_snapshots_give_way_only_once_writes_are_refused() {
    let lab = small_lab();
    lab.fill("a", "w", 0, 8 * MIB);
    lab.split(&[("g", "a"), ("h", "b")]);
    take_expendable(&lab, "s", "h");
    lab.fill("b", "w", 0, 8 * MIB);
    let all = snapshots(&lab, "h");
    use_up_space(&lab, 16 * MIB);
    eventually("nothing is free", || free_bytes(&lab) == 0);
    await_housekeeping(&lab);
    assert_eq!(snapshots(&lab, "h"), all);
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

#[test]
fn a_move_of_a_mirrored_group_purges_no_deleted_volume() {
    let lab = Lab::up("--nodes-per-site 2 --lanes 1");
    lab.add_volume("v", "g", "a", "1GiB");
    lab.add_volume("w", "h", "a", "1GiB");
    let [source, target] = ["g", "h"].map(|group| {
        let copies = lab.group(group)["copies"].as_array().unwrap().clone();
        copies.iter().find(|it| it["site"] == "b").unwrap()["node"].as_str().unwrap().to_owned()
    });
    assert_ne!(source, target);
    let free_bytes = || {
        let nodes = lab.report("capacity")["nodes"].as_array().unwrap().clone();
        nodes.iter().find(|it| it["name"] == target).unwrap()["free_bytes"].as_u64().unwrap()
    };
    lab.control(&format!("disk-fault {target} small")).succeeds();
    eventually("the disk is small", || free_bytes() < 256 * MIB);
    let room = free_bytes() / MIB;
    let data = lab.fill("a", "w", 0, 40 * MIB);
    lab.admin("volume delete w --force").succeeds();
    lab.fill("a", "v", 0, MIB);
    lab.admin("resync pause").succeeds();
    lab.admin(&format!("node drain {source}")).succeeds();
    eventually("the move has begun", || lab.group("g")["resync"]["state"] == "paused");
    // The purge would make just the room that the move lacks.
    let mut host = lab.connect("a", "v");
    (0..room - 20).for_each(|at| host.write(at * MIB, &noise(at, MIB)).unwrap());
    eventually("the deleted volume is stored", || free_bytes() < (room - 30) * MIB);
    lab.admin("resync resume").succeeds();
    eventually("it lacks room", || lab.group("g")["resync"]["short_of_space"][0].is_object());
    await_housekeeping(&lab);
    lab.admin("volume undelete w").succeeds();
    lab.expect_contents("b", "w", &data);
}
