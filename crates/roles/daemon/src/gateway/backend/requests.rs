//! Passes the hosts' requests from the NBD server's table to the state machine, and the answers back.

use std::rc::Rc;
use std::task::Context;

use tokio::time;
use twinsite_nbd::{self as nbd, Budgets, Client, Key, RequestInfo, Table, Ticket};
use twinsite_net::clock;
use twinsite_protocol::gateway::{
    CheckId, ConnectionId, Demand, HostEffect, HostEvent, Proof, Tag,
};
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::util::series::Series;

use super::NbdBackend;
use super::handle::{Connection, ExportHandle};
use super::rounds::Rounds;
use crate::gateway::translate;

/// The connections whose handshakes are complete.
pub(super) struct Hosts {
    pub(super) table: Table<ExportHandle>,
    /// The state machine's admission bounds their number.
    pub(super) running: Series<Tag, Running>,
    pub(super) rounds: Rounds,
}

/// A request that has been submitted to the state machine. Only the state machine knows when a
/// write can no longer be applied, so the entry is removed only when it answers.
pub(super) struct Running {
    ticket: Ticket,
    image: VolumeId,
    arrived: Instant,
    /// See [`translate::work`].
    work: Option<(bool, u64)>,
}

impl Hosts {
    pub(super) fn new(budgets: Budgets) -> Hosts {
        Hosts { table: Table::new(budgets), running: Series::default(), rounds: Rounds::default() }
    }
}

impl NbdBackend {
    pub(super) fn serve(&self, mut handle: ExportHandle, client: Client) {
        handle.bitmaps = translate::bitmaps(&client);
        self.hosts.borrow_mut().table.insert(client, |key| {
            handle.connection.key.get_or_init(|| key);
            handle
        });
    }

    /// Gives the state machine a bounded batch of what the hosts have done.
    pub(super) fn poll_hosts(&self, cx: &mut Context<'_>) {
        let Hosts { table, running, rounds } = &mut *self.hosts.borrow_mut();
        let (now, before) = (clock::now(), running.len());
        if !rounds.begin(now) {
            return;
        }
        self.machine.set_version(self.in_force.get());
        table.poll(cx, &mut Events { backend: self, running, began: (now, time::Instant::now()) });
        if running.len() > before {
            self.busy_poll.borrow_mut().worked();
            if !table.is_busy() {
                rounds.end(now, running.len());
            }
        }
    }

    pub(super) fn flush_hosts(&self) {
        self.hosts.borrow_mut().table.flush();
    }

    pub(super) fn has_read_all_replies(&self, connection: &Connection) -> bool {
        let table = &mut self.hosts.borrow_mut().table;
        connection.key.get().is_some_and(|key| table.has_read_all_replies(*key))
    }

    /// Carries out an effect that concerns a request.
    pub(super) fn affect_request(&self, id: ConnectionId, effect: HostEffect) {
        let Hosts { table, running, .. } = &mut *self.hosts.borrow_mut();
        let open = || self.connections.borrow().get(&id).cloned().into_iter();
        let key = |it: Rc<Connection>| -> Key { *it.key.get().expect("it has had a request") };
        match effect {
            HostEffect::Admitted => open().for_each(|it| table.wake(key(it))),
            HostEffect::Check(CheckId(check), proof) => {
                let proof = match proof {
                    Proof::Fresh => nbd::Proof::Fresh,
                    Proof::Immediate => nbd::Proof::Immediate,
                    Proof::Recent => nbd::Proof::Recent,
                };
                open().for_each(|it| table.check(key(it), check, proof));
            }
            HostEffect::DropCheck(CheckId(check)) => {
                open().for_each(|it| table.drop_check(key(it), check));
            }
            HostEffect::Done { tag, result, is_unserved } => {
                if let Err(failure) = result {
                    open().for_each(|it| it.note_failure(failure));
                }
                let running = running.remove(&tag).expect("a request is answered once");
                let (answer, mut monitor) = (translate::answer(result), self.monitor.borrow_mut());
                monitor.vitals.unserved += u64::from(is_unserved);
                if let Some((writes, bytes)) = running.work {
                    let took =
                        monitor.answered(writes, running.arrived, answer.is_ok().then_some(bytes));
                    if answer.is_ok() {
                        self.answers.add(running.image, writes, took);
                    }
                }
                table.reply(running.ticket, answer);
                self.busy_poll.borrow_mut().worked();
            }
            HostEffect::Greet(_) | HostEffect::Record(_) | HostEffect::AskManager => {
                unreachable!("they concern no request")
            }
        }
    }
}

