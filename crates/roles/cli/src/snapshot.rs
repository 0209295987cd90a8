//! `twinsite snapshot`.

use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{Client, SnapshotState, SnapshotView};

use crate::confirm::Confirmation;
use crate::output::{Format, count, moment, table};
use crate::size;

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
        #[arg(long)]
        group: Name,
    },
    /// List the snapshots, oldest first, with the space that each holds.
    List {
        /// Only those of this group.
        #[arg(long)]
        group: Option<Name>,
    },
    /// Delete a snapshot, and free what only it holds.
    Delete {
        name: Name,
        #[arg(long)]
        group: Name,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

pub(crate) fn run(client: &Client, Args { command, format }: Args) -> anyhow::Result<()> {
    match command {
        Command::Create { name, group } => {
            format.print(&client.create_snapshot(&group, name)?, |SnapshotView { name, .. }| {
                format!("Took snapshot {name} of group {group}. Hosts read it as VOLUME@{name}.")
            })
        }
        Command::List { group } => {
            let snapshots = client.snapshots(group.as_ref())?;
            format.print(&json!({"snapshots": snapshots}), |_| list(&snapshots))
        }
        Command::Delete { name, group, confirmation } => {
            confirmation.ask(&name, || {
                Ok(format!(
                    "This deletes snapshot {name} of group {group} at both sites, for good."
                ))
            })?;
            client.delete_snapshot(&group, &name)?;
            let said = format!("Deleted snapshot {name} of group {group}.");
            format.print(&json!({"deleted": name}), |_| said)
        }
    }
}

fn list(snapshots: &[SnapshotView]) -> String {
    if snapshots.is_empty() {
        return "No snapshots. Take one with `twinsite snapshot create NAME --group GROUP`.".into();
    }
    let rows = snapshots.iter().map(
        |SnapshotView { name, group, created, state, used_bytes, before_rollback_to, clones }| {
            let state = match state {
                SnapshotState::Creating => "creating",
                SnapshotState::Ready => "ready",
                SnapshotState::GivenUp => "given up",
            };
            let created = created.as_deref().map_or("-".into(), moment);
            let notes = [
                before_rollback_to.as_ref().map(|to| format!("before the rollback to {to}")),
                (!clones.is_empty()).then(|| count(clones.len() as u64, "clone")),
            ];
            let notes = Vec::from_iter(notes.into_iter().flatten()).join("; ");
            [
                name.to_string(),
                group.to_string(),
                created,
                state.into(),
                size::show(*used_bytes),
                notes,
            ]
        },
    );
    table(["SNAPSHOT", "GROUP", "CREATED", "STATE", "HOLDS", "NOTES"], rows)
}
