//! `twinsite volume`.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::Context;
use indicatif::ProgressBar;
use serde_json::json;
use twinsite_api::Name;
use twinsite_api::admin::{
    Bulk, Client, CloneVolume, CreateVolume, DeleteVolume, Holder, Import, Imported, ReleaseVolume,
    ResumeVolume, SetVolume, VolumeView,
};
use twinsite_protocol::types::fence::Access;
use twinsite_protocol::types::ids::Site;

use crate::confirm::Confirmation;
use crate::output::{Format, count, some_of, table};
use crate::progress::{self, BAR};
use crate::selection::Selection;
use crate::{Target, deleted, group, import, limit, size, top, volume_copy, volume_show};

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
        /// Who may write it.
        #[arg(long, value_enum, default_value = "auto")]
        access: AccessArg,
    },
    /// Make a writable volume from a snapshot, at once. It is in the same group, and shares the blocks.
    Clone {
        #[arg(value_name = "VOLUME@SNAPSHOT", value_parser = parse_snapshot)]
        origin: (Name, Name),
        /// The new volume's name.
        name: Name,
        /// Who may write it.
        #[arg(long, value_enum, default_value = "auto")]
        access: AccessArg,
    },
    /// Make a volume in any group from a snapshot, by copying its data. It returns when all is there.
    ///
    /// If the last run was interrupted, this goes on with it.
    Copy(volume_copy::Args),
    /// List the volumes.
    List {
        /// List only the volumes of this group.
        #[arg(long)]
        group: Option<Name>,
        /// List those that have been deleted, and can still be undeleted.
        #[arg(long)]
        deleted: bool,
    },
    /// Show a volume: its used space, its traffic, and who has it open.
    Show { name: Name },
    /// List the volumes that are in use, busiest first, with their traffic of the last few seconds.
    Top {
        /// List at most this many. The default is 20, or all with --json.
        #[arg(long, short = 'n')]
        limit: Option<usize>,
    },
    /// Make a volume larger. Hosts see the new size when they next connect.
    #[command(alias = "resize")]
    Grow {
        name: Name,
        /// The new size.
        #[arg(long, value_parser = size::parse)]
        size: u64,
    },
    /// Give a volume that is not open another name. It keeps its attachments, and its grants end.
    Rename { name: Name, new_name: Name },
    /// Change who may write some volumes.
    Set {
        #[command(flatten)]
        selection: Selection,
        /// Choose only among the volumes of this group.
        #[arg(long)]
        group: Option<Name>,
        #[arg(long, value_enum)]
        access: AccessArg,
    },
    /// Limit what each of some volumes may do through each gateway.
    ///
    /// Requests beyond the limit wait, and do not fail.
    Limit {
        #[command(flatten)]
        selection: Selection,
        /// Choose only among the volumes of this group.
        #[arg(long)]
        group: Option<Name>,
        #[command(flatten)]
        rates: limit::Rates,
    },
    /// Take a volume, or one seat of a shared volume, from its holder.
    ///
    /// The holder can never write again. Clients without a grant may then write an `auto` volume.
    /// A new guest needs no release once the old one has ended.
    Release {
        #[arg(value_name = "VOLUME[/SEAT]", value_parser = parse_seat)]
        target: (Name, Option<String>),
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Let members of a shared volume write again after their site has lost a split.
    ///
    /// Such a member stays out if another has gone on. Restart it instead, unless you know that
    /// its cluster has not taken it for dead: it would send the write that failed again.
    Resume {
        #[arg(value_name = "VOLUME[/SEAT]", value_parser = parse_seat)]
        target: (Name, Option<String>),
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Let a host use a volume. A volume may be attached to many.
    Attach {
        name: Name,
        /// A gateway's name, which admits all its clients, or the name in a client's certificate.
        #[arg(long)]
        host: Name,
        /// Accept a name that looks like a misspelling of a gateway's.
        #[arg(long)]
        unheard: bool,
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
    /// Delete a volume. Its name is free at once, and its data is kept for a day if there is room.
    Delete {
        name: Name,
        /// Delete it even if it is attached, or a client is connected to it.
        // It is off because the guest then loses its disk. Use it once that guest is retired. No
        // gain was measured. See `journal/grants-for-operators.md`.
        #[arg(long)]
        force: bool,
        /// Erase its data now, so that it cannot be undeleted.
        // It frees the space a day sooner, and is off because a mistake is then final. Use it for
        // scratch volumes. See `journal/undelete-and-locks.md`.
        #[arg(long)]
        purge: bool,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Bring a deleted volume back, with its data and without its grants.
    Undelete {
        /// The name that it had, or its handle from `volume list --deleted`.
        name: Name,
        /// Give it another name.
        #[arg(long = "as", value_name = "NAME")]
        new_name: Option<Name>,
    },
    /// Erase a deleted volume now.
    Purge {
        /// The name that it had, or its handle from `volume list --deleted`.
        name: Name,
        /// Do not wait until both sites have its clones. A promotion may then lose data from before the split.
        #[arg(long)]
        accept_data_loss: bool,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Create many volumes, and any groups that they lack. Nothing is done if any row is bad.
    Import {
        /// A header and rows of group,volume,size_bytes,prefer_site, and optionally access.
        #[arg(value_name = "FILE.csv")]
        file: PathBuf,
        /// The access of the volumes whose rows name none.
        #[arg(long, value_enum, default_value = "auto")]
        access: AccessArg,
        #[command(flatten)]
        options: group::Options,
    },
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum AccessArg {
    /// One guest writes at a time. Until one has, clients without a grant may write too.
    Auto,
    /// Every connection may write, through any gateway. Use it if both sites write at once.
    Shared,
    /// One guest writes at a time, and no client without a grant ever does.
    Exclusive,
}

fn parse_seat(text: &str) -> anyhow::Result<(Name, Option<String>)> {
    let (volume, seat) = text.split_once('/').map_or((text, None), |(it, seat)| (it, Some(seat)));
    Ok((volume.parse()?, seat.map(str::to_owned)))
}

impl From<AccessArg> for Access {
    fn from(arg: AccessArg) -> Access {
        match arg {
            AccessArg::Auto => Access::Auto,
            AccessArg::Shared => Access::Shared,
            AccessArg::Exclusive => Access::Exclusive,
        }
    }
}

pub(crate) fn parse_snapshot(text: &str) -> anyhow::Result<(Name, Name)> {
    let (volume, snapshot) = text
        .split_once('@')
        .context("only a snapshot can be cloned or copied, as VOLUME@SNAPSHOT")?;
    Ok((volume.parse()?, snapshot.parse()?))
}

pub(crate) fn run(
    target: &Target,
    client: &Client,
    Args { command, format }: Args,
) -> anyhow::Result<()> {
    match command {
        Command::Create { name, group, size, access } => {
            let request = CreateVolume { name, group, size_bytes: size, access: access.into(), draft: false };
            let volume = client.create_volume(&request)?;
            warn_if_oversized(client, [(&volume.name, size)]);
            format.print(&volume, |VolumeView { name, group, .. }| {
                format!("Created volume {name}, of {}, in group {group}.", size::show(size))
            })
        }
        Command::Clone { origin: (volume, snapshot), name, access } => {
            let request =
                CloneVolume { snapshot: snapshot.clone(), name, access: Some(access.into()) };
            format.print(
                &client.clone_volume(&volume, &request)?,
                |VolumeView { name, group, size_bytes, .. }| {
                    format!(
                        "Cloned {volume}@{snapshot} as volume {name}, of {}, in group {group}.",
                        size::show(*size_bytes)
                    )
                },
            )
        }
        Command::Copy(args) => volume_copy::run(target, client, args, format),
        Command::Show { name } => volume_show::run(client, &name, format),
        Command::Top { limit } => top::run(client, limit, format),
        Command::List { group, deleted: true } => {
            let volumes = client.deleted_volumes(group.as_ref())?;
            format.print(&json!({"volumes": volumes}), |_| deleted::list(&volumes))
        }
        Command::List { group, deleted: false } => {
            let volumes = client.volumes(group.as_ref())?;
            // `json!` would copy the whole list, which may have half a million names.
            format.print(&std::collections::BTreeMap::from([("volumes", &volumes)]), |_| list(&volumes))
        }
        Command::Grow { name, size } => {
            let volume = client.grow_volume(&name, size)?;
            warn_if_oversized(client, [(&name, size)]);
            format.print(&volume, |it| format!("Volume {name} now has {}.", size::show(it.size_bytes)))
        }
        Command::Set { selection, group, access } => {
            let request = SetVolume { access: access.into() };
            if let Some(name) = selection.only().filter(|_| group.is_none()) {
                let volume = client.set_volume(name, &request)?;
                return format.print(&volume, |it| format!("Volume {name} is now {}.", it.access));
            }
            let names = selection.volumes(client, group.as_ref())?;
            let deed = format!("set to {} access", request.access);
            selection.run(names, ("volume", &deed), format, |names| {
                client.set_volumes(&Bulk { names, request })
            })
        }
        Command::Limit { selection, group, rates } => {
            let names = selection.volumes(client, group.as_ref())?;
            selection.run(names, ("volume", &rates.deed()), format, |names| {
                client.limit_volumes(&Bulk { names, request: rates.request() })
            })
        }
        Command::Release { target: (name, seat), confirmation } => {
            let what = match &seat {
                Some(seat) => format!("seat {seat} of volume {name}"),
                None => format!("volume {name}"),
            };
            confirmation.ask(&name, || {
                Ok(format!("The writes of whatever holds {what} will fail from now on."))
            })?;
            let volume = client.release(&name, &ReleaseVolume { seat })?;
            format.print(&volume, |_| format!("Released {what}."))
        }
        Command::Resume { target: (name, seat), confirmation } => {
            let what = match &seat {
                Some(seat) => format!("seat {seat} of volume {name}"),
                None => format!("every seat of volume {name}"),
            };
            confirmation.ask(&name, || {
                Ok(format!("Old writes from {what} may land on what other members have written."))
            })?;
            let volume = client.resume_volume(&name, &ResumeVolume { seat })?;
            format.print(&volume, |_| format!("Resumed {what}."))
        }
        Command::Attach { name, host, unheard } => {
            let attach = if unheard { Client::attach_unheard } else { Client::attach };
            format.print(&attach(client, &name, &host)?, |_| {
                format!("Attached volume {name} to {host}.")
            })
        }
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
        Command::Delete { name, force, purge, confirmation } => {
            deleted::delete(client, &name, DeleteVolume { force, purge }, confirmation, format)
        }
        Command::Rename { name, new_name } => format
            .print(&client.rename_volume(&name, new_name)?, |it| format!("Volume {name} is now called {}.", it.name)),
        Command::Undelete { name, new_name } => {
            format.print(&client.undelete_volume(&name, new_name)?, |VolumeView { name, .. }| {
                format!("Volume {name} is back. It is attached only to its group's hosts, and its clients must be started anew.")
            })
        }
        Command::Purge { name, accept_data_loss, confirmation } => {
            confirmation.ask(&name, || Ok(format!("The deleted volume {name} will be erased at both sites now.")))?;
            deleted::purge(client, &name, accept_data_loss, format)
        }
        Command::Import { file, access, options } => {
            let rows = std::fs::read(&file)
                .map_err(Into::into)
                .and_then(|it| import::read_rows(&it, access));
            let rows = rows.with_context(|| format!("cannot import {}", file.display()))?;
            let request = Import { rows, options: options.into() };
            let imported = create_all(client, &request, format)?;
            warn_if_oversized(client, request.rows.iter().map(|it| (&it.volume, it.size_bytes)));
            format.print(&imported, |&Imported { groups, volumes }| {
                let (volumes, groups) = (volumes as u64, groups as u64);
                format!("Created {} and {}.", count(volumes, "volume"), count(groups, "group"))
            })
        }
    }
}

/// The volumes exist by now, so nothing here fails. A caller that may not list the nodes gets no warning.
fn warn_if_oversized<'a>(client: &Client, volumes: impl IntoIterator<Item = (&'a Name, u64)>) {
    if client.is_limited() {
        return;
    }
    let nodes = client.nodes().map(|it| it.nodes).unwrap_or_default();
    let largest =
        |site| nodes.iter().filter(|it| it.site == site).filter_map(|it| it.capacity_bytes).max();
    let Some((bytes, site)) =
        Site::BOTH.into_iter().filter_map(|it| Some((largest(it)?, it))).min()
    else {
        return;
    };
    let mut oversized = volumes.into_iter().filter(|(_, size)| *size > bytes);
    if let Some((name, _)) = oversized.next() {
        let which = match oversized.count() {
            0 => format!("volume {name} is"),
            more => format!("volume {name} and {more} more are"),
        };
        eprintln!(
            "Warning: {which} larger than any node of site {site}, whose largest has {}. A volume lies on one node, so writes will fail before it is full.",
            size::show(bytes)
        );
    }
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
            volume.used_bytes.map_or("-".to_owned(), size::show),
            if volume.given_up {
                "given up"
            } else if volume.pending {
                "change pending"
            } else if volume.draft {
                "unfinished"
            } else {
                "ready"
            }
            .to_owned(),
            some_of(volume.hosts.iter().map(Name::as_str)),
            match volume.limit.is_unlimited() {
                true => access(volume),
                false => format!("{}; limit: {}", access(volume), limit::show(volume.limit)),
            },
        ]
    });
    table(["VOLUME", "GROUP", "SIZE", "USED", "STATE", "HOSTS", "ACCESS"], rows)
}

pub(crate) fn access(VolumeView { access, holders, fenced, .. }: &VolumeView) -> String {
    let held = holders.iter().map(|Holder { seat, gateway, host, connected, guest, cut_off }| {
        let seat = seat.as_ref().map_or(String::new(), |seat| format!("seat {seat} "));
        let host = host.as_ref().map_or(String::new(), |host| format!(" by {host}"));
        let host = guest.as_ref().map_or(host, |guest| format!(" by guest {guest}"));
        let left = match (connected, cut_off) {
            (false, _) => " (disconnected)",
            (true, true) => " (cut off)",
            (true, false) => "",
        };
        match gateway {
            Some(gateway) => format!(", {seat}held{host} at {gateway}{left}"),
            None => format!(", {seat}claimed"),
        }
    });
    let fenced = fenced.iter().map(|writer| format!("; fenced: {writer}"));

    access.to_string() + &String::from_iter(held.chain(fenced))
}
