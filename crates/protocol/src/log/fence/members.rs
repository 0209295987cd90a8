//! Keeps a shared volume's writers out once they have lost a split, from version 21 on.
//!
//! The `roll` says which gateways and hosts have missed a loss. A seat remembers where its memory ran at that
//! moment, so the verdict reaches a migration's destination. A grant that no seat lists is judged by its age.
//! See `journal/a-split-is-judged-at-the-loss.md`.

use super::occupant::{Errand, Occupant};
use super::roll::{MemberId, Roll};
use super::seat::Seat;
use super::table::Table;
use super::{Fences, Now};
use crate::log::Write;
use crate::mutants::{self, Mutant};
use crate::types::fence::{
    Applicant, Authority, ClaimKind, FenceChange, Fenced, FencingToken, MusterAnswer, NameHash,
    Owner, SeatId, SeatRequest,
};
use crate::types::ids::{GatewayId, Site};
use crate::types::outcome::Failure;
use crate::types::position::Index;
use crate::types::version::Version;

/// The holder of a token that has a grant.
#[derive(Clone, Copy)]
struct Writer {
    member: MemberId,
    seat: SeatId,
    grant: Index,
}

impl Occupant {
    fn member(&self) -> Option<MemberId> {
        match self.tenant.owner {
            Owner::Host(name) => Some(MemberId::Host(name)),
            _ => self.tenant.client.as_ref().map(|it| MemberId::Gateway(it.gateway)),
        }
    }
}

impl Seat {
    /// The occupant in which its memory runs, as far as the log can tell.
    fn runner(&self) -> Option<&Occupant> {
        let has_arrived = |it: &&Occupant| {
            it.is_connected() && matches!(it.errand, Errand::Handover { waits_since: Some(_), .. })
        };
        let source = || self.occupants().find(|it| it.is_connected());
        let last = || self.occupants().filter(|it| it.is_bound()).last();
        self.line.iter().rfind(has_arrived).or_else(source).or_else(last)
    }
}

impl Table {
    /// Stores on the seats what the roll has decided.
    fn pass_verdicts(&mut self) {
        let (out, loss) = (self.roll.strike_off(), self.roll.last_loss());
        let Table { plain, named, roll, .. } = self;
        for seat in std::iter::once(plain).chain(named.iter_mut().map(|it| &mut it.1)) {
            if seat.absent_with.take_if(|it| out.contains(it)).is_some() {
                let stale = seat.occupants_mut().filter(|it| it.is_heir() || it.number() < loss);
                stale.for_each(|it| it.tenant.is_cut_off = true);
            }
            seat.absent_with.take_if(|it| roll.is_present(*it));
        }
    }

    /// Says whether the writer may go on without asking for its seat again.
    fn check_standing(&self, Writer { member, seat, grant }: Writer) -> Result<bool, Fenced> {
        let seat = self.get(seat);
        // Without libvirt's hook, a destination is a newcomer that was there before its source left.
        let may_be_heir = || {
            let has_lost = |it: &Occupant| it.tenant.is_cut_off && !it.is_connected();
            seat.name.is_some() && grant < self.roll.last_loss() && seat.holder.iter().any(has_lost)
        };
        let is_out = match seat.occupants().find(|it| it.number() == grant) {
            Some(occupant) => Some(occupant.tenant.is_cut_off),
            None if may_be_heir() => Some(true),
            None => self.roll.is_out(member, grant),
        };
        match is_out {
            Some(true) => Err(Fenced::CutOff),
            Some(false) => Ok(!self.roll.is_awaited(member, grant)),
            None => Ok(false),
        }
    }

    /// The operator lets every writer go on, with a seat or without.
    pub(super) fn resume_all(&mut self) {
        self.roll.forgive_all();
        for seat in self.all_mut() {
            seat.absent_with = None;
            seat.occupants_mut().for_each(|it| it.tenant.is_cut_off = false);
        }
    }
}

impl Fences {
    /// There is none until a site has been lost while the volume was shared.
    fn roll_with_losses(&self) -> Option<&Roll> {
        self.table.as_ref().map(|it| &it.roll).filter(|it| it.last_loss() > Index(0))
    }

    /// Whether a split may count against somebody, with a seat or without.
    pub(crate) fn has_roll(&self) -> bool {
        self.is_shared() && self.table.as_ref().is_some_and(|it| it.roll.ids().next().is_some())
    }

