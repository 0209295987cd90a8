//! The routes of the admin API, under `/v1`.

use std::time::Duration;

use aide::axum::ApiRouter;
use axum::body::Bytes;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{ConnectInfo, Path, Query, Request, State};
use axum::middleware::{map_request, map_request_with_state};
use axum::{Json, Router};
use twinsite_api::Name;
use twinsite_api::admin::*;
use twinsite_protocol::util::codec;

use super::auth::{Acting, Caller};
use super::openapi::{described_routes, document};
use super::strict::Strict;
use super::unexpected;
use crate::caller::Operator;
use crate::error::Error;
use crate::manager::{Manager, joined};
use crate::ops::backup::{self, Backup};
use crate::ops::{
    adoption, bulk, commands, credentials, deletion, diverged, groups, host_sets, hosts, import,
    inspect, limits, maintenance, nodes, recovery, registrations, restores, resync, schedules,
    snapshots, traffic, upgrade, verify, volumes,
};

// Handlers receive the extractors' rejections, so that those get the same JSON body as other
// errors.
type Body<T> = Result<Strict<T>, Error>;
type NamePath = Result<Path<Name>, PathRejection>;
type TwoNamePath = Result<Path<(Name, Name)>, PathRejection>;
type Filter = Result<Query<GroupFilter>, QueryRejection>;
type Answer<T> = Result<Json<T>, Error>;

pub(super) fn routes(manager: &Manager) -> Router<Manager> {
    let wait = map_request_with_state(manager.clone(), after_first_reports);
    let routes = routes_that_need_reports().route_layer(wait).merge(immediate_routes());
    routes.route_layer(map_request(unexpected::refuse)).into()
}

