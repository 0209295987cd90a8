//! Fits the status on one screen. The summary and the advice come first, and groups fill the
//! remaining rows.

use std::cmp::Reverse;

use console::style;
use twinsite_api::admin::{AtRisk, GroupState, GroupView, RoleView, Roles, Status};
use twinsite_protocol::types::ids::Site;

use super::Report;
use super::summary::{Health, Serving, Summary};
use crate::group::NO_GROUPS;
use crate::output::{count, moment, sites, table};
use crate::resync::words::{self, ResyncTotals};
use crate::size;
use crate::text_block::{TermSize, TextBlock};

pub(super) fn draw(Report { summary, status }: &Report, term: TermSize) -> String {
    let mut text_block = TextBlock::new(term);
    text_block.field("health", [health(summary)]);
    if summary.health != Health::Unknown {
        text_block.field("serving", serving(&summary.serving));
    }
    text_block.field("at risk", at_risk(summary));
    text_block.field("up", [process_counts(&status.roles)]);
    text_block.field("version", status.versions.as_ref().map(crate::upgrade::summary));
    text_block.field("at rest", encryption(status));
    text_block.field("resync", resync(status));
    text_block.field("hosts", unknown_hosts(status));
    text_block.list("to do", &summary.advice);
    let mut lines = text_block.lines();

    // Leave the last row for the shell's prompt.
    let rows = term.rows.saturating_sub(1);
    if lines.len() > rows {
        lines.truncate(rows.saturating_sub(1));
        lines.push(term.clip("... and more, which `twinsite status | less` shows."));
    }
    let groups = groups(status, rows.saturating_sub(lines.len()));
    lines.extend(groups.iter().map(|line| term.clip(line)));
    lines.join("\n")
}

/// Nothing unless some node encrypts.
fn encryption(Status { encrypted_nodes, plain_nodes, .. }: &Status) -> Option<String> {
    const NAMES_MAX: usize = 8;
    let encrypted = format!("encrypted on {}", count(encrypted_nodes.len() as u64, "node"));
    let named = plain_nodes[..plain_nodes.len().min(NAMES_MAX)].join(", ");
    match plain_nodes.len() {
        _ if encrypted_nodes.is_empty() => None,
        0 => Some(encrypted),
        1..=NAMES_MAX => Some(format!("{encrypted}, but not on {named}")),
        all => Some(format!("{encrypted}, but not on {named} and {} more", all - NAMES_MAX)),
    }
}

fn health(Summary { health, states, .. }: &Summary) -> String {
    let verdict = match health {
        Health::Ok => style("OK").green(),
        Health::Maintenance => style("MAINTENANCE").cyan(),
        Health::Warning => style("WARNING").yellow(),
        Health::AtRisk => style("AT RISK").red(),
        Health::Down => style("DOWN").red().reverse(),
        Health::Unknown => style("UNKNOWN").red(),
    };
    let groups = count(states.values().sum(), "group");
    let states: Vec<_> = states.iter().rev().map(|(state, n)| format!("{n} {state}")).collect();
    if *health == Health::Unknown {
        return format!("{}. {groups}, of which nothing is heard", verdict.bold());
    }
    let detail = if states.is_empty() {
        NO_GROUPS.into()
    } else {
        format!("{groups}: {}", states.join(", "))
    };
    format!("{}. {detail}", verdict.bold())
}

fn serving(&Serving { both, part_each, only_a, only_b, neither }: &Serving) -> Option<String> {
    let all = [
        (neither, "no known site"),
        (part_each, "part at each site"),
        (only_a, "site a alone"),
        (only_b, "site b alone"),
        (both, "both sites"),
    ];
    let some = all.into_iter().filter(|(groups, _)| *groups > 0);
    let parts: Vec<_> = some.map(|(n, who)| format!("{who} for {}", count(n, "group"))).collect();
    (!parts.is_empty()).then(|| parts.join("; "))
}

fn at_risk(summary: &Summary) -> Vec<String> {
    let describe = |risk: &AtRisk| {
        format!("{} only at {}, since {}", writes(risk), risk.place(), moment(&risk.since))
    };
    match summary.health {
        _ if !summary.at_risk.is_empty() => summary.at_risk.iter().map(describe).collect(),
        Health::Ok | Health::Warning => vec!["nothing".to_owned()],
        _ => vec!["no write that is known of, so far".to_owned()],
    }
}

