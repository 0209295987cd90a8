//! The directory on disk, from which a gateway starts while the manager is down.

use std::io;
use std::path::{Path, PathBuf};

use twinsite_api::sync::{Changed, Directory};

use super::saver::Saver;
use crate::{checksummed, format_12};

const FILE: &str = "directory-6";

/// A directory that has only the snapshots, which change far more often.
const SNAPSHOTS_FILE: &str = "snapshots-1";

pub(super) struct Cache {
    dir: PathBuf,
    volumes: Saver,
    snapshots: Saver,
}

impl Cache {
    pub(super) fn open(dir: &Path) -> io::Result<(Cache, Directory)> {
        let (volumes, snapshots) =
            (Saver::start("save-directory")?, Saver::start("save-snapshots")?);
        Ok((Cache { dir: dir.into(), volumes, snapshots }, load(dir)?))
    }

    /// Replaces each file atomically.
    pub(super) fn save(&self, directory: &Directory, changed: Changed) {
        let save = |saver: &Saver, file, part: Directory| {
            let path = self.dir.join(file);
            if let Err(error) = saver.run(move || checksummed::save(&path, &part)) {
                tracing::warn!(%error, "cannot cache the directory");
            }
        };
        if changed.volumes {
            save(
                &self.volumes,
                FILE,
                Directory { snapshots: Default::default(), ..directory.clone() },
            );
        }
        if changed.snapshots {
            let snapshots = directory.snapshots.clone();
            save(&self.snapshots, SNAPSHOTS_FILE, Directory { snapshots, ..Default::default() });
        }
    }
}

pub(super) fn exists(dir: &Path) -> bool {
    dir.join(FILE).exists()
}

/// A file that is missing or damaged counts as empty. The manager fills it again.
fn load(dir: &Path) -> io::Result<Directory> {
    let load = |file| checksummed::load::<Directory>(&dir.join(file), &format_12::DIRECTORY);
    Ok(Directory { snapshots: load(SNAPSHOTS_FILE)?.snapshots, ..load(FILE)? })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gateway::directory::tests::directory_of;

    #[test]
    fn a_cache_comes_back_whole_or_not_at_all() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(load(dir.path()).unwrap(), Directory::default());
        let mut directory = directory_of(&[("v", 1)]);
        directory.snapshots.insert(directory.volumes["v"].address.group, Default::default());
        Cache::open(dir.path())
            .unwrap()
            .0
            .save(&directory, Changed { volumes: true, snapshots: true });
        assert_eq!(load(dir.path()).unwrap(), directory);

        std::fs::remove_file(dir.path().join(SNAPSHOTS_FILE)).unwrap();
        let good = std::fs::read(dir.path().join(FILE)).unwrap();
        for at in 0..good.len() {
            let mut flipped = good.clone();
            flipped[at] ^= 1;
            for damaged in [&flipped, &good[..at]] {
                std::fs::write(dir.path().join(FILE), damaged).unwrap();
                assert_eq!(load(dir.path()).unwrap(), Directory::default());
            }
        }
    }
}
