//! What must hold in every state, and what should happen in some.

use twinsite_protocol::config::{Config, ConfigId, ProposerId};
use twinsite_protocol::ids::NodeId;
use twinsite_protocol::membership::Image;
use twinsite_protocol::status::Rule;

use crate::action::Action;
use crate::scenario::Scenario;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Violation {
    /// The configurations in force do not form one chain.
    Fork,
    /// A configuration could acknowledge a write, although one that is not its ancestor has done so.
    UsedFork,
    /// Two configurations could acknowledge writes at once, or one that has been replaced could.
    TwoWinners,
    /// A member that may serve, or be chosen as a survivor, lacks an acknowledged write.
    LostWrite,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct History {
    /// Each configuration that a proposer has put in force, in order.
    pub(crate) chain: Vec<Config>,
    /// Each of them but the first, and the one that it was built on.
    links: Vec<(ConfigId, ConfigId)>,
    /// Whether one was built on any but the last.
    pub(crate) forked: bool,
    /// The configuration that acknowledged the last write.
    pub(crate) last_written: ConfigId,
}

impl History {
    pub(crate) fn new(first: Config) -> History {
        History { last_written: first.id, chain: vec![first], links: Vec::new(), forked: false }
    }

    pub(crate) fn newest(&self) -> &Config {
        self.chain.last().expect("the chain starts at the founding")
    }

    pub(crate) fn enact(&mut self, base: Option<&Config>, config: Option<&Config>) {
        let (base, config) = base.zip(config).expect("a configuration replaces another");
        if !self.links.contains(&(config.id, base.id)) {
            self.forked |= base != self.newest() || config.id <= base.id;
            self.chain.push(config.clone());
            self.links.push((config.id, base.id));
        }
    }

    fn is_replaced(&self, id: ConfigId) -> bool {
        self.links.iter().any(|(_, base)| *base == id)
    }

    fn descends_from_last_write(&self, id: ConfigId) -> bool {
        let mut bases = self.links.iter().filter(|(config, base)| *config == id && *base < id);
        id == self.last_written || bases.any(|(_, base)| self.descends_from_last_write(*base))
    }
}

pub(crate) fn violation(world: &World, scenario: &Scenario) -> Option<Violation> {
    let history = &world.history;
    let serving: Vec<_> = world.serving().map(|(config, _)| config.id).collect();
    let is_latest = |id| !history.is_replaced(id) && history.descends_from_last_write(id);
    let mut lacking = world.nodes().filter(|node| node.is_trusted() && !node.is_complete());
    if history.forked && !scenario.overlooks_forks {
        Some(Violation::Fork)
    } else if serving.iter().any(|id| *id != serving[0] || history.is_replaced(*id)) {
        Some(Violation::TwoWinners)
    } else if serving.iter().any(|id| !history.descends_from_last_write(*id)) {
        Some(Violation::UsedFork)
    } else if lacking.any(|node| node.stance().is_some_and(|config| is_latest(config.id))) {
        Some(Violation::LostWrite)
    } else {
        None
    }
}

/// A search that passes without reaching these has shown nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Landmark {
    Enacted(Rule),
    /// The standby has put a configuration in force.
    StandbyRules,
    /// Two proposers have a grant out, and the grants share no member.
    RivalGrants,
    /// A copy gives up a grant that never came into force, for a later one.
    GrantVoided,
    /// A source has moved on after its joiner adopted the admission.
    ThawedTooSoon,
    /// A write is acknowledged by a copy that had been out.
    JoinerServes,
    /// A write is acknowledged in the site that is not preferred, alone.
    UnderdogServes,
    /// A member has found out that its disk is too old.
    RollbackFound,
    RollbackMended,
    /// A write is acknowledged under a configuration that a member's term granted.
    MembersGrantServes,
    /// A witness has put a configuration in force on top of one that a member's term granted.
    WitnessFollowsMember,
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
        let adopted = [before, after].map(|node| node.allegiance().adopted.as_ref());
        matches!(adopted, [Some(old), Some(new)] if old.id != new.id)
    });
    let admitting = after.nodes().any(|node| {
        node.allegiance().image != Image::Current && node.allegiance().adopted.is_some()
    });
    let stale_member = after
        .nodes()
        .filter(|node| newest.has(node.id()))
        .any(|node| node.is_out_of(newest) && node.allegiance().image == Image::Stale);
    let wrote = matches!(action, Action::Write(_));
    let by_member = |config: &Config| config.id.term.is_a_members();
    let joined = |config: &Config| config.admissions.iter().any(|(node, _)| config.has(*node));
    let others = [
        (
            Landmark::StandbyRules,
            newest.id.term.proposer != ProposerId::default() && !by_member(newest),
        ),
        (Landmark::MembersGrantServes, wrote && by_member(newest)),
        (Landmark::WitnessFollowsMember, by_member(before.history.newest()) && !by_member(newest)),
        (Landmark::RivalGrants, has_rival_grants(after)),
        (Landmark::GrantVoided, voided),
        (Landmark::ThawedTooSoon, matches!(action, Action::Thaw(_)) && admitting),
        (Landmark::JoinerServes, wrote && joined(newest)),
        (Landmark::UnderdogServes, wrote && !newest.has_site(newest.prefer)),
        (Landmark::RollbackFound, stale_member),
        (Landmark::RollbackMended, matches!(action, Action::OpenView { resigns: false, .. })),
    ];
    let passed = others.into_iter().filter_map(|(landmark, passed)| passed.then_some(landmark));
    passed.chain(enacted.map(Landmark::Enacted))
}

fn has_rival_grants(world: &World) -> bool {
    let mut rulings = world.proposers().filter_map(|it| it.ruling(NodeId(0)));
    let Some((first, second)) = rulings.next().zip(rulings.next()) else { return false };
    let grants = first.grant.as_ref().zip(second.grant.as_ref());
    grants.is_some_and(|(ours, theirs)| ours.members.iter().all(|seat| !theirs.has(seat.node)))
}
