//! Forced promotion, by which the operator restarts a group that has no usable current copy.

use serde::{Deserialize, Serialize};

use super::candidates::{Candidate, shards_without};
use super::{Proposer, StepContext};
use crate::membership::Fitness;
use crate::mutants::{self, Mutant};
use crate::types::config::{Config, ConfigInner, Timeline};
use crate::types::ids::{NodeId, ShardIndex, Site};
use crate::types::layout::Placement;
use crate::types::status::{ImageAge, OlderImage, PromotedImage, Rule};

/// The operator's order that a group is to go on at `site`. By giving it, the operator asserts that
/// the last survivor has stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotion {
    pub site: Site,
    /// The newest timeline that the manager has seen, of which the witness may not have heard.
    pub known: Timeline,
    /// Whether the operator accepts an [`OlderImage`].
    pub accept_older: bool,
    /// Empty copies whose layout deletes every volume of their shard. A shard that has no image
    /// may start again on one of these. Any other empty copy would serve its volumes as zeros.
    pub emptied: Vec<NodeId>,
    /// An order from before [`Version::TAGGED`](crate::types::version::Version::TAGGED) has none, and
    /// takes the best images that the witness hears of as it arrives.
    #[serde(default, with = "crate::util::since_20")]
    pub preview: Option<Preview>,
}

/// What the operator has consented to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    /// The promotion takes these images and no other, and only if none is older than this says.
    pub images: Vec<PromotedImage>,
    /// Whether they are of different moments, so that the hosts must wait for the operator.
    pub holds_hosts: bool,
}

impl Preview {
    /// Whether each of its images is among the `best`, and it leaves out no shard that has one.
    pub fn is_true_of(&self, best: &[PromotedImage]) -> bool {
        let is_kept = |said: &PromotedImage| {
            let is_confirmed = |age| (said.age, age) == (ImageAge::Unconfirmed, ImageAge::Current);
            let mut same = best.iter().filter(|it| it.placement == said.placement);
            same.any(|it| it.age == said.age || is_confirmed(it.age))
        };
        let is_covered = |image: &PromotedImage| {
            self.images.iter().any(|it| it.placement.shard == image.placement.shard)
        };
        self.images.iter().all(is_kept) && best.iter().all(is_covered)
    }
}

/// Why a witness will not carry out a [`Promotion`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PromotionRefused {
    #[error("the witness has not heard of this group")]
    UnknownGroup,
    #[error("a current copy is reachable, so there is no need to lose anything")]
    CurrentCopyReachable(NodeId),
    #[error("that site has no image of the group within the witness's reach")]
    NoImage,
    #[error("neither site has an image of some of the group's shards within the witness's reach")]
    ShardsWithoutImage(Vec<ShardIndex>),
    #[error("that site's best image lacks writes from while it was in sync")]
    OlderImages(Vec<OlderImage>),
    #[error("the images within the witness's reach are not those of the preview")]
    OtherImages,
}

impl Proposer {
    fn is_trusted_member(&self, base: &Config, placement: Placement) -> bool {
        let mut reports = base.members.iter().filter_map(|member| self.live(member.node));
        self.live(placement.node).is_some_and(|it| it.fitness == Fitness::Trusted)
            && !reports.any(|report| report.omissions.omitted.contains(&placement.node))
    }

    /// Whether the members that are present serve, or will once the witness has chosen among them.
    pub(super) fn goes_on_by_itself(&self, base: &Config) -> bool {
        let trusted = |placement| self.is_trusted_member(base, placement);
        // A site that is whole still waits for a member whose last incarnation never promised this
        // term.
        let can_go_on = |site| {
            let at_site = base.members.iter().copied().filter(|placement| placement.site == site);
            let winners: Vec<_> = at_site.filter(|placement| trusted(*placement)).collect();
            // Any other member that is present makes up the quorum, even if it is then removed.
            base.is_current_in(&winners, |node| self.live(node))
                && base.could_go_on_with(|node| self.present(node).is_some())
                && self.promises_cover(&winners, |_| true)
        };
        let serves_crossed = |placement: Placement| {
            trusted(placement)
                && self.present(placement.node).is_some_and(|it| it.reaches_other_site)
        };
        let crossed: Vec<_> =
            base.members.iter().copied().filter(|it| serves_crossed(*it)).collect();
        // Just after a change the members have yet to report under it, and nobody can be chosen.
        let is_settling = self.members_present().any(|(_, it)| {
            it.active_config_id() != Some(base.id) && it.accepted_id() == Some(base.id)
        });
        self.decides()
            && (is_settling || self.choose(|_| true).is_some())
            && (Site::BOTH.into_iter().any(can_go_on)
                || base.is_current_in(&crossed, |node| self.live(node)))
    }

