//! Every disk that knew of a write goes back, but the gateway that acknowledged it remembers, or the witness waits.

mod two_runs;

use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::nbd::Connection;
use crate::harness::{Expect, KIB, Lab, SITES, eventually};

const BLOCK: u64 = 4 * KIB;

/// A lab in sync, in which one block has been written.
fn lab() -> Lab {
    written(Lab::up(""))
}

/// The same, for a test that takes the catalog away. On etcd, the data sites have managers too.
fn lab_with_one_manager() -> Lab {
    written(Lab::up("--catalog embedded"))
}

fn written(lab: Lab) -> Lab {
    lab.add_volume("v", "g", "a", "8MiB");
    lab.fill("a", "v", 0, BLOCK);
    lab.wait_in_sync();
    lab
}

fn control(lab: &Lab, verb: &str, processes: &[&str]) {
    for process in processes {
        lab.control(&format!("{verb} {process}")).succeeds();
    }
}

fn folder(lab: &Lab, process: &str) -> String {
    lab.process(process)["dir"].as_str().unwrap().to_owned()
}

pub(crate) fn back_up(lab: &Lab, processes: &[&str]) {
    control(lab, "pause", processes);
    for process in processes {
        let copy = format!("-a --sparse=always {} {process}.old", folder(lab, process));
        lab.run("cp", &copy).succeeds();
    }
    control(lab, "resume", processes);
}

/// Kills the processes, and starts them on their backups.
pub(crate) fn restore(lab: &Lab, processes: &[&str]) {
    control(lab, "kill", processes);
    for process in processes {
        let folder = folder(lab, process);
        lab.run("rm", &format!("-r {folder}")).succeeds();
        lab.run("mv", &format!("{process}.old {folder}")).succeeds();
    }
    control(lab, "start", processes);
}

fn serves(lab: &Lab, site: &str) -> bool {
    Connection::open(&lab.gateway(site), "v").and_then(|mut it| it.read(0, BLOCK)).is_ok()
}

/// Site a is asked first. Its gateway says what it knows before it sends any request.
fn expect_no_read(lab: &Lab) {
    for site in SITES {
        assert!(!serves(lab, site), "site {site} serves without the last write");
    }
}

fn expect_a_wait_for_the_operator(lab: &Lab) {
    lab.expect_status_says(&["DOWN", "No copy of group g is current"]);
    expect_no_read(lab);
}

#[test]
fn a_survivor_and_the_witness_go_back_to_after_the_split() {
    let lab = lab();
    control(&lab, "kill", &["b-node-0"]);
    lab.wait_alone_at("g", "a");
    lab.fill("a", "v", 0, BLOCK);
    back_up(&lab, &["witness-0", "a-node-0"]);
    lab.fill("a", "v", 0, BLOCK);
    restore(&lab, &["witness-0", "a-node-0"]);
    expect_a_wait_for_the_operator(&lab);
}

#[test]
fn they_go_back_to_before_the_split_while_the_manager_is_down() {
    let lab = lab();
    // The witness stays paused until the nodes work together again, so that it removes neither.
    control(&lab, "pause", &["witness-0"]);
    back_up(&lab, &["a-node-0"]);
    eventually("a read is served", || serves(&lab, "a"));
    back_up(&lab, &["witness-0"]);
    lab.wait_in_sync();
    control(&lab, "kill", &["b-node-0", "manager-0"]);
    lab.fill("a", "v", 0, BLOCK);
    restore(&lab, &["witness-0", "a-node-0"]);
    control(&lab, "start", &["b-node-0"]);
    expect_no_read(&lab);
    control(&lab, "start", &["manager-0"]);
    expect_a_wait_for_the_operator(&lab);
}

#[test]
fn both_sites_lose_a_write_that_the_witness_has_not_heard_of() {
    let lab = lab();
    control(&lab, "pause", &["witness-0"]);
    back_up(&lab, &["a-node-0", "b-node-0"]);
    lab.fill("a", "v", 0, BLOCK);
    control(&lab, "kill", &["witness-0"]);
    restore(&lab, &["a-node-0", "b-node-0"]);
    control(&lab, "start", &["witness-0"]);
    expect_a_wait_for_the_operator(&lab);
}

