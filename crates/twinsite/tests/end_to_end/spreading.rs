//! Groups that are spread over the lanes of their nodes, of which operators see nothing.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use twinsite_protocol::types::ids::NodeId;

use crate::harness::{Expect, Lab, Load, PATIENCE, eventually};

/// The lane of each of the group's volumes, which is the same at both sites. Only a backup shows it.
fn lanes_of(lab: &Lab, group: &str) -> Vec<u8> {
    lab.admin("catalog backup backup.json").succeeds();
    let backup = std::fs::read(lab.path("backup.json")).unwrap();
    let backup: Value = serde_json::from_slice(&backup).unwrap();
    let mut groups = backup["records"].as_array().unwrap().iter().map(|it| &it["group"]);
    let group = groups.find(|it| it["name"] == group).unwrap();
    let lane_of = |volume: &Value| {
        let placements = group["placements"].as_array().unwrap().iter();
        let copies = placements.filter(|it| it["shard"] == volume["spec"]["shard"]);
        let lanes =
            BTreeSet::from_iter(copies.map(|it| NodeId(it["node"].as_u64().unwrap()).lane()));
        assert_eq!(lanes.len(), 1, "{group}");
        lanes.first().unwrap().0
    };
    group["volumes"].as_array().unwrap().iter().map(lane_of).collect()
}

/// Creates group `g`, with a volume and a host for each of four lanes.
fn spread_group(lab: &Lab) -> Vec<Load> {
    lab.admin("group create g --prefer a").succeeds();
    let hosts = Vec::from_iter(["v0", "v1", "v2", "v3"].map(|volume| {
        lab.admin(&format!("volume create {volume} --group g --size 64MiB")).succeeds();
        Load::start(lab, "b", volume)
    }));
    hosts.iter().for_each(Load::wait_for_writes);
    assert_eq!(lanes_of(lab, "g"), [0, 1, 2, 3]);
    hosts
}

fn fields(list: &Value, names: &[&str]) -> Value {
    let of = |item: &Value| Value::from_iter(names.iter().map(|name| item[name].clone()));
    list.as_array().unwrap().iter().map(of).collect()
}

#[track_caller]
fn expect_settled_on(lab: &Lab, node: &str) {
    eventually("the group has moved", || lab.group("g")["copies"][0]["node"] == node);
    lab.admin(&format!("wait settled --timeout {}s", PATIENCE.as_secs())).succeeds();
    let group = lab.group("g");
    let copies = fields(&group["copies"], &["node", "shard", "in_sync"]);
    assert_eq!(copies, json!([[node, 0, true], ["b-node-0", 0, true]]));
    assert_eq!(group["shards"], 1);
    assert_eq!(lanes_of(lab, "g"), [0, 1, 2, 3]);
}

fn finish(lab: &Lab, hosts: Vec<Load>) {
    hosts.iter().for_each(Load::wait_for_writes);
    assert!(hosts.iter().all(|host| host.errors() == 0));
    hosts.into_iter().for_each(|host| host.finish(lab));
    let found = lab.report("group verify g");
    assert_eq!((&found["copies_compared"], &found["blocks_different"]), (&json!(2), &json!(0)));
}

#[test]
fn imported_groups_start_at_different_lanes_and_spread_as_they_get_volumes() {
    let lab = Lab::up("--lanes 4");
    let rows = "group,volume,size_bytes,prefer_site\n\
                big,b0,1048576,a\nbig,b1,1048576,a\nbig,b2,1073741824,a\nbig,b3,512,a\nbig,b4,512,a\n\
                small,s0,67108864,b\n";
    std::fs::write(lab.path("rows.csv"), rows).unwrap();
    lab.admin("volume import rows.csv").succeeds();
    assert_eq!([lanes_of(&lab, "big"), lanes_of(&lab, "small")], [vec![0, 1, 2, 3, 0], vec![1]]);

    let mut hosts = vec![Load::start(&lab, "a", "s0")];
    for volume in ["s1", "s2"] {
        lab.wait_in_sync();
        lab.admin(&format!("volume create {volume} --group small --size 64MiB")).succeeds();
        hosts.push(Load::start(&lab, "b", volume));
    }
    assert_eq!(lanes_of(&lab, "small"), [1, 2, 3]);
    assert_eq!(fields(&lab.report("node list")["nodes"], &["copies"]), json!([[2], [2]]));
    assert!(!lab.admin("events").succeeds().contains("shard"));
    hosts.iter().for_each(Load::wait_for_writes);
    assert!(hosts.iter().all(|host| host.errors() == 0));
    hosts.into_iter().for_each(|host| host.finish(&lab));
}

