//! Whose a folder is.

use std::fmt;

use twinsite_protocol::types::ids::{GatewayId, NodeId, WitnessId};

/// The process that a folder belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    Node(NodeId),
    Gateway(GatewayId),
    Witness(WitnessId),
    Manager,
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Owner::Node(id) => write!(f, "node {id}"),
            Owner::Gateway(id) => write!(f, "gateway {}", id.0),
            Owner::Witness(id) => write!(f, "witness {}", id.0),
            Owner::Manager => f.write_str("the manager"),
        }
    }
}
