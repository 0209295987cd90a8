//! What an operator sees and can do when a group has lost shards in both sites.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::harness::{Expect, Host, KIB, Lab, Load, MIB, SITES, Way, eventually};

const PROMOTE: &str = "group promote g --site a --accept-data-loss";
const JOIN: &str = "--accept-older-image --accept-unordered-images";

/// Group `g` has volume `v` in shard 0 and volume `w` in shard 1.
struct Scene {
    lab: Lab,
    v: Vec<u8>,
    w: Vec<u8>,
    /// The group's copies at the start.
    copies: Vec<Value>,
}

impl Scene {
    fn start(flags: &str) -> Scene {
        let lab = Lab::up(flags);
        lab.admin("group create g --prefer a --shards 2").succeeds();
        for (shard, volume) in ["v", "w"].into_iter().enumerate() {
            let created = lab.report(&format!("volume create {volume} --group g --size 8MiB"));
            assert_eq!(created["shard"], shard);
        }
        let [v, w] = ["v", "w"].map(|volume| lab.fill("a", volume, 0, MIB));
        lab.wait_in_sync();
        let copies = lab.group("g")["copies"].as_array().unwrap().clone();
        Scene { lab, v, w, copies }
    }

    fn node(&self, site: &str, shard: u16) -> &str {
        let copy = self.copies.iter().find(|it| it["site"] == site && it["shard"] == shard);
        copy.unwrap()["node"].as_str().unwrap()
    }

    fn control(&self, verb: &str, copies: &[(&str, u16)]) {
        for (site, shard) in copies {
            self.lab.control(&format!("{verb} {}", self.node(site, *shard))).succeeds();
        }
    }

    fn expect_held(&self, site: &str) {
        let group = self.lab.group("g");
        assert!(group["held_sites"].as_array().unwrap().contains(&json!(site)), "{group}");
        self.lab.expect_status_says(&["images of different moments", "group rollback g"]);
        let read = self.lab.try_connect(site, "v").and_then(|mut it| it.read(0, KIB));
        assert!(read.is_err(), "a host at site {site} has read joined images");
    }

    fn cross(&self) {
        self.control("kill", &[("a", 0), ("b", 1)]);
        eventually("the group goes on with both sites", || {
            let group = self.lab.group("g");
            group["needs_both_sites"] == true && group["state"] == "single-site"
        });
    }

    /// Neither site then has an ordered image, so writes go on. The group stays crossed until `resync resume`.
    fn cross_with_empty_disks(&self) {
        self.lab.admin("resync pause").succeeds();
        self.cross();
        for verb in ["wipe", "start"] {
            self.control(verb, &[("a", 0), ("b", 1)]);
        }
    }

    /// Returns once a write to each volume has been refused.
    fn expect_writes_to_be_refused(&self) {
        let hosts = [("b", "v"), ("a", "w")].map(|(site, volume)| self.lab.connect(site, volume));
        std::thread::scope(|scope| {
            for mut host in hosts {
                scope.spawn(move || assert!(host.write(0, &[1; 4096]).is_err()));
            }
        });
    }

    fn expect_preview(&self, phrases: &[&str]) {
        eventually(&format!("the preview says {phrases:?}"), || {
            let preview = self.lab.admin("group promote g --site a").output().unwrap();
            let text = String::from_utf8([preview.stdout, preview.stderr].concat()).unwrap();
            !preview.status.success() && phrases.iter().all(|phrase| text.contains(phrase))
        });
    }

    /// Volume `v` must be gone, not empty, and its shard must take new volumes.
    fn give_up_v(&self) {
        let lab = &self.lab;
        lab.admin(&format!("{PROMOTE} --give-up-lost-volumes")).succeeds();
        lab.expect_contents("a", "w", &self.w);
        eventually("the volume is gone", || {
            lab.report("volume list")["volumes"].as_array().unwrap().len() == 1
        });
        assert!(lab.admin("events").succeeds().contains("volume v had no image at either site"));
        assert_eq!(lab.report("volume create new --group g --size 1MiB")["shard"], 0);
        lab.fill("a", "new", 0, MIB);
    }
}

