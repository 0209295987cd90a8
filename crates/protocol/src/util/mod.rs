//! Collections and other general tools, which know nothing of the protocol.

pub mod budget;
pub mod codec;
mod decode;
mod encode;
pub mod prefetch;
pub(crate) mod queue_map;
pub(crate) mod ready_queue;
pub(crate) mod rng;
pub mod series;
pub(crate) mod settled;
mod shapes;
pub(crate) mod shareable;
pub mod since_20;
pub mod since_21;
pub(crate) mod sorted_map;
pub mod tables;
