//! The paths of the grants that are in use here.
//!
//! A grant's paths are opened and left one at a time, in the order in which that was asked for. So a
//! handshake that its host has given up cannot end the path that followed it, and a process's
//! connections find the path that the first of them has opened. The order outlasts an outage.

use std::collections::VecDeque;

use crate::gateway::VolumeAddress;
use crate::gateway::interface::ConnectionId;
use crate::types::fence::{Authority, FenceChange, FencingToken, Grant, GrantId};
use crate::types::ids::VolumeId;
use crate::types::position::Index;
use crate::types::time::Instant;
use crate::util::tables::Map;

pub(super) enum Turn {
    Open(ConnectionId),
    Leave(VolumeAddress, Box<FenceChange>),
}

/// A grant's newest path, while the grant has connections.
struct OpenPath {
    index: Index,
    is_of_process: bool,
    connections: usize,
    /// Those on the grant's older paths.
    older: usize,
    /// The first path since the grant last had no connection here.
    oldest: Index,
    /// Whether those that have gone had all their replies.
    was_answered: bool,
    /// Whether the log may have made a note of it, or of one of those.
    is_noted: bool,
}

/// The fields of a [`FenceChange::Leave`].
pub(super) struct Ended {
    pub(super) path: Index,
    pub(super) was_answered: bool,
    pub(super) oldest: Index,
}

#[derive(Default)]
struct Use {
    path: Option<OpenPath>,
    first_use: Option<Index>,
    is_busy: bool,
    /// Each connection has at most one turn here, and leaves at most one behind. That fails within 10
    /// seconds of its time here, like any request.
    turns: VecDeque<(Turn, Instant)>,
    /// The connections whose turns have failed, in order. While there are any, no other waits to open.
    failed: Vec<ConnectionId>,
}

#[derive(Default)]
pub(super) struct Paths(Map<Grant, Use>);

impl Paths {
    pub(super) fn enqueue(&mut self, now: Instant, grant: Grant, turn: Turn) {
        if matches!(turn, Turn::Open(_)) {
            self.retry(now, grant);
        }
        self.0.entry(grant).or_default().turns.push_back((turn, now));
    }

    /// Gives the connections whose turns have failed new ones.
    pub(super) fn retry(&mut self, now: Instant, grant: Grant) {
        if let Some(Use { turns, failed, .. }) = self.0.get_mut(&grant) {
            turns.extend(failed.drain(..).map(|id| (Turn::Open(id), now)));
        }
    }

    /// Fails the turn of `first`, and so those of all connections that wait behind it. Returns those
    /// that are still there.
    pub(super) fn fail(
        &mut self,
        grant: Grant,
        first: ConnectionId,
        is_there: impl Fn(ConnectionId) -> bool,
    ) -> Vec<ConnectionId> {
        let Use { turns, failed, .. } = &mut self.0[&grant];
        failed.push(first);
        turns.retain(|(turn, _)| match turn {
            Turn::Open(id) => {
                failed.extend(is_there(*id).then_some(*id));
                false
            }
            Turn::Leave(..) => true,
        });
        failed.clone()
    }

    /// Forgets a connection that needs no further turn.
    pub(super) fn forget(&mut self, grant: Grant, id: ConnectionId) {
        self.0.get_mut(&grant).into_iter().for_each(|it| it.failed.retain(|other| *other != id));
    }

    /// The next turn and the time since which it has waited, unless one has yet to [end](Self::end_turn).
    pub(super) fn begin_turn(&mut self, grant: Grant) -> Option<(Turn, Instant)> {
        let it = self.0.get_mut(&grant).filter(|it| !it.is_busy)?;
        let turn = it.turns.pop_front();
        it.is_busy = turn.is_some();
        if !it.is_busy && it.path.is_none() && it.failed.is_empty() {
            self.0.swap_remove(&grant);
        }
        turn
    }

    pub(super) fn end_turn(&mut self, grant: Grant) {
        self.0[&grant].is_busy = false;
    }

    /// Notes a path that the log has opened for one connection.
    pub(super) fn open(&mut self, grant: Grant, index: Index, is_of_process: bool) {
        let path = &mut self.0.entry(grant).or_default().path;
        let (older, is_noted) =
            path.as_ref().map_or((0, false), |it| (it.older + it.connections, it.is_noted));
        let oldest = path.as_ref().map_or(index, |it| it.oldest);
        let (connections, was_answered) = (1, true);
        *path = Some(OpenPath {
            index,
            is_of_process,
            connections,
            older,
            oldest,
            was_answered,
            is_noted,
        });
    }

    /// Adds a connection to the path that its process has open, if any.
    pub(super) fn join(&mut self, grant: Grant) -> Option<Index> {
        let path = self.0.get_mut(&grant)?.path.as_mut();
        let path = path.filter(|it| it.is_of_process && it.connections > 0)?;
        path.connections += 1;
        Some(path.index)
    }

    /// Whether the path of `token` still has a connection, or one that is joining it.
    pub(super) fn is_open(&self, volume: VolumeId, token: FencingToken) -> bool {
        let Authority::Granted { grant: number, path, .. } = token.authority else { return false };
        let grant = Grant { volume, id: GrantId { era: token.era, number } };
        let open = self.0.get(&grant).and_then(|it| it.path.as_ref());
        open.is_some_and(|it| it.index == path && it.connections > 0)
    }

    /// The first use that any of a process's connections has reported.
    pub(super) fn first_use(&mut self, grant: Grant, reported: Index) -> Index {
        self.0.get_mut(&grant).map_or(reported, |it| *it.first_use.get_or_insert(reported))
    }

    /// Takes a connection off its path, and returns what the log must now be told.
    pub(super) fn close(
        &mut self,
        (grant, index): (Grant, Index),
        was_answered: bool,
        is_noted: bool,
    ) -> Option<Ended> {
        let newest = &mut self.0.get_mut(&grant)?.path;
        let path = newest.as_mut()?;
        let is_newest = path.index == index && path.connections > 0;
        if is_newest {
            path.connections -= 1;
            path.was_answered &= was_answered;
        } else {
            path.older -= 1;
        }
        path.is_noted |= is_noted;
        let is_last = path.connections + path.older == 0;
        let is_news = path.is_noted && (is_last || is_newest && path.connections == 0);
        let oldest = if is_last { path.oldest } else { path.index };
        let ended = Ended { path: path.index, was_answered: path.was_answered, oldest };
        newest.take_if(|_| is_last);
        is_news.then_some(ended)
    }
}
