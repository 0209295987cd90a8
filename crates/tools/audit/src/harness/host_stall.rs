//! Detects stalls of the test machine or of its disk, to help explain a slow request.
//!
//! The findings go only into the fault log. They never excuse a violation.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use crate::history::Time;
use crate::record::Recorder;

const INTERVAL: Duration = Duration::from_millis(200);
const WORTH_NOTING: Duration = Duration::from_secs(1);

/// A thread that watches for stalls until this is dropped.
pub(super) struct HostStallDetector {
    _stop: Sender<()>,
    findings: Receiver<String>,
}

impl HostStallDetector {
    pub(super) fn start(folder: &Path, recorder: Arc<Recorder>) -> io::Result<HostStallDetector> {
        let file = tempfile::tempfile_in(folder)?;
        let (stop, stopped) = mpsc::channel();
        let (found, findings) = mpsc::channel();
        thread::spawn(move || {
            let lap = |what: &str, began: Time| {
                let now = recorder.now();
                if now - began > WORTH_NOTING {
                    let _ = found.send(format!("{what} took from {began:.3?} to {now:.3?}"));
                }
                now
            };
            let mut now = recorder.now();
            while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                now = lap("the machine stood still: a short sleep", now);
                // Only the time taken matters here, so an error is ignored.
                let _ = file.write_all_at(&[0; 512], 0).and_then(|()| file.sync_data());
                now = lap("the disk stood still: a small sync", now);
            }
        });
        Ok(HostStallDetector { _stop: stop, findings })
    }

    /// Returns the stalls found since the last call.
    pub(super) fn findings(&self) -> Vec<String> {
        self.findings.try_iter().collect()
    }
}
