//! Backs up and restores the catalog.
//!
//! A restore only adds records. It skips whatever the catalog already has or knows to be deleted,
//! so backups can be restored in any order. For groups it brings back names, and takes placements,
//! sizes and settings from the nodes, as [`crate::rules::revisions`] explains.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use twinsite_api::admin::{AdminState, EventKind, Restored, ResyncControl};
use twinsite_api::sync::{Registration, follow_revocations};
use twinsite_api::{Name, words};
use twinsite_protocol::types::config::{Config, Timeline};
use twinsite_protocol::types::fence::FencePolicy;
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::status::ReplicaState;
use twinsite_protocol::types::validate::Validate as _;
use twox_hash::XxHash3_64;

use super::record;
use super::resync::CAP_MIN;
use crate::catalog::{Edit, Fork, Group, LastKnown, Node, Record, Volume, upgrade};
use crate::clock::Reading;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::{fences, schedules, unlisted, versions};
use crate::state::{REPORT_TTL, Recollections, State};

const FORMAT: u32 = 6;
const FORMAT_OF_0_3: u32 = 5;

/// How long a restore waits for the witness to stop a former survivor.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(crate) struct Backup {
    twinsite_catalog_format: u32,
    /// It covers the records' contents and not their text, so a backup may be reformatted.
    #[serde(default)]
    checksum: String,
    records: Value,
}

fn checksum(records: &mut Value) -> String {
    records.sort_all_objects();
    format!("{:016x}", XxHash3_64::oneshot(records.to_string().as_bytes()))
}

/// Returns the records that a restore takes. A catalog that is known to be incomplete is
/// refused, because its backup would replace a better one.
pub(crate) async fn back_up(manager: Manager) -> Result<Backup, Error> {
    unlisted::require_none(&manager.state())?;
    let mut records = manager.records().await?;
    // A disregarded group may have turned up by the time of the restore.
    records.retain(|record| {
        !matches!(record, Record::Event(..) | Record::Maintenance(_) | Record::Disregarded(..))
    });
    // The count is cut back, so that two backups of an unchanged catalog do not differ.
    for record in &mut records {
        if let Record::Roster(roster) = record {
            roster.counted = roster.changed.map(|it| it.counted);
        }
    }
    let mut records = serde_json::to_value(records).expect("records are plain data");
    Ok(Backup { twinsite_catalog_format: FORMAT, checksum: checksum(&mut records), records })
}

fn last_revision(records: &[Record]) -> u64 {
    let revision = |record: &Record| if let Record::Group(it) = record { it.revision } else { 0 };
    records.iter().map(revision).max().unwrap_or_default()
}

