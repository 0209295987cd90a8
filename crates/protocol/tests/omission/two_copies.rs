//! A cluster with two copies in each site and two witnesses, and what these tests ask about it.

use twinsite_protocol::membership::AcceptorStep;
use twinsite_protocol::node::{Record, Step};
use twinsite_protocol::types::ids::{NodeId, Peer, ShardIndex, Site, WitnessId};
use twinsite_protocol::types::layout::{Layout, Placement};
use twinsite_protocol::types::status::ReplicaState;
use twinsite_protocol::wire::message::{GroupMessage, Message, Opening};

use crate::cluster::Cluster;
use crate::common::layout;

pub(crate) const A0: Peer = Peer::Node(NodeId(0));
pub(crate) const A1: Peer = Peer::Node(NodeId(1));
pub(crate) const B0: Peer = Peer::Node(NodeId(2));
pub(crate) const B1: Peer = Peer::Node(NodeId(3));
pub(crate) const NODES: [Peer; 4] = [A0, A1, B0, B1];
pub(crate) const WITNESS: Peer = Peer::Witness(WitnessId(0));
pub(crate) const STANDBY: Peer = Peer::Witness(WitnessId(1));

impl Cluster {
    /// Founds a group with two copies a site, and waits until it serves. [`NODES`] have the first shard.
    pub(crate) fn serving(shards: u32) -> Cluster {
        let placement = |node: u32| Placement {
            shard: ShardIndex(node as u16 / 4),
            site: if node % 4 < 2 { Site::A } else { Site::B },
            node: NodeId(node),
        };
        let placements = (0..4 * shards).map(placement).collect();
        let mut cluster = Cluster::new(&Layout { placements, ..layout() }, 2, &[]);
        cluster.run_until("the group serves", |it| it.serving_nodes() == NODES);
        cluster
    }

    pub(crate) fn has_pledged(&self, node: Peer, matches: impl Fn(&AcceptorStep) -> bool) -> bool {
        let mut records = self.disk(node).into_iter();
        records.any(|it| matches!(it, Record::Step(_, Step::Acceptor(step)) if matches(&step)))
    }

    /// Whether the answer is on its way to `witness`.
    pub(crate) fn has_answered_a_poll(&self, node: Peer, witness: Peer) -> bool {
        self.in_flight().filter(|(path, _)| *path == (node, witness)).any(|(_, message)| {
            matches!(message, Message::Group(_, GroupMessage::Report(_, report)) if report.answered.0 > 0)
        })
    }

    /// The openings of views that are on their way.
    pub(crate) fn openings(&self) -> Vec<&Opening> {
        let openings = self.in_flight().filter_map(|(_, message)| match message {
            Message::Group(_, GroupMessage::Open(opening)) => Some(&**opening),
            _ => None,
        });
        openings.collect()
    }

    /// Those of the first shard.
    pub(crate) fn serving_nodes(&self) -> Vec<Peer> {
        let serves = |node| self.status(node).is_some_and(|it| it.state == ReplicaState::Serving);
        NODES.into_iter().filter(|node| serves(*node)).collect()
    }
}
