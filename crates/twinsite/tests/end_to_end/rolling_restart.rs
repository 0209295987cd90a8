//! Stopping each node cleanly in turn, under verified load at both sites.

use std::path::PathBuf;
use std::time::Instant;

use serde_json::json;

use crate::harness::nbd::Connection;
use crate::harness::{Expect, Host, KIB, Lab, Load, SITES, Stalls, Way, eventually};

fn stop_cleanly(lab: &Lab, node: &str) {
    lab.wait_in_sync();
    stop_cleanly_now(lab, node);
}

pub(crate) fn stop_cleanly_now(lab: &Lab, node: &str) {
    let pid = lab.pid(node).expect("the node runs");
    lab.run("sh", "-c").arg(format!("kill -TERM {pid}")).succeeds();
    eventually("the node has stopped", || lab.pid(node).is_none());
}

#[test]
fn a_node_that_is_told_to_stop_hands_over_and_no_host_gets_an_error() {
    let lab = Lab::up("--nodes-per-site 2");
    lab.admin("group create g --prefer a --copies-per-site 2").succeeds();
    lab.admin("volume create v --group g --size 64MiB").succeeds();
    let hosts = SITES.map(|site| Load::start(&lab, site, "v"));

    let stalls = Stalls::watch(&lab.path("probe"));
    let handovers = || lab.report("events").to_string().matches("handover").count();

    for node in ["a-node-0", "b-node-0", "a-node-1", "b-node-1"] {
        lab.wait_in_sync();
        let (before, began) = (handovers(), Instant::now());
        stop_cleanly(&lab, node);
        hosts.iter().for_each(Load::wait_for_writes);
        // If the machine stalls, the node may run out of time and be missed instead.
        let is_excused = stalls.any_since(began);
        eventually(&format!("{node} has handed over"), || is_excused || handovers() > before);
        lab.control(&format!("start {node}")).succeeds();
    }
    lab.wait_in_sync();

    assert!(handovers() > 0);
    for host in hosts {
        assert_eq!(host.errors(), 0);
        host.finish(&lab);
    }
}

#[test]
fn a_rolling_restart_holds_only_hosts_whose_caches_may_be_stale() {
    let lab = Lab::up("");
    for stale in ["forward", "refuse"] {
        let options = format!("--prefer a --resume manual --when-stale {stale}");
        lab.admin(&format!("group create {stale} {options}")).succeeds();
        lab.admin(&format!("volume create {stale} --group {stale} --size 1MiB")).succeeds();
    }
    for (site, other) in [("b", "a"), ("a", "b")] {
        lab.admin("wait witness").succeeds();
        stop_cleanly(&lab, &format!("{site}-node-0"));
        let data = lab.fill(site, "forward", 0, 4 * KIB);
        lab.expect_contents(other, "forward", &data);
        lab.control(&format!("start {site}-node-0")).succeeds();
        lab.wait_in_sync();
    }
    assert_eq!(lab.group("forward")["held_sites"], json!([]));
    assert_eq!(lab.group("refuse")["held_sites"], json!(["b"]));
    lab.fill("a", "refuse", 0, 4 * KIB);

    // The hosts at b have seen writes that its image lacks.
    stop_cleanly(&lab, "b-node-0");
    lab.fill("b", "forward", 0, 4 * KIB);
    for step in ["kill a-node-0", "start b-node-0"] {
        lab.control(step).succeeds();
    }
    eventually("the group is unavailable", || lab.group("forward")["state"] == "unavailable");
    lab.admin("group promote forward --site b --accept-data-loss").succeeds();
    assert_eq!(lab.group("forward")["held_sites"], json!(["a", "b"]));
}

