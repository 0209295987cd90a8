//! Stops a node that has had a file deleted or replaced under it, so that its restart has that repaired.
//!
//! Stopping closes the last descriptor of the file. So the node runs on for as long as any lane has the
//! only whole copy of a shard, and another copy can still be filled from it.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use twinsite_protocol::node::Node;
use twinsite_protocol::types::ids::{Lane, NodeId, Site};
use twinsite_storage::{DiskError, Engine, FileId};

/// What the lanes share.
#[derive(Default)]
pub(super) struct LostFile {
    found: OnceLock<(Lane, FileId)>,
    /// The lanes that have not said since then that their shards have other whole copies.
    needed: Mutex<BTreeSet<Lane>>,
}

/// Longer than it takes a node to notice that another has stopped.
const TURN: Duration = Duration::from_secs(2);

pub(super) struct LostFileWatch {
    shared: Arc<LostFile>,
    own: Lane,
    /// How long the other copies must have been whole. They may have lost their files too, and a scrub
    /// shows that to all at once. So nodes take turns, and the last finds that it must stay.
    wait: Duration,
    unneeded_since: Option<Instant>,
}

impl LostFileWatch {
    pub(super) fn new(shared: Arc<LostFile>, site: Site, id: NodeId) -> LostFileWatch {
        let own = id.lane();
        shared.needed.lock().expect("nothing panics while it is held").insert(own);
        let turns = 2 * u32::from(site == Site::A) + u32::from(id.disk().0 % 2 == 1);
        LostFileWatch { shared, own, wait: TURN * turns, unneeded_since: None }
    }

    pub(super) fn poll(&mut self, engine: &Engine, node: &Node) -> Result<(), DiskError> {
        let LostFileWatch { shared, own, wait, unneeded_since } = self;
        if let Some(file) = engine.lost_file()
            && shared.found.set((*own, file)).is_ok()
        {
            tracing::error!(
                %file,
                lane = own.0,
                "an open file has been deleted or replaced, or cut short; do not stop the node, which stops by itself once all its groups have another whole copy"
            );
        }
        let Some((Lane(lane), file)) = shared.found.get() else { return Ok(()) };
        *unneeded_since =
            (!node.may_have_last_whole_copy()).then(|| unneeded_since.unwrap_or_else(Instant::now));
        let is_needed = unneeded_since.is_none_or(|since| since.elapsed() < *wait);
        let mut needed = shared.needed.lock().expect("nothing panics while it is held");
        _ = if is_needed { needed.insert(*own) } else { needed.remove(own) };
        if !needed.is_empty() {
            return Ok(());
        }
        let reason = io::Error::other(
            "it has been deleted or replaced, or cut short; start the node again to have it repaired",
        );
        Err(DiskError::Failed { action: "find", name: format!("{file} of lane {lane}"), reason })
    }
}
