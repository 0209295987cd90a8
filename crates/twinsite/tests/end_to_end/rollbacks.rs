//! Every disk that knew of a write goes back, while the gateway that acknowledged it keeps running.

use crate::harness::nbd::Connection;
use crate::harness::{Expect, KIB, Lab, SITES, eventually};

const BLOCK: u64 = 4 * KIB;

/// A lab in sync, in which one block has been written.
fn lab() -> Lab {
    let lab = Lab::with_volume("8MiB");
    lab.fill("a", "v", 0, BLOCK);
    lab.wait_in_sync();
    lab
}

fn control(lab: &Lab, verb: &str, processes: &[&str]) {
    for process in processes {
        lab.control(&format!("{verb} {process}")).succeeds();
    }
}

fn folder(lab: &Lab, process: &str) -> String {
    lab.process(process)["dir"].as_str().unwrap().to_owned()
}

fn back_up(lab: &Lab, processes: &[&str]) {
    control(lab, "pause", processes);
    for process in processes {
        let copy = format!("-a --sparse=always {} {process}.old", folder(lab, process));
        lab.run("cp", &copy).succeeds();
    }
    control(lab, "resume", processes);
}

/// Kills the processes, and starts them on their backups.
fn restore(lab: &Lab, processes: &[&str]) {
    control(lab, "kill", processes);
    for process in processes {
        let folder = folder(lab, process);
        lab.run("rm", &format!("-r {folder}")).succeeds();
        lab.run("mv", &format!("{process}.old {folder}")).succeeds();
    }
    control(lab, "start", processes);
}

fn serves(lab: &Lab, site: &str) -> bool {
    Connection::open(&lab.gateway(site), "v").and_then(|mut it| it.read(0, BLOCK)).is_ok()
}

/// Site a is asked first. Its gateway says what it knows before it sends any request.
fn expect_no_read(lab: &Lab) {
    for site in SITES {
        assert!(!serves(lab, site), "site {site} serves without the last write");
    }
}

fn expect_a_wait_for_the_operator(lab: &Lab) {
    lab.expect_status_says(&["DOWN", "No copy of group g is current"]);
    expect_no_read(lab);
}

#[test]
fn a_survivor_and_the_witness_go_back_to_after_the_split() {
    let lab = lab();
    control(&lab, "kill", &["b-node-0"]);
    lab.wait_alone_at("g", "a");
    lab.fill("a", "v", 0, BLOCK);
    back_up(&lab, &["witness-0", "a-node-0"]);
    lab.fill("a", "v", 0, BLOCK);
    restore(&lab, &["witness-0", "a-node-0"]);
    expect_a_wait_for_the_operator(&lab);
}

#[test]
fn they_go_back_to_before_the_split_while_the_manager_is_down() {
    let lab = lab();
    // The witness stays paused until the nodes work together again, so that it removes neither.
    control(&lab, "pause", &["witness-0"]);
    back_up(&lab, &["a-node-0"]);
    eventually("a read is served", || serves(&lab, "a"));
    back_up(&lab, &["witness-0"]);
    lab.wait_in_sync();
    control(&lab, "kill", &["b-node-0", "manager-0"]);
    lab.fill("a", "v", 0, BLOCK);
    restore(&lab, &["witness-0", "a-node-0"]);
    control(&lab, "start", &["b-node-0"]);
    expect_no_read(&lab);
    control(&lab, "start", &["manager-0"]);
    expect_a_wait_for_the_operator(&lab);
}

#[test]
fn both_sites_lose_a_write_that_the_witness_has_not_heard_of() {
    let lab = lab();
    control(&lab, "pause", &["witness-0"]);
    back_up(&lab, &["a-node-0", "b-node-0"]);
    lab.fill("a", "v", 0, BLOCK);
    control(&lab, "kill", &["witness-0"]);
    restore(&lab, &["a-node-0", "b-node-0"]);
    control(&lab, "start", &["witness-0"]);
    expect_a_wait_for_the_operator(&lab);
}
