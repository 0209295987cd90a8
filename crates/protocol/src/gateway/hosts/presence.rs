//! The two sides of the wait for a seat whose occupant is connected.
//!
//! A contender asks again and again with [`Patience`]. Each time the nodes call the occupant's gateway, which
//! answers for as long as it has the client. So the log can tell a frozen client from a gateway that is lost.

use std::time::Duration;

use super::Hosts;
use super::calls::Call;
use super::shared::{Link, Shared};
use crate::gateway::interface::ConnectionId;
use crate::types::deadlines::ADMISSION_DEADLINE;
use crate::types::fence::{FenceChange, FencingToken, Grant, GuestId, PATIENCE, Reach};
use crate::types::position::Index;
use crate::types::time::Instant;

/// How often a seat is asked for while its holder is connected. A migration's source soon leaves.
pub(super) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// No more of the time between two answers counts, since no gateway can answer a call in an outage.
const STEP_MAX: Duration = Duration::from_secs(1);

/// For so long after a wait, the requests that have queued behind it get their verdict at once.
const SPENT_FOR: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default)]
pub(super) struct Patience {
    /// The entry that first found the seat occupied, and when the last did.
    since: Option<(Index, Instant)>,
    waited: Duration,
}

impl Patience {
    pub(super) fn note_occupied(&mut self, now: Instant, at: Index) {
        let is_going_on =
            |it: &(Index, Instant)| self.waited < PATIENCE && now.since(it.1) < ADMISSION_DEADLINE;
        *self = match self.since.filter(is_going_on) {
            Some((first, last)) => Patience {
                since: Some((first, now)),
                waited: self.waited + now.since(last).min(STEP_MAX),
            },
            None => Patience { since: Some((at, now)), waited: Duration::ZERO },
        };
    }

    /// The entry at which the wait began, if it has just been completed.
    pub(super) fn spent_since(&self, now: Instant) -> Option<Index> {
        let (first, last) = self.since.filter(|_| self.waited >= PATIENCE)?;
        (now.since(last) < SPENT_FOR + STEP_MAX).then_some(first)
    }
}

/// What a connection knows of its gateway's path to the shard. Both are counts of that path's lapses.
#[derive(Clone, Copy, Default)]
pub(super) struct Service {
    at_opening: u64,
    /// As of the last write that landed.
    at_write: Option<u64>,
}

impl Service {
    pub(super) fn new(shared: &Shared, link: Link) -> Service {
        Service { at_opening: shared.lapses(link), at_write: None }
    }

    pub(super) fn note_landed(&mut self, shared: &Shared, link: Link) {
        self.at_write = Some(shared.lapses(link));
    }

    /// For a connection whose path was `opened` by that entry.
    pub(super) fn reach(self, shared: &Shared, link: Link, opened: Index) -> Reach {
        let served_since = match shared.lapses(link) {
            // It could write then, so no earlier split counts.
            lapses if self.at_write == Some(lapses) => Some(Index(0)),
            lapses => (self.at_opening == lapses).then_some(opened),
        };
        Reach { site: shared.site, served_since }
    }
}

/// Stands for a process that has not reconnected.
pub(super) struct StandIn {
    pub(super) link: Link,
    pub(super) grant: Grant,
    pub(super) token: FencingToken,
    pub(super) guest: Option<GuestId>,
    pub(super) service: Service,
}

impl Hosts {
    fn host_path(&self, path: Grant) -> Option<ConnectionId> {
        let open = self.shared.volumes.get(&path.volume).into_iter().flat_map(|it| &it.connections);
        open.copied().find(|it| self.connections[it].is_host_path(path.id))
    }

    /// Tells the log that a registered host still has this path after the entry `since`, if it shows that.
    pub(in crate::gateway) fn inquire(&mut self, now: Instant, path: Grant, since: Index) {
        let is_meant =
            |it: &(FencingToken, u64)| (it.0.era, it.0.path()) == (path.id.era, path.id.number);
        let open = self.shared.volumes.get(&path.volume).into_iter().flat_map(|it| &it.connections);
        if let Some(id) = open.copied().find(|it| self.paths_of(*it).0.iter().any(is_meant)) {
            self.connections[&id].inquire(now, &mut self.shared, since);
        }
    }

    /// The entry `at` has aborted the commands of the host whose newest path here is this one. If that has closed, nothing
    /// says which of the volume's other paths are that host's. To the rest, an older mark costs a bounce at most.
    pub(in crate::gateway) fn note_abort(&mut self, now: Instant, path: Grant, at: Index) {
        self.shared.last_doubt = now;
        let name = self.host_path(path).map(|it| self.connections[&it].token().host);
        for id in self.shared.volumes.get(&path.volume).into_iter().flat_map(|it| &it.connections) {
            let connection = &mut self.connections[id];
            let FencingToken { era, host, .. } = connection.token();
            if era == path.id.era && name.is_none_or(|it| it == host) {
                connection.host.iter_mut().for_each(|it| it.note_abort(now, at));
            }
        }
    }

    /// Tells the log that the client with this grant is still here, if it is.
    pub(in crate::gateway) fn answer_roll_call(&mut self, now: Instant, grant: Grant) {
        if let Some(id) = self.host_path(grant) {
            // At version 20 it may be for an abort, which concerns all the host's paths here.
            let name = self.connections[&id].token().host;
            for other in &self.shared.volumes[&grant.volume].connections {
                let other = &mut self.connections[other];
                if other.token().host == name {
                    other.host.iter_mut().for_each(|it| it.doubt_mark(now));
                }
            }
            return self.connections[&id].begin_roll_call(now, &mut self.shared);
        }
        let shared = &self.shared;
        let open = shared.volumes.get(&grant.volume).into_iter().flat_map(|it| &it.connections);
        let connected = open.filter_map(|it| self.connections[it].presence(shared, grant.id));
        let idle = self.stand_ins.values().filter(|it| it.grant == grant).map(|it| {
            let reach = it.service.reach(shared, it.link, it.token.path());
            (it.link, FenceChange::Present { token: it.token, guest: it.guest, reach })
        });
        if let Some((link, change)) = connected.chain(idle).next()
            && self.shared.roll_calls.insert(grant)
        {
            let call = Call { answers_for: Some(grant), ..Call::default() };
            // Only a log of version 20 makes a roll call, so that is in force.
            self.shared.call(call, link.address, change.into(), Duration::ZERO);
        }
    }
}
