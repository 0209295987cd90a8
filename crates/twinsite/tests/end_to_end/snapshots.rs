//! Snapshots are instants of a whole group, and the same at both sites whatever has happened since.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::harness::nbd::{Failure, TRIM};
use crate::harness::{Expect, KIB, Lab, MIB, SITES, eventually, noise};

const EPERM: u32 = 1;

pub(crate) fn take(lab: &Lab, name: &str) {
    lab.admin(&format!("snapshot create {name} --group g")).succeeds();
}

/// The name and one field of each snapshot.
fn listed(lab: &Lab, field: &str) -> Vec<String> {
    let snapshots = lab.report("snapshot list")["snapshots"].as_array().unwrap().clone();
    snapshots.iter().map(|it| format!("{} {}", it["name"], it[field]).replace('"', "")).collect()
}

/// The offset and the length of each run that has been written since `older`.
pub(crate) fn dirty(lab: &Lab, site: &str, export: &str, older: &str) -> Vec<(u64, u64)> {
    let args = format!("--json --map=qemu:dirty-bitmap:{older} {}", lab.uri(site, export));
    let runs: Vec<serde_json::Value> =
        serde_json::from_str(&lab.run("nbdinfo", &args).succeeds()).unwrap();
    let dirty = runs.iter().filter(|run| run["type"] == 1);
    dirty.map(|run| (run["offset"].as_u64().unwrap(), run["length"].as_u64().unwrap())).collect()
}

/// Writes to `v` at site a, and returns all that it then holds.
pub(crate) fn rewrite(lab: &Lab, image: &[u8], seed: u64, at: u64, len: u64) -> Vec<u8> {
    let (mut image, data) = (image.to_vec(), noise(seed, len));
    lab.connect("a", "v").write(at, &data).unwrap();
    image[at as usize..(at + len) as usize].copy_from_slice(&data);
    image
}

#[test]
fn snapshots_from_a_split_reach_the_other_site_and_a_new_disk_as_differences() {
    let lab = Lab::with_volume("16MiB");
    let first = rewrite(&lab, &vec![0; 16 << 20], 1, 0, 16 * MIB);
    take(&lab, "first");
    lab.split(&[("g", "a")]);
    let gone = rewrite(&lab, &first, 2, MIB, MIB);
    take(&lab, "gone");
    let second = rewrite(&lab, &gone, 3, 4 * MIB + 512, MIB);
    take(&lab, "second");
    lab.admin("snapshot delete gone --group g").succeeds();
    let now = rewrite(&lab, &second, 4, 4 * MIB, 512 * KIB);
    let expect_all_at = |site| {
        for (export, image) in [("v@first", &first), ("v@second", &second), ("v", &now)] {
            lab.expect_contents(site, export, image);
        }
        assert_eq!(dirty(&lab, site, "v@second", "first"), [(MIB, MIB), (4 * MIB, MIB + 4 * KIB)]);
    };
    let crossed = || {
        let stats: serde_json::Value =
            serde_json::from_str(&lab.control("link-stats --json").succeeds()).unwrap();
        stats["a_to_b_bytes"].as_u64().unwrap() + stats["b_to_a_bytes"].as_u64().unwrap()
    };

    let before = crossed();
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    assert!(crossed() - before < 4 * MIB);
    lab.control("kill a-node-0").succeeds();
    lab.wait_alone_at("g", "b");
    expect_all_at("b");

    let before = crossed();
    lab.control("wipe a-node-0").succeeds();
    lab.control("start a-node-0").succeeds();
    lab.wait_in_sync();
    assert!(crossed() - before < 21 * MIB);
    assert_eq!(lab.report("group verify g")["blocks_different"], 0);
    lab.control("kill b-node-0").succeeds();
    lab.wait_alone_at("g", "a");
    expect_all_at("a");
    let held = [format!("first {}", 2 * MIB + 4 * KIB), format!("second {}", 512 * KIB)];
    eventually("the space of each is listed", || listed(&lab, "used_bytes") == held);
}

