//! One method for each operation of the API.

use std::time::{Duration, Instant};

use twinsite_protocol::types::ids::Site;
use twinsite_protocol::util::codec;
use ureq::http::Method;

use super::{CHANGE_TIMEOUT, READ_TIMEOUT};
use crate::Name;
use crate::admin::*;
use crate::sync::ExportChunk;

/// How often a rollback is dated, if guests write between its date and its order.
const DATES_MAX: usize = 4;

impl Client {
    pub fn status(&self) -> Result<Status, Error> {
        self.get("status")
    }

    /// Lists the processes and whether each is reporting. Groups can be created once the nodes and
    /// a witness are.
    pub fn roles(&self) -> Result<Roles, Error> {
        self.get("roles")
    }

    /// Lists the certificates of this manager and of the processes that have reported to it.
    pub fn certificates(&self) -> Result<Vec<CertificateView>, Error> {
        self.get("certificates")
    }

    pub fn metrics(&self) -> Result<Vec<MetricsView>, Error> {
        self.get("vitals")
    }

    pub fn group(&self, group: &Name) -> Result<GroupView, Error> {
        self.get(&format!("groups/{group}"))
    }

    pub fn create_group(&self, request: &CreateGroup) -> Result<GroupView, Error> {
        self.post("groups", request, Some(CHANGE_TIMEOUT))
    }

    pub fn delete_group(&self, group: &Name) -> Result<(), Error> {
        self.delete(&format!("groups/{group}"))
    }

    /// Previews the data that [`Client::promote`] would lose.
    pub fn loss(&self, group: &Name) -> Result<Loss, Error> {
        self.get(&format!("groups/{group}/loss"))
    }

    /// The same, once the copies have had a few seconds to offer better images for `site`.
    pub fn settled_loss(&self, group: &Name, site: Site) -> Result<Loss, Error> {
        self.get(&format!("groups/{group}/loss?site={site}"))
    }

    /// Promotes a site's copies, and returns once the group serves again.
    pub fn promote(&self, group: &Name, request: Promote) -> Result<GroupView, Error> {
        self.post(&format!("groups/{group}/promote"), &request, Some(CHANGE_TIMEOUT))
    }

    pub fn resume(&self, group: &Name, site: Site) -> Result<GroupView, Error> {
        self.post(&format!("groups/{group}/resume"), &ResumeSite { site }, Some(CHANGE_TIMEOUT))
    }

    /// Compares the group's copies. It takes as long as reading the whole group, and has no
    /// timeout.
    pub fn verify(&self, group: &Name) -> Result<Verification, Error> {
        self.post_empty(&format!("groups/{group}/verify"), None)
    }

    pub fn verified_so_far(&self, group: &Name) -> Result<Verification, Error> {
        self.get(&format!("groups/{group}/verify"))
    }

    pub fn set_group(&self, group: &Name, request: SetGroup) -> Result<OrderReceipt, Error> {
        self.post(&format!("groups/{group}/set"), &request, Some(CHANGE_TIMEOUT))
    }

    /// Lists the snapshots of one group or of all, the oldest of each first.
    pub fn snapshots(&self, group: Option<&Name>) -> Result<Vec<SnapshotView>, Error> {
        self.get(&group.map_or("snapshots".into(), |group| format!("snapshots?group={group}")))
    }

    /// Returns once hosts can read the snapshot.
    pub fn create_snapshot(
        &self,
        group: &Name,
        request: &CreateSnapshot,
    ) -> Result<SnapshotView, Error> {
        self.post(&format!("groups/{group}/snapshots"), request, Some(CHANGE_TIMEOUT))
    }

    pub fn lock_snapshot(
        &self,
        group: &Name,
        name: &Name,
        until: String,
    ) -> Result<SnapshotView, Error> {
        let path = format!("groups/{group}/snapshots/{name}/lock");
        self.post(&path, &LockSnapshot { until }, Some(CHANGE_TIMEOUT))
    }

    pub fn change_snapshots(&self, request: &Bulk<ChangeSnapshots>) -> Result<Outcomes, Error> {
        self.post("bulk/snapshots", request, None)
    }

    pub fn schedules(&self, group: Option<&Name>) -> Result<Vec<ScheduleView>, Error> {
        self.get(&filtered("schedules", group))
    }

