//! The sets of members that could work together in a given state.

use twinsite_protocol::mutants::Mutant;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{NodeId, ShardIndex};

use crate::node::Node;
use crate::scenario::Flaw;
use crate::shared::Shared;
use crate::world::World;

#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub(crate) config: &'a Config,
    pub(crate) shard: ShardIndex,
    pub(crate) omits: Option<NodeId>,
}

impl<'a> View<'a> {
    /// The views that could be opened. Each is given once, for its first member.
    pub(crate) fn possible(world: &'a World) -> impl Iterator<Item = View<'a>> {
        let views_of = move |node: &'a Shared<Node>| {
            let config = node.member_state()?;
            let omittable = config.members.iter().filter(|_| node.may_omit());
            let choices = omittable.map(|placement| Some(placement.node)).chain([None]);
            let views = choices.map(move |omits| View { config, shard: node.shard(), omits });
            Some(views.filter(move |view| view.members(world).next() == Some(node)))
        };
        world.nodes().filter_map(views_of).flatten().filter(|view| {
            view.members(world).all(|node| {
                node.is_ready_in(view.config)
                    && view.omits.is_none_or(|omitted| may_omit(node, omitted))
                    && view.members(world).all(|peer| node.has_met(peer))
            })
        })
    }

    /// Those of them that could acknowledge a write. Opening one has made its logs the same.
    pub(crate) fn serving(world: &'a World) -> impl Iterator<Item = View<'a>> {
        View::possible(world).filter(|view| {
            let members = || view.members(world);
            members().any(|node| node.is_trusted())
                && (members().all(|it| it.is_complete()) || !members().any(|it| it.is_complete()))
        })
    }

    pub(crate) fn has(self, node: NodeId) -> bool {
        self.config.members_of(self.shard).any(|it| it.node == node) && self.omits != Some(node)
    }

    pub(crate) fn members(self, world: &'a World) -> impl Iterator<Item = &'a Shared<Node>> {
        world.members(self.config).filter(move |node| self.has(node.id()))
    }
}

/// As `Replica::choose_omission`.
fn may_omit(node: &Node, peer: NodeId) -> bool {
    node.may_omit()
        && !node.has_set_aside()
        && (node.has_heard_unbound(peer) || node.has(Flaw::Planted(Mutant::OmitUnheard)))
}
