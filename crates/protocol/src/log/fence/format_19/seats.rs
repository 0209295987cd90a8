//! Which grant may write in each of a volume's seats, and by which path.
//!
//! Grants and paths are indexes of the log, so "older" is a comparison, and a seat needs no list of
//! those that it has shut out.

use serde::{Deserialize, Serialize};

use super::marks::Marks;
use crate::log::fence::seat::LastWrite;
use crate::log::fence::table::SeatRules;
use crate::mutants::{self, Mutant};
use crate::types::fence::{Authority, Client, Fenced, GrantId, Owner, SeatId, SeatStatus, Tenant};
use crate::types::outcome::Failure;
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, at_most, seat_name};
use crate::types::version::Version;

const SEATS_MAX: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Occupant {
    pub(super) tenant: Tenant,
    /// The grant's earlier paths have ended.
    pub(super) path: Index,
    /// The path that was opened last, which may be a tool's.
    pub(super) newest: Index,
    /// Whether no process may take the seat while it is connected.
    pub(super) locks: bool,
}

impl Occupant {
    pub(super) fn new(
        grant: GrantId,
        path: Index,
        client: Option<Client>,
        locks: bool,
    ) -> Occupant {
        let tenant = Tenant {
            grant,
            is_connected: client.is_some(),
            client,
            owner: Owner::Process,
            is_cut_off: false,
        };
        Occupant { tenant, path, newest: path, locks }
    }

    fn on(&self, path: Index) -> Occupant {
        let moved = Occupant::new(self.tenant.grant, path, self.tenant.client.clone(), self.locks);
        Occupant { newest: self.newest.max(path), ..moved }
    }

    pub(super) fn is_bound(&self) -> bool {
        self.tenant.client.is_some()
    }

    fn has_lock(&self) -> bool {
        self.locks && self.tenant.is_connected
    }

    pub(super) fn number(&self) -> Index {
        self.tenant.grant.number
    }

    fn check_path(&self, path: Index) -> Result<(), Fenced> {
        let has_ended = path < self.path && !mutants::active(Mutant::KeepOldPath);
        if has_ended { Err(Fenced::OldPath) } else { Ok(()) }
    }

    /// Admits a new path, if the grant is `client`'s or nobody's yet. One that `may_be_a_tool`'s leaves
    /// the present path alone until it asks for the seat.
    pub(super) fn open(
        &mut self,
        client: Client,
        path: Index,
        may_be_a_tool: bool,
    ) -> Result<(), Fenced> {
        let is_anothers = self.tenant.client.as_ref().is_some_and(|bound| *bound != client);
        if is_anothers && !mutants::active(Mutant::ShareGrant) {
            return Err(Fenced::Bound);
        }
        let has_left = !self.tenant.is_connected && !mutants::active(Mutant::LockOnlyByWriting);
        if !may_be_a_tool || self.tenant.client.is_none() || has_left {
            *self = Occupant::new(self.tenant.grant, path, Some(client), self.locks);
        }
        self.newest = path;
        Ok(())
    }

