//! Forced promotion, by which the operator restarts a group that has no usable current copy.

use serde::{Deserialize, Serialize};

use super::candidates::{Candidate, shards_without};
use super::{Proposer, StepContext};
use crate::membership::Fitness;
use crate::types::config::{ConfigInner, Timeline};
use crate::types::ids::{NodeId, ShardIndex, Site};
use crate::types::layout::Placement;
use crate::types::status::{OlderImage, Rule};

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
}

impl Proposer {
    /// Proposes a configuration made of the images at a site, in a new timeline that outranks every
    /// configuration of the old one.
    pub fn promote(
        &mut self,
        Promotion { site, known, accept_older, emptied }: Promotion,
        context: &StepContext,
    ) -> Result<(), PromotionRefused> {
        let base = self.active_config.as_ref().ok_or(PromotionRefused::UnknownGroup)?;
        let fitness = |placement: Placement| self.live(placement.node).map(|report| report.fitness);
        let is_omitted = |node| {
            let mut reports = base.members.iter().filter_map(|placement| self.live(placement.node));
            reports.any(|report| report.omissions.omitted.contains(&node))
        };
        let trusted = |placement: Placement| {
            fitness(placement) == Some(Fitness::Trusted) && !is_omitted(placement.node)
        };
        let current =
            |placement| trusted(placement) || fitness(placement) == Some(Fitness::Unvouched);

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
        let needless = self.decides()
            && (is_settling || self.choose(|_| true).is_some())
            && (Site::BOTH.into_iter().any(can_go_on)
                || base.is_current_in(&crossed, |node| self.live(node)));
        let wrong_site = !base.has_site(site) && base.is_covered_by(&base.members, current);
        if let Some(placement) =
            base.members.iter().find(|s| current(**s) && (needless || wrong_site))
        {
            return Err(PromotionRefused::CurrentCopyReachable(placement.node));
        }

        // A survivor that only its stale copies hear is still running, whatever the operator believes.
        let copies = base.absent.iter().filter_map(|placement| self.live(placement.node));
        let mut running = copies.flat_map(|report| &report.trusted_members);
        if let Some(node) = running.find(|it| base.has(**it) && !(context.connected)(**it)) {
            return Err(PromotionRefused::CurrentCopyReachable(*node));
        }

        let candidates = self.candidates(base, site, context.watermarks);
        if candidates.is_empty() {
            return Err(PromotionRefused::NoImage);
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
        let goes_back =
            !older.is_empty() || candidates.iter().any(|it| !base.has(it.placement.node));
        if goes_back {
            for site in Site::BOTH {
                promoted.losses[site.index()] = base.losses[site.index()] + 1;
                promoted.mark_unclean_exit(site);
            }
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
