//! A volume's registered hosts: one grant for each attachment, whatever paths it opens and wherever.
//!
//! A host reconnects by itself, so connecting takes nothing from anybody, and renews no grant that has ended.
//! For the seats it is a process with a lock that never leaves, and whose first use was its first path.

use serde::{Deserialize, Serialize};

use super::marks::{LastUses, PathWrites, Use};
use super::occupant::{Errand, Occupant};
use super::table::Table;
use super::{Fences, Now};
use crate::log::Write;
use crate::mutants::{self, Mutant};
use crate::types::fence::{
    Applicant, AttachmentEpoch, Authority, Client, Fenced, FencingToken, GrantId, HostAttachment,
    NameHash, Owner, ReservationChange, ReservationReport, SEATS_MAX, SeatId,
};
use crate::types::ids::GatewayId;
use crate::types::outcome::Failure;
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, at_most};

/// At how many gateways a roll call reaches a host.
const GATEWAYS_MAX: usize = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Host {
    name: NameHash,
    /// That of the attachment which got it its grant, and of the last that has kept it.
    serials: (AttachmentEpoch, AttachmentEpoch),
    /// It is also its first path.
    grant: GrantId,
    /// Its newest path at each gateway. The newest of all comes first.
    paths: Vec<(GatewayId, Index)>,
    writes: PathWrites,
    /// Its changes of reservations.
    changes: LastUses,
    /// When it was last preempted with an abort. A write with a mark before that never lands.
    aborted: Index,
}

impl Host {
    /// A roll call names a host's paths in place of its grant.
    fn calls(&self) -> impl Iterator<Item = (GatewayId, GrantId)> {
        self.paths.iter().map(|&(gateway, number)| (gateway, GrantId { number, ..self.grant }))
    }
}

impl Table {
    fn host(&self, name: Option<NameHash>) -> Option<&Host> {
        self.hosts.iter().find(|it| Some(it.name) == name)
    }

    fn host_mut(&mut self, name: Option<NameHash>) -> Option<&mut Host> {
        self.hosts.iter_mut().find(|it| Some(it.name) == name)
    }

    pub(super) fn calls_for(&self, name: NameHash) -> impl Iterator<Item = (GatewayId, GrantId)> {
        self.host(Some(name)).into_iter().flat_map(Host::calls)
    }

    /// The gateways at which a host has had paths.
    pub(super) fn gateways_of(&self, name: Option<NameHash>) -> impl Iterator<Item = GatewayId> {
        self.host(name).into_iter().flat_map(|it| &it.paths).map(|it| it.0)
    }

    /// Those for the hosts whose writes the entry `at` has aborted.
    pub(super) fn calls_for_aborted(&self, at: Index) -> Vec<(GatewayId, GrantId)> {
        self.hosts.iter().filter(|it| it.aborted == at).flat_map(Host::calls).collect()
    }
}

/// The name of a token's host, if that is a registered one.
fn registered(token: FencingToken) -> Option<NameHash> {
    token.host.filter(|_| token.is_of_host())
}

impl Fences {
    /// The token as the seats know it. A registered host has a seat of its own while the volume is shared.
    pub(super) fn for_seats(&self, token: FencingToken) -> Result<FencingToken, Failure> {
        let Some((path, _)) = token.authority.path_and_mark() else { return Ok(token) };
        let host = self.table.as_ref().and_then(|it| it.host(token.host));
        let Host { name, grant, .. } = *host.ok_or(Fenced::Detached)?;
        // It has been attached anew, and goes on by the paths of the gateways that have heard of that.
        if grant.era != token.era || path < grant.number {
            return Err(Failure::Unavailable);
        }
        let (seat, grant) = (self.seat_of_host(name), grant.number);
        Ok(FencingToken { authority: Authority::Granted { seat, grant, path: grant }, ..token })
    }

    fn seat_of_host(&self, name: NameHash) -> SeatId {
        if self.is_shared() { SeatId::of_hash(name) } else { SeatId::NONE }
    }

    /// Whether it could write at once, so that a new attachment has nothing to renew.
    fn is_in_good_standing(
        &self,
        &Host { name, grant: GrantId { number, .. }, .. }: &Host,
    ) -> bool {
        number >= self.ended
            && self.seats().is_held_by(self.seat_of_host(name), number, number) == Ok(true)
    }

