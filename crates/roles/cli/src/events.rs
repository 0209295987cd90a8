//! `twinsite events`.

use std::collections::BTreeSet;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{Client, Event, EventKind};

use crate::output::{Format, table};

const ROWS: usize = 40;

/// If more groups than this in one burst have the same outcome, they share one row.
const FOLD_THRESHOLD: usize = 3;
/// Arbitrations that are at most this far apart belong to one burst.
const GAP: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Show only the events of this group.
    #[arg(long)]
    group: Option<Name>,
    /// Show only this kind. May be repeated.
    #[arg(long, value_parser = kind_parser())]
    kind: Vec<EventKind>,
    /// Show only the events within this time before now, such as 2h.
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    since: Option<Duration>,
    /// Show every stored event on a row of its own, as --json also does.
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    format: Format,
}

fn kind_parser() -> impl TypedValueParser<Value = EventKind> {
    let names = ["arbitration", "administration", "placement", "warning"];
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}

pub(crate) fn run(client: &Client, args: Args) -> anyhow::Result<()> {
    let mut events = client.events(args.group.as_ref())?;
    events.retain(|event| args.kind.is_empty() || args.kind.contains(&event.kind));
    events.retain(|event| args.since.is_none_or(|since| age(event) <= since));
    args.format.print(&json!({"events": events}), |_| {
        if args.all { listing(&events) } else { digest(&events) }
    })
}

pub(crate) fn listing(events: &[Event]) -> String {
    rows(&Vec::from_iter(events.iter().map(|first| Row { first, others: 0 })))
}

fn digest(events: &[Event]) -> String {
    let all: Vec<_> = events.chunk_by(are_of_one_cause).flat_map(fold).collect();
    match all.len().saturating_sub(ROWS) {
        0 => rows(&all),
        older => format!("{}\n\n--all shows the older ones too.", rows(&all[older..])),
    }
}

#[derive(Clone, Copy)]
struct Row<'a> {
    first: &'a Event,
    /// How many other groups this row stands for.
    others: usize,
}

fn are_of_one_cause(one: &Event, next: &Event) -> bool {
    one.rule.is_some() && next.rule.is_some() && age(one).abs_diff(age(next)) <= GAP
}

/// Folds similar arbitrations into one row. A split causes one for each of thousands of groups,
/// which would hide all other events.
fn fold(burst: &[Event]) -> Vec<Row<'_>> {
    let is_alike =
        |one: &Event, other: &Event| (one.rule, one.winner) == (other.rule, other.winner);
    let mut rows = Vec::<Row>::new();
    for event in burst {
        if !rows.iter().any(|row| row.others > 0 && is_alike(row.first, event)) {
            let alike = burst.iter().filter(|other| is_alike(event, other));
            let alike = BTreeSet::from_iter(alike.map(|it| &it.group)).len();
            rows.push(Row {
                first: event,
                others: if alike > FOLD_THRESHOLD { alike - 1 } else { 0 },
            });
        }
    }
    rows
}

fn age(event: &Event) -> Duration {
    humantime::parse_rfc3339(&event.at).ok().and_then(|at| at.elapsed().ok()).unwrap_or_default()
}

fn rows(rows: &[Row]) -> String {
    if rows.is_empty() {
        return "No events.".to_owned();
    }
    let cells = |&Row { first, others }: &Row| {
        let group = first.group.as_ref().map_or("-", Name::as_str);
        let group =
            if others == 0 { group.to_owned() } else { format!("{group} and {others} more") };
        let by = first.by.as_deref().unwrap_or("-");
        let message = if others == 0 { first.message.clone() } else { first.message_for_many() };
        [first.at.clone(), group, by.to_owned(), message]
    };
    table(["TIME", "GROUP", "BY", "EVENT"], rows.iter().map(cells))
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::ids::Site;
    use twinsite_protocol::types::status::Rule;

    use super::*;

    fn split(minute: u32, group: usize, winner: Site) -> Event {
        Event {
            at: format!("2020-01-01T00:{minute:02}:00.000Z"),
            kind: EventKind::Arbitration,
            group: Some(format!("g{group}").parse().unwrap()),
            rule: Some(Rule::Preference),
            winner: Some(winner),
            by: None,
            call: None,
            message: format!("site {winner} won"),
        }
    }

    #[test]
    fn a_stampede_takes_a_row_for_each_outcome_and_hides_no_exception() {
        let mut events = Vec::from_iter((0..12_000).map(|n| split(0, n, Site::BOTH[n % 2])));
        events[7].rule = Some(Rule::Unfit);
        events.push(split(9, 2, Site::A));
        let digest = digest(&events);
        let groups = digest.lines().skip(1).map(|line| line.split("  ").nth(1).unwrap());
        assert_eq!(Vec::from_iter(groups), ["g0 and 5999 more", "g1 and 5998 more", "g7", "g2"]);
    }
}