pub(crate) async fn restore(manager: Manager, file: Vec<u8>) -> Result<Restored, Error> {
    let records = parse(&file)?;
    check(&records).map_err(refusal)?;
    let roster =
        records.iter().find_map(|it| if let Record::Roster(it) = it { Some(it) } else { None });
    let (revoked, scopes) =
        roster.map(|it| (it.revoked.clone(), it.scopes.clone())).unwrap_or_default();
    scopes.validate().map_err(|why| Error::Malformed(format!("nothing was restored: {why}")))?;
    let _fast_reports = manager.request_fast_reports();
    let have_answered = |state: &State| {
        let mut heard = state.reports.gateways(state.now).filter(|(_, is_heard)| *is_heard);
        // A manager that has just started does not know every gateway yet.
        (state.now >= REPORT_TTL && heard.all(|(id, _)| state.directories.has_answered(id)))
            .then_some(())
    };
    manager.wait_until(2 * REPORT_TTL, have_answered).await;
    let present = manager.records().await?.iter().map(|it| it.key().to_string()).collect();
    let keepers = nodes_by_group(&records, |it| &it.keep_diverged);
    let left_out = nodes_by_group(&records, |it| &it.left_out);
    let timelines = Vec::from_iter(records.iter().filter_map(|record| match record {
        Record::LastKnown(group, it) => Some((*group, it.config.id.timeline)),
        _ => None,
    }));
    let before = present_nodes(&manager.state(), &records);
    let schedules = lost_schedules(&manager.state(), &records);
    let (mut restored, last_known_states) =
        manager.edit(move |state| plan(state, records, &present)).await?;
    let survivors = former_survivors(&manager.state(), &last_known_states);
    restored.stopped_groups = HashSet::<_>::from_iter(survivors.iter().map(|it| it.group)).len();
    manager.update(|state| {
        state.revoked.add(&revoked);
        state.take_scopes(&scopes);
        schedules.into_iter().for_each(|it| state.record_as(EventKind::Warning, None, it));
        for FormerSurvivor { group_name, node, .. } in &survivors {
            let message = format!(
                "{} had missed a promotion that the backup knows of, and was serving old data, so \
                 it is being stopped; start the promoted copies, or promote again if they are lost",
                state.fleet.name(*node)
            );
            state.record_as(EventKind::Warning, Some(group_name), message);
        }
        last_known_states
            .into_iter()
            .for_each(|(id, last_known)| state.restore_last_known(id, last_known));
        keepers.into_iter().for_each(|(id, node)| state.restore_keeper(id, node));
        left_out.into_iter().for_each(|(id, node)| state.restore_left_out(id, node));
        for (id, saved) in timelines {
            let is_abandoned = state.config(id).is_some_and(|it| it.id.timeline < saved);
            if let Some(name) =
                state.wanted.get(id).filter(|_| is_abandoned).map(|it| it.name.clone())
            {
                let message = "the backup knows of a promotion that no known node has, so \
                    whatever was written under it is lost";
                state.record_as(EventKind::Warning, Some(&name), message.to_owned());
            }
        }
    });
    let Restored { groups, volumes, .. } = restored;
    record(&manager, None, format!("restored {groups} group(s) and {volumes} volume(s)"));
    record_removals(&manager, before);
    await_confirmation(&manager).await;
    manager.wait_until(REPORT_TTL, |state| state.witnesses_have_recalled().then_some(())).await;
    let serving = |state: &State| survivors.iter().find(|it| it.serves(state));
    manager.wait_until(STOP_TIMEOUT, |state| serving(state).is_none().then_some(())).await;
    let state = manager.state();
    serving(&state).map_or(Ok(restored), |it| {
        let (group, node) = (it.group_name.clone(), state.fleet.name(it.node));
        Err(Error::FormerSurvivorServes { group, node })
    })
}

/// Describes the schedules that the backup has and the catalog lacks, and what becomes of them.
fn lost_schedules(state: &State, records: &[Record]) -> BTreeSet<String> {
    let mut events = BTreeSet::new();
    for record in records {
        let Record::Group(saved) = record else { continue };
        for (name, schedule) in saved.schedules.iter().filter(|_| !state.is_deleted(saved.id)) {
            events.insert(match state.wanted.get(saved.id) {
                None => schedules::describe_restored(name, schedule),
                Some(listed) if listed.schedules.contains_key(name) => continue,
                Some(_) => format!(
                    "schedule {name} ({}) was not restored to groups that were listed already; set \
                     it again if it is still wanted",
                    schedule.rule
                ),
            });
        }
    }
    events
}

/// Names those of `nodes` that are now removed, since one that was added again may have a current copy.
fn record_removals(manager: &Manager, mut nodes: BTreeMap<NodeId, String>) {
    nodes.retain(|node, _| manager.state().fleet.duty(*node) == AdminState::Removed);
    if !nodes.is_empty() {
        let names = words::some_of(nodes.values().map(String::as_str));
        let message = format!(
            "the restore has removed {names}, as the backup says; if a node had been added again \
             since, repeat its `twinsite node add`"
        );
        record(manager, None, message);
    }
}

/// A copy that was heard to serve although a restored state has a later timeline.
struct FormerSurvivor {
    group: GroupId,
    group_name: Name,
    node: NodeId,
    missed: Timeline,
}

