//! How a role reaches the manager.

use std::time::Duration;

use twinsite_identity::{Credential, Role};

use super::{Chart, KnownRemovals};
use crate::transport::tls_agent;

/// A cut link says nothing, so this is also how soon the manager hears of a heal.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Where the manager is, and who is calling it.
#[derive(Clone, Debug)]
pub struct Contact {
    /// `HOST:PORT`, or several with commas between them.
    pub address: String,
    pub credential: Credential,
    /// Whatever is on it goes with every call.
    pub chart: Chart,
    pub removals: KnownRemovals,
}

impl Contact {
    pub(super) fn agent(&self) -> ureq::Agent {
        tls_agent(&self.credential, Role::Manager, CONNECT_TIMEOUT)
    }
}
