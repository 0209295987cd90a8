//! The allocator. See `journal/fresh-memory.md`.

/// The system's took a quarter of a node's time in a stampede.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const NEVER: std::ffi::c_long = -1;

/// For the roles on a write's path, whose memory is bounded anyway. In a virtual machine, memory
/// that was given back costs more to touch again than the rest of the write.
#[allow(unsafe_code)]
pub(crate) fn keep_what_is_touched() {
    // SAFETY: setting an option races only with other threads, and none has been started yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, NEVER) };
}

/// A fresh one stops a thread for several round trips. A node touches its own ahead of need.
pub(crate) fn refuse_huge_pages() {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot turn huge pages off");
    }
}

#[cfg(test)]
mod tests {
    #[test]
    #[allow(unsafe_code)]
    fn the_option_is_the_one_that_waits_a_second_by_default() {
        // SAFETY: no test sets an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY) }, 1000);
    }
}
