//! Decides whose requests a volume still accepts (P10).
//!
//! Every request carries a [`FencingToken`], and each member checks a write's when it applies it.
//! The state that it is checked against is part of the shard's log and is changed only by log
//! entries, so all members reach the same verdict, and neither a clock nor the manager is involved.
//!
//! - A detachment, a rollback and a new era end a token altogether.
//! - The `table` has each `seat`, with an `occupant` for each grant. `owners` says who gets one.
//! - `hosts` has the registered hosts, `marks` the rule for their paths, and `reservations` what they reserve.
//! - `members` keeps out a shared volume's writers that were cut off, by its `roll`. `splits` does so at version 20.
//! - `format_19` has the rules for seats until the log is raised to version 20.
//! - `stamp` and `resends` guard the writers that no seat keeps apart.
//! - `backlogs` lets a newcomer wait for the writes that gateways hold back.
//! - `wanted` is what a copy has been told to put into its log.

mod backlogs;
mod format_19;
mod hosts;
#[cfg(test)]
mod lives;
mod machines;
mod marks;
mod members;
#[cfg(test)]
mod model;
mod occupant;
mod owners;
mod resends;
mod reservations;
mod roll;
mod seat;
mod splits;
mod stamp;
mod table;
#[cfg(test)]
pub(super) mod tests;
mod wanted;

use std::collections::BTreeMap;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use self::backlogs::Backlogs;
pub(super) use self::marks::LISTED_FOR;
pub use self::resends::LastWritesEdit;
use self::resends::{LastWrites, Resends};
pub(crate) use self::splits::Splits;
use self::stamp::Stamp;
pub(super) use self::table::Called;
use self::table::{SeatRules, Table};
pub(crate) use self::wanted::WantedFences;
use crate::log::{Write, format_12};
use crate::mutants::{self, Mutant};
use crate::types::fence::{
    Access, Applicant, Authority, Client, Era, FenceChange, FencePolicy, FenceStatus, Fenced,
    FencingToken, GrantId, NameHash, Refusal, SeatId, WriterStamp,
};
use crate::types::ids::{GatewayId, VolumeId};
use crate::types::outcome::Failure;
use crate::types::position::Index;
use crate::types::validate::{FENCE_ITEMS_MAX, Validate, Validity, at_most};
use crate::types::version::Version;
use crate::util::prefetch::prefetch;
use crate::util::since_20;

/// Where the log is when it judges a request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Now {
    pub(crate) era: Era,
    pub(crate) index: Index,
}

impl Now {
    /// The grant that this entry would issue.
    fn grant(self) -> GrantId {
        GrantId { era: self.era, number: self.index }
    }
}

