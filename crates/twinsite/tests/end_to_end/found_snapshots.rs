//! A snapshot that the catalog has forgotten is listed as what it is.

use serde_json::json;

use crate::harness::{Expect, Lab, MIB, eventually};
use crate::origins::restore_the_old_catalog;
use crate::snapshots::{dirty, take};

/// The backup `old` has volume `v`, in the first of two shards.
fn lab_with_backup() -> Lab {
    let lab = Lab::up("--nodes-per-site 2 --lanes 1 --catalog embedded");
    lab.admin("group create g --prefer a --shards 2").succeeds();
    lab.admin("volume create v --group g --size 1MiB").succeeds();
    lab.admin("catalog backup old").succeeds();
    lab
}

fn create_w(lab: &Lab) {
    assert_eq!(lab.report("volume create w --group g --size 1MiB")["shard"], 1);
}

fn await_found(lab: &Lab, state: &str) -> String {
    let found = || lab.report("snapshot list")["snapshots"][0].clone();
    eventually(&format!("it is listed as {state}"), || found()["state"] == state);
    found()["name"].as_str().unwrap().to_owned()
}

#[test]
fn a_found_snapshot_lacks_the_volumes_that_are_newer() {
    let lab = lab_with_backup();
    let data = lab.fill("a", "v", 0, MIB);
    take(&lab, "s");
    create_w(&lab);
    restore_the_old_catalog(&lab);
    lab.wait_in_sync();
    let found = await_found(&lab, "ready");
    lab.admin(&format!("volume clone w@{found} c")).fails_saying("does not have it");
    take(&lab, "later");
    assert!(dirty(&lab, "a", "w@later", &found).is_empty());
    let outcome = lab.report(&format!("group rollback g --to {found}"));
    assert_eq!((&outcome["volumes"], &outcome["unchanged"]), (&json!(["v"]), &json!(["w"])));
    lab.admin(&format!("volume clone v@{found} c")).succeeds();
    lab.expect_contents("b", "c", &data);
}

#[test]
fn a_found_snapshot_that_a_forgotten_volumes_shard_has_lost_is_given_up() {
    let lab = lab_with_backup();
    create_w(&lab);
    lab.wait_in_sync();
    let copies = lab.group("g")["copies"].as_array().unwrap().clone();
    let kill = |site: &str, shard: u16| {
        let copy = copies.iter().find(|it| it["site"] == site && it["shard"] == shard).unwrap();
        lab.control(&format!("kill {}", copy["node"].as_str().unwrap())).succeeds();
    };
    kill("a", 0);
    eventually("site a has dropped out", || {
        lab.admin("events").succeeds().contains("site b carries on alone")
    });
    take(&lab, "half");
    kill("b", 1);
    let promote = "group promote g --site a --accept-data-loss --accept-older-image";
    eventually("the group is promoted", || lab.admin(promote).output().unwrap().status.success());

    restore_the_old_catalog(&lab);
    let found = await_found(&lab, "given-up");
    lab.admin(&format!("group rollback g --to {found}")).fails_saying("given up");
}
