//! `twinsite group show`.

use serde::Serialize;
use twinsite_api::Name;
use twinsite_api::admin::{
    Client, Condition, CopyView, Event, GroupState, GroupView, ResumeMode, ScrubProgress, Status,
};
use twinsite_protocol::types::layout::WhenStale;

use crate::output::{Format, count, moment, sites, table};
use crate::resync::words;
use crate::status;
use crate::text_block::{TermSize, TextBlock};
use crate::{events, size};

const EVENTS_SHOWN: usize = 5;

#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    group: &'a GroupView,
    advice: Vec<String>,
    events: &'a [Event],
}

pub(super) fn run(client: &Client, name: &Name, format: Format) -> anyhow::Result<()> {
    let status::Report { summary, status } = status::Report::fetch(client, Some(name))?;
    let events = client.events(Some(name))?;
    let events = &events[events.len().saturating_sub(EVENTS_SHOWN)..];
    let report = Report { group: &status.groups[0], advice: summary.advice, events };
    format.print(&report, |report| describe(report, &status))
}

fn describe(Report { group, advice, events }: &Report, status: &Status) -> String {
    let mut text_block = TextBlock::new(TermSize::of_stdout());
    text_block.field("group", [group.name.to_string()]);
    text_block.field("state", [format!("{}: {}", group.state, meaning(group))]);
    text_block.field("reason", group.reason.clone());
    text_block.field("serving", [sites(&group.serving_sites)]);
    let at_risk = group.at_risk_by_site.iter().map(|it| {
        let (writes, bytes) = (count(it.writes, "write"), size::show(it.bytes));
        format!("{writes} ({bytes}) or more only at {}, since {}", it.place(), moment(&it.since))
    });
    text_block.field("at risk", at_risk);
    let resync = group.resync.as_ref();
    text_block
        .field("resync", resync.map(|it| words::describe(&group.name, it, status.resync.paused)));
    text_block.field("warning", group.warnings.clone());
    text_block.list("to do", advice);
    let witness = if group.witness_ready { "ready" } else { "none could arbitrate now" };
    text_block.field("witness", [witness.to_owned()]);
    text_block
        .field("volumes", [format!("{}, of {}", group.volumes, size::show(group.size_bytes))]);
    let limit = Some(crate::limit::show(group.limit)).filter(|it| !it.is_empty());
    text_block.field("limit", limit.map(|it| format!("{it} at each gateway")));
    text_block.field("scrub", [scrub(group)]);
    text_block.field("policy", [policy(group)]);
    let copies = table(["NODE", "SITE", "SHARD", "CONDITION"], group.copies.iter().map(row));
    [text_block.lines().join("\n"), copies, events::listing(events)].join("\n\n")
}

fn meaning(group: &GroupView) -> &'static str {
    match group.state {
        GroupState::Resyncing | GroupState::SingleSite if group.needs_both_sites => {
            "every volume is served, but neither site is current for all of them"
        }
        GroupState::InSync => "every copy is current",
        GroupState::Degraded => {
            "both sites are current, but a copy is missing or is being refilled"
        }
        GroupState::Resyncing => "one site is current, and the other is catching up",
        GroupState::SingleSite => "only one site is current for every volume",
        GroupState::Unavailable => "some or all of its volumes are not known to be served",
    }
}

fn scrub(group: &GroupView) -> String {
    let ScrubProgress { period_seconds, scrubbed_bytes, lag_seconds, passes } = group.scrub;
    let percent = u128::from(scrubbed_bytes) * 100 / u128::from(group.size_bytes.max(1));
    let lag =
        if lag_seconds > 0 { format!("; {} behind", span(lag_seconds)) } else { String::new() };
    format!("every {}; {percent}% of pass {} done{lag}", span(period_seconds), passes + 1)
}

pub(super) fn span(seconds: u64) -> String {
    humantime::format_duration(std::time::Duration::from_secs(seconds)).to_string()
}

fn policy(group: &GroupView) -> String {
    let when_stale = match group.options.when_stale {
        WhenStale::Forward => "forward",
        WhenStale::Refuse => "refuse",
    };
    let resume = match group.options.resume {
        ResumeMode::Auto => "auto",
        ResumeMode::Manual => "manual",
    };
    format!(
        "prefer={} copies-per-site={} when-stale={when_stale} resume={resume} priority={} reads={}",
        super::preference(group),
        group.options.copies_per_site,
        group.priority,
        group.reads
    )
}

fn row(copy: &CopyView) -> [String; 4] {
    let condition = match copy.condition {
        Condition::Serving => "in sync",
        Condition::Refilling => "may lack blocks; being refilled",
        Condition::Silent if copy.missing => "runs, but has no copy",
        Condition::Silent => "not reporting",
        Condition::Stalled => "its disk does not answer",
        Condition::Waiting => "current, but waiting",
        Condition::OldDisk => "may lack writes",
        Condition::CatchingUp => "catching up",
        Condition::CutOff => "behind, and cut off",
        Condition::SlowDisk => "kept out by its slow disk",
        Condition::SlowPath => "kept out by a slow path",
        Condition::Pausing => "kept out by its pauses",
        Condition::Behind => "behind",
    };
    let mut notes = vec![condition.to_owned()];
    notes.extend(copy.leaving.then(|| "being replaced".to_owned()));
    let repaired = copy.repaired_bytes;
    notes.extend((repaired > 0).then(|| format!("{} of bit rot repaired", size::show(repaired))));
    [copy.node.clone(), copy.site.to_string(), copy.shard.to_string(), notes.join("; ")]
}
