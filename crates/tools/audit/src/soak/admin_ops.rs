//! A soak episode in which an operator gives routine commands while faults are injected.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::await_healthy;
use super::overlapping_faults::{overlapping_faults_with_disk_loss, random_duration};
use super::processes::Processes;
use crate::harness::{Harness, Lab};

pub(super) fn admin_ops_under_faults(
    harness: &mut Harness,
    targets: &Processes,
    rng: &mut StdRng,
) -> Result<()> {
    // Drains must not pile up, or there would be nowhere to move to.
    await_healthy(harness)?;
    let node = &targets.any(rng, &["node"]).name;
    let group = *harness.groups.choose(rng).expect("not empty");
    let group = harness.recorder.group(group).name.clone();
    let (lab, over) = (harness.lab.clone(), AtomicBool::new(false));
    let mut operator_rng = StdRng::seed_from_u64(rng.random());
    let (outcome, done) = thread::scope(|scope| {
        let operator = scope.spawn(|| {
            let mut done = Vec::new();
            while !over.load(Ordering::Relaxed) {
                done.push(admin_op(&lab, node, &group, &mut operator_rng));
                thread::sleep(random_duration(&mut operator_rng) / 2);
            }
            done
        });
        let outcome = overlapping_faults_with_disk_loss(harness, targets, rng);
        over.store(true, Ordering::Relaxed);
        (outcome, operator.join().expect("the operator panicked"))
    });
    harness.note(&format!("meanwhile: {}", done.join("; ")));
    outcome
}

/// Runs a random administrative command. It may be refused or interrupted, but must not damage what
/// hosts have written.
fn admin_op(lab: &Lab, node: &str, group: &str, rng: &mut StdRng) -> String {
    let (site, scratch) = (["a", "b"][rng.random_range(0..2)], format!("{group}-scratch"));
    let admin_ops: [&[&str]; 9] = [
        &["node", "drain", node],
        &["node", "drain", node],
        &["node", "undrain", node],
        &["rebalance"],
        &["group", "set", group, "--prefer", site],
        &["group", "verify", group],
        &["volume", "create", &scratch, "--group", group, "--size", "1GiB"],
        &["volume", "grow", &scratch, "--size", "2GiB"],
        &["volume", "delete", &scratch],
    ];
    let admin_op = admin_ops.choose(rng).expect("not empty");
    format!("{}{}", admin_op.join(" "), if lab.admin(admin_op).is_ok() { "" } else { " (failed)" })
}
