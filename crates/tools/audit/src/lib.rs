//! The black-box audit: real clients, real processes, real faults, and a check of the record.
//!
//! It is written from the promises and the public interface alone, and shares no code with the
//! system it judges.
//!
//! - [`history`] is the record: what was sent, what came back, and what was owed when.
//! - [`record`] makes one, given only NBD addresses.
//! - [`check`] judges one, given nothing else.
//! - [`scenarios`] stage faults in a lab, through the command line, while clients record.
//! - [`soak`] does so at random for hours in one lab, and watches its processes for leaks.
//! - [`apart`] records a deployment on separate machines, whose faults somebody else stages.
//! - [`cores`] shares the machine between labs. The other tests use it too.

pub mod apart;
pub mod check;
pub mod cores;
pub mod history;
pub mod record;
pub mod scenarios;
pub mod soak;
mod stage;
