//! A lab that exists for one case, driven through the command line.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;
use std::{fs, thread};

use anyhow::{Context, ensure};
use rustix::fs::{Advice, fadvise};
use serde::Deserialize;
use tempfile::TempDir;

use super::ResyncArgs;
use crate::lab::Lab;
use crate::target::Site;

/// The journal is small enough for every case to include several checkpoints.
const JOURNAL_SIZE: &str = "128MiB";

pub(super) struct Testbed {
    binary: PathBuf,
    dir: TempDir,
}

#[derive(Deserialize)]
pub(super) struct Group {
    pub(super) name: String,
    pub(super) state: String,
    pub(super) resync: Option<Resync>,
}

#[derive(Deserialize)]
pub(super) struct Resync {
    pub(super) remaining_bytes: u64,
    pub(super) copied_bytes: u64,
}

/// How much the link had carried from site a to site b, and when.
#[derive(Clone, Copy, Deserialize)]
pub(super) struct Reading {
    #[serde(skip, default = "Instant::now")]
    pub(super) at: Instant,
    #[serde(rename = "a_to_b_bytes")]
    pub(super) bytes: u64,
}

impl Testbed {
    pub(super) fn start(args: &ResyncArgs) -> anyhow::Result<Testbed> {
        let dir = TempDir::with_prefix_in("bench-resync-", &args.dir)
            .with_context(|| format!("cannot make a lab in {}", args.dir.display()))?;
        let testbed = Testbed { binary: std::env::current_exe()?, dir };
        let (pairs, bandwidth, rtt) = (args.pairs, args.bandwidth, args.rtt.as_micros());
        testbed.lab(&format!(
            "up --detach --nodes-per-site {pairs} --bandwidth {bandwidth} --rtt {rtt}us \
             --jitter {}us --journal-size {JOURNAL_SIZE}",
            args.jitter.as_micros()
        ))?;
        if let Some(cap) = args.cap {
            testbed.admin(&format!("resync cap {cap}"))?;
        }
        Ok(testbed)
    }

    pub(super) fn site(&self, name: &str) -> anyhow::Result<Site> {
        let gateways = Lab::read(self.dir.path(), &self.binary)?.gateways(true).into_iter();
        let addresses = gateways.filter(|it| it.site == name).map(|it| it.address).collect();
        Ok(Site { name: name.to_owned(), addresses })
    }

    pub(super) fn groups(&self) -> anyhow::Result<Vec<Group>> {
        #[derive(Deserialize)]
        struct Status {
            groups: Vec<Group>,
        }
        Ok(serde_json::from_slice::<Status>(&self.admin("status --json")?)?.groups)
    }

    pub(super) fn read_link(&self) -> anyhow::Result<Reading> {
        Ok(serde_json::from_slice(&self.lab("link-stats --json")?)?)
    }

    /// Takes the lab's files out of the page cache. One that has just been replaced is passed over.
    pub(super) fn evict(&self) {
        let files = self.files().filter(|path| path.is_file());
        for file in files.filter_map(|path| fs::File::open(path).ok()) {
            file.sync_data().ok();
            fadvise(file, 0, None, Advice::DontNeed).ok();
        }
    }

    fn files(&self) -> impl Iterator<Item = PathBuf> + use<> {
        let files = entries(self.dir.path()).flat_map(|folder| entries(&folder));
        files.flat_map(|file_or_lane| entries(&file_or_lane).chain([file_or_lane]))
    }

    /// Runs `twinsite lab WORDS`.
    pub(super) fn lab(&self, words: &str) -> anyhow::Result<Vec<u8>> {
        self.run(&format!("lab {words}"), "--dir")
    }

    /// Runs `twinsite WORDS`.
    pub(super) fn admin(&self, words: &str) -> anyhow::Result<Vec<u8>> {
        self.run(words, "--lab")
    }

    fn run(&self, words: &str, dir_flag: &str) -> anyhow::Result<Vec<u8>> {
        let mut command = Command::new(&self.binary);
        command.args(words.split_whitespace()).arg(dir_flag).arg(self.dir.path());
        let output = command.output().with_context(|| format!("cannot run `{words}`"))?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{words}` failed: {}", said.trim());
        Ok(output.stdout)
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        if let Err(error) = self.lab("down") {
            tracing::warn!("the lab did not stop cleanly: {error:#}");
        }
        // A file system that discards each extent as it frees it takes minutes over scattered
        // blocks, so the files are deleted in parallel.
        let files = self.files();
        thread::scope(|scope| files.for_each(|file| _ = scope.spawn(|| fs::remove_file(file))));
    }
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}
