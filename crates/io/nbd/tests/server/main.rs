//! The server as its clients see it.

mod client;
mod flow;
mod handshake;
mod hangups;
mod requests;
mod streams;
