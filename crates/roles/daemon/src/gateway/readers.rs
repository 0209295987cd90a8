//! Remembers which image each address is reading under a snapshot's name that has no id.
//!
//! Nothing tells a client that reconnects over TCP from a new one. So while a reader at an address may come back,
//! the name opens no other image there. The table outlives the gateway's process.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, io};

use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use twinsite_formats::InForce;
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::version::Version;
use twinsite_protocol::util::codec;

use crate::checksummed::{self, Unknown};

const FILE: &str = "readers-1";

/// The most names and addresses that are remembered. A further one is refused.
const ENTRIES_MAX: usize = 1 << 14;

/// How long a handshake waits for the disk.
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);

/// A client's address, and the export's name.
type Key = (Option<IpAddr>, String);

/// The image of each, and how many of its readers may come back.
type Table = BTreeMap<Key, (VolumeId, u64)>;

#[derive(Default)]
pub(super) struct Readers {
    table: Mutex<Table>,
    /// It is held while the file is written.
    path: Mutex<PathBuf>,
    in_force: InForce,
    is_save_due: AtomicBool,
}

pub(super) enum Unadmitted {
    Namesake,
    Unrecorded(io::Error),
}

/// One connection's share of an entry. Unless it [ends](Reader::end), that stays for good.
pub(super) struct Reader {
    all: Arc<Readers>,
    key: Key,
    has_ended: AtomicBool,
    runtime: Handle,
}

impl Readers {
    pub(super) fn load(dir: &Path, in_force: InForce) -> io::Result<Readers> {
        let path = dir.join(FILE);
        let bytes = checksummed::with_retries(|| fs::read(&path)).unwrap_or_default();
        let decode = |(_, body)| codec::from_bytes(body).map_err(Unknown::Encoding);
        let table = checksummed::intact(&bytes).and_then(|it| it.map(decode).transpose());
        let table: Table = table.map_err(|it| it.at(&path))?.unwrap_or_default();
        Ok(Readers { table: table.into(), path: path.into(), in_force, ..Readers::default() })
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("no thread panics with the lock")
    }

    pub(super) async fn admit(
        self: &Arc<Self>,
        key: Key,
        image: VolumeId,
    ) -> Result<Reader, Unadmitted> {
        {
            let mut table = self.table();
            if table.len() >= ENTRIES_MAX && !table.contains_key(&key) {
                return Err(Unadmitted::Unrecorded(io::Error::other("there are too many readers")));
            }
            match table.entry(key.clone()).or_insert((image, 0)) {
                (known, count) if *known == image => *count += 1,
                _ => return Err(Unadmitted::Namesake),
            }
        }
        let (all, has_ended, runtime) = (self.clone(), false.into(), Handle::current());
        let (reader, this) = (Reader { all, key, has_ended, runtime }, self.clone());
        let saved = async { timeout(SAVE_TIMEOUT, spawn_blocking(move || this.save())).await?? };
        saved.await.inspect_err(|_| reader.end()).map_err(Unadmitted::Unrecorded)?;
        Ok(reader)
    }

    fn save(&self) -> io::Result<()> {
        let path = self.path.lock().expect("no thread panics with the lock");
        self.is_save_due.store(false, Ordering::SeqCst);
        if self.in_force.known().is_none_or(|it| it < Version::FACTS) {
            return Ok(());
        }
        let table = self.table().clone();
        checksummed::save(&path, &table)
    }
}

impl Reader {
    /// Its client is done, or knows that its snapshot has gone.
    pub(super) fn end(&self) {
        if self.has_ended.swap(true, Ordering::SeqCst) {
            return;
        }
        let mut table = self.all.table();
        let (_, count) = table.get_mut(&self.key).expect("it has been counted");
        *count -= 1;
        if *count == 0 {
            table.remove(&self.key);
        }
        // A save that fails only leaves the name refused after a restart.
        if !self.all.is_save_due.swap(true, Ordering::SeqCst) {
            let all = self.all.clone();
            self.runtime.spawn_blocking(move || all.save());
        }
    }
}

#[test]
fn the_format_is_pinned() {
    twinsite_formats::pin_stored::<Table>("gateway-readers");
}
