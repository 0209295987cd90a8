//! Keeps many reads or writes of real files in flight, through io_uring. Where the system forbids that, as some
//! container runtimes do, threads take its place. See `journal/deep-reads.md`.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, Once};

use aligned_vec::{AVec, ConstAlign};
use bytes::Bytes;
use io_uring::{IoUring, opcode, types};

use super::DIRECT_ALIGN;

/// The most transfers that one caller can have in flight, with a ring and with threads.
const RING_DEPTH: usize = 128;
const THREADS_MAX: usize = 16;

thread_local! {
    static RING: RefCell<Option<IoUring>> = const { RefCell::new(None) };
}

/// Runs a wait for the disk, or refuses to.
pub(super) type Watch<'a> =
    &'a (dyn Fn(&mut dyn FnMut() -> io::Result<()>) -> io::Result<()> + Sync);

/// A file, an offset and a length.
pub(super) type Place = (Arc<File>, u64, usize);

/// A read or a write.
pub(super) struct Transfer<'a> {
    pub(super) file: &'a File,
    pub(super) offset: u64,
    pub(super) buffer: &'a mut [u8],
    pub(super) is_write: bool,
    pub(super) is_done: bool,
}

/// The contents of each place, or `None` if it could not be read in full.
pub(super) fn read_all(places: &[Place], depth: usize, watch: Watch) -> Vec<Option<Bytes>> {
    read_into_arena(places, |reads| transfer_all(reads, depth, watch))
}

/// Makes the transfers in any order, and marks those that have succeeded in full.
pub(super) fn transfer_all(all: &mut [Transfer], depth: usize, watch: Watch) {
    RING.with_borrow_mut(|ring| {
        if ring.is_none() {
            *ring = IoUring::new(RING_DEPTH as u32).inspect_err(note_refusal).ok();
        }
        match ring {
            Some(ring) => by_ring(ring, all, depth, watch),
            None => by_threads(all, depth, watch),
        }
    })
}

fn note_refusal(error: &io::Error) {
    static NOTED: Once = Once::new();
    NOTED.call_once(
        || tracing::info!(%error, "no io_uring, so deep reads and checkpoints take more CPU"),
    );
}

/// Gives each read a buffer that is aligned for direct I/O.
fn read_into_arena(places: &[Place], read: impl FnOnce(&mut [Transfer])) -> Vec<Option<Bytes>> {
    let padded = |len: usize| len.next_multiple_of(DIRECT_ALIGN);
    let mut arena = AVec::<u8, ConstAlign<DIRECT_ALIGN>>::new(DIRECT_ALIGN);
    arena.resize(places.iter().map(|(.., len)| padded(*len)).sum(), 0);
    let mut free = &mut arena[..];
    let mut reads = Vec::from_iter(places.iter().map(|(file, offset, len)| {
        let buffer = free.split_off_mut(..padded(*len)).expect("the arena has room for all");
        Transfer {
            file,
            offset: *offset,
            buffer: &mut buffer[..*len],
            is_write: false,
            is_done: false,
        }
    }));
    read(&mut reads);
    let outcomes = Vec::from_iter(reads.iter().map(|it| (it.is_done, it.buffer.len())));
    let mut rest = Bytes::from_owner(arena);
    let contents =
        |(is_done, len)| Some(rest.split_to(padded(len)).slice(..len)).filter(|_| is_done);
    outcomes.into_iter().map(contents).collect()
}

