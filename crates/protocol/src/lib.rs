//! The mirror's rules, with no sockets, files, threads, clocks or hidden randomness.
//!
//! There are three [`Machine`]s: the [`node::Node`], the [`witness::Witness`] and the
//! [`gateway::Gateway`]. Each takes events and gives effects. The daemons and the simulator drive
//! the very same code.

pub mod class;
pub mod config;
pub mod connections;
pub mod extent;
pub mod fence;
pub mod gateway;
pub mod ids;
pub mod layout;
pub mod log;
pub mod machine;
pub mod membership;
pub mod message;
pub mod mutants;
pub mod node;
mod ready_queue;
mod rng;
pub mod scrub;
mod slab;
pub mod status;
pub mod store;
pub mod tables;
pub mod time;
mod timers;
mod window;
pub mod witness;

pub use machine::{Effect, Event, Machine};
