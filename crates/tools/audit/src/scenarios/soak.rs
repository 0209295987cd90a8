//! Scenarios of overlapping faults drawn from a seed. The seed fixes the schedule, but not the
//! timing.

use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::disks::write_cold_data;
use crate::harness::disks::OldDisk;
use crate::harness::{Fault, Harness, PAST_REPORTING_LAG};
use crate::history::Rule;

const EPISODES: usize = 12;

/// What a fault affects. Two faults may overlap only if their targets differ.
#[derive(Clone, Copy)]
enum Target {
    Link,
    Path(&'static str, &'static str),
    Site(Option<&'static str>),
}

const TARGETS: [Target; 7] = [
    Target::Link,
    Target::Link,
    Target::Path("a", "witness"),
    Target::Path("b", "witness"),
    Target::Site(Some("a")),
    Target::Site(Some("b")),
    Target::Site(None),
];

pub(super) fn soak(harness: &mut Harness) -> Result<()> {
    episodes(harness, &mut StdRng::seed_from_u64(harness.seed), EPISODES)
}

/// A node or the witness returns with an old or empty disk, and further faults are injected while
/// it catches up.
pub(super) fn soak_with_amnesia(harness: &mut Harness) -> Result<()> {
    let mut rng = StdRng::seed_from_u64(harness.seed);
    let may_lose_disk = [harness.lab.named("node")?, harness.lab.named("witness")?].concat();
    write_cold_data(harness)?;
    for _ in 0..3 {
        let name = may_lose_disk.choose(&mut rng).expect("not empty");
        harness.inject(Fault::Kill(name))?;
        let old = OldDisk::of(harness.lab.folder_of(name)?)?;
        harness.undo(Fault::Kill(name))?;
        episodes(harness, &mut rng, 1)?;
        // Wait for a fresh status, since an old one could lead to destroying the only current copy.
        harness.converges()?;
        harness.hold(PAST_REPORTING_LAG);
        harness.converges()?;
        harness.inject(Fault::Kill(name))?;
        old.put_back()?;
        if rng.random_bool(0.5) {
            harness.wipe(name)?;
        }
        harness.undo(Fault::Kill(name))?;
        episodes(harness, &mut rng, 1)?;
    }
    Ok(())
}

fn episodes(harness: &Harness, rng: &mut StdRng, episodes: usize) -> Result<()> {
    let names: Vec<_> = harness.lab.processes()?.into_iter().map(|process| process.name).collect();
    let witnesses = harness.lab.named("witness")?;
    for _ in 0..episodes {
        let count = rng.random_range(1..=3);
        let mut targets: Vec<_> = TARGETS.choose_multiple(rng, count).copied().collect();
        let mut link_taken = false;
        targets.retain(|t| !matches!(t, Target::Link) || !std::mem::replace(&mut link_taken, true));
        let mut active = Vec::new();
        for target in targets {
            let fault = draw(rng, target, &names, &witnesses);
            active.push((target, fault, harness.inject(fault)?));
            harness.hold(random_duration(rng));
        }
        active.shuffle(rng);
        for (target, fault, moment) in active {
            if let Target::Link = target {
                harness.expect_since(Rule::OneWinner, moment.after);
            }
            harness.undo(fault)?;
            harness.hold(random_duration(rng) / 2);
        }
        // Only some episodes wait, so that the others' faults meet a system that is still
        // recovering.
        if rng.random_bool(0.4) {
            harness.converges()?;
        }
    }
    Ok(())
}

fn draw<'a>(
    rng: &mut StdRng,
    target: Target,
    names: &'a [String],
    witnesses: &'a [String],
) -> Fault<'a> {
    let victims: Vec<&str> = match target {
        Target::Link => return cut(rng, "a", "b"),
        Target::Path(x, y) => return cut(rng, x, y),
        Target::Site(None) => witnesses.iter().map(String::as_str).collect(),
        Target::Site(Some(site)) => {
            let here = names.iter().filter(|name| name.starts_with(&format!("{site}-")));
            here.map(String::as_str).chain([site]).collect()
        }
    };
    let victim = *victims.choose(rng).expect("every site has processes");
    match rng.random_range(0..if victim.contains("-node-") { 5 } else { 3 }) {
        0 => Fault::Kill(victim),
        1 => Fault::PowerLoss(victim),
        2 => Fault::Pause(victim),
        3 => Fault::Disk(victim, "hang"),
        _ => Fault::Disk(victim, "full"),
    }
}

fn cut(rng: &mut StdRng, x: &'static str, y: &'static str) -> Fault<'static> {
    match rng.random_range(0..4) {
        0 => Fault::OneWayCut(x, y),
        1 => Fault::OneWayCut(y, x),
        _ => Fault::Cut(x, y),
    }
}

/// Draws a duration that is often close to a lease or an arbitration, where races are likeliest.
fn random_duration(rng: &mut StdRng) -> Duration {
    Duration::from_millis(rng.random_range(0..2500))
}
