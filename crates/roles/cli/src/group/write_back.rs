//! `twinsite group diverged --write-back`.

use std::cmp::Reverse;

use anyhow::ensure;
use serde::Serialize;
use twinsite_api::Name;
use twinsite_api::admin::{Client, DivergedSetHandle, DivergedVolume, WriteBackDiverged};
use twinsite_protocol::types::extent::Extent;
use twinsite_protocol::types::extent_set::ExtentSet;

use crate::confirm::Confirmation;
use crate::output::{Format, table};
use crate::progress::{self, BAR};
use crate::size;

#[derive(Debug, clap::Args)]
pub(super) struct Options {
    /// With --write-back, only show which sectors it would write.
    #[arg(long, requires = "write_back", conflicts_with_all = ["export", "discard", "give_up_unsaved"])]
    dry_run: bool,
    /// With --write-back, leave the other volumes alone.
    #[arg(long, requires = "write_back", conflicts_with_all = ["export", "discard", "give_up_unsaved"])]
    volume: Option<Name>,
    /// With --write-back, use only what is listed under this timeline. Otherwise the newest data counts.
    #[arg(long, requires = "write_back", conflicts_with_all = ["export", "discard", "give_up_unsaved"])]
    timeline: Option<Name>,
}

/// The lost sectors that one set of diverged extents supplies.
#[derive(Serialize)]
struct Supply {
    volume: Name,
    node: String,
    timeline: Name,
    bytes: u64,
    /// The offset and the length of each run, in bytes.
    extents: Vec<(u64, u64)>,
    #[serde(skip)]
    handle: DivergedSetHandle,
    /// The positions of the chunks that have them.
    #[serde(skip)]
    chunks: Vec<u64>,
}

#[derive(Serialize)]
struct Report {
    dry_run: bool,
    volumes: Vec<Supply>,
}

pub(super) fn run(
    client: &Client,
    name: &Name,
    options: &Options,
    confirmation: Confirmation,
    format: Format,
) -> anyhow::Result<()> {
    let mut sets = client.diverged(name)?.volumes;
    sets.retain(|it| {
        options.volume.as_ref().is_none_or(|volume| it.volume == *volume)
            && options.timeline.as_ref().is_none_or(|timeline| it.timeline == *timeline)
    });
    ensure!(
        !sets.is_empty(),
        "nothing was written back: `twinsite group diverged {name}` lists no such data"
    );
    let mut volumes = find(client, name, sets, format)?;
    if !options.dry_run && !volumes.is_empty() {
        confirmation.ask(name, || Ok(describe(name, &volumes, true)))?;
        for supply in &mut volumes {
            supply.extents.clear();
            for &from in &supply.chunks {
                let request = WriteBackDiverged { handle: supply.handle, from, dry_run: false };
                supply.extents.extend(client.write_back(name, request)?.extents);
            }
            supply.bytes = supply.extents.iter().map(|(_, len)| len).sum();
        }
        volumes.retain(|it| it.bytes > 0);
    }
    let report = Report { dry_run: options.dry_run, volumes };
    format.print(&report, |it| describe(name, &it.volumes, it.dry_run))
}

/// Gives each lost sector to the newest set that has it.
fn find(
    client: &Client,
    name: &Name,
    mut sets: Vec<DivergedVolume>,
    format: Format,
) -> anyhow::Result<Vec<Supply>> {
    sets.sort_by_key(|it| {
        Reverse((it.handle.set.timeline, it.handle.set.salvaged_at, it.handle.set.part))
    });
    let bar = progress::bar(format, BAR, sets.iter().map(|it| it.bytes).sum());
    let (mut supplied, mut supplies) = (ExtentSet::default(), Vec::new());
    for DivergedVolume { volume, node, timeline, handle, bytes: listed, .. } in sets {
        bar.set_message(format!("Looking for the lost sectors of volume {volume}."));
        let (mut extents, mut chunks, mut position) = (Vec::new(), Vec::new(), Some(0));
        while let Some(from) = position {
            let found =
                client.write_back(name, WriteBackDiverged { handle, from, dry_run: true })?;
            let before = extents.len();
            for extent in found.extents.into_iter().map(|(offset, len)| Extent { offset, len }) {
                extents.extend(
                    supplied.gaps(handle.set.volume, extent).iter().map(|it| (it.offset, it.len)),
                );
                supplied.insert(handle.set.volume, extent);
            }
            chunks.extend((extents.len() > before).then_some(from));
            position = found.next;
        }
        bar.inc(listed);
        let bytes = extents.iter().map(|(_, len)| len).sum();
        supplies.extend((bytes > 0).then_some(Supply {
            volume,
            node,
            timeline,
            bytes,
            extents,
            handle,
            chunks,
        }));
    }
    Ok(supplies)
}

fn describe(name: &Name, supplies: &[Supply], is_preview: bool) -> String {
    if supplies.is_empty() {
        return format!(
            "Nothing to write back: group {name} has lost none of the sectors that were saved."
        );
    }
    let rows = supplies.iter().map(|it| {
        let (bytes, first) = (size::show(it.bytes), it.extents[0].0.to_string());
        [
            it.volume.to_string(),
            bytes,
            it.extents.len().to_string(),
            first,
            it.node.clone(),
            it.timeline.to_string(),
        ]
    });
    let table = table(["VOLUME", "BYTES", "EXTENTS", "FIRST AT", "NODE", "TIMELINE"], rows);
    let outcome = match is_preview {
        true => "Reads of these sectors fail now. They would get",
        false => "These sectors can be read again. They have",
    };
    format!(
        "{table}\n\n{outcome} what that node had when it left. If a host wrote one of them later, and \
         that write was lost, this is older data, so have the guest check it."
    )
}
