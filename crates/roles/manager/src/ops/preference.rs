//! Moves a group's preferred site: to where its writers are, or on the operator's word.

use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::{EventKind, GroupState};
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::time::{LEASE, with_drift};

use super::{await_witness, reason, record};
use crate::catalog::{Edit, Group};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::health::GroupHealth;
use crate::rules::{preference, revisions, takeover};
use crate::state::{Moment, REPORT_TTL, State};

const PERIOD: Duration = Duration::from_secs(1);

pub(crate) async fn keep_following_writers(manager: Manager) {
    loop {
        tokio::time::sleep(PERIOD).await;
        preference::review_writers(&mut manager.state());
        match follow_writers(&manager).await {
            Ok(()) | Err(Error::CatalogDown) => {}
            Err(error) => tracing::error!("{error}"),
        }
    }
}

async fn follow_writers(manager: &Manager) -> Result<(), Error> {
    let plan = |state: &State| {
        let groups = preference::follow_writers(state);
        let moves = Vec::from_iter(groups.iter().map(|it| (it.name.clone(), it.prefer)));
        Ok((groups.into_iter().map(Edit::from).collect(), moves))
    };
    for (group, site) in manager.edit(plan).await? {
        let message = format!("it now prefers site {site}, its only writer");
        manager.update(|state| state.record_as(EventKind::Placement, Some(&group), message));
    }
    Ok(())
}

/// Unlike `group set --prefer`, this orders nothing that could not take effect now, and leaves `auto` on.
/// A site that was lost just before the command `began` shows only in reports from a lease later.
pub(super) async fn switch_over(
    manager: &Manager,
    name: Name,
    site: Site,
    began: Moment,
) -> Result<(), Error> {
    let after = began + with_drift(LEASE);
    let is_heard = |state: &State| {
        let group = state.wanted.find(&name);
        group.is_none_or(|it| GroupHealth::gathered_after(state, it, after).serves()).then_some(())
    };
    if manager.wait_until(with_drift(LEASE) + 2 * REPORT_TTL, is_heard).await.is_none() {
        return Err(Error::Unsettled { reason: reason(manager, &name), group: name });
    }
    await_witness(manager, &name).await;
    // The reports of that site may come a little later than the other's.
    let is_ready = |state: &State| {
        state.wanted.find(&name).is_none_or(|it| is_whole_at(state, it, site)).then_some(())
    };
    manager.wait_until(2 * REPORT_TTL, is_ready).await;
    let planned = name.clone();
    let plan = move |state: &State| {
        let group = state.wanted.founded_group(&planned)?;
        let health = GroupHealth::of(state, group);
        if group.holders().all(|it| health.is_in_sync(*it)) && !is_whole_at(state, group, site) {
            return Err(Error::UnfitSite { group: planned, site });
        }
        if health.state() > GroupState::Degraded
            || !is_whole_at(state, group, site)
            || !health.witness_is_ready()
        {
            return Err(Error::Unsettled { group: planned, reason: health.reason() });
        }
        if health.held_sites().contains(&site) {
            let reason = format!("the hosts of site {site} wait for `twinsite group resume`");
            return Err(Error::Unsettled { group: planned, reason });
        }
        let next = Group { prefer: site, ..revisions::next(state, group)? };
        let moves = group.prefer != site;
        Ok((Vec::from_iter(moves.then(|| next.into())), (group.id, moves)))
    };
    let (id, has_moved) = manager.edit(plan).await?;
    manager.state().writers.forget(id);
    if has_moved {
        record(manager, Some(&name), format!("switched over to site {site}"));
    }
    await_preference(manager, name).await
}

/// A site that lacks blocks ranks last at a split, whatever the preference.
fn is_whole_at(state: &State, group: &Group, site: Site) -> bool {
    let health = GroupHealth::of(state, group);
    group.shards().all(|shard| {
        takeover::able_copies(state, group, &health).any(|it| (it.shard, it.site) == (shard, site))
    })
}

/// Waits until the group's configuration has the new preferred site, so that it decides any split
/// that follows the command.
pub(super) async fn await_preference(manager: &Manager, name: Name) -> Result<(), Error> {
    let _fast_reports = manager.request_fast_reports();
    let in_force = |state: &State| {
        GroupHealth::of(state, state.wanted.find(&name)?).has_wanted_preference().then_some(())
    };
    let done = manager.wait_until(manager.command_timeout(), in_force).await;
    done.ok_or_else(|| Error::PreferencePending { reason: reason(manager, &name), group: name })
}
