//! Replacing the witness as the runbook says, and moving a node, under verified load.

use std::fs;
use std::net::TcpListener;

use crate::harness::{Expect, Lab, Load, SITES};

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
    lab.admin("wait witness --timeout 0s").fails_until_it_says("no witness ready for group g");

    // Nobody else listens on this host address, so the port stays free.
    let address = TcpListener::bind("127.0.7.1:0").unwrap().local_addr().unwrap().to_string();
    set(&lab, "witness-0", "", "listen", &address);
    lab.control("start witness-0").succeeds();
    set(&lab, "a-node-0", "[[witnesses]]", "address", &address);
    lab.admin("wait witness --timeout 3s").fails_until_it_says("every node of the group");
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
fn a_node_at_a_new_address_is_found_with_no_restart_of_the_others() {
    for (site, other) in [("a", "b"), ("b", "a")] {
        let (lab, node) = (Lab::with_volume("8MiB"), format!("{site}-node-0"));
        let host = Load::start(&lab, site, "v");
        lab.control(&format!("kill {node}")).succeeds();
        let new = TcpListener::bind("127.0.7.2:0").unwrap().local_addr().unwrap().to_string();
        for process in ["a-node-0", "b-node-0", "a-gateway-0", "b-gateway-0"] {
            let path = lab.path(&format!("lab/config/{process}.toml"));
            let text = fs::read_to_string(&path).unwrap();
            let (_, entry) = text.split_once(&format!("name = \"{node}\"")).unwrap();
            let old = entry.lines().find_map(|line| line.strip_prefix("address = ")).unwrap();
            fs::write(path, text.replace(old, &format!("{new:?}"))).unwrap();
        }
        lab.control(&format!("start {node}")).succeeds();
        lab.wait_in_sync();
        lab.control(&format!("kill {other}")).succeeds();
        lab.wait_alone_at("g", site);
        host.wait_for_writes();
        lab.control(&format!("start {other}")).succeeds();
        host.finish(&lab);
    }
}
