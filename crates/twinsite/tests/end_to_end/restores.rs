//! Rollbacks and clones take effect at once, and stay right whatever happens to the copies.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde_json::json;

use crate::harness::{Expect, KIB, Lab, MIB, SITES, eventually, noise};
use crate::snapshots::{dirty, rewrite, take};

#[test]
fn a_rollback_ends_every_connection_keeps_what_it_replaces_and_is_backed_up_as_a_change() {
    let lab = Lab::with_volume("4MiB");
    let backup = format!("backup update kept --group g --gateway {}", lab.gateway("b"));
    lab.admin("volume create gone --group g --size 1MiB").succeeds();
    let mut good = rewrite(&lab, &vec![0; 4 << 20], 1, 0, 3 * MIB);
    take(&lab, "good");
    let gone = lab.fill("a", "gone", 0, MIB);
    lab.admin("volume delete gone --force").succeeds();
    lab.admin("volume create new --group g --size 1MiB").succeeds();
    lab.admin("volume grow v --size 5MiB").succeeds();
    good.resize(5 << 20, 0);
    let bad = rewrite(&lab, &good, 2, 3 * MIB - 64 * KIB, 2 * MIB);
    let new = lab.fill("a", "new", 0, MIB);
    lab.admin(&backup).succeeds();

    let [mut host, mut reader] = ["v", "v@good"].map(|export| lab.connect("b", export));
    let outcome = lab.report("group rollback g --to good");
    assert_eq!((&outcome["volumes"], &outcome["unchanged"]), (&json!(["v"]), &json!(["new"])));
    assert!(host.read(0, 512).is_err() && host.write(0, &[1; 512]).is_err());
    assert_eq!(reader.read(0, 512).unwrap(), good[..512]);
    for site in SITES {
        for (export, image) in [("v", &good), ("v@before-rollback-1", &bad), ("new", &new)] {
            lab.expect_contents(site, export, image);
        }
    }
    assert_eq!(lab.report(&backup)["read_bytes"], 64 * KIB);
    lab.run("qemu-img", &format!("compare kept/2/v.qcow2 {}", lab.uri("a", "v"))).succeeds();

    lab.admin("group rollback g --to before-rollback-1 --keep-as undone").succeeds();
    lab.expect_contents("b", "v", &bad);
    lab.admin("volume undelete gone").succeeds();
    lab.expect_contents("b", "gone", &gone);
    lab.admin("group rollback g --to other").fails_saying("has no snapshot other");
    lab.admin("group rollback g --to good --keep-as undone").fails_saying("already has a snapshot");
}

#[test]
fn a_rollback_and_a_clone_from_a_split_reach_the_other_site_and_a_new_disk() {
    let lab = Lab::with_volume("8MiB");
    let first = rewrite(&lab, &vec![0; 8 << 20], 1, 0, 8 * MIB);
    take(&lab, "first");
    let bad = rewrite(&lab, &first, 2, MIB, MIB);
    lab.split(&[("g", "a")]);
    let bad = rewrite(&lab, &bad, 3, 4 * MIB, MIB);
    lab.admin("group rollback g --to first --keep-as bad").succeeds();
    let now = rewrite(&lab, &first, 4, 6 * MIB + 512, 512);
    take(&lab, "after");
    lab.admin("volume clone v@bad clone").succeeds();
    lab.admin("snapshot delete first --group g").succeeds();
    let expect_all_at = |site| {
        lab.wait_alone_at("g", site);
        for (export, image) in [("v@bad", &bad), ("clone", &bad), ("v@after", &now), ("v", &now)] {
            lab.expect_contents(site, export, image);
        }
        assert_eq!(
            dirty(&lab, site, "v@after", "bad"),
            [(MIB, MIB), (4 * MIB, MIB), (6 * MIB, 4 * KIB)]
        );
    };

    lab.control("heal").succeeds();
    lab.wait_in_sync();
    lab.control("kill a-node-0").succeeds();
    expect_all_at("b");
    lab.control("wipe a-node-0").succeeds();
    lab.control("start a-node-0").succeeds();
    lab.wait_in_sync();
    assert_eq!(lab.report("group verify g")["blocks_different"], 0);
    lab.control("kill b-node-0").succeeds();
    expect_all_at("a");
}

