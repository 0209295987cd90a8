//! What a node's journal has been given and has made durable, by which each recovery is judged.

use twinsite_protocol::types::ids::Lsn;
use twinsite_storage::{FileFault, FileId, FileKind};

use crate::agenda::Time;

#[derive(Clone, Copy, Debug)]
pub(crate) struct JournalWatch {
    durable: Lsn,
    /// The last record before the last batch that is durable.
    before_last_batch: Lsn,
    /// How many faults have struck the journal's own files.
    faults: u32,
    /// Whether the file that names the last durable record may be behind.
    pub(super) lost_power: bool,
    /// No record after this one was ever written. It is `None` once another disk has been put in.
    pub(crate) appended: Option<Lsn>,
    /// Whether a fault has struck that recovery may report as damage.
    pub(crate) harmed: bool,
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
            before_last_batch: last,
            faults: 0,
            lost_power: false,
            appended: Some(last),
            harmed: false,
            old_checkpoint: false,
            checkpointed,
            checkpoint_began,
        }
    }

    /// Recovery must find the records up to this one, or report damage. After a loss of power, damage
    /// to the last batches cannot be told from a torn write.
    pub(crate) fn owed(&self) -> Lsn {
        match (self.lost_power, self.faults) {
            (false, _) | (true, 0) => self.durable,
            (true, 1) => self.durable.min(self.before_last_batch),
            (true, _) => Lsn(0),
        }
    }

    pub(super) fn on_synced(&mut self, lsn: Lsn) {
        self.before_last_batch = std::mem::replace(&mut self.durable, lsn);
    }

    pub(super) fn on_checkpoint_begun(&mut self, now: Time) {
        self.checkpoint_began = now;
    }

    pub(super) fn on_checkpoint_finished(&mut self) {
        self.checkpointed = self.checkpoint_began;
    }

    /// Nothing on a disk can show that all of it has been replaced.
    pub(super) fn on_swap(&mut self) {
        (self.durable, self.appended, self.harmed) = (Lsn(0), None, true);
    }

    pub(super) fn on_rot(&mut self, kind: FileKind) {
        self.harmed |= matches!(kind, FileKind::Journal | FileKind::Checkpoint);
        self.faults += u32::from(kind == FileKind::Journal);
    }

    /// `taken` is the time of the version that the file, or a part of it, goes back to.
    pub(super) fn on_file_fault(&mut self, file: FileId, fault: FileFault, taken: Time) {
        // Recovery does not read the store, but it does see a file that is missing or too short.
        let in_store = matches!(file.kind(), FileKind::Data | FileKind::Index);
        self.harmed |= !(in_store && fault.is_in_one_write());
        self.old_checkpoint |= file.kind() == FileKind::Checkpoint;
        let may_take_only_the_last_batches = match fault {
            FileFault::RolledBack => taken >= self.checkpointed,
            FileFault::DroppedWrite | FileFault::MisplacedWrite => true,
            FileFault::Lost | FileFault::Truncated => false,
        };
        if file == FileId::Ring && may_take_only_the_last_batches {
            self.faults += 1;
            self.before_last_batch = Lsn(0);
        }
    }
}
