//! Stops a node that has had a file deleted or replaced under it, so that its restart has that repaired.
//!
//! Stopping closes the last descriptor of the file. So the node runs on for as long as any lane has the
//! only current copy of a shard, and another copy can still be filled from it.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, OnceLock};

use twinsite_protocol::node::Node;
use twinsite_protocol::types::ids::Lane;
use twinsite_storage::{DiskError, Engine, FileId};

/// What the lanes share.
#[derive(Default)]
pub(super) struct LostFile {
    found: OnceLock<(Lane, FileId)>,
    /// The lanes that have not said since then that their shards have other members.
    needed: Mutex<BTreeSet<Lane>>,
}

pub(super) struct LostFileWatch(Arc<LostFile>, Lane);

impl LostFileWatch {
    pub(super) fn new(shared: Arc<LostFile>, lane: Lane) -> LostFileWatch {
        shared.needed.lock().expect("nothing panics while it is held").insert(lane);
        LostFileWatch(shared, lane)
    }

    pub(super) fn poll(&self, engine: &Engine, node: &Node) -> Result<(), DiskError> {
        let LostFileWatch(shared, own) = self;
        if let Some(file) = engine.lost_file()
            && shared.found.set((*own, file)).is_ok()
        {
            tracing::error!(
                %file,
                lane = own.0,
                "an open file has been deleted or replaced; do not stop the node, which stops by itself once all its groups have another current copy"
            );
        }
        let Some((Lane(lane), file)) = shared.found.get() else { return Ok(()) };
        let is_needed = node.has_lone_copy();
        let mut needed = shared.needed.lock().expect("nothing panics while it is held");
        _ = if is_needed { needed.insert(*own) } else { needed.remove(own) };
        if !needed.is_empty() {
            return Ok(());
        }
        let reason = io::Error::other(
            "it has been deleted or replaced; start the node again to have it repaired",
        );
        Err(DiskError::Failed { action: "find", name: format!("{file} of lane {lane}"), reason })
    }
}
