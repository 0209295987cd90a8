//! A backup copies only what has changed, standard tools read it, and a damaged one restores nothing.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;

use serde_json::{Value, json};

use crate::harness::nbd::TRIM;
use crate::harness::{Expect, KIB, Lab, MIB, TWINSITE, noise};

pub(crate) fn update_command(lab: &Lab) -> String {
    format!("backup update kept --group g --gateway {}", lab.gateway("b"))
}

pub(crate) fn update(lab: &Lab) -> Value {
    lab.report(&update_command(lab))
}

#[track_caller]
pub(crate) fn expect_same(lab: &Lab, image: &str, export: &str) {
    lab.run("qemu-img", &format!("check kept/{image}.qcow2")).succeeds();
    lab.run("qemu-img", &format!("compare kept/{image}.qcow2 {}", lab.uri("a", export))).succeeds();
}

#[test]
fn every_point_has_only_the_changes_and_can_be_restored_in_another_deployment() {
    let lab = Lab::with_volume("16MiB");
    let mut host = lab.connect("a", "v");
    host.write(MIB, &noise(1, 9 * MIB)).unwrap();
    let first = host.read(0, 16 * MIB).unwrap();
    assert_eq!(update(&lab)["read_bytes"], 9 * MIB);
    expect_same(&lab, "1/v", "v");

    let size = 20 * MIB + 512;
    lab.admin(&format!("volume grow v --size {size}B")).succeeds();
    let mut host = lab.connect("a", "v");
    for at in [0, 2 * MIB + 512, 9 * MIB, size - 512] {
        host.write(at, &noise(at, 512)).unwrap();
    }
    host.call(TRIM, 3 * MIB, 4 << 20, &[]).unwrap();
    let second = host.read(0, size).unwrap();
    assert_eq!(update(&lab)["read_bytes"], 12 * KIB + 512);
    assert!(fs::metadata(lab.path("kept/2/v.qcow2")).unwrap().len() < 100 * KIB);
    assert_eq!(update(&lab)["read_bytes"], 0);
    expect_same(&lab, "3/v", "v");
    assert_eq!(lab.report("snapshot list")["snapshots"].as_array().unwrap().len(), 1);

    lab.control("down").succeeds();
    assert_eq!(lab.run(TWINSITE, "backup list kept").succeeds().lines().count(), 4);
    lab.run(TWINSITE, "backup verify kept").succeeds();
    let moved = tempfile::tempdir().unwrap();
    let folder = moved.path().join("moved").display().to_string();
    lab.run("mv", &format!("kept {folder}")).succeeds();
    drop(lab);
    let other = Lab::up("");
    other.admin("group create h --prefer b").succeeds();
    let restore = format!("backup restore {folder} --group h --gateway {}", other.gateway("a"));
    other.admin(&restore).succeeds();
    other.admin(&restore).fails_saying("volume v exists");
    other.admin(&format!("{restore} --point 1 --suffix -old")).succeeds();
    other.expect_contents("b", "v", &second);
    other.expect_contents("b", "v-old", &first);
}

#[test]
fn an_update_that_dies_midway_goes_on_with_the_same_instant() {
    let lab = Lab::with_volume("128MiB");
    let mut host = lab.connect("a", "v");
    (0..6).for_each(|it| host.write(4 * KIB + it * 16 * MIB, &noise(it, 16 * MIB)).unwrap());
    lab.admin("snapshot create then --group g").succeeds();
    let limited =
        format!("--core=0 --fsize={} {TWINSITE} --lab lab {}", 80 * MIB, update_command(&lab));
    assert!(!lab.run("prlimit", &limited).output().unwrap().status.success());
    let restore =
        format!("backup restore kept --group g --suffix 2 --gateway {}", lab.gateway("a"));
    lab.admin(&restore).fails_saying("has no point 1");

    host.write(90 * MIB, &[1; 512]).unwrap();
    let resumed = update(&lab);
    assert_eq!((&resumed["resumed"], &resumed["read_bytes"]), (&json!(true), &json!(32 * MIB)));
    expect_same(&lab, "1/v", "v@then");
    assert_eq!(update(&lab)["read_bytes"], 4 * KIB);
    expect_same(&lab, "2/v", "v");
    lab.admin("backup verify kept").succeeds();
}

#[test]
fn an_interrupted_point_is_begun_again_if_a_volume_has_been_replaced() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("volume create w --group g --size 4MiB").succeeds();
    lab.fill("a", "v", 0, MIB);
    lab.fill("a", "w", 0, 4 * MIB);
    let limited =
        format!("--core=0 --fsize={} {TWINSITE} --lab lab {}", 2 * MIB, update_command(&lab));
    assert!(!lab.run("prlimit", &limited).output().unwrap().status.success());
    lab.admin("volume delete w --force").succeeds();
    lab.admin("volume create w --group g --size 4MiB").succeeds();
    assert_eq!(update(&lab)["resumed"], false);
    expect_same(&lab, "1/v", "v");
    expect_same(&lab, "1/w", "w");
}

