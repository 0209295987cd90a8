//! A point that an update confirms can be restored, whatever has happened to the folder before.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use serde_json::json;

use crate::backups::{expect_same, update, update_command};
use crate::harness::nbd::TRIM;
use crate::harness::{Expect, KIB, Lab, MIB, TWINSITE, eventually, noise};

fn flip(lab: &Lab, image: &str, at: u64) {
    let path = lab.path(&format!("kept/{image}.qcow2"));
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ 1], at).unwrap();
}

fn restore_command(lab: &Lab) -> String {
    format!("backup restore kept --group g --suffix 2 --gateway {}", lab.gateway("a"))
}

/// Makes it look as if the restore had died before it named the volume. Returns the draft's name.
fn unname(lab: &Lab, volume: &str) -> String {
    let events = lab.admin("events").succeeds();
    let draft =
        events.split_once(&format!(" renamed to {volume}")).unwrap().0.rsplit(' ').next().unwrap();
    lab.admin(&format!("volume rename {volume} {draft}")).succeeds();
    draft.to_owned()
}

#[test]
fn no_point_is_built_on_damage_that_any_command_has_found() {
    let lab = Lab::with_volume("1MiB");
    lab.fill("a", "v", 0, MIB);
    update(&lab);
    let finders = ["backup verify kept", &restore_command(&lab), "backup prune kept --keep 1"];
    for (whole, finder) in [1, 3, 5].into_iter().zip(finders) {
        assert_eq!(update(&lab)["copied_whole"], json!([]));
        flip(&lab, &format!("{whole}/v"), 500 * KIB);
        lab.admin(finder).fails_saying("is damaged");
        assert_eq!(update(&lab)["copied_whole"], json!(["v"]));
        expect_same(&lab, &format!("{}/v", whole + 2), "v");
    }
    lab.admin("backup prune kept --keep 1").succeeds();

    // A restore needs no header, and a file that has been mended is built on again.
    flip(&lab, "7/v", 30);
    lab.admin("backup verify kept").fails_saying("its header");
    lab.admin(&restore_command(&lab)).succeeds();
    flip(&lab, "7/v", 30);
    lab.admin("backup verify kept").succeeds();
    assert_eq!(update(&lab)["copied_whole"], json!(["v2"]));
    expect_same(&lab, "8/v2", "v");
}

#[test]
fn a_prune_drops_nothing_unless_the_oldest_point_that_stays_is_sound() {
    let lab = Lab::with_volume("1MiB");
    lab.fill("a", "v", 0, MIB);
    update(&lab);
    lab.admin("volume rename v w").succeeds();
    assert_eq!(update(&lab)["copied_whole"], json!(["w"]));
    flip(&lab, "2/w", 500 * KIB);
    lab.admin("backup prune kept --keep 1").fails_saying("no point was dropped");
    expect_same(&lab, "1/v", "w");
}

#[test]
fn an_update_that_goes_on_first_checks_what_it_has_copied() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("volume create w --group g --size 4MiB").succeeds();
    let remove = |image: &str| fs::remove_file(lab.path(&format!("kept/{image}.qcow2"))).unwrap();
    let mishaps: [&dyn Fn(); 4] =
        [&|| remove("1/v"), &|| flip(&lab, "2/v", 100 * KIB), &|| remove("1/v"), &|| {
            fs::remove_dir_all(lab.path("kept/4")).unwrap()
        }];
    for (point, mishap) in (1..).zip(mishaps) {
        lab.connect("a", "v").write(point * 128 * KIB, &noise(point, 128 * KIB)).unwrap();
        lab.connect("a", "w").write(0, &noise(point, 4 * MIB)).unwrap();
        let limited =
            format!("--core=0 --fsize={} {TWINSITE} --lab lab {}", 2 * MIB, update_command(&lab));
        assert!(!lab.run("prlimit", &limited).output().unwrap().status.success());
        mishap();
        assert_eq!(update(&lab)["resumed"], true);
        expect_same(&lab, &format!("{point}/v"), "v");
        expect_same(&lab, &format!("{point}/w"), "w");
    }
}

#[test]
fn an_update_gives_up_a_snapshot_that_has_lost_a_block() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("volume create u --group g --size 1MiB").succeeds();
    lab.split(&[("g", "a")]);
    lab.fill("a", "u", 0, MIB);
    let block = noise(77, 4 * KIB);
    lab.connect("a", "v").write(0, &block).unwrap();
    // Recovery ends with a checkpoint, after which the journal can restore nothing.
    let restart = |harm: &dyn Fn()| {
        lab.control("stop a-node-0").succeeds();
        harm();
        lab.control("start a-node-0").succeeds();
        for volume in ["u", "v"] {
            let mut host = lab.await_connection("a", volume);
            eventually("site a serves", || host.write(8 * KIB, &[1; 4096]).is_ok());
        }
    };
    restart(&|| ());
    restart(&|| ());
    restart(&|| {
        let (path, at) = lab.find_block("a-node-0", &block).unwrap();
        File::options().write(true).open(path).unwrap().write_all_at(b"rot", at).unwrap();
    });
    let update = format!("backup update kept --group g --gateway {}", lab.gateway("a"));
    lab.admin(&update).fails_saying("cannot copy volume v");
    lab.connect("a", "v").write(0, &block).unwrap();
    lab.admin(&update).fails_saying("has lost a block");
    assert_eq!(lab.report(&update)["resumed"], false);
    expect_same(&lab, "1/v", "v");
}

