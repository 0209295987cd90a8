//! P4: if B was issued after A was acknowledged, no replica of the group holds B without A.

use super::{Verdict, unless};
use crate::evidence::{Evidence, History, Image, PromotionCheck};

/// Checks the order of the writes in one replica. The promise holds whether or not the replica is a
/// member, and wherever its resync was interrupted.
pub(crate) fn on_image(evidence: &Evidence, image: &Image) -> Verdict {
    if evidence.damaged.contains(&(image.placement.node, image.group)) {
        return Ok(());
    }
    unless("P4 a copy is out of order", gap(&evidence.history, std::slice::from_ref(image)))
}

/// Checks that the promoted replicas together form one ordered image of the group. If the operator
/// has accepted that they dropped out at different times, each is checked alone.
pub(crate) fn on_promotion(promotion_check: &PromotionCheck) -> Verdict {
    let together = if promotion_check.left_early { 1 } else { promotion_check.images.len() };
    let gap = promotion_check
        .images
        .chunks(together)
        .find_map(|images| gap(&promotion_check.history, images));
    unless("P4 a promoted site is out of order", gap)
}

fn gap(history: &History, images: &[Image]) -> Option<String> {
    let horizon = images.iter().map(|image| image.horizon(history)).max()?;
    let gap = images.iter().find_map(|image| image.gap(history, horizon))?;
    Some(format!("{gap}, but a write issued at {horizon:.6?} is there"))
}
