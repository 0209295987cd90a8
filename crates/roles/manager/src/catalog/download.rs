//! Fetches the chunks of the catalog's log from etcd, however slow the path is.

use std::time::{Duration, Instant};

use twinsite_etcd::Client;

use super::etcd::{CALL_TIMEOUT, Failure, RETRY_PAUSE, RETRY_TIMEOUT, chunk_key};

/// A page grows to this many chunks while pages are quick, and is halved when one takes too long.
const PAGE_MAX: u32 = 64;

/// Once a single chunk takes too long, it is given twice the time, up to this.
const TIMEOUT_MAX: Duration = Duration::from_secs(64);

/// The chunks that have been fetched. None changes while it is part of the log, so they stay good from one
/// attempt to the next. The log's checksum shows if etcd has been given another log meanwhile.
pub(crate) struct Download {
    first: u64,
    chunks: Vec<Vec<u8>>,
    page: u32,
    timeout: Duration,
}

impl Default for Download {
    fn default() -> Download {
        Download { first: 0, chunks: Vec::new(), page: 1, timeout: CALL_TIMEOUT }
    }
}

impl Download {
    /// Fetches those of the chunks `first..end` that it lacks.
    pub(super) fn complete(&mut self, etcd: &Client, first: u64, end: u64) -> Result<(), Failure> {
        if first != self.first || self.end() > end {
            (self.first, self.chunks) = (first, Vec::new());
        }
        let mut progressed = Instant::now();
        while self.end() < end {
            let (began, from) = (Instant::now(), chunk_key(self.end()));
            match etcd.with_timeout(self.timeout).range(&from, &chunk_key(end), self.page) {
                Ok(page) if page.is_empty() => return Err(Failure::Damaged),
                Ok(page) => {
                    self.chunks.extend(page.into_iter().map(|it| it.value));
                    progressed = Instant::now();
                    if began.elapsed() < CALL_TIMEOUT / 4 {
                        (self.page, self.timeout) = (PAGE_MAX.min(2 * self.page), CALL_TIMEOUT);
                    }
                }
                Err(error) => {
                    if began.elapsed() >= self.timeout {
                        self.slow_down();
                    }
                    if progressed.elapsed() >= RETRY_TIMEOUT {
                        return Err(error.into());
                    }
                    std::thread::sleep(RETRY_PAUSE);
                }
            }
        }
        Ok(())
    }

    /// Returns the log, and keeps nothing of it.
    pub(super) fn take(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.chunks).concat()
    }

    fn end(&self) -> u64 {
        self.first + self.chunks.len() as u64
    }

    fn slow_down(&mut self) {
        match self.page {
            1 => self.timeout = TIMEOUT_MAX.min(2 * self.timeout),
            _ => self.page /= 2,
        }
    }
}