/// The routes whose answers depend on reports. A manager that has just started delays them until
/// the first reports have arrived.
pub(super) fn routes_that_need_reports() -> ApiRouter<Manager> {
    described_routes! {
        get_with "/status" status (Look, Sifted): "How every group is doing, and who is reporting",
        get_with "/vitals" vitals (Look, Cluster): "What each process has measured of its disk and its peers",
        get_with "/certificates" certificates (Look, Cluster): "When the certificates that are in use end",
        get_with "/events" events (Look, Sifted): "The history, oldest first",
        get_with "/audit" audit (Look, Cluster): "The audit trail, oldest first",
        post_with "/commands" new_ticket (Look, NoGroup): "Take the id for a command that is about to be sent",
        post_with "/commands/{command}/settle" settle (Operate, NoGroup): "Say what has become of a command, and make it void if it has not begun",
        get_with "/credentials" list_credentials (Look, Cluster): "List the certificates that the manager knows of, and the revoked names",
        delete_with "/credentials/{name}" revoke_credential (Administer, Cluster): "Refuse every certificate with this name, for good",
        post_with "/credentials/{name}/allow" allow_gateway (Administer, Cluster): "Say what a gateway reaches beside the volumes that are attached to it",
        post_with "/credentials" issue_credential (Administer, Cluster): "Certify the key of an admin, an operator or a viewer",
        post_with "/wait/in-sync" wait_in_sync (Look, Sifted): "Wait until every copy of every group is current",
        get_with "/groups" list_groups (Look, Sifted): "List the groups",
        post_with "/groups" create_group (Operate, NewGroup): "Create a group",
        get_with "/groups/{group}" group (Look, Path): "How a group is doing",
        delete_with "/groups/{group}" delete_group (Operate, Path): "Delete a group that has no volumes",
        get_with "/groups/{group}/loss" loss (Look, Path): "What a promotion would give up",
        post_with "/groups/{group}/promote" promote (Administer, Cluster): "Carry on from a site's old copy",
        post_with "/groups/{group}/resume" resume (Operate, Path): "Let a held site's hosts back in",
        get_with "/groups/{group}/verify" verified_so_far (Look, Path): "How far the latest comparison has got",
        post_with "/groups/{group}/verify" verify (Operate, Path): "Compare a group's copies, and repair damaged blocks",
        post_with "/groups/{group}/set" set_group (Operate, Path): "Change a group",
        get_with "/groups/{group}/diverged" list_diverged (Look, Path): "List the diverged extents that a former survivor saved",
        delete_with "/groups/{group}/diverged" discard_diverged (Administer, Cluster): "Delete the diverged extents, if all have been exported",
        delete_with "/groups/{group}/diverged/all" discard_all_diverged (Administer, Cluster): "Delete the diverged extents, even those that no export has",
        post_with "/groups/{group}/diverged/exported" note_exported (Administer, Cluster): "Pass back a listing once all of it has been read and stored",
        delete_with "/groups/{group}/diverged/unsaved" give_up_unsaved (Administer, Cluster): "Give up the sectors that nodes cannot read to save them",
        post_with "/groups/{group}/diverged/write-back" write_back (Administer, Cluster): "Write diverged data back where a volume has lost sectors",
        post_with "/diverged/read" read_diverged (Export, Cluster): "Read diverged data, as `group diverged --export` does",
        get_with "/snapshots" list_snapshots (Look, Sifted): "List the snapshots, the oldest of each group first",
        post_with "/groups/{group}/snapshots" create_snapshot (Operate, Path): "Take every volume of a group at one instant",
        delete_with "/groups/{group}/snapshots/{snapshot}" delete_snapshot (Operate, Path): "Delete a snapshot",
        post_with "/groups/{group}/snapshots/{snapshot}/lock" lock_snapshot (Operate, Path): "Keep anyone from deleting a snapshot until some time",
        get_with "/schedules" list_schedules (Look, Sifted): "List the schedules for snapshots",
        post_with "/groups/{group}/rollback/date" date_rollback (Operate, Path): "Pause a group's writes for up to 2 s, and return the request with a date",
        post_with "/groups/{group}/rollback" roll_back (Operate, Path): "Return every volume of a group to a snapshot",
        post_with "/volumes/{volume}/clone" clone_volume (Operate, Path): "Make a writable volume from a snapshot of this one",
        get_with "/losses" losses (Look, Sifted): "What a promotion would give up, for each group that does not serve",
        post_with "/bulk/promote" promote_groups (Administer, Cluster): "Promote many groups, and leave alone those that serve",
        post_with "/bulk/resume" resume_groups (Operate, Groups): "Let a held site's hosts back into many groups",
        post_with "/bulk/switchover" switch_over (Operate, Groups): "Make a site the preferred one of many groups, if they are in sync",
        post_with "/bulk/set-groups" set_groups (Operate, Groups): "Change many groups",
        post_with "/bulk/set-volumes" set_volumes (Operate, Volumes): "Change who may write many volumes",
        post_with "/bulk/limit-groups" limit_groups (Operate, Groups): "Limit the requests and bytes a second of groups",
        post_with "/bulk/limit-volumes" limit_volumes (Operate, Volumes): "Limit the requests and bytes a second of volumes",
        post_with "/bulk/snapshots" change_snapshots (Operate, Groups): "Take, lock or delete a snapshot in many groups",
        post_with "/bulk/schedule" set_schedule (Operate, Groups): "Set or remove a schedule of groups",
        get_with "/host-sets" list_host_sets (Look, Sifted): "List the sets of hosts",
        post_with "/host-sets/{set}" change_host_set (Operate, HostSet): "Change a set's hosts, or the groups that are attached to it",
        delete_with "/host-sets/{set}" delete_host_set (Operate, Cluster): "Delete a set that has no hosts or no groups",
        get_with "/hosts" list_hosts (Look, NoGroup): "List the hosts that are registered for NVMe/TCP",
        post_with "/hosts/{host}" register_host (Administer, Cluster): "Register a host for NVMe/TCP, or change its registration",
        delete_with "/hosts/{host}" unregister_host (Administer, Cluster): "Forget a registered host that has no volumes",
        get_with "/hosts/{host}/access" host_access (Export, Cluster): "A registered host's secret, and the gateways that it is to use",
        get_with "/capacity" capacity (Look, Cluster): "The space of each site, node and group",
        get_with "/nodes" list_nodes (Look, Cluster): "List the nodes",
        post_with "/nodes" add_node (Administer, Cluster): "Let a new node take copies",
        delete_with "/nodes/{node}" remove_node (Administer, Cluster): "Remove a node that is empty or lost, and refuse its credential",
        post_with "/nodes/{node}/check" check_node (Operate, Cluster): "Wait until no data depends on a stopped node's disk",
        post_with "/nodes/{node}/drain" drain_node (Operate, Cluster): "Begin to move all copies off a node",
        post_with "/nodes/{node}/undrain" undrain_node (Operate, Cluster): "Let a drained node take copies again",
        post_with "/maintenance/begin" begin_maintenance (Operate, Cluster): "Announce that processes will be stopped, unless a group could stop",
        post_with "/maintenance/end" end_maintenance (Operate, Cluster): "End maintenance once the processes are back",
        post_with "/rebalance" rebalance (Operate, Cluster): "Begin to even out the data that the nodes hold",
        get_with "/load-balancing" load_balancing (Look, Cluster): "Whether copies move off hot nodes",
        post_with "/load-balancing" set_load_balancing (Operate, Cluster): "Turn load balancing on or off, or set its threshold",
        get_with "/top-volumes" top_volumes (Look, Sifted): "The traffic of the volumes that are in use, busiest first",
        get_with "/resync" resyncs (Look, Cluster): "How every resync is going",
        post_with "/resync" control_resync (Operate, Cluster): "Pause, resume or cap all resyncs",
        get_with "/volumes" volumes (Look, Sifted): "List the volumes",
        post_with "/volumes" create_volume (Operate, BodyGroup): "Create a volume",
        get_with "/volumes/{volume}" volume (Look, Path): "Show a volume",
        delete_with "/volumes/{volume}" delete_volume (Operate, Path): "Delete a volume, whose data is kept for a day unless it is purged",
        post_with "/volumes/{volume}/grow" grow_volume (Operate, Path): "Make a volume larger",
        post_with "/volumes/{volume}/rename" rename_volume (Operate, Path): "Give a volume that is not open another name",
        post_with "/volumes/{volume}/set" set_volume (Operate, Path): "Change who may write a volume",
        post_with "/volumes/{volume}/release" release (Operate, Path): "Take a volume, or one of its seats, from its holder",
        post_with "/volumes/{volume}/resume" resume_volume (Operate, Path): "Let members of a shared volume write again after a split that they lost",
        post_with "/volumes/{volume}/hosts/{host}" attach (Operate, Path): "Let a host use a volume",
        delete_with "/volumes/{volume}/hosts/{host}" detach (Operate, Path): "Stop a host from using a volume",
        get_with "/deleted-volumes" deleted_volumes (Look, Sifted): "List the volumes that can be undeleted, the latest first",
        post_with "/deleted-volumes/{volume}/undelete" undelete_volume (Operate, Path): "Bring a deleted volume back, by its former name or its handle",
        delete_with "/deleted-volumes/{volume}" purge_volume (Administer, Cluster): "Erase a deleted volume",
        delete_with "/gateways/{gateway}" forget_gateway (Administer, Cluster): "Stop missing a gateway that has been retired",
        get_with "/upgrade" upgrade_status (Look, Cluster): "The version in force, and what each process runs",
        post_with "/upgrade/finalize" finalize (Administer, Cluster): "Put the newest version in force, for good",
        get_with "/catalog" back_up (Export, Cluster): "Take a backup of the catalog",
        post_with "/catalog" restore (Administer, Cluster): "Bring back what a backup has and the catalog lacks",
        post_with "/catalog/adopt" adopt (Administer, Cluster): "Take in what the nodes hold and the catalog lacks",
        post_with "/import" import (Operate, Rows): "Create many volumes, and the groups that they lack",
    }
}