    fn writer(&self, gateway: GatewayId, token: FencingToken) -> Option<Writer> {
        let Authority::Granted { seat, grant, .. } = self.for_seats(token).ok()?.authority else {
            return None;
        };
        let host = token.host.filter(|_| token.is_of_host());
        Some(Writer {
            member: host.map_or(MemberId::Gateway(gateway), MemberId::Host),
            seat,
            grant,
        })
    }

    /// Requires that no split keeps the token out. Says whether that is sure without a request for its seat.
    pub(super) fn check_member(
        &self,
        gateway: GatewayId,
        token: FencingToken,
    ) -> Result<bool, Failure> {
        let writer = self.roll_with_losses().and_then(|_| self.writer(gateway, token));
        Ok(self.table.as_ref().zip(writer).map_or(Ok(true), |(it, own)| it.check_standing(own))?)
    }

    /// No write lands while a member may yet be cleared. Nor is one acknowledged that the loss has interrupted.
    pub(in crate::log) fn check_muster(&self) -> Result<(), Failure> {
        let is_waiting = self.roll_with_losses().is_some_and(Roll::has_absentees);
        if is_waiting { Err(Failure::Mustering) } else { Ok(()) }
    }

    pub(in crate::log) fn has_slow_absentees(&self) -> bool {
        self.roll_with_losses().is_some_and(Roll::has_slow_absentees)
    }

    /// Takes in a write that has been applied.
    pub(in crate::log) fn note_member(&mut self, version: Version, write: &Write) {
        if self.is_shared() && version >= Version::FACTS {
            self.note_use(self.writer(write.origin.gateway, write.token));
        }
    }

    fn note_use(&mut self, writer: Option<Writer>) {
        let table = self.table();
        table.roll.last_user = writer.map(|it| it.member);
        writer.iter().for_each(|it| table.roll.enrol(it.member, None));
        if table.roll.is_settled() {
            return;
        }
        match writer {
            Some(Writer { member, grant, .. }) => table.roll.note_use(member, grant),
            None => table.roll.note_company(None),
        }
        table.pass_verdicts();
        writer.iter().for_each(|it| table.roll.enrol(it.member, None));
    }

    /// Makes the members at the lost `sites` absent, and returns the gateways that are to answer. Unless the
    /// loss `is_dated`, it has begun at some time before, so the last write may have followed it.
    pub(in crate::log) fn begin_muster(
        &mut self,
        now: Now,
        sites: &[Site],
        is_dated: bool,
    ) -> Vec<GatewayId> {
        if !self.is_shared() {
            return Vec::new();
        }
        let ended = self.ended;
        let is_live = |it: &&Occupant| {
            it.tenant.grant.era == now.era && it.number() >= ended && !it.tenant.is_cut_off
        };
        let table = self.table();
        let runner = |seat: &Seat| {
            seat.runner().filter(is_live).and_then(|it| Some((it.member()?, it.site)))
        };
        let is_unseated = |it: &NameHash| table.get(SeatId::of_hash(*it)).is_empty();
        let unseated = table.host_names(now.era).filter(is_unseated);
        let unseated = unseated.map(|it| (MemberId::Host(it), None));
        for (member, site) in Vec::from_iter(table.all().filter_map(runner).chain(unseated)) {
            table.roll.enrol(member, site);
        }
        sites.iter().for_each(|site| table.roll.note_loss(now.index, *site));
        if mutants::active(Mutant::DoubtWinner) {
            Site::BOTH.into_iter().for_each(|site| table.roll.note_loss(now.index, site));
            table.roll.end_wait();
            table.roll.note_company(None);
        }
        for seat in table.all_mut() {
            seat.absent_with = seat.absent_with.or(runner(seat).map(|it| it.0));
        }
        if !is_dated && table.plain.last_write.is_some() {
            table.roll.note_company(table.roll.last_user);
        }
        table.pass_verdicts();

        let mut gateways = Vec::new();
        for member in table.roll.ids() {
            match member {
                MemberId::Gateway(gateway) => gateways.push(gateway),
                MemberId::Host(name) => gateways.extend(table.gateways_of(Some(name))),
            }
        }
        gateways.sort_unstable();
        gateways.dedup();
        gateways
    }