#[test]
fn a_dirty_bitmap_marks_exactly_the_blocks_written_or_trimmed_since_an_older_snapshot() {
    let lab = Lab::with_volume("1TiB");
    let (mut host, far) = (lab.connect("a", "v"), 900 << 30);
    host.write(0, &noise(1, MIB)).unwrap();
    take(&lab, "one");
    host.write(far + 512, &[1; 512]).unwrap();
    take(&lab, "two");
    host.call(TRIM, 8 * KIB, 8 << 10, &[]).unwrap();
    take(&lab, "three");
    host.write(MIB, &[2; 512]).unwrap();
    let (trimmed, written) = ((8 * KIB, 8 * KIB), (far, 4 * KIB));
    for site in SITES {
        assert_eq!(dirty(&lab, site, "v@two", "one"), [written]);
        assert_eq!(dirty(&lab, site, "v@three", "two"), [trimmed]);
        assert_eq!(dirty(&lab, site, "v@three", "one"), [trimmed, written]);
    }
    let offered = lab.run("nbdinfo", &lab.uri("a", "v@two")).succeeds();
    assert_eq!(offered.matches("qemu:dirty-bitmap:").count(), 1, "{offered}");
}

#[test]
fn a_snapshot_is_one_instant_in_all_shards() {
    let lab = Lab::up("--nodes-per-site 2");
    lab.admin("group create g --prefer a --shards 2").succeeds();
    let volumes = ["v0", "v1", "v2", "v3"];
    for volume in volumes {
        lab.admin(&format!("volume create {volume} --group g --size 1MiB")).succeeds();
    }
    let (mut hosts, done) =
        (volumes.map(|volume| lab.connect("a", volume)), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for count in (1_u64..).take_while(|_| !done.load(Relaxed)) {
                let sector = count.to_le_bytes().repeat(64);
                hosts.iter_mut().for_each(|host| host.write(0, &sector).unwrap());
            }
        });
        let taken = scope.spawn(|| (0..10).for_each(|it| take(&lab, &format!("s{it}")))).join();
        done.store(true, Relaxed);
        taken.unwrap();
    });
    let mut last = 0;
    for number in 0..10 {
        let [counts, at_b] = SITES.map(|site| {
            volumes.map(|volume| {
                let sector =
                    lab.connect(site, &format!("{volume}@s{number}")).read(0, 512).unwrap();
                u64::from_le_bytes(*sector.first_chunk().unwrap())
            })
        });
        assert_eq!(counts, at_b);
        assert!(counts.iter().rev().is_sorted() && counts[0] <= counts[3] + 1, "{counts:?}");
        last = counts[3];
    }
    assert!(last > 0);
}

#[test]
fn a_snapshot_is_read_only_and_every_mistake_is_explained() {
    let lab = Lab::with_volume("1MiB");
    let image = lab.fill("a", "v", 0, MIB);
    take(&lab, "s");
    lab.admin("volume grow v --size 2MiB").succeeds();
    lab.admin("volume create new --group g --size 1MiB").succeeds();
    lab.run("nbdinfo", &format!("--is read-only {}", lab.uri("b", "v@s"))).succeeds();
    lab.run("qemu-img", &format!("convert -f raw {} copy.raw", lab.uri("b", "v@s"))).succeeds();
    assert!(std::fs::read(lab.path("copy.raw")).unwrap() == image);
    let mut host = lab.connect("a", "v@s");
    assert_eq!(host.write(0, &[1; 512]), Err(Failure::Refused(EPERM)));
    assert_eq!(host.call(TRIM, 0, 512, &[]).map(drop), Err(Failure::Refused(EPERM)));

    for (export, words) in [("v@other", "no such snapshot"), ("new@s", "newer than the snapshot")] {
        lab.run("qemu-img", &format!("info {}", lab.uri("a", export))).fails_saying(words);
    }
    lab.admin("group create empty --prefer a").succeeds();
    for (command, words) in [
        ("snapshot create s --group g", "already has a snapshot s"),
        ("snapshot create a@b --group g", "not a valid name"),
        ("snapshot create s --group empty", "has no volumes"),
        ("snapshot delete other --group g", "has no snapshot other"),
        ("volume delete v", "add --force"),
    ] {
        lab.admin(command).fails_saying(words);
    }
    lab.admin("volume delete new").succeeds();

    lab.admin("snapshot delete s --group g").succeeds();
    take(&lab, "s");
    assert!(host.read(0, 512).is_err(), "the name has passed to another snapshot");
    drop(host);
    lab.admin("volume delete v").fails_saying("1 snapshot(s) of group g have it");
    lab.admin("volume delete v --force").succeeds();
    lab.admin("group delete g").succeeds();
}

