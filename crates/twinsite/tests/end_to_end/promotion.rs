//! A survivor that is lost in the middle of a resync, and returns after the other site's promotion.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde_json::Value;

use crate::harness::nbd::TRIM;
use crate::harness::{CRAWL, Expect, KIB, Lab, MIB, PATIENCE, copied, eventually};

const SIZE: usize = 48 << 20;

/// Site b has been promoted and written to, and site a's node is still off.
struct Scene {
    lab: Lab,
    /// The volume as site a last served it.
    diverged: Vec<u8>,
    promoted: Vec<u8>,
}

impl Scene {
    fn start() -> Scene {
        let lab = Lab::with_volume("48MiB");
        let mut promoted = lab.fill("a", "v", 0, SIZE as u64);
        lab.split(&[("g", "a")]);
        let mut diverged = promoted.clone();
        overwrite(&lab, "a", &mut diverged, 0, 32 * MIB);
        overwrite(&lab, "a", &mut diverged, 36 * MIB + 512, 512);
        lab.connect("a", "v").call(TRIM, 40 * MIB, MIB, &[]).unwrap();
        diverged[40 << 20..41 << 20].fill(0);
        eventually("the exposure is known", || {
            lab.group("g")["at_risk"]["writes"].as_u64() > Some(32)
        });

        lab.admin(CRAWL).succeeds();
        lab.control("heal").succeeds();
        lab.wait_for_resync("g", |resync| copied(resync) >= 256 * KIB);
        let mut connected = lab.await_connection("b", "v");
        lab.control("kill a-node-0").succeeds();
        eventually("the group is unavailable", || lab.group("g")["state"] == "unavailable");
        assert!(connected.read(0, 4 * KIB).is_err(), "it served without a promotion");
        assert!(
            lab.try_connect("b", "v").and_then(|mut it| it.read(0, 4 * KIB)).is_err(),
            "it served without a promotion"
        );

        let preview = lab.admin("group promote g --site b").output().unwrap();
        let stakes = String::from_utf8_lossy(&preview.stdout);
        assert!(
            stakes.contains("on site a alone since 2") && stakes.contains("at least"),
            "{stakes}"
        );
        assert!(!preview.status.success() && lab.group("g")["state"] == "unavailable");
        lab.admin("group promote g --site b --accept-data-loss").succeeds();
        lab.expect_contents("b", "v", &promoted);
        overwrite(&lab, "b", &mut promoted, 44 * MIB, 8 * KIB);
        Scene { lab, diverged, promoted }
    }

    /// The files must hold exactly the blocks in which the two images differ, as `node` had them.
    fn expect_diverged(&self, volume: &Value, node: &str) {
        let list = Path::new(volume["path"].as_str().unwrap());
        let (raw, list) = (fs::read(list.with_extension("raw")), fs::read_to_string(list));
        let (raw, list, mut restored) = (raw.unwrap(), list.unwrap(), self.promoted.clone());
        for line in list.lines() {
            let [offset, len, kind] = line.split(' ').collect::<Vec<_>>()[..] else {
                panic!("{line}")
            };
            let [offset, len] = [offset, len].map(|number| number.parse::<usize>().unwrap());
            match (kind, offset..offset + len) {
                ("data", range) => restored[range.clone()].copy_from_slice(&raw[range]),
                ("zero", range) => restored[range].fill(0),
                _ => panic!("{line}"),
            }
        }
        assert!(restored == self.diverged, "the extents do not restore what {node} had");
        let blocks = self.diverged.chunks(4096).zip(self.promoted.chunks(4096));
        assert_eq!(volume["bytes"], 4096 * blocks.filter(|(old, new)| old != new).count());
        assert_eq!(volume["extents"], list.lines().count());
        assert_eq!((&volume["volume"], &volume["node"]), (&"v".into(), &node.into()));
    }
}

fn overwrite(lab: &Lab, site: &str, image: &mut [u8], offset: u64, len: u64) {
    image[offset as usize..][..len as usize].copy_from_slice(&lab.fill(site, "v", offset, len));
}

