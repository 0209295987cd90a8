//! `twinsite link --config FILE`.

use std::io::Write;
use std::net::TcpListener;
use std::path::{Path, PathBuf};

use anyhow::Context;

use crate::{Cut, Link, LinkSettings};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The configuration file, which `twinsite lab up` writes.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let LinkSettings { control, port, parts, cuts_file, shape, callers, routes } =
        twinsite_settings::parse(&args.config)?;
    let mut link = Link::start_part(shape, port, parts)
        .with_context(|| format!("cannot start a link on port {port}"))?;
    eprintln!("carrying {} routes, {shape:?}", routes.len());
    link.set_cuts(&read_cuts(&cuts_file)?);
    link.add(callers, routes);
    let control =
        TcpListener::bind(control).with_context(|| format!("cannot listen on {control}"))?;
    loop {
        let (mut asker, _) = control.accept().context("cannot take a control request")?;
        link.set_cuts(&read_cuts(&cuts_file)?);
        let LinkSettings { callers, routes, .. } = twinsite_settings::parse(&args.config)?;
        link.add(callers, routes);
        // An asker that has left wanted no answer.
        let _ = asker.write_all(&serde_json::to_vec(&link.stats())?);
    }
}

fn read_cuts(path: &Path) -> anyhow::Result<Vec<Cut>> {
    let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    read().with_context(|| format!("cannot read the cuts in {}", path.display()))
}