    /// Proposes a configuration made of the images at a site, in a new timeline that outranks every
    /// configuration of the old one.
    pub fn promote(
        &mut self,
        Promotion { site, known, accept_older, emptied, preview }: Promotion,
        context: &StepContext,
    ) -> Result<(), PromotionRefused> {
        let base = self.active_config.as_ref().ok_or(PromotionRefused::UnknownGroup)?;
        let is_current = |placement: Placement| {
            self.is_trusted_member(base, placement)
                || self.live(placement.node).is_some_and(|it| it.fitness == Fitness::Unvouched)
        };
        let wrong_site = !base.has_site(site) && base.is_covered_by(&base.members, is_current);
        if let Some(placement) = base.members.iter().find(|it| is_current(**it))
            && (wrong_site || self.goes_on_by_itself(base))
        {
            return Err(PromotionRefused::CurrentCopyReachable(placement.node));
        }

        // A survivor that only its stale copies hear is still running, whatever the operator believes.
        let copies = base.absent.iter().filter_map(|placement| self.live(placement.node));
        let mut running = copies.flat_map(|report| &report.trusted_members);
        if let Some(node) = running.find(|it| base.has(**it) && !(context.connected)(**it)) {
            return Err(PromotionRefused::CurrentCopyReachable(*node));
        }

        let mut candidates = self.candidates(base, site, context.watermarks);
        if candidates.is_empty() {
            return Err(PromotionRefused::NoImage);
        }
        if let Some(preview) = preview.as_ref().filter(|_| !mutants::active(Mutant::IgnorePreview))
        {
            if !preview.is_true_of(&self.best_of_sites(base, context.watermarks)[site.index()]) {
                return Err(PromotionRefused::OtherImages);
            }
            // A copy that has turned up since, and is no better, joins by a resync.
            candidates
                .retain(|it| preview.images.iter().any(|said| said.placement == it.placement));
        }
        let lost = shards_without(base, &candidates);
        let restart = |shard| self.empty_copy(shard, site, &emptied);
        let Some(empty) = lost.iter().copied().map(restart).collect::<Option<Vec<_>>>() else {
            return Err(PromotionRefused::ShardsWithoutImage(lost));
        };
        let older: Vec<_> = candidates.iter().filter_map(Candidate::as_older).collect();
        if !older.is_empty() && !accept_older {
            return Err(PromotionRefused::OlderImages(older));
        }

        let mut promoted =
            base.keeping(candidates.iter().map(|it| it.placement).chain(empty.clone()).collect());
        promoted.started_empty = empty.iter().map(|placement| placement.node).collect();
        // The operator has chosen these images over any other.
        promoted.complements.clear();
        self.note_removed_replicas(&mut promoted, context);
        let ConfigInner { absent, removed_replicas, .. } = &mut *promoted;
        for (placement, removed_replica) in absent.iter().zip(removed_replicas) {
            removed_replica.deposed |= base.has(placement.node);
            let mut older = candidates.iter().filter(|candidate| candidate.as_older().is_some());
            removed_replica.passed_over |= older.any(|candidate| {
                candidate.placement.shard == placement.shard
                    && candidate.may_be_behind(removed_replica)
            });
        }
        // The hosts of either site may have seen writes that these images lack, and the operator may
        // have acknowledged every earlier loss. So this counts as a new loss for both.
        let holds_hosts = preview.is_some_and(|it| it.holds_hosts);
        let goes_back = holds_hosts
            || !older.is_empty()
            || candidates.iter().any(|it| !base.has(it.placement.node));
        if goes_back {
            for site in Site::BOTH {
                promoted.losses[site.index()] = base.losses[site.index()] + 1;
                promoted.mark_unclean_exit(site);
            }
        }
        if holds_hosts {
            promoted.order_lost_at = promoted.losses;
        }
        let promotions = base.id.timeline.max(known).promotions.saturating_add(1);
        self.vouch();
        self.start_term(context);
        promoted.id.timeline =
            Timeline { promotions, term: self.term.expect("a term has just begun") };
        let timeline = promoted.id.timeline;
        if goes_back || candidates.iter().any(|it| it.damaged) {
            promoted.era.0 = promoted.era.0.wrapping_add(timeline.term.nonce | 1);
        }
        promoted.restarts.retain(|(shard, _)| !lost.contains(shard));
        promoted.restarts.extend(lost.iter().map(|shard| (*shard, timeline)));
        self.propose(promoted, Rule::Promotion, context);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
