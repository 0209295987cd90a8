//! The messages that processes exchange.

pub mod message;
pub mod validate;