#[test]
fn a_crossed_group_is_shown_as_it_is_and_can_be_administered() {
    let scene = Scene::start("--nodes-per-site 2");
    let lab = &scene.lab;
    let loads = [("a", "left"), ("b", "right")].map(|(site, volume)| {
        lab.admin(&format!("volume create {volume} --group g --size 8MiB")).succeeds();
        Load::start(lab, site, volume)
    });
    scene.cross_with_empty_disks();
    eventually("both sites serve", || lab.group("g")["serving_sites"] == json!(["a", "b"]));
    eventually("each site has writes at risk", || {
        let shares = lab.group("g")["at_risk_by_site"].take();
        [0, 1].iter().all(|site| shares[site]["writes"].as_u64() > Some(0))
    });
    lab.expect_status_says(&["AT RISK", "part at each site", "only at site a", "only at site b"]);
    lab.expect_status_says(&["Keep the link up"]);
    let doctor = String::from_utf8(lab.admin("doctor").output().unwrap().stdout).unwrap();
    for site in SITES {
        assert!(doctor.contains(&format!("g, which site {site} does not serve")), "{doctor}");
    }
    lab.admin("wait in-sync --timeout 0s").fails_saying("only some of its shards");
    lab.admin(PROMOTE).fails_saying("a current copy is reachable");
    for change in ["create x --group g --size 1MiB", "grow x --size 2MiB", "delete x"] {
        lab.admin(&format!("volume {change}")).succeeds();
    }

    lab.admin("resync resume").succeeds();
    lab.wait_in_sync();
    loads.into_iter().for_each(|load| load.finish(lab));
}

#[test]
fn a_process_or_a_claimed_grant_can_read_a_group_that_refuses_writes() {
    let scene = Scene::start("--nodes-per-site 2");
    let claimed = Host::start(&scene.lab, Way::Grant, "a", "v");
    scene.cross();
    scene.expect_writes_to_be_refused();
    for host in [claimed, Host::start(&scene.lab, Way::Process, "b", "v")] {
        assert!(host.connect().read(0, MIB).unwrap() == scene.v[..MIB as usize]);
    }
}

#[test]
fn a_group_that_refuses_writes_refuses_a_rollback_until_it_takes_them_again() {
    let scene = Scene::start("--nodes-per-site 2");
    let lab = &scene.lab;
    lab.admin("snapshot create s --group g").succeeds();
    let w = lab.fill("a", "w", 0, MIB);
    scene.cross();
    lab.admin("group rollback g --to s").fails_saying("takes no writes");
    lab.expect_contents("a", "w", &w);
    scene.control("start", &[("a", 0), ("b", 1)]);
    lab.wait_in_sync();
    lab.admin("group rollback g --to s").succeeds();
    lab.expect_contents("a", "w", &scene.w);
}

#[test]
fn a_crossed_group_with_the_link_cut_is_promoted_only_where_that_helps() {
    let scene = Scene::start("--nodes-per-site 2");
    let lab = &scene.lab;
    scene.cross();
    scene.expect_writes_to_be_refused();
    lab.expect_status_says(&["takes no writes"]);
    for site in SITES {
        lab.expect_contents(site, "v", &scene.v);
        lab.expect_contents(site, "w", &scene.w);
    }
    let mut connected = lab.connect("b", "v");
    lab.control("cut a b").succeeds();
    lab.expect_status_says(&["DOWN", "needs link", "Mend the link, and nothing is lost"]);
    lab.admin(PROMOTE).fails_saying("mend the link");

    scene.control("start", &[("a", 0)]);
    eventually("site a is promoted", || lab.admin(PROMOTE).output().unwrap().status.success());
    lab.expect_contents("a", "v", &scene.v);
    lab.expect_contents("a", "w", &scene.w);
    assert!(connected.read(0, 4 * KIB).is_err());
    assert!(lab.try_connect("b", "v").and_then(|mut it| it.read(0, 4 * KIB)).is_err());
}

