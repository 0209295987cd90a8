//! What is kept and for how long: deleted volumes, scheduled snapshots and locked ones.

mod clocks;
mod forgotten;
mod room;
mod schedules;

use serde_json::{Value, json};

use crate::harness::{Expect, Lab, Load, MIB, SITES, eventually, noise};

/// One field of each item of a listing.
fn column(lab: &Lab, command: &str, field: &str) -> Vec<String> {
    let report = lab.report(command);
    let items = report.as_object().unwrap().values().next().unwrap().as_array().unwrap();
    items.iter().map(|it| it[field].as_str().unwrap_or("-").to_owned()).collect()
}

fn restore_catalog(lab: &Lab, file: &str) {
    for verb in ["kill", "wipe", "start"] {
        lab.control(&format!("{verb} manager-0")).succeeds();
    }
    eventually("the catalog is restored", || {
        lab.admin(&format!("catalog restore {file}")).output().unwrap().status.success()
    });
    lab.wait_in_sync();
}

/// Returns once the manager has had a few seconds in which to delete by itself. The schedule of another
/// group shows that, since the same task follows it.
fn await_housekeeping(lab: &Lab) {
    if !column(lab, "volume list", "name").contains(&"ticks".to_owned()) {
        lab.add_volume("ticks", "ticks", "b", "1MiB");
        lab.admin("snapshot schedule set often --group ticks --every 1s --keep 1").succeeds();
    }
    let newest = || column(lab, "snapshot list --group ticks", "name").pop();
    for _ in 0..3 {
        let before = newest();
        eventually("the schedule has had a turn", || newest() != before);
    }
}

