//! Runs `checks/upgrades/rolling.py`, from this build held back by one version to this build.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use twinsite_protocol::types::version::Version;

use crate::harness::{Lab, TWINSITE};

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../checks/upgrades/rolling.py");

fn upgrade(steps: &str) {
    let lab = Lab::unstarted();
    let (old, version) = (lab.path("old"), Version::NEWEST.0 - 1);
    let wrapper =
        format!("#!/bin/sh\nTWINSITE_NEWEST_VERSION={version} exec '{TWINSITE}' \"$@\"\n");
    fs::write(&old, wrapper).unwrap();
    fs::set_permissions(&old, Permissions::from_mode(0o755)).unwrap();
    let mut script = lab.run("timeout", "600 python3 -B");
    script.args([SCRIPT, TWINSITE, "old", steps]).env("LAB_ROOT", lab.path("labs"));
    let output = script.output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{said}");
}

#[test]
fn a_loaded_lab_is_upgraded_taken_back_and_upgraded_again_with_no_error() {
    upgrade("calm");
}

#[test]
fn faults_in_mid_upgrade_give_no_error_and_afterwards_the_old_build_stops() {
    upgrade("faults");
}