impl FormerSurvivor {
    /// Its latest report counts however old it is, since a node that has fallen silent may serve on.
    fn serves(&self, state: &State) -> bool {
        state.reports.all_copies(self.group).any(|(node, copy)| {
            node == self.node
                && copy.state == ReplicaState::Serving
                && copy.config.as_ref().is_some_and(|it| it.id.timeline < self.missed)
        })
    }
}

fn former_survivors(state: &State, restored: &RestoredStates) -> Vec<FormerSurvivor> {
    let mut survivors = Vec::new();
    for (&group, saved) in restored {
        let Some((saved, listed)) = saved.as_ref().zip(state.wanted.get(group)) else { continue };
        let copies = state.reports.all_copies(group).map(|(node, _)| {
            let (group_name, missed) = (listed.name.clone(), saved.config.id.timeline);
            FormerSurvivor { group, group_name, node, missed }
        });
        survivors.extend(
            copies.filter(|it| state.reports.hears(it.node, state.now) && it.serves(state)),
        );
    }
    survivors
}

fn nodes_by_group(
    records: &[Record],
    of: fn(&LastKnown) -> &BTreeSet<NodeId>,
) -> Vec<(GroupId, NodeId)> {
    let mut nodes = Vec::new();
    for record in records {
        if let Record::LastKnown(group, last_known) = record {
            nodes.extend(of(last_known).iter().map(|node| (*group, *node)));
        }
    }
    nodes
}

/// Waits for the nodes to confirm restored records, and for the gateways to hear of them. The
/// volumes of an unavailable group stay unconfirmed, so this wait is short and may time out.
pub(super) async fn await_confirmation(manager: &Manager) {
    let all_confirmed = |state: &State| {
        let is_confirmed =
            |it: &Group| !it.is_restored() && it.volumes.iter().all(|it| !it.unconfirmed);
        state.wanted.groups().all(is_confirmed).then_some(())
    };
    manager.wait_until(REPORT_TTL, all_confirmed).await;
    let version = manager.state().orders.directory_version();
    manager
        .wait_until(REPORT_TTL, |state| {
            state.reports.gateways_have(version, state.now).then_some(())
        })
        .await;
}

fn parse(file: &[u8]) -> Result<Vec<Record>, Error> {
    let incomplete = |error| refusal(format!("that is not a whole backup of a catalog ({error})"));
    let mut backup: Backup = serde_json::from_slice(file).map_err(incomplete)?;
    let format = backup.twinsite_catalog_format;
    if ![FORMAT_OF_0_3, FORMAT].contains(&format) {
        return Err(refusal(format!(
            "the backup has format {format}, and only {FORMAT_OF_0_3} and {FORMAT} are known"
        )));
    }
    if checksum(&mut backup.records) != backup.checksum {
        let reason = "the backup does not match its checksum, so it is damaged or has been edited; \
            restore another, or use `twinsite catalog adopt`";
        return Err(refusal(reason.to_owned()));
    }
    for record in backup.records.as_array_mut().into_iter().flatten() {
        upgrade::convert(record);
    }
    serde_json::from_value(backup.records).map_err(incomplete)
}