#[test]
fn a_snapshot_that_a_killed_update_has_ordered_is_deleted_later() {
    let lab = Lab::with_volume("1MiB");
    update(&lab);
    for point in 2..8 {
        let mut command = Command::new(TWINSITE);
        command.current_dir(lab.path("")).args(["--lab", "lab"]);
        let mut killed = command.args(update_command(&lab).split(' ')).spawn().unwrap();
        while !lab.path(&format!("kept/{point}")).exists() && killed.try_wait().unwrap().is_none() {
            std::thread::sleep(Duration::from_millis(1));
        }
        std::thread::sleep(Duration::from_millis(3 * point));
        killed.kill().unwrap();
        killed.wait().unwrap();
        update(&lab);
    }
    update(&lab);
    assert_eq!(lab.report("snapshot list")["snapshots"].as_array().unwrap().len(), 1);
}

#[test]
fn a_restore_knows_the_volumes_that_it_has_already_named() {
    let lab = Lab::with_volume("40MiB");
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    lab.fill("a", "v", 3 * MIB, MIB);
    let data = lab.fill("a", "w", 0, MIB);
    update(&lab);
    lab.admin(&restore_command(&lab)).succeeds();
    unname(&lab, "w2");
    assert_eq!(lab.report(&restore_command(&lab))["restored"], json!(["v2", "w2"]));
    lab.expect_contents("b", "w2", &data);

    unname(&lab, "w2");
    lab.connect("a", "v2").write(39 * MIB, &[1; 512]).unwrap();
    lab.admin(&restore_command(&lab)).fails_saying("volume v2 exists");
}

#[test]
fn a_repeated_restore_takes_no_other_point_than_it_began_with() {
    let lab = Lab::with_volume("1MiB");
    lab.fill("a", "v", 0, MIB);
    update(&lab);
    let restore = restore_command(&lab);
    lab.admin(&restore).succeeds();
    let draft = unname(&lab, "v2");
    let newer = noise(7, MIB);
    lab.connect("a", "v").write(0, &newer).unwrap();
    update(&lab);
    lab.admin(&restore).fails_saying("begun from point 1");
    lab.admin("backup prune kept --keep 1").succeeds();
    lab.admin(&restore).fails_saying(&format!("{draft} is an unfinished restore"));
    lab.admin(&format!("{restore} --volume v")).fails_saying("unfinished restore");
    lab.admin(&format!("{restore} --point 2")).succeeds();
    lab.expect_contents("b", "v2", &newer);
}

#[test]
fn a_restore_names_no_volume_that_has_changed_since_it_was_filled() {
    let lab = Lab::with_volume("2MiB");
    lab.fill("a", "v", 0, MIB);
    update(&lab);
    lab.admin(&restore_command(&lab)).succeeds();
    let draft = unname(&lab, "v2");
    lab.connect("a", &draft).write(MIB, &[1; 512]).unwrap();
    lab.admin(&restore_command(&lab)).fails_saying("has been changed");
    lab.admin("volume show v2").fails_saying("no volume v2");
}

#[test]
fn a_restored_volume_has_its_access_although_a_second_run_has_shared_its_draft() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("volume set v --access exclusive").succeeds();
    lab.admin("volume create w --group g --size 32MiB").succeeds();
    lab.fill("a", "w", 0, 32 * MIB);
    update(&lab);
    lab.admin("group limit g --bandwidth 1MiB/s").succeeds();
    let mut restore = lab.admin(&restore_command(&lab)).spawn().unwrap();
    let drafts = || {
        let mut volumes = lab.report("volume list")["volumes"].as_array().unwrap().clone();
        volumes.retain(|it| it["name"].as_str().unwrap().starts_with("restoring-"));
        volumes
    };
    eventually("the second is being filled", || drafts().len() == 2);
    let first = drafts().into_iter().find(|it| it["access"] == "exclusive").unwrap();
    lab.admin(&format!("volume set {} --access shared", first["name"].as_str().unwrap()))
        .succeeds();
    lab.admin("group limit g --bandwidth 1GiB/s").succeeds();
    assert!(restore.wait().unwrap().success());
    assert_eq!(lab.report("volume show v2")["access"], "exclusive");
}

#[test]
fn a_prune_and_a_reader_wait_for_each_other() {
    let lab = Lab::with_volume("16MiB");
    for point in 1..=8 {
        lab.connect("a", "v").write(point * MIB, &noise(point, 8 * MIB)).unwrap();
        update(&lab);
    }
    for keep in (1..8).rev() {
        let mut prune = lab.admin(&format!("backup prune kept --keep {keep}")).spawn().unwrap();
        while prune.try_wait().unwrap().is_none() {
            lab.admin("backup verify kept").succeeds();
        }
        assert!(prune.wait().unwrap().success());
    }
    expect_same(&lab, "8/v", "v");
}

#[test]
fn a_trim_costs_a_point_nothing_where_there_was_no_data() {
    let lab = Lab::with_volume("1GiB");
    let mut host = lab.connect("a", "v");
    for at in [512, 300 * MIB + 512, 700 * MIB] {
        host.write(at, &noise(at, 16 * KIB)).unwrap();
    }
    update(&lab);
    host.call(TRIM, 4 * KIB, 512 << 20, &[]).unwrap();
    (260..512).for_each(|it| host.call(TRIM, it * 2 * MIB, 8 << 10, &[]).unwrap());
    update(&lab);
    assert!(fs::metadata(lab.path("kept/2/v.qcow2")).unwrap().len() < 64 * KIB);
    expect_same(&lab, "2/v", "v");
}

#[test]
fn no_chain_is_longer_than_qemu_can_open() {
    let lab = Lab::with_volume("1MiB");
    lab.fill("a", "v", 0, MIB);
    let command = update_command(&lab);
    let is_whole = |_: &u64| lab.report(&command)["copied_whole"] == json!(["v"]);
    assert_eq!(Vec::from_iter((1..=402).filter(is_whole)), [1, 401]);
    expect_same(&lab, "400/v", "v");
    expect_same(&lab, "402/v", "v");
}