pub(super) fn immediate_routes() -> ApiRouter<Manager> {
    described_routes! {
        get_with "/roles" roles (Look, NoGroup): "Who is reporting",
        get_with "/openapi.json" document (Look, NoGroup): "This document",
    }
}

/// The reports also bring the revocations that the catalog has lost.
async fn after_first_reports(
    State(manager): State<Manager>,
    request: Request,
) -> Result<Request, Error> {
    inspect::await_first_reports(&manager).await;
    let caller = request.extensions().get::<ConnectInfo<Caller>>();
    caller.map_or(Ok(()), |it| it.must_not_be_revoked(&manager)).map(|()| request)
}

/// Runs a command in its own task, so that it completes or rolls back even if the client
/// disconnects.
async fn run_detached<T: Send + 'static>(
    change: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Answer<T> {
    joined(tokio::spawn(change)).await.map(Json)
}

async fn status(State(manager): State<Manager>, by: Operator) -> Json<Status> {
    let state = manager.state();
    let mut status = inspect::status(&state);
    status.groups.retain(|it| by.reaches(&it.name));
    for names in [
        &mut status.attached_at_one_site,
        &mut status.attached_at_unknown_site,
        &mut status.served_at_one_site,
    ] {
        names.retain(|name| {
            state.wanted.volume(name).map_or(by.groups.is_none(), |it| by.reaches(&it.0.name))
        });
    }
    status.guests.retain(|guest| {
        let volume = guest.volume.as_ref().and_then(|name| state.wanted.volume(name).ok());
        volume.map_or(by.groups.is_none(), |it| by.reaches(&it.0.name))
    });
    Json(status)
}

