//! Tells when a gateway's path to a shard has **lapsed**, which keeps a shared volume's members out at version 20.
//!
//! A route that is about to open proves nothing, since its replica may be cut off together with the gateway. What
//! counts is how the gateway learns that its site has dropped out: over a route that it has had all along, or over one
//! that it has had to find again. The replicas of a shared volume keep those connections from going quiet, so no cut
//! is missed. See `journal/a-lapse-is-a-fact.md`.

use super::attention::reaches;
use crate::types::ids::NodeId;
use crate::util::tables::SmallVec;
use crate::wire::message::{Absence, Route};

/// The replicas through which the path has lasted, each with what it last said of the gateway's site.
#[derive(Default)]
pub(super) struct Unbroken(SmallVec<(NodeId, Option<Absence>), 4>);

impl Unbroken {
    /// Takes in a replica's route, or the loss of its connection. Returns whether the path has ended or begun anew.
    pub(super) fn note(&mut self, node: NodeId, said: Option<(Route, Option<Absence>)>) -> bool {
        let was_among = self.0.iter().any(|(other, _)| *other == node);
        self.0.retain(|(other, _)| *other != node);
        let Some((route, absence)) = said.filter(|(route, _)| reaches(Some(*route))) else {
            return was_among && self.0.is_empty();
        };
        if !was_among && route == Route::Soon {
            return false;
        }
        let is_continued =
            was_among || self.0.iter().any(|(_, known)| absence.is_none() || *known == absence);
        if !is_continued {
            self.0.clear();
        }
        self.0.push((node, absence));
        !is_continued
    }
}