/// It never returns or unwinds while a transfer is in flight.
#[allow(unsafe_code)]
fn by_ring(ring: &mut IoUring, all: &mut [Transfer], depth: usize, watch: Watch) {
    struct AbortOnUnwind;
    impl Drop for AbortOnUnwind {
        fn drop(&mut self) {
            if std::thread::panicking() {
                std::process::abort();
            }
        }
    }
    let _guard = AbortOnUnwind;

    let (mut next, mut end, mut in_flight) = (0, all.len(), 0);
    while next < end || in_flight > 0 {
        while next < end && in_flight < depth.clamp(1, RING_DEPTH) {
            let Transfer { file, offset, buffer, is_write, .. } = &mut all[next];
            let (fd, len) = (types::Fd(file.as_raw_fd()), buffer.len() as u32);
            let entry = match is_write {
                true => opcode::Write::new(fd, buffer.as_ptr(), len).offset(*offset).build(),
                false => opcode::Read::new(fd, buffer.as_mut_ptr(), len).offset(*offset).build(),
            };
            // SAFETY: the file and the buffer are borrowed until this function ends, which is after
            // the transfer has completed, and nothing touches the buffer meanwhile.
            let pushed = unsafe { ring.submission().push(&entry.user_data(next as u64)) };
            pushed.expect("the ring has room for its depth");
            (next, in_flight) = (next + 1, in_flight + 1);
        }
        // Waking for each transfer would cost more than the transfer does.
        let awaited = if next < end { in_flight.div_ceil(4) } else { in_flight };
        if watch(&mut || wait(ring, awaited)).is_err() {
            end = next;
            wait(ring, in_flight).expect("a ring that has been set up takes its entries");
        }
        for completion in ring.completion() {
            let it = &mut all[completion.user_data() as usize];
            it.is_done = usize::try_from(completion.result()) == Ok(it.buffer.len());
            in_flight -= 1;
        }
    }
}

/// Submits what is queued, and waits for `count` completions unless the kernel asks to be called again.
fn wait(ring: &IoUring, count: usize) -> io::Result<()> {
    use io::ErrorKind::{Interrupted, OutOfMemory, ResourceBusy, WouldBlock};
    match ring.submit_and_wait(count) {
        Err(it) if !matches!(it.kind(), Interrupted | OutOfMemory | ResourceBusy | WouldBlock) => {
            Err(it)
        }
        _ => Ok(()),
    }
}

fn by_threads(all: &mut [Transfer], depth: usize, watch: Watch) {
    let threads = depth.min(THREADS_MAX).min(all.len().div_ceil(2));
    let queue = Mutex::new(all.iter_mut());
    let next = || queue.lock().expect("no holder of the lock panics").next();
    let work = || {
        while let Some(Transfer { file, offset, buffer, is_write, is_done }) = next() {
            let mut transfer = || match is_write {
                true => file.write_all_at(buffer, *offset),
                false => file.read_exact_at(buffer, *offset),
            };
            *is_done = watch(&mut transfer).is_ok();
        }
    };
    std::thread::scope(|scope| {
        // The others do the share of a thread that cannot start.
        (1..threads).for_each(|_| _ = std::thread::Builder::new().spawn_scoped(scope, work));
        work();
    });
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    const BLOCK: usize = 4096;

    /// Reads 300 places, of which the last lies partly beyond the end, by a ring and by threads.
    /// Checks what was read, and returns which places were.
    fn read_both_ways(watch: Watch) -> [Vec<bool>; 2] {
        let bytes = Vec::from_iter((0..301 * BLOCK).map(|at| (at / 509) as u8));
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&bytes).unwrap();
        let file = Arc::new(file);
        let place = |at: usize| (file.clone(), (at * BLOCK) as u64, (1 + at % 3) * BLOCK - at % 2);
        let places = Vec::from_iter((0..300).map(place));
        let threaded = read_into_arena(&places, |reads| by_threads(reads, 8, watch));
        [read_all(&places, 8, watch), threaded].map(|all| {
            for (read, (_, offset, len)) in all.iter().zip(&places) {
                assert!(read.iter().all(|it| *it == bytes[*offset as usize..][..*len]));
            }
            all.iter().map(Option::is_some).collect()
        })
    }

    #[test]
    fn each_place_gets_its_own_bytes_and_a_short_read_gets_none() {
        for were_read in read_both_ways(&|wait| wait()) {
            assert_eq!(were_read, Vec::from_iter((0..300).map(|at| at < 299)));
        }
    }

    #[test]
    fn reads_end_once_the_disk_is_closed_and_leave_nothing_in_the_ring() {
        let waits = AtomicUsize::new(0);
        let refuse = |_: &mut dyn FnMut() -> io::Result<()>| {
            waits.fetch_add(1, Relaxed);
            Err(io::Error::other("closed"))
        };
        assert!(read_both_ways(&refuse).iter().all(|were_read| !were_read[8..].contains(&true)));
        assert!(waits.load(Relaxed) > 0);
        each_place_gets_its_own_bytes_and_a_short_read_gets_none();
    }
}
