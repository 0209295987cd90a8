//! What a process with a stolen credential can do to groups that do not concern it.
//!
//! The messages are built from the protocol's own types, so a change of format cannot make these
//! tests pass for the wrong reason.

mod cluster;
mod forgeries;
mod gateways;
mod honest;
mod mutate;
mod random;
mod removal;
