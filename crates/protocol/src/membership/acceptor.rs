//! A copy's side of membership: the Paxos acceptor.

use serde::{Deserialize, Serialize};

use super::Announcement;
use crate::types::config::{Config, Seal, Term};
use crate::types::ids::{Incarnation, NodeId};

/// The durable membership state of one copy: what it has promised, accepted and learnt.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acceptor {
    pub node: NodeId,
    pub promised: Option<Term>,
    /// The newest configuration known to have become active.
    pub active_config: Option<Config>,
    /// A newer configuration that this copy has accepted, which may or may not have become active.
    pub accepted: Option<Config>,
    /// The latest term in which this copy has accepted `accepted` again. That term knew that every
    /// member had accepted it, and may have made it active.
    pub reaccepted: Option<Term>,
    pub image: Image,
    /// Set while the staged layer is complete and the copy waits to hear whether it was admitted.
    pub seal: Option<Seal>,
    /// Whether the copy accepted `active_config`, but had given up its seal when that became active.
    /// It has no image, although its disk has lost nothing.
    pub joined_blank: bool,
    /// Whether the copy has ever had a seal. One that has no image cannot otherwise show that its disk
    /// has not been emptied since its admission was proposed.
    pub was_sealed: bool,
}

/// What a copy's own records say about its image: it has none, an old one, or a member's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Image {
    Blank,
    Stale,
    /// The image of a member. Whether the disk has been rolled back is a separate question.
    Current,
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
    /// A joiner gives up its seal, so that the members may write again. Its acceptance stands.
    Unseal,
}

impl Acceptor {
    pub fn founder(node: NodeId, first: Config) -> Acceptor {
        Acceptor { active_config: Some(first), image: Image::Current, ..Acceptor::blank(node) }
    }

    pub fn blank(node: NodeId) -> Acceptor {
        let image = Image::Blank;
        Acceptor {
            node,
            promised: None,
            active_config: None,
            accepted: None,
            reaccepted: None,
            image,
            seal: None,
            joined_blank: false,
            was_sealed: false,
        }
    }

    /// What remains of this acceptor once its copy's image and log have been dropped.
    pub fn without_image(&self) -> Acceptor {
        let (promised, active_config) = (self.promised, self.active_config.clone());
        Acceptor { promised, active_config, ..Acceptor::blank(self.node) }
    }

    /// The active configuration, if this copy is a member of it.
    pub fn membership(&self) -> Option<&Config> {
        self.active_config.as_ref().filter(|_| self.image == Image::Current)
    }

    /// The step that this copy should take at once in answer to `announcement`, if any.
    pub fn answer(&self, announcement: &Announcement) -> Option<AcceptorStep> {
        self.promise(announcement).or_else(|| self.reaccept(announcement))
    }

    fn reaccept(&self, announcement: &Announcement) -> Option<AcceptorStep> {
        let is_asked = self.promised == Some(announcement.term)
            && self.accepted.as_ref().is_some_and(|it| Some(it.id) == announcement.inherits);
        (is_asked && self.reaccepted != self.promised).then_some(AcceptorStep::Reaccept)
    }

    /// The promise that this copy should make in answer to `announcement`, if any. It changes to
    /// another witness only if that one hears every member or proposes a promotion. Otherwise the
    /// promise would stop the present witness from deciding, and the new one could not decide
    /// either.
    fn promise(&self, announcement: &Announcement) -> Option<AcceptorStep> {
        let worthwhile = announcement.hears_all
            || self.promised.is_none_or(|promised| promised.witness == announcement.term.witness)
            || announcement.proposal.as_ref().is_some_and(|proposal| self.is_promotion(proposal));
        (Some(announcement.term) > self.promised && worthwhile && !announcement.is_abandoned)
            .then_some(AcceptorStep::Promise(announcement.term))
    }

    /// The promise that a member could go back to after it has promised `term`. One that is not
    /// trusted has none, since it may have forgotten a later one.
    pub fn promise_before(&self, term: Term, is_trusted: bool) -> Option<Term> {
        self.promised.filter(|last| is_trusted && *last < term && last.witness != term.witness)
    }