fn ready_in(lab: &Lab, group: &str) -> Vec<String> {
    let report = lab.report(&format!("snapshot list --group {group}"));
    let all = report["snapshots"].as_array().unwrap().iter().filter(|it| it["state"] == "ready");
    all.map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

/// Has a new schedule, which lets its snapshots give way, take at least one and then rest.
fn take_expendable(lab: &Lab, schedule: &str, group: &str) {
    let set = format!("snapshot schedule set {schedule} --group {group} --keep 9 --gives-way");
    lab.admin(&format!("{set} --every 1s")).succeeds();
    eventually("it has taken one", || {
        ready_in(lab, group).iter().any(|it| it.starts_with(schedule))
    });
    lab.admin(&format!("{set} --every 365d")).succeeds();
    eventually("none is under way", || {
        !column(lab, &format!("snapshot list --group {group}"), "state")
            .contains(&"creating".into())
    });
}

/// Writes the backup `saved` again as `edited`.
fn save_edited(lab: &Lab, edit: impl FnOnce(&mut Vec<Value>)) {
    let saved = std::fs::read(lab.path("saved")).unwrap();
    let mut backup: Value = serde_json::from_slice(&saved).unwrap();
    edit(backup["records"].as_array_mut().unwrap());
    backup.sort_all_objects();
    let sum = twox_hash::XxHash3_64::oneshot(backup["records"].to_string().as_bytes());
    backup["checksum"] = json!(format!("{sum:016x}"));
    std::fs::write(lab.path("edited"), backup.to_string()).unwrap();
}

fn promote_b(lab: &Lab) {
    lab.control("start b-node-0").succeeds();
    eventually("site b is promoted", || {
        lab.admin("group promote g --site b --accept-data-loss").output().unwrap().status.success()
    });
}

fn lab_with_own_catalog() -> Lab {
    let lab = Lab::up("--catalog embedded");
    lab.add_volume("v", "g", "a", "1MiB");
    lab
}

#[test]
fn a_deleted_volume_comes_back_with_its_data_although_its_name_was_reused() {
    let lab = Lab::with_volume("1MiB");
    let first = lab.fill("a", "v", 0, MIB);
    lab.admin("volume attach v --host guest").succeeds();
    lab.admin("snapshot create s --group g").succeeds();
    assert!(lab.admin("volume delete v --force").succeeds().contains("volume undelete v"));
    assert_eq!(lab.group("g")["volumes"], 0);
    lab.admin("volume create v --group g --size 1MiB").succeeds();
    lab.admin("volume undelete v").fails_saying("with --as");
    lab.admin("volume delete v").succeeds();
    lab.admin("volume undelete v").fails_saying("2 deleted volumes were called v");
    let handles = column(&lab, "volume list --deleted", "handle");
    lab.admin(&format!("volume grow {} --size 2MiB", handles[0]))
        .fails_saying("is a deleted volume");
    assert!(lab.try_connect("a", &handles[0]).is_err());
    lab.admin(&format!("volume purge {}", handles[0])).succeeds();

    lab.admin("volume create v --group g --size 1MiB").succeeds();
    assert_eq!(lab.report("volume undelete v --as old")["hosts"], json!([]));
    for site in SITES {
        lab.expect_contents(site, "old", &first);
        lab.expect_contents(site, "old@s", &first);
        lab.expect_contents(site, "v", &[0; 1 << 20]);
    }
    assert_eq!(lab.report("volume delete v --purge")["kept_until"], json!(null));
    lab.admin("volume undelete v").fails_saying("no deleted volume is called v");
}

#[test]
fn an_old_catalog_undoes_neither_a_deletion_nor_an_undeletion() {
    let lab = lab_with_own_catalog();
    let data = lab.fill("a", "v", 0, MIB);
    lab.admin("catalog backup live").succeeds();
    lab.admin("volume delete v").succeeds();
    lab.admin("catalog backup deleted").succeeds();
    restore_catalog(&lab, "live");
    assert_eq!(column(&lab, "volume list --deleted", "name"), ["v"]);
    assert!(lab.try_connect("a", "v").is_err());

    lab.admin("volume undelete v").succeeds();
    restore_catalog(&lab, "deleted");
    assert_eq!(column(&lab, "volume list", "name"), ["v"]);
    lab.admin("group delete g").fails_saying("still has 1 volume");
    lab.expect_contents("b", "v", &data);

    lab.admin("volume delete v").succeeds();
    lab.admin("volume undelete v --as w").succeeds();
    lab.admin("volume create v --group g --size 1MiB").succeeds();
    restore_catalog(&lab, "live");
    lab.admin("catalog adopt").succeeds();
    lab.expect_contents("a", "v", &[0; 1 << 20]);
    lab.expect_contents("a", "w", &data);
}

#[test]
fn a_lock_outlasts_every_command_a_new_disk_and_an_old_catalog() {
    let lab = lab_with_own_catalog();
    let data = lab.fill("a", "v", 0, MIB);
    lab.admin("snapshot create s --group g").succeeds();
    lab.admin("catalog backup unlocked").succeeds();
    lab.admin("snapshot lock s --group g --until 2001-01-01").fails_saying("next ten years");
    lab.admin("snapshot lock s --group g --until 11y").fails_saying("next ten years");
    lab.admin("snapshot lock s --group g --until 2d").succeeds();
    for node in ["b-node-0", "a-node-0"] {
        ["kill", "wipe", "start"]
            .iter()
            .for_each(|verb| drop(lab.control(&format!("{verb} {node}")).succeeds()));
        lab.wait_in_sync();
    }
    restore_catalog(&lab, "unlocked");
    let is_refused =
        |command: &str| lab.admin(command).fails_saying("snapshot s of group g is locked until");
    is_refused("snapshot delete s --group g");
    is_refused("snapshot delete s --all");
    is_refused("snapshot lock s --group g --until 1d");
    is_refused("volume delete v --force --purge");
    lab.admin("volume delete v --force").succeeds();
    is_refused("volume purge v");
    is_refused("group delete g");
    lab.admin("volume undelete v").succeeds();
    lab.admin("node remove b-node-0 --accept-data-loss --stolen").succeeds();
    is_refused("node remove a-node-0 --accept-data-loss --stolen");
    lab.wait_alone_at("g", "a");
    lab.expect_contents("a", "v@s", &data);
}

#[test]
fn a_lock_ends_at_its_date_and_holds_no_volume_that_was_deleted_before() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("volume create gone --group g --size 1MiB").succeeds();
    lab.admin("volume delete gone").succeeds();
    assert!(
        lab.report("snapshot create long --group g --lock-until 1h")["locked_until"].is_string()
    );
    lab.admin("volume purge gone").succeeds();
    lab.admin("snapshot create brief --all --lock-until 3s").succeeds();
    eventually("the lock has ended", || column(&lab, "snapshot list", "locked_until")[1] == "-");
    lab.admin("snapshot delete brief --group g").succeeds();
}

