//! The ids of commands, their outcomes, and the audit trail.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Name;

/// In a request, the id from its [`Ticket`]. In a reply, the id under which it has been recorded.
pub const COMMAND_HEADER: &str = "twinsite-command";

/// Marks an error that leaves open what the command has done, or will still do.
pub const UNSETTLED_HEADER: &str = "twinsite-unsettled";

/// A request for the id of a command that is about to be sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct NewTicket {
    /// The command is refused with 410 unless it begins to change things within this time, which is
    /// at most 300. A caller that gets no answer should let that time pass before it acts on the failure.
    pub valid_for_seconds: u32,
}

impl Default for NewTicket {
    fn default() -> NewTicket {
        NewTicket { valid_for_seconds: 5 }
    }
}

/// Admits one command, which names it in the header `Twinsite-Command`.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Ticket {
    pub id: Name,
}

/// What has become of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Done,
    /// It made changes, and then ended in an error, or failed for some of its names.
    Failed,
    /// It has changed nothing, and never will.
    Void,
    /// The same, because the caller had no right to it.
    Denied,
    /// The manager stopped during it. The changes that it had saved stand, and it makes no others.
    Interrupted,
    /// It has begun, and the manager or the nodes are still at work on it.
    Pending,
    /// The audit trail does not reach back to it, or the catalog was down when it was given.
    Unknown,
}

impl std::fmt::Display for Outcome {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

/// What the history keeps of one request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Call {
    /// The command's id. A request that was denied before it got one has none.
    pub command: Option<Name>,
    /// Where the connection came from.
    pub address: String,
    /// The method, the path and the body's fields, without secrets and cut short if they are long.
    pub request: String,
    pub outcome: Outcome,
    pub error: Option<String>,
    /// Whether it asked for keys or for hosts' data.
    pub is_export: bool,
}

/// One line of the audit trail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AuditEntry {
    /// Each entry has a higher number than the one before, but not always the next.
    pub number: u64,
    pub at: String,
    /// The name in the caller's certificate, `(token)`, or `(nobody)` if it showed neither.
    pub by: String,
    pub group: Option<Name>,
    #[serde(flatten)]
    pub call: Call,
}

/// The query string of the audit trail.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct AuditFilter {
    /// List only the entries with a higher number.
    pub after: Option<u64>,
    /// List at most this many, the oldest first.
    pub limit: Option<usize>,
}

/// The last word on a command, unless its outcome is `pending`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Settlement {
    pub id: Name,
    pub outcome: Outcome,
    /// What it asked for, if it has reached a manager.
    pub request: Option<String>,
    /// The error with which it ended.
    pub error: Option<String>,
}
