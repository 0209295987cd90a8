//! Begins and ends planned maintenance. The operator stops and starts the processes.

use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::{BeginMaintenance, EndMaintenance, MaintenanceRisk, MaintenanceView};
use twinsite_api::words::some_of;
use twinsite_protocol::types::time::{LEASE, WallTime, with_drift};

use super::{inspect, record};
use crate::catalog::{Edit, Record, Window};
use crate::clock;
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::maintenance::{require_valid_certificates, resolve, risk, why_not_back};
use crate::state::{REPORT_TTL, State};

const SECONDS: std::ops::RangeInclusive<u64> = 1..=30 * 24 * 3600;

pub(super) fn list(state: &State) -> Vec<MaintenanceView> {
    let view = |(name, Window { role, until })| MaintenanceView {
        name,
        role,
        until: clock::rfc3339(until),
    };
    state.maintenance.current().0.into_iter().map(view).collect()
}

pub(crate) async fn begin(
    manager: Manager,
    BeginMaintenance { targets, seconds, dry_run }: BeginMaintenance,
) -> Result<MaintenanceRisk, Error> {
    if targets.is_empty() || !SECONDS.contains(&seconds) {
        let rule = "maintenance needs a target, and lasts between a second and 30 days";
        return Err(Error::Malformed(rule.to_owned()));
    }
    let processes = {
        let state = manager.state();
        require_valid_certificates(&state)?;
        resolve(&state, &inspect::roles(&state), &targets)?
    };
    if dry_run {
        return Ok(risk(&manager.state(), &processes));
    }
    // By then a failure from just before the command has shown in the reports.
    tokio::time::sleep(with_drift(LEASE) + REPORT_TTL).await;
    let plan = move |state: &State| {
        let risk = risk(state, &processes);
        if !risk.stopped_groups.is_empty() {
            return Err(Error::MaintenanceWouldStop(some_of(
                risk.stopped_groups.iter().map(Name::as_str),
            )));
        }
        let (mut record, until) =
            (state.maintenance.current(), WallTime(clock::wall_time().0 + seconds * 1000));
        record.0.extend(processes.into_iter().map(|(name, role)| (name, Window { role, until })));
        Ok((vec![Edit::Put(Record::Maintenance(record))], risk))
    };
    let risk = manager.edit(plan).await?;
    let names = some_of(risk.processes.iter().map(String::as_str));
    let span = humantime::format_duration(Duration::from_secs(seconds));
    record(&manager, None, format!("maintenance of {names} has begun, for at most {span}"));
    Ok(risk)
}

/// Without targets, it ends all maintenance.
pub(crate) async fn end(
    manager: Manager,
    EndMaintenance { targets, timeout_ms }: EndMaintenance,
) -> Result<Vec<String>, Error> {
    let processes = {
        let state = manager.state();
        let all = Vec::from_iter(state.maintenance.0.keys().cloned());
        resolve(&state, &inspect::roles(&state), if targets.is_empty() { &all } else { &targets })?
    };
    if let Some(timeout) = timeout_ms.map(Duration::from_millis) {
        // A process that has just stopped still seems to report.
        tokio::time::sleep(REPORT_TTL).await;
        let trouble = |state: &State| why_not_back(state, &inspect::roles(state), &processes);
        let is_back =
            manager.wait_until(timeout, |state| trouble(state).is_none().then_some(())).await;
        if let Some(trouble) = trouble(&manager.state()).filter(|_| is_back.is_none()) {
            return Err(Error::NotBack(trouble));
        }
    }
    let plan = move |state: &State| {
        let mut record = state.maintenance.clone();
        let ended =
            Vec::from_iter(processes.into_keys().filter(|it| record.0.remove(it).is_some()));
        Ok((vec![Edit::Put(Record::Maintenance(record))], ended))
    };
    let ended = manager.edit(plan).await?;
    if !ended.is_empty() {
        let names = some_of(ended.iter().map(String::as_str));
        record(&manager, None, format!("maintenance of {names} has ended"));
    }
    Ok(ended)
}
