//! Format 12's rule for takeovers, which joins the policy and the sessions. In its views, the era
//! counts the promotions.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::sessions::{Ending, LostSession, Rank, SessionChange, SessionTable};
use super::types::{
    FencePolicy, Fenced, SessionId, SessionNumber, SessionUpdate, Takeover, Writer,
};
use crate::types::fence::{
    Access, AccessEpoch, Authority, Client, Connection, FencingToken, NameHash, StampHold,
    WriterStamp,
};
use crate::types::position::{Origin, View};
use crate::types::validate::{Validate, Validity};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename = "Fences12")]
pub struct Fences {
    pub(super) policy: FencePolicy,
    sessions: SessionTable,
    pub(super) stamp: WriterStamp,
    hold: Option<StampHold>,
    /// The connection that has asked for `hold`, unless several have.
    holder: Option<SessionId>,
}

fn connection(token: FencingToken) -> Connection {
    match token.authority {
        Authority::Format12(connection) => connection,
        _ => Connection::Sessionless(AccessEpoch::default()),
    }
}

impl Fences {
    pub(super) fn fenced_clients(&self) -> BTreeSet<Client> {
        self.sessions.fenced_clients()
    }

    /// A promotion may have given up a change of the stamp, so it makes one too. No write
    /// from before it carries the default stamp, so that can stay.
    pub(crate) fn note_promotion(&mut self) {
        if self.stamp != WriterStamp::default() {
            self.stamp.0 = self.stamp.0.wrapping_add(1);
        }
    }

    /// Takes in whatever `wanted` has that is new. It undoes nothing, however old `wanted` is.
    pub(crate) fn follow(&mut self, wanted: &FencePolicy) {
        let unfences = wanted.unfence_requests > self.policy.unfence_requests;
        if unfences {
            self.sessions.unfence(self.policy.writer());
        }
        if wanted.access > self.policy.access {
            self.sessions.make_equally_old();
        }
        // Only a log that has been promoted can lack a takeover that the manager has heard of.
        if let Some(takeover) = wanted.takeover_after(&self.policy) {
            self.sessions.fence_all_but(&takeover.spared);
            if takeover.unfence_requests
                >= wanted.unfence_requests.max(self.policy.unfence_requests)
            {
                self.sessions.add_fenced(&takeover.fenced);
            } else if unfences {
                // The request came after the takeover, so it lifts those fences too.
                self.sessions.unfence(Some(takeover.writer));
                takeover.fenced.iter().for_each(|(id, _)| self.sessions.note_ended(*id));
            }
        }
        self.policy.merge(wanted);
    }

    /// The verdict on a write.
    pub(crate) fn check(&self, origin: Origin, token: FencingToken) -> Result<(), Fenced> {
        if self.policy.revoked.revokes(token.attachment, token.host) {
            return Err(Fenced::Detached);
        }
        match connection(token) {
            Connection::Session(number) => {
                self.sessions.check(SessionId::of(origin, SessionNumber(number)))
            }
            Connection::Sessionless(epoch) => {
                self.check_sessionless(Writer { gateway: origin.gateway, host: token.host }, epoch)
            }
        }
    }

    fn check_sessionless(&self, writer: Writer, epoch: AccessEpoch) -> Result<(), Fenced> {
        if epoch < self.policy.sessionless_floor(writer) { Err(Fenced::Replaced) } else { Ok(()) }
    }

    /// Makes the client of an accepted write the volume's writer, and fences the connections of
    /// other clients that are no newer. Those include every earlier writer. A session that the last
    /// takeover does not list makes another, so that a promoted log learns of it from the manager.
    pub(crate) fn note_write(&mut self, view: View, origin: Origin, token: FencingToken) {
        let (mut is_recorded, mut first_loss) = (true, None);
        if let Connection::Session(number) = connection(token) {
            let id = SessionId::of(origin, SessionNumber(number));
            self.sessions.note_write(id);
            first_loss = self.sessions.take_first_loss(id).map(|loss| (loss, id));
            is_recorded = self.policy.takeover.as_ref().is_some_and(|last| last.spares(id));
        }
        if self.policy.access.access() == Access::Shared {
            return;
        }
        // A promotion may have given up a later sharing, which a gateway still has. The connections
        // made under it count as older than this write. The sessions keep their order.
        let least = AccessEpoch::first_exclusive_after(view.era.0);
        let access = self.policy.access.max(least);
        let (writer, rank) = match connection(token) {
            // Its gateway has heard before the log that the volume is shared again.
            Connection::Sessionless(epoch) if epoch > access => return,
            Connection::Sessionless(_) => {
                (Writer { gateway: origin.gateway, host: token.host }, Rank::OLDEST)
            }
            Connection::Session(number) => {
                self.sessions.writer_and_rank(SessionId::of(origin, SessionNumber(number)))
            }
        };
        let former = self.policy.writer().filter(|former| *former != writer);
        // The writer may be an idle guest, which reconnects only after its migration has begun.
        if let Some((loss, id)) = first_loss.filter(|_| self.policy.writer() != Some(writer)) {
            self.sessions.fence_opened_since(loss, id);
        }
        self.policy.access = access;
        if self.policy.writer() == Some(writer)
            && is_recorded
            && !self.sessions.has_any_replaced_by(writer, rank)
        {
            return;
        }
        if let (Some(former), Connection::Session(number)) = (former, connection(token)) {
            self.sessions.fence_former_writer(former, SessionId::of(origin, SessionNumber(number)));
        }
        let spared = self.sessions.not_replaced_by(writer, rank);
        self.sessions.fence_all_but(&spared);
        self.policy.takeover = Some(Takeover {
            number: Takeover::next_number(self.policy.takeover.as_ref(), view),
            writer,
            access,
            sessionless_floor: self.policy.sessionless_floor(writer),
            spared,
            fenced: self.sessions.fenced_sessions(),
            unfence_requests: self.policy.unfence_requests,
        });
    }