#[test]
fn a_rollback_under_load_is_one_instant_in_all_shards_and_outlasts_a_loss_of_power() {
    let lab = Lab::up("--nodes-per-site 2");
    lab.admin("group create g --prefer a --shards 2").succeeds();
    let volumes = ["v0", "v1", "v2", "v3"];
    for volume in volumes {
        lab.admin(&format!("volume create {volume} --group g --size 1MiB")).succeeds();
    }
    take(&lab, "blank");
    let (mut hosts, acknowledged) =
        (volumes.map(|volume| lab.connect("a", volume)), AtomicU64::new(0));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            (1_u64..1 << 16).try_for_each(|count| {
                let written = hosts[count as usize % 4].write(0, &count.to_le_bytes().repeat(64));
                written.map(|()| acknowledged.store(count, Relaxed))
            })
        });
        eventually("the host writes", || acknowledged.load(Relaxed) > 8);
        lab.admin("group rollback g --to blank --keep-as kept").succeeds();
    });
    for verb in ["power-loss", "start"] {
        SITES.into_iter().for_each(|site| _ = lab.control(&format!("{verb} {site}")).succeeds());
    }
    lab.wait_in_sync();
    let count = |export: &str| {
        u64::from_le_bytes(*lab.connect("b", export).read(0, 512).unwrap().first_chunk().unwrap())
    };
    assert_eq!(volumes.map(count), [0; 4]);
    let (mut kept, last) =
        (volumes.map(|it| count(&format!("{it}@kept"))), acknowledged.into_inner());
    kept.sort_unstable();
    assert_eq!(kept, [last - 3, last - 2, last - 1, last]);
}

#[test]
fn a_promotion_gives_up_the_rollbacks_of_the_split_and_never_makes_a_clone_of_zeros() {
    let lab = Lab::with_volume("1MiB");
    let early = lab.fill("a", "v", 0, MIB);
    take(&lab, "early");
    let split = rewrite(&lab, &early, 1, 0, 64 * KIB);
    lab.split(&[("g", "a")]);
    lab.admin("group rollback g --to early --keep-as late").succeeds();
    lab.admin("volume clone v@early again").succeeds();
    lab.admin("volume clone v@late lost").succeeds();
    lab.control("kill a-node-0").succeeds();
    eventually("the preview names the rollback", || {
        let preview = lab.admin("group promote g --site b").output().unwrap().stdout;
        String::from_utf8_lossy(&preview).contains("the rollback to early is undone")
    });
    lab.admin("group promote g --site b --accept-data-loss").succeeds();
    lab.expect_contents("b", "v", &split);
    lab.expect_contents("b", "again", &early);
    assert!(lab.try_connect("b", "lost").is_err());
    lab.expect_status_says(&["given up clone lost"]);
    lab.admin("group rollback g --to late").fails_saying("has given up snapshot late");
    lab.admin("volume delete lost").succeeds();
    lab.admin("snapshot delete late --group g").succeeds();

    lab.control("heal").succeeds();
    lab.control("start a-node-0").succeeds();
    lab.wait_in_sync();
    assert_eq!(lab.report("group verify g")["blocks_different"], 0);
}

#[test]
fn a_clone_shares_its_blocks_holds_its_snapshot_and_outlives_its_volume() {
    let lab = Lab::with_volume("16MiB");
    let golden = rewrite(&lab, &vec![0; 16 << 20], 1, 0, 16 * MIB);
    take(&lab, "golden");
    lab.admin("volume grow v --size 20MiB").succeeds();
    for name in ["c0", "c1", "c2", "c3"] {
        let clone = lab.report(&format!("volume clone v@golden {name}"));
        assert_eq!(
            (&clone["size_bytes"], &clone["clone_of"]),
            (&json!(16 * MIB), &json!("v@golden"))
        );
    }
    lab.wait_for_metric("manager-0", "twinsite_clones", 4);
    let mut own = golden.clone();
    own[512..1024].copy_from_slice(&noise(2, 512));
    lab.connect("b", "c0").write(512, &own[512..1024]).unwrap();
    lab.run("qemu-img", &format!("compare {} {}", lab.uri("a", "c1"), lab.uri("b", "v@golden")))
        .succeeds();
    for (command, words) in [
        ("snapshot delete golden --group g", "clones depend on snapshot golden"),
        ("volume clone v new", "as VOLUME@SNAPSHOT"),
        ("volume clone v@other new", "has no snapshot other"),
        ("volume clone c0@golden new", "newer than snapshot golden"),
        ("volume clone v@golden c1", "already"),
    ] {
        lab.admin(command).fails_saying(words);
    }

    for verb in ["kill", "wipe", "start"] {
        lab.control(&format!("{verb} b-node-0")).succeeds();
    }
    lab.wait_in_sync();
    lab.admin("volume delete v --force --purge").succeeds();
    lab.admin("snapshot delete golden --group g").succeeds();
    for node in ["a-node-0", "b-node-0"] {
        eventually("the blocks are stored once", || {
            (16 * MIB..24 * MIB).contains(&lab.stored_bytes(node))
        });
    }
    for site in SITES {
        lab.expect_contents(site, "c0", &own);
        lab.expect_contents(site, "c3", &golden);
    }
}