/// The fence state of one volume.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fences {
    policy: FencePolicy,
    /// When each host or gateway was last detached. To attach it again revives no older token.
    detached: BTreeMap<NameHash, Index>,
    /// When every token was last ended.
    ended: Index,
    /// It is empty once there is a `table`.
    seats: format_19::Seats,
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
    /// There is one from version 20 on.
    #[serde(default, with = "since_20")]
    table: Option<Box<Table>>,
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

    /// Those of `volume`. If it has none, they begin under the log's version.
    pub(super) fn of<'a>(
        all: &'a mut BTreeMap<VolumeId, Fences>,
        volume: VolumeId,
        (version, splits): (Version, &Splits),
    ) -> &'a mut Fences {
        let fences = all.entry(volume).or_default();
        if version >= Version::TAGGED && fences.table.is_none() {
            fences.raise(*splits);
        }
        fences
    }

    /// Has it follow the rules of version 20 if it does not yet, and tells it of the log's `splits`.
    pub(super) fn raise(&mut self, splits: Splits) {
        let seats = std::mem::take(&mut self.seats);
        self.table.get_or_insert_with(|| Box::new(seats.into())).splits = splits;
    }

    /// Starts to load what a write to a volume that is not shared needs.
    #[inline]
    pub(crate) fn prefetch(&self) {
        prefetch(&self.policy.revoked);
        prefetch(&self.policy.access);
        prefetch(&self.policy.presence.serial);
        prefetch(&self.detached);
        prefetch(&self.ended);
        prefetch(&self.resends);
        prefetch(&self.table);
    }

    #[inline]
    pub(crate) fn prefetch_table(&self) {
        if let Some(Table { plain, heirloom, reservations, .. }) = self.table.as_deref() {
            prefetch(plain);
            prefetch(heirloom);
            prefetch(reservations);
        }
    }

    fn seats(&self) -> &dyn SeatRules {
        self.table.as_deref().map_or(&self.seats as _, |it| it as _)
    }

    fn seats_mut(&mut self) -> &mut dyn SeatRules {
        self.table.as_deref_mut().map_or(&mut self.seats as _, |it| it as _)
    }

    /// Whom a roll call must reach.
    pub(super) fn connected(&self, called: Called) -> Vec<(GatewayId, GrantId)> {
        self.table.as_ref().map(|it| it.connected(called)).unwrap_or_default()
    }

    /// Whether a named seat is in use, so that a split may count against somebody.
    pub(crate) fn has_members(&self) -> bool {
        self.table.as_ref().is_some_and(|it| it.named.iter().any(|it| !it.1.is_empty()))
    }

    pub(crate) fn may_have_members(&self) -> bool {
        self.is_shared() || self.has_members()
    }

    /// Whether the token's grant has a place in a seat, or has been refused one, by way of `gateway`.
    pub(crate) fn has_client(&self, gateway: GatewayId, token: FencingToken) -> bool {
        let Authority::Granted { grant, .. } = token.authority else { return false };
        let seats = self.table.iter().flat_map(|it| it.all());
        let mut occupants =
            seats.flat_map(|it| it.occupants()).filter(|it| it.number() == grant).peekable();
        match occupants.peek() {
            Some(_) => occupants
                .all(|it| it.tenant.client.as_ref().is_some_and(|it| it.gateway == gateway)),
            None => self.refused.is_some_and(|(since, it)| (since, it.gateway) == (grant, gateway)),
        }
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
            .fold(self.seats().highest_floor().max(self.ended), Ord::max);
        let (policy, seats) = (self.policy.clone(), self.seats().status());
        Some(FenceStatus { policy, seats, refused, last_fence })
            .filter(|status| *status != FenceStatus::default())
    }

    pub(crate) fn note_new_era(&mut self) {
        self.format_12.iter_mut().for_each(|old| old.note_promotion());
        self.seats_mut().note_new_era();
        (self.last_writes, self.resends, self.backlogs, self.refused) = Default::default();
    }

    /// Ends every token, as a new era does.
    pub(crate) fn end_all(&mut self, now: Index) {
        self.note_new_era();
        self.ended = now;
    }

    /// Takes in whatever `wanted` has that is new. It undoes nothing, however old `wanted` is.
    pub(crate) fn follow(&mut self, now: Index, version: Version, wanted: &FencePolicy) {
        let before = self.policy.clone();
        self.policy.merge(wanted);
        self.format_12 = None;
        self.inherited_writer = self
            .inherited_writer
            .filter(|_| !self.is_shared() && self.policy.release == before.release);
        let detached = self.policy.revoked.detached_since(&before.revoked);
        self.detached.extend(detached.map(|name| (name, now)));
        self.forget_hosts_detached(now);
        if self.policy.presence != before.presence {
            self.end_all(now);
        }
        if self.policy.release != before.release {
            let (was_held, is_shared) = (self.seats().has_holder(), self.is_shared());
            let grants = self.policy.release.grants.clone();
            let ends_seatless = self.seats_mut().release(now, version, &grants, is_shared);
            if was_held && !self.seats().has_holder() && ends_seatless {
                self.anonymous_floor = now;
            }
        }
        self.follow_for_hosts(now, version, &before);
        if before.access.access == Access::Shared && !self.is_shared() {
            self.seats_mut().end_sharing(version);
        }
        if self.is_shared() {
            self.table.iter_mut().for_each(|it| it.begin_sharing());
        }
        let is_resumed = self.policy.resumed != before.resumed;
        if let Some(table) = self.table.as_mut().filter(|_| is_resumed) {
            table.resume(now, &self.policy.resumed.grants);
        }
        if self.policy.resumed_all != before.resumed_all {
            self.table.iter_mut().for_each(|it| it.resume_all());
        }
        if self.policy.release != before.release
            || self.policy.access != before.access
            || is_resumed
        {
            self.refused = None;
        }
        if mutants::active(Mutant::ReviveAttachment) {
            (self.policy.revoked, self.detached) = (wanted.revoked.clone(), BTreeMap::new());
        }
    }

    pub(crate) fn check_reader(&self, now: Now, token: FencingToken) -> Result<(), Failure> {
        self.check_access(now, token)?;
        self.for_seats(token)?;
        self.check_reservation(token, false)
    }

    /// The first verdict on every request.
    pub(crate) fn check_access(&self, now: Now, token: FencingToken) -> Result<(), Failure> {
        self.check_attachment(now, token)?;
        let has_ended = token.authority.since() < self.ended;
        if has_ended { Err(Fenced::Ended.into()) } else { Ok(()) }
    }

    /// The verdict on a read of a snapshot.
    pub(super) fn check_attachment(&self, now: Now, token: FencingToken) -> Result<(), Failure> {
        let FencingToken { attachment, host, era, authority, stamp: _ } = token;
        // A log that has not reached a grant or its path has gone back, promoted or not.
        let is_ahead = match authority {
            Authority::Granted { grant, path, .. } => grant.max(path) > now.index,
            Authority::Host { path, .. } | Authority::HostWrite { path, .. } => path > now.index,
            _ => false,
        };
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
        let access = self.check_access(now, token).and_then(|()| self.check_floor_of_host(token));
        let standing = self.check_member(gateway, token);
        let token = self.for_seats(token).map_err(|it| access.err().unwrap_or(it))?;
        let verdict = access.and_then(|()| match token.authority {
            Authority::Anonymous { since, is_certified } => {
                Ok(self.check_anonymous(gateway, token.host, since, is_certified).map(|()| true)?)
            }
            Authority::Granted { seat: SeatId::NONE, grant, path } => {
                Ok(self.seats().is_held_by(SeatId::NONE, grant, path)? || self.is_shared())
            }
            Authority::Format12(_) | Authority::Host { .. } | Authority::HostWrite { .. } => {
                Err(Fenced::Replaced.into())
            }
            Authority::Granted { seat, grant, .. } if !self.has_seat_for(seat, grant) => {
                Err(Fenced::NoSeats.into())
            }
            Authority::Granted { seat, grant, path } => {
                Ok(self.seats().is_held_by(seat, grant, path)?)
            }
        });
        let verdict = verdict.and_then(|is_seated| Ok(standing? && is_seated));
        verdict.inspect_err(|failure| self.note_refusal(gateway, token, *failure))
    }

    /// Fails if a host has been replaced, or has been refused as a writer. One that only reads beside
    /// the holder is not fenced.
    pub(crate) fn check_unfenced(&self, token: FencingToken) -> Result<(), Failure> {
        let authority = self.for_seats(token)?.authority;
        self.check_floor_of_host(token)?;
        let Authority::Granted { seat, grant, path } = authority else {
            return (authority.since() >= self.anonymous_floor)
                .then_some(())
                .ok_or(Fenced::Replaced.into());
        };
        let is_seated = self.seats().is_held_by(seat, grant, path)?;
        match self.refused.filter(|(since, _)| *since == grant && !is_seated).map(|it| it.1.reason)
        {
            // Those were an anonymous client's, which had connected just after the grant was issued.
            None | Some(Fenced::NeedsGrant | Fenced::NeedsCertificate | Fenced::Detached) => Ok(()),
            Some(reason) => Err(reason.into()),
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
            Access::Auto if self.seats().has_holder() => Err(Fenced::NeedsGrant),
            Access::Auto if self.table.as_ref().is_some_and(|it| it.was_locked_by(since)) => {
                Err(Fenced::NeedsGrant)
            }
            // Only its gateway of 0.3 knew which anonymous clients that writer had replaced.
            Access::Auto if self.inherited_writer.is_some() && self.table.is_some() => {
                Err(Fenced::NeedsGrant)
            }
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

    /// The further checks on a write that is no repeat. It needs no stamp if a seat keeps all others off the volume.
    pub(crate) fn check_new_write(&mut self, now: Index, write: &Write) -> Result<(), Failure> {
        let FencingToken { authority, stamp, .. } = write.token;
        self.check_reservation(write.token, true)?;
        self.check_mark(now, write)?;
        if !self.is_shared()
            && (matches!(authority, Authority::Granted { .. }) || write.token.is_of_host())
        {
            Ok(())
        } else if stamp != self.stamp() && !mutants::active(Mutant::IgnoreStamp) {
            Err(Failure::OldStamp(self.stamp()))
        } else {
            Ok(())
        }
    }

    /// Takes in a write that has been applied.
    pub(crate) fn note_write(&mut self, now: Index, write: &Write) {
        let authority = self.for_seats(write.token).unwrap_or(write.token).authority;
        self.seats_mut().note_write(now, authority);
        self.note_path(now, write);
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
        match *change {
            FenceChange::Issue { ref applicant, born } => {
                self.check_applicant(now, applicant, born.unwrap_or(now.grant()))
            }
            FenceChange::Leave { token, was_answered, oldest } => {
                self.leave(now, token, was_answered, oldest, version);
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
            FenceChange::Answers { token, ref step } => self.step_answers(now, token, step),
            FenceChange::Muster { loss, answer } => self.take_answer(now, gateway, loss, answer),
            FenceChange::Connect { ref applicant, attached } => {
                self.connect_host((now, version), gateway, applicant, attached)
            }
            FenceChange::Reserve { token, host_id, change } => {
                self.reserve(now, gateway, (token, host_id), change)
            }
            _ if self.table.is_some() => self.change_seats(now, version, gateway, change),
            _ => self.change_seats_of_19(now, version, gateway, change),
        }
    }

    fn check_applicant(&self, now: Now, who: &Applicant, grant: GrantId) -> Result<(), Failure> {
        self.check_access(now, who.token(grant, now.index, self.stamp()))?;
        let seat = SeatId::of(who.seat.as_deref());
        if self.has_seat_for(seat, grant.number) { Ok(()) } else { Err(Fenced::NoSeats.into()) }
    }

    fn has_seat_for(&self, seat: SeatId, grant: Index) -> bool {
        let heirloom = self.table.as_ref().and_then(|it| it.heirloom);
        seat == SeatId::NONE
            || self.is_shared()
            || heirloom.is_some_and(|(id, newest)| id == seat && grant <= newest)
    }

    fn check_claimant(&self, now: Now, who: &Applicant) -> Result<(), Failure> {
        self.check_applicant(now, who, now.grant())?;
        if who.seat.is_none() && self.is_shared() {
            return Err(Failure::Shared);
        }
        if self.needs_certificate(who) {
            return Err(Fenced::NeedsCertificate.into());
        }
        Ok(())
    }

    /// Whether it may be a detached host that leaves its certificate out.
    fn needs_certificate(&self, who: &Applicant) -> bool {
        self.policy.has_detached_host && who.host.as_deref().is_some_and(is_address)
    }

    fn note_new_holder(&mut self, now: Index, id: SeatId) {
        self.backlogs.forget(id);
        self.refused = None;
        if id == SeatId::NONE {
            self.anonymous_floor = now;
        }
    }

    fn leave(
        &mut self,
        now: Now,
        token: FencingToken,
        was_answered: bool,
        oldest: Index,
        version: Version,
    ) {
        let Authority::Granted { grant, path, .. } = token.authority else { return };
        if let Some((_, refusal)) = self.refused.as_mut().filter(|(since, _)| *since == grant) {
            refusal.is_connected = false;
        }
        if token.era == now.era && path < now.index {
            self.seats_mut().leave(now.index, version, token.authority, oldest);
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
            table,
            resends,
        } = self;
        resends.validate()?;
        table.iter().try_for_each(|it| it.validate())?;
        format_12.iter().try_for_each(|old| old.validate())?;
        at_most(detached.len(), 2 * FENCE_ITEMS_MAX)?;
        policy.validate().and(seats.validate()).and(last_writes.validate()).and(stamp.validate())
    }
}
