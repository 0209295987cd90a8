//! A stand-in for the node, which drives the core one step at a time.

use std::any::Any;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twinsite_cipher::{Key, MasterKeys};
use twinsite_protocol::types::ids::{GroupId, Lsn, NodeId};
use twinsite_protocol::types::store::{Change, EncodedState, Part};
use twinsite_storage::{
    Checkpoint, DiskError, Encryption, FileId, Fold, Geometry, Journal, OpenError, Recovered,
    SimDisk, Store, recover_with,
};

use crate::model::{Op, Sectors, read_image};

/// A ring that a few records fill, and that some records do not fit in.
pub(crate) const GEOMETRY: Geometry =
    Geometry { journal_bytes: 5 << 10, batch_bytes: 1 << 10, ..Geometry::TINY };

/// A durable state that remembers every record. It keeps them in parts, and merges two that are equally
/// long. So each checkpoint keeps some parts, drops some and adds some, both short and long.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct History(Vec<Arc<Ops>>);

#[derive(Serialize, Deserialize)]
struct Ops(Vec<Op>);

impl Part for Ops {
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).unwrap()
    }
}

impl History {
    pub(crate) fn ops(&self) -> Vec<Op> {
        self.0.iter().flat_map(|part| part.0.clone()).collect()
    }
}

impl Fold for History {
    type Record = Op;

    fn damaged() -> Op {
        Op::Damaged
    }

    fn apply(&mut self, op: &Op, changes: &mut Vec<Change>) {
        let mut ops = vec![op.clone()];
        while let Some(last) = self.0.pop_if(|last| last.0.len() == ops.len()) {
            ops = [&last.0[..], &ops].concat();
        }
        self.0.push(Arc::new(Ops(ops)));
        changes.extend(op.change());
    }

    fn encode(&self) -> EncodedState {
        let parts = self.0.iter().map(|part| part.clone() as Arc<dyn Part>).collect();
        EncodedState { parts, ..EncodedState::default() }
    }

    fn decode_part(encoded: &[u8]) -> Option<Arc<dyn Part>> {
        Some(Arc::new(postcard::from_bytes::<Ops>(encoded).ok()?))
    }

    fn decode(encoded: EncodedState) -> postcard::Result<History> {
        let downcast =
            |part: Arc<dyn Part>| (part as Arc<dyn Any + Send + Sync>).downcast().unwrap();
        Ok(History(encoded.parts.into_iter().map(downcast).collect()))
    }
}

pub(crate) struct Rig {
    pub(crate) disk: SimDisk,
    pub(crate) masters: Option<MasterKeys>,
    pub(crate) journal: Journal,
    pub(crate) store: Store,
    /// Every record appended, of which so many are durable and so many have reached the store.
    pub(crate) ops: Vec<Op>,
    pub(crate) durable: usize,
    pub(crate) applied: usize,
    /// The records that have reached the store.
    history: History,
    /// The losses that recovery and the checkpoints since have reported.
    pub(crate) losses: Vec<GroupId>,
    /// Like the node, it checkpoints only once all that it had appended when asked is durable.
    checkpoint_at: Option<usize>,
    checkpoint: Option<(Checkpoint, bool)>,
}

impl Rig {
    pub(crate) fn new(geometry: Geometry) -> Rig {
        Rig::recover(&mut SimDisk::new(), geometry).unwrap()
    }

    pub(crate) fn recover(disk: &mut SimDisk, geometry: Geometry) -> Result<Rig, OpenError> {
        Rig::recover_with(disk, geometry, None)
    }

    pub(crate) fn recover_with(
        disk: &mut SimDisk,
        geometry: Geometry,
        masters: Option<&MasterKeys>,
    ) -> Result<Rig, OpenError> {
        // Like a real node, it has a different seed at each start.
        let seed = disk.operations();
        let encryption =
            masters.map(|it| Encryption { masters: it.clone(), seed: Key::from_seed(seed) });
        let Recovered { durable_state: history, last, losses, journal, store, .. } =
            recover_with(disk, geometry, NodeId(1), seed, encryption.as_ref())?;
        let ops = History::ops(&history);
        assert_eq!(last.0, ops.len() as u64);
        let (disk, durable, applied) = (disk.clone(), ops.len(), ops.len());
        Ok(Rig {
            disk,
            masters: masters.cloned(),
            journal,
            store,
            ops,
            durable,
            applied,
            history,
            losses,
            checkpoint_at: None,
            checkpoint: None,
        })
    }

    pub(crate) fn append(&mut self, op: Op, lazy: bool) {
        let write = match op.change() {
            Some(Change::Write { piece, .. }) => Some(piece),
            _ => None,
        };
        self.journal.append_any(self.next_lsn(), &op, write.as_deref(), lazy);
        self.ops.push(op);
    }

