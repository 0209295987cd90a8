//! A manager whose wall clock is wrong erases nothing early.

use super::{await_housekeeping, column, lab_with_own_catalog};
use crate::harness::{Expect, Lab, MIB, eventually};

fn set_clock(lab: &Lab, days_ahead: i64) {
    set_clock_in_seconds(lab, days_ahead * 86_400);
}

fn set_clock_in_seconds(lab: &Lab, ahead: i64) {
    std::os::unix::fs::symlink(ahead.to_string(), lab.path("next")).unwrap();
    std::fs::rename(lab.path("next"), lab.path("offset")).unwrap();
}

/// Starts the manager on the clock that [`set_clock`] sets, after these commands of the lab.
fn restart_manager(lab: &Lab, verbs: &[&str]) {
    restart(lab, "manager-0", verbs);
}

fn restart(lab: &Lab, process: &str, verbs: &[&str]) {
    verbs.iter().for_each(|verb| drop(lab.control(&format!("{verb} {process}")).succeeds()));
    let mut start = lab.control(&format!("start {process}"));
    start.env("LD_PRELOAD", lab.path("wall_clock.so")).env("WALL_CLOCK_OFFSET", lab.path("offset"));
    start.succeeds();
}

fn falsify_clock(lab: &Lab, days_ahead: i64) {
    std::fs::write(lab.path("wall_clock.c"), include_str!("wall_clock.c")).unwrap();
    lab.run("cc", "-shared -fPIC -O1 wall_clock.c -o wall_clock.so").succeeds();
    set_clock(lab, days_ahead);
    restart_manager(lab, &["kill"]);
    eventually("the nodes are heard", || {
        let report = lab.report("capacity");
        report["nodes"].as_array().unwrap().iter().all(|it| it["reporting"] == true)
    });
}

fn lab_with_false_clock() -> Lab {
    let lab = lab_with_own_catalog();
    falsify_clock(&lab, 0);
    lab.wait_in_sync();
    lab
}

#[test]
fn a_clock_that_is_ahead_ends_neither_a_lock_nor_a_deleted_volumes_day() {
    let lab = lab_with_false_clock();
    let data = lab.fill("a", "v", 0, MIB);
    lab.admin("snapshot create s --group g --lock-until 9d").succeeds();
    lab.admin("volume create unlocked --group g --size 1MiB").succeeds();
    lab.admin("volume delete unlocked").succeeds();
    set_clock(&lab, 10);
    lab.admin("volume delete v --force").succeeds();
    let keeps_all = || {
        lab.wait_in_sync();
        await_housekeeping(&lab);
        assert_eq!(column(&lab, "volume list --deleted", "name").len(), 2);
        for command in ["snapshot delete s --group g", "volume purge v", "group delete g"] {
            lab.admin(command).fails_saying("a manager has yet to see");
        }
    };
    keeps_all();
    restart_manager(&lab, &["kill"]);
    keeps_all();
    lab.admin("catalog backup saved").succeeds();
    restart_manager(&lab, &["kill", "wipe"]);
    lab.admin("catalog restore saved").succeeds();
    keeps_all();
    lab.admin("volume undelete v").succeeds();
    lab.expect_contents("b", "v@s", &data);
}

#[test]
fn a_clock_that_jumps_makes_a_schedule_delete_nothing() {
    let lab = lab_with_false_clock();
    lab.admin("snapshot schedule set nightly --group g --every 1d --keep 2").succeeds();
    for (before, days_ahead) in [3, 0, 6, 9].into_iter().enumerate() {
        set_clock(&lab, days_ahead);
        eventually("there is one more", || {
            let states = column(&lab, "snapshot list", "state");
            states.iter().filter(|it| *it == "ready").count() > before
        });
    }
    await_housekeeping(&lab);
    assert!(column(&lab, "snapshot list --group g", "name").len() >= 4);
}

