//! With two copies a site, a gateway that cannot use one of them uses the other.

use crate::harness::{Expect, Lab, Load, eventually};

/// Checks that a host at site a keeps working through a fault of its site's leader. Either node may
/// be the leader, so each has the fault in turn. The group does not forward, so the host cannot use
/// site b instead.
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
fn a_leader_that_one_gateway_cannot_reach_is_passed_over() {
    rides_out(|node| format!("cut a-gateway-0 {node}"), |_| "heal".to_owned(), |_, _| {});
}

#[test]
fn a_leader_whose_disk_is_nearly_full_is_passed_over() {
    rides_out(
        |node| format!("disk-fault {node} nearly-full"),
        |node| format!("disk-fault {node} none"),
        |lab, node| eventually("the node is full", || refuses_writes(lab, node)),
    );
}