/// Turns the table's calls into [`HostEvent`]s.
struct Events<'a> {
    backend: &'a NbdBackend,
    running: &'a mut Series<Tag, Running>,
    /// When the poll began, by the state machine's clock and then by the table's.
    began: (Instant, time::Instant),
}

impl Events<'_> {
    /// Converts a time of the table's without reading a clock. It errs towards the past.
    fn time_of(&self, time: time::Instant) -> Instant {
        let (ours, theirs) = self.began;
        ours.before(theirs - time) + (time - theirs)
    }

    fn demand(&self, info: RequestInfo) -> Demand {
        let RequestInfo { bytes, writes, is_glance, is_flush, is_unseen, since } = info;
        Demand {
            bytes,
            writes,
            is_glance,
            is_exempt: is_flush,
            is_unseen,
            since: self.time_of(since),
        }
    }

    fn tell(&self, now: Instant, handle: &ExportHandle, event: HostEvent) {
        self.backend.machine.tell_of_host(now, handle.id, event);
    }
}

impl nbd::Backend for Events<'_> {
    type Volume = ExportHandle;

    fn announce(&mut self, handle: &ExportHandle, info: RequestInfo, checks: usize) {
        self.tell(clock::now(), handle, HostEvent::Announced { demand: self.demand(info), checks });
    }

    fn is_admitted(&self, handle: &ExportHandle) -> bool {
        self.backend.machine.get().is_admitted(handle.id)
    }

    fn withdraw(&mut self, handle: &ExportHandle) {
        self.tell(clock::now(), handle, HostEvent::Withdrawn);
    }

    fn is_overdue(&self, handle: &ExportHandle, info: RequestInfo) -> bool {
        let now = clock::now();
        self.backend.machine.get().is_overdue(now, handle.id, self.demand(info))
    }

    fn refused(&mut self, info: RequestInfo) {
        let mut monitor = self.backend.monitor.borrow_mut();
        monitor.answered(info.writes, self.time_of(info.since), None);
        monitor.vitals.unserved += 1;
    }

    fn submit(&mut self, handle: &ExportHandle, command: nbd::Command, ticket: Ticket) {
        let (tag, now) = (Tag(self.backend.new_number()), clock::now());
        let arrived = self.time_of(ticket.waiting_since());
        let work = translate::work(&command);
        self.running.insert(tag, Running { ticket, image: handle.image, arrived, work });
        self.tell(
            now,
            handle,
            HostEvent::Sent(
                tag,
                translate::request(command, handle.bitmaps.as_deref()),
                now.since(arrived),
            ),
        );
    }

    fn seen(&mut self, handle: &ExportHandle, check: u64, is_there: bool, checks: usize) {
        self.tell(
            clock::now(),
            handle,
            HostEvent::Seen { check: CheckId(check), is_there, checks },
        );
    }

    fn gone(
        &mut self,
        handle: ExportHandle,
        is_answered: bool,
        ending: Result<(), nbd::ConnectionError>,
    ) {
        handle.connection.was_answered.set(is_answered);
        if matches!(ending, Ok(()) | Err(nbd::ConnectionError::Gone)) {
            handle.connection.note_closed(is_answered && ending.is_ok());
        }
    }
}
