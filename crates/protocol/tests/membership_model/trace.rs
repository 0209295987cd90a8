//! Shows an action, with the state after it.

use twinsite_protocol::config::{Config, Term};
use twinsite_protocol::ids::NodeId;
use twinsite_protocol::membership::Image;

use crate::action::Action;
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
        let members: Vec<_> = config.members.iter().map(|seat| seat.node.0).collect();
        format!("{}.{}{members:?}", term(config.id.term), config.id.epoch)
    })
}

fn describe(world: &World) -> String {
    let nodes = world.nodes().map(|node| {
        let it = node.allegiance();
        let (id, sworn) = (node.id().0, term(it.sworn.unwrap_or_default()));
        let (in_force, adopted) = (name(it.in_force.as_ref()), name(it.adopted.as_ref()));
        let flags = [
            (it.image != Image::Current, " out"),
            (node.is_trusted(), " trusted"),
            (!node.is_complete(), " incomplete"),
            (node.stance().is_none(), " unconfirmed"),
            (node.may_be_omitted(), " omittable"),
        ];
        let flags: String = flags.into_iter().filter_map(|(on, flag)| on.then_some(flag)).collect();
        format!("n{id} sworn {sworn} in {in_force} adopted {adopted}{flags}")
    });
    let witnesses =
        world.witnesses.iter().filter_map(|it| Some((it.case.decides(), it.ruling(NodeId(0))?)));
    let witnesses = witnesses.map(|(decides, ruling)| {
        let (in_force, grant) = (name(ruling.in_force.as_ref()), name(ruling.grant.as_ref()));
        let waits = if decides { "" } else { " waits" };
        format!("{}{waits} has {in_force} grants {grant}", term(ruling.term))
    });
    nodes.chain(witnesses).collect::<Vec<_>>().join(" | ")
}
