//! The cache of the nodes that the manager has told of, from which a process starts without it.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::NodeEntry;

/// What a `peers_file` holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peers {
    pub nodes: Vec<NodeEntry>,
}

impl Peers {
    /// A file that is missing or damaged counts as empty, and the manager fills it again. A wrong
    /// address does no harm, since every peer must show its certificate.
    pub fn load(file: &Path) -> Peers {
        crate::parse(file).unwrap_or_default()
    }

    pub fn text(&self) -> String {
        toml::to_string(self).expect("nodes are plain data")
    }

    /// Adds those that `nodes` lacks.
    pub fn add_to(mut self, nodes: &mut Vec<NodeEntry>) {
        self.nodes.retain(|cached| nodes.iter().all(|it| it.id != cached.id));
        nodes.append(&mut self.nodes);
    }
}
