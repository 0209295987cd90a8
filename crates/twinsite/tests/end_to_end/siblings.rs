//! With two copies a site, a gateway that cannot use one of them uses the other, and a survivor may record at it.

use std::fs;
use std::time::{Duration, Instant};

use crate::harness::{Expect, Lab, Load, eventually};

/// Either node may be the lead, so each has the fault in turn. Site a's hosts are not forwarded.
fn rides_out(begin: fn(&str) -> String, end: fn(&str) -> String, has_begun: fn(&Lab, &str)) {
    let lab = Lab::up("--nodes-per-site 2");
    lab.admin("group create g --prefer b --copies-per-site 2 --when-stale refuse").succeeds();
    lab.admin("volume create v --group g --size 8MiB").succeeds();
    let host = Load::start(&lab, "a", "v");
    for node in ["a-node-0", "a-node-1"] {
        lab.control(&begin(node)).succeeds();
        has_begun(&lab, node);
        host.wait_for_writes();
        lab.control(&end(node)).succeeds();
        is_well(&lab, node);
    }
    assert_eq!(host.errors(), 0);
    host.finish(&lab);
}

fn refuses_writes(lab: &Lab, name: &str) -> bool {
    let report = lab.report("node list");
    let node = report["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name);
    node.unwrap()["free_bytes"] == 0
}

fn is_well(lab: &Lab, node: &str) {
    eventually("the node has room", || !refuses_writes(lab, node));
    lab.wait_in_sync();
}

#[test]
fn a_lead_that_one_gateway_cannot_reach_is_passed_over() {
    rides_out(|node| format!("cut a-gateway-0 {node}"), |_| "heal".to_owned(), |_, _| {});
}

#[test]
fn a_lead_whose_disk_is_nearly_full_is_passed_over() {
    rides_out(
        |node| format!("disk-fault {node} nearly-full"),
        |node| format!("disk-fault {node} none"),
        |lab, node| eventually("the node is full", || refuses_writes(lab, node)),
    );
}

#[test]
fn a_survivor_that_records_at_its_sibling_does_not_wait_for_the_witness() {
    const TRIP: Duration = Duration::from_millis(200);
    const WRITES: u32 = 100;
    let lab = Lab::up(&format!("--nodes-per-site 2 --witness-rtt {}ms", TRIP.as_millis()));
    for node in ["a-node-0", "a-node-1"] {
        let path = lab.path(&format!("lab/config/{node}.toml"));
        lab.control(&format!("kill {node}")).succeeds();
        let settings = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("record_at_sibling = true\n{settings}")).unwrap();
        lab.control(&format!("start {node}")).succeeds();
    }
    lab.admin("group create g --prefer a --copies-per-site 2").succeeds();
    lab.admin("volume create v --group g --size 8MiB").succeeds();
    lab.split(&[("g", "a")]);

    let (mut host, began) = (lab.await_connection("a", "v"), Instant::now());
    (0..WRITES).for_each(|block| host.write(u64::from(block) * 4096, &[7; 4096]).unwrap());
    assert!(began.elapsed() < TRIP * WRITES, "they had time for a trip each");
    eventually("the witness has counted them", || lab.group("g")["at_risk"]["writes"] == WRITES);
    lab.control("heal a b").succeeds();
    lab.wait_in_sync();
    lab.expect_contents("b", "v", &[7; WRITES as usize * 4096]);
}