#[test]
fn the_lanes_of_a_node_are_drained_rebuilt_and_removed_together() {
    let lab = Lab::up("--lanes 4 --nodes-per-site 2 --repair-after 3s");
    let hosts = spread_group(&lab);
    lab.admin("resync pause").succeeds();
    lab.admin("node drain a-node-0").succeeds();
    eventually("the move begins", || lab.group("g")["copies"][0]["node"] == "a-node-1");
    let holdings = fields(&lab.report("node list")["nodes"], &["name", "copies", "leaving_copies"]);
    assert!(holdings.as_array().unwrap().contains(&json!(["a-node-0", 0, 1])), "{holdings}");
    lab.admin("node undrain a-node-0").succeeds();
    lab.admin("resync resume").succeeds();
    expect_settled_on(&lab, "a-node-0");

    lab.admin("node drain a-node-0").succeeds();
    expect_settled_on(&lab, "a-node-1");
    lab.admin("node undrain a-node-0").succeeds();
    lab.control("kill a-node-1").succeeds();
    eventually("it is named once", || lab.group("g")["reason"] == "a-node-1 is not reporting");
    expect_settled_on(&lab, "a-node-0");
    lab.admin("node remove a-node-1").succeeds();
    assert_eq!(lab.admin("events").succeeds().matches("a copy of shard 0 moves").count(), 3);
    finish(&lab, hosts);
}

#[test]
fn a_node_that_comes_back_empty_with_fewer_lanes_takes_its_groups_again() {
    let lab = Lab::up("--lanes 4");
    let hosts = spread_group(&lab);
    lab.control("kill a-node-0").succeeds();
    lab.control("wipe a-node-0").succeeds();
    let file = lab.path("lab/config/a-node-0.toml");
    let settings = std::fs::read_to_string(&file).unwrap();
    assert!(settings.contains("lanes = 4"));
    std::fs::write(&file, settings.replace("lanes = 4", "lanes = 1")).unwrap();
    lab.control("start a-node-0").succeeds();
    assert!(std::fs::read_to_string(&file).unwrap().contains("lanes = 1"));
    expect_settled_on(&lab, "a-node-0");
    finish(&lab, hosts);
}

#[test]
fn a_node_is_needed_for_what_only_a_later_lane_holds() {
    // Both sites go down, and etcd would have no majority.
    let lab = Lab::up("--lanes 4 --catalog embedded");
    lab.admin("group create first --prefer a").succeeds();
    let rows = "group,volume,size_bytes,prefer_site\ng,v0,67108864,a\ng,v1,67108864,a\n";
    std::fs::write(lab.path("rows.csv"), rows).unwrap();
    lab.admin("volume import rows.csv").succeeds();
    lab.admin("group delete first").succeeds();
    assert_eq!(lanes_of(&lab, "g"), [1, 2]);

    lab.control("kill b").succeeds();
    lab.wait_alone_at("g", "a");
    for volume in ["v0", "v1"] {
        lab.await_connection("a", volume).write(0, &[7; 4096]).unwrap();
    }
    lab.control("kill a").succeeds();
    lab.admin("node check a-node-0").fails_saying("group g");
    lab.control("start b").succeeds();
    let plans = || lab.group("g")["promotions"][0]["shards"].clone();
    eventually("the plan names both volumes at once", || {
        plans()[0]["volumes"] == json!(["v0", "v1"])
    });
    lab.admin("group promote g --site b --accept-data-loss").succeeds();
    lab.admin("node check a-node-0").fails_saying("group g");
    lab.control("start a").succeeds();
    lab.wait_in_sync();
    eventually("all is saved", || lab.report("group diverged g")["complete"] == true);
    let saved = fields(&lab.report("group diverged g")["volumes"], &["volume", "node", "bytes"]);
    assert_eq!(saved, json!([["v0", "a-node-0", 4096], ["v1", "a-node-0", 4096]]));

    lab.control("kill a-node-0").succeeds();
    lab.admin("node check a-node-0").fails_saying("diverged");
    lab.control("start a-node-0").succeeds();
    lab.wait_in_sync();
    lab.admin("group diverged g --export saved").succeeds();
    lab.admin("group diverged g --discard").succeeds();
    lab.control("kill a-node-0").succeeds();
    lab.admin("node check a-node-0").succeeds();
}