#[test]
fn a_gateway_that_returns_late_notices_a_lost_write_although_the_log_has_grown_past_it() {
    let (lab, nodes) = (lab(), ["a-node-0", "b-node-0"]);
    control(&lab, "pause", &["witness-0"]);
    back_up(&lab, &nodes);
    lab.fill("a", "v", 0, BLOCK);
    control(&lab, "pause", &["a-gateway-0"]);
    control(&lab, "kill", &["witness-0"]);
    restore(&lab, &nodes);
    control(&lab, "start", &["witness-0"]);
    eventually("site b serves", || serves(&lab, "b"));
    (0..20).for_each(|_| drop(lab.fill("b", "v", BLOCK, BLOCK)));
    control(&lab, "kill", &nodes);
    control(&lab, "start", &nodes);
    eventually("site b serves again", || serves(&lab, "b"));
    control(&lab, "resume", &["a-gateway-0"]);
    assert!(!serves(&lab, "a"), "site a serves without the write that it has acknowledged");
    expect_a_wait_for_the_operator(&lab);
}

#[test]
fn a_promotion_says_that_a_site_lacks_a_write_that_only_a_gateway_knows_of() {
    let lab = lab();
    control(&lab, "pause", &["witness-0"]);
    back_up(&lab, &["b-node-0"]);
    lab.fill("b", "v", 0, BLOCK);
    control(&lab, "kill", &["witness-0", "a-node-0"]);
    restore(&lab, &["b-node-0"]);
    control(&lab, "start", &["witness-0"]);
    lab.expect_status_says(&["DOWN", "b-node-0 is of unknown age, and may lack writes"]);
    let promote = "group promote g --site b --accept-data-loss";
    lab.admin(promote).fails_saying("--accept-older-image");
    lab.admin(promote).arg("--accept-older-image").succeeds();
    lab.expect_contents("b", "v", &lab.fill("b", "v", 0, BLOCK));
}

#[test]
fn a_gateway_that_returns_after_a_promotion_has_its_lost_write_reported() {
    let lab = lab();
    control(&lab, "pause", &["witness-0"]);
    back_up(&lab, &["b-node-0"]);
    lab.fill("a", "v", 0, BLOCK);
    control(&lab, "pause", &["a-gateway-0"]);
    control(&lab, "kill", &["witness-0", "a-node-0"]);
    restore(&lab, &["b-node-0"]);
    control(&lab, "start", &["witness-0"]);
    eventually("site b is promoted", || {
        lab.admin("group promote g --site b --accept-data-loss").output().unwrap().status.success()
    });
    (0..20).for_each(|_| drop(lab.fill("b", "v", BLOCK, BLOCK)));
    control(&lab, "resume", &["a-gateway-0"]);
    lab.expect_status_says(&["possible loss"]);
    eventually("the loss is on record", || {
        lab.admin("events").succeeds().contains("possible loss")
    });
    assert!(serves(&lab, "b"));
}

fn witness(lab: &Lab, args: &str) -> Command {
    lab.admin(&format!("witness {args} --config lab/config/witness-0.toml"))
}

fn waiting_groups(lab: &Lab) -> Vec<Value> {
    serde_json::from_str(&witness(lab, "waiting --json").succeeds()).unwrap()
}

/// Site `at` answers no read for much longer than the manager's head start.
fn expect_the_witness_to_wait(lab: &Lab, at: &str) {
    let start = Instant::now();
    while start.elapsed() < Duration::from_secs(12) {
        assert!(!serves(lab, at), "site {at} serves, although nobody has vouched for the witness");
    }
    assert_eq!(waiting_groups(lab).len(), 1);
}

#[test]
fn the_witness_waits_if_it_goes_back_with_the_survivor_and_the_gateway() {
    let lab = lab_with_one_manager();
    control(&lab, "kill", &["b-node-0"]);
    lab.wait_alone_at("g", "a");
    lab.fill("a", "v", 0, BLOCK);
    let all = ["witness-0", "a-node-0", "a-gateway-0"];
    back_up(&lab, &all);
    control(&lab, "kill", &["manager-0"]);
    lab.fill("a", "v", 0, BLOCK);
    restore(&lab, &all);
    expect_the_witness_to_wait(&lab, "a");
}

