//! The allocator. See `journal/fresh-memory.md`.

use std::ffi::c_long;
use std::time::Duration;
use std::{fs, io, thread};

/// The system's took a quarter of a node's time in a stampede.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// In effect never. Told so outright, the allocator would not even purge when it is asked to.
const A_YEAR_MS: c_long = 365 * 24 * 3600 * 1000;
const NEVER: c_long = -1;
const BETWEEN_BURSTS_MS: c_long = 30_000;

/// More than a gateway needs for a steady stream of the largest requests.
const GATEWAY_KEEPS: u64 = 256 << 20;
const SURPLUS_PERIOD: Duration = Duration::from_secs(5);

/// A node keeps what it has touched, which is bounded anyway. In a virtual machine, memory that was
/// given back costs more to touch again than the rest of the write.
///
/// Call it before any thread is started.
pub(crate) fn tune_for_node() {
    set_purge_delay(NEVER);
}

/// A gateway does the same, but for the surplus that hosts which stall can make it take.
///
/// Call it before any thread is started.
pub(crate) fn tune_for_gateway() {
    set_purge_delay(A_YEAR_MS);
}

/// Keeps a gateway off huge pages, and gives its surplus back.
pub(crate) fn tend_gateway() -> io::Result<()> {
    // A fresh one stops a thread for several round trips. A node touches its own ahead of need.
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot turn huge pages off");
    }
    thread::Builder::new().name("surplus".into()).spawn(give_back_surplus).map(drop)
}

/// A manager or a witness works in bursts, and should not fault the same memory in for each.
///
/// Call it before any thread is started.
pub(crate) fn tune_for_bursts() {
    set_purge_delay(BETWEEN_BURSTS_MS);
}

#[allow(unsafe_code)]
fn set_purge_delay(millis: c_long) {
    // SAFETY: setting an option races only with other threads, and none has been started yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, millis) };
}

#[allow(unsafe_code)]
fn give_back_surplus() {
    loop {
        thread::sleep(SURPLUS_PERIOD);
        if resident_bytes().is_some_and(|resident| resident > GATEWAY_KEEPS) {
            // SAFETY: any thread may collect at any time, and only free memory is given back.
            unsafe { libmimalloc_sys::mi_collect(true) };
        }
    }
}

fn resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(resident.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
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
