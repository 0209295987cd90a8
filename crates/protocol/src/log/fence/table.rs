//! The table of a volume's seats and their owners.

use serde::{Deserialize, Serialize};

use super::hosts::Host;
use super::occupant::Occupant;
use super::reservations::PersistentReservations;
use super::roll::Roll;
use super::seat::{LINE_MAX, LastWrite, Seat};
use super::splits::Splits;
use crate::mutants::{self, Mutant};
use crate::types::fence::{
    Authority, Fenced, GrantId, GuestId, Owner, SEATS_MAX, SeatId, SeatStatus,
};
use crate::types::ids::GatewayId;
use crate::types::outcome::Failure;
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, at_most, seat_name};
use crate::types::version::Version;
use crate::util::since_21;

/// What the rest of a volume's fences need of its seats, by the rules of any version.
pub(super) trait SeatRules {
    /// Says whether `grant` holds the seat. It fails if that path of the grant cannot come to write.
    fn is_held_by(&self, seat: SeatId, grant: Index, path: Index) -> Result<bool, Fenced>;

    /// Of the plain seat.
    fn has_holder(&self) -> bool;

    fn highest_floor(&self) -> Index;

    fn status(&self) -> Vec<SeatStatus>;

    fn note_write(&mut self, index: Index, authority: Authority);

    /// Ends the grant's paths from `oldest` to that of `authority`.
    fn leave(&mut self, now: Index, version: Version, authority: Authority, oldest: Index);

    /// Empties the seats of these `grants`, and ends the writes there of all grants before `now`. Says whether
    /// that goes for the writers without a seat too.
    fn release(
        &mut self,
        now: Index,
        version: Version,
        grants: &[GrantId],
        is_shared: bool,
    ) -> bool;

    /// The last write of the shared volume counts as a takeover, unless that would break a lock.
    fn end_sharing(&mut self, version: Version);

    /// Every grant has ended. The holders stay, to keep anonymous clients off their guests' disks.
    fn note_new_era(&mut self);
}

/// Whom a roll call is for.
#[derive(Clone, Copy)]
pub(in crate::log) enum Called {
    Seat(SeatId),
    /// The occupants of all named seats.
    Members,
    /// Those whose answers may say which guests they are.
    NamelessLocks,
    /// The hosts whose writes this entry has aborted. Their gateways need newer marks.
    Aborted(Index),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Table {
    /// That of the volume's plain name. Every write counts as one of this seat's.
    pub(super) plain: Seat,
    pub(super) named: Vec<(SeatId, Seat)>,
    /// Stands for every seat that is not listed. It has the highest floor of those that were dropped.
    pub(super) unlisted: Seat,
    /// The seat of the guest that has kept the volume since it ceased to be shared, and the newest grant of that
    /// guest or its destinations. Their requests still name this seat.
    pub(super) heirloom: Option<(SeatId, Index)>,
    /// A copy of the log's. It has the losses from before version 21.
    pub(super) splits: Splits,
    pub(super) hosts: Vec<Host>,
    pub(super) reservations: PersistentReservations,
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub(super) roll: Roll,
}

impl Table {
    pub(super) fn resolve(&self, id: SeatId) -> SeatId {
        if self.heirloom.is_some_and(|it| it.0 == id) { SeatId::NONE } else { id }
    }

    pub(super) fn get(&self, id: SeatId) -> &Seat {
        match self.resolve(id) {
            SeatId::NONE => &self.plain,
            _ => self.named.iter().find(|it| it.0 == id).map_or(&self.unlisted, |it| &it.1),
        }
    }

    pub(super) fn listed(&mut self, id: SeatId) -> Option<&mut Seat> {
        match self.resolve(id) {
            SeatId::NONE => Some(&mut self.plain),
            _ => self.named.iter_mut().find(|it| it.0 == id).map(|it| &mut it.1),
        }
    }

    pub(super) fn check_room(&self, id: SeatId) -> Result<(), Failure> {
        let has_room = id == SeatId::NONE
            || self.named.len() < SEATS_MAX
            || self.named.iter().any(|it| it.0 == id || it.1.is_spare());
        if has_room { Ok(()) } else { Err(Failure::TooManySeats) }
    }