#[test]
fn a_volume_is_copied_whole_if_its_base_is_gone_or_was_another_volume() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("volume create huge --group g --size 9TiB").succeeds();
    lab.fill("a", "v", 0, MIB);
    let far = 8 << 40;
    lab.connect("a", "huge").write(far, &[7; 4096]).unwrap();
    assert_eq!(update(&lab)["copied_whole"], json!(["huge", "v"]));

    lab.admin("volume delete v --force").succeeds();
    lab.admin("volume create v --group g --size 1MiB").succeeds();
    lab.connect("a", "huge").write(far + 4 * KIB, &[7; 4096]).unwrap();
    assert_eq!(update(&lab)["copied_whole"], json!(["v"]));
    expect_same(&lab, "2/v", "v");
    lab.run("qemu-img", "check kept/2/huge.qcow2").succeeds();
    lab.run("qemu-io", "-r kept/2/huge.qcow2 -c").arg(format!("read -P 7 {far} 8k")).succeeds();

    lab.admin("volume delete huge --force").succeeds();
    lab.fill("a", "v", 0, 64 * KIB);
    fs::remove_file(lab.path("kept/2/v.qcow2")).unwrap();
    assert_eq!(update(&lab)["copied_whole"], json!(["v"]));
    let base = lab.report("snapshot list")["snapshots"][0]["name"].take();
    lab.admin(&format!("snapshot delete {} --group g", base.as_str().unwrap())).succeeds();
    assert_eq!(update(&lab)["copied_whole"], json!(["v"]));
    expect_same(&lab, "4/v", "v");
}

#[test]
fn volumes_that_swap_their_names_are_not_mixed() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("volume create w --group g --size 4MiB").succeeds();
    lab.connect("a", "v").write(0, &noise(1, MIB)).unwrap();
    lab.connect("a", "w").write(0, &noise(2, 4 * MIB)).unwrap();
    let swap = || {
        for names in ["v spare", "w v", "spare w"] {
            lab.admin(&format!("volume rename {names}")).succeeds();
        }
    };
    let limited =
        format!("--core=0 --fsize={} {TWINSITE} --lab lab {}", 2 * MIB, update_command(&lab));
    assert!(!lab.run("prlimit", &limited).output().unwrap().status.success());
    for point in [1, 2] {
        swap();
        update(&lab);
        expect_same(&lab, &format!("{point}/v"), "v");
        expect_same(&lab, &format!("{point}/w"), "w");
    }
}

#[test]
fn a_clone_of_its_snapshot_does_not_stop_a_backup() {
    let lab = Lab::with_volume("1MiB");
    lab.fill("a", "v", 0, MIB);
    update(&lab);
    let snapshots = || lab.report("snapshot list")["snapshots"].take();
    lab.admin(&format!("volume clone v@{} c", snapshots()[0]["name"].as_str().unwrap())).succeeds();
    update(&lab);
    expect_same(&lab, "2/c", "v");
    lab.admin("volume delete c --force").succeeds();
    update(&lab);
    assert_eq!(snapshots().as_array().unwrap().len(), 1);
}

#[test]
fn damage_and_mistakes_are_explained_and_change_nothing() {
    let lab = Lab::with_volume("1MiB");
    lab.add_volume("w", "h", "a", "1MiB");
    lab.fill("a", "v", 0, MIB);
    update(&lab);
    update(&lab);
    let backup = |words: &str| lab.admin(&format!("backup {words} --gateway {}", lab.gateway("a")));
    backup("update kept --group h").fails_saying("is a backup of group g");
    backup("update lab --group g").fails_saying("is not empty");
    backup("restore lab --group g").fails_saying("holds no backup");
    backup("restore kept --group h --point 3").fails_saying("has no point 3");
    backup("restore kept --group h --volume w").fails_saying("has no volume w");
    lab.admin("backup update kept --group g --gateway ./none").fails_saying("no gateway");

    let image = fs::File::options().write(true).open(lab.path("kept/1/v.qcow2")).unwrap();
    image.write_all_at(b"rot", 500 * KIB).unwrap();
    lab.admin("backup verify kept").fails_saying("kept/1/v.qcow2 is damaged");
    backup("restore kept --group h --suffix 2").fails_saying("kept/1/v.qcow2 is damaged");
    assert_eq!(lab.report("volume list")["volumes"].as_array().unwrap().len(), 2);

    let index = fs::read_to_string(lab.path("kept/backup.json")).unwrap();
    fs::write(lab.path("kept/backup.json"), index.replace("true", "false")).unwrap();
    backup("update kept --group g").fails_saying("it is damaged");
}

