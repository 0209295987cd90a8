//! `twinsite status` and `twinsite events`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{Client, Event, GroupView, Roles, Status};

use crate::group::NO_GROUPS;
use crate::output::{Format, count, sites, table};
use crate::size;

/// `status` shows this many groups, the worst first, so that it fits a screen.
const ROWS_MAX: usize = 30;

pub(crate) fn status(client: &Client, group: Option<&Name>, format: Format) -> anyhow::Result<()> {
    let status = match group {
        Some(name) => Status { groups: vec![client.group(name)?], roles: client.roles()? },
        None => client.status()?,
    };
    format.print(&status, |status| {
        let parts = [Some(groups(&status.groups)), out_of_reach(&status.roles)];
        parts.into_iter().flatten().collect::<Vec<_>>().join("\n")
    })
}

pub(crate) fn events(client: &Client, group: Option<&Name>, format: Format) -> anyhow::Result<()> {
    let events = client.events(group)?;
    let row = |event: &Event| {
        let group = event.group.as_ref().map_or("-", Name::as_str);
        [event.at.clone(), group.to_owned(), event.message.clone()]
    };
    format.print(&json!({"events": events}), |_| {
        table(["TIME", "GROUP", "EVENT"], events.iter().map(row))
    })
}

fn groups(groups: &[GroupView]) -> String {
    if groups.is_empty() {
        return NO_GROUPS.to_owned();
    }
    let mut worst: Vec<_> = groups.iter().collect();
    worst.sort_by_key(|group| {
        let writes = group.at_risk.as_ref().map(|at_risk| at_risk.writes);
        Reverse((group.state, writes, group.held_sites.len()))
    });
    let rows = worst.into_iter().take(ROWS_MAX).map(row);
    let mut text = table(["GROUP", "STATE", "SERVING", "COPIES", "AT RISK", "NOTES"], rows);
    if groups.len() > ROWS_MAX {
        let more = groups.len() - ROWS_MAX;
        text += &format!("\n... and {more} more, which --json and `twinsite group list` show.");
    }
    format!("{text}\n\n{}", summary(groups))
}

fn row(group: &GroupView) -> [String; 6] {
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
        notes(group),
    ]
}

fn notes(group: &GroupView) -> String {
    let mut notes = Vec::from_iter(group.reason.clone());
    if let Some(resync) = group.resync {
        let bound = if resync.comparing { "at least " } else { "" };
        let (copied, left) = (size::show(resync.copied_bytes), size::show(resync.remaining_bytes));
        notes.push(format!("{copied} copied, {bound}{left} to go"));
    }
    if !group.waiting_for.is_empty() {
        notes.push(format!("needs {}", group.waiting_for.join(", ")));
    }
    for site in &group.held_sites {
        notes.push(format!("held until `group resume {} --site {site}`", group.name));
    }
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
