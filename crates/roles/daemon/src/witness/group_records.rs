//! The witness's database, with one checksummed record for each group.

use std::borrow::Borrow;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::marker::PhantomData;
use std::path::Path;

use redb::backends::InMemoryBackend;
use redb::{Database, ReadableTable, StorageBackend, TableDefinition};
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_protocol::types::ids::GroupId;

use super::ring::Mark;
use crate::checksummed::{create_private, decode, encode};
use crate::format_12::GROUP_RECORD;

const FILE: &str = "group-records.redb";
const DRAFT: &str = "group-records.draft";
const SET_ASIDE: &str = "group-records.unreadable";
const TABLE: TableDefinition<u128, &[u8]> = TableDefinition::new("group-records");

/// The last batch of the ring that the records include. Without one, the ring means nothing.
const FOLDED: TableDefinition<(), Mark> = TableDefinition::new("folded");

/// The database, its records, and what has been saved since.
type Opened<D, T> = (GroupRecords<D>, Vec<(GroupId, D)>, T);

pub(super) struct GroupRecords<D> {
    database: Database,
    group_record: PhantomData<D>,
}

impl<D: Serialize + DeserializeOwned> GroupRecords<D> {
    /// Opens the database and returns its records. A damaged record is skipped and a damaged file
    /// is moved aside. That is safe because a witness treats what its disk says only as a lower
    /// bound. After any other error, such as a record of an unknown format, the records are left
    /// for the next start. An error of `replay`, which reads the ring, counts as the database's.
    pub(super) fn open<T: Default>(
        dir: &Path,
        replay: impl Fn(Mark) -> io::Result<T>,
    ) -> Result<Opened<D, T>, redb::Error> {
        Self::load(dir, &replay).or_else(|error| {
            if !is_damage(&error) || std::fs::rename(dir.join(FILE), dir.join(SET_ASIDE)).is_err() {
                return Err(error);
            }
            tracing::error!(%error, "cannot read {FILE}: kept it as {SET_ASIDE}, and starting empty");
            Self::load(dir, &replay)
        })
    }

    fn load<T: Default>(
        dir: &Path,
        replay: impl Fn(Mark) -> io::Result<T>,
    ) -> Result<Opened<D, T>, redb::Error> {
        if !dir.join(FILE).try_exists()? {
            create(dir)?;
        }
        // Without the check, redb may trust the file, and panic in a damaged page.
        let mut builder = Database::builder();
        builder.set_check_integrity_on_open(true);
        // redb writes to what it opens, and a file of an unknown format must stay as it is.
        let copy = builder.create_with_backend(in_memory(&dir.join(FILE))?)?;
        let (transaction, mut known) = (copy.begin_write()?, Vec::new());
        for entry in transaction.open_table(TABLE)?.iter()? {
            let (key, value) = entry?;
            match decode(value.value(), &GROUP_RECORD).map_err(|it| it.at(&dir.join(FILE)))? {
                Some(entry) => known.push(entry),
                None => {
                    tracing::warn!(group = %GroupId(key.value()), "ignored a damaged group record")
                }
            }
        }
        let folded = transaction.open_table(FOLDED)?.get(())?.map(|it| it.value());
        let later = folded.map(replay).transpose()?.unwrap_or_default();
        let database = builder.open(dir.join(FILE))?;
        Ok((GroupRecords { database, group_record: PhantomData }, known, later))
    }

    /// Stores the records atomically, or with `None` removes them. They are durable when this returns.
    pub(super) fn save(
        &self,
        batch: impl IntoIterator<Item = (GroupId, Option<impl Borrow<D>>)>,
        folded: Option<Mark>,
    ) -> Result<(), redb::Error> {
        let transaction = self.database.begin_write()?;
        match folded {
            Some(mark) => _ = transaction.open_table(FOLDED)?.insert((), mark)?,
            None => _ = transaction.open_table(FOLDED)?.remove(())?,
        }
        let mut table = transaction.open_table(TABLE)?;
        for (group, group_record) in batch {
            match group_record {
                // The checksum covers the group's id too, so a damaged key cannot attach the record
                // to another group.
                Some(record) => table.insert(group.0, &*encode(&(group, record.borrow())))?,
                None => table.remove(group.0)?,
            };
        }
        drop(table);
        Ok(transaction.commit()?)
    }
}

fn in_memory(file: &Path) -> std::io::Result<InMemoryBackend> {
    let (bytes, copy) = (std::fs::read(file)?, InMemoryBackend::new());
    copy.set_len(bytes.len() as u64)?;
    copy.write(0, &bytes)?;
    Ok(copy)
}

/// Whether the file was read, and what it holds is wrong.
fn is_damage(error: &redb::Error) -> bool {
    use redb::Error::{Corrupted, Io, TableIsMultimap, TableTypeMismatch};
    match error {
        Corrupted(_) | TableIsMultimap(_) | TableTypeMismatch { .. } => true,
        Io(error) => matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof),
        _ => false,
    }
}

