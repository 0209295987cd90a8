//! A replica's side of membership: the Paxos acceptor.

use serde::{Deserialize, Serialize};

use super::Announcement;
use crate::types::config::{Config, Seal, Term};
use crate::types::disk_state::DiskState;
use crate::types::ids::{Incarnation, NodeId};

/// The durable membership state of one replica: what it has promised, accepted and learnt.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acceptor {
    pub node: NodeId,
    pub promised: Option<Term>,
    /// The newest configuration known to have become active.
    pub active_config: Option<Config>,
    /// A newer configuration that this replica has accepted, which may or may not have become
    /// active.
    pub accepted: Option<Config>,
    /// The latest term in which this replica has accepted `accepted` again. That term knew that every
    /// member had accepted it, and may have made it active.
    pub reaccepted: Option<Term>,
    /// `Blank`, `Stale`, or `Unverified` for any member. The other states depend on the log and on
    /// the other members, of which an acceptor knows nothing.
    pub disk_state: DiskState,
    /// Set while the staged layer is complete and the replica waits to hear whether it was
    /// admitted.
    pub seal: Option<Seal>,
}

/// One durable change to an [`Acceptor`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AcceptorStep {
    Promise(Term),
    Accept(Config),
    /// Accepts the same proposal again, for a witness that inherits it.
    Reaccept,
    Active(Config),
    /// The log has turned out to be too old for a new view to bring it up to date.
    Resign,
    /// A member that had resigned, or had an empty disk, takes its sealed layer as its image.
    Readmit,
}

impl Acceptor {
    pub fn founder(node: NodeId, first: Config) -> Acceptor {
        Acceptor {
            active_config: Some(first),
            disk_state: DiskState::Unverified,
            ..Acceptor::blank(node)
        }
    }

    pub fn blank(node: NodeId) -> Acceptor {
        Acceptor {
            node,
            promised: None,
            active_config: None,
            accepted: None,
            reaccepted: None,
            disk_state: DiskState::Blank,
            seal: None,
        }
    }

    /// What remains of this acceptor once its replica's image and log have been dropped.
    pub fn without_image(&self) -> Acceptor {
        Acceptor {
            promised: self.promised,
            active_config: self.active_config.clone(),
            ..Acceptor::blank(self.node)
        }
    }

    /// The active configuration, if this replica is a member of it.
    pub fn membership(&self) -> Option<&Config> {
        self.active_config.as_ref().filter(|_| self.disk_state.is_member())
    }

    /// The step that this replica should take at once in answer to `announcement`, if any.
    pub fn answer(&self, announcement: &Announcement) -> Option<AcceptorStep> {
        self.promise(announcement).or_else(|| self.reaccept(announcement))
    }

    fn reaccept(&self, announcement: &Announcement) -> Option<AcceptorStep> {
        let is_asked = self.promised == Some(announcement.term)
            && self.accepted.as_ref().is_some_and(|it| Some(it.id) == announcement.inherits);
        (is_asked && self.reaccepted != self.promised).then_some(AcceptorStep::Reaccept)
    }

    /// The promise that this replica should make in answer to `announcement`, if any. It changes to
    /// another witness only if that one hears every member or proposes a promotion. Otherwise the
    /// promise would stop the present witness from deciding, and the new one could not decide
    /// either.
    fn promise(&self, announcement: &Announcement) -> Option<AcceptorStep> {
        let worthwhile = announcement.hears_all
            || self.promised.is_none_or(|promised| promised.witness == announcement.term.witness)
            || announcement.proposal.as_ref().is_some_and(|proposal| self.is_promotion(proposal));
        (Some(announcement.term) > self.promised && worthwhile)
            .then_some(AcceptorStep::Promise(announcement.term))
    }

    pub fn learn(&self, config: &Config) -> Option<AcceptorStep> {
        let known = self.active_config.as_ref().map(|known| known.id);
        (Some(config.id) > known).then(|| AcceptorStep::Active(config.clone()))
    }

