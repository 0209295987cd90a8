//! Where safety makes a group wait, `status` says what the operator can do, and that works.
//!
//! The three cases are those of `journal/two-faults.md`.

use crate::harness::{Expect, Lab, MIB};

/// Also returns what volume `v` has been filled with.
fn lab_with(copies_per_site: u8) -> (Lab, Vec<u8>) {
    let lab = Lab::up(&format!("--nodes-per-site {copies_per_site}"));
    lab.admin(&format!("group create g --prefer a --copies-per-site {copies_per_site}")).succeeds();
    lab.admin("volume create v --group g --size 1MiB").succeeds();
    let data = lab.fill("a", "v", 0, MIB);
    lab.wait_in_sync();
    (lab, data)
}

fn run_steps(lab: &Lab, steps: &[&str]) {
    steps.iter().for_each(|step| _ = lab.control(step).succeeds());
}

fn follow_the_advice_to_promote_b(lab: &Lab, data: &[u8]) {
    let command = "group promote g --site b --accept-data-loss";
    lab.expect_status_says(&["DOWN", command, "That loses nothing"]);
    assert!(lab.admin(command).succeeds().contains("serves at site b"));
    lab.expect_contents("b", "v", data);
    assert!(lab.admin("events").succeeds().contains("giving up no known writes"));
}

#[test]
fn the_last_of_four_members_is_promoted_with_nothing_lost() {
    let (lab, data) = lab_with(2);
    // The last is held still, so that the others fail at once for it however slow this machine is.
    run_steps(&lab, &["pause b-node-1", "kill a", "kill b-node-0", "resume b-node-1"]);
    lab.expect_status_says(&["Bring back a-node-0, a-node-1, b-node-0 for group g"]);
    follow_the_advice_to_promote_b(&lab, &data);
}

#[test]
fn a_lone_copy_that_returns_after_a_dip_is_promoted_with_nothing_lost() {
    let (lab, data) = lab_with(1);
    run_steps(&lab, &["pause witness-0", "power-loss a", "power-loss b", "resume witness-0"]);
    lab.control("start b").succeeds();
    follow_the_advice_to_promote_b(&lab, &data);
}

#[test]
fn an_empty_witness_is_enough_after_the_witness_and_a_node_failed_together() {
    let (lab, data) = lab_with(2);
    run_steps(&lab, &["pause b-node-1", "kill b-node-0", "kill witness-0", "resume b-node-1"]);
    lab.expect_status_says(&["DOWN", "Start the witness, on an empty folder", "without b-node-0"]);
    run_steps(&lab, &["wipe witness-0", "start witness-0"]);
    lab.expect_contents("b", "v", &data);
}

#[test]
fn a_manager_that_has_lost_its_catalog_and_hears_nobody_does_not_end_a_wait() {
    let lab = Lab::up("--catalog embedded");
    lab.add_volume("v", "g", "a", "1MiB");
    run_steps(&lab, &["kill manager-0", "kill a", "kill b", "kill witness-0", "wipe manager-0"]);
    lab.control("start manager-0").succeeds();
    lab.admin("wait in-sync --timeout 1s").fails_saying("has not reported");
    lab.admin("wait witness --timeout 3s").fails_saying("no witness reporting");
}

#[test]
fn an_empty_witness_is_not_ready_for_the_groups_of_nodes_that_are_down() {
    let lab = Lab::up("--catalog embedded");
    lab.add_volume("v", "g", "a", "1MiB");
    run_steps(&lab, &["kill manager-0", "kill a", "kill b", "kill witness-0"]);
    run_steps(&lab, &["wipe manager-0", "wipe witness-0", "start witness-0", "start manager-0"]);
    lab.admin("wait in-sync --timeout 1s").fails_saying("has not reported");
    // The witness may be slow to report, and the message then names it instead of a node.
    lab.admin("wait witness --timeout 3s").fails_saying("timed out with no");
}

#[test]
fn the_advice_without_a_witness_depends_on_the_number_of_copies() {
    for (copies, advice) in [(1, "restart nothing else"), (2, "One node at a time may fail")] {
        let (lab, _) = lab_with(copies);
        lab.control("kill witness-0").succeeds();
        lab.expect_status_says(&[advice]);
    }
}
