//! Lets the two halves of a copy work at once.

use std::sync::mpsc::sync_channel;

use anyhow::{Result, anyhow};

/// Runs `first` on this thread and `second` on another. `second` gets what `first` passes on, in order, and at
/// most one item waits between them. If `second` fails, its error is the one returned.
pub(crate) fn relay<T: Send>(
    first: impl FnOnce(&mut dyn FnMut(T) -> Result<()>) -> Result<()>,
    second: impl FnMut(T) -> Result<()> + Send,
) -> Result<()> {
    let (sender, items) = sync_channel(1);
    std::thread::scope(|scope| {
        let second = scope.spawn(|| items.into_iter().try_for_each(second));
        let first =
            first(&mut move |item| sender.send(item).map_err(|_| anyhow!("the copying has ended")));
        second.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).and(first)
    })
}
