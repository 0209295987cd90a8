//! `twinsite backup`. It gets snapshots from the manager and their data from a gateway, as any host could.

mod chain;
mod copier;
mod damage;
mod drafts;
mod encryption;
mod folder;
mod locks;
mod prune;
mod qcow2;
mod restore;
mod update;

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;
use twinsite_api::Name;
use twinsite_nbd_client::Gateway;

use self::folder::{Folder, Point};
use self::update::Updated;
use crate::output::{Format, count, moment, table};
use crate::progress::{self, BAR};
use crate::{Target, size};

/// It has at most so many requests under way, of at most this size.
const REQUESTS: usize = 16;
const REQUEST_BYTES: u64 = 1 << 20;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Add the group's present state to its backup, copying only what has changed.
    ///
    /// If the last run was interrupted, this finishes that one's point instead.
    Update {
        folder: PathBuf,
        #[arg(long)]
        group: Name,
        #[command(flatten)]
        route: Route,
        #[command(flatten)]
        encryption: encryption::Choice,
    },
    /// Drop all but the newest points. It needs no manager.
    ///
    /// It writes each volume anew, and needs room for the largest.
    Prune {
        folder: PathBuf,
        /// How many points stay.
        #[arg(long)]
        keep: NonZeroUsize,
    },
    /// List a backup's points, oldest first. It needs no manager.
    List { folder: PathBuf },
    /// Read a whole backup, and name any file that is damaged. It needs no manager.
    Verify { folder: PathBuf },
    /// Make new volumes from a point of a backup, in any deployment. It overwrites nothing.
    ///
    /// If the last run was interrupted, this goes on with it.
    Restore {
        folder: PathBuf,
        #[command(flatten)]
        choice: restore::Choice,
        #[command(flatten)]
        key: encryption::KeyFile,
        #[command(flatten)]
        route: Route,
    },
}

#[derive(Debug, clap::Args)]
struct Route {
    /// The gateway that carries the data: HOST:PORT, or the path of a Unix socket.
    #[arg(long, value_name = "ADDRESS")]
    gateway: String,
    /// Use TLS, with the folder that `twinsite certificates` has made for this host.
    #[arg(long, value_name = "DIR")]
    certificates: Option<PathBuf>,
}

impl Route {
    fn gateway(&self) -> Gateway<'_> {
        Gateway { address: &self.gateway, certificates: self.certificates.as_deref() }
    }
}

pub(crate) fn run(target: &Target, Args { command, format }: Args) -> Result<()> {
    let bar = || progress::bar(format, BAR, 0);
    match command {
        Command::Update { folder, group, route, encryption } => {
            let updated = update::run(
                &target.client()?,
                &route.gateway(),
                &folder,
                group,
                &encryption,
                bar(),
            )?;
            format.print(
                &updated,
                |Updated { point, created, resumed, read_bytes, copied_whole }| {
                    format!(
                        "{} point {point}, of {}. Read {}, and copied {} whole.",
                        if *resumed { "Finished the interrupted" } else { "Added" },
                        moment(created),
                        size::show(*read_bytes),
                        count(copied_whole.len() as u64, "volume")
                    )
                },
            )
        }
        Command::Prune { folder, keep } => {
            let dropped = prune::run(&folder, keep, bar())?;
            let said = format!("Dropped {}.", count(dropped.len() as u64, "point"));
            format.print(&json!({"dropped": dropped}), |_| said)
        }
        Command::List { folder } => list(&Folder::open(&folder)?, format),
        Command::Verify { folder } => {
            let (folder, _lock) = locks::to_read(&folder)?;
            verify(&folder, format)
        }
        Command::Restore { folder, choice, key, route } => {
            let ((folder, _lock), client) = (locks::to_read(&folder)?, target.client()?);
            let key = key.open(&folder)?;
            let restored = restore::run(&client, &route.gateway(), &folder, key, &choice, bar())?;
            let said = format!(
                "Restored {} into group {}. That was point {}.",
                count(restored.restored.len() as u64, "volume"),
                choice.group,
                restored.point
            );
            format.print(&restored, |_| said)
        }
    }
}

fn list(folder: &Folder, format: Format) -> Result<()> {
    let row = |Point { number, created, volumes, .. }: &Point| {
        let bytes = volumes.values().map(|image| image.extent.file_bytes).sum();
        [
            number.to_string(),
            folder.group.to_string(),
            moment(created),
            volumes.len().to_string(),
            size::show(bytes),
        ]
    };
    if let Some(Point { number, .. }) = folder.unfinished {
        format.remark(&format!(
            "Point {number} is unfinished. `twinsite backup update` goes on with it."
        ))?;
    }
    format.print(&json!({"group": folder.group, "encrypted": folder.is_encrypted(), "points": folder.points}), |_| {
        table(["POINT", "GROUP", "CREATED", "VOLUMES", "TAKES"], folder.points.iter().map(row))
    })
}

fn verify(folder: &Folder, format: Format) -> Result<()> {
    let files = Vec::from_iter(folder.points.iter().flat_map(|point| {
        point.volumes.iter().map(move |(volume, image)| (point, volume, image.extent.file_bytes))
    }));
    let bar = progress::bar(format, BAR, files.iter().map(|(.., bytes)| bytes).sum());
    let flaws = Vec::from_iter(files.iter().filter_map(move |(point, volume, bytes)| {
        let flaw = folder.verify(point, volume).err();
        bar.inc(*bytes);
        flaw.map(|error| format!("{error:#}"))
    }));
    ensure!(
        flaws.is_empty(),
        "{}\nLater points build on earlier ones. Run `twinsite backup update` to get a sound one.",
        flaws.join("\n")
    );
    format.print(&json!({"verified": files.len()}), |_| {
        format!("Verified {}.", count(files.len() as u64, "file"))
    })
}
