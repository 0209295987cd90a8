//! What admins, operators and viewers may do, and what is recorded of it.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::harness::{Expect, Lab, TWINSITE};

fn with_certificate(lab: &Lab, name: &str, args: &str) -> Command {
    let url = lab.manifest()["tls_api"].as_str().unwrap().to_owned();
    lab.run(TWINSITE, &format!("--api {url} --credential lab/credentials/{name}.pem {args}"))
}

fn with_viewer_token(lab: &Lab, args: &str) -> Command {
    let url = lab.manifest()["api"].as_str().unwrap().to_owned();
    lab.run(TWINSITE, &format!("--api {url} --credential lab/credentials/viewer-token {args}"))
}

#[test]
fn a_viewer_only_looks_and_an_admins_acts_are_recorded_by_name() {
    let lab = Lab::with_volume("1MiB");
    for args in ["status", "events", "volume list", "node list", "wait in-sync"] {
        with_certificate(&lab, "viewer", args).succeeds();
        with_viewer_token(&lab, args).succeeds();
    }
    for args in [
        "volume delete v",
        "catalog backup file",
        "resync pause",
        "group promote g --site b --accept-data-loss",
    ] {
        with_certificate(&lab, "viewer", args).fails_saying("may only look");
        with_viewer_token(&lab, args).fails_saying("may only look");
    }

    lab.run(TWINSITE, "certificates --dir lab/credentials alice=admin").succeeds();
    with_certificate(&lab, "alice", "volume delete v").succeeds();
    let events = lab.report("events");
    let acts = events["events"].as_array().unwrap().iter();
    let acts = acts.filter(|event| event["kind"] == "administration");
    assert_eq!(
        Vec::from_iter(acts.map(|event| json!([event["by"], event["message"]]))),
        [
            json!(["(token)", "created, preferring site a"]),
            json!(["(token)", "volume v created with 1.0 MiB"]),
            json!(["alice", "volume v deleted"]),
        ]
    );
}

#[test]
fn an_issued_operator_keeps_to_its_groups_and_a_follower_sees_each_act_across_a_restart() {
    let lab = Lab::with_volume("1MiB");
    let issue = "credential issue ann --role operator --groups db-* --out";
    lab.admin(&format!("{issue} ann.pem")).succeeds();
    lab.admin(&format!("{issue} other.pem")).fails_saying("has a credential already");
    assert!(!lab.path("other.pem").exists());
    let mut follower = lab.admin("audit --follow --json").stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut entries = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    entries.next().unwrap();

    let ann = |args: &str| lab.admin(&format!("--credential ann.pem {args}"));
    ann("group create db-1").succeeds();
    ann("volume delete v").fails_saying("limited to the groups db-*");
    let status = ann("status --json").succeeds();
    assert!(status.contains("db-1") && !status.contains(r#""g""#), "{status}");
    ann("credential issue bob --role viewer --out bob.pem").fails_saying("an operator may not");
    ann("volume create w --group db-1 --size 1MiB").succeeds();
    lab.control("kill manager-0").succeeds();
    lab.control("start manager-0").succeeds();
    crate::harness::eventually("a manager answers", || {
        ann("status").output().unwrap().status.success()
    });
    ann("volume delete w --purge").fails_saying("an operator may not");

    let hers = entries.filter(|it| it["by"] == "ann").take(5);
    let seen = Vec::from_iter(hers.map(|it| {
        assert!(it["address"].as_str().unwrap().starts_with("127."), "{it}");
        let route = it["request"].as_str().unwrap().split([' ', '?']).nth(1).unwrap();
        format!("{} {route}", it["outcome"].as_str().unwrap())
    }));
    // It runs under `timeout`, which passes this signal on.
    lab.run("kill", &follower.id().to_string()).succeeds();
    follower.wait().unwrap();
    let expected = [
        "done /v1/groups",
        "denied /v1/volumes/v",
        "denied /v1/credentials",
        "done /v1/volumes",
        "denied /v1/volumes/w",
    ];
    assert_eq!(seen, expected);
}
