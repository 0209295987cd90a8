//! A TCP relay that behaves like the wide-area links between the sites.
//!
//! A [`Route`] leads from one site to one process. The `switchboard` learns the caller and the route
//! from the `address` that was dialled, and dials the target. From then on each direction of the connection
//! is a flow of the `relay`, in one direction of one link, which has its own queue, speed and delay.
//! A cut closes a `gate`, which holds a flow's bytes and its end until the gate opens again.

mod address;
mod annex;
mod command;
pub mod control;
mod gate;
mod ledger;
mod link;
mod relay;
mod settings;
mod switchboard;

pub use address::{CALLERS_MAX, address};
pub use command::{Args, run};
pub use link::{Link, Stats};
pub use settings::{BadBandwidth, Bandwidth, Cut, End, LinkSettings, Place, Route, Shape};
