//! The machine's cores, as one pool for all of a user's tests and audits, in whatever checkout.
//!
//! More labs than the cores can bear would miss their leases. A core is a lock on a file, so a
//! process that is killed gives its cores back. They are only counted: nothing is pinned to them.

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::time::Duration;
use std::{io, thread};

/// A lab under load keeps about one core busy, and needs another for its bursts.
pub const PER_LAB: usize = 2;

/// On a machine with this many cores, the bursts of some labs fall in the pauses of others.
const MANY_CORES: usize = 8;

const POLL: Duration = Duration::from_millis(20);

/// Cores that go back to the pool when this is dropped.
pub struct Cores(Vec<File>);

impl Cores {
    /// Waits for that many cores, or for all of a machine that has fewer. A thread that has some
    /// must not ask for more, since on a small machine it would wait for itself.
    pub fn take(wanted: usize) -> io::Result<Cores> {
        // Not under `TMPDIR`, on which two runs may disagree.
        let pool = format!("/tmp/twinsite-cores-{}", rustix::process::geteuid().as_raw());
        Cores::take_from(Path::new(&pool), thread::available_parallelism()?.get(), wanted)
    }

    /// Waits for the cores of a lab that follows a script, and so waits for much of its time. Such
    /// labs use two thirds of a core on average.
    pub fn take_for_story() -> io::Result<Cores> {
        Cores::take(if thread::available_parallelism()?.get() < MANY_CORES { PER_LAB } else { 1 })
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    fn take_from(pool: &Path, size: usize, wanted: usize) -> io::Result<Cores> {
        fs::create_dir_all(pool)?;
        // One collects at a time, so no two hold half of what they need, and none is overtaken.
        let queue = File::open(pool)?;
        queue.lock()?;
        let mut held = Vec::new();
        loop {
            for core in 0..size {
                let file = File::create(pool.join(core.to_string()))?;
                match file.try_lock() {
                    Ok(()) => held.push(file),
                    Err(TryLockError::WouldBlock) => {}
                    Err(TryLockError::Error(error)) => return Err(error),
                }
                if held.len() >= wanted.min(size) {
                    return Ok(Cores(held));
                }
            }
            thread::sleep(POLL);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    #[test]
    fn all_are_served_and_no_core_is_given_twice() {
        const SIZE: usize = 4;
        let (pool, in_use) = (&tempfile::tempdir().unwrap(), &AtomicUsize::new(0));
        thread::scope(|scope| {
            for wanted in [3, 3, 1, 2, 9, 1, 3, 2] {
                scope.spawn(move || {
                    let cores = Cores::take_from(pool.path(), SIZE, wanted).unwrap();
                    assert_eq!(cores.count(), wanted.min(SIZE));
                    assert!(in_use.fetch_add(cores.count(), SeqCst) + cores.count() <= SIZE);
                    thread::sleep(POLL);
                    in_use.fetch_sub(cores.count(), SeqCst);
                });
            }
        });
    }
}
