//! Lists, fetches and discards what an ex-survivor gave up. The manager keeps none of it.

use twinsite_api::Name;
use twinsite_api::admin::{Diverged, ParcelHandle, ReadDiverged};
use twinsite_api::sync::{Errand, Excerpt, NodeOrder};
use twinsite_protocol::types::ids::NodeId;

use super::record;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::diverged;
use crate::rules::health::Evidence;
use crate::state::State;

pub(crate) fn list(state: &State, name: &Name) -> Result<Diverged, Error> {
    let group = state.wanted.group(name)?;
    let evidence = Evidence::of(state, group);
    Ok(Diverged {
        bytes: evidence.diverged_bytes(),
        complete: evidence.is_whole(),
        volumes: diverged::volumes(state, group),
    })
}

pub(crate) async fn read(manager: Manager, request: ReadDiverged) -> Result<Excerpt, Error> {
    let ReadDiverged { handle: ParcelHandle { node, parcel }, from } = request;
    let name = require_in_reach(&manager.state(), node)?;
    let errand = Errand(rand::random());
    let order = NodeOrder::ReadDiverged { errand, parcel, from };
    manager.update(|state| state.orders.begin_errand(node, errand, order));
    let settled = |state: &State| {
        let excerpt = state.orders.excerpt(errand);
        (excerpt.is_some() || !state.reports.hears(node, state.now)).then_some(excerpt)
    };
    let excerpt = manager.until(manager.patience(), settled).await.flatten();
    manager.update(|state| state.orders.end_errand(node, errand));
    match excerpt {
        Some(excerpt) => excerpt.map_err(|reason| Error::DivergedUnreadable { node: name, reason }),
        None => Err(Error::KeeperSilent(name)),
    }
}

/// Returns what there was. The order holds only while the command runs, so that it cannot destroy
/// what a later promotion sets aside.
pub(crate) async fn discard(manager: Manager, name: Name) -> Result<Diverged, Error> {
    let (id, discarded, errands) = {
        let state = manager.state();
        let (group, listed) = (state.wanted.group(&name)?, list(&state, &name)?);
        let keepers = state.reports.diverged(group).filter(|(_, kept)| !kept.parcels.is_empty());
        let errands: Vec<_> = keepers.map(|(node, _)| (node, Errand(rand::random()))).collect();
        errands.iter().try_for_each(|(node, _)| require_in_reach(&state, *node).map(drop))?;
        let evidence = Evidence::of(&state, group);
        let is_busy = |node| evidence.is_catching_up() || evidence.may_have_begun_to_catch_up(node);
        if errands.iter().any(|(node, _)| is_busy(*node)) {
            return Err(Error::StillGivingUp(name));
        }
        (group.id, listed, errands)
    };
    if errands.is_empty() {
        return Ok(discarded);
    }

    let _hurry = manager.hurry();
    for (node, errand) in &errands {
        let order = NodeOrder::DiscardDiverged(id);
        manager.update(|state| state.orders.begin_errand(*node, *errand, order));
    }
    let left = |state: &State| list(state, &name).map_or(Vec::new(), |left| left.volumes);
    manager.until_none(|state| left(state).len()).await;
    for (node, errand) in errands {
        manager.update(|state| state.orders.end_errand(node, errand));
    }
    if let Some(volume) = left(&manager.state()).pop() {
        return Err(Error::KeeperSilent(volume.node));
    }
    record(&manager, Some(&name), format!("discarded {} diverged bytes", discarded.bytes));
    Ok(discarded)
}

/// Returns the node's name.
fn require_in_reach(state: &State, node: NodeId) -> Result<String, Error> {
    let name = state.fleet.name(node);
    if state.reports.hears(node, state.now) { Ok(name) } else { Err(Error::KeeperSilent(name)) }
}
