//! Decides whose requests a volume still accepts (P10).
//!
//! Every request carries a [`FencingToken`], and each member checks a write's when it applies it.
//! The state that it is checked against is part of the shard's log and is changed only by log
//! entries, so all members reach the same verdict, and neither a clock nor the manager is involved.
//!
//! - A detachment, a rollback and a new era end a token altogether.
//! - `seats` says which grant may write, with the help of its `marks`.
//! - `stamp` and `resends` guard the writers that no seat keeps apart.
//! - `backlogs` lets a newcomer wait for the writes that gateways hold back.
//! - `wanted` is what a copy has been told to put into its log.

mod backlogs;
#[cfg(test)]
mod lives;
mod marks;
#[cfg(test)]
mod model;
mod resends;
mod seats;
mod stamp;
#[cfg(test)]
pub(super) mod tests;
mod wanted;

use std::collections::BTreeMap;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use self::backlogs::Backlogs;
pub use self::resends::LastWritesEdit;
use self::resends::{LastWrites, Resends};
use self::seats::{Occupant, Seats};
use self::stamp::Stamp;
pub(crate) use self::wanted::WantedFences;
use crate::log::{Write, format_12};
use crate::mutants::{self, Mutant};
use crate::types::fence::{
    Access, Applicant, Authority, Client, Era, FenceChange, FencePolicy, FenceStatus, Fenced,
    FencingToken, GrantId, NameHash, Refusal, SeatId, Source, Taker, WriterStamp,
};
use crate::types::ids::GatewayId;
use crate::types::outcome::Failure;
use crate::types::position::Index;
use crate::types::validate::{FENCE_ITEMS_MAX, Validate, Validity, at_most};
use crate::types::version::Version;

/// Where the log is when it judges a request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Now {
    pub(crate) era: Era,
    pub(crate) index: Index,
}

/// The fence state of one volume.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fences {
    policy: FencePolicy,
    /// When each host or gateway was last detached. To attach it again revives no older token.
    detached: BTreeMap<NameHash, Index>,
    /// When every token was last ended.
    ended: Index,
    seats: Seats,
    /// When the plain seat was last taken or released. Older anonymous connections never write again.
    anonymous_floor: Index,
    stamp: Stamp,
    last_writes: LastWrites,
    #[serde(skip)]
    backlogs: Backlogs,
    /// The writer that was last refused, with its [`Authority::since`].
    refused: Option<(Index, Refusal)>,
    /// The exclusive writer under release 0.3, until a release or a sharing. It had replaced all
    /// other processes, even those of which this log never heard, and which are not barred.
    inherited_writer: Option<format_12::Writer>,
    /// What release 0.3 had, for as long as entries of its own may follow.
    pub(super) format_12: Option<Box<format_12::Fences>>,
    /// It takes the place of `last_writes`.
    #[serde(default, with = "crate::util::since_20")]
    resends: Resends,
}

impl Fences {
    pub(super) fn converted(
        policy: FencePolicy,
        inherited_writer: Option<format_12::Writer>,
        old: format_12::Fences,
    ) -> Fences {
        Fences { policy, inherited_writer, format_12: Some(Box::new(old)), ..Fences::default() }
    }

    /// Has a deleted volume count as deleted from the start. It refuses every token until it is
    /// undeleted, which ends them all again.
    pub(crate) fn forget_when_deleted(&mut self) {
        if self.policy.presence.is_deleted() {
            self.ended = Index(0);
        }
    }

    /// The entry that deleted the volume, or a later one, if it is deleted.
    pub(crate) fn deleted_at(&self) -> Option<Index> {
        self.policy.presence.is_deleted().then_some(self.ended)
    }

    pub(crate) fn policy(&self) -> &FencePolicy {
        &self.policy
    }

    pub(crate) fn stamp(&self) -> WriterStamp {
        self.stamp.current
    }

    fn is_shared(&self) -> bool {
        self.policy.access.access == Access::Shared
    }

    /// There is none for a volume that has nothing to report.
    pub(crate) fn status(&self) -> Option<FenceStatus> {
        let refused = self.refused.map(|(_, refusal)| refusal);
        let last_fence = self
            .detached
            .values()
            .copied()
            .fold(self.seats.highest_floor().max(self.ended), Ord::max);
        let (policy, seats) = (self.policy.clone(), self.seats.status());
        Some(FenceStatus { policy, seats, refused, last_fence })
            .filter(|status| *status != FenceStatus::default())
    }

