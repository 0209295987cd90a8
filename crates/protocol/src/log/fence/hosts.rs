//! A volume's registered hosts: one grant for each attachment, whatever paths it opens and wherever.
//!
//! A host reconnects by itself, so connecting takes nothing from anybody, and renews no grant that has ended.
//! For the seats it is a process with a lock that never leaves, and whose first use was its first path.
//! Only an admission that names the last fence gives it a new grant, and a grant serves one machine at a time.

use serde::{Deserialize, Serialize};

use super::machines::Machines;
use super::marks::{LastUses, PathWrites, Use};
use super::occupant::{Errand, Occupant};
use super::table::{SeatRules, Table};
use super::{Fences, Now};
use crate::log::Write;
use crate::mutants::{self, Mutant};
use crate::types::fence::{
    Access, Applicant, AttachmentEpoch, Authority, Client, FencePolicy, Fenced, FencingToken,
    GrantId, HostAttachment, NameHash, Owner, ReservationChange, ReservationReport, SEATS_MAX,
    SeatId,
};
use crate::types::ids::GatewayId;
use crate::types::outcome::Failure;
use crate::types::position::{Era, Index};
use crate::types::validate::{Validate, Validity, at_most};
use crate::types::version::Version;
use crate::util::since_21;

/// At how many gateways a roll call reaches a host.
const GATEWAYS_MAX: usize = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Host {
    name: NameHash,
    /// That of the admission which got it its grant, which only version 20 heeds, and of the last that it has used.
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
    /// Older grants never write again, whichever seat the volume's access gives the host.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    floor: Index,
    /// Older paths were opened under a registration that has ended.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    oldest_path: Index,
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    machines: Machines,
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

    pub(super) fn host_names(&self, era: Era) -> impl Iterator<Item = NameHash> {
        self.hosts.iter().filter(move |it| it.grant.era == era).map(|it| it.name)
    }

    /// The gateways at which a host has had paths.
    pub(super) fn gateways_of(&self, name: Option<NameHash>) -> impl Iterator<Item = GatewayId> {
        self.host(name).into_iter().flat_map(|it| &it.paths).map(|it| it.0)
    }

    pub(super) fn highest_floor_of_hosts(&self) -> Index {
        self.hosts.iter().map(|it| it.floor).max().unwrap_or_default()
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

/// A registered host has a seat of its own while the volume is shared.
fn seat_under(policy: &FencePolicy, name: NameHash) -> SeatId {
    if policy.access.access == Access::Shared { SeatId::of_hash(name) } else { SeatId::NONE }
}

impl Fences {
    /// The token as the seats know it.
    pub(super) fn for_seats(&self, token: FencingToken) -> Result<FencingToken, Failure> {
        let Some((path, _)) = token.authority.path_and_mark() else { return Ok(token) };
        let host = self.table.as_ref().and_then(|it| it.host(token.host));
        let Host { name, grant, oldest_path, .. } = *host.ok_or(Fenced::Detached)?;
        // It has been attached or registered anew, and goes on by newer paths.
        if grant.era != token.era || path < grant.number.max(oldest_path) {
            return Err(Failure::Unavailable);
        }
        let (seat, grant) = (self.seat_of_host(name), grant.number);
        Ok(FencingToken { authority: Authority::Granted { seat, grant, path: grant }, ..token })
    }

    fn seat_of_host(&self, name: NameHash) -> SeatId {
        seat_under(&self.policy, name)
    }

    /// Fails if the token is a registered host's, whose own record has its grant as fenced.
    pub(super) fn check_floor_of_host(&self, token: FencingToken) -> Result<(), Failure> {
        let host = self.table.as_ref().and_then(|it| it.host(registered(token)));
        if host.is_some_and(|it| it.grant.number < it.floor) {
            Err(Fenced::Replaced.into())
        } else {
            Ok(())
        }
    }

    /// Takes into the hosts' records what the policy has gained since `before`.
    pub(super) fn follow_for_hosts(&mut self, now: Index, version: Version, before: &FencePolicy) {
        let Some(table) = self.table.as_mut().filter(|_| version >= Version::FACTS) else { return };
        let policy = &self.policy;
        for at in 0..table.hosts.len() {
            let Host { name, grant, mut floor, .. } = table.hosts[at];
            let (seat, number) = (seat_under(before, name), grant.number);
            if policy.release != before.release && policy.release.grants.contains(&grant) {
                floor = now;
            } else if seat != seat_under(policy, name) {
                // Whatever has kept it out of the seat that it leaves goes with it.
                floor = floor.max(table.get(seat).floor);
                if floor <= number && table.is_held_by(seat, number, number).is_err() {
                    floor = now;
                }
            }
            table.hosts[at].floor = floor;
            if policy.oldest_registration(name) > before.oldest_registration(name) {
                table.hosts[at].oldest_path = now;
            }
        }
    }

    /// Whether it could write at once, so that a new admission has nothing to renew.
    fn can_write(&self, &Host { name, grant: GrantId { number, .. }, floor, .. }: &Host) -> bool {
        let is_absent = |it: &Table| it.get(self.seat_of_host(name)).absent_with.is_some();
        number >= self.ended.max(floor)
            && !self.table.as_deref().is_some_and(is_absent)
            && self.seats().is_held_by(self.seat_of_host(name), number, number) == Ok(true)
    }

    /// The grant under which a path is opened, which may be one that has been fenced. A gateway whose admission is
    /// out of date serves the grant that a newer one has got.
    fn grant_for(
        &self,
        now: Now,
        gateway: GatewayId,
        name: NameHash,
        attached: HostAttachment,
    ) -> Result<GrantId, Failure> {
        let table = self.table.as_ref().ok_or(Failure::Unavailable)?;
        let HostAttachment { serial, era, lifts, registration, machine, site: _ } = attached;
        if registration < self.policy.oldest_registration(name) {
            return Err(Failure::Unavailable);
        }
        let revives = mutants::active(Mutant::ReviveHost);
        let known = table.host(Some(name));
        let Some(host) = known.filter(|it| it.grant.era == now.era) else {
            let is_admitted = era == now.era && (known.is_none() || lifts.is_some()) || revives;
            return if is_admitted { Ok(now.grant()) } else { Err(Fenced::Promoted.into()) };
        };
        let fence = self.ended.max(host.floor).max(table.get(self.seat_of_host(name)).floor);
        let is_lifted = lifts.is_some_and(|it| fence <= it.max(host.grant.number));
        let may_renew = era == now.era && serial > host.serials.1 && is_lifted || revives;
        match host.machines.lets_in(gateway, machine, registration) {
            true if !may_renew || self.can_write(host) => Ok(host.grant),
            // Its gateway has yet to hear of version 21.
            false if machine.is_none() => Err(Failure::Unavailable),
            false if !may_renew => Err(Fenced::Bound.into()),
            _ => Ok(now.grant()),
        }
    }

    /// The same for the entries of version 20, under which any newer admission ends any fence.
    fn grant_under_20(
        &self,
        now: Now,
        name: NameHash,
        attached: HostAttachment,
    ) -> Result<GrantId, Failure> {
        let table = self.table.as_ref().ok_or(Failure::Unavailable)?;
        if attached.era != now.era {
            return Err(Fenced::Promoted.into());
        }
        match table.host(Some(name)).filter(|it| it.grant.era == now.era) {
            Some(it) if attached.serial < it.serials.0 => Err(Failure::Unavailable),
            Some(it) if attached.serial <= it.serials.1 || self.can_write(it) => Ok(it.grant),
            _ => Ok(now.grant()),
        }
    }

    pub(super) fn connect_host(
        &mut self,
        (now, version): (Now, Version),
        gateway: GatewayId,
        who: &Applicant,
        attached: HostAttachment,
    ) -> Result<(), Failure> {
        let name = who.host.as_deref().map(NameHash::of).ok_or(Fenced::NeedsCertificate)?;
        let has_facts = version >= Version::FACTS;
        let grant = match has_facts {
            true => self.grant_for(now, gateway, name, attached)?,
            false => self.grant_under_20(now, name, attached)?,
        };
        self.check_applicant(now, who, grant)?;
        if grant == now.grant() {
            let machines = self.table().host(Some(name)).map(|it| it.machines.clone());
            self.forget_hosts(|it| it.name == name || it.grant.era != now.era);
            if self.table().hosts.len() == SEATS_MAX {
                return Err(Failure::TooManySeats);
            }
            let (paths, writes, changes, aborted, floor, oldest_path) = Default::default();
            let (serials, machines) =
                ((attached.serial, attached.serial), machines.unwrap_or_default());
            self.table().hosts.push(Host {
                name,
                serials,
                grant,
                paths,
                writes,
                changes,
                aborted,
                floor,
                oldest_path,
                machines,
            });
        }
        let Host { serials, paths, floor, oldest_path, machines, .. } =
            self.table().host_mut(Some(name)).expect("it is listed");
        // A gateway that has yet to hear of version 21 must not use an admission up.
        if attached.lifts.is_some() || !has_facts {
            serials.1 = serials.1.max(attached.serial);
        }
        // A gateway may hear of version 21 before the log does, and names each path's machine only once.
        if let Some(machine) = attached.machine
            && (has_facts || machines.is_present(gateway, machine))
            && machines.note(gateway, machine, attached.registration, !paths.is_empty())
        {
            *oldest_path = now.index;
        }
        let is_fenced = grant.number < *floor;
        paths.retain(|it| it.0 != gateway);
        paths.insert(0, (gateway, now.index));
        paths.truncate(GATEWAYS_MAX);
        // It needs its seat before its first write, to answer the roll call after a split.
        if self.is_shared()
            && !is_fenced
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
            host.machines.note_write();
            let is_numbered = matches!(write.token.authority, Authority::HostWrite { .. });
            host.writes.note(Use { path, at: now }, write.piece.extent(), is_numbered);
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
        self.machines.validate().and(self.floor.validate())?;
        self.writes.validate()
    }
}
