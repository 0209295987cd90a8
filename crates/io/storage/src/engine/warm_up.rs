//! Touches the memory that generations will take, so that the thread that takes writes need not.
//! It relies on an allocator that keeps what is freed. See `journal/fresh-memory.md`.

use std::hint::black_box;

const STEP: u64 = 1 << 20;

/// A generation with this many changes shows that the node has work. An idle one stays small.
const BUSY: u64 = 2000;

/// Two generations hold at most a ring's worth, and less by whatever was rewritten.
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
        // Without it, the first writes are only slower.
        std::thread::Builder::new().name("warm-up".into()).spawn(touch).ok();
    }
}
