//! The messages that processes exchange.

pub mod heartbeat;
pub mod message;
pub mod named;
mod validate;
pub(crate) mod version_19;
