//! Notices when the machine or the labs' disk stands still, so that a stall need not be guessed at.
//!
//! It excuses nothing. What it sees only goes into the diary.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::history::Time;
use crate::record::Recorder;

const INTERVAL: Duration = Duration::from_millis(200);
const WORTH_NOTING: Duration = Duration::from_secs(1);

pub(super) struct Pulse {
    stop: Sender<()>,
    thread: JoinHandle<Vec<String>>,
}

impl Pulse {
    pub(super) fn start(folder: &Path, recorder: Arc<Recorder>) -> io::Result<Pulse> {
        let file = tempfile::tempfile_in(folder)?;
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            let mut findings = Vec::new();
            let mut lap = |what: &str, began: Time| {
                let now = recorder.now();
                if now - began > WORTH_NOTING {
                    findings.push(format!("{what} took from {began:.3?} to {now:.3?}"));
                }
                now
            };
            let mut now = recorder.now();
            while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                now = lap("the machine stood still: a short sleep", now);
                // A failure is for the lab to run into.
                let _ = file.write_all_at(&[0; 512], 0).and_then(|()| file.sync_data());
                now = lap("the disk stood still: a small sync", now);
            }
            findings
        });
        Ok(Pulse { stop, thread })
    }

    pub(super) fn finish(self) -> Vec<String> {
        drop(self.stop);
        self.thread.join().expect("the pulse panicked")
    }
}
