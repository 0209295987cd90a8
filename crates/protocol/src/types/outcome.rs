//! How a host's request ends.

use serde::{Deserialize, Serialize};

use crate::types::extent::{Piece, Run};
use crate::types::fence::Fenced;

/// The result of a request that succeeded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    /// Data and zeros that cover the extent, in order.
    Read(Vec<Piece>),
    /// The write is durable at every member.
    Written,
    /// Runs that cover a prefix of the extent.
    Map(Vec<Run>),
}

/// Why a request failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("no current copy serves this site")]
    Unavailable,
    #[error("the data failed its checksum and no other copy has it")]
    Lost,
    #[error("the volume has been deleted, or the request lies outside it")]
    OutOfRange,
    #[error("the node's disk is nearly full")]
    NoSpace,
    #[error(transparent)]
    Fenced(Fenced),
    #[error("the exclusive volume has too many connections")]
    TooManySessions,
}