#[test]
fn the_witness_waits_for_the_manager_to_tell_it_of_a_split_that_all_have_forgotten() {
    let lab = lab_with_one_manager();
    control(&lab, "pause", &["witness-0"]);
    back_up(&lab, &["a-node-0"]);
    eventually("a read is served", || serves(&lab, "a"));
    back_up(&lab, &["witness-0"]);
    lab.wait_in_sync();
    control(&lab, "kill", &["b-node-0"]);
    lab.fill("a", "v", 0, BLOCK);
    back_up_the_catalog_once(&lab, |config| {
        let members = config["members"].as_array().unwrap();
        !members.is_empty() && members.iter().all(|it| it["site"] == "a")
    });
    control(&lab, "kill", &["a-gateway-0", "manager-0"]);
    restore(&lab, &["witness-0", "a-node-0"]);
    control(&lab, "start", &["b-node-0"]);
    expect_the_witness_to_wait(&lab, "b");
    control(&lab, "start", &["manager-0"]);
    expect_a_wait_for_the_operator(&lab);
}

/// Leaves a file `backup` in which the group's last known configuration is as wanted.
fn back_up_the_catalog_once(lab: &Lab, is_wanted: fn(&Value) -> bool) {
    fn has(value: &Value, is_wanted: fn(&Value) -> bool) -> bool {
        match value {
            Value::Object(it) if it.contains_key("members") => is_wanted(value),
            Value::Object(it) => it.values().any(|it| has(it, is_wanted)),
            Value::Array(it) => it.iter().any(|it| has(it, is_wanted)),
            _ => false,
        }
    }
    eventually("the catalog has saved the configuration", || {
        lab.run("rm", "-f backup").succeeds();
        lab.admin("catalog backup backup").succeeds();
        has(
            &serde_json::from_slice(&std::fs::read(lab.path("backup")).unwrap()).unwrap(),
            is_wanted,
        )
    });
}

/// Site b is promoted, and is down when the third site is lost. The former survivor then starts.
fn a_former_survivor_beside_an_empty_third_site() -> (Lab, Vec<u8>) {
    let lab = lab_with_one_manager();
    control(&lab, "power-loss", &["b"]);
    lab.wait_alone_at("g", "a");
    lab.fill("a", "v", 0, BLOCK);
    control(&lab, "power-loss", &["a"]);
    control(&lab, "start", &["b"]);
    eventually("site b is promoted", || {
        lab.admin("group promote g --site b --accept-data-loss").output().unwrap().status.success()
    });
    let promoted = lab.fill("b", "v", 0, BLOCK);
    back_up_the_catalog_once(&lab, |config| {
        config["id"]["timeline"]["promotions"].as_u64() > Some(0)
    });
    control(&lab, "power-loss", &["b"]);
    for verb in ["kill", "wipe", "start"] {
        control(&lab, verb, &["witness-0", "manager-0"]);
    }
    control(&lab, "start", &["a"]);
    (lab, promoted)
}

#[test]
fn the_witness_waits_for_the_restore_of_a_lost_catalog() {
    let (lab, promoted) = a_former_survivor_beside_an_empty_third_site();
    expect_the_witness_to_wait(&lab, "a");
    lab.expect_status_says(&["waits for a catalog", "catalog restore", "witness waiting"]);
    let doctor = lab.admin("doctor").output().unwrap();
    assert!(String::from_utf8_lossy(&doctor.stdout).contains("FAIL  witness-wait"));
    lab.admin("catalog restore backup").succeeds();
    assert!(waiting_groups(&lab).is_empty());
    expect_no_read(&lab);
    control(&lab, "start", &["b"]);
    eventually("site b serves", || serves(&lab, "b"));
    lab.expect_contents("b", "v", &promoted);
}

/// The promoted copy may have moved from the empty node to one that nobody knows.
#[test]
fn the_witness_waits_for_the_operator_before_a_group_is_rebuilt_around_a_survivor() {
    let (lab, _) = a_former_survivor_beside_an_empty_third_site();
    for verb in ["wipe", "start"] {
        control(&lab, verb, &["b-node-0"]);
    }
    expect_the_witness_to_wait(&lab, "a");
    lab.admin("catalog adopt").fails_saying("witness vouch");
    assert!(!serves(&lab, "a"));
    witness(&lab, "vouch --all --accept-data-loss").succeeds();
    eventually("site a serves", || serves(&lab, "a"));
    lab.admin("catalog adopt").succeeds();
    lab.wait_in_sync();
}