    /// The step that takes this copy back to its `earlier` promise, if the present one is abandoned.
    pub fn go_back(
        &self,
        announcement: &Announcement,
        earlier: Option<Term>,
    ) -> Option<AcceptorStep> {
        let is_released = announcement.is_abandoned && self.promised == Some(announcement.term);
        earlier.filter(|_| is_released).map(AcceptorStep::Promise)
    }

    pub fn learn(&self, config: &Config) -> Option<AcceptorStep> {
        let known = self.active_config.as_ref().map(|known| known.id);
        (Some(config.id) > known).then(|| AcceptorStep::Active(config.clone()))
    }

    /// The proposal that this copy should accept. The caller first waits out the leases that the
    /// copy gave and, if it is a joiner's source, checks that the log has not grown since the seal.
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
        let qualified = match self.image {
            Image::Current => true,
            Image::Stale if self.is_promotion(proposal) => true,
            Image::Blank if self.is_promotion(proposal) => {
                proposal.started_empty.contains(&self.node)
            }
            Image::Stale | Image::Blank => {
                self.is_admitted_by(proposal) || self.is_founded_by(proposal)
            }
        };
        let new = self.accepted.as_ref() != Some(proposal);
        (self.promised == Some(announcement.term) && same_base && qualified && new)
            .then_some(proposal)
    }

    pub fn take_seal(&mut self, seal: Seal) {
        (self.seal, self.was_sealed) = (Some(seal), true);
    }

    pub fn is_promotion(&self, config: &Config) -> bool {
        self.active_config.as_ref().is_some_and(|known| config.id.timeline > known.id.timeline)
    }

    /// Whether `config`, once active, makes the staged layer part of the image.
    pub fn is_admitted_by(&self, config: &Config) -> bool {
        self.seal.is_some() && self.seal == config.admission_of(self.node)
    }

    /// Whether `config` gives this empty copy a shard that has never had any contents.
    pub fn is_founded_by(&self, config: &Config) -> bool {
        let placement = config.members.iter().find(|placement| placement.node == self.node);
        let known = self.active_config.as_ref().filter(|_| self.image == Image::Blank);
        known.zip(placement).is_some_and(|(known, placement)| !known.has_shard(placement.shard))
    }

    pub fn apply(&mut self, step: &AcceptorStep) {
        match step {
            AcceptorStep::Promise(term) => self.promised = Some(*term),
            AcceptorStep::Accept(config) => {
                (self.accepted, self.reaccepted) = (Some(config.clone()), None);
            }
            AcceptorStep::Reaccept => self.reaccepted = self.promised,
            AcceptorStep::Active(config) => self.come_under(config),
            AcceptorStep::Unseal => self.seal = None,
            AcceptorStep::Resign => self.image = Image::Stale,
            AcceptorStep::Readmit => (self.image, self.seal) = (Image::Current, None),
        }
    }

    /// Records that `config` is active. The image stays or becomes current only if this copy
    /// accepted `config`, and the image was complete.
    fn come_under(&mut self, config: &Config) {
        let admitted = self.is_admitted_by(config);
        // A configuration that names us cannot be active unless we accepted it. If we do not
        // remember doing so, the disk has been rolled back.
        let accepted = self.accepted.as_ref() == Some(config);
        let complete = self.image == Image::Current
            || admitted
            || self.is_promotion(config)
            || self.is_founded_by(config);
        // An empty log is a true old image of a shard that we were about to found.
        let founder = self.accepted.as_ref().filter(|proposal| self.is_founded_by(proposal));
        let founded =
            founder.is_some_and(|it| it.members.iter().all(|it| config.has_shard(it.shard)));
        self.image = match self.image {
            _ if accepted && complete => Image::Current,
            Image::Blank if !admitted && !founded => Image::Blank,
            _ => Image::Stale,
        };
        self.joined_blank = accepted && self.image == Image::Blank;
        if admitted || self.image == Image::Current {
            self.seal = None;
        }
        self.accepted.take_if(|accepted| accepted.id <= config.id);
        self.reaccepted.take_if(|_| self.accepted.is_none());
        self.active_config = Some(config.clone());
    }
}
