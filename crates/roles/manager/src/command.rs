//! One command of an operator, from its ticket to its record in the audit trail.
//!
//! A request can lie in a socket, or in a paused manager, for any time. Its caller has been told by then
//! that the outcome is unknown, and has acted on that. So a command makes its first change only while its
//! caller is connected, its ticket has not lapsed, and nobody has made it void. After that it runs to its end.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinsite_api::Name;
use twinsite_api::admin::{Call, Event, EventKind, Outcome};

use crate::caller::{Line, Operator};
use crate::clock;
use crate::error::Error;
use crate::request::Request;
use crate::state::Moment;

/// The most tickets that one caller may hold without using them.
const UNUSED_TICKETS_MAX: usize = 4096;

/// Names a command. It says enough for any later manager to know where its record would be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CommandId {
    /// The run of the manager that has issued it. No other admits the command.
    pub run: u64,
    pub serial: u64,
    /// How far the catalog's history had got. The command is recorded after that, and before its first change.
    /// There is none if the catalog could not be written, and the command may then act with no record.
    pub after: Option<u64>,
}

impl CommandId {
    pub(crate) fn name(self) -> Name {
        let after = self.after.map_or(String::new(), |number| format!("-{number}"));
        format!("{:016x}-{}{after}", self.run, self.serial).parse().expect("the name is valid")
    }
}

impl FromStr for CommandId {
    type Err = Error;

    fn from_str(text: &str) -> Result<CommandId, Error> {
        let parse = || {
            let mut parts = text.splitn(3, '-');
            let run = u64::from_str_radix(parts.next()?, 16).ok()?;
            let serial = parts.next()?.parse().ok()?;
            let after = parts.next().map(str::parse).transpose().ok()?;
            Some(CommandId { run, serial, after }).filter(|id| id.name().as_str() == text)
        };
        parse().ok_or(Error::NoSuchCommand)
    }
}

/// The commands of this run that may still begin, or have yet to end.
#[derive(Default)]
pub(crate) struct Commands {
    issued: u64,
    tickets: BTreeMap<u64, Ticket>,
    /// When a command last gave up waiting for the catalog to record it.
    pub unrecorded_at: Option<Moment>,
}

struct Ticket {
    id: CommandId,
    owner: Arc<str>,
    lapses: Option<Moment>,
    used_by: Option<Weak<Command>>,
}

impl Commands {
    /// A request that has come without a ticket is given one that never lapses.
    pub(crate) fn issue(
        &mut self,
        now: Moment,
        (run, after): (u64, Option<u64>),
        owner: &Arc<str>,
        valid_for: Option<Duration>,
    ) -> Result<CommandId, Error> {
        // A used ticket stays until it lapses, so that a repeat is not told that nothing has happened.
        self.tickets.retain(|_, it| it.running().is_some() || it.lapses.is_some_and(|at| now < at));
        let unused = self.tickets.values().filter(|it| it.owner == *owner && it.used_by.is_none());
        if valid_for.is_some() && unused.count() >= UNUSED_TICKETS_MAX {
            return Err(Error::TooManyTickets);
        }
        self.issued += 1;
        let id = CommandId { run, serial: self.issued, after };
        let lapses = valid_for.map(|it| now + it);
        self.tickets.insert(id.serial, Ticket { id, owner: owner.clone(), lapses, used_by: None });
        Ok(id)
    }

    pub(crate) fn has_issued(&self, id: CommandId) -> bool {
        (1..=self.issued).contains(&id.serial)
    }

    /// Uses up the ticket.
    pub(crate) fn admit(
        &mut self,
        id: CommandId,
        request: Arc<Request>,
        operator: Operator,
        line: Line,
    ) -> Result<Arc<Command>, Error> {
        let ticket = self.tickets.get_mut(&id.serial).filter(|it| it.id == id);
        let ticket = ticket.filter(|it| it.owner == operator.name).ok_or(Error::TicketLapsed)?;
        if ticket.used_by.is_some() {
            return Err(Error::TicketUsed);
        }
        let command = Arc::new(Command {
            id,
            operator,
            request,
            line,
            lapses: ticket.lapses,
            phase: Mutex::new(Phase::Waiting),
            has_changed: false.into(),
            record: OnceLock::new(),
        });
        ticket.used_by = Some(Arc::downgrade(&command));
        Ok(command)
    }

    /// Keeps the command from beginning. Returns whether it has begun already, and is still running.
    pub(crate) fn make_void(&mut self, id: CommandId, by: &Operator) -> Result<bool, Error> {
        let Some(ticket) = self.tickets.get_mut(&id.serial).filter(|it| it.id == id) else {
            return Ok(false);
        };
        by.require_to_be(&ticket.owner)?;
        let running = ticket.running();
        ticket.used_by.get_or_insert_default();
        Ok(running.is_some_and(|it| it.stop(Phase::Void) == Phase::Begun))
    }
}

