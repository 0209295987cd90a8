//! Sets, lists and removes the schedules by which [`super::housekeeping`] takes snapshots.

use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::{Bulk, Outcomes, ScheduleView, SetSchedule};
use twinsite_api::words::some_of;
use twinsite_protocol::types::version::Version;

use super::{bulk, record};
use crate::catalog::{Edit, Group, Schedule, check_rule};
use crate::clock;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::places::Places;
use crate::rules::{revisions, schedules};
use crate::state::{REPORT_TTL, State};

pub(crate) fn list(state: &State, group: Option<&Name>) -> Result<Vec<ScheduleView>, Error> {
    Ok(state.wanted.one_or_all(group)?.into_iter().flat_map(schedules::views).collect())
}

/// Changes all the groups or none. They need not serve. But only its nodes can reveal a catalog that has
/// lost the end of a rule, so that needs a node that is heard, and is confirmed only once one has a new revision.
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
        if known.schedules.get(&name).is_some_and(|it| Some(it.rule) != rule)
            && !is_heard(state, known)
        {
            return Err(Error::ScheduleUnheard(known.name.clone()));
        }
        let mut group = revisions::next(state, known)?;
        let (raised, before) = ((known.name.clone(), group.revision), Places::of(state, &group));
        let is_new = !group.schedules.contains_key(&name);
        for snapshot in group.snapshots.iter_mut().filter(|it| it.schedule.as_ref() == Some(&name))
        {
            snapshot.is_spared = false;
            // A schedule owns only what it has taken itself, and not what a removed namesake has left.
            snapshot.schedule.take_if(|_| is_new);
        }
        match (rule, group.schedules.remove(&name)) {
            (None, None) => {
                return Err(Error::NoSuchSchedule { group: group.name, schedule: name.clone() });
            }
            (None, Some(_)) => {}
            (Some(rule), old) => {
                let served_at = old.map_or_else(clock::wall_time, |it| it.served_at);
                let schedule =
                    Schedule { rule, served_at, set_in: group.revision, gave_way: false };
                group.schedules.insert(name.clone(), schedule);
            }
        }
        Places::of(state, &group).require_for_schedules(&before, &group.name)?;
        Ok((Edit::from(group), raised))
    };
    let groups = done.clone();
    let plan = move |state: &State| groups.iter().map(|group| edit(state, group)).collect();
    let _fast_reports = manager.request_fast_reports();
    let can_raise = |state: &State| {
        let is_ready = |it: &Group| {
            revisions::current(state, it).is_ok()
                && (is_heard(state, it) || !replaced.contains(&it.name))
        };
        done.iter().filter_map(|it| state.wanted.find(it)).all(is_ready).then_some(())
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

fn is_heard(state: &State, group: &Group) -> bool {
    state.reports.copies(group).any(|it| it.is_fresh(state.now))
}

/// A group, with its new revision.
type Raised = (Name, u64);

/// Returns the first group of which no node has the new revision in time.
async fn await_nodes(manager: &Manager, groups: &[Raised], patience: Duration) -> Option<Name> {
    let is_at_a_node = |state: &State, (name, revision): &Raised| {
        let mut copies =
            state.wanted.find(name).into_iter().flat_map(|it| state.reports.copies(it));
        copies.any(|it| it.status.layout_revision >= *revision)
    };
    let are_all_sent =
        |state: &State| groups.iter().all(|it| is_at_a_node(state, it)).then_some(());
    manager.wait_until(patience, are_all_sent).await;
    let state = manager.state();
    groups.iter().find(|it| !is_at_a_node(&state, it)).map(|(name, _)| name.clone())
}
