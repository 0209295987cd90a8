//! Keeps the cached addresses and the certificate of a process that has joined current.
//!
//! It only writes files, which the process takes up as it would an operator's edits. It has a thread
//! of its own, so nothing waits for it.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use twinsite_api::admin::{Access, Client};
use twinsite_api::joining::{AskPeers, PeerNews};
use twinsite_api::sync::Contact;
use twinsite_identity::joining::Parts;
use twinsite_identity::{Credential, secret};
use twinsite_settings::{NodeEntry, Peers};

const PERIOD: Duration = Duration::from_secs(1);

struct Upkeep {
    manager: Client,
    credential: Credential,
    credential_file: PathBuf,
    peers_file: Option<PathBuf>,
    ask: AskPeers,
}

/// `own` is a node's entry, which it announces.
pub(crate) fn keep_current(
    manager: &Contact,
    credential_file: &Path,
    peers_file: Option<&Path>,
    own: Option<&NodeEntry>,
) -> io::Result<()> {
    let mut upkeep = Upkeep {
        manager: Client::new(&manager.address, Access::Credential(manager.credential.clone())),
        credential: manager.credential.clone(),
        credential_file: credential_file.into(),
        peers_file: peers_file.map(PathBuf::from),
        ask: AskPeers { own: own.cloned(), revision: None },
    };
    let mut last_failure = None;
    let repeat = move || {
        loop {
            let failure = upkeep.once().err().map(|error| format!("{error:#}"));
            if let Some(new) = failure.as_ref().filter(|_| failure != last_failure) {
                tracing::warn!("{new}");
            }
            last_failure = failure;
            std::thread::sleep(PERIOD);
        }
    };
    std::thread::Builder::new().name("joined".into()).spawn(repeat).map(drop)
}

impl Upkeep {
    fn once(&mut self) -> anyhow::Result<()> {
        let PeerNews { revision, nodes, authorities, renew_below_seconds } =
            self.manager.peers(&self.ask).context("cannot ask for the nodes' addresses")?;
        let cached = self.cache(nodes).context("cannot cache the nodes' addresses");
        self.ask.revision = cached.is_ok().then_some(revision);
        let left = self.credential.expires().duration_since(SystemTime::now()).unwrap_or_default();
        if left.as_secs() < renew_below_seconds
            || BTreeSet::from_iter(authorities)
                != BTreeSet::from_iter(self.credential.authorities())
        {
            self.renew().context("cannot renew the certificate; `twinsite join TOKEN` may")?;
        }
        cached
    }

    /// A node stays in the cache although the manager does not mention it.
    fn cache(&self, mut nodes: Vec<NodeEntry>) -> anyhow::Result<()> {
        let Some(file) = self.peers_file.as_ref().filter(|_| !nodes.is_empty()) else {
            return Ok(());
        };
        let old = Peers::load(file);
        old.clone().add_to(&mut nodes);
        nodes.sort_by_key(|it| it.id);
        if nodes != old.nodes {
            secret::write(file, &Peers { nodes }.text())?;
        }
        Ok(())
    }

    fn renew(&self) -> anyhow::Result<()> {
        let parts = Parts::split(&secret::read(&self.credential_file)?)?;
        let (file, renewed) = parts.with(&self.manager.renew(parts.certificates.clone())?)?;
        ensure!(
            renewed.expires() >= self.credential.expires()
                || renewed.authorities() != self.credential.authorities(),
            "the new one would end sooner, so this machine's clock or the manager's is wrong"
        );
        Ok(secret::write(&self.credential_file, &file)?)
    }
}
