//! An operator goes about the day's work while faults strike.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::calm;
use super::cast::Cast;
use super::storm::{a_while, forgetful_storm};
use crate::stage::{Lab, Stage};

pub(super) fn chores_in_a_storm(stage: &mut Stage, cast: &Cast, rng: &mut StdRng) -> Result<()> {
    // Drains must not pile up, or there would be nowhere to move to.
    calm(stage)?;
    let node = &cast.any(rng, &["node"]).name;
    let group = *stage.groups.choose(rng).expect("not empty");
    let group = stage.recorder.group(group).name.clone();
    let (lab, over) = (stage.lab.clone(), AtomicBool::new(false));
    let mut whims = StdRng::seed_from_u64(rng.random());
    let (stormed, done) = thread::scope(|scope| {
        let operator = scope.spawn(|| {
            let mut done = Vec::new();
            while !over.load(Ordering::Relaxed) {
                done.push(chore(&lab, node, &group, &mut whims));
                thread::sleep(a_while(&mut whims) / 2);
            }
            done
        });
        let stormed = forgetful_storm(stage, cast, rng);
        over.store(true, Ordering::Relaxed);
        (stormed, operator.join().expect("the operator panicked"))
    });
    stage.note(&format!("meanwhile: {}", done.join("; ")));
    stormed
}

/// Any of these may be refused, or cut short. None may harm what hosts have written.
fn chore(lab: &Lab, node: &str, group: &str, rng: &mut StdRng) -> String {
    let (site, scratch) = (["a", "b"][rng.random_range(0..2)], format!("{group}-scratch"));
    let chores: [&[&str]; 9] = [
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
    let chore = chores.choose(rng).expect("not empty");
    format!("{}{}", chore.join(" "), if lab.admin(chore).is_ok() { "" } else { " (failed)" })
}
