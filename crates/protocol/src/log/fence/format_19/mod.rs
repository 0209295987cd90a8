//! The rules for seats of versions 17 to 19, which must never change, and the conversion of their state.
//!
//! A log applies them until its entry that raises it to version 20. They know no owners, so they guess.

mod conversion;
#[cfg(test)]
mod lives;
mod marks;
mod seats;

use self::seats::Occupant;
pub(super) use self::seats::Seats;
use super::{Fences, Now};
use crate::types::fence::{
    Applicant, Authority, Client, FenceChange, Fenced, FencingToken, GrantId, SeatId, Source, Taker,
};
use crate::types::ids::GatewayId;
use crate::types::outcome::Failure;
use crate::types::position::Index;
use crate::types::version::Version;

impl Fences {
    pub(super) fn change_seats_of_19(
        &mut self,
        now: Now,
        version: Version,
        gateway: GatewayId,
        change: &FenceChange,
    ) -> Result<(), Failure> {
        let has_safeguards = version >= Version::SAFEGUARDS;
        let Some(change) = &change.clone().for_version_19() else { return Ok(()) };
        match *change {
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
                self.seat_of_19(now.index, SeatId::of(name), name, holder, has_safeguards)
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
                    self.take_of_19(now.index, gateway, token, taker, has_safeguards)
                        .inspect_err(|failure| self.note_refusal(gateway, token, *failure))?;
                }
                if self.is_shared() { Err(Failure::Shared) } else { Ok(()) }
            }
            _ => self.change(now, version, gateway, change),
        }
    }

    fn occupant(&mut self, seat: SeatId, grant: Index) -> Option<&mut Occupant> {
        self.seats.listed(seat)?.occupant(grant)
    }

    /// The occupant that a claim makes, if it may be made.
    fn claimant(&self, now: Now, who: &Applicant, locks: bool) -> Result<Occupant, Failure> {
        self.check_claimant(now, who)?;
        Ok(Occupant::new(now.grant(), now.index, None, locks))
    }

    /// Gives its seat to a grant that is newer than the holder, or to a newer path of the holder.
    fn take_of_19(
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
            return self.seat_of_19(now, id, None, holder, has_safeguards);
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
                return self.seat_of_19(now, id, None, heir, has_safeguards);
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
        self.seat_of_19(now, id, name.as_deref(), holder, has_safeguards)?;
        if is_guest && !is_awaited {
            self.seats.listed(id).expect("it has a holder").note_unclaimed_lock();
        }
        Ok(())
    }

    fn seat_of_19(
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
        self.note_new_holder(now, id);
        Ok(())
    }
}
