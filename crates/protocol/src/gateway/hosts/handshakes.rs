//! Takes each handshake to the volume's shard, and to the manager if the shard does not serve.
//!
//! The gateway's own memory never names a size, because the volume may have grown since. A connection that
//! the manager has vouched for has no token. Each of its requests asks the shard again, and fails if that does.

use std::time::Duration;

use super::calls::Call;
use super::connection::Connection;
use super::greeting::{Attempt, Fallback, Greeting};
use super::paths::Turn;
use super::presence::{ASK_AGAIN_AFTER, Service, StandIn};
use super::{Hosts, description};
use crate::gateway::interface::{Accepted, ConnectionId, Handshake, HostEffect, Identity, Voucher};
use crate::gateway::router::Command;
use crate::types::deadlines::ADMISSION_DEADLINE;
use crate::types::fence::{FenceChange, Fenced, Grant, GrantId, ProcessRecord};
use crate::types::outcome::{Description, Failure, Outcome};
use crate::types::position::Index;
use crate::types::time::Instant;
use crate::types::version::Version;

/// How long an anonymous handshake waits for the shard before it asks the manager too. One with a grant
/// waits until the shard has failed it, since a grant that is issued late has fewer rights.
pub(super) const ANONYMOUS_WAIT: Duration = Duration::from_millis(500);

/// For so long after its claim has arrived, a remote caller counts as there.
const CLAIM_AGE_MAX: Duration = Duration::from_secs(1);

impl Hosts {
    pub(super) fn connect(&mut self, now: Instant, id: ConnectionId, handshake: Handshake) {
        let mut greeting = Greeting::new(now, id, handshake);
        let link = greeting.link;
        greeting.last_heard = self.shared.last_heard.get(&link.shard()).copied();
        let grant = greeting.grant().or(greeting.arrival().map(|it| it.grant));
        // Its volume has been deleted, and the name has passed to another.
        if grant.is_some_and(|it| it.volume != link.address.volume) {
            return self.shared.effects.push((id, HostEffect::Greet(Err(Failure::OutOfRange))));
        }
        if matches!(greeting.identity, Identity::Host { .. })
            && self.shared.in_force < Version::TAGGED
        {
            return self.shared.effects.push((id, HostEffect::Greet(Err(Failure::Unavailable))));
        }
        if greeting.identity == Identity::Anonymous {
            self.shared.wake_at(now + ANONYMOUS_WAIT, link);
        }
        if let Some(shown) = greeting.shown()
            && let Some(volume) = self.shared.volumes.get(&link.address.volume)
        {
            for other in &volume.connections {
                if self.connections[other].shown == Some(shown) {
                    self.connections[other].raise_doubt();
                }
            }
        }
        assert!(self.greetings.insert(id, greeting).is_none(), "a connection's id is reused");
        self.begin_attempt(now, id);
    }

    /// Has an open connection go on under the grant that has been claimed for its process.
    pub(super) fn reopen(&mut self, now: Instant, id: ConnectionId, record: ProcessRecord) {
        let connection = &mut self.connections[&id];
        let (link, token) = (connection.link, connection.token());
        let (applicant, is_noted) = connection.unbind(&mut self.shared);
        self.leave(now, link.address, (token, is_noted), true);
        self.greetings.insert(id, Greeting::again(now, link, applicant, record));
        self.begin_attempt(now, id);
    }

    fn begin_attempt(&mut self, now: Instant, id: ConnectionId) {
        let Some(grant) = self.greetings[&id].grant() else { return self.ask_shard(now, id, now) };
        self.shared.paths.enqueue(now, grant, Turn::Open(id));
        self.take_turn(now, grant);
    }

    /// Asks the shard again, if the connection has no token and is not waiting for one already.
    pub(super) fn retry(&mut self, now: Instant, id: ConnectionId) {
        let Some(greeting @ Greeting { attempt: Attempt::Idle, .. }) = self.greetings.get(&id)
        else {
            return;
        };
        let Some(grant) = greeting.grant() else { return self.ask_shard(now, id, now) };
        self.shared.paths.retry(now, grant);
        self.take_turn(now, grant);
    }

    pub(super) fn take_turn(&mut self, now: Instant, grant: Grant) {
        while let Some((turn, since)) = self.shared.paths.begin_turn(grant) {
            match turn {
                Turn::Open(id) if self.greetings.contains_key(&id) => {
                    self.ask_shard(now, id, since)
                }
                Turn::Open(_) => self.shared.paths.end_turn(grant),
                Turn::Leave(address, change) => {
                    let call = Call { turn_of: Some(grant), ..Call::default() };
                    self.shared.call(call, address, Command::Change(change), now.since(since));
                }
            }
        }
    }

