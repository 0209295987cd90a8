//! Sets, lists and removes the schedules by which [`super::housekeeping`] takes snapshots.

use std::collections::HashMap;

use twinsite_api::Name;
use twinsite_api::admin::{Bulk, Outcomes, ScheduleView, SetSchedule};
use twinsite_api::words::some_of;
use twinsite_protocol::types::snapshot::SNAPSHOTS_MAX;
use twinsite_protocol::types::version::Version;

use super::{bulk, record};
use crate::catalog::{Edit, Group, Schedule, check_rule};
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
/// lost the end of a rule, so that is confirmed only once a node has the new digest.
pub(crate) async fn set(manager: Manager, bulk: Bulk<SetSchedule>) -> Result<Outcomes, Error> {
    manager.state().versions.require(Version::SNAPSHOTS, "snapshots")?;
    let SetSchedule { name, rule } = bulk.request;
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
        let mut group = revisions::next(state, known).unwrap_or_else(|_| known.clone());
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
            ..=KEPT_MAX => Ok(Edit::from(group)),
            kept => Err(Error::Malformed(format!(
                "the schedules of group {} would keep {kept} snapshots, and {KEPT_MAX} is the most",
                group.name
            ))),
        }
    };
    let groups = done.clone();
    let plan = move |state: &State| {
        Ok((groups.iter().map(|group| edit(state, group)).collect::<Result<_, _>>()?, ()))
    };
    let revisions_before =
        HashMap::<_, _>::from_iter(manager.state().wanted.groups().map(|it| (it.id, it.revision)));
    manager.edit(plan).await?;
    record(&manager, done.first().filter(|_| done.len() == 1), event);
    let _fast_reports = manager.request_fast_reports();
    let first_unreached = |state: &State, groups: &[Name]| {
        let is_unreached = |group: &&Group| {
            let digest = group.schedules_digest().subsec_nanos();
            !state.reports.copies(group).any(|it| {
                Some(&it.status.layout_revision) >= revisions_before.get(&group.id)
                    && it.status.settings.scrub_period.subsec_nanos() == digest
            })
        };
        groups
            .iter()
            .filter_map(|it| state.wanted.find(it))
            .find(is_unreached)
            .map(|it| it.name.clone())
    };
    for (groups, patience) in [(&done, REPORT_TTL), (&replaced, manager.command_timeout())] {
        manager
            .wait_until(patience, |state| first_unreached(state, groups).is_none().then_some(()))
            .await;
    }
    if let Some(group) = first_unreached(&manager.state(), &replaced) {
        return Err(Error::ScheduleUnconfirmed(group));
    }
    Ok(Outcomes { done, failed: Vec::new() })
}
