//! Planned work under load: no host sees it, and nothing is shown as a fault.

use serde_json::json;

use crate::harness::{Expect, Lab, Load, MIB, eventually};

fn nodes_at(lab: &Lab, site: &str) -> Vec<String> {
    let copies = lab.group("g")["copies"].as_array().unwrap().clone();
    let there = copies.iter().filter(|copy| copy["site"] == site);
    there.map(|copy| copy["node"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_node_under_maintenance_is_no_fault_and_is_rebuilt_only_once_its_time_is_up() {
    let lab = Lab::up("--nodes-per-site 2 --repair-after 1s");
    lab.add_volume("v", "g", "a", "64MiB");
    let (at_a, at_b) = (nodes_at(&lab, "a").remove(0), nodes_at(&lab, "b").remove(0));
    let health = || lab.report("status")["summary"]["health"].clone();
    lab.admin("maintenance begin a-nod-0").fails_saying("no process, machine or site is called");
    lab.admin("maintenance begin a --for 0s").fails_saying("between a second and 30 days");
    assert_eq!(
        lab.report(&format!("maintenance begin {at_a}"))["single_site_groups"],
        json!(["g"])
    );
    lab.admin(&format!("maintenance begin {at_b} --dry-run")).fails_saying("would be refused");

    lab.control(&format!("kill {at_a}")).succeeds();
    lab.admin("group switchover g --site a").fails_saying("nothing was changed");
    lab.wait_alone_at("g", "b");
    let data = lab.fill("a", "v", 0, MIB);
    lab.admin("maintenance begin witness").fails_saying("g could stop");
    lab.admin("group switchover g --site a").fails_saying("nothing was changed");
    lab.admin("maintenance end --timeout 0s").fails_saying("does not report");
    assert_eq!(health(), "maintenance");
    assert_eq!(nodes_at(&lab, "a"), [at_a.as_str()]);
    assert!(lab.group("g")["at_risk"]["writes"].as_u64() > Some(0));

    lab.control("kill b-gateway-0").succeeds();
    eventually("another fault is not hidden", || health() == "at-risk");
    lab.control("start b-gateway-0").succeeds();
    lab.admin(&format!("maintenance begin {at_a} --for 1s")).succeeds();
    lab.expect_mirrored("g", "v", &data);
}

#[test]
fn copies_are_added_and_dropped_and_the_sites_switched_with_no_error_at_a_host() {
    let lab = Lab::up("--nodes-per-site 2");
    lab.add_volume("v", "g", "auto", "64MiB");
    lab.admin("volume create old --group g --size 8MiB").succeeds();
    lab.admin("group create wide --shards 2").succeeds();
    lab.admin("group set wide --copies-per-site 2").fails_saying("no further node");
    lab.admin("group set g --copies-per-site 3").fails_saying("1 or 2 copies");
    let (data, load) = (lab.fill("b", "old", 0, 8 * MIB), Load::start(&lab, "a", "v"));
    for (copies, site) in [(2, "b"), (1, "a"), (2, "b")] {
        lab.admin(&format!("group set g --copies-per-site {copies}")).succeeds();
        lab.admin("wait settled").succeeds();
        assert_eq!([nodes_at(&lab, "a").len(), nodes_at(&lab, "b").len()], [copies; 2]);
        assert_eq!(lab.report("group verify g")["copies_compared"], 2 * copies);
        lab.admin(&format!("group switchover --all --site {site}")).succeeds();
        let group = lab.group("g");
        assert_eq!((&group["prefer"], &group["prefer_auto"]), (&json!(site), &json!(true)));
        lab.wait_in_sync();
        load.wait_for_writes();
    }
    assert_eq!(load.errors(), 0);

    // It is the dead copy that goes.
    let dead = nodes_at(&lab, "b").remove(1);
    lab.control(&format!("kill {dead}")).succeeds();
    eventually("it is missed", || lab.group("g")["state"] == "degraded");
    eventually("the others serve", || {
        lab.admin("group set g --copies-per-site 1").output().unwrap().status.success()
    });
    eventually("one copy is left", || nodes_at(&lab, "b").len() == 1);
    assert_ne!(nodes_at(&lab, "b"), [dead.as_str()]);
    lab.control(&format!("start {dead}")).succeeds();
    load.finish(&lab);
    lab.expect_mirrored("g", "old", &data);
}

#[test]
fn dropping_a_copy_of_every_group_leaves_the_nodes_even() {
    let lab = Lab::up("--nodes-per-site 2");
    for number in 0..8 {
        lab.admin(&format!("group create g{number} --copies-per-site 2")).succeeds();
    }
    lab.admin("wait witness").succeeds();
    lab.admin("group set --all --copies-per-site 1").succeeds();
    let nodes = lab.report("node list")["nodes"].as_array().unwrap().clone();
    assert!(nodes.iter().all(|node| node["copies"] == 4), "{nodes:?}");
}

#[test]
fn a_copy_that_is_being_moved_away_is_not_counted_on() {
    let lab = Lab::up("--nodes-per-site 2");
    lab.add_volume("v", "g", "a", "64MiB");
    lab.fill("a", "v", 0, 8 * MIB);
    lab.admin("wait witness").succeeds();
    let (old, far) = (nodes_at(&lab, "a").remove(0), nodes_at(&lab, "b").remove(0));
    let new = if old == "a-node-0" { "a-node-1" } else { "a-node-0" };
    lab.admin("resync pause").succeeds();
    lab.admin(&format!("node drain {old}")).succeeds();
    eventually("the move has begun", || nodes_at(&lab, "a").len() == 2);
    let begin = |targets: &str| lab.admin(&format!("maintenance begin {targets} --dry-run"));
    eventually("the far node may stop", || begin(&far).output().unwrap().status.success());
    begin(&format!("{far} {new}")).fails_saying("would be refused");
}

fn may_stop(lab: &Lab, node: &str) -> bool {
    lab.admin(&format!("maintenance begin {node} --dry-run")).output().unwrap().status.success()
}

/// An idle group whose copy on `b-node-0` is in sync, although the manager knows of this fault of its disk.
fn idle_group_with(fault: &str) -> Lab {
    let stage = |_| {
        let lab = Lab::with_volume("1MiB");
        eventually("either may stop", || may_stop(&lab, "a-node-0") && may_stop(&lab, "b-node-0"));
        // By the end of these, the copy has synced the last records of the volume's creation.
        lab.admin("maintenance begin a-node-0").succeeds();
        lab.admin("maintenance end --now").succeeds();
        lab.control(&format!("disk-fault b-node-0 {fault}")).succeeds();
        let is_known = || {
            let status = lab.admin("status").succeeds();
            ["Free space on b-node-0", "disk of b-node-0"].iter().any(|it| status.contains(it))
        };
        let is_in_sync = || lab.group("g")["state"] == "in-sync";
        eventually(&format!("the manager knows of the fault {fault}"), || {
            is_known() || !is_in_sync()
        });
        assert!(!may_stop(&lab, "a-node-0"), "{fault}");
        // A copy whose journal was syncing just then has left, which would explain any refusal.
        (is_known() && is_in_sync()).then_some(lab)
    };
    (0..5).find_map(stage).expect("the copy leaves each time")
}

#[test]
fn a_copy_on_a_full_or_failing_disk_is_not_counted_on() {
    for fault in ["nearly-full", "hang", "fail-sync"] {
        let lab = idle_group_with(fault);
        lab.admin("group switchover g --site b").fails_saying("nothing was changed");
        eventually("the faulty one may stop", || may_stop(&lab, "b-node-0"));

        // Neither counts for being the better of two bad ones.
        lab.control("disk-fault a-node-0 nearly-full").succeeds();
        eventually("it is full", || {
            lab.report("status")["full_nodes"].as_array().unwrap().contains(&json!("a-node-0"))
        });
        for site in ["a", "b"] {
            assert!(!may_stop(&lab, &format!("{site}-node-0")), "{fault}, site {site}");
            lab.admin(&format!("group switchover g --site {site}"))
                .fails_saying("nothing was changed");
        }
    }
}

#[test]
fn the_hosts_that_a_stale_site_would_refuse_are_named() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("group create strict --when-stale refuse").succeeds();
    lab.admin("volume create ledger --group strict --size 1MiB").succeeds();
    let _open = ["v", "ledger"].map(|volume| lab.connect("a", volume));
    let named =
        |node| lab.report(&format!("maintenance begin {node} --dry-run"))["open_volumes"].take();
    lab.admin("wait witness").succeeds();
    eventually("only that site's are", || {
        [named("a-node-0"), named("b-node-0")] == [json!(["ledger"]), json!([])]
    });
}

#[test]
fn a_held_site_is_not_left_to_serve_alone() {
    let lab = Lab::up("");
    lab.admin("group create g --prefer b --resume manual").succeeds();
    lab.admin("volume create v --group g --size 1MiB").succeeds();
    lab.split(&[("g", "b")]);
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    lab.admin("wait witness").succeeds();
    lab.admin("group switchover g --site a").fails_saying("group resume");
    lab.admin("maintenance begin b --dry-run").fails_saying("would be refused");
    lab.admin("group resume g --site a").succeeds();
    eventually("it may now", || {
        lab.admin("group switchover g --site a").output().unwrap().status.success()
    });
}
