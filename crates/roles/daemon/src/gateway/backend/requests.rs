//! Passes the hosts' requests from the front ends to the state machine, and the answers back.

use std::any::Any;
use std::task::Context;

use twinsite_net::clock;
use twinsite_protocol::gateway::{ConnectionId, HostEffect, HostEvent, HostRequest, Tag};
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::outcome::{Failure, Outcome};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::util::series::Series;

use super::rounds::Rounds;
use super::{Backend, FrontEnd, Intake, Notice};

/// The connections whose handshakes are complete.
#[derive(Default)]
pub(super) struct Hosts {
    front_ends: Vec<Box<dyn AnyFrontEnd>>,
    pub(super) rounds: Rounds,
}

/// A request that has been submitted to the state machine. Only the state machine knows when a
/// write can no longer be applied, so the entry is removed only when it answers.
pub(super) struct Running<T> {
    ticket: T,
    image: VolumeId,
    arrived: Instant,
    /// Whether it writes, and how many data bytes it transfers. A flush counts as no work.
    work: Option<(bool, u64)>,
}

impl<T> Running<T> {
    pub(super) fn new(ticket: T, image: VolumeId, arrived: Instant, request: &HostRequest) -> Self {
        let work = match request {
            HostRequest::Read(extent) => Some((false, extent.len)),
            HostRequest::Write(piece) => Some((true, piece.payload())),
            HostRequest::Map(_) | HostRequest::MapWritten(..) => Some((false, 0)),
            HostRequest::Flush | HostRequest::Reserve(_) | HostRequest::Reservations => None,
        };
        Running { ticket, image, arrived, work }
    }
}

/// A front end and its running requests. Each has a table of its own, so that no ticket needs a box.
struct Served<F: FrontEnd> {
    front_end: F,
    /// The state machine's admission bounds their number.
    running: Series<Tag, Running<F::Ticket>>,
}

/// A [`Served`] of any type.
trait AnyFrontEnd: Any {
    fn poll(&mut self, cx: &mut Context<'_>, backend: &Backend, now: Instant);
    fn running(&self) -> usize;
    fn is_busy(&self) -> bool;
    fn moved(&mut self);
    fn notice(&mut self, id: ConnectionId, notice: Notice);
    fn flush(&mut self) -> bool;
    fn has_read_all_replies(&mut self, id: ConnectionId) -> bool;
    fn unread_replies(&mut self, id: ConnectionId) -> Option<u64>;
    /// Takes the result, unless the request is another front end's.
    fn answer(
        &mut self,
        backend: &Backend,
        tag: Tag,
        result: &mut Option<Result<Outcome, Failure>>,
    );
}

impl<F: FrontEnd> AnyFrontEnd for Served<F> {
    fn poll(&mut self, cx: &mut Context<'_>, backend: &Backend, now: Instant) {
        self.front_end.poll(cx, &mut Intake { backend, running: &mut self.running, now });
    }

    fn running(&self) -> usize {
        self.running.len()
    }

    fn is_busy(&self) -> bool {
        self.front_end.is_busy()
    }

    fn moved(&mut self) {
        self.front_end.moved();
    }

    fn notice(&mut self, id: ConnectionId, notice: Notice) {
        self.front_end.notice(id, notice);
    }

    fn flush(&mut self) -> bool {
        self.front_end.flush()
    }

    fn has_read_all_replies(&mut self, id: ConnectionId) -> bool {
        self.front_end.has_read_all_replies(id)
    }

    fn unread_replies(&mut self, id: ConnectionId) -> Option<u64> {
        self.front_end.unread_replies(id)
    }