#[test]
fn a_crossed_group_takes_writes_again_once_the_site_that_is_still_short_has_left() {
    let scene = Scene::start("--nodes-per-site 2");
    let lab = &scene.lab;
    scene.cross();
    scene.control("start", &[("b", 1)]);
    eventually("site a has left", || {
        lab.admin("events").succeeds().contains("site b carries on alone")
    });
    lab.fill("b", "v", 0, MIB);
    lab.fill("b", "w", 0, MIB);

    lab.control("power-loss b").succeeds();
    scene.control("start", &[("a", 0)]);
    eventually("site a is promoted", || lab.admin(PROMOTE).output().unwrap().status.success());
    lab.expect_contents("a", "v", &scene.v);
    lab.expect_contents("a", "w", &scene.w);
}

#[test]
fn a_promotion_that_borrows_an_image_says_which_volumes_go_back() {
    let scene = Scene::start("--nodes-per-site 2");
    let lab = &scene.lab;
    scene.control("kill", &[("a", 0)]);
    eventually("site a has dropped out", || {
        lab.admin("events").succeeds().contains("site b carries on alone")
    });
    let v = lab.fill("b", "v", 0, MIB);
    lab.fill("b", "w", 0, MIB);
    scene.control("kill", &[("b", 1)]);

    let back = format!("volume w goes back: the image on {} is from 2", scene.node("a", 1));
    let phrases = [&back, "volume v stays current", "order of writes is no longer promised"];
    scene.expect_preview(&phrases);
    for phrase in phrases {
        lab.admin(PROMOTE).fails_saying(phrase);
    }
    lab.admin(&format!("{PROMOTE} --accept-older-image"))
        .fails_saying("add --accept-unordered-images");
    lab.admin(&format!("{PROMOTE} {JOIN}")).succeeds();
    for site in SITES {
        scene.expect_held(site);
        lab.admin(&format!("group resume --all --site {site}")).succeeds();
    }
    let events = lab.report("events").to_string();
    let (_, promoted) = events.split_once("promoted at site a").unwrap();
    assert!(phrases.iter().all(|phrase| promoted.contains(phrase)), "{events}");
    for site in SITES {
        lab.expect_contents(site, "v", &v);
        lab.expect_contents(site, "w", &scene.w);
    }

    scene.control("start", &[("a", 0), ("b", 1)]);
    lab.expect_mirrored("g", "w", &scene.w);
    assert_eq!(lab.report("group diverged g")["volumes"][0]["volume"], "w");
}

/// Site a leaves whole. Site b writes to `w` and then to `v`, and loses `w`. Returns what it wrote to `v`.
fn lose_a_shard_of_the_survivor(scene: &Scene) -> Vec<u8> {
    let lab = &scene.lab;
    lab.admin("resync pause").succeeds();
    scene.control("kill", &[("a", 0), ("a", 1)]);
    eventually("site a has dropped out", || {
        lab.admin("events").succeeds().contains("site b carries on alone")
    });
    lab.fill("b", "w", 0, MIB);
    let v = lab.fill("b", "v", 0, MIB);
    scene.control("kill", &[("b", 1)]);
    scene.control("start", &[("a", 0), ("a", 1)]);
    eventually("the preview offers the whole image", || {
        let preview = lab.admin("group promote g --site b").output().unwrap();
        String::from_utf8_lossy(&preview.stdout).contains("site a's image is taken whole")
    });
    v
}

