//! The write-ahead rule: the order in which records reach the journal and operations reach the
//! store.

use std::collections::VecDeque;

use crate::Effect;
use crate::node::slots::Slot;
use crate::node::{NodeOutput, Record};
use crate::pace::DiskPace;
use crate::types::ids::Lsn;
use crate::types::store::{Asker, Change, Query, QueryId, StoreOp, Unencoded};

/// The node's queues of journal records and store operations. The driver performs the I/O.
pub(in crate::node) struct Journal {
    last: Lsn,
    synced: Lsn,
    records: Vec<(Lsn, Record)>,
    /// Store operations in order, each with the record that must be durable before it is issued.
    store_ops: VecDeque<(Lsn, StoreOp)>,
    /// The replicas to advance once a record is durable, in the order of the records.
    waiters: VecDeque<(Lsn, Slot)>,
    pub(in crate::node) pace: DiskPace,
}

impl Journal {
    pub(super) fn new(last: Lsn) -> Journal {
        Journal {
            last,
            synced: last,
            records: Vec::new(),
            store_ops: VecDeque::new(),
            waiters: VecDeque::new(),
            pace: DiskPace::default(),
        }
    }

    /// Queues a record for the journal, and moves its `changes` into the queue for the store.
    #[inline(always)]
    pub(in crate::node) fn append(&mut self, record: Record, changes: &mut Vec<Change>) -> Lsn {
        let lazy = record.is_lazy();
        let lsn = self.push(record);
        if !changes.is_empty() {
            self.queue_changes(lsn, lazy, changes);
        }
        lsn
    }

    fn queue_changes(&mut self, lsn: Lsn, mut lazy: bool, changes: &mut Vec<Change>) {
        for change in changes.drain(..) {
            // A committed write is already durable as a log entry, and a staged block has no effect
            // until admission. Other changes cannot be undone, so their record must be durable
            // first.
            let early = matches!(
                change,
                Change::Write { .. } | Change::Stage { .. } | Change::StageSnapshot { .. }
            );
            if !early && std::mem::take(&mut lazy) {
                self.push(Record::Flush);
            }
            self.store_ops.push_back((if early { Lsn(0) } else { lsn }, StoreOp::Change(change)));
        }
    }

    pub(super) fn query(&mut self, id: QueryId, query: Query, asker: Asker) {
        self.store_ops.push_back((Lsn(0), StoreOp::Query(id, query, asker)));
    }

    pub(in crate::node) fn checkpoint(&mut self, state: Unencoded) {
        let lsn = self.push(Record::Flush);
        self.store_ops.push_back((lsn, StoreOp::Checkpoint { lsn, state }));
    }

    pub(super) fn handle_synced(&mut self, lsn: Lsn) {
        assert!(self.synced <= lsn && lsn <= self.last, "the journal synced out of order");
        self.synced = lsn;
    }

    pub(super) fn add_waiter(&mut self, lsn: Lsn, slot: Slot) {
        self.waiters.push_back((lsn, slot));
    }

    /// Dequeues a replica whose record has become durable.
    pub(super) fn pop_synced_waiter(&mut self) -> Option<Slot> {
        self.waiters.pop_front_if(|(lsn, _)| *lsn <= self.synced).map(|(_, slot)| slot)
    }

    pub(in crate::node) fn is_synced(&self, lsn: Lsn) -> bool {
        lsn <= self.synced
    }

    pub(super) fn unflushed(&self) -> usize {
        self.records.len() + self.store_ops.len()
    }

    /// Hands the driver the new records, and the store operations whose records are durable.
    pub(in crate::node) fn flush(&mut self, effects: &mut Vec<Effect<NodeOutput>>) {
        let records = self.records.drain(..).map(|(lsn, record)| NodeOutput::Journal(lsn, record));
        effects.extend(records.map(Effect::Local));
        while let Some((_, op)) = self.store_ops.pop_front_if(|(lsn, _)| *lsn <= self.synced) {
            effects.push(Effect::Local(NodeOutput::Store(op)));
        }
    }

    #[inline(always)]
    fn push(&mut self, record: Record) -> Lsn {
        self.last.0 += 1;
        if !record.is_lazy() {
            self.pace.note_record(self.last, record.payload());
        }
        self.records.push((self.last, record));
        self.last
    }
}
