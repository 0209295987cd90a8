//! Lists, reads and discards diverged extents: the data that a former survivor saved before a
//! resync overwrote it after a promotion. The extents stay on the nodes, and the manager only
//! relays them.

use std::collections::BTreeSet;

use twinsite_api::Name;
use twinsite_api::admin::{Diverged, DivergedSetHandle, ReadDiverged, UnsavedSectors};
use twinsite_api::sync::{DivergedStatus, ExportChunk, NodeOrder, OrderId};
use twinsite_protocol::types::ids::NodeId;

use super::record;
use super::resync::await_orders_applied;
use crate::catalog::Group;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::diverged;
use crate::rules::health::GroupHealth;
use crate::state::State;

pub(crate) fn list(state: &State, name: &Name) -> Result<Diverged, Error> {
    let group = state.wanted.group(name)?;
    let health = GroupHealth::of(state, group);
    let unsaved = diverged::unsaved_bytes(state, group.id).into_iter();
    let unsaved = Vec::from_iter(
        unsaved.map(|(node, bytes)| UnsavedSectors { node: state.fleet.name(node), bytes }),
    );
    Ok(Diverged {
        bytes: health.diverged_bytes(),
        complete: health.is_fully_in_sync() && is_all_saved(state, group),
        volumes: diverged::volumes(state, group),
        unsaved,
    })
}

/// Whether no node that is out of the group has more to save, as far as can be known.
pub(super) fn is_all_saved(state: &State, group: &Group) -> bool {
    state.reports.unsaved(group.id).next().is_none()
        && still_saving(state, group).next().is_none()
        && diverged::unheard_keepers(state, group).next().is_none()
        && diverged::left_out(state, group).next().is_none()
}

/// The nodes that have lost their placement and still hold a copy, which they drop only once they
/// have saved all that must be kept of it. One that is silent counts if it has begun to save.
fn still_saving(state: &State, group: &Group) -> impl Iterator<Item = NodeId> {
    let has_begun = |node| state.reports.diverged(group).any(|(holder, _)| holder == node);
    let former = state.reports.former(group);
    former.filter(move |node| state.reports.hears(*node, state.now) || has_begun(*node))
}

pub(crate) async fn read(manager: Manager, request: ReadDiverged) -> Result<ExportChunk, Error> {
    let ReadDiverged { handle: DivergedSetHandle { node, set }, from } = request;
    let order = |order_id| NodeOrder::ReadDiverged { order_id, set, from };
    ask(&manager, node, order).await?.map_err(|reason| Error::DivergedUnreadable {
        node: manager.state().fleet.name(node),
        reason,
    })
}

/// Gives a node an order that it answers with a chunk, or with the reason why it cannot.
pub(super) async fn ask(
    manager: &Manager,
    node: NodeId,
    order: impl FnOnce(OrderId) -> NodeOrder,
) -> Result<Result<ExportChunk, String>, Error> {
    let name = require_in_reach(&manager.state(), node)?;
    let order_id = OrderId(rand::random());
    let order = order(order_id);
    manager.update(|state| state.orders.begin_transient_order(node, order_id, order));
    let finished = |state: &State| {
        let chunk = state.orders.chunk(order_id);
        (chunk.is_some() || !state.reports.hears(node, state.now)).then_some(chunk)
    };
    let chunk = manager.wait_until(manager.command_timeout(), finished).await.flatten();
    manager.update(|state| state.orders.end_transient_order(node, order_id));
    chunk.ok_or(Error::DivergedNodeSilent(name))
}

/// Has each node mark its extents as exported, unless it has saved more since they were `listed`.
/// Returns what is listed then.
pub(crate) async fn note_exported(
    manager: Manager,
    name: Name,
    listed: Diverged,
) -> Result<Diverged, Error> {
    let id = manager.state().wanted.group(&name)?.id;
    let named = BTreeSet::from_iter(
        listed.volumes.into_iter().map(|it| (it.handle.node, it.revision, it.handle.set)),
    );
    let unmarked = |state: &State| {
        let holders =
            state.wanted.group(&name).into_iter().flat_map(|it| state.reports.diverged(it));
        let due = holders.filter(|(node, DivergedStatus { sets, revision, .. })| {
            sets.iter().all(|it| named.contains(&(*node, revision.to_string(), it.set)))
                && sets.iter().any(|it| !it.exported)
        });
        Vec::from_iter(due.map(|(node, kept)| (node, kept.revision)))
    };
    let nodes = unmarked(&manager.state());
    let orders = Vec::from_iter(nodes.into_iter().map(|it| (OrderId(rand::random()), it)));

    let _fast_reports = manager.request_fast_reports();
    for &(order_id, (node, revision)) in &orders {
        let order = NodeOrder::NoteExported(id, revision);
        manager.update(|state| state.orders.begin_transient_order(node, order_id, order));
    }
    manager.wait_until_zero(|state| unmarked(state).len()).await;
    for (order_id, (node, _)) in orders {
        manager.update(|state| state.orders.end_transient_order(node, order_id));
    }
    list(&manager.state(), &name)
}

