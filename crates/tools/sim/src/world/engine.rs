//! Stands in for a node's storage threads, as four [`Worker`]s whose steps are delayed separately.

use std::collections::VecDeque;

use twinsite_protocol::node::{Diverged, GiveUpId, NodeInput};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::store::{Answer, Asker, QueryId, StoreOp};
use twinsite_storage::{Batch, Checkpoint, DiskError, Journal, PendingRead, SimDisk, Store};

use crate::agenda::Time;
use crate::rng::Rng;

#[derive(Clone, Copy, Debug)]
pub(super) enum Worker {
    Journal,
    Reader,
    Checkpoint,
    /// It saves diverged data.
    Saver,
}

pub(super) const WORKERS: [Worker; 4] =
    [Worker::Journal, Worker::Reader, Worker::Checkpoint, Worker::Saver];

/// What a running node's storage holds in memory.
pub(super) struct Engine {
    pub(super) journal: Journal,
    pub(super) store: Store,
    readings: VecDeque<(QueryId, PendingRead, Asker)>,
    /// Each of these is done in two steps, and says whether the first is over.
    batch: Option<(Batch, bool)>,
    checkpoint: Option<(Checkpoint, bool)>,
    pub(super) unsaved: VecDeque<(GiveUpId, Diverged)>,
    pub(super) saved: Vec<Diverged>,
    /// A group whose saves fail, and for how many more steps. Those of other groups overtake them.
    failing_saves: Option<(GroupId, u32)>,
    /// When each worker began its present step.
    pub(super) busy_since: [Option<Time>; WORKERS.len()],
    pub(super) out_of_space: [bool; WORKERS.len()],
    pub(super) stalled: bool,
    /// Whether the store's files have rotted since the present checkpoint began.
    pub(super) has_rotted_in_checkpoint: bool,
    /// Whether an export's read has failed in the last step.
    pub(super) has_failed_export: bool,
    pub(super) last_record: Time,
    pub(super) replies: Vec<NodeInput>,
}

impl Engine {
    pub(super) fn new(journal: Journal, store: Store, losses: Vec<GroupId>) -> Engine {
        Engine {
            journal,
            store,
            readings: VecDeque::new(),
            batch: None,
            checkpoint: None,
            unsaved: VecDeque::new(),
            saved: Vec::new(),
            failing_saves: None,
            busy_since: [None; WORKERS.len()],
            out_of_space: [false; WORKERS.len()],
            stalled: false,
            has_rotted_in_checkpoint: false,
            has_failed_export: false,
            last_record: Time::ZERO,
            replies: Vec::from_iter(report_of(losses)),
        }
    }

    pub(super) fn is_checkpointing(&self) -> bool {
        self.checkpoint.is_some()
    }

    pub(super) fn has_work(&self, worker: Worker) -> bool {
        match worker {
            Worker::Journal => self.batch.is_some() || self.journal.has_batch(),
            Worker::Reader => !self.readings.is_empty(),
            Worker::Saver => !self.unsaved.is_empty(),
            Worker::Checkpoint => match self.checkpoint {
                Some(_) => !self.store.has_stale_reads(),
                None => self.store.has_holes(),
            },
        }
    }

    /// A step that fails for lack of space can be taken again.
    pub(super) fn step(
        &mut self,
        worker: Worker,
        disk: &mut SimDisk,
        rng: &mut Rng,
    ) -> Result<(), DiskError> {
        match worker {
            Worker::Journal => self.write_journal(disk),
            Worker::Reader => (0..rng.within(1..=8)).try_for_each(|_| self.answer(disk, rng)),
            Worker::Checkpoint => self.save_checkpoint(disk),
            Worker::Saver => {
                self.save_diverged(rng);
                Ok(())
            }
        }
    }

    /// Saves the oldest data of any group whose saves do not fail.
    fn save_diverged(&mut self, rng: &mut Rng) {
        self.failing_saves =
            self.failing_saves.and_then(|(group, steps)| Some((group, steps.checked_sub(1)?)));
        let failing = self.failing_saves.map(|(group, _)| group);
        let groups = self.unsaved.iter().map(|(_, it)| it.group);
        let Some(group) = rng.pick(groups.filter(|it| Some(*it) != failing)) else { return };
        if failing.is_none() && rng.chance(0.3) {
            self.failing_saves = Some((group, 1 << rng.within(0..=9)));
            return;
        }
        let oldest = self.unsaved.iter().position(|(_, it)| it.group == group);
        let (id, diverged) = oldest.and_then(|at| self.unsaved.remove(at)).expect("it has one");
        self.replies.push(NodeInput::DivergedSaved(id));
        self.saved.push(diverged);
    }

    fn write_journal(&mut self, disk: &mut SimDisk) -> Result<(), DiskError> {
        if let Some((batch, _)) = self.batch.take_if(|(_, written)| *written) {
            batch.sync(disk)?;
            self.replies.push(NodeInput::Synced(self.journal.synced(batch)));
            return Ok(());
        }
        self.batch = self.batch.take().or_else(|| Some((self.journal.next_batch()?, false)));
        if let Some((batch, written)) = &mut self.batch {
            batch.write(disk)?;
            *written = true;
        }
        Ok(())
    }

    pub(super) fn perform(&mut self, op: StoreOp) {
        match op {
            StoreOp::Change(change) => self.store.apply(change),
            StoreOp::Query(id, query, asker) => {
                self.readings.push_back((id, self.store.read(query).asked_by(asker), asker));
            }
            StoreOp::Checkpoint { lsn, state } => {
                let begun =
                    Checkpoint::begin(&mut self.journal, &mut self.store, lsn, state.encode());
                self.checkpoint = Some((begun, false));
            }
        }
    }

    /// Answers any host's query, or the node's oldest.
    fn answer(&mut self, disk: &mut SimDisk, rng: &mut Rng) -> Result<(), DiskError> {
        let oldest = self.readings.iter().position(|(.., asker)| *asker != Asker::Host);
        let due = |at: &usize| self.readings[*at].2 == Asker::Host || Some(*at) == oldest;
        let at = rng.pick((0..self.readings.len()).filter(due));
        if let Some((id, reading, _)) = at.and_then(|at| self.readings.remove(at)) {
            let answer = reading.answer(disk)?;
            self.has_failed_export |= matches!(answer, Answer::ReadInPart(_));
            self.replies.push(NodeInput::Answer(id, answer));
        }
        Ok(())
    }

    fn save_checkpoint(&mut self, disk: &mut SimDisk) -> Result<(), DiskError> {
        if let Some((checkpoint, _)) = self.checkpoint.take_if(|(_, saved)| *saved) {
            self.replies.extend(report_of(checkpoint.losses()));
            return checkpoint.finish(&mut self.journal, &mut self.store, disk);
        }
        match &mut self.checkpoint {
            Some(_) if self.store.has_stale_reads() => Ok(()),
            Some((checkpoint, saved)) => checkpoint.save(disk).map(|()| *saved = true),
            None => self.store.take_hole().map_or(Ok(()), |hole| hole.punch(disk)),
        }
    }
}

fn report_of(losses: Vec<GroupId>) -> Option<NodeInput> {
    (!losses.is_empty()).then_some(NodeInput::BlocksLost(losses))
}
