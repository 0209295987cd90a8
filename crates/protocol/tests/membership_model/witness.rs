//! A witness: the real [`Proposer`], and its connections.

use twinsite_protocol::membership::{Announcement, Proposer, Report, StepContext, Timeout};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{NodeId, WitnessId};
use twinsite_protocol::types::status::Rule;
use twinsite_protocol::types::time::WallTime;

use crate::scenario::{NODES_MAX, Waiting, slot};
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
    pub(crate) proposer: Shared<Proposer>,
}

/// [`Timeout`], in a form that can be part of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Wait {
    None,
    HeadStart,
    TooLong,
}

impl Witness {
    pub(crate) fn new(
        id: WitnessId,
        nonce: u8,
        mut proposer: Proposer,
        waiting: Option<Waiting>,
    ) -> Witness {
        if waiting.is_none() {
            proposer.vouch();
        }
        Witness { id, nonce, links: [Link::Up; NODES_MAX], proposer: Shared::new(proposer) }
    }

    pub(crate) fn learn(&mut self, config: &Config) {
        self.proposer = self.proposer.with(|proposer| proposer.learn_config(config));
    }

    pub(crate) fn hear(&mut self, node: NodeId, report: Shared<Report>) {
        self.proposer = memo((self.proposer.clone(), node, report), |(proposer, node, report)| {
            proposer.with(|proposer| proposer.hear(*node, Report::clone(report)))
        });
    }

    /// Any change to a connection ends what was said on it.
    pub(crate) fn relink(&mut self, node: NodeId, link: Link) {
        self.links[slot(node)] = link;
        self.proposer = memo((self.proposer.clone(), node), |(proposer, node)| {
            proposer.with(|it| it.lose(*node))
        });
    }

    /// Returns why, if a configuration became active.
    pub(crate) fn step(&mut self, wait: Wait) -> Option<Rule> {
        let rule;
        (self.proposer, rule) = memo((self.clone(), wait), |(witness, wait)| {
            let context = StepContext {
                witness: witness.id,
                nonce: witness.nonce.into(),
                wall: WallTime::default(),
                connected: &|node| witness.is_connected(node),
                watermarks: &|_| None,
                timeout: match wait {
                    Wait::None => Timeout::None,
                    Wait::HeadStart => Timeout::Grace,
                    Wait::TooLong => Timeout::Expired,
                },
            };
            let mut rule = None;
            (witness.proposer.with(|proposer| rule = proposer.step(&context)), rule)
        });
        rule
    }

    pub(crate) fn announcement(&self, node: NodeId) -> Option<Shared<Announcement>> {
        memo((self.clone(), node), |(witness, node)| {
            witness
                .proposer
                .announcement(*node, &|node| witness.is_connected(node))
                .map(Shared::new)
        })
    }

    fn is_connected(&self, node: NodeId) -> bool {
        self.links[slot(node)] != Link::Down
    }
}
