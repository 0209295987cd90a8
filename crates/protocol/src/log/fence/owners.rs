//! The changes by which a grant comes to a seat: a claim, a guest's opening of a disk, and a first write.

use super::occupant::{Errand, Occupant};
use super::seat::{Patience, Seat};
use super::table::Table;
use super::{Fences, Now};
use crate::mutants::{self, Mutant};
use crate::types::fence::{
    Applicant, Authority, ClaimKind, ClaimTerms, Client, Ending, FenceChange, Fenced, FencingToken,
    GrantId, GuestId, Memory, Newcomer, Owner, Plug, SeatId, SeatRequest,
};
use crate::types::ids::GatewayId;
use crate::types::outcome::Failure;
use crate::types::position::Index;
use crate::types::version::Version;

impl Fences {
    pub(super) fn table(&mut self) -> &mut Table {
        self.table.as_mut().expect("the log has been raised to version 20")
    }

    pub(super) fn change_seats(
        &mut self,
        now: Now,
        version: Version,
        gateway: GatewayId,
        change: &FenceChange,
    ) -> Result<(), Failure> {
        let client = |who: &Applicant| Client { gateway, host: who.host.clone() };
        match *change {
            FenceChange::Join { ref applicant, born, guest, plug } => {
                self.check_applicant(now, applicant, born.unwrap_or(now.grant()))?;
                self.join(now, applicant, client(applicant), born, (guest, plug))
            }
            FenceChange::Acquire { ref applicant, terms, since, waited_since } => {
                let patience = Patience { now: now.index, spent_since: waited_since };
                let seat = self.table().get(SeatId::of(applicant.seat.as_deref()));
                if since.era != now.era || seat.newest_claim() > since.number {
                    return Err(Failure::Held);
                }
                self.claim(now, version, applicant, client(applicant), terms, patience)
            }
            FenceChange::Reopen { ref applicant, grant }
            | FenceChange::Show { ref applicant, grant } => {
                self.check_applicant(now, applicant, grant)?;
                let is_shown = matches!(change, FenceChange::Show { .. });
                self.open(now.index, applicant, client(applicant), grant.number, is_shown)
            }
            FenceChange::Occupy { token, ref request } => {
                self.check_inherited(token, request.newcomer.as_ref())?;
                let is_seated = self.check_writer(now, gateway, token)?;
                let host = token.host.filter(|_| token.is_of_host()).map(Owner::Host);
                let token = self.for_seats(token)?;
                self.take(now.index, gateway, (token, host), request, is_seated)
                    .inspect_err(|failure| self.note_refusal(gateway, token, *failure))?;
                if self.is_shared() { Err(Failure::Shared) } else { Ok(()) }
            }
            FenceChange::Present { token, guest, reach } => {
                let splits = self.table().splits;
                if let Some((seat, grant)) = self.seat_of(now, token)
                    && let Some(occupant) = seat.occupant(grant)
                {
                    occupant.seen = now.index;
                    if occupant.may_belong_to(guest) {
                        occupant.tenant.owner = Owner::of(guest);
                    }
                    splits.note_presence(now.index, occupant, reach);
                }
                Ok(())
            }
            FenceChange::EndHandovers { token, ending } => {
                if let Some((seat, grant)) = self.seat_of(now, token) {
                    seat.end_handovers_of(grant);
                    seat.note_ending(now.index, grant, ending);
                }
                Ok(())
            }
            _ => self.change_seats(now, version, gateway, &change.for_version_20(now.grant())),
        }
    }

    fn seat_of(&mut self, now: Now, token: FencingToken) -> Option<(&mut Seat, Index)> {
        let authority = self.for_seats(token).ok()?.authority;
        let Authority::Granted { seat, grant, .. } = authority else { return None };
        self.check_access(now, token).ok()?;
        Some((self.table().listed(seat)?, grant))
    }