async fn audit(
    State(manager): State<Manager>,
    filter: Result<Query<AuditFilter>, QueryRejection>,
) -> Answer<Vec<AuditEntry>> {
    Ok(Json(commands::audit(&manager, filter?.0).await))
}

async fn new_ticket(
    State(manager): State<Manager>,
    by: Operator,
    body: Body<NewTicket>,
) -> Answer<Ticket> {
    commands::ticket(&manager, &by, body?.0).map(Json)
}

async fn settle(State(manager): State<Manager>, by: Operator, id: NamePath) -> Answer<Settlement> {
    commands::settle(&manager, &by, id?.0).await.map(Json)
}

async fn list_credentials(State(manager): State<Manager>) -> Json<Vec<CredentialView>> {
    Json(credentials::list(&manager).await)
}

async fn revoke_credential(
    Acting(manager): Acting,
    name: NamePath,
    options: Result<Query<RevokeCredential>, QueryRejection>,
) -> Answer<Revocation> {
    credentials::revoke(manager, name?.0, options?.0).await.map(Json)
}

async fn allow_gateway(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<AllowGateway>,
) -> Answer<GatewayScope> {
    crate::ops::scopes::allow(manager, name?.0, body?.0).await.map(Json)
}

async fn issue_credential(
    Acting(manager): Acting,
    body: Body<IssueCredential>,
) -> Answer<IssuedCredential> {
    credentials::issue(manager, body?.0).await.map(Json)
}

async fn roles(State(manager): State<Manager>) -> Json<Roles> {
    Json(inspect::roles(&manager.state()))
}

async fn upgrade_status(State(manager): State<Manager>) -> Json<UpgradeStatus> {
    Json(upgrade::status(&manager.state()))
}

async fn finalize(Acting(manager): Acting, body: Body<Finalize>) -> Answer<UpgradeStatus> {
    run_detached(upgrade::finalize(manager, body?.0)).await
}

async fn certificates(State(manager): State<Manager>) -> Json<Vec<CertificateView>> {
    Json(inspect::certificates(&manager.state(), manager.credential()))
}

async fn vitals(State(manager): State<Manager>) -> Json<Vec<MetricsView>> {
    Json(inspect::metrics(&manager.state()))
}

async fn events(
    State(manager): State<Manager>,
    by: Operator,
    filter: Filter,
) -> Answer<Vec<Event>> {
    let GroupFilter { group, limit } = filter?.0;
    let mut events = inspect::events(&manager.state(), group.as_ref())?;
    events.retain(|it| it.group.as_ref().map_or(by.groups.is_none(), |group| by.reaches(group)));
    Ok(Json(events.split_off(events.len().saturating_sub(limit.unwrap_or(usize::MAX)))))
}

async fn wait_in_sync(
    State(manager): State<Manager>,
    by: Operator,
    body: Body<WaitInSync>,
) -> Answer<()> {
    inspect::wait_in_sync(manager, by, Duration::from_millis(body?.timeout_ms)).await.map(Json)
}

