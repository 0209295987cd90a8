//! Validates a request's header against the export and the negotiated features.

use tokio::time::Instant;

use crate::handshake::{Negotiated, Selected};
use crate::wire::{RequestHeader, command, command_flag};
use crate::{BLOCK_MIN, Failure, PAYLOAD_MAX, RequestInfo};

/// The most runs in a block status reply. The client asks again for the rest. So many take 16 KiB,
/// which a backend can still treat as a small request.
const RUNS_MAX: u32 = 2048;

/// The size of one run in a block status reply.
pub(super) const RUN_BYTES: u64 = 8;

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub(super) action: Result<Action, Failure>,
    pub(super) context: ReplyContext,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    Read,
    Write,
    Zero,
    Map,
    Flush,
}

impl Action {
    pub(super) fn writes(self) -> bool {
        matches!(self, Action::Write | Action::Zero)
    }
}

/// What must be remembered of a request in order to answer it.
#[derive(Clone, Copy, Debug)]
pub(super) struct ReplyContext {
    pub(super) header: RequestHeader,
    pub(super) structured: bool,
    pub(super) contexts: Selected,
    /// The number of data bytes that the request holds in memory. For block status it is the most
    /// that the reply may take.
    pub(super) data_bytes: u64,
    /// When the request began to wait for the server.
    pub(super) since: Instant,
}

impl Request {
    pub(super) fn check(header: &RequestHeader, since: Instant, negotiated: Negotiated) -> Request {
        let action = action(header, negotiated);
        let data_bytes = match action {
            Ok(Action::Read | Action::Write) => header.len.into(),
            Ok(Action::Map) if header.flags & command_flag::ONE_RUN != 0 => {
                RUN_BYTES * negotiated.contexts.count()
            }
            Ok(Action::Map) => {
                let runs = negotiated.contexts.count() * u64::from(header.len / BLOCK_MIN);
                RUN_BYTES * runs.min(RUNS_MAX.into())
            }
            _ => 0,
        };
        Request {
            action,
            context: ReplyContext {
                header: *header,
                structured: negotiated.structured,
                contexts: negotiated.contexts,
                data_bytes,
                since,
            },
        }
    }

    pub(super) fn info(self) -> RequestInfo {
        let writes = self.action.is_ok_and(Action::writes);
        let RequestHeader { offset, len, .. } = self.context.header;
        let is_flush = self.action == Ok(Action::Flush);
        let is_glance = is_flush || !writes && offset == 0 && len <= BLOCK_MIN;
        RequestInfo {
            bytes: self.context.data_bytes,
            writes,
            is_glance,
            is_flush,
            is_unseen: false,
            since: self.context.since,
        }
    }
}

fn action(header: &RequestHeader, negotiated: Negotiated) -> Result<Action, Failure> {
    use command_flag::*;
    let (action, flags) = match header.command {
        command::READ if negotiated.structured => (Action::Read, DONT_FRAGMENT),
        command::READ => (Action::Read, 0),
        command::WRITE => (Action::Write, 0),
        command::FLUSH => (Action::Flush, 0),
        command::TRIM => (Action::Zero, 0),
        // Exports are thin and reserve no space, so there is nothing for NO_HOLE to change.
        command::WRITE_ZEROES => (Action::Zero, NO_HOLE | FAST_ZERO),
        command::BLOCK_STATUS if negotiated.contexts.count() > 0 => (Action::Map, ONE_RUN),
        command::BLOCK_STATUS => return Err(Failure::Invalid("block status was not negotiated")),
        _ => return Err(Failure::Invalid("the command is not supported")),
    };
    if header.flags & !(flags | FUA) != 0 {
        return Err(Failure::Invalid("the command does not take these flags"));
    }
    if matches!(action, Action::Read | Action::Write) && header.len > PAYLOAD_MAX {
        // Only clients that know structured replies know this error.
        let failure = if negotiated.structured { Failure::TooLong } else { Failure::Invalid };
        return Err(failure("the request is longer than 32 MiB"));
    }
    if action.writes() && negotiated.is_read_only {
        return Err(Failure::ReadOnly);
    }
    if action != Action::Flush {
        check_range(header, negotiated.size)?;
    }
    Ok(action)
}

fn check_range(header: &RequestHeader, size: u64) -> Result<(), Failure> {
    let len = u64::from(header.len);
    if len == 0 {
        return Err(Failure::Invalid("the request is empty"));
    }
    if !(header.offset | len).is_multiple_of(BLOCK_MIN.into()) {
        return Err(Failure::Invalid("the request is not aligned to 512 bytes"));
    }
    if header.offset.checked_add(len).is_none_or(|end| end > size) {
        let writes = matches!(header.command, command::WRITE | command::WRITE_ZEROES);
        let failure = if writes { Failure::NoSpace } else { Failure::Invalid };
        return Err(failure("the request passes the end of the volume"));
    }
    Ok(())
}
