//! A generation that has been written to disk, and whose memory is freed gradually as the next one
//! grows.
//!
//! Freeing it all at once, on any thread, would leave the allocator milliseconds of work to do on
//! the thread that handles writes.

use std::sync::Arc;

use twinsite_protocol::types::extent::SECTOR;

use super::Generation;

/// About this many bytes are freed together, so that their misses of the cache overlap.
const STEP: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct FlushedGeneration {
    generation: Option<Arc<Generation>>,
    owed: u64,
}

impl FlushedGeneration {
    pub(super) fn new(generation: Option<Arc<Generation>>) -> FlushedGeneration {
        FlushedGeneration { generation, owed: 0 }
    }

    /// Frees about as much as a patch of `bytes` takes, unless a read still uses the generation.
    pub(super) fn release(&mut self, bytes: u64) {
        self.owed += bytes.max(SECTOR);
        if self.owed < STEP {
            return;
        }
        let mut owed = std::mem::take(&mut self.owed);
        let Some(generation) = self.generation.as_mut().and_then(Arc::get_mut) else { return };
        while let Some(mut layer) = generation.last_entry().filter(|_| owed > 0) {
            match layer.get_mut().pop() {
                Some(patch) => {
                    owed =
                        owed.saturating_sub(patch.write.payload().min(patch.extent.len).max(SECTOR))
                }
                None => drop(layer.swap_remove()),
            }
        }
    }
}
