//! `twinsite group rollback`.

use twinsite_api::Name;
use twinsite_api::admin::{Client, RollBack, RolledBack};

use crate::confirm::Confirmation;
use crate::output::{Format, count, some_of};

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    name: Name,
    /// The snapshot to return to.
    #[arg(long, value_name = "SNAPSHOT")]
    to: Name,
    /// The name for the snapshot of what is replaced. The default is before-rollback- and a number.
    #[arg(long, value_name = "SNAPSHOT")]
    keep_as: Option<Name>,
    #[command(flatten)]
    confirmation: Confirmation,
}

pub(super) fn run(client: &Client, args: Args, format: Format) -> anyhow::Result<()> {
    let Args { name, to, keep_as, confirmation } = args;
    confirmation.ask(&name, || {
        let volumes = client.volumes(Some(&name))?;
        let open = volumes.iter().filter(|volume| !volume.open_at.is_empty()).count();
        Ok(format!(
            "This returns group {name} to snapshot {to} at both sites, and keeps what it replaces as a \
             snapshot. Every guest of the group loses its disks until it is restarted. Now open: {}.",
            count(open as u64, "volume")
        ))
    })?;
    format
        .print(&client.roll_back(&name, &RollBack { snapshot: to, keep_as, date: None })?, describe)
}

fn describe(RolledBack { group, snapshot, kept_as, volumes, unchanged }: &RolledBack) -> String {
    let volumes = count(volumes.len() as u64, "volume");
    let mut lines = vec![format!("Returned {volumes} of group {group} to snapshot {snapshot}.")];
    if !unchanged.is_empty() {
        let names = some_of(unchanged.iter().map(Name::as_str));
        lines.push(format!("Newer than the snapshot, and so unchanged: {names}."));
    }
    lines.push("All grants and connections have ended, so restart the group's guests.".into());
    lines.push(format!("To undo this, run `twinsite group rollback {group} --to {kept_as}`."));
    lines.join("\n")
}