#[test]
fn a_schedule_keeps_its_latest_snapshots_under_load_and_across_a_restart() {
    let lab = Lab::with_volume("1GiB");
    lab.add_volume("w", "h", "b", "1MiB");
    let (data, load) = (lab.fill("a", "w", 0, MIB), Load::start(&lab, "a", "v"));
    lab.admin("snapshot create manual --group g --group h").succeeds();
    for (rule, words) in [
        ("--every 0s --keep 1", "between a second and a year"),
        ("--every 1h --keep 0", "at least one"),
        ("--every 1h --keep 101", "100 is the most"),
        ("--every 1h --keep 2 --offset 1h", "less than its period"),
        ("--every 1h --keep 2 --lock-for 3h", "longer than it keeps"),
    ] {
        lab.admin(&format!("snapshot schedule set often --all {rule}")).fails_saying(words);
    }
    lab.admin("snapshot schedule set often --all --every 1s --keep 50").succeeds();
    let names = || column(&lab, "snapshot list --group h", "name");
    eventually("two have been taken", || names().len() > 3);
    let (locked, plain) = (names()[1].clone(), names()[2].clone());
    lab.admin(&format!("snapshot lock {locked} --group h --until 1d")).succeeds();
    lab.admin("snapshot schedule set often --all --every 1s --keep 2").succeeds();
    lab.control("kill manager-0").succeeds();
    lab.control("start manager-0").succeeds();
    lab.wait_in_sync();
    eventually("the old one has gone", || !names().contains(&plain));

    lab.admin("snapshot schedule set often --all --every 365d --keep 2").succeeds();
    eventually("two are kept", || column(&lab, "snapshot list --group h", "state") == ["ready"; 4]);
    lab.admin("snapshot schedule remove often --group h").succeeds();
    assert_eq!(column(&lab, "snapshot schedule list", "group"), ["g"]);
    assert_eq!(names()[..2], ["manual", &locked]);
    lab.expect_contents("a", &format!("w@{}", names()[3]), &data);
    assert_eq!(load.errors(), 0);
    load.finish(&lab);
}

/// b-node-0 has a disk of 256 MiB, of which about 90 are free for data.
#[test]
fn a_deleted_volume_gives_way_first_and_a_locked_snapshot_never() {
    let lab = Lab::with_volume("32MiB");
    lab.control("disk-fault b-node-0 small").succeeds();
    lab.admin("volume create junk --group g --size 16MiB").succeeds();
    lab.fill("a", "junk", 0, 16 * MIB);
    assert!(lab.report("volume delete junk")["kept_until"].is_string());
    let mut host = lab.connect("a", "v");
    host.write(0, &noise(1, 32 * MIB)).unwrap();
    lab.admin("snapshot create locked --group g --lock-until 1d").succeeds();
    host.write(0, &noise(2, 32 * MIB)).unwrap();
    take_expendable(&lab, "plain", "g");
    let all = ready_in(&lab, "g");
    eventually("the deleted volume has given way", || {
        lab.admin("events")
            .succeeds()
            .contains("deleted volume junk purged, because b-node-0 needed")
    });
    eventually("its space is free", || lab.stored_bytes("b-node-0") < 70 * MIB);
    assert_eq!(column(&lab, "snapshot list", "name"), all);

    host.write(0, &noise(3, 28 * MIB)).unwrap();
    eventually("the newer has given way", || column(&lab, "snapshot list", "name") == ["locked"]);
    lab.expect_contents("b", "v@locked", &noise(1, 32 * MIB));
}

