//! The catalog of a single manager, in one redb file. Records are JSON, so that they can gain
//! fields.

use std::fs::File;
use std::path::Path;

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use twinsite_storage::{Folder, Owner};

use super::{Catalog, CatalogError, Edit, Record};

const FILE: &str = "catalog.redb";
const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");

type Failure = Box<dyn std::error::Error + Send + Sync>;

pub(crate) struct Embedded {
    /// redb refuses all work after an I/O error, so the database is closed after a failure and
    /// reopened at the next use. This lets the catalog recover from a full disk.
    database: Option<Database>,
    /// This field is declared last, so that the folder's lock is released after the database
    /// closes.
    folder: Folder,
}

impl Embedded {
    pub(crate) fn open(dir: &Path) -> anyhow::Result<Embedded> {
        let mut catalog = Embedded { database: None, folder: Folder::claim(dir, Owner::Manager)? };
        // Creates the file and its table, and makes the file's name durable too.
        catalog.commit(&[])?;
        File::open(dir)?.sync_all()?;
        Ok(catalog)
    }

    fn with_database<T>(
        &mut self,
        work: impl FnOnce(&Database) -> Result<T, Failure>,
    ) -> Result<T, CatalogError> {
        let database = match self.database.take() {
            Some(database) => database,
            None => Database::create(self.folder.path().join(FILE))
                .map_err(|error| disk_error(error.into()))?,
        };
        let result = work(&database).map_err(disk_error)?;
        self.database = Some(database);
        Ok(result)
    }
}

fn disk_error(failure: Failure) -> CatalogError {
    CatalogError(format!("{failure}; check its disk").into())
}

impl Catalog for Embedded {
    fn load(&mut self) -> Result<Vec<Record>, CatalogError> {
        self.with_database(|database| {
            let table = database.begin_read()?.open_table(RECORDS)?;
            table.iter()?.map(|row| Ok(serde_json::from_slice(row?.1.value())?)).collect()
        })
    }

    fn commit(&mut self, edits: &[Edit]) -> Result<(), CatalogError> {
        self.with_database(|database| {
            let transaction = database.begin_write()?;
            let mut table = transaction.open_table(RECORDS)?;
            for edit in edits {
                match edit {
                    Edit::Put(record) => {
                        table.insert(&*record.key().to_string(), &*serde_json::to_vec(record)?)?
                    }
                    Edit::Remove(key) => table.remove(&*key.to_string())?,
                };
            }
            drop(table);
            Ok(transaction.commit()?)
        })
    }
}
