//! A file that is written out once, and then overwritten cyclically.
//!
//! Overwriting changes no metadata, so each write costs the disk only its data and one flush.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::{OFlags, fcntl_setfl};

const SIZE: u64 = 64 << 20;

/// One system call writes at most this many bytes.
const BUFFER: usize = 4 << 20;

/// Direct I/O needs offsets, lengths and memory addresses that are multiples of this.
const ALIGNMENT: usize = 4096;

pub(super) struct Ring {
    file: File,
    position: u64,
    memory: Vec<u8>,
    /// Where the aligned buffer starts in `memory`.
    start: usize,
    filled: usize,
}

impl Ring {
    pub(super) fn create(path: &Path) -> io::Result<Ring> {
        let file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .custom_flags(libc::O_DSYNC)
            .open(path)?;
        if let Err(error) = fcntl_setfl(&file, OFlags::DIRECT) {
            tracing::warn!(%error, "no direct I/O here, so the floor writes through the cache");
        }
        // The file is not filled with zeros, because a thin disk might not allocate those.
        let memory = vec![0xa5; BUFFER + ALIGNMENT];
        let start = memory.as_ptr().align_offset(ALIGNMENT);
        let mut ring = Ring { file, position: 0, memory, start, filled: 0 };
        for _ in 0..SIZE / BUFFER as u64 {
            ring.filled = BUFFER;
            ring.flush()?;
        }
        ring.file.sync_all()?;
        Ok(ring)
    }

    /// Returns once all the payloads are durable.
    pub(super) fn commit<'a>(
        &mut self,
        payloads: impl Iterator<Item = &'a [u8]>,
    ) -> io::Result<()> {
        for mut payload in payloads {
            while !payload.is_empty() {
                if self.filled == BUFFER {
                    self.flush()?;
                }
                let (part, rest) = payload.split_at(payload.len().min(BUFFER - self.filled));
                self.memory[self.start + self.filled..][..part.len()].copy_from_slice(part);
                self.filled += part.len();
                payload = rest;
            }
        }
        self.flush()
    }

    fn flush(&mut self) -> io::Result<()> {
        let len = std::mem::take(&mut self.filled).next_multiple_of(ALIGNMENT);
        if self.position + len as u64 > SIZE {
            self.position = 0;
        }
        self.file.write_all_at(&self.memory[self.start..][..len], self.position)?;
        self.position += len as u64;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_reaches_the_file_which_never_grows() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut ring = Ring::create(file.path()).unwrap();
        let payloads = [vec![1; 512], vec![2; BUFFER + 4096], vec![3; 1024]];
        ring.commit(payloads.iter().map(Vec::as_slice)).unwrap();

        let written = std::fs::read(file.path()).unwrap();
        assert_eq!(written.len() as u64, SIZE);
        assert!(written.starts_with(&payloads.concat()));
    }
}
