//! What a source hands its joiner beside the blocks.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::at_risk::AtRisk;
use super::blocks::DirtyBlocks;
use super::dirty_log::DirtyLog;
use crate::log::Log;
use crate::types::config::Timeline;
use crate::types::ids::NodeId;
use crate::types::validate::{Validate, Validity, per_copy};

/// The source's state, which becomes the joiner's if the sealed layer is admitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealedState {
    pub(crate) timeline: Timeline,
    pub(crate) log: Log,
    pub(crate) at_risk: AtRisk,
    /// The dirty logs of the replicas that are still absent, so that the joiner can become their
    /// source.
    pub(crate) dirty_logs: BTreeMap<NodeId, Box<DirtyLog>>,
    /// The replicas whose dirty logs here leave out the blocks that were sent in [`MapPart`]s.
    pub(crate) partial: Vec<NodeId>,
}

impl Validate for SealedState {
    fn validate(&self) -> Validity {
        let SealedState { timeline: _, log, at_risk, dirty_logs, partial } = self;
        per_copy(partial)?;
        log.validate().and(at_risk.validate()).and(per_copy(&Vec::from_iter(dirty_logs)))?;
        dirty_logs.values().try_for_each(|dirty_log| dirty_log.validate())
    }
}

/// Some of the blocks that the replica on `absent` lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapPart {
    pub(crate) absent: NodeId,
    /// Whether the part replaces all that the joiner has been sent for that replica.
    pub(crate) is_first: bool,
    pub(crate) blocks: DirtyBlocks,
}

impl Validate for MapPart {
    fn validate(&self) -> Validity {
        let MapPart { absent: _, is_first: _, blocks } = self;
        blocks.validate()
    }
}