#[test]
fn a_site_that_is_cut_off_during_its_maintenance_is_held_each_time() {
    let lab = Lab::up("");
    lab.admin("group create g --prefer a --resume manual").succeeds();
    lab.admin("volume create v --group g --size 1MiB").succeeds();
    lab.admin("wait witness").succeeds();
    stop_cleanly(&lab, "b-node-0");
    let mut host = lab.await_connection("b", "v");
    for _ in 0..2 {
        eventually("the host is forwarded", || host.write(0, &[1; 512]).is_ok());
        lab.control("cut a b").succeeds();
        eventually("the site is held", || lab.group("g")["held_sites"] == json!(["b"]));
        lab.control("heal").succeeds();
        assert!(host.write(0, &[2; 512]).is_err());
        lab.admin("group resume g --site b").succeeds();
    }
}

#[test]
fn a_gateway_that_restarts_during_maintenance_holds_its_site_only_after_a_cut() {
    let lab = Lab::up("");
    lab.admin("group create g --prefer a --resume manual").succeeds();
    lab.admin("volume create v --group g --size 1MiB").succeeds();
    lab.admin("wait witness").succeeds();
    stop_cleanly(&lab, "b-node-0");
    stop_cleanly_now(&lab, "b-gateway-0");
    lab.control("start b-gateway-0").succeeds();
    let mut host = lab.await_connection("b", "v");
    eventually("the host is forwarded", || host.write(0, &[1; 512]).is_ok());
    assert_eq!(lab.group("g")["held_sites"], json!([]));

    // The gateway cannot tell this from a cut, and the member has seen none.
    lab.control("kill a-node-0").succeeds();
    let folder = PathBuf::from(lab.process("b-gateway-0")["dir"].as_str().unwrap());
    eventually("the cut is saved", || folder.join("cuts-1").exists());
    for step in ["kill b-gateway-0", "start a-node-0"] {
        lab.control(step).succeeds();
    }
    lab.fill("a", "v", 0, 4 * KIB);
    lab.control("start b-gateway-0").succeeds();
    eventually("the site is held", || {
        assert!(lab.try_connect("b", "v").and_then(|mut it| it.write(0, &[2; 512])).is_err());
        lab.group("g")["held_sites"] == json!(["b"])
    });
}

#[test]
fn a_clean_restart_of_a_gateway_leaves_no_write_to_a_shared_volume_in_doubt() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("volume set v --access shared").succeeds();
    let [at_a, at_b] = ["a", "b"].map(|it| Host::start(&lab, Way::Process, it, &format!("v/{it}")));
    let mut before = at_a.connect();
    before.write(0, &[1; 512]).unwrap();
    at_b.connect().write(0, &[2; 512]).unwrap();
    stop_cleanly_now(&lab, "a-gateway-0");
    lab.control("start a-gateway-0").succeeds();
    at_a.connect().write(0, &[1; 512]).unwrap();
}

#[test]
fn a_host_that_connects_between_two_runs_of_a_gateway_is_served_and_a_crash_leaves_nothing() {
    let lab = Lab::with_volume("1MiB");
    let data = lab.fill("a", "v", 0, 4 * KIB);
    let log = || std::fs::read_to_string(lab.path("lab/logs/a-gateway-0.log")).unwrap();
    eventually("the gateway knows the version", || log().contains("version 21 is in force"));
    let host = Host::start(&lab, Way::Process, "a", "v");

    lab.control("stop a-gateway-0").succeeds();
    let socket = host.dial().expect("the socket stays open");
    lab.control("start a-gateway-0").succeeds();
    assert!(Connection::negotiate(socket, "v").is_ok());
    lab.expect_contents("a", "v", &data);

    lab.control("kill a-gateway-0").succeeds();
    assert!(host.dial().is_none());
    lab.control("start a-gateway-0").succeeds();
    host.connect();
    assert_eq!(log().matches("took over the sockets").count(), 1);

    lab.control("stop a-gateway-0").succeeds();
    let start = lab.control("start a-gateway-0 --binary /bin/false").output().unwrap();
    assert!(!start.status.success(), "the lab took the open socket for a gateway");
}
