//! The shards know what their snapshots hold, whatever the catalog has forgotten or been told.

use serde_json::{Value, json};

use super::{column, lab_with_own_catalog, promote_b, ready_in, restore_catalog, save_edited};
use crate::harness::{Expect, Lab, MIB, eventually};

fn control(lab: &Lab, commands: &[&str]) {
    commands.iter().for_each(|command| drop(lab.control(command).succeeds()));
}

fn adopt(lab: &Lab) {
    eventually("all is adopted", || lab.admin("catalog adopt").output().unwrap().status.success());
    lab.wait_in_sync();
}

/// Locks volume `v`, and restores a backup whose record of its group is edited while the nodes are down.
fn check_edited_backup(edit: impl Fn(&mut Value), then: impl Fn(&Lab)) {
    let lab = lab_with_own_catalog();
    let data = lab.fill("a", "v", 0, MIB);
    lab.admin("snapshot create s --group g --lock-until 1y").succeeds();
    lab.admin("catalog backup saved").succeeds();
    save_edited(&lab, |records| {
        edit(records.iter_mut().find(|it| it.get("group").is_some()).unwrap());
    });
    control(
        &lab,
        &["kill manager-0", "kill a-node-0", "kill b-node-0", "wipe manager-0", "start manager-0"],
    );
    lab.admin("catalog restore edited").succeeds();
    control(&lab, &["start a-node-0", "start b-node-0"]);
    then(&lab);
    eventually("it is listed as deleted and locked", || {
        column(&lab, "volume list --deleted", "name").len() == 1
            && column(&lab, "snapshot list", "locked_until").iter().any(|it| it != "-")
    });
    lab.wait_in_sync();
    let handle = &column(&lab, "volume list --deleted", "handle")[0];
    lab.admin(&format!("volume purge {handle}")).fails_saying("locked");
    lab.admin(&format!("volume undelete {handle} --as back")).succeeds();
    lab.expect_contents("b", &format!("back@{}", column(&lab, "snapshot list", "name")[0]), &data);
}

fn as_purged(group: &Value) -> Value {
    json!([[group["volumes"][0]["spec"]["id"], "v"]])
}

#[test]
fn a_locked_volume_that_a_backup_calls_purged_is_listed_as_deleted() {
    let edit = |record: &mut Value| {
        let group = &mut record["group"];
        (group["deleted_volumes"], group["volumes"]) = (as_purged(group), json!([]));
    };
    check_edited_backup(edit, |_| ());
}

#[test]
fn a_locked_group_that_a_backup_calls_deleted_can_be_adopted() {
    let edit = |record: &mut Value| {
        let group = &record["group"];
        *record = json!({"tombstone": {"id": group["id"], "id_high": group["id_high"],
            "placements": group["placements"], "deleted_volumes": as_purged(group)}});
    };
    check_edited_backup(edit, |lab| {
        eventually("it is shown", || lab.report("status")["groups"][0].is_object());
        adopt(lab);
    });
}

#[test]
fn an_adopted_volume_is_in_no_snapshot_that_is_older() {
    let lab = lab_with_own_catalog();
    lab.admin("snapshot create named --group g").succeeds();
    lab.admin("catalog backup saved").succeeds();
    for command in ["snapshot create early", "volume create w --size 1MiB", "snapshot create late"]
    {
        lab.admin(&format!("{command} --group g")).succeeds();
    }
    restore_catalog(&lab, "saved");
    adopt(&lab);
    eventually("all are listed", || ready_in(&lab, "g").len() == 3);
    let all = ready_in(&lab, "g");
    for older in &all[..2] {
        lab.admin(&format!("volume clone w@{older} c")).fails_saying("w");
        assert!(!column(&lab, "volume list", "name").contains(&"c".to_owned()));
        let done = lab.report(&format!("group rollback g --to {older}"));
        assert_eq!((&done["volumes"], &done["unchanged"]), (&json!(["v"]), &json!(["w"])));
    }
    lab.admin(&format!("volume clone w@{} c", all[2])).succeeds();
}

#[test]
fn half_a_snapshot_is_listed_as_given_up() {
    let lab = Lab::up("--catalog embedded --nodes-per-site 2");
    lab.admin("group create g --prefer a --shards 2").succeeds();
    lab.admin("volume create v --group g --size 1MiB").succeeds();
    lab.admin("catalog backup saved").succeeds();
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    lab.admin("snapshot create s --group g").succeeds();
    let (shard, copies) = (&lab.report("volume show v")["shard"], &lab.group("g")["copies"]);
    let copies = copies.as_array().unwrap().iter().filter(|it| it["shard"] == *shard);
    let unreached = Vec::from_iter(copies.map(|it| it["node"].as_str().unwrap()));
    let at_each =
        |verb: &str| unreached.iter().for_each(|it| control(&lab, &[&format!("{verb} {it}")]));
    // The gateway must not hear of the deletion, so that only the other shard can end this reader.
    let mut reader = lab.connect("a", "w@s");
    control(&lab, &["cut manager-0 a-gateway-0"]);
    at_each("cut manager-0");
    let mut deletion = lab.admin("snapshot delete s --group g").spawn().unwrap();
    eventually("one shard has deleted it", || reader.read(0, 4096).is_err());
    control(&lab, &["kill manager-0"]);
    deletion.wait().unwrap();
    at_each("kill");
    control(&lab, &["heal"]);
    at_each("start");
    restore_catalog(&lab, "saved");
    eventually("it is found", || !column(&lab, "snapshot list", "name").is_empty());
    assert_eq!(column(&lab, "snapshot list", "state"), ["given-up"]);
    adopt(&lab);
    let found = &column(&lab, "snapshot list", "name")[0];
    lab.admin(&format!("group rollback g --to {found}")).fails_saying("given up");
}

#[test]
fn a_promotion_voids_an_ordered_snapshot_and_the_lock_of_one_that_it_gives_up() {
    let lab = lab_with_own_catalog();
    control(&lab, &["kill b-node-0"]);
    lab.wait_alone_at("g", "a");
    lab.admin("snapshot create locked --group g --lock-until 1y").succeeds();
    lab.admin("snapshot schedule set often --group g --every 1s --keep 50").succeeds();
    let mut ordered = None;
    while ordered.is_none() {
        control(&lab, &["kill a-node-0"]);
        eventually("the group is down", || lab.group("g")["state"] == "unavailable");
        let all = lab.report("snapshot list")["snapshots"].as_array().unwrap().clone();
        ordered = all.into_iter().find(|it| it["state"] == "creating");
        if ordered.is_none() {
            control(&lab, &["start a-node-0"]);
            lab.wait_alone_at("g", "a");
        }
    }
    promote_b(&lab);
    eventually("the schedule goes on", || !ready_in(&lab, "g").is_empty());
    assert_ne!(ready_in(&lab, "g")[0], ordered.unwrap()["name"]);
    lab.admin("snapshot schedule remove often --group g").succeeds();
    lab.admin("volume delete v --force --purge").succeeds();
    lab.admin("snapshot delete locked --group g").succeeds();
}
