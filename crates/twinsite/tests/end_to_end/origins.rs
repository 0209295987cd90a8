//! What a rollback or a clone was made from stays until both sites have that rollback or clone.

use serde_json::Value;

use crate::harness::{Expect, Lab, MIB, copied, eventually};
use crate::snapshots::{rewrite, take};

/// Both sites have the data, in `v` and in its snapshot `s`. Site a then goes on alone.
fn split() -> (Lab, Vec<u8>) {
    split_with("--lanes 1")
}

fn split_with(flags: &str) -> (Lab, Vec<u8>) {
    let lab = Lab::up(flags);
    lab.add_volume("v", "g", "a", "1MiB");
    lab.admin("volume create other --group g --size 32MiB").succeeds();
    let data = lab.fill("a", "v", 0, MIB);
    take(&lab, "s");
    rewrite(&lab, &data, 1, 0, MIB);
    lab.split(&[("g", "a")]);
    (lab, data)
}

fn begin_a_long_resync(lab: &Lab) {
    lab.fill("a", "other", 0, 32 * MIB);
    lab.admin("resync cap 1Mbit").succeeds();
    // A node has the cap once it has acted on a later order.
    lab.admin("volume grow other --size 33MiB").succeeds();
    lab.control("heal").succeeds();
    lab.wait_for_resync("g", |it| copied(it) > 0);
}

/// Returns the preview.
fn lose_the_survivor(lab: &Lab) -> String {
    lab.control("kill a-node-0").succeeds();
    let mut preview = Vec::new();
    eventually("site b is promoted", || {
        let end = lab.admin("group promote g --site b --accept-data-loss").output().unwrap();
        preview = end.stdout;
        end.status.success()
    });
    String::from_utf8(preview).unwrap()
}

fn rebuild_site_a(lab: &Lab) {
    lab.admin("resync cap none").succeeds();
    for command in ["heal", "wipe a-node-0", "start a-node-0"] {
        lab.control(command).succeeds();
    }
    lab.wait_in_sync();
}

fn keeps_a_deleted_volume(lab: &Lab) -> bool {
    !lab.admin("volume list --deleted").succeeds().contains("No deleted volume")
}

fn warnings(lab: &Lab) -> String {
    lab.group("g")["warnings"].to_string()
}

#[test]
fn a_clone_is_made_again_although_its_origin_was_purged_before_the_resync() {
    let (lab, data) = split();
    lab.admin("volume clone v@s heir").succeeds();
    assert!(lab.admin("volume delete v --force --purge").succeeds().contains("once both sites"));
    lab.admin("snapshot delete s --group g").succeeds();
    begin_a_long_resync(&lab);
    lose_the_survivor(&lab);
    lab.expect_contents("b", "heir", &data);
    rebuild_site_a(&lab);
    eventually("the purge is carried out", || !keeps_a_deleted_volume(&lab));
    assert_eq!(lab.report("snapshot list")["snapshots"], Value::Array(Vec::new()));
    lab.expect_mirrored("g", "heir", &data);
}

#[test]
fn a_clone_that_is_given_up_is_named_and_its_purged_origin_can_be_undeleted() {
    let (lab, _) = split();
    let data = lab.connect("a", "v").read(0, MIB).unwrap();
    take(&lab, "late");
    lab.admin("volume clone v@late heir").succeeds();
    lab.admin("volume delete v --force --purge").succeeds();
    begin_a_long_resync(&lab);
    assert!(lose_the_survivor(&lab).contains("these clones are given up: heir"));
    rebuild_site_a(&lab);
    lab.expect_status_says(&["given up clone heir", "volume undelete v"]);
    assert!(lab.admin("volume list").succeeds().contains("given up"));
    lab.admin("volume delete heir --purge").succeeds();
    lab.admin("volume undelete v").succeeds();
    lab.expect_contents("a", "v", &data);
}

#[test]
fn no_command_takes_a_clone_that_is_given_up_for_a_sound_one() {
    let (lab, _) = split();
    take(&lab, "late");
    for command in ["clone v@late heir", "clone v@late gone", "delete gone"] {
        lab.admin(&format!("volume {command}")).succeeds();
    }
    let preview = lose_the_survivor(&lab);
    rebuild_site_a(&lab);
    take(&lab, "after");
    for command in ["clone heir@after next", "grow heir --size 2MiB", "undelete gone"] {
        lab.admin(&format!("volume {command}")).fails_saying("a promotion has given up volume");
    }
    assert!(preview.contains("these clones are given up: heir, deleted-"), "{preview}");
    let outcome = lab.report("group rollback g --to after");
    assert_eq!(outcome["volumes"], serde_json::json!(["v", "other"]));
    assert_eq!(outcome["unchanged"], serde_json::json!([]));
    lab.admin("volume delete heir").succeeds();
    lab.admin("snapshot delete after --group g").succeeds();
}

#[test]
fn a_promotion_that_undoes_a_rollback_says_so_and_brings_its_snapshot_back() {
    let (lab, data) = split();
    lab.admin("group rollback g --to s --keep-as spoilt").succeeds();
    for snapshot in ["s", "spoilt"] {
        lab.admin(&format!("snapshot delete {snapshot} --group g")).succeeds();
    }
    begin_a_long_resync(&lab);
    assert!(lose_the_survivor(&lab).contains("the rollback to s is undone"));
    lab.expect_status_says(&["undone the rollback to snapshot s"]);
    rebuild_site_a(&lab);
    lab.admin("group rollback g --to s").succeeds();
    lab.expect_contents("a", "v", &data);
    eventually("the warning has gone", || !warnings(&lab).contains("rollback"));
}