#[test]
fn the_witness_waits_after_a_total_loss_of_power_until_a_command_or_the_manager_ends_that() {
    let lab = lab_with_one_manager();
    let written = lab.fill("a", "v", 0, BLOCK);
    let lose_power = || {
        control(&lab, "power-loss", &["witness", "a", "b"]);
        witness(&lab, "waiting").fails_saying("not running");
        control(&lab, "start", &["witness-0", "a", "b"]);
    };
    lose_power();
    expect_the_witness_to_wait(&lab, "a");
    let id = waiting_groups(&lab)[0]["group"].as_str().unwrap().to_owned();
    assert!(witness(&lab, "waiting").succeeds().contains(&id));
    witness(&lab, &format!("vouch {id}")).fails_saying("--accept-data-loss");
    witness(&lab, &format!("vouch {id} {:032x} --accept-data-loss", 1)).fails_saying("no group");
    assert_eq!(waiting_groups(&lab).len(), 1);
    witness(&lab, &format!("vouch {id} --accept-data-loss")).succeeds();
    eventually("site b serves", || serves(&lab, "b"));
    lab.expect_contents("b", "v", &written);

    lose_power();
    control(&lab, "start", &["manager-0"]);
    lab.wait_in_sync();
    lab.expect_contents("a", "v", &written);
}

/// The gateway restarts, and its hosts then use only another group.
#[test]
fn a_gateway_that_has_restarted_speaks_for_a_group_that_none_of_its_hosts_use() {
    let lab = lab();
    lab.add_volume("w", "other", "a", "8MiB");
    lab.wait_in_sync();
    let points = format!("{}/acknowledged-1", folder(&lab, "a-gateway-0"));
    // The first save may be of a point from before the first of these writes.
    let write_until_saved = |volume| {
        for _ in 0..2 {
            let before = std::fs::read(&points).ok();
            eventually("the gateway saves its points", || {
                lab.fill("a", volume, 0, BLOCK);
                std::fs::read(&points).ok() != before
            });
        }
    };
    control(&lab, "pause", &["witness-0"]);
    back_up(&lab, &["a-node-0", "b-node-0"]);
    // The members must not have logged as many entries again by the time that the gateway connects.
    (0..20).for_each(|_| drop(lab.fill("a", "v", 0, BLOCK)));
    write_until_saved("v");
    control(&lab, "kill", &["a-gateway-0"]);
    control(&lab, "start", &["a-gateway-0"]);
    write_until_saved("w");
    control(&lab, "kill", &["witness-0"]);
    restore(&lab, &["a-node-0", "b-node-0"]);
    control(&lab, "start", &["witness-0"]);
    eventually("the copies of g wait for the operator", || {
        lab.group("g")["copies"].as_array().unwrap().iter().all(|it| it["condition"] == "old-disk")
    });
    expect_no_read(&lab);
}

/// Starts site a's gateway again, on a disk with the faults of `gateway_disk.c`.
fn restart_gateway_on_a_faulty_disk(lab: &Lab) {
    restart_gateway_with(lab, include_str!("gateway_disk.c"));
}

fn restart_gateway_with(lab: &Lab, faults: &str) {
    lab.build_disk_faults("gateway_disk", faults);
    control(lab, "kill", &["a-gateway-0"]);
    lab.control("start a-gateway-0").env("LD_PRELOAD", lab.path("gateway_disk.so")).succeeds();
    lab.fill("a", "v", 0, BLOCK);
}

fn set_gateway_fault(lab: &Lab, fault: &str) {
    std::fs::write(format!("{}/acknowledged-1.fault", folder(lab, "a-gateway-0")), fault).unwrap();
}

/// The members must not have logged as many entries again by the time that the gateway connects.
fn write_many(lab: &Lab) {
    let mut host = lab.await_connection("a", "v");
    for _ in 0..20 {
        eventually("a write is taken", || host.write(0, &[7; BLOCK as usize]).is_ok());
    }
}

