//! `twinsite catalog`.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde_json::json;
use twinsite_api::admin::Client;

use crate::output::{Format, count};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Save the list of groups and volumes, and where they are. It holds the groups' secret keys, but
    /// none of their data.
    Backup {
        file: PathBuf,
        #[command(flatten)]
        format: Format,
    },
    /// Bring back the groups and volumes of a backup that the catalog has lost. Removes nothing.
    Restore {
        file: PathBuf,
        #[command(flatten)]
        format: Format,
    },
}

pub(crate) fn run(client: &Client, command: Command) -> anyhow::Result<()> {
    match command {
        Command::Backup { file, format } => {
            let (backup, name) = (client.back_up_catalog()?, file.display());
            save(&file, &backup).with_context(|| format!("cannot write {name}"))?;
            format.print(&json!({"file": file}), |_| format!("Saved the catalog in {name}."))
        }
        Command::Restore { file, format } => {
            let backup = std::fs::read(&file);
            let backup = backup.with_context(|| format!("cannot read {}", file.display()))?;
            format.print(&client.restore_catalog(backup)?, |restored| {
                let groups = count(restored.groups as u64, "group");
                format!("Restored {groups} and {}.", count(restored.volumes as u64, "volume"))
            })
        }
    }
}

/// Writes the file atomically, so that an earlier backup at `path` stays intact until the new one
/// is durable.
fn save(path: &Path, contents: &[u8]) -> std::io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().ok_or(std::io::ErrorKind::IsADirectory)?;
    let mut draft = tempfile::NamedTempFile::new_in(folder)?;
    draft.write_all(contents)?;
    draft.as_file().sync_all()?;
    draft.persist(&path)?;
    File::open(folder)?.sync_all()
}
