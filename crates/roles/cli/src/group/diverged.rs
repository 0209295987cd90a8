//! `twinsite group diverged`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use serde::Serialize;
use twinsite_api::Name;
use twinsite_api::admin::{Client, Diverged, DivergedVolume, ReadDiverged};
use twinsite_extents::{Place, Writer, create_private_folder, sync_folder};

use super::write_back;
use crate::confirm::Confirmation;
use crate::output::{Format, table};
use crate::progress::{self, BAR};
use crate::size;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    name: Name,
    /// Copy the diverged extents into this new or empty folder: for each volume, a sparse raw file
    /// and a list of its extents.
    #[arg(long, value_name = "DIR")]
    export: Option<PathBuf>,
    /// Delete the diverged extents from the nodes, permanently. They must have been exported.
    // This frees their space. It is off because they may be the only copy of acknowledged writes,
    // so use it after an export. No gain was measured. See `journal/given-up-extents.md`.
    #[arg(long, conflicts_with = "export")]
    discard: bool,
    /// With --discard, delete even what no export has.
    // This saves the export. It is off because the data may be the only copy of acknowledged writes, so
    // use it if nobody wants them. See `journal/bugs/new-kept-sectors-are-in-no-report.md`.
    #[arg(long, requires = "discard", conflicts_with_all = ["export", "give_up_unsaved"])]
    accept_data_loss: bool,
    /// Give up the sectors that nodes keep because their disks cannot read them, permanently. What
    /// has been saved stays.
    // This lets the node drop that copy. It is off because the sectors may become readable, so use
    // it once the disk is beyond repair. No gain was measured. See
    // `journal/bugs/new-kept-sectors-are-in-no-report.md`.
    #[arg(long, conflicts_with_all = ["export", "discard"])]
    give_up_unsaved: bool,
    /// Write saved sectors back where the volumes have lost theirs, so that reads of them fail. Nothing
    /// that can be read is changed, and hosts go on.
    // It is off because a host may have written a sector after it was saved and before it was lost. Use
    // it if older data is better than an error. No gain was measured. See `journal/writing-back.md`.
    #[arg(long, conflicts_with_all = ["export", "discard", "give_up_unsaved"])]
    write_back: bool,
    #[command(flatten)]
    write_back_options: write_back::Options,
    #[command(flatten)]
    confirmation: Confirmation,
}

#[derive(Serialize)]
struct Discarded {
    discarded: Diverged,
}

pub(crate) fn run(client: &Client, args: Args, format: Format) -> anyhow::Result<()> {
    let name = &args.name;
    if args.write_back {
        return write_back::run(client, name, &args.write_back_options, args.confirmation, format);
    }
    if args.discard {
        args.confirmation.ask(name, || {
            let bytes = size::show(client.diverged(name)?.bytes);
            Ok(format!("The {bytes} that group {name} gave up will be erased from the nodes."))
        })?;
        let discarded = match args.accept_data_loss {
            true => client.discard_all_diverged(name)?,
            false => client.discard_diverged(name)?,
        };
        return format.print(&Discarded { discarded }, |Discarded { discarded }| {
            format!("Discarded the {} that group {name} gave up.", size::show(discarded.bytes))
        });
    }
    let mut diverged = if args.give_up_unsaved {
        args.confirmation.ask(name, || {
            let unsaved = client.diverged(name)?.unsaved;
            let bytes = size::show(unsaved.iter().map(|it| it.bytes).fold(0, u64::saturating_add));
            Ok(format!("The {bytes} of group {name} that nodes have yet to save will be lost."))
        })?;
        client.give_up_unsaved(name)?
    } else {
        client.diverged(name)?
    };
    if let Some(dir) = &args.export {
        ensure!(!diverged.volumes.is_empty(), "nothing was exported: {}", nothing(name, &diverged));
        let is_unused = fs::read_dir(dir).map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_unused, "{} is not empty; name a new folder", dir.display());
        let bar = progress::bar(format, BAR, diverged.volumes.iter().map(|it| it.bytes).sum());
        // One damaged volume must not keep the others from being exported.
        let results = diverged.volumes.iter_mut().map(|volume| export(client, volume, dir, &bar));
        let failures = Vec::from_iter(results.filter_map(Result::err).map(|it| format!("{it:#}")));
        ensure!(failures.is_empty(), "{}", failures.join("\n"));
        note_exported(client, name, &mut diverged);
    }
    format.print(&diverged, |diverged| describe(name, diverged, args.export.is_some()))
}

