//! Finds a node's files, in whichever of its lanes they lie.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use super::Lab;

impl Lab {
    /// The folders of a node's lanes, in order.
    pub(crate) fn lanes(&self, node: &str) -> Vec<PathBuf> {
        let first = self.path(&format!("lab/{node}"));
        let others = (1..).map(|lane| first.join(format!("lane-{lane}")));
        [first.clone()].into_iter().chain(others.take_while(|it| it.exists())).collect()
    }

    /// The files of this name in all of a node's lanes. There must be one, so that no test that
    /// harms them passes without having done so.
    #[track_caller]
    pub(crate) fn files(&self, node: &str, name: &str) -> Vec<PathBuf> {
        let all = self.lanes(node).into_iter().map(|lane| lane.join(name));
        let files = Vec::from_iter(all.filter(|file| file.exists()));
        assert!(!files.is_empty(), "{node} has no {name}");
        files
    }

    /// The space that a node's data files take.
    pub(crate) fn stored_bytes(&self, node: &str) -> u64 {
        let files = self.lanes(node).into_iter().filter_map(|it| it.join("data.0").metadata().ok());
        files.map(|file| file.blocks() * 512).sum()
    }

    /// The data file and the offset at which a node has stored a block.
    pub(crate) fn find_block(&self, node: &str, block: &[u8]) -> Option<(PathBuf, u64)> {
        self.lanes(node).into_iter().map(|lane| lane.join("data.0")).find_map(|file| {
            let index = fs::read(&file).ok()?.chunks(4096).position(|it| it == block)?;
            Some((file, index as u64 * 4096))
        })
    }
}