#[test]
fn a_point_has_a_volume_that_was_created_just_before_its_snapshot() {
    let lab = Lab::with_volume("1MiB");
    update(&lab);
    // The command has listed the volumes by the time that it opens this pipe.
    let index = lab.path("kept/backup.json");
    let contents = fs::read(&index).unwrap();
    fs::remove_file(&index).unwrap();
    lab.run("mkfifo", "kept/backup.json").succeeds();
    let mut updating = lab.admin(&update_command(&lab)).spawn().unwrap();
    let mut pipe = fs::File::create(&index).unwrap();
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    lab.fill("a", "w", 0, MIB);
    pipe.write_all(&contents).unwrap();
    drop(pipe);
    assert!(updating.wait().unwrap().success());
    expect_same(&lab, "2/w", "w");
}

#[test]
fn old_points_are_merged_away_and_a_prune_that_dies_loses_nothing() {
    let lab = Lab::with_volume("8MiB");
    let mut host = lab.connect("a", "v");
    for point in 1..=4 {
        host.write(point * MIB, &noise(point, 2 * MIB)).unwrap();
        host.call(TRIM, point * MIB - 8 * KIB, 4 << 10, &[]).unwrap();
        lab.admin(&format!("snapshot create s{point} --group g")).succeeds();
        update(&lab);
    }
    let limited = format!("--core=0 --fsize={MIB} {TWINSITE} backup prune kept --keep 2");
    assert!(!lab.run("prlimit", &limited).output().unwrap().status.success());
    assert_eq!(lab.report("backup verify kept")["verified"], 4);

    assert_eq!(lab.report("backup prune kept --keep 2")["dropped"], json!([1, 2]));
    assert!(!lab.path("kept/1").exists() && !lab.path("kept/2").exists());
    // As if it had died before the file got its name.
    fs::rename(lab.path("kept/3/v.qcow2"), lab.path("kept/3/v.merged")).unwrap();
    assert_eq!(lab.report("backup verify kept")["verified"], 2);
    assert_eq!(lab.report("backup prune kept --keep 2")["dropped"], json!([]));
    let added = update(&lab);
    assert_eq!((&added["point"], &added["read_bytes"]), (&json!(5), &json!(0)));
    expect_same(&lab, "3/v", "v@s3");
    expect_same(&lab, "5/v", "v@s4");
}

fn restore_at(address: String) -> String {
    format!("backup restore kept --group g --suffix 2 --gateway {address}")
}

/// Restores through a relay to the gateway, which ends each connection after 20 MiB.
fn restore_in_part(lab: &Lab) {
    let (relay, gateway) = (TcpListener::bind("127.0.0.1:0").unwrap(), lab.gateway("a"));
    let cut_off = restore_at(relay.local_addr().unwrap().to_string());
    std::thread::spawn(move || {
        for client in relay.incoming().flatten() {
            let server = TcpStream::connect(&gateway).unwrap();
            std::thread::scope(|scope| {
                scope.spawn(|| std::io::copy(&mut &server, &mut &client));
                let _ = std::io::copy(&mut (&client).take(20 * MIB), &mut &server);
                let _ = server.shutdown(Shutdown::Both);
            });
        }
    });
    lab.admin(&cut_off).fails_saying("run this again");
}

#[test]
fn a_repeated_restore_does_not_take_a_point_that_was_added_meanwhile() {
    let lab = Lab::with_volume("64MiB");
    let data = lab.fill("a", "v", 0, 24 * MIB);
    update(&lab);
    restore_in_part(&lab);
    lab.connect("a", "v").write(0, &[1; 512]).unwrap();
    update(&lab);
    let again = restore_at(lab.gateway("a"));
    lab.admin(&again).fails_saying("--point 1 to go on");
    assert_eq!(lab.report(&format!("{again} --point 1"))["point"], 1);
    lab.expect_contents("b", "v2", &data);
}

#[test]
fn a_restore_that_is_cut_off_shows_no_half_volume_and_goes_on_where_it_was() {
    let lab = Lab::with_volume("64MiB");
    let data = lab.fill("a", "v", 0, 40 * MIB);
    update(&lab);
    restore_in_part(&lab);
    lab.admin("volume show v2").fails_saying("no volume v2");
    let written = lab.report(&restore_at(lab.gateway("a")))["written_bytes"].as_u64().unwrap();
    assert!((20 * MIB..=24 * MIB).contains(&written), "{written}");

    let open = lab.connect("b", "v");
    lab.admin("volume rename v old").fails_saying("stop it first");
    drop(open);
    lab.admin("volume rename v2 v").fails_saying("already exists");
    lab.connect("a", "v").write(0, &[1; 512]).unwrap();
    lab.admin("volume rename v old").succeeds();
    lab.admin("volume rename v2 v").succeeds();
    lab.expect_contents("b", "v", &data);
    assert!(lab.try_connect("b", "v2").is_err());
}
