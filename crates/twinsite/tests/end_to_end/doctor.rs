//! `doctor` finds what has been broken, and what it predicts comes true.

use serde_json::Value;

use crate::harness::{Expect, KIB, Lab, TWINSITE, eventually};

/// These judge speed, which on a busy machine may be anything.
const TIMINGS: [&str; 3] = ["link", "witness-path", "sync-latency"];

/// Waits until just these checks fail, and returns all.
#[track_caller]
fn expect_failures(lab: &Lab, expected: &[&str]) -> Vec<Value> {
    let mut checks = Vec::new();
    eventually(&format!("just {expected:?} fail"), || {
        let output = lab.admin("doctor --json").output().unwrap();
        // No manager may answer while one takes over from another.
        let Ok(report) = serde_json::from_slice::<Value>(&output.stdout) else { return false };
        checks = report["checks"].as_array().unwrap().clone();
        let failed = checks.iter().filter(|check| check["verdict"] == "failed");
        let mut failed = Vec::from_iter(failed.map(|check| check["name"].as_str().unwrap()));
        assert_eq!(output.status.success(), failed.is_empty());
        // On etcd, a cut that a test makes for another purpose also cuts off members of etcd.
        failed.retain(|name| *name != "catalog" || expected.contains(name) || !is_cut_on_etcd(lab));
        failed == expected
    });
    checks
}

fn is_cut_on_etcd(lab: &Lab) -> bool {
    let cuts = std::fs::read_to_string(lab.path("lab/config/link-0.cuts.json")).unwrap();
    cuts.contains("catalog")
}

#[track_caller]
fn finding(checks: &[Value], name: &str) -> String {
    let check = checks.iter().find(|check| check["name"] == name).unwrap();
    format!("{}: {}", check["verdict"].as_str().unwrap(), check["detail"].as_str().unwrap())
}

#[test]
fn it_measures_the_paths_and_finds_bad_disks_and_certificates() {
    let lab = Lab::up("--rtt 30ms");
    lab.add_volume("v", "g", "a", "16MiB");
    lab.fill("a", "v", 0, 4 * KIB);
    let checks = expect_failures(&lab, &[]);
    assert!(finding(&checks, "link").starts_with("warning: A round trip"), "{checks:?}");
    assert!(TIMINGS.iter().all(|name| finding(&checks, name).contains(" ms")), "{checks:?}");

    lab.control("disk-fault b-node-0 low-space").succeeds();
    eventually("the space is short", || {
        finding(&expect_failures(&lab, &[]), "staging-space").starts_with("warning: b-node-0")
    });
    lab.control("disk-fault b-node-0 none").succeeds();

    let renew = |name_and_role: &str, span: &str| {
        let args = format!("certificates --dir lab/credentials --renew --valid-for {span}");
        lab.run(TWINSITE, &args).arg(name_and_role).succeeds();
    };
    renew("witness-0=witness/0", "2days");
    let found = finding(&expect_failures(&lab, &["certificates"]), "certificates");
    assert!(found.ends_with("--renew` for witness-0."), "{found}");
    renew("witness-0=witness/0", "1year");
    expect_failures(&lab, &[]);

    lab.control("disk-fault b-node-0 hang").succeeds();
    lab.fill("a", "v", 0, 4 * KIB);
    expect_failures(&lab, &["reachability", "sync-latency", "losing-a", "losing-witness"]);
}

/// Nothing else shows this fault: every group is in sync.
#[test]
fn a_site_that_cannot_reach_the_witness_would_not_survive_the_other() {
    let lab = Lab::with_volume("1MiB");
    let mut host = lab.connect("b", "v");
    lab.control("cut b-node-0 witness-0").succeeds();
    let checks = expect_failures(&lab, &["reachability", "losing-a"]);
    assert!(finding(&checks, "reachability").contains("b-node-0 cannot reach a witness"));
    assert_eq!(lab.group("g")["state"], "in-sync");

    lab.control("kill a-node-0").succeeds();
    assert!(host.write(0, &[1; 512]).is_err(), "it survived after all");

    lab.control("start a-node-0").succeeds();
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    expect_failures(&lab, &[]);
    lab.control("kill a-node-0").succeeds();
    lab.fill("b", "v", 0, 4 * KIB);
}

#[test]
fn a_survivor_needs_the_witness_only_while_the_sites_are_out_of_touch() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("resync pause").succeeds();
    lab.split(&[("g", "a")]);
    lab.fill("a", "v", 0, 4 * KIB);
    expect_failures(&lab, &["reachability", "losing-a", "losing-witness"]);
    lab.control("heal").succeeds();
    let checks = expect_failures(&lab, &["losing-a"]);
    assert!(finding(&checks, "losing-a").contains("would be lost"), "{checks:?}");

    lab.control("kill witness-0").succeeds();
    // By now the witness's last lease has run out.
    expect_failures(&lab, &["reporting", "reachability", "losing-a", "losing-b"]);
    lab.fill("a", "v", 0, 4 * KIB);
    lab.control("cut a b").succeeds();
    eventually("it stops", || {
        lab.try_connect("a", "v").and_then(|mut it| it.write(0, &[1; 512])).is_err()
    });
}

