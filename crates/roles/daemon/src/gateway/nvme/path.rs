//! One namespace of one controller, and the commands that wait for their admission.

use std::collections::VecDeque;
use std::time::Duration;

use twinsite_nvme::Status;
use twinsite_nvme::target::{Request, Ticket};
use twinsite_protocol::gateway::{Demand, FormerPaths};

use super::exposure::Entitlement;
use crate::gateway::backend::Handle;

pub(super) struct Path {
    pub(super) entitlement: Entitlement,
    /// In bytes. It never falls, since a host would take that for the truth.
    pub(super) size: u64,
    pub(super) state: State,
    /// The size of the host's queue bounds their number.
    pub(super) waiting: VecDeque<Waiting>,
    /// Whether the backend knows of the first of them.
    pub(super) is_announced: bool,
    /// What its last connection has left to the next.
    pub(super) former: FormerPaths,
}

pub(super) enum State {
    /// Commands wait until the attendant has opened it.
    Closed,
    Open(Handle),
    /// The shard does not serve this host here, so the whole controller is inaccessible.
    Unserved,
    /// The shard has refused the host, at this time of the front end's.
    Refused(Status, Duration),
}

#[derive(Clone, Copy)]
pub(super) struct Waiting {
    pub(super) ticket: Ticket,
    pub(super) request: Request,
    pub(super) demand: Demand,
}

impl Path {
    pub(super) fn new(entitlement: Entitlement, size: u64) -> Path {
        Path {
            entitlement,
            size,
            state: State::Closed,
            waiting: VecDeque::new(),
            is_announced: false,
            former: FormerPaths::default(),
        }
    }

    pub(super) fn handle(&self) -> Option<&Handle> {
        if let State::Open(handle) = &self.state { Some(handle) } else { None }
    }
}
