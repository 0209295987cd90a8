//! Makes a ring's file, and appends to it durably without making the lane's thread wait.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::task::{Context, Poll, ready};

use io_uring::{IoUring, opcode, types};
use rustix::fs::{AtFlags, OFlags, StatxFlags};
use rustix::io::ReadWriteFlags;
use tempfile::NamedTempFile;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::ring;

/// The rest of a ring's name is random.
pub(super) const PREFIX: &str = "acknowledged-ring-";

const PAGE_LEN: usize = 4096;

/// More than the state machine has saves under way.
const QUEUE_LEN: u32 = 16;

/// A ring's file. Dropping it waits for the disk, and deletes the file.
pub(in crate::gateway) trait Device: Send {
    /// Offsets and lengths must be multiples of this.
    fn sector(&self) -> usize;
    /// Begins a write, and returns whether it is durable already.
    fn append(&mut self, offset: u64, bytes: &[u8]) -> io::Result<bool>;
    /// Ends the oldest write that was not.
    fn poll_oldest(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>>;
}

/// Writes a new ring in full, so that no append has to allocate. This waits for the disk.
pub(in crate::gateway) fn create(dir: &Path) -> io::Result<Box<dyn Device>> {
    let is_in_memory = twinsite_settings::is_in_memory(dir);
    let queue = (!is_in_memory).then(Queue::new).transpose()?;
    let ring = NamedTempFile::with_prefix_in(PREFIX, dir)?;
    let file = ring.as_file();
    file.write_all_at(&vec![0; ring::LEN], 0)?;
    let Some(queue) = queue else { return Ok(Box::new(Memory(ring))) };
    file.sync_all()?;
    File::open(dir)?.sync_all()?;
    rustix::fs::fcntl_setfl(file, OFlags::DIRECT)?;
    let status = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)?;
    let is_small = status.stx_dio_offset_align as usize == ring::SECTOR_MIN;
    Ok(Box::new(Direct { queue, ring, sector: if is_small { ring::SECTOR_MIN } else { PAGE_LEN } }))
}

/// It asks for no times, because the next write would then have to change them.
fn check_listed(ring: &NamedTempFile) -> io::Result<()> {
    match rustix::fs::statx(
        ring,
        "",
        AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC,
        StatxFlags::NLINK,
    )?
    .stx_nlink
    {
        0 => Err(io::ErrorKind::NotFound.into()),
        _ => Ok(()),
    }
}

/// A file in memory, where a write neither waits nor needs a sync.
struct Memory(NamedTempFile);

impl Device for Memory {
    fn sector(&self) -> usize {
        ring::SECTOR_MIN
    }

    fn append(&mut self, offset: u64, bytes: &[u8]) -> io::Result<bool> {
        check_listed(&self.0)?;
        self.0.as_file().write_all_at(bytes, offset).map(|()| true)
    }

    fn poll_oldest(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        unreachable!("every write is durable at once")
    }
}

/// A file on a disk, which is written past the page cache.
struct Direct {
    queue: Queue,
    ring: NamedTempFile,
    sector: usize,
}

impl Device for Direct {
    fn sector(&self) -> usize {
        self.sector
    }

    fn append(&mut self, offset: u64, bytes: &[u8]) -> io::Result<bool> {
        self.queue.write(self.ring.as_file(), offset, bytes)?;
        check_listed(&self.ring).map(|()| false)
    }

    fn poll_oldest(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.queue.poll_oldest(cx)
    }
}

/// Writes through io_uring, and reports the results in order.
struct Queue {
    completions: AsyncFd<RawFd>,
    uring: IoUring,
    writes: VecDeque<Write>,
    /// How many writes came before those.
    ended: u64,
}

struct Write {
    /// The kernel reads it until there is a result.
    _buffer: Vec<u8>,
    len: u32,
    result: Option<i32>,
}

