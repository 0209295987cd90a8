//! The catalog of several managers, stored in etcd as a log of edits that is compacted now and
//! then.
//!
//! An etcd transaction is limited to 128 operations and 1.5 MiB, but an import has thousands of
//! edits, and one group's record can exceed that size. So each edit is a line of text, and the text
//! is cut into numbered chunks that are written one at a time. Only the chunks in the range that
//! the [`Head`] names are part of the log, so the transaction that extends the range commits all
//! the edits at once. Since etcd keeps what is deleted for minutes, a line is a [`patch`] where it can be.
//!
//! Every write is conditional on two things: this manager holds [`LEADER_KEY`], and the head has
//! the value that this manager last wrote. Every write also gives the head a new nonce. So a write
//! cannot take effect after its manager has lost leadership, nor twice, nor out of order.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use twinsite_etcd::{Client, Op};
use twinsite_protocol::types::version::Version;

use super::records::{self, Records};
use super::{Catalog, CatalogError, Download, Edit, Record, patch};

/// The etcd key that names the leading manager. It is deleted when that manager's lease expires.
pub(crate) const LEADER_KEY: &str = "twinsite/office";
const HEAD: &str = "twinsite/head";
const FORMAT: u32 = 5;
const FORMAT_OF_0_3: u32 = 4;
const CHUNK_BYTES: usize = 512 << 10;
/// The log is compacted once it exceeds twice the size of the live records by this many bytes.
const SLACK_BYTES: usize = 1 << 20;
/// The same for what its patches add up to, which delays a takeover.
const REPLAY_SLACK_BYTES: usize = 512 << 20;
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a failed call is retried. This outlasts etcd's own election after the loss of a site.
pub(super) const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error("{0}; a change that was under way may or may not have been made")]
    Etcd(#[from] twinsite_etcd::Error),
    #[error(
        "etcd has reached its quota; make room with `etcdctl compact`, `etcdctl defrag --cluster` and \
         `etcdctl alarm disarm`"
    )]
    Full,
    #[error("this manager is no longer the active one")]
    NotLeader,
    #[error(
        "etcd holds a catalog of format {0}, and this version knows only {FORMAT_OF_0_3} and {FORMAT}"
    )]
    Format(u32),
    #[error(
        "the catalog in etcd is damaged; if every member says so, empty etcd and restore a backup"
    )]
    Damaged,
}

/// The value that says which chunks make up the log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Head {
    format: u32,
    /// What a manager must know in order to read the log.
    #[serde(default)]
    version: Version,
    /// The log is the chunks `first..end`.
    first: u64,
    end: u64,
    /// The checksum of the records that the log adds up to.
    #[serde(default)]
    checksum: u64,
    nonce: u64,
}

/// The value that this manager last wrote to the head. The election thread compares it with etcd's.
#[derive(Clone)]
pub(crate) struct HeadTracker(Arc<Mutex<HeadState>>);

#[derive(Clone, PartialEq, Eq)]
struct HeadState {
    head: Option<Vec<u8>>,
    is_writing: bool,
}

pub(crate) struct Etcd {
    etcd: Client,
    /// The value of [`LEADER_KEY`] while this manager is the leader.
    holder: Vec<u8>,
    head: Head,
    head_tracker: HeadTracker,
    records: Records,
    log_bytes: usize,
    /// The size of all the records that a reader of the log has to build.
    replay_bytes: usize,
}

impl Etcd {
    /// Reads the log, and then rewrites the head. That fences off the delayed writes of any earlier
    /// leader, and fails if one has changed the log since it was read.
    pub(crate) fn open(
        etcd: &Client,
        holder: &[u8],
        download: &mut Download,
    ) -> Result<Etcd, CatalogError> {
        let mut catalog = Etcd::read(etcd, holder, download)?;
        let upgrades = catalog.records.upgrades()?;
        // The format rises first, so that no manager of 0.3 reads a converted record.
        catalog.write(Head { format: FORMAT, ..catalog.head }, &[])?;
        if !upgrades.is_empty() {
            catalog.commit(&upgrades)?;
        }
        Ok(catalog)
    }

    /// Fetches the log as it is now, so that opening it will take little time.
    pub(crate) fn fetch(etcd: &Client, download: &mut Download) -> Result<(), CatalogError> {
        let found = etcd.get(HEAD).map_err(Failure::from)?;
        let head = found.map_or(Ok(Head::EMPTY), |it| Head::parse(&it.value))?;
        Ok(download.complete(etcd, head.first, head.end)?)
    }

