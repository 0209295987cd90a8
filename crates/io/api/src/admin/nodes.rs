//! The nodes, and the commands that change which there are.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::{NodeId, Site};

use crate::Name;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Nodes {
    /// One that has been removed is listed only while it still has copies.
    pub nodes: Vec<NodeView>,
    pub rebalancing: bool,
}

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
    /// Those that it is meant to hold.
    pub copies: usize,
    /// Those that have been given to another node, and that it has yet to drop.
    pub leaving_copies: usize,
    /// The sizes of the volumes in its copies.
    pub provisioned_bytes: u64,
    /// Of its file system, as it last said.
    pub capacity_bytes: Option<u64>,
    pub free_bytes: Option<u64>,
}

/// What the operator wants of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum AdminState {
    InService,
    /// It takes no copies, and those that it has are moved off.
    Draining,
    Removed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Liveness {
    Up,
    Away,
    /// Away for so long that its copies are rebuilt elsewhere.
    Lost,
}

/// The settings of the other nodes and of the gateways must give its address first.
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
