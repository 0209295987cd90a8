//! The types that the machines share. They import none of the machines.

pub mod claim;
pub mod class;
pub mod config;
pub mod extent;
pub mod fence;
pub mod ids;
pub mod layout;
pub mod log;
pub mod reservations;
pub mod scrub;
pub mod status;
pub mod store;
pub mod time;