/// Applies the checks that the commands which wrote the records would have applied.
fn check(records: &[Record]) -> Result<(), String> {
    let (mut keys, mut group_names) = (HashSet::new(), HashSet::new());
    let (mut volume_names, mut volume_ids) = (HashSet::new(), HashSet::new());
    for record in records {
        if !keys.insert(record.key().to_string()) {
            return Err(format!("it has the record {} twice", record.key()));
        }
        match record {
            Record::Group(group) => {
                group.check().map_err(|why| format!("group {} is invalid: {why}", group.name))?;
                let mut ids = group
                    .volumes
                    .iter()
                    .flat_map(|it| [it.namespace, it.fence.namespace])
                    .flatten();
                if group.last_namespace >= 1 << 31
                    || ids.any(|it| it == 0 || it > group.last_namespace)
                {
                    return Err(format!("the namespaces of group {} are out of range", group.name));
                }
                if group.founded && !group_names.insert(&group.name) {
                    return Err(format!("it has two groups called {}", group.name));
                }
                for volume @ Volume { name, spec, .. } in &group.volumes {
                    if !fence_counters(volume).all(can_rise) {
                        return Err(format!("the fences of volume {name} are out of range"));
                    }
                    let is_repeated = volume.deleted.is_none() && !volume_names.insert(name);
                    if is_repeated || !volume_ids.insert(spec.id) {
                        return Err(format!("it has volume {name} in two groups"));
                    }
                }
            }
            Record::LastKnown(group, LastKnown { config, .. }) => {
                if config.members.is_empty() || config.placements().any(|it| it.shard.0 == u16::MAX)
                {
                    return Err(format!("the members of group {group} are invalid"));
                }
            }
            Record::ResyncControl(ResyncControl {
                cap_bytes_per_second: Some(..CAP_MIN), ..
            }) => {
                return Err("its cap on resync is too low".to_owned());
            }
            Record::ResyncControl(ResyncControl { share_percent: Some(share), .. })
                if !super::resync::SHARES.contains(share) =>
            {
                return Err("its share for resync is out of range".to_owned());
            }
            Record::Node(node) if !can_rise(node.removal_revision) => {
                return Err(format!("the removal of node {} is out of range", node.name));
            }
            Record::Node(node) => drop(node.name.parse::<Name>().map_err(|why| why.to_string())?),
            Record::Host(name, Registration { revision, host, .. }) => {
                let invalid = |why| format!("host {name} is invalid: {why}");
                host.iter().try_for_each(super::registrations::check).map_err(invalid)?;
                if !can_rise(*revision) {
                    return Err(format!("the revision of host {name} is out of range"));
                }
            }
            Record::ResyncControl(_)
            | Record::Portals(_)
            | Record::Encrypts(_)
            | Record::LoadBalancing(_)
            | Record::HostSet(_)
            | Record::Maintenance(_)
            | Record::Tombstone(_)
            | Record::Version(_)
            | Record::Roster(_)
            | Record::Disregarded(..)
            | Record::Event(..)
            | Record::Gateways(_) => {}
        }
    }
    Ok(())
}

/// Whether a counter has room to rise. Other processes keep the highest value that they have seen,
/// so a counter near its maximum would make every later command that raises it do nothing.
fn can_rise(counter: u64) -> bool {
    i64::try_from(counter).is_ok()
}

fn fence_counters(volume: &Volume) -> impl Iterator<Item = u64> {
    let FencePolicy {
        revoked,
        access,
        has_detached_host: _,
        release,
        barred: _,
        barred_as_of: _,
        presence: _,
        resumed,
        registrations,
        namespace: _,
        resumed_all,
    } = &volume.fence;
    let attachments = volume.hosts.values().map(|epoch| epoch.0);
    [revoked.bound().0, access.epoch.0, release.serial.max(resumed.serial), *resumed_all]
        .into_iter()
        .chain(attachments)
        .chain(registrations.values().copied())
}

fn refusal(reason: String) -> Error {
    Error::Malformed(format!("nothing was restored: {reason}"))
}

type RestoredStates = HashMap<GroupId, Option<LastKnown>>;

