//! Sets, lists and removes the schedules by which [`super::housekeeping`] takes snapshots.

use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::{Bulk, Outcomes, ScheduleView, SetSchedule};
use twinsite_api::words::some_of;
use twinsite_protocol::types::snapshot::SNAPSHOTS_MAX;

use super::{bulk, record};
use crate::catalog::{Edit, Schedule, check_rule};
use crate::clock;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::{revisions, schedules};
use crate::state::{REPORT_TTL, State};

/// What a group's schedules may keep between them. The rest is for their next, and for backups.
const KEPT_MAX: usize = SNAPSHOTS_MAX - 4;

pub(crate) fn list(state: &State, group: Option<&Name>) -> Result<Vec<ScheduleView>, Error> {
    Ok(state.wanted.one_or_all(group)?.into_iter().flat_map(schedules::views).collect())
}

/// Changes all the groups or none. They need not serve. But only its nodes can reveal a catalog that has
/// lost the end of a rule, so that is confirmed only once a node has a new revision.
pub(crate) async fn set(manager: Manager, bulk: Bulk<SetSchedule>) -> Result<Outcomes, Error> {
    let SetSchedule { name, rule } = bulk.request;
    if rule.is_some_and(|it| it.gives_way) {
        manager.state().versions.require(Version::TAGGED, "schedules that give way")?;
    }
    rule.map_or(Ok(()), check_rule).map_err(|why| Error::Malformed(why.to_owned()))?;
    if schedules::snapshot_name(&name, clock::wall_time()).is_err() {
        return Err(Error::Malformed(
            "that name is too long to have a date added to it".to_owned(),
        ));
    }
    let done = Vec::from_iter(bulk::groups(&manager, bulk.names)?);
    let is_replaced = |group: &&Name| {
        let old =
            manager.state().wanted.find(group).and_then(|it| it.schedules.get(&name).copied());
        old.is_some_and(|it| Some(it.rule) != rule)
    };
    let replaced = Vec::from_iter(done.iter().filter(is_replaced).cloned());
    let deed = rule.map_or("removed".to_owned(), |rule| format!("set ({rule})"));
    let event = format!("schedule {name} {deed} for {}", some_of(done.iter().map(Name::as_str)));
    let edit = move |state: &State, group: &Name| {
        let known = state.wanted.founded_group(group)?;
        let next = revisions::next(state, known).ok();
        let raised = (known.name.clone(), next.as_ref().map(|it| it.revision));
        let mut group = next.unwrap_or_else(|| known.clone());
        let own = group.snapshots.iter_mut().filter(|it| it.schedule.as_ref() == Some(&name));
        own.for_each(|it| it.is_spared = false);
        match (rule, group.schedules.remove(&name)) {
            (None, None) => {
                return Err(Error::NoSuchSchedule { group: group.name, schedule: name.clone() });
            }
            (None, Some(_)) => {}
            (Some(rule), old) => {
                let served_at = old.map_or_else(clock::wall_time, |it| it.served_at);
                group.schedules.insert(name.clone(), Schedule { rule, served_at });
            }
        }
        match group.schedules.values().map(|it| usize::from(it.rule.keep)).sum() {
            ..=KEPT_MAX => Ok((Edit::from(group), raised)),
            kept => Err(Error::Malformed(format!(
                "the schedules of group {} would keep {kept} snapshots, and {KEPT_MAX} is the most",
                group.name
            ))),
        }
    };
    let groups = done.clone();
    let plan = move |state: &State| groups.iter().map(|group| edit(state, group)).collect();
    let _fast_reports = manager.request_fast_reports();
    let can_raise = |state: &State| {
        let mut groups = replaced.iter().filter_map(|it| state.wanted.find(it));
        groups.all(|it| revisions::current(state, it).is_ok()).then_some(())
    };
    manager.wait_until(manager.command_timeout(), can_raise).await;
    let mut raised: Vec<Raised> = manager.edit(plan).await?;
    record(&manager, done.first().filter(|_| done.len() == 1), event);
    await_nodes(&manager, &raised, REPORT_TTL).await;
    raised.retain(|(group, _)| replaced.contains(group));
    if let Some(group) = await_nodes(&manager, &raised, manager.command_timeout()).await {
        return Err(Error::ScheduleUnconfirmed(group));
    }
    Ok(Outcomes { done, failed: Vec::new() })
}

/// A group, with its new revision if it has got one.
type Raised = (Name, Option<u64>);

/// Returns the first group of which no node has the new revision in time.
async fn await_nodes(manager: &Manager, groups: &[Raised], patience: Duration) -> Option<Name> {
    let is_at_a_node = |state: &State, (name, revision): &Raised| {
        let mut copies =
            state.wanted.find(name).into_iter().flat_map(|it| state.reports.copies(it));
        revision.is_some_and(|new| copies.any(|it| it.status.layout_revision >= new))
    };
    let are_all_sent = |state: &State| {
        groups.iter().all(|it| it.1.is_none() || is_at_a_node(state, it)).then_some(())
    };
    manager.wait_until(patience, are_all_sent).await;
    let state = manager.state();
    groups.iter().find(|it| !is_at_a_node(&state, it)).map(|(name, _)| name.clone())
}