#[test]
fn a_lock_still_ends_after_a_step_and_a_restart() {
    let lab = lab_with_false_clock();
    lab.admin("snapshot create s --group g --lock-until 8s").succeeds();
    set_clock(&lab, 10);
    restart_manager(&lab, &["kill"]);
    lab.wait_in_sync();
    eventually("the lock has ended", || column(&lab, "snapshot list", "locked_until") == ["-"]);
    lab.admin("snapshot delete s --group g").succeeds();
}

#[test]
fn a_lock_that_is_set_while_the_clock_is_ahead_has_its_whole_length() {
    let lab = lab_with_false_clock();
    set_clock(&lab, 5);
    lab.admin("snapshot create s --group g --lock-until 156h").succeeds();
    set_clock(&lab, 10);
    lab.admin("snapshot delete s --group g").fails_saying("has yet to see 6days");
}

#[test]
fn a_clock_that_is_behind_lengthens_no_lock_that_is_set_or_restored() {
    let lab = lab_with_false_clock();
    set_clock(&lab, -300);
    lab.admin("snapshot create s --group g --lock-until 8s").succeeds();
    let has_ended = || column(&lab, "snapshot list", "locked_until") == ["-"];
    lab.admin("catalog backup saved").succeeds();
    set_clock(&lab, 0);
    eventually("the lock has ended", has_ended);

    set_clock(&lab, -300);
    restart_manager(&lab, &["kill", "wipe"]);
    lab.admin("catalog restore saved").succeeds();
    set_clock(&lab, 0);
    eventually("it has ended again", has_ended);
}

#[test]
fn a_clock_that_is_wrong_from_the_start_changes_the_length_of_no_lock() {
    let lab = Lab::up("--catalog embedded");
    falsify_clock(&lab, -300);
    lab.add_volume("v", "g", "a", "1MiB");
    set_clock(&lab, 0);
    lab.admin("snapshot create brief --group g --lock-until 8s").succeeds();
    let has_ended = || column(&lab, "snapshot list", "locked_until")[0] == "-";
    eventually("the lock has ended", has_ended);

    set_clock(&lab, 5);
    restart_manager(&lab, &["kill"]);
    lab.wait_in_sync();
    lab.admin("snapshot create s --group g --lock-until 156h").succeeds();
    lab.admin("catalog backup saved").succeeds();
    set_clock(&lab, 10);
    restart_manager(&lab, &["kill", "wipe"]);
    lab.admin("catalog restore saved").succeeds();
    lab.wait_in_sync();
    lab.admin("snapshot delete s --group g").fails_saying("has yet to see 6days");
    eventually("the brief one has still ended", has_ended);
}

#[test]
fn a_clock_that_is_ahead_does_not_date_a_schedules_lock() {
    let lab = lab_with_false_clock();
    lab.admin("snapshot schedule set nightly --group g --every 1d --keep 2 --lock-for 1d")
        .succeeds();
    set_clock(&lab, 1000);
    let soon = std::time::SystemTime::now() + std::time::Duration::from_secs(9 * 86_400);
    let soon = humantime::format_rfc3339(soon).to_string();
    let latest = |field| column(&lab, "snapshot list", field).into_iter().max().unwrap_or_default();
    eventually("it has had a turn", || {
        latest("created") > soon
            && column(&lab, "snapshot list", "state").iter().all(|it| it == "ready")
    });
    let until = latest("locked_until");
    assert!(until < soon, "it is locked until {until}");
}

#[test]
fn clocks_that_have_been_ahead_from_the_start_shorten_no_lock() {
    let lab = lab_with_false_clock();
    let restart_ahead = |hours: i64| {
        set_clock_in_seconds(&lab, hours * 3600);
        ["a-node-0", "b-node-0", "manager-0"].iter().for_each(|it| restart(&lab, it, &["stop"]));
        lab.wait_in_sync();
    };
    restart_ahead(10);
    lab.admin("snapshot create s --group g --lock-until 750m").succeeds();
    set_clock(&lab, 1);
    lab.admin("snapshot delete s --group g").fails_saying("has yet to see 12h");
    restart_ahead(48);
    lab.admin("snapshot lock s --group g --until 9d").fails_saying("correct the clocks");
}
