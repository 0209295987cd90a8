//! `twinsite hosts`, and `group attach` and `group detach`.

use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{AttachmentCounts, ChangeHostSet, Client, HostSetChange, HostSetView};

use crate::confirm::Confirmation;
use crate::output::{Format, count, some_of, table};
use crate::registration;
use crate::selection::Selection;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Add hosts to a set, which is made if it is new. They may then use the groups attached to it.
    Add {
        #[command(flatten)]
        members: Members,
        /// Accept a name that no known gateway has: one in a client's certificate, or that of a
        /// gateway which has yet to start.
        #[arg(long)]
        unheard: bool,
    },
    /// Take hosts out of a set, and detach its groups' volumes from them.
    Remove {
        #[command(flatten)]
        members: Members,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// List the sets, and the registered hosts.
    List,
    /// Delete a set that has no hosts, or no groups.
    Delete { set: Name },
    #[command(flatten)]
    Registration(registration::Command),
}

#[derive(Debug, clap::Args)]
struct Members {
    set: Name,
    /// The names of gateways or registered hosts, or the names in clients' certificates.
    #[arg(required = true)]
    hosts: Vec<Name>,
    /// Say what would be done, and change nothing.
    #[arg(long)]
    dry_run: bool,
}

/// Some groups, and a set of hosts.
#[derive(Debug, clap::Args)]
pub(crate) struct Attachment {
    #[command(flatten)]
    selection: Selection,
    /// A set that `twinsite hosts add` has made.
    #[arg(long = "hosts", value_name = "SET")]
    set: Name,
}

pub(crate) fn run(client: &Client, Args { command, format }: Args) -> anyhow::Result<()> {
    match command {
        Command::Add { members: Members { set, hosts, dry_run }, unheard } => {
            change(client, &set, HostSetChange::Add { hosts, unheard }, dry_run, format)
        }
        Command::Remove { members: Members { set, hosts, dry_run }, confirmation } => {
            let removal = HostSetChange::Remove { hosts };
            confirm(client, &set, &removal, dry_run, confirmation)?;
            change(client, &set, removal, dry_run, format)
        }
        Command::List => {
            let sets = client.host_sets()?;
            let hosts = match client.hosts() {
                // A manager of 0.4 has no such route.
                Err(twinsite_api::admin::Error::Refused { status: 404, .. }) => Vec::new(),
                hosts => hosts?,
            };
            format.print(&json!({"host_sets": sets, "hosts": hosts}), |_| match hosts.is_empty() {
                true => list(&sets),
                false => format!("{}\n\n{}", registration::list(&hosts), list(&sets)),
            })
        }
        Command::Registration(command) => registration::run(client, command, format),
        Command::Delete { set } => {
            client.delete_host_set(&set)?;
            format.print(&json!({"deleted": set}), |_| format!("Deleted host set {set}."))
        }
    }
}

impl Attachment {
    pub(crate) fn make(self, client: &Client, format: Format) -> anyhow::Result<()> {
        let attach = HostSetChange::Attach { groups: self.groups(client)? };
        change(client, &self.set, attach, self.selection.dry_run, format)
    }

    pub(crate) fn end(
        self,
        client: &Client,
        confirmation: Confirmation,
        format: Format,
    ) -> anyhow::Result<()> {
        let detach = HostSetChange::Detach { groups: self.groups(client)? };
        confirm(client, &self.set, &detach, self.selection.dry_run, confirmation)?;
        change(client, &self.set, detach, self.selection.dry_run, format)
    }

    fn groups(&self, client: &Client) -> anyhow::Result<Option<Vec<Name>>> {
        (!self.selection.all).then(|| self.selection.groups(client)).transpose()
    }
}

fn confirm(
    client: &Client,
    set: &Name,
    change: &HostSetChange,
    dry_run: bool,
    confirmation: Confirmation,
) -> anyhow::Result<()> {
    if dry_run {
        return Ok(());
    }
    confirmation.ask(set, || {
        let preview = ChangeHostSet { change: change.clone(), dry_run: true };
        let ended = count(client.change_host_set(set, &preview)?.ended, "attachment");
        Ok(format!("This ends {ended}. Whatever uses one will get I/O errors at once."))
    })
}

fn change(
    client: &Client,
    set: &Name,
    change: HostSetChange,
    dry_run: bool,
    format: Format,
) -> anyhow::Result<()> {
    let attaches = matches!(change, HostSetChange::Add { .. } | HostSetChange::Attach { .. });
    let counts = client.change_host_set(set, &ChangeHostSet { change, dry_run })?;
    format.print(&counts, |&AttachmentCounts { made, ended }| {
        let (number, deed) = if attaches { (made, "made") } else { (ended, "ended") };
        let attachments = count(number, "attachment");
        match dry_run {
            true => format!("{attachments} of a volume to a host would be {deed}."),
            false => {
                format!("Changed host set {set}, and {deed} {attachments} of a volume to a host.")
            }
        }
    })
}

fn list(sets: &[HostSetView]) -> String {
    if sets.is_empty() {
        return "No host sets. Make one with `twinsite hosts add SET HOST`.".into();
    }
    let rows = sets.iter().map(|set| {
        let groups = some_of(set.groups.iter().map(Name::as_str));
        let new_groups = if set.gets_new_groups { "yes" } else { "no" }.to_owned();
        let show = |host: &Name| match set.shut_out.contains(host) {
            true => format!("{host} (shut out)"),
            false => host.to_string(),
        };
        let hosts = Vec::from_iter(set.hosts.iter().map(show)).join(", ");
        [set.name.to_string(), groups, new_groups, hosts]
    });
    table(["SET", "GROUPS", "NEW GROUPS", "HOSTS"], rows)
}