    pub(crate) fn note_new_era(&mut self) {
        self.format_12.iter_mut().for_each(|old| old.note_promotion());
        self.seats.note_new_era();
        (self.last_writes, self.resends, self.backlogs, self.refused) = Default::default();
    }

    /// Ends every token, as a new era does.
    pub(crate) fn end_all(&mut self, now: Index) {
        self.note_new_era();
        self.ended = now;
    }

    /// Takes in whatever `wanted` has that is new. It undoes nothing, however old `wanted` is.
    pub(crate) fn follow(&mut self, now: Index, version: Version, wanted: &FencePolicy) {
        let has_safeguards = version >= Version::SAFEGUARDS;
        let before = self.policy.clone();
        self.policy.merge(wanted);
        self.format_12 = None;
        self.inherited_writer = self
            .inherited_writer
            .filter(|_| !self.is_shared() && self.policy.release == before.release);
        let detached = self.policy.revoked.detached_since(&before.revoked);
        self.detached.extend(detached.map(|name| (name, now)));
        if self.policy.presence != before.presence {
            self.end_all(now);
        }
        if self.policy.release != before.release {
            let spares_seatless = has_safeguards && self.is_shared();
            let was_held = self.seats.plain.has_holder();
            self.seats.release(&self.policy.release.grants, now, spares_seatless);
            if was_held && !self.seats.plain.has_holder() && !spares_seatless {
                self.anonymous_floor = now;
            }
        }
        if has_safeguards && before.access.access == Access::Shared && !self.is_shared() {
            self.seats.end_sharing();
        }
        if self.policy.release != before.release || self.policy.access != before.access {
            self.refused = None;
        }
        if mutants::active(Mutant::ReviveAttachment) {
            (self.policy.revoked, self.detached) = (wanted.revoked.clone(), BTreeMap::new());
        }
    }

    /// The verdict on a read, and the first on every other request.
    pub(crate) fn check_access(&self, now: Now, token: FencingToken) -> Result<(), Failure> {
        self.check_attachment(now, token)?;
        let has_ended = token.authority.since() < self.ended;
        if has_ended { Err(Fenced::Ended.into()) } else { Ok(()) }
    }

    /// The verdict on a read of a snapshot.
    pub(super) fn check_attachment(&self, now: Now, token: FencingToken) -> Result<(), Failure> {
        let FencingToken { attachment, host, era, authority, stamp: _ } = token;
        // A log that has not reached a grant or its path has gone back, promoted or not.
        let is_ahead = matches!(authority, Authority::Granted { grant, path, .. }
            if grant.max(path) > now.index);
        if is_ahead || era != now.era && !mutants::active(Mutant::OutlivePromotion) {
            return Err(Fenced::Promoted.into());
        }
        if self.policy.presence.is_deleted() {
            return Err(Failure::OutOfRange);
        }
        let is_detached_since = |name: NameHash| {
            self.detached.get(&name).is_some_and(|at| *at > authority.since())
                && !mutants::active(Mutant::ReviveGrant)
        };
        let is_detached = self.policy.revoked.revokes(attachment, host)
            || host.into_iter().chain(attachment.gateway()).any(is_detached_since);
        if is_detached && !mutants::active(Mutant::IgnoreRevocation) {
            return Err(Fenced::Detached.into());
        }
        match self.policy.revoked.is_behind(attachment, host) {
            true => Err(Failure::Unavailable),
            false => Ok(()),
        }
    }

    /// Requires that the token may write, if need be after it has taken its seat. Says whether it has.
    pub(crate) fn check_writer(
        &mut self,
        now: Now,
        gateway: GatewayId,
        token: FencingToken,
    ) -> Result<bool, Failure> {
        let verdict = self.check_access(now, token).and_then(|()| match token.authority {
            Authority::Anonymous { since, is_certified } => {
                Ok(self.check_anonymous(gateway, token.host, since, is_certified).map(|()| true)?)
            }
            Authority::Granted { seat: SeatId::NONE, grant, path } => {
                Ok(self.seats.plain.is_held_by(grant, path)? || self.is_shared())
            }
            Authority::Format12(_) => Err(Fenced::Replaced.into()),
            Authority::Granted { .. } if !self.is_shared() => Err(Fenced::NoSeats.into()),
            Authority::Granted { seat, grant, path } => {
                Ok(self.seats.get(seat).is_held_by(grant, path)?)
            }
        });
        verdict.inspect_err(|failure| self.note_refusal(gateway, token, *failure))
    }