    pub fn set_schedule(&self, request: &Bulk<SetSchedule>) -> Result<Outcomes, Error> {
        self.post("bulk/schedule", request, Some(CHANGE_TIMEOUT))
    }

    pub fn delete_snapshot(&self, group: &Name, name: &Name) -> Result<(), Error> {
        self.delete(&format!("groups/{group}/snapshots/{name}"))
    }

    /// The same, even if one site lacks a rollback or a clone that was made from it.
    pub fn erase_snapshot(&self, group: &Name, name: &Name) -> Result<(), Error> {
        self.delete(&format!("groups/{group}/snapshots/{name}?accept_data_loss=true"))
    }

    /// Returns once every shard has carried it out. It undoes no write that is made after this has returned.
    pub fn roll_back(&self, group: &Name, request: &RollBack) -> Result<RolledBack, Error> {
        let (path, timeout) = (format!("groups/{group}/rollback"), Some(CHANGE_TIMEOUT));
        let body = serde_json::to_vec(request).expect("requests are plain data");
        let attempt = || match self.ask(&format!("/v1/{path}/date"), body.clone(), timeout) {
            // A manager of 0.4.1 has no such route, and an unknown name is refused again.
            Err(Error::Refused { status: 404, .. }) => self.post(&path, request, timeout),
            dated => self.post(&path, &self.decode::<RollBack>(&dated?)?, timeout),
        };
        let is_in_time = |it: &Result<_, _>| !matches!(it, Err(Error::Refused { status: 412, .. }));
        (1..DATES_MAX).map(|_| attempt()).find(is_in_time).unwrap_or_else(attempt)
    }

    pub fn clone_volume(&self, volume: &Name, request: &CloneVolume) -> Result<VolumeView, Error> {
        self.post(&format!("volumes/{volume}/clone"), request, Some(CHANGE_TIMEOUT))
    }

    /// Previews the promotion of each group that does not serve.
    pub fn losses(&self) -> Result<Vec<GroupLoss>, Error> {
        self.get("losses")
    }

    pub fn promote_groups(&self, request: &Bulk<Promote>) -> Result<Promotions, Error> {
        self.post("bulk/promote", request, None)
    }

    pub fn resume_groups(&self, request: &Bulk<ResumeSite>) -> Result<Outcomes, Error> {
        self.post("bulk/resume", request, None)
    }

    pub fn set_groups(&self, request: &Bulk<SetGroup>) -> Result<Outcomes, Error> {
        self.post("bulk/set-groups", request, None)
    }

    pub fn set_volumes(&self, request: &Bulk<SetVolume>) -> Result<Outcomes, Error> {
        self.post("bulk/set-volumes", request, None)
    }

    pub fn limit_groups(&self, request: &Bulk<SetLimit>) -> Result<Outcomes, Error> {
        self.post("bulk/limit-groups", request, None)
    }

    pub fn limit_volumes(&self, request: &Bulk<SetLimit>) -> Result<Outcomes, Error> {
        self.post("bulk/limit-volumes", request, None)
    }

    pub fn switch_over(&self, request: &Bulk<Switchover>) -> Result<Outcomes, Error> {
        self.post("bulk/switchover", request, None)
    }

    pub fn begin_maintenance(&self, request: &BeginMaintenance) -> Result<MaintenanceRisk, Error> {
        self.post("maintenance/begin", request, Some(CHANGE_TIMEOUT))
    }

    /// Returns the processes whose maintenance has ended.
    pub fn end_maintenance(&self, request: &EndMaintenance) -> Result<Vec<String>, Error> {
        self.post("maintenance/end", request, None)
    }

    pub fn host_sets(&self) -> Result<Vec<HostSetView>, Error> {
        self.get("host-sets")
    }

    pub fn change_host_set(
        &self,
        set: &Name,
        request: &ChangeHostSet,
    ) -> Result<AttachmentCounts, Error> {
        self.post(&format!("host-sets/{set}"), request, None)
    }

    pub fn delete_host_set(&self, set: &Name) -> Result<(), Error> {
        self.delete(&format!("host-sets/{set}"))
    }

    pub fn hosts(&self) -> Result<Vec<HostView>, Error> {
        self.get("hosts")
    }