    /// A shown grant's new path follows the writes that are under way. One of an older connection
    /// would shut it out if it landed later, although its host may have left that connection.
    fn ask_shard(&mut self, now: Instant, id: ConnectionId, since: Instant) {
        let (greeting, running) = (&mut self.greetings[&id], &self.shared.running);
        let mut writes = match std::mem::replace(&mut greeting.attempt, Attempt::Idle) {
            Attempt::Draining(_, writes) => writes,
            _ if greeting.shown().is_some() => running.writes_to(greeting.link.address.volume),
            _ => Vec::new(),
        };
        writes.retain(|it| running.has(*it));
        if writes.is_empty() {
            let (call, command) = greeting.question(now, &mut self.shared);
            self.shared.call(call, greeting.link.address, command, now.since(since));
        } else {
            greeting.attempt = Attempt::Draining(since, writes);
            self.shared.wake_at(now + Duration::from_millis(1), greeting.link);
        }
    }

    pub(super) fn wake_greeting(&mut self, now: Instant, id: ConnectionId) {
        match self.greetings.get(&id) {
            Some(&Greeting { attempt: Attempt::Draining(since, _), .. }) => {
                self.ask_shard(now, id, since);
            }
            Some(&Greeting { attempt: Attempt::Waiting(at), began, .. }) if now >= at => {
                self.ask_shard(now, id, began);
            }
            Some(Greeting { identity: Identity::Anonymous, .. }) => self.ask_manager(id),
            _ => {}
        }
    }

    fn ask_manager(&mut self, id: ConnectionId) {
        let greeting = &mut self.greetings[&id];
        if greeting.fallback == Fallback::Unasked && !greeting.has_gone {
            greeting.fallback = Fallback::Asking;
            self.shared.effects.push((id, HostEffect::AskManager));
        }
    }

    pub(super) fn take_shards_answer(
        &mut self,
        now: Instant,
        id: ConnectionId,
        answer: Result<Outcome, Failure>,
    ) {
        let greeting = &mut self.greetings[&id];
        if let Err(Failure::Occupied(at)) = answer {
            if greeting.has_gone || now.since(greeting.began) > ADMISSION_DEADLINE {
                return self.refuse(now, id, Fenced::Locked.into());
            }
            greeting.patience.note_occupied(now, at);
            greeting.attempt = Attempt::Waiting(now + ASK_AGAIN_AFTER);
            return self.shared.wake_at(now + ASK_AGAIN_AFTER, greeting.link);
        }
        if greeting.goes_on_claiming(&answer) {
            return match *greeting {
                Greeting { has_gone: true, .. } => self.refuse(now, id, Failure::Unavailable),
                Greeting { began, identity: Identity::Claim { is_remote: true, .. }, .. }
                    if now.since(began) > CLAIM_AGE_MAX =>
                {
                    self.refuse(now, id, Failure::Held)
                }
                Greeting { began, .. } => self.ask_shard(now, id, began),
            };
        }
        greeting.attempt = Attempt::Idle;
        let failure = match answer {
            Ok(outcome) => return self.take_description(now, id, description(outcome)),
            Err(failure) => failure,
        };
        let (address, grant) = (greeting.link.address, greeting.grant());
        let is_open = matches!(greeting.fallback, Fallback::Used(_));
        if let Some(token) = greeting.take_joined_path() {
            self.leave(now, address, (token, false), true);
        }
        let may_pass =
            failure == Failure::Unavailable || is_open && !matches!(failure, Failure::Fenced(_));
        match grant {
            _ if !may_pass || self.greetings[&id].has_gone => self.refuse(now, id, failure),
            Some(grant) => {
                for id in self.shared.paths.fail(grant, id, |it| self.greetings.contains_key(&it)) {
                    self.note_failure(now, id, failure);
                }
            }
            None => self.note_failure(now, id, failure),
        }
    }

    fn note_failure(&mut self, now: Instant, id: ConnectionId, failure: Failure) {
        match self.greetings.get(&id).map(|it| it.fallback) {
            Some(Fallback::Used(_)) => self.update(now, id, |it, _| it.fail_next(failure)),
            Some(Fallback::Denied | Fallback::Given(_)) => self.refuse(now, id, failure),
            Some(Fallback::Unasked | Fallback::Asking) => self.ask_manager(id),
            None => {}
        }
    }

    fn refuse(&mut self, now: Instant, id: ConnectionId, failure: Failure) {
        match self.remove_greeting(now, id).fallback {
            Fallback::Used(_) => self.update(now, id, |it, _| it.refuse(failure)),
            _ => self.shared.effects.push((id, HostEffect::Greet(Err(failure)))),
        }
    }

    pub(super) fn remove_greeting(&mut self, now: Instant, id: ConnectionId) -> Greeting {
        let greeting = self.greetings.swap_remove(&id).expect("a handshake ends once");
        if let Some(grant) = greeting.grant() {
            self.shared.paths.forget(grant, id);
            self.take_turn(now, grant);
        }
        greeting
    }

