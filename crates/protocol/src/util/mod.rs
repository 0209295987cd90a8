//! Collections and other general tools, which know nothing of the protocol.

pub mod budget;
pub mod codec;
mod encode;
pub mod prefetch;
pub(crate) mod queue_map;
pub(crate) mod ready_queue;
pub(crate) mod rng;
pub mod series;
pub mod since_20;
pub mod tables;
