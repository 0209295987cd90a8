//! P12: the labs that release 0.3 left in `fixtures/` resume with all that they held.

use std::fs;
use std::os::unix::net::UnixStream;

use serde_json::{Value, json};
use socket2::Socket;

use crate::harness::nbd::Connection;
use crate::harness::{Expect, Host, Lab, MIB, SITES, Way, eventually};

/// The lab is in `lab/`, and what the release had acknowledged in `expected/`.
pub(crate) fn unpacked(fixture: &str) -> Lab {
    let lab = Lab::unstarted();
    let archive = format!("{}/../../fixtures/{fixture}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    lab.run("tar", "xf").arg(archive).succeeds();
    lab
}

pub(crate) fn resume(lab: &Lab) {
    lab.control("up --detach").env_remove("TWINSITE_LAB_CATALOG").succeeds();
}

pub(crate) fn expected_image(lab: &Lab, volume: &str) -> Vec<u8> {
    fs::read(lab.path(&format!("expected/{volume}.raw"))).unwrap()
}

fn volumes(list: &Value) -> Vec<[Value; 5]> {
    let fields = ["name", "group", "size_bytes", "access", "hosts"];
    list["volumes"].as_array().unwrap().iter().map(|it| fields.map(|key| it[key].clone())).collect()
}

pub(crate) fn expect_whole(lab: &Lab) {
    lab.wait_in_sync();
    let listed = fs::read(lab.path("expected/volumes.json")).unwrap();
    let listed = volumes(&serde_json::from_slice(&listed).unwrap());
    assert_eq!(volumes(&lab.report("volume list")), listed);
    for name in listed.iter().map(|[name, ..]| name.as_str().unwrap()) {
        lab.expect_contents("b", name, &expected_image(lab, name));
    }
    for group in ["main", "promoted"] {
        let found = lab.report(&format!("group verify {group}"));
        assert_eq!(found["blocks_repaired"], 0, "{found}");
    }
    let detached = Connection::open(&lab.gateway("a"), "detached");
    assert!(detached.and_then(|mut host| host.write(0, &[1; 4096])).is_err());

    eventually("the diverged data is known", || lab.group("promoted")["diverged_bytes"] != 0);
    lab.admin("group diverged promoted --export diverged").succeeds();
    lab.run("diff", "-r diverged expected/diverged").succeeds();
    fs::remove_dir_all(lab.path("diverged")).unwrap();

    // A process that had dropped a file would have been mended by the others.
    let log = |process| fs::read_to_string(lab.path(&format!("lab/logs/{process}.log"))).unwrap();
    for process in ["a-node-0", "b-node-0", "a-gateway-0", "b-gateway-0", "witness-0"] {
        let log = log(process);
        assert!(!["ignored ", "damaged", "empty"].iter().any(|it| log.contains(it)), "{log}");
    }
    assert!(log("witness-0").split_once("group_records=").unwrap().1.starts_with('2'));
}

/// The second start reads what the first has written.
fn expect_whole_and_working(lab: &Lab) {
    expect_whole(lab);
    assert_eq!(lab.report("upgrade status")["in_force"], 20);
    lab.admin("upgrade finalize").succeeds();
    lab.control("down").succeeds();
    resume(lab);
    expect_whole(lab);
    for site in SITES {
        lab.expect_mirrored("main", "plain", &lab.fill(site, "plain", 0, 16 * MIB));
    }
}

#[test]
fn a_stopped_lab_resumes_with_its_catalog_in_etcd() {
    let lab = unpacked("0.3/stopped");
    resume(&lab);
    expect_whole_and_working(&lab);
}

#[test]
fn a_lab_that_lost_power_resumes() {
    let lab = unpacked("0.3/power-loss");
    resume(&lab);
    expect_whole_and_working(&lab);
}

#[test]
fn its_nodes_gain_lanes_that_a_new_group_uses() {
    let lab = unpacked("0.3/power-loss");
    assert_eq!(lab.lanes("a-node-0").len(), 1);
    lab.control("up --detach --lanes 4").env_remove("TWINSITE_LAB_CATALOG").succeeds();
    lab.wait_in_sync();
    crate::lanes::spread_a_group(&lab);
    lab.expect_mirrored("main", "plain", &expected_image(&lab, "plain"));
}

#[test]
fn doctor_warns_of_old_shared_volumes_until_their_access_is_set() {
    let lab = unpacked("0.3/power-loss");
    resume(&lab);
    lab.wait_in_sync();
    let finding = || {
        let report = lab.admin("doctor --json").output().unwrap().stdout;
        let report: Value = serde_json::from_slice(&report).unwrap();
        let mut checks = report["checks"].as_array().unwrap().iter();
        checks.find(|it| it["name"] == "shared-volumes").unwrap().clone()
    };
    for volume in ["detached", "diverged", "grown", "plain"] {
        let found = finding();
        assert_eq!(found["verdict"], "warning");
        assert!(found["detail"].as_str().unwrap().contains(&format!("0.4: {volume}")), "{found}");
        lab.admin(&format!("volume set {volume} --access shared")).succeeds();
    }
    assert_eq!(finding()["verdict"], "ok");
}

#[test]
fn a_lab_in_mid_resync_finishes_it() {
    let lab = unpacked("0.3/mid-resync");
    resume(&lab);
    lab.admin("resync cap none").succeeds();
    expect_whole_and_working(&lab);
}

#[test]
fn a_backup_replaces_the_catalog() {
    let lab = unpacked("0.3/power-loss");
    fs::remove_dir_all(lab.path("lab/manager-0")).unwrap();
    resume(&lab);
    assert_eq!(lab.report("catalog restore backup.json"), json!({"groups": 2, "volumes": 6}));
    lab.wait_in_sync();
    lab.expect_mirrored("main", "grown", &expected_image(&lab, "grown"));
}

/// This process is older than the gateways, so it stands for the guests that ran through the upgrade:
/// at site a for the one that had been fenced, and at site b for its successor.
#[test]
fn a_client_that_0_3_had_fenced_stays_fenced_and_a_restarted_one_goes_on() {
    let lab = unpacked("0.3/power-loss");
    resume(&lab);
    lab.wait_in_sync();
    // The first fence is in a checkpoint, the second in a journal, and the catalog lacks the third.
    for volume in ["fenced-early", "fenced-late", "fenced-last"] {
        let mut image = expected_image(&lab, volume);
        lab.expect_mirrored("main", volume, &image);
        for access in ["exclusive", "auto"] {
            lab.admin(&format!("volume set {volume} --access {access}")).succeeds();
            // This process is older than the gateway's records.
            let socket = Socket::from(UnixStream::connect(lab.socket("a")).unwrap());
            let refusal = Connection::negotiate(socket, volume).err().unwrap().1;
            assert!(refusal.contains("restart or migrate it"), "{volume}, {access}: {refusal}");
            if let Ok(mut anonymous) = Connection::open(&lab.gateway("a"), volume) {
                assert!(anonymous.write(0, &[1; 4096]).is_err(), "{volume}, {access}");
            }
        }
        Host::start(&lab, Way::Process, "b", volume).connect().write(4096, &[1; 4096]).unwrap();
        image[4096..8192].fill(1);
        lab.expect_mirrored("main", volume, &image);
    }
}
