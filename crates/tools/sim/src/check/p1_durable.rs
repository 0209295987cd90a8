//! P1: an acknowledged write is on durable storage at both sites, or at the one arbitrated survivor.

use twinsite_protocol::ids::Site;

use super::{Verdict, unless};
use crate::agenda::NEVER;
use crate::evidence::{Evidence, Image, Request};
use crate::world::World;

/// Were every member to lose power at the moment of the acknowledgement, each would have the write.
/// Where each site has two members, one that the others say they have omitted may lack it.
pub(crate) fn on_acknowledgement(
    world: &mut World,
    evidence: &Evidence,
    write: &Request,
) -> Verdict {
    let (group, shard) = (write.address.group, write.address.shard);
    let config = evidence.membership(group).newest();
    let has_two = |site| config.members_of(shard).filter(|seat| seat.site == site).count() >= 2;
    let mut may_omit = Site::BOTH.into_iter().all(has_two);
    for seat in config.members_of(shard) {
        let verdict = is_complete(evidence, &evidence.image(world, group, seat.node));
        let is_omitted = evidence.omitted.contains(&(seat.node, group));
        if verdict.is_err() && !(is_omitted && std::mem::take(&mut may_omit)) {
            return verdict;
        }
    }
    Ok(())
}

pub(crate) fn on_image(evidence: &Evidence, image: &Image) -> Verdict {
    match evidence.omitted.contains(&(image.seat.node, image.group)) {
        true => Ok(()),
        false => is_complete(evidence, image),
    }
}

/// A member's disk holds everything that was ever acknowledged or read.
///
/// A new member has it in its staged layer, which joins its image when it hears of its admission.
/// That must be before any later write is acknowledged.
fn is_complete(evidence: &Evidence, image: &Image) -> Verdict {
    let (group, seat) = (image.group, image.seat);
    let Some(admitted) = evidence.membership(group).member_since(seat.node) else { return Ok(()) };
    let relied_on = evidence.history.writes(group).rev().any(|write| {
        write.address.shard == seat.shard
            && write.issued > admitted
            && write.acknowledged_before(NEVER)
    });
    if !relied_on || evidence.harmed.contains(&(seat.node, group)) {
        return Ok(());
    }
    unless("P1 a member lacks an acknowledged write", image.gap(&evidence.history, NEVER))
}
