//! P1: an acknowledged write is on durable storage at both sites, or at the one arbitrated survivor.

use super::{Verdict, unless};
use crate::agenda::NEVER;
use crate::evidence::{Evidence, Image, Request};
use crate::world::World;

/// Were every member to lose power at the moment of the acknowledgement, each would have the write.
pub(crate) fn on_acknowledgement(
    world: &mut World,
    evidence: &Evidence,
    write: &Request,
) -> Verdict {
    let group = write.address.group;
    for seat in evidence.membership(group).newest().members_of(write.address.shard) {
        on_image(evidence, &evidence.image(world, group, seat.node))?;
    }
    Ok(())
}

/// A member's disk holds everything that was ever acknowledged or read.
///
/// A new member has it in its staged layer, which joins its image when it hears of its admission.
/// That must be before any later write is acknowledged.
pub(crate) fn on_image(evidence: &Evidence, image: &Image) -> Verdict {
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
