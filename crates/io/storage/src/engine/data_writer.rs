//! The thread that writes a checkpoint's data blocks, while the checkpoint's own thread goes on to
//! the index. One thread is enough, because it only fills the page cache and starts writeback, and
//! the kernel keeps a whole burst in flight.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use bytes::Bytes;
use twinsite_protocol::types::extent::BLOCK;

use super::paced_writer::Burst;
use super::threads::{Context, Threads};
use crate::disk::{DiskError, FileId};

/// The pause after each burst while the checkpoint is ahead of the journal.
const REST: Duration = Duration::from_micros(500);

enum Job {
    Write {
        file: FileId,
        offset: u64,
        blocks: Vec<Bytes>,
    },
    /// Asks for the outcome of the writes before it.
    Report,
}

/// The thread's queue. It refers to the data of one frozen generation, which bounds it. Dropping
/// this ends the thread.
pub(super) struct DataWriter {
    jobs: Sender<Job>,
    outcomes: Receiver<Result<(), DiskError>>,
}

impl DataWriter {
    pub(super) fn start(threads: &mut Threads) -> Result<DataWriter, DiskError> {
        let ((jobs, queue), (to_outcomes, outcomes)) = (channel(), channel());
        threads.spawn("data-writer", move |context| {
            let (mut burst, mut outcome) = (Burst::default(), Ok(()));
            for job in queue {
                match job {
                    Job::Write { file, offset, blocks } => {
                        outcome = outcome
                            .and_then(|()| write(&context, &mut burst, file, offset, &blocks));
                    }
                    Job::Report => _ = to_outcomes.send(std::mem::replace(&mut outcome, Ok(()))),
                }
            }
            Ok(())
        })?;
        Ok(DataWriter { jobs, outcomes })
    }

    pub(super) fn start_write(&self, file: FileId, offset: u64, blocks: Vec<Bytes>) {
        self.jobs.send(Job::Write { file, offset, blocks }).expect("the thread outlives its queue");
    }

    /// Waits until every write has been done, and returns the first error.
    pub(super) fn wait(&self) -> Result<(), DiskError> {
        self.jobs.send(Job::Report).expect("the thread outlives its queue");
        self.outcomes.recv().expect("the thread outlives its queue")
    }
}

fn write(
    Context { disk, backpressure, .. }: &Context,
    burst: &mut Burst,
    file: FileId,
    offset: u64,
    blocks: &[Bytes],
) -> Result<(), DiskError> {
    let len = blocks.len() as u64 * BLOCK;
    disk.write_blocks(file, offset, blocks)?;
    backpressure.advance(len);
    if burst.add(disk, backpressure, file, offset..offset + len)? && backpressure.is_ahead() {
        std::thread::sleep(REST);
    }
    Ok(())
}
