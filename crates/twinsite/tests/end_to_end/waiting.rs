//! Where safety makes a group wait, `status` says what the operator can do, and that works.
//!
//! The three cases are those of `journal/two-faults.md`.

use crate::harness::{Expect, Lab, MIB};

/// Starts a lab with one group that is in sync. Returns it, and the data that volume `v` was filled
/// with.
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
    // The last member is paused meanwhile, so that it sees the other three fail at once however
    // slow this machine is.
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
fn the_advice_without_a_witness_depends_on_the_number_of_copies() {
    for (copies, advice) in [(1, "restart nothing else"), (2, "One node at a time may fail")] {
        let (lab, _) = lab_with(copies);
        lab.control("kill witness-0").succeeds();
        lab.expect_status_says(&[advice]);
    }
}