fn plan(
    state: &State,
    records: Vec<Record>,
    present: &HashSet<String>,
) -> Result<(Vec<Edit>, (Restored, RestoredStates)), Error> {
    let (mut edits, mut restored) = (Vec::new(), Restored::default());
    let (mut restored_states, mut last_known_states) = (RestoredStates::new(), HashMap::new());
    let nodes = present_nodes(state, &records);
    let changed =
        records.iter().find_map(|it| if let Record::Roster(it) = it { it.changed } else { None });
    let as_of = match changed {
        Some(Reading { wall, .. }) => Reading { wall, ..state.time() },
        None => state.time_as_of(last_revision(&records)),
    };
    let directories = state.directories.by_volume();
    for record in records {
        match record {
            Record::Group(saved) if !saved.founded || state.is_deleted(saved.id) => {}
            Record::Group(saved) => {
                let (current, mut saved) = (state.wanted.get(saved.id), saved.into_restored());
                // A volume that is in service outranks a record of its deletion.
                let in_service = state.reports.serving_copies(saved.id).flat_map(|it| &it.volumes);
                let in_service: HashSet<_> = in_service.map(|(volume, _)| *volume).collect();
                saved.deleted_volumes.retain(|(volume, _)| !in_service.contains(volume));
                add_attachments_of_gateways(state, &directories, &mut saved);
                let volumes = lost_volumes(state, &saved, current)?;
                restored.volumes += volumes.len();
                restored_states.insert(saved.id, None);
                match current {
                    // Neither names nor unconfirmed volumes are part of the layout, and nodes take
                    // fences under the revision that they have. So this needs no new one.
                    Some(current) => {
                        let mut group =
                            fences::follow(state, current).unwrap_or_else(|| current.clone());
                        add_fences_of(&mut group, &saved);
                        add_names_of(state, &mut group, &saved);
                        group.volumes.extend(volumes);
                        group.last_namespace = group.last_namespace.max(saved.last_namespace);
                        group.is_encrypted |= saved.is_encrypted;
                        edits.extend((group != *current).then(|| group.into()));
                    }
                    None if state.wanted.find(&saved.name).is_some() => {
                        return Err(Error::NameTaken { kind: "group", name: saved.name });
                    }
                    None => {
                        restored.groups += 1;
                        saved.count_from(as_of, changed.map(|it| it.counted));
                        edits.push(saved.into());
                    }
                }
            }
            Record::LastKnown(group, last_known) => {
                if !is_abandoned_promotion(state, group, &last_known, &nodes)? {
                    last_known_states.insert(group, last_known);
                }
            }
            Record::Maintenance(_)
            | Record::Event(..)
            | Record::Disregarded(..)
            | Record::Roster(_) => {}
            Record::Version(version) => edits.extend(versions::restore(state, version)?),
            Record::Gateways(mut gateways) => {
                gateways.extend(state.saved_gateways.clone());
                edits.push(Edit::Put(Record::Gateways(gateways)));
            }
            // A node that was plain then may encrypt by now.
            Record::Encrypts(mut nodes) => {
                nodes.retain(|_, encrypts| *encrypts);
                nodes.extend(state.encrypts.clone());
                edits.push(Edit::Put(Record::Encrypts(nodes)));
            }
            Record::Host(name, saved) => {
                if state.registrations.get(&name).is_none_or(|it| it.revision < saved.revision) {
                    edits.push(Edit::Put(Record::Host(name, saved)));
                }
            }
            other if present.contains(&other.key().to_string()) => {}
            Record::Tombstone(tombstone) => {
                if state.reports.has_live_volume(tombstone.id, &tombstone.volume_ids()) {
                    let id = tombstone.id.0;
                    return Err(refusal(format!(
                        "it would delete group {id:032x}, which is in use"
                    )));
                }
                edits.push(tombstone.into());
            }
            record @ (Record::LoadBalancing(_) | Record::HostSet(_) | Record::Portals(_)) => {
                edits.push(Edit::Put(record))
            }
            // Never restore a pause: it may have been ended since, and would leave groups on one
            // site.
            Record::ResyncControl(control) => {
                let control = ResyncControl { paused: false, ..control };
                edits.push(Edit::Put(Record::ResyncControl(control)));
            }
            Record::Node(saved) => edits.push(Edit::Put(Record::Node(node(state, saved)?))),
        }
    }
    restored_states
        .iter_mut()
        .for_each(|(group, last_known)| *last_known = last_known_states.remove(group));
    // The catalog vouches for a group from the moment at which it lists it, so it must know its past by then.
    for (group, last_known) in &restored_states {
        if state.wanted.get(*group).is_none()
            && state.reports.serving_copies(*group).next().is_none()
        {
            edits.extend(last_known.clone().map(|it| Edit::Put(Record::LastKnown(*group, it))));
        }
    }
    Ok((edits, (restored, restored_states)))
}