    /// Gives a guest a lock on a disk that nobody else uses. Its former selves do not count against its latest run.
    fn join(
        &mut self,
        now: Now,
        who: &Applicant,
        client: Client,
        born: Option<GrantId>,
        (guest, plug): (GuestId, Plug),
    ) -> Result<(), Failure> {
        let (name, has_seat) = (who.seat.as_deref(), who.seat.is_some() || !self.is_shared());
        let opened = Occupant::new(now.grant(), Owner::Guest(guest), true, Errand::Opened);
        let (id, opened) =
            (SeatId::of(name), Occupant { run: plug.run, ..opened.connected_from(client) });
        let is_former = |it: &Occupant| it.belongs_to(Some(guest));
        if let Some(seat) = self.table().listed(id)
            && has_seat
            && plug.is_latest
            && born.is_none()
            && seat.occupants().all(|it| is_former(it) || !it.is_connected())
        {
            let may_write = |it: &Occupant| it.errand != Errand::Opened || it.is_connected();
            if seat.occupants().any(|it| is_former(it) && may_write(it)) {
                seat.saved = None;
                return self.give(now.index, id, name, opened);
            }
            // The disk may be one that is only read, and then its other readers must not be fenced.
            seat.line.retain(|it| !is_former(it));
        }
        let seat = self.table().get(id);
        let is_free = seat.source().is_none() && born.is_none_or(|it| seat.floor <= it.number);
        if has_seat
            && is_free
            && !mutants::active(Mutant::LockOnlyByWriting)
            && let Ok(seat) = self.table().list(id, name)
        {
            seat.line_up(opened);
        }
        Ok(())
    }

    fn claim(
        &mut self,
        now: Now,
        version: Version,
        who: &Applicant,
        client: Client,
        terms: ClaimTerms,
        patience: Patience,
    ) -> Result<(), Failure> {
        let (ClaimTerms { kind, guest, locks, is_trial, memory, .. }, name) =
            (terms, who.seat.as_deref());
        let id = SeatId::of(name);
        self.check_claimant(now, who)?;
        self.table().check_room(id)?;
        self.check_terms(now, version, id, &client, terms, patience)?;
        if is_trial {
            return Ok(());
        }
        let claimant = |errand| Occupant::new(now.grant(), Owner::of(guest), locks, errand);
        let seat = self.table().list(id, name)?;
        match kind {
            ClaimKind::Start | ClaimKind::Unattended => seat.saved = None,
            ClaimKind::Seize | ClaimKind::Restore { .. } if version >= Version::FACTS => {
                seat.keep_saved_run()
            }
            _ => {}
        }
        match kind {
            ClaimKind::Handover => {
                seat.end_open_handovers(guest, memory);
                let has_source = seat.source().is_some();
                seat.line_up(claimant(Errand::Handover { has_source, waits_since: None }));
            }
            ClaimKind::PostCopy => {
                seat.end_open_handovers(guest, memory);
                seat.line_up(claimant(Errand::PostCopy));
            }
            // Its process runs already, and its gateway will say when that ends.
            ClaimKind::Start | ClaimKind::Unattended | ClaimKind::Restore { .. }
                if guest.is_some() =>
            {
                self.give(now.index, id, name, claimant(Errand::Seated).connected_from(client))?;
                if id != SeatId::NONE {
                    self.table().fence_plain_seat_of(guest);
                }
            }
            _ => {
                if version < Version::FACTS {
                    seat.given_up = Some(now.index);
                }
                self.give(now.index, id, name, claimant(Errand::Seated))?
            }
        }
        Ok(())
    }

    /// Requires that a claim displaces only whom it may.
    fn check_terms(
        &mut self,
        now: Now,
        version: Version,
        id: SeatId,
        client: &Client,
        terms: ClaimTerms,
        patience: Patience,
    ) -> Result<(), Failure> {
        let ClaimTerms { kind, guest, memory, .. } = terms;
        // Version 20 takes every process of the guest for the claimant.
        let is_here = |it: &Occupant| {
            version < Version::FACTS
                || it.tenant.client.as_ref().is_some_and(|it| it.gateway == client.gateway)
        };
        let is_own_opening = |it: &Occupant| {
            it.errand == Errand::Opened && it.belongs_to(guest) && it.run.is_none() && is_here(it)
        };
        if let ClaimKind::Restore { saved_here } = kind
            && !self.is_unchanged_since_save(now, id, client, terms, saved_here)
        {
            // That process has seen none of the writes, so it must not pass for a run that was saved.
            let is_real = !terms.is_trial || version < Version::FACTS;
            let seat = self.table().listed(id).into_iter().filter(|_| is_real);
            seat.for_each(|seat| seat.line.retain(|it| !(is_own_opening(it) && it.is_connected())));
            return Err(Fenced::Stale.into());
        }
        if kind.is_handover()
            && memory != Memory::Unmarked
            && !self.valid_occupants(now).any(|it| it.has_run(terms))
            && !mutants::active(Mutant::RestoreStaleMemory)
        {
            return Err(Fenced::Replaced.into());
        }
        let table = self.table();
        let mut members = table.get(id).occupants().filter(|it| it.errand != Errand::Opened);
        let source = members.find(|it| it.is_connected() || !kind.is_handover());
        if id != SeatId::NONE
            && !matches!(kind, ClaimKind::Seize | ClaimKind::Start | ClaimKind::Unattended)
            && source.is_some_and(|it| table.splits.keep_out(it, table.plain.last_write))
        {
            return Err(Fenced::CutOff.into());
        }
        let seat = table.get(id);
        match kind {
            _ if mutants::active(Mutant::IgnoreOwner) => Ok(()),
            ClaimKind::Seize => Ok(()),
            ClaimKind::Start => seat.check_left(patience, |it| !it.belongs_to(guest), guest),
            ClaimKind::Unattended | ClaimKind::Restore { .. } => {
                // A former self at another machine may run on while its gateway is silent.
                let mut selves =
                    seat.occupants().filter(|it| it.is_connected() && it.belongs_to(guest));
                let yielding = guest.filter(|_| selves.all(is_here));
                seat.check_left(patience, |it| !is_own_opening(it), yielding)
            }
            ClaimKind::Handover | ClaimKind::PostCopy => {
                let is_anothers = |it: &Occupant| {
                    guest.zip(it.tenant.owner.guest()).is_some_and(|it| it.0 != it.1)
                };
                seat.check_left(patience, is_anothers, None)
            }
        }
    }

