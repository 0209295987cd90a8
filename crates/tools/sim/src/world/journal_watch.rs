//! Tracks what a node has appended to its journal and made durable, so that each recovery can be
//! checked.

use twinsite_protocol::types::ids::Lsn;
use twinsite_storage::{FileFault, FileId, FileKind};

use crate::event_queue::Time;

#[derive(Clone, Copy, Debug)]
pub(crate) struct JournalWatch {
    /// Recovery must find the records up to this one, or report damage.
    pub(crate) durable: Lsn,
    /// No record after this one was ever written. It is `None` once another disk has been put in.
    pub(crate) appended: Option<Lsn>,
    /// Whether a fault has struck that recovery may report as damage.
    pub(crate) damaged: bool,
    /// Whether the checkpoint has been replaced with an old one. That may be from before the disk
    /// was last replaced or damaged, and so cover more records than the journal has now.
    pub(crate) old_checkpoint: bool,
    /// When the last checkpoint that is complete began, and when the one under way did.
    checkpointed: Time,
    checkpoint_began: Time,
}

impl JournalWatch {
    /// For a node that has just recovered up to `last`.
    pub(super) fn new(last: Lsn, now: Time) -> JournalWatch {
        let (checkpointed, checkpoint_began) = (now, now);
        JournalWatch {
            durable: last,
            appended: Some(last),
            damaged: false,
            old_checkpoint: false,
            checkpointed,
            checkpoint_began,
        }
    }

    pub(super) fn on_checkpoint_begun(&mut self, now: Time) {
        self.checkpoint_began = now;
    }

    pub(super) fn on_checkpoint_finished(&mut self) {
        self.checkpointed = self.checkpoint_began;
    }

    /// Records that the whole disk was replaced. Recovery cannot detect that, so nothing is
    /// expected of it.
    pub(super) fn on_swap(&mut self) {
        (self.durable, self.appended, self.damaged) = (Lsn(0), None, true);
    }

    /// Records bit rot. Rot in the journal's last batch looks like a torn write, so recovery may
    /// then lose records without reporting it.
    pub(super) fn on_rot(&mut self, kind: FileKind) {
        self.damaged |= matches!(kind, FileKind::Journal | FileKind::Checkpoint);
        if kind == FileKind::Journal {
            self.durable = Lsn(0);
        }
    }

    /// `taken` is the time of the version that the file, or a part of it, goes back to.
    pub(super) fn on_file_fault(&mut self, file: FileId, fault: FileFault, taken: Time) {
        // Recovery does not read the store, but it does see a file that is missing or too short.
        let in_store = matches!(file.kind(), FileKind::Data | FileKind::Index);
        self.damaged |= !(in_store && fault.is_in_one_write());
        self.old_checkpoint |= file.kind() == FileKind::Checkpoint;
        let may_take_only_the_last_batches = match fault {
            FileFault::RolledBack => taken >= self.checkpointed,
            FileFault::DroppedWrite | FileFault::MisplacedWrite => true,
            FileFault::Lost | FileFault::Truncated => false,
        };
        if file == FileId::Ring && may_take_only_the_last_batches {
            self.durable = Lsn(0);
        }
    }
}
