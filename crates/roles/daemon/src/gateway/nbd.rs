//! The front end for NBD, which connects the NBD server's table of one lane to the backend.

use std::task::Context;
use std::time::Duration;

use tokio::time;
use twinsite_nbd::{self as nbd, Budgets, Key, RequestInfo, Table, Ticket};
use twinsite_protocol::gateway::{CheckId, ConnectionId, Demand, Proof, UNREAD_PRESUMED};
use twinsite_protocol::types::deadlines::ADMISSION_DEADLINE;
use twinsite_protocol::types::outcome::{Failure, Outcome};
use twinsite_protocol::types::snapshot::Bitmaps;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::util::tables::UnorderedMap;

use super::backend::{Client, FrontEnd, Handle, Intake, Notice};
use super::translate;

const _: () = assert!(nbd::UNSEEN_REPLIES >= UNREAD_PRESUMED);

pub(super) struct Nbd {
    table: Table<Export>,
    keys: UnorderedMap<ConnectionId, Key>,
}

struct Export {
    handle: Handle,
    /// Set if the client has selected any.
    bitmaps: Option<Box<Bitmaps>>,
}

impl Nbd {
    pub(super) fn new(budgets: Budgets) -> Nbd {
        Nbd { table: Table::new(budgets), keys: UnorderedMap::default() }
    }

    pub(super) fn close_if_idle(&mut self, id: ConnectionId) {
        self.keys.get(&id).into_iter().for_each(|key| self.table.close_if_idle(*key));
    }

    #[cfg(test)]
    pub(super) fn checks_since_reply(&mut self, id: ConnectionId) -> usize {
        self.table.checks_since_reply(self.keys[&id])
    }
}

impl Client for nbd::Client {
    type FrontEnd = Nbd;

    fn join(self, Nbd { table, keys }: &mut Nbd, handle: Handle) {
        let (id, bitmaps) = (handle.id, translate::bitmaps(&self));
        keys.insert(id, table.insert(self, |_| Export { handle, bitmaps }));
    }
}

impl FrontEnd for Nbd {
    type Ticket = Ticket;

    fn poll(&mut self, cx: &mut Context<'_>, intake: &mut Intake<'_, Nbd>) {
        let (keys, began) = (&mut self.keys, time::Instant::now());
        self.table.poll(cx, &mut Events { intake, keys, began });
    }

    fn is_busy(&self) -> bool {
        self.table.is_busy()
    }

    fn moved(&mut self) {
        self.table.move_here();
    }

    fn notice(&mut self, id: ConnectionId, notice: Notice) {
        let Some(&key) = self.keys.get(&id) else { return };
        match notice {
            Notice::Admitted => self.table.wake(key),
            Notice::Check(CheckId(check), proof) => {
                let proof = match proof {
                    Proof::Fresh => nbd::Proof::Fresh,
                    Proof::Immediate => nbd::Proof::Immediate,
                    Proof::Recent => nbd::Proof::Recent,
                    Proof::Echo => unreachable!("no registered host speaks NBD"),
                };
                self.table.check(key, check, proof);
            }
            Notice::DropCheck(CheckId(check)) => self.table.drop_check(key, check),
            Notice::Lapsed => unreachable!("only a registered host is told so"),
        }
    }

    fn reply(&mut self, ticket: Ticket, result: Result<Outcome, Failure>) {
        self.table.reply(ticket, translate::answer(result));
    }

    fn flush(&mut self) -> bool {
        self.table.flush()
    }

    fn has_read_all_replies(&mut self, id: ConnectionId) -> bool {
        self.keys.get(&id).is_some_and(|key| self.table.has_read_all_replies(*key))
    }

    fn unread_replies(&mut self, id: ConnectionId) -> Option<u64> {
        self.table.unread_replies(*self.keys.get(&id)?)
    }
}

/// Passes the table's calls on.
struct Events<'a, 'b> {
    intake: &'a mut Intake<'b, Nbd>,
    keys: &'a mut UnorderedMap<ConnectionId, Key>,
    /// When the poll began, by the table's clock. It was read after the state machine's.
    began: time::Instant,
}

impl Events<'_, '_> {
    /// Converts a time of the table's without reading a clock. It errs towards the past.
    fn time_of(&self, time: time::Instant) -> Instant {
        self.intake.now.before(self.began - time) + (time - self.began)
    }

    fn demand(&self, info: RequestInfo) -> Demand {
        let RequestInfo { bytes, writes, is_glance, is_flush, is_unseen, since } = info;
        let since = self.time_of(since);
        Demand { bytes, writes, is_glance, is_exempt: is_flush, is_unseen, since }
    }
}

impl nbd::Backend for Events<'_, '_> {
    type Volume = Export;

    fn announce(&mut self, export: &Export, info: RequestInfo, checks: usize) {
        self.intake.announce(&export.handle, self.demand(info), checks);
    }

    fn is_admitted(&self, export: &Export) -> bool {
        self.intake.is_admitted(&export.handle)
    }

    fn withdraw(&mut self, export: &Export) {
        self.intake.withdraw(&export.handle);
    }

    fn is_overdue(&self, export: &Export, info: RequestInfo) -> bool {
        self.intake.is_overdue(&export.handle, self.demand(info))
    }

    fn deadline(&self) -> Duration {
        ADMISSION_DEADLINE
    }

    fn refused(&mut self, info: RequestInfo) {
        self.intake.refused(self.demand(info));
    }

    fn submit(&mut self, export: &Export, command: nbd::Command, ticket: Ticket) {
        let arrived = self.time_of(ticket.waiting_since());
        let request = translate::request(command, export.bitmaps.as_deref());
        self.intake.submit(&export.handle, None, request, arrived, ticket);
    }

    fn seen(&mut self, export: &Export, check: u64, is_there: bool, checks: usize) {
        self.intake.seen(&export.handle, CheckId(check), is_there, checks);
    }

    fn gone(
        &mut self,
        Export { handle, .. }: Export,
        is_answered: bool,
        ending: Result<(), nbd::ConnectionError>,
    ) {
        self.keys.remove(&handle.id);
        if is_answered {
            handle.note_answered();
        }
        if matches!(ending, Ok(()) | Err(nbd::ConnectionError::Gone)) {
            handle.note_closed(is_answered && ending.is_ok());
        }
    }
}