    /// Those of any seat that have been neither fenced nor ended. A guest's seat changes with the volume's access.
    fn valid_occupants(&self, now: Now) -> impl Iterator<Item = &Occupant> {
        let seats = self.table.iter().flat_map(|it| it.all());
        let unfenced =
            seats.flat_map(|seat| seat.occupants().filter(|it| it.number() >= seat.floor));
        unfenced.filter(move |it| !self.has_ended(now, it))
    }

    fn has_ended(&self, now: Now, it: &Occupant) -> bool {
        it.tenant.grant.era != now.era || it.number() < self.ended
    }

    /// Whether the guest's run had seen every write when it ended, or the operator has given the seat up since.
    fn is_unchanged_since_save(
        &self,
        now: Now,
        id: SeatId,
        client: &Client,
        terms @ ClaimTerms { guest, memory, .. }: ClaimTerms,
        saved_here: Option<bool>,
    ) -> bool {
        let table = self.table.as_ref().expect("the log has been raised to version 20");
        let (last, seat) = (table.plain.last_write, table.get(id));
        // Memory that was saved at this machine must not pass for what a later run has saved elsewhere.
        // The hook knows of that from libvirt's log, even if no gateway was told.
        let was_saved = |it: &Occupant| {
            let ran_here = it.tenant.client.as_ref() == Some(client);
            match it.ending {
                Some(Ending::Saved) => ran_here || saved_here != Some(true),
                Some(Ending::SavedWithMark) => true,
                Some(Ending::Stopped) => false,
                None => ran_here && saved_here != Some(false),
            }
        };
        let has_seen_all = |it: &Occupant| {
            // A run that the log takes for connected may have ended with its machine.
            let until = match it.errand {
                Errand::Seated => Some(it.path),
                _ => (!it.is_connected()).then_some(it.path),
            };
            match last {
                Some(last) => {
                    was_saved(it) && (last.grant == Some(it.number()) || Some(last.index) <= until)
                }
                // A clone, or a copy that has been promoted, may be unwritten and yet not what any run has seen.
                None => until.is_some(),
            }
        };
        let is_here = |it: &Occupant| seat.occupants().any(|own| own.number() == it.number());
        let saved = seat.saved.iter().filter(|it| !self.has_ended(now, it));
        let mut runs = self.valid_occupants(now).chain(saved).filter(|it| {
            it.has_run(terms) && (it.belongs_to(guest) || it.may_belong_to(guest) && is_here(it))
        });
        let may_be_older = memory == Memory::Unmarked
            && seat.unmarked_save.zip(last).is_some_and(|(saved, it)| it.index > saved);
        let is_given_up = seat.given_up.is_some_and(|at| last.is_none_or(|it| it.index <= at))
            && !seat.holder.iter().any(Occupant::is_bound);
        is_given_up
            || !may_be_older && runs.any(has_seen_all)
            || mutants::active(Mutant::RestoreStaleMemory)
    }

