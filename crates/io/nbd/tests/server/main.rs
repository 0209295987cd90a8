//! The server as its clients see it.

mod client;
mod flow;
mod handshake;
mod hangups;
mod overdue;
mod requests;
mod strangers;
mod streams;
