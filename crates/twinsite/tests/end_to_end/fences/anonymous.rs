//! Over TCP a plain name writes only where the operator has chosen that, and names with ids never change.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use twinsite_protocol::types::version::Version;

use super::*;
use crate::harness::{SMALL_JOURNAL, TWINSITE};

const EPERM: u32 = 1;

/// Restarts gateway a as a real deployment has it, with these further settings.
fn leave_the_lab(lab: &Lab, settings: &str) {
    let path = lab.path("lab/config/a-gateway-0.toml");
    let text = fs::read_to_string(&path).unwrap();
    let kept =
        text.lines().filter(|it| !it.starts_with("cuts_file") && !it.starts_with("anonymous"));
    fs::write(path, Vec::from_iter([settings].into_iter().chain(kept)).join("\n")).unwrap();
    restart_gateway(lab, "a");
}

/// A lab with the volume `v`, in which the last release's version is still in force.
pub(crate) fn lab_in_mid_upgrade() -> Lab {
    let lab = Lab::unstarted();
    let (old, version) = (lab.path("old"), Version::OLDEST);
    fs::write(
        &old,
        format!("#!/bin/sh\nTWINSITE_NEWEST_VERSION={version} exec '{TWINSITE}' \"$@\"\n"),
    )
    .unwrap();
    fs::set_permissions(&old, Permissions::from_mode(0o755)).unwrap();
    lab.run(old.to_str().unwrap(), &format!("lab up --dir lab --detach {SMALL_JOURNAL}"))
        .succeeds();
    lab.add_volume("v", "g", "a", "8MiB");
    control(&lab, &["down", "up --detach"]);
    lab
}

fn allowed_at(lab: &Lab) -> Value {
    lab.report("status")["anonymous_writes_at"].take()
}

#[test]
fn a_plain_name_over_tcp_is_read_only_unless_the_gateway_allows_more() {
    let lab = lab_with("shared");
    writer(&lab, Way::Anonymous, "a", 1);
    leave_the_lab(&lab, "");
    let (_host, mut plain) = reader(&lab, Way::Anonymous, "a");
    assert_eq!(write(&mut plain, 2), Err(Failure::Refused(EPERM)));
    expect_block(&mut plain, 1);
    write(&mut Host::start(&lab, Way::Grant, "a", "v/seat").connect(), 3).unwrap();
    writer(&lab, Way::Process, "a", 4);
    eventually("only the other allows it", || {
        allowed_at(&lab) == serde_json::json!(["b-gateway-0"])
    });
    let doctor = String::from_utf8(lab.admin("doctor --json").output().unwrap().stdout).unwrap();
    assert!(doctor.contains("`anonymous_writes` is on at b-gateway-0,"), "{doctor}");

    let gateway = lab.gateway("a");
    lab.admin(&format!("backup update copy --group g --gateway {gateway}")).succeeds();
    lab.admin(&format!("backup restore copy --group g --suffix 2 --gateway {gateway}")).succeeds();
    expect_block(&mut Host::start(&lab, Way::Anonymous, "a", "v2").connect(), 4);

    leave_the_lab(&lab, "anonymous_writes = true");
    writer(&lab, Way::Anonymous, "a", 5);
}

#[test]
fn the_name_that_is_printed_for_a_snapshot_never_opens_a_namesake() {
    let lab = lab_with("auto");
    let take = |seed| {
        writer(&lab, Way::Anonymous, "a", seed);
        let said = lab.admin("snapshot create gold --group g").succeeds();
        let name = said.trim().trim_end_matches('.').split_once("VOLUME").unwrap().1;
        Host::start(&lab, Way::Anonymous, "a", &format!("v{name}"))
    };
    let first = take(1);
    expect_block(&mut first.connect(), 1);
    lab.admin("snapshot delete gold --group g").succeeds();
    expect_block(&mut take(2).connect(), 2);
    assert!(first.try_connect().is_err_and(|it| it.contains("no such snapshot")));
    let misspelt = Host::start(&lab, Way::Anonymous, "a", "v@gold~1");
    assert!(misspelt.try_connect().is_err_and(|it| it.contains("not a snapshot's id")));
}

#[test]
fn a_reader_over_tcp_never_moves_to_a_namesake_unnoticed() {
    let lab = lab_with("auto");
    let take = |seed| {
        writer(&lab, Way::Anonymous, "a", seed);
        lab.admin("snapshot create gold --group g").succeeds()
    };
    let replace = |seed| {
        lab.admin("snapshot delete gold --group g").succeeds();
        take(seed)
    };
    take(1);
    let host = Host::start(&lab, Way::Anonymous, "a", "v@gold");
    let mut connection = host.connect();
    expect_block(&mut connection, 1);
    disconnect(connection);
    replace(2);
    eventually("the gateway knows that the first reader is done", || {
        host.try_connect().map(disconnect).is_ok()
    });

    let mut connection = host.connect();
    expect_block(&mut connection, 2);
    restart_gateway(&lab, "a");
    let said = replace(3);
    assert!(host.try_connect().is_err_and(|it| it.contains("an earlier snapshot of that name")));

    leave_the_lab(&lab, "");
    assert!(host.try_connect().is_err_and(|it| it.contains("needs its id")));
    let name = said.trim().trim_end_matches('.').split_once("VOLUME").unwrap().1;
    expect_block(&mut Host::start(&lab, Way::Anonymous, "a", &format!("v{name}")).connect(), 3);
    expect_block(&mut Host::start(&lab, Way::Process, "a", "v@gold").connect(), 3);
}
