//! The list of removed nodes on disk, so that a process refuses them while the manager is down.

use std::path::Path;

use twinsite_api::sync::{KnownRemovals, Removals};
use twinsite_net::Revocations;
use twinsite_protocol::types::ids::Peer;

use crate::checksummed;

const FILE: &str = "removed-nodes";

/// Returns the list for the exchange with the manager, and the set for the network, which follows
/// it. The folder must have been claimed.
pub(crate) fn load(dir: &Path) -> (KnownRemovals, Revocations) {
    let (path, revocations) = (dir.join(FILE), Revocations::default());
    let durable: Removals = checksummed::load(&path);
    revocations.set(durable.removed_nodes().map(Peer::Node));
    let enforced = revocations.clone();
    let known = KnownRemovals::new(durable, move |removals| {
        enforced.set(removals.removed_nodes().map(Peer::Node));
        checksummed::save(&path, removals)
    });
    (known, revocations)
}
