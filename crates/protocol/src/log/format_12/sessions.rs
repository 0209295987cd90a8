//! Format 12's connections to one exclusive volume, ranked by the order in which the log opened them. Those
//! to a shared volume are listed too, in case it becomes exclusive.
//!
//! A session that is not in the table may not write. So a session can always be dropped safely, and
//! one is kept after it has been fenced or lost only to recognise its client when that reconnects.

use std::collections::BTreeSet;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use super::types::{Fenced, SessionId, SessionNumber, Writer};
use crate::types::fence::{AccessEpoch, Client, FencingToken, NameHash, StampHold, WriterStamp};
use crate::types::ids::{GatewayId, Incarnation};
use crate::types::validate::{Validate, Validity, at_most, counters, host_name};

const SESSIONS_MAX: usize = 256;

pub(super) fn validate_hosts<'a>(
    mut hosts: impl ExactSizeIterator<Item = &'a Option<String>>,
) -> Validity {
    at_most(hosts.len(), SESSIONS_MAX + 1).and(hosts.try_for_each(host_name))
}

/// One gateway cannot fill the table, so that another can still take over when it has died.
pub(super) const GATEWAY_SESSIONS_MAX: usize = 64;

/// The most lost sessions that are kept for one client, unless a further one says something new.
const LOST_SESSIONS_MAX: usize = 16;

/// The most lost sessions that one change recalls.
pub(super) const RECALLS_MAX: usize = 32;

/// How many ended sessions are remembered. A gateway's share covers all that it may recall at a restart.
const ENDED_MAX: usize = 2 * SESSIONS_MAX;
pub(super) const GATEWAY_ENDED_MAX: usize = 2 * GATEWAY_SESSIONS_MAX;

/// Name the session that stands for those clients of a shared volume, through one run of a gateway,
/// which have no room for their own. Once one of them is lost, any client there may be that one.
const ANY_HOST: &str = Client::ANY_HOST;
const UNLISTED: SessionNumber = SessionNumber(u64::MAX);

/// Stands in the same way for the clients of all gateways, when the table has no room even for their
/// gateway's. It is kept beyond the table's limit.
const ANY_GATEWAY: GatewayId = Client::ANY_GATEWAY;
const OVERFLOW: SessionId =
    SessionId { gateway: ANY_GATEWAY, incarnation: Incarnation(0), number: UNLISTED };

/// With more such readers at once, one counts as lost.
pub(super) const UNLISTED_MAX: usize = 1024;

/// What a gateway remembers of a session whose connection was lost, in this run or an earlier one.
/// The log may lack it: it never had it unless it `was_logged`, and a promotion may have given it up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostSession {
    pub incarnation: Incarnation,
    pub number: SessionNumber,
    pub host: Option<String>,
    /// The epoch in which the connection was made.
    pub since: AccessEpoch,
    pub was_logged: bool,
}

