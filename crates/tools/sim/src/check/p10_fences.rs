//! P10: no write of a guest that has been detached or replaced lands, and no other guest is fenced.
//!
//! It works out from the order of requests and answers alone, and not from the numbers of grants, which
//! connections must be fenced by now. Their later requests must be refused, and their earlier writes
//! may not land on later ones.

use twinsite_protocol::gateway::{ConnectionId, Identity};
use twinsite_protocol::types::extent::Piece;
use twinsite_protocol::types::fence::{Access, AttachmentEpoch, Fenced, PATIENCE};
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, Site};
use twinsite_protocol::types::outcome::Outcome;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::{Verdict, require, unless};
use crate::agenda::{NEVER, Time};
use crate::coverage::Mark;
use crate::evidence::sector::{self, Value, sectors};
use crate::evidence::{Cause, Connection, Evidence, Fence, Guest, Request, Verb};
use crate::trace::trace;
use crate::world::World;

/// What a serving copy reports is what the operator's commands wait for.
pub(crate) fn on_copy(world: &mut World, evidence: &mut Evidence, copy: &ReplicaStatus) {
    let is_current = copy.config.as_ref() == Some(evidence.membership(copy.group).newest());
    let connections = &mut evidence.connections;
    let reported = copy.fences.iter().find(|(volume, _)| Some(*volume) == connections.volume);
    let Some((_, status)) = reported.filter(|_| is_current && copy.state == ReplicaState::Serving)
    else {
        return;
    };
    if status.policy.access.access != Access::Shared {
        connections.guarded_since = world.now.min(connections.guarded_since);
    }
    let revoked = &status.policy.revoked;
    for epoch in (0..revoked.bound().0).map(AttachmentEpoch).filter(|it| revoked.contains(*it)) {
        connections.detached.entry(epoch).or_insert_with(|| {
            world.coverage.count(Mark::of("fence", &Cause::Detachment));
            world.now
        });
    }
    revoke_writes(evidence);
}

/// Tells the registers of the guarded volume since when each write's connection has been fenced.
fn revoke_writes(evidence: &mut Evidence) {
    let Evidence { history, connections, .. } = evidence;
    let writes = history.requests.iter().filter(|it| Some(it.address.volume) == connections.volume);
    let fence = |it: &Request| (it.tag, connections.fence(it.connection, true));
    for (tag, fence) in Vec::from_iter(writes.map(fence)) {
        history.revoke(tag, fence.map_or(NEVER, |it| it.since));
    }
}

/// A handshake has succeeded. A claim ends the older grants.
pub(crate) fn on_open(world: &mut World, evidence: &mut Evidence, id: ConnectionId) {
    let connections = &mut evidence.connections;
    let (guest, requested) = (connections.get(id).guest, connections.get(id).requested);
    if let Identity::Claim { terms, .. } = connections.guests[guest].identity
        && !terms.kind.is_handover()
    {
        replace(world, evidence, guest, Cause::Claim, |other| other.accepted < requested);
    }
}

/// A connection writes under a shown grant only if the older ones have written nothing since it opened.
fn supersede(world: &mut World, evidence: &mut Evidence, write: &Request) -> Verdict {
    let Connection { id, guest, opened, .. } = *evidence.connections.get(write.connection);
    let overtaking = requests(evidence, write, true).find(|it| {
        it.connection < id && it.is_write() && it.issued > opened && succeeded_at(it) < NEVER
    });
    unless(
        "P10 two connections wrote with one grant",
        overtaking.map(|it| format!("{it}, {write}")),
    )?;
    let connections = &mut evidence.connections;
    let older = connections.all.iter_mut().filter(|it| it.guest == guest && it.id < id);
    for old in older.filter(|it| it.superseded > opened) {
        old.superseded = opened;
        if old.ended == NEVER {
            world.coverage.count(Mark::of("fence", &Cause::Reconnection));
        }
    }
    Ok(())
}

