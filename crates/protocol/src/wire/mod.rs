//! The messages that processes exchange.

pub mod message;