#[test]
fn a_promotion_keeps_the_snapshots_from_before_the_split_and_lists_the_others() {
    let lab = Lab::with_volume("1MiB");
    let early = lab.fill("a", "v", 0, MIB);
    take(&lab, "early");
    lab.split(&[("g", "a")]);
    rewrite(&lab, &early, 1, 0, 64 * KIB);
    take(&lab, "late");
    lab.control("kill a-node-0").succeeds();
    eventually("the preview names the snapshot", || {
        let preview = lab.admin("group promote g --site b").output().unwrap().stdout;
        String::from_utf8_lossy(&preview).contains("these snapshots are given up: late")
    });
    lab.admin("group promote g --site b --accept-data-loss").succeeds();
    assert_eq!(listed(&lab, "state"), ["early ready", "late given-up"]);
    lab.expect_contents("b", "v@early", &early);

    lab.control("heal").succeeds();
    lab.control("start a-node-0").succeeds();
    lab.wait_in_sync();
    lab.expect_contents("a", "v@early", &early);
    assert!(lab.try_connect("a", "v@late").is_err());
    take(&lab, "after");
    let offered = lab.run("nbdinfo", &lab.uri("a", "v@after")).succeeds();
    assert!(offered.contains("bitmap:early") && !offered.contains("bitmap:late"), "{offered}");
    lab.run("qemu-img", &format!("info {}", lab.uri("a", "v@late")))
        .fails_saying("given that snapshot up");
}

#[test]
fn no_snapshot_leaves_out_a_volume_that_the_catalog_has_forgotten() {
    let lab = Lab::up("--nodes-per-site 2 --catalog embedded");
    lab.admin("group create g --prefer a --shards 2").succeeds();
    lab.admin("volume create v --group g --size 1MiB").succeeds();
    lab.admin("catalog backup old").succeeds();
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    let image = lab.fill("a", "w", 0, MIB);
    for verb in ["kill", "wipe", "start"] {
        lab.control(&format!("{verb} manager-0")).succeeds();
    }
    eventually("the catalog is restored", || {
        lab.admin("catalog restore old").output().unwrap().status.success()
    });
    lab.wait_in_sync();
    lab.admin("snapshot create s --group g").fails_saying("catalog adopt");
    eventually("the volume is adopted", || {
        lab.admin("catalog adopt").output().unwrap().status.success()
    });
    take(&lab, "s");
    lab.expect_contents("b", "w@s", &image);
}

#[test]
fn deleting_a_snapshot_makes_room_for_a_resync_on_a_copy_that_is_out() {
    let lab = Lab::with_volume("24MiB");
    lab.control("disk-fault b-node-0 small").succeeds();
    let mut image = rewrite(&lab, &vec![0; 24 << 20], 1, 0, 24 * MIB);
    take(&lab, "old");
    let kept = rewrite(&lab, &image, 2, MIB, 23 * MIB);
    take(&lab, "kept");
    image = rewrite(&lab, &kept, 3, 2 * MIB, 22 * MIB);
    lab.split(&[("g", "a")]);
    image = rewrite(&lab, &image, 4, MIB / 2, 23 * MIB);
    lab.control("heal").succeeds();
    lab.expect_status_says(&["b-node-0 is short of space to catch up"]);

    lab.admin("snapshot delete old --group g").succeeds();
    lab.wait_in_sync();
    lab.control("kill a-node-0").succeeds();
    lab.wait_alone_at("g", "b");
    lab.expect_contents("b", "v@kept", &kept);
    lab.expect_contents("b", "v", &image);
}

#[test]
fn a_bitmap_is_exact_since_a_snapshot_that_is_older_than_all_volumes_of_its_shard() {
    let lab = Lab::up("--nodes-per-site 2 --lanes 1");
    lab.admin("group create g --prefer a --shards 2").succeeds();
    for (volume, snapshot) in [("v", "monday"), ("w", "tuesday")] {
        lab.admin(&format!("volume create {volume} --group g --size 1MiB")).succeeds();
        lab.fill("a", volume, 0, 8192);
        take(&lab, snapshot);
    }
    let args = format!("--json --map=qemu:dirty-bitmap:monday {}", lab.uri("a", "w@tuesday"));
    let map: Vec<serde_json::Value> =
        serde_json::from_str(&lab.run("nbdinfo", &args).succeeds()).unwrap();
    let dirty = Vec::from_iter(map.iter().filter(|it| it["type"] == 1));
    assert!(matches!(dirty[..], [it] if it["offset"] == 0 && it["length"] == 8192), "{map:?}");
}