/// Anonymous writers have no seat, so only the holder of a volume that is not shared replaces them.
fn replace(
    world: &mut World,
    evidence: &mut Evidence,
    heir: usize,
    cause: Cause,
    is_replaced: impl Fn(&Guest) -> bool,
) {
    let connections = &mut evidence.connections;
    let (volume, has_seats) = (connections.guests[heir].volume, connections.seat.is_some());
    for (index, other) in connections.guests.iter_mut().enumerate() {
        let is_rival =
            index != heir && other.volume == volume && !(has_seats && other.is_anonymous());
        if is_rival && other.replaced.is_none() && is_replaced(other) {
            trace!(world, "fence", "guest {index} is fenced by {cause:?} of guest {heir}");
            world.coverage.count(Mark::of("fence", &cause));
            other.replaced = Some(Fence { since: world.now, cause });
        }
    }
    revoke_writes(evidence);
}

pub(crate) fn on_success(
    world: &mut World,
    evidence: &mut Evidence,
    request: &Request,
    outcome: &Outcome,
) -> Verdict {
    evidence.connections.note_service(request.connection, world.now);
    let fence = fence_before(evidence, request);
    if !request.is_write() {
        require!(fence.is_none(), "P10 a fenced read was answered", "{request}: {fence:?}");
        let Outcome::Read(pieces) = outcome else { return Ok(()) };
        return on_read(evidence, request, pieces);
    }
    require!(fence.is_none(), "P10 a fenced write was acknowledged", "{request}: {fence:?}");
    let guest = evidence.connections.guest(request.connection);
    if !is_guarded(evidence, request) || guest.is_anonymous() {
        return Ok(());
    }
    if guest.became_writer == NEVER && !guest.has_claimed() {
        let missed = write_missed_by(evidence, request).map(|it| format!("{request} after {it}"));
        unless("P10 a guest took over although it had read old data", missed)?;
        let lock = lock_against(evidence, request).map(|it| format!("{request} beside {it:?}"));
        unless("P10 a process took a locked volume", lock)?;
    }
    if guest.became_writer == NEVER {
        let holder = holder_against(world, evidence, request);
        unless(
            "P10 a connected writer was displaced",
            holder.map(|it| format!("{it}, {request}")),
        )?;
    }
    if guest.has_claimed() {
        supersede(world, evidence, request)?;
    }
    let index = evidence.connections.get(request.connection).guest;
    let guest = &mut evidence.connections.guests[index];
    guest.became_writer = guest.became_writer.min(world.now);
    let started = guest.started;
    replace(world, evidence, index, Cause::Takeover, |other| {
        other.accepted < if other.is_anonymous() { request.issued } else { started }
            || other.became_writer < request.issued
    });
    Ok(())
}

fn is_guarded(evidence: &Evidence, request: &Request) -> bool {
    let connections = &evidence.connections;
    connections.volume == Some(request.address.volume)
        && (connections.seat.is_some() || request.issued > connections.guarded_since)
}

fn fence_before(evidence: &Evidence, request: &Request) -> Option<Fence> {
    let fence = evidence.connections.fence(request.connection, request.is_write());
    fence.filter(|fence| fence.since < request.issued)
}

/// The requests to the volume of `request` that its own guest has made, or else those of the others.
fn requests<'a>(
    evidence: &'a Evidence,
    request: &Request,
    are_own: bool,
) -> impl Iterator<Item = &'a Request> {
    let guest = |it: &Request| evidence.connections.get(it.connection).guest;
    let is_meant = move |it: &&Request| {
        it.address == request.address && (guest(it) == guest(request)) == are_own
    };
    evidence.history.requests.iter().filter(is_meant)
}

fn succeeded_at(request: &Request) -> Time {
    request.answer.filter(|(_, result)| result.is_ok()).map_or(NEVER, |(at, _)| at)
}

