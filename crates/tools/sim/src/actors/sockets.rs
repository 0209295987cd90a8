//! How every host opens and closes a connection, and answers its gateway.

use twinsite_protocol::gateway::{
    Accepted, CheckId, ConnectionId, GatewayInput, Handshake, HostEvent, Identity, Voucher,
};
use twinsite_protocol::types::fence::{GrantId, ProcessRecord};
use twinsite_protocol::types::ids::{GatewayId, Peer, VolumeId};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::status::ReplicaState;

use crate::agenda::NEVER;
use crate::check::{p10_fences, p11_rollbacks};
use crate::coverage::Mark;
use crate::evidence::{Connection, Evidence, Guest};
use crate::scenario::Weather;
use crate::trace::trace;
use crate::world::{Input, World};

fn tell(world: &mut World, evidence: &Evidence, id: ConnectionId, event: HostEvent) {
    let gateway = Peer::Gateway(evidence.connections.guest(id).gateway);
    world.tell(gateway, Input::Gateway(GatewayInput::Host(id, event)));
}

/// Requests may follow at once. They wait for the handshake, and fail if that does.
pub(super) fn connect(world: &mut World, evidence: &mut Evidence, guest: usize) -> ConnectionId {
    let (id, requested) = (ConnectionId(evidence.connections.all.len() as u64), world.now);
    let [opened, ended, superseded] = [NEVER; 3];
    evidence.connections.all.push(Connection {
        id,
        guest,
        requested,
        opened,
        ended,
        superseded,
        voucher: None,
    });
    let it = evidence.connections.guest_mut(id);
    it.started = it.started.min(requested);
    let host = it.registered().map(|(name, _)| format!("host-{name}"));
    let handshake = Handshake {
        address: evidence.history.volume(it.volume).address,
        is_certified: host.is_some(),
        host,
        attachment: it.attachment,
        identity: it.identity.clone(),
    };
    trace!(world, "fence", "guest {guest} opens {id:?} through {:?}: {handshake:?}", it.gateway);
    tell(world, evidence, id, HostEvent::Connected(Box::new(handshake)));
    id
}

/// Opens a connection for ordinary clients, which have no attachment.
pub(super) fn connect_ordinary(
    world: &mut World,
    evidence: &mut Evidence,
    place: (GatewayId, VolumeId),
) -> ConnectionId {
    // Only a host that comes by TCP can leave unnoticed. And only such a one is no member, which a split
    // would keep out or wait for. `members` has the stalls and errors of those.
    let has_demands = match &evidence.scenario.weather {
        Weather::Clean(_) | Weather::Benign(_) => true,
        Weather::Scripted(script) => !script.demands.is_empty(),
        Weather::Stormy { .. } => false,
    };
    let identity = match evidence.scenario.failovers || world.rng.chance(0.5) || has_demands {
        true => Identity::Anonymous,
        false => Identity::NewProcess {
            seat: None,
            is_inherited: false,
            role: Default::default(),
            profile: Default::default(),
        },
    };
    let guest = evidence.connections.add_guest(place, Default::default(), identity);
    connect(world, evidence, guest)
}

/// The connection that ordinary clients use. One is opened if they have none.
pub(crate) fn ordinary(
    world: &mut World,
    evidence: &mut Evidence,
    place: (GatewayId, VolumeId),
) -> ConnectionId {
    let known = evidence.connections.in_use().map(|it| it.id).rfind(|id| {
        let guest = evidence.connections.guest(*id);
        (guest.gateway, guest.volume) == place && guest.attachment.epoch().is_none()
    });
    known.unwrap_or_else(|| connect_ordinary(world, evidence, place))
}

pub(crate) fn close(world: &mut World, evidence: &mut Evidence, id: ConnectionId) {
    if evidence.connections.get(id).ended == NEVER {
        trace!(world, "fence", "{id:?} is closed");
        evidence.connections.get_mut(id).ended = world.now;
        let history = &evidence.history;
        let answered = history.open.iter().all(|tag| history.request(*tag).connection != id);
        tell(world, evidence, id, HostEvent::Gone { answered });
        if world.is_awake(world.lane_with(evidence.connections.guest(id).gateway, id)) {
            evidence.history.abandon(id, world.now);
        }
    }
}