    fn take_description(&mut self, now: Instant, id: ConnectionId, description: Description) {
        let greeting = &mut self.greetings[&id];
        let grant = greeting.grant_after(description);
        let heard = GrantId { era: description.era, number: description.now };
        let last = self.shared.last_heard.entry(greeting.link.shard()).or_default();
        *last = heard.or_later(*last);
        // Another of its connections may have got a grant first, so it goes on with the one that is kept.
        if let Some(record) = greeting.arrival() {
            if greeting.has_gone {
                return drop(self.remove_greeting(now, id));
            }
            greeting.attempt = Attempt::Recording;
            let record = ProcessRecord { grant, ..record };
            return self.shared.effects.push((id, HostEffect::Record(record)));
        }
        let greeting = self.remove_greeting(now, id);
        if let Identity::Idle { grant, guest, .. } = greeting.identity {
            let (link, token) = (greeting.link, greeting.token(grant, description.now));
            if !greeting.has_gone {
                let service = Service::new(&self.shared, link);
                self.stand_ins.insert(id, StandIn { link, grant, token, guest, service });
            }
            let accepted = Accepted { size: description.size, grant: None };
            return self.shared.effects.push((id, HostEffect::Greet(Ok(accepted))));
        }
        if let Identity::Claim { terms, .. } = greeting.identity {
            let accepted =
                Accepted { size: description.size, grant: Some(grant).filter(|_| !terms.is_trial) };
            return self.shared.effects.push((id, HostEffect::Greet(Ok(accepted))));
        }
        if let Identity::Ended { grant, .. } = greeting.identity {
            let token = greeting.token(grant, description.now);
            let departure = FenceChange::Leave { token, was_answered: false, oldest: Index(0) };
            let turn = Turn::Leave(greeting.link.address, departure.into());
            self.shared.paths.enqueue(now, grant, turn);
            self.take_turn(now, grant);
            let accepted = Accepted { size: description.size, grant: None };
            return self.shared.effects.push((id, HostEffect::Greet(Ok(accepted))));
        }
        let (is_open, has_gone) = (self.connections.contains_key(&id), greeting.has_gone);
        if !is_open {
            let connection = Connection::new(&mut self.shared, greeting.link, greeting.shown());
            self.add(connection);
        }
        let connection = &mut self.connections[&id];
        let accepted = greeting.bind(&mut self.shared, connection, description);
        let is_host = connection.host.is_some();
        match (is_open, has_gone) {
            (_, true) => self.disconnect(now, id, false),
            (true, _) => connection.advance(now, &mut self.shared),
            (false, _) => self.shared.effects.push((id, connection.greet(accepted))),
        }
        if is_host && !has_gone {
            self.join_muster(id);
        }
    }

    pub(super) fn take_voucher(
        &mut self,
        now: Instant,
        id: ConnectionId,
        voucher: Option<Voucher>,
    ) {
        let Some(greeting) = self.greetings.get_mut(&id).filter(|it| !it.has_gone) else { return };
        let Some(voucher) = voucher else {
            // A manager may have started by the time that the shard fails the handshake.
            greeting.fallback = Fallback::Unasked;
            if matches!(greeting.attempt, Attempt::Idle) {
                self.refuse(now, id, Failure::Unavailable);
            }
            return;
        };
        let Identity::NewProcess { is_inherited, role, profile, .. } = greeting.identity else {
            return self.use_voucher(id, voucher);
        };
        // Without a record it would pass for a new process when it reconnects.
        (greeting.attempt, greeting.fallback) = (Attempt::Recording, Fallback::Given(voucher));
        // The manager's entry may be a report old.
        let born = voucher.last_fence.or_later(greeting.last_heard.unwrap_or_default());
        let grant = Grant { volume: greeting.link.address.volume, id: born };
        let record = ProcessRecord {
            born: Some(grant.id),
            profile,
            ..ProcessRecord::new(grant, is_inherited, role)
        };
        self.shared.effects.push((id, HostEffect::Record(record)));
    }

    fn use_voucher(&mut self, id: ConnectionId, voucher: Voucher) {
        let greeting = &mut self.greetings[&id];
        greeting.fallback = Fallback::Used(Some(voucher));
        let accepted = Accepted { size: voucher.size, grant: greeting.grant() };
        let connection = Connection::new(&mut self.shared, greeting.link, greeting.shown());
        self.add(connection);
        self.shared.effects.push((id, HostEffect::Greet(Ok(accepted))));
    }

    pub(super) fn take_record(
        &mut self,
        now: Instant,
        id: ConnectionId,
        kept: Option<ProcessRecord>,
    ) {
        let greeting = &mut self.greetings[&id];
        greeting.attempt = Attempt::Idle;
        kept.into_iter().for_each(|record| greeting.take_record(record));
        match (kept, greeting.fallback) {
            (Some(_), Fallback::Given(voucher)) => self.use_voucher(id, voucher),
            (Some(_), _) => self.begin_attempt(now, id),
            (None, Fallback::Used(_)) => self.note_failure(now, id, Failure::Unrecorded),
            (None, _) => self.refuse(now, id, Failure::Unrecorded),
        }
    }
}
