//! The reports and uploads of diverged extents: the data that a former survivor saves before a
//! resync overwrites it after a promotion.

use serde::{Deserialize, Serialize};
use twinsite_formats::InForce;
use twinsite_protocol::types::config::{Term, Timeline};
use twinsite_protocol::types::extent::Piece;
use twinsite_protocol::types::ids::{GroupId, GroupKey, VolumeId};
use twinsite_protocol::types::position::Index;
use twinsite_protocol::util::codec;

use super::discovery::LeaderDiscovery;
use super::wire::EXPORT_CHUNK_PATH;
use super::{Contact, exchange};
use crate::Name;

/// A node's report of the diverged extents that it has saved for one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DivergedStatus {
    pub group: GroupId,
    /// The group's key, which proves that the node has had a placement in the group.
    pub key: GroupKey,
    pub sets: Vec<DivergedSetStatus>,
    /// A random number that is new whenever the sets have changed or the node has restarted.
    pub revision: u64,
    /// Why the node cannot save more extents now, if it cannot. The resync waits meanwhile.
    pub trouble: Option<String>,
}

/// Identifies the diverged extents of one volume from one image.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DivergedSetId {
    pub group: GroupId,
    pub timeline: Timeline,
    /// The log index of the image, if the extents are kept because the members could not read theirs.
    pub salvaged_at: Option<Index>,
    pub volume: VolumeId,
    /// How many earlier sets of the same image and volume were damaged, or had other data for a sector.
    pub part: u32,
}

impl DivergedSetId {
    /// The name of the set's timeline and image, as used in file paths.
    pub fn timeline_name(&self) -> Name {
        let Timeline { promotions, term: Term { counter, witness, nonce } } = self.timeline;
        let image = self.salvaged_at.map(|index| format!("-at-{:x}", index.0)).unwrap_or_default();
        let part = if self.part > 0 { format!("-part-{}", self.part) } else { String::new() };
        format!("timeline-{promotions}-{counter}-{}-{nonce:08x}{image}{part}", witness.0)
            .parse()
            .expect("that is a plain name")
    }
}

/// The size and location of one set of diverged extents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DivergedSetStatus {
    pub set: DivergedSetId,
    pub bytes: u64,
    pub extents: u64,
    /// The path, on the node, of the file that lists the extents.
    pub path: String,
    /// Whether a finished export has all of it.
    pub exported: bool,
}

/// A random id that matches an order with the [`ExportChunk`] that answers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OrderId(pub u64);

/// A few megabytes of one set of diverged extents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportChunk {
    pub pieces: Vec<Piece>,
    /// The position from which to read the next chunk, or `None` if this is the last.
    pub next: Option<u64>,
}

/// A node's answer to an order to read diverged extents: a chunk, or why it could not be read.
pub type Upload = (OrderId, Result<ExportChunk, String>);

/// Uploads chunks to the manager on its own connection, so that they do not delay the node's
/// reports.
pub struct Uploader {
    agent: ureq::Agent,
    in_force: InForce,
    discovery: LeaderDiscovery,
}

impl Uploader {
    pub fn new(manager: &Contact) -> Uploader {
        Uploader {
            agent: manager.agent(),
            in_force: manager.in_force.clone(),
            discovery: LeaderDiscovery::new(manager),
        }
    }

    /// Sends one upload, and blocks meanwhile. A failure is only logged, and the command that
    /// wanted the chunk times out.
    pub fn deliver(&self, upload: &Upload) {
        self.discovery.refresh();
        let url = self.discovery.url(EXPORT_CHUNK_PATH);
        if let Err(error) =
            exchange::post::<()>(&self.agent, &self.in_force, None, &url, codec::to_vec(upload))
        {
            tracing::warn!(url, %error, "cannot deliver diverged extents");
        }
    }
}
