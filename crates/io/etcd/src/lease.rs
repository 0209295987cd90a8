//! Leases. etcd deletes a lease's keys unless the lease is renewed in time.

use std::time::Duration;

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use crate::{Client, Error, wire};

/// The id of a lease, which the client chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseId(pub(crate) u64);

impl LeaseId {
    /// Makes an id from random bits. etcd accepts only positive signed 64-bit numbers.
    pub fn from_random(bits: u64) -> LeaseId {
        LeaseId((bits >> 1).max(1))
    }
}

#[derive(Deserialize)]
struct Renewal {
    result: Remaining,
}

#[derive(Deserialize)]
struct Remaining {
    #[serde(default, rename = "TTL", deserialize_with = "wire::number")]
    seconds: u64,
}

impl Client {
    /// Ends the lease and deletes its keys, unless it has ended already.
    pub fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        match self.call::<IgnoredAny>("lease/revoke", &json!({"ID": lease.0.to_string()})) {
            Err(error) if !error.is_revoked_already() => Err(error),
            _ => Ok(()),
        }
    }

    /// Renews the lease. If it has expired or never existed, it is granted anew for `life`, with no
    /// keys.
    pub fn hold(&self, lease: LeaseId, life: Duration) -> Result<(), Error> {
        let id = lease.0.to_string();
        let renewal: Renewal = self.call("lease/keepalive", &json!({"ID": id}))?;
        if renewal.result.seconds == 0 {
            self.call::<IgnoredAny>("lease/grant", &json!({"ID": id, "TTL": life.as_secs()}))?;
        }
        Ok(())
    }
}
