//! The encoded records of a catalog, with one checksum over all of them.
//!
//! Neither redb nor etcd verifies what it reads. Each commit therefore saves the checksum beside its
//! changes, and a catalog whose records do not add up to it is not loaded.

use std::collections::BTreeMap;
use std::hash::Hasher;

use twox_hash::XxHash3_64;

use super::{CatalogError, Edit, Record, upgrade};

/// The JSON of each live record, by key.
#[derive(Default)]
pub(super) struct Records {
    json: BTreeMap<String, String>,
    bytes: usize,
    /// The wrapping sum of the records' hashes, so that a change need not hash the other records.
    checksum: u64,
}

/// The net effect of some edits: the new JSON of each key, or `None` if its record is removed.
pub(super) type Changes = BTreeMap<String, Option<String>>;

pub(super) fn changes(edits: &[Edit]) -> Changes {
    let mut changes = Changes::new();
    for edit in edits {
        let encode = |record| serde_json::to_string(record).expect("records are plain data");
        match edit {
            Edit::Put(record) => changes.insert(record.key().to_string(), Some(encode(record))),
            Edit::Remove(key) => changes.insert(key.to_string(), None),
        };
    }
    changes
}

impl Records {
    pub(super) fn iter(&self) -> impl Iterator<Item = (&String, &String)> {
        self.json.iter()
    }

    /// It is empty if there is no such record.
    pub(super) fn get(&self, key: &str) -> &str {
        self.json.get(key).map_or("", String::as_str)
    }

    /// The size of all keys and records.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn checksum(&self) -> u64 {
        self.checksum
    }

    pub(super) fn checksum_after(&self, changes: &Changes) -> u64 {
        changes.iter().fold(self.checksum, |sum, (key, json)| {
            sum.wrapping_sub(hash(key, self.json.get(key))).wrapping_add(hash(key, json.as_ref()))
        })
    }

    pub(super) fn set(&mut self, key: String, json: Option<String>) {
        let old = self.json.remove(&key);
        self.bytes -= old.as_ref().map_or(0, |old| key.len() + old.len());
        self.checksum = self.checksum.wrapping_sub(hash(&key, old.as_ref()));
        self.checksum = self.checksum.wrapping_add(hash(&key, json.as_ref()));
        if let Some(json) = json {
            self.bytes += key.len() + json.len();
            self.json.insert(key, json);
        }
    }

    pub(super) fn apply(&mut self, changes: Changes) {
        changes.into_iter().for_each(|(key, json)| self.set(key, json));
    }

    pub(super) fn decode(&self) -> Result<Vec<Record>, CatalogError> {
        self.iter().map(|(key, json)| Ok(decode(key, json)?.0)).collect()
    }

    /// The edits that rewrite what 0.3 has stored.
    pub(super) fn upgrades(&self) -> Result<Vec<Edit>, CatalogError> {
        let mut edits = Vec::new();
        for (key, json) in self.iter() {
            let (record, was_old) = decode(key, json)?;
            edits.extend(was_old.then_some(Edit::Put(record)));
        }
        Ok(edits)
    }
}

/// Also returns whether the record had to be converted.
fn decode(key: &str, json: &str) -> Result<(Record, bool), CatalogError> {
    let invalid = |error| CatalogError(format!("its record {key} is invalid: {error}").into());
    let mut value = serde_json::from_str(json).map_err(invalid)?;
    let was_old = upgrade::convert(&mut value);
    Ok((serde_json::from_value(value).map_err(invalid)?, was_old))
}

fn hash(key: &str, json: Option<&String>) -> u64 {
    let Some(json) = json else { return 0 };
    let mut hasher = XxHash3_64::new();
    [key, " ", json].iter().for_each(|part| hasher.write(part.as_bytes()));
    hasher.finish()
}
