//! What is where in a lab's folder.
//!
//! ```text
//! lab.json      for everybody else to read
//! state.json    the lab's own record
//! config/       each process's settings, cuts and disk faults
//! credentials/  the authority, each process's credential, an admin's, a viewer's, and the API's tokens
//!   etcd/       etcd's own authority, and what it has given its members and the managers
//! keys/         the master key of each node that encrypts
//! logs/         each process's output
//! run/NAME/     each gateway's Unix socket, and what it keeps beside that
//! NAME/         each process's disk
//! ```

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::Serialize;

use crate::manifest::Manifest;
use crate::plan::{Member, Role};

#[derive(Clone)]
pub(crate) struct Folder(PathBuf);

impl Folder {
    /// Makes the path absolute, since it is handed to processes and written into files.
    pub(crate) fn at(dir: &Path) -> io::Result<Folder> {
        dir.canonicalize().map(Folder)
    }

    pub(crate) fn path(&self) -> &Path {
        &self.0
    }

    /// Keeps other commands out until the result is dropped.
    pub(crate) fn lock(&self) -> anyhow::Result<File> {
        let lock = File::open(&self.0).and_then(|folder| folder.lock().map(|()| folder));
        lock.with_context(|| format!("cannot lock {self}"))
    }

    pub(crate) fn is_empty(&self) -> anyhow::Result<bool> {
        let mut entries = fs::read_dir(&self.0).with_context(|| format!("cannot list {self}"))?;
        Ok(entries.all(|entry| entry.is_ok_and(|entry| entry.file_name() == "lost+found")))
    }

    pub(crate) fn state(&self) -> PathBuf {
        self.0.join("state.json")
    }

    pub(crate) fn manifest(&self) -> PathBuf {
        self.0.join(Manifest::FILE)
    }

    pub(crate) fn disk(&self, member: &Member) -> PathBuf {
        self.0.join(&member.name)
    }

    pub(crate) fn disk_is_used(&self, member: &Member) -> bool {
        fs::read_dir(self.disk(member)).is_ok_and(|mut entries| entries.next().is_some())
    }

    pub(crate) fn config(&self, member: &Member) -> PathBuf {
        self.0.join(format!("config/{}.toml", member.name))
    }

    pub(crate) fn credentials(&self) -> PathBuf {
        self.0.join("credentials")
    }

    pub(crate) fn credential(&self, name: &str) -> PathBuf {
        self.credentials().join(format!("{name}.pem"))
    }

    pub(crate) fn master_key(&self, member: &Member) -> PathBuf {
        self.0.join(format!("keys/{}.key", member.name))
    }

    pub(crate) fn viewer_token(&self) -> PathBuf {
        self.credentials().join("viewer-token")
    }

    pub(crate) fn etcd_credentials(&self) -> PathBuf {
        self.credentials().join("etcd")
    }

    /// A file for a manager, and a folder for a member of etcd.
    pub(crate) fn etcd_credential(&self, member: &Member) -> PathBuf {
        let extension = if member.role == Role::Manager { "pem" } else { "" };
        self.etcd_credentials().join(&member.name).with_extension(extension)
    }

    pub(crate) fn token(&self) -> PathBuf {
        self.credentials().join("token")
    }

    pub(crate) fn cuts(&self, member: &Member) -> PathBuf {
        self.0.join(format!("config/{}.cuts.json", member.name))
    }

    pub(crate) fn disk_faults(&self, member: &Member) -> PathBuf {
        self.0.join(format!("config/{}.disk-faults.json", member.name))
    }

    pub(crate) fn log(&self, member: &Member) -> PathBuf {
        self.0.join(format!("logs/{}.log", member.name))
    }

    pub(crate) fn run(&self) -> PathBuf {
        self.0.join("run")
    }

    pub(crate) fn make_subfolders(&self) -> anyhow::Result<()> {
        let made = ["config", "credentials", "logs", "run"]
            .iter()
            .try_for_each(|sub| fs::create_dir_all(self.0.join(sub)));
        made.with_context(|| format!("cannot write in {self}"))
    }
}

impl std::fmt::Display for Folder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.display().fmt(f)
    }
}

/// A reader sees the old contents or the new. Writers must hold a lock.
pub(crate) fn replace(path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    if fs::read(path).is_ok_and(|old| old == contents) {
        return Ok(());
    }
    let draft = path.with_extension("draft");
    let written = File::create(&draft).and_then(|mut file| file.write_all(contents));
    let replaced = written.and_then(|()| fs::rename(&draft, path));
    replaced.with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn replace_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    replace(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}
