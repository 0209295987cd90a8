//! P4: if B was issued after A was acknowledged, no copy of the group holds B without A.

use super::{Verdict, unless};
use crate::evidence::{Evidence, History, Image, Inquest};

/// Any copy, member or not, and however its resync was cut short.
pub(crate) fn on_image(evidence: &Evidence, image: &Image) -> Verdict {
    if evidence.harmed.contains(&(image.placement.node, image.group)) {
        return Ok(());
    }
    unless("P4 a copy is out of order", gap(&evidence.history, std::slice::from_ref(image)))
}

/// The copies that a promotion chose are one image of the whole group, unless the operator has
/// accepted that they left at different times.
pub(crate) fn on_promotion(inquest: &Inquest) -> Verdict {
    let together = if inquest.left_early { 1 } else { inquest.images.len() };
    let gap = inquest.images.chunks(together).find_map(|images| gap(&inquest.history, images));
    unless("P4 a promoted site is out of order", gap)
}

/// So are the copies that a witness says left with their site.
pub(crate) fn on_preview(evidence: &Evidence, images: &[Image]) -> Verdict {
    unless("P4 a site that is out has no ordered image", gap(&evidence.history, images))
}

fn gap(history: &History, images: &[Image]) -> Option<String> {
    let horizon = images.iter().map(|image| image.horizon(history)).max()?;
    let gap = images.iter().find_map(|image| image.gap(history, horizon))?;
    Some(format!("{gap}, but a write issued at {horizon:.6?} is there"))
}
