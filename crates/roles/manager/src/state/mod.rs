//! The manager's in-memory state. Nothing in this module does I/O.

mod cap_shares;
mod catalog_health;
mod counted_time;
mod cut_pairs;
mod directories;
mod empty_nodes;
mod exchange;
mod failure_detector;
mod feed;
mod findings;
mod fleet;
mod growth;
mod history;
mod introductions;
mod link_share;
mod meter;
mod metrics;
mod orders;
mod placements;
mod probes;
mod reconfig_debounce;
mod report_cache;
mod reports;
mod resync;
mod traffic;
mod traffic_history;
mod twins;
mod usage;
mod versions;
mod wanted;
mod writers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

pub(crate) use directories::Recollections;
pub(crate) use exchange::{Gateways, Nodes, Role, Witnesses, make_printable};
pub(crate) use fleet::Fleet;
pub(crate) use meter::RateMeter;
pub(crate) use metrics::Measured;
pub(crate) use report_cache::{Moment, REPORT_TTL, Timestamped};
pub(crate) use reports::{Certificate, Reports};
pub(crate) use resync::{is_moving, reading};
pub(crate) use traffic_history::Point;
use twinsite_api::Name;
use twinsite_api::admin::{AdminState, Event, EventKind, LoadBalancing, ResyncControl};
use twinsite_api::sync::wire::RunId;
use twinsite_api::sync::{Portals, Registration, Removals};
use twinsite_identity::Revoked;
use twinsite_protocol::types::ids::{GatewayId, GroupId, NodeId, Peer, Site};
use twinsite_protocol::types::scope::Scopes;
use twinsite_protocol::types::snapshot::LogDate;
use twinsite_protocol::types::status::{Exposure, ReplicaState};
use twinsite_protocol::types::time::WallTime;
use twinsite_protocol::util::tables::Map;
use twinsite_settings::NodeEntry;
pub(crate) use versions::{KnownVersions, VersionCall};

use crate::catalog::{Disregard, Edit, Group, HostSet, Key, LastKnown, Maintenance, Record};
use crate::clock;
use crate::rules::health::GroupHealth;
use crate::rules::placement::load::HotSpots;

/// The catalog's contents, the latest reports, the pending orders, and what is derived from them.
pub(crate) struct State {
    /// Identifies this instance of the state. Stamps and cursors from any other are not trusted.
    pub run: RunId,
    /// The current time. It is updated whenever the state is locked.
    pub now: Moment,
    /// The count of time when `now` was zero. A new catalog has none until it saves a group.
    count_at_start: Option<clock::Counted>,
    /// What the wall clock said then.
    started_at: WallTime,
    pub catalog_health: catalog_health::CatalogHealth,
    /// When this manager's own certificate ends. Its open connections, and the listener on loopback, outlive it.
    pub own_certificate_ends: Option<SystemTime>,
    /// How long the certificates last that this manager renews, if its settings say.
    pub certificate_lifetime: Option<Duration>,
    pub fleet: Fleet,
    pub versions: KnownVersions,
    /// The removed nodes, merged from the catalog and from what other processes agree on. Reconciliation saves any that
    /// the catalog lacks.
    pub removals: Removals,
    /// The same for revoked names. The manager's credential shares it, so it takes effect at once.
    pub revoked: Revoked,
    /// The same for what the gateways may reach.
    pub scopes: Scopes,
    pub trusts_gateways: bool,
    pub wanted: wanted::Wanted,
    /// The groups that have a [`Record::Disregarded`].
    pub disregarded: BTreeMap<GroupId, Disregard>,
    /// The gateways in the catalog's [`Record::Gateways`].
    pub saved_gateways: BTreeMap<Name, Site>,
    introductions: BTreeMap<GatewayId, introductions::Introduced>,
    pub host_sets: BTreeMap<Name, HostSet>,
    pub registrations: BTreeMap<Name, Registration>,
    pub portals: Portals,
    /// The catalog's [`Record::Encrypts`].
    pub encrypts: BTreeMap<NodeId, bool>,
    pub maintenance: Maintenance,
    pub reports: Reports,
    pub orders: orders::Orders,
    pub history: history::History,
    pub commands: crate::command::Commands,
    /// The dates that the caller of each group's next rollback has been given.
    pub dates: BTreeMap<GroupId, Vec<LogDate>>,
    /// The last known state of each group, which is updated with every report.
    pub last_known_states: Map<GroupId, LastKnown>,
    /// The last known states as the catalog has them. Reconciliation saves the difference.
    pub saved_last_known_states: Map<GroupId, LastKnown>,
    /// When this manager last saved each of them.
    pub last_known_saved_at: Map<GroupId, Moment>,
    pub resync_control: ResyncControl,
    link_share: link_share::LinkShare,
    pub meters: Map<GroupId, RateMeter>,
    pub failure_detector: failure_detector::FailureDetector,
    pub reconfig_debounce: reconfig_debounce::ReconfigDebounce,
    pub metrics: metrics::Measurements,
    /// True from `twinsite rebalance` until no move would improve the balance.
    pub rebalancing: bool,
    pub traffic: traffic::Traffic,
    pub usage: usage::Usage,
    pub growth: growth::Growth,
    pub cut_pairs: cut_pairs::CutPairs,
    pub room: crate::rules::room::Rounds,
    pub writers: writers::Writers,
    unreached_since: BTreeMap<NodeId, Moment>,
    pub hot_nodes: HotSpots,
    pub hot_lanes: HotSpots,
    pub load_balancing: LoadBalancing,
    pub directories: directories::Directories,
}

