//! A deterministic simulator of a whole deployment, in one thread.
//!
//! It runs the real node, witness and gateway, and the real journal, store and recovery, under
//! faults of the network, disks, clocks and processes, and checks each promise. A seed always gives
//! the same run.
//! - `scenario` draws a seed's deployment, load and faults. `script` has the scenarios whose faults
//!   are fixed in advance.
//! - `world` runs the state machines on a simulated network and simulated disks.
//! - `actors` has the clients and the manager.
//! - `faults` injects faults, within the limits of its `budget`.
//! - `evidence` records what can be seen from outside the state machines.
//! - `check` compares the evidence with each promise, and `checker` calls those checks.
//! - `simulation` runs one seed, and `campaign` runs many.
//! - `race` runs resyncs against hosts that never stop writing, and counts what is copied.
//! - `overload` offers more than the link or a disk can carry, and measures the flow control.

mod actors;
mod campaign;
mod check;
mod checker;
mod coverage;
mod event_queue;
mod evidence;
mod faults;
#[cfg(test)]
mod overload;
#[cfg(test)]
mod race;
mod rng;
mod scenario;
mod script;
mod simulation;
mod topology;
mod trace;
mod world;

pub use campaign::{Options, Run, Summary, run, sweep};
pub use check::Violation;
pub use coverage::{Coverage, CoverageTotals};
pub use scenario::Family;
