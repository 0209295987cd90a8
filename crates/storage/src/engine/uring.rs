//! The journal without a thread: the node's own submits each batch to io_uring and reaps it.

use std::fs::File;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use io_uring::{IoUring, opcode, types};
use twinsite_protocol::node::NodeInput;

use super::gauge::Pressure;
use super::journaler::Journaler;
use super::threads::Context;
use crate::disk::{DiskError, FileId};
use crate::journal::Batch;

pub(super) struct Uring {
    journaler: Journaler,
    context: Context,
    ring: IoUring,
    file: File,
    in_flight: Option<Batch>,
}

impl Uring {
    pub(super) fn new(journaler: Journaler, context: Context, dir: &Path) -> Uring {
        let mut options = File::options();
        options.write(true).custom_flags(libc::O_DIRECT | libc::O_DSYNC);
        let file = options.open(dir.join(FileId::Ring.to_string())).expect("the ring exists");
        let ring = IoUring::new(8).expect("this contender needs io_uring");
        Uring { journaler, context, ring, file, in_flight: None }
    }

    pub(super) fn fd(&self) -> RawFd {
        self.ring.as_raw_fd()
    }

    #[allow(unsafe_code)]
    pub(super) fn pump(&mut self, inputs: &mut Vec<NodeInput>) -> Result<(), DiskError> {
        let Uring { journaler, context, ring, file, in_flight } = self;
        if let Some(done) = ring.completion().next() {
            assert!(done.result() > 0, "the write failed");
            let batch = in_flight.take().expect("a batch was in flight");
            inputs.push(NodeInput::Synced(journaler.journal.synced(batch)));
        }
        let first = journaler.jobs.try_recv().ok();
        journaler.take_jobs(context, first)?;
        if context.gauge.pressure() >= Pressure::FULL {
            return Ok(());
        }
        let Some(batch) = journaler.journal.next_batch() else { return Ok(()) };
        let Some((offset, bytes)) = batch.in_one_piece() else {
            batch.write(&mut context.disk)?;
            batch.sync(&mut context.disk)?;
            context.deliver(NodeInput::Synced(journaler.journal.synced(batch)));
            return Ok(());
        };
        let write =
            opcode::Write::new(types::Fd(file.as_raw_fd()), bytes.as_ptr(), bytes.len() as u32);
        // SAFETY: the batch keeps its bytes where they are until the write has been reaped.
        unsafe { ring.submission().push(&write.offset(offset).build()) }.expect("there is room");
        ring.submit().expect("the kernel takes the write");
        *in_flight = Some(batch);
        Ok(())
    }
}