fn crash_the_gateway_as_both_sites_lose_their_last_writes(lab: &Lab) {
    let files = ["lab/a-gateway-0/acknowledged-1", "lab/run/a-gateway-0/nbd.acknowledged"];
    let points = || files.map(|file| std::fs::read(lab.path(file)).ok());
    let log = "lab/logs/a-gateway-0.log";
    control(lab, "pause", &["witness-0"]);
    back_up(lab, &["a-node-0", "b-node-0"]);
    write_many(lab);
    // On a busy machine even a write to the page cache can take too long, and the gateway says so.
    if std::fs::read_to_string(lab.path(log)).unwrap().contains("would forget in a crash") {
        for _ in 0..3 {
            let before = points();
            eventually("the gateway saves its points", || {
                write_many(lab);
                points() != before
            });
        }
    }
    control(lab, "kill", &["a-gateway-0", "witness-0"]);
    control(lab, "start", &["a-gateway-0"]);
    restore(lab, &["a-node-0", "b-node-0"]);
    control(lab, "start", &["witness-0"]);
    expect_a_wait_for_the_operator(lab);
}

#[test]
fn both_sites_lose_their_last_writes_and_the_gateway_crashes() {
    crash_the_gateway_as_both_sites_lose_their_last_writes(&lab());
}

#[test]
fn a_gateway_that_saves_in_the_background_forgets_nothing_when_it_stops() {
    let lab = written(Lab::up("--save-in-background true"));
    let settings = std::fs::read_to_string(lab.path("lab/config/a-gateway-0.toml")).unwrap();
    assert!(settings.contains("save_in_background = true"));
    control(&lab, "pause", &["witness-0"]);
    back_up(&lab, &["a-node-0", "b-node-0"]);
    write_many(&lab);
    crate::rolling_restart::stop_cleanly_now(&lab, "a-gateway-0");
    control(&lab, "kill", &["witness-0"]);
    control(&lab, "start", &["a-gateway-0"]);
    restore(&lab, &["a-node-0", "b-node-0"]);
    control(&lab, "start", &["witness-0"]);
    expect_a_wait_for_the_operator(&lab);
}

#[test]
fn a_gateway_whose_disk_hangs_still_remembers_its_writes_after_a_crash() {
    let lab = lab();
    restart_gateway_on_a_faulty_disk(&lab);
    set_gateway_fault(&lab, "write-hangs");
    crash_the_gateway_as_both_sites_lose_their_last_writes(&lab);
}

#[test]
fn a_gateway_whose_disk_fails_takes_writes() {
    let lab = lab();
    restart_gateway_on_a_faulty_disk(&lab);
    for fault in ["slow", "write-hangs", "full", "read-only"] {
        set_gateway_fault(&lab, fault);
        write_many(&lab);
        lab.expect_contents("b", "v", &lab.fill("a", "v", 0, BLOCK));
    }
}

#[test]
fn a_gateway_whose_ring_fails_takes_writes() {
    let lab = lab();
    for fault in ["slow", "write-hangs", "sync-hangs", "read-only"] {
        set_gateway_fault(&lab, "");
        restart_gateway_with(&lab, concat!("#define HAS_RING\n", include_str!("gateway_disk.c")));
        eventually("the gateway has a ring", || {
            write_many(&lab);
            let mut files = std::fs::read_dir(folder(&lab, "a-gateway-0")).unwrap().flatten();
            files.any(|it| it.file_name().to_string_lossy().starts_with("acknowledged-ring-"))
        });
        write_many(&lab);
        set_gateway_fault(&lab, fault);
        write_many(&lab);
        lab.expect_contents("b", "v", &lab.fill("a", "v", 0, BLOCK));
    }
}

#[test]
fn a_gateway_whose_syncs_hang_still_remembers_its_writes_after_a_crash() {
    let lab = lab();
    restart_gateway_on_a_faulty_disk(&lab);
    set_gateway_fault(&lab, "sync-hangs");
    crash_the_gateway_as_both_sites_lose_their_last_writes(&lab);
}