    /// Fails if a host has been replaced, or has been refused as a writer. One that only reads beside
    /// the holder is not fenced.
    pub(crate) fn check_unfenced(&self, authority: Authority) -> Result<(), Fenced> {
        let Authority::Granted { seat, grant, path } = authority else {
            return (authority.since() >= self.anonymous_floor)
                .then_some(())
                .ok_or(Fenced::Replaced);
        };
        let is_seated = self.seats.get(seat).is_held_by(grant, path)?;
        match self.refused.filter(|(since, _)| *since == grant && !is_seated).map(|it| it.1.reason)
        {
            // Those were an anonymous client's, which had connected just after the grant was issued.
            None | Some(Fenced::NeedsGrant | Fenced::NeedsCertificate | Fenced::Detached) => Ok(()),
            Some(reason) => Err(reason),
        }
    }

    fn check_anonymous(
        &self,
        gateway: GatewayId,
        host: Option<NameHash>,
        since: Index,
        is_certified: bool,
    ) -> Result<(), Fenced> {
        // A client without a certificate may come back from another address.
        let may_be = |barred: Option<&str>| match is_certified {
            true => barred.map(NameHash::of) == host,
            false => barred.is_none_or(is_address),
        };
        match self.policy.access.access {
            _ if mutants::active(Mutant::AnonymousBypass) => Ok(()),
            Access::Exclusive => Err(Fenced::NeedsGrant),
            Access::Auto if self.seats.plain.has_holder() => Err(Fenced::NeedsGrant),
            Access::Auto if self.is_barred(gateway, may_be) => Err(Fenced::Replaced),
            _ if since < self.anonymous_floor => Err(Fenced::Replaced),
            _ if self.policy.has_detached_host && !is_certified => Err(Fenced::NeedsCertificate),
            Access::Auto | Access::Shared => Ok(()),
        }
    }

    /// Whether release 0.3 had fenced a client of `gateway` that `may_be` the one in question.
    fn is_barred(&self, gateway: GatewayId, may_be: impl Fn(Option<&str>) -> bool) -> bool {
        self.policy.barred.iter().any(|Client { gateway: at, host }| {
            [gateway, Client::ANY_GATEWAY].contains(at)
                && (host.as_deref() == Some(Client::ANY_HOST) || may_be(host.as_deref()))
        })
    }

    /// Whether release 0.3 had let another client take over from the processes beside `gateway`.
    fn had_replaced_processes_of(&self, gateway: GatewayId) -> bool {
        self.inherited_writer.is_some_and(|it| it != format_12::Writer { gateway, host: None })
            || self.is_barred(gateway, |it| it.is_none())
    }

    fn note_refusal(&mut self, gateway: GatewayId, token: FencingToken, failure: Failure) {
        // The late write of a path that has ended says nothing about its host.
        if let Failure::Fenced(reason) = failure
            && reason != Fenced::OldPath
        {
            let is_connected = matches!(token.authority, Authority::Granted { .. });
            let refusal = Refusal { gateway, reason, is_connected };
            self.refused = Some((token.authority.since(), refusal));
        }
    }

    /// The further checks on a write that is no repeat, unless a seat keeps all others off the volume.
    pub(crate) fn check_new_write(&self, write: &Write) -> Result<(), Failure> {
        let FencingToken { authority, stamp, .. } = write.token;
        if !self.is_shared() && matches!(authority, Authority::Granted { .. }) {
            Ok(())
        } else if stamp != self.stamp() && !mutants::active(Mutant::IgnoreStamp) {
            Err(Failure::OldStamp(self.stamp()))
        } else {
            Ok(())
        }
    }

    /// Takes in a write that has been applied.
    pub(crate) fn note_write(&mut self, now: Index, write: &Write) {
        self.seats.note_write(now, write.token.authority);
    }