    pub fn register_host(&self, host: &Name, request: &RegisterHost) -> Result<HostAccess, Error> {
        self.post(&format!("hosts/{host}"), request, None)
    }

    pub fn unregister_host(&self, host: &Name) -> Result<(), Error> {
        self.delete(&format!("hosts/{host}"))
    }

    pub fn host_access(&self, host: &Name) -> Result<HostAccess, Error> {
        self.get(&format!("hosts/{host}/access"))
    }

    pub fn capacity(&self) -> Result<Capacity, Error> {
        self.get("capacity")
    }

    pub fn nodes(&self) -> Result<Nodes, Error> {
        self.get("nodes")
    }

    pub fn add_node(&self, request: &AddNode) -> Result<Nodes, Error> {
        self.post("nodes", request, Some(CHANGE_TIMEOUT))
    }

    /// Starts to drain a node. It returns before the copies have moved.
    pub fn drain_node(&self, node: &Name) -> Result<Nodes, Error> {
        self.post_empty(&format!("nodes/{node}/drain"), Some(CHANGE_TIMEOUT))
    }

    pub fn undrain_node(&self, node: &Name) -> Result<Nodes, Error> {
        self.post_empty(&format!("nodes/{node}/undrain"), Some(CHANGE_TIMEOUT))
    }

    pub fn remove_node(&self, node: &Name) -> Result<Nodes, Error> {
        self.delete(&format!("nodes/{node}"))
    }

    /// Removes a lost node even if it may hold data that no other node does.
    pub fn remove_node_with_its_data(&self, node: &Name) -> Result<Nodes, Error> {
        self.delete(&format!("nodes/{node}?accept_data_loss=true"))
    }

    /// Removes the node with no check, even if it is serving the only current copy of a group.
    pub fn remove_stolen_node(&self, node: &Name) -> Result<Nodes, Error> {
        self.delete(&format!("nodes/{node}?accept_data_loss=true&stolen=true"))
    }

    /// Succeeds once the node has stopped, and no data depends on its disk.
    pub fn check_node(&self, node: &Name) -> Result<(), Error> {
        self.post_empty(&format!("nodes/{node}/check"), Some(CHANGE_TIMEOUT))
    }

    pub fn upgrade(&self) -> Result<UpgradeStatus, Error> {
        self.get("upgrade")
    }

    pub fn finalize(&self, request: &Finalize) -> Result<UpgradeStatus, Error> {
        self.post("upgrade/finalize", request, Some(CHANGE_TIMEOUT))
    }

    pub fn load_balancing(&self) -> Result<LoadBalancing, Error> {
        self.get("load-balancing")
    }

    pub fn set_load_balancing(&self, request: SetLoadBalancing) -> Result<LoadBalancing, Error> {
        self.post("load-balancing", &request, Some(CHANGE_TIMEOUT))
    }

    pub fn top_volumes(&self, group: Option<&Name>) -> Result<Vec<VolumeTraffic>, Error> {
        self.get(&filtered("top-volumes", group))
    }

    /// Starts to rebalance the nodes. It returns before the copies have moved.
    pub fn rebalance(&self) -> Result<Nodes, Error> {
        self.post_empty("rebalance", Some(CHANGE_TIMEOUT))
    }

    pub fn resyncs(&self) -> Result<Resyncs, Error> {
        self.get("resync")
    }

    pub fn control_resync(&self, request: ControlResync) -> Result<OrderReceipt, Error> {
        self.post("resync", &request, Some(CHANGE_TIMEOUT))
    }

    pub fn diverged(&self, group: &Name) -> Result<Diverged, Error> {
        self.get(&format!("groups/{group}/diverged"))
    }

    pub fn write_back(
        &self,
        group: &Name,
        request: WriteBackDiverged,
    ) -> Result<WrittenBack, Error> {
        self.post(&format!("groups/{group}/diverged/write-back"), &request, None)
    }

    /// Reads one chunk of diverged data. The reply is mostly bytes, so it is in postcard and not
    /// JSON.
    pub fn read_diverged(&self, request: ReadDiverged) -> Result<ExportChunk, Error> {
        let body = serde_json::to_vec(&request).expect("requests are plain data");
        let reply = self.ask_once("/v1/diverged/read", body, Some(CHANGE_TIMEOUT))?;
        codec::from_bytes(&reply).map_err(|reason| self.invalid_response(reason))
    }