    /// Lists a seat, if need be in place of the one that has been spare for longest.
    pub(super) fn list(&mut self, id: SeatId, name: Option<&str>) -> Result<&mut Seat, Failure> {
        if self.listed(id).is_none() {
            let seat = Seat { name: name.map(String::from), ..self.unlisted.clone() };
            if self.named.len() >= SEATS_MAX {
                let spare = self.named.iter().enumerate().filter(|(_, it)| it.1.is_spare());
                let oldest = spare.min_by_key(|(_, it)| (!it.1.is_empty(), it.1.floor));
                let (_, dropped) = self.named.remove(oldest.ok_or(Failure::TooManySeats)?.0);
                let ended = dropped.occupants().map(|it| it.number().next());
                self.unlisted.floor = ended.fold(self.unlisted.floor.max(dropped.floor), Ord::max);
            }
            self.named.push((id, seat));
        }
        Ok(self.listed(id).expect("it has just been listed"))
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &Seat> {
        std::iter::once(&self.plain).chain(self.named.iter().map(|(_, seat)| seat))
    }

    pub(super) fn all_mut(&mut self) -> impl Iterator<Item = &mut Seat> {
        std::iter::once(&mut self.plain).chain(self.named.iter_mut().map(|(_, seat)| seat))
    }

    /// Whoever writes a volume that is not shared fences all older grants, in whichever seat.
    pub(super) fn fence_older_than(&mut self, grant: Index) {
        self.all_mut().for_each(|seat| seat.fence_older_than(grant));
        self.unlisted.fence_older_than(grant);
    }

    /// Moves the guest that has written last from its seat to the plain one, unless that is in use.
    fn keep_for_guest(&mut self) -> Option<()> {
        let is_guest = |it: &Occupant| it.is_connected() && it.tenant.owner.guest().is_some();
        let seats = self.named.iter_mut().filter(|it| it.1.occupants().any(is_guest));
        let (id, seat) = seats.max_by_key(|it| it.1.last_write.map(|it| it.index))?;
        let guest = seat.occupants().find(|it| is_guest(it))?.clone();
        if self.plain.source().is_some()
            || guest.number() < self.plain.floor
            || guest.tenant.is_cut_off
        {
            return None;
        }
        seat.fence_older_than(guest.number());
        let mut heirs = std::mem::take(&mut seat.line);
        heirs.retain(|it| it.is_heir() && it.number() > guest.number());
        seat.holder = None;
        self.heirloom = Some((*id, heirs.last().unwrap_or(&guest).number()));
        self.fence_older_than(guest.number());
        self.plain.give_to(guest);
        heirs.into_iter().for_each(|it| self.plain.line_up(it));
        Some(())
    }

    /// The volume is shared again, so that guest goes back to its seat.
    pub(super) fn begin_sharing(&mut self) {
        let Some((id, grant)) = self.heirloom.take() else { return };
        let is_its = |it: &mut Occupant| it.number() <= grant && it.tenant.owner.guest().is_some();
        let guest = self.plain.holder.take_if(is_its);
        let heirs = Vec::from_iter(self.plain.line.extract_if(.., |it| it.is_heir() && is_its(it)));
        if let Some(seat) = self.listed(id) {
            guest.into_iter().for_each(|it| seat.give_to(it));
            heirs.into_iter().for_each(|it| seat.line_up(it));
        }
    }

    /// A guest that is started in a seat of its own may have run in the plain one, before the volume was shared.
    pub(super) fn fence_plain_seat_of(&mut self, guest: Option<GuestId>) {
        let former = self.plain.occupants().filter(|it| it.belongs_to(guest));
        if let Some(newest) = former.map(Occupant::number).max() {
            self.plain.fence_older_than(newest.next());
        }
    }

    /// Whether a guest that has yet to write had locked the volume by the entry `since`.
    pub(super) fn was_locked_by(&self, since: Index) -> bool {
        let is_lock = |it: &Occupant| it.is_connected() && it.tenant.owner.guest().is_some();
        self.plain.line.iter().any(|it| is_lock(it) && it.number() <= since)
    }

    /// The operator lets these members write again, whatever splits they have lost so far.
    pub(super) fn resume(&mut self, now: Index, grants: &[GrantId]) {
        let is_named = |it: &Occupant| grants.contains(&it.tenant.grant);
        for seat in self.all_mut().filter(|it| it.occupants().any(is_named)) {
            seat.absent_with = None;
            for member in seat.occupants_mut().filter(|it| is_named(it)) {
                (member.tenant.is_cut_off, member.cleared) = (false, now);
            }
        }
    }

    /// The grants that a roll call is for, and their gateways.
    pub(super) fn connected(&self, called: Called) -> Vec<(GatewayId, GrantId)> {
        let occupants = match called {
            Called::Aborted(at) => return self.calls_for_aborted(at),
            Called::Seat(id) => Vec::from_iter(self.get(id).occupants()),
            Called::Members => self.named.iter().flat_map(|it| it.1.occupants()).collect(),
            Called::NamelessLocks => {
                let all = self.all().flat_map(Seat::occupants);
                all.filter(|it| it.locks && it.tenant.owner == Owner::Process).collect()
            }
        };
        let mut calls = Vec::new();
        for tenant in occupants.into_iter().map(|it| &it.tenant).filter(|it| it.is_connected) {
            match tenant.owner {
                // Its lock needs no answer.
                Owner::Host(_) if matches!(called, Called::Seat(_)) => {}
                Owner::Host(name) => calls.extend(self.calls_for(name)),
                _ => calls.extend(tenant.client.as_ref().map(|it| (it.gateway, tenant.grant))),
            }
        }
        calls
    }
}

impl SeatRules for Table {
    fn is_held_by(&self, id: SeatId, grant: Index, path: Index) -> Result<bool, Fenced> {
        let seat = self.get(id);
        let is_held = seat.held_by(grant, path)?;
        if self.resolve(id) == SeatId::NONE {
            return Ok(is_held);
        }
        match seat.occupants().find(|it| it.number() == grant) {
            Some(member) if member.tenant.is_cut_off => Err(Fenced::CutOff),
            member => Ok(is_held && !member.is_some_and(|it| self.splits.is_in_doubt(it))),
        }
    }