/// Discards a group's diverged extents, and returns the list of them. Each order names the revision
/// that was listed, so a node that gets it late or twice keeps what it has saved since.
pub(crate) async fn discard(
    manager: Manager,
    name: Name,
    accept_data_loss: bool,
) -> Result<Diverged, Error> {
    let (id, discarded, transient_orders) = {
        let state = manager.state();
        let (group, listed) = (state.wanted.group(&name)?, list(&state, &name)?);
        if let Some(node) = diverged::unheard_keepers(&state, group).next() {
            return Err(Error::DivergedNodeSilent(state.fleet.name(node)));
        }
        let holders = state.reports.diverged(group).filter(|(_, kept)| !kept.sets.is_empty());
        let transient_orders: Vec<_> =
            holders.map(|(node, kept)| (node, OrderId(rand::random()), kept.revision)).collect();
        transient_orders
            .iter()
            .try_for_each(|(node, ..)| require_in_reach(&state, *node).map(drop))?;
        let health = GroupHealth::of(&state, group);
        let is_busy = |node| health.is_catching_up() || health.may_have_begun_to_catch_up(node);
        if transient_orders.iter().any(|(node, ..)| is_busy(*node)) {
            return Err(Error::StillSavingDiverged(name));
        }
        // A node that has no room to save more adds nothing until something has been discarded.
        let is_stuck = |node| {
            state.reports.diverged(group).any(|(at, kept)| at == node && kept.trouble.is_some())
        };
        if let Some((node, _)) = state.reports.unsaved(group.id).find(|(at, _)| !is_stuck(*at)) {
            return Err(Error::NodeKeepsUnsaved { node: state.fleet.name(node), group: name });
        }
        if let Some(node) = still_saving(&state, group).find(|node| !is_stuck(*node)) {
            return Err(Error::StillSavingImage { group: name, node: state.fleet.name(node) });
        }
        // What was saved of blocks that the members still lack may be their last readable copy. Only
        // members that serve can say that they lack none.
        let has_salvaged = |(node, kept): (NodeId, &DivergedStatus)| {
            !is_stuck(node) && kept.sets.iter().any(|it| it.set.salvaged_at.is_some())
        };
        if state.reports.diverged(group).any(has_salvaged)
            && (!health.serves() || group.shards().any(|shard| health.has_lost_blocks(shard)))
        {
            return Err(Error::DivergedMayHaveLostBlocks(name));
        }
        if let Some(kept) = listed.volumes.iter().find(|it| !it.exported && !accept_data_loss) {
            let (node, volume) = (kept.node.clone(), kept.volume.clone());
            return Err(Error::DivergedNotExported { group: name, node, volume });
        }
        (group.id, listed, transient_orders)
    };
    if transient_orders.is_empty() {
        return Ok(discarded);
    }

    let _fast_reports = manager.request_fast_reports();
    manager.begin_change().await?;
    for (node, order_id, revision) in &transient_orders {
        let order = NodeOrder::DiscardDiverged(id, *revision);
        manager.update(|state| state.orders.begin_transient_order(*node, *order_id, order));
    }
    let nodes = transient_orders.iter().map(|(node, ..)| *node).collect();
    let mut unheard_by = await_orders_applied(&manager, nodes).await.unheard_by;
    for (node, order_id, _) in transient_orders {
        manager.update(|state| state.orders.end_transient_order(node, order_id));
    }
    if let Some(node) = unheard_by.pop() {
        return Err(Error::DiscardUnconfirmed(node));
    }
    let left = |state: &State| list(state, &name).map_or(Vec::new(), |left| left.volumes);
    manager.wait_until_zero(|state| left(state).len()).await;
    if let Some(volume) = left(&manager.state()).pop() {
        return Err(Error::DivergedLeft(volume.node));
    }
    record(&manager, Some(&name), format!("discarded {} diverged bytes", discarded.bytes));
    Ok(discarded)
}

/// Gives up the sectors that nodes keep because they cannot read them, and returns what is listed
/// then. Nothing that has been saved is deleted, and neither are sectors that a node keeps later.
pub(crate) async fn give_up_unsaved(manager: Manager, name: Name) -> Result<Diverged, Error> {
    let (id, keepers, bytes) = {
        let state = manager.state();
        let group = state.wanted.group(&name)?;
        let unsaved = state.reports.unsaved(group.id);
        let keepers = Vec::from_iter(unsaved.map(|(node, it)| (node, OrderId(rand::random()), it)));
        let mut nodes =
            keepers.iter().map(|(node, ..)| *node).chain(diverged::unheard_keepers(&state, group));
        nodes.try_for_each(|node| require_in_reach(&state, node).map(drop))?;
        (group.id, keepers, diverged::unsaved_bytes(&state, group.id))
    };

    let _fast_reports = manager.request_fast_reports();
    manager.begin_change().await?;
    for (node, order_id, unsaved) in &keepers {
        let order = NodeOrder::GiveUpUnsaved(id, unsaved.below);
        manager.update(|state| state.orders.begin_transient_order(*node, *order_id, order));
    }
    for (node, bytes) in bytes {
        let node = manager.state().fleet.name(node);
        record(&manager, Some(&name), format!("told {node} to give up {bytes} unsaved bytes"));
    }
    manager.wait_until_zero(|state| state.reports.unsaved(id).count()).await;
    for (node, order_id, _) in keepers {
        manager.update(|state| state.orders.end_transient_order(node, order_id));
    }
    let state = manager.state();
    let listed = list(&state, &name)?;
    match listed.unsaved.first() {
        Some(left) => Err(Error::UnsavedLeft { node: left.node.clone(), group: name }),
        None => Ok(listed),
    }
}

/// Returns the node's name, or an error if the node is not reporting.
fn require_in_reach(state: &State, node: NodeId) -> Result<String, Error> {
    let name = state.fleet.name(node);
    if state.reports.hears(node, state.now) {
        Ok(name)
    } else {
        Err(Error::DivergedNodeSilent(name))
    }
}
