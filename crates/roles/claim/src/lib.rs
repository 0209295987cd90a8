//! `twinsite claim`, and the hook and the keeper for [`libvirt`] that are built on it.
//!
//! A claim is an option of the NBD handshake. So whoever may use a volume may claim it, with the same
//! address and certificate, and no manager takes part.

pub mod libvirt;

use std::io::Write;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use twinsite_api::ExportName;
use twinsite_nbd::Terms;
use twinsite_nbd_client::{Claimed, Gateway};
use twinsite_settings::DEFAULT_SOCKET;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The volume, or one seat of a shared volume.
    #[arg(value_name = "VOLUME[/SEAT]")]
    export: ExportName,
    /// For the destination of a live migration: the holder goes on, and the new grant writes once that has ended.
    #[arg(long)]
    handover: bool,
    /// With --handover: the new grant's first write fences the holder, which need not have ended.
    // A post-copy migration cannot finish without it. It is off because the destination of an aborted
    // migration could then overwrite its source. See `journal/when-a-guest-claims.md`.
    #[arg(long, requires = "handover")]
    post_copy: bool,
    /// Keep the disk for its guest even while that one's gateway is away.
    // It keeps a stray writer off the disk while a gateway restarts. It is off because a start after the
    // loss of that machine then needs a claim, so turn it on where every start makes one. See `journal/grants-remainders.md`.
    #[arg(long)]
    lock: bool,
    /// The gateway to ask: HOST:PORT, or the path of a Unix socket. The default is /run/twinsite/nbd.
    #[arg(long, value_name = "ADDRESS")]
    gateway: Option<String>,
    /// Use TLS, with the folder that `twinsite certificates` has made for this host.
    #[arg(long, value_name = "DIR")]
    certificates: Option<PathBuf>,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

/// If the command line `names_a_deployment`, that need not be the one of this machine's gateway.
pub fn run(args: &Args, names_a_deployment: bool) -> anyhow::Result<()> {
    ensure!(
        args.gateway.is_some() || !names_a_deployment,
        "a claim goes to a gateway, and not to the manager: name one with --gateway"
    );
    let address = args.gateway.as_deref().unwrap_or(DEFAULT_SOCKET);
    let gateway = Gateway { address, certificates: args.certificates.as_deref() };
    let export = match gateway.claim(
        &args.export,
        Terms { is_handover: args.handover, is_post_copy: args.post_copy, locks: args.lock },
    )? {
        Claimed::Granted(export) => export.to_string(),
        Claimed::Shared(reason) => bail!("cannot claim {}: {reason}", args.export),
    };
    let line = if args.json { serde_json::json!({ "export": export }).to_string() } else { export };
    Ok(writeln!(std::io::stdout(), "{line}")?)
}