fn first<T>(limit: Option<usize>, mut all: Vec<T>) -> Json<Vec<T>> {
    all.truncate(limit.unwrap_or(usize::MAX));
    Json(all)
}

async fn list_groups(
    State(manager): State<Manager>,
    by: Operator,
    filter: Filter,
) -> Answer<Vec<GroupView>> {
    let GroupFilter { group, limit } = filter?.0;
    let groups = match group {
        Some(name) => vec![inspect::group(&manager.state(), &name)?],
        None => inspect::status(&manager.state()).groups,
    };
    Ok(first(limit, by.sift(groups, |it| &it.name)))
}

async fn group(State(manager): State<Manager>, name: NamePath) -> Answer<GroupView> {
    inspect::group(&manager.state(), &name?.0).map(Json)
}

async fn create_group(Acting(manager): Acting, body: Body<CreateGroup>) -> Answer<GroupView> {
    run_detached(groups::create(manager, body?.0)).await
}

async fn delete_group(Acting(manager): Acting, name: NamePath) -> Answer<()> {
    run_detached(groups::delete(manager, name?.0)).await
}

async fn loss(
    State(manager): State<Manager>,
    name: NamePath,
    query: Result<Query<twinsite_api::admin::PreviewFor>, QueryRejection>,
) -> Answer<Loss> {
    recovery::preview(&manager, &name?.0, query?.0.site).await.map(Json)
}

async fn promote(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<Promote>,
) -> Answer<GroupView> {
    run_detached(recovery::promote(manager, name?.0, body?.0)).await
}

async fn resume(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<ResumeSite>,
) -> Answer<GroupView> {
    run_detached(recovery::resume(manager, name?.0, body?.site)).await
}

async fn verified_so_far(State(manager): State<Manager>, name: NamePath) -> Answer<Verification> {
    verify::so_far(&manager.state(), &name?.0).map(Json)
}

async fn verify(Acting(manager): Acting, name: NamePath) -> Answer<Verification> {
    run_detached(verify::verify(manager, name?.0)).await
}

async fn set_group(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<SetGroup>,
) -> Answer<OrderReceipt> {
    run_detached(resync::set_group(manager, name?.0, body?.0)).await
}

async fn list_snapshots(
    State(manager): State<Manager>,
    by: Operator,
    filter: Filter,
) -> Answer<Vec<SnapshotView>> {
    let GroupFilter { group, limit } = filter?.0;
    Ok(first(limit, by.sift(snapshots::list(&manager.state(), group.as_ref())?, |it| &it.group)))
}

async fn create_snapshot(
    Acting(manager): Acting,
    group: NamePath,
    body: Body<CreateSnapshot>,
) -> Answer<SnapshotView> {
    run_detached(snapshots::create(manager, group?.0, body?.0)).await
}

async fn delete_snapshot(
    Acting(manager): Acting,
    names: TwoNamePath,
    options: Result<Query<Erase>, QueryRejection>,
) -> Answer<()> {
    let Path((group, name)) = names?;
    match options?.0.accept_data_loss {
        true => run_detached(restores::erase_snapshot(manager, group, name)).await,
        false => run_detached(snapshots::delete(manager, group, name)).await,
    }
}

async fn date_rollback(
    Acting(manager): Acting,
    group: NamePath,
    body: Body<RollBack>,
) -> Answer<RollBack> {
    restores::date(manager, group?.0, body?.0).await.map(Json)
}

async fn roll_back(
    Acting(manager): Acting,
    group: NamePath,
    body: Body<RollBack>,
) -> Answer<RolledBack> {
    run_detached(restores::roll_back(manager, group?.0, body?.0)).await
}

async fn clone_volume(
    Acting(manager): Acting,
    volume: NamePath,
    body: Body<CloneVolume>,
) -> Answer<VolumeView> {
    run_detached(restores::clone(manager, volume?.0, body?.0)).await
}

async fn losses(State(manager): State<Manager>, by: Operator) -> Json<Vec<GroupLoss>> {
    Json(by.sift(bulk::losses(&manager.state()), |it| &it.name))
}