    /// Applies a change that `gateway` has asked for, by the rules of the log's `version`.
    pub(crate) fn change(
        &mut self,
        now: Now,
        version: Version,
        gateway: GatewayId,
        change: &FenceChange,
    ) -> Result<(), Failure> {
        self.format_12 = None;
        let issued = GrantId { era: now.era, number: now.index };
        let has_safeguards = version >= Version::SAFEGUARDS;
        match *change {
            FenceChange::Issue { ref applicant, born } => {
                self.check_applicant(now, applicant, born.unwrap_or(issued))
            }
            FenceChange::DatedClaim { ref applicant, since, .. }
            | FenceChange::Migration { ref applicant, since, .. }
                if since.era != now.era
                    || self.seats.get(SeatId::of(applicant.seat.as_deref())).newest_grant()
                        > since.number =>
            {
                Err(Failure::Held)
            }
            FenceChange::Claim { ref applicant, is_handover: false, locks }
            | FenceChange::DatedClaim { ref applicant, is_handover: false, locks, .. } => {
                let (name, holder) =
                    (applicant.seat.as_deref(), self.claimant(now, applicant, locks)?);
                self.seat(now.index, SeatId::of(name), name, holder, has_safeguards)
            }
            FenceChange::Claim { ref applicant, locks, .. }
            | FenceChange::DatedClaim { ref applicant, locks, .. }
            | FenceChange::Migration { ref applicant, locks, .. } => {
                let (name, heir) =
                    (applicant.seat.as_deref(), self.claimant(now, applicant, locks)?);
                let seat = self.seats.list(SeatId::of(name), name)?;
                match *change {
                    FenceChange::Migration { source: Source::Announced, .. } => {
                        seat.presume_handover(&Client { gateway, host: applicant.host.clone() });
                    }
                    FenceChange::Migration { source: Source::Named(guest), .. } => {
                        seat.complete_handover(guest);
                    }
                    _ => {}
                }
                seat.promise_to(heir);
                Ok(())
            }
            FenceChange::Reopen { ref applicant, grant }
            | FenceChange::Show { ref applicant, grant } => {
                self.check_applicant(now, applicant, grant)?;
                let is_shown = matches!(change, FenceChange::Show { .. });
                let client = Client { gateway, host: applicant.host.clone() };
                let id = SeatId::of(applicant.seat.as_deref());
                self.seats.listed(id).into_iter().for_each(|seat| seat.note_return(grant));
                let may_bind = !has_safeguards || !self.needs_certificate(applicant);
                match self.occupant(id, grant.number) {
                    Some(occupant) if !may_bind && !occupant.is_bound() => {
                        Err(Fenced::NeedsCertificate.into())
                    }
                    Some(occupant) => Ok(occupant.open(client, now.index, is_shown)?),
                    None if !is_shown => Ok(()),
                    None => Err(Fenced::Replaced.into()),
                }
            }
            FenceChange::Take { token, ref taker } => {
                // Its grant may follow a detachment, but the process is older than all that are listed.
                if matches!(taker, Taker::Process { is_inherited: true, .. })
                    && token.attachment.gateway().is_some_and(|it| self.detached.contains_key(&it))
                {
                    return Err(Fenced::Detached.into());
                }
                if !self.check_writer(now, gateway, token)? {
                    self.take(now.index, gateway, token, taker, has_safeguards)
                        .inspect_err(|failure| self.note_refusal(gateway, token, *failure))?;
                }
                if self.is_shared() { Err(Failure::Shared) } else { Ok(()) }
            }
            FenceChange::Leave { token, was_answered, oldest } => {
                self.leave(now, token, was_answered, oldest, has_safeguards);
                Ok(())
            }
            FenceChange::StartWriting { token, known, stamp, waited } => {
                self.check_writer(now, gateway, token)?.then_some(()).ok_or(Failure::NotSeated)?;
                self.stamp.replace(known, stamp, waited)
            }
            FenceChange::HoldStamp { token, connection, hold } => {
                self.check_writer(now, gateway, token)?.then_some(()).ok_or(Failure::NotSeated)?;
                self.stamp.hold(connection, hold);
                Err(Failure::OldStamp(self.stamp()))
            }
            FenceChange::ReleaseStamp { connection } => {
                self.stamp.release(connection);
                Ok(())
            }
            FenceChange::Backlog { token, step } => self.step_backlog(now, gateway, token, step),
            FenceChange::Replies { token, step } => self.step_replies(now, version, token, step),
        }
    }

    fn occupant(&mut self, seat: SeatId, grant: Index) -> Option<&mut Occupant> {
        self.seats.listed(seat)?.occupant(grant)
    }

    fn check_applicant(&self, now: Now, who: &Applicant, grant: GrantId) -> Result<(), Failure> {
        self.check_access(now, who.token(grant, now.index, self.stamp()))?;
        if who.seat.is_some() && !self.is_shared() { Err(Fenced::NoSeats.into()) } else { Ok(()) }
    }

    /// The occupant that a claim makes, if it may be made.
    fn claimant(&self, now: Now, who: &Applicant, locks: bool) -> Result<Occupant, Failure> {
        let issued = GrantId { era: now.era, number: now.index };
        self.check_applicant(now, who, issued)?;
        if who.seat.is_none() && self.is_shared() {
            return Err(Failure::Shared);
        }
        if self.needs_certificate(who) {
            return Err(Fenced::NeedsCertificate.into());
        }
        Ok(Occupant::new(issued, now.index, None, locks))
    }

