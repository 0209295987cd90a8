//! Keeps many reads or writes of real files in flight. A transfer that is not done, for whatever reason,
//! is left for the caller to repeat by itself.

use std::fs::File;
use std::io;
use std::sync::{Arc, Once};

use aligned_vec::{AVec, ConstAlign};
use bytes::Bytes;

use super::DIRECT_ALIGN;
use super::aio::{Flight, Transfer};

/// Runs a wait for the disk, or refuses to.
pub(super) type Watch<'a> = &'a dyn Fn(&mut dyn FnMut() -> io::Result<()>) -> io::Result<()>;

/// A file, an offset and a length.
pub(super) type Place = (Arc<File>, u64, usize);

/// Makes the transfers in any order, and marks those that have succeeded in full.
pub(super) fn transfer_all(all: &mut [Transfer], depth: usize, watch: Watch) {
    let Ok(mut flight) = Flight::new(all).inspect_err(note_refusal) else { return };
    while !flight.is_over() {
        let mut advance = || {
            flight.advance(depth);
            Ok(())
        };
        if watch(&mut advance).is_err() {
            return;
        }
    }
}

fn note_refusal(error: &io::Error) {
    static NOTED: Once = Once::new();
    NOTED.call_once(|| {
        tracing::warn!(%error, "no queue for the disk, so resync and checkpoints are slow; see the sysctl fs.aio-max-nr");
    });
}

/// The contents of each place, or `None` if it could not be read in full.
pub(super) fn read_all(places: &[Place], depth: usize, watch: Watch) -> Vec<Option<Bytes>> {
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
    transfer_all(&mut reads, depth, watch);
    let outcomes = Vec::from_iter(reads.iter().map(|it| (it.is_done, it.buffer.len())));
    let mut rest = Bytes::from_owner(arena);
    let contents =
        |(is_done, len)| Some(rest.split_to(padded(len)).slice(..len)).filter(|_| is_done);
    outcomes.into_iter().map(contents).collect()
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    const BLOCK: usize = 4096;

    /// Reads 300 places, of which the last lies partly beyond the end.
    /// Checks what was read, and returns which places were.
    fn read_places(watch: Watch) -> Vec<bool> {
        let bytes = Vec::from_iter((0..301 * BLOCK).map(|at| (at / 509) as u8));
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&bytes).unwrap();
        let file = Arc::new(file);
        let place = |at: usize| (file.clone(), (at * BLOCK) as u64, (1 + at % 3) * BLOCK - at % 2);
        let places = Vec::from_iter((0..300).map(place));
        let all = read_all(&places, 8, watch);
        for (read, (_, offset, len)) in all.iter().zip(&places) {
            assert!(read.iter().all(|it| *it == bytes[*offset as usize..][..*len]));
        }
        all.iter().map(Option::is_some).collect()
    }

    #[test]
    fn each_place_gets_its_own_bytes_and_a_short_read_gets_none() {
        assert_eq!(read_places(&|wait| wait()), Vec::from_iter((0..300).map(|at| at < 299)));
    }

    #[test]
    fn reads_end_once_the_disk_is_closed_and_leave_nothing_in_the_ring() {
        let waits = AtomicUsize::new(0);
        let were_read = read_places(&|wait| match waits.fetch_add(1, Relaxed) {
            0 => wait(),
            _ => Err(io::Error::other("closed")),
        });
        assert_eq!(were_read, Vec::from_iter((0..300).map(|at| at < 8)));
        each_place_gets_its_own_bytes_and_a_short_read_gets_none();
    }
}