async fn promote_groups(Acting(manager): Acting, body: Body<Bulk<Promote>>) -> Answer<Promotions> {
    run_detached(bulk::promote(manager, body?.0)).await
}

async fn resume_groups(Acting(manager): Acting, body: Body<Bulk<ResumeSite>>) -> Answer<Outcomes> {
    run_detached(bulk::resume(manager, body?.0)).await
}

async fn set_groups(Acting(manager): Acting, body: Body<Bulk<SetGroup>>) -> Answer<Outcomes> {
    run_detached(bulk::set_groups(manager, body?.0)).await
}

async fn limit_groups(Acting(manager): Acting, body: Body<Bulk<SetLimit>>) -> Answer<Outcomes> {
    run_detached(limits::of_groups(manager, body?.0)).await
}

async fn limit_volumes(Acting(manager): Acting, body: Body<Bulk<SetLimit>>) -> Answer<Outcomes> {
    run_detached(limits::of_volumes(manager, body?.0)).await
}

async fn set_volumes(Acting(manager): Acting, body: Body<Bulk<SetVolume>>) -> Answer<Outcomes> {
    run_detached(bulk::set_volumes(manager, body?.0)).await
}

async fn list_host_sets(State(manager): State<Manager>, by: Operator) -> Json<Vec<HostSetView>> {
    let mut sets = host_sets::list(&manager.state());
    sets.iter_mut().for_each(|set| set.groups.retain(|it| by.reaches(it)));
    Json(sets)
}

async fn change_host_set(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<ChangeHostSet>,
) -> Answer<AttachmentCounts> {
    run_detached(host_sets::change(manager, name?.0, body?.0)).await
}

async fn delete_host_set(Acting(manager): Acting, name: NamePath) -> Answer<()> {
    run_detached(host_sets::delete(manager, name?.0)).await
}

async fn list_hosts(State(manager): State<Manager>) -> Json<Vec<HostView>> {
    Json(registrations::list(&manager.state()))
}

async fn register_host(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<RegisterHost>,
) -> Answer<HostAccess> {
    run_detached(registrations::register(manager, name?.0, body?.0)).await
}

async fn unregister_host(Acting(manager): Acting, name: NamePath) -> Answer<()> {
    run_detached(registrations::unregister(manager, name?.0)).await
}

async fn host_access(State(manager): State<Manager>, name: NamePath) -> Answer<HostAccess> {
    registrations::access(&manager.state(), &name?.0).map(Json)
}

async fn capacity(State(manager): State<Manager>) -> Json<Capacity> {
    Json(crate::rules::capacity::of(&manager.state()))
}

async fn list_nodes(State(manager): State<Manager>) -> Json<Nodes> {
    Json(nodes::list(&manager.state()))
}

async fn add_node(Acting(manager): Acting, body: Body<AddNode>) -> Answer<Nodes> {
    run_detached(nodes::add(manager, body?.0)).await
}

async fn drain_node(Acting(manager): Acting, name: NamePath) -> Answer<Nodes> {
    run_detached(nodes::drain(manager, name?.0)).await
}

async fn undrain_node(Acting(manager): Acting, name: NamePath) -> Answer<Nodes> {
    run_detached(nodes::undrain(manager, name?.0)).await
}

async fn check_node(State(manager): State<Manager>, name: NamePath) -> Answer<()> {
    nodes::check(manager, name?.0).await.map(Json)
}

async fn remove_node(
    Acting(manager): Acting,
    name: NamePath,
    options: Result<Query<RemoveNode>, QueryRejection>,
) -> Answer<Nodes> {
    run_detached(nodes::remove(manager, name?.0, options?.0)).await
}

async fn load_balancing(State(manager): State<Manager>) -> Json<LoadBalancing> {
    Json(manager.state().load_balancing)
}

async fn set_load_balancing(
    Acting(manager): Acting,
    body: Body<SetLoadBalancing>,
) -> Answer<LoadBalancing> {
    run_detached(traffic::set_load_balancing(manager, body?.0)).await
}

