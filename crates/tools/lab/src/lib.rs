//! `twinsite lab`: a whole deployment on one machine, every role a process of its own.
//!
//! - `plan` works out, with no I/O, which processes there are, how each reaches the others and
//!   what a cut means.
//! - `process` starts, recognises and signals processes.
//! - `folder` and `ports` are what a lab keeps on disk, and `lab` changes it under a lock.
//! - `commands` are the subcommands. No daemon stands behind them.

mod args;
mod commands;
mod credentials;
mod folder;
mod lab;
mod manifest;
mod plan;
mod ports;
mod process;
mod sockets;
mod wait;

pub use args::Args;
pub use commands::run;
