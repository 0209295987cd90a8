//! The messages that processes exchange.

pub mod heartbeat;
pub mod message;
mod validate;
