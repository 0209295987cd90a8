//! Copies runs of a snapshot into an image, in ascending order.

use std::collections::VecDeque;
use std::fmt;
use std::mem::take;
use std::ops::Range;
use std::panic::resume_unwind;

use anyhow::{Context, Result};
use twinsite_nbd_client::Export;

use super::encryption::Cipher;
use super::qcow2::Writer;
use super::{REQUEST_BYTES, REQUESTS};

/// The least that is asked of a [`Base`] at once.
const MAP_AHEAD: u64 = 64 << 20;

/// The ranges of a read that has failed.
#[derive(Debug)]
pub(super) struct Unread(pub Vec<Range<u64>>);

impl fmt::Display for Unread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("cannot read its snapshot")
    }
}

pub(super) struct Copier<F> {
    source: Export,
    image: Image<F>,
    /// Reads that have not been sent. Each is of whole clusters, but for the volume's last.
    queue: Vec<Range<u64>>,
    queued_to: u64,
    /// The last reads' data, which goes to the image while the next are under way.
    fetched: Vec<(u64, Vec<u8>)>,
}

struct Image<F> {
    writer: Writer,
    cipher: Cipher,
    base: Option<Base>,
    read_bytes: u64,
    on_progress: F,
}

impl<F: FnMut(&mut Writer) -> Result<()>> Copier<F> {
    /// Without a `base` it makes a whole copy.
    pub(super) fn new(
        source: Export,
        base: Option<Export>,
        writer: Writer,
        cipher: Cipher,
        on_progress: F,
    ) -> Self {
        let base = base.map(|export| Base { export, runs: VecDeque::new() });
        let queued_to = writer.extent.end;
        let image = Image { writer, cipher, base, read_bytes: 0, on_progress };
        Copier { source, image, queue: Vec::new(), queued_to, fetched: Vec::new() }
    }

    /// Also returns how many bytes it has read.
    pub(super) fn finish(mut self) -> Result<(Writer, u64)> {
        self.flush().map(|()| (self.image.writer, self.image.read_bytes))
    }

    /// Only in a long run is it worth asking where the holes are.
    pub(super) fn copy(&mut self, mut run: Range<u64>) -> Result<()> {
        let cluster = self.image.writer.extent.cluster();
        while run.end - run.start > REQUEST_BYTES {
            for (part, is_zeros) in self.source.map(run.clone())? {
                let zeros = part.start.next_multiple_of(cluster)..part.end / cluster * cluster;
                if is_zeros && !zeros.is_empty() {
                    self.read(part.start..zeros.start)?;
                    self.zero(zeros)?;
                }
                run.start = part.end;
                self.read(part)?;
            }
        }
        self.read(run)
    }

    fn zero(&mut self, bytes: Range<u64>) -> Result<()> {
        self.queued_to = bytes.end;
        if self.image.base.is_some() {
            self.flush()?;
        }
        self.image.hide(bytes)
    }

    /// Leaves out the clusters that have been dealt with.
    fn read(&mut self, bytes: Range<u64>) -> Result<()> {
        let cluster = self.image.writer.extent.cluster();
        self.queued_to = self.queued_to.max(bytes.start / cluster * cluster);
        while self.queued_to < bytes.end {
            let start = self.queued_to;
            self.queued_to = bytes.end.min(start + REQUEST_BYTES).next_multiple_of(cluster);
            self.queue.push(start..self.queued_to.min(self.source.size));
            if self.queue.len() == REQUESTS {
                self.advance()?;
            }
        }
        Ok(())
    }

    fn advance(&mut self) -> Result<()> {
        let (queue, fetched) = (take(&mut self.queue), take(&mut self.fetched));
        let (added, read) = std::thread::scope(|scope| {
            let reader = scope.spawn(|| self.source.read(&queue));
            (self.image.add(fetched), reader.join().unwrap_or_else(|it| resume_unwind(it)))
        });
        added?;
        let read = read.with_context(|| Unread(queue.clone()))?;
        self.fetched = queue.iter().map(|it| it.start).zip(read).collect();
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        if !self.queue.is_empty() {
            self.advance()?;
        }
        self.image.add(take(&mut self.fetched))
    }
}

impl<F: FnMut(&mut Writer) -> Result<()>> Image<F> {
    /// Makes whole clusters read as zeros, where the base does not.
    fn hide(&mut self, mut bytes: Range<u64>) -> Result<()> {
        let cluster = self.writer.extent.cluster();
        let Some(base) = &mut self.base else { return Ok(()) };
        while let Some(data) = base.next_data(bytes.clone())? {
            bytes.start = data.end.next_multiple_of(cluster);
            (data.start / cluster * cluster..bytes.start)
                .step_by(cluster as usize)
                .try_for_each(|it| self.writer.add(it, None))?;
        }
        Ok(())
    }

    fn add(&mut self, pieces: Vec<(u64, Vec<u8>)>) -> Result<()> {
        let cluster = self.writer.extent.cluster() as usize;
        for (start, mut data) in pieces {
            self.read_bytes += data.len() as u64;
            data.resize(data.len().next_multiple_of(cluster), 0);
            self.cipher.apply(start, &mut data);
            for (offset, data) in (start..).step_by(cluster).zip(data.chunks(cluster)) {
                match data.iter().any(|byte| *byte != 0) {
                    true => self.writer.add(offset, Some(data))?,
                    false => self.hide(offset..offset + cluster as u64)?,
                }
            }
        }
        (self.on_progress)(&mut self.writer)
    }
}

/// The volume as it was at the point that an increment is built on.
struct Base {
    export: Export,
    /// What is left of the last reply about its holes.
    runs: VecDeque<(Range<u64>, bool)>,
}

impl Base {
    /// The first part of `bytes` that may hold data. Calls come in ascending order.
    fn next_data(&mut self, bytes: Range<u64>) -> Result<Option<Range<u64>>> {
        let (mut at, end) = (bytes.start, bytes.end.min(self.export.size));
        while at < end {
            match self.runs.front() {
                None => {
                    self.runs =
                        self.export.map(at..end.max(at + MAP_AHEAD).min(self.export.size))?.into()
                }
                Some((run, _)) if run.end <= at => drop(self.runs.pop_front()),
                Some((run, true)) => at = run.end,
                Some((run, false)) => return Ok(Some(at..run.end.min(end))),
            }
        }
        Ok(None)
    }
}