#[test]
fn no_write_fails_while_snapshots_keep_giving_way() {
    let lab = Lab::with_volume("16MiB");
    SITES
        .iter()
        .for_each(|site| drop(lab.control(&format!("disk-fault {site}-node-0 small")).succeeds()));
    let mut host = lab.connect("a", "v");
    // A snapshot that has no data would rightly stay.
    host.write(0, &noise(99, MIB)).unwrap();
    lab.admin("snapshot schedule set often --group g --every 1s --keep 60 --gives-way").succeeds();
    let mut oldest = None;
    for round in 0..30 {
        for at in (0..4).map(|it| (4 * round + it) % 16 * MIB) {
            host.write(at, &noise(round, MIB)).unwrap();
        }
        let newest = ready_in(&lab, "g").pop();
        eventually("the schedule has had a turn", || ready_in(&lab, "g").pop() > newest);
        oldest = oldest.or(ready_in(&lab, "g").into_iter().next());
    }
    let kept = ready_in(&lab, "g");
    assert!(kept.len() >= 6 && kept.first() != oldest.as_ref(), "{kept:?}");
}

#[test]
fn a_snapshot_is_not_listed_as_given_up_while_its_survivor_waits_for_the_witness() {
    let lab = lab_with_own_catalog();
    lab.admin("wait witness").succeeds();
    lab.control("kill b-node-0").succeeds();
    lab.wait_alone_at("g", "a");
    lab.admin("snapshot create s --group g").succeeds();
    lab.control("kill witness-0").succeeds();
    eventually("the survivor waits", || lab.group("g")["state"] == "unavailable");
    assert_eq!(column(&lab, "snapshot list", "state"), ["ready"]);
}

#[test]
fn an_edited_backup_erases_nothing_that_is_locked() {
    let lab = lab_with_own_catalog();
    let data = lab.fill("a", "v", 0, MIB);
    lab.admin("snapshot create s --group g --lock-until 1y").succeeds();
    lab.admin("volume create later --group g --size 1MiB").succeeds();
    lab.connect("a", "v").write(0, &noise(7, MIB)).unwrap();
    lab.admin("catalog backup saved").succeeds();
    for (field, value) in [
        ("/group/volumes/0/created_in", json!(1_u64 << 62)),
        ("/group/snapshots/0/phase", json!({"deleted_in": 1})),
    ] {
        save_edited(&lab, |records| {
            *records.iter_mut().find_map(|it| it.pointer_mut(field)).unwrap() = value;
        });
        restore_catalog(&lab, "edited");
        eventually("the snapshot is listed with its data", || {
            lab.report("snapshot list")["snapshots"][0]["used_bytes"] == MIB
        });
        let purge = lab.admin("volume delete v --force --purge").output().unwrap();
        assert!(!purge.status.success(), "it has been purged");
        lab.expect_contents("b", "v@s", &data);
    }
    lab.admin("volume delete later --purge").succeeds();
}

#[test]
fn a_purge_leaves_nothing_readable_in_the_journals_or_the_stores() {
    let lab = Lab::unstarted();
    lab.control("up --detach --lanes 1 --journal-size 16MiB").succeeds();
    lab.add_volume("v", "g", "a", "1MiB");
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    let secret = b"a card number that must be gone;";
    let write = |at| lab.connect("a", "v").write(at, &secret.repeat(128)).unwrap();
    write(0);
    // Its first block is then in a checkpoint, and in the journal of an earlier run.
    lab.control("stop b-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    lab.wait_in_sync();
    let kept = lab.fill("a", "w", 0, 8192);
    write(8192);
    let holds_it = |node: &&str| {
        let files = std::fs::read_dir(&lab.lanes(node)[0]).unwrap().flatten();
        let mut contents = files.filter_map(|it| std::fs::read(it.path()).ok());
        contents.any(|it| {
            it.chunks(2048).any(|it| it.windows(secret.len()).take(32).any(|it| it == secret))
        })
    };
    let nodes = ["a-node-0", "b-node-0"];
    assert!(nodes.iter().all(holds_it));
    lab.admin("volume delete v --force --purge").succeeds();
    lab.control("kill a-node-0").succeeds();
    lab.control("start a-node-0").succeeds();
    eventually("no file has it", || !nodes.iter().any(holds_it));
    lab.wait_in_sync();
    lab.expect_mirrored("g", "w", &kept);
}