    fn answer(
        &mut self,
        backend: &Backend,
        tag: Tag,
        result: &mut Option<Result<Outcome, Failure>>,
    ) {
        let Some(Running { ticket, image, arrived, work }) = self.running.remove(&tag) else {
            return;
        };
        let result = result.take().expect("no two requests have the same tag");
        if let Some((writes, bytes)) = work {
            let is_served = match &result {
                Ok(Outcome::Read(pieces)) => !pieces.iter().any(|it| it.is_lost()),
                other => other.is_ok(),
            };
            let took =
                backend.monitor.borrow_mut().answered(writes, arrived, is_served.then_some(bytes));
            if is_served {
                backend.answers.add(image, writes, took);
            }
        }
        self.front_end.reply(ticket, result);
    }
}

impl Hosts {
    pub(super) fn running(&self) -> usize {
        self.front_ends.iter().map(|it| it.running()).sum()
    }

    pub(super) fn moved(&mut self) {
        self.front_ends.iter_mut().for_each(|it| it.moved());
    }

    /// Returns whether more replies are waiting.
    pub(super) fn flush(&mut self) -> bool {
        self.front_ends.iter_mut().fold(false, |has_more, it| it.flush() | has_more)
    }
}

impl Backend {
    pub(in crate::gateway) fn add_front_end(&self, front_end: impl FrontEnd) {
        let served = Served { front_end, running: Series::default() };
        self.hosts.borrow_mut().front_ends.push(Box::new(served));
    }

    /// Lets a task of the lane change the front end of that type, which is then polled.
    pub(in crate::gateway) fn with_front_end<F: FrontEnd, T>(
        &self,
        change: impl FnOnce(&mut F) -> T,
    ) -> T {
        self.machine.stir();
        let mut hosts = self.hosts.borrow_mut();
        let mut all = hosts.front_ends.iter_mut().map(|it| &mut **it as &mut dyn Any);
        let served = all.find_map(|it| it.downcast_mut::<Served<F>>());
        change(&mut served.expect("every lane has every front end").front_end)
    }

    /// Gives the state machine a bounded batch of what the hosts have done.
    pub(super) fn poll_hosts(&self, cx: &mut Context<'_>) {
        let hosts = &mut *self.hosts.borrow_mut();
        let (now, before) = (clock::now(), hosts.running());
        if !hosts.rounds.begin(now) {
            return;
        }
        self.machine.set_version(self.in_force.get());
        hosts.front_ends.iter_mut().for_each(|it| it.poll(cx, self, now));
        let running = hosts.running();
        if running > before && !hosts.front_ends.iter().any(|it| it.is_busy()) {
            hosts.rounds.end(now, running);
        }
    }

    pub(super) fn has_read_all_replies(&self, id: ConnectionId) -> bool {
        self.hosts.borrow_mut().front_ends.iter_mut().any(|it| it.has_read_all_replies(id))
    }

    /// Carries out an effect that concerns a request.
    pub(super) fn affect_request(&self, id: ConnectionId, effect: HostEffect) {
        let front_ends = &mut self.hosts.borrow_mut().front_ends;
        let notice = match effect {
            HostEffect::Admitted => Notice::Admitted,
            HostEffect::Check(check, proof) => Notice::Check(check, proof),
            HostEffect::DropCheck(check) => Notice::DropCheck(check),
            HostEffect::Lapsed => Notice::Lapsed,
            HostEffect::CountUnread { of } => {
                if let Some(at_most) = front_ends.iter_mut().find_map(|it| it.unread_replies(id)) {
                    self.machine.tell_of_host(clock::now(), id, HostEvent::Unread { of, at_most });
                }
                return;
            }
            HostEffect::Done { tag, result, is_unserved } => {
                if let Err(failure) = result
                    && let Some(connection) = self.connections.borrow().get(&id)
                {
                    connection.note_failure(failure);
                }
                self.monitor.borrow_mut().vitals.unserved += u64::from(is_unserved);
                let mut result = Some(result);
                front_ends.iter_mut().for_each(|it| it.answer(self, tag, &mut result));
                assert!(result.is_none(), "a request is answered once");
                return;
            }
            HostEffect::Greet(_) | HostEffect::Record(_) | HostEffect::AskManager => {
                unreachable!("they concern no request")
            }
        };
        front_ends.iter_mut().for_each(|it| it.notice(id, notice));
    }
}
