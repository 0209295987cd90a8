//! Pre-faults the memory that the store's generations will use, so that the thread that handles
//! writes takes no page faults. It relies on an allocator that keeps freed memory. See
//! `journal/fresh-memory.md`.

use std::hint::black_box;

const STEP: u64 = 1 << 20;

/// The number of unsaved changes that triggers the warm-up. An idle node never reaches it, and
/// stays small.
const BUSY: u64 = 2000;

/// The bytes to pre-fault, or `None` once that is done. Two generations together hold at most as
/// much as the journal's ring, and less if blocks were rewritten.
pub(super) struct WarmUp(Option<u64>);

impl WarmUp {
    pub(super) fn new(journal_bytes: u64) -> WarmUp {
        WarmUp(Some(journal_bytes / 4 * 3))
    }

    pub(super) fn consider(&mut self, unsaved: u64) {
        let Some(bytes) = self.0.take_if(|_| unsaved >= BUSY) else { return };
        let touch = move || {
            black_box((0..bytes / STEP).map(|_| vec![1u8; STEP as usize]).collect::<Vec<_>>());
        };
        // If the thread cannot start, the first writes are merely slower.
        std::thread::Builder::new().name("warm-up".into()).spawn(touch).ok();
    }
}
