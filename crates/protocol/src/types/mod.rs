//! The types that the machines share. They import none of the machines.

pub(crate) mod at_risk;
pub mod class;
pub mod config;
pub mod disk_state;
pub mod extent;
pub mod fence;
pub mod ids;
pub mod layout;
pub mod log;
pub mod outcome;
pub mod resync;
pub mod scrub;
mod slab;
pub mod stages;
pub mod status;
pub mod store;
pub mod time;
pub mod traffic;
