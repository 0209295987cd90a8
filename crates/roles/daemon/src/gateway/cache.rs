//! The directory on disk, from which a gateway starts while the manager is down.

use std::io;
use std::path::Path;

use twinsite_api::sync::Directory;

use crate::{checksummed, format_12};

const FILE: &str = "directory-6";

/// A cache that is missing or damaged counts as empty. The manager fills it again.
pub(super) fn load(dir: &Path) -> io::Result<Directory> {
    checksummed::load(&dir.join(FILE), &format_12::DIRECTORY)
}

/// Replaces the cache atomically.
pub(super) fn save(dir: &Path, directory: &Directory) -> io::Result<()> {
    checksummed::save(&dir.join(FILE), directory)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gateway::directory::tests::directory_of;

    #[test]
    fn a_cache_comes_back_whole_or_not_at_all() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(load(dir.path()).unwrap(), Directory::default());
        let directory = directory_of(&[("v", 1)]);
        save(dir.path(), &directory).unwrap();
        assert_eq!(load(dir.path()).unwrap(), directory);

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
