//! `twinsite snapshot schedule`.

use anyhow::ensure;
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{Bulk, Client, ScheduleRule, ScheduleView, SetSchedule};

use crate::output::{Format, date, table};
use crate::selection::{Groups, Selection};

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Give groups a schedule, or change the one of that name.
    ///
    /// The groups take their turns over ten minutes, or over the period if that is shorter.
    Set {
        /// Its snapshots get this name, and the time.
        name: Name,
        #[command(flatten)]
        groups: Groups,
        /// The period, such as 1h or 1d.
        #[arg(long, value_parser = seconds)]
        every: u64,
        /// How far into each period to begin. Days begin at midnight UTC, and weeks on Thursday.
        #[arg(long, value_parser = seconds, default_value = "0s")]
        offset: u64,
        /// How many of its snapshots to keep. Older ones are deleted.
        #[arg(long)]
        keep: u16,
        /// Lock each snapshot for this long.
        #[arg(long, value_parser = seconds, default_value = "0s")]
        lock_for: u64,
        /// Let its snapshots be deleted early, the oldest first, while a node has no space free.
        // Writes then go on where they would get `ENOSPC`. It is off because a flood of bad writes would
        // erase the snapshots from before it. Turn it on for those that matter less than the writes. See
        // `journal/snapshots-on-facts.md`.
        #[arg(long)]
        gives_way: bool,
    },
    /// List the schedules, and when each is next due.
    List {
        /// Only those of this group.
        #[arg(long)]
        group: Option<Name>,
    },
    /// Remove a schedule. Its snapshots stay.
    Remove {
        name: Name,
        #[command(flatten)]
        groups: Groups,
    },
}

fn seconds(text: &str) -> anyhow::Result<u64> {
    let span = humantime::parse_duration(text)?;
    ensure!(span.subsec_nanos() == 0, "give whole seconds");
    Ok(span.as_secs())
}

pub(crate) fn run(client: &Client, command: Command, format: Format) -> anyhow::Result<()> {
    let (name, groups, rule) = match command {
        Command::List { group } => {
            let schedules = client.schedules(group.as_ref())?;
            return format.print(&json!({"schedules": schedules}), |_| list(&schedules));
        }
        Command::Remove { name, groups } => (name, Selection::from(groups), None),
        Command::Set { name, groups, every, offset, keep, lock_for, gives_way } => {
            let rule = ScheduleRule {
                every_seconds: every,
                offset_seconds: offset,
                keep,
                lock_seconds: lock_for,
                gives_way,
            };
            (name, groups.into(), Some(rule))
        }
    };
    let (names, deed) = match rule {
        Some(rule) => (groups.groups(client)?, format!("given schedule {name} ({rule})")),
        None => {
            let with_it = client.schedules(None)?.into_iter().filter(|it| it.name == name);
            let noun = format!("group with schedule {name}");
            (
                groups.among(&noun, with_it.map(|it| it.group).collect())?,
                format!("taken off schedule {name}"),
            )
        }
    };
    groups.run(names, ("group", &deed), format, |names| {
        client.set_schedule(&Bulk { names, request: SetSchedule { name, rule } })
    })
}

fn list(schedules: &[ScheduleView]) -> String {
    if schedules.is_empty() {
        return "No schedules. Set one with `twinsite snapshot schedule set hourly --all --every 1h --keep 24`.".into();
    }
    let rows = schedules.iter().map(|ScheduleView { name, group, rule, snapshots, next, late }| {
        let next = date(next) + if *late { " (late)" } else { "" };
        [name.to_string(), group.to_string(), rule.to_string(), snapshots.to_string(), next]
    });
    table(["SCHEDULE", "GROUP", "RULE", "SNAPSHOTS", "NEXT"], rows)
}