    /// Reads the log and writes nothing, so it works while etcd is full.
    pub(crate) fn read(
        etcd: &Client,
        holder: &[u8],
        download: &mut Download,
    ) -> Result<Etcd, CatalogError> {
        let etcd = etcd.with_timeout(CALL_TIMEOUT);
        let found = with_retries(|| etcd.get(HEAD))?.map(|entry| entry.value);
        let head = found.as_deref().map_or(Ok(Head::EMPTY), Head::parse)?;
        let mut catalog = Etcd {
            etcd,
            holder: holder.to_vec(),
            head,
            head_tracker: HeadTracker(Arc::new(Mutex::new(HeadState {
                head: found,
                is_writing: false,
            }))),
            records: Records::default(),
            log_bytes: 0,
            replay_bytes: 0,
        };
        // The damage may be one member's, so the next attempt reads from another.
        catalog.replay_log(download).inspect_err(|_| catalog.etcd.try_another_member())?;
        Ok(catalog)
    }

    /// The store's revision at the catalog's last change. It exceeds the term of every leader so far.
    pub(crate) fn revision(etcd: &Client) -> Result<u64, twinsite_etcd::Error> {
        Ok(etcd.get(HEAD)?.map_or(0, |head| head.mod_revision))
    }

    /// The version that the catalog needs. A damaged head is left to [`Etcd::open`].
    pub(crate) fn version(etcd: &Client) -> Result<Version, twinsite_etcd::Error> {
        let head = etcd.get(HEAD)?.and_then(|it| serde_json::from_slice::<Head>(&it.value).ok());
        Ok(head.map(|it| it.version).unwrap_or_default())
    }

    pub(crate) fn head_tracker(&self) -> HeadTracker {
        self.head_tracker.clone()
    }

    fn replay_log(&mut self, download: &mut Download) -> Result<(), Failure> {
        download.complete(&self.etcd, self.head.first, self.head.end)?;
        let log = String::from_utf8(download.take()).map_err(|_| Failure::Damaged)?;
        for line in log.lines() {
            let (key, json) = line.split_once(' ').ok_or(Failure::Damaged)?;
            let json = patch::apply(self.records.get(key), json).ok_or(Failure::Damaged)?;
            self.replay_bytes += json.len();
            self.records.set(key.to_owned(), (!json.is_empty()).then_some(json));
        }
        self.log_bytes = log.len();
        if self.records.checksum() == self.head.checksum { Ok(()) } else { Err(Failure::Damaged) }
    }

    /// Atomically appends `text` to the log and moves to the head `next`, whose end it sets.
    fn append(&mut self, text: &str, next: Head) -> Result<(), Failure> {
        let (before, chunks) = (self.head, text.as_bytes().chunks(CHUNK_BYTES));
        let after = Head { end: before.end + chunks.len() as u64, ..next };
        let (oldest, kept) = (chunk_key(0), chunk_key(after.first));
        for (number, chunk) in (before.end..).zip(chunks) {
            let key = chunk_key(number);
            let (head, mut ops) =
                (if number + 1 == after.end { after } else { before }, Vec::new());
            ops.extend((head.first > before.first).then_some(Op::DeleteRange(&oldest, &kept)));
            ops.push(Op::Put(&key, chunk));
            self.write(head, &ops)?;
        }
        Ok(())
    }

    fn rewrite(&mut self) -> Result<(), Failure> {
        let text: String = self.records.iter().map(|(key, json)| line(key, json)).collect();
        self.append(&text, Head { first: self.head.end, ..self.head })?;
        (self.log_bytes, self.replay_bytes) = (text.len(), text.len());
        Ok(())
    }

    fn write(&mut self, head: Head, ops: &[Op]) -> Result<(), Failure> {
        let head = Head { nonce: rand::random(), ..head };
        let new = serde_json::to_vec(&head).expect("a head is plain data");
        let old = self.head_tracker.lock().head.clone();
        self.head_tracker.lock().is_writing = true;
        let swapped = self.swap_head(old.as_deref(), &new, ops);
        let found = if swapped.is_ok() { Some(new) } else { old };
        *self.head_tracker.lock() = HeadState { head: found, is_writing: false };
        swapped.map(|()| self.head = head)
    }