    fn has_holder(&self) -> bool {
        self.plain.holder.is_some()
    }

    fn highest_floor(&self) -> Index {
        let others = self.unlisted.floor.max(self.highest_floor_of_hosts());
        self.all().map(|seat| seat.floor).fold(others, Ord::max)
    }

    fn status(&self) -> Vec<SeatStatus> {
        self.all().filter(|seat| !seat.is_empty()).map(Seat::status).collect()
    }

    fn note_write(&mut self, index: Index, authority: Authority) {
        let (id, write) = match authority {
            Authority::Granted { seat, grant, path } => {
                (seat, LastWrite { index, grant: Some(grant), path })
            }
            _ => (SeatId::NONE, LastWrite { index, grant: None, path: Index(0) }),
        };
        self.plain.last_write = Some(write);
        if let Some(seat) = self.listed(id).filter(|_| id != SeatId::NONE) {
            seat.last_write = Some(write);
            seat.holder.iter_mut().for_each(|it| it.cleared = index);
        }
    }

    fn leave(&mut self, now: Index, _: Version, authority: Authority, oldest: Index) {
        if let Authority::Granted { seat, grant, path } = authority
            && let Some(occupant) = self.listed(seat).and_then(|it| it.occupant(grant))
        {
            occupant.leave(oldest, path, now);
        }
    }

    fn release(&mut self, now: Index, _: Version, grants: &[GrantId], is_shared: bool) -> bool {
        let is_named = |it: &Occupant| {
            grants.contains(&it.tenant.grant) || mutants::active(Mutant::ReleaseAnyHolder)
        };
        for seat in self.all_mut().filter(|seat| seat.occupants().any(is_named)) {
            let newest = seat.occupants().map(Occupant::number).max();
            let newest = newest.filter(|_| is_shared && seat.name.is_none());
            seat.fence_older_than(newest.map_or(now, Index::next));
            seat.given_up = Some(now);
        }
        if !self.all().flat_map(Seat::occupants).any(|it| matches!(it.tenant.owner, Owner::Host(_)))
        {
            self.reservations.clear();
        }
        // A release can name nobody in a seat that is empty.
        if self.all().all(Seat::is_empty) {
            self.all_mut().for_each(|seat| seat.given_up = Some(now));
            self.unlisted.given_up = Some(now);
        }
        !is_shared
    }

    fn end_sharing(&mut self, _: Version) {
        if self.keep_for_guest().is_some() {
            return;
        }
        let seat = &mut self.plain;
        let is_locked =
            seat.occupants().any(|it| it.locks && it.is_connected()) || seat.awaits_locking_guest();
        if let Some(grant) = seat.last_write.and_then(|it| it.grant).filter(|_| !is_locked)
            && let Some(mut holder) = seat.holder.take_if(|it| it.number() < grant)
        {
            seat.fence_older_than(grant);
            // It stays until the writer asks for the seat, to keep anonymous clients off the disk.
            (holder.locks, holder.tenant.is_connected) = (false, false);
            seat.holder = Some(holder);
        }
    }

    fn note_new_era(&mut self) {
        (self.unlisted.given_up, self.roll) = Default::default();
        for seat in self.all_mut() {
            (seat.given_up, seat.absent_with) = (None, None);
            seat.line.clear();
            seat.holder.iter_mut().for_each(|holder| holder.tenant.is_connected = false);
        }
    }
}

impl Validate for Table {
    fn validate(&self) -> Validity {
        at_most(self.named.len().max(self.hosts.len()), SEATS_MAX)?;
        self.hosts.iter().try_for_each(Host::validate).and(self.reservations.validate())?;
        self.roll.validate()?;
        self.all().chain([&self.unlisted]).try_for_each(|seat| {
            seat_name(&seat.name).and(at_most(seat.line.len(), LINE_MAX))?;
            seat.occupants()
                .chain(&seat.saved)
                .try_for_each(|it| it.tenant.validate().and(it.path.max(it.newest).validate()))
        })
    }
}