    pub(in crate::log) fn end_muster(&mut self) {
        if self.roll_with_losses().is_some_and(Roll::has_absentees) {
            self.table().roll.end_wait();
            self.table().pass_verdicts();
        }
    }

    /// Takes in what `gateway` says about the entry `loss`.
    pub(super) fn take_answer(
        &mut self,
        now: Now,
        gateway: GatewayId,
        loss: Index,
        answer: MusterAnswer,
    ) -> Result<(), Failure> {
        if self.roll_with_losses().is_none_or(|it| it.last_loss() != loss) {
            return Ok(());
        }
        let (member, is_company) = match answer {
            MusterAnswer::Gateway { site, has_clients } => {
                self.table().roll.hear_gateway(MemberId::Gateway(gateway), site);
                (MemberId::Gateway(gateway), has_clients)
            }
            MusterAnswer::PathOpen { token, .. } | MusterAnswer::PathUsed { token } => {
                self.check_access(now, token)?;
                let writer = self.writer(gateway, token).filter(|_| token.is_of_host());
                let writer = writer.ok_or(Fenced::Detached)?;
                let table = self.table();
                match answer {
                    MusterAnswer::PathOpen { is_slow, .. } => {
                        table.roll.note_open_path(writer.member, token.path(), is_slow)
                    }
                    _ => table.roll.hear_host(writer.member, token.path()),
                }
                (writer.member, table.roll.is_present(writer.member))
            }
        };
        if is_company {
            self.table().roll.note_company(Some(member));
        }
        self.table().pass_verdicts();
        Ok(())
    }

    /// The same as [`change`](Fences::change), and it keeps the roll.
    pub(in crate::log) fn change_with_roll(
        &mut self,
        now: Now,
        version: Version,
        gateway: GatewayId,
        change: &FenceChange,
    ) -> Result<(), Failure> {
        if version < Version::FACTS || !self.is_shared() && self.roll_with_losses().is_none() {
            return self.change(now, version, gateway, change);
        }
        if let FenceChange::Occupy { token, ref request } = *change {
            self.prepare_to_occupy(now, gateway, token, request)?;
        }
        let verdict = self.change(now, version, gateway, change);
        match *change {
            FenceChange::Occupy { token, .. }
                if matches!(verdict, Ok(()) | Err(Failure::Shared)) =>
            {
                self.note_use(self.writer(gateway, token));
            }
            _ if verdict.is_err() => {}
            // A member that starts is company before it has written.
            FenceChange::Acquire { terms, .. }
                if !terms.is_trial
                    && !terms.kind.is_handover()
                    && !matches!(terms.kind, ClaimKind::Restore { .. }) =>
            {
                self.note_use(None)
            }
            FenceChange::Connect { applicant: Applicant { host: Some(ref name), .. }, .. }
                if !self.table().roll.is_in_doubt(MemberId::Host(NameHash::of(name))) =>
            {
                self.table().roll.note_company(None);
                self.table().pass_verdicts();
            }
            FenceChange::Issue { .. }
            | FenceChange::Join { .. }
            | FenceChange::Reopen { .. }
            | FenceChange::Show { .. } => self.table().roll.note_opening(now.index, gateway),
            _ => {}
        }
        verdict
    }

    /// Learns the writer's site, and has it wait for the answers that may yet clear somebody.
    fn prepare_to_occupy(
        &mut self,
        now: Now,
        gateway: GatewayId,
        token: FencingToken,
        request: &SeatRequest,
    ) -> Result<(), Failure> {
        let writer = self.writer(gateway, token).filter(|_| self.check_access(now, token).is_ok());
        let Some(Writer { member, grant, .. }) = writer else { return Ok(()) };
        let table = self.table();
        let is_waiting = table.roll.has_absentees()
            || table.roll.is_awaited(member, grant) && request.waited_since.is_none();
        if is_waiting {
            return Err(Failure::Occupied(now.index));
        }
        if table.roll.is_awaited(member, grant) {
            table.roll.give_up(member);
            table.pass_verdicts();
        }
        table.roll.enrol(member, request.reach.map(|it| it.site));
        match self.check_member(gateway, token) {
            Ok(false) => Err(Failure::Unavailable),
            // The request itself is refused, and that is noted.
            Ok(true) | Err(_) => Ok(()),
        }
    }
}
