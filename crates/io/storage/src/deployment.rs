//! The file that says which deployment a folder belongs to. Ids and formats are alike in all of them, so
//! nothing else would show that a disk is left from another.
//!
//! It has a line for each of the deployment's names, with a checksum. A line that fails it is ignored, and
//! a folder that names no deployment joins the first that uses it. So damage never keeps a process from starting.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::checksum;
use crate::disk::{Disk, DiskError, FileDisk, FileId, Patience, salvage};
use crate::error::OpenError;
use crate::folder::ClaimError;

/// The length of the file. It is written in place, and one sector is never torn.
const LEN: usize = 512;

/// A folder that is known not to be another deployment's.
#[must_use = "the folder must be marked"]
pub struct OwnFolder {
    path: PathBuf,
    /// What the file should say, unless it does.
    unwritten: Option<String>,
}

impl OwnFolder {
    /// Checks the folder against the names in the process's credential. It changes nothing.
    pub fn check(path: &Path, names: &BTreeSet<String>) -> Result<OwnFolder, ClaimError> {
        let refuse = |reason| ClaimError { path: path.into(), reason };
        let found = read(path).map_err(|error| refuse(error.into()))?;
        if let (Some(theirs), Some(ours)) = (found.first(), names.first())
            && found.is_disjoint(names)
        {
            let (found, expected) = (theirs.clone(), ours.clone());
            return Err(refuse(OpenError::WrongDeployment { found, expected }));
        }
        let all = names.iter().chain(found.difference(names));
        let unwritten = (!names.is_subset(&found)).then(|| all.map(|it| line(it) + "\n").collect());
        Ok(OwnFolder { path: path.into(), unwritten })
    }

    /// Marks the folder, which must have been claimed meanwhile. That fails on a bad sector, since the
    /// kernel reads a block before it writes part of it.
    pub fn mark(self) {
        let Some(text) = self.unwritten else { return };
        let (disk, text) = (&mut FileDisk::new(&self.path), format!("{:\n<LEN$}", text.repeat(2)));
        let marked = disk
            .write_at(FileId::Deployment, 0, &text.as_bytes()[..LEN])
            .and_then(|()| disk.sync(FileId::Deployment))
            .and_then(|()| disk.sync_folder());
        if let Err(error) = marked {
            tracing::warn!(%error, "the folder does not name its deployment; delete that file and restart");
        }
    }
}

fn read(path: &Path) -> Result<BTreeSet<String>, DiskError> {
    let mut bytes = [0; LEN];
    if path.join(FileId::Deployment.to_string()).is_file() {
        let disk = &mut FileDisk::new(path);
        salvage(disk, FileId::Deployment, 0, &mut bytes, LEN, Patience::Normal)?;
    }
    let name = |it: &str| Some(it.rsplit_once(' ')?.0.to_owned()).filter(|name| line(name) == it);
    Ok(String::from_utf8_lossy(&bytes).lines().filter_map(name).collect())
}

fn line(name: &str) -> String {
    format!("{name} {:016x}", checksum::of_bytes(0, name.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(path: &Path, names: &[&str]) -> Result<(), ClaimError> {
        OwnFolder::check(path, &names.iter().map(|it| it.to_string()).collect())
            .map(OwnFolder::mark)
    }

    #[test]
    fn a_folder_learns_the_names_that_come_with_one_it_knows_and_refuses_others() {
        let dir = tempfile::tempdir().unwrap();
        let steps: [(&[_], _); 5] =
            [(&["a"], true), (&["b"], false), (&["a", "b"], true), (&["b"], true), (&["c"], false)];
        for (names, is_accepted) in steps {
            assert_eq!(open(dir.path(), names).is_ok(), is_accepted, "{names:?}");
        }
    }

    #[test]
    fn a_file_that_can_be_neither_read_nor_written_stops_nothing() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::create_dir(dir.path().join("deployment")).unwrap();
        open(dir.path(), &["a"]).unwrap();
    }

    #[test]
    fn no_flipped_bit_refuses_the_folders_own_deployment() {
        let dir = tempfile::tempdir().unwrap();
        open(dir.path(), &["twinsite 1"]).unwrap();
        let file = dir.path().join("deployment");
        let intact = std::fs::read(&file).unwrap();
        for bit in 0..8 * 64 {
            let mut bytes = intact.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&file, bytes).unwrap();
            assert!(OwnFolder::check(dir.path(), &["twinsite 1".into()].into()).is_ok());
        }
    }
}
