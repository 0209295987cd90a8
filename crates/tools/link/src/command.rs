//! The command `twinsite link --config FILE`, which runs the link and answers control requests.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::{SocketAddr, TcpListener};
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
    let settings: LinkSettings = twinsite_settings::parse(&args.config)?;
    let mut link = Link::start(settings.shape)?;
    link.set_cuts(&read_cuts(&settings.cuts_file)?);
    let mut open = BTreeSet::new();
    open_routes(&mut link, &settings, &mut open)?;
    let control = TcpListener::bind(settings.control)
        .with_context(|| format!("cannot listen on {}", settings.control))?;
    eprintln!("carrying {} routes, {:?}", settings.routes.len(), settings.shape);
    loop {
        let (mut client, _) = control.accept().context("cannot take a control request")?;
        open_routes(&mut link, &twinsite_settings::parse(&args.config)?, &mut open)?;
        link.set_cuts(&read_cuts(&settings.cuts_file)?);
        // An error means that the client did not wait for the answer.
        let _ = client.write_all(&serde_json::to_vec(&link.stats())?);
    }
}

/// Opens the routes that are not in `open` yet.
fn open_routes(
    link: &mut Link,
    settings: &LinkSettings,
    open: &mut BTreeSet<SocketAddr>,
) -> anyhow::Result<()> {
    for route in settings.routes.iter().filter(|route| open.insert(route.listen)) {
        link.add_route(route).with_context(|| format!("cannot listen on {}", route.listen))?;
    }
    Ok(())
}

fn read_cuts(path: &Path) -> anyhow::Result<BTreeSet<Cut>> {
    let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    read().with_context(|| format!("cannot read the cuts in {}", path.display()))
}
