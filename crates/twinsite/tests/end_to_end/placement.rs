//! Copies that move and groups that grow, under verified load at both sites.

use std::io::Read;

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use serde_json::Value;

use crate::harness::{Expect, Lab, Load, PATIENCE, SITES, eventually};

/// Groups `g0`, `g1` and so on, which prefer site a. Each has a volume with a host at each site.
struct Scene {
    hosts: Vec<Load>,
    lab: Lab,
}

impl Scene {
    fn start(flags: &str, groups: usize, copies_per_site: u8) -> Scene {
        let mut scene = Scene { hosts: Vec::new(), lab: Lab::up(flags) };
        for index in 0..groups {
            let options = format!("--prefer a --copies-per-site {copies_per_site}");
            scene.lab.admin(&format!("group create g{index} {options}")).succeeds();
            scene.add_volume(&format!("v{index}"), &format!("g{index}"), "64MiB");
        }
        scene.wait_for_writes();
        scene
    }

    fn add_volume(&mut self, volume: &str, group: &str, size: &str) {
        self.lab.admin(&format!("volume create {volume} --group {group} --size {size}")).succeeds();
        self.hosts.extend(SITES.map(|site| Load::start(&self.lab, site, volume)));
    }

    fn wait_for_writes(&self) {
        self.hosts.iter().for_each(Load::wait_for_writes);
    }

    fn wait_until_settled(&self) {
        self.lab.admin(&format!("wait settled --timeout {}s", PATIENCE.as_secs())).succeeds();
        self.wait_for_writes();
    }

    fn groups(&self) -> Vec<Value> {
        self.lab.report("status")["groups"].as_array().unwrap().clone()
    }

