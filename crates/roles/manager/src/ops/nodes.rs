//! Lists, adds, drains and removes nodes. [`super::mover`] makes the moves that follow from that.

use std::collections::{BTreeSet, HashMap};

use twinsite_api::Name;
use twinsite_api::admin::{AddNode, AdminState, Liveness, NodeView, Nodes, RemoveNode};
use twinsite_api::sync::Removal;
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::time::{LEASE, with_drift};

use super::record;
use crate::catalog::{Edit, Node, Record};
use crate::clock;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::{encryption, relocation, spare, unlisted};
use crate::state::{Moment, REPORT_TTL, State};

/// The copies that one node holds, summed over all groups.
#[derive(Clone, Copy, Default)]
struct Holding {
    copies: usize,
    leaving: usize,
    provisioned_bytes: u64,
}

pub(crate) fn list(state: &State) -> Nodes {
    let (holdings, loads) = (holdings(state), state.loads());
    let view = |node: &Node| {
        let holding = holdings.get(&node.id).copied().unwrap_or_default();
        let disk = state.reports.disk(node.id);
        NodeView {
            name: node.name.clone(),
            id: node.id,
            site: node.site,
            rack: node.rack.clone(),
            host: node.host.clone(),
            duty: node.duty,
            presence: presence(state, node.id),
            under_maintenance: state.is_under_maintenance(node.id),
            copies: holding.copies,
            leaving_copies: holding.leaving,
            provisioned_bytes: holding.provisioned_bytes,
            capacity_bytes: disk.map(|disk| disk.capacity_bytes),
            free_bytes: disk.map(|disk| disk.free_bytes),
            master_key: disk.and_then(|disk| disk.master_key).map(|id| format!("{id:016x}")),
            load: loads.of_node(node.id).map(|load| load.round() as u64),
            hot: state.hot_nodes.hot_for(state.now, node.id).is_some(),
        }
    };
    let shown = |node: &&Node| node.duty != AdminState::Removed || holdings.contains_key(&node.id);
    Nodes {
        nodes: state.fleet.nodes().iter().filter(shown).map(view).collect(),
        rebalancing: state.rebalancing,
    }
}

fn holdings(state: &State) -> HashMap<NodeId, Holding> {
    let mut holdings = HashMap::<_, Holding>::new();
    let unlisted = unlisted::groups(state);
    for group in state.wanted.groups().chain(unlisted.iter().map(|it| &it.group)) {
        for node in group.first_placements().map(|placement| placement.node.disk()) {
            let shards = Vec::from_iter(group.placements_on(node).map(|placement| placement.shard));
            let volumes = group.volumes.iter().filter(|volume| shards.contains(&volume.spec.shard));
            let holding = holdings.entry(node).or_default();
            holding.copies += 1;
            holding.provisioned_bytes =
                volumes.fold(holding.provisioned_bytes, |sum, it| sum.saturating_add(it.spec.size));
        }
        let former = state.reports.former(group).filter(|it| state.reports.hears(*it, state.now));
        let leaving = group.vacating.iter().map(|placement| placement.node).chain(former);
        for node in BTreeSet::from_iter(leaving.map(NodeId::disk)) {
            holdings.entry(node).or_default().leaving += 1;
        }
    }
    holdings
}

fn presence(state: &State, node: NodeId) -> Liveness {
    if state.reports.hears(node, state.now) {
        Liveness::Up
    } else if state.failure_detector.is_lost(node) {
        Liveness::Lost
    } else {
        Liveness::Away
    }
}