fn give_four_lanes(lab: &Lab) {
    for node in ["a-node-0", "b-node-0"] {
        lab.control(&format!("kill {node}")).succeeds();
        let file = lab.path(&format!("lab/config/{node}.toml"));
        let settings = std::fs::read_to_string(&file).unwrap();
        std::fs::write(&file, settings.replace("lanes = 1", "lanes = 4")).unwrap();
        lab.control(&format!("start {node}")).succeeds();
        lab.wait_in_sync();
    }
}

#[test]
fn idle_groups_move_to_the_lanes_that_their_nodes_have_gained_and_keep_their_data() {
    let lab = Lab::up("--lanes 1");
    let rows = String::from_iter((1..=24).map(|n| format!("g{n},v{n},1048576,a\n")));
    std::fs::write(lab.path("rows.csv"), format!("group,volume,size_bytes,prefer_site\n{rows}"))
        .unwrap();
    lab.admin("volume import rows.csv").succeeds();
    for n in 1..=24 {
        lab.await_connection("a", &format!("v{n}")).write(0, &[n; 4096]).unwrap();
    }
    lab.admin("load-balancing off").succeeds();
    give_four_lanes(&lab);
    lab.admin("load-balancing on").succeeds();
    let moved = || (1..=24).filter(|n| lanes_of(&lab, &format!("g{n}")) != [0]).count();
    eventually("several groups have moved", || moved() >= 4);
    lab.admin(&format!("wait settled --timeout {}s", PATIENCE.as_secs())).succeeds();
    for (n, site) in (1..=24).flat_map(|n| [(n, "a"), (n, "b")]) {
        assert_eq!(lab.await_connection(site, &format!("v{n}")).read(0, 4096).unwrap(), [n; 4096]);
    }
}

#[test]
fn busy_groups_move_to_the_lanes_that_their_nodes_have_gained_even_if_one_dies_meanwhile() {
    let (lab, groups) = (Lab::up("--lanes 1"), ["g", "h", "i"]);
    groups.iter().for_each(|group| lab.add_volume(group, group, "b", "64MiB"));
    give_four_lanes(&lab);
    let hosts = Vec::from_iter(groups.map(|volume| Load::start(&lab, "b", volume)));
    // A gateway that is cut off from the manager would not find the moved copies.
    lab.control("cut b-gateway-0 manager").succeeds();
    // Under this cap the first move cannot end.
    lab.admin("resync cap 64KiB/s").succeeds();
    lab.admin("load-balancing on --threshold 1").succeeds();
    eventually("a move is announced", || {
        lab.admin("catalog backup backup.json").succeeds();
        std::fs::read_to_string(lab.path("backup.json")).unwrap().contains("\"cancelled\"")
    });
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(!lab.admin("events").succeeds().contains("moves within"));
    lab.control("heal").succeeds();
    eventually("a move begins", || {
        lab.admin("events").succeeds().contains("moves within a-node-0")
    });
    for group in groups {
        assert_eq!(fields(&lab.group(group)["copies"], &["in_sync"]), json!([[true], [true]]));
    }
    lab.wait_in_sync();
    lab.control("kill a-node-0").succeeds();
    lab.admin("wait in-sync --timeout 1s").fails_saying("not in sync");
    hosts.iter().for_each(Load::wait_for_writes);
    assert_eq!(fields(&lab.report("node list")["nodes"], &["leaving_copies"]), json!([[1], [1]]));
    lab.control("start a-node-0").succeeds();
    lab.admin("resync cap none").succeeds();
    eventually("each group has a lane of its own", || {
        BTreeSet::from(groups.map(|group| lanes_of(&lab, group))).len() == groups.len()
    });
    lab.admin("load-balancing off").succeeds();
    lab.wait_in_sync();
    assert_eq!(fields(&lab.group("g")["copies"], &["in_sync"]), json!([[true], [true]]));
    finish(&lab, hosts);
}
