//! Faults that overlap. Service is not owed meanwhile, but every answer must be right.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::cast::{Cast, cut};
use crate::history::{Rule, Site};
use crate::stage::disks::swap_with_past;
use crate::stage::{Fault, LAST_LEASE, Moment, Process, Stage};

const LINK: [&str; 2] = ["a", "b"];

pub(super) fn storm(stage: &mut Stage, cast: &Cast, rng: &mut StdRng) -> Result<()> {
    rage(stage, cast, rng, &[])
}

/// As long as the nodes keep their disks, anybody else may return with an old one at any moment.
pub(super) fn forgetful_storm(stage: &mut Stage, cast: &Cast, rng: &mut StdRng) -> Result<()> {
    rage(stage, cast, rng, &["witness", "gateway", "manager"])
}

fn rage(stage: &Stage, cast: &Cast, rng: &mut StdRng, forgetful: &[&str]) -> Result<()> {
    let mut active_config: Vec<(Fault, Moment)> = Vec::new();
    for _ in 0..rng.random_range(2..=6) {
        let fault = draw(cast, rng);
        if !active_config.iter().any(|&(other, _)| clash(fault, other)) {
            active_config.push((fault, stage.inject(fault)?));
            stage.hold(a_while(rng));
        }
    }
    owe_isolation(stage, &active_config);
    active_config.shuffle(rng);
    for (fault, moment) in active_config {
        if ends(fault) == Some(LINK) {
            stage.owed(Rule::OneWinner, moment.after);
        }
        if let Fault::Kill(name) | Fault::PowerLoss(name) = fault
            && let Some(process) = cast.named(name).filter(|it| forgetful.contains(&&*it.role))
        {
            forget(stage, process, rng)?;
        }
        stage.undo(fault)?;
        // A node whose sync has failed trusts its disk no more.
        if let Fault::Disk(node, "fail-sync") = fault {
            stage.inject(Fault::PowerLoss(node))?;
            stage.undo(Fault::PowerLoss(node))?;
        }
        stage.hold(a_while(rng) / 2);
    }
    // Otherwise the next faults land on a system that is still recovering.
    if rng.random_bool(0.5) { stage.converges() } else { Ok(()) }
}

fn forget(stage: &Stage, process: &Process, rng: &mut StdRng) -> Result<()> {
    // An empty manager would need its backup restored.
    if process.role != "manager" && rng.random_bool(0.4) {
        return stage.wipe(&process.name).map(drop);
    }
    stage.note(&format!("{} gets an old disk", process.name));
    swap_with_past(&process.dir)
}

fn draw<'c>(cast: &'c Cast, rng: &mut StdRng) -> Fault<'c> {
    let site = *LINK.choose(rng).expect("not empty");
    let node = cast.any(rng, &["node"]);
    match rng.random_range(0..16) {
        0..3 => cut(rng, "a", "b"),
        3..5 => cut(rng, site, "witness"),
        5 => {
            let other = cast.any(rng, &["node", "gateway", "witness", "manager"]);
            if other.name == node.name {
                cut(rng, "a", "b")
            } else {
                cut(rng, &node.name, &other.name)
            }
        }
        6 => cast.site_loss(rng, site),
        7 => Fault::Disk(&node.name, ["full", "nearly-full", "low-space"][rng.random_range(0..3)]),
        8 if cast.may_stop(&node.name) => Fault::Disk(&node.name, "fail-sync"),
        8..12 => cast.loss(rng, node),
        _ => {
            let process = cast.any(rng, &["gateway", "witness", "manager", "catalog"]);
            cast.loss(rng, process)
        }
    }
}

/// Whether undoing one fault might undo the other, or the lab would refuse both at once.
fn clash(one: Fault, other: Fault) -> bool {
    let overlap = |x: &str, y: &str| x == y || within(x, y) || within(y, x);
    match (one.victim(), other.victim(), ends(one), ends(other)) {
        (Some(x), Some(y), ..) => overlap(x, y),
        (.., Some(x), Some(y)) => x == y,
        _ => false,
    }
}

fn within(name: &str, site: &str) -> bool {
    name.strip_prefix(site).is_some_and(|rest| rest.starts_with('-'))
}

/// What a cut parts, in order.
fn ends(fault: Fault<'_>) -> Option<[&str; 2]> {
    let (Fault::Cut(x, y) | Fault::OneWayCut(x, y)) = fault else { return None };
    Some([x.min(y), x.max(y)])
}

/// A site that cannot both send to and hear its peer or the witness must refuse writes (P7).
fn owe_isolation(stage: &Stage, active_config: &[(Fault, Moment)]) {
    let cut_since = |pair| active_config.iter().find(|(fault, _)| ends(*fault) == Some(pair));
    for site in Site::BOTH {
        if let (Some((_, one)), Some((_, other))) =
            (cut_since(LINK), cut_since([site.name(), "witness"]))
        {
            stage.owed(Rule::Isolated(site), one.after.max(other.after) + LAST_LEASE);
        }
    }
}

/// Often about as long as a lease or an arbitration, where the races are.
pub(super) fn a_while(rng: &mut StdRng) -> Duration {
    let longest = *[100, 1500, 1500, 3000].choose(rng).expect("not empty");
    Duration::from_millis(rng.random_range(0..longest))
}
