//! `twinsite status` and `twinsite events`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{CatalogState, Client, Event, GroupState, GroupView, Roles, Status};
use twinsite_protocol::ids::Site;

use crate::group::NO_GROUPS;
use crate::output::{Format, count, sites, table};
use crate::resync::words::{self, Direction};
use crate::size;

/// `status` shows this many groups, the worst first, so that it fits a screen.
const ROWS_MAX: usize = 30;
const CATALOG_DOWN: &str = "The catalog is down: no majority of etcd's members is in reach. I/O, \
    failover and resync carry on, and `group promote` works, but nothing can be created or changed.";

pub(crate) fn status(client: &Client, group: Option<&Name>, format: Format) -> anyhow::Result<()> {
    let status = match group {
        Some(name) => Status {
            groups: vec![client.group(name)?],
            resync: client.resyncs()?.control,
            roles: client.roles()?,
        },
        None => client.status()?,
    };
    format.print(&status, |status| {
        let resyncs = || status.groups.iter().filter_map(|group| group.resync.as_ref());
        let directions = Site::BOTH.into_iter().filter_map(|site| Direction::of(site, resyncs()));
        let mut lines = vec![groups(&status.groups, status.resync.paused)];
        lines.extend(directions.map(|direction| format!("Resync of {direction}.")));
        lines.extend(words::control(status.resync));
        lines.extend(out_of_reach(&status.roles));
        lines.extend((status.roles.catalog == CatalogState::Down).then(|| CATALOG_DOWN.into()));
        lines.join("\n")
    })
}

pub(crate) fn events(client: &Client, group: Option<&Name>, format: Format) -> anyhow::Result<()> {
    let events = client.events(group)?;
    let row = |event: &Event| {
        let group = event.group.as_ref().map_or("-", Name::as_str);
        let by = event.by.as_deref().unwrap_or("-");
        [event.at.clone(), group.to_owned(), by.to_owned(), event.message.clone()]
    };
    format.print(&json!({"events": events}), |_| {
        table(["TIME", "GROUP", "BY", "EVENT"], events.iter().map(row))
    })
}

fn groups(groups: &[GroupView], all_paused: bool) -> String {
    if groups.is_empty() {
        return NO_GROUPS.to_owned();
    }
    let mut worst: Vec<_> = groups.iter().collect();
    worst.sort_by_key(|group| {
        let writes = group.at_risk.as_ref().map(|at_risk| at_risk.writes);
        let (unavailable, warned) = (group.state == GroupState::Unavailable, group.warnings.len());
        let phase = group.resync.as_ref().map(|resync| resync.state);
        let leftovers = (group.held_sites.len(), group.given_up_bytes);
        Reverse((unavailable, warned, group.state, phase, writes, leftovers))
    });
    let rows = worst.into_iter().take(ROWS_MAX).map(|group| row(group, all_paused));
    let mut text = table(["GROUP", "STATE", "SERVING", "COPIES", "AT RISK", "NOTES"], rows);
    if groups.len() > ROWS_MAX {
        let more = groups.len() - ROWS_MAX;
        text += &format!("\n... and {more} more, which --json and `twinsite group list` show.");
    }
    format!("{text}\n\n{}", summary(groups))
}

fn row(group: &GroupView, all_paused: bool) -> [String; 6] {
    let in_sync = group.copies.iter().filter(|copy| copy.in_sync).count();
    let at_risk = group.at_risk.as_ref().map_or("-".to_owned(), |at_risk| {
        let (writes, bytes) = (count(at_risk.writes, "write"), size::show(at_risk.bytes));
        format!("{writes} ({bytes}) since {}", at_risk.since)
    });
    [
        group.name.to_string(),
        group.state.to_string(),
        sites(&group.serving_sites),
        format!("{in_sync}/{}", group.copies.len()),
        at_risk,
        notes(group, all_paused),
    ]
}

fn notes(group: &GroupView, all_paused: bool) -> String {
    let mut notes = Vec::from_iter(group.reason.clone());
    match &group.resync {
        Some(resync) => notes.push(words::describe(&group.name, resync, all_paused)),
        None if group.resync_paused => {
            notes.push(format!("will not resync until `resync resume --group {}`", group.name));
        }
        None => {}
    }
    if !group.waiting_for.is_empty() {
        notes.push(format!("needs {}", group.waiting_for.join(", ")));
    }
    for site in &group.held_sites {
        notes.push(format!("held until `group resume {} --site {site}`", group.name));
    }
    if group.given_up_bytes > 0 {
        let bytes = size::show(group.given_up_bytes);
        notes.push(format!("{bytes} given up, see `group given-up {}`", group.name));
    }
    notes.extend(group.warnings.iter().cloned());
    notes.join("; ")
}

fn summary(groups: &[GroupView]) -> String {
    let mut states = BTreeMap::<_, usize>::new();
    for group in groups {
        *states.entry(group.state).or_default() += 1;
    }
    let states: Vec<_> = states.iter().map(|(state, groups)| format!("{groups} {state}")).collect();
    format!("{}: {}.", count(groups.len() as u64, "group"), states.join(", "))
}

fn out_of_reach(roles: &Roles) -> Option<String> {
    let all = roles.nodes.iter().chain(&roles.gateways).chain(&roles.witnesses);
    let silent = all.filter(|role| !role.reachable).map(|role| role.name.as_str());
    let names: Vec<_> = silent.chain(roles.witnesses.is_empty().then_some("the witness")).collect();
    (!names.is_empty()).then(|| format!("Not reporting: {}.", names.join(", ")))
}