#[test]
fn a_survivor_that_has_lost_a_shard_goes_on_from_the_whole_image_of_the_other_site() {
    let scene = Scene::start("--nodes-per-site 2");
    let lab = &scene.lab;
    lose_a_shard_of_the_survivor(&scene);
    let promote = "group promote g --site b --accept-data-loss";
    lab.admin(promote).fails_saying("--accept-older-image");
    lab.admin(promote).arg("--accept-older-image").succeeds();
    for site in SITES {
        lab.expect_contents(site, "v", &scene.v);
        lab.expect_contents(site, "w", &scene.w);
    }

    scene.control("start", &[("b", 1)]);
    lab.admin("resync resume").succeeds();
    lab.expect_mirrored("g", "v", &scene.v);
    eventually("the newer writes to both volumes are kept", || {
        let diverged = lab.report("group diverged g");
        let kept = diverged["volumes"].as_array().unwrap();
        ["v", "w"].iter().all(|name| kept.iter().any(|it| it["volume"] == *name))
    });
}

#[test]
fn a_promotion_does_what_its_preview_said_or_nothing() {
    let scene = Scene::start("--nodes-per-site 2");
    let lab = &scene.lab;
    lose_a_shard_of_the_survivor(&scene);
    let plan = || {
        let preview = lab.admin("group promote g --site b --json").output().unwrap();
        serde_json::from_slice::<Value>(&preview.stdout).unwrap()["promotions"][0].take()
    };
    let promote = format!("group promote g --site b --accept-data-loss {JOIN}");
    let (far, near) = (scene.node("a", 0), scene.node("b", 0));

    // The hosts at site b could not use one of the images, and no others are taken in their place.
    lab.control(&format!("cut {far} {near}")).succeeds();
    lab.admin(&promote).fails_saying(&format!("image on {far}, which site b does not reach"));
    lab.control("heal").succeeds();

    let whole = plan();
    assert_eq!(whole["takes_other_site"], true);
    let insist = format!("{promote} --plan {}", whole["id"].as_str().unwrap());
    scene.control("kill", &[("a", 0)]);
    eventually("only joined images are left", || plan()["unordered"] == true);
    lab.admin(&insist).fails_saying("no longer do what its preview said");
    assert_eq!(lab.group("g")["state"], "unavailable");

    scene.control("start", &[("a", 0)]);
    eventually("the whole image is back", || plan() == whole);
    lab.admin(&insist).succeeds();
    lab.expect_contents("b", "v", &scene.v);
    lab.expect_contents("b", "w", &scene.w);
}

#[test]
fn a_survivor_with_one_disk_from_before_the_split_and_one_dead_takes_the_whole_newer_image() {
    let scene = Scene::start("--nodes-per-site 2");
    let lab = &scene.lab;
    crate::rollbacks::back_up(lab, &[scene.node("a", 0)]);
    let [v, w] = ["v", "w"].map(|volume| lab.fill("a", volume, 0, MIB));
    lab.wait_in_sync();
    lab.control("cut a b").succeeds();
    eventually("site a goes on alone", || lab.group("g")["state"] == "single-site");
    lab.fill("a", "v", MIB, KIB);
    scene.control("kill", &[("a", 1)]);
    crate::rollbacks::restore(lab, &[scene.node("a", 0)]);
    lab.control("heal").succeeds();

    scene.expect_preview(&["site b's image is taken whole"]);
    lab.admin(&format!("{PROMOTE} --accept-older-image")).succeeds();
    lab.expect_contents("a", "v", &v);
    lab.expect_contents("a", "w", &w);
}

#[test]
fn the_operator_may_prefer_the_newest_images_to_the_order_of_writes() {
    let scene = Scene::start("--nodes-per-site 2");
    let v = lose_a_shard_of_the_survivor(&scene);
    let promote = "group promote g --site b --accept-data-loss --keep-newest-images";
    scene.lab.admin(promote).fails_saying("may hold a write while another lacks an earlier one");
    scene.lab.admin(&format!("{promote} {JOIN}")).succeeds();
    scene.lab.admin("group resume g --site b").succeeds();
    scene.lab.expect_contents("b", "v", &v);
    scene.lab.expect_contents("b", "w", &scene.w);
}

