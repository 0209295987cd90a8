//! Soak episodes with overlapping faults. Service is not expected meanwhile, but every answer must
//! be right.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::processes::{Processes, cut};
use crate::harness::disks::swap_with_past;
use crate::harness::{Fault, Harness, LAST_LEASE, Moment, Process};
use crate::history::{Rule, Site};

const LINK: [&str; 2] = ["a", "b"];

pub(super) fn overlapping_faults(
    harness: &mut Harness,
    targets: &Processes,
    rng: &mut StdRng,
) -> Result<()> {
    inject_overlapping(harness, targets, rng, &[])
}

/// Injects overlapping faults, in which witnesses, gateways and managers may return with old or
/// empty disks. That is safe at any moment, as long as the nodes keep their disks.
pub(super) fn overlapping_faults_with_disk_loss(
    harness: &mut Harness,
    targets: &Processes,
    rng: &mut StdRng,
) -> Result<()> {
    inject_overlapping(harness, targets, rng, &["witness", "gateway", "manager"])
}

fn inject_overlapping(
    harness: &Harness,
    targets: &Processes,
    rng: &mut StdRng,
    may_lose_disk: &[&str],
) -> Result<()> {
    let mut active: Vec<(Fault, Moment)> = Vec::new();
    for _ in 0..rng.random_range(2..=6) {
        let fault = draw(targets, rng);
        if !active.iter().any(|&(other, _)| clash(fault, other)) {
            active.push((fault, harness.inject(fault)?));
            harness.hold(random_duration(rng));
        }
    }
    expect_isolation(harness, &active);
    active.shuffle(rng);
    for (fault, moment) in active {
        if ends(fault) == Some(LINK) {
            harness.expect_since(Rule::OneWinner, moment.after);
        }
        if let Fault::Kill(name) | Fault::PowerLoss(name) = fault
            && let Some(process) =
                targets.named(name).filter(|it| may_lose_disk.contains(&&*it.role))
        {
            replace_disk(harness, process, rng)?;
        }
        harness.undo(fault)?;
        // A node whose sync has failed trusts its disk no more.
        if let Fault::Disk(node, "fail-sync") = fault {
            harness.inject(Fault::PowerLoss(node))?;
            harness.undo(Fault::PowerLoss(node))?;
        }
        harness.hold(random_duration(rng) / 2);
    }
    // Otherwise the next faults land on a system that is still recovering.
    if rng.random_bool(0.5) { harness.converges() } else { Ok(()) }
}

fn replace_disk(harness: &Harness, process: &Process, rng: &mut StdRng) -> Result<()> {
    // An empty manager would need its backup restored.
    if process.role != "manager" && rng.random_bool(0.4) {
        return harness.wipe(&process.name).map(drop);
    }
    harness.note(&format!("{} gets an old disk", process.name));
    swap_with_past(&process.dir)
}

fn draw<'c>(targets: &'c Processes, rng: &mut StdRng) -> Fault<'c> {
    let site = *LINK.choose(rng).expect("not empty");
    let node = targets.any(rng, &["node"]);
    match rng.random_range(0..16) {
        0..3 => cut(rng, "a", "b"),
        3..5 => cut(rng, site, "witness"),
        5 => {
            let other = targets.any(rng, &["node", "gateway", "witness", "manager"]);
            if other.name == node.name {
                cut(rng, "a", "b")
            } else {
                cut(rng, &node.name, &other.name)
            }
        }
        6 => targets.site_loss(rng, site),
        7 => Fault::Disk(&node.name, ["full", "nearly-full", "low-space"][rng.random_range(0..3)]),
        8 if targets.may_stop(&node.name) => Fault::Disk(&node.name, "fail-sync"),
        8..12 => targets.loss(rng, node),
        _ => {
            let process = targets.any(rng, &["gateway", "witness", "manager", "catalog"]);
            targets.loss(rng, process)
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

/// Returns the two sides of a cut in sorted order, or `None` for any other fault.
fn ends(fault: Fault<'_>) -> Option<[&str; 2]> {
    let (Fault::Cut(x, y) | Fault::OneWayCut(x, y)) = fault else { return None };
    Some([x.min(y), x.max(y)])
}

/// A site that cannot both send to and hear its peer or the witness must refuse writes (P7).
fn expect_isolation(harness: &Harness, active: &[(Fault, Moment)]) {
    let cut_since = |pair| active.iter().find(|(fault, _)| ends(*fault) == Some(pair));
    for site in Site::BOTH {
        if let (Some((_, one)), Some((_, other))) =
            (cut_since(LINK), cut_since([site.name(), "witness"]))
        {
            harness.expect_since(Rule::Isolated(site), one.after.max(other.after) + LAST_LEASE);
        }
    }
}

/// Draws a duration that is often close to a lease or an arbitration, where races are likeliest.
pub(super) fn random_duration(rng: &mut StdRng) -> Duration {
    let longest = *[100, 1500, 1500, 3000].choose(rng).expect("not empty");
    Duration::from_millis(rng.random_range(0..longest))
}