    /// Ends the paths from `oldest` to `path`, unless an older one may still be in use.
    /// If none is left, all before `now` have ended, which dates the departure. Version 18 has no such date.
    pub(super) fn leave(&mut self, oldest: Index, path: Index, now: Option<Index>) {
        if (oldest..=path).contains(&self.path) {
            self.tenant.is_connected &= path < self.newest;
            self.path = now.filter(|_| !self.tenant.is_connected).unwrap_or(path.next());
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Seat {
    pub(super) name: Option<String>,
    /// Older grants never write again.
    pub(super) floor: Index,
    pub(super) last_write: Option<LastWrite>,
    /// Its grant is the floor, unless it is [presumed](Seat::presume_handover), or has been
    /// [fenced](Seats::end_sharing) and only keeps anonymous clients out.
    pub(super) holder: Option<Occupant>,
    pub(super) heir: Option<Occupant>,
    pub(super) marks: Marks,
}

impl Seat {
    pub(super) fn has_holder(&self) -> bool {
        self.holder.is_some()
    }

    /// Whether it has been claimed with a lock, and nobody has shown that grant.
    pub(super) fn awaits_locking_guest(&self) -> bool {
        self.holder.as_ref().is_some_and(|it| it.locks && !it.is_bound())
    }

    /// The newest that has had the seat, or is to have it.
    pub(super) fn newest_grant(&self) -> Index {
        self.occupants().map(Occupant::number).fold(self.floor, Ord::max)
    }

    pub(super) fn has_changed_hands_since(&self, entry: Index) -> bool {
        self.floor > entry && !mutants::active(Mutant::ForgetArrival)
    }

    /// Says whether `grant` holds the seat. It fails if that path of the grant can never write.
    pub(super) fn is_held_by(&self, grant: Index, path: Index) -> Result<bool, Fenced> {
        match &self.holder {
            Some(holder) if holder.number() == grant && grant >= self.floor => {
                holder.check_path(path).map(|()| path <= holder.path && grant <= self.floor)
            }
            _ if grant >= self.floor => Ok(false),
            _ if mutants::active(Mutant::SpareFormerWriter) => Ok(true),
            _ => Err(Fenced::Replaced),
        }
    }

    /// The holder or the heir, if that is `grant`.
    pub(super) fn occupant(&mut self, grant: Index) -> Option<&mut Occupant> {
        self.holder.iter_mut().chain(&mut self.heir).find(|it| it.number() == grant)
    }

    /// Requires that a newcomer has missed no write since its `first_use`, and that the holder has gone
    /// or has had time to show that it is at work.
    fn check_quiet(&self, grant: Index, first_use: Index, has_waited: bool) -> Result<(), Failure> {
        // It may have written without the seat, while the volume was shared.
        let missed = self.last_write.filter(|it| it.index > first_use && it.grant != Some(grant));
        if missed.is_some() && !mutants::active(Mutant::TakeAfterStaleRead) {
            return Err(Fenced::Outrun.into());
        }
        // Nothing says when an anonymous writer has gone.
        let is_held = self.holder.as_ref().is_some_and(|it| it.tenant.is_connected)
            || self.last_write.is_some_and(|it| it.grant.is_none());
        let must_wait = is_held && !has_waited && !mutants::active(Mutant::TakeWithoutWaiting);
        if must_wait { Err(Failure::Held) } else { Ok(()) }
    }

    /// A source that still writes when its destination does was resumed, so the migration has been aborted.
    pub(super) fn check_handover(
        &mut self,
        now: Index,
        grant: Index,
        has_waited: bool,
    ) -> Result<(), Failure> {
        let is_locked = self.holder.as_ref().is_some_and(Occupant::has_lock);
        self.marks.heir_waits_since = self.marks.heir_waits_since.or(is_locked.then_some(now));
        self.marks
            .heir_waits_since
            .map_or(Ok(()), |since| self.check_quiet(grant, since, has_waited))
    }

    /// Requires that a process may take the seat.
    ///
    /// A lock that no claim has made yields to one that `is_guest`, since its successor makes none either.
    /// The heir's lock yields to one that `may_be_source` of its migration, unless the holder was there later.
    pub(super) fn check_free(
        &self,
        grant: Index,
        first_use: Index,
        has_waited: bool,
        is_guest: bool,
        may_be_source: bool,
    ) -> Result<(), Failure> {
        self.check_quiet(grant, first_use, has_waited)?;
        let is_source = may_be_source
            && self.holder.as_ref().is_none_or(|it| !it.tenant.is_connected && it.path <= grant);
        let holder = self.holder.iter().filter(|_| !(is_guest && self.has_unclaimed_lock()));
        // A migrated guest is the heir until its first write.
        let heir = self.heir.iter().filter(|it| !(is_source && grant < it.number()));
        if holder.chain(heir).any(Occupant::has_lock) { Err(Fenced::Locked.into()) } else { Ok(()) }
    }

    /// Whether the holder is a guest that was given the disk while it ran.
    fn has_unclaimed_lock(&self) -> bool {
        self.holder.as_ref().is_some_and(|it| Some(it.number()) == self.marks.unclaimed)
    }

    pub(super) fn note_unclaimed_lock(&mut self) {
        self.marks.unclaimed = self.holder.as_ref().map(Occupant::number);
    }

    pub(super) fn give_to(&mut self, holder: Occupant) {
        self.fence_older_than(holder.number());
        self.heir.take_if(|heir| heir.number() == holder.number());
        self.holder = Some(holder);
    }

    fn fence_older_than(&mut self, grant: Index) {
        self.floor = self.floor.max(grant);
        for place in [&mut self.holder, &mut self.heir] {
            place.take_if(|it| it.number() < grant);
        }
    }

    pub(super) fn promise_to(&mut self, heir: Occupant) {
        self.marks.heir_waits_since = None;
        self.heir = Some(heir);
    }

    /// Makes room for another handover, if the last one seems to have been completed: its guest may run
    /// without having written. So it seems if the holder has left since that was claimed. The log may never
    /// have heard of the source, and then it seems so if the new one is for another `client`.
    ///
    /// The floor stays, so that a source which still runs is not fenced.
    pub(super) fn presume_handover(&mut self, client: &Client) {
        let holder = self.holder.as_ref();
        let has_arrived = |heir: &mut Occupant| {
            let moves_on = heir.tenant.client.as_ref() != Some(client);
            heir.tenant.is_connected
                && !holder.is_some_and(|it| it.tenant.is_connected)
                && (moves_on || holder.is_some_and(|it| it.path > heir.number()))
        };
        if let Some(heir) = self.heir.take_if(has_arrived) {
            self.holder = Some(heir);
        }
    }

    /// Seats the heir if it is the `guest` that is migrated next, and its source has left.
    pub(super) fn complete_handover(&mut self, guest: GrantId) {
        let has_left = !self.holder.as_ref().is_some_and(|it| it.tenant.is_connected);
        if let Some(heir) =
            self.heir.take_if(|it| it.tenant.grant == guest && it.is_bound() && has_left)
        {
            self.give_to(heir);
        }
    }

    /// Undoes a presumed handover, if `grant` is that of its source, which was only reconnecting.
    pub(super) fn note_return(&mut self, grant: GrantId) {
        if let Some(presumed) = self.presumed().filter(|_| grant.number == self.floor) {
            self.holder = Some(Occupant::new(grant, grant.number, None, presumed.locks));
        }
    }

    /// The presumed holder on `path`, if this is its grant.
    pub(super) fn presumed_holder(&self, grant: Index, path: Index) -> Option<Occupant> {
        self.presumed().filter(|it| it.number() == grant).map(|it| it.on(path))
    }

    fn presumed(&self) -> Option<&Occupant> {
        self.holder.as_ref().filter(|it| it.number() > self.floor)
    }

    /// Moves the holder to a newer path, and says whether `grant` is the holder. It fails if an older
    /// path has written since this one opened: that one is in use, and this one may have read old data.
    pub(super) fn switch_path(&mut self, grant: Index, path: Index) -> Result<bool, Fenced> {
        let Some(holder) = self.holder.as_mut().filter(|it| it.number() == grant) else {
            return Ok(false);
        };
        if self
            .last_write
            .is_some_and(|it| it.index > path && it.grant == Some(grant) && it.path < path)
        {
            return Err(Fenced::OldPath);
        }
        *holder = holder.on(path);
        Ok(true)
    }

    /// The heir on `path`, if this is its grant.
    pub(super) fn heir(&self, grant: Index, path: Index) -> Result<Occupant, Fenced> {
        let heir = self.heir.as_ref().filter(|it| it.number() == grant).ok_or(Fenced::Replaced)?;
        heir.check_path(path).map(|()| heir.on(path))
    }

    fn occupants(&self) -> impl Iterator<Item = &Occupant> {
        self.holder.iter().chain(&self.heir)
    }

    fn is_empty(&self) -> bool {
        self.occupants().next().is_none()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::log::fence) struct Seats {
    /// That of the volume's plain name. Every write counts as one of this seat's.
    pub(super) plain: Seat,
    pub(super) named: Vec<(SeatId, Seat)>,
    /// Stands for every seat that is not listed. It has the highest floor of those that were dropped.
    pub(super) unlisted: Seat,
}

impl Seats {
    pub(super) fn get(&self, id: SeatId) -> &Seat {
        match id {
            SeatId::NONE => &self.plain,
            _ => self.named.iter().find(|it| it.0 == id).map_or(&self.unlisted, |it| &it.1),
        }
    }

    pub(super) fn listed(&mut self, id: SeatId) -> Option<&mut Seat> {
        match id {
            SeatId::NONE => Some(&mut self.plain),
            _ => self.named.iter_mut().find(|it| it.0 == id).map(|it| &mut it.1),
        }
    }

    /// Lists a seat, if need be in place of the one that has been empty for longest.
    pub(super) fn list(&mut self, id: SeatId, name: Option<&str>) -> Result<&mut Seat, Failure> {
        if self.listed(id).is_none() {
            let seat = Seat { name: name.map(String::from), ..self.unlisted.clone() };
            if self.named.len() >= SEATS_MAX {
                let empty = self.named.iter().enumerate().filter(|(_, it)| it.1.is_empty());
                let (at, _) =
                    empty.min_by_key(|(_, it)| it.1.floor).ok_or(Failure::TooManySeats)?;
                self.unlisted.floor = self.unlisted.floor.max(self.named.remove(at).1.floor);
            }
            self.named.push((id, seat));
        }
        Ok(self.listed(id).expect("it has just been listed"))
    }

    fn all(&self) -> impl Iterator<Item = &Seat> {
        std::iter::once(&self.plain).chain(self.named.iter().map(|(_, seat)| seat))
    }

    fn all_mut(&mut self) -> impl Iterator<Item = &mut Seat> {
        std::iter::once(&mut self.plain).chain(self.named.iter_mut().map(|(_, seat)| seat))
    }

    /// Whoever writes a volume that is not shared fences all older grants, in whichever seat.
    pub(super) fn fence_older_than(&mut self, grant: Index) {
        self.all_mut().for_each(|seat| seat.fence_older_than(grant));
        self.unlisted.fence_older_than(grant);
    }
}

impl SeatRules for Seats {
    fn is_held_by(&self, seat: SeatId, grant: Index, path: Index) -> Result<bool, Fenced> {
        self.get(seat).is_held_by(grant, path)
    }

    fn has_holder(&self) -> bool {
        self.plain.has_holder()
    }

    fn leave(&mut self, now: Index, version: Version, authority: Authority, oldest: Index) {
        if let Authority::Granted { seat, grant, path } = authority
            && let Some(occupant) = self.listed(seat).and_then(|it| it.occupant(grant))
        {
            occupant.leave(oldest, path, (version >= Version::SAFEGUARDS).then_some(now));
        }
    }

    fn highest_floor(&self) -> Index {
        self.all().map(|seat| seat.floor).fold(self.unlisted.floor, Ord::max)
    }

    fn note_write(&mut self, index: Index, authority: Authority) {
        let (id, write) = match authority {
            Authority::Granted { seat, grant, path } => {
                (seat, LastWrite { index, grant: Some(grant), path })
            }
            _ => (SeatId::NONE, LastWrite { index, grant: None, path: Index(0) }),
        };
        self.plain.last_write = Some(write);
        self.listed(id).into_iter().for_each(|seat| seat.last_write = Some(write));
    }

    /// The last write of the shared volume counts as a takeover, unless that would break a lock.
    fn end_sharing(&mut self, version: Version) {
        if version < Version::SAFEGUARDS {
            return;
        }
        let seat = &mut self.plain;
        let is_locked = seat.occupants().any(Occupant::has_lock) || seat.awaits_locking_guest();
        if let Some(grant) = seat.last_write.and_then(|it| it.grant).filter(|_| !is_locked)
            && let Some(mut holder) = seat.holder.take_if(|it| it.number() < grant)
        {
            seat.fence_older_than(grant);
            // It stays until the writer asks for the seat, to keep anonymous clients off the disk.
            (holder.locks, holder.tenant.is_connected) = (false, false);
            seat.holder = Some(holder);
        }
    }

    /// Empties the seats of these `grants`, and ends the writes there of all grants before `now`. If it
    /// `spares_seatless` writers, as on a shared volume, the plain seat's floor only passes its own grants.
    fn release(
        &mut self,
        now: Index,
        version: Version,
        grants: &[GrantId],
        is_shared: bool,
    ) -> bool {
        let spares_seatless = is_shared && version >= Version::SAFEGUARDS;
        let is_named = |it: &Occupant| {
            grants.contains(&it.tenant.grant) || mutants::active(Mutant::ReleaseAnyHolder)
        };
        for seat in self.all_mut().filter(|seat| seat.occupants().any(is_named)) {
            let newest = seat.occupants().map(Occupant::number).max();
            let newest = newest.filter(|_| spares_seatless && seat.name.is_none());
            seat.fence_older_than(newest.map_or(now, Index::next));
        }
        !spares_seatless
    }

    /// Every grant has ended. The holders stay, to keep anonymous clients off their guests' disks.
    fn note_new_era(&mut self) {
        for seat in self.all_mut() {
            seat.heir = None;
            seat.holder.iter_mut().for_each(|holder| holder.tenant.is_connected = false);
        }
    }

    fn status(&self) -> Vec<SeatStatus> {
        let tenant = |it: &Option<Occupant>| it.as_ref().map(|it| it.tenant.clone());
        let status = |Seat { name, holder, heir, .. }: &Seat| SeatStatus {
            name: name.clone(),
            holder: tenant(holder),
            heir: tenant(heir),
        };
        self.all().filter(|seat| !seat.is_empty()).map(status).collect()
    }
}

impl Validate for Seats {
    fn validate(&self) -> Validity {
        at_most(self.named.len(), SEATS_MAX)?;
        self.all().chain([&self.unlisted]).try_for_each(|seat| {
            seat_name(&seat.name)?;
            seat.occupants()
                .try_for_each(|it| it.tenant.validate().and(it.path.max(it.newest).validate()))
        })
    }
}
