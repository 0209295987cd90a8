//! A socket of either protocol.

use std::io;
use std::time::Instant;

use super::connection::{Completion, Connection, Shared};
use super::nvme::Controller;
use super::poller::Poller;
use crate::load::Op;

pub(super) enum Channel {
    Nbd(Connection),
    Nvme(Box<Controller>),
}

macro_rules! either {
    ($channel:expr, $it:ident => $call:expr) => {
        match $channel {
            Channel::Nbd($it) => $call,
            Channel::Nvme($it) => $call,
        }
    };
}

impl Channel {
    /// Only NBD's connections are opened again.
    pub(super) fn is_away(&self) -> bool {
        matches!(self, Channel::Nbd(Connection { is_away: true, .. }))
    }

    pub(super) fn submit(&mut self, op: Op, due: Instant, shared: &mut Shared) -> io::Result<()> {
        either!(self, it => it.submit(op, due, shared))
    }

    pub(super) fn watch_room(&mut self, poller: &Poller, key: u32) -> io::Result<()> {
        either!(self, it => it.watch_room(poller, key))
    }

    pub(super) fn flush(&mut self, shared: &mut Shared) -> io::Result<()> {
        either!(self, it => it.flush(shared))
    }

    pub(super) fn receive(&mut self, shared: &mut Shared) -> io::Result<()> {
        either!(self, it => it.receive(shared))
    }

    pub(super) fn check_alive(&self) -> io::Result<()> {
        either!(self, it => it.check_alive())
    }

    pub(super) fn abandon(self, completions: &mut Vec<Completion>) {
        either!(self, it => it.abandon(completions))
    }

    pub(super) fn disconnect(self) {
        if let Channel::Nbd(connection) = self {
            connection.disconnect();
        }
    }
}
