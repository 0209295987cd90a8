//! Turns a client's header into something that can be trusted, or into an error.

use tokio::time::Instant;

use crate::handshake::Terms;
use crate::wire::{RequestHeader, command, command_flag};
use crate::{BLOCK_MIN, Failure, Need, PAYLOAD_MAX};

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub(super) action: Result<Action, Failure>,
    pub(super) ticket: Ticket,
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
pub(super) struct Ticket {
    pub(super) header: RequestHeader,
    pub(super) structured: bool,
    /// The bytes of data that it keeps in memory.
    pub(super) weight: u64,
    /// Since when it has waited for the server.
    pub(super) since: Instant,
}

impl Request {
    pub(super) fn check(header: &RequestHeader, since: Instant, terms: Terms) -> Request {
        let action = action(header, terms);
        let weight = match action {
            Ok(Action::Read | Action::Write) => header.len.into(),
            _ => 0,
        };
        Request {
            action,
            ticket: Ticket { header: *header, structured: terms.structured, weight, since },
        }
    }

    pub(super) fn need(self) -> Need {
        let writes = self.action.is_ok_and(Action::writes);
        Need { bytes: self.ticket.weight, writes, since: self.ticket.since }
    }
}

fn action(header: &RequestHeader, terms: Terms) -> Result<Action, Failure> {
    use command_flag::*;
    let (action, flags) = match header.command {
        command::READ if terms.structured => (Action::Read, DONT_FRAGMENT),
        command::READ => (Action::Read, 0),
        command::WRITE => (Action::Write, 0),
        command::FLUSH => (Action::Flush, 0),
        command::TRIM => (Action::Zero, 0),
        // Exports are thin and reserve no space, so there is nothing for NO_HOLE to change.
        command::WRITE_ZEROES => (Action::Zero, NO_HOLE | FAST_ZERO),
        command::BLOCK_STATUS if terms.block_status => (Action::Map, ONE_RUN),
        command::BLOCK_STATUS => return Err(Failure::Invalid("block status was not negotiated")),
        _ => return Err(Failure::Invalid("the command is not supported")),
    };
    if header.flags & !(flags | FUA) != 0 {
        return Err(Failure::Invalid("the command does not take these flags"));
    }
    if matches!(action, Action::Read | Action::Write) && header.len > PAYLOAD_MAX {
        // Only clients that know structured replies know this error.
        let failure = if terms.structured { Failure::TooLong } else { Failure::Invalid };
        return Err(failure("the request is longer than 32 MiB"));
    }
    if action != Action::Flush {
        check_range(header, terms.size)?;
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
