//! The allocator. See `journal/fresh-memory.md`.

mod shared_heap;

use std::alloc::{GlobalAlloc, Layout};
use std::collections::BTreeSet;
use std::ffi::c_long;
use std::hint::black_box;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use mimalloc::MiMalloc;
use rustix::mm::{Advice, madvise};

/// The system's alone took a quarter of a node's time in a stampede.
#[global_allocator]
static ALLOCATOR: shared_heap::Allocator = shared_heap::Allocator;

/// `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// In effect never. Told so outright, the allocator would not even purge when it is asked to.
const A_YEAR_MS: c_long = 365 * 24 * 3600 * 1000;
const NEVER: c_long = -1;
const BETWEEN_BURSTS_MS: c_long = 30_000;

/// More than a gateway needs for a steady stream of the largest requests.
const GATEWAY_KEEPS: u64 = 256 << 20;
const SURPLUS_PERIOD: Duration = Duration::from_secs(5);

/// How much memory a busy node keeps touched beyond what it uses. That covers a fresh part of the
/// allocator's arena for each size of object.
const TOUCHED_AHEAD: usize = 128 << 20;
const TOUCH_STEP: usize = 2 << 20;
const TOUCH_PERIOD: Duration = Duration::from_millis(50);
const CALM_TOUCH_PERIOD: Duration = Duration::from_millis(250);
const IDLE_TOUCH_PERIOD: Duration = Duration::from_secs(3600);

/// A node is busy while it writes to its files this often in a second. An idle one stays small.
const BUSY_WRITES: f64 = 2000.0;

/// A node keeps what it has touched, which is bounded anyway. In a virtual machine, memory that was
/// given back costs more to touch again than the rest of the write.
///
/// Call it before any thread is started.
pub(crate) fn tune_for_node() {
    set_purge_delay(NEVER);
    shared_heap::begin_sharing();
}

/// Starts the thread that touches a busy node's memory ahead of need. A fresh huge page would stop
/// the writes for several round trips.
pub(crate) fn tend_node() -> io::Result<()> {
    thread::Builder::new().name("warm-up".into()).spawn(keep_ahead).map(drop)
}

fn keep_ahead() {
    let (mut period, mut writes, mut touched) = (CALM_TOUCH_PERIOD, 0, BTreeSet::new());
    loop {
        let began = Instant::now();
        twinsite_busy_poll::await_chore(period, IDLE_TOUCH_PERIOD);
        let slept = began.elapsed().max(period);
        let before = std::mem::replace(&mut writes, own_count("io", "syscw:").unwrap_or(0));
        let is_busy = writes.saturating_sub(before) as f64 >= BUSY_WRITES * slept.as_secs_f64();
        period = if is_busy { TOUCH_PERIOD } else { CALM_TOUCH_PERIOD };
        if is_busy {
            [1, TOUCHED_AHEAD].into_iter().for_each(|len| touch_from_next(len, &mut touched));
        }
    }
}

/// Touches the memory from where the allocator would put `len` bytes. It takes the lowest free place,
/// so that is what it will use next. Nothing stays allocated meanwhile, or others would go past it.
#[allow(unsafe_code)]
fn touch_from_next(len: usize, touched: &mut BTreeSet<usize>) {
    let layout = Layout::array::<u8>(len).expect("the length is a constant");
    // SAFETY: the length is not zero, and the block goes back unused, to the heap that it came from.
    let next = unsafe {
        let probe = black_box(MiMalloc.alloc(layout));
        MiMalloc.dealloc(probe, layout);
        probe.addr()
    };
    let start = next - next % TOUCH_STEP;
    for address in (start..start + TOUCHED_AHEAD).step_by(TOUCH_STEP) {
        if touched.contains(&address) {
            continue;
        }
        let step = std::ptr::without_provenance_mut(address);
        // SAFETY: this advice changes no contents and no mapping, and fails where nothing is mapped.
        if unsafe { madvise(step, TOUCH_STEP, Advice::LinuxPopulateWrite) }.is_err() {
            return;
        }
        touched.insert(address);
    }
}

/// A gateway keeps its memory too, but for the surplus that hosts which stall can make it take.
///
/// Call it before any thread is started.
pub(crate) fn tune_for_gateway() {
    set_purge_delay(A_YEAR_MS);
    shared_heap::begin_sharing();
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
            shared_heap::give_back();
        }
    }
}

fn resident_bytes() -> Option<u64> {
    Some(own_count("status", "VmRSS:")? << 10)
}

fn own_count(file: &str, label: &str) -> Option<u64> {
    let lines = fs::read_to_string(format!("/proc/self/{file}")).ok()?;
    lines.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn the_writes_of_a_long_idleness_do_not_make_a_node_busy() {
        let (before, mut sink) =
            (resident_bytes().unwrap(), fs::File::create("/dev/null").unwrap());
        tend_node().unwrap();
        for _ in 0..600 {
            sink.write_all(b"-").unwrap();
            thread::sleep(Duration::from_millis(1));
        }
        while !twinsite_busy_poll::note_work() {}
        thread::sleep(Duration::from_secs(1));
        assert!(resident_bytes().unwrap() < before + TOUCHED_AHEAD as u64 / 2);
    }

    #[test]
    #[allow(unsafe_code)]
    fn the_option_is_the_one_that_waits_a_second_by_default() {
        // SAFETY: no test sets an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY) }, 1000);
    }
}
