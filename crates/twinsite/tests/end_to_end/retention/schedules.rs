//! What a schedule leaves during a split, and after its catalog has gone back.

use super::{column, lab_with_own_catalog, restore_catalog};
use crate::harness::{Expect, Lab, MIB, eventually};

fn ready(lab: &Lab) -> Vec<String> {
    let report = lab.report("snapshot list --group g");
    let all = report["snapshots"].as_array().unwrap().iter().filter(|it| it["state"] == "ready");
    all.map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

fn await_turns(lab: &Lab, count: usize) {
    for _ in 0..count {
        let before = ready(lab).pop();
        eventually("the schedule has had a turn", || ready(lab).pop() != before);
    }
}

#[test]
fn a_schedule_prunes_during_a_split_but_leaves_the_absent_site_a_snapshot() {
    let lab = lab_with_own_catalog();
    let data = lab.fill("a", "v", 0, MIB);
    lab.admin("snapshot schedule set often --group g --every 1s --keep 2").succeeds();
    await_turns(&lab, 1);
    lab.control("kill b-node-0").succeeds();
    lab.wait_alone_at("g", "a");
    lab.control("kill manager-0").succeeds();
    lab.control("start manager-0").succeeds();
    await_turns(&lab, 5);
    eventually("it keeps one more than two", || column(&lab, "snapshot list", "name").len() <= 3);

    lab.admin("snapshot schedule remove often --group g").succeeds();
    lab.control("kill a-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    eventually("site b is promoted", || {
        lab.admin("group promote g --site b --accept-data-loss").output().unwrap().status.success()
    });
    lab.expect_contents("b", &format!("v@{}", column(&lab, "snapshot list", "name")[0]), &data);
}

/// `save` and `go_back` take the catalog back to before a schedule was removed.
fn check_revived_schedule(save: impl Fn(&Lab), go_back: impl Fn(&Lab)) {
    let lab = lab_with_own_catalog();
    let set = "snapshot schedule set often --group g --every 1s --keep 3";
    lab.admin(set).succeeds();
    await_turns(&lab, 3);
    // While the group is down, the schedule replaces none of those that are saved.
    lab.control("kill a-node-0").succeeds();
    lab.control("kill b-node-0").succeeds();
    eventually("the group is down", || lab.group("g")["state"] == "unavailable");
    let saved = ready(&lab);
    save(&lab);
    lab.admin("snapshot schedule set often --group g --every 365d --keep 9")
        .fails_saying("is in the catalog and in force");
    lab.control("start a-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    lab.wait_in_sync();
    lab.admin("snapshot schedule remove often --group g").succeeds();
    let kept = Vec::from_iter(ready(&lab).into_iter().filter(|it| saved.contains(it)));
    assert!(!kept.is_empty());

    // The second time, the revived schedule has run.
    for _ in 0..2 {
        go_back(&lab);
        await_turns(&lab, 6);
        assert_eq!(ready(&lab)[..kept.len()], kept);
    }
    lab.expect_status_says(&["comes from an old catalog"]);
    lab.admin(set).succeeds();
    eventually("it deletes them once it is confirmed", || !ready(&lab).contains(&kept[0]));
}

#[test]
fn a_restored_schedule_deletes_no_earlier_snapshot_until_it_is_set_again() {
    check_revived_schedule(
        |lab| drop(lab.admin("catalog backup saved").succeeds()),
        |lab| restore_catalog(lab, "saved"),
    );
}

#[test]
fn a_schedule_on_an_old_disk_deletes_no_earlier_snapshot_until_it_is_set_again() {
    let copy = |lab: &Lab, files: &str| {
        lab.control("kill manager-0").succeeds();
        lab.run("cp", files)
            .current_dir(lab.process("manager-0")["dir"].as_str().unwrap())
            .succeeds();
        lab.control("start manager-0").succeeds();
    };
    check_revived_schedule(
        |lab| copy(lab, "catalog.redb saved"),
        |lab| copy(lab, "saved catalog.redb"),
    );
}

#[test]
fn a_restore_lists_no_snapshot_that_has_been_deleted_since() {
    let lab = lab_with_own_catalog();
    lab.admin("snapshot create gone --group g").succeeds();
    lab.admin("snapshot create kept --group g").succeeds();
    lab.admin("catalog backup saved").succeeds();
    lab.admin("snapshot delete gone --group g").succeeds();
    restore_catalog(&lab, "saved");
    eventually("only one is listed", || column(&lab, "snapshot list", "name") == ["kept"]);
}

#[test]
fn schedules_that_keep_the_most_go_on_during_a_split() {
    let lab = lab_with_own_catalog();
    let names = ["w", "x", "y", "z"];
    for name in names {
        lab.admin(&format!("snapshot schedule set {name} --group g --every 1s --keep 15"))
            .succeeds();
    }
    eventually("each has taken one", || {
        let ready = ready(&lab);
        names.iter().all(|name| ready.iter().any(|it| it.starts_with(name)))
    });
    lab.split(&[("g", "a")]);
    let mut seen = std::collections::BTreeSet::from_iter(ready(&lab));
    let before = seen.len();
    for taken in [20, 40, 60, 80] {
        eventually("they go on", || {
            seen.extend(ready(&lab));
            seen.len() >= before + taken
        });
    }
}

const KEEP_FOUR: &str = "snapshot schedule set often --group g --every 1s --keep 4";

/// Also returns the snapshots from before the restore.
fn crowded_and_restored(by_hand: usize) -> (Lab, Vec<String>) {
    let lab = lab_with_own_catalog();
    (0..by_hand).for_each(|number| crate::snapshots::take(&lab, &format!("s{number}")));
    lab.admin(KEEP_FOUR).succeeds();
    eventually("it has all that it keeps", || ready(&lab).len() >= by_hand + 4);
    lab.admin("catalog backup saved").succeeds();
    let saved = ready(&lab);
    restore_catalog(&lab, "saved");
    (lab, saved)
}

fn has_stopped(lab: &Lab) -> bool {
    lab.group("g").to_string().contains("takes no snapshots") || ready(lab).len() >= 64
}

#[test]
fn a_restored_schedule_leaves_the_last_places_to_backups_and_rollbacks() {
    let (lab, _) = crowded_and_restored(57);
    eventually("it stops", || has_stopped(&lab));
    // The records of snapshots that were deleted since the backup take places for a moment.
    eventually("a rollback has a place", || {
        lab.admin("group rollback g --to s0").output().unwrap().status.success()
    });
    // The catalog may have been lost between a turn and its pruning.
    for extra in 62..ready(&lab).len() {
        lab.admin(&format!("snapshot delete s{} --group g", extra - 61)).succeeds();
    }
    let update = format!("backup update kept --group g --gateway {}", lab.gateway("a"));
    (0..2).for_each(|_| drop(lab.admin(&update).succeeds()));

    for found in ready(&lab).iter().filter(|it| it.starts_with("found-")) {
        lab.admin(&format!("snapshot delete {found} --group g")).succeeds();
    }
    lab.admin(KEEP_FOUR).succeeds();
    await_turns(&lab, 6);
}

#[test]
#[should_panic = "the restored schedule has filled the group"]
fn known_issue_a_restored_schedule_fills_its_group_and_stops() {
    let (lab, saved) = crowded_and_restored(58);
    let is_new = |it: &String| it.starts_with("often") && !saved.contains(it);
    let goes_on = || ready(&lab).into_iter().filter(is_new).count() >= 4;
    eventually("it goes on or stops", || goes_on() || has_stopped(&lab));
    assert!(goes_on(), "the restored schedule has filled the group");
}
