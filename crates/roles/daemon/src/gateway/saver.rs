//! Saves files for the thread that syncs with the manager, which a disk that hangs must not stop.
//!
//! That thread confirms a change once its save has returned, and the operator's command then ends. So a
//! save is waited for, and for longer than the manager waits for a gateway that is silent.

use std::io;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use twinsite_api::sync::wire::REPORT_TTL;

/// A command has stopped waiting for this gateway before the gateway stops waiting for its disk.
const WAIT_MAX: Duration = REPORT_TTL.saturating_mul(2);

type Save = Box<dyn FnOnce() -> io::Result<()> + Send>;

#[derive(Default)]
struct State {
    /// The save that has yet to begin. A later one replaces it.
    next: Option<Save>,
    /// The numbers of the last save that was asked for, that has ended, and that took too long.
    asked: u64,
    ended: u64,
    overdue: u64,
    /// Why the last save that has ended failed.
    error: Option<io::Error>,
}

/// A thread that saves one file, for one caller. It ends after this is dropped.
pub(super) struct Saver {
    shared: Arc<(Mutex<State>, Condvar)>,
    wake: SyncSender<()>,
    wait_max: Duration,
}

impl Saver {
    pub(super) fn start(name: &str) -> io::Result<Saver> {
        let (wake, woken) = sync_channel(1);
        let saver = Saver { shared: Arc::default(), wake, wait_max: WAIT_MAX };
        let shared = saver.shared.clone();
        thread::Builder::new().name(name.into()).spawn(move || {
            while woken.recv().is_ok() {
                let mut state = lock(&shared.0);
                let (Some(save), number) = (state.next.take(), state.asked) else { continue };
                drop(state);
                let error = save().err();
                let mut state = lock(&shared.0);
                (state.ended, state.error) = (number, error);
                shared.1.notify_all();
            }
        })?;
        Ok(saver)
    }

    /// Runs `save`, which must replace the whole file, and returns its outcome. If it takes too long,
    /// this fails and the save goes on. No later one is waited for until it has ended.
    pub(super) fn run(
        &self,
        save: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let mut state = lock(&self.shared.0);
        state.next = Some(Box::new(save));
        state.asked += 1;
        let _ = self.wake.try_send(());
        if state.ended >= state.overdue {
            let waited =
                self.shared.1.wait_timeout_while(state, self.wait_max, |it| it.ended < it.asked);
            state = waited.expect("a panic ends the process").0;
            state.overdue = state.asked;
        }
        if state.ended < state.asked {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "the disk is slow or has hung"));
        }
        state.error.take().map_or(Ok(()), Err)
    }
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("a panic ends the process")
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    const FOR_EVER: Duration = Duration::from_secs(3600);

    #[test]
    fn a_save_on_a_working_disk_has_ended_when_it_returns() {
        let saver = Saver { wait_max: FOR_EVER, ..Saver::start("test").unwrap() };
        let full = saver.run(|| Err(io::ErrorKind::StorageFull.into()));
        assert_eq!(full.unwrap_err().kind(), io::ErrorKind::StorageFull);
        let (disk, saved) = channel();
        let slow = move || {
            thread::sleep(Duration::from_millis(50));
            disk.send(1).map_err(io::Error::other)
        };
        saver.run(slow).unwrap();
        assert_eq!(saved.try_recv(), Ok(1));
    }

    #[test]
    fn a_disk_that_hangs_is_waited_for_once_and_gets_the_last_save_when_it_returns() {
        let mut saver = Saver { wait_max: Duration::ZERO, ..Saver::start("test").unwrap() };
        let ((disk, saved), (end_hang, hang)) = (channel(), channel::<()>());
        let save = |value| {
            let disk = disk.clone();
            move || disk.send(value).map_err(io::Error::other)
        };
        let first = save(1);
        let hung = saver.run(move || first().map(|()| _ = hang.recv()));
        assert_eq!((hung.unwrap_err().kind(), saved.recv()), (io::ErrorKind::TimedOut, Ok(1)));
        saver.wait_max = FOR_EVER;
        assert!(saver.run(save(2)).is_err() && saver.run(save(3)).is_err());
        drop(end_hang);
        assert_eq!(saved.recv(), Ok(3));
        saver.run(save(4)).unwrap();
        assert_eq!(saved.try_recv(), Ok(4));
    }
}
