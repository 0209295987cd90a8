//! What a shard does when the disk of one of its members is full.
//!
//! A full node must keep the space that a checkpoint needs, or it could neither delete a volume nor
//! restart. So it says that it is full, and from then on no leader admits data to its shards. It also
//! asks to be removed from them, as a node does that is shutting down. Hosts wait for that handover,
//! and are told that there is no space only if it does not come.

use std::time::Duration;

use super::Replica;
use crate::mutants::{self, Mutant};
use crate::node::shared::Cx;

/// How long writes wait for a full member to be removed.
const HANDOVER_WAIT: Duration = Duration::from_secs(2);

/// What a leader does with writes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WritePolicy {
    Admit,
    Wait,
    /// Trims are still admitted.
    RefuseData,
}

impl Replica {
    /// Whether our disk is full, and the shard has a member whose disk is not.
    pub(super) fn leaves_for_lack_of_room(&self, cx: &Cx) -> bool {
        let has_room = |config| self.peers.members(config).any(|peer| peer.full_since.is_none());
        cx.shared.space.full && cx.membership().is_some_and(has_room)
    }

    pub(super) fn write_policy(&self, cx: &mut Cx) -> WritePolicy {
        if cx.shared.space.nearly_full || cx.shared.space.full {
            let has_waited = cx.has_passed(cx.shared.space.room_expected_by);
            return if has_waited { WritePolicy::RefuseData } else { WritePolicy::Wait };
        }
        if self.steady_peers(cx.now).is_some() {
            return WritePolicy::Admit;
        }
        let members = cx.membership().into_iter().flat_map(|config| self.participants(config));
        match members.filter_map(|peer| peer.full_since).min() {
            _ if mutants::active(Mutant::FillReserve) => WritePolicy::Admit,
            None => WritePolicy::Admit,
            Some(since) if cx.has_passed(since + HANDOVER_WAIT) => WritePolicy::RefuseData,
            Some(_) => WritePolicy::Wait,
        }
    }
}
