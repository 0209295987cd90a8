//! When a lane attends its connections to the witnesses.
//!
//! The first lane always does, for the whole process. The others need a lease only while a copy is in trouble.
//! Both ends learn from the first lane's heartbeats when to doubt the rest.

use std::time::Duration;

use super::Shared;
use crate::types::ids::{Lane, Peer};
use crate::types::time::Instant;

#[derive(Default)]
pub(in crate::node) struct Vigil {
    /// The copies that do not serve, or whose group is not current at both sites.
    uneasy_copies: usize,
    first_lane_misses_one: bool,
    attends: bool,
}

impl Vigil {
    /// `was` is the copy's own record of what it last said.
    pub(in crate::node) fn note_copy(&mut self, was: &mut bool, is_uneasy: bool) {
        self.uneasy_copies += usize::from(is_uneasy);
        self.uneasy_copies -= usize::from(std::mem::replace(was, is_uneasy));
    }
}

impl Shared {
    pub(in crate::node) fn attend_witnesses(&mut self, now: Instant) {
        let attends = self.id.lane() == Lane(0)
            || self.vigil.uneasy_copies > 0
            || self.vigil.first_lane_misses_one
            // Resyncs keep time by a witness's clock.
            || !self.resync.is_idle();
        if std::mem::replace(&mut self.vigil.attends, attends) != attends {
            for witness in &self.witnesses {
                self.connections.attend(now, Peer::Witness(*witness), attends);
            }
        }
    }

    /// The witnesses that the first lane does not hear, each with its silence. The others have none.
    pub(in crate::node) fn missed_witnesses(&self) -> Vec<(Peer, Duration)> {
        let all = self.witnesses.iter().filter(|_| self.id.lane() == Lane(0));
        let missed = |peer| Some((peer, self.connections.missed_for(peer)?));
        all.copied().map(Peer::Witness).filter_map(missed).collect()
    }

    pub(in crate::node) fn doubt_witnesses(
        &mut self,
        now: Instant,
        missed: impl Iterator<Item = (Peer, Duration)>,
    ) {
        self.vigil.first_lane_misses_one = false;
        for (witness, silence) in missed {
            self.vigil.first_lane_misses_one = true;
            self.connections.doubt(now, witness, silence);
        }
    }
}