#[test]
fn a_node_that_is_listed_in_the_wrong_site_is_found_and_given_no_copy() {
    let lab = Lab::up("--nodes-per-site 2");
    let add = |site: &str| lab.admin(&format!("node add a-node-1 --id 1001 --site {site}"));
    add("b").fails_saying("says site a, not site b");

    // While the node is down, the manager cannot know what its certificate says.
    for step in ["kill a-node-1", "kill manager", "start manager"] {
        lab.control(step).succeeds();
    }
    add("b").succeeds();
    lab.control("start a-node-1").succeeds();
    let found = finding(&expect_failures(&lab, &["reporting", "certificates"]), "certificates");
    assert!(found.contains("node add a-node-1 --id 1001 --site a"), "{found}");

    lab.admin("node drain b-node-1").succeeds();
    for group in ["g", "h", "i"] {
        lab.admin(&format!("group create {group} --prefer a")).succeeds();
        let copies = lab.group(group)["copies"].to_string();
        assert!(!copies.contains("a-node-1"), "{copies}");
    }
    lab.admin("node add b-node-0 --id 2000 --site a").fails_saying("of site b");
    add("a").succeeds();
    expect_failures(&lab, &[]);
}

/// Nothing else shows this fault either.
#[test]
fn a_gateway_that_lacks_its_nodes_addresses_is_reported() {
    let lab = Lab::up("--nodes-per-site 2");
    lab.add_volume("v", "g", "a", "1MiB");
    let (file, copies) =
        (lab.path("lab/config/a-gateway-0.toml"), lab.group("g")["copies"].clone());
    let is_needed = |entry: &str| {
        copies.as_array().unwrap().iter().any(|copy| entry.contains(&copy["node"].to_string()))
    };
    let settings = std::fs::read_to_string(&file).unwrap();
    let kept = Vec::from_iter(settings.split("[[nodes]]").filter(|entry| !is_needed(entry)));
    lab.control("kill a-gateway-0").succeeds();
    std::fs::write(file, kept.join("[[nodes]]")).unwrap();
    lab.control("start a-gateway-0").succeeds();

    assert!(lab.try_connect("a", "v").and_then(|mut it| it.write(0, &[1; 512])).is_err());
    assert!(finding(&expect_failures(&lab, &["hosts"]), "hosts").contains("a-gateway-0"));
    assert_ne!(lab.report("status")["summary"]["health"], "ok");
}

#[track_caller]
fn expect_health(lab: &Lab, health: &str) {
    eventually(&format!("health is {health}"), || {
        lab.report("status")["summary"]["health"] == health
    });
}

/// The gateway has no host until the other site is lost.
#[test]
fn an_idle_gateway_that_cannot_reach_its_own_node_is_reported() {
    let lab = Lab::with_volume("1MiB");
    lab.control("cut b-node-0 b-gateway-0 --one-way").succeeds();
    let checks = expect_failures(&lab, &["reachability", "losing-a"]);
    assert!(finding(&checks, "losing-a").contains("b-gateway-0 cannot reach"), "{checks:?}");
    expect_health(&lab, "warning");
    lab.control("heal").succeeds();
    expect_failures(&lab, &[]);
    expect_health(&lab, "ok");
}

#[test]
fn status_names_a_broken_path_that_nothing_else_explains() {
    let lab = Lab::with_volume("1MiB");
    lab.fill("a", "v", 0, 4 * KIB);
    lab.control("cut a-gateway-0 b-node-0").succeeds();
    lab.expect_status_says(&["Check the network of a-gateway-0"]);
}

#[test]
fn status_misses_a_gateway_that_was_down_before_the_manager_started() {
    let lab = Lab::with_volume("1MiB");
    for step in ["kill b-gateway-0", "kill manager", "start manager"] {
        lab.control(step).succeeds();
    }
    lab.expect_status_says(&["b-gateway-0"]);
    lab.admin("catalog forget-gateway b-gateway-0").succeeds();
    lab.expect_status_says(&["Start a gateway at site b"]);
}

#[test]
fn doctor_fails_while_a_node_refuses_writes() {
    let lab = Lab::with_volume("1MiB");
    lab.control("disk-fault b-node-0 nearly-full").succeeds();
    expect_failures(&lab, &["hosts", "losing-a"]);
}

#[test]
fn doctor_fails_until_a_forgotten_group_is_adopted() {
    let lab = Lab::up("--catalog embedded");
    lab.add_volume("v", "g", "a", "1MiB");
    for verb in ["kill", "wipe", "start"] {
        lab.control(&format!("{verb} manager")).succeeds();
    }
    expect_failures(&lab, &["catalog"]);
    lab.admin("catalog adopt").succeeds();
    expect_failures(&lab, &[]);
}