impl State {
    pub(crate) fn new(nodes: Vec<NodeEntry>, records: Vec<Record>) -> State {
        let mut state = State {
            run: RunId(rand::random()),
            now: Duration::ZERO,
            count_at_start: None,
            started_at: clock::wall_time(),
            catalog_health: Default::default(),
            own_certificate_ends: None,
            certificate_lifetime: None,
            fleet: Fleet::new(nodes),
            versions: KnownVersions::default(),
            removals: Removals::default(),
            revoked: Revoked::default(),
            scopes: Scopes::default(),
            trusts_gateways: false,
            wanted: Default::default(),
            disregarded: BTreeMap::new(),
            saved_gateways: BTreeMap::new(),
            introductions: BTreeMap::new(),
            host_sets: BTreeMap::new(),
            registrations: BTreeMap::new(),
            portals: Portals::new(),
            encrypts: BTreeMap::new(),
            maintenance: Maintenance::default(),
            reports: Default::default(),
            orders: Default::default(),
            history: Default::default(),
            commands: Default::default(),
            dates: BTreeMap::new(),
            last_known_states: Map::default(),
            saved_last_known_states: Map::default(),
            last_known_saved_at: Map::default(),
            resync_control: ResyncControl::default(),
            link_share: Default::default(),
            meters: Map::default(),
            failure_detector: Default::default(),
            reconfig_debounce: Default::default(),
            metrics: Default::default(),
            rebalancing: false,
            traffic: Default::default(),
            usage: Default::default(),
            growth: Default::default(),
            cut_pairs: Default::default(),
            room: Default::default(),
            writers: Default::default(),
            unreached_since: BTreeMap::new(),
            hot_nodes: HotSpots::default(),
            hot_lanes: HotSpots::default(),
            load_balancing: LoadBalancing::default(),
            directories: Default::default(),
        };
        let mut withdrawn = Vec::new();
        for record in records {
            match record {
                Record::Group(group) if !is_usable(&group) => {}
                Record::Group(group) if !group.founded => state.wanted.abandon(group),
                Record::Group(mut group) => {
                    withdrawn.extend(
                        group.withdraw_deletions().into_iter().map(|it| (group.name.clone(), it)),
                    );
                    state.apply(group.into());
                }
                Record::Event(number, event) => state.history.restore(number, event),
                record => state.apply(Edit::Put(record)),
            }
        }
        state.resume_count();
        for (group, volume) in withdrawn {
            let message = format!(
                "the deletion of volume {volume} was unfinished when this manager started; if the \
                 volume is still listed, it stays until it is deleted again"
            );
            state.record_as(EventKind::Warning, Some(&group), message);
        }
        state.last_known_states = state.saved_last_known_states.clone();
        state.share_resync_cap();
        state
    }