impl LostSession {
    pub fn is_stand_in(&self) -> bool {
        self.host.as_deref() == Some(ANY_HOST)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionChange {
    /// For a connection whose handshake waits for the answer. It first recalls the `lost` sessions,
    /// in the same entry, so that no promotion can come between the two.
    Open {
        host: Option<String>,
        lost: Vec<LostSession>,
    },
    /// For a connection that was made in the epoch `since`, when the volume was shared. Its writes
    /// stay sessionless. The session serves only to notice if the connection is lost.
    Register {
        host: Option<String>,
        since: AccessEpoch,
        /// Whether it has begun to write, and so takes the place of one that its client lost. A
        /// connection registers when it opens, and again when that changes.
        writes: bool,
    },
    /// Gives the volume a new stamp, before a connection's first write. It needs no session. The
    /// connection may use `stamp` at once only if the one that it replaces is `known`, which is the
    /// one that the connection could use so far. Otherwise the answer is `OldStamp`. If `token` is
    /// fenced the stamp stays, so that a client which cannot write does not disturb those that can.
    ///
    /// If the stamp is held, the answer is `StampHeld`. The gateway then waits, and names that
    /// answer in `waited`. If another new writer has changed the stamp by then, that serves both.
    StartWriting {
        token: FencingToken,
        known: Option<WriterStamp>,
        stamp: WriterStamp,
        waited: Option<(WriterStamp, StampHold)>,
    },
    /// Holds the current stamp, unless `token` is fenced. The answer `OldStamp` names that stamp.
    HoldStamp {
        token: FencingToken,
        hold: StampHold,
    },
    Close(Ending),
    /// Ends the hold on the stamp, if no other connection has asked for it too.
    ReleaseStamp,
    /// Tells the log of lost sessions. That of the change's own number is about to be closed.
    Recall(Vec<LostSession>),
}

impl Validate for SessionChange {
    fn validate(&self) -> Validity {
        let recalls = |lost: &[LostSession]| {
            at_most(lost.len(), RECALLS_MAX).and(validate_hosts(lost.iter().map(|it| &it.host)))
        };
        match self {
            SessionChange::Open { host, lost } => {
                validate_hosts([host].into_iter()).and(recalls(lost))
            }
            SessionChange::Register { host, .. } => validate_hosts([host].into_iter()),
            SessionChange::Recall(lost) => recalls(lost),
            SessionChange::StartWriting { .. }
            | SessionChange::HoldStamp { .. }
            | SessionChange::ReleaseStamp
            | SessionChange::Close(_) => Ok(()),
        }
    }
}

/// How a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// The client closed it, and has no write left to send again.
    ByClient,
    /// That is not known, so the client may reconnect and send its unanswered writes again.
    Lost,
    /// It was closed over TCP with nothing unanswered, but without `NBD_CMD_DISC`. A proxy may have
    /// done that, so it counts as lost unless it looks like the source of a live migration.
    WithoutDisconnect,
    /// Its handshake failed or was given up, so the table goes back to what it was before.
    Unused,
}

/// A session's age. A greater rank is newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Rank(u64);

impl Rank {
    /// Of all the connections that were open when the volume became exclusive.
    pub(super) const OLDEST: Rank = Rank(0);
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Session {
    id: SessionId,
    host: Option<String>,
    rank: Rank,
    /// It has the rank of a session that was lost, and takes its place once it has written.
    resumed: bool,
    /// The newest rank when it was lost or, until it has written, when the first of those was whose
    /// rank it has taken.
    first_loss: Option<Rank>,
    /// The rank of the newest session when this one last wrote.
    newest_at_write: Rank,
    lost: bool,
    /// The newest rank when it was opened or, once it is lost, when that happened.
    since: Rank,
    fenced: Option<Fenced>,
    /// The connections that an [`UNLISTED`] session stands for, until it is lost.
    unlisted: Vec<SessionId>,
}

impl Session {
    fn new(id: SessionId, host: &Option<String>, rank: Rank) -> Session {
        Session {
            id,
            host: host.clone(),
            rank,
            resumed: false,
            first_loss: None,
            newest_at_write: Rank::OLDEST,
            lost: false,
            since: Rank::OLDEST,
            fenced: None,
            unlisted: Vec::new(),
        }
    }

    fn lose(&mut self, newest: Rank) {
        if !self.lost {
            (self.lost, self.since, self.unlisted) = (true, newest, Vec::new());
            self.first_loss.get_or_insert(newest);
        }
    }

    fn was_lost_by(&self, gateway: GatewayId, host: &Option<String>) -> bool {
        self.lost && self.id.gateway == gateway && self.host == *host
    }

    /// A client without a certificate may come back from another address.
    fn may_have_been_lost_by(&self, gateway: GatewayId, host: &Option<String>) -> bool {
        let is_unnamed =
            |host: &Option<String>| host.as_ref().is_none_or(|it| it.parse::<IpAddr>().is_ok());
        let may_be_same = self.id.number == UNLISTED || is_unnamed(host) && is_unnamed(&self.host);
        let gateway = if self.id == OVERFLOW { ANY_GATEWAY } else { gateway };
        self.was_lost_by(gateway, if may_be_same { &self.host } else { host })
    }

    fn writer(&self) -> Writer {
        Writer { gateway: self.id.gateway, host: self.host.as_deref().map(NameHash::of) }
    }

