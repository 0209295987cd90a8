//! The messages that processes exchange.

pub mod heartbeat;
pub mod message;
pub mod named;
mod validate;
