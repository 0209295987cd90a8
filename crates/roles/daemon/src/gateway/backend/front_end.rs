//! The interface between a lane's [`Backend`] and the code that speaks one protocol with hosts.
//!
//! A front end owns its sockets and its timers. For each volume that a host uses it has a [`Handle`],
//! and one socket may have several. Admission, routing, limits, grants and figures are the backend's,
//! so all the front ends of a lane share them.

use std::task::Context;

use twinsite_net::clock;
use twinsite_protocol::gateway::{
    CheckId, ConnectionId, Demand, FormerPaths, GatewayInput, HostEvent, HostRequest, Proof, Tag,
    VolumeAddress,
};
use twinsite_protocol::types::outcome::{Failure, Outcome};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::util::series::Series;

use super::requests::Running;
use super::{Backend, Handle};

/// One lane's hosts of one protocol. No method may block, and only [`poll`](FrontEnd::poll) may give
/// the backend requests.
pub(in crate::gateway) trait FrontEnd: Sized + 'static {
    /// What it needs to answer one request. The backend keeps that while the request runs.
    type Ticket;

    /// Passes on a bounded batch of what the hosts have done. It must see to it that `cx` is woken when
    /// a socket or a timer of its own is due, and at once if it has left something undone.
    fn poll(&mut self, cx: &mut Context<'_>, intake: &mut Intake<'_, Self>);

    /// Whether a poll is known to have something to do.
    fn is_busy(&self) -> bool;

    /// See [`Environment::moved`](twinsite_net::Environment::moved). A poll follows.
    fn moved(&mut self) {}

    /// Every front end gets every notice, and ignores those for connections that it does not have.
    fn notice(&mut self, id: ConnectionId, notice: Notice);

    /// Queues a reply. Each submitted request gets one, even if its host has gone, unless the gateway stops.
    fn reply(&mut self, ticket: Self::Ticket, result: Result<Outcome, Failure>);

    /// Writes a bounded batch of replies, and returns whether more are waiting.
    fn flush(&mut self) -> bool;

    /// Whether it has that connection, and its host is known to have no reason to send a write again.
    fn has_read_all_replies(&mut self, id: ConnectionId) -> bool;

    /// If it has that connection, how many of the last replies its host may not have read. The log keeps a
    /// grant's writes to a shared volume until this shows that they will not be sent again.
    fn unread_replies(&mut self, id: ConnectionId) -> Option<u64>;
}

/// A socket for one volume, whose handshake has ended on the main thread.
pub(in crate::gateway) trait Client: Send + 'static {
    type FrontEnd: FrontEnd;

    fn join(self, front_end: &mut Self::FrontEnd, handle: Handle);
}

/// Each is the [`HostEffect`](twinsite_protocol::gateway::HostEffect) of the same name.
#[derive(Clone, Copy, Debug)]
pub(in crate::gateway) enum Notice {
    Admitted,
    Check(CheckId, Proof),
    DropCheck(CheckId),
    Lapsed,
}

/// What a front end tells the backend during a poll.
///
/// A connection announces one request at a time. Once that is admitted, the front end either submits
/// it, or begins to [fetch](Intake::fetch) its payload. Then it may announce the next.
pub(in crate::gateway) struct Intake<'a, F: FrontEnd> {
    pub(super) backend: &'a Backend,
    pub(super) running: &'a mut Series<Tag, Running<F::Ticket>>,
    /// When the poll began.
    pub(in crate::gateway) now: Instant,
}

/// The room of an admitted request whose payload has been asked for. It must be submitted or dropped
/// by [`Intake::drop_fetch`], unless its connection ends first.
#[must_use]
pub(in crate::gateway) struct Fetch(Tag);

impl<F: FrontEnd> Intake<'_, F> {
    fn tell(&self, handle: &Handle, event: HostEvent) {
        self.backend.machine.tell_of_host(clock::now(), handle.id, event);
    }

    /// A request has begun to arrive. The host has had `checks` checks since its last reply.
    pub(in crate::gateway) fn announce(&self, handle: &Handle, demand: Demand, checks: usize) {
        self.tell(handle, HostEvent::Announced { demand, checks });
    }

    /// If the announced request is not admitted at once, [`Notice::Admitted`] follows.
    pub(in crate::gateway) fn is_admitted(&self, handle: &Handle) -> bool {
        self.backend.machine.get().is_admitted(handle.id)
    }

    /// The announced request gives up its place or its admission. It may be announced again.
    pub(in crate::gateway) fn withdraw(&self, handle: &Handle) {
        self.tell(handle, HostEvent::Withdrawn);
    }

    /// Whether a request that has not been submitted should fail now, so that its host hears in time.
    pub(in crate::gateway) fn is_overdue(&self, handle: &Handle, demand: Demand) -> bool {
        self.backend.machine.get().is_overdue(clock::now(), handle.id, demand)
    }

    /// Counts a request that has failed without being submitted.
    pub(in crate::gateway) fn refused(&self, demand: Demand) {
        let mut monitor = self.backend.monitor.borrow_mut();
        monitor.answered(demand.writes, demand.since, None);
        monitor.vitals.unserved += 1;
    }

    /// Starts the admitted request, or the one that was `fetched`. It began to wait when it `arrived`.
    pub(in crate::gateway) fn submit(
        &mut self,
        handle: &Handle,
        fetched: Option<Fetch>,
        request: HostRequest,
        arrived: Instant,
        ticket: F::Ticket,
    ) {
        let tag = fetched.map_or_else(|| Tag(self.backend.new_number()), |it| it.0);
        let now = clock::now();
        self.running.insert(tag, Running::new(ticket, handle.image, arrived, &request));
        let sent = HostEvent::Sent(tag, request, now.since(arrived));
        self.backend.machine.tell_of_host(now, handle.id, sent);
    }

    /// See [`GatewayInput::Parted`].
    pub(in crate::gateway) fn part(&self, address: VolumeAddress, paths: FormerPaths) {
        self.backend.machine.tell(GatewayInput::Parted(address, paths));
    }

    /// Answers a [`Notice::Check`]. `checks` is as above.
    pub(in crate::gateway) fn seen(
        &self,
        handle: &Handle,
        check: CheckId,
        is_there: bool,
        checks: usize,
    ) {
        self.tell(handle, HostEvent::Seen { check, is_there, checks });
    }

    /// The host is about to be asked for the admitted request's payload.
    pub(in crate::gateway) fn fetch(&self, handle: &Handle) -> Fetch {
        let tag = Tag(self.backend.new_number());
        self.tell(handle, HostEvent::Fetching(tag));
        Fetch(tag)
    }

    /// Gives the room back. A front end must do so if a host takes too long to send a payload.
    pub(in crate::gateway) fn drop_fetch(&self, handle: &Handle, Fetch(tag): Fetch) {
        self.tell(handle, HostEvent::Unfetched(tag));
    }
}
