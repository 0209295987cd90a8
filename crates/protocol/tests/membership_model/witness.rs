//! A witness: the real [`Case`], and its connections.

use twinsite_protocol::config::Config;
use twinsite_protocol::ids::{NodeId, WitnessId};
use twinsite_protocol::membership::{Case, Circumstances, Patience, Report, Ruling};
use twinsite_protocol::status::Rule;
use twinsite_protocol::time::WallTime;

use crate::scenario::NODES_MAX;
use crate::shared::{Shared, memo};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Link {
    Up,
    /// The node has restarted, and the witness has yet to notice.
    HalfOpen,
    Down,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Witness {
    id: WitnessId,
    /// Differs from run to run.
    nonce: u8,
    pub(crate) links: [Link; NODES_MAX],
    pub(crate) case: Shared<Case>,
}

/// [`Patience`], in a form that can be part of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Wait {
    None,
    HeadStart,
    TooLong,
}

impl Witness {
    pub(crate) fn new(id: WitnessId, nonce: u8, case: Case) -> Witness {
        Witness { id, nonce, links: [Link::Up; NODES_MAX], case: Shared::new(case) }
    }

    pub(crate) fn learn(&mut self, config: &Config) {
        self.case = self.case.with(|case| case.overhear(config));
    }

    pub(crate) fn hear(&mut self, node: NodeId, report: Shared<Report>) {
        self.case = memo((self.case.clone(), node, report), |(case, node, report)| {
            case.with(|case| case.hear(*node, Report::clone(report)))
        });
    }

    /// Any change to a connection ends what was said on it.
    pub(crate) fn relink(&mut self, node: NodeId, link: Link) {
        self.links[node.0 as usize] = link;
        self.case = memo((self.case.clone(), node), |(case, node)| case.with(|it| it.lose(*node)));
    }

    /// Returns why, if a configuration came into force.
    pub(crate) fn deliberate(&mut self, wait: Wait) -> Option<Rule> {
        let rule;
        (self.case, rule) = memo((self.clone(), wait), |(witness, wait)| {
            let circumstances = Circumstances {
                witness: witness.id,
                nonce: witness.nonce.into(),
                wall: WallTime::default(),
                connected: &|node| witness.is_connected(node),
                vouchers: &|_| None,
                patience: match wait {
                    Wait::None => Patience::Fresh,
                    Wait::HeadStart => Patience::Thin,
                    Wait::TooLong => Patience::Spent,
                },
            };
            let mut rule = None;
            (witness.case.with(|case| rule = case.deliberate(&circumstances)), rule)
        });
        rule
    }

    pub(crate) fn ruling(&self, node: NodeId) -> Option<Shared<Ruling>> {
        memo((self.clone(), node), |(witness, node)| {
            witness.case.ruling(*node, &|node| witness.is_connected(node)).map(Shared::new)
        })
    }

    fn is_connected(&self, node: NodeId) -> bool {
        self.links[node.0 as usize] != Link::Down
    }
}