/// Lets the nodes discard what has been exported. The export is good even if that fails.
fn note_exported(client: &Client, name: &Name, exported: &mut Diverged) {
    match client.note_exported(name, exported) {
        Ok(now) => {
            for volume in &mut exported.volumes {
                volume.exported =
                    now.volumes.iter().any(|it| it.handle == volume.handle && it.exported);
            }
        }
        Err(error) => eprintln!("warning: the nodes have not been told of this export: {error}"),
    }
}

/// Exports one volume's extents into `dir`, and updates `volume` to describe the exported files.
fn export(
    client: &Client,
    volume: &mut DivergedVolume,
    dir: &Path,
    bar: &ProgressBar,
) -> anyhow::Result<()> {
    let folder = std::path::absolute(dir)?.join(&volume.node).join(volume.timeline.as_str());
    let cannot_write = || format!("cannot write to {}", folder.display());
    let place = Place { folder: folder.clone(), name: volume.volume.to_string() };
    let create = || {
        create_private_folder(&folder)?;
        // Make the new folders durable, because the operator may discard the originals next.
        folder.ancestors().skip(1).take(3).try_for_each(sync_folder)?;
        Writer::open(place)
    };
    let mut writer = create().with_context(cannot_write)?;
    bar.set_message(format!("Exporting volume {}.", volume.volume));
    let before = bar.position();
    let mut position = Some(0);
    while let Some(from) = position {
        let chunk = client.read_diverged(ReadDiverged { handle: volume.handle, from });
        let chunk = chunk.with_context(|| format!("{} is incomplete", dir.display()))?;
        writer.add(&chunk.pieces).with_context(cannot_write)?;
        bar.set_position(before + writer.totals().bytes);
        position = chunk.next;
    }
    let (got, listed) = (writer.totals().bytes, volume.bytes);
    ensure!(got >= listed, "{} is incomplete: it has {got} of {listed} bytes", folder.display());
    volume.path = writer.place().list().display().to_string();
    let totals = writer.finish().with_context(cannot_write)?;
    (volume.bytes, volume.extents) = (totals.bytes, totals.extents);
    Ok(())
}

fn describe(name: &Name, diverged: &Diverged, exported: bool) -> String {
    if diverged.volumes.is_empty() {
        return format!("Nothing: {}.", nothing(name, diverged));
    }
    let rows = diverged.volumes.iter().map(|it| {
        let (bytes, extents) = (size::show(it.bytes), it.extents.to_string());
        [it.volume.to_string(), bytes, extents, it.node.clone(), it.path.clone()]
    });
    let place = if exported { "EXPORTED TO" } else { "KEPT IN" };
    let next = match (diverged.complete, exported) {
        (false, _) if !diverged.unsaved.is_empty() => &unsaved(diverged),
        (false, _) => {
            "The group is not in sync yet, or a node is down or still saving a former copy, so more may follow."
        }
        (true, false) => {
            "--export DIR copies them here, and --discard then deletes them. --write-back puts them where a volume has lost sectors."
        }
        (true, true) if diverged.volumes.iter().any(|it| !it.exported) => {
            "A node has saved more meanwhile, or has not heard of this export. Repeat it before --discard."
        }
        (true, true) => "The nodes keep theirs until --discard.",
    };
    let table = table(["VOLUME", "BYTES", "EXTENTS", "NODE", place], rows);
    format!("{table}\n\nThe data is in the .raw file beside each list. {next}")
}

fn unsaved(diverged: &Diverged) -> String {
    let nodes =
        diverged.unsaved.iter().map(|it| format!("{} on {}", size::show(it.bytes), it.node));
    format!(
        "It is incomplete: a disk has yet to read {}. Mend the disk and export again once this \
         note is gone, or give those sectors up with --give-up-unsaved.",
        Vec::from_iter(nodes).join(" and ")
    )
}

fn nothing(name: &Name, diverged: &Diverged) -> String {
    if !diverged.unsaved.is_empty() {
        let why = unsaved(diverged);
        return format!("no data of group {name} has been saved. {}", why.trim_end_matches('.'));
    }
    let yet =
        if diverged.complete { "" } else { ", but not all its copies are back in sync or dropped" };
    format!("no node has reported extents that group {name} gave up{yet}")
}