#[test]
fn an_ex_survivor_never_serves_what_it_gave_up_and_keeps_it_for_export() {
    let scene = Scene::start();
    let lab = &scene.lab;
    lab.admin("group diverged g --export out").fails_saying("nothing was exported");
    lab.control("start a-node-0").succeeds();
    lab.expect_contents("a", "v", &scene.promoted[..4 << 20]);
    eventually("something is given up", || lab.group("g")["diverged_bytes"].as_u64() > Some(0));
    let at_risk = || lab.group("g")["at_risk"]["writes"].as_u64();
    eventually("the write since the promotion is counted", || at_risk().is_some());
    assert_eq!(at_risk(), Some(1), "what was given up is no longer at risk");
    assert_eq!(lab.report("group diverged g")["complete"], false);
    lab.admin("group diverged g --discard").fails_saying("may give up more");

    lab.admin("resync cap none").succeeds();
    lab.expect_mirrored("g", "v", &scene.promoted);
    let kept = lab.report("group diverged g");
    assert_eq!(kept["complete"], true);
    scene.expect_diverged(&kept["volumes"][0], "a-node-0");
    lab.expect_status_says(&["33.0 MiB given up, see `group diverged g`"]);

    lab.admin("group diverged g --discard").fails_saying("no export has all that a-node-0 keeps");
    let exported = lab.report("group diverged g --export out");
    assert_eq!(exported["volumes"][0]["exported"], true);
    assert!(exported["volumes"][0]["path"].as_str().unwrap().contains("/out/a-node-0/"));
    lab.admin("group diverged g --export out").fails_saying("not empty");
    lab.admin("group diverged g --discard").succeeds();
    scene.expect_diverged(&exported["volumes"][0], "a-node-0");
    assert_eq!(lab.group("g")["diverged_bytes"], 0);
    assert!(lab.files("a-node-0", "diverged").iter().all(|it| it.read_dir().unwrap().count() == 0));
    assert_eq!(
        lab.admin("events").succeeds().matches("keeps the extents that it gives up").count(),
        1
    );
}

#[test]
fn what_is_diverged_outlives_power_losses_on_the_way() {
    let scene = Scene::start();
    let lab = &scene.lab;
    lab.admin("resync cap 2MiB/s").succeeds();
    for least in [MIB, 4 * MIB, 8 * MIB] {
        lab.control("start a-node-0").succeeds();
        eventually("more is given up", || lab.group("g")["diverged_bytes"].as_u64() > Some(least));
        lab.control("power-loss a-node-0").succeeds();
    }
    eventually("the node is missed", || lab.group("g")["state"] == "single-site");
    lab.admin("group diverged g --export early").fails_saying("a-node-0 keeps");
    lab.control("start a-node-0").succeeds();
    lab.admin("resync cap none").succeeds();
    lab.expect_mirrored("g", "v", &scene.promoted);
    scene.expect_diverged(&lab.report("group diverged g --export out")["volumes"][0], "a-node-0");
}

#[test]
fn what_is_diverged_outlives_the_loss_of_a_file_and_goes_unexported_only_by_consent() {
    let scene = Scene::start();
    let lab = &scene.lab;
    lab.admin("resync cap none").succeeds();
    lab.control("start a-node-0").succeeds();
    lab.expect_mirrored("g", "v", &scene.promoted);
    let kept = lab.report("group diverged g");
    let list = Path::new(kept["volumes"][0]["path"].as_str().unwrap());
    fs::remove_file(list.with_extension("raw")).unwrap();
    scene.expect_diverged(&lab.report("group diverged g --export out")["volumes"][0], "a-node-0");

    lab.control("kill a-node-0").succeeds();
    fs::remove_file(list.with_extension("exported")).unwrap();
    fs::remove_dir_all(list.with_file_name("copy")).unwrap();
    lab.control("start a-node-0").succeeds();
    eventually("the mark is gone", || {
        lab.report("group diverged g")["volumes"][0]["exported"] == false
    });
    lab.expect_mirrored("g", "v", &scene.promoted);
    lab.admin("group diverged g --export failed").fails_saying("incomplete");
    lab.admin("group diverged g --discard").fails_saying("--accept-data-loss");
    lab.admin("group diverged g --discard --accept-data-loss").succeeds();
    assert!(lab.files("a-node-0", "diverged").iter().all(|it| it.read_dir().unwrap().count() == 0));
}

