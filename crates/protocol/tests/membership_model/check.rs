//! What must hold in every state, and what should happen in some.

use twinsite_protocol::membership::Image;
use twinsite_protocol::mutants::Mutant;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::status::Rule;

use crate::action::Action;
use crate::node::Node;
use crate::scenario::{Flaw, Scenario};
use crate::view::View;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Violation {
    /// The configurations in force do not form one chain.
    Fork,
    /// Two configurations could acknowledge writes at once, or one that has been replaced could.
    TwoWinners,
    /// A member that may serve, or be chosen as a survivor, lacks an acknowledged write.
    LostWrite,
    /// A disk has both members and absent copies. That takes two harmed disks, and no scenario with
    /// lanes has more than one.
    PartedLanes,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct History {
    /// Each configuration that a witness has put in force, in order.
    pub(crate) chain: Vec<Config>,
    /// Whether one was built on any but the last.
    pub(crate) forked: bool,
}

impl History {
    pub(crate) fn newest(&self) -> &Config {
        self.chain.last().expect("the chain starts at the founding")
    }

    pub(crate) fn enact(&mut self, base: Option<&Config>, config: Option<&Config>) {
        let (base, config) = base.zip(config).expect("a configuration replaces another");
        if !self.chain.windows(2).any(|link| link[0] == *base && link[1] == *config) {
            self.forked |= base != self.newest() || config.id <= base.id;
            self.chain.push(config.clone());
        }
    }
}

pub(crate) fn violation(world: &World, scenario: &Scenario) -> Option<Violation> {
    let newest = world.history.newest();
    let lacking = |node: &Node| node.is_trusted() && !node.is_complete() && !node.may_be_omitted();
    let is_behind = |view: View| view.members(world).any(|node| !node.is_complete());
    // The configuration before the newest may go on with all its members, if neither leaves out a site.
    let outlasts = |view: View| {
        world.history.chain.iter().nth_back(1) == Some(view.config)
            && view.omits.is_none()
            && view.config.sole_site().is_none()
            && (newest.sole_site().is_none()
                || scenario.flaw == Some(Flaw::Planted(Mutant::SetAsideSplit)))
    };
    let has_member_on = |disk| newest.members.iter().any(|it| it.node.shares_disk_with(disk));
    if world.history.forked && !scenario.overlooks_forks {
        Some(Violation::Fork)
    } else if View::serving(world).any(|view| view.config.id != newest.id && !outlasts(view)) {
        Some(Violation::TwoWinners)
    } else if world.members(newest).any(|node| node.is_member_of(newest) && lacking(node))
        || View::serving(world).any(is_behind)
    {
        Some(Violation::LostWrite)
    } else if newest.absent.iter().any(|it| has_member_on(it.node)) {
        Some(Violation::PartedLanes)
    } else {
        None
    }
}

/// A search that passes without reaching these has shown nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Landmark {
    Enacted(Rule),
    /// The standby has put a active configuration.
    StandbyRules,
    /// A member takes back its promise to an abandoned term.
    WentBack,
    /// A write is acknowledged under a configuration that has been replaced.
    Outlasted,
    /// Both witnesses have a proposal out, and the proposals share no member.
    RivalProposals,
    /// A copy gives up a proposal that never became active, for a later one.
    ProposalVoided,
    /// A source has moved on after its joiner accepted the admission.
    ThawedTooSoon,
    /// A write is acknowledged by a copy that had been out.
    JoinerServes,
    /// A write is acknowledged in the site that is not preferred, alone.
    UnderdogServes,
    /// A member has found out that its disk is too old.
    RollbackFound,
    RollbackRepaired,
    /// Three members acknowledge a write without the fourth.
    Omission,
    Readmission,
    /// A configuration becomes active that removes a member which had been omitted.
    OmittedRemoved,
}

/// Those that `action` passed on its way from `before` to `after`.
pub(crate) fn landmarks(
    before: &World,
    action: Action,
    after: &World,
    enacted: Option<Rule>,
) -> impl Iterator<Item = Landmark> {
    let newest = after.history.newest();
    let voided = before.nodes().zip(after.nodes()).any(|(before, after)| {
        let accepted = [before, after].map(|node| node.acceptor().accepted.as_ref());
        matches!(accepted, [Some(old), Some(new)] if old.id != new.id)
    });
    let went_back = (before.nodes().zip(after.nodes()))
        .any(|(before, after)| after.acceptor().promised < before.acceptor().promised);
    let admitting = after
        .nodes()
        .any(|node| node.acceptor().image != Image::Current && node.acceptor().accepted.is_some());
    let stale_member = after
        .members(newest)
        .any(|node| node.is_out_of(newest) && node.acceptor().image == Image::Stale);
    let wrote = matches!(action, Action::Write { .. });
    let joined = |config: &Config| config.admissions.iter().any(|(node, _)| config.has(*node));
    let was_omitted =
        |node: &Node| node.may_be_omitted() && node.is_trusted() && !node.is_complete();
    let removes_omitted = before.nodes().any(|node| was_omitted(node) && !newest.has(node.id()))
        && before.history.newest().members.len() > newest.members.len();
    let others = [
        (Landmark::Omission, matches!(action, Action::Write { omits: Some(_) })),
        (Landmark::Readmission, matches!(action, Action::Readmit(_))),
        (Landmark::OmittedRemoved, removes_omitted),
        (Landmark::StandbyRules, newest.id.term.witness.0 == 1),
        (Landmark::WentBack, went_back && matches!(action, Action::Rule { .. })),
        (Landmark::Outlasted, wrote && View::serving(after).any(|view| view.config != newest)),
        (Landmark::RivalProposals, has_rival_proposals(after)),
        (Landmark::ProposalVoided, voided),
        (Landmark::ThawedTooSoon, matches!(action, Action::Thaw(_)) && admitting),
        (Landmark::JoinerServes, wrote && joined(newest)),
        (Landmark::UnderdogServes, wrote && !newest.has_site(newest.prefer)),
        (Landmark::RollbackFound, stale_member),
        (Landmark::RollbackRepaired, matches!(action, Action::OpenView { resigns: false, .. })),
    ];
    let passed = others.into_iter().filter_map(|(landmark, passed)| passed.then_some(landmark));
    passed.chain(enacted.map(Landmark::Enacted))
}

fn has_rival_proposals(world: &World) -> bool {
    let [Some(first), Some(second)] =
        world.witnesses.each_ref().map(|it| it.announcement(NodeId(0)))
    else {
        return false;
    };
    let proposals = first.proposal.as_ref().zip(second.proposal.as_ref());
    proposals.is_some_and(|(ours, theirs)| {
        ours.members.iter().all(|placement| !theirs.has(placement.node))
    })
}
