//! What an ex-survivor set aside after a promotion, and how it gets to the manager.

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::config::{Term, Timeline};
use twinsite_protocol::types::extent::Piece;
use twinsite_protocol::types::ids::{GroupId, GroupKey, VolumeId};

use super::discovery::LeaderDiscovery;
use super::wire::EXPORT_CHUNK_PATH;
use super::{Contact, exchange};
use crate::Name;

/// A node's account of what it keeps of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DivergedStatus {
    pub group: GroupId,
    /// Proves that the node has had a placement in the group.
    pub key: GroupKey,
    pub sets: Vec<DivergedSetStatus>,
    /// Why more cannot be saved just now. The resync waits meanwhile.
    pub trouble: Option<String>,
}

/// Names the extents that one volume gave up to one promotion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DivergedSetId {
    pub group: GroupId,
    pub timeline: Timeline,
    pub volume: VolumeId,
}

impl DivergedSetId {
    /// What its timeline is called in paths.
    pub fn timeline_name(&self) -> Name {
        let Timeline { promotions, term: Term { counter, witness, nonce } } = self.timeline;
        format!("timeline-{promotions}-{counter}-{}-{nonce:08x}", witness.0)
            .parse()
            .expect("that is a plain name")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DivergedSetStatus {
    pub set: DivergedSetId,
    pub bytes: u64,
    pub extents: u64,
    /// Of its list of extents, on the node.
    pub path: String,
}

/// Pairs an order to read with its [`ExportChunk`]. Drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OrderId(pub u64);

/// A few megabytes of a parcel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportChunk {
    pub pieces: Vec<Piece>,
    /// The position to go on from, unless this is the end.
    pub next: Option<u64>,
}

pub type Upload = (OrderId, Result<ExportChunk, String>);

/// Takes excerpts to the manager, apart from the node's reports so that they do not delay those.
pub struct Uploader {
    agent: ureq::Agent,
    discovery: LeaderDiscovery,
}

impl Uploader {
    pub fn new(manager: &Contact) -> Uploader {
        Uploader { agent: manager.agent(), discovery: LeaderDiscovery::new(manager) }
    }

    /// Blocks. If it fails, the command that wanted the excerpt times out.
    pub fn deliver(&self, upload: &Upload) {
        self.discovery.refresh();
        let url = self.discovery.url(EXPORT_CHUNK_PATH);
        if let Err(error) = exchange::post::<()>(&self.agent, &url, upload) {
            tracing::warn!(url, %error, "cannot deliver diverged extents");
        }
    }
}