    /// Whether a write of this `rank` by `writer` fences it.
    fn is_replaced_by(&self, writer: Writer, rank: Rank) -> bool {
        self.writer() != writer && self.rank <= rank
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct SessionTable {
    sessions: Vec<Session>,
    newest: Rank,
    /// The sessions that were last lost, unfenced or recalled, oldest first. The log has had these,
    /// so a recall does not bring them back once they have been dropped.
    ended: Vec<SessionId>,
}

impl SessionTable {
    fn get(&self, id: SessionId) -> Option<&Session> {
        self.sessions.iter().find(|session| session.id == id)
    }

    pub(super) fn contains(&self, id: SessionId) -> bool {
        self.get(id).is_some()
    }

    pub(super) fn check(&self, id: SessionId) -> Result<(), Fenced> {
        let session = self.get(id).filter(|session| !session.lost).ok_or(Fenced::Replaced)?;
        session.fenced.map_or(Ok(()), Err)
    }

    pub(super) fn writer_and_rank(&self, id: SessionId) -> (Writer, Rank) {
        let session = self.get(id).expect("the session has passed its check");
        (session.writer(), session.rank)
    }

    /// A client that has lost a session is presumed to be reconnecting, so it gets no newer rank
    /// than it had, and stays fenced if it was. The lost session stays until the new one writes,
    /// because that may belong to a tool that only reads. Nothing is opened if the table is full.
    /// Of the clients without a certificate, only the volume's `writer` is believed by its address.
    pub(super) fn open(&mut self, id: SessionId, host: &Option<String>, writer: Option<Writer>) {
        self.note_run(id);
        self.newest.0 += 1;
        let is_writer = writer == Some(Session::new(id, host, Rank::OLDEST).writer());
        let lost = || {
            self.sessions.iter().filter(|session| {
                session.was_lost_by(id.gateway, host)
                    || !is_writer && session.may_have_been_lost_by(id.gateway, host)
            })
        };
        let fenced = lost().any(|it| it.fenced.is_some()).then_some(Fenced::Reconnected);
        // A client that has lost a session of its own, or is still connected, has kept its address.
        let own = lost().filter(|it| it.host == *host).map(|it| it.rank).min();
        let absent = lost().filter(|it| !self.is_connected(it.writer())).map(|it| it.rank);
        let lost_rank = own.or_else(|| absent.min());
        let first_loss = lost().map(|it| it.first_loss.unwrap_or(Rank::OLDEST)).min();
        let session =
            Session { first_loss, ..Session::new(id, host, lost_rank.unwrap_or(self.newest)) };
        self.make_room(id.gateway, writer);
        self.insert(Session { fenced, resumed: lost_rank.is_some(), ..session });
    }

    fn is_connected(&self, client: Writer) -> bool {
        self.sessions.iter().any(|it| !it.lost && it.writer() == client)
    }

    /// Any number of addresses may lose sessions. If there is no room for one of `gateway`, this drops
    /// a lost session whose client is held back as much by that of another address.
    fn make_room(&mut self, gateway: GatewayId, writer: Option<Writer>) {
        if self.has_room_for(gateway) {
            return;
        }
        let is_covered = |session: &Session| {
            self.sessions.iter().any(|it| {
                it.host != session.host
                    && it.may_have_been_lost_by(session.id.gateway, &session.host)
                    && (it.fenced.is_some() || session.fenced.is_none() && it.rank <= session.rank)
            })
        };
        let may_be_elsewhere = self.count_of(gateway) < GATEWAY_SESSIONS_MAX;
        let spare = self.sessions.iter().rposition(|it| {
            it.lost
                && it.id != OVERFLOW
                && (it.id.gateway == gateway || may_be_elsewhere)
                && Some(it.writer()) != writer
                && is_covered(it)
        });
        if let Some(at) = spare {
            self.sessions.remove(at);
        }
    }

    fn count_of(&self, gateway: GatewayId) -> usize {
        self.sessions.iter().filter(|it| it.id.gateway == gateway).count()
    }

    fn is_full(&self) -> bool {
        self.sessions.len() >= SESSIONS_MAX + usize::from(self.contains(OVERFLOW))
    }

    fn has_room_for(&self, gateway: GatewayId) -> bool {
        !self.is_full() && self.count_of(gateway) < GATEWAY_SESSIONS_MAX
    }

    /// Connections that only read a shared volume leave three quarters of the room to the others.
    pub(super) fn has_ample_room_for(&self, gateway: GatewayId) -> bool {
        self.sessions.len() < SESSIONS_MAX / 4 && self.count_of(gateway) < GATEWAY_SESSIONS_MAX / 4
    }

    pub(super) fn register(
        &mut self,
        id: SessionId,
        host: &Option<String>,
        fenced: Option<Fenced>,
        writes: bool,
    ) {
        self.note_run(id);
        if !self.contains(id) {
            self.newest.0 += 1;
            // One that was not registered when it opened may be older than any that was lost.
            let resumed = fenced.is_none() && !writes;
            self.insert(Session { fenced, resumed, ..Session::new(id, host, Rank::OLDEST) });
        }
        match self.contains(id) {
            true => self.drop_unlisted(id, false),
            false => self.register_unlisted(id),
        }
        if writes {
            self.note_write(id);
        }
    }

    /// Whether the log has had the session `id`. One that it has forgotten counts as missed.
    pub(super) fn has_had(&self, id: SessionId) -> bool {
        self.contains(id) || self.ended.contains(&id) || self.place_of_stand_in(id).is_some()
    }

    pub(super) fn note_ended(&mut self, id: SessionId) {
        self.ended.retain(|it| *it != id);
        let is_sibling = |it: &SessionId| it.gateway == id.gateway;
        if self.ended.iter().filter(|it| is_sibling(it)).count() >= GATEWAY_ENDED_MAX {
            let oldest = self.ended.iter().position(is_sibling).expect("they have been counted");
            self.ended.remove(oldest);
        } else if self.ended.len() >= ENDED_MAX {
            self.ended.remove(0);
        }
        self.ended.push(id);
    }

    /// Adds a lost session that the log has missed.
    pub(super) fn add_missed(&mut self, id: SessionId, host: &Option<String>, is_fenced: bool) {
        if !self.has_room_for(id.gateway) {
            return self.add_missed_unlisted(id, is_fenced);
        }
        self.newest.0 += 1;
        let fenced = is_fenced.then_some(Fenced::Replaced);
        self.insert(Session {
            fenced,
            resumed: !is_fenced,
            ..Session::new(id, host, Rank::OLDEST)
        });
        self.close(id, Ending::Lost);
    }

    /// The same without its name, for which there is always room.
    pub(super) fn add_missed_unlisted(&mut self, id: SessionId, is_fenced: bool) {
        self.newest.0 += 1;
        let stand_in = self.stand_in_for(id);
        stand_in.resumed = true;
        stand_in.fenced = stand_in.fenced.or(is_fenced.then_some(Fenced::Replaced));
        let shared = stand_in.id;
        self.close(shared, Ending::Lost);
        self.note_ended(id);
    }

    /// Finds or adds the session that can stand for `id`. It may exceed the gateway's share of the table.
    fn stand_in_for(&mut self, id: SessionId) -> &mut Session {
        let own = SessionId { number: UNLISTED, ..id };
        let shared = if self.is_full() && !self.contains(own) { OVERFLOW } else { own };
        let at = self.sessions.iter().position(|it| it.id == shared).unwrap_or_else(|| {
            let session = Session::new(shared, &Some(ANY_HOST.into()), Rank::OLDEST);
            self.sessions.push(Session { since: self.newest, ..session });
            self.sessions.len() - 1
        });
        &mut self.sessions[at]
    }

    fn place_of_stand_in(&self, id: SessionId) -> Option<usize> {
        self.sessions.iter().position(|it| it.unlisted.contains(&id))
    }

    /// Registers a connection without its name, which takes less room.
    pub(super) fn register_unlisted(&mut self, id: SessionId) {
        self.note_run(id);
        if self.place_of_stand_in(id).is_some() {
            return;
        }
        let newest = self.newest;
        match self.stand_in_for(id) {
            full if full.lost || full.unlisted.len() >= UNLISTED_MAX => full.lose(newest),
            session => session.unlisted.push(id),
        }
    }

    fn drop_unlisted(&mut self, id: SessionId, is_lost: bool) {
        let Some(at) = self.place_of_stand_in(id) else { return };
        self.sessions[at].unlisted.retain(|it| *it != id);
        if is_lost {
            self.close(self.sessions[at].id, Ending::Lost);
        } else if self.sessions[at].unlisted.is_empty() {
            self.sessions.remove(at);
        }
    }

    /// A session that writes takes the place of the last that its client had lost before it opened,
    /// unless that is fenced. One that was lost later has a reconnection of its own still to come.
    pub(super) fn note_write(&mut self, id: SessionId) {
        let Some(session) = self.sessions.iter_mut().find(|it| it.id == id) else { return };
        session.newest_at_write = self.newest;
        if !std::mem::take(&mut session.resumed) {
            return;
        }
        let (host, rank, opened) = (session.host.clone(), session.rank, session.since);
        let is_replaced = |it: &Session| {
            it.was_lost_by(id.gateway, &host) && it.fenced.is_none() && it.rank == rank
        };
        let earlier = self.sessions.iter().enumerate().filter(|(_, it)| it.since < opened);
        if let Some((at, _)) =
            earlier.filter(|(_, it)| is_replaced(it)).max_by_key(|(_, it)| it.since)
        {
            self.sessions.remove(at);
        }
    }

    pub(super) fn close(&mut self, id: SessionId, ending: Ending) {
        let Some(at) = self.sessions.iter().position(|session| session.id == id) else {
            return self
                .drop_unlisted(id, matches!(ending, Ending::Lost | Ending::WithoutDisconnect));
        };
        let is_lost = match ending {
            Ending::Lost => true,
            Ending::WithoutDisconnect => !self.has_destination(&self.sessions[at]),
            Ending::ByClient | Ending::Unused => false,
        };
        if is_lost {
            self.sessions[at].lose(self.newest);
            self.drop_redundant();
        } else {
            self.sessions.remove(at);
        }
        if matches!(ending, Ending::Lost | Ending::WithoutDisconnect) {
            self.note_ended(id);
        }
    }

    /// Whether `source` went on writing after another client, which is still connected, had opened a
    /// newer session. The source of a live migration does, and a guest that has been cut off cannot.
    fn has_destination(&self, source: &Session) -> bool {
        self.unfenced().any(|it| {
            !it.lost
                && it.writer() != source.writer()
                && source.rank < it.rank
                && it.rank <= source.newest_at_write
        })
    }

    fn insert(&mut self, new: Session) {
        if self.has_room_for(new.id.gateway) {
            self.sessions.push(Session { since: self.newest, ..new });
        } else if new.lost {
            self.add_missed_unlisted(new.id, new.fenced.is_some());
        }
    }

    /// The sessions of the gateway's other runs are lost.
    pub(super) fn note_run(&mut self, id: SessionId) {
        let mut ended = Vec::new();
        let has_ended =
            |it: &SessionId| it.gateway == id.gateway && it.incarnation != id.incarnation;
        for session in self.sessions.iter_mut().filter(|it| !it.lost) {
            if has_ended(&session.id) || session.unlisted.iter().any(has_ended) {
                session.lose(self.newest);
                ended.push(session.id);
            }
        }
        ended.into_iter().for_each(|id| self.note_ended(id));
        self.drop_redundant();
    }

    /// Drops the lost sessions that add nothing to their client's others. One that is fenced is
    /// enough to keep a client out, and one that never wrote has not taken its predecessor's place.
    /// The session that stands for a dropped one counts as lost no earlier than that.
    fn drop_redundant(&mut self) {
        for session in std::mem::take(&mut self.sessions) {
            let others = || {
                self.sessions.iter().filter(|it| it.was_lost_by(session.id.gateway, &session.host))
            };
            let is_redundant = session.lost
                && match session.fenced {
                    Some(_) => others().any(|it| it.fenced.is_some()),
                    None => {
                        others().any(|it| it.rank <= session.rank)
                            && (session.resumed || others().count() >= LOST_SESSIONS_MAX)
                    }
                };
            if !is_redundant {
                self.sessions.push(session);
                continue;
            }
            let covers = self.sessions.iter_mut().filter(|it| {
                it.was_lost_by(session.id.gateway, &session.host) && it.rank <= session.rank
            });
            if let Some(cover) = covers.max_by_key(|it| it.since) {
                cover.since = cover.since.max(session.since);
            }
        }
    }

    fn unfenced(&self) -> impl Iterator<Item = &Session> {
        self.sessions.iter().filter(|session| session.fenced.is_none())
    }

    pub(super) fn has_any_replaced_by(&self, writer: Writer, rank: Rank) -> bool {
        self.unfenced().any(|session| session.is_replaced_by(writer, rank))
    }

    /// Fences the sessions of `former` that are older than `taker`. That may have the rank of a lost
    /// session, but a writer that has been replaced must not go on by a connection from before.
    pub(super) fn fence_former_writer(&mut self, former: Writer, taker: SessionId) {
        let opened = self.get(taker).expect("the session has passed its check").since;
        for session in self.sessions.iter_mut().filter(|it| it.writer() == former) {
            if session.rank <= opened {
                session.fenced.get_or_insert(Fenced::Replaced);
            }
        }
    }

    /// Says when the client of `id` had lost a session before this one. It says so only once.
    pub(super) fn take_first_loss(&mut self, id: SessionId) -> Option<Rank> {
        self.sessions.iter_mut().find(|it| it.id == id)?.first_loss.take()
    }

    /// Fences the sessions that other clients opened after `first_loss` and before `taker`. That has
    /// the rank of the lost session, but it may belong to a new guest, which replaces theirs.
    pub(super) fn fence_opened_since(&mut self, first_loss: Rank, taker: SessionId) {
        let taker = self.get(taker).expect("the session has passed its check");
        let (writer, opened) = (taker.writer(), taker.since);
        for session in self.sessions.iter_mut().filter(|it| it.rank > first_loss) {
            if session.is_replaced_by(writer, opened) {
                session.fenced.get_or_insert(Fenced::Replaced);
            }
        }
    }

    pub(super) fn not_replaced_by(
        &self,
        writer: Writer,
        rank: Rank,
    ) -> Vec<(SessionId, Option<String>)> {
        let spared = self.unfenced().filter(|it| !it.is_replaced_by(writer, rank));
        spared.map(|session| (session.id, session.host.clone())).collect()
    }

    /// A promoted log may never have opened some of those that are spared. They count as lost, so
    /// that their clients are recognised when they reconnect.
    pub(super) fn fence_all_but(&mut self, spared: &[(SessionId, Option<String>)]) {
        for session in &mut self.sessions {
            if !spared.iter().any(|(id, _)| *id == session.id) {
                session.fenced.get_or_insert(Fenced::Replaced);
            }
        }
        for (id, host) in spared {
            if !self.contains(*id) {
                self.insert(Session { lost: true, ..Session::new(*id, host, Rank::OLDEST) });
            }
        }
    }

    pub(super) fn fenced_sessions(&self) -> Vec<(SessionId, Option<String>)> {
        let fenced = self.sessions.iter().filter(|session| session.fenced.is_some());
        fenced.map(|session| (session.id, session.host.clone())).collect()
    }

    /// Adds the fenced sessions that a promoted log has never opened. They count as lost too.
    pub(super) fn add_fenced(&mut self, sessions: &[(SessionId, Option<String>)]) {
        for (id, host) in sessions {
            if !self.contains(*id) {
                let (lost, fenced) = (true, Some(Fenced::Replaced));
                self.insert(Session { lost, fenced, ..Session::new(*id, host, Rank::OLDEST) });
                self.drop_redundant();
            }
        }
    }

    /// Sessionless connections have no place in the order, so a change of access starts it afresh.
    pub(super) fn make_equally_old(&mut self) {
        self.sessions.iter_mut().for_each(|session| session.rank = Rank::OLDEST);
    }

    /// Drops the fenced sessions. A lost one that is not fenced stays, since the operator may be about
    /// to replace a client that is only cut off. But lost sessions must not keep the table full, so
    /// where they take over half of the room, only those of the `writer` stay.
    pub(super) fn unfence(&mut self, writer: Option<Writer>) {
        self.drop_sessions(|it| it.fenced.is_some());
        let lost =
            Vec::from_iter(self.sessions.iter().filter(|it| it.lost).map(|it| it.id.gateway));
        let is_crowded = |gateway| {
            lost.len() > SESSIONS_MAX / 2
                || lost.iter().filter(|it| **it == gateway).count() > GATEWAY_SESSIONS_MAX / 2
        };
        self.drop_sessions(|it| {
            it.lost && Some(it.writer()) != writer && is_crowded(it.id.gateway)
        });
    }

    fn drop_sessions(&mut self, is_dropped: impl Fn(&Session) -> bool) {
        let dropped = Vec::from_iter(self.sessions.extract_if(.., |it| is_dropped(it)));
        dropped.into_iter().for_each(|it| self.note_ended(it.id));
    }

    pub(super) fn fenced_clients(&self) -> BTreeSet<Client> {
        let fenced = self.sessions.iter().filter(|session| session.fenced.is_some());
        fenced.map(|it| Client { gateway: it.id.gateway, host: it.host.clone() }).collect()
    }
}

impl Validate for SessionTable {
    fn validate(&self) -> Validity {
        let SessionTable { sessions, newest, ended } = self;
        at_most(ended.len(), ENDED_MAX)?;
        sessions.iter().try_for_each(|it| at_most(it.unlisted.len(), UNLISTED_MAX))?;
        counters([newest.0]).and(validate_hosts(sessions.iter().map(|session| &session.host)))
    }
}