/// Creates the database under a temporary name, so that a crash cannot leave a partial one.
fn create(dir: &Path) -> Result<(), redb::Error> {
    let draft = dir.join(DRAFT);
    create_private(&draft)?;
    drop(Database::create(&draft)?);
    std::fs::rename(draft, dir.join(FILE))?;
    Ok(File::open(dir)?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use twinsite_storage::Format;

    use super::*;
    use crate::checksummed::encode_as;

    fn open(dir: &Path) -> (GroupRecords<String>, Vec<(GroupId, String)>) {
        let (group_records, known, ()) = try_open(dir).unwrap();
        (group_records, known)
    }

    fn try_open(dir: &Path) -> Result<Opened<String, ()>, redb::Error> {
        GroupRecords::open(dir, |_| Ok(()))
    }

    fn batch(entries: &[(u64, Option<&str>)]) -> Vec<(GroupId, Option<String>)> {
        entries
            .iter()
            .map(|(group, group_record)| (GroupId((*group).into()), group_record.map(Into::into)))
            .collect()
    }

    #[test]
    fn saves_and_removals_outlive_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join(DRAFT), "left by a crash").unwrap();
        let (group_records, known) = open(dir.path());
        assert!(known.is_empty());
        group_records.save(batch(&[(1, Some("old")), (2, Some("gone"))]), None).unwrap();
        group_records.save(batch(&[(1, Some("new")), (2, None)]), None).unwrap();
        drop(group_records);
        assert_eq!(open(dir.path()).1, [(GroupId(1), "new".to_owned())]);
    }

    #[test]
    fn an_unreadable_file_is_set_aside() {
        let dir = tempfile::tempdir().unwrap();
        drop(open(dir.path()));
        let good = std::fs::read(dir.path().join(FILE)).unwrap();
        for damaged in [&[], &good[..good.len() / 2], &vec![0xaa; good.len()]] {
            std::fs::write(dir.path().join(FILE), damaged).unwrap();
            let (group_records, known) = open(dir.path());
            assert!(known.is_empty());
            assert!(std::fs::read(dir.path().join(SET_ASIDE)).unwrap() == damaged);
            group_records.save(batch(&[(1, Some("new"))]), None).unwrap();
            drop(group_records);
            assert_eq!(open(dir.path()).1, [(GroupId(1), "new".to_owned())]);
        }
    }

    /// The file is copied while it is open, since a witness never closes it.
    #[test]
    fn no_flipped_bit_keeps_a_witness_from_starting_and_saving() {
        let dir = tempfile::tempdir().unwrap();
        let file = dir.path().join(FILE);
        let (_open, good) = (open(dir.path()), std::fs::read(file).unwrap());
        let in_use = (0..good.len()).filter(|at| ![0, 0xff].contains(&good[*at]));
        for at in in_use.step_by(16) {
            let (dir, mut damaged) = (tempfile::tempdir().unwrap(), good.clone());
            damaged[at] ^= 1;
            std::fs::write(dir.path().join(FILE), damaged).unwrap();
            open(dir.path()).0.save(batch(&[(1, Some("new"))]), None).unwrap();
        }
    }

    #[test]
    fn an_error_that_does_not_show_damage_leaves_the_records_in_place() {
        let dir = tempfile::tempdir().unwrap();
        let (file, elsewhere) = (dir.path().join(FILE), dir.path().join("elsewhere"));
        open(dir.path()).0.save(batch(&[(1, Some("kept"))]), None).unwrap();
        // The system refuses to open a link to a folder for writing.
        std::fs::rename(&file, &elsewhere).unwrap();
        std::os::unix::fs::symlink(dir.path(), &file).unwrap();
        assert!(matches!(try_open(dir.path()), Err(redb::Error::Io(_))));
        assert!(file.is_symlink() && !dir.path().join(SET_ASIDE).exists());
        std::fs::rename(&elsewhere, &file).unwrap();
        assert_eq!(open(dir.path()).1, [(GroupId(1), "kept".to_owned())]);
    }

    #[test]
    fn a_record_of_an_unknown_format_stops_every_start() {
        let later = encode_as(Format(14), &(GroupId(1), "a record"));
        for unknown in [later, encode(&(GroupId(1), "a record", "with a further field"))] {
            let dir = tempfile::tempdir().unwrap();
            let (group_records, _) = open(dir.path());
            let transaction = group_records.database.begin_write().unwrap();
            transaction.open_table(TABLE).unwrap().insert(1, &*unknown).unwrap();
            transaction.commit().unwrap();
            let left_open = std::fs::read(dir.path().join(FILE)).unwrap();
            drop(group_records);
            std::fs::write(dir.path().join(FILE), &left_open).unwrap();
            let error = try_open(dir.path()).err().unwrap();
            assert!(error.to_string().contains("unknown format"), "{error}");
            assert!(std::fs::read(dir.path().join(FILE)).unwrap() == left_open);
        }
    }

    #[test]
    fn a_damaged_group_record_is_left_out() {
        let dir = tempfile::tempdir().unwrap();
        let (group_records, _) = open(dir.path());
        group_records.save(batch(&[(2, Some("fine"))]), None).unwrap();
        // The damage is done before redb takes its own checksums, which would otherwise find it.
        let mut damaged = encode(&(GroupId(1), "to be damaged"));
        damaged[5] ^= 1;
        let transaction = group_records.database.begin_write().unwrap();
        transaction.open_table(TABLE).unwrap().insert(1, &*damaged).unwrap();
        transaction.commit().unwrap();
        drop(group_records);
        assert_eq!(open(dir.path()).1, [(GroupId(2), "fine".to_owned())]);
    }
}