/// To 0.4.1 the id in `V@S~ID` is a part of the snapshot's name, and a relay makes it so here.
#[test]
fn a_copy_says_that_its_gateway_is_too_old() {
    let lab = Lab::with_volume("1MiB");
    take(&lab, "s");
    let (relay, gateway) = (TcpListener::bind("127.0.0.1:0").unwrap(), lab.gateway("a"));
    let copy = format!("volume copy v@s new --group g --gateway {}", relay.local_addr().unwrap());
    std::thread::spawn(move || {
        for client in relay.incoming().flatten() {
            let (server, mut sent) = (TcpStream::connect(&gateway).unwrap(), Vec::new());
            std::thread::scope(|scope| {
                scope.spawn(|| std::io::copy(&mut &server, &mut &client));
                let mut byte = [0];
                while (&client).read_exact(&mut byte).is_ok() {
                    sent.extend(byte);
                    _ = (&server).write_all(if sent.ends_with(b"v@s~") { b"-" } else { &byte });
                }
                _ = server.shutdown(Shutdown::Both);
            });
        }
    });
    lab.admin(&copy).fails_saying("is older than 0.5");
    lab.admin("volume copy v@s new --group g").succeeds();
}

#[test]
fn a_snapshot_is_copied_thinly_into_another_group_and_an_interrupted_copy_goes_on() {
    let lab = Lab::with_volume("1TiB");
    let mut expected = lab.fill("a", "v", 0, 40 * MIB);
    let (mut host, far) = (lab.connect("a", "v"), 900 << 30);
    (0..600).for_each(|it| host.write(far + it * 8192, &noise(it, 4096)).unwrap());
    lab.admin("snapshot create s --group g").succeeds();
    host.write(0, &noise(7, 4096)).unwrap();
    lab.admin("group create other --prefer b").succeeds();
    lab.admin("volume copy v@missing new --group other").fails_saying("no snapshot missing");
    lab.admin("volume copy v@s v --group other").fails_saying("volume v exists");

    lab.admin("group limit other --bandwidth 4MiB/s").succeeds();
    let mut first = lab.admin("volume copy v@s new --group other").spawn().unwrap();
    let listed = || lab.report("volume list --group other")["volumes"].as_array().unwrap().clone();
    eventually("it has begun", || listed().iter().any(|it| it["used_bytes"].as_u64() > Some(0)));
    // It runs under `timeout`, which passes this signal on.
    lab.run("kill", &first.id().to_string()).succeeds();
    first.wait().unwrap();
    lab.admin("volume show new").fails_saying("new");
    lab.admin("group limit other --bandwidth none").succeeds();
    lab.admin("volume copy v@s new --group other").succeeds();

    lab.admin("snapshot delete s --group g").succeeds();
    assert_eq!(Vec::from_iter(listed().iter().map(|it| it["name"].clone())), ["new"]);
    expected.resize(41 * MIB as usize, 0);
    lab.expect_contents("b", "new", &expected);
    let mut reader = lab.connect("b", "new");
    (0..600)
        .for_each(|it| assert_eq!(reader.read(far + it * 8192, 4096).unwrap(), noise(it, 4096)));
    eventually("it is thin", || {
        listed()[0]["used_bytes"].as_u64().is_some_and(|it| (40 * MIB..50 * MIB).contains(&it))
    });
}

#[test]
fn a_snapshot_that_was_taken_during_a_copy_does_not_have_the_new_volume() {
    let lab = Lab::with_volume("64MiB");
    let data = lab.fill("a", "v", 0, 64 * MIB);
    take(&lab, "s");
    lab.add_volume("w", "other", "a", "1MiB");
    lab.admin("group limit other --bandwidth 1MiB/s").succeeds();
    let mut copy = lab.admin("volume copy v@s new --group other").spawn().unwrap();
    let listed = || lab.report("volume list --group other")["volumes"].as_array().unwrap().clone();
    eventually("it has begun", || {
        listed().iter().any(|it| it["draft"] == true && it["pending"] == false)
    });
    lab.admin("snapshot create during --group other").succeeds();
    lab.admin("group limit other --bandwidth none").succeeds();
    assert!(copy.wait().unwrap().success());

    assert!(lab.try_connect("a", "new@during").is_err());
    lab.admin("volume clone new@during half").fails_saying("during");
    assert_eq!(lab.report("group rollback other --to during")["unchanged"][0], "new");
    lab.expect_contents("b", "new", &data);
    lab.expect_contents("b", "new@before-rollback-1", &data);
}
