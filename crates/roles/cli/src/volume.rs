//! `twinsite volume`.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::Context;
use indicatif::ProgressBar;
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{Client, CreateVolume, Import, Imported, SetVolume, VolumeView};
use twinsite_protocol::types::fence::Access;

use crate::confirm::Confirmation;
use crate::output::{Format, count, some_of, table};
use crate::progress::{self, BAR};
use crate::{group, import, size};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Create a volume. It is thin, and reads as zeros until it is written.
    Create {
        /// The volume's name, which is also the name of its NBD export.
        name: Name,
        #[arg(long)]
        group: Name,
        /// Such as 512MiB or 67GiB; a multiple of 512 bytes.
        #[arg(long, value_parser = size::parse)]
        size: u64,
        #[arg(long, value_enum, default_value = "shared")]
        access: AccessArg,
    },
    /// List the volumes.
    List {
        /// List only the volumes of this group.
        #[arg(long)]
        group: Option<Name>,
    },
    /// Make a volume larger. Hosts see the new size when they next connect.
    #[command(alias = "resize")]
    Grow {
        name: Name,
        /// The new size.
        #[arg(long, value_parser = size::parse)]
        size: u64,
    },
    /// Make a volume shared or exclusive.
    Set {
        name: Name,
        #[arg(long, value_enum)]
        access: AccessArg,
    },
    /// Let hosts write to an exclusive volume again after they have lost a fenced connection.
    ///
    /// Stop the old clients first. Connections that are fenced stay so.
    Unfence {
        name: Name,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Let a host use a volume. A volume may be attached to many.
    Attach {
        name: Name,
        /// A gateway's name, which admits all its clients, or the name in a client's certificate.
        #[arg(long)]
        host: Name,
    },
    /// Stop a host from using a volume, even on connections that it has open.
    ///
    /// Once it has returned, no write of that host lands, wherever it was held up. If it is a
    /// gateway, that holds for all its clients but those that have an attachment of their own.
    Detach {
        name: Name,
        #[arg(long)]
        host: Name,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Delete a volume and all its data, at both sites.
    Delete {
        name: Name,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Create many volumes, and any groups that they lack. Nothing is done if any row is bad.
    Import {
        /// A header and rows of group,volume,size_bytes,prefer_site.
        #[arg(value_name = "FILE.csv")]
        file: PathBuf,
        #[command(flatten)]
        options: group::Options,
    },
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum AccessArg {
    /// Every connection may write, through any gateway.
    Shared,
    /// One host writes at a time. A newer connection's first write fences the older ones.
    Exclusive,
}

impl From<AccessArg> for Access {
    fn from(arg: AccessArg) -> Access {
        match arg {
            AccessArg::Shared => Access::Shared,
            AccessArg::Exclusive => Access::Exclusive,
        }
    }
}

pub(crate) fn run(client: &Client, Args { command, format }: Args) -> anyhow::Result<()> {
    match command {
        Command::Create { name, group, size, access } => {
            let request = CreateVolume { name, group, size_bytes: size, access: access.into() };
            let volume = client.create_volume(&request)?;
            format.print(&volume, |VolumeView { name, group, .. }| {
                format!("Created volume {name}, of {}, in group {group}.", size::show(size))
            })
        }
        Command::List { group } => {
            let volumes = client.volumes(group.as_ref())?;
            format.print(&json!({"volumes": volumes}), |_| list(&volumes))
        }
        Command::Grow { name, size } => format.print(&client.grow_volume(&name, size)?, |volume| {
            format!("Volume {name} now has {}.", size::show(volume.size_bytes))
        }),
        Command::Set { name, access } => {
            let volume = client.set_volume(&name, &SetVolume { access: access.into() })?;
            format.print(&volume, |volume| format!("Volume {name} is now {}.", volume.access))
        }
        Command::Unfence { name, confirmation } => {
            confirmation.ask(&name, || {
                Ok(format!(
                    "An old client of volume {name} that is still running could then reconnect, \
                     take over and send its unanswered writes again."
                ))
            })?;
            format.print(&client.unfence(&name)?, |_| {
                format!("Unfenced volume {name}. Its hosts may write by new connections.")
            })
        }
        Command::Attach { name, host } => format
            .print(&client.attach(&name, &host)?, |_| format!("Attached volume {name} to {host}.")),
        Command::Detach { name, host, confirmation } => {
            confirmation.ask(&name, || {
                Ok(format!("Whatever uses volume {name} on {host} will get I/O errors at once."))
            })?;
            format.print(&client.detach(&name, &host)?, |_| {
                format!(
                    "Detached volume {name} from {host}. No write made in that name can land now."
                )
            })
        }
        Command::Delete { name, confirmation } => {
            confirmation.ask(&name, || Ok(describe_loss(&client.volume(&name)?)))?;
            client.delete_volume(&name)?;
            format.print(&json!({"deleted": name}), |_| format!("Deleted volume {name}."))
        }
        Command::Import { file, options } => {
            let rows =
                std::fs::read(&file).map_err(Into::into).and_then(|it| import::read_rows(&it));
            let rows = rows.with_context(|| format!("cannot import {}", file.display()))?;
            let imported = create_all(client, &Import { rows, options: options.into() }, format)?;
            format.print(&imported, |&Imported { groups, volumes }| {
                let (volumes, groups) = (volumes as u64, groups as u64);
                format!("Created {} and {}.", count(volumes, "volume"), count(groups, "group"))
            })
        }
    }
}

fn describe_loss(VolumeView { name, group, size_bytes, hosts, .. }: &VolumeView) -> String {
    let users = match some_of(hosts.iter().map(Name::as_str)) {
        hosts if hosts.is_empty() => hosts,
        hosts => format!(" It is attached to {hosts}."),
    };
    let size = size::show(*size_bytes);
    format!("Volume {name} ({size}, in group {group}) will be erased at both sites.{users}")
}

fn create_all(client: &Client, request: &Import, format: Format) -> anyhow::Result<Imported> {
    let names: HashSet<_> = request.rows.iter().map(|row| &row.volume).collect();
    let refresh = |bar: &ProgressBar| {
        let Ok(mut volumes) = client.volumes(None) else { return };
        volumes.retain(|volume| names.contains(&volume.name));
        bar.set_position(volumes.iter().filter(|volume| !volume.pending).count() as u64);
        bar.set_message(if volumes.is_empty() { "Creating groups." } else { "Creating volumes." });
    };
    let bar = progress::bar(format, BAR, names.len() as u64);
    Ok(progress::during(bar, refresh, || client.import(request))?)
}

fn list(volumes: &[VolumeView]) -> String {
    if volumes.is_empty() {
        return "No volumes. Make one with `twinsite volume create V --group G --size 1GiB`."
            .into();
    }
    let rows = volumes.iter().map(|volume| {
        [
            volume.name.to_string(),
            volume.group.to_string(),
            size::show(volume.size_bytes),
            if volume.pending { "change pending" } else { "ready" }.to_owned(),
            volume.hosts.iter().map(Name::as_str).collect::<Vec<_>>().join(", "),
            access(volume),
        ]
    });
    table(["VOLUME", "GROUP", "SIZE", "STATE", "HOSTS", "ACCESS"], rows)
}

fn access(VolumeView { name, access, writer, fenced, .. }: &VolumeView) -> String {
    let mut words = access.to_string();
    if let Some(writer) = writer {
        words += &format!(", written through {writer}");
    }
    if !fenced.is_empty() {
        let fenced = some_of(fenced.iter().map(String::as_str));
        words += &format!("; fenced until it disconnects or `volume unfence {name}`: {fenced}");
    }
    words
}