/// Closes what a promotion, a rollback or a split has ended, as an operator does who restarts the guests.
pub(crate) fn close_outdated(world: &mut World, evidence: &mut Evidence) {
    let all = evidence.connections.in_use().map(|it| it.id);
    for id in Vec::from_iter(all.filter(|id| {
        p10_fences::may_be_outdated(evidence, *id)
            || p10_fences::may_be_cut_off(evidence, *id)
            || p11_rollbacks::may_have_ended(evidence, *id)
    })) {
        close(world, evidence, id);
    }
}

pub(crate) fn on_greeting(
    world: &mut World,
    evidence: &mut Evidence,
    id: ConnectionId,
    greeting: Result<Accepted, Failure>,
) {
    trace!(world, "fence", "{id:?} is greeted with {greeting:?}");
    let Ok(accepted) = greeting else { return close(world, evidence, id) };
    evidence.connections.note_greeting(id, world.now);
    p10_fences::on_open(world, evidence, id);
    let guest = evidence.connections.guest_mut(id);
    if let Identity::Claim { seat, .. } = guest.identity.clone() {
        guest.identity =
            Identity::Token { seat, grant: accepted.grant.expect("it has claimed one") };
        close(world, evidence, id);
    }
}

/// As a manager does that has heard every copy's last report. At times it is out of reach.
pub(crate) fn vouch(world: &mut World, evidence: &mut Evidence, id: ConnectionId) {
    let volume = evidence.history.volume(evidence.connections.guest(id).volume);
    let (address, size) = (volume.address, volume.size);
    if evidence.is_deleted(address.group) {
        return tell(world, evidence, id, HostEvent::Vouched(None));
    }
    let era = evidence.membership(address.group).newest().era;
    let nodes = evidence.layout(address.group).placements.iter().map(|it| it.node);
    let current = nodes.filter_map(|node| evidence.copy(address.group, node)).filter(|copy| {
        copy.state != ReplicaState::Out && copy.config.as_ref().is_some_and(|it| it.era == era)
    });
    let fences = current.flat_map(|copy| &copy.fences).filter(|it| it.0 == address.volume);
    let number = fences.map(|it| it.1.last_fence).max().unwrap_or_default();
    let voucher = Voucher { size, is_sure: true, last_fence: GrantId { era, number } };
    let is_answered = world.rng.chance(0.7);
    if is_answered {
        world.coverage.count(Mark::new("host", "Vouched"));
        evidence.connections.get_mut(id).voucher = Some(voucher.last_fence);
    }
    tell(world, evidence, id, HostEvent::Vouched(is_answered.then_some(voucher)));
}

/// The record outlives the gateway.
pub(crate) fn record(
    world: &mut World,
    evidence: &mut Evidence,
    id: ConnectionId,
    mut record: ProcessRecord,
) {
    let Guest { identity, granted_late, .. } = evidence.connections.guest_mut(id);
    let known = if let Identity::Process { record, .. } = identity { Some(*record) } else { None };
    if let Some(known) = known {
        record = known.updated(record).expect("a process has one grant");
        if !known.has_grant() {
            *granted_late = Some(world.now);
        }
    }
    let (Identity::NewProcess { seat, .. } | Identity::Process { seat, .. }) = identity.clone()
    else {
        panic!("only a process has a record, and not {identity:?}");
    };
    *identity = Identity::Process { seat, record };
    tell(world, evidence, id, HostEvent::Recorded(Some(record)));
}

pub(crate) fn check(world: &mut World, evidence: &Evidence, id: ConnectionId, check: CheckId) {
    let is_there = evidence.connections.get(id).ended == NEVER;
    world.coverage.count(Mark::new("host", if is_there { "Confirmed" } else { "Gone" }));
    tell(world, evidence, id, HostEvent::Seen { check, is_there, checks: 0 });
}

/// A host reads each reply at once.
pub(crate) fn count_unread(world: &mut World, evidence: &Evidence, id: ConnectionId, of: u64) {
    tell(world, evidence, id, HostEvent::Unread { of, at_most: 0 });
}

pub(crate) fn on_stop(world: &World, evidence: &mut Evidence, gateway: GatewayId) {
    let connections = &mut evidence.connections;
    let guests = &connections.guests;
    for lost in connections.all.iter_mut().filter(|it| guests[it.guest].gateway == gateway) {
        lost.ended = lost.ended.min(world.now);
    }
}