#[test]
fn a_rollback_brings_the_images_that_a_promotion_has_joined_to_one_instant() {
    let scene = Scene::start("--nodes-per-site 2");
    let lab = &scene.lab;
    lab.admin("snapshot create hourly --group g").succeeds();
    lab.fill("b", "w", 0, MIB);
    scene.control("kill", &[("a", 0)]);
    eventually("site a has dropped out", || {
        lab.admin("events").succeeds().contains("site b carries on alone")
    });
    let v = lab.fill("b", "v", 0, MIB);
    scene.control("kill", &[("b", 1)]);
    scene.expect_preview(&["order of writes is no longer promised", "back to snapshot hourly"]);
    let all = "group promote --all --site a --accept-data-loss";
    lab.admin(&format!("{all} --accept-older-image")).fails_saying("--accept-unordered-images");
    lab.admin(&format!("{all} {JOIN}")).succeeds();

    // A later snapshot has the joined images, so a rollback to it lets nobody in.
    lab.admin("snapshot create late --group g").succeeds();
    lab.admin("group rollback g --to late").succeeds();
    scene.expect_held("a");
    lab.admin("group rollback g --to hourly --keep-as joined").succeeds();
    for (export, image) in [("v", &scene.v), ("w", &scene.w), ("v@joined", &v)] {
        lab.expect_contents("a", export, image);
    }
}

#[test]
fn a_forgotten_snapshot_that_only_one_shard_still_has_is_not_rolled_back_to() {
    let scene = Scene::start("--nodes-per-site 2 --catalog embedded");
    let lab = &scene.lab;
    lab.admin("catalog backup old").succeeds();
    scene.control("kill", &[("a", 0)]);
    eventually("site a has dropped out", || {
        lab.admin("events").succeeds().contains("site b carries on alone")
    });
    lab.admin("snapshot create half --group g").succeeds();
    scene.control("kill", &[("b", 1)]);
    scene.expect_preview(&["order of writes is no longer promised"]);
    lab.admin(&format!("{PROMOTE} {JOIN}")).succeeds();

    crate::origins::restore_the_old_catalog(lab);
    let found = || lab.report("snapshot list")["snapshots"][0].clone();
    eventually("it is listed as given up", || found()["state"] == "given-up");
    let rollback = format!("group rollback g --to {}", found()["name"].as_str().unwrap());
    lab.admin(&rollback).fails_saying("given up");
}

#[test]
fn a_rollback_to_a_forgotten_snapshot_of_joined_images_lets_nobody_in() {
    let scene = Scene::start("--nodes-per-site 2 --catalog embedded");
    let lab = &scene.lab;
    lab.admin("catalog backup old").succeeds();
    scene.control("kill", &[("a", 0)]);
    eventually("site a has dropped out", || {
        lab.admin("events").succeeds().contains("site b carries on alone")
    });
    scene.control("kill", &[("b", 1)]);
    scene.expect_preview(&["order of writes is no longer promised"]);
    lab.admin(&format!("{PROMOTE} {JOIN}")).succeeds();
    lab.admin("snapshot create joined --group g").succeeds();

    crate::origins::restore_the_old_catalog(lab);
    let found = || lab.report("snapshot list")["snapshots"][0].clone();
    eventually("it is listed", || found()["state"] == "ready");
    lab.admin(&format!("group rollback g --to {}", found()["name"].as_str().unwrap())).succeeds();
    scene.expect_held("a");
}

#[test]
fn a_shard_whose_disks_were_both_replaced_is_diverged_only_on_request() {
    let scene = Scene::start("--nodes-per-site 2");
    let lab = &scene.lab;
    let mut host = lab.connect("a", "v");
    for verb in ["kill", "wipe", "start"] {
        scene.control(verb, &[("a", 0), ("b", 0)]);
    }
    lab.expect_status_says(&["no image within reach (volumes: v)", "group promote g --site a"]);
    scene.expect_preview(&["volume v has no image", "w stays current", "--give-up-lost-volumes"]);
    lab.admin(&format!("{PROMOTE} --accept-older-image")).fails_saying("volume v has no image");
    assert!(host.read(0, 4 * KIB).is_err());

    scene.give_up_v();
    assert!(host.read(0, 4 * KIB).is_err(), "a lost volume must not read as zeros");
    lab.expect_mirrored("g", "w", &scene.w);
}