#[test]
fn what_is_diverged_stays_listed_after_the_copy_has_moved() {
    let scene = Scene::start();
    let lab = &scene.lab;
    lab.control("start a-node-0").succeeds();
    lab.control("add-node --site a").succeeds();
    lab.admin("node drain a-node-0").succeeds();
    lab.admin("resync cap none").succeeds();
    lab.admin(&format!("wait settled --timeout {}s", PATIENCE.as_secs())).succeeds();
    assert_eq!(lab.group("g")["copies"][0]["node"], "a-node-1");

    // Neither then remembers that the node ever had a copy.
    for step in ["kill manager", "kill a-node-0", "start a-node-0", "start manager"] {
        lab.control(step).succeeds();
    }
    eventually("it is listed", || lab.group("g")["diverged_bytes"].as_u64() > Some(0));
    lab.admin("node remove a-node-0").fails_saying("diverged");
    scene.expect_diverged(&lab.report("group diverged g --export out")["volumes"][0], "a-node-0");
    lab.admin("group diverged g --discard").succeeds();
    lab.admin("node remove a-node-0").succeeds();
    lab.expect_mirrored("g", "v", &scene.promoted);
}

#[test]
fn a_group_that_cannot_save_keeps_what_is_diverged_while_another_saves() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("catalog backup only-g").succeeds();
    let backup = fs::read_to_string(lab.path("only-g")).unwrap();
    let is_id = |word: &&str| word.len() == 32 && u128::from_str_radix(word, 16).is_ok();
    let obstacle = Path::new("diverged").join(backup.split('"').find(is_id).unwrap());
    let obstacles = Vec::from_iter(lab.lanes("a-node-0").iter().map(|lane| lane.join(&obstacle)));
    lab.add_volume("w", "h", "a", "8MiB");
    let promoted = lab.fill("a", "v", 0, 64 * KIB);
    lab.split(&[("g", "a"), ("h", "a")]);
    let diverged = lab.fill("a", "v", 0, 64 * KIB);
    lab.fill("a", "w", 0, 8 * MIB);
    lab.control("kill a-node-0").succeeds();
    lab.control("heal").succeeds();
    for group in ["g", "h"] {
        eventually("the group is unavailable", || lab.group(group)["state"] == "unavailable");
        lab.admin(&format!("group promote {group} --site b --accept-data-loss")).succeeds();
    }

    for obstacle in &obstacles {
        fs::create_dir_all(obstacle.parent().unwrap()).unwrap();
        fs::write(obstacle, "").unwrap();
    }
    lab.control("start a-node-0").succeeds();
    eventually("g cannot save", || lab.group("g").to_string().contains("cannot save"));
    eventually("h is in sync", || lab.group("h")["state"] == "in-sync");
    lab.control("kill a-node-0").succeeds();
    obstacles.iter().for_each(|obstacle| fs::remove_file(obstacle).unwrap());
    lab.control("start a-node-0").succeeds();
    lab.expect_mirrored("g", "v", &promoted);
    lab.admin("group diverged g --discard").fails_saying("no export has all that a-node-0 keeps");
    let exported = lab.report("group diverged g --export out");
    assert_eq!(exported["volumes"][0]["exported"], true);
    Scene { lab, diverged, promoted }.expect_diverged(&exported["volumes"][0], "a-node-0");
}

/// Also returns what volume `v` has been filled with.
fn two_copies_a_site() -> (Lab, Vec<u8>) {
    let lab = Lab::up("--nodes-per-site 2");
    lab.admin("group create g --prefer a --copies-per-site 2").succeeds();
    lab.admin("volume create v --group g --size 1MiB").succeeds();
    let data = lab.fill("a", "v", 0, MIB);
    (lab, data)
}

#[test]
fn an_ex_survivor_keeps_its_writes_though_its_sibling_was_admitted_first() {
    let (lab, promoted) = two_copies_a_site();
    lab.split(&[("g", "a")]);
    let diverged = lab.fill("a", "v", 0, MIB);
    for step in ["kill a-node-0", "kill a-node-1", "wipe a-node-1", "heal"] {
        lab.control(step).succeeds();
    }
    eventually("the group is unavailable", || lab.group("g")["state"] == "unavailable");
    lab.admin("group promote g --site b --accept-data-loss").succeeds();

    lab.control("start a-node-1").succeeds();
    eventually("the sibling is admitted", || lab.group("g")["state"] == "degraded");
    lab.control("start a-node-0").succeeds();
    lab.expect_mirrored("g", "v", &promoted);
    lab.admin("group diverged g --discard").fails_saying("no export has all that a-node-0 keeps");
    let exported = lab.report("group diverged g --export out");
    assert_eq!(exported["volumes"][0]["exported"], true);
    Scene { lab, diverged, promoted }.expect_diverged(&exported["volumes"][0], "a-node-0");
}

