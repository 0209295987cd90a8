//! `twinsite link --config FILE`.

use std::io::Write;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::Context;

use crate::annex::{self, Annex};
use crate::ledger::Ledger;
use crate::switchboard::{self, Duty};
use crate::{Cut, Link, LinkSettings};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The configuration file, which `twinsite lab up` writes.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The ledger of the process whose annex this is.
    #[arg(long, hide = true)]
    annex_of: Option<PathBuf>,
}

pub fn run(Args { config, annex_of }: Args) -> anyhow::Result<()> {
    let LinkSettings { control, port, parts, shape, routes, .. } =
        twinsite_settings::parse(&config)?;
    if let Some(ledger) = annex_of {
        let mut link = Link::new(shape, parts, Ledger::open(&ledger)?, Duty::Annex)?;
        reread(&mut link, &config)?;
        link.answer(annex::inherited_listener()?, || ())?;
        return annex::obey(|| reread(&mut link, &config));
    }
    let listener = switchboard::listen(port);
    let listener = listener.with_context(|| format!("cannot start a link on port {port}"))?;
    let ledger = Ledger::create()?;
    let annex = Arc::new(Mutex::new(None));
    let start_annex = {
        let (config, ledger, annex) = (config.clone(), ledger.path(), annex.clone());
        let listener = listener.try_clone()?;
        move || match Annex::start(&config, &ledger, listener.into()) {
            Ok(started) => {
                *annex.lock().expect("nothing panics with the lock held") = Some(started)
            }
            Err(error) => eprintln!("cannot start a process for more connections: {error}"),
        }
    };
    let mut link = Link::new(shape, parts, ledger, Duty::First)?;
    eprintln!("carrying {} routes, {shape:?}", routes.len());
    reread(&mut link, &config)?;
    link.answer(listener, start_annex)?;
    let control =
        TcpListener::bind(control).with_context(|| format!("cannot listen on {control}"))?;
    loop {
        let (mut asker, _) = control.accept().context("cannot take a control request")?;
        reread(&mut link, &config)?;
        if let Some(annex) = &mut *annex.lock().expect("nothing panics with the lock held") {
            annex.synchronize().context("the link's second process has ended")?;
        }
        // An asker that has left wanted no answer.
        let _ = asker.write_all(&serde_json::to_vec(&link.stats())?);
    }
}

fn reread(link: &mut Link, config: &Path) -> anyhow::Result<()> {
    let LinkSettings { cuts_file, callers, routes, .. } = twinsite_settings::parse(config)?;
    link.set_cuts(&read_cuts(&cuts_file)?);
    link.add(callers, routes);
    Ok(())
}

fn read_cuts(path: &Path) -> anyhow::Result<Vec<Cut>> {
    let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    read().with_context(|| format!("cannot read the cuts in {}", path.display()))
}
