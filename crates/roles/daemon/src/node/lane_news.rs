//! Passes the lanes' news to each other after each tick, so that a node's limits are counted once.

use std::sync::{Arc, Mutex};

use twinsite_protocol::node::{LaneNews, Node, NodeInput};
use twinsite_protocol::types::ids::Lane;
use twinsite_protocol::util::tables::Map;

/// The latest news of each lane.
#[derive(Default)]
pub(super) struct Board(Mutex<Map<Lane, Arc<LaneNews>>>);

/// One lane's place at the [`Board`].
pub(super) struct Poster {
    board: Arc<Board>,
    lane: Lane,
    is_due: bool,
}

impl Poster {
    pub(super) fn new(board: Arc<Board>, lane: Lane) -> Poster {
        Poster { board, lane, is_due: true }
    }

    pub(super) fn note_tick(&mut self) {
        self.is_due = true;
    }

    pub(super) fn poll(&mut self, node: &Node) -> Option<NodeInput> {
        let news = std::mem::take(&mut self.is_due).then(|| Arc::new(node.lane_news()))?;
        let mut lanes = self.board.0.lock().expect("nothing panics while it holds the board");
        lanes.insert(self.lane, news);
        let others = lanes.iter().filter(|(lane, _)| **lane != self.lane).map(|(_, it)| it.clone());
        (lanes.len() > 1).then(|| NodeInput::OtherLanes(others.collect()))
    }
}
