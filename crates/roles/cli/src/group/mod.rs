//! `twinsite group`.

mod diverged;
mod options;
mod promote;
mod promote_many;
mod rollback;
mod show;
mod switchover;
mod verify;
mod write_back;

use std::collections::BTreeMap;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{
    Bulk, Client, CreateGroup, GroupState, GroupView, Preference, ResumeMode, ResumeSite, SetGroup,
};
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::layout::Reads;

pub(crate) use self::options::Options;
use self::options::ReadsOption;
use crate::confirm::Confirmation;
use crate::output::{Format, sites, table};
use crate::selection::Selection;
use crate::{hosts, limit, resync, size};

pub(crate) const NO_GROUPS: &str = "No groups. Make one with `twinsite group create G`.";

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Create a group. A witness must be up, and at least one site.
    Create {
        name: Name,
        /// The site that carries on when the two cannot reach each other.
        /// With auto, that is the last one to have been the only writer for a minute.
        #[arg(long, value_name = "a|b|auto", default_value = "auto")]
        prefer: Preference,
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
    /// Change some groups.
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Set {
        #[command(flatten)]
        selection: Selection,
        /// The site that carries on when the two cannot reach each other.
        /// With auto, that is the last one to have been the only writer for a minute.
        #[arg(long, value_name = "a|b|auto", group = "change")]
        prefer: Option<Preference>,
        /// Add or drop a copy in each site, online. `wait settled` waits until that is done.
        #[arg(long, value_name = "1|2", group = "change")]
        copies_per_site: Option<u8>,
        /// Groups with a higher priority resync first. A new group has 0.
        #[arg(long, value_name = "N", allow_negative_numbers = true, group = "change")]
        priority: Option<i32>,
        /// How long one pass of the background scrub takes, such as 7d. A new group has 14d.
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, group = "change")]
        scrub_period: Option<Duration>,
        /// How a copy makes sure that a read is current. A new group has checked.
        #[arg(long, value_enum, group = "change")]
        reads: Option<ReadsOption>,
    },
    /// Limit what the volumes of each of some groups may do together, through each gateway.
    ///
    /// Requests beyond the limit wait, and do not fail.
    Limit {
        #[command(flatten)]
        selection: Selection,
        #[command(flatten)]
        rates: limit::Rates,
    },
    /// Let a set of hosts use some groups' volumes, and those that are created in them later. With
    /// --all, new groups are attached too.
    Attach(hosts::Attachment),
    /// Stop a set of hosts from using some groups' volumes, even on open connections.
    Detach {
        #[command(flatten)]
        attachment: hosts::Attachment,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Delete a group that has no volumes, or of which no node holds any data.
    Delete {
        name: Name,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Make a site the preferred one now, for groups that both sites serve. Nothing is lost, and no
    /// host gets an error.
    Switchover {
        #[command(flatten)]
        selection: Selection,
        #[arg(long, value_name = "a|b")]
        site: Site,
    },
    /// Carry on from a site's old copy after the survivor has been lost.
    Promote(promote::Args),
    /// Show, export or discard the data that a former survivor saved when it returned after a
    /// promotion.
    Diverged(diverged::Args),
    /// Let the hosts of a site that lost use `--resume manual` groups again.
    Resume {
        #[command(flatten)]
        selection: Selection,
        #[arg(long, value_name = "a|b")]
        site: Site,
    },
    /// Return every volume of a group to a snapshot, at one instant at both sites.
    ///
    /// What it replaces is kept as a new snapshot. All of the group's guests must then be restarted.
    Rollback(rollback::Args),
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
        Command::Set { selection, prefer, copies_per_site, priority, scrub_period, reads } => {
            let scrub_period_seconds = scrub_period.map(|period| period.as_secs());
            let request = SetGroup {
                prefer,
                copies_per_site,
                priority,
                scrub_period_seconds,
                resync_paused: None,
                reads: reads.map(Reads::from),
            };
            set(client, &selection, request, format)
        }
        Command::Limit { selection, rates } => {
            selection.run(selection.groups(client)?, ("group", &rates.deed()), format, |names| {
                client.limit_groups(&Bulk { names, request: rates.request() })
            })
        }
        Command::Attach(attachment) => attachment.make(client, format),
        Command::Detach { attachment, confirmation } => {
            attachment.end(client, confirmation, format)
        }
        Command::Diverged(args) => diverged::run(client, args, format),
        Command::Delete { name, confirmation } => delete(client, &name, confirmation, format),
        Command::Switchover { selection, site } => {
            switchover::run(client, &selection, site, format)
        }
        Command::Promote(args) => promote::run(client, args, format),
        Command::Resume { selection, site } => resume(client, &selection, site, format),
        Command::Rollback(args) => rollback::run(client, args, format),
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

fn set(
    client: &Client,
    selection: &Selection,
    request: SetGroup,
    format: Format,
) -> anyhow::Result<()> {
    let prefer = request.prefer.map(|it| format!("prefers {it}"));
    let priority = request.priority.map(|priority| format!("has priority {priority}"));
    let scrub =
        request.scrub_period_seconds.map(|it| format!("is scrubbed every {}", show::span(it)));
    let copies = request
        .copies_per_site
        .map(|it| format!("gets {it} {} a site", if it == 1 { "copy" } else { "copies" }));
    let reads = request.reads.map(|it| match it {
        Reads::Checked => "has checked reads".to_owned(),
        Reads::Local => "has local reads (which assume that clocks keep running)".to_owned(),
    });
    let changes = [prefer, copies, priority, scrub, reads];
    let changes = Vec::from_iter(changes.into_iter().flatten()).join(" and ");
    if let Some(name) = selection.only() {
        return format.print(&client.set_group(name, request)?, |ordered| {
            format!("Group {name} {changes}.{}", resync::unheard(ordered))
        });
    }
    let deed = format!("set so that each {changes}");
    selection.run(selection.groups(client)?, ("group", &deed), format, |names| {
        client.set_groups(&Bulk { names, request })
    })
}

fn resume(
    client: &Client,
    selection: &Selection,
    site: Site,
    format: Format,
) -> anyhow::Result<()> {
    if let Some(name) = selection.only() {
        return format.print(&client.resume(name, site)?, |group| {
            format!("Site {site} is no longer held for group {name}, which is {}.", group.state)
        });
    }
    let groups = client.status()?.groups.into_iter();
    let may_be_held = |it: &GroupView| it.options.resume == ResumeMode::Manual || it.unordered;
    let modes = BTreeMap::from_iter(groups.map(|it| (it.name.clone(), may_be_held(&it))));
    let mut names = selection.among("group", modes.keys().cloned().collect())?;
    names.retain(|name| modes[name] || selection.names(name));
    selection.run(names, ("group", &format!("resumed at site {site}")), format, |names| {
        client.resume_groups(&Bulk { names, request: ResumeSite { site } })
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
            preference(group),
            group.priority.to_string(),
            group.volumes.to_string(),
            size::show(group.size_bytes),
            nodes(group),
        ]
    });
    table(["GROUP", "STATE", "SERVING", "PREFERS", "PRIORITY", "VOLUMES", "SIZE", "NODES"], rows)
}

fn preference(group: &GroupView) -> String {
    format!("{}{}", group.prefer, if group.prefer_auto { " (auto)" } else { "" })
}

fn nodes(group: &GroupView) -> String {
    group.copies.iter().map(|copy| copy.node.as_str()).collect::<Vec<_>>().join(", ")
}