impl Ticket {
    fn running(&self) -> Option<Arc<Command>> {
        self.used_by.as_ref()?.upgrade()
    }
}

/// It has ended once this has been dropped.
pub(crate) struct Command {
    pub id: CommandId,
    pub operator: Operator,
    pub request: Arc<Request>,
    line: Line,
    lapses: Option<Moment>,
    phase: Mutex<Phase>,
    has_changed: AtomicBool,
    record: OnceLock<Arc<Unfinished>>,
}

/// Only `Waiting` gives way to another, unless a command's only change has been taken back.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Waiting,
    Begun,
    Lapsed,
    Abandoned,
    Void,
}

impl Command {
    /// Fails if the command has not begun, and may not.
    pub(crate) fn check(&self, now: Moment) -> Result<(), Error> {
        if self.is_past_its_ticket(now) {
            self.stop(Phase::Lapsed);
        } else if !self.line.is_open() {
            self.stop(Phase::Abandoned);
        }
        self.refusal().map_or(Ok(()), Err)
    }

    /// Called before each change.
    pub(crate) fn begin(&self, now: Moment) -> Result<(), Error> {
        self.check(now)?;
        self.stop(Phase::Begun);
        self.refusal().map_or(Ok(()), Err)
    }

    /// Has its caller send it again, unless it has begun.
    pub(crate) fn lapse(&self) {
        self.stop(Phase::Lapsed);
    }

    pub(crate) fn is_past_its_ticket(&self, now: Moment) -> bool {
        self.lapses.is_some_and(|at| now >= at)
    }

    /// Whether its caller cannot have given it up yet.
    pub(crate) fn is_awaited(&self, now: Moment) -> bool {
        !self.is_past_its_ticket(now) && self.line.is_open()
    }

    /// Called once its only change has been undone.
    pub(crate) fn take_back(&self) {
        *self.phase() = Phase::Lapsed;
    }

    /// Why it has been kept from beginning, if it has.
    pub(crate) fn refusal(&self) -> Option<Error> {
        match *self.phase() {
            Phase::Waiting | Phase::Begun => None,
            Phase::Lapsed => Some(Error::TicketLapsed),
            Phase::Abandoned => Some(Error::Malformed("its caller has gone".to_owned())),
            Phase::Void => Some(Error::MadeVoid),
        }
    }

    /// Whether its caller can ask for it by its id, although it gets no answer.
    pub(crate) fn has_ticket(&self) -> bool {
        self.lapses.is_some()
    }

    pub(crate) fn note_change(&self) {
        self.has_changed.store(true, Ordering::SeqCst);
    }

    pub(crate) fn has_changed(&self) -> bool {
        self.has_changed.load(Ordering::SeqCst)
    }

    /// What the catalog keeps while the command is under way.
    pub(crate) fn record(&self, group: Option<&Name>) -> &Arc<Unfinished> {
        self.record.get_or_init(|| {
            Arc::new(Unfinished {
                at: clock::rfc3339(clock::wall_time()),
                by: self.operator.name.to_string(),
                group: group.or(self.request.group()).cloned(),
                request: self.request.to_string(),
                command: Some(self.id.name()),
                address: self.request.address.clone(),
            })
        })
    }

    /// Ends the wait in this phase, unless it has ended. Returns the phase that holds.
    fn stop(&self, next: Phase) -> Phase {
        let mut phase = self.phase();
        if *phase == Phase::Waiting {
            *phase = next;
        }
        *phase
    }

    fn phase(&self) -> MutexGuard<'_, Phase> {
        self.phase.lock().expect("nothing panics while it holds the phase")
    }
}

/// A command that has begun to change something. The catalog has it from the command's first commit
/// until the one that saves its last event.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Unfinished {
    at: String,
    by: String,
    group: Option<Name>,
    request: String,
    #[serde(default)]
    command: Option<Name>,
    #[serde(default)]
    address: String,
}

impl Unfinished {
    pub(crate) fn cut_off(&self) -> Event {
        let Unfinished { at, by, group, request, command, address } = self.clone();
        let message = format!(
            "the manager stopped during this command, which may have been carried out: {request}"
        );
        let (kind, outcome) = (EventKind::Administration, Outcome::Interrupted);
        let call = Call { command, address, request, outcome, error: None, is_export: false };
        let (by, call) = (Some(by), Some(call.into()));
        Event { at, kind, group, rule: None, winner: None, by, message, call }
    }
}
