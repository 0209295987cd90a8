//! Faults that last until they are lifted.

use std::fs::File;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::harness::{Expect, Lab};

/// A delay that outlasts any test.
const HUNG_MILLIS: u64 = 1 << 24;

#[derive(Clone, Debug)]
pub(super) enum Fault {
    Killed(String),
    Paused(String),
    /// Between two processes or sites. If it is one-way, it drops what the first sends.
    Cut {
        from: String,
        to: String,
        one_way: bool,
    },
    /// Each call to a disk takes this many milliseconds longer, in each process whose name has this
    /// part.
    SlowDisk(String, u64),
    /// One of the kinds of `lab disk-fault`.
    BadDisk(String, &'static str),
    ResyncPaused,
}

/// Builds the library by which [`Fault::SlowDisk`] works, and returns the value for `LD_PRELOAD`.
pub(super) fn build_slow_disk(lab: &Lab) -> std::path::PathBuf {
    lab.build_disk_faults("slow_disk", include_str!("slow_disk.c"))
}

/// The names of the processes that have one of the roles.
pub(super) fn processes(lab: &Lab, roles: &[&str]) -> Vec<String> {
    let manifest = lab.manifest();
    let all = manifest["processes"].as_array().unwrap().iter();
    let chosen = all.filter(|it| roles.contains(&it["role"].as_str().unwrap()));
    chosen.map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

impl Fault {
    pub(super) fn draw(lab: &Lab, rng: &mut impl Rng) -> Fault {
        let (kind, one_way) = (rng.random_range(0..22), rng.random_bool(0.6));
        let millis = *[10, 50, 150, 600, 1500, HUNG_MILLIS].choose(rng).unwrap();
        let disk = *["hang", "full", "nearly-full", "low-space", "fail-sync"].choose(rng).unwrap();
        let mut any = |roles: &[&str]| processes(lab, roles).choose(rng).unwrap().clone();
        let mut between = |one: &[&str], other: &[&str]| loop {
            let (from, to) = (any(one), any(other));
            if from != to {
                break if kind % 2 == 0 { (from, to) } else { (to, from) };
            }
        };
        let cut = |(from, to)| Fault::Cut { from, to, one_way };
        match kind {
            0 | 1 => cut(between(&["node"], &["witness"])),
            2 | 3 => cut(between(&["node"], &["node"])),
            4 | 5 => cut(between(&["node"], &["gateway"])),
            6 | 7 => cut(between(&["manager"], &["node", "gateway", "witness", "catalog"])),
            8 | 9 => {
                let sites = Vec::from_iter(["a", "b", "witness"].choose_multiple(rng, 2));
                cut(((*sites[0]).to_owned(), (*sites[1]).to_owned()))
            }
            10 | 11 => Fault::Killed(any(&["node", "gateway", "witness", "catalog"])),
            12 | 13 => Fault::Paused(any(&["node", "gateway", "witness", "catalog"])),
            14 | 15 => Fault::SlowDisk(any(&["node"]), millis),
            20 | 21 => {
                Fault::SlowDisk((*["a-node", "b-node", "node"].choose(rng).unwrap()).into(), millis)
            }
            16 | 17 => Fault::SlowDisk(any(&["witness", "gateway"]), millis),
            18 => Fault::BadDisk(any(&["node"]), disk),
            _ => Fault::ResyncPaused,
        }
    }

    /// The process that the fault lies in, if it lies in one.
    pub(super) fn process(&self) -> Option<&str> {
        match self {
            Fault::Killed(name)
            | Fault::Paused(name)
            | Fault::SlowDisk(name, _)
            | Fault::BadDisk(name, _) => Some(name),
            Fault::Cut { .. } | Fault::ResyncPaused => None,
        }
    }

    pub(super) fn inject(&self, lab: &Lab) {
        let mut command = match self {
            Fault::Killed(name) => lab.control(&format!("power-loss {name}")),
            Fault::Paused(name) => lab.control(&format!("pause {name}")),
            Fault::Cut { from, to, one_way } => {
                lab.control(&format!("cut {from} {to} {}", if *one_way { "--one-way" } else { "" }))
            }
            Fault::SlowDisk(name, millis) => return set_delay(lab, name, *millis),
            Fault::BadDisk(name, kind) => lab.control(&format!("disk-fault {name} {kind}")),
            Fault::ResyncPaused => lab.admin("resync pause"),
        };
        command.succeeds();
    }

    pub(super) fn lift(&self, lab: &Lab) {
        let run = |args: String| drop(lab.control(&args).succeeds());
        match self {
            Fault::Killed(name) => run(format!("start {name}")),
            Fault::Paused(name) => run(format!("resume {name}")),
            Fault::Cut { from, to, .. } => run(format!("heal {from} {to}")),
            Fault::SlowDisk(name, _) => set_delay(lab, name, 0),
            Fault::BadDisk(name, _) => {
                run(format!("disk-fault {name} none"));
                // A node ends when a sync fails.
                run(format!("start {name}"));
            }
            // `status` advises the command that lifts it.
            Fault::ResyncPaused => {}
        }
    }
}

fn set_delay(lab: &Lab, part: &str, millis: u64) {
    for name in
        processes(lab, &["node", "gateway", "witness"]).iter().filter(|it| it.contains(part))
    {
        let file = File::create(lab.path(&format!("lab/config/{name}.toml.delay"))).unwrap();
        file.set_len(millis).unwrap();
    }
}
