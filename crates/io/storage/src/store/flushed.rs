//! A generation that has been written to disk, and whose memory is freed gradually as the next one
//! grows.
//!
//! Freeing it all at once, on any thread, would leave the allocator milliseconds of work to do on
//! the thread that handles writes.

use std::sync::Arc;

use super::Generation;

#[derive(Default)]
pub(super) struct FlushedGeneration(Option<Arc<Generation>>);

impl FlushedGeneration {
    pub(super) fn new(generation: Option<Arc<Generation>>) -> FlushedGeneration {
        FlushedGeneration(generation)
    }

    /// Frees about `bytes`, and at least one patch, unless a read still uses the generation.
    pub(super) fn release(&mut self, bytes: u64) {
        let Some(generation) = self.0.as_mut().and_then(Arc::get_mut) else { return };
        let mut freed = 0;
        while let Some(mut layer) = generation.last_entry().filter(|_| freed < bytes.max(1)) {
            match layer.get_mut().pop() {
                Some(patch) => freed += patch.write.payload().clamp(1, patch.extent.len),
                None => drop(layer.swap_remove()),
            }
        }
    }
}