    /// Gives up the sectors that the group's nodes have yet to save, and returns what is listed then.
    pub fn give_up_unsaved(&self, group: &Name) -> Result<Diverged, Error> {
        self.delete(&format!("groups/{group}/diverged/unsaved"))
    }

    /// Tells the nodes that all of `listed` has been exported durably, and returns what is listed then.
    pub fn note_exported(&self, group: &Name, listed: &Diverged) -> Result<Diverged, Error> {
        self.post(&format!("groups/{group}/diverged/exported"), listed, Some(CHANGE_TIMEOUT))
    }

    /// Deletes the group's diverged extents even if no export has them, and returns the list of them.
    pub fn discard_all_diverged(&self, group: &Name) -> Result<Diverged, Error> {
        self.delete(&format!("groups/{group}/diverged/all"))
    }

    /// The same, but only if they have all been exported.
    pub fn discard_diverged(&self, group: &Name) -> Result<Diverged, Error> {
        self.delete(&format!("groups/{group}/diverged"))
    }

    pub fn volumes(&self, group: Option<&Name>) -> Result<Vec<VolumeView>, Error> {
        self.get(&filtered("volumes", group))
    }

    pub fn volume(&self, volume: &Name) -> Result<VolumeView, Error> {
        self.get(&format!("volumes/{volume}"))
    }

    pub fn create_volume(&self, request: &CreateVolume) -> Result<VolumeView, Error> {
        self.post("volumes", request, Some(CHANGE_TIMEOUT))
    }

    pub fn grow_volume(&self, volume: &Name, size_bytes: u64) -> Result<VolumeView, Error> {
        let request = GrowVolume { size_bytes };
        self.post(&format!("volumes/{volume}/grow"), &request, Some(CHANGE_TIMEOUT))
    }

    pub fn set_volume(&self, volume: &Name, request: &SetVolume) -> Result<VolumeView, Error> {
        self.post(&format!("volumes/{volume}/set"), request, Some(CHANGE_TIMEOUT))
    }

    pub fn release(&self, volume: &Name, request: &ReleaseVolume) -> Result<VolumeView, Error> {
        self.post(&format!("volumes/{volume}/release"), request, Some(CHANGE_TIMEOUT))
    }

    pub fn resume_volume(
        &self,
        volume: &Name,
        request: &ResumeVolume,
    ) -> Result<VolumeView, Error> {
        self.post(&format!("volumes/{volume}/resume"), request, Some(CHANGE_TIMEOUT))
    }

    /// `host` is the name of a gateway, or the name in an NBD client's certificate.
    pub fn attach(&self, volume: &Name, host: &Name) -> Result<VolumeView, Error> {
        self.post_empty(&format!("volumes/{volume}/hosts/{host}"), Some(CHANGE_TIMEOUT))
    }

    /// The same, even if `host` looks like a misspelling of a gateway's name.
    pub fn attach_unheard(&self, volume: &Name, host: &Name) -> Result<VolumeView, Error> {
        self.post_empty(
            &format!("volumes/{volume}/hosts/{host}?unheard=true"),
            Some(CHANGE_TIMEOUT),
        )
    }

    pub fn detach(&self, volume: &Name, host: &Name) -> Result<VolumeView, Error> {
        self.delete(&format!("volumes/{volume}/hosts/{host}"))
    }

    pub fn delete_volume(&self, volume: &Name) -> Result<(), Error> {
        self.delete(&format!("volumes/{volume}"))
    }

    pub fn delete_volume_with(&self, volume: &Name, options: DeleteVolume) -> Result<(), Error> {
        self.delete(&format!("volumes/{volume}?force={}&purge={}", options.force, options.purge))
    }

    pub fn deleted_volumes(&self, group: Option<&Name>) -> Result<Vec<DeletedVolume>, Error> {
        self.get(&filtered("deleted-volumes", group))
    }

    /// `volume` is a former name or a handle.
    pub fn undelete_volume(&self, volume: &Name, name: Option<Name>) -> Result<VolumeView, Error> {
        let path = format!("deleted-volumes/{volume}/undelete");
        self.post(&path, &UndeleteVolume { name }, Some(CHANGE_TIMEOUT))
    }