/// Whether `saved` follows a promotion that the group has since gone on without. Fails if only a
/// silent one of `nodes` can tell that from a promotion that the others have missed. Any of them may
/// have been given the promoted copy after the backup.
fn is_abandoned_promotion(
    state: &State,
    group: GroupId,
    LastKnown { config: saved, fork, .. }: &LastKnown,
    nodes: &BTreeMap<NodeId, String>,
) -> Result<bool, Error> {
    let known = state.config(group).into_iter().chain(state.reports.newest_config(group));
    let newest = known.max_by_key(|it| it.id).filter(|it| it.id.timeline < saved.id.timeline);
    let Some(newest) = newest else { return Ok(false) };
    let is_heard = |node| state.reports.hears(node, state.now);
    let mut copies = state.reports.all_copies(group);
    let serves = copies.any(|(node, it)| is_heard(node) && it.state == ReplicaState::Serving);
    // A waiting copy may name a member that has left since, so its word is not enough.
    let has_a_copy = |node| {
        state.last_known_states.contains_key(&group)
            || state.reports.all_copies(group).any(|(reporter, _)| reporter == node)
    };
    let mut present = newest.members.iter().filter(|it| has_a_copy(it.node));
    // If the promoted copies are lost after all, the operator can promote the present members.
    let is_named = |member: &Placement| saved.placements().any(|other| other == *member);
    let can_be_promoted = |shard| newest.members_of(shard).any(|it| is_named(&it));
    let may_stand = match serves {
        true => {
            newest.members.iter().all(is_named)
                && is_former_survivor(state, group, newest, saved)
                && (fork.as_ref().is_some_and(|fork| fork.can_judge(newest))
                    || !may_have_been_rebuilt(newest, saved, fork.as_deref()))
        }
        false => present.all(is_named) && newest.members.iter().all(|it| can_be_promoted(it.shard)),
    };
    if may_stand && !fork.as_ref().is_some_and(|fork| fork.is_abandoned_by(newest)) {
        return Ok(false);
    }
    match nodes.iter().find(|(node, _)| !is_heard(**node)) {
        None => Ok(true),
        Some((_, node)) => Err(refusal(format!(
            "group {group} has gone on without a promotion that the backup knows of, so its hosts \
             may be reading old data; {node} may have that promotion, so start it, on an empty \
             folder if its disk is lost, and `node add` it if it is not listed, or remove it \
             if it is gone for good; then restore again. If the promotion is to stand, keep the \
             group's other nodes stopped until then"
        ))),
    }
}

/// Whether `serving` has one site, and nothing shows that the operator has given up the members of
/// `promoted`. An empty node does not show that, since its copy may have moved to a node that no list
/// names.
fn is_former_survivor(state: &State, group: GroupId, serving: &Config, promoted: &Config) -> bool {
    let is_given_up = |node| {
        state.fleet.duty(node) == AdminState::Removed
            || state.reports.all_copies(group).any(|(reporter, _)| reporter == node)
    };
    serving.sole_site().is_some() && !promoted.members.iter().all(|it| is_given_up(it.node))
}

/// Whether `serving` has an admission at its absent site that the backup lacks. That is so once the
/// group has been rebuilt there, but also if the promoted timeline has replaced that admission.
fn may_have_been_rebuilt(serving: &Config, promoted: &Config, fork: Option<&Fork>) -> bool {
    let inherited = fork.map_or(&[][..], Fork::admissions);
    let absent = serving.placements().filter(|it| Some(it.site) != serving.sole_site());
    let mut admissions = absent.filter_map(|it| Some((it.node, serving.admission_of(it.node)?)));
    admissions.any(|it| !promoted.admissions.contains(&it) && !inherited.contains(&it))
}

/// The nodes of the catalog and of the backup that have not been removed, with their names. A node
/// that the catalog lists may have been added again since the backup.
fn present_nodes(state: &State, records: &[Record]) -> BTreeMap<NodeId, String> {
    let saved = records.iter().filter_map(|record| match record {
        Record::Node(node) if state.fleet.get(node.id).is_none() => Some(node),
        _ => None,
    });
    let nodes = state.fleet.nodes().iter().chain(saved);
    nodes.filter(|it| it.duty != AdminState::Removed).map(|it| (it.id, it.name.clone())).collect()
}

