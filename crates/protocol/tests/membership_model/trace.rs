//! Shows an action, with the state after it.

use twinsite_protocol::membership::Image;
use twinsite_protocol::types::config::{Config, Term};
use twinsite_protocol::types::ids::NodeId;

use crate::action::Action;
use crate::scenario::slot;
use crate::world::World;

pub(crate) fn show(action: Action, after: &World) -> String {
    format!("{action:?}\n        {}\n", describe(after))
}

/// A term is shown as its counter and its witness, as in `2w0`.
fn term(term: Term) -> String {
    format!("{}w{}", term.counter, term.witness.0)
}

/// A configuration is shown as `term.epoch[members]`.
fn name(config: Option<&Config>) -> String {
    config.map_or("-".to_owned(), |config| {
        let members: Vec<_> = config.members.iter().map(|placement| slot(placement.node)).collect();
        format!("{}.{}{members:?}", term(config.id.term), config.id.epoch)
    })
}

fn describe(world: &World) -> String {
    let nodes = world.nodes().map(|node| {
        let it = node.acceptor();
        let (id, promised) = (slot(node.id()), term(it.promised.unwrap_or_default()));
        let (active_config, accepted) =
            (name(it.active_config.as_ref()), name(it.accepted.as_ref()));
        let flags = [
            (it.image != Image::Current, " out"),
            (node.is_trusted(), " trusted"),
            (!node.is_complete(), " incomplete"),
            (node.member_state().is_none(), " unconfirmed"),
            (node.may_be_omitted(), " omittable"),
        ];
        let flags: String = flags.into_iter().filter_map(|(on, flag)| on.then_some(flag)).collect();
        format!("n{id} promised {promised} in {active_config} accepted {accepted}{flags}")
    });
    let witnesses = world
        .witnesses
        .iter()
        .filter_map(|it| Some((it.proposer.decides(), it.announcement(NodeId(0))?)));
    let witnesses = witnesses.map(|(decides, announcement)| {
        let (active_config, proposal) =
            (name(announcement.active_config.as_ref()), name(announcement.proposal.as_ref()));
        let waits = if decides { "" } else { " waits" };
        format!("{}{waits} has {active_config} proposals {proposal}", term(announcement.term))
    });
    nodes.chain(witnesses).collect::<Vec<_>>().join(" | ")
}