    pub fn rename_volume(&self, volume: &Name, name: Name) -> Result<VolumeView, Error> {
        self.post(&format!("volumes/{volume}/rename"), &RenameVolume { name }, Some(CHANGE_TIMEOUT))
    }

    pub fn purge_volume(&self, volume: &Name) -> Result<(), Error> {
        self.delete(&format!("deleted-volumes/{volume}"))
    }

    /// The same, even if one site lacks its clones.
    pub fn erase_volume(&self, volume: &Name) -> Result<(), Error> {
        self.delete(&format!("deleted-volumes/{volume}?accept_data_loss=true"))
    }

    pub fn import(&self, request: &Import) -> Result<Imported, Error> {
        self.post("import", request, None)
    }

    pub fn wait_in_sync(&self, timeout: Duration) -> Result<(), Error> {
        let began = Instant::now();
        self.retry_on_failover(|| {
            let left = timeout.saturating_sub(began.elapsed());
            let timeout_ms = u64::try_from(left.as_millis()).unwrap_or(u64::MAX);
            let http_timeout = Duration::from_millis(timeout_ms) + READ_TIMEOUT;
            let body = serde_json::to_vec(&WaitInSync { timeout_ms }).expect("it is plain data");
            self.decode(&self.ask_once("/v1/wait/in-sync", body, Some(http_timeout))?)
        })
    }

    /// Lists the events of one group or of all, oldest first.
    pub fn events(&self, group: Option<&Name>) -> Result<Vec<Event>, Error> {
        self.get(&filtered("events", group))
    }

    /// Returns a backup of the catalog, for [`Client::restore_catalog`].
    pub fn back_up_catalog(&self) -> Result<Vec<u8>, Error> {
        self.read("/v1/catalog", CHANGE_TIMEOUT)
    }

    pub fn restore_catalog(&self, backup: Vec<u8>) -> Result<Restored, Error> {
        self.call(Method::POST, "catalog", backup, Some(CHANGE_TIMEOUT))
    }

    /// Adds to the catalog the groups and volumes that the nodes hold and that it does not list.
    pub fn adopt_unlisted(&self) -> Result<Restored, Error> {
        self.adopt(Adopt::default())
    }

    /// The same, but a volume that another group claims too is left unlisted, and blocks no command.
    pub fn adopt_uncontested(&self) -> Result<Restored, Error> {
        self.adopt(Adopt { ignore_contested: true, ..Adopt::default() })
    }

    /// The same, with any options.
    pub fn adopt(&self, options: Adopt) -> Result<Restored, Error> {
        let Adopt { ignore_contested, give_up_names } = options;
        let query = format!("ignore_contested={ignore_contested}&give_up_names={give_up_names}");
        self.post_empty(&format!("catalog/adopt?{query}"), Some(CHANGE_TIMEOUT))
    }

    pub fn credentials(&self) -> Result<Vec<CredentialView>, Error> {
        self.get("credentials")
    }

    pub fn revoke_credential(&self, name: &Name, unlisted: bool) -> Result<Revocation, Error> {
        self.delete(&format!("credentials/{name}?unlisted={unlisted}"))
    }

    pub fn allow_gateway(
        &self,
        name: &Name,
        request: &AllowGateway,
    ) -> Result<GatewayScope, Error> {
        self.post(&format!("credentials/{name}/allow"), request, Some(CHANGE_TIMEOUT))
    }

    pub fn issue_credential(&self, request: &IssueCredential) -> Result<IssuedCredential, Error> {
        self.post("credentials", request, Some(CHANGE_TIMEOUT))
    }

    /// Stops missing a gateway that has been retired.
    pub fn forget_gateway(&self, gateway: &Name) -> Result<(), Error> {
        self.delete(&format!("gateways/{gateway}"))
    }

    /// Returns the console's overview as the JSON that the manager sent.
    pub fn overview(&self, query: &str) -> Result<Vec<u8>, Error> {
        self.read(&format!("{OVERVIEW_PATH}?{query}"), READ_TIMEOUT)
    }
}

fn filtered(path: &str, group: Option<&Name>) -> String {
    group.map_or_else(|| path.to_owned(), |group| format!("{path}?group={group}"))
}
