//! A node's lanes work, fail and return as one node.

use std::fs;

use crate::harness::{Expect, Lab, Load, MIB, SITES, eventually};

const VOLUMES: [&str; 4] = ["v0", "v1", "v2", "v3"];

/// Adds the group `g`, and waits until each of a node's four lanes has stored one of its volumes.
pub(crate) fn spread_a_group(lab: &Lab) {
    lab.admin("group create g --prefer a").succeeds();
    let write = |volume| {
        lab.admin(&format!("volume create {volume} --group g --size 16MiB")).succeeds();
        lab.fill("a", volume, 8 * MIB, 4096)
    };
    let blocks = VOLUMES.map(write);
    for node in ["a-node-0", "b-node-0"] {
        let files = || blocks.iter().filter_map(|it| Some(lab.find_block(node, it)?.0));
        eventually("every block has been stored", || files().count() == 4);
        assert_eq!(std::collections::BTreeSet::from_iter(files()).len(), 4);
    }
}

fn loaded_lab() -> (Lab, Vec<Load>) {
    let lab = Lab::up("--lanes 4");
    spread_a_group(&lab);
    let hosts = VOLUMES.iter().zip(SITES.iter().cycle());
    let hosts = Vec::from_iter(hosts.map(|(volume, site)| Load::start(&lab, site, volume)));
    hosts.iter().for_each(Load::wait_for_writes);
    (lab, hosts)
}

/// Checks all that the hosts wrote against a-node-0 alone.
fn finish_at_site_a(lab: &Lab, hosts: Vec<Load>) {
    lab.wait_in_sync();
    lab.control("kill b-node-0").succeeds();
    lab.wait_alone_at("g", "a");
    hosts.iter().for_each(Load::wait_for_writes);
    hosts.into_iter().for_each(|host| host.finish(lab));
}

#[test]
fn one_lane_whose_disk_stalls_or_fails_takes_the_whole_node_out() {
    let (lab, hosts) = loaded_lab();
    let idle = ["idle-0", "idle-1", "idle-2", "idle-3"];
    for group in idle {
        lab.admin(&format!("group create {group} --prefer a --shards 1")).succeeds();
    }
    lab.build_disk_faults("disk", include_str!("gateway_disk.c"));
    lab.wait_in_sync();
    lab.control("kill a-node-0").succeeds();
    lab.control("start a-node-0").env("LD_PRELOAD", lab.path("disk.so")).succeeds();
    let fault = lab.files("a-node-0", "journal")[2].with_extension("fault");
    for (how, survives) in [("write-hangs", true), ("read-only", false)] {
        lab.wait_in_sync();
        fs::write(&fault, how).unwrap();
        idle.iter().chain(&["g"]).for_each(|group| lab.wait_alone_at(group, "b"));
        hosts.iter().for_each(Load::wait_for_writes);
        assert_eq!(lab.pid("a-node-0").is_some(), survives, "{how}");
        fs::remove_file(&fault).unwrap();
    }
    lab.control("start a-node-0").succeeds();
    finish_at_site_a(&lab, hosts);
}

#[test]
fn a_node_loses_nothing_when_one_lane_is_old_or_missing() {
    let (lab, hosts) = loaded_lab();
    let lanes = lab.lanes("a-node-0");
    lab.control("kill a-node-0").succeeds();
    lab.run("cp", "-a").arg(&lanes[1]).arg("old").succeeds();
    for (lane, replacement) in [(1, Some("old")), (3, None)] {
        lab.control("start a-node-0").succeeds();
        lab.wait_in_sync();
        hosts.iter().for_each(Load::wait_for_writes);
        lab.control("kill a-node-0").succeeds();
        fs::remove_dir_all(&lanes[lane]).unwrap();
        replacement.inspect(|old| fs::rename(lab.path(old), &lanes[lane]).unwrap());
    }
    lab.control("start a-node-0").succeeds();
    finish_at_site_a(&lab, hosts);
}

#[test]
fn a_node_that_returns_empty_with_fewer_lanes_is_filled_again() {
    let (lab, hosts) = loaded_lab();
    lab.control("kill a-node-0").succeeds();
    lab.control("wipe a-node-0").succeeds();
    let file = lab.path("lab/config/a-node-0.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("lanes = 4", "lanes = 2")).unwrap();
    lab.control("start a-node-0").succeeds();
    assert!(fs::read_to_string(&file).unwrap().contains("lanes = 2"));
    finish_at_site_a(&lab, hosts);
    assert_eq!(lab.lanes("a-node-0").len(), 4);
}

#[test]
fn a_lab_on_a_disk_has_at_most_two_lanes_a_node() {
    let lab = Lab::up("");
    let lanes = lab.lanes("a-node-0");
    assert!(lanes.len() <= if twinsite_settings::is_in_memory(&lanes[0]) { 4 } else { 2 });
}
