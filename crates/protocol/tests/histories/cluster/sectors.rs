//! Damage to the nodes' stores, and what those hold.

use std::ops::Range;

use twinsite_protocol::types::extent::{Content, Piece, SECTOR};
use twinsite_protocol::types::ids::NodeId;

use super::Cluster;
use super::store::{self, Sectors};

impl Cluster {
    /// Loses the data of these blocks, but not their checksums.
    pub(crate) fn rot_data(&mut self, node: NodeId, blocks: Range<u64>) {
        blocks.for_each(|block| self.rot_sectors_of(node, block, u8::MAX));
    }

    /// The same for one block, of which only the sectors with a bit in `spoilt` change on the disk.
    pub(crate) fn rot_sectors_of(&mut self, node: NodeId, block: u64, spoilt: u8) {
        self.hosts[node.0 as usize].store.rot_data(block, spoilt);
    }

    /// Loses the sectors with their checksums, as the loss of an index page does.
    pub(crate) fn rot(&mut self, node: NodeId, sectors: Range<u64>) {
        let image = &mut self.hosts[node.0 as usize].store.image;
        image.range_mut(sectors).for_each(|(_, value)| *value = None);
    }

    pub(crate) fn fail_reads(&mut self, node: NodeId, sectors: Range<u64>) {
        self.rot(node, sectors);
        self.hosts[node.0 as usize].fails_reads = true;
    }

    /// Makes sectors readable again, with the value that they had.
    pub(crate) fn mend(&mut self, node: NodeId, sectors: Range<u64>, value: u8) {
        self.hosts[node.0 as usize].store.image.extend(sectors.map(|it| (it, Some(value))));
    }

    /// The same for sectors that the store keeps.
    pub(crate) fn mend_kept(&mut self, node: NodeId, sectors: Range<u64>, value: u8) {
        for kept in self.hosts[node.0 as usize].store.kept.values_mut() {
            kept.range_mut(sectors.clone()).for_each(|(_, it)| *it = Some(value));
        }
    }

    pub(crate) fn kept_sectors(&self, node: NodeId) -> usize {
        self.hosts[node.0 as usize].store.kept.values().map(Sectors::len).sum()
    }

    pub(crate) fn fail_staged_reads(&mut self, node: NodeId, sectors: Range<u64>) {
        let host = &mut self.hosts[node.0 as usize];
        let content = Content::Lost((sectors.end - sectors.start) * SECTOR);
        host.store.staged.push(Piece { offset: sectors.start * SECTOR, content });
        host.fails_reads = true;
    }

    /// As in the real store, this takes the sectors of the block that were never written too.
    pub(crate) fn rot_block(&mut self, node: NodeId, first_sector: u64) {
        let image = &mut self.hosts[node.0 as usize].store.image;
        image.extend((first_sector..first_sector + 8).map(|sector| (sector, None)));
    }

    /// Whether the node's own store has `value` in all these sectors.
    pub(crate) fn holds(&self, node: NodeId, mut sectors: Range<u64>, value: u8) -> bool {
        let image = &self.hosts[node.0 as usize].store.image;
        sectors.all(|sector| image.get(&sector) == Some(&Some(value)))
    }

    /// The sectors that the node has saved as diverged data, with their values.
    pub(crate) fn diverged(&self, node: NodeId) -> Vec<(u64, Option<u8>)> {
        self.hosts[node.0 as usize].diverged.clone().into_iter().collect()
    }

    pub(crate) fn diverged_end(&self, node: NodeId) -> u64 {
        self.hosts[node.0 as usize].diverged_end
    }

    /// Whether the node's staged layer has `value` in all these sectors.
    pub(crate) fn has_staged(&self, node: NodeId, mut sectors: Range<u64>, value: u8) -> bool {
        let mut layer = Sectors::new();
        self.hosts[node.0 as usize].store.staged.iter().for_each(|it| store::write(&mut layer, it));
        sectors.all(|sector| layer.get(&sector) == Some(&Some(value)))
    }

    pub(crate) fn has_set_aside(&self, node: NodeId) -> bool {
        !self.hosts[node.0 as usize].store.set_aside.is_empty()
    }
}