    /// The proposal that this replica should accept. The caller first waits out the leases that the
    /// replica gave and, if it is a joiner's source, checks that the log has not grown since the
    /// seal.
    pub fn proposal_to_accept<'a>(
        &self,
        announcement: &'a Announcement,
        incarnation: Incarnation,
    ) -> Option<&'a Config> {
        let proposal = announcement.proposal.as_ref().filter(|proposal| {
            proposal.has(self.node) && proposal.is_proposed_to(self.node, incarnation)
        })?;
        let same_base = self.active_config.as_ref().map(|config| config.id)
            == announcement.active_config.as_ref().map(|config| config.id);
        let qualified = match self.disk_state {
            DiskState::Stale if self.is_promotion(proposal) => true,
            DiskState::Blank if self.is_promotion(proposal) => {
                proposal.started_empty.contains(&self.node)
            }
            DiskState::Stale | DiskState::Blank => {
                self.is_admitted_by(proposal) || self.is_founded_by(proposal)
            }
            _member => true,
        };
        let new = self.accepted.as_ref() != Some(proposal);
        (self.promised == Some(announcement.term) && same_base && qualified && new)
            .then_some(proposal)
    }

    pub fn is_promotion(&self, config: &Config) -> bool {
        self.active_config.as_ref().is_some_and(|known| config.id.timeline > known.id.timeline)
    }

    /// Whether `config`, once active, makes the staged layer part of the image.
    pub fn is_admitted_by(&self, config: &Config) -> bool {
        self.seal.is_some() && self.seal == config.admission_of(self.node)
    }

    /// Whether `config` gives this empty replica a shard that has never had any contents.
    pub fn is_founded_by(&self, config: &Config) -> bool {
        let placement = config.members.iter().find(|placement| placement.node == self.node);
        let known = self.active_config.as_ref().filter(|_| self.disk_state == DiskState::Blank);
        known.zip(placement).is_some_and(|(known, placement)| !known.has_shard(placement.shard))
    }

    /// Asserts the rules that a replica must keep when it decides on `step`. Each follows from the
    /// replica's own checks, whatever a witness or a peer has sent.
    pub fn assert_allows(&self, step: &AcceptorStep) {
        match step {
            AcceptorStep::Promise(term) => {
                assert!(Some(*term) > self.promised, "each promise is higher than the last");
            }
            AcceptorStep::Accept(proposal) => {
                assert!(self.promised.is_some(), "a replica accepts only after it has promised");
                assert!(proposal.has(self.node), "a replica accepts only a proposal that names it");
            }
            AcceptorStep::Reaccept => {
                assert!(
                    self.accepted.is_some(),
                    "a replica accepts again only what it has accepted"
                );
            }
            AcceptorStep::Active(config) => assert!(
                self.active_config.as_ref().is_none_or(|known| config.id > known.id),
                "each active configuration is newer than the last"
            ),
            AcceptorStep::Resign => assert!(self.disk_state.is_member(), "only a member resigns"),
            AcceptorStep::Readmit => assert!(
                !self.disk_state.is_member() && self.accepted.is_none(),
                "a replica is readmitted only if it is out and has no proposal pending"
            ),
        }
    }

    pub fn apply(&mut self, step: &AcceptorStep) {
        match step {
            AcceptorStep::Promise(term) => self.promised = Some(*term),
            AcceptorStep::Accept(config) => {
                (self.accepted, self.reaccepted) = (Some(config.clone()), None);
            }
            AcceptorStep::Reaccept => self.reaccepted = self.promised,
            AcceptorStep::Active(config) => self.activate(config),
            AcceptorStep::Resign => self.disk_state = DiskState::Stale,
            AcceptorStep::Readmit => (self.disk_state, self.seal) = (DiskState::Unverified, None),
        }
    }

    /// Records that `config` is active. This replica stays or becomes a member only if it accepted
    /// `config`, and its image was complete.
    fn activate(&mut self, config: &Config) {
        let admitted = self.is_admitted_by(config);
        // A configuration that names this replica cannot be active unless the replica accepted it.
        // If it has no record of that, the disk has been rolled back.
        let accepted = self.accepted.as_ref() == Some(config);
        let complete = self.disk_state.is_member()
            || admitted
            || self.is_promotion(config)
            || self.is_founded_by(config);
        // A new shard starts empty. So if this replica had accepted a proposal to found the shard,
        // its empty log is a valid old image of it.
        let founder = self.accepted.as_ref().filter(|proposal| self.is_founded_by(proposal));
        let founded =
            founder.is_some_and(|it| it.members.iter().all(|it| config.has_shard(it.shard)));
        self.disk_state = match self.disk_state {
            _ if accepted && complete => DiskState::Unverified,
            DiskState::Blank if !admitted && !founded => DiskState::Blank,
            _ => DiskState::Stale,
        };
        if admitted || self.disk_state.is_member() {
            self.seal = None;
        }
        self.accepted.take_if(|accepted| accepted.id <= config.id);
        self.reaccepted.take_if(|_| self.accepted.is_none());
        self.active_config = Some(config.clone());
    }
}