    pub(crate) fn next_lsn(&self) -> Lsn {
        Lsn(self.ops.len() as u64 + 1)
    }

    pub(crate) fn write_batch(&mut self) -> Result<(), DiskError> {
        if let Some(batch) = self.journal.next_batch() {
            retry_if_full(&mut self.disk, |disk| batch.write(disk))?;
            batch.sync(&mut self.disk)?;
            self.durable = self.journal.synced(batch).0 as usize;
        }
        Ok(())
    }

    /// Gives the store every change that it may have by now.
    pub(crate) fn apply(&mut self) {
        while let Some(op) = self.ops.get(self.applied)
            && self.checkpoint_at != Some(self.applied)
            && (self.applied < self.durable || op.may_be_early())
        {
            self.applied += 1;
            let mut changes = Vec::new();
            self.history.apply(op, &mut changes);
            changes.into_iter().for_each(|change| self.store.apply(change));
        }
    }

    pub(crate) fn tidy(&mut self) -> Result<(), DiskError> {
        let Some(hole) = self.store.take_hole() else { return Ok(()) };
        retry_if_full(&mut self.disk, |disk| hole.punch(disk))
    }

    pub(crate) fn is_saving(&self) -> bool {
        self.checkpoint.is_some()
    }

    /// Takes the next step towards a checkpoint, if one is due.
    pub(crate) fn advance_checkpoint(&mut self) -> Result<(), DiskError> {
        if self.journal.take_checkpoint_due() {
            self.checkpoint_at = Some(self.ops.len());
        }
        match self.checkpoint.take() {
            Some((mut checkpoint, false)) => {
                retry_if_full(&mut self.disk, |disk| checkpoint.save(disk))?;
                self.checkpoint = Some((checkpoint, true));
            }
            Some((checkpoint, true)) => {
                self.losses.extend(checkpoint.losses());
                checkpoint.finish(&mut self.journal, &mut self.store, &mut self.disk)?;
            }
            None if self.checkpoint_at == Some(self.applied) && self.durable >= self.applied => {
                let state = self.history.encode();
                let lsn = Lsn(self.applied as u64);
                let begun = Checkpoint::begin(&mut self.journal, &mut self.store, lsn, state);
                (self.checkpoint, self.checkpoint_at) = (Some((begun, false)), None);
            }
            None => {}
        }
        Ok(())
    }

    /// Makes all records durable and applies them. Fails the test if that deadlocks.
    pub(crate) fn settle(&mut self) -> Result<(), DiskError> {
        for _ in 0..10_000 {
            self.advance_checkpoint()?;
            self.write_batch()?;
            self.apply();
            let idle = self.checkpoint.is_none() && self.checkpoint_at.is_none();
            if idle && !self.journal.seal() {
                assert_eq!((self.durable, self.applied), (self.ops.len(), self.ops.len()));
                return Ok(());
            }
        }
        panic!("the journal is stuck at record {} of {}", self.durable, self.ops.len());
    }

    pub(crate) fn run(&mut self, ops: impl IntoIterator<Item = Op>) {
        ops.into_iter().for_each(|op| self.append(op, false));
        self.settle().unwrap();
    }

    pub(crate) fn checkpoint(&mut self) {
        self.journal.want_checkpoint();
        self.settle().unwrap();
    }

    /// Saves everything, folds every layer and gives all spare space back.
    pub(crate) fn tidy_up(&mut self) {
        self.checkpoint();
        while self.store.has_cleanup_work() {
            self.checkpoint();
        }
        while self.store.has_holes() {
            self.tidy().unwrap();
        }
    }

    pub(crate) fn image(&mut self) -> Sectors {
        read_image(&self.store, &mut self.disk)
    }
}

/// A file of the store, with the one that has a second copy of its contents, if there is any.
pub(crate) fn all_copies(file: FileId) -> Vec<FileId> {
    match file {
        FileId::Index(number) => vec![file, FileId::IndexCopy(number)],
        _ => vec![file],
    }
}

fn retry_if_full(
    disk: &mut SimDisk,
    mut step: impl FnMut(&mut SimDisk) -> Result<(), DiskError>,
) -> Result<(), DiskError> {
    match step(disk) {
        Err(DiskError::Full) => {
            disk.set_full(false);
            step(disk)
        }
        other => other,
    }
}

/// A source of randomness for the simulated disk.
pub(crate) fn rng(mut state: u64) -> impl FnMut(u64) -> u64 {
    move |bound| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 33) % bound
    }
}