async fn top_volumes(
    State(manager): State<Manager>,
    by: Operator,
    filter: Filter,
) -> Answer<Vec<VolumeTraffic>> {
    let GroupFilter { group, limit } = filter?.0;
    Ok(first(
        limit,
        by.sift(traffic::top_volumes(&manager.state(), group.as_ref())?, |it| &it.group),
    ))
}

async fn switch_over(Acting(manager): Acting, body: Body<Bulk<Switchover>>) -> Answer<Outcomes> {
    run_detached(bulk::switch_over(manager, body?.0)).await
}

async fn begin_maintenance(
    Acting(manager): Acting,
    body: Body<BeginMaintenance>,
) -> Answer<MaintenanceRisk> {
    run_detached(maintenance::begin(manager, body?.0)).await
}

async fn end_maintenance(
    Acting(manager): Acting,
    body: Body<EndMaintenance>,
) -> Answer<Vec<String>> {
    maintenance::end(manager, body?.0).await.map(Json)
}

async fn rebalance(Acting(manager): Acting) -> Json<Nodes> {
    Json(nodes::rebalance(&manager))
}

async fn resyncs(State(manager): State<Manager>) -> Json<Resyncs> {
    Json(resync::overview(&manager.state()))
}

async fn control_resync(
    Acting(manager): Acting,
    body: Body<ControlResync>,
) -> Answer<OrderReceipt> {
    run_detached(resync::control(manager, body?.0)).await
}

async fn list_diverged(State(manager): State<Manager>, name: NamePath) -> Answer<Diverged> {
    diverged::list(&manager.state(), &name?.0).map(Json)
}

async fn read_diverged(
    Acting(manager): Acting,
    body: Body<ReadDiverged>,
) -> Result<Vec<u8>, Error> {
    let Json(chunk) = run_detached(diverged::read(manager, body?.0)).await?;
    Ok(codec::to_vec(&chunk))
}

async fn write_back(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<WriteBackDiverged>,
) -> Answer<WrittenBack> {
    run_detached(crate::ops::write_back::write_chunk(manager, name?.0, body?.0)).await
}

async fn give_up_unsaved(Acting(manager): Acting, name: NamePath) -> Answer<Diverged> {
    run_detached(diverged::give_up_unsaved(manager, name?.0)).await
}

async fn discard_diverged(Acting(manager): Acting, name: NamePath) -> Answer<Diverged> {
    run_detached(diverged::discard(manager, name?.0, false)).await
}

async fn discard_all_diverged(Acting(manager): Acting, name: NamePath) -> Answer<Diverged> {
    run_detached(diverged::discard(manager, name?.0, true)).await
}

async fn note_exported(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<Diverged>,
) -> Answer<Diverged> {
    run_detached(diverged::note_exported(manager, name?.0, body?.0)).await
}

async fn volumes(
    State(manager): State<Manager>,
    by: Operator,
    filter: Filter,
) -> Answer<Vec<VolumeView>> {
    let GroupFilter { group, limit } = filter?.0;
    Ok(first(limit, by.sift(inspect::volumes(&manager.state(), group.as_ref())?, |it| &it.group)))
}

async fn volume(State(manager): State<Manager>, name: NamePath) -> Answer<VolumeView> {
    inspect::volume(&manager.state(), &name?.0).map(Json)
}

async fn create_volume(Acting(manager): Acting, body: Body<CreateVolume>) -> Answer<VolumeView> {
    run_detached(volumes::create(manager, body?.0)).await
}

async fn grow_volume(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<GrowVolume>,
) -> Answer<VolumeView> {
    run_detached(volumes::grow(manager, name?.0, body?.size_bytes)).await
}

async fn set_volume(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<SetVolume>,
) -> Answer<VolumeView> {
    run_detached(hosts::set(manager, name?.0, body?.access)).await
}

async fn release(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<ReleaseVolume>,
) -> Answer<VolumeView> {
    run_detached(hosts::release(manager, name?.0, body?.0)).await
}

async fn resume_volume(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<ResumeVolume>,
) -> Answer<VolumeView> {
    run_detached(hosts::resume(manager, name?.0, body?.0)).await
}

