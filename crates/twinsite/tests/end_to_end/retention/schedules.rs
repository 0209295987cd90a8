//! What a schedule leaves during a split, and after its catalog has gone back.

use super::{column, lab_with_own_catalog, promote_b, ready_in, restore_catalog};
use crate::harness::{Expect, Lab, MIB, eventually};

fn ready(lab: &Lab) -> Vec<String> {
    ready_in(lab, "g")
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
    promote_b(&lab);
    lab.expect_contents("b", &format!("v@{}", column(&lab, "snapshot list", "name")[0]), &data);
}

/// `save` and `go_back` take the catalog back to before one schedule was changed, and another removed.
fn check_revived_schedule(save: impl Fn(&Lab), go_back: impl Fn(&Lab)) {
    let lab = lab_with_own_catalog();
    let set = "snapshot schedule set often --group g --every 2s --keep 5";
    lab.admin("snapshot schedule set removed --group g --every 365d --keep 1").succeeds();
    lab.admin(set).succeeds();
    await_turns(&lab, 3);
    let saved = ready(&lab);
    save(&lab);
    lab.admin("snapshot schedule set often --group g --every 365d --keep 9").succeeds();
    lab.admin("snapshot schedule remove removed --group g").succeeds();
    let kept = Vec::from_iter(ready(&lab).into_iter().filter(|it| saved.contains(it)));
    assert!(!kept.is_empty());

    // The second time, the revived rule has run.
    for _ in 0..2 {
        go_back(&lab);
        await_turns(&lab, 7);
        assert_eq!(ready(&lab)[..kept.len()], kept);
        assert_eq!(column(&lab, "snapshot schedule list", "name"), ["often"]);
    }
    lab.expect_status_says(&["comes from an old catalog"]);
    lab.admin(set).succeeds();
    eventually("it deletes them once it is confirmed", || !ready(&lab).contains(&kept[0]));
}

#[test]
fn a_schedule_is_not_removed_while_no_node_can_hear_of_that() {
    let lab = lab_with_own_catalog();
    lab.admin("snapshot schedule set nightly --group g --every 1d --keep 7").succeeds();
    lab.control("kill a-node-0").succeeds();
    lab.control("kill b-node-0").succeeds();
    eventually("no node is heard", || {
        lab.report("capacity")["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["reporting"] == false)
    });
    lab.admin("snapshot schedule remove nightly --group g").fails_saying("nothing was changed");
    assert_eq!(column(&lab, "snapshot schedule list", "name"), ["nightly"]);
}

#[test]
fn a_new_schedule_deletes_none_of_the_snapshots_that_a_removed_namesake_has_left() {
    let lab = lab_with_own_catalog();
    lab.admin("snapshot schedule set often --group g --every 1s --keep 50").succeeds();
    await_turns(&lab, 2);
    lab.admin("snapshot schedule remove often --group g").succeeds();
    let left = ready(&lab);
    lab.admin("snapshot schedule set often --group g --every 1s --keep 1").succeeds();
    await_turns(&lab, 4);
    assert_eq!(ready(&lab)[..left.len()], left);
}

#[test]
fn a_restored_schedule_lets_nothing_give_way_until_it_is_set_again() {
    let lab = lab_with_own_catalog();
    let set = "snapshot schedule set yearly --group g --every 365d --keep 9";
    let gives_way =
        || lab.report("snapshot schedule list").to_string().contains(r#""gives_way":true"#);
    lab.admin(&format!("{set} --gives-way")).succeeds();
    lab.admin("catalog backup saved").succeeds();
    lab.admin(set).succeeds();
    restore_catalog(&lab, "saved");
    lab.expect_status_says(&["lets none give way"]);
    assert!(!gives_way());
    lab.admin(&format!("{set} --gives-way")).succeeds();
    assert!(gives_way());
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
        lab.admin(&format!("snapshot schedule set {name} --group g --every 1s --keep 25"))
            .succeeds();
    }
    eventually("each has taken one", || {
        let ready = ready(&lab);
        names.iter().all(|name| ready.iter().any(|it| it.starts_with(name)))
    });
    lab.split(&[("g", "a")]);
    let mut seen = std::collections::BTreeSet::from_iter(ready(&lab));
    let before = seen.len();
    for taken in [20, 40, 60, 80, 100, 120] {
        eventually("they go on", || {
            seen.extend(ready(&lab));
            seen.len() >= before + taken
        });
    }
}

#[test]
fn snapshots_by_hand_leave_places_for_schedules_splits_backups_and_rollbacks() {
    let lab = lab_with_own_catalog();
    lab.admin("snapshot schedule set often --group g --every 1s --keep 2").succeeds();
    lab.admin("snapshot schedule set yearly --group g --every 365d --keep 85").succeeds();
    let create = |number| lab.admin(&format!("snapshot create s{number} --group g"));
    let by_hand = (0..).take_while(|it| create(*it).output().unwrap().status.success()).count();
    create(by_hand).fails_saying("are kept for schedules");
    assert!(by_hand > 64, "{by_hand}");
    lab.admin("snapshot schedule set more --group g --every 1d --keep 9")
        .fails_saying("would lack");

    lab.admin("catalog backup saved").succeeds();
    restore_catalog(&lab, "saved");
    lab.split(&[("g", "a")]);
    await_turns(&lab, 5);
    lab.admin("group rollback g --to s0").succeeds();
    let update = format!("backup update kept --group g --gateway {}", lab.gateway("a"));
    (0..2).for_each(|_| drop(lab.admin(&update).succeeds()));
    lab.control("heal").succeeds();
    lab.wait_in_sync();
}