    /// Applies an edit that the catalog has made durable, and issues the orders that follow from
    /// it.
    pub(crate) fn apply(&mut self, edit: Edit) {
        match edit {
            Edit::Put(Record::Group(group)) => {
                self.disregarded.remove(&group.id);
                self.publish(&group);
                self.wanted.put(group);
            }
            Edit::Put(Record::Tombstone(tombstone)) => {
                self.disregarded.remove(&tombstone.id);
                self.orders.delete_group(&tombstone, self.reports.forget(tombstone.id));
                self.wanted.remove(tombstone.id);
                self.last_known_states.swap_remove(&tombstone.id);
                self.meters.swap_remove(&tombstone.id);
                self.dates.remove(&tombstone.id);
                self.reconfig_debounce.forget(tombstone.id);
            }
            Edit::Put(Record::Disregarded(group, why)) => {
                self.forget(group);
                self.disregarded.insert(group, why);
            }
            Edit::Put(Record::LastKnown(group, last_known)) => {
                if self.wanted.get(group).is_some() {
                    self.last_known_states.entry(group).or_insert_with(|| last_known.clone());
                }
                self.saved_last_known_states.insert(group, last_known);
                self.last_known_saved_at.insert(group, self.now);
            }
            Edit::Put(Record::Event(number, _)) => self.history.mark_saved(number),
            Edit::Put(Record::ResyncControl(control)) => self.set_resync_control(control),
            Edit::Put(Record::LoadBalancing(settings)) => self.load_balancing = settings,
            Edit::Remove(Key::LoadBalancing) => self.load_balancing = LoadBalancing::default(),
            Edit::Put(Record::HostSet(set)) => drop(self.host_sets.insert(set.name.clone(), set)),
            Edit::Remove(Key::HostSet(name)) => drop(self.host_sets.remove(&name)),
            Edit::Put(Record::Maintenance(maintenance)) => self.maintenance = maintenance,
            Edit::Remove(Key::Maintenance) => self.maintenance = Maintenance::default(),
            Edit::Put(Record::Node(node)) if !node.has_valid_id() => {
                tracing::warn!("the record of node {} is ignored: its id is too large", node.name);
            }
            Edit::Put(Record::Node(node)) => {
                node.removal().into_iter().for_each(|it| self.removals.insert(node.id, it));
                if node.duty == AdminState::Removed {
                    self.reports.forget_node(node.id);
                    self.usage.forget_node(node.id);
                }
                self.fleet.put(node);
                self.share_resync_cap();
            }
            Edit::Put(Record::Version(version)) => {
                self.versions.record(version);
                self.orders.resend_to_gateways(None, self.now);
                self.share_resync_cap();
            }
            Edit::Put(Record::Roster(roster)) => {
                self.revoked.add(&roster.revoked);
                self.take_scopes(&roster.scopes);
                self.set_roster(roster);
            }
            Edit::Put(Record::Host(name, registration)) => {
                self.orders.register(&name, &registration);
                self.registrations.insert(name, registration);
            }
            Edit::Put(Record::Portals(portals)) => {
                self.orders.list_portals(&portals);
                self.portals = portals;
            }
            Edit::Put(Record::Encrypts(nodes)) => self.encrypts = nodes,
            Edit::Remove(
                Key::Version | Key::Roster | Key::Host(_) | Key::Portals | Key::Encrypts,
            ) => {
                unreachable!("these are only replaced")
            }
            Edit::Put(Record::Gateways(gateways)) => self.set_gateways(gateways),
            Edit::Remove(Key::Gateways) => self.saved_gateways.clear(),
            // Node records are never deleted: a removed node keeps its record, which overrides the
            // settings.
            Edit::Remove(Key::Node(_)) => {}
            Edit::Remove(Key::ResyncControl) => self.set_resync_control(ResyncControl::default()),
            Edit::Remove(Key::Group(group)) => self.forget(group),
            Edit::Remove(Key::LastKnown(group)) => {
                self.saved_last_known_states.swap_remove(&group);
                self.last_known_saved_at.swap_remove(&group);
                self.last_known_states.swap_remove(&group);
            }
            Edit::Remove(Key::Event(number)) => self.history.mark_removed(number),
        }
    }

    /// A gateway whose scope changes needs other passes, and other hosts' secrets.
    pub(crate) fn take_scopes(&mut self, scopes: &Scopes) {
        for (id, _) in
            scopes.gateways.iter().filter(|(id, it)| self.scopes.gateways.get(id) < Some(it))
        {
            self.orders.resend_to_gateways(Some(*id), self.now);
        }
        self.scopes.merge(scopes);
    }

