//! The witness's disk: changes are appended to the [`ring`], and a thread **folds** them from there into the
//! database of [`GroupRecords`].
//!
//! The two files open either as what the disk held at some moment, or else as damaged.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::ManuallyDrop;
use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::witness::{GroupRecord, RecordChange};

use super::group_records::GroupRecords;
use super::ring::{self, Mark, Ring};

/// A fold begins once so many bytes wait, and no batch is longer.
const FOLD_BYTES: u64 = ring::LEN / 3;

/// It also begins after this long, which bounds what damage to the ring's last batches can take unnoticed.
const FOLD_PERIOD: Duration = Duration::from_secs(5);

/// A change to one group's record.
pub(super) trait Change: Serialize + DeserializeOwned + Send + 'static {
    type Record: Clone + Serialize + DeserializeOwned + Send;

    fn apply(self, group: GroupId, records: &mut BTreeMap<GroupId, Self::Record>);

    /// Whether it leaves nothing of the group's earlier changes.
    fn is_whole(&self) -> bool;
}

impl Change for RecordChange {
    type Record = GroupRecord;

    fn apply(self, group: GroupId, records: &mut BTreeMap<GroupId, GroupRecord>) {
        RecordChange::apply(self, group, records);
    }

    fn is_whole(&self) -> bool {
        matches!(self, RecordChange::Put(_) | RecordChange::Remove)
    }
}

type Changes<C> = Vec<(GroupId, C)>;
type Records<C> = Vec<(GroupId, <C as Change>::Record)>;

pub(super) struct Store<C: Change> {
    ring: Ring,
    /// The changes that no fold has begun on.
    unfolded: Vec<Changes<C>>,
    /// When the last fold began, and where the ring ended then.
    began: (Instant, u64),
    /// The offset up to which the ring is no longer needed.
    folded: u64,
    /// The database is either here or with the thread.
    idle: Option<Database<C>>,
    folding: Option<JoinHandle<Result<Database<C>, redb::Error>>>,
}

/// The database, and a copy of what it holds.
struct Database<C: Change> {
    /// It is never closed. redb verifies a file on opening only if it was not closed cleanly, and
    /// otherwise panics on a damaged page.
    file: ManuallyDrop<GroupRecords<C::Record>>,
    records: BTreeMap<GroupId, C::Record>,
}

impl<C: Change> Database<C> {
    fn fold(&mut self, batches: Vec<Changes<C>>, mark: Option<Mark>) -> Result<(), redb::Error> {
        let mut changed = BTreeSet::new();
        for (group, change) in batches.into_iter().flatten() {
            changed.insert(group);
            change.apply(group, &mut self.records);
        }
        self.file.save(changed.into_iter().map(|group| (group, self.records.get(&group))), mark)
    }
}

impl<C: Change> Store<C> {
    pub(super) fn open(dir: &Path) -> Result<(Store<C>, Records<C>), redb::Error> {
        let (file, known, changes) = GroupRecords::open(dir, |mark| ring::replay(dir, mark))?;
        let (file, records) = (ManuallyDrop::new(file), BTreeMap::from_iter(known));
        let mut database = Database { file, records };
        // The database must stand by itself while the ring begins again.
        database.fold(vec![changes], None)?;
        let ring = Ring::begin(dir)?;
        database.fold(Vec::new(), Some(ring.last()))?;
        let known = database.records.clone().into_iter().collect();
        let (unfolded, began, idle) = (Vec::new(), (Instant::now(), 0), Some(database));
        Ok((Store { ring, unfolded, began, folded: 0, idle, folding: None }, known))
    }

    /// The changes are durable when this returns. A crash may leave the first few.
    pub(super) fn save(&mut self, mut changes: Changes<C>) -> Result<(), redb::Error> {
        let append = self.ring.prepare(&changes);
        if append.len() > FOLD_BYTES {
            assert!(changes.len() > 1, "a group's record is far smaller than the ring");
            let rest = changes.split_off(changes.len() / 2);
            return self.save(changes).and_then(|()| self.save(rest));
        }
        while append.end() > self.folded + ring::LEN {
            self.begin_fold()?;
            self.end_fold()?;
        }
        self.ring.append(append)?;
        self.unfolded.push(changes);
        if self.folding.as_ref().is_some_and(JoinHandle::is_finished) {
            self.end_fold()?;
        }
        let (time, offset) = self.began;
        if self.ring.end() - offset >= FOLD_BYTES || time.elapsed() >= FOLD_PERIOD {
            self.begin_fold()?;
        }
        Ok(())
    }

    /// Does nothing while another fold is under way.
    fn begin_fold(&mut self) -> Result<(), redb::Error> {
        let Some(mut database) = self.idle.take() else { return Ok(()) };
        let (batches, mark) = (std::mem::take(&mut self.unfolded), self.ring.last());
        let fold = move || database.fold(batches, Some(mark)).map(|()| database);
        self.folding = Some(thread::Builder::new().name("fold".into()).spawn(fold)?);
        self.began = (Instant::now(), self.ring.end());
        Ok(())
    }

    fn end_fold(&mut self) -> Result<(), redb::Error> {
        let thread = self.folding.take().expect("a fold has begun");
        self.idle = Some(thread.join().expect("a panic ends the process")?);
        self.folded = self.began.1;
        Ok(())
    }
}
