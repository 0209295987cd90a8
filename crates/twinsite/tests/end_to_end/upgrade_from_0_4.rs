//! P12: the labs that the releases from 0.4.0 on left in `fixtures/` resume after one stop, with all that they held.

use std::fs;

use twinsite_protocol::types::version::{ROUTE, Version};

use crate::harness::nbd::Connection;
use crate::harness::{Expect, Lab, MIB, SITES, eventually};
use crate::upgrade::{expect_whole, expected_image, resume, unpacked};

fn expect_snapshots(lab: &Lab) {
    for image in ["plain@first", "plain@second"] {
        SITES.iter().for_each(|site| lab.expect_contents(site, image, &expected_image(lab, image)));
    }
    lab.admin("snapshot delete first --group main").fails_saying("locked");
}

/// At each volume the grant from site b has replaced that from site a, and a rollback has ended all but
/// the last. The writes repeat what is there.
fn expect_fences(lab: &Lab) {
    for (volume, is_valid) in
        [("fenced-early", false), ("fenced-late", false), ("fenced-since", true)]
    {
        let block = &expected_image(lab, volume)[..4096];
        let written = ["a", "b"].map(|site| {
            let export =
                fs::read_to_string(lab.path(&format!("expected/{volume}.{site}"))).unwrap();
            Connection::open(&lab.gateway(site), &export)
                .and_then(|mut it| it.write(0, block))
                .is_ok()
        });
        assert_eq!(written, [false, is_valid], "{volume}");
    }
}

fn expect_additions_of_version_20(lab: &Lab) {
    let secret = fs::read_to_string(lab.path("expected/secret")).unwrap();
    eventually("the host has its secret", || {
        let printed = lab.admin("hosts connect db1").output().unwrap().stdout;
        String::from_utf8_lossy(&printed).contains(&secret)
    });
    let listed = lab.admin("credential list").succeeds();
    assert!(listed.lines().any(|it| it.starts_with("ann ") && it.contains("revoked")), "{listed}");
    crate::nvme::expect_recorded_reservation(lab, &expected_image(lab, "reserved"));
}

/// The release ran at version `stored`. The second start reads what the newest version has written.
fn resumes(fixture: &str, stored: u16) {
    let lab = unpacked(fixture);
    resume(&lab);
    lab.admin("resync cap none").succeeds();
    for version in [Version::OLDEST.0, Version::NEWEST.0] {
        expect_whole(&lab);
        expect_snapshots(&lab);
        expect_fences(&lab);
        if stored >= 20 {
            expect_additions_of_version_20(&lab);
        }
        assert_eq!(lab.report("upgrade status")["in_force"], version);
        lab.admin("upgrade finalize").succeeds();
        lab.control("down").succeeds();
        resume(&lab);
    }
    lab.expect_mirrored("main", "plain", &lab.fill("b", "plain", 0, 16 * MIB));
    expect_snapshots(&lab);
}

fn its_backups_are_restored(fixture: &str, version: u16) {
    let lab = unpacked(fixture);
    fs::remove_dir_all(lab.path("lab/manager-0")).unwrap();
    resume(&lab);
    assert_eq!(lab.report("catalog restore backup.json")["groups"], 2);
    lab.admin("resync cap none").succeeds();
    lab.expect_mirrored("main", "grown", &expected_image(&lab, "grown"));
    assert_eq!(lab.report("upgrade status")["in_force"], Version::OLDEST.0);
    for point in [1, 2] {
        let to = format!("--group promoted --suffix -{point} --gateway {}", lab.gateway("a"));
        lab.admin(&format!("backup restore group-backup --point {point} {to}")).succeeds();
        let image = expected_image(&lab, &format!("point-{point}"));
        lab.expect_contents("b", &format!("diverged-{point}"), &image);
    }
    if version >= 20 {
        let from = "expected/encrypted-backup --key-file expected/backup.key";
        let to = format!("--group promoted --suffix -3 --gateway {}", lab.gateway("a"));
        lab.admin(&format!("backup restore {from} {to}")).succeeds();
        lab.expect_contents("b", "diverged-3", &expected_image(&lab, "diverged"));
    }
}

macro_rules! releases {
    ($($module:ident: $release:literal at $version:literal),*) => {$(
        mod $module {
            #[test]
            fn a_stopped_lab_resumes_with_its_catalog_in_etcd() {
                super::resumes(concat!($release, "/stopped"), $version);
            }

            #[test]
            fn a_lab_in_mid_resync_finishes_it() {
                super::resumes(concat!($release, "/mid-resync"), $version);
            }

            #[test]
            fn a_lab_that_lost_power_resumes() {
                super::resumes(concat!($release, "/power-loss"), $version);
            }

            #[test]
            fn its_backups_are_restored() {
                super::its_backups_are_restored(concat!($release, "/mid-resync"), $version);
            }
        }
    )*};
}

releases!(v0_4_0: "0.4.0" at 18, v0_4_1: "0.4.1" at 19, version_20: "342a106d" at 20);

#[test]
fn a_folder_of_0_4_0_is_untouched_until_a_manager_has_gone_on() {
    let lab = unpacked("0.4.0/power-loss");
    lab.run("cp", "-a lab/a-node-0 before").succeeds();
    resume(&lab);
    lab.control("down").succeeds();
    fs::remove_dir_all(lab.path("lab/a-node-0")).unwrap();
    lab.run("cp", "-a before lab/a-node-0").succeeds();
    fs::remove_file(lab.path("lab/logs/a-node-0.log")).unwrap();

    lab.control("start a-node-0").succeeds();
    let log = || fs::read_to_string(lab.path("lab/logs/a-node-0.log")).unwrap_or_default();
    eventually("the node says what it awaits", || log().contains(ROUTE));
    lab.run("diff", "-r before lab/a-node-0").succeeds();
    lab.control("start manager-0").succeeds();
    eventually("the node goes on", || log().contains("the node is up"));
}
