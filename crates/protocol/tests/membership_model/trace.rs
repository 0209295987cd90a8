//! Shows a sequence of actions, with the state after each.

use std::fmt::Write as _;

use twinsite_protocol::config::{Config, ProposerId, Term};
use twinsite_protocol::ids::NodeId;
use twinsite_protocol::membership::{Image, Takeover};

use crate::action::Action;
use crate::world::World;

pub(crate) fn show(start: World, actions: impl IntoIterator<Item = Action>) -> String {
    let (mut world, mut trace) = (start, String::new());
    for action in actions {
        world.apply(action).expect("the action was possible before");
        _ = writeln!(trace, "{action:?}\n        {}", describe(&world));
    }
    trace
}

/// A term is shown as its counter and its witness or member, as in `2w0` and `3m1`.
fn term(term: Term) -> String {
    match term.proposer {
        ProposerId::Witness(witness) => format!("{}w{}", term.counter, witness.0),
        ProposerId::Member(node) => format!("{}m{}", term.counter, node.0),
    }
}

/// A configuration is shown as `term.epoch[members]`.
fn name(config: Option<&Config>) -> String {
    config.map_or("-".to_owned(), |config| {
        let members: Vec<_> = config.members.iter().map(|seat| seat.node.0).collect();
        format!("{}.{}{members:?}", term(config.id.term), config.id.epoch)
    })
}

pub(crate) fn describe(world: &World) -> String {
    let nodes = world.nodes().map(|node| {
        let it = node.allegiance();
        let (id, sworn) = (node.id().0, term(it.sworn.unwrap_or_default()));
        let (in_force, adopted) = (name(it.in_force.as_ref()), name(it.adopted.as_ref()));
        let flags = [
            (it.image != Image::Current, " out"),
            (node.is_trusted(), " trusted"),
            (!node.is_complete(), " incomplete"),
            (matches!(node.takeover(), Takeover::Complete(_)), " taken over"),
            (matches!(node.takeover(), Takeover::Ending(_)), " returned"),
        ];
        let flags: String = flags.into_iter().filter_map(|(on, flag)| on.then_some(flag)).collect();
        format!("n{id} sworn {sworn} in {in_force} adopted {adopted}{flags}")
    });
    let proposers =
        world.proposers().filter_map(|it| Some((it.case.decides(), it.ruling(NodeId(0))?)));
    let proposers = proposers.map(|(decides, ruling)| {
        let (in_force, grant) = (name(ruling.in_force.as_ref()), name(ruling.grant.as_ref()));
        let waits = if decides { "" } else { " waits" };
        format!("{}{waits} has {in_force} grants {grant}", term(ruling.term))
    });
    nodes.chain(proposers).collect::<Vec<_>>().join(" | ")
}