/// Adds a node. Adding a known node again changes its rack and host, and brings it back if it was
/// removed. Its site can change only while it has no placement.
pub(crate) async fn add(manager: Manager, request: AddNode) -> Result<Nodes, Error> {
    let AddNode { name, id, site, rack, host } = request;
    let (duty, removal_revision) = (AdminState::InService, 0);
    let node = Node { id, name: name.to_string(), site, rack, host, duty, removal_revision };
    if !node.has_valid_id() {
        return Err(Error::Malformed(format!("a node's id is at most {}", u32::MAX)));
    } else if node.rack.iter().chain(&node.host).any(|it| it.contains(char::is_control)) {
        return Err(Error::Malformed("a rack or host may have no control character".to_owned()));
    }
    change(&manager, format!("{name} added to site {site}"), move |state| {
        let alike = state.fleet.nodes().iter().filter(|it| it.id == id || it.name == node.name);
        let mut duty = AdminState::InService;
        for known in alike {
            let misplaces_a_copy = known.site != site && holdings(state).contains_key(&id);
            if (known.id, &known.name) != (id, &node.name) || misplaces_a_copy {
                let (name, id, site) = (known.name.clone(), known.id.number(), known.site);
                return Err(Error::NodeExists { name, id, site });
            }
            duty = if known.duty == AdminState::Draining { known.duty } else { duty };
        }
        state.check_site(&node)?;
        let removal_revision = match state.removals.get(id) {
            Some(removal) if removal.removed => next_removal_revision(state, id),
            // One process may keep a removal that all the others have forgotten.
            _ if state.reports.any_refuses(id) => next_removal_revision(state, id),
            Some(removal) => removal.revision,
            None => 0,
        };
        Ok(Node { duty, removal_revision, ..node })
    })
    .await
}

pub(crate) async fn drain(manager: Manager, name: Name) -> Result<Nodes, Error> {
    change(&manager, format!("{name} is being drained"), move |state| {
        let node = find(state, &name)?;
        // Only the copies of a listed group can be moved.
        if let Some(it) =
            unlisted::groups(state).into_iter().find(|it| it.group.is_placed_on(node.id))
        {
            return Err(Error::UnlistedVolumes(it.group.name));
        }
        let others = encryption::successors(state, &node).count();
        for group in state.wanted.groups().filter(|group| group.is_placed_on(node.id)) {
            let needed =
                group.first_placements().filter(|placement| placement.site == node.site).count();
            if needed > others {
                let (group, site) = (group.name.clone(), node.site);
                let kind = encryption::kind_needed(state, node.id);
                return Err(Error::NowhereToGo { node: name, group, site, needed, kind });
            }
        }
        Ok(Node { duty: AdminState::Draining, ..node })
    })
    .await
}

/// Puts a node back in service, and cancels the unfinished moves away from it.
pub(crate) async fn undrain(manager: Manager, name: Name) -> Result<Nodes, Error> {
    let planned = name.clone();
    let plan = move |state: &State| {
        let node = Node { duty: AdminState::InService, ..find(state, &planned)? };
        let groups = state.wanted.groups();
        let cancelled = groups.filter_map(|group| relocation::cancel_move(state, group, node.id));
        let mut edits: Vec<_> = cancelled.map(Edit::from).collect();
        let moves = edits.len();
        edits.push(Edit::Put(Record::Node(node)));
        Ok((edits, moves))
    };
    let moves = manager.edit(plan).await?;
    record(&manager, None, format!("{name} takes copies again; {moves} move(s) cancelled"));
    Ok(list(&manager.state()))
}

/// Waits until the node has stopped and every shard of which it has a copy serves without it, so
/// that its disk may be emptied. Reports from within a lease of the call prove nothing, because a
/// copy that has lost its peers goes on saying that it serves until its leases expire.
pub(crate) async fn check(manager: Manager, name: Name) -> Result<(), Error> {
    let id = find(&manager.state(), &name)?.id;
    let after = manager.now() + with_drift(LEASE);
    let verdict = |state: &State| {
        if state.reports.hears(id, state.now) {
            return Err(Error::NodeRunning(name.clone()));
        }
        spare::require_spare(state, id, &name, after)
    };
    let patience = with_drift(LEASE) + REPORT_TTL + manager.command_timeout() / 2;
    let passed = manager.wait_until(patience, |state| verdict(state).ok()).await;
    passed.map_or_else(|| verdict(&manager.state()), Ok)
}