async fn attach(
    Acting(manager): Acting,
    names: TwoNamePath,
    options: Result<Query<Attach>, QueryRejection>,
) -> Answer<VolumeView> {
    let (volume, host) = names?.0;
    run_detached(hosts::attach(manager, volume, host, options?.0)).await
}

async fn detach(Acting(manager): Acting, names: TwoNamePath) -> Answer<VolumeView> {
    let (volume, host) = names?.0;
    run_detached(hosts::detach(manager, volume, host)).await
}

async fn delete_volume(
    Acting(manager): Acting,
    name: NamePath,
    options: Result<Query<DeleteVolume>, QueryRejection>,
) -> Answer<()> {
    run_detached(deletion::delete(manager, name?.0, options?.0)).await
}

async fn deleted_volumes(
    State(manager): State<Manager>,
    by: Operator,
    filter: Filter,
) -> Answer<Vec<DeletedVolume>> {
    let GroupFilter { group, limit } = filter?.0;
    Ok(first(limit, by.sift(deletion::list(&manager.state(), group.as_ref())?, |it| &it.group)))
}

async fn undelete_volume(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<UndeleteVolume>,
) -> Answer<VolumeView> {
    run_detached(deletion::undelete(manager, name?.0, body?.0)).await
}

async fn rename_volume(
    Acting(manager): Acting,
    name: NamePath,
    body: Body<RenameVolume>,
) -> Answer<VolumeView> {
    run_detached(deletion::rename(manager, name?.0, body?.0.name)).await
}

async fn purge_volume(
    Acting(manager): Acting,
    name: NamePath,
    options: Result<Query<Erase>, QueryRejection>,
) -> Answer<()> {
    run_detached(deletion::purge(manager, name?.0, options?.0)).await
}

async fn lock_snapshot(
    Acting(manager): Acting,
    names: TwoNamePath,
    body: Body<LockSnapshot>,
) -> Answer<SnapshotView> {
    let Path((group, name)) = names?;
    run_detached(snapshots::lock(manager, group, name, body?.0.until)).await
}

async fn change_snapshots(
    Acting(manager): Acting,
    body: Body<Bulk<ChangeSnapshots>>,
) -> Answer<Outcomes> {
    run_detached(bulk::snapshots(manager, body?.0)).await
}

async fn list_schedules(
    State(manager): State<Manager>,
    by: Operator,
    filter: Filter,
) -> Answer<Vec<ScheduleView>> {
    let GroupFilter { group, limit } = filter?.0;
    Ok(first(limit, by.sift(schedules::list(&manager.state(), group.as_ref())?, |it| &it.group)))
}

async fn set_schedule(Acting(manager): Acting, body: Body<Bulk<SetSchedule>>) -> Answer<Outcomes> {
    run_detached(schedules::set(manager, body?.0)).await
}

async fn import(Acting(manager): Acting, body: Body<Import>) -> Answer<Imported> {
    run_detached(import::import(manager, body?.0)).await
}

async fn back_up(State(manager): State<Manager>) -> Answer<Backup> {
    backup::back_up(manager).await.map(Json)
}

async fn restore(Acting(manager): Acting, file: Bytes) -> Answer<Restored> {
    run_detached(backup::restore(manager, file.into())).await
}

async fn forget_gateway(Acting(manager): Acting, name: NamePath) -> Answer<()> {
    run_detached(hosts::forget_gateway(manager, name?.0)).await
}

async fn adopt(
    Acting(manager): Acting,
    options: Result<Query<Adopt>, QueryRejection>,
) -> Answer<Restored> {
    run_detached(adoption::adopt(manager, options?.0)).await
}

impl From<JsonRejection> for Error {
    fn from(rejection: JsonRejection) -> Error {
        Error::Malformed(rejection.body_text())
    }
}

impl From<PathRejection> for Error {
    fn from(rejection: PathRejection) -> Error {
        Error::Malformed(rejection.body_text())
    }
}

impl From<QueryRejection> for Error {
    fn from(rejection: QueryRejection) -> Error {
        Error::Malformed(rejection.body_text())
    }
}