#[allow(unsafe_code)]
impl Queue {
    fn new() -> io::Result<Queue> {
        let uring = IoUring::new(QUEUE_LEN)?;
        let descriptor = uring.as_raw_fd();
        // SAFETY: the descriptor is never replaced, and is closed after this has been dropped.
        let completions =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Queue { uring, completions, writes: VecDeque::new(), ended: 0 })
    }

    fn write(&mut self, file: &impl AsRawFd, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut buffer, len) = (vec![0; PAGE_LEN + bytes.len()], bytes.len() as u32);
        let start = buffer.as_ptr().align_offset(PAGE_LEN);
        buffer[start..][..bytes.len()].copy_from_slice(bytes);
        let write = opcode::Write::new(types::Fd(file.as_raw_fd()), buffer[start..].as_ptr(), len)
            .offset(offset)
            .rw_flags(ReadWriteFlags::DSYNC.bits().cast_signed())
            .build()
            .user_data(self.ended + self.writes.len() as u64);
        static LINK: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X_LINK").is_ok());
        if *LINK {
            use io_uring::squeue::Flags;
            let tag = self.ended + self.writes.len() as u64;
            let write = opcode::Write::new(types::Fd(file.as_raw_fd()), buffer[start..].as_ptr(), len).offset(offset).build().flags(Flags::IO_LINK | Flags::SKIP_SUCCESS).user_data(tag);
            let sync = opcode::Fsync::new(types::Fd(file.as_raw_fd())).flags(types::FsyncFlags::DATASYNC).build().user_data(tag);
            unsafe { self.uring.submission().push_multiple(&[write, sync]) }.map_err(io::Error::other)?;
            self.writes.push_back(Write { _buffer: buffer, len: 0, result: None });
            return self.uring.submit().map(drop);
        }
        // SAFETY: the buffer is neither changed nor freed before the write has a result.
        unsafe { self.uring.submission().push(&write) }.map_err(io::Error::other)?;
        self.writes.push_back(Write { _buffer: buffer, len, result: None });
        self.uring.submit().map(drop)
    }

    fn reap(&mut self) {
        for done in self.uring.completion() {
            self.writes[(done.user_data() - self.ended) as usize].result = Some(done.result());
        }
    }

    fn poll_oldest(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            self.reap();
            if let Some(&Write { len, result: Some(result), .. }) = self.writes.front() {
                self.writes.pop_front();
                self.ended += 1;
                return Poll::Ready(match u32::try_from(result) {
                    Ok(written) if written == len => Ok(()),
                    Ok(_) => Err(io::ErrorKind::WriteZero.into()),
                    Err(_) => Err(io::Error::from_raw_os_error(-result)),
                });
            }
            ready!(self.completions.poll_read_ready(cx))?.clear_ready();
        }
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        while self.writes.iter().any(|it| it.result.is_none()) {
            if self.uring.submit_and_wait(1).is_err() {
                return std::mem::forget(std::mem::take(&mut self.writes));
            }
            self.reap();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::io::{Read, Write};
    use std::task::Waker;

    use super::*;

    /// A full pipe stands for the disk.
    #[tokio::test]
    async fn a_write_that_hangs_holds_up_the_later_results_and_not_the_thread() {
        let ((mut reader, mut hung), working) =
            (io::pipe().unwrap(), tempfile::tempfile().unwrap());
        let mut contents = vec![0; rustix::pipe::fcntl_getpipe_size(&hung).unwrap()];
        hung.write_all(&contents).unwrap();
        let mut queue = Queue::new().unwrap();
        queue.write(&hung, 0, &[1; 512]).unwrap();
        queue.write(&working, 0, &[2; 512]).unwrap();
        queue.write(&reader, 0, &[3; 512]).unwrap();
        assert!(queue.poll_oldest(&mut Context::from_waker(Waker::noop())).is_pending());
        reader.read_exact(&mut contents).unwrap();
        for succeeds in [true, true, false] {
            assert_eq!(poll_fn(|cx| queue.poll_oldest(cx)).await.is_ok(), succeeds);
        }
    }
}
