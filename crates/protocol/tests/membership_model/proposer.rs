//! A witness, or a member that acts as the proposer: the real [`Case`], and its connections.

use twinsite_protocol::config::{Config, ProposerId, Term};
use twinsite_protocol::ids::NodeId;
use twinsite_protocol::membership::{Case, Circumstances, Patience, Report, Ruling};
use twinsite_protocol::status::Rule;
use twinsite_protocol::time::WallTime;

use crate::scenario::NODES_MAX;
use crate::shared::{Shared, memo};

/// The nonce of each proposer's first term. Later ones lie on either side of it.
pub(crate) const FIRST_NONCE: u8 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Link {
    Up,
    /// The node has restarted, and the proposer has yet to notice.
    HalfOpen,
    Down,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Proposer {
    pub(crate) id: ProposerId,
    /// A witness has one for each run. A member can use a counter twice, so it has one for each term.
    nonce: u8,
    links: [Link; NODES_MAX],
    pub(crate) case: Shared<Case>,
}

/// [`Patience`], in a form that can be part of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Wait {
    None,
    HeadStart,
    TooLong,
}

impl Proposer {
    /// A member is connected only to the copies that report to it.
    pub(crate) fn new(id: ProposerId, nonce: u8, case: Case) -> Shared<Proposer> {
        let link = if id.witness().is_some() { Link::Up } else { Link::Down };
        Shared::new(Proposer { id, nonce, links: [link; NODES_MAX], case: Shared::new(case) })
    }

    pub(crate) fn link(&self, node: NodeId) -> Link {
        self.links[node.0 as usize]
    }

    fn is_connected(&self, node: NodeId) -> bool {
        self.link(node) != Link::Down
    }

    fn term(&self) -> Option<Term> {
        self.case.ruling(NodeId(0), &|_| true).map(|ruling| ruling.term)
    }
}

impl Shared<Proposer> {
    /// A member's proposer as it is after its node has restarted.
    pub(crate) fn reset(&self) -> Self {
        Proposer::new(self.id, self.nonce, Case::default())
    }

    pub(crate) fn learn(&self, config: &Config) -> Self {
        self.with(|it| it.case = it.case.with(|case| case.overhear(config)))
    }

    pub(crate) fn hear(&self, node: NodeId, report: Shared<Report>) -> Self {
        memo((self.clone(), node, report), |(proposer, node, report)| {
            proposer.with(|it| {
                it.links[node.0 as usize] = Link::Up;
                it.case = it.case.with(|case| case.hear(*node, Report::clone(report)));
            })
        })
    }

    /// A connection that opens or closes ends what was said on the last. A member's proposer ends with
    /// its last connection.
    pub(crate) fn relink(&self, node: NodeId, link: Link) -> Self {
        memo((self.clone(), node, link), |(proposer, node, link)| {
            let after = proposer.with(|it| {
                it.links[node.0 as usize] = *link;
                if *link != Link::HalfOpen {
                    it.case = it.case.with(|case| case.lose(*node));
                }
            });
            if after.links == [Link::Down; NODES_MAX] { after.reset() } else { after }
        })
    }

    /// Also returns why, if a configuration came into force.
    pub(crate) fn deliberate(&self, wait: Wait) -> (Self, Option<Rule>) {
        memo((self.clone(), wait), |(proposer, wait)| {
            let circumstances = Circumstances {
                proposer: proposer.id,
                nonce: proposer.nonce.into(),
                wall: WallTime::default(),
                connected: &|node| proposer.is_connected(node),
                vouchers: &|_| None,
                patience: match wait {
                    Wait::None => Patience::Fresh,
                    Wait::HeadStart => Patience::Thin,
                    Wait::TooLong => Patience::Spent,
                },
            };
            let mut rule = None;
            let after = proposer.with(|it| {
                it.case = it.case.with(|case| rule = case.deliberate(&circumstances));
                if it.id.witness().is_none() && it.term() != proposer.term() {
                    // An odd step visits every nonce, and this one goes down about as often as up.
                    it.nonce = it.nonce.wrapping_add(101);
                }
            });
            (after, rule)
        })
    }

    pub(crate) fn ruling(&self, node: NodeId) -> Option<Shared<Ruling>> {
        memo((self.clone(), node), |(proposer, node)| {
            proposer.case.ruling(*node, &|node| proposer.is_connected(node)).map(Shared::new)
        })
    }
}