/// Status and the preview both have the `complaint`, and promotion waits for a further flag.
fn promote_older_image(lab: &Lab, complaint: &str) {
    eventually("status tells of the image", || {
        lab.group("g")["reason"].as_str().is_some_and(|reason| reason.contains(complaint))
    });
    let preview = lab.admin("group promote g --site b").output().unwrap();
    assert!(String::from_utf8_lossy(&preview.stdout).contains(complaint), "{preview:?}");
    lab.admin("group promote g --site b --accept-data-loss").fails_saying("--accept-older-image");
    assert_eq!(lab.group("g")["state"], "unavailable");
    lab.admin("group promote g --site b --accept-data-loss --accept-older-image").succeeds();
    assert!(lab.admin("events").succeeds().contains(complaint));
}

#[test]
fn a_copy_that_left_early_can_be_promoted_and_its_sibling_keeps_the_rest() {
    let (lab, promoted) = two_copies_a_site();
    lab.wait_in_sync();
    lab.control("kill b-node-1").succeeds();
    let diverged = lab.fill("a", "v", 0, MIB);
    lab.control("kill b-node-0").succeeds();
    lab.fill("a", "v", 0, 4 * KIB);
    for step in
        ["kill a-node-0", "kill a-node-1", "wipe a-node-0", "wipe a-node-1", "start b-node-1"]
    {
        lab.control(step).succeeds();
    }
    promote_older_image(&lab, "the image on b-node-1 is from 2");
    lab.expect_contents("b", "v", &promoted);

    for node in ["a-node-0", "a-node-1", "b-node-0"] {
        lab.control(&format!("start {node}")).succeeds();
    }
    lab.expect_mirrored("g", "v", &promoted);
    lab.admin("group diverged g --discard").fails_saying("no export has all that b-node-0 keeps");
    let exported = lab.report("group diverged g --export out");
    assert_eq!(exported["volumes"][0]["exported"], true);
    Scene { lab, diverged, promoted }.expect_diverged(&exported["volumes"][0], "b-node-0");
}

#[test]
fn a_disk_from_before_the_split_is_promoted_only_with_the_operator_s_knowledge() {
    let lab = Lab::with_volume("1MiB");
    let old = lab.fill("a", "v", 0, MIB);
    lab.control("kill b-node-0").succeeds();
    lab.run("cp", "-a lab/b-node-0 old").succeeds();
    lab.control("start b-node-0").succeeds();
    lab.wait_in_sync();
    lab.fill("a", "v", 0, 4 * KIB);
    lab.split(&[("g", "a")]);
    for step in ["kill a-node-0", "kill b-node-0", "wipe b-node-0"] {
        lab.control(step).succeeds();
    }
    lab.run("cp", "-aT old lab/b-node-0").succeeds();
    lab.control("start b-node-0").succeeds();

    promote_older_image(&lab, "the image on b-node-0 is of unknown age");
    lab.expect_contents("b", "v", &old);
}

#[test]
fn a_promoted_copy_saves_the_staged_block_that_its_image_has_lost() {
    let lab = Lab::with_volume("48MiB");
    let old = lab.fill("a", "v", 0, MIB);
    // The pass records the last commit, and the restart makes a checkpoint that has every block.
    lab.admin("group verify g").succeeds();
    lab.control("kill b-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    lab.wait_in_sync();
    lab.split(&[("g", "a")]);
    let new = lab.fill("a", "v", 0, 32 * MIB);
    let (path, at) = lab.find_block("b-node-0", &old[..4096]).unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(b"rot", at).unwrap();

    lab.admin(CRAWL).succeeds();
    lab.control("heal").succeeds();
    lab.wait_for_resync("g", |resync| copied(resync) >= 256 * KIB);
    lab.control("kill a-node-0").succeeds();
    eventually("the group is unavailable", || lab.group("g")["state"] == "unavailable");
    lab.admin("group promote g --site b --accept-data-loss").succeeds();

    eventually("the block is saved", || lab.group("g")["diverged_bytes"] == 4096);
    let kept = lab.report("group diverged g");
    let raw = Path::new(kept["volumes"][0]["path"].as_str().unwrap()).with_extension("raw");
    assert!(fs::read(raw).unwrap()[..4096] == new[..4096]);
    eventually("site b serves its old image", || {
        lab.try_connect("b", "v")
            .and_then(|mut it| it.read(4 * KIB, 4 * KIB))
            .is_ok_and(|read| read == old[4096..8192])
    });
    assert!(lab.connect("b", "v").read(0, 4 * KIB).is_err(), "a staged block was served");
}
