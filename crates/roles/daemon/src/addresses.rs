//! Follows the settings file, so that a peer can be added or moved without a restart.
//!
//! Every dialler asks after every failure, and a list of a thousand nodes takes milliseconds to parse.
//! So one look at the files serves all for a while, and they are parsed only if they have changed.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use twinsite_net::{Compression, Destination};
use twinsite_protocol::types::ids::Peer;
use twinsite_settings::Check;

const REREAD_PAUSE: Duration = Duration::from_millis(500);

type Addresses = (Compression, BTreeMap<Peer, String>);

pub(crate) fn book<Settings: Check + DeserializeOwned>(
    file: PathBuf,
    read: fn(Settings) -> Addresses,
) -> impl Fn(Peer) -> Option<Destination> + Send + Sync {
    let last = Mutex::new(Reading::default());
    move |peer| {
        let mut last = last.lock().expect("a panic ends the process");
        if last.at.is_none_or(|at| at.elapsed() >= REREAD_PAUSE) {
            last.refresh(&file, read);
        }
        let (compression, addresses) = last.known.as_ref()?;
        let address = addresses.get(&peer)?.clone();
        Some(Destination { address, compress: compression.applies_to(peer) })
    }
}

#[derive(Default)]
struct Reading {
    at: Option<Instant>,
    peers_file: Option<PathBuf>,
    /// Of both files, as they were before they were parsed.
    digest: u64,
    known: Option<Addresses>,
}

impl Reading {
    fn refresh<Settings: Check + DeserializeOwned>(
        &mut self,
        file: &Path,
        read: impl FnOnce(Settings) -> Addresses,
    ) {
        let mut hasher = DefaultHasher::new();
        for file in [Some(file), self.peers_file.as_deref()].into_iter().flatten() {
            std::fs::read(file).ok().hash(&mut hasher);
        }
        if std::mem::replace(&mut self.digest, hasher.finish()) != self.digest
            || self.known.is_none()
        {
            let settings = twinsite_settings::load::<Settings>(file);
            let settings = settings.inspect_err(|error| tracing::warn!("{error}")).ok();
            self.peers_file = settings.as_ref().and_then(Check::peers_file).map(Path::to_owned);
            self.known = settings.map(read);
        }
        self.at = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use twinsite_settings::GatewaySettings;

    use super::*;

    #[test]
    fn the_files_are_parsed_again_only_when_either_has_changed() {
        let dir = tempfile::tempdir().unwrap();
        let (file, peers) = (dir.path().join("gateway.toml"), dir.path().join("peers"));
        let node = |id, port| {
            format!("nodes = [{{id = {id}, name = 'n{id}', site = 'a', address = 'h:{port}'}}]")
        };
        let head = format!(
            "id = 1\nsite = 'a'\ndir = ''\ncredential = ''\nmanager = 'm:1'\npeers_file = {peers:?}\n"
        );
        let mut reading = Reading::default();
        let mut parsed = || {
            let mut parsed = None;
            reading.refresh(&file, |settings: GatewaySettings| {
                parsed =
                    Some(Vec::from_iter(settings.nodes.into_iter().map(|it| it.address)).join(" "));
                (Compression::Off, BTreeMap::new())
            });
            parsed
        };
        std::fs::write(&file, head.clone() + &node(1, 10)).unwrap();
        assert_eq!(parsed().unwrap(), "h:10");
        for port in [20, 21] {
            std::fs::write(&peers, node(2, port)).unwrap();
            assert_eq!([parsed(), parsed()], [Some(format!("h:10 h:{port}")), None]);
        }
        std::fs::write(&file, head + &node(1, 11)).unwrap();
        assert_eq!([parsed(), parsed()], [Some("h:11 h:21".into()), None]);
    }
}
