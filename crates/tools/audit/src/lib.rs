//! The black-box audit. It runs real clients against real processes under real faults, records what
//! the clients saw, and checks that against the promises.
//!
//! It is written from the promises and the public interface alone, and shares no code with the
//! system that it checks.
//! - [`history`] holds what was sent, what came back, and what was expected when.
//! - [`record`] makes a history, given only NBD addresses.
//! - [`check`] checks a history, and needs nothing else.
//! - [`scenarios`] inject faults in a lab, through the command line, while clients record.
//! - [`soak`] injects random faults for hours in one lab, and watches its processes for leaks.
//! - [`remote`] records a deployment on separate machines, whose faults somebody else injects.

pub mod check;
mod harness;
pub mod history;
pub mod record;
pub mod remote;
pub mod scenarios;
pub mod soak;
