//! Bringing a site back in sync, as the operator sees and steers it.

use std::io::{BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::process::Stdio;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use serde_json::Value;

use crate::harness::nbd::TRIM;
use crate::harness::{CRAWL, Expect, KIB, Lab, MIB, TWINSITE, copied, eventually, noise};

const MISSED: u64 = 32 * MIB;

/// The link is cut, and site b has missed the data returned, which is the start of volume `v`.
fn b_behind() -> (Lab, Vec<u8>) {
    let lab = Lab::with_volume("1GiB");
    lab.split(&[("g", "a")]);
    let data = lab.fill("a", "v", 0, MISSED);
    (lab, data)
}

#[test]
fn resync_can_be_paused_resumed_and_capped() {
    let (lab, data) = b_behind();
    lab.admin("resync pause").succeeds();
    lab.admin("resync pause --group g").succeeds();
    lab.control("heal").succeeds();
    let paused = lab.wait_for_resync_state("g", "paused");
    assert_eq!((copied(&paused), &paused["remaining_bytes"]), (0, &MISSED.into()));
    lab.expect_status_says(&["paused until `resync resume`", "32.0 MiB left"]);

    assert!(lab.admin("resync resume").succeeds().contains("except for g"));
    lab.admin("wait in-sync --timeout 2s").fails_saying("resync is paused");
    assert_eq!(copied(&lab.wait_for_resync_state("g", "paused")), 0);

    lab.admin("resync cap 2Gb").fails_saying("such as 2Gbit");
    lab.admin(CRAWL).succeeds();
    let began = Instant::now();
    lab.admin("resync resume --group g").succeeds();
    let moving =
        lab.wait_for_resync("g", |it| copied(it) > 512 * KIB && it["seconds_left"].is_u64());
    // A slow machine can only make this easier. The margin is a chunk that is begun on credit.
    let allowed = began.elapsed().as_secs_f64() * (128 * KIB) as f64 + (128 * KIB) as f64;
    assert!(copied(&moving) as f64 <= allowed, "{moving} is more than {allowed}");
    lab.expect_status_says(&["copying to site b", "KiB/s, about", "capped at 128.0 KiB/s"]);

    lab.admin("resync cap none").succeeds();
    lab.expect_mirrored("g", "v", &data);
}

#[test]
fn a_pause_holds_across_a_restart_without_the_manager() {
    let (lab, data) = b_behind();
    lab.admin("resync pause").succeeds();
    // The journal is in order, so the pause is durable once a later write is.
    lab.fill("a", "v", MISSED, 4 * KIB);
    for order in ["kill manager", "kill a-node-0", "start a-node-0", "heal"] {
        lab.control(order).succeeds();
    }
    eventually("b forwards to a", || {
        lab.try_connect("b", "v").and_then(|mut it| it.read(0, 512)).is_ok()
    });
    lab.control("start manager").succeeds();
    assert_eq!(copied(&lab.wait_for_resync_state("g", "paused")), 0);
    lab.admin("resync resume").succeeds();
    lab.expect_mirrored("g", "v", &data);
}

#[test]
fn groups_finish_one_after_another_by_priority_and_then_by_gain() {
    let lab = Lab::up("");
    // In the order expected. Without its priority the first would be last.
    let groups = [("urgent", "16MiB"), ("large", "1GiB"), ("small", "64MiB")];
    groups.iter().rev().for_each(|(name, size)| lab.add_volume(name, name, "a", size));
    lab.admin("group set urgent --priority 5").succeeds();
    lab.split(&groups.map(|(name, _)| (name, "a")));
    let data = groups.map(|(name, _)| lab.fill("a", name, 0, 16 * MIB));
    lab.admin("resync pause").succeeds();
    lab.control("heal").succeeds();
    groups.iter().for_each(|(name, _)| drop(lab.wait_for_resync_state(name, "paused")));

    lab.admin(CRAWL).succeeds();
    lab.admin("resync resume").succeeds();
    // Groups that hosts have written in the last 8 s have another order. The caps make the first take longer.
    lab.wait_for_resync("urgent", |resync| copied(resync) >= MIB);
    for waiting in ["large", "small"] {
        assert_eq!(copied(&lab.wait_for_resync_state(waiting, "queued")), 0, "{waiting}");
    }
    lab.admin("resync cap 4MiB/s").succeeds();
    lab.wait_in_sync();

    let admitted = || -> Vec<Value> {
        let events = lab.report("events");
        let admissions =
            events["events"].as_array().unwrap().iter().filter(|it| it["rule"] == "admission");
        admissions.map(|event| event["group"].clone()).collect()
    };
    // The nodes may have told the manager before the witness has.
    eventually("every admission is an event", || admitted().len() >= groups.len());
    let order = admitted();
    assert!(order.ends_with(&groups.map(|(name, _)| name.into())), "{order:?}");
    groups.iter().zip(&data).for_each(|((name, _), data)| lab.expect_mirrored(name, name, data));
}

#[test]
fn groups_that_went_to_different_sites_resync_in_both_directions_at_once() {
    let lab = Lab::up("");
    let groups = [("ga", "a"), ("gb", "b")];
    groups.iter().for_each(|(name, site)| lab.add_volume(name, name, site, "1GiB"));
    lab.split(&groups);
    let data = groups.map(|(name, site)| lab.fill(site, name, 0, MISSED));
    lab.admin(CRAWL).succeeds();
    lab.control("heal").succeeds();
    for least in [128 * KIB, 512 * KIB] {
        for (name, to) in [("ga", "b"), ("gb", "a")] {
            lab.wait_for_resync(name, |resync| copied(resync) >= least && resync["to_site"] == to);
        }
    }
    lab.expect_status_says(&["1 group to site a", "1 group to site b"]);
    lab.admin("resync cap none").succeeds();
    groups.iter().zip(&data).for_each(|((name, _), data)| lab.expect_mirrored(name, name, data));
}

#[test]
fn a_survivor_that_dies_midway_goes_on_where_it_was() {
    let (lab, data) = b_behind();
    lab.admin("resync cap 1MiB/s").succeeds();
    lab.control("heal").succeeds();
    lab.wait_for_resync("g", |resync| copied(resync) >= 8 * MIB);
    lab.admin(CRAWL).succeeds();
    let before = copied(&lab.wait_for_resync_state("g", "copying"));
    let mut connected = lab.await_connection("b", "v");
    lab.control("power-loss a-node-0").succeeds();
    eventually("the group is unavailable", || lab.group("g")["state"] == "unavailable");
    assert!(connected.read(0, 4 * KIB).is_err(), "a half-copied site served");
    assert!(
        lab.try_connect("b", "v").and_then(|mut it| it.read(0, 4 * KIB)).is_err(),
        "a half-copied site served"
    );

    let carried = lab.bytes_from_a_to_b();
    lab.control("start a-node-0").succeeds();
    lab.admin("resync cap none").succeeds();
    lab.wait_in_sync();
    let repeated = (lab.bytes_from_a_to_b() - carried).saturating_sub(MISSED - before);
    assert!(repeated < 4 * MIB, "{repeated} of the {before} bytes copied crossed again");
    lab.expect_mirrored("g", "v", &data);
}

#[test]
fn short_of_space_a_group_waits_and_afterwards_gives_the_space_back() {
    let lab = Lab::with_volume("1GiB");
    lab.fill("a", "v", 0, MISSED);
    lab.split(&[("g", "a")]);
    let data = lab.fill("a", "v", 0, MISSED);
    lab.control("disk-fault b-node-0 low-space").succeeds();
    lab.control("kill b-node-0").succeeds();
    lab.control("start b-node-0").succeeds();
    lab.control("heal").succeeds();

    let waiting = lab.wait_for_resync_state("g", "no-room");
    let shortage =
        serde_json::json!([{"node": "b-node-0", "needed_bytes": MISSED, "free_bytes": MIB}]);
    assert_eq!((copied(&waiting), &waiting["short_of_space"]), (0, &shortage));
    lab.expect_status_says(&["b-node-0 needs 32.0 MiB for staging", "free 31.0 MiB there"]);
    lab.admin("wait in-sync --timeout 2s").fails_saying("short of space");

    lab.control("disk-fault b-node-0 none").succeeds();
    lab.expect_mirrored("g", "v", &data);
    eventually("b takes no more space than a", || {
        space_used(&lab, "b-node-0") < space_used(&lab, "a-node-0") + MISSED / 4
    });
}

fn space_used(lab: &Lab, node: &str) -> u64 {
    let files = lab.lanes(node).into_iter().flat_map(|lane| lane.read_dir().unwrap());
    files.filter_map(|file| file.ok()?.metadata().ok()).map(|file| file.blocks() * 512).sum()
}

#[test]
fn trimmed_ranges_cross_as_addresses() {
    let lab = Lab::with_volume("1GiB");
    let mut data = lab.fill("a", "v", 0, MISSED);
    lab.split(&[("g", "a")]);
    data[..4096].copy_from_slice(&lab.fill("a", "v", 0, 4096));
    lab.connect("a", "v").call(TRIM, MIB, 1023 * MIB, &[]).unwrap();
    data[MIB as usize..].fill(0);

    // Were the zeros copied or even counted against the cap, this would take two hours.
    lab.admin(CRAWL).succeeds();
    let carried = lab.bytes_from_a_to_b();
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    let crossed = lab.bytes_from_a_to_b() - carried;
    assert!(crossed < MIB, "{crossed} bytes crossed");
    lab.expect_mirrored("g", "v", &data);
}

#[test]
fn progress_is_a_bar_on_a_terminal_and_lines_elsewhere() {
    let (lab, _) = b_behind();
    lab.admin(CRAWL).succeeds();
    lab.control("heal").succeeds();
    lab.wait_for_resync_state("g", "copying");

    let on_terminal = |args: &str| {
        let mut script = lab.run("script", "--quiet --return --flush /dev/null --command");
        script.arg(format!("stty cols 120 rows 24; '{TWINSITE}' --lab lab {args}"));
        script.env("TERM", "xterm");
        script
    };
    let watchers = [
        (on_terminal("resync watch"), "%", "All groups are in sync."),
        (on_terminal("wait in-sync --timeout 200s"), "%", "All groups are in sync."),
        (lab.admin("resync watch"), "1 group to site b: ", "All groups are in sync."),
        (lab.admin("resync watch --json"), "\"seconds_left\"", "\"groups_behind\":0"),
    ];
    let watchers = watchers.map(|(mut command, meanwhile, finally)| {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let (mut output, mut said) = (BufReader::new(child.stdout.take().unwrap()), Vec::new());
        // A bar never ends its line.
        while !said.ends_with(meanwhile.as_bytes()) {
            let byte = output.by_ref().bytes().next();
            said.push(
                byte.unwrap_or_else(|| panic!("{command:?} never said {meanwhile}")).unwrap(),
            );
        }
        (child, output, finally)
    });
    lab.admin("resync cap none").succeeds();
    for (mut child, output, finally) in watchers {
        assert!(std::io::read_to_string(output).unwrap().contains(finally));
        assert!(child.wait().unwrap().success());
    }
    assert_eq!(lab.group("g")["resync"], Value::Null);
}

/// Group `busy` is in sync again at once, and its host could fill the link by itself.
#[test]
fn a_share_slows_a_host_until_the_resync_has_ended() {
    let lab = Lab::up("--bandwidth 40Mbit --lanes 1");
    lab.add_volume("v", "g", "a", "64MiB");
    lab.add_volume("w", "busy", "a", "16MiB");
    lab.admin("volume set w --access shared").succeeds();
    lab.split(&[("g", "a"), ("busy", "a")]);
    let data = lab.fill("a", "v", 0, 48 * MIB);
    lab.admin("resync share 95%").fails_saying("from 1% to 90%");
    lab.admin("resync share half").fails_saying("a whole percentage");
    lab.admin("resync link 40Mbit").succeeds();
    lab.expect_status_says(&["site b has missed 48.0 MiB", "on a link of 4.8 MiB/s"]);
    for step in ["resync share 75%", "resync pause --group g"] {
        lab.admin(step).succeeds();
    }
    lab.control("heal").succeeds();
    eventually("the other group is in sync", || lab.group("busy")["state"] == "in-sync");

    let (written, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        for nth in 0..4 {
            let (mut host, written, is_over) = (lab.connect("a", "w"), &written, &is_over);
            scope.spawn(move || {
                // The deadline ends the test if the other thread has failed.
                let began = Instant::now();
                while !is_over.load(Relaxed) && began.elapsed().as_secs() < 120 {
                    let seed = written.fetch_add(32 * KIB, Relaxed);
                    host.write(nth * MIB, &noise(seed, 32 * KIB)).expect("no write fails");
                }
            });
        }
        lab.admin("resync resume --group g").succeeds();
        lab.wait_for_resync("g", |it| copied(it) > 24 * MIB);
        let before = written.load(Relaxed);
        lab.wait_for_resync("g", |it| copied(it) > 40 * MIB);
        let meanwhile = written.load(Relaxed) - before;
        lab.wait_in_sync();
        is_over.store(true, Relaxed);
        assert!((MIB..12 * MIB).contains(&meanwhile), "{meanwhile} bytes beside 16 MiB");
    });
    lab.expect_mirrored("g", "v", &data);
}
