//! `twinsite volume copy`. It reads a snapshot and writes a new volume through a gateway, as any host could.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use twinsite_api::Name;
use twinsite_api::admin::{Client, VolumeView};
use twinsite_nbd_client::{Export, Gateway};
use twox_hash::XxHash3_64;

use crate::draft::{self, Digest, Draft, Filler};
use crate::output::Format;
use crate::progress::{self, BAR};
use crate::volume::{AccessArg, parse_snapshot};
use crate::{Target, size};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[arg(value_name = "VOLUME@SNAPSHOT", value_parser = parse_snapshot)]
    origin: (Name, Name),
    /// The new volume's name.
    name: Name,
    /// The group that gets it. It must exist.
    #[arg(long)]
    group: Name,
    /// Who may write it.
    #[arg(long, value_enum, default_value = "auto")]
    access: AccessArg,
    /// The gateway that carries the data: HOST:PORT, or the path of a Unix socket. A lab needs none.
    #[arg(long, value_name = "ADDRESS")]
    gateway: Option<String>,
    /// Use TLS, with the folder that `twinsite certificates` has made for this host.
    #[arg(long, value_name = "DIR", requires = "gateway")]
    certificates: Option<PathBuf>,
}

pub(crate) fn run(target: &Target, client: &Client, args: Args, format: Format) -> Result<()> {
    let Args { origin: (volume, snapshot), name, group, access, gateway, certificates } = args;
    let export = lasting_export(client, &volume, &snapshot)?;
    let serving = client.group(&group)?.serving_sites;
    ensure!(
        client.volume(&name).is_err(),
        "volume {name} exists; delete it, or choose another name"
    );
    let address = gateway.map_or_else(|| target.lab_gateway(&serving), Ok)?;
    let gateway = Gateway { address: &address, certificates: certificates.as_deref() };
    let source = gateway.open(&export).or_else(|error| {
        // An older gateway takes the id for a part of the name.
        let knows_no_ids = gateway.open(&format!("{volume}@{snapshot}")).is_ok()
            && gateway.open(&export).is_err()
            && lasting_export(client, &volume, &snapshot)? == export;
        ensure!(
            !knows_no_ids,
            "the gateway at {address} is older than 0.5, and cannot serve a copy; upgrade it, or give another with --gateway"
        );
        Err(error)
    })?;

    let task = XxHash3_64::oneshot(format!("{export} {group} {name}").as_bytes());
    let draft_name: Name = format!("copying-{task:016x}").parse()?;
    let exists = client.volumes(Some(&group))?.iter().any(|it| it.name == draft_name);
    let draft =
        Draft { name: &draft_name, group: &group, size_bytes: source.size, access: access.into() };
    let bar = progress::bar(format, BAR, source.size);
    bar.set_message(format!("Copying {volume}@{snapshot}"));
    let again = |what| format!("{what}, and is called {draft_name} (run this again to go on)");
    let filled = (draft.fill(client, &gateway, exists, |filler| copy(source, filler, &bar)))
        .with_context(|| again(format!("volume {name} is incomplete")))?;

    // A rollback or a promotion may have taken back what was written.
    bar.set_message(format!("Reading {name} back"));
    let found = gateway.open(draft_name.as_str()).and_then(Digest::of);
    ensure!(
        found.with_context(|| again(format!("volume {name} cannot be read back")))?
            == filled.digest,
        "volume {draft_name} has been changed meanwhile (run this again, and if that does not help, delete it first)"
    );
    drop(bar);
    format.print(&draft.publish(client, &name)?, |VolumeView { size_bytes, .. }| {
        format!(
            "Copied {volume}@{snapshot} to volume {name}, of {}, in group {group}.",
            size::show(*size_bytes)
        )
    })
}

/// The name of an export that is never a later snapshot of the same name.
fn lasting_export(client: &Client, volume: &Name, snapshot: &Name) -> Result<String> {
    let group = client.volume(volume)?.group;
    let found = client.snapshots(Some(&group))?.into_iter().find(|it| it.name == *snapshot);
    let found = found.with_context(|| format!("group {group} has no snapshot {snapshot}"))?;
    let id = found.id.with_context(|| format!("snapshot {snapshot} is not ready"))?;
    Ok(format!("{volume}@{snapshot}~{id}"))
}

fn copy(source: Export, filler: &mut Filler, bar: &ProgressBar) -> Result<()> {
    draft::read_data(source, |batch| {
        batch.iter().try_for_each(|(offset, data)| {
            bar.set_position(*offset);
            filler.add(*offset, data)
        })
    })
}
