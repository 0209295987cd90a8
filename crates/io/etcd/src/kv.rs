//! Reads and transactions. All are linearizable, so they need a majority of the members.

use serde::Deserialize;
use serde_json::{Value, json};

use crate::wire::{self, encode};
use crate::{Client, Error, LeaseId};

/// The value of one key.
#[derive(Clone, Debug, Deserialize)]
pub struct Entry {
    #[serde(default, deserialize_with = "wire::bytes")]
    pub value: Vec<u8>,
    /// The store's revision at which the key was created.
    #[serde(deserialize_with = "wire::number")]
    pub create_revision: u64,
    /// The store's revision at which the key was last written.
    #[serde(deserialize_with = "wire::number")]
    pub mod_revision: u64,
}

/// One write in a transaction.
#[derive(Clone, Copy, Debug)]
pub enum Op<'a> {
    Put(&'a str, &'a [u8]),
    /// Puts a key that is deleted when the lease expires.
    PutLeased(&'a str, &'a [u8], LeaseId),
    Delete(&'a str),
    /// Deletes the keys from the first, inclusive, to the second, exclusive.
    DeleteRange(&'a str, &'a str),
}

#[derive(Deserialize)]
struct Found {
    #[serde(default)]
    kvs: Vec<Entry>,
}

#[derive(Deserialize)]
struct Outcome {
    #[serde(default)]
    succeeded: bool,
}

impl Client {
    pub fn get(&self, key: &str) -> Result<Option<Entry>, Error> {
        Ok(self.call::<Found>("kv/range", &json!({"key": encode(key)}))?.kvs.pop())
    }

    /// Returns up to `limit` entries in order of key, from `start`, inclusive, to `end`, exclusive.
    pub fn range(&self, start: &str, end: &str, limit: u32) -> Result<Vec<Entry>, Error> {
        let request = json!({"key": encode(start), "range_end": encode(end), "limit": limit});
        Ok(self.call::<Found>("kv/range", &request)?.kvs)
    }

    /// Atomically applies `ops` if each key in `expected` has the given value, and returns whether
    /// it did. `None` means that the key must not exist.
    pub fn transact(&self, expected: &[(&str, Option<&[u8]>)], ops: &[Op]) -> Result<bool, Error> {
        let compare = Value::from_iter(expected.iter().map(|(key, value)| match value {
            Some(value) => json!({"key": encode(key), "target": "VALUE", "value": encode(value)}),
            None => json!({"key": encode(key), "target": "CREATE", "create_revision": 0}),
        }));
        let success = Value::from_iter(ops.iter().map(Op::request));
        let request = json!({"compare": compare, "success": success});
        Ok(self.call::<Outcome>("kv/txn", &request)?.succeeded)
    }
}

impl Op<'_> {
    fn request(&self) -> Value {
        let put = |key, value, lease: u64| {
            let lease = lease.to_string();
            json!({"request_put": {"key": encode(key), "value": encode(value), "lease": lease}})
        };
        match *self {
            Op::Put(key, value) => put(key, value, 0),
            Op::PutLeased(key, value, lease) => put(key, value, lease.0),
            Op::Delete(key) => json!({"request_delete_range": {"key": encode(key)}}),
            Op::DeleteRange(start, end) => {
                json!({"request_delete_range": {"key": encode(start), "range_end": encode(end)}})
            }
        }
    }
}
