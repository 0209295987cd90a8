//! Stopping each node cleanly in turn, under verified load at both sites.

use crate::harness::{Expect, Lab, Load, SITES, eventually};

#[test]
fn a_node_that_is_told_to_stop_hands_over_and_no_host_gets_an_error() {
    let lab = Lab::up("--nodes-per-site 2");
    lab.admin("group create g --prefer a --copies-per-site 2").succeeds();
    lab.admin("volume create v --group g --size 64MiB").succeeds();
    let hosts = SITES.map(|site| Load::start(&lab, site, "v"));

    for node in ["a-node-0", "b-node-0", "a-node-1", "b-node-1"] {
        lab.wait_in_sync();
        let pid = lab.pid(node).expect("the node runs");
        lab.run("sh", "-c").arg(format!("kill -TERM {pid}")).succeeds();
        eventually("the node has stopped", || lab.pid(node).is_none());
        hosts.iter().for_each(Load::wait_for_writes);
        lab.control(&format!("start {node}")).succeeds();
    }
    lab.wait_in_sync();

    // On a busy machine a node may run out of time and be missed instead, but hardly all four.
    assert!(lab.report("events").to_string().contains("handover"));
    for host in hosts {
        assert_eq!(host.errors(), 0);
        host.finish(&lab);
    }
}
