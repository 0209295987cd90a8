//! A node that runs out of space can be given room by deleting a volume.
//!
//! b-node-0 has a disk of 256 MiB. Its journal takes 64 MiB, it is full with 64 MiB left, and
//! staging leaves about 100 MiB.

use serde_json::json;

use crate::harness::nbd::{ENOSPC, Failure, TRIM};
use crate::harness::{Expect, Lab, MIB, eventually, noise, web};

/// The group `g` has the empty volume `v`, and 80 MiB in the volume `junk`.
fn lab_with_junk() -> Lab {
    let lab = Lab::with_volume("1GiB");
    lab.admin("volume create junk --group g --size 1GiB").succeeds();
    lab.control("disk-fault b-node-0 small").succeeds();
    lab.fill("a", "junk", 0, 80 * MIB);
    eventually("the junk has reached the store", || lab.stored_bytes("b-node-0") >= 80 * MIB);
    lab
}

#[test]
fn a_node_that_fills_up_leaves_with_room_to_restart_and_returns_after_a_deletion() {
    let lab = lab_with_junk();
    let (data, mut host) = (noise(1, 64 * MIB), lab.connect("a", "v"));
    for (index, part) in (0..).zip(data.chunks(MIB as usize)) {
        host.write(index * MIB, part).unwrap();
    }
    lab.wait_for_resync_state("g", "no-room");
    eventually("site a serves alone", || lab.group("g")["serving_sites"] == json!(["a"]));
    lab.expect_status_says(&["Free space on b-node-0: no copy there is in sync"]);
    assert!(!lab.admin("status").succeeds().contains("trim"));
    let ready = format!("http://{}/readyz", lab.process("b-node-0")["metrics"].as_str().unwrap());
    eventually("the full node is not ready", || web::get(&ready).0 == 503);
    let more = lab.fill("b", "v", 64 * MIB, MIB);

    lab.control("kill b-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    lab.wait_for_resync_state("g", "no-room");
    lab.admin("volume delete junk").succeeds();
    lab.expect_mirrored("g", "v", &[data, more].concat());
}

#[test]
fn a_full_node_that_cannot_leave_has_writes_refused_until_a_volume_is_deleted() {
    let lab = lab_with_junk();
    lab.control("kill witness-0").succeeds();
    lab.fill("a", "v", 0, 40 * MIB);
    let (mut junk, mut end) = (lab.connect("a", "junk"), 80 * MIB);
    eventually("writes are refused", || {
        end += MIB;
        // A write beyond the end of the volume would get the same error.
        assert!(end < 256 * MIB, "b-node-0 has taken more than its disk holds");
        junk.write(end, &noise(end, MIB)) == Err(Failure::Refused(ENOSPC))
    });
    lab.admin("volume delete junk --force").succeeds();
    let data = lab.fill("a", "v", 0, MIB);
    lab.expect_contents("b", "v", &data);
}

#[test]
fn a_copy_that_is_out_frees_a_deleted_volume_and_keeps_its_old_image_of_the_others() {
    let lab = lab_with_junk();
    let old = lab.fill("a", "v", 0, MIB);
    lab.split(&[("g", "a")]);
    lab.fill("a", "v", 0, 120 * MIB);
    lab.control("heal").succeeds();
    lab.wait_for_resync_state("g", "no-room");

    lab.admin("volume delete junk").succeeds();
    eventually("the space is free", || lab.stored_bytes("b-node-0") < 8 * MIB);
    lab.control("kill a-node-0").succeeds();
    eventually("site b is promoted", || {
        let promote = lab.admin("group promote g --site b --accept-data-loss").output();
        promote.unwrap().status.success()
    });
    lab.expect_contents("b", "v", &old);
}

#[test]
fn used_space_is_shown_and_status_warns_while_writes_still_succeed() {
    let lab = Lab::with_volume("1GiB");
    lab.control("disk-fault b-node-0 small").succeeds();
    let used = || lab.report("volume list")["volumes"][0]["used_bytes"].clone();
    let at_b = || lab.report("capacity")["sites"][1].clone();
    assert_eq!(used(), 0);
    lab.fill("a", "v", 0, 16 * MIB);
    eventually("the data is counted", || used() == 16 * MIB && at_b()["used_bytes"] == 16 * MIB);
    assert_eq!(at_b()["provisioned_bytes"], 1024 * MIB);
    assert_eq!(lab.report("status")["filling_nodes"], json!([]));

    lab.control("kill witness").succeeds();
    lab.control("start witness").succeeds();
    let _host = lab.connect("b", "v");
    eventually("a new manager shows the idle volume", || {
        let shown = String::from_utf8(lab.admin("volume show v").output().unwrap().stdout).unwrap();
        shown.contains("of which 16.0 MiB is used") && shown.contains("open at: b-gateway-0")
    });

    lab.fill("a", "v", 16 * MIB, 64 * MIB);
    lab.expect_status_says(&["Make room on b-node-0 before"]);
    lab.fill("b", "v", 0, MIB);
    assert_eq!(lab.group("g")["state"], "in-sync");
}

#[test]
fn a_nearly_full_node_refuses_a_trim_only_for_part_of_a_block_that_a_snapshot_holds() {
    let lab = Lab::with_volume("64MiB");
    let held = lab.fill("a", "v", 0, MIB);
    lab.admin("snapshot create s --group g").succeeds();
    let mut expected = [held, lab.fill("a", "v", MIB, MIB), vec![0; MIB as usize]].concat();
    lab.admin("snapshot lock s --group g --until 1y").succeeds();
    lab.control("disk-fault a-node-0 nearly-full").succeeds();
    lab.control("disk-fault b-node-0 nearly-full").succeeds();
    let mut host = lab.connect("a", "v");
    eventually("writes are refused", || {
        host.write(3 * MIB, &[1; 4096]) == Err(Failure::Refused(ENOSPC))
    });
    assert_eq!(host.call(TRIM, 512, 4096, &[]), Err(Failure::Refused(ENOSPC)));
    // The last one splits a block of the snapshot too, but frees others.
    for (offset, len) in [(8192, 4096), (MIB + 512, 4096), (2 * MIB + 512, 4096), (MIB - 512, MIB)]
    {
        host.call(TRIM, offset, len, &[]).unwrap();
        expected[offset as usize..][..len as usize].fill(0);
    }
    lab.expect_contents("b", "v", &expected);
}

#[test]
fn a_node_that_comes_back_empty_on_a_smaller_disk_is_named_until_it_is_restarted() {
    let lab = Lab::with_volume("64MiB");
    lab.fill("a", "v", 0, MIB);
    let says_so = |command| lab.admin(command).succeeds().contains("b-node-0 has come back empty");
    for command in ["kill b-node-0", "wipe b-node-0", "disk-fault b-node-0 small", "start b-node-0"]
    {
        lab.control(command).succeeds();
    }
    eventually("an event says so", || says_so("events"));
    lab.wait_in_sync();
    assert!(says_so("status"));
    lab.control("kill b-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    eventually("the warning has gone", || !says_so("status"));
}
