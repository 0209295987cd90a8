//! The version that is in force, and what each process has said that it runs.

use std::collections::BTreeMap;

use twinsite_api::sync::Build;
use twinsite_formats::InForce;
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::version::Version;

use super::Moment;
use crate::catalog::Roster;
use crate::error::Error;

#[derive(Default)]
pub(crate) struct KnownVersions {
    pub in_force: InForce,
    pub own_name: String,
    /// The catalog's [`Record::Version`](crate::catalog::Record::Version).
    pub recorded: Option<Version>,
    /// Whether the catalog had groups when it was loaded. If it has no version, 0.3 wrote it.
    pub had_groups: bool,
    pub roster: Roster,
    /// The last call of each process, even if it was refused.
    pub calls: BTreeMap<Peer, VersionCall>,
    /// The other managers that have a lease in etcd, by name.
    pub other_managers: Vec<(String, Build)>,
}

pub(crate) struct VersionCall {
    pub at: Moment,
    /// The name in the caller's certificate.
    pub name: String,
    pub build: Build,
}

impl KnownVersions {
    pub(super) fn record(&mut self, version: Version) {
        self.recorded = Some(version);
        self.in_force.learn(version);
    }

    /// The gate of every command that needs a version after the oldest.
    pub(crate) fn require(&self, needed: Version, feature: &str) -> Result<(), Error> {
        let in_force = self.in_force.get();
        if in_force >= needed {
            return Ok(());
        }
        Err(Error::Upgrade(format!(
            "version {needed} is needed for {feature}, and version {in_force} is in force; finish \
             the upgrade with `twinsite upgrade finalize`"
        )))
    }
}
