//! What peers say to each other.

use serde::{Deserialize, Serialize};

/// The two ordered streams of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    /// Heartbeats, which must never queue behind data.
    Beat,
    Data,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Beat,
}

impl Message {
    /// No encoded message or journal record is longer than this.
    pub const LEN_MAX: usize = 48 << 20;

    pub fn lane(&self) -> Lane {
        Lane::Beat
    }
}
