//! P2: what a witness says that a promotion would keep is true, whether or not anybody promotes, and a
//! promotion takes what its preview named.

use std::collections::BTreeMap;
use std::time::Duration;

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, Peer, WitnessId};
use twinsite_protocol::types::status::{GroupStatus, ImageAge, PromotedImage};
use twinsite_protocol::witness::Promotion;

use super::{Verdict, p4_write_order, unless};
use crate::agenda::{Time, ms};
use crate::evidence::{Evidence, Image};
use crate::world::{Route, World};

/// How long it may take until a witness has heard of a change, or has missed a silent node.
const NEWS_TIME: Duration = ms(1500);

/// Reading the disks is costly, so a preview that does not change is judged only this often.
const PERIOD: Duration = ms(1500);

/// When each preview was last judged.
#[derive(Default)]
pub(crate) struct Previews(BTreeMap<(WitnessId, GroupId), Time>);

impl Previews {
    pub(crate) fn on_status(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        witness: WitnessId,
        status: &GroupStatus,
    ) -> Verdict {
        let (group, membership) = (status.group, evidence.membership(status.group));
        // While it saves a change, its images are ahead of the configuration that it shows.
        if !world.has_saved_all(witness)
            || status.config.id.timeline != membership.newest().id.timeline
        {
            return Ok(());
        }
        let judged = self.0.entry((witness, group)).or_default();
        let last = evidence.verdict(group, witness);
        if last.is_some_and(|last| last.promoted_images == status.promoted_images)
            && world.now < *judged + PERIOD
        {
            return Ok(());
        }
        *judged = world.now;
        for promoted in &status.promoted_images {
            let mut ordered = Vec::new();
            for it in promoted {
                let Some(horizon) = claim(world, evidence, witness, status, it) else { continue };
                let mut salvage = world.salvage_for_promotion(it.placement.node);
                let image = Image::promoted(&mut salvage, group, it.placement, &evidence.history);
                let gap = image.gap(&evidence.history, horizon);
                unless(
                    "P2 a promotion would lose more than is said",
                    gap.map(|gap| format!("{witness:?} {:?}: {gap}", it.age)),
                )?;
                let is_sound = !evidence.harmed.contains(&(it.placement.node, group));
                if is_sound && matches!(it.age, ImageAge::LeftWithSite(_)) {
                    ordered.push(image);
                }
            }
            p4_write_order::on_preview(evidence, &ordered)?;
        }
        Ok(())
    }
}

/// Some order has named just these members, and has the hosts held only if `promoted` holds them.
pub(crate) fn on_promotion(evidence: &Evidence, group: GroupId, promoted: &Config) -> Verdict {
    let members =
        || promoted.members.iter().filter(|it| !promoted.started_empty.contains(&it.node));
    let is_obeyed = |order: &Promotion| {
        order.preview.as_ref().is_none_or(|preview| {
            members().all(|member| preview.images.iter().any(|it| it.placement == *member))
                && (!preview.holds_hosts || promoted.order_lost_at == promoted.losses)
        })
    };
    let is_ordered =
        evidence.promotions_ordered.iter().any(|(of, it)| *of == group && is_obeyed(it));
    unless(
        "P2 a promotion differs from its preview",
        (!is_ordered).then(|| format!("{group:?} {promoted:?}")),
    )
}

/// The time up to which the witness says that the image has every write, if that can be judged now.
fn claim(
    world: &World,
    evidence: &Evidence,
    witness: WitnessId,
    status: &GroupStatus,
    promoted: &PromotedImage,
) -> Option<Time> {
    let (group, placement) = (status.group, promoted.placement);
    let (membership, node) = (evidence.membership(group), placement.node);
    let heard = world.now.saturating_sub(NEWS_TIME);
    let route = Route { from: Peer::Node(node), to: Peer::Witness(witness) };
    let knows = evidence.copy(group, node)?.config.as_ref() == Some(&status.config);
    let is_newest = status.config == *membership.newest();
    let horizon = match promoted.age {
        // The advice says that it does not hold for a witness whose disk was replaced.
        ImageAge::Current if is_newest || !evidence.harmed_witnesses.contains(&witness) => heard,
        ImageAge::LeftWithSite(_) if is_newest => membership.absent_since(node)?,
        _ => return None,
    };
    let horizon = match evidence.harmed.contains(&(node, group)) {
        true => evidence.watermarks.horizon(evidence, group, placement.shard, horizon),
        false => horizon,
    };
    // A staged layer joins the image on disk only once the admission is durable there, which it is by
    // the time that a later write is acknowledged.
    let joins = membership.reigns.windows(2);
    let mut joins = joins.filter(|it| !it[0].config.has(node) && it[1].config.has(node));
    let joined = joins.next_back().map(|it| it[1].since).unwrap_or_default();
    let joined = joined.max(membership.timeline_began());
    let mut later = evidence.history.writes(group).rev().take_while(|it| it.issued > joined);
    let is_relied_on =
        later.any(|it| it.address.shard == placement.shard && it.acknowledged_before(horizon));
    (knows && is_relied_on && world.is_in_touch(route, world.now.saturating_sub(ms(100))))
        .then_some(horizon)
}
