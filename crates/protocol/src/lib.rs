//! The mirror's rules, with no sockets, files, threads, clocks or hidden randomness.
//!
//! There are three [`Machine`]s: the [`node::Node`], the [`witness::Witness`] and the
//! [`gateway::Gateway`]. Each takes events and gives effects. The daemons and the simulator drive
//! the very same code.

mod connections;
pub mod dirty;
pub mod gateway;
pub mod log;
pub mod machine;
pub mod membership;
pub mod mutants;
pub mod node;
mod pace;
mod timers;
pub mod types;
pub mod util;
mod window;
pub mod wire;
pub mod witness;

pub use machine::{Effect, Event, LONG_MESSAGE, Machine, Rejection};
