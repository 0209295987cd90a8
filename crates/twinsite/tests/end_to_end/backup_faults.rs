//! A point that an update confirms can be restored, whatever has happened to the folder before.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use serde_json::json;

use crate::backups::{expect_same, update, update_command};
use crate::harness::nbd::TRIM;
use crate::harness::{Expect, KIB, Lab, MIB, TWINSITE, noise};

fn flip(lab: &Lab, image: &str, at: u64) {
    let path = lab.path(&format!("kept/{image}.qcow2"));
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ 1], at).unwrap();
}

fn restore_command(lab: &Lab) -> String {
    format!("backup restore kept --group g --suffix 2 --gateway {}", lab.gateway("a"))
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
fn a_restore_knows_the_volumes_that_it_has_already_named() {
    let lab = Lab::with_volume("40MiB");
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    lab.fill("a", "v", 3 * MIB, MIB);
    let data = lab.fill("a", "w", 0, MIB);
    update(&lab);
    lab.admin(&restore_command(&lab)).succeeds();
    // As if it had died between the two renames.
    let events = lab.admin("events").succeeds();
    let draft = events.split_once(" renamed to w2").unwrap().0.rsplit(' ').next().unwrap();
    let interrupt = || lab.admin(&format!("volume rename w2 {draft}")).succeeds();
    interrupt();
    assert_eq!(lab.report(&restore_command(&lab))["restored"], json!(["v2", "w2"]));
    lab.expect_contents("b", "w2", &data);

    interrupt();
    lab.connect("a", "v2").write(39 * MIB, &[1; 512]).unwrap();
    lab.admin(&restore_command(&lab)).fails_saying("volume v2 exists");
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