/// Formats the writes at risk, whose count is a lower bound.
fn writes(risk: &AtRisk) -> String {
    match risk.writes {
        0 => "uncounted writes".to_owned(),
        writes => format!("{writes}+ writes ({})", size::show(risk.bytes)),
    }
}

/// A host that is not a known gateway never talks to the manager. That is no fault, so it gets no advice.
fn unknown_hosts(status: &Status) -> Option<String> {
    let volumes =
        crate::output::some_of(status.attached_at_unknown_site.iter().map(|it| it.as_str()));
    (!volumes.is_empty()).then(|| format!("unknown whether both sites have one for {volumes}"))
}

fn process_counts(roles: &Roles) -> String {
    let up = |all: &[RoleView], site| {
        let there = || all.iter().filter(|role| role.site == site);
        format!("{}/{}", there().filter(|role| role.reachable).count(), there().count())
    };
    let by_site = |all| format!("a {}, b {}", up(all, Some(Site::A)), up(all, Some(Site::B)));
    let (nodes, gateways) = (by_site(&roles.nodes), by_site(&roles.gateways));
    format!("nodes {nodes}; gateways {gateways}; witnesses {}", up(&roles.witnesses, None))
}

fn resync(status: &Status) -> impl Iterator<Item = String> {
    let resyncs = || status.groups.iter().filter_map(|group| group.resync.as_ref());
    let totals_by_site =
        Site::BOTH.into_iter().filter_map(move |site| ResyncTotals::of(site, resyncs()));
    let ways_back = status.ways_back.iter().flat_map(words::way_back);
    totals_by_site.map(|it| it.to_string()).chain(ways_back).chain(words::control(status.resync))
}

/// Lists the least healthy groups, in at most `room` lines. Groups without notes are shown only if
/// all groups fit.
fn groups(status: &Status, room: usize) -> Vec<String> {
    const BLANK_AND_HEADER: usize = 2;
    let (paused, room) = (status.resync.paused, room.saturating_sub(BLANK_AND_HEADER));
    let mut shown: Vec<_> = status.groups.iter().collect();
    if shown.len() > room {
        shown.retain(|group| !notes(group, paused).is_empty());
    }
    shown.sort_by_key(|group| {
        let writes = group.at_risk.as_ref().map(|at_risk| at_risk.writes);
        let (unavailable, warned) = (group.state == GroupState::Unavailable, group.warnings.len());
        let phase = group.resync.as_ref().map(|resync| resync.state);
        let leftovers = (group.held_sites.len(), group.diverged_bytes);
        Reverse((unavailable, warned, group.state, phase, writes, leftovers))
    });
    let rest =
        shown.split_off(if shown.len() > room { room.saturating_sub(1) } else { shown.len() });
    if shown.is_empty() {
        return Vec::new();
    }
    let rows = shown.into_iter().map(|group| row(group, paused));
    let table = table(["GROUP", "STATE", "SERVING", "AT RISK", "NOTES"], rows);
    let more = rest.first().map(|next| {
        format!("... and {} more; see `twinsite group list --state {}`.", rest.len(), next.state)
    });
    std::iter::once("").chain(table.lines()).map(String::from).chain(more).collect()
}

fn row(group: &GroupView, all_paused: bool) -> [String; 5] {
    [
        group.name.to_string(),
        group.state.to_string(),
        sites(&group.serving_sites),
        group.at_risk.as_ref().map_or("-".to_owned(), writes),
        notes(group, all_paused),
    ]
}

fn notes(group: &GroupView, all_paused: bool) -> String {
    let mut notes = Vec::from_iter(group.reason.clone());
    match &group.resync {
        Some(resync) => notes.insert(0, words::describe(&group.name, resync, all_paused)),
        None if group.resync_paused => {
            notes.push(format!("will not resync until `resync resume --group {}`", group.name));
        }
        None => {}
    }
    if !group.waiting_for.is_empty() {
        notes.insert(0, format!("needs {}", group.waiting_for.join(", ")));
    }
    for site in &group.held_sites {
        notes.push(format!("held until `group resume {} --site {site}`", group.name));
    }
    for volume in &group.fenced_volumes {
        notes.push(format!("a writer of {volume} has been fenced"));
    }
    if group.diverged_bytes > 0 {
        let bytes = size::show(group.diverged_bytes);
        notes.push(format!("{bytes} given up, see `group diverged {}`", group.name));
    }
    notes.extend(group.warnings.iter().cloned());
    notes.join("; ")
}