/// Removes a node that is empty, or lost and not needed. Every process refuses its credential from
/// then on.
///
/// `accept_data_loss` skips the checks for a lost node. With `stolen` it does so for any node, because
/// they all rest on what the node says, and a thief could make each of them fail for ever.
pub(crate) async fn remove(
    manager: Manager,
    name: Name,
    RemoveNode { accept_data_loss, stolen }: RemoveNode,
) -> Result<Nodes, Error> {
    let id = find(&manager.state(), &name)?.id;
    let mut after = Moment::ZERO;
    // As in `check`, the other copies may have failed a moment ago.
    if !accept_data_loss && manager.state().failure_detector.is_lost(id) {
        after = manager.now() + with_drift(LEASE);
        let is_decided = |state: &State| {
            let is_spare = |moment| spare::require_spare(state, id, &name, moment).is_ok();
            (!is_spare(Moment::ZERO) || is_spare(after)).then_some(())
        };
        manager.wait_until(with_drift(LEASE) + 2 * REPORT_TTL, is_decided).await;
    }
    change(&manager, format!("{name} removed"), move |state| {
        let node = find(state, &name)?;
        let is_lost = state.failure_detector.is_lost(node.id);
        if !(accept_data_loss && (is_lost || stolen)) {
            if !is_lost {
                require_empty(state, node.id, name.clone())?;
            }
            spare::require_spare(state, node.id, &name, Moment::ZERO)?;
            spare::require_spare(state, node.id, &name, after)?;
        }
        crate::rules::erasure::require_locked_elsewhere(state, node.id)?;
        let revision = next_removal_revision(state, node.id);
        Ok(node.with_removal(Removal { revision, removed: true }))
    })
    .await?;
    // Until their next metrics, those who dialled the node seem to miss one that is still listed.
    let _fast_reports = manager.request_fast_reports();
    let is_unmissed = |state: &State| {
        let mut heard = state.metrics.processes().filter(|(_, it)| it.is_fresh(state.now));
        heard.all(|(_, it)| !it.misses_a_peer()).then_some(())
    };
    manager.wait_until(REPORT_TTL, is_unmissed).await;
    Ok(list(&manager.state()))
}

/// Returns the node's next removal revision. It is at least the wall-clock time in milliseconds, so
/// that it exceeds any revision that a rolled-back catalog has forgotten.
fn next_removal_revision(state: &State, node: NodeId) -> u64 {
    let known = state.removals.get(node).map_or(0, |removal| removal.revision);
    known.saturating_add(1).max(clock::wall_time().0)
}

fn require_empty(state: &State, id: NodeId, node: Name) -> Result<(), Error> {
    match holdings(state).get(&id) {
        Some(holding) => {
            Err(Error::NodeNotEmpty { node, copies: holding.copies + holding.leaving })
        }
        None => Ok(()),
    }
}

pub(crate) fn rebalance(manager: &Manager) -> Nodes {
    manager.update(|state| state.rebalancing = true);
    record(manager, None, "rebalancing has begun".to_owned());
    list(&manager.state())
}

fn find(state: &State, name: &Name) -> Result<Node, Error> {
    let node = state.fleet.present().find(|node| node.name == name.as_str());
    node.cloned().ok_or_else(|| Error::NoSuchNode(name.clone()))
}

async fn change(
    manager: &Manager,
    event: String,
    plan: impl FnOnce(&State) -> Result<Node, Error> + Send + 'static,
) -> Result<Nodes, Error> {
    manager.edit(|state| Ok((vec![Edit::Put(Record::Node(plan(state)?))], ()))).await?;
    record(manager, None, event);
    // A process that is unreachable, or cannot save the list of removals, gets it in a later call.
    let enforced = |state: &State| state.reports.all_enforce(&state.removals, state.now);
    manager.wait_until(REPORT_TTL * 2, |state| enforced(state).then_some(())).await;
    Ok(list(&manager.state()))
}