    /// Also drops the last call of each gateway that has left the record.
    fn set_gateways(&mut self, gateways: BTreeMap<Name, Site>) {
        for id in Vec::from_iter(self.reports.gateways.keys().copied()) {
            let (peer, name) = (Peer::Gateway(id), self.name_of(Peer::Gateway(id)));
            if self.saved_gateways.contains_key(&*name) && !gateways.contains_key(&*name) {
                self.reports.gateways.remove(&id);
                self.introductions.remove(&id);
                self.reports.certificates.remove(&peer);
                self.metrics.forget(peer);
            }
        }
        self.saved_gateways = gateways;
    }

    /// The name of a process. A node's comes from its record, and any other's from its certificate.
    pub(crate) fn name_of(&self, peer: Peer) -> String {
        match (peer, self.reports.certificates.get(&peer)) {
            (Peer::Node(id), _) => self.fleet.name(id),
            (_, Some(certificate)) => certificate.holder.name().to_owned(),
            (Peer::Gateway(id), None) => format!("gateway {}", id.0),
            (Peer::Witness(id), None) => format!("witness {}", id.0),
        }
    }

    pub(crate) fn site_of(&self, peer: Peer) -> Option<Site> {
        match peer {
            Peer::Node(id) => self.fleet.get(id).map(|node| node.site),
            _ => self.reports.certificates.get(&peer)?.holder.role().site(),
        }
    }

    /// Adds an administrative event to the history.
    pub(crate) fn record(&mut self, by: Option<&str>, group: Option<&Name>, message: String) {
        self.push_event(EventKind::Administration, by, group, message);
    }

    pub(crate) fn record_as(&mut self, kind: EventKind, group: Option<&Name>, message: String) {
        self.push_event(kind, None, group, message);
    }

    fn push_event(
        &mut self,
        kind: EventKind,
        by: Option<&str>,
        group: Option<&Name>,
        message: String,
    ) {
        tracing::info!(by, group = group.map(Name::as_str), "{message}");
        self.history.push(Event {
            at: clock::rfc3339(clock::wall_time()),
            kind,
            group: group.cloned(),
            rule: None,
            winner: None,
            by: by.map(str::to_owned),
            call: None,
            message,
        });
    }

    /// Advances the last known state of a restored group, from the backup and from any reports that
    /// arrived while the group was unknown.
    pub(crate) fn restore_last_known(&mut self, id: GroupId, last_known: Option<LastKnown>) {
        // A copy in service knows the configuration better than any backup does, unless it has
        // missed a promotion. A restore passes on no promotion that has been abandoned.
        let last_known = last_known.filter(|saved| {
            let mut configs = self.reports.serving_copies(id).flat_map(|it| &it.config);
            configs.all(|it| it.id.timeline < saved.config.id.timeline)
        });
        if let Some(saved) = last_known {
            let known = self.last_known_states.entry(id).or_insert_with(|| saved.clone());
            known.see_config(&saved.config);
            if known.is_exposure_of(&saved.config) {
                known.see_counts_by_site(saved.at_risk_by_site);
                known.see_counts(saved.at_risk);
            }
            known.see_positions_of(&saved);
        }
        // A witness that was lost with the catalog has been told only what the empty one knew.
        self.orders.repeat_recall();
        self.update_last_known(id);
        let Some(group) = self.wanted.get(id) else { return };
        let reporters = Vec::from_iter(self.reports.diverged(group).map(|(node, _)| node));
        reporters.into_iter().for_each(|node| self.restore_keeper(id, node));
    }

    /// Whether every witness in reach has been told the last known states since the last restore.
    pub(crate) fn witnesses_have_recalled(&self) -> bool {
        let mut in_reach = self.reports.witnesses.iter().filter(|(_, it)| it.is_fresh(self.now));
        in_reach.all(|(id, _)| {
            self.reports.applied_by_witnesses.get(id) > Some(&self.orders.recall_version)
        })
    }