/// A write of the holder that came between the newcomer's first real read and its first write.
fn write_missed_by<'a>(evidence: &'a Evidence, write: &Request) -> Option<&'a Request> {
    let own = || requests(evidence, write, true);
    let first_write = own().find(|it| it.is_write())?.issued;
    let reads = own().filter(|it| !it.is_write() && sectors(it.extent).end > 1);
    let first_read = reads.map(succeeded_at).min()?;
    requests(evidence, write, false).find(|it| {
        it.issued > first_read
            && it.acknowledged_before(first_write)
            && is_guarded(evidence, it)
            && !evidence.connections.guest(it.connection).is_anonymous()
    })
}

/// A connection whose name has had a lock since before the newcomer's first write.
fn lock_against(evidence: &Evidence, write: &Request) -> Option<ConnectionId> {
    let connections = &evidence.connections;
    let first_write = requests(evidence, write, true).find(|it| it.is_write())?.issued;
    let has_lock = |it: &&Connection| {
        let guest = connections.guest(it.id);
        let may_have_claimed_since = |other: &Guest| {
            !std::ptr::eq(other, guest) && other.has_claimed() && other.accepted > guest.started
        };
        let may_have_ended_it = |request: &Request| {
            let by = connections.get(request.connection);
            request.is_write() && by.guest == it.guest && by.id > it.id && by.ended < NEVER
        };
        guest.locks
            && it.opened < first_write
            && !may_be_outdated(evidence, it.id)
            && !super::p11_rollbacks::has_ended(evidence, guest)
            && !connections.guests.iter().any(may_have_claimed_since)
            && !evidence.history.requests.iter().any(may_have_ended_it)
    };
    connections.in_use().find(has_lock).map(|it| it.id)
}

fn first_write(evidence: &Evidence, write: &Request) -> Time {
    requests(evidence, write, true).find(|it| it.is_write()).map_or(NEVER, |it| it.issued)
}

/// A write of a holder that is still connected, if the newcomer cannot have waited for its gateway in full.
fn holder_against<'a>(
    world: &World,
    evidence: &'a Evidence,
    write: &Request,
) -> Option<&'a Request> {
    let (connections, began) = (&evidence.connections, first_write(evidence, write));
    let newcomer = connections.guest(write.connection);
    let is_holders = |it: &&Request| {
        let (connection, holder) =
            (connections.get(it.connection), connections.guest(it.connection));
        let may_have_replaced_it = |other: &Guest| {
            let is_party = std::ptr::eq(other, holder) || std::ptr::eq(other, newcomer);
            other.volume == holder.volume && !is_party && other.accepted > holder.started
        };
        it.acknowledged_before(began)
            && is_guarded(evidence, it)
            && connection.ended == NEVER
            && !holder.is_anonymous()
            && holder.replaced.is_none()
            && !may_be_outdated(evidence, it.connection)
            && !super::p11_rollbacks::may_have_ended(evidence, it.connection)
            && !connections.guests.iter().any(may_have_replaced_it)
            && !connections
                .all
                .iter()
                .any(|later| later.guest == connection.guest && later.id > connection.id)
    };
    // No clock is fast by a fifth.
    let is_early = world.now < began + PATIENCE * 4 / 5;
    let must_wait = is_early && !newcomer.seizes && world.has_always_been_new();
    requests(evidence, write, false).filter(|_| must_wait).find(is_holders)
}

fn on_read(evidence: &Evidence, read: &Request, pieces: &[Piece]) -> Verdict {
    let history = &evidence.history;
    // The registers forgive what a promotion has lost, but a guest must never find that out by reading.
    let own =
        requests(evidence, read, true).take_while(|_| may_be_outdated(evidence, read.connection));
    let own = Vec::from_iter(own.filter(|it| it.acknowledged_before(read.issued)));
    for (sector, value) in pieces.iter().flat_map(sector::values) {
        let found = match value {
            Value::Written(tag) => history.requests.get(tag.0 as usize),
            _ => None,
        };
        if let Some(write) = found {
            let fence = fence_before(evidence, write);
            require!(fence.is_none(), "P10 a fenced write landed", "{write}: {fence:?}");
        }
        let covers =
            |it: &Request| it.address == read.address && sectors(it.extent).contains(&sector);
        let Some(last) = own.iter().rfind(|it| covers(it)) else { continue };
        let is_older = |it: &Request| it.acknowledged_before(last.issued);
        let mut zeros = history.requests.iter().filter(|it| it.verb == Verb::Zero && covers(it));
        let is_lost = found.map_or_else(|| value == Value::Zero && zeros.all(is_older), is_older);
        require!(!is_lost, "P10 a guest ran on after its write was lost", "{read} after {last}");
    }
    Ok(())
}

