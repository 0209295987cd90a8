//! The host's side, for tests and benchmarks.
//!
//! A [`Queue`] does no I/O, and can have many commands in flight. A [`Session`] drives one over a blocking
//! stream that its caller has opened, and knows the steps by which a host connects.

mod queue;
mod session;

use std::io;

pub use self::queue::{Completed, Queue};
pub use self::session::{Host, Session};
use crate::pdu::Violation;
use crate::{Status, auth};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the controller has broken the protocol: {0}")]
    Violation(Violation),
    #[error("the controller has ended the connection: {0}")]
    Terminated(Violation),
    #[error("a command has failed with the status {0:?}")]
    Failed(Status),
    #[error("authentication has failed: {0}")]
    Unproven(#[from] auth::Failure),
    #[error("the controller {0}")]
    Unsuitable(&'static str),
}