#[test]
fn status_is_not_ok_once_the_managers_own_certificate_has_expired() {
    let lab = Lab::up("--catalog embedded");
    let renew = "certificates --dir lab/credentials --renew --valid-for 15s manager-0=manager";
    lab.run(TWINSITE, renew).succeeds();
    let manifest = lab.manifest();
    let [api, token] = ["api", "token_file"].map(|key| manifest[key].as_str().unwrap());
    eventually("it is named", || {
        let status = format!("--api {api} --credential {token} status --json");
        let status: Value = serde_json::from_str(&lab.run(TWINSITE, &status).succeeds()).unwrap();
        let fault = serde_json::json!({"name": "manager-0", "kind": "certificate-expired"});
        status["faults"].as_array().unwrap().contains(&fault)
    });
    for flag in ["", "--dry-run"] {
        let begin = format!("--api {api} --credential {token} maintenance begin a {flag}");
        lab.run(TWINSITE, &begin).fails_saying("the certificate of manager-0 has expired");
    }
}

/// With one member of five gone, the loss of the other site's two leaves etcd without a majority.
#[test]
fn doctor_sees_that_etcd_or_the_manager_could_not_outlive_a_site() {
    let lab = Lab::up("--catalog etcd");
    lab.add_volume("v", "g", "a", "1MiB");
    let expect_finding = |words: &str| {
        eventually(words, || {
            finding(&expect_failures(&lab, &["catalog"]), "catalog").contains(words)
        });
        expect_health(&lab, "warning");
    };
    lab.control("kill b-catalog-0").succeeds();
    expect_finding("No answer from etcd");
    lab.control("start b-catalog-0").succeeds();
    expect_failures(&lab, &[]);

    lab.control("kill b-manager-0").succeeds();
    lab.control("kill manager-0").succeeds();
    expect_finding("No manager would be left");
    lab.control("start b-manager-0").succeeds();
    expect_failures(&lab, &[]);
}

/// No host writes, so the journal never finds out.
#[test]
fn an_idle_disk_that_has_hung_is_reported() {
    let lab = Lab::with_volume("1MiB");
    expect_failures(&lab, &[]);
    lab.control("disk-fault b-node-0 hang").succeeds();
    eventually("doctor does not count on site b", || {
        let output = lab.admin("doctor --json").output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        finding(report["checks"].as_array().unwrap(), "losing-a").starts_with("failed")
    });
    lab.expect_status_says(&["the disk of b-node-0"]);
}

#[test]
fn the_link_is_tried_before_there_is_any_group() {
    let lab = Lab::up("");
    assert!(finding(&expect_failures(&lab, &[]), "link").contains("A round trip takes"));
    lab.control("cut a b").succeeds();
    expect_failures(&lab, &["reachability"]);
    expect_health(&lab, "warning");
}

#[test]
fn a_misspelt_gateway_is_refused_and_a_host_of_unknown_site_is_a_warning() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("volume attach v --host a-gateway-0").succeeds();
    lab.admin("volume attach v --host b-gatway-0").fails_saying("did you mean b-gateway-0?");
    expect_failures(&lab, &["attachments", "guests"]);
    lab.admin("volume attach v --host b-gatway-0 --unheard").succeeds();
    assert!(finding(&expect_failures(&lab, &[]), "attachments").starts_with("warning"));
}

#[test]
fn a_new_node_that_a_peer_cannot_reach_is_reported_and_gets_no_copy() {
    let lab = Lab::with_volume("1GiB");
    lab.control("add-node --site b").succeeds();
    expect_no_copy_after_a_cut(&lab);
}

/// The new node only accepts that connection, so it has to notice the cut by itself.
#[test]
fn a_new_node_that_a_peer_has_ceased_to_reach_is_reported_and_gets_no_copy() {
    let lab = Lab::with_volume("1GiB");
    lab.control("add-node --site b").succeeds();
    lab.wait_for_metric("b-node-1", r#"twinsite_peers_up{from="b",to="a"}"#, 1);
    expect_no_copy_after_a_cut(&lab);
}

fn expect_no_copy_after_a_cut(lab: &Lab) {
    lab.control("cut a-node-0 b-node-1").succeeds();
    // Which check fails depends on whether the two had met before the cut.
    eventually("doctor names the peer", || {
        let said = String::from_utf8(lab.admin("doctor").output().unwrap().stdout).unwrap();
        said.lines().any(|line| line.starts_with("FAIL") && line.contains("a-node-0"))
    });
    // The manager allows a new node three seconds to connect.
    std::thread::sleep(std::time::Duration::from_secs(6));
    lab.admin("group create h").succeeds();
    assert_eq!(lab.group("h")["copies"][1]["node"], "b-node-0");
}