/// Whether the connection's guest began before the last promotion.
pub(crate) fn may_be_outdated(evidence: &Evidence, id: ConnectionId) -> bool {
    let guest = evidence.connections.guest(id);
    let group = evidence.history.volume(guest.volume).address.group;
    guest.started < evidence.membership(group).timeline_began() || evidence.is_deleted(group)
}

/// A promotion says that it has lost writes, which ends every guest of the group.
pub(crate) fn on_new_era(world: &mut World, evidence: &mut Evidence, group: GroupId) {
    for guest in evidence.connections.guests.iter_mut().filter(|it| it.accepted < NEVER) {
        if evidence.history.volume(guest.volume).address.group == group {
            world.coverage.count(Mark::of("fence", &Cause::Promotion));
            guest.outdated = guest.outdated.min(world.now);
        }
    }
}

/// A detachment holds if the promoted copies were in sync when it was made, or have it in their layout.
pub(crate) fn on_promotion(
    world: &mut World,
    evidence: &mut Evidence,
    group: GroupId,
    shard: ShardIndex,
    candidates: impl Iterator<Item = NodeId>,
    split: Time,
) {
    let Some(volume) = evidence.connections.volume else { return };
    let address = evidence.history.volume(volume).address;
    if (address.group, address.shard) != (group, shard) {
        return;
    }
    let policies =
        Vec::from_iter(candidates.map(|node| world.salvage(node).wanted_fences(group, volume)));
    evidence.connections.guarded_since = NEVER;
    evidence.connections.detached.retain(|epoch, since| {
        let is_in_layout = policies.iter().all(|policy| policy.revoked.contains(*epoch));
        if *since >= split && is_in_layout {
            world.coverage.count(Mark::new("fence", "KeptByLayout"));
        }
        *since < split || is_in_layout
    });
    revoke_writes(evidence);
}

/// Only a guest that has had an earlier connection can be repeating a write.
pub(crate) fn may_repeat(evidence: &Evidence, write: &Request) -> bool {
    requests(evidence, write, true).any(|it| it.is_write() && it.connection < write.connection)
}

fn has_been_lost(evidence: &Evidence, group: GroupId, site: Site) -> bool {
    evidence.membership(group).newest().losses[site.index()] > 0
}

/// A site that the group was born without has had no loss, and can yet be cut off.
fn has_split(evidence: &Evidence, group: GroupId, site: Site) -> bool {
    has_been_lost(evidence, group, site) || evidence.cuts.logged.contains(&(group, site))
}

/// Whether it is an ordinary client with a grant, whose site has lost a split.
pub(crate) fn may_be_cut_off(evidence: &Evidence, id: ConnectionId) -> bool {
    let guest = evidence.connections.guest(id);
    let group = evidence.history.volume(guest.volume).address.group;
    guest.is_ordinary_process() && has_split(evidence, group, guest.site())
}

/// A cut in the log keeps a site's hosts out of their shared volumes, so it must have happened.
pub(crate) fn on_logged_cut(evidence: &mut Evidence, group: GroupId, site: Site) -> Verdict {
    let is_real =
        has_been_lost(evidence, group, site) || evidence.cuts.real.contains(&(group, site));
    require!(is_real, "P10 a cut was logged that did not happen", "{group:?} at {site}");
    evidence.cuts.logged.insert((group, site));
    Ok(())
}

