//! P4: if B was issued after A was acknowledged, no copy of the group holds B without A.

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, Site};
use twinsite_protocol::types::snapshot::SnapshotMark;

use super::{Verdict, require, unless};
use crate::agenda::Time;
use crate::evidence::{Evidence, History, Image, Inquest, Ordered, Request};

/// A site that had every shard, and has come to have only some, still has one image of the group on
/// its disks. No write may reach a part of it, unless a disk is harmed or the operator has promoted.
fn may_have_taken_writes(evidence: &Evidence, group: GroupId, since: Time) -> bool {
    let membership = evidence.membership(group);
    let has_image = |config: &Config, site| {
        let is_partial = |it: &&Config| it.has_site(site) && !it.is_whole_at(site);
        let configs = membership.reigns.iter().rev().map(|reign| &reign.config);
        let before = configs.skip_while(|it| it.id > config.id).find(|it| !is_partial(it));
        is_partial(&config)
            && before.is_some_and(|old| {
                let mut copies = old.members.iter().filter(|it| it.site == site);
                old.id.timeline == config.id.timeline
                    && old.is_whole_at(site)
                    && copies.all(|it| !evidence.harmed.contains(&(it.node, group)))
            })
    };
    let is_free = |config| !Site::BOTH.into_iter().any(|site| has_image(config, site));
    membership.since(since).any(is_free)
}

pub(crate) fn on_acknowledgement(evidence: &Evidence, write: &Request) -> Verdict {
    require!(
        may_have_taken_writes(evidence, write.address.group, write.issued),
        "P4 a write spoilt a site's image",
        "{write}"
    );
    Ok(())
}

pub(crate) fn on_rollback(evidence: &Evidence, keeps: SnapshotMark) -> Verdict {
    let Ordered { group, at, .. } = evidence.snapshots.ordered[&keeps.order];
    require!(
        evidence.is_deleted(group) || may_have_taken_writes(evidence, group, at),
        "P4 a rollback spoilt a site's image",
        "{keeps:?}"
    );
    Ok(())
}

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