    /// Tells the [`reconfig_debounce`] at which sites the group serves now, unless it is fully in
    /// sync.
    fn track_serving_sites(&mut self, id: GroupId) {
        let Some(group) = self.wanted.get(id) else { return };
        let health = GroupHealth::of(self, group);
        if health.is_fully_in_sync() {
            return self.reconfig_debounce.forget(id);
        }
        let sites = Site::BOTH.into_iter().filter(|site| health.serves_at(*site)).collect();
        let has_all_copies = health.has_all_copies();
        let awaited =
            (!health.serves()).then(|| (self.config(id).map(|it| it.id), health.waiting_for()));
        self.reconfig_debounce.see_wait(id, awaited, self.now);
        self.reconfig_debounce.see(id, sites, self.now);
        self.reconfig_debounce.see_copies(id, has_all_copies, self.now);
    }

    /// Merges the latest reports into the group's last known state.
    fn update_last_known(&mut self, id: GroupId) {
        let Some(group) = self.wanted.get(id) else { return };
        let Some(newest) = self.reports.newest_config(id) else { return };
        let last_known = self.last_known_states.entry(id).or_insert_with(|| LastKnown::new(newest));
        let timeline = last_known.config.id.timeline;
        last_known.see_config(newest);
        let LastKnown { left_out, config, .. } = last_known;
        if config.id.timeline != timeline {
            // Any node may have a copy that was replaced before the promotion.
            let is_out = |id: &_| config.members.iter().all(|it| it.node.disk() != *id);
            left_out.extend(self.fleet.present().map(|it| it.id).filter(is_out));
        }
        self.reports.count_writes_at_risk(group, last_known);
        let copies = self.reports.copies(group).filter(|copy| copy.is_fresh(self.now));
        let serving: Vec<_> =
            copies.filter(|it| it.status.state == ReplicaState::Serving).collect();
        if !serving.is_empty() {
            let omitted = serving.iter().flat_map(|copy| &copy.status.omitted).copied().collect();
            let known = std::mem::replace(&mut last_known.omitted, omitted);
            let disks =
                |lanes: &BTreeSet<NodeId>| BTreeSet::from_iter(lanes.iter().map(|it| it.disk()));
            for node in &disks(&last_known.omitted) - &disks(&known) {
                self.record_omission(id, node);
            }
        }
        self.release_left_out(id);
    }
}

/// Whether a loaded record is valid. An invalid one is treated as lost: the group keeps serving,
/// and a backup can replace the record.
fn is_usable(group: &Group) -> bool {
    let log_error = |invalid: &_| {
        tracing::error!("the catalog's record of group {} is ignored: {invalid}", group.name);
    };
    group.check().inspect_err(log_error).is_ok()
}

impl Reports {
    /// Raises the counts of writes at risk, and the watermarks, to those that the group's copies and witnesses report.
    pub(crate) fn count_writes_at_risk(&self, group: &Group, last_known: &mut LastKnown) {
        let counts = Site::BOTH.map(|site| counted_by_copies(self, group, last_known, site));
        last_known.see_counts_by_site(counts);
        for witness_status in self.witness_statuses(group.id) {
            last_known.see_watermarks(witness_status.status);
            last_known.see_tail_limits(witness_status.status);
            if last_known.is_exposure_of(&witness_status.status.config) {
                last_known.see_counts(witness_status.status.at_risk);
            }
        }
    }
}

/// Counts the writes at risk at `site`. Copies of one shard count the same writes, so this takes
/// the maximum within each shard and the sum over the shards.
fn counted_by_copies(
    reports: &Reports,
    group: &Group,
    last_known: &LastKnown,
    site: Site,
) -> Exposure {
    let shares = group.shards().filter_map(|shard| {
        let copies = reports.copies(group).map(|copy| copy.status);
        copies
            .filter(|copy| (copy.placement.shard, copy.placement.site) == (shard, site))
            .filter(|copy| {
                // A former survivor knows the new configuration, but its counts are of its diverged
                // writes.
                let as_member =
                    copy.config.as_ref().filter(|config| config.has(copy.placement.node));
                as_member.is_some_and(|config| last_known.is_exposure_of(config))
            })
            .map(|copy| copy.at_risk)
            .max_by_key(|share| share.writes)
    });
    shares.fold(Exposure::default(), |sum, share| Exposure {
        writes: sum.writes.saturating_add(share.writes),
        bytes: sum.bytes.saturating_add(share.bytes),
    })
}
