//! A seeded simulator of a whole deployment, in one thread.
//!
//! It drives the real node, witness and gateway, and the real journal, store and recovery, under
//! faults of the network, disks, clocks and processes, and checks each promise. A seed replays
//! exactly.
//!
//! - `scenario` draws what a seed is about, and `script` those whose faults are fixed in advance.
//!   `lanes` then gives the nodes several lanes.
//! - `world` runs the machines on a simulated network and disks.
//! - `actors` are the clients and the manager; `faults` is the nemesis, with its `budget`.
//! - `evidence` is what can be known from outside; `check` holds it against each promise, when the
//!   `referee` asks.
//! - `simulation` runs one seed, and `campaign` many.
//! - `race` sets resyncs against hosts that never stop writing, and counts what is copied.
//! - `overload` offers more than can be carried, and measures flow control.
//! - `resends` has hosts send writes again whose replies they have not read.
//! - `members` takes the members of shared volumes through splits of every length.

mod actors;
mod agenda;
mod campaign;
mod check;
mod coverage;
mod evidence;
mod faults;
mod lanes;
#[cfg(test)]
mod members;
#[cfg(test)]
mod overload;
#[cfg(test)]
mod race;
mod referee;
#[cfg(test)]
mod resends;
mod rng;
mod scenario;
mod script;
mod service;
mod simulation;
mod topology;
mod trace;
mod world;

pub use campaign::{Options, Run, Summary, run, sweep};
pub use check::Violation;
pub use coverage::{Coverage, Reach};
pub use lanes::Lanes;
pub use scenario::Family;
pub use service::Service;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
