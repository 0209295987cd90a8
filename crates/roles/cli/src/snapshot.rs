//! `twinsite snapshot`.

use std::time::SystemTime;

use anyhow::{Context, ensure};
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{
    Bulk, ChangeSnapshots, Client, CreateSnapshot, SnapshotAct, SnapshotState, SnapshotView,
};

use crate::confirm::Confirmation;
use crate::output::{Format, count, date, moment, table};
use crate::selection::{Groups, Selection};
use crate::{schedule, size};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Take every volume of a group at one instant. Each becomes the read-only export VOLUME@NAME.
    Create {
        name: Name,
        #[command(flatten)]
        groups: Groups,
        /// Lock it too, as `snapshot lock --until` does.
        #[arg(long, value_name = "WHEN", value_parser = parse_end)]
        lock_until: Option<String>,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Keep everyone, administrators too, from deleting a snapshot. A lock can only be made longer.
    Lock {
        name: Name,
        #[command(flatten)]
        groups: Groups,
        /// A date or a time in UTC, such as 2031-01-31 or 2031-01-31T18:00:00Z, or a span such as 30d.
        #[arg(long, value_name = "WHEN", value_parser = parse_end)]
        until: String,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Take snapshots at regular times, and keep the latest.
    #[command(subcommand)]
    Schedule(schedule::Command),
    /// List the snapshots, oldest first, with the space that each holds.
    List {
        /// Only those of this group.
        #[arg(long)]
        group: Option<Name>,
    },
    /// Delete a snapshot, and free what only it holds.
    Delete {
        name: Name,
        /// Erase one that you have deleted already, and that waits until both sites have what was made from it.
        /// A promotion may then lose data from before the split.
        #[arg(long)]
        accept_data_loss: bool,
        #[command(flatten)]
        groups: Groups,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

fn parse_end(text: &str) -> anyhow::Result<String> {
    let after = |span| SystemTime::now().checked_add(span);
    let time = (humantime::parse_rfc3339_weak(text).ok())
        .or_else(|| humantime::parse_rfc3339(&format!("{text}T00:00:00Z")).ok())
        .or_else(|| humantime::parse_duration(text).ok().filter(|it| it.as_secs() < 1 << 32).and_then(after))
        .context("give a date such as 2031-01-31, a time such as 2031-01-31T18:00:00Z, or a span such as 30d")?;
    Ok(humantime::format_rfc3339_millis(time).to_string())
}

pub(crate) fn run(client: &Client, Args { command, format }: Args) -> anyhow::Result<()> {
    let (act, groups, confirmation) = match command {
        Command::List { group } => {
            let snapshots = client.snapshots(group.as_ref())?;
            return format.print(&json!({"snapshots": snapshots}), |_| list(&snapshots));
        }
        Command::Schedule(command) => return schedule::run(client, command, format),
        Command::Create { name, groups, lock_until: locked_until, confirmation } => {
            (SnapshotAct::Create(CreateSnapshot { name, locked_until }), groups, confirmation)
        }
        Command::Lock { name, groups, until, confirmation } => {
            (SnapshotAct::Lock { name, until }, groups, confirmation)
        }
        Command::Delete { name, accept_data_loss: true, groups, confirmation } => {
            let groups = Selection::from(groups);
            let group = groups.only().context("--accept-data-loss takes one group, by its name")?;
            confirm(
                confirmation,
                &SnapshotAct::Delete { name: name.clone() },
                &format!("group {group}"),
            )?;
            client.erase_snapshot(group, &name)?;
            let said = format!("Erased snapshot {name} of group {group}.");
            return format.print(&json!({"deleted": name}), |_| said);
        }
        Command::Delete { name, groups, confirmation, .. } => {
            (SnapshotAct::Delete { name }, groups, confirmation)
        }
    };
    let groups = Selection::from(groups);
    if let Some(group) = groups.only() {
        confirm(confirmation, &act, &format!("group {group}"))?;
        return in_one_group(client, group, act, format);
    }
    let (names, deed) = match &act {
        SnapshotAct::Create(CreateSnapshot { name, .. }) => {
            let with_volumes = client.status()?.groups.into_iter().filter(|it| it.volumes > 0);
            let names =
                groups.among("group with volumes", with_volumes.map(|it| it.name).collect())?;
            (names, format!("given snapshot {name}"))
        }
        SnapshotAct::Lock { name, until } => (
            holders(client, &groups, name)?,
            format!("made to keep snapshot {name} until {}", date(until)),
        ),
        SnapshotAct::Delete { name } => {
            (holders(client, &groups, name)?, format!("rid of snapshot {name}"))
        }
    };
    if !groups.dry_run {
        confirm(confirmation, &act, &count(names.len() as u64, "group"))?;
    }
    groups.run(names, ("group", &deed), format, |names| {
        client.change_snapshots(&Bulk { names, request: ChangeSnapshots { act } })
    })
}

/// Those of the selected groups that have the snapshot.
fn holders(client: &Client, groups: &Selection, name: &Name) -> anyhow::Result<Vec<Name>> {
    let all = client.snapshots(None)?.into_iter().filter(|it| it.name == *name);
    let names =
        groups.among(&format!("group with snapshot {name}"), all.map(|it| it.group).collect())?;
    ensure!(!names.is_empty(), "nothing was changed: no group has a snapshot {name}");
    Ok(names)
}

fn confirm(confirmation: Confirmation, act: &SnapshotAct, groups: &str) -> anyhow::Result<()> {
    match act {
        SnapshotAct::Create(CreateSnapshot { locked_until: None, .. }) => Ok(()),
        SnapshotAct::Create(CreateSnapshot { name, locked_until: Some(until) })
        | SnapshotAct::Lock { name, until } => confirmation.ask(name, || {
            Ok(format!(
                "Nobody can delete snapshot {name} of {groups} before {}, even if a disk fills up.",
                date(until)
            ))
        }),
        SnapshotAct::Delete { name } => confirmation.ask(name, || {
            Ok(format!("This deletes snapshot {name} of {groups} at both sites, for good."))
        }),
    }
}

fn in_one_group(
    client: &Client,
    group: &Name,
    act: SnapshotAct,
    format: Format,
) -> anyhow::Result<()> {
    match act {
        SnapshotAct::Create(request) => {
            format.print(&client.create_snapshot(group, &request)?, |view| {
                let (name, lasting) = (&view.name, view.name_with_id());
                format!("Took snapshot {name} of group {group}. Hosts read it as VOLUME@{lasting}.")
            })
        }
        SnapshotAct::Lock { name, until } => {
            let said =
                format!("Snapshot {name} of group {group} is locked until {}.", date(&until));
            format.print(&client.lock_snapshot(group, &name, until)?, |_| said)
        }
        SnapshotAct::Delete { name } => {
            client.delete_snapshot(group, &name)?;
            let said = format!("Deleted snapshot {name} of group {group}.");
            format.print(&json!({"deleted": name}), |_| said)
        }
    }
}

fn list(snapshots: &[SnapshotView]) -> String {
    if snapshots.is_empty() {
        return "No snapshots. Take one with `twinsite snapshot create NAME --group GROUP`.".into();
    }
    let rows = snapshots.iter().map(|view| {
        let SnapshotView { name, group, created, state, used_bytes, locked_until, .. } = view;
        let state = match state {
            SnapshotState::Creating => "creating",
            SnapshotState::Ready => "ready",
            SnapshotState::GivenUp => "given up",
        };
        let created = created.as_deref().map_or("-".into(), moment);
        let lock = locked_until.as_deref().map_or("-".into(), date);
        let notes = [
            view.before_rollback_to.as_ref().map(|to| format!("before the rollback to {to}")),
            (!view.clones.is_empty()).then(|| count(view.clones.len() as u64, "clone")),
        ];
        let notes = Vec::from_iter(notes.into_iter().flatten()).join("; ");
        [
            name.to_string(),
            group.to_string(),
            created,
            state.into(),
            size::show(*used_bytes),
            lock,
            notes,
        ]
    });
    table(["SNAPSHOT", "GROUP", "CREATED", "STATE", "HOLDS", "LOCKED UNTIL", "NOTES"], rows)
}