/// Takes the names in `saved`, wherever the group was adopted without its own.
fn add_names_of(state: &State, group: &mut Group, saved: &Group) {
    if group.name == unlisted::group_name(group.id) && state.wanted.find(&saved.name).is_none() {
        group.name = saved.name.clone();
    }
    for volume in group.volumes.iter_mut().filter(|it| it.name == unlisted::volume_name(it.spec.id))
    {
        let saved = saved.volumes.iter().find(|saved| saved.spec.id == volume.spec.id);
        if let Some(saved) = saved.filter(|saved| state.wanted.volume(&saved.name).is_err())
            && !volume.is_not_called(&saved.name)
        {
            volume.name = saved.name.clone();
        }
    }
}

/// Only the gateways know of the hosts that were attached since the backup. A volume that it has as deleted
/// may have been undeleted, and otherwise loses them again once its log has been heard.
fn add_attachments_of_gateways(state: &State, directories: &Recollections, saved: &mut Group) {
    for volume in &mut saved.volumes {
        for (host, epoch) in directories.hosts(state, saved.key, volume.spec.id) {
            let latest = volume.hosts.entry(host).or_insert(epoch);
            *latest = epoch.max(*latest);
        }
        follow_revocations(&mut volume.hosts, &volume.fence.revoked);
    }
}

/// The backup may be all that knows of a fence, if the copies that committed it are lost.
fn add_fences_of(group: &mut Group, saved: &Group) {
    let saved: HashMap<_, _> = saved.volumes.iter().map(|it| (it.spec.id, &it.fence)).collect();
    let before = group.clone();
    for volume in &mut group.volumes {
        let Some(saved) = saved.get(&volume.spec.id) else { continue };
        volume.fence.merge(saved);
        follow_revocations(&mut volume.hosts, &volume.fence.revoked);
        if volume.deleted.is_none() && volume.is_not_called(&volume.name) {
            volume.name = unlisted::volume_name(volume.spec.id);
            volume.make_whole(&before);
        }
    }
}

fn lost_volumes(
    state: &State,
    saved: &Group,
    current: Option<&Group>,
) -> Result<Vec<Volume>, Error> {
    let listed = current.iter().flat_map(|group| &group.volumes).map(|volume| volume.spec.id);
    let deleted = current.iter().flat_map(|group| &group.deleted_volumes).map(|(id, _)| *id);
    let known: HashSet<_> = listed.chain(deleted).collect();
    let last_shard = ShardIndex(current.unwrap_or(saved).options.shards - 1);
    let lost = saved.volumes.iter().filter(|volume| !known.contains(&volume.spec.id));
    lost.map(|volume| {
        if volume.deleted.is_none() && state.wanted.volume(&volume.name).is_ok() {
            return Err(Error::NameTaken { kind: "volume", name: volume.name.clone() });
        }
        // The catalog may not know of the volume's shard yet. The copy that confirms the volume
        // corrects its shard.
        let mut volume = volume.clone();
        volume.spec.shard = volume.spec.shard.min(last_shard);
        Ok(volume)
    })
    .collect()
}

/// Returns the record to restore for a node. A drain is not restored, because it may have been
/// undone since. A removal is restored unless reports show that the node is back.
fn node(state: &State, saved: Node) -> Result<Node, Error> {
    let alike = state.fleet.nodes().iter().filter(|it| it.id == saved.id || it.name == saved.name);
    for Node { id, name, site, .. } in alike {
        if (*id, name, *site) != (saved.id, &saved.name, saved.site) {
            let (other, id) = (&saved.name, id.0);
            return Err(refusal(format!(
                "its node {other} conflicts with {name}, which is node {id} of site {site}"
            )));
        }
    }
    let stays_removed = saved.duty == AdminState::Removed
        && !state.reports.is_a_member(saved.id)
        && !state.reports.knows_of_return(saved.id, saved.removal_revision);
    Ok(Node {
        duty: if stays_removed { AdminState::Removed } else { AdminState::InService },
        ..saved
    })
}
