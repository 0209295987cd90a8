//! `twinsite group`.

mod diverged;
mod options;
mod promote;
mod show;
mod verify;

use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{Client, CreateGroup, GroupState, GroupView, SetGroup};
use twinsite_protocol::types::ids::Site;

pub(crate) use self::options::Options;
use crate::confirm::Confirmation;
use crate::output::{Format, sites, table};
use crate::{resync, size};

pub(crate) const NO_GROUPS: &str = "No groups. Make one with `twinsite group create G --prefer a`.";

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Create a group. Both sites and a witness must be up.
    Create {
        name: Name,
        /// The site that carries on when the two cannot reach each other.
        #[arg(long, value_name = "a|b")]
        prefer: Site,
        #[command(flatten)]
        options: Options,
    },
    /// List the groups.
    List {
        /// Only those in this state. May be repeated.
        #[arg(long, value_parser = state_parser())]
        state: Vec<GroupState>,
    },
    /// Show a group, why it is in its state, and what to do about it.
    Show { name: Name },
    /// Change a group.
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Set {
        name: Name,
        /// The site that carries on when the two cannot reach each other.
        #[arg(long, value_name = "a|b", group = "change")]
        prefer: Option<Site>,
        /// Groups with a higher priority resync first. A new group has 0.
        #[arg(long, value_name = "N", allow_negative_numbers = true, group = "change")]
        priority: Option<i32>,
        /// How long one pass of the background scrub takes, such as 7d. A new group has 14d.
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, group = "change")]
        scrub_period: Option<Duration>,
    },
    /// Delete a group that has no volumes, or of which no node holds any data.
    Delete {
        name: Name,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Carry on from a site's old copy after the survivor has been lost.
    Promote(promote::Args),
    /// Show, export or discard the data that a former survivor saved when it returned after a
    /// promotion.
    Diverged(diverged::Args),
    /// Let the hosts of a site that lost use a `--resume manual` group again.
    Resume {
        name: Name,
        #[arg(long, value_name = "a|b")]
        site: Site,
    },
    /// Compare a group's copies, online, and repair blocks that fail their checksum. Fails if any
    /// block is still damaged afterwards.
    Verify { name: Name },
}

fn state_parser() -> impl TypedValueParser<Value = GroupState> {
    let names = ["in-sync", "degraded", "resyncing", "single-site", "unavailable"];
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}

pub(crate) fn run(client: &Client, Args { command, format }: Args) -> anyhow::Result<()> {
    match command {
        Command::Create { name, prefer, options } => {
            let request = CreateGroup { name, prefer, options: options.into() };
            format.print(&client.create_group(&request)?, |group| {
                format!("Created group {} on {}.", group.name, nodes(group))
            })
        }
        Command::List { state } => list(client, &state, format),
        Command::Show { name } => show::run(client, &name, format),
        Command::Set { name, prefer, priority, scrub_period } => {
            let scrub_period_seconds = scrub_period.map(|period| period.as_secs());
            let request = SetGroup { prefer, priority, scrub_period_seconds, resync_paused: None };
            set(client, &name, request, format)
        }
        Command::Diverged(args) => diverged::run(client, args, format),
        Command::Delete { name, confirmation } => delete(client, &name, confirmation, format),
        Command::Promote(args) => promote::run(client, args, format),
        Command::Resume { name, site } => format.print(&client.resume(&name, site)?, |group| {
            format!("Site {site} is no longer held for group {name}, which is {}.", group.state)
        }),
        Command::Verify { name } => verify::run(client, &name, format),
    }
}

fn list(client: &Client, states: &[GroupState], format: Format) -> anyhow::Result<()> {
    let mut groups = client.status()?.groups;
    let none = if groups.is_empty() { NO_GROUPS } else { "No group is in that state." };
    groups.retain(|group| states.is_empty() || states.contains(&group.state));
    format.print(&json!({"groups": groups}), |_| {
        if groups.is_empty() { none.to_owned() } else { rows(&groups) }
    })
}

fn set(client: &Client, name: &Name, request: SetGroup, format: Format) -> anyhow::Result<()> {
    let prefer = request.prefer.map(|site| format!("prefers site {site}"));
    let priority = request.priority.map(|priority| format!("has priority {priority}"));
    let scrub =
        request.scrub_period_seconds.map(|it| format!("is scrubbed every {}", show::span(it)));
    let changes = Vec::from_iter(prefer.into_iter().chain(priority).chain(scrub)).join(" and ");
    format.print(&client.set_group(name, request)?, |ordered| {
        format!("Group {name} {changes}.{}", resync::unheard(ordered))
    })
}

fn delete(
    client: &Client,
    name: &Name,
    confirmation: Confirmation,
    format: Format,
) -> anyhow::Result<()> {
    confirmation.ask(name, || {
        let bytes = size::show(client.group(name)?.diverged_bytes);
        Ok(format!("Group {name} will be deleted, with {bytes} of diverged extents."))
    })?;
    client.delete_group(name)?;
    format.print(&json!({"deleted": name}), |_| format!("Deleted group {name}."))
}

fn rows(groups: &[GroupView]) -> String {
    let rows = groups.iter().map(|group| {
        [
            group.name.to_string(),
            group.state.to_string(),
            sites(&group.serving_sites),
            group.prefer.to_string(),
            group.priority.to_string(),
            group.volumes.to_string(),
            size::show(group.size_bytes),
            nodes(group),
        ]
    });
    table(["GROUP", "STATE", "SERVING", "PREFERS", "PRIORITY", "VOLUMES", "SIZE", "NODES"], rows)
}

fn nodes(group: &GroupView) -> String {
    group.copies.iter().map(|copy| copy.node.as_str()).collect::<Vec<_>>().join(", ")
}
