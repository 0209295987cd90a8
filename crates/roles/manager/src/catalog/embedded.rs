//! The catalog of a single manager, in one redb file. Records are JSON, so that they can gain
//! fields.
//!
//! A commit that fails may be in the file all the same. The file is then replaced by one that is
//! written from the records in memory, so that the change does not appear at the next start.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::iter::empty;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use redb::backends::{FileBackend, InMemoryBackend};
use redb::{
    Database, DatabaseError, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition,
};
use twinsite_storage::{Folder, Owner};

use super::records::{self, Records};
use super::{COMMIT_TIMEOUT, Catalog, CatalogError, Edit, Record};

const FILE: &str = "catalog.redb";
const DRAFT: &str = "catalog.redb.new";
const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");
/// The key of the row that holds the checksum of all other rows.
const CHECKSUM: &str = "checksum";

type Failure = Box<dyn std::error::Error + Send + Sync>;
type OpenDatabase = Box<dyn Fn(File) -> Result<Database, DatabaseError> + Send>;

pub(crate) struct Embedded {
    /// The records as of the last commit that succeeded.
    records: Records,
    /// `None` while the file is missing, or may differ from `records`.
    database: Option<Database>,
    open_database: OpenDatabase,
    pub(super) commit_timeout: Duration,
    /// This field is declared last, so that the folder's lock is released after the database
    /// closes.
    folder: Folder,
}

impl Embedded {
    pub(crate) fn open(dir: &Path) -> anyhow::Result<Embedded> {
        Embedded::open_with(dir, Box::new(|file| open_checked(FileBackend::new(file)?)))
    }

    /// Tests supply a database whose disk fails.
    pub(super) fn open_with(dir: &Path, open_database: OpenDatabase) -> anyhow::Result<Embedded> {
        let (folder, records) = (Folder::claim(dir, Owner::Manager)?, Records::default());
        let mut catalog = Embedded {
            records,
            database: None,
            open_database,
            commit_timeout: COMMIT_TIMEOUT,
            folder,
        };
        let path = dir.join(FILE);
        catalog.read(&path).map_err(|failure| {
            anyhow!(
                "cannot read the catalog in {}: {failure}. If it is damaged, move it aside, start \
                 the manager, and use `twinsite catalog restore` or `twinsite catalog adopt`",
                path.display()
            )
        })?;
        catalog.commit(&catalog.records.upgrades()?)?;
        Ok(catalog)
    }

    fn read(&mut self, path: &Path) -> Result<(), Failure> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            bytes => bytes?,
        };
        if bytes.is_empty() {
            return Ok(());
        }
        // redb writes to whatever it opens, and a damaged file must stay as it is.
        let copy = InMemoryBackend::new();
        copy.set_len(bytes.len() as u64)?;
        copy.write(0, &bytes)?;
        let database = open_checked(copy)?;
        let mut checksum = None;
        for row in database.begin_read()?.open_table(RECORDS)?.iter()? {
            let (key, value) = row?;
            let text = String::from_utf8(value.value().to_vec())?;
            match key.value() {
                CHECKSUM => checksum = Some(text),
                key => self.records.set(key.to_owned(), Some(text)),
            }
        }
        if checksum.ok_or("it has no checksum")? != self.records.checksum().to_string() {
            return Err("its records do not match their checksum".into());
        }
        let file = File::options().read(true).write(true).open(path)?;
        self.database = Some((self.open_database)(file)?);
        Ok(())
    }

    /// Atomically replaces the file by one that holds `records`. Nothing of the old file is reused,
    /// because after a failed sync it is not known which of its pages are on the disk.
    fn rewrite(&self) -> Result<Database, Failure> {
        let (dir, draft) = (self.folder.path(), self.folder.path().join(DRAFT));
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&draft)?;
        let database = (self.open_database)(file)?;
        let rows = self.records.iter().map(|(key, json)| (key, Some(json)));
        write(&database, rows, self.records.checksum())?;
        fs::rename(draft, dir.join(FILE))?;
        File::open(dir)?.sync_all()?;
        Ok(database)
    }
}

/// Without the check, redb trusts a file that was closed cleanly, and may panic in a damaged page.
pub(super) fn open_checked(backend: impl StorageBackend) -> Result<Database, DatabaseError> {
    Database::builder().set_check_integrity_on_open(true).create_with_backend(backend)
}

fn write<'a>(
    database: &Database,
    rows: impl Iterator<Item = (&'a String, Option<&'a String>)>,
    checksum: u64,
) -> Result<(), Failure> {
    let mut transaction = database.begin_write()?;
    // A change then counts only once a first sync has succeeded, and damage to it is an error
    // instead of passing for a commit that a crash cut short.
    transaction.set_two_phase_commit(true);
    let mut table = transaction.open_table(RECORDS)?;
    for (key, json) in rows {
        match json {
            Some(json) => table.insert(key.as_str(), json.as_bytes())?,
            None => table.remove(key.as_str())?,
        };
    }
    table.insert(CHECKSUM, checksum.to_string().as_bytes())?;
    drop(table);
    Ok(transaction.commit()?)
}

fn disk_error(failure: Failure, outcome: &str) -> CatalogError {
    CatalogError(format!("{failure}; check its disk. {outcome}").into())
}

impl Catalog for Embedded {
    fn load(&mut self) -> Result<Vec<Record>, CatalogError> {
        self.records.decode()
    }

    fn commit(&mut self, edits: &[Edit]) -> Result<(), CatalogError> {
        let (began, unchanged) = (Instant::now(), "Nothing was changed");
        let database = self.database.take().map_or_else(|| self.rewrite(), Ok);
        let database = database.map_err(|failure| disk_error(failure, unchanged))?;
        let changes = records::changes(edits);
        let rows = changes.iter().map(|(key, json)| (key, json.as_ref()));
        let checksum = self.records.checksum_after(&changes);
        // One bit of the file, under no checksum, chooses between its last two commits. So a further
        // commit puts the change in both. The change is durable even if that one fails.
        let repeat = |()| changes.is_empty() || write(&database, empty(), checksum).is_ok();
        let failure = match write(&database, rows, checksum).map(repeat) {
            // The operator has been told by now that the command failed.
            Ok(_) if began.elapsed() > self.commit_timeout => "a write took too long".into(),
            Ok(is_usable) => {
                self.records.apply(changes);
                self.database = is_usable.then_some(database);
                return Ok(());
            }
            Err(failure) => failure,
        };
        drop(database);
        self.database = self.rewrite().ok();
        let outcome = match self.database {
            Some(_) => unchanged,
            None => {
                "The change is undone once the disk works, but may take effect if the manager is \
                 restarted before then"
            }
        };
        Err(disk_error(failure, outcome))
    }
}
