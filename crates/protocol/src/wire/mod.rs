//! The messages that processes exchange.

pub mod budget;
pub mod message;
pub mod validate;
