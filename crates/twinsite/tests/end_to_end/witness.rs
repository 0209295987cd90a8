//! Replacing the witness under verified load, as the runbook says, and writing without waiting for it.

use std::fs;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use crate::harness::{Expect, Lab, Load, SITES, eventually};

/// Changes the first line of a process's settings that follows `after` and sets `key`.
fn set(lab: &Lab, process: &str, after: &str, key: &str, value: &str) {
    let path = lab.path(&format!("lab/config/{process}.toml"));
    let text = fs::read_to_string(&path).unwrap();
    let rest = &text[text.find(after).unwrap()..];
    let line = rest.lines().find(|line| line.starts_with(&format!("{key} = "))).unwrap();
    fs::write(path, text.replace(line, &format!("{key} = '{value}'"))).unwrap();
}

#[test]
fn an_empty_witness_at_a_new_address_takes_over_with_no_restart_of_the_nodes() {
    let lab = Lab::with_volume("8MiB");
    let [at_a, at_b] = SITES.map(|site| Load::start(&lab, site, "v"));
    lab.admin("wait witness").succeeds();
    lab.control("kill witness-0").succeeds();
    lab.control("wipe witness-0").succeeds();
    lab.admin("wait witness --timeout 0s").fails_saying("no witness ready for group g");

    // Nobody else listens on this host address, so the port stays free.
    let address = TcpListener::bind("127.0.7.1:0").unwrap().local_addr().unwrap().to_string();
    set(&lab, "witness-0", "", "listen", &address);
    lab.control("start witness-0").succeeds();
    set(&lab, "a-node-0", "[[witnesses]]", "address", &address);
    lab.admin("wait witness --timeout 3s").fails_saying("every node of the group");
    set(&lab, "b-node-0", "[[witnesses]]", "address", &address);
    lab.admin("wait witness").succeeds();

    lab.control("kill a-node-0").succeeds();
    lab.wait_alone_at("g", "b");
    at_b.wait_for_writes();
    lab.control("start a-node-0").succeeds();
    lab.wait_in_sync();
    for host in [at_a, at_b] {
        assert_eq!(host.errors(), 0);
        host.finish(&lab);
    }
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