#[test]
fn a_gateway_whose_disk_hangs_goes_on_hearing_the_manager() {
    let lab = Lab::up("--nodes-per-site 2");
    lab.add_volume("v", "g", "a", "8MiB");
    lab.wait_in_sync();
    control(&lab, "kill", &["a-gateway-0"]);
    // A save never ends if its draft is a pipe that nobody reads.
    for file in ["directory-6", "removed-nodes", "cuts-1"] {
        let draft = format!("{}/{file}.draft", folder(&lab, "a-gateway-0"));
        lab.run("rm", &format!("-f {draft}")).succeeds();
        lab.run("mkfifo", &draft).succeeds();
    }
    control(&lab, "start", &["a-gateway-0"]);
    let create_and_use = |volume| {
        lab.admin(&format!("volume create {volume} --group g --size 1MiB")).succeeds();
        eventually("the gateway serves the new volume", || {
            Connection::open(&lab.gateway("a"), volume)
                .is_ok_and(|mut host| host.write(0, &[7; BLOCK as usize]).is_ok())
        });
    };
    create_and_use("w");
    create_and_use("x");

    let copies = lab.group("g")["copies"].take();
    let is_spare = |node: &&str| copies.as_array().unwrap().iter().all(|it| it["node"] != *node);
    let spare = ["b-node-0", "b-node-1"].into_iter().find(is_spare).unwrap();
    lab.admin(&format!("node remove {spare}")).succeeds();
    create_and_use("y");
    create_and_use("z");
}

fn restart_gateway_with_lanes(lab: &Lab, lanes: u8) {
    control(lab, "kill", &["a-gateway-0"]);
    let path = lab.path("lab/config/a-gateway-0.toml");
    let settings = std::fs::read_to_string(&path).unwrap();
    let rest = Vec::from_iter(settings.lines().filter(|line| !line.starts_with("lanes")));
    std::fs::write(path, format!("lanes = {lanes}\n{}", rest.join("\n"))).unwrap();
    control(lab, "start", &["a-gateway-0"]);
    eventually("the gateway runs so many lanes", || {
        let log = std::fs::read_to_string(lab.path("lab/logs/a-gateway-0.log")).unwrap();
        let start = log.lines().rfind(|line| line.contains("the gateway is up"));
        start.is_some_and(|line| line.ends_with(&format!("lanes={lanes}")))
    });
}

#[test]
fn a_gateway_that_starts_with_fewer_lanes_remembers_what_only_a_ring_of_another_had() {
    let lab = Lab::up("--lanes 4");
    restart_gateway_with_lanes(&lab, 4);
    crate::lanes::spread_a_group(&lab);
    let dir = folder(&lab, "a-gateway-0");
    eventually("the lanes have their ring", || {
        (0..4).for_each(|volume| drop(lab.fill("a", &format!("v{volume}"), 0, BLOCK)));
        let names = std::fs::read_dir(&dir).unwrap().map(|it| it.unwrap().file_name());
        names.filter(|it| it.to_str().unwrap().starts_with("acknowledged-ring-")).count() == 1
    });
    lab.wait_in_sync();
    control(&lab, "pause", &["witness-0"]);
    back_up(&lab, &["a-node-0", "b-node-0"]);
    (0..20).for_each(|_| drop(lab.fill("a", "v3", 0, BLOCK)));
    control(&lab, "kill", &["a-gateway-0", "witness-0"]);
    // A lane gives its ring up if the machine's disk is slow, and the gateway says so.
    let log = std::fs::read_to_string(lab.path("lab/logs/a-gateway-0.log")).unwrap();
    if !log.contains("would forget") {
        std::fs::remove_file(format!("{dir}/acknowledged-1")).unwrap();
    }
    restart_gateway_with_lanes(&lab, 1);
    restore(&lab, &["a-node-0", "b-node-0"]);
    control(&lab, "start", &["witness-0"]);
    lab.expect_status_says(&["DOWN", "No copy of group g is current"]);
    for site in SITES {
        let Ok(mut host) = Connection::open(&lab.gateway(site), "v3") else { continue };
        assert!(host.read(0, BLOCK).is_err(), "site {site} serves a read");
        assert!(host.write(0, &[7; BLOCK as usize]).is_err(), "site {site} takes a write");
    }
}

#[test]
fn doctor_names_a_gateway_that_has_stopped_waiting_for_its_disk() {
    let lab = lab();
    restart_gateway_on_a_faulty_disk(&lab);
    set_gateway_fault(&lab, "sync-hangs");
    write_many(&lab);
    eventually("doctor names the gateway", || {
        let said = lab.admin("doctor --json").output().unwrap().stdout;
        String::from_utf8_lossy(&said).contains("The disk of a-gateway-0")
    });
}