    fn swap_head(&self, old: Option<&[u8]>, new: &[u8], ops: &[Op]) -> Result<(), Failure> {
        let fence = [(LEADER_KEY, Some(&self.holder[..])), (HEAD, old)];
        let ops = [ops, &[Op::Put(HEAD, new)]].concat();
        let swapped = with_retries(|| self.etcd.transact(&fence, &ops))?
            // An earlier attempt that got no answer may have succeeded, which makes the retry fail.
            || with_retries(|| self.etcd.get(HEAD))?.is_some_and(|head| head.value == new);
        if swapped { Ok(()) } else { Err(Failure::NotLeader) }
    }
}

impl Catalog for Etcd {
    /// Reads from memory, so that a backup can be taken even while etcd is down.
    fn load(&mut self) -> Result<Vec<Record>, CatalogError> {
        self.records.decode()
    }

    fn commit(&mut self, edits: &[Edit]) -> Result<(), CatalogError> {
        if edits.is_empty() {
            return Ok(self.write(self.head, &[])?);
        }
        let twice = 2 * self.records.bytes();
        if self.log_bytes > twice + SLACK_BYTES || self.replay_bytes > twice + REPLAY_SLACK_BYTES {
            self.rewrite()?;
        }
        let changes = records::changes(edits);
        let may_patch = self.head.version >= Version::SAFEGUARDS;
        let lines = changes.iter().map(|(key, json)| {
            let json = json.as_deref().unwrap_or_default();
            let patch = may_patch.then(|| patch::between(self.records.get(key), json)).flatten();
            line(key, patch.as_deref().unwrap_or(json))
        });
        let text = String::from_iter(lines);
        let checksum = self.records.checksum_after(&changes);
        let version = edits.iter().fold(self.head.version, |latest, edit| match edit {
            Edit::Put(Record::Version(version)) => latest.max(*version),
            _ => latest,
        });
        self.append(&text, Head { checksum, version, ..self.head })?;
        self.replay_bytes += changes.values().flatten().map(String::len).sum::<usize>();
        self.records.apply(changes);
        self.log_bytes += text.len();
        Ok(())
    }
}

impl Head {
    const EMPTY: Head =
        Head { format: FORMAT, version: Version::FIRST, first: 0, end: 0, checksum: 0, nonce: 0 };

    fn parse(bytes: &[u8]) -> Result<Head, Failure> {
        let head: Head = serde_json::from_slice(bytes).map_err(|_| Failure::Damaged)?;
        match head.format {
            FORMAT | FORMAT_OF_0_3 => Ok(head),
            other => Err(Failure::Format(other)),
        }
    }
}

impl HeadTracker {
    /// Whether the head in etcd is the one that this manager last wrote. It is not if another
    /// manager has opened the catalog, if etcd has lost its data, or if a write that seemed to fail
    /// succeeded.
    pub(crate) fn is_current(&self, etcd: &Client) -> Result<bool, twinsite_etcd::Error> {
        let before = self.lock().clone();
        let found = etcd.get(HEAD)?.map(|entry| entry.value);
        // If one of our own writes overlapped the read, assume yes and let the next check decide.
        Ok(found == before.head || before.is_writing || *self.lock() != before)
    }

    fn lock(&self) -> MutexGuard<'_, HeadState> {
        self.0.lock().expect("nothing panics while it holds the head tracker")
    }
}

impl CatalogError {
    pub(crate) fn is_etcd_full(&self) -> bool {
        matches!(self.0.downcast_ref(), Some(Failure::Full))
    }

    pub(crate) fn is_not_leader(&self) -> bool {
        matches!(self.0.downcast_ref(), Some(Failure::NotLeader))
    }
}

impl From<Failure> for CatalogError {
    fn from(failure: Failure) -> CatalogError {
        CatalogError(failure.into())
    }
}

pub(super) fn chunk_key(number: u64) -> String {
    format!("twinsite/log/{number:016x}")
}

/// Formats one edit as a line of the log. Empty JSON means that the record is removed.
fn line(key: impl std::fmt::Display, json: &str) -> String {
    format!("{key} {json}\n")
}

fn with_retries<T>(call: impl Fn() -> Result<T, twinsite_etcd::Error>) -> Result<T, Failure> {
    let began = Instant::now();
    loop {
        match call() {
            Err(error) if error.is_full() => return Err(Failure::Full),
            Err(_) if began.elapsed() < RETRY_TIMEOUT => std::thread::sleep(RETRY_PAUSE),
            outcome => return Ok(outcome?),
        }
    }
}