    fn node(&self, name: &str) -> Option<Value> {
        let nodes = self.lab.report("node list");
        nodes["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).cloned()
    }

    /// With those that it has yet to drop.
    fn copies_on(&self, name: &str) -> u64 {
        let node = self.node(name).unwrap();
        node["copies"].as_u64().unwrap() + node["leaving_copies"].as_u64().unwrap()
    }

    /// The nodes of `g0`.
    fn holders(&self) -> Vec<String> {
        let group = self.lab.group("g0");
        let copies = group["copies"].as_array().unwrap();
        copies.iter().map(|copy| copy["node"].as_str().unwrap().to_owned()).collect()
    }

    /// One of those in site a.
    fn holder(&self) -> String {
        self.holders().remove(0)
    }

    fn expect_no_errors(&self) {
        let errors: Vec<_> = self.hosts.iter().map(Load::errors).collect();
        assert!(
            errors.iter().all(|count| *count == 0),
            "{errors:?} in\n{}",
            self.lab.admin("events").succeeds()
        );
    }

    fn expect_identical_copies(self) {
        let groups = self.groups();
        self.hosts.into_iter().for_each(|host| host.finish(&self.lab));
        for group in groups {
            assert_eq!(group["state"], "in-sync", "{group}");
            let found =
                self.lab.report(&format!("group verify {}", group["name"].as_str().unwrap()));
            assert_eq!(found["copies_compared"], found["copies_wanted"], "{found}");
            assert_eq!(found["blocks_different"], 0, "{found}");
        }
    }
}

#[test]
fn a_node_that_stays_away_is_rebuilt_unaided_and_drops_its_copies_if_it_returns() {
    let scene = Scene::start("--nodes-per-site 3 --repair-after 3s", 3, 2);
    let victim = scene.holder();
    scene.lab.control(&format!("kill {victim}")).succeeds();
    eventually("its copies are elsewhere", || scene.copies_on(&victim) == 0);
    scene.wait_until_settled();
    assert_eq!(scene.node(&victim).unwrap()["presence"], "lost");

    // This manager has never told it anything.
    scene.lab.control("kill manager").succeeds();
    scene.lab.control("start manager").succeeds();
    scene.lab.control(&format!("start {victim}")).succeeds();
    eventually("it is back", || scene.node(&victim).unwrap()["presence"] == "up");
    scene.wait_until_settled();
    assert_eq!(scene.copies_on(&victim), 0);
    scene.expect_no_errors();
    scene.expect_identical_copies();
}

#[test]
fn a_sites_only_copy_is_rebuilt_across_the_link() {
    let scene = Scene::start("--nodes-per-site 2 --repair-after 3s", 1, 1);
    let victim = scene.holder();
    scene.lab.admin(&format!("node remove {victim}")).fails_saying("node drain");
    scene.lab.control(&format!("kill {victim}")).succeeds();
    eventually("its copy is elsewhere", || scene.copies_on(&victim) == 0);
    scene.wait_until_settled();
    scene.lab.admin(&format!("node remove {victim}")).succeeds();
    assert_eq!(scene.node(&victim), None);
    scene.expect_no_errors();
    scene.expect_identical_copies();
}

#[test]
fn a_current_copy_that_cannot_reach_the_other_sites_moves_so_that_it_can_catch_up() {
    let scene = Scene::start("--nodes-per-site 2", 1, 1);
    let [near, far] = <[String; 2]>::try_from(scene.holders()).unwrap();
    scene.lab.control(&format!("cut {near} {far}")).succeeds();
    eventually("its copy is elsewhere", || scene.copies_on(&near) == 0);
    scene.wait_until_settled();
    assert!(scene.holders().contains(&far), "the copy that was out has been rebuilt");
    scene.expect_identical_copies();
}

#[test]
fn nothing_moves_for_a_site_that_is_down_or_a_node_that_only_the_manager_misses() {
    assert!((0..3).any(|_| stage_a_site_that_is_down()), "site b never started in time");
}

/// Returns false if site b's holder took so long to start that it rightly counted as lost.
fn stage_a_site_that_is_down() -> bool {
    let scene = Scene::start("--nodes-per-site 3 --repair-after 2s", 1, 1);
    let (before, unheard) = (scene.holders(), scene.holder());
    scene.lab.control("kill b").succeeds();
    scene.lab.wait_alone_at("g0", "a");
    // Once a node that fell silent later counts as lost, those of site b have had their time.
    let idle = ["a-node-0", "a-node-1"].into_iter().find(|node| *node != unheard).unwrap();
    scene.lab.control(&format!("kill {idle}")).succeeds();
    eventually("it counts as lost", || scene.node(idle).unwrap()["presence"] == "lost");
    assert_eq!(scene.node("b-node-0").unwrap()["presence"], "away");
    let due = SystemTime::now() + Duration::from_secs(2);
    scene.lab.control("start b").succeeds();
    scene.lab.wait_in_sync();

    scene.lab.control(&format!("cut {unheard} manager")).succeeds();
    eventually("it counts as lost", || scene.node(&unheard).unwrap()["presence"] == "lost");
    scene.wait_for_writes();
    scene.lab.control("heal").succeeds();
    scene.wait_until_settled();
    assert_eq!(scene.holder(), unheard);
    let events = scene.lab.report("events")["events"].as_array().unwrap().clone();
    let after = scene.holders();
    scene.expect_identical_copies();
    let is_loss =
        |it: &&Value| it["message"].as_str().unwrap().starts_with("b-node-0 has been away");
    if let Some(loss) = events.iter().find(is_loss) {
        let at = humantime::parse_rfc3339(loss["at"].as_str().unwrap()).unwrap();
        assert!(at >= due, "its time at a site that was down has counted: {loss}");
        return false;
    }
    assert_eq!(after, before);
    true
}

#[test]
fn a_node_is_drained_and_removed_with_no_copy_ever_missing() {
    let scene = Scene::start("--nodes-per-site 3", 3, 2);
    let node = scene.holder();
    scene.lab.admin(&format!("node drain {node}")).succeeds();
    scene.wait_until_settled();
    assert_eq!(scene.copies_on(&node), 0);
    scene.lab.admin(&format!("node drain {}", scene.holder())).fails_saying("add a node first");
    scene.lab.admin(&format!("node undrain {node}")).succeeds();
    assert_eq!(scene.node(&node).unwrap()["duty"], "in-service");
    scene.lab.admin(&format!("node remove {node}")).succeeds();
    scene.lab.control(&format!("kill {node}")).succeeds();
    scene.wait_until_settled();

    for event in scene.lab.report("events")["events"].as_array().unwrap() {
        if event["kind"] == "arbitration" {
            let members = event["message"].as_str().unwrap().matches("-node-").count();
            assert!(members >= 4, "{event}");
        }
    }
    scene.expect_no_errors();
    scene.expect_identical_copies();
}

/// One group whose copy at site a is on the first node returned. The second node has no room.
fn scene_with_a_full_spare() -> (Scene, String, &'static str) {
    let scene = Scene::start("--nodes-per-site 2 --repair-after 2s", 1, 1);
    let old = scene.holder();
    let spare = ["a-node-0", "a-node-1"].into_iter().find(|node| *node != old).unwrap();
    scene.lab.control(&format!("disk-fault {spare} low-space")).succeeds();
    scene.lab.admin("volume create bulk --group g0 --size 4MiB").succeeds();
    scene.lab.fill("a", "bulk", 0, 4 << 20);
    (scene, old, spare)
}

fn wait_until_short_of_room(scene: &Scene) {
    eventually("the move is stuck", || scene.lab.group("g0")["resync"]["state"] == "no-room");
}

#[test]
fn a_rebuild_that_runs_out_of_room_goes_to_a_node_that_has_some() {
    let scene = Scene::start("--nodes-per-site 3 --repair-after 2s", 1, 1);
    scene.lab.admin("volume create bulk --group g0 --size 4MiB").succeeds();
    scene.lab.fill("a", "bulk", 0, 4 << 20);
    let old = scene.holder();
    scene.lab.admin("resync pause").succeeds();
    scene.lab.control(&format!("kill {old}")).succeeds();
    eventually("another node has the placement", || scene.holder() != old);
    let tight = scene.holder();
    scene.lab.control(&format!("disk-fault {tight} low-space")).succeeds();
    eventually("it has no room", || {
        scene.node(&tight).unwrap()["free_bytes"].as_u64() < Some(4 << 20)
    });
    scene.lab.admin("resync resume").succeeds();
    scene.lab.wait_in_sync();
    assert!(![old, tight].contains(&scene.holder()));
    scene.expect_identical_copies();
}

#[test]
fn a_node_that_returns_gets_its_placement_back_if_its_replacement_is_lost() {
    let scene = Scene::start("--nodes-per-site 2 --repair-after 2s", 1, 1);
    let (before, old) = (scene.holders(), scene.holder());
    let spare = ["a-node-0", "a-node-1"].into_iter().find(|node| *node != old).unwrap();
    scene.lab.admin("resync pause").succeeds();
    scene.lab.control(&format!("kill {old}")).succeeds();
    eventually("the spare has the placement", || scene.holder() == spare);
    scene.lab.control(&format!("kill {spare}")).succeeds();
    scene.lab.control(&format!("start {old}")).succeeds();
    scene.lab.admin("resync resume").succeeds();
    scene.lab.wait_in_sync();
    assert_eq!(scene.holders(), before);
    scene.expect_identical_copies();
}

/// A group with two copies a site. The first node returned was away until the second got its
/// placement, and is still down. Resyncs are paused.
fn scene_with_a_replaced_sibling() -> (Scene, String, &'static str) {
    let scene = Scene::start("--nodes-per-site 3 --repair-after 3s", 1, 2);
    let (before, old) = (scene.holders(), scene.holder());
    let is_spare = |node: &&str| before.iter().all(|holder| holder != node);
    let spare = ["a-node-0", "a-node-1", "a-node-2"].into_iter().find(is_spare).unwrap();
    scene.lab.admin("resync pause").succeeds();
    scene.lab.control(&format!("kill {old}")).succeeds();
    eventually("the spare has the placement", || scene.copies_on(spare) == 1);
    (scene, old, spare)
}

#[test]
fn a_replaced_sibling_is_kept_and_gets_its_placement_back_if_its_replacement_is_lost() {
    let (scene, old, spare) = scene_with_a_replaced_sibling();
    assert_eq!(scene.node(&old).unwrap()["leaving_copies"], 1);
    scene.lab.control(&format!("kill {spare}")).succeeds();
    scene.lab.control(&format!("start {old}")).succeeds();
    eventually("it has its placement back", || scene.node(&old).unwrap()["copies"] == 1);
    scene.lab.admin("resync resume").succeeds();
    scene.wait_until_settled();
    scene.expect_identical_copies();
}

#[test]
fn a_replaced_sibling_does_not_hold_up_the_drain_of_its_unfinished_replacement() {
    let (scene, old, spare) = scene_with_a_replaced_sibling();
    scene.lab.control(&format!("start {old}")).succeeds();
    let drain = format!("node drain {spare}");
    eventually("it is no longer lost", || {
        scene.lab.admin(&drain).output().unwrap().status.success()
    });
    eventually("the drain has finished", || scene.copies_on(spare) == 0);
    scene.lab.admin("resync resume").succeeds();
    scene.wait_until_settled();
    scene.expect_identical_copies();
}

#[test]
fn undrain_cancels_a_move_that_has_not_finished() {
    let (scene, old, spare) = scene_with_a_full_spare();
    let before = scene.holders();
    scene.lab.admin(&format!("node drain {old}")).succeeds();
    wait_until_short_of_room(&scene);
    scene.lab.admin(&format!("node undrain {old}")).succeeds();
    assert_eq!(scene.holders(), before);
    scene.wait_until_settled();
    assert_eq!(scene.copies_on(spare), 0);
    scene.expect_no_errors();
    scene.expect_identical_copies();
}

#[test]
fn a_drain_towards_a_full_node_does_not_keep_a_site_out() {
    let (scene, old, spare) = scene_with_a_full_spare();
    scene.lab.admin(&format!("node drain {old}")).succeeds();
    wait_until_short_of_room(&scene);
    scene.lab.control(&format!("kill {old}")).succeeds();
    eventually("site b is alone", || scene.lab.group("g0")["at_risk"]["site"] == "b");
    scene.lab.control(&format!("start {old}")).succeeds();
    eventually("both sites are current", || scene.lab.group("g0")["state"] == "in-sync");

    scene.lab.control(&format!("disk-fault {spare} none")).succeeds();
    eventually("the drain has finished", || scene.copies_on(&old) == 0);
    scene.wait_until_settled();
    scene.expect_identical_copies();
}

#[test]
fn nobody_stays_connected_to_a_node_that_its_copies_have_left() {
    let scene = Scene::start("--nodes-per-site 2", 1, 1);
    let lab = &scene.lab;
    // The gateways have used this group, but no host has it open.
    lab.add_volume("idle", "idle", "a", "1MiB");
    SITES.iter().for_each(|site| drop(lab.fill(site, "idle", 0, 4096)));
    // Those that the node has now, as its log tells.
    let partners = |node: &str| {
        let log = std::fs::read_to_string(lab.path(&format!("lab/logs/{node}.log"))).unwrap();
        let mut open = BTreeSet::new();
        for (event, rest) in log.lines().filter_map(|line| line.split_once(" peer=")) {
            let peer = rest.split(' ').next().unwrap().to_owned();
            match event.ends_with(" connected") {
                true => open.insert(peer),
                false => open.remove(&peer),
            };
        }
        open.iter().filter(|peer| !peer.starts_with("Witness")).count()
    };
    // One dials its partners, and the other is dialled.
    let leaving = ["a-node-0", "b-node-1"];
    for node in leaving {
        eventually("a node and both gateways are connected", || partners(node) >= 3);
    }
    for node in leaving {
        lab.admin(&format!("node drain {node}")).succeeds();
    }
    scene.wait_until_settled();
    eventually("they are left alone", || leaving.map(partners) == [0, 0]);

    for (back, away) in leaving.into_iter().zip(["a-node-1", "b-node-0"]) {
        lab.admin(&format!("node undrain {back}")).succeeds();
        lab.admin(&format!("node drain {away}")).succeeds();
    }
    scene.wait_until_settled();
    scene.expect_no_errors();
    scene.expect_identical_copies();
}

#[test]
fn added_nodes_take_their_share_with_no_restart() {
    let scene = Scene::start("", 4, 1);
    for site in SITES {
        scene.lab.control(&format!("add-node --site {site}")).succeeds();
    }
    scene.lab.admin("node add other --id 1001 --site a").fails_saying("an id of its own");
    scene.lab.admin("rebalance").succeeds();
    scene.wait_until_settled();
    for node in ["a-node-0", "a-node-1", "b-node-0", "b-node-1"] {
        assert_eq!(scene.copies_on(node), 2, "{node}");
    }
    scene.expect_no_errors();
    scene.expect_identical_copies();
}

#[test]
fn a_changed_preference_decides_the_next_cut() {
    let scene = Scene::start("", 1, 1);
    scene.lab.admin("group set g0 --prefer b").succeeds();
    scene.wait_for_writes();
    scene.expect_no_errors();
    scene.lab.control("cut a b").succeeds();
    scene.lab.wait_alone_at("g0", "b");
    scene.hosts[1].wait_for_writes();
    assert_eq!(scene.hosts[1].errors(), 0);
    scene.lab.control("heal").succeeds();
    scene.wait_until_settled();
    scene.expect_identical_copies();
}

#[test]
fn a_group_that_outgrows_its_shard_gets_more_and_still_fails_over_as_one() {
    let mut scene = Scene::start("--nodes-per-site 4", 1, 1);
    scene.add_volume("big-0", "g0", "3TiB");
    scene.add_volume("big-1", "g0", "3TiB");
    assert_eq!(scene.lab.group("g0")["shards"], 2);

    let rows = |group| (0..130).map(move |index| format!("{group},{group}-{index},4096,a\n"));
    let rows: String = rows("g0").chain(rows("new")).collect();
    let csv = format!("group,volume,size_bytes,prefer_site\n{rows}");
    std::fs::write(scene.lab.path("many.csv"), csv).unwrap();
    scene.lab.admin("volume import many.csv").succeeds();
    for group in ["g0", "new"] {
        let listed = scene.lab.report(&format!("volume list --group {group}"));
        let shards = listed["volumes"].as_array().unwrap().iter().map(|it| it["shard"].as_u64());
        assert_eq!(BTreeSet::from_iter(shards.flatten()), [0, 1, 2].into(), "{group}");
    }
    scene.wait_until_settled();
    scene.expect_no_errors();

    scene.lab.control("cut a b").succeeds();
    scene.lab.wait_alone_at("g0", "a");
    scene.hosts.iter().step_by(2).for_each(Load::wait_for_writes);
    scene.lab.control("heal").succeeds();
    scene.wait_until_settled();
    scene.expect_identical_copies();
}

#[test]
fn an_ex_survivor_that_has_been_replaced_keeps_its_whole_image_for_export() {
    let lab = Lab::up("--nodes-per-site 2 --repair-after 1s");
    lab.admin("group create g --prefer a").succeeds();
    lab.admin("volume create v --group g --size 1TiB").succeeds();
    lab.fill("a", "v", 0, 1 << 20);
    let copies = lab.group("g")["copies"].clone();
    let survivor = copies.as_array().unwrap().iter().find(|copy| copy["site"] == "a").unwrap();
    let survivor = survivor["node"].as_str().unwrap();
    lab.split(&[("g", "a")]);
    let diverged = lab.fill("a", "v", 0, 3 << 20);
    lab.control(&format!("kill {survivor}")).succeeds();
    lab.control("heal").succeeds();
    eventually("the group is unavailable", || lab.group("g")["state"] == "unavailable");
    lab.admin("group promote g --site b --accept-data-loss").succeeds();
    eventually("the survivor is replaced", || lab.group("g")["state"] == "in-sync");

    lab.control(&format!("start {survivor}")).succeeds();
    eventually("its image is kept", || {
        lab.report("group diverged g")["volumes"][0]["bytes"] == 1u64 << 40
    });
    let exported = lab.report("group diverged g --export out");
    let list = std::path::Path::new(exported["volumes"][0]["path"].as_str().unwrap());
    let mut kept = vec![0; diverged.len()];
    std::fs::File::open(list.with_extension("raw")).unwrap().read_exact(&mut kept).unwrap();
    assert!(kept == diverged);
}

#[test]
fn a_hot_node_is_relieved_under_load_unless_the_operator_has_turned_that_off() {
    // All the groups are created on one node of site a, and a fourth volume stays idle.
    let mut scene = Scene::start("--nodes-per-site 3", 0, 1);
    let spare = ["a-node-1", "a-node-2"];
    spare.iter().for_each(|node| drop(scene.lab.admin(&format!("node drain {node}")).succeeds()));
    for index in 0..3 {
        scene.lab.admin(&format!("group create g{index} --prefer a")).succeeds();
        scene.add_volume(&format!("v{index}"), &format!("g{index}"), "64MiB");
    }
    scene.lab.admin("volume create idle --group g0 --size 64MiB").succeeds();
    scene.wait_for_writes();
    eventually("the three volumes in use are listed", || {
        let top = scene.lab.report("volume top");
        let volumes = top["volumes"].as_array().unwrap();
        let rate = |volume: &Value, key: &str| volume[key].as_f64().unwrap();
        let requests = |volume: &Value| rate(volume, "writes_per_s") + rate(volume, "reads_per_s");
        assert!(volumes.is_sorted_by(|one, next| requests(one) >= requests(next) - 1e-6), "{top}");
        assert!(volumes.iter().all(|volume| volume["name"] != "idle"), "{top}");
        // Each host reads once for each write.
        let is_even =
            |it| (0.8..1.25).contains(&(rate(it, "writes_per_s") / rate(it, "reads_per_s")));
        volumes.len() == 3 && volumes.iter().all(is_even)
    });

    scene.lab.admin("load-balancing on --threshold 1").succeeds();
    scene.lab.admin("load-balancing off").succeeds();
    scene.lab.control("kill manager").succeeds();
    scene.lab.control("start manager").succeeds();
    scene.wait_until_settled();
    assert_eq!(scene.lab.report("load-balancing show")["enabled"], false);
    spare.iter().for_each(|node| drop(scene.lab.admin(&format!("node undrain {node}")).succeeds()));
    eventually("the node is hot", || scene.node("a-node-0").unwrap()["hot"] == true);
    assert_eq!(scene.copies_on("a-node-0"), 3);

    scene.lab.admin("load-balancing on").succeeds();
    eventually("each node has one group", || spare.iter().all(|node| scene.copies_on(node) == 1));
    scene.wait_until_settled();
    assert_eq!(scene.copies_on("a-node-0"), 1);
    assert!(scene.lab.admin("events --all").succeeds().contains("because a-node-0 is hot"));
    scene.expect_no_errors();
    scene.expect_identical_copies();
}
