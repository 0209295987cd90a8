//! What the lanes of a node tell each other, so that a limit of the node, of its disk or of its link
//! is counted once, and not for each lane.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::Node;
use super::resync::CapUse;
use crate::types::ids::{NodeId, Peer};
use crate::types::time::Instant;

/// One lane's part in what the lanes share. Each replaces that lane's last, so any may be missed.
#[derive(Debug)]
pub struct LaneNews {
    cap: CapUse,
    /// The bytes that have ever arrived from each other node.
    arrived: BTreeMap<NodeId, u64>,
    has_stuck_path: bool,
    missed_witnesses: Vec<(Peer, Duration)>,
}

impl Node {
    /// The driver passes this to the other lanes, as [`OtherLanes`](super::NodeInput::OtherLanes),
    /// after each tick.
    pub fn lane_news(&self) -> LaneNews {
        LaneNews {
            cap: self.shared.resync.cap_use(),
            arrived: self.shared.connections.arrived_by_node(),
            has_stuck_path: self.shared.connections.has_stuck_path(),
            missed_witnesses: self.shared.missed_witnesses(),
        }
    }

    pub(super) fn hear_other_lanes(&mut self, now: Instant, lanes: &[Arc<LaneNews>]) {
        self.shared.resync.hear_other_lanes(now, lanes.iter().map(|it| it.cap));
        let arrived = |node| lanes.iter().filter_map(|it| it.arrived.get(&node)).sum();
        self.shared.connections.hear_other_lanes(lanes.len() as u64, arrived);
        self.shared.doubt_witnesses(now, lanes.iter().flat_map(|it| &it.missed_witnesses).copied());
        if lanes.iter().any(|it| it.has_stuck_path) {
            self.shared.connections.survey_paths(now);
        }
    }
}
