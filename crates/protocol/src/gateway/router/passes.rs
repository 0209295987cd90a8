//! A gateway's passes, which it shows to a shard's copies before it says anything else to them (`types/scope.rs`).

use std::collections::BTreeMap;

use super::ShardId;
use crate::connections::Connections;
use crate::types::ids::{GroupId, NodeId, Peer, VolumeId};
use crate::types::scope::Pass;
use crate::wire::message::GroupMessage;

#[derive(Default)]
pub(super) struct Passes(BTreeMap<(ShardId, VolumeId), Pass>);

pub(super) fn show(connections: &mut Connections, node: NodeId, group: GroupId, pass: &Pass) {
    connections.send(Peer::Node(node), group, GroupMessage::Pass(pass.clone().into()));
}

impl Passes {
    /// Returns those that are new.
    pub(super) fn replace(&mut self, all: Vec<(GroupId, Pass)>) -> Vec<(GroupId, Pass)> {
        let all = all.into_iter().map(|(group, it)| (((group, it.shard), it.volume), it));
        let old = std::mem::replace(&mut self.0, all.collect());
        let new = self.0.iter().filter(|(key, it)| old.get(key) != Some(it));
        new.map(|(((group, _), _), it)| (*group, it.clone())).collect()
    }

    pub(super) fn show_all(&self, connections: &mut Connections, node: NodeId, shard: ShardId) {
        for (_, pass) in self.0.range((shard, VolumeId(0))..=(shard, VolumeId(u64::MAX))) {
            show(connections, node, shard.0, pass);
        }
    }
}
