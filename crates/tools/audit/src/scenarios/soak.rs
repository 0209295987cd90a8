//! Overlapping faults drawn from a seed. The seed fixes the schedule, though not the timing.

use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::disks::write_cold_data;
use crate::history::Rule;
use crate::stage::disks::OldDisk;
use crate::stage::{Fault, PAST_REPORTING_LAG, Stage};

const EPISODES: usize = 12;

/// Faults that can overlap have different targets.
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

pub(super) fn soak(stage: &mut Stage) -> Result<()> {
    episodes(stage, &mut StdRng::seed_from_u64(stage.seed), EPISODES)
}

/// A node or the witness returns with an old or empty disk, and faults land on its repair.
pub(super) fn soak_with_amnesia(stage: &mut Stage) -> Result<()> {
    let mut rng = StdRng::seed_from_u64(stage.seed);
    let forgetful = [stage.lab.named("node")?, stage.lab.named("witness")?].concat();
    write_cold_data(stage)?;
    for _ in 0..3 {
        let name = forgetful.choose(&mut rng).expect("not empty");
        stage.inject(Fault::Kill(name))?;
        let old = OldDisk::of(stage.lab.folder_of(name)?)?;
        stage.undo(Fault::Kill(name))?;
        episodes(stage, &mut rng, 1)?;
        // A report from before the last fault must not lead us to destroy the only current copy.
        stage.converges()?;
        stage.hold(PAST_REPORTING_LAG);
        stage.converges()?;
        stage.inject(Fault::Kill(name))?;
        old.put_back()?;
        if rng.random_bool(0.5) {
            stage.wipe(name)?;
        }
        stage.undo(Fault::Kill(name))?;
        episodes(stage, &mut rng, 1)?;
    }
    Ok(())
}

pub(super) fn episodes(stage: &Stage, rng: &mut StdRng, episodes: usize) -> Result<()> {
    let names: Vec<_> = stage.lab.processes()?.into_iter().map(|process| process.name).collect();
    let witnesses = stage.lab.named("witness")?;
    for _ in 0..episodes {
        let count = rng.random_range(1..=3);
        let mut targets: Vec<_> = TARGETS.choose_multiple(rng, count).copied().collect();
        let mut link_taken = false;
        targets.retain(|t| !matches!(t, Target::Link) || !std::mem::replace(&mut link_taken, true));
        let mut active_config = Vec::new();
        for target in targets {
            let fault = draw(rng, target, &names, &witnesses);
            active_config.push((target, fault, stage.inject(fault)?));
            stage.hold(a_while(rng));
        }
        active_config.shuffle(rng);
        for (target, fault, moment) in active_config {
            if let Target::Link = target {
                stage.owed(Rule::OneWinner, moment.after);
            }
            stage.undo(fault)?;
            stage.hold(a_while(rng) / 2);
        }
        // Otherwise the next faults land on a system that is still recovering.
        if rng.random_bool(0.4) {
            stage.converges()?;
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

/// Often about as long as a lease or an arbitration, where the races are.
fn a_while(rng: &mut StdRng) -> Duration {
    Duration::from_millis(rng.random_range(0..2500))
}