    pub(super) fn connect_host(
        &mut self,
        now: Now,
        gateway: GatewayId,
        who: &Applicant,
        attached: HostAttachment,
    ) -> Result<(), Failure> {
        let name = who.host.as_deref().map(NameHash::of).ok_or(Fenced::NeedsCertificate)?;
        let table = self.table.as_ref().ok_or(Failure::Unavailable)?;
        let revives = mutants::active(Mutant::ReviveHost);
        if attached.era != now.era && !revives {
            return Err(Fenced::Promoted.into());
        }
        let known = table.host(Some(name)).filter(|it| it.grant.era == now.era);
        let grant = match known {
            Some(it) if attached.serial < it.serials.0 => return Err(Failure::Unavailable),
            Some(it) if attached.serial <= it.serials.1 && !revives => it.grant,
            Some(it) if self.is_in_good_standing(it) => it.grant,
            _ => now.grant(),
        };
        self.check_applicant(now, who, grant)?;
        if grant == now.grant() {
            self.forget_hosts(|it| it.name == name || it.grant.era != now.era);
            if self.table().hosts.len() == SEATS_MAX {
                return Err(Failure::TooManySeats);
            }
            let (paths, writes, changes, aborted) = Default::default();
            let serials = (attached.serial, attached.serial);
            self.table().hosts.push(Host { name, serials, grant, paths, writes, changes, aborted });
        }
        let Host { serials, paths, .. } = self.table().host_mut(Some(name)).expect("it is listed");
        serials.1 = serials.1.max(attached.serial);
        paths.retain(|it| it.0 != gateway);
        paths.insert(0, (gateway, now.index));
        paths.truncate(GATEWAYS_MAX);
        // It needs its seat before its first write, to answer the roll call after a split.
        if self.is_shared()
            && let Ok(seat) = self.table().list(SeatId::of_hash(name), who.host.as_deref())
            && seat.source().is_none()
            && seat.floor < grant.number
        {
            let member = Occupant::new(grant, Owner::Host(name), true, Errand::Seated);
            let member = Occupant { site: Some(attached.site), ..member };
            seat.give_to(member.connected_from(Client { gateway, host: who.host.clone() }));
        }
        Ok(())
    }

    /// Ends the grants of the hosts that the entry `at` has detached, and frees their seats.
    pub(super) fn forget_hosts_detached(&mut self, at: Index) {
        if self.table.as_ref().is_some_and(|it| !it.hosts.is_empty()) {
            let names =
                Vec::from_iter(self.detached.iter().filter(|it| *it.1 == at).map(|it| *it.0));
            self.forget_hosts(|it| names.contains(&it.name));
        }
    }

    fn forget_hosts(&mut self, is_meant: impl Fn(&Host) -> bool) {
        for Host { name, grant, .. } in
            Vec::from_iter(self.table().hosts.extract_if(.., |it| is_meant(it)))
        {
            self.refused.take_if(|(since, _)| *since == grant.number);
            self.resends.forget_host(grant.number);
            for seat in self.table().all_mut() {
                seat.holder.take_if(|it| it.tenant.owner == Owner::Host(name));
            }
        }
    }

    /// Requires that no reservation keeps the client from reading, or from writing if it `writes`.
    pub(super) fn check_reservation(
        &self,
        token: FencingToken,
        writes: bool,
    ) -> Result<(), Failure> {
        self.table.as_ref().map_or(Ok(()), |it| it.reservations.check(registered(token), writes))
    }

    /// Requires that a registered host's write is neither aborted nor late.
    pub(super) fn check_mark(&mut self, now: Index, write: &Write) -> Result<(), Failure> {
        let Some((path, mark)) = write.token.authority.path_and_mark() else { return Ok(()) };
        let host = self.table().host_mut(write.token.host).ok_or(Fenced::Detached)?;
        if mark < host.aborted && !mutants::active(Mutant::AbortWithoutFloor) {
            return Err(Fenced::Reserved.into());
        }
        let is_late = host.writes.refuse(path, mark, write.piece.extent());
        if is_late { Err(Failure::Late(now)) } else { Ok(()) }
    }

    pub(super) fn note_path(&mut self, now: Index, write: &Write) {
        if let Some((path, _)) = write.token.authority.path_and_mark()
            && let Some(host) = self.table().host_mut(write.token.host)
        {
            host.writes.note(Use { path, at: now }, write.piece.extent());
        }
    }

    pub(in crate::log) fn forget_old_writes(&mut self, now: Index) {
        let hosts = self.table.iter_mut().flat_map(|it| &mut it.hosts);
        hosts.for_each(|it| it.writes.forget_old(now));
    }

    /// It takes what a write takes, and is late after a change by any other path.
    pub(super) fn reserve(
        &mut self,
        now: Now,
        gateway: GatewayId,
        (token, host_id): (FencingToken, [u8; 16]),
        change: ReservationChange,
    ) -> Result<(), Failure> {
        let Authority::Host { path, mark } = token.authority else {
            return Err(Fenced::Reserved.into());
        };
        self.check_writer(now, gateway, token)?.then_some(()).ok_or(Failure::NotSeated)?;
        let table = self.table();
        let host = table.host_mut(token.host).ok_or(Fenced::Detached)?;
        if mark < host.aborted && !mutants::active(Mutant::AbortWithoutFloor) {
            return Err(Fenced::Reserved.into());
        }
        if host.changes.overtake(path, mark) && !mutants::active(Mutant::IgnoreMark) {
            return Err(Failure::Late(now.index));
        }
        host.changes.note(Use { path, at: now.index });
        let name = host.name;
        let victims = table.reservations.change((name, host_id), change)?;
        let victims = table.hosts.iter_mut().filter(|it| victims.contains(&it.name));
        victims.for_each(|it| it.aborted = now.index);
        Ok(())
    }

    pub(crate) fn reservations(&self) -> ReservationReport {
        self.table.as_ref().map(|it| it.reservations.report()).unwrap_or_default()
    }
}

impl Validate for Host {
    fn validate(&self) -> Validity {
        at_most(self.paths.len(), GATEWAYS_MAX).and(self.grant.number.validate())?;
        self.writes.validate()
    }
}
