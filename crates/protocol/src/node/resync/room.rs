//! Sharing a joiner's free space among the nodes that stage on it.
//!
//! Two sources that each saw the same room could fill it between them and both stop half way. So
//! what an earlier one still needs is not offered to a later one.

use std::time::Duration;

use crate::types::ids::NodeId;
use crate::types::time::Instant;

/// A source that has sent nothing for this long has finished, or is waiting itself.
const CLAIM_LIFE: Duration = Duration::from_secs(2);

struct Claim {
    source: NodeId,
    bytes: u64,
    renewed: Instant,
}

pub(in crate::node) struct Room {
    pub(in crate::node) free: u64,
    /// The oldest first.
    claims: Vec<Claim>,
}

impl Default for Room {
    fn default() -> Room {
        Room { free: u64::MAX, claims: Vec::new() }
    }
}

impl Room {
    pub(super) fn claim(&mut self, now: Instant, source: NodeId, bytes: u64) {
        let claim = Claim { source, bytes, renewed: now };
        match self.claims.iter_mut().find(|claim| claim.source == source) {
            Some(held) => *held = claim,
            None => self.claims.push(claim),
        }
    }

    pub(super) fn offer(&mut self, now: Instant, source: NodeId) -> u64 {
        self.claims.retain(|claim| now.since(claim.renewed) < CLAIM_LIFE);
        let earlier = self.claims.iter().take_while(|claim| claim.source != source);
        earlier.fold(self.free, |free, claim| free.saturating_sub(claim.bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_source_is_offered_what_the_first_will_leave() {
        let (first, second, now) = (NodeId(1), NodeId(2), Instant(0));
        let mut room = Room { free: 110, ..Room::default() };
        room.claim(now, first, 100);
        room.claim(now, second, 100);
        assert_eq!((room.offer(now, first), room.offer(now, second)), (110, 10));
        assert_eq!(room.offer(now + CLAIM_LIFE, second), 110);
    }
}
