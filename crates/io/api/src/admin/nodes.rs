//! The request and reply bodies of the commands that manage nodes.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::{NodeId, Site};

use crate::Name;

/// The list of storage nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Nodes {
    /// A removed node is listed only while it still has copies.
    pub nodes: Vec<NodeView>,
    /// Whether a rebalance is under way.
    pub rebalancing: bool,
}

/// One storage node, with what it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeView {
    pub name: String,
    #[schemars(with = "u32")]
    pub id: NodeId,
    pub site: Site,
    pub rack: Option<String>,
    pub host: Option<String>,
    pub duty: AdminState,
    pub presence: Liveness,
    pub under_maintenance: bool,
    /// The number of copies that the node is meant to hold.
    pub copies: usize,
    /// The number of copies that have been assigned to another node, and that this one has yet to
    /// drop.
    pub leaving_copies: usize,
    /// The total size of the volumes in the node's copies.
    pub provisioned_bytes: u64,
    /// The size of the node's file system, as last reported.
    pub capacity_bytes: Option<u64>,
    pub free_bytes: Option<u64>,
    /// The id of the master key under which its folder is encrypted. It is null if that is not encrypted,
    /// or the node has not reported.
    pub master_key: Option<String>,
    /// The traffic of the copies that the node is meant to hold, where 1 is the work of one write of
    /// 4 KiB a second. It is null for a node that is not in service, or does not report.
    pub load: Option<u64>,
    /// Whether the load is above the threshold of load balancing, and well above the site's mean.
    pub hot: bool,
}

/// The state that the operator has set for a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum AdminState {
    InService,
    /// The node gets no new copies, and its copies are being moved off.
    Draining,
    Removed,
}

/// Whether a node is reporting to the manager.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Liveness {
    Up,
    Away,
    /// The node has been silent for so long that its copies are rebuilt elsewhere.
    Lost,
}

/// A request to add a node. The settings of the other nodes and of the gateways must already list
/// its address.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AddNode {
    pub name: Name,
    #[schemars(with = "u32")]
    pub id: NodeId,
    pub site: Site,
    pub rack: Option<String>,
    pub host: Option<String>,
}

/// The options of a node's removal.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct RemoveNode {
    /// Removes a lost node even if it may hold data that no other node does.
    #[serde(default)]
    pub accept_data_loss: bool,
    /// With `accept_data_loss`, removes the node even if it is running, because a thief has its credential.
    #[serde(default)]
    pub stolen: bool,
}

impl Nodes {
    /// Whether no copy is moving, or is still to be moved.
    pub fn is_settled(&self) -> bool {
        !self.rebalancing && self.nodes.iter().all(NodeView::is_settled)
    }
}

impl NodeView {
    pub fn is_settled(&self) -> bool {
        self.copies_to_move() == 0
    }

    pub fn copies_to_move(&self) -> usize {
        let stays = self.duty == AdminState::InService && self.presence != Liveness::Lost;
        self.leaving_copies + if stays { 0 } else { self.copies }
    }
}