#[test]
fn a_schedule_goes_on_pruning_but_leaves_the_snapshot_of_a_rollback() {
    let lab = Lab::with_volume("1MiB");
    let data = lab.fill("a", "v", 0, MIB);
    let scheduled = || {
        let all = lab.report("snapshot list")["snapshots"].as_array().unwrap().clone();
        let own = all.into_iter().filter(|it| it["schedule"] == "often" && it["state"] == "ready");
        Vec::from_iter(own.map(|it| it["name"].as_str().unwrap().to_owned()))
    };
    lab.admin("snapshot schedule set often --group g --every 2s --keep 50").succeeds();
    eventually("it has taken some", || scheduled().len() >= 5);
    let early = scheduled();
    rewrite(&lab, &data, 1, 0, MIB);
    lab.split(&[("g", "a")]);
    lab.admin(&format!("group rollback g --to {}", early[0])).succeeds();
    lab.admin("snapshot schedule set often --group g --every 2s --keep 1").succeeds();
    eventually("it prunes", || !scheduled().contains(&early[1]));
    lose_the_survivor(&lab);
    lab.expect_contents("b", &format!("v@{}", early[0]), &data);
}

#[test]
fn a_rollback_counts_as_a_write_at_risk() {
    let (lab, _) = split();
    lab.admin("group rollback g --to s").succeeds();
    eventually("it is counted", || lab.group("g")["at_risk"]["writes"] == 1);
}

#[test]
fn the_operator_can_have_an_origin_erased_at_once() {
    let (lab, data) = split();
    lab.admin("group rollback g --to s").succeeds();
    lab.admin("volume clone v@s heir").succeeds();
    lab.admin("volume delete v --force --purge").succeeds();
    lab.admin("snapshot delete s --group g").succeeds();
    lab.expect_status_says(&[
        "volume purge --accept-data-loss",
        "snapshot delete --accept-data-loss",
    ]);
    lab.admin("volume purge v --accept-data-loss").succeeds();
    take(&lab, "s");
    lab.admin("snapshot delete s --group g --accept-data-loss").succeeds();
    lab.admin("snapshot delete s --group g --accept-data-loss").fails_saying("nothing was changed");
    lab.expect_contents("a", "heir@s", &data);
    assert!(!keeps_a_deleted_volume(&lab));
    eventually("nothing waits", || !warnings(&lab).contains("--accept-data-loss"));
    lab.control("heal").succeeds();
    lab.expect_mirrored("g", "heir", &data);
}

pub(crate) fn restore_the_old_catalog(lab: &Lab) {
    for verb in ["kill", "wipe", "start"] {
        lab.control(&format!("{verb} manager-0")).succeeds();
    }
    for command in ["catalog restore old", "catalog adopt"] {
        eventually(command, || lab.admin(command).output().unwrap().status.success());
    }
}

#[test]
fn a_clone_that_the_catalog_has_missed_keeps_its_origin_and_never_reads_as_zeros() {
    let (lab, data) = split_with("--lanes 1 --catalog embedded");
    lab.admin("catalog backup old").succeeds();
    lab.admin("volume clone v@s heir").succeeds();
    restore_the_old_catalog(&lab);
    lab.admin("volume delete v --force --purge").succeeds();
    lab.admin("snapshot delete s --group g").succeeds();
    assert!(lose_the_survivor(&lab).contains("these clones are given up: heir"));
    lab.expect_status_says(&["given up volume heir"]);
    assert!(lab.try_connect("b", "heir").is_err());
    lab.admin("volume undelete v").succeeds();
    eventually("the snapshot is back", || lab.try_connect("b", "v@s").is_ok());
    lab.expect_contents("b", "v@s", &data);
}

#[test]
fn a_gateway_that_has_missed_a_deferred_deletion_does_not_serve_the_snapshot() {
    let (lab, data) = split_with("--lanes 1 --catalog embedded");
    lab.admin("group rollback g --to s").succeeds();
    lab.expect_contents("a", "v@s", &data);
    let mut reader = lab.connect("a", "v@s");
    lab.control("cut a-gateway-0 manager-0").succeeds();
    lab.admin("snapshot delete s --group g").succeeds();
    take(&lab, "s");
    assert!(lab.try_connect("a", "v@s").is_err() && reader.read(0, 512).is_err());
}

/// The manager cannot tell this clone from one that an earlier release made during the split.
#[test]
fn a_clone_without_a_record_keeps_its_origin_until_the_other_site_reports_it() {
    let lab = Lab::up("--lanes 1 --catalog embedded");
    lab.add_volume("v", "g", "a", "1MiB");
    take(&lab, "s");
    lab.admin("volume clone v@s heir").succeeds();
    take(&lab, "later");
    for command in ["kill manager-0", "kill b-node-0", "start manager-0"] {
        lab.control(command).succeeds();
    }
    lab.wait_alone_at("g", "a");
    assert!(lab.admin("volume delete v --force --purge").succeeds().contains("once both sites"));
    lab.control("start b-node-0").succeeds();
    eventually("the purge is carried out", || !keeps_a_deleted_volume(&lab));
}
