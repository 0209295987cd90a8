//! The read-only commands.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::{
    AdminState, CertificateView, ConnectivityView, Event, GroupView, Holder, Loss, MetricsView,
    NamespaceView, RoleKind, RoleView, Roles, Status, VolumeView,
};
use twinsite_api::sync::{Connectivity, namespace_guid, subsystem_name};
use twinsite_identity::{Credential, Identity, Role};
use twinsite_protocol::gateway::VolumeAddress;
use twinsite_protocol::types::fence::{Client, FenceStatus, SeatStatus, Tenant};
use twinsite_protocol::types::ids::{Peer, Site, VolumeId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::time::{LEASE, with_drift};

use crate::caller::Operator;
use crate::catalog::{Bundles, Group, Volume};
use crate::clock;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::health::{self, GroupHealth};
use crate::rules::unlisted::{self, UnlistedGroup};
use crate::rules::{capacity, fences, guests, names, restores};
use crate::state::{Measured, REPORT_TTL, State};

/// Enough time for a running process to reconnect to a manager that has just started.
const REDIAL: Duration = Duration::from_millis(300);

/// Waits until every node and a witness have reported, or have had time to. Before that, a manager
/// that has just started would show them all as down.
pub(crate) async fn await_first_reports(manager: &Manager) {
    let has_first_reports = |state: &State| {
        let mut nodes = state.fleet.present();
        let all_met = nodes.all(|node| state.reports.hears(node.id, state.now))
            && state.reports.hears_a_witness(state.now);
        (state.now >= REPORT_TTL || all_met && state.now >= REDIAL).then_some(())
    };
    manager.wait_until(REPORT_TTL, has_first_reports).await;
}

pub(crate) fn status(state: &State) -> Status {
    let unlisted_groups = unlisted::groups(state);
    let mut catalog_is_incomplete = !unlisted_groups.is_empty();
    let listed = state.wanted.groups().map(|group| {
        let unlisted = unlisted::volumes(state, group).len();
        catalog_is_incomplete |= unlisted > 0;
        health::view_with_unlisted(state, group, unlisted)
    });
    let groups = listed.chain(unlisted_groups.iter().map(|it| it.view(state))).collect();
    let is_full = |node| {
        state.reports.hears(node, state.now)
            && state.reports.disk(node).is_some_and(|disk| disk.refuses_writes)
    };
    let full = state.fleet.present().filter(|node| is_full(node.id));
    let full_nodes = Vec::from_iter(full.map(|node| node.name.clone()));
    let filling = capacity::nodes(state).into_iter().filter(|node| node.filling);
    let filling_nodes = filling.map(|it| it.name).filter(|it| !full_nodes.contains(it)).collect();
    let (attached_at_one_site, attached_at_unknown_site) =
        crate::rules::faults::attached_at_one_site(state);
    let named: HashSet<_> = attached_at_one_site.iter().collect();
    let mut served_at_one_site = guests::served_at_one_site(state);
    served_at_one_site.retain(|volume| !named.contains(volume));
    let nodes_that_encrypt = |does| {
        let nodes = state
            .fleet
            .present()
            .filter(|it| crate::rules::encryption::encrypts(state, it.id) == Some(does));
        nodes.map(|node| node.name.clone()).collect()
    };
    Status {
        groups,
        encrypted_nodes: nodes_that_encrypt(true),
        plain_nodes: nodes_that_encrypt(false),
        resync: state.resync_control,
        ways_back: state.ways_back(),
        versions: Some(super::upgrade::status(state)),
        full_nodes,
        filling_nodes,
        maintenance: super::maintenance::list(state),
        faults: crate::rules::faults::of(state),
        expiring_certificates: crate::rules::faults::expiring_certificates(state),
        catalog_is_incomplete,
        awaited_node: names::may_hide_a_group(state).map(|node| state.fleet.name(node)),
        attached_at_one_site,
        attached_at_unknown_site,
        served_at_one_site,
        guests: guests::troubled(state),
        anonymous_writes_at: state.gateways_with(twinsite_api::sync::AnonymousWrites::Allowed),
        roles: roles(state),
    }
}

pub(crate) fn roles(state: &State) -> Roles {
    let (reports, now) = (&state.reports, state.now);
    let role = |peer, reachable| RoleView {
        name: state.name_of(peer),
        site: state.site_of(peer),
        reachable,
    };
    let nodes = state.fleet.present();
    let gateways = reports.gateways(now).map(|(id, heard)| role(Peer::Gateway(id), heard));
    let witnesses = reports.witnesses(now);
    Roles {
        nodes: nodes.map(|node| role(Peer::Node(node.id), reports.hears(node.id, now))).collect(),
        gateways: gateways.chain(crate::rules::gateways::missing(state)).collect(),
        witnesses: witnesses.map(|(id, heard)| role(Peer::Witness(id), heard)).collect(),
        catalog: state.catalog(),
    }
}

pub(crate) fn certificates(state: &State, own: &Credential) -> Vec<CertificateView> {
    let view = |holder: &Identity, expires| CertificateView {
        name: holder.name().to_owned(),
        expires: clock::rfc3339(clock::wall_time_of(expires)),
        wrong_site: match holder.role() {
            Role::Node(_, id) => state.fleet.get(id).and_then(|node| state.check_site(node).err()),
            _ => None,
        }
        .map(|error| error.to_string()),
    };
    let is_removed =
        |peer| matches!(peer, Peer::Node(id) if state.fleet.duty(id) == AdminState::Removed);
    let others = state.reports.certificates.iter().filter(|(peer, _)| !is_removed(**peer));
    let others = others.map(|(_, it)| view(&it.holder, it.expires));
    others.chain([view(own.identity(), own.expires())]).collect()
}

pub(crate) fn metrics(state: &State) -> Vec<MetricsView> {
    let connectivity = |connectivity: Connectivity| ConnectivityView {
        up: connectivity.up,
        down: connectivity.down,
        round_trip_seconds: connectivity.round_trip.map(|it| it.as_secs_f64()),
    };
    let view = |(peer, process): (Peer, &Measured)| {
        let role = match peer {
            Peer::Node(_) => RoleKind::Node,
            Peer::Gateway(_) => RoleKind::Gateway,
            Peer::Witness(_) => RoleKind::Witness,
        };
        let (metrics, syncs) = (&process.latest, process.recent_syncs());
        let writes = process.recent_writes();
        MetricsView {
            name: state.name_of(peer),
            role,
            site: metrics.site,
            reachable: process.is_fresh(state.now),
            to_a: connectivity(metrics.nodes[Site::A.index()]),
            to_b: connectivity(metrics.nodes[Site::B.index()]),
            to_witnesses: connectivity(metrics.witnesses),
            sync_p50_seconds: syncs.quantile(0.5).map(|it| it.as_secs_f64()),
            sync_p99_seconds: syncs.quantile(0.99).map(|it| it.as_secs_f64()),
            write_p50_seconds: writes.quantile(0.5).map(|it| it.as_secs_f64()),
            write_p99_seconds: writes.quantile(0.99).map(|it| it.as_secs_f64()),
            disk_stalled: metrics.disk_stalled,
        }
    };
    state.metrics.processes().map(view).collect()
}

pub(crate) fn group(state: &State, name: &Name) -> Result<GroupView, Error> {
    state.wanted.group(name).map(|group| health::view(state, group)).or_else(|error| {
        let unlisted = unlisted::groups(state).into_iter().find(|it| it.group.name == *name);
        unlisted.map(|it| it.view(state)).ok_or(error)
    })
}

pub(crate) fn loss(state: &State, name: &Name) -> Result<Loss, Error> {
    Ok(loss_of(state, state.wanted.group(name)?))
}

pub(super) fn loss_of(state: &State, group: &Group) -> Loss {
    let (promotions, with_newest_images) = GroupHealth::of(state, group).ordered_promotions();
    Loss {
        exposure: state.last_known_states.get(&group.id).and_then(health::exposure),
        promotions,
        with_newest_images,
    }
}

pub(crate) fn volume(state: &State, name: &Name) -> Result<VolumeView, Error> {
    let (group, volume) = state.wanted.volume(name)?;
    Ok(volume_of(state, group, volume))
}

pub(crate) fn volume_of(state: &State, group: &Group, volume: &Volume) -> VolumeView {
    volume_view(state, group, volume, &fences::statuses(state, group), &group.bundles())
}

pub(crate) fn volumes(state: &State, group: Option<&Name>) -> Result<Vec<VolumeView>, Error> {
    let mut views = Vec::new();
    for group in state.wanted.one_or_all(group)? {
        let (statuses, bundles) = (fences::statuses(state, group), group.bundles());
        views.extend(
            group
                .live_volumes()
                .map(|volume| volume_view(state, group, volume, &statuses, &bundles)),
        );
    }
    views.sort_by(|one, other| (&one.group, &one.name).cmp(&(&other.group, &other.name)));
    Ok(views)
}

/// Returns the events of one group, or of all. The group may have been deleted since.
pub(crate) fn events(state: &State, group: Option<&Name>) -> Result<Vec<Event>, Error> {
    let concerns = |event: &&Event| group.is_none() || event.group.as_ref() == group;
    let events: Vec<_> = state.history.events().filter(concerns).cloned().collect();
    if let Some(name) = group.filter(|_| events.is_empty()) {
        state.wanted.group(name)?;
    }
    Ok(events)
}

/// Waits until every group is in sync, judging only by reports that were gathered at least one
/// lease after the call. Until its lease expires, a copy that has just been cut off still reports
/// that it serves.
pub(crate) async fn wait_in_sync(
    manager: Manager,
    by: Operator,
    timeout: Duration,
) -> Result<(), Error> {
    let lease = with_drift(LEASE);
    let after = manager.now() + lease;
    let needs_no_wait = |group: &Group, health: &GroupHealth| {
        !by.reaches(&group.name) || needs_no_wait(group, health)
    };
    let is_done = |state: &State, group: &Group| {
        needs_no_wait(group, &GroupHealth::gathered_after(state, group, after))
    };
    let all_in_sync = |state: &State| {
        let is_in_sync = |it: &UnlistedGroup| needs_no_wait(&it.group, &it.health(state, after));
        (names::may_hide_a_group(state).is_none()
            && state.wanted.groups().all(|it| is_done(state, it))
            && unlisted::groups(state).iter().all(is_in_sync))
        .then_some(())
    };
    // Even with a short timeout, give the nodes time to report once after the lease.
    if manager.wait_until(timeout.max(lease + REPORT_TTL), all_in_sync).await.is_some() {
        return Ok(());
    }
    let state = manager.state();
    let unlisted = unlisted::groups(&state);
    let listed =
        state.wanted.groups().map(|it| (it, GroupHealth::gathered_after(&state, it, after)));
    let all = listed.chain(unlisted.iter().map(|it| (&it.group, it.health(&state, after))));
    let mut behind = all.filter(|(group, health)| !needs_no_wait(group, health));
    let Some((group, health)) = behind.next() else {
        let unheard = names::may_hide_a_group(&state).map(|node| state.fleet.name(node));
        return unheard.map_or(Ok(()), |node| Err(Error::GroupsUnheard(node)));
    };
    Err(Error::NotInSync {
        count: 1 + behind.count(),
        total: state.wanted.groups().filter(|it| by.reaches(&it.name)).count() + unlisted.len(),
        group: group.name.clone(),
        reason: health.reason(),
    })
}

/// Nobody asks for a move between the lanes of a node, and it leaves each copy on its disk.
fn needs_no_wait(group: &Group, health: &GroupHealth) -> bool {
    let stays = |old: &Placement| {
        group.placements.iter().any(|it| (it.shard, it.node.disk()) == (old.shard, old.node.disk()))
    };
    let only_changes_lanes = group.is_moving() && group.vacating.iter().all(stays);
    health.is_fully_in_sync()
        || only_changes_lanes && health.has_all_copies() && health.has_wanted_preference()
}

fn volume_view(
    state: &State,
    group: &Group,
    volume: &Volume,
    statuses: &HashMap<VolumeId, &FenceStatus>,
    bundles: &Bundles,
) -> VolumeView {
    let name = |gateway| state.name_of(Peer::Gateway(gateway));
    let status = statuses.get(&volume.spec.id);
    let holder = |SeatStatus { name: seat, holder, heir }: &SeatStatus| {
        // A guest that has migrated here, or has only opened the disk, has the seat in all but name.
        let is_there = |it: &&Tenant| it.is_connected;
        let holder = holder.iter().chain(heir).find(is_there).or(holder.as_ref())?;
        Some(Holder {
            seat: seat.clone(),
            gateway: holder.client.as_ref().map(|client| name(client.gateway)),
            host: holder.client.as_ref().and_then(|client| client.host.clone()),
            connected: holder.is_connected,
            guest: holder.owner.guest().map(|it| it.to_string()),
            cut_off: holder.is_cut_off,
        })
    };
    let holders = Vec::from_iter(status.into_iter().flat_map(|it| &it.seats).filter_map(holder));
    let refused = status.and_then(|it| it.refused.as_ref());
    let refused = refused.map(|it| format!("{}: {}", name(it.gateway), it.reason));
    let barred = volume.fence.barred.iter().map(|Client { gateway, host }| {
        let host = host.as_ref().map_or(String::new(), |host| format!("{host} at "));
        let is_any = *gateway == Client::ANY_GATEWAY;
        let gateway = if is_any { "any gateway".to_owned() } else { name(*gateway) };
        format!("{host}{gateway}: it was fenced before the upgrade to 0.4")
    });
    let address =
        VolumeAddress { group: group.id, shard: volume.spec.shard, volume: volume.spec.id };
    VolumeView {
        name: volume.name.clone(),
        id: format!("{:016x}", volume.spec.id.0),
        group: group.name.clone(),
        shard: bundles.of(volume.spec.shard),
        size_bytes: volume.spec.size,
        used_bytes: state.used_by_volume(group, volume),
        open_at: guests::open_at(state, volume),
        hosts: volume.hosts.keys().cloned().collect(),
        access: volume.fence.access.access,
        shared_by_default: volume.is_shared_by_default(),
        writer: holders.iter().find(|it| it.seat.is_none()).and_then(|it| it.gateway.clone()),
        holders,
        fenced: refused.into_iter().chain(barred).collect(),
        clone_of: group.origin_of(volume).map(|(of, at)| format!("{}@{}", of.name, at.name)),
        limit: volume.limit,
        pending: volume.is_pending(),
        draft: volume.is_draft(state.versions.in_force.get()),
        given_up: restores::is_given_up(state, group, volume),
        nvme: volume.namespace.map(|nsid| NamespaceView {
            nqn: subsystem_name(address.group, address.shard),
            nsid,
            nguid: format!("{:032x}", namespace_guid(address)),
        }),
    }
}