    fn open(
        &mut self,
        now: Index,
        who: &Applicant,
        client: Client,
        grant: Index,
        is_shown: bool,
    ) -> Result<(), Failure> {
        let needs_certificate = self.needs_certificate(who);
        let seat = self.table().listed(SeatId::of(who.seat.as_deref()));
        let Some(seat) = seat.filter(|it| it.occupants().any(|it| it.number() == grant)) else {
            return if is_shown { Err(Fenced::Replaced.into()) } else { Ok(()) };
        };
        let occupant = seat.occupant(grant).expect("it has been found");
        if needs_certificate && !occupant.is_bound() {
            return Err(Fenced::NeedsCertificate.into());
        }
        let had_left = !occupant.is_connected() && (occupant.is_bound() || !occupant.is_heir());
        occupant.open(client, now, is_shown)?;
        if had_left {
            seat.end_earlier_handovers(grant);
        }
        Ok(())
    }

    /// Gives its seat to a grant that is newer than the holder, or to a newer path of the holder. The grant may be
    /// that of a registered `host`.
    fn take(
        &mut self,
        now: Index,
        gateway: GatewayId,
        (token, host): (FencingToken, Option<Owner>),
        request: &SeatRequest,
        is_seated: bool,
    ) -> Result<(), Failure> {
        let Authority::Granted { seat: id, grant, path } = token.authority else { return Ok(()) };
        let (splits, last) = (self.table().splits, self.table().plain.last_write);
        let id = self.table().resolve(id);
        let admit = |member: &mut Occupant| match id {
            SeatId::NONE => Ok(()),
            // Another of its paths may yet answer the roll call.
            _ if host.is_some()
                && request.waited_since.is_none()
                && splits.has_missed(member, request.reach, last) =>
            {
                Err(Failure::Occupied(now))
            }
            _ => Ok(splits.admit(now, member, request.reach, last)?),
        };
        let patience = Patience { now, spent_since: request.waited_since };
        if let Some(seat) = self.table().listed(id) {
            seat.occupant(grant).map_or(Ok(()), admit)?;
            if is_seated || seat.switch_path(grant, path)? {
                return Ok(());
            }
        }
        let (mut holder, name) = match &request.newcomer {
            None => {
                let seat = self.table().listed(id).ok_or(Fenced::Replaced)?;
                (seat.call_heir(grant, path, patience)?, None)
            }
            Some(who) => {
                let who =
                    &Newcomer { first_use: host.map_or(who.first_use, |_| grant), ..who.clone() };
                let owner = host.unwrap_or(Owner::of(who.guest));
                self.check_arrival(gateway, id, who)?;
                let seat = self.table().get(id);
                seat.check_newcomer(grant, who, patience, request.was_quiet)?;
                let listed = seat.occupants().find(|it| it.number() == grant);
                listed.map_or(Ok(()), |it| it.check_path(path))?;
                let cleared = listed.map_or(who.born.unwrap_or(grant), |it| it.cleared);
                let (grant, host) = (GrantId { era: token.era, number: grant }, who.host.clone());
                let locks = who.locks || seat.awaits_locking_guest();
                let holder = Occupant::new(grant, owner, locks, Errand::Seated);
                let mut holder =
                    Occupant { cleared, is_plugged: who.guest.is_some(), run: who.run, ..holder };
                admit(&mut holder)?;
                (holder.connected_from(Client { gateway, host }), who.seat.clone())
            }
        };
        holder.move_to(path);
        self.give(now, id, name.as_deref(), holder)
    }

    /// A process may be older than its grant, and must then not pass for newer than those that have replaced it.
    fn check_arrival(
        &mut self,
        gateway: GatewayId,
        id: SeatId,
        who: &Newcomer,
    ) -> Result<(), Fenced> {
        let born = if who.is_inherited { Some(Index(0)) } else { who.born };
        let floor = self.table().get(id).floor;
        let is_replaced = born.is_some_and(|it| it < floor)
            && !mutants::active(Mutant::ForgetArrival)
            || who.is_inherited && self.had_replaced_processes_of(gateway);
        if is_replaced { Err(Fenced::Replaced) } else { Ok(()) }
    }

    /// A process from release 0.3 is older than every detachment, although its grant may follow one.
    fn check_inherited(&self, token: FencingToken, who: Option<&Newcomer>) -> Result<(), Fenced> {
        let is_detached = who.is_some_and(|it| it.is_inherited)
            && token.attachment.gateway().is_some_and(|it| self.detached.contains_key(&it));
        if is_detached { Err(Fenced::Detached) } else { Ok(()) }
    }

    fn give(
        &mut self,
        now: Index,
        id: SeatId,
        name: Option<&str>,
        holder: Occupant,
    ) -> Result<(), Failure> {
        if id == SeatId::NONE {
            self.table().fence_older_than(holder.number());
        }
        self.table().list(id, name)?.give_to(Occupant { seen: now, ..holder });
        self.note_new_holder(now, id);
        Ok(())
    }
}