    /// Whether it may be a detached host that leaves its certificate out.
    fn needs_certificate(&self, who: &Applicant) -> bool {
        self.policy.has_detached_host && who.host.as_deref().is_some_and(is_address)
    }

    /// Gives its seat to a grant that is newer than the holder, or to a newer path of the holder.
    fn take(
        &mut self,
        now: Index,
        gateway: GatewayId,
        token: FencingToken,
        taker: &Taker,
        has_safeguards: bool,
    ) -> Result<(), Failure> {
        let Authority::Granted { seat: id, grant, path } = token.authority else {
            unreachable!("an anonymous writer needs no seat");
        };
        if let Some(holder) = self.seats.get(id).presumed_holder(grant, path) {
            return self.seat(now, id, None, holder, has_safeguards);
        }
        if self.seats.listed(id).map_or(Ok(false), |seat| seat.switch_path(grant, path))? {
            return Ok(());
        }
        let (host, name, first_use, has_waited, born) = match taker {
            Taker::Process { host, seat, first_use, has_waited, born, .. }
            | Taker::Guest { host, seat, first_use, has_waited, born } => {
                (host, seat, first_use, has_waited, born)
            }
            Taker::Claimed { has_waited } => {
                let seat = self.seats.listed(id).ok_or(Fenced::Replaced)?;
                let heir = seat.heir(grant, path)?;
                seat.check_handover(now, grant, *has_waited)?;
                return self.seat(now, id, None, heir, has_safeguards);
            }
        };
        let is_inherited = matches!(taker, Taker::Process { is_inherited: true, .. });
        let seat = self.seats.get(id);
        // Its grant may be newer than the process. An inherited one is older than all that have one.
        let born = if is_inherited { Some(Index(0)) } else { *born };
        if born.is_some_and(|it| seat.has_changed_hands_since(it))
            || is_inherited && self.had_replaced_processes_of(gateway)
        {
            return Err(Fenced::Replaced.into());
        }
        let (is_awaited, is_guest) =
            (seat.awaits_locking_guest(), matches!(taker, Taker::Guest { .. }));
        let locks = is_awaited || is_guest;
        seat.check_free(grant, *first_use, *has_waited, is_guest, is_awaited && has_safeguards)?;
        let (grant, host) = (GrantId { era: token.era, number: grant }, host.clone());
        let holder = Occupant::new(grant, path, Some(Client { gateway, host }), locks);
        self.seat(now, id, name.as_deref(), holder, has_safeguards)?;
        if is_guest && !is_awaited {
            self.seats.listed(id).expect("it has a holder").note_unclaimed_lock();
        }
        Ok(())
    }

    fn seat(
        &mut self,
        now: Index,
        id: SeatId,
        name: Option<&str>,
        holder: Occupant,
        has_safeguards: bool,
    ) -> Result<(), Failure> {
        if has_safeguards && id == SeatId::NONE {
            self.seats.fence_older_than(holder.number());
        }
        self.seats.list(id, name)?.give_to(holder);
        self.backlogs.forget(id);
        self.refused = None;
        if id == SeatId::NONE {
            self.anonymous_floor = now;
        }
        Ok(())
    }

    fn leave(
        &mut self,
        now: Now,
        token: FencingToken,
        was_answered: bool,
        oldest: Index,
        is_dated: bool,
    ) {
        let Authority::Granted { seat, grant, path } = token.authority else { return };
        if let Some((_, refusal)) = self.refused.as_mut().filter(|(since, _)| *since == grant) {
            refusal.is_connected = false;
        }
        if token.era == now.era && path < now.index {
            self.occupant(seat, grant)
                .into_iter()
                .for_each(|it| it.leave(oldest, path, is_dated.then_some(now.index)));
            if was_answered {
                self.forget_writes_of(now.index, token);
            }
        }
    }
}

fn is_address(host: &str) -> bool {
    host.parse::<IpAddr>().is_ok()
}

impl Validate for Fences {
    fn validate(&self) -> Validity {
        let Fences {
            policy,
            detached,
            seats,
            ended: _,
            anonymous_floor: _,
            stamp,
            last_writes,
            backlogs: _,
            refused: _,
            inherited_writer: _,
            format_12,
            resends,
        } = self;
        resends.validate()?;
        format_12.iter().try_for_each(|old| old.validate())?;
        at_most(detached.len(), 2 * FENCE_ITEMS_MAX)?;
        policy.validate().and(seats.validate()).and(last_writes.validate()).and(stamp.validate())
    }
}
