//! Ends the lease of a manager's last run, so that the manager does not wait for its own keys.
//!
//! An etcd that restarts gives every lease its full life again, however long it was down. No safety
//! depends on this module, since etcd checks the leader's key in every write of the catalog.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use twinsite_etcd::{Client, Error, LeaseId};

/// It holds the random bits of the lease, in decimal.
const FILE: &str = "etcd-lease";

pub(super) struct Succession {
    dir: PathBuf,
    bits: u64,
    is_done: bool,
}

impl Succession {
    /// The folder must be locked, which shows that the last run has ended.
    pub(super) fn new(dir: &Path) -> Succession {
        Succession { dir: dir.into(), bits: rand::random(), is_done: false }
    }

    /// The lease of this run.
    pub(super) fn lease(&self) -> LeaseId {
        LeaseId::from_random(self.bits)
    }

    /// This must succeed before the new lease gets a key, so that the file names the one that has any.
    pub(super) fn complete(&mut self, etcd: &Client) -> Result<(), Error> {
        if !self.is_done {
            let saved = fs::read_to_string(self.dir.join(FILE)).ok();
            if let Some(bits) = saved.and_then(|text| text.parse().ok()) {
                etcd.revoke(LeaseId::from_random(bits))?;
            }
            if let Err(error) = self.save() {
                tracing::warn!(%error, "cannot save {FILE}, so the next start may take longer");
            }
            self.is_done = true;
        }
        Ok(())
    }

    fn save(&self) -> io::Result<()> {
        let mut file = File::create(self.dir.join(FILE))?;
        file.write_all(self.bits.to_string().as_bytes())?;
        file.sync_all()?;
        File::open(&self.dir)?.sync_all()
    }
}
