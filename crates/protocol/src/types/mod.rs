//! The types that the machines share. They import none of the machines.

pub mod claim;
pub mod class;
pub mod config;
pub mod deadlines;
pub mod extent;
pub mod extent_set;
pub mod fence;
pub mod ids;
pub mod layout;
pub mod limit;
pub mod outcome;
pub mod position;
pub(crate) mod report;
pub mod restores;
pub mod resync;
pub mod scrub;
pub mod slab;
pub mod snapshot;
pub mod stages;
pub mod status;
pub mod store;
pub mod summed;
pub mod time;
pub mod traffic;
pub mod validate;
pub mod version;
