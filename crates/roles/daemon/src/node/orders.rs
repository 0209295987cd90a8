//! Reports on all the lanes to the manager, and passes each its orders.

use twinsite_api::sync::{self, Contact, NodeOrder, NodeStatus, SyncThread, Update};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::status::ReplicaStatus;

use super::diverged::DivergedHandle;
use super::space::Space;
use crate::mailbox::MailboxSender;

/// How another thread reaches a lane. Its methods block.
#[derive(Clone)]
pub(super) struct LaneHandle {
    pub sender: MailboxSender<NodeInput, Update<ReplicaStatus>>,
    pub diverged_data: DivergedHandle,
}

pub(super) fn follow_manager(
    manager: &Contact,
    id: NodeId,
    lanes: Vec<LaneHandle>,
    space: Space,
) -> SyncThread {
    let asked = lanes.clone();
    let status = move || {
        Some(NodeStatus {
            copies: asked[0].sender.status()?,
            diverged: asked[0].diverged_data.status(),
            disk: space.last_seen(),
        })
    };
    sync::node(manager, id, status, move |orders| {
        orders.into_iter().for_each(|order| lanes[0].apply(order));
    })
}

impl LaneHandle {
    fn apply(&self, order: NodeOrder) {
        let LaneHandle { sender, diverged_data } = self;
        match order {
            NodeOrder::Layout(layout) => sender.order(NodeInput::Layout(layout)),
            NodeOrder::DeleteGroup(group, volumes) => {
                sender.order(NodeInput::DeleteGroup(group, volumes));
            }
            NodeOrder::ResyncLimit(limit) => sender.order(NodeInput::ResyncLimit(limit)),
            NodeOrder::GiveUpUnsaved(group, below) => {
                sender.order(NodeInput::GiveUpUnsaved(group, below));
            }
            NodeOrder::ReadDiverged { order_id, set, from } => {
                diverged_data.read(order_id, set, from)
            }
            NodeOrder::DiscardDiverged(group, revision) => diverged_data.discard(group, revision),
            NodeOrder::NoteExported(group, revision) => {
                diverged_data.note_exported(group, revision)
            }
        }
    }
}
