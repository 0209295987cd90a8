//! A copy's side of membership.

use serde::{Deserialize, Serialize};

use super::Ruling;
use crate::config::{Config, Seal, Term};
use crate::ids::NodeId;
use crate::sabotage::{self, Bug};

/// What a copy durably knows and has promised.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Allegiance {
    pub node: NodeId,
    pub sworn: Option<Term>,
    /// The last witness's term that it swore to. It differs from `sworn` in a member's term.
    pub witness_term: Option<Term>,
    /// The newest configuration known to have come into force.
    pub in_force: Option<Config>,
    /// A newer one, which may or may not have.
    pub adopted: Option<Config>,
    pub image: Image,
    /// Set while the staged layer is complete and waits to hear whether it was admitted.
    pub seal: Option<Seal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Image {
    Blank,
    Stale,
    /// A member's. Whether the disk has been rolled back is a separate question.
    Current,
}

/// One durable step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pledge {
    Swear(Term),
    Adopt(Config),
    InForce(Config),
    /// The log has turned out to be too old for a new view to bring it up to date.
    Resign,
}

impl Allegiance {
    pub fn founder(node: NodeId, first: Config) -> Allegiance {
        Allegiance { in_force: Some(first), image: Image::Current, ..Allegiance::blank(node) }
    }

    pub fn blank(node: NodeId) -> Allegiance {
        let image = Image::Blank;
        Allegiance {
            node,
            sworn: None,
            witness_term: None,
            in_force: None,
            adopted: None,
            image,
            seal: None,
        }
    }

    /// The configuration in force, if this copy is a member of it.
    pub fn membership(&self) -> Option<&Config> {
        self.in_force.as_ref().filter(|_| self.image == Image::Current)
    }

    /// Swearing to a witness that cannot hear every member would only disarm the one we have. The
    /// caller passes a member's ruling on only while it can reach no witness.
    pub fn swear(&self, ruling: &Ruling) -> Option<Pledge> {
        let worthwhile = ruling.hears_all
            || ruling.term.is_a_members()
            || self.witness_term.is_none_or(|last| last.proposer == ruling.term.proposer)
            || ruling.grant.as_ref().is_some_and(|grant| self.is_promotion(grant));
        (Some(ruling.term) > self.sworn && worthwhile).then_some(Pledge::Swear(ruling.term))
    }

    /// Whether `term` belongs to a witness other than the last one that this copy swore to.
    pub fn is_change_of_witness(&self, term: Term) -> bool {
        !term.is_a_members() && self.witness_term.is_some_and(|last| last.proposer != term.proposer)
    }

    pub fn learn(&self, config: &Config) -> Option<Pledge> {
        let known = self.in_force.as_ref().map(|known| known.id);
        let keeps_its_image = !config.has(self.node) && self.has_moved_past(config);
        (Some(config.id) > known && !keeps_its_image).then(|| Pledge::InForce(config.clone()))
    }

    /// Whether it has adopted the grant of a later term that took `config`, a member's grant, for void.
    /// That grant may come into force and rely on this image, so `config` must not make it stale.
    fn has_moved_past(&self, config: &Config) -> bool {
        let is_later = |grant: &Config| grant.id.era == config.id.era && grant.id > config.id;
        self.image == Image::Current
            && config.id.term.is_a_members()
            && self.adopted.as_ref().is_some_and(is_later)
            && !sabotage::active(Bug::StaleOnHearsay)
    }

    /// Whether `ruling` shows that what this copy has in force, or will once it has learned from the
    /// ruling, is the newest configuration.
    pub fn is_confirmed_by(&self, ruling: &Ruling) -> bool {
        let [ours, theirs] =
            [&self.in_force, &ruling.in_force].map(|it| it.as_ref().map(|it| it.id));
        ruling.decides && theirs.is_some() && theirs >= ours
    }

    /// Whether this copy, on learning that `config` is in force, must be confirmed again before it
    /// serves. It has told a later term only that it adopted a member's grant, and that term may have
    /// voided the grant on the word of one old disk.
    pub fn needs_confirmation_of(&self, config: &Config) -> bool {
        config.has(self.node)
            && config.id.term.is_a_members()
            && self.sworn > Some(config.id.term)
            && !sabotage::active(Bug::ServeOnHearsay)
    }

    /// The grant that this copy should adopt. The caller first waits out its leases and, if it is
    /// a joiner's source, checks that it has stood still since the seal.
    pub fn grant_to_adopt<'a>(&self, ruling: &'a Ruling) -> Option<&'a Config> {
        let grant = ruling.grant.as_ref().filter(|grant| grant.has(self.node))?;
        let same_base = self.in_force.as_ref().map(|config| config.id)
            == ruling.in_force.as_ref().map(|config| config.id);
        let qualified = match self.image {
            Image::Current => true,
            Image::Stale if self.is_promotion(grant) => true,
            Image::Blank if self.is_promotion(grant) => grant.started_empty.contains(&self.node),
            Image::Stale | Image::Blank => self.is_admitted_by(grant) || self.is_founded_by(grant),
        };
        let new = self.adopted.as_ref() != Some(grant);
        (self.sworn == Some(ruling.term) && same_base && qualified && new).then_some(grant)
    }

    pub fn is_promotion(&self, config: &Config) -> bool {
        self.in_force.as_ref().is_some_and(|known| config.id.era > known.id.era)
    }

    /// Whether `config`, once in force, makes the staged layer part of the image.
    pub fn is_admitted_by(&self, config: &Config) -> bool {
        self.seal.is_some() && self.seal == config.admission_of(self.node)
    }

    /// Whether `config` gives this empty copy a shard that has never had any contents.
    pub fn is_founded_by(&self, config: &Config) -> bool {
        let seat = config.members.iter().find(|seat| seat.node == self.node);
        let known = self.in_force.as_ref().filter(|_| self.image == Image::Blank);
        known.zip(seat).is_some_and(|(known, seat)| !known.has_shard(seat.shard))
    }

    pub fn apply(&mut self, pledge: &Pledge) {
        match pledge {
            Pledge::Swear(term) => {
                self.sworn = Some(*term);
                if !term.is_a_members() {
                    self.witness_term = Some(*term);
                }
            }
            Pledge::Adopt(config) => self.adopted = Some(config.clone()),
            Pledge::InForce(config) => self.come_under(config),
            Pledge::Resign => self.image = Image::Stale,
        }
    }

    /// The image stays or becomes current only if we adopted `config`, and the image was complete.
    fn come_under(&mut self, config: &Config) {
        let admitted = self.is_admitted_by(config);
        // A configuration that names us cannot be in force unless we adopted it. If we do not
        // remember doing so, the disk has been rolled back.
        let adopted = self.adopted.as_ref() == Some(config) || self.has_moved_past(config);
        let complete = self.image == Image::Current
            || admitted
            || self.is_promotion(config)
            || self.is_founded_by(config);
        // An empty log is a true old image of a shard that we were about to found.
        let founder = self.adopted.as_ref().filter(|grant| self.is_founded_by(grant));
        let founded =
            founder.is_some_and(|it| it.members.iter().all(|it| config.has_shard(it.shard)));
        self.image = match self.image {
            _ if adopted && complete => Image::Current,
            Image::Blank if !admitted && !founded => Image::Blank,
            _ => Image::Stale,
        };
        if admitted || self.image == Image::Current {
            self.seal = None;
        }
        self.adopted.take_if(|adopted| adopted.id <= config.id);
        self.in_force = Some(config.clone());
    }
}
