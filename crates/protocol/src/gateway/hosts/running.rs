//! The hosts' requests that the router has. Only the router knows when a write can no longer be
//! applied, so each keeps its permit until the router answers, even if its host has gone.

use std::collections::VecDeque;
use std::time::Duration;

use super::calls::FIRST_TAG;
use crate::gateway::Tag;
use crate::gateway::admission::{Admission, Permit};
use crate::gateway::interface::ConnectionId;
use crate::types::ids::VolumeId;
use crate::types::outcome::Failure;
use crate::types::position::Index;
use crate::types::time::Instant;
use crate::util::series::Series;

/// A host that leaves a request sooner than this is presumed not to have left for lack of an answer.
const HOST_PATIENCE_MIN: Duration = Duration::from_secs(2);

/// A write whose host has not passed a check after this long is set aside. No delayed acknowledgement
/// takes so long.
pub(super) const SLOW_CHECK: Duration = Duration::from_millis(250);

struct Request {
    connection: ConnectionId,
    permit: Permit,
    /// See [`Replies::date`](super::repeats::Replies::date).
    date: Index,
    /// How many probes its connection had passed when it was sent.
    probes_before: usize,
    /// Whether it was abandoned so early that its failure says nothing about the service.
    was_left_early: bool,
    /// Whether its host has yet to pass a check.
    awaits_host: bool,
    refusal: Option<Failure>,
    may_succeed: bool,
}

pub(super) struct Finished {
    pub(super) connection: ConnectionId,
    pub(super) writes: bool,
    pub(super) date: Index,
    pub(super) was_awaited: bool,
    /// Why it was abandoned, if the log has refused its connection a seat or a stamp.
    pub(super) refusal: Option<Failure>,
    pub(super) may_succeed: bool,
}

/// Admission bounds the number of requests.
#[derive(Default)]
pub(super) struct Running {
    requests: Series<Tag, Request>,
    /// The checks that have begun within the last [`SLOW_CHECK`], the oldest first.
    recent_checks: VecDeque<(Instant, Tag)>,
}

impl Running {
    pub(super) fn start(
        &mut self,
        tag: Tag,
        of: ConnectionId,
        permit: Permit,
        probes: usize,
        date: Index,
    ) {
        let request = Request {
            connection: of,
            permit,
            date,
            probes_before: probes,
            was_left_early: false,
            awaits_host: false,
            refusal: None,
            may_succeed: true,
        };
        assert!(tag < FIRST_TAG, "a host's request has a tag of the gateway's own");
        assert!(self.requests.insert(tag, request), "a tag is in use twice");
    }

    pub(super) fn finish(
        &mut self,
        now: Instant,
        admission: &mut Admission,
        tag: Tag,
        peer_wait: Option<Duration>,
    ) -> Finished {
        let request = self.requests.remove(&tag).expect("a request is answered once");
        let writes = request.permit.writes();
        admission.release(now, request.permit, peer_wait);
        Finished {
            connection: request.connection,
            writes,
            date: request.date,
            was_awaited: !request.was_left_early,
            refusal: request.refusal,
            may_succeed: request.may_succeed,
        }
    }

    pub(super) fn has_writes(&self) -> bool {
        self.requests.iter().any(|(_, it)| it.permit.writes())
    }

    pub(super) fn has(&self, tag: Tag) -> bool {
        self.requests.get(&tag).is_some()
    }

    pub(super) fn connection_of(&self, tag: Tag) -> Option<ConnectionId> {
        self.requests.get(&tag).map(|it| it.connection)
    }

    pub(super) fn writes_to(&self, volume: VolumeId) -> Vec<Tag> {
        let is_meant = |it: &Request| it.permit.writes() && it.permit.volume() == volume;
        Vec::from_iter(self.requests.iter().filter(|(_, it)| is_meant(it)).map(|(tag, _)| *tag))
    }

    pub(super) fn writes_of(&self, id: ConnectionId) -> impl Iterator<Item = Tag> {
        let is_meant = move |it: &Request| it.permit.writes() && it.connection == id;
        self.requests.iter().filter(move |(_, it)| is_meant(it)).map(|(tag, _)| *tag)
    }

    /// A write's bytes, and how many probes its connection had passed when it was sent.
    pub(super) fn size_and_probes(&self, tag: Tag) -> (u64, usize) {
        let request = &self.requests[&tag];
        (request.permit.bytes(), request.probes_before)
    }

    /// Makes the volume's new writes wait for those that are running.
    pub(super) fn hold_back_writes(&mut self, admission: &mut Admission, volume: VolumeId) {
        let permits = self.requests.iter_mut().map(|(_, it)| &mut it.permit);
        permits.filter(|it| it.volume() == volume).for_each(|it| admission.mark_abandoned(it));
    }

    /// Returns the requests of a connection that has gone, and makes new writes wait for them.
    pub(super) fn orphan(&mut self, admission: &mut Admission, of: ConnectionId) -> Vec<Tag> {
        let mut tags = Vec::new();
        for (tag, request) in self.requests.iter_mut().filter(|(_, it)| it.connection == of) {
            admission.mark_abandoned(&mut request.permit);
            tags.push(*tag);
        }
        tags
    }

    pub(super) fn note_refusal(&mut self, tag: Tag, failure: Failure) {
        self.requests[&tag].refusal = Some(failure);
    }

    /// The log has been told that its host will send it again.
    pub(super) fn withhold_success(&mut self, tag: Tag) {
        self.requests[&tag].may_succeed = false;
    }

    pub(super) fn note_left(&mut self, now: Instant, tag: Tag) {
        let request = &mut self.requests[&tag];
        request.was_left_early |= now.since(request.permit.since()) < HOST_PATIENCE_MIN;
    }

    /// Notes that a write waits for a check of its host, and returns its connection.
    pub(super) fn await_host(&mut self, now: Instant, tag: Tag) -> ConnectionId {
        self.recent_checks.push_back((now, tag));
        let write = &mut self.requests[&tag];
        write.awaits_host = true;
        write.connection
    }

    pub(super) fn resume(&mut self, admission: &mut Admission, tag: Tag) {
        let write = &mut self.requests[&tag];
        write.awaits_host = false;
        admission.take_back(&mut write.permit);
    }

    /// A host that has died answers no check, so its writes wait until they fail.
    pub(super) fn set_aside_writes_of_silent_hosts(
        &mut self,
        now: Instant,
        admission: &mut Admission,
    ) {
        let is_slow = |(began, _): &mut (Instant, Tag)| now.since(*began) >= SLOW_CHECK;
        while let Some((_, tag)) = self.recent_checks.pop_front_if(is_slow) {
            if let Some(write) = self.requests.get_mut(&tag).filter(|it| it.awaits_host) {
                admission.set_aside(&mut write.permit);
            }
        }
    }
}