/// A request is refused only for a reason.
pub(crate) fn on_refusal(evidence: &Evidence, request: &Request, fenced: Fenced) -> Verdict {
    let (connections, id) = (&evidence.connections, request.connection);
    let (connection, guest) = (connections.get(id), connections.guest(id));
    let is_contested = connections.volume == Some(guest.volume);
    let rival_writes = || requests(evidence, request, false).filter(|it| it.is_write());
    let may_be_newer = |it: &Guest| {
        // One that gets its grant late yields to every holder that the manager had not heard of.
        !it.is_anonymous()
            && (it.granted_late.unwrap_or(it.accepted) > guest.started
                || guest.granted_late.is_some() && !guest.was_vouched_after(it))
    };
    let (group, site) = (request.address.group, guest.site());
    let possible = match fenced {
        Fenced::CutOff if guest.registered().is_some() => has_split(evidence, group, site),
        Fenced::CutOff if !guest.is_anonymous() && (request.is_write() || guest.has_claimed()) => {
            let may_inherit = is_contested && connections.seat.is_some() && !guest.seizes;
            // A gateway may not see the end of a claimed name's connection.
            let has_company =
                connections.all.iter().filter(|it| it.guest != connection.guest).any(|it| {
                    let other = connections.guest(it.id);
                    other.volume == guest.volume
                        && !other.is_anonymous()
                        && (other.has_claimed() || it.ended > guest.started)
                });
            // The log cannot date a cut of a site that has no copy.
            let is_undated = evidence.cuts.logged.contains(&(group, site));
            (has_split(evidence, group, site)
                || may_inherit && has_split(evidence, group, site.other()))
                && (has_company
                    || rival_writes()
                        .any(|it| is_undated || !it.acknowledged_before(guest.started)))
        }
        Fenced::Detached => {
            guest.attachment.epoch().is_some_and(|it| connections.revoked.contains(it))
        }
        Fenced::Promoted => may_be_outdated(evidence, id),
        Fenced::Ended => super::p11_rollbacks::may_have_ended(evidence, id),
        // A shown grant may be refused in its handshake. Nothing else that only reads ever is.
        _ if !is_contested || !request.is_write() && !guest.has_claimed() => false,
        Fenced::Replaced => {
            let mut others = connections.guests.iter().filter(|it| !std::ptr::eq(*it, guest));
            others.any(|it| it.has_claimed() && may_be_newer(it))
                || rival_writes().any(|it| may_be_newer(connections.guest(it.connection)))
        }
        Fenced::Outrun => {
            let is_use =
                |it: &&Request| it.is_write() || !guest.has_claimed() && sectors(it.extent).end > 1;
            let first_use =
                requests(evidence, request, true).find(is_use).map_or(NEVER, |it| it.issued);
            rival_writes().any(|it| !it.acknowledged_before(first_use))
        }
        Fenced::OldPath => {
            // A connection that its host had left by then must not shut this one out.
            let mut older = requests(evidence, request, true).filter(|it| {
                it.connection < id && connections.get(it.connection).ended > connection.requested
            });
            connection.ended < NEVER
                || guest.has_claimed()
                    && older
                        .any(|it| it.is_write() && !it.acknowledged_before(connection.requested))
                || guest.has_claimed()
                    && connections.all.iter().any(|it| it.guest == connection.guest && it.id > id)
        }
        Fenced::NeedsGrant => guest.is_anonymous() && connections.seat.is_none(),
        // A gateway may not see the end of a claimed name's connection.
        Fenced::Locked => {
            connections.all.iter().filter(|it| it.guest != connection.guest).any(|it| {
                let other = connections.guest(it.id);
                other.volume == guest.volume
                    && !other.is_anonymous()
                    && (other.has_claimed() || it.ended > first_write(evidence, request))
            })
        }
        Fenced::Bound
        | Fenced::CutOff
        | Fenced::NeedsCertificate
        | Fenced::NoSeats
        | Fenced::Stale
        | Fenced::Reserved => false,
    };
    require!(possible, "P10 a host was fenced for no reason", "{request}: {fenced:?}");
    Ok(())
}