#[test]
fn a_snapshot_outlives_the_volumes_that_are_given_up() {
    let scene = Scene::start("--nodes-per-site 2");
    let lab = &scene.lab;
    lab.admin("snapshot create s --group g").succeeds();
    for verb in ["kill", "wipe", "start"] {
        scene.control(verb, &[("a", 0), ("b", 0)]);
    }
    scene.expect_preview(&["volume v has no image", "w stays current"]);
    eventually("the preview gives up no snapshot", || {
        let preview = lab.admin("group promote g --site a").output().unwrap().stdout;
        let preview = String::from_utf8(preview).unwrap();
        preview.contains("volume v has no image") && !preview.contains("snapshots are given up")
    });
    scene.give_up_v();
    lab.wait_in_sync();
    assert_eq!(lab.report("snapshot list")["snapshots"][0]["state"], "ready");

    lab.connect("a", "w").write(0, &[7; 4096]).unwrap();
    let new = lab.connect("a", "new").read(0, MIB).unwrap();
    let outcome = lab.report("group rollback g --to s");
    assert_eq!((&outcome["volumes"], &outcome["unchanged"]), (&json!(["w"]), &json!(["new"])));
    lab.admin("volume clone w@s clone").succeeds();
    for (volume, data) in [("w", &scene.w), ("clone", &scene.w), ("new", &new)] {
        lab.expect_contents("b", volume, data);
    }
}

#[test]
fn a_lost_shard_starts_again_on_a_new_node_and_disks_that_turn_up_keep_its_volumes() {
    let scene = Scene::start("--nodes-per-site 2");
    let lab = &scene.lab;
    let lost = [("a", 0), ("b", 0)];
    scene.control("kill", &lost);
    scene.expect_preview(&["volume v has no image"]);
    lab.admin(&format!("{PROMOTE} --give-up-lost-volumes")).fails_saying("add a node");
    assert_eq!(lab.report("volume list")["volumes"][0]["pending"], false);
    lab.control("add-node --site a").succeeds();
    scene.give_up_v();

    // The node at site a has lost its placement, and the one at site b has not.
    scene.control("start", &lost);
    lab.expect_mirrored("g", "w", &scene.w);
    let of_v = |report: Value| {
        let volumes = report["volumes"].as_array().unwrap().iter();
        Vec::from_iter(volumes.filter(|it| it["volume"].as_str().unwrap().ends_with("-v")).cloned())
    };
    eventually("both have kept all of the volume", || {
        let kept = of_v(lab.report("group diverged g"));
        kept.len() == 2 && kept.iter().all(|it| it["bytes"] == 8 * MIB)
    });
    for kept in of_v(lab.report("group diverged g --export out")) {
        let raw = fs::read(Path::new(kept["path"].as_str().unwrap()).with_extension("raw"));
        assert!(raw.unwrap().starts_with(&scene.v), "{kept}");
    }
}

#[test]
fn a_lost_shard_is_diverged_after_its_nodes_have_been_removed() {
    let scene = Scene::start("--nodes-per-site 3 --repair-after 2s");
    let lab = &scene.lab;
    scene.control("kill", &[("a", 0), ("b", 0)]);
    for site in SITES {
        let node = scene.node(site, 0);
        eventually("it counts as lost", || {
            let list = lab.report("node list");
            let mut nodes = list["nodes"].as_array().unwrap().iter();
            nodes.any(|it| it["name"] == node && it["presence"] == "lost")
        });
        lab.admin(&format!("node remove {node} --accept-data-loss")).succeeds();
    }
    scene.give_up_v();
    lab.expect_mirrored("g", "w", &scene.w);
}
