//! Collections and other general tools, which know nothing of the protocol.

pub(crate) mod extent_set;
pub(crate) mod ready_queue;
pub(crate) mod rng;
pub(crate) mod slab;
pub mod tables;
pub(crate) mod timers;
