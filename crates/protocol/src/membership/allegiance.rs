//! A copy's side of membership.

use serde::{Deserialize, Serialize};

use super::Ruling;
use crate::config::{Config, Seal, Term};
use crate::ids::NodeId;

/// What a copy durably knows and has promised.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Allegiance {
    pub node: NodeId,
    pub sworn: Option<Term>,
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
    /// A member that had resigned, or had an empty disk, takes its sealed layer as its image.
    Readmit,
}

impl Allegiance {
    pub fn founder(node: NodeId, first: Config) -> Allegiance {
        Allegiance { in_force: Some(first), image: Image::Current, ..Allegiance::blank(node) }
    }

    pub fn blank(node: NodeId) -> Allegiance {
        let image = Image::Blank;
        Allegiance { node, sworn: None, in_force: None, adopted: None, image, seal: None }
    }

    /// The configuration in force, if this copy is a member of it.
    pub fn membership(&self) -> Option<&Config> {
        self.in_force.as_ref().filter(|_| self.image == Image::Current)
    }

    /// Swearing to a witness that cannot hear every member would only disarm the one we have.
    pub fn swear(&self, ruling: &Ruling) -> Option<Pledge> {
        let worthwhile = ruling.hears_all
            || self.sworn.is_none_or(|sworn| sworn.witness == ruling.term.witness)
            || ruling.grant.as_ref().is_some_and(|grant| self.is_promotion(grant));
        (Some(ruling.term) > self.sworn && worthwhile).then_some(Pledge::Swear(ruling.term))
    }

    pub fn learn(&self, config: &Config) -> Option<Pledge> {
        let known = self.in_force.as_ref().map(|known| known.id);
        (Some(config.id) > known).then(|| Pledge::InForce(config.clone()))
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
            Pledge::Swear(term) => self.sworn = Some(*term),
            Pledge::Adopt(config) => self.adopted = Some(config.clone()),
            Pledge::InForce(config) => self.come_under(config),
            Pledge::Resign => self.image = Image::Stale,
            Pledge::Readmit => (self.image, self.seal) = (Image::Current, None),
        }
    }

    /// The image stays or becomes current only if we adopted `config`, and the image was complete.
    fn come_under(&mut self, config: &Config) {
        let admitted = self.is_admitted_by(config);
        // A configuration that names us cannot be in force unless we adopted it. If we do not
        // remember doing so, the disk has been rolled back.
        let adopted = self.adopted.as_ref() == Some(config);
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
