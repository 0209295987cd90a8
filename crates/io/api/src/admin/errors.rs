//! What the API answers when it does not succeed.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The body of every reply whose status is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ErrorBody {
    /// For people. Its words may change.
    pub error: String,
    /// For programs.
    #[serde(default)]
    pub code: ErrorCode,
}

/// The kind of an error. A case keeps its code and its HTTP status in later releases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ErrorCode {
    /// The request is malformed, or one of its values is out of range.
    Invalid,
    /// The token is missing or wrong.
    Unauthenticated,
    /// The credential has no right to this request.
    Forbidden,
    /// No group has that name.
    NoSuchGroup,
    /// No volume has that name.
    NoSuchVolume,
    /// The group has no such snapshot.
    NoSuchSnapshot,
    /// No host is registered under that name.
    NoSuchHost,
    /// The volume is not attached to that host.
    NotAttached,
    /// Something else that the request names does not exist, which may be its path.
    NotFound,
    /// The path exists, but not with this method.
    WrongMethod,
    /// The name is taken. With `exist_ok`, it is taken by something other than what was asked for.
    Exists,
    /// What was to be deleted or renamed is attached, open or not empty.
    InUse,
    /// A snapshot's lock forbids it.
    Locked,
    /// There are too few nodes, or no place is left for a snapshot or a clone.
    NoRoom,
    /// Another change is under way. Send the request again in a moment.
    Busy,
    /// The present state forbids it, and somebody has to act first.
    Conflict,
    /// The group has been written since the command was given.
    WrittenSince,
    /// The command's ticket has lapsed, and nothing has changed.
    TicketLapsed,
    /// The credential holds too many unused tickets.
    TooManyTickets,
    /// This manager is not the active one. Ask another.
    NotActive,
    /// A process that the request needs does not answer, and part of it may have been done. Send it again later.
    Unavailable,
    /// The manager or a disk has failed, or this code is of a later release.
    #[default]
    #[serde(other)]
    Internal,
}
