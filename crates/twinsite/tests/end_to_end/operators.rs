//! What admins and viewers may do, and what is recorded of it.

use std::process::Command;

use serde_json::json;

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
