//! Collections and other general tools, which know nothing of the protocol.

pub(crate) mod ready_queue;
pub(crate) mod rng;
pub mod tables;
