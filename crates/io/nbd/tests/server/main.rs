//! The server as its clients see it.

mod client;
mod flow;
mod handshake;
mod hangups;
mod real_clients;
mod requests;
mod streams;
