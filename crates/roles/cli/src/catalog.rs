//! `twinsite catalog`.

use std::collections::HashSet;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde_json::{Value, json};
use twinsite_api::Name;
use twinsite_api::admin::{Adopt, Client, Restored};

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
    /// Take in the groups and volumes that the nodes hold and that no backup lists. Removes nothing.
    ///
    /// Volumes get the names and attachments that the running gateways know. Groups, and volumes
    /// that no gateway knows, are named by their ids.
    Adopt {
        /// Leave unlisted the volumes that another group claims too, so that they block no command.
        /// They keep their data, and a later `restore` or `adopt` can still take them in.
        /// Also stop waiting for the unknown nodes of a group that only a witness has.
        // It is off because an honest volume could be left unlisted. Use it after a thief's
        // removal. No gain was measured. See `journal/bugs/new-invented-group-blocks-commands.md`.
        #[arg(long)]
        ignore_contested: bool,
        /// Let new volumes have any name, although some volume is called by its id. The hosts of a
        /// gateway that later returns with that volume's former name may then be given a new volume.
        // It is off because those hosts would read zeros. Use it once those gateways are gone for
        // good. No gain was measured. See `journal/bugs/new-name-given-out-after-adoption.md`.
        #[arg(long)]
        give_up_names: bool,
        #[command(flatten)]
        format: Format,
    },
    /// Stop missing a gateway that has been retired. It is listed again if it ever calls.
    ForgetGateway {
        name: Name,
        #[command(flatten)]
        format: Format,
    },
}

pub(crate) fn run(client: &Client, command: Command) -> anyhow::Result<()> {
    match command {
        Command::Backup { file, format } => {
            let (backup, name) = (client.back_up_catalog()?, file.display());
            let kept = keep_if_it_knows_more(&file, &backup)
                .and_then(|kept| save(&file, &backup).map(|()| kept))
                .with_context(|| format!("cannot write {name}"))?;
            format.print(&json!({"file": file, "earlier_backup": kept}), |_| match &kept {
                None => format!("Saved the catalog in {name}."),
                Some(kept) => format!(
                    "Saved the catalog in {name}. The backup that was there lists groups or volumes \
                     that this catalog does not know of, so it is kept as {}.",
                    kept.display()
                ),
            })
        }
        Command::Restore { file, format } => {
            let backup = std::fs::read(&file);
            let backup = backup.with_context(|| format!("cannot read {}", file.display()))?;
            let backup = encoding_rs::UTF_8.decode(&backup).0.into_owned().into_bytes();
            format
                .print(&client.restore_catalog(backup)?, |restored| describe("Restored", restored))
        }
        Command::Adopt { ignore_contested, give_up_names, format } => {
            let adopted = client.adopt(Adopt { ignore_contested, give_up_names })?;
            format.print(&adopted, |adopted| describe("Adopted", adopted))
        }
        Command::ForgetGateway { name, format } => {
            client.forget_gateway(&name)?;
            format.print(&json!({"forgotten": name}), |_| format!("Forgot gateway {name}."))
        }
    }
}

fn describe(verb: &str, &Restored { groups, volumes, stopped_groups }: &Restored) -> String {
    let (groups, volumes) = (count(groups as u64, "group"), count(volumes as u64, "volume"));
    match stopped_groups {
        0 => format!("{verb} {groups} and {volumes}."),
        stopped => format!(
            "{verb} {groups} and {volumes}. Stopped {} that had missed a promotion and served old \
             data; `twinsite status` says what to do.",
            count(stopped as u64, "group")
        ),
    }
}

/// Gives the backup at `path` a second name if it lists anything that `new` neither lists nor knows
/// to be deleted. A manager cannot tell that its catalog is old while it does not hear the nodes.
fn keep_if_it_knows_more(path: &Path, new: &[u8]) -> std::io::Result<Option<PathBuf>> {
    let old = match std::fs::read(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        old => old?,
    };
    let ((listed, _), (still_listed, deleted)) = (ids(&old), ids(new));
    if listed.iter().all(|id| still_listed.contains(id) || deleted.contains(id)) {
        return Ok(None);
    }
    let numbered = |number: u64| PathBuf::from(format!("{}.{number}", path.display()));
    let kept = (1..).map(numbered).find(|it| !it.exists()).expect("some number is free");
    save(&kept, &old).map(|()| Some(kept))
}

/// The ids of the groups and volumes that a backup lists, and of those that it knows to be deleted.
fn ids(backup: &[u8]) -> (HashSet<String>, HashSet<String>) {
    fn items(list: &Value) -> impl Iterator<Item = &Value> {
        list.as_array().into_iter().flatten()
    }
    let id = |id: &Value| (!id.is_null()).then(|| id.to_string());
    let backup: Value =
        serde_json::from_str(&encoding_rs::UTF_8.decode(backup).0).unwrap_or_default();
    let (mut listed, mut deleted) = (HashSet::new(), HashSet::new());
    for record in items(&backup["records"]) {
        let (group, tombstone) = (&record["group"], &record["tombstone"]);
        listed.extend(id(&group["id"]));
        listed.extend(items(&group["volumes"]).filter_map(|it| id(&it["spec"]["id"])));
        deleted.extend(id(&tombstone["id"]));
        let volumes = items(&group["deleted_volumes"]).chain(items(&tombstone["deleted_volumes"]));
        deleted.extend(volumes.filter_map(|it| id(&it[0])));
    }
    (listed, deleted)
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

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::ids::GroupId;

    use super::*;

    #[test]
    fn a_backup_that_lists_what_its_successor_has_forgotten_is_kept() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("backup");
        let backup = |record: Value| json!({"records": [record]}).to_string().into_bytes();
        let id = GroupId(u128::MAX);
        let good = backup(json!({"group": {"id": id, "volumes": [{"spec": {"id": 2}}]}}));
        assert_eq!(keep_if_it_knows_more(&path, &good).unwrap(), None);
        save(&path, &good).unwrap();

        let deleted = backup(json!({"tombstone": {"id": id, "deleted_volumes": [[2, "v"]]}}));
        assert_eq!(keep_if_it_knows_more(&path, &deleted).unwrap(), None);
        let forgotten = backup(json!({"group": {"id": id, "volumes": []}}));
        let kept = keep_if_it_knows_more(&path, &forgotten).unwrap().unwrap();
        assert_eq!(std::fs::read(kept).unwrap(), good);

        let utf_16 = good.iter().flat_map(|byte| [*byte, 0]);
        for marked in [
            [b"\xef\xbb\xbf", &good[..]].concat(),
            [0xff, 0xfe].into_iter().chain(utf_16).collect(),
        ] {
            save(&path, &marked).unwrap();
            assert!(keep_if_it_knows_more(&path, &forgotten).unwrap().is_some());
        }

        save(&path, &forgotten).unwrap();
        assert_eq!(keep_if_it_knows_more(&path, &deleted).unwrap(), None);
        assert!(keep_if_it_knows_more(&path, &backup(json!({}))).unwrap().is_some());
    }
}
