//! What the operator on call is shown, and asked.

use std::fs;
use std::os::unix::fs::FileExt;

use serde_json::json;

use crate::harness::{CRAWL, Expect, Lab, MIB, TWINSITE, eventually, noise};

/// Several managers would stand in for each other.
fn lab_with_one_manager() -> Lab {
    let lab = Lab::up("--catalog embedded");
    lab.add_volume("v", "g", "a", "1MiB");
    lab
}

#[test]
fn twelve_thousand_volumes_and_a_cut_link_fit_one_screen() {
    let lab = Lab::up("");
    let row = |n: usize| format!("g{},v{n},1073741824,{}\n", n % 600, ["a", "b"][n % 2]);
    let rows: String = (0..12_000).map(row).collect();
    fs::write(lab.path("all.csv"), format!("group,volume,size_bytes,prefer_site\n{rows}")).unwrap();
    lab.admin("volume import all.csv").succeeds();
    lab.wait_in_sync();
    lab.expect_status_says(&["OK. 600 groups: 600 in-sync", "at risk: nothing"]);

    lab.control("cut a b").succeeds();
    lab.wait_alone_at("g1", "b");
    lab.fill("b", "v1", 0, MIB);
    lab.expect_status_says(&["600 single-site", "only at site b"]);
    let terminal = lab.at_terminal("status");
    let screen = terminal.expect("--state single-site`.\r\n");
    assert!(screen.lines().count() < 24 && screen.lines().all(|it| it.len() <= 80), "{screen}");
    for words in ["site a alone for 300 groups; site b alone for 300", "1. Mend the link", "\ng1 "]
    {
        assert!(screen.contains(words), "no {words:?} in\n{screen}");
    }
    assert_eq!(lab.report("group list --state in-sync")["groups"], json!([]));
    assert!(lab.admin("events").succeeds().lines().count() < 24);

    let shown = lab.admin("group show g1").succeeds();
    for words in ["a-node-0 is behind, and cut off", "only at site b", "the preferred one won"] {
        assert!(shown.contains(words), "no {words:?} in\n{shown}");
    }
}

#[test]
fn the_advice_follows_the_failure() {
    let lab = lab_with_one_manager();
    let advises = |words: &[&str]| {
        eventually(&format!("the advice is {words:?}"), || {
            let advice = lab.report("status")["summary"]["advice"].take();
            let advice = advice.as_array().unwrap();
            advice.len() == words.len()
                && advice.iter().zip(words).all(|(it, words)| it.as_str().unwrap().contains(words))
        });
    };
    for (fault, advice, cure) in [
        ("kill b-gateway-0", &["Start b-gateway-0"][..], "start b-gateway-0"),
        ("kill witness-0", &["Start the witness"], "start witness-0"),
        ("kill b", &["Bring back site b"], "start b"),
        ("disk-fault b-node-0 hang", &["disk of b-node-0"], "disk-fault b-node-0 none"),
    ] {
        lab.control(fault).succeeds();
        advises(advice);
        lab.control(cure).succeeds();
        lab.wait_in_sync();
        advises(&[]);
    }

    // Hosts notice neither of these.
    lab.control("cut a witness").succeeds();
    advises(&["leave its hosts be"]);
    lab.control("cut b witness").succeeds();
    advises(&["the manager's site that is cut off"]);
    lab.expect_status_says(&["UNKNOWN"]);
    lab.fill("a", "v", 0, MIB);
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    advises(&[]);

    lab.split(&[("g", "a")]);
    advises(&["Mend the link"]);
    lab.control("cut a-node-0 manager-0").succeeds();
    advises(&["Do not promote", "Start a-node-0"]);
    lab.control("kill a-node-0").succeeds();
    advises(&["`twinsite group promote g --site b`", "Start a-node-0"]);
}

#[test]
fn status_warns_of_lost_blocks_as_soon_as_verify_has_found_them() {
    let lab = Lab::with_volume("64MiB");
    let data = lab.fill("a", "v", 0, 64 * MIB);
    let nodes = ["a-node-0", "b-node-0"];
    let offsets_of = |wanted: &[u8]| {
        let find = |node| lab.find_block(node, wanted);
        eventually("the block has reached both stores", || {
            nodes.iter().all(|it| find(it).is_some())
        });
        nodes.map(|node| find(node).unwrap())
    };
    let offsets = offsets_of(&data[..4096]);
    // A node has a good copy in memory until its checkpoint ends, as it has once the next begins.
    let later = noise(u64::MAX, 4096);
    lab.connect("a", "v").write(MIB, &later).unwrap();
    offsets_of(&later);
    for (store, offset) in offsets {
        fs::File::options().write(true).open(store).unwrap().write_all_at(b"rot", offset).unwrap();
    }

    let verifies = || lab.admin("group verify g").output().unwrap().status.success();
    assert!(!verifies());
    assert!(lab.group("g")["warnings"][0].as_str().unwrap().contains("1 block(s) with no good"));
    assert_eq!(lab.report("status")["summary"]["health"], "warning");

    lab.fill("a", "v", 0, MIB);
    assert!(verifies());
    assert_eq!(lab.group("g")["warnings"], json!([]));
}

#[test]
fn watching_follows_changes_and_never_passes_off_an_old_answer() {
    let lab = lab_with_one_manager();
    let terminal = lab.at_terminal("status --watch");
    terminal.expect("health: OK");
    lab.control("cut a b").succeeds();
    terminal.expect("health: AT RISK");
    lab.control("kill manager-0").succeeds();
    terminal.expect("health: UNKNOWN");
    lab.control("start manager-0").succeeds();
    lab.control("heal").succeeds();
    terminal.expect("health: OK");

    let piped = format!("{} --lab lab status --watch --json | head -2", TWINSITE);
    let lines = lab.run("sh", "-c").arg(piped).succeeds();
    assert_eq!(lines.lines().flat_map(serde_json::from_str::<serde_json::Value>).count(), 2);
}

#[test]
fn a_person_is_asked_before_a_deletion() {
    let lab = Lab::with_volume("1MiB");
    let volumes = || lab.report("volume list")["volumes"].as_array().unwrap().len();
    for (answer, deletes) in [("y\n", false), ("\x04", false), ("v\n", true)] {
        let mut terminal = lab.at_terminal("volume delete v");
        assert!(terminal.expect("Type v to go on").contains("1.0 MiB, in group g"));
        terminal.type_in(answer);
        assert_eq!((terminal.succeeded(), volumes()), (deletes, usize::from(!deletes)));
    }
    for args in ["group delete g", "group diverged g --discard", "node remove a-node-0"] {
        lab.at_terminal(args).expect("to go on: ");
    }
    assert!(lab.at_terminal("group delete g --yes").succeeded());
}

#[test]
fn a_person_who_waits_sees_a_bar() {
    let lab = Lab::with_volume("16MiB");
    lab.split(&[("g", "a")]);
    lab.fill("a", "v", 0, 16 * MIB);
    lab.admin(CRAWL).succeeds();
    lab.control("heal").succeeds();
    let terminal = lab.at_terminal("wait in-sync --timeout 2m");
    assert!(terminal.expect("1 group to site b").contains("% "));
    lab.admin("resync cap none").succeeds();
    terminal.expect("All groups are in sync.");
}