    /// Applies a change to the table of sessions.
    pub(crate) fn change_session(&mut self, view: View, update: &SessionUpdate) {
        let SessionUpdate { origin, number, change, .. } = update;
        let id = SessionId::of(*origin, *number);
        match change {
            SessionChange::Open { host, lost } => {
                self.recall(view, id, lost);
                self.sessions.open(id, host, self.policy.writer());
            }
            SessionChange::Register { host, since, writes } => {
                let writer =
                    Writer { gateway: id.gateway, host: host.as_deref().map(NameHash::of) };
                let may_crowd = *writes || self.policy.access.access() == Access::Exclusive;
                let is_listed = self.sessions.contains(id);
                if may_crowd || is_listed || self.sessions.has_ample_room_for(id.gateway) {
                    let fenced = self.check_sessionless(writer, *since).err();
                    self.sessions.register(id, host, fenced, *writes);
                } else {
                    self.sessions.register_unlisted(id);
                }
            }
            SessionChange::StartWriting { token, stamp, waited, .. } => {
                let is_its_turn = match *waited {
                    None => self.hold.is_none(),
                    Some((held, hold)) => held == self.stamp && Some(hold) >= self.hold,
                };
                if is_its_turn && self.check(*origin, *token).is_ok() {
                    (self.stamp, self.hold) = (*stamp, None);
                }
            }
            SessionChange::HoldStamp { token, hold } => {
                if self.check(*origin, *token).is_ok() {
                    self.holder = (self.hold.is_none() || self.holder == Some(id)).then_some(id);
                    self.hold = self.hold.max(Some(*hold));
                }
            }
            SessionChange::ReleaseStamp => {
                self.hold = self.hold.filter(|_| self.holder != Some(id))
            }
            SessionChange::Close(ending) => self.sessions.close(id, *ending),
            SessionChange::Recall(lost) => self.recall(view, id, lost),
        }
    }

    /// Takes in the sessions that the gateway of `sender` has lost. It does no harm to repeat that.
    fn recall(&mut self, view: View, sender: SessionId, lost: &[LostSession]) {
        self.sessions.note_run(sender);
        for session in lost {
            let id =
                SessionId { incarnation: session.incarnation, number: session.number, ..sender };
            // Without a promotion, a session that was logged is missing only if it was dropped.
            if !self.sessions.has_had(id) && (!session.was_logged || view.era.0 > 0) {
                self.add_missed(id, session);
                continue;
            }
            // A promotion may have given up its close alone.
            if id != sender {
                self.sessions.close(id, Ending::Lost);
            }
            self.sessions.note_ended(id);
        }
    }

    /// Adds a lost session that the log has missed. It counts as older than any takeover in its own
    /// epoch or a later one. A new epoch may have no writer yet, but the last one may still be there.
    fn add_missed(&mut self, id: SessionId, session: &LostSession) {
        let LostSession { host, since, .. } = session;
        let client = Writer { gateway: id.gateway, host: host.as_deref().map(NameHash::of) };
        let replaces = |last: &Takeover| last.writer != client && last.access >= *since;
        let is_replaced = self.policy.takeover.as_ref().is_some_and(replaces);
        let may_crowd = is_replaced || self.policy.access.access() == Access::Exclusive;
        if !session.is_stand_in() && (may_crowd || self.sessions.has_ample_room_for(id.gateway)) {
            self.sessions.add_missed(id, host, is_replaced);
        } else {
            self.sessions.add_missed_unlisted(id, is_replaced);
        }
    }
}

impl Validate for Fences {
    fn validate(&self) -> Validity {
        let Fences { policy, sessions, stamp: _, hold: _, holder: _ } = self;
        policy.validate().and(sessions.validate())
    }
}
