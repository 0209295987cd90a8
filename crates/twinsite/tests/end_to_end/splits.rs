//! A cut link and a lost site, under verified load at both sites.

use crate::harness::{Expect, Lab, Load, MIB, SITES, eventually};

/// For each site a group that prefers it, with a host at each site.
struct Scene {
    groups: [Group; 2],
    lab: Lab,
}

struct Group {
    name: String,
    prefers: &'static str,
    near: Load,
    far: Load,
}

impl Scene {
    fn start() -> Scene {
        let lab = Lab::up("");
        let groups = [("a", "b"), ("b", "a")].map(|(prefers, other)| {
            let (name, volume) = (format!("prefers-{prefers}"), format!("v{prefers}"));
            lab.add_volume(&volume, &name, prefers, "64MiB");
            let [near, far] = [prefers, other].map(|site| Load::start(&lab, site, &volume));
            Group { name, prefers, near, far }
        });
        let scene = Scene { groups, lab };
        scene.wait_until_whole();
        assert_eq!(scene.hosts().map(Load::errors).sum::<u64>(), 0, "errors with no fault");
        scene
    }

    fn hosts(&self) -> impl Iterator<Item = &Load> {
        self.groups.iter().flat_map(|group| [&group.near, &group.far])
    }

    fn wait_until_whole(&self) {
        self.lab.wait_in_sync();
        self.hosts().for_each(Load::wait_for_writes);
    }

    fn expect_identical_copies(self) {
        for Group { name, near, far, .. } in self.groups {
            near.finish(&self.lab);
            far.finish(&self.lab);
            let found = self.lab.report(&format!("group verify {name}"));
            let counts = ["copies_compared", "blocks_different", "blocks_damaged", "blocks_lost"];
            assert_eq!(counts.map(|count| &found[count]), [2, 0, 0, 0], "{found}");
            let status = self.lab.group(&name);
            assert_eq!(status["state"], "in-sync");
            assert!(status["at_risk"].is_null() && status["resync"].is_null(), "{status}");
        }
    }
}

#[test]
fn one_site_goes_on_after_both_have_restarted_without_the_link() {
    let lab = Lab::with_volume("8MiB");
    let data = lab.fill("a", "v", 0, 4096);
    lab.wait_in_sync();
    // Without the witness neither node is removed when the other stops.
    let steps = ["pause witness-0", "kill a-node-0", "kill b-node-0", "cut a b"];
    for step in steps.into_iter().chain(["resume witness-0", "start a", "start b"]) {
        lab.control(step).succeeds();
    }
    let mut group = lab.group("g");
    eventually("one site has the group", || {
        group = lab.group("g");
        group["state"] == "single-site" && group["serving_sites"][0].is_string()
    });
    let winner = group["serving_sites"][0].as_str().unwrap();
    lab.expect_contents(winner, "v", &data);
    lab.fill(winner, "v", 0, 4096);
}

#[test]
fn after_a_cut_each_group_carries_on_at_its_preferred_site() {
    let scene = Scene::start();
    for _ in 0..2 {
        scene.lab.control("cut a b").succeeds();
        for Group { name, prefers, near, far } in &scene.groups {
            near.wait_for_writes();
            far.wait_for_errors();
            let served_at_the_loser = far.served();
            scene.lab.wait_alone_at(name, prefers);
            eventually("the exposure is reported", || {
                scene.lab.group(name)["at_risk"]["writes"].as_u64() > Some(0)
            });
            near.wait_for_writes();
            far.wait_for_errors();
            assert_eq!(far.served(), served_at_the_loser);
        }
        scene.lab.control("heal").succeeds();
        scene.wait_until_whole();
    }
    assert_eq!(scene.hosts().map(Load::disconnections).sum::<u64>(), 0);
    scene.expect_identical_copies();
}

#[test]
fn when_a_site_is_killed_every_group_carries_on_at_the_other() {
    let scene = Scene::start();
    for (lost, survivor) in SITES.into_iter().zip(SITES.into_iter().rev()) {
        scene.lab.control(&format!("kill {lost}")).succeeds();
        for Group { name, prefers, near, far } in &scene.groups {
            if *prefers == survivor { near } else { far }.wait_for_writes();
            scene.lab.wait_alone_at(name, survivor);
        }
        scene.lab.control(&format!("start {lost}")).succeeds();
        scene.wait_until_whole();
    }
    scene.expect_identical_copies();
}

#[test]
fn a_power_loss_of_everything_loses_no_acknowledged_write() {
    let scene = Scene::start();
    for site in ["witness", "a", "b"] {
        scene.lab.control(&format!("power-loss {site}")).succeeds();
    }
    scene.lab.control("up --detach").succeeds();
    scene.wait_until_whole();
    scene.expect_identical_copies();
}

#[test]
fn a_wiped_node_is_rebuilt_while_its_gateway_forwards() {
    let scene = Scene::start();
    scene.lab.control("kill a-node-0").succeeds();
    scene.lab.control("wipe a-node-0").succeeds();
    scene.hosts().for_each(Load::wait_for_writes);
    scene.lab.control("start a-node-0").succeeds();
    scene.wait_until_whole();
    scene.expect_identical_copies();
}

#[test]
fn a_node_whose_disk_hangs_is_left_behind_and_comes_back() {
    let scene = Scene::start();
    scene.lab.control("disk-fault b-node-0 hang").succeeds();
    scene.groups.iter().for_each(|group| scene.lab.wait_alone_at(&group.name, "a"));
    scene.hosts().for_each(Load::wait_for_writes);
    scene.lab.control("disk-fault b-node-0 none").succeeds();
    scene.wait_until_whole();
    scene.expect_identical_copies();
}

#[test]
fn a_group_that_is_created_during_a_cut_reports_no_loss() {
    let lab = Lab::with_volume("1MiB");
    lab.split(&[("g", "a")]);
    lab.add_volume("w", "new", "a", "1MiB");
    assert_eq!(lab.group("new")["warnings"], serde_json::json!([]));
    assert!(!lab.admin("events").succeeds().contains("possible loss"));
}

#[test]
fn a_group_that_is_created_while_a_site_is_down_gets_its_other_copy_when_that_returns() {
    let lab = Lab::with_volume("8MiB");
    lab.control("kill a").succeeds();
    lab.add_volume("born", "young", "a", "4MiB");
    let mut expected = lab.fill("b", "born", 0, 4 * MIB);
    lab.admin("snapshot create s --group young").succeeds();
    lab.admin("volume clone born@s twin").succeeds();
    lab.admin("volume grow born --size 8MiB").succeeds();
    eventually("it is at risk", || lab.group("young")["at_risk"]["site"] == "b");
    assert_eq!(lab.group("young")["state"], "single-site");
    lab.admin("group promote young --site a --accept-data-loss").fails_saying("young");

    lab.control("power-loss b").succeeds();
    lab.control("start b").succeeds();
    lab.control("wipe a-node-0").succeeds();
    lab.control("start a").succeeds();
    lab.wait_in_sync();
    lab.expect_mirrored("young", "twin", &expected);
    expected.resize(8 * MIB as usize, 0);
    lab.control("kill b").succeeds();
    lab.wait_alone_at("young", "a");
    lab.expect_contents("a", "born", &expected);
}
